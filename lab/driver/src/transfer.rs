//! Whole pushes and pulls, by either protocol.

use std::ops::Range;

use parking_lot::Mutex;
use reqwest::{Method, Response};
use serde::{Deserialize, Serialize};

use crate::client::{link, send, text};
use crate::repository::escape;
use crate::{Content, Edit, Error, Pointer, Repository, Result, XetSession};

/// Which kind of client to be.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Protocol {
    /// Git LFS and plain HTTP, as huggingface_hub 0.25 speaks them.
    WholeFile,
    /// Chunks, as hf_xet 1.5 speaks them from an empty cache.
    Xet,
}

impl Protocol {
    /// The old and the new.
    pub const BOTH: [Self; 2] = [Self::WholeFile, Self::Xet];
}

impl std::fmt::Display for Protocol {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(if *self == Self::Xet { "xet" } else { "whole file" })
    }
}

/// Takes downloaded bytes with their offset in the file: each byte once, in any order.
pub type Sink<'a> = &'a (dyn Fn(u64, &[u8]) + Sync);

/// An acknowledged push.
#[derive(Debug, Clone)]
pub struct Pushed {
    /// The new commit's id.
    pub commit: String,
    /// The file.
    pub pointer: Pointer,
    /// The bytes that were sent, before compression.
    pub sent_bytes: u64,
}

/// What a HEAD of `resolve` says about a path.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Resolved {
    /// The commit that the revision named.
    pub commit: String,
    /// The SHA-256 of a large file or the git id of an inline one, without quotes.
    pub etag: String,
    /// In bytes.
    pub size: u64,
    /// Where the bytes are: the redirect's target, or else `resolve` itself.
    pub url: String,
    /// Whether that is a redirect's target, to which no token is sent.
    pub redirected: bool,
    /// If chunks are on offer: the file hash, and the URL that gives a read token.
    pub xet: Option<(String, String)>,
}

impl Resolved {
    pub(crate) fn from_answer(response: &Response) -> Result<Self> {
        let first = |names: &[&str]| {
            let value = names.iter().find_map(|name| text(response, name));
            value.ok_or_else(|| Error::malformed(format!("resolve gave no {}", names[0])))
        };
        let location = text(response, "location");
        Ok(Self {
            commit: first(&["x-repo-commit"])?,
            etag: first(&["x-linked-etag", "etag"])?.trim_matches('"').into(),
            size: first(&["x-linked-size", "content-length"])?.parse().map_err(Error::malformed)?,
            redirected: location.is_some(),
            url: location.unwrap_or_else(|| response.url().to_string()),
            xet: text(response, "x-xet-hash").zip(link(response, "xet-auth")),
        })
    }
}

impl Repository {
    /// Uploads a file and commits it. It goes as a large file, whatever preupload suggests.
    pub async fn push(
        &self,
        protocol: Protocol,
        branch: &str,
        path: &str,
        content: impl Into<Content>,
    ) -> Result<Pushed> {
        let content = content.into();
        let pointer = content.pointer().await;
        self.preupload(branch, path, &content).await?;
        let sent_bytes = self.upload(protocol, branch, &pointer, &content).await?;
        let commit = self.commit(branch, &[Edit::Large(path, &pointer)]).await?;
        Ok(Pushed { commit, pointer, sent_bytes })
    }

    /// Uploads `content` as `pointer` without committing it, and says how many bytes were sent.
    pub async fn upload(
        &self,
        protocol: Protocol,
        branch: &str,
        pointer: &Pointer,
        content: &Content,
    ) -> Result<u64> {
        if protocol == Protocol::Xet {
            let mut upload = self.xet_upload(branch).await?;
            upload.add(pointer, content).await?;
            upload.finish().await?;
            return Ok(upload.sent_bytes);
        }
        let Some(actions) = self.batch_upload(pointer).await? else { return Ok(0) };
        self.client.put(&actions, pointer, content).await?;
        if actions.asks_to_verify() {
            self.client.verify(&actions, pointer).await?;
        }
        Ok(content.size())
    }

    /// Asks what is at a path.
    pub async fn resolve(&self, revision: &str, path: &str) -> Result<Resolved> {
        let url = self.resolve_url(revision, path);
        Resolved::from_answer(&send(self.client.request(Method::HEAD, &url)).await?)
    }

    pub(crate) fn resolve_url(&self, revision: &str, path: &str) -> String {
        let path = path.split('/').map(escape).collect::<Vec<_>>().join("/");
        format!("{}{}/resolve/{}/{path}", self.client.url, self.web(), escape(revision))
    }

    /// Downloads a whole file.
    pub async fn pull(&self, protocol: Protocol, revision: &str, path: &str) -> Result<Vec<u8>> {
        self.pull_range(protocol, revision, path, 0..u64::MAX).await
    }

    /// Downloads as much of a range as the file holds.
    pub async fn pull_range(
        &self,
        protocol: Protocol,
        revision: &str,
        path: &str,
        range: Range<u64>,
    ) -> Result<Vec<u8>> {
        self.read(protocol, &self.resolve(revision, path).await?, range).await
    }

    /// Downloads as much of a range as a resolved file holds, into memory.
    pub async fn read(
        &self,
        protocol: Protocol,
        file: &Resolved,
        range: Range<u64>,
    ) -> Result<Vec<u8>> {
        let length = range.end.min(file.size).saturating_sub(range.start);
        let buffer = Mutex::new(vec![0; length as usize]);
        let copy = |offset: u64, bytes: &[u8]| {
            buffer.lock()[(offset - range.start) as usize..][..bytes.len()].copy_from_slice(bytes);
        };
        self.stream(protocol, file, range.clone(), &copy).await?;
        Ok(buffer.into_inner())
    }

    /// Downloads as much of a range as a resolved file holds. Success means that `sink` has had
    /// every byte. Like the real client, [`Protocol::Xet`] uses plain HTTP for a file whose chunks
    /// are not on offer.
    pub async fn stream(
        &self,
        protocol: Protocol,
        file: &Resolved,
        range: Range<u64>,
        sink: Sink<'_>,
    ) -> Result<()> {
        let range = range.start..range.end.min(file.size).max(range.start);
        match (protocol, &file.xet) {
            (Protocol::Xet, Some((hash, token_url))) => {
                XetSession::open(&self.client, token_url).await?.download(hash, range, sink).await
            }
            _ => self.client.download(file, range, sink).await,
        }
    }
}
