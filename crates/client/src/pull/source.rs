//! Ranges of one version of one file.
//!
//! Every range, and every repeat of one, is asked for under the hub's public name. A gateway may
//! steer it to another node. So the ranges of a file come from many nodes at once, and none of them
//! is asked again once it has failed.

use std::ops::Range;

use parking_lot::Mutex;
use reqwest::header::{ACCEPT, LOCATION, RANGE};
use reqwest::{Method, Response, StatusCode, Url};
use tessera_formats::Frame;

use super::reader::Reader;
use crate::{Client, Entry, Error, Repository, Result};

pub(super) struct Source<'a> {
    pub(super) client: &'a Client,
    pub(super) entry: &'a Entry,
    /// It names a commit, so it always leads to the same bytes.
    url: Url,
    /// The signed URL that it last led to. This saves a round trip for each range, until it fails or
    /// expires.
    shortcut: Mutex<Option<Url>>,
}

#[tessera_runtime::boxed]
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
        let accepted = format!("{}, */*", Frame::MEDIA_TYPE);
        let get = |url: Url| {
            let request = transport.request(Method::GET, &url);
            transport.send(request.header(RANGE, &header).header(ACCEPT, &accepted))
        };
        let shortcut = self.shortcut.lock().clone();
        let answer = match get(shortcut.clone().unwrap_or_else(|| self.url.clone())).await {
            Err(error) if shortcut.is_some() && error.status() == Some(403) => {
                get(self.url.clone()).await
            }
            answer => answer,
        };
        *self.shortcut.lock() = answer.as_ref().ok().map(|answer| answer.url().clone());
        let mut answer = answer?;
        if answer.status() == StatusCode::TEMPORARY_REDIRECT {
            answer = get(steered_to(&answer)?).await?;
        }
        let is_partial = answer.status() == StatusCode::PARTIAL_CONTENT;
        let reader = Reader::new(self.client, answer);
        if !is_partial && !reader.is_framed() && range != (0..self.entry.size) {
            return Err(Error::garbled("it ignores the range that was asked for"));
        }
        Ok(reader)
    }
}

fn steered_to(redirect: &Response) -> Result<Url> {
    let location = redirect.headers().get(LOCATION).and_then(|value| value.to_str().ok());
    let url = location.and_then(|location| redirect.url().join(location).ok());
    url.ok_or_else(|| Error::garbled("a redirect leads nowhere"))
}
