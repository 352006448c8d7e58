//! The packs that readers are told about, which are invented.
//!
//! A file is cut at fixed offsets into *segments*, each presented as a pack of uncompressed chunks
//! of one size. So a Xet download is a range read with a header every 128 KiB. It shares the
//! bridge's cache, reveals nothing of real packs, is unmoved by compaction, and works as well for a
//! file that is still on the legacy hub.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::{Hash, MAX_CHUNK_BYTES, Sha256};
use tessera_xet::xorb::{HEADER_BYTES, raw_header};

use crate::bridge::Source;

const CHUNK_BYTES: u64 = MAX_CHUNK_BYTES as u64;
const FRAME_BYTES: u64 = HEADER_BYTES as u64 + CHUNK_BYTES;
/// Clients fetch a segment in one request and hold it in memory, several at a time.
pub(crate) const SEGMENT_BYTES: u64 = 128 * CHUNK_BYTES;

/// One invented pack.
#[derive(Clone, Copy, Debug)]
pub(super) struct Segment {
    pub(super) number: u64,
    plain_bytes: u64,
}

impl Segment {
    /// A segment of a file of `size` bytes, if it has that many.
    pub(super) fn of(size: u64, number: u64) -> Option<Self> {
        let rest = size.checked_sub(number.checked_mul(SEGMENT_BYTES)?).filter(|rest| *rest > 0)?;
        Some(Self { number, plain_bytes: rest.min(SEGMENT_BYTES) })
    }

    /// The segments, and the chunks of each, that cover a range; and how much precedes the range.
    pub(super) fn covering(
        size: u64,
        range: Range<u64>,
    ) -> (impl Iterator<Item = (Self, Range<u32>)>, u64) {
        let numbers = range.start / SEGMENT_BYTES..range.end.div_ceil(SEGMENT_BYTES);
        let skipped = range.start % CHUNK_BYTES;
        let segments =
            numbers.filter_map(move |number| Self::of(size, number)).map(move |segment| {
                let first = range.start.saturating_sub(segment.start()) / CHUNK_BYTES;
                let end =
                    (range.end - segment.start()).min(segment.plain_bytes).div_ceil(CHUNK_BYTES);
                (segment, first as u32..end as u32)
            });
        (segments, skipped)
    }

    /// Clients cache by this name, so it must always mean the same bytes.
    pub(super) fn name(&self, file: &Sha256) -> Hash {
        let place = [self.start(), self.plain_bytes, CHUNK_BYTES].map(u64::to_le_bytes).concat();
        Hash::of_chunk(&place).keyed(file.as_bytes())
    }

    fn start(&self) -> u64 {
        self.number * SEGMENT_BYTES
    }

    pub(super) fn wire_bytes(&self) -> u64 {
        self.plain_bytes + self.plain_bytes.div_ceil(CHUNK_BYTES) * HEADER_BYTES as u64
    }

    /// Where some chunks are in the file.
    pub(super) fn in_file(&self, chunks: &Range<u32>) -> Range<u64> {
        let at = |chunk: u32| self.start() + self.plain_bytes.min(u64::from(chunk) * CHUNK_BYTES);
        at(chunks.start)..at(chunks.end)
    }

    /// Where some chunks are in the segment as it is sent.
    pub(super) fn on_wire(&self, chunks: &Range<u32>) -> Range<u64> {
        let at = |chunk: u32| self.wire_bytes().min(u64::from(chunk) * FRAME_BYTES);
        at(chunks.start)..at(chunks.end)
    }

    /// The chunks that a range of the segment as it is sent touches.
    pub(super) fn chunks_in(wire: &Range<u64>) -> Range<u32> {
        (wire.start / FRAME_BYTES) as u32..wire.end.div_ceil(FRAME_BYTES) as u32
    }

    /// A range of the segment as it is sent, given the file's bytes for the chunks that it touches.
    pub(super) fn frame(self, wire: Range<u64>, plain: Source) -> Source {
        let mut position = self.on_wire(&Self::chunks_in(&wire)).start;
        let frame_piece = move |mut piece: Bytes| {
            let mut parts = Vec::with_capacity(3);
            while !piece.is_empty() {
                let part = match position % FRAME_BYTES {
                    0 => {
                        let length =
                            CHUNK_BYTES.min(self.wire_bytes() - position - HEADER_BYTES as u64);
                        Bytes::copy_from_slice(&raw_header(length as usize))
                    }
                    within => piece.split_to(piece.len().min((FRAME_BYTES - within) as usize)),
                };
                let (start, end) = (position, position + part.len() as u64);
                let kept = wire.start.clamp(start, end) - start..wire.end.clamp(start, end) - start;
                if !kept.is_empty() {
                    parts.push(Ok(part.slice(kept.start as usize..kept.end as usize)));
                }
                position = end;
            }
            stream::iter(parts)
        };
        plain.map_ok(frame_piece).try_flatten().boxed()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures::executor::block_on;
    use futures::{StreamExt, TryStreamExt, stream};
    use proptest::prelude::ProptestConfig;
    use proptest::{prop_assert, proptest};

    use super::{SEGMENT_BYTES, Segment};

    fn fetch(
        file: &Bytes,
        segment: Segment,
        wire: std::ops::Range<u64>,
        piece_bytes: usize,
    ) -> Vec<u8> {
        let range = segment.in_file(&Segment::chunks_in(&wire));
        let pieces = file[range.start as usize..range.end as usize].chunks(piece_bytes);
        let pieces: Vec<_> = pieces.map(|piece| Ok(file.slice_ref(piece))).collect();
        block_on(segment.frame(wire, stream::iter(pieces).boxed()).try_collect::<Vec<_>>())
            .unwrap()
            .concat()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(24))]

        #[test]
        fn a_client_that_follows_the_segments_gets_its_range(
            size in 1..SEGMENT_BYTES * 5 / 2, a: u64, b: u64, piece_bytes in 1000..300_000_usize,
        ) {
            let file: Bytes = (0..size).map(|at| (at % 251) as u8).collect();
            let range = (a % size).min(b % size)..(a % size).max(b % size) + 1;
            let (segments, skipped) = Segment::covering(size, range.clone());
            let mut joined = Vec::new();
            for (segment, chunks) in segments {
                let wire = segment.on_wire(&chunks);
                let body = fetch(&file, segment, wire.clone(), piece_bytes);
                prop_assert!(body.len() as u64 == wire.end - wire.start);
                // A client that resumes asks for part of a chunk.
                let cut = b % body.len() as u64;
                prop_assert!(fetch(&file, segment, wire.start + cut..wire.end, piece_bytes) == body[cut as usize..]);
                joined.extend(tessera_xet::xorb::decode(body.into()).unwrap().concat());
            }
            prop_assert!(joined[skipped as usize..].starts_with(&file[range.start as usize..range.end as usize]));
        }
    }
}
