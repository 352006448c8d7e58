//! Files that overlap, and of which any range can be made again from a few numbers.
//!
//! A file is a run of segments from a pool that other files draw on, with some bytes of its own
//! put in at a segment boundary. Segments are a few chunks long, so neighbours deduplicate.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// How long a segment of a pool is. It is no multiple of anything that the system uses.
pub(crate) const SEGMENT_BYTES: u64 = 200_003;

/// More new bytes than one pack can hold.
pub(crate) const LARGE_BYTES: u64 = 65 << 20;

/// All that is needed to make a file.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    pub(crate) pool: u64,
    pub(crate) first_segment: u64,
    pub(crate) segments: u64,
    pub(crate) own_seed: u64,
    pub(crate) own_bytes: u64,
    /// How many segments come before the file's own bytes.
    pub(crate) own_position: u64,
}

impl Recipe {
    /// A file that shares nothing.
    pub(crate) fn unshared(own_seed: u64, own_bytes: u64) -> Self {
        Self { pool: 0, first_segment: 0, segments: 0, own_seed, own_bytes, own_position: 0 }
    }

    pub(crate) fn size(&self) -> u64 {
        self.segments * SEGMENT_BYTES + self.own_bytes
    }

    pub(crate) fn is_large(&self) -> bool {
        self.own_bytes >= LARGE_BYTES
    }

    pub(crate) fn bytes(&self, range: Range<u64>) -> Vec<u8> {
        let before = self.own_position * SEGMENT_BYTES;
        let first = self.first_segment * SEGMENT_BYTES;
        let parts = [
            (self.pool, first, before),
            (self.own_seed, 0, self.own_bytes),
            (self.pool, first + before, self.segments * SEGMENT_BYTES - before),
        ];
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize + 16);
        let mut position = 0;
        for (seed, offset, length) in parts {
            let within = |at: u64| offset + at.clamp(position, position + length) - position;
            extend(&mut bytes, seed, within(range.start)..within(range.end));
            position += length;
        }
        bytes
    }

    /// Says how `received` differs from this range of the file, if it does.
    pub(crate) fn difference(&self, range: Range<u64>, received: &[u8]) -> Option<String> {
        let original = self.bytes(range.clone());
        if original == received {
            return None;
        }
        let same =
            original.iter().zip(received).take_while(|(ours, theirs)| ours == theirs).count();
        Some(format!("{} bytes for {range:?}, of which the first {same} are right", received.len()))
    }
}

/// Appends a range of the endless stream that `seed` names.
fn extend(bytes: &mut Vec<u8>, seed: u64, range: Range<u64>) {
    let mut stream = Vec::with_capacity((range.end - range.start) as usize + 16);
    let seed = mix(seed);
    for index in range.start / 8..range.end.div_ceil(8) {
        let word = mix(seed.wrapping_add(index));
        // Stretches that look like bf16 weights alternate with noise, to reach every codec.
        let weights = (index >> 15) % 2 == 1;
        let word =
            if weights { word & 0x83ff_83ff_83ff_83ff | 0x3c00_3c00_3c00_3c00 } else { word };
        stream.extend_from_slice(&word.to_le_bytes());
    }
    let skip = (range.start % 8) as usize;
    bytes.extend_from_slice(&stream[skip..][..(range.end - range.start) as usize]);
}

/// SplitMix64.
fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[cfg(test)]
mod tests {
    use super::{Recipe, SEGMENT_BYTES};

    const FILE: Recipe = Recipe {
        pool: 1,
        first_segment: 5,
        segments: 3,
        own_seed: 2,
        own_bytes: 777,
        own_position: 1,
    };

    #[test]
    fn a_range_is_a_slice_of_the_whole() {
        let whole = FILE.bytes(0..FILE.size());
        for range in [0..1, 3..3, 200_000..201_001, 200_005..200_006, 7..FILE.size()] {
            assert_eq!(FILE.bytes(range.clone()), whole[range.start as usize..range.end as usize]);
        }
    }

    #[test]
    fn neighbours_share_their_segments() {
        let next = Recipe { first_segment: 6, own_seed: 3, own_position: 3, ..FILE };
        assert_eq!(FILE.bytes(SEGMENT_BYTES + 777..FILE.size()), next.bytes(0..2 * SEGMENT_BYTES));
    }

    #[test]
    fn one_flipped_bit_or_missing_byte_is_a_difference() {
        let mut bytes = FILE.bytes(10..5000);
        assert!(FILE.difference(10..5000, &bytes).is_none());
        assert!(FILE.difference(10..5001, &bytes).is_some());
        bytes[4000] ^= 1;
        assert!(FILE.difference(10..5000, &bytes).is_some());
    }
}
