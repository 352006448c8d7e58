//! The whole-file protocol: Git LFS and `resolve`.

use std::ops::Range;
use std::time::Duration;

use reqwest::{Method, Response};
use serde_json::{Value, json};
use sha1::{Digest, Sha1};
use tessera_chunking::Sha256;

use super::{Reply, Step, Wire, broken, id, json, list, malformed, receive, send, text};
use crate::content::Recipe;
use crate::history::{Answer, Id};

const MAX_REDIRECTS: usize = 2;

/// A file that a client made up.
#[derive(Clone, Copy)]
pub(crate) struct File {
    /// Of its ETag: the git blob id if it is inline, and else its SHA-256.
    pub id: Id,
    pub sha256: Sha256,
    pub recipe: Recipe,
    pub inline: bool,
}

/// What a HEAD says about a path.
pub(crate) struct Location {
    /// In full.
    pub commit: String,
    pub content: Id,
    /// Absent if the server does not redirect, as the legacy hub does not for inline files.
    pub url: Option<String>,
    pub xet_hash: Option<String>,
}

/// Where a batch says to send a file, or to fetch it.
#[derive(Clone)]
pub(crate) struct Action {
    pub url: String,
    /// The size of a part and each part's URL, if the server asks for parts.
    parts: Option<(usize, Vec<String>)>,
}

impl Location {
    pub(super) fn parse(reply: &Reply) -> Step<Self> {
        let required = |name| reply.header(name).ok_or_else(|| malformed(format!("no {name}")));
        let commit = required("x-repo-commit")?.to_owned();
        id(&commit)?;
        Ok(Self {
            commit,
            content: id(required("x-linked-etag").or_else(|_| required("etag"))?)?,
            url: reply.header("location").map(str::to_owned),
            xet_hash: reply.header("x-xet-hash").map(str::to_owned),
        })
    }
}

impl Action {
    fn parse(action: &Value) -> Step<Self> {
        let header = &action["header"];
        let part_bytes = header["chunk_size"].as_str().and_then(|bytes| bytes.parse().ok());
        let urls = (1..).map_while(|part| Some(header[format!("{part:05}")].as_str()?.to_owned()));
        let parts = part_bytes.map(|bytes| (bytes, urls.collect()));
        Ok(Self { url: text(&action["href"])?.to_owned(), parts })
    }
}

impl File {
    pub(crate) fn new(recipe: Recipe, inline: bool) -> Self {
        let bytes = recipe.bytes(0..recipe.size());
        let sha256 = Sha256::of(&bytes);
        let etag = if inline {
            let blob = Sha1::new_with_prefix(format!("blob {}\0", bytes.len()));
            hex::encode(blob.chain_update(&bytes).finalize())
        } else {
            sha256.to_string()
        };
        Self { id: Id::parse(&etag).expect("a hash is hexadecimal"), sha256, recipe, inline }
    }

    pub(crate) fn bytes(&self) -> Vec<u8> {
        self.recipe.bytes(0..self.recipe.size())
    }

    /// The verdict on what was received for a range of this file, or for all of it.
    pub(super) fn judge(&self, range: Option<Range<u64>>, received: &[u8]) -> Answer {
        let difference = self.recipe.difference(range.unwrap_or(0..self.recipe.size()), received);
        difference.map_or(Answer::Done, Answer::WrongBytes)
    }

    fn pointer(&self) -> Value {
        json!({ "oid": self.sha256.to_string(), "size": self.recipe.size() })
    }
}

impl Wire {
    pub(crate) async fn resolve(&self, revision: &str, path: &str) -> Step<Location> {
        let request = self.web(Method::HEAD, &format!("/resolve/{revision}/{path}"));
        Location::parse(&send(request).await?)
    }

    /// Asks how to `upload` or to `download`. There is nothing to do for an upload that exists.
    pub(crate) async fn batch(&self, operation: &str, file: &File) -> Step<Option<Action>> {
        let (objects, transfers) = ([file.pointer()], ["basic", "multipart"]);
        let body = json!({ "operation": operation, "transfers": transfers, "objects": objects });
        let request = self.web(Method::POST, ".git/info/lfs/objects/batch");
        let request = request.header("content-type", "application/vnd.git-lfs+json");
        let reply = json(request.body(body.to_string())).await?;
        let object = &reply["objects"][0];
        let message = object["error"]["message"].to_string();
        match (object["error"]["code"].as_u64(), &object["actions"]) {
            (Some(404 | 410), _) => Err(Answer::NoEntry),
            (Some(status), _) => Err(Answer::Refused { status: status as u16, message }),
            (None, Value::Null) if operation == "upload" && object.is_object() => Ok(None),
            (None, actions) => Action::parse(&actions[operation]).map(Some),
        }
    }

