//! What the joined file lists for a chunk that overhangs an end of a part (`write/part_boundaries.rs`).
//!
//! Invariant (saved): such a chunk is listed whole only if two neighbours were sent all of it between
//! them. Otherwise the bytes inside the part become a chunk of their own.

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::Hash;
use tessera_formats::PackBuilder;
use tessera_runtime::background;

use super::{Part, Parts};
use crate::Result;

/// At most 16 MiB.
pub(super) const REMNANTS_PER_PACK: usize = 128;
const READS_AT_ONCE: usize = 32;

/// A chunk as a manifest needs it.
#[derive(Clone, Copy)]
pub(super) struct Listing {
    pub(super) pack: Hash,
    pub(super) number: u32,
    pub(super) hash: Hash,
    pub(super) bytes: u32,
}

/// Whether the joined file keeps, skips or replaces the first or the last chunk of a part.
#[derive(Clone, Copy)]
pub(super) enum End {
    Kept,
    /// The part before it lists the same chunk.
    Skipped,
    Replaced(Listing),
}

#[tessera_runtime::boxed]
impl Parts {
    /// Decides both ends of each part, and stores the few remnants that this needs.
    pub(super) async fn settle_ends(&self, parts: &[Part]) -> Result<Vec<[End; 2]>> {
        let (mut ends, mut remnants) = (vec![[End::Kept; 2]; parts.len()], Vec::new());
        let is_shared = |left: Option<&Part>, right: Option<&Part>| {
            let (tail, head) = (left?.overhangs[1]?, right?.overhangs[0]?);
            (tail.chunk == head.chunk && tail.inside_bytes == head.outside_bytes).then_some(())
        };
        for (at, part) in parts.iter().enumerate() {
            let ([head, tail], own) = (part.overhangs, part.span());
            if is_shared(parts[..at].last(), Some(part)).is_some() {
                ends[at][0] = End::Skipped;
            } else if let Some(head) = head {
                remnants.push((at, 0, own.start..own.start + head.inside_bytes));
            }
            if let (Some(tail), None) = (tail, is_shared(Some(part), parts.get(at + 1))) {
                remnants.push((at, 1, own.end - tail.inside_bytes..own.end));
            }
        }
        for remnants in remnants.chunks(REMNANTS_PER_PACK) {
            let reads = Vec::from_iter(remnants.iter().map(|(at, _, range)| {
                self.store.read(&parts[*at].root, range.clone()).try_collect::<BytesMut>()
            }));
            let reads = stream::iter(reads).buffered(READS_AT_ONCE).map_ok(BytesMut::freeze);
            let stored = self.store_remnants(reads.try_collect().await?).await?;
            for (chunk, (at, end, _)) in stored.into_iter().zip(remnants) {
                ends[*at][*end] = End::Replaced(chunk);
            }
        }
        Ok(ends)
    }

    pub(super) async fn store_remnants(&self, chunks: Vec<Bytes>) -> Result<Vec<Listing>> {
        let pack = background(move || {
            let mut pack = PackBuilder::new();
            chunks.iter().for_each(|chunk| _ = pack.push(Hash::of_chunk(chunk), chunk));
            pack.finish()
        })
        .await;
        let upload = self.store.upload(self.repository, self.upload);
        upload.pin_and_store(upload.next_pin(), &pack, None).await?;
        let listings = (0..).zip(pack.table.entries()).map(|(number, entry)| Listing {
            pack: pack.hash,
            number,
            hash: entry.hash,
            bytes: entry.plain_bytes,
        });
        Ok(listings.collect())
    }
}
