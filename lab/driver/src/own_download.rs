//! Downloads as `tessera pull` makes them: many ranges at once, each steered by itself, and each
//! sent as the chunks are stored.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Method;
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use tessera_formats::{Frame, FrameParser};

use crate::client::{send, text};
use crate::whole_file::ranged;
use crate::{Client, Error, Repository, Resolved, Result, Sink, XetSession};

/// These three are the real client's.
const RANGE_BYTES: u64 = 16 << 20;
const RANGES_IN_FLIGHT: usize = 8;
const SMALLEST_LISTED_BYTES: u64 = 1 << 20;

impl Repository {
    /// Downloads a range, which must lie within the file. Before a whole file it asks for the list
    /// of chunks, as the real client does. That client never reads less than a file.
    pub async fn stream_as_own_client(
        &self,
        file: &Resolved,
        range: Range<u64>,
        sink: Sink<'_>,
    ) -> Result<()> {
        let is_converted = |(hash, _): &&(String, String)| !same_digits(hash, &file.etag);
        if let Some((hash, token_url)) = file.xet.as_ref().filter(is_converted)
            && range == (0..file.size)
            && file.size >= SMALLEST_LISTED_BYTES
        {
            let chunks = XetSession::open(&self.client, token_url).await?.client;
            // The real client has one pool of connections for all its requests.
            let chunks = chunks.over_connections_of(&self.client);
            let list = chunks.request(Method::GET, &format!("/v1/chunk-lists/{hash}"));
            send(list).await?.bytes().await?;
        }
        let first = range.start / RANGE_BYTES * RANGE_BYTES;
        let parts = (first..range.end).step_by(RANGE_BYTES as usize);
        let parts = parts.map(|start| start.max(range.start)..range.end.min(start + RANGE_BYTES));
        let fetch = |part| async move { self.client.frames(&file.url, part, sink).await.map(drop) };
        stream::iter(parts).map(Ok).try_for_each_concurrent(RANGES_IN_FLIGHT, fetch).await
    }
}

/// A file that has not been converted has its SHA-256 for a file hash.
fn same_digits(file_hash: &str, sha256: &str) -> bool {
    let sha256 = sha256.parse::<tessera_chunking::Sha256>().ok();
    sha256
        .is_some_and(|sha256| file_hash.parse().ok() == Some(tessera_chunking::Hash::from(sha256)))
}

impl Client {
    /// Downloads one range at a signed URL as frames, and says how many bytes the body had.
    pub async fn frames(&self, url: &str, range: Range<u64>, sink: Sink<'_>) -> Result<u64> {
        let ask = |request| ranged(request, &range).header(ACCEPT, Frame::MEDIA_TYPE);
        let mut response = self.fetch_with(url, ask).await?;
        if text(&response, CONTENT_TYPE.as_str()).as_deref() != Some(Frame::MEDIA_TYPE) {
            return Err(Error::malformed("the gateway does not send frames"));
        }
        let (mut parser, mut offset, mut body_bytes) = (FrameParser::default(), range.start, 0);
        while let Some(block) = response.chunk().await? {
            body_bytes += block.len() as u64;
            parser.push(&block);
            while let Some(frame) = parser.next_frame().map_err(Error::malformed)? {
                let plain = frame.decode().map_err(Error::malformed)?;
                if plain.len() as u64 > range.end - offset {
                    return Err(Error::malformed("the frames are too long"));
                }
                sink(offset, &plain);
                offset += plain.len() as u64;
            }
        }
        let is_whole = offset == range.end;
        if is_whole { Ok(body_bytes) } else { Err(Error::malformed("the frames are too short")) }
    }
}