    pub(crate) async fn put(&self, action: &Action, file: &File) -> Step<Answer> {
        let (url, bytes) = (self.rehost(&action.url), file.bytes());
        let Some((part_bytes, urls)) = &action.parts else {
            return send(self.http.put(url).body(bytes)).await.map(|_| Answer::Done);
        };
        let mut parts = Vec::new();
        for (part, url) in bytes.chunks(*part_bytes).zip(urls) {
            let reply = send(self.http.put(self.rehost(url)).body(part.to_vec())).await?;
            parts.push(json!({ "partNumber": parts.len() + 1, "etag": reply.header("etag") }));
        }
        let completion = json!({ "oid": file.sha256.to_string(), "parts": parts });
        send(self.http.post(url).json(&completion)).await.map(|_| Answer::Done)
    }

    /// Asks the repository `source` to give this one a file, so that no bytes move.
    pub(crate) async fn copy(&self, source: &str, file: &File) -> Step<Answer> {
        let (kind, name) = self.repository.split_once("s/").expect("a name begins with its kind");
        let files = [json!({ "sha256": file.sha256.to_string() })];
        let body = json!({ "target": { "type": kind, "name": name }, "files": files });
        let source = Self { repository: source.to_owned(), ..self.clone() };
        match json(source.api(Method::POST, "lfs-files/duplicate").json(&body)).await {
            Ok(reply) if list(&reply["failed"])?.is_empty() => Ok(Answer::Done),
            // The source may lack the file, be gone, or not have been migrated yet.
            Ok(_) | Err(Answer::NoRepository | Answer::Refused { status: 409, .. }) => {
                Err(Answer::NoEntry)
            }
            Err(answer) => Err(answer),
        }
    }

    /// Downloads a file or a range, and stops reading for `stall` once the first bytes have come.
    pub(crate) async fn get(
        &self,
        url: &str,
        file: &File,
        range: Option<Range<u64>>,
        stall: Duration,
    ) -> Step<Answer> {
        let range_header = range.as_ref().map(|range| (range.start, range.end - 1));
        let mut response = self.open(url, range_header).await?;
        let mut received = Vec::new();
        loop {
            match response.chunk().await {
                Ok(None) => return Ok(file.judge(range, &received)),
                Ok(Some(piece)) => {
                    if received.is_empty() && !stall.is_zero() {
                        tokio::time::sleep(stall).await;
                    }
                    received.extend_from_slice(&piece);
                }
                // Clients resume from where a body broke off, so what came before must be right.
                Err(error) => {
                    let Range { start, end } = range.unwrap_or(0..file.recipe.size());
                    let came = start..end.min(start + received.len() as u64);
                    return match file.judge(Some(came), &received) {
                        Answer::Done => Err(broken(error)),
                        wrong => Ok(wrong),
                    };
                }
            }
        }
    }

    /// Downloads a whole file without keeping it.
    pub(crate) async fn compare(&self, url: &str, mut expected: &[u8]) -> Step<Answer> {
        let mut response = self.open(url, None).await?;
        while let Some(piece) = response.chunk().await.map_err(broken)? {
            expected = expected.strip_prefix(&*piece).ok_or_else(|| malformed("other bytes"))?;
        }
        Ok(if expected.is_empty() { Answer::Done } else { malformed("too few bytes") })
    }

    /// Opens a URL that needs no token, from its first byte to its last if they are given.
    pub(super) async fn open(&self, url: &str, range: Option<(u64, u64)>) -> Step<Response> {
        let mut url = url.to_owned();
        *self.steered_to.lock() = None;
        for _ in 0..=MAX_REDIRECTS {
            // A Xet fetch that does not name its client is never steered.
            let mut request = self.http.get(&url).header("user-agent", "tessera-lab");
            if let Some((first, last)) = range {
                request = request.header("range", format!("bytes={first}-{last}"));
            }
            let response = request.send().await.map_err(broken)?;
            if response.status().is_success() {
                return Ok(response);
            }
            let reply = receive(response).await?;
            url = reply.header("location").ok_or_else(|| malformed(reply.status))?.to_owned();
            if url.contains("?steered") {
                *self.steered_to.lock() = url.split('/').nth(2).map(str::to_owned);
            }
        }
        Err(malformed("more redirects than git-lfs follows"))
    }

    pub(crate) async fn purge(&self, file: &File) -> Step<Answer> {
        let deletions = json!({ "sha": [file.sha256.to_string()], "rewriteHistory": true });
        let body = json!({ "deletions": deletions });
        send(self.api(Method::POST, "lfs-files/batch").json(&body)).await?;
        Ok(Answer::Done)
    }
}
