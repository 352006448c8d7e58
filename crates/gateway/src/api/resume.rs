//! Keeps a client that resumes a download at `resolve` from joining two versions of a file.
//!
//! Most clients resume at the signed URL, which names the content. Those listed in [`Client`] ask for
//! the branch's path again, with a `Range` and no `If-Range`. They are served if a cookie shows that
//! they hold the start of the present content, or if no other content was ever handed out for that
//! path to a client of their kind. Otherwise they are refused.

use axum::http::header::{COOKIE, IF_RANGE, RANGE, USER_AGENT};
use axum::http::{HeaderMap, Method, StatusCode};
use tessera_catalog::Download;
use tessera_chunking::Sha256;
use tessera_hub::{Hub, Resolved, hold};
use tessera_runtime::ErrorKind;

use crate::error::{Error, Result};
use crate::request::Target;

const COOKIE_NAME: &str = "tessera-download";

/// The clients that are known to resume without saying which version they hold.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Client {
    /// `huggingface_hub` 0.32 and later, with Xet switched off.
    Library,
    /// It keeps cookies for as long as it runs, and also resumes with ranges that have an end.
    Aria2,
    /// `curl -C -` and `wget -c`. They resume in a new process, which has nothing but the file.
    CurlOrWget,
}

impl Client {
    fn of(agent: &str) -> Option<Self> {
        match agent.split('/').next()? {
            "aria2" => Some(Self::Aria2),
            "curl" | "Wget" => Some(Self::CurlOrWget),
            _ => agent.contains("hf_hub/").then_some(Self::Library),
        }
    }

    /// The tools can continue each other's files. The library keeps its own.
    fn kind(self) -> &'static str {
        if self == Self::Library { "library" } else { "tool" }
    }

    fn way_out(self) -> &'static str {
        match self {
            Self::Library | Self::Aria2 => {
                "run the download again, or name a commit as the revision"
            }
            Self::CurlOrWget => {
                "download it from its start, name a commit as the revision, send If-Range, or give \
                 the range an end"
            }
        }
    }
}

/// Refuses a request that may join two versions. Otherwise returns the cookie to set, if any.
pub(super) async fn check(
    hub: &Hub,
    (method, headers): (&Method, &HeaderMap),
    Target { name, revision, path }: &Target,
    resolved: &Resolved,
) -> Result<Option<String>> {
    let text = |name| headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let is_a_commit = revision.len() >= 7 && resolved.commit.to_string().starts_with(revision);
    let Some(client) = Client::of(text(USER_AGENT)).filter(|_| !is_a_commit) else {
        return Ok(None);
    };
    let content = resolved.file.blob;
    let proof = Sha256::of(format!("{name}\0{revision}\0{path}\0{content}").as_bytes());
    let proof = format!("{COOKIE_NAME}={proof}");
    if method == Method::HEAD {
        // The library names its partial file after this reply's ETag, and then sends its GET.
        return Ok((client == Client::Library).then(|| format!("{proof}; Path=/; Max-Age=60")));
    }
    let (first, last) =
        text(RANGE).strip_prefix("bytes=").and_then(|it| it.split_once('-')).unwrap_or(("0", ""));
    if client != Client::Aria2 && !last.is_empty() {
        // A range with an end is a read of its own, such as a block of `HfFileSystem`.
        return Ok(None);
    }
    // An `If-Range` goes on to the signed URL, which compares it with the content.
    let names_its_version =
        headers.contains_key(IF_RANGE) || text(COOKIE).split(';').any(|it| it.trim() == proof);
    let resumes = !matches!(first, "0" | "") && !names_its_version;
    let download =
        Download { name, revision, path, kind_of_client: client.kind(), content, resumes };
    let may_mix = match hold(|| hub.catalog().record_download(download)).await {
        // Reads go on while metadata is full, but nothing is then known of earlier downloads.
        Err(error) if error.kind() == ErrorKind::Full => resumes,
        recorded => recorded?,
    };
    if may_mix {
        let problem =
            "this file was overwritten, and the part that you have may be of another version";
        let refusal = format!("{problem}: {}", client.way_out());
        return Err(Error::new(StatusCode::PRECONDITION_FAILED, refusal));
    }
    Ok(match client {
        // The library's threads share their cookies, so its proof is good for one GET only.
        Client::Library => Some(format!("{proof}; Path=/; Max-Age=0")),
        Client::Aria2 => Some(format!("{proof}; Path=/")),
        Client::CurlOrWget => None,
    })
}
