//! What the joined file lists for a chunk that overhangs an end of a part (`write/part_boundaries.rs`).
//!
//! Invariant (saved): such a chunk is listed whole only if two neighbours were sent all of it between
//! them. Otherwise the bytes inside the part become a chunk of their own.
//!
//! A seam that still ends a chunk can be cut again, so that the file has the chunks, and so the Xet
//! hash, that it would have if it had come whole.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::{Chunker, Hash, MAX_CHUNK_BYTES};
use tessera_formats::PackBuilder;
use tessera_runtime::background;

use super::{Part, Parts};
use crate::{Result, Root};

/// At most 16 MiB.
const REMNANTS_PER_PACK: usize = 128;
const READS_AT_ONCE: usize = 32;
/// Cutting nearly always falls into step again within so much.
const RECUT_READ_BYTES: u64 = 4 * MAX_CHUNK_BYTES as u64;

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

    /// Replaces the `chunks` around each seam of the file that these `spans` of parts make. The file's
    /// start counts as one if its first chunk `begins_with_a_remnant`, since another file decided where that ends.
    pub(super) async fn recut_seams(
        &self,
        spans: &[(Root, Range<u64>)],
        chunks: &[Listing],
        begins_with_a_remnant: bool,
    ) -> Result<Vec<Listing>> {
        let chunk_ends = ends_of(chunks.iter().map(|it| it.bytes.into()));
        let seams = ends_of(spans.iter().map(|(_, span)| span.end - span.start));
        let mut known = BTreeMap::from_iter(chunks.iter().map(|it| (it.hash, *it)));
        let (mut hashes, mut new, mut next) = (Vec::new(), BTreeMap::new(), 0);
        while next < chunks.len() {
            let is_forced = seams.binary_search(&chunk_ends[next]).is_ok()
                || next == 0 && begins_with_a_remnant;
            if next + 1 == chunks.len() || !is_forced {
                hashes.push(chunks[next].hash);
                next += 1;
                continue;
            }
            let start = chunk_ends[next] - u64::from(chunks[next].bytes);
            let (mut chunker, mut read_to, mut cut_at) = (Chunker::new(), start, start);
            // From a boundary that both have, the chunker goes on as it did within that part.
            next = 'in_step: loop {
                let at = seams.partition_point(|seam| *seam <= read_to);
                let ((root, span), left) = (&spans[at], seams[at] - read_to);
                let range = span.end - left..span.end - left.saturating_sub(RECUT_READ_BYTES);
                let bytes: BytesMut = self.store.read(root, range).try_collect().await?;
                read_to += bytes.len() as u64;
                let mut cut = Vec::new();
                chunker.push(bytes.freeze(), &mut cut);
                if Some(&read_to) == seams.last() {
                    cut.extend(chunker.finish());
                }
                for plain in cut {
                    let hash = Hash::of_chunk(&plain);
                    cut_at += plain.len() as u64;
                    hashes.push(hash);
                    if !known.contains_key(&hash) {
                        new.insert(hash, plain);
                    }
                    if new.len() == REMNANTS_PER_PACK {
                        let full = std::mem::take(&mut new).into_values().collect();
                        known.extend(
                            self.store_remnants(full).await?.iter().map(|it| (it.hash, *it)),
                        );
                    }
                    if let Ok(last) = chunk_ends.binary_search(&cut_at) {
                        break 'in_step last + 1;
                    }
                }
            };
        }
        if !new.is_empty() {
            let stored = self.store_remnants(new.into_values().collect()).await?;
            known.extend(stored.iter().map(|it| (it.hash, *it)));
        }
        Ok(hashes.iter().map(|hash| known[hash]).collect())
    }

    async fn store_remnants(&self, chunks: Vec<Bytes>) -> Result<Vec<Listing>> {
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

/// Where each of these lengths ends, if they follow one another.
fn ends_of(lengths: impl Iterator<Item = u64>) -> Vec<u64> {
    let ends = lengths.scan(0, |end, length| {
        *end += length;
        Some(*end)
    });
    ends.collect()
}
