//! Ranges of one version of one file.

use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::header::RANGE;
use reqwest::{Method, Response, StatusCode, Url};

use crate::{Client, Entry, Error, Repository, Result};

pub(super) struct Source<'a> {
    pub(super) client: &'a Client,
    pub(super) entry: &'a Entry,
    /// It names a commit, so it always leads to the same bytes.
    url: Url,
    /// Where it last led. This saves a round trip for each range, until it fails or expires.
    shortcut: Mutex<Option<Url>>,
}

impl<'a> Source<'a> {
    pub(super) fn new(
        client: &'a Client,
        repository: &Repository,
        commit: &str,
        entry: &'a Entry,
    ) -> Self {
        let mut segments = repository.web_segments();
        segments.extend(["resolve", commit].into_iter().chain(entry.path.split('/')));
        Self { client, entry, url: client.transport.url(segments), shortcut: Mutex::new(None) }
    }

    /// Asks once for a range that is not empty.
    pub(super) async fn open(&self, range: Range<u64>) -> Result<Reader<'a>> {
        let transport = &self.client.transport;
        let header = format!("bytes={}-{}", range.start, range.end - 1);
        let get =
            |url: Url| transport.send(transport.request(Method::GET, &url).header(RANGE, &header));
        let shortcut = self.shortcut.lock().clone();
        let answer = match get(shortcut.clone().unwrap_or_else(|| self.url.clone())).await {
            Err(error) if shortcut.is_some() && error.status() == Some(403) => {
                get(self.url.clone()).await
            }
            answer => answer,
        };
        *self.shortcut.lock() = answer.as_ref().ok().map(|answer| answer.url().clone());
        let answer = answer?;
        if answer.status() != StatusCode::PARTIAL_CONTENT && range != (0..self.entry.size) {
            return Err(Error::garbled("it ignores the range that was asked for"));
        }
        Ok(Reader { client: self.client, answer, unread: Bytes::new() })
    }
}

/// The body of a range.
pub(super) struct Reader<'a> {
    client: &'a Client,
    answer: Response,
    unread: Bytes,
}

impl Reader<'_> {
    /// Exactly the next `length` bytes, in the pieces in which they came.
    pub(super) async fn take(&mut self, mut length: usize) -> Result<Vec<Bytes>> {
        let mut pieces = Vec::new();
        while length > 0 {
            if self.unread.is_empty() {
                let piece = self.client.transport.piece(&mut self.answer).await?;
                self.unread = piece.ok_or_else(|| Error::garbled("a range ends early"))?;
                self.client.progress().transfer(self.unread.len());
            }
            let piece = self.unread.split_to(length.min(self.unread.len()));
            length -= piece.len();
            pieces.push(piece);
        }
        Ok(pieces)
    }
}
