//! Sends a pack as several shorter ones, once long requests have been cut.
//!
//! A proxy may end any request that lasts a minute, or limit its length. The same pack would then
//! never arrive, however often it was sent.

use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use tessera_chunking::TreeHasher;
use tessera_xet::{ListedChunk, ListedPack};

use crate::chunk_api::ChunkApi;
use crate::{Client, Error, Result};

const SHORTEST_BYTES: usize = 256 << 10;
/// One cut may be an accident, so after this many packs have arrived the next may be twice as long.
const ARRIVALS_BEFORE_GROWING: u32 = 32;

/// The longest body that one upload's packs may have, and how many have arrived since it changed.
pub(super) struct PackLimit(Mutex<(usize, u32)>);

#[tessera_runtime::boxed]
impl PackLimit {
    pub(super) fn none() -> Self {
        Self(Mutex::new((usize::MAX, 0)))
    }

    /// Sends the chunks from `start` on that fit in one request. `encoded` has each one's bytes.
    pub(super) async fn send_from(
        &self,
        (client, api): (&Client, &ChunkApi),
        (chunks, encoded): (&[ListedChunk], &[Bytes]),
        start: usize,
    ) -> Result<ListedPack> {
        let attempt = || async {
            loop {
                let (range, bytes) = self.fitting(encoded, start);
                let chunks = chunks[range.clone()].to_vec();
                let tree: TreeHasher =
                    chunks.iter().map(|it| (it.hash, it.plain_bytes.into())).collect();
                let hash = tree.pack_hash();
                let sent = api.send_pack(hash, &encoded[range]).await;
                self.learn(bytes, sent.as_ref().err());
                if sent.as_ref().err().and_then(Error::status) != Some(413)
                    || bytes <= SHORTEST_BYTES
                {
                    return sent.map(|()| ListedPack { hash, chunks });
                }
            }
        };
        client.transport.retry("sending a pack", attempt).await
    }

    fn fitting(&self, encoded: &[Bytes], start: usize) -> (Range<usize>, usize) {
        let (limit, mut end, mut bytes) = (self.0.lock().0, start + 1, encoded[start].len());
        while let Some(next) = encoded.get(end).filter(|next| bytes + next.len() <= limit) {
            (end, bytes) = (end + 1, bytes + next.len());
        }
        (start..end, bytes)
    }

    fn learn(&self, bytes: usize, failure: Option<&Error>) {
        let (limit, arrivals) = &mut *self.0.lock();
        match failure {
            Some(error) if was_cut(error) => {
                (*limit, *arrivals) = ((bytes / 4).min(*limit).max(SHORTEST_BYTES), 0)
            }
            Some(_) => {}
            None if *arrivals < ARRIVALS_BEFORE_GROWING => *arrivals += 1,
            None => (*limit, *arrivals) = (limit.saturating_mul(2), 0),
        }
    }
}

/// Whether a shorter request might have arrived. One that the hub turned away would not have.
fn was_cut(error: &Error) -> bool {
    match error {
        Error::Connection(cause) => !cause.is_connect(),
        Error::Stalled(_) => true,
        _ => matches!(error.status(), Some(408 | 413 | 499 | 502 | 504 | 524)),
    }
}
