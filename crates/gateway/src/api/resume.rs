//! Keeps a client that resumes a download at `resolve` from joining two versions of a file.
//!
//! Most clients resume at the signed URL, which names the content. `huggingface_hub` 0.32 and later
//! with Xet switched off, and aria2, ask for the branch's path again with a `Range` and no
//! `If-Range`. They are served if a cookie shows that they hold the start of the present content, or
//! if no other content was handed out for that path lately. Otherwise they are refused.

use axum::http::header::{COOKIE, RANGE, USER_AGENT};
use axum::http::{HeaderMap, Method, StatusCode};
use tessera_chunking::Sha256;
use tessera_hub::{Hub, Resolved, hold};
use tessera_runtime::ErrorKind;

use crate::error::{Error, Result};
use crate::request::Target;

const COOKIE_NAME: &str = "tessera-download";
const REFUSAL: &str = "this file was overwritten, and the part that you have may be of another \
    version: run the download again, or name a commit as the revision";

/// Refuses a request that may join two versions. Otherwise returns the cookie to set, if any.
pub(super) async fn check(
    hub: &Hub,
    (method, headers): (&Method, &HeaderMap),
    Target { name, revision, path }: &Target,
    resolved: &Resolved,
) -> Result<Option<String>> {
    let text = |name| headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let is_aria2 = text(USER_AGENT).starts_with("aria2/");
    let is_a_commit = revision.len() >= 7 && resolved.commit.to_string().starts_with(revision);
    if is_a_commit || !(is_aria2 || text(USER_AGENT).contains("hf_hub/")) {
        return Ok(None);
    }
    let content = resolved.file.blob;
    let proof = Sha256::of(format!("{name}\0{revision}\0{path}\0{content}").as_bytes());
    let proof = format!("{COOKIE_NAME}={proof}");
    if method == Method::HEAD {
        // The library names its partial file after this reply's ETag, and then sends its GET.
        return Ok(Some(format!("{proof}; Path=/; Max-Age=60")));
    }
    let (first, last) =
        text(RANGE).strip_prefix("bytes=").and_then(|it| it.split_once('-')).unwrap_or(("0", ""));
    if !is_aria2 && !last.is_empty() {
        // This is `HfFileSystem` reading one block, which is a read of its own.
        return Ok(None);
    }
    let record = || hub.catalog().record_download((name, revision, path), content);
    let may_mix = match hold(record).await {
        // Reads go on while metadata is full, but nothing is then known of earlier downloads.
        Err(error) if error.kind() == ErrorKind::Full => true,
        recorded => recorded?,
    };
    let resumes = !matches!(first, "0" | "");
    if resumes && may_mix && !text(COOKIE).split(';').any(|cookie| cookie.trim() == proof) {
        return Err(Error::new(StatusCode::PRECONDITION_FAILED, REFUSAL));
    }
    // The library's threads share their cookies, so its proof is good for one GET only.
    Ok(Some(format!("{proof}; Path=/{}", if is_aria2 { "" } else { "; Max-Age=0" })))
}
