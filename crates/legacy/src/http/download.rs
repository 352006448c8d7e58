//! Streams a range of a large file through broken connections, restarts and expired URLs.
//!
//! Invariant (exact): every reply is placed by the offset that it states, so a resumed download
//! neither repeats nor skips a byte. An object is named by its hash, so it cannot change meanwhile.

use std::ops::Range;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::StreamExt;
use reqwest::header::RANGE;
use reqwest::{Method, Response, StatusCode};
use tessera_catalog::RepositoryName;

use super::HttpHub;
use super::transport::{self, Attempts};
use crate::pacing::unpaced;
use crate::{Absent, Body, Error, Object, Result};

pub(super) fn stream(
    hub: HttpHub,
    repository: RepositoryName,
    object: Object,
    wanted: Range<u64>,
) -> Body {
    let download = Download { hub, repository, object, wanted, open: None };
    futures::stream::try_unfold(download, |mut download| async move {
        Ok(download.next().await?.map(|piece| (piece, download)))
    })
    .boxed()
}

struct Download {
    hub: HttpHub,
    repository: RepositoryName,
    object: Object,
    /// What has yet to be delivered.
    wanted: Range<u64>,
    /// A reply in progress, and the offset in the file of its next byte.
    open: Option<(Response, u64)>,
}

impl Download {
    async fn next(&mut self) -> Result<Option<Bytes>> {
        // Progress renews the allowance of attempts.
        let mut attempts = Attempts::new(self.hub.deadlines);
        while !self.wanted.is_empty() {
            match self.advance().await {
                Ok(piece) if piece.is_empty() => {}
                Ok(piece) => return Ok(Some(piece)),
                Err(error) => {
                    self.hub.urls.remove(&(self.repository.clone(), self.object.sha256));
                    attempts.after(error).await?;
                }
            }
        }
        Ok(None)
    }

    /// Reads one piece, and returns the part of it that is wanted.
    async fn advance(&mut self) -> Result<Bytes> {
        let (mut reply, offset) = match self.open.take() {
            Some(open) => open,
            None => self.connect().await?,
        };
        let piece = (transport::piece(&mut reply, self.hub.deadlines.silence).await?)
            .ok_or_else(|| Error::unknown(format!("the file ends early, at byte {offset}")))?;
        let length = piece.len() as u64;
        self.open = Some((reply, offset + length));
        let from = (self.wanted.start - offset).min(length);
        let to = (self.wanted.end - offset).min(length);
        self.wanted.start += to - from;
        Ok(piece.slice(from as usize..to as usize))
    }

    async fn connect(&self) -> Result<(Response, u64)> {
        let key = (self.repository.clone(), self.object.sha256);
        let (link, fresh) = match self.hub.urls.get(&key) {
            Some(link) => (link, false),
            None => (self.hub.download_link(&self.repository, self.object).await?, true),
        };
        let request = (link.request(&self.hub.clients.content, Method::GET))
            .header(RANGE, format!("bytes={}-{}", self.wanted.start, self.wanted.end - 1));
        // The bytes of files come from a bucket, and have a limit of their own.
        let reply = unpaced(transport::send(request, self.hub.deadlines.silence)).await.map_err(
            |error| {
                match error.status() {
                    Some(404 | 416) if fresh => Error::not_found(
                        Absent::Object,
                        "the legacy hub has lost all or part of it",
                    ),
                    // Hubs differ in how they say that a URL has expired, so any refusal may mean that.
                    Some(_) => Error::unknown(error),
                    None => error,
                }
            },
        )?;
        if fresh {
            self.hub.urls.insert(key, link);
        }
        let expected = self.object.size;
        if let Some(actual) = file_size(&reply).filter(|actual| *actual != expected) {
            return Err(Error::WrongSize { expected, actual });
        }
        if self.wanted != (0..expected) {
            self.hub.ignores_ranges.store(reply.status() == StatusCode::OK, Ordering::Relaxed);
        }
        match first_offset(&reply) {
            Some(offset) if offset <= self.wanted.start => Ok((reply, offset)),
            _ => Err(Error::unknown("it sent the wrong range")),
        }
    }
}

fn first_offset(reply: &Response) -> Option<u64> {
    match reply.status() {
        StatusCode::OK => Some(0),
        StatusCode::PARTIAL_CONTENT => {
            let range = transport::header(reply, "content-range")?.strip_prefix("bytes ")?;
            range.split_once('-')?.0.parse().ok()
        }
        _ => None,
    }
}

/// The size of the whole file, if this reply carries some of its bytes and says.
pub(super) fn file_size(reply: &Response) -> Option<u64> {
    let size = match reply.status() {
        StatusCode::OK => transport::header(reply, "content-length")?,
        StatusCode::PARTIAL_CONTENT => {
            transport::header(reply, "content-range")?.rsplit_once('/')?.1
        }
        _ => return None,
    };
    size.parse().ok()
}
