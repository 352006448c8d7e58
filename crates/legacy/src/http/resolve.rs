//! Finds out what a path names, from the headers of the hub's `resolve` route.
//!
//! Invariant (exact): the `Content-Length` of a redirect is never taken for the size of a file. An
//! inline file's size comes from the reply that would carry its bytes, however many redirects lead
//! there. A large file's may come from its pointer, and is checked when the file is downloaded.

use std::time::Duration;

use reqwest::header::ACCEPT_ENCODING;
use reqwest::{Method, Response, Url};
use tessera_catalog::{BlobId, RepositoryName};
use tessera_chunking::Sha256;

use super::redirect::{self, MAX_REDIRECTS};
use super::transport::{self, header};
use super::{HttpHub, blame_setting, download, wire};
use crate::{Absent, Content, Credential, Error, Object, Resolved, Result};

#[tessera_runtime::boxed]
impl HttpHub {
    pub(super) async fn resolve_once(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        mut url: Url,
        silence: Duration,
    ) -> Result<Resolved> {
        // The first reply that states each of these is trusted. Later ones may come from a cache
        // or a bucket, which has ETags of its own.
        let (mut commit, mut etag) = (None, None);
        for _ in 0..=MAX_REDIRECTS {
            let mut reply =
                self.ask_for_headers(Method::HEAD, credential, url.clone(), silence).await?;
            // The URL to which the hub has redirected may be signed for GET alone.
            if etag.is_some() && matches!(reply.status().as_u16(), 400..=405 | 501) {
                reply = self.ask_for_headers(Method::GET, credential, url, silence).await?;
            }
            commit = commit.or(header(&reply, "x-repo-commit").map(wire::commit_id).transpose()?);
            let reply = match (transport::accept(reply, silence).await, commit) {
                (Err(error), Some(commit)) if error.absent() == Some(Absent::Entry) => {
                    return Ok(Resolved { commit, content: None });
                }
                // The hub has said that the file exists, so a refusal from further on is a fault.
                (Err(error), _) if etag.is_some() => return Err(Error::unknown(error)),
                (reply, _) => reply.map_err(|error| blame_setting(credential, error))?,
            };
            let reply = self.unless_moved(reply)?;
            etag = etag.or_else(|| etag_of(&reply));
            let sha256 = etag.as_deref().and_then(|etag| etag.parse::<Sha256>().ok());
            let size_in_pointer = sha256.and(header(&reply, "x-linked-size")).map(wire::parse);
            let size = download::file_size(&reply).or(size_in_pointer.transpose()?);
            let target = redirect::target(&reply);
            let size = match (size, &target) {
                (Some(size), _) => size,
                (None, Some(target)) => {
                    url = target.clone();
                    continue;
                }
                (None, None) if sha256.is_none() && reply.status().is_success() => {
                    let blob = wire::parse(etag.as_deref().unwrap_or_default())?;
                    Box::pin(self.measure(credential, reply.url().clone(), blob, silence)).await?
                }
                (None, None) => return Err(Error::unknown("it gave no size")),
            };
            let content = match sha256 {
                Some(sha256) => {
                    if let Some(url) = target.filter(|_| !redirect::is_relative(&reply)) {
                        self.urls.insert((repository.clone(), sha256), url.into());
                    }
                    Content::Large(Object { sha256, size })
                }
                None => Content::Inline { blob: wire::parse(&etag.unwrap_or_default())?, size },
            };
            let commit = commit.ok_or_else(|| Error::unknown("it named no commit"))?;
            return Ok(Resolved { commit, content: Some(content) });
        }
        Err(Error::unknown("it redirects without end"))
    }

    /// The length of an inline file, for a hub whose edge drops that from a HEAD of text.
    async fn measure(
        &self,
        credential: &Credential,
        url: Url,
        blob: BlobId,
        silence: Duration,
    ) -> Result<u64> {
        let reply = self.send(credential, self.clients.reads.get(url), silence).await?;
        let bytes = transport::body(transport::succeeded(reply)?, silence).await?;
        let changed = || Error::unknown("it gave other bytes than it had named");
        (BlobId::of(&bytes) == blob).then_some(bytes.len() as u64).ok_or_else(changed)
    }

    async fn ask_for_headers(
        &self,
        method: Method,
        credential: &Credential,
        url: Url,
        silence: Duration,
    ) -> Result<Response> {
        let request = self.clients.reads.request(method, url).header(ACCEPT_ENCODING, "identity");
        self.exchange(credential, request, silence).await
    }
}

/// The file's ETag. The plain `ETag` of a redirect describes the redirect, unless it is a hash.
fn etag_of(reply: &Response) -> Option<String> {
    let etags = ["x-linked-etag", "etag"].into_iter().filter_map(|name| header(reply, name));
    let is_hash = |etag: &&str| {
        matches!(etag.len(), 40 | 64) && etag.bytes().all(|it| it.is_ascii_hexdigit())
    };
    etags
        .map(|etag| etag.trim_start_matches("W/").trim_matches('"'))
        .find(is_hash)
        .map(str::to_owned)
}
