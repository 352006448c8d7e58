//! The whole-file protocol: Git LFS and `resolve`.

use std::ops::Range;

use reqwest::Method;
use serde_json::{Value, json};
use sha1::{Digest, Sha1};
use tessera_chunking::Sha256;

use super::{Step, Wire, id, json, malformed, send, text};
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
        let reply = send(self.web(Method::HEAD, &format!("/resolve/{revision}/{path}"))).await?;
        let required = |name| reply.header(name).ok_or_else(|| malformed(format!("no {name}")));
        let commit = required("x-repo-commit")?.to_owned();
        id(&commit)?;
        Ok(Location {
            commit,
            content: id(required("x-linked-etag").or_else(|_| required("etag"))?)?,
            url: reply.header("location").map(str::to_owned),
            xet_hash: reply.header("x-xet-hash").map(str::to_owned),
        })
    }

    /// The URL for an `upload` or a `download`. An upload has none if the file exists.
    pub(crate) async fn batch(&self, operation: &str, file: &File) -> Step<Option<String>> {
        let objects = [file.pointer()];
        let body = json!({ "operation": operation, "transfers": ["basic"], "objects": objects });
        let request = self.web(Method::POST, ".git/info/lfs/objects/batch");
        let request = request.header("content-type", "application/vnd.git-lfs+json");
        let reply = json(request.body(body.to_string())).await?;
        let object = &reply["objects"][0];
        let message = object["error"]["message"].to_string();
        match (object["error"]["code"].as_u64(), &object["actions"]) {
            (Some(404 | 410), _) => Err(Answer::NoEntry),
            (Some(status), _) => Err(Answer::Refused { status: status as u16, message }),
            (None, Value::Null) if operation == "upload" && object.is_object() => Ok(None),
            (None, actions) => Ok(Some(text(&actions[operation]["href"])?.to_owned())),
        }
    }

    pub(crate) async fn put(&self, url: &str, file: &File) -> Step<Answer> {
        send(self.http.put(self.rehost(url)).body(file.bytes())).await?;
        Ok(Answer::Done)
    }

    pub(crate) async fn get(
        &self,
        url: &str,
        file: &File,
        range: Option<Range<u64>>,
    ) -> Step<Answer> {
        let range_header = range.as_ref().map(|range| (range.start, range.end - 1));
        Ok(file.judge(range, &self.download(url, range_header).await?))
    }

    /// Fetches a URL that needs no token, from its first byte to its last if they are given.
    pub(super) async fn download(
        &self,
        url: &str,
        range: Option<(u64, u64)>,
    ) -> Step<bytes::Bytes> {
        let mut url = url.to_owned();
        for _ in 0..=MAX_REDIRECTS {
            let mut request = self.http.get(&url);
            if let Some((first, last)) = range {
                request = request.header("range", format!("bytes={first}-{last}"));
            }
            let reply = send(request).await?;
            match reply.header("location") {
                Some(next) if reply.status.is_redirection() => url = next.to_owned(),
                _ => return Ok(reply.body),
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
