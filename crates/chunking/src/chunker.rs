//! Content-defined chunking with a gear hash.
//!
//! Invariant: boundaries depend on the bytes alone, never on how they were split into inputs.

use bytes::{Bytes, BytesMut};

/// No chunk is shorter, except the last of a file.
pub const MIN_CHUNK_BYTES: usize = 8 * 1024;

/// No chunk is longer.
pub const MAX_CHUNK_BYTES: usize = 128 * 1024;

/// Each step shifts the 64-bit hash by one, so older bytes have no effect on it.
const WINDOW_BYTES: usize = 64;

/// A chunk ends where the top 16 bits of the hash are zero.
const CUT_BELOW: u64 = 1 << 48;

const LANES: usize = 4;
const LANE_BYTES: usize = 1024;

/// Cuts a stream into chunks. One that lies within a single input shares that input's memory.
#[derive(Debug, Default)]
pub struct Chunker {
    /// The start of the current chunk, from earlier inputs.
    carried: BytesMut,
    hash: u64,
}

impl Chunker {
    /// A chunker at the start of a file.
    pub fn new() -> Self {
        Self::default()
    }

    /// Takes the next bytes of the file, and appends the chunks that they complete.
    pub fn push(&mut self, mut input: Bytes, chunks: &mut Vec<Bytes>) {
        while let Some(cut) = self.find_cut(&input) {
            let end = input.split_to(cut);
            if self.carried.is_empty() {
                chunks.push(end);
            } else {
                self.carried.extend_from_slice(&end);
                chunks.push(std::mem::take(&mut self.carried).freeze());
            }
        }
        if !input.is_empty() {
            self.carried.reserve(MAX_CHUNK_BYTES - self.carried.len());
            self.carried.extend_from_slice(&input);
        }
    }

    /// Ends the file, and gives its last chunk unless it ended on a boundary.
    pub fn finish(&mut self) -> Option<Bytes> {
        let last = std::mem::take(&mut self.carried);
        (!last.is_empty()).then(|| last.freeze())
    }

    /// How many bytes of `input` complete the current chunk, if it has enough.
    fn find_cut(&mut self, input: &[u8]) -> Option<usize> {
        let carried = self.carried.len();
        let position = |in_chunk: usize| in_chunk.saturating_sub(carried).min(input.len());
        let window = position(MIN_CHUNK_BYTES - WINDOW_BYTES);
        let first = position(MIN_CHUNK_BYTES - 1);
        let end = position(MAX_CHUNK_BYTES);

        self.hash = input[window..first].iter().fold(self.hash, |hash, &byte| roll(hash, byte));
        scan(&mut self.hash, &input[first..end])
            .map(|scanned| first + scanned)
            .or((carried + end == MAX_CHUNK_BYTES).then_some(end))
    }
}

#[inline(always)]
fn roll(hash: u64, byte: u8) -> u64 {
    (hash << 1).wrapping_add(gearhash::DEFAULT_TABLE[usize::from(byte)])
}

/// Rolls `hash` over `bytes` up to the first boundary, and says how many bytes that took.
fn scan(hash: &mut u64, bytes: &[u8]) -> Option<usize> {
    let mut skipped = 0;
    for block in bytes.as_chunks().0.as_chunks().0 {
        let Some(after) = roll_unless_cut(*hash, block) else { break };
        (*hash, skipped) = (after, skipped + LANES * LANE_BYTES);
    }
    let is_cut = |&byte: &u8| {
        *hash = roll(*hash, byte);
        *hash < CUT_BELOW
    };
    bytes[skipped..].iter().position(is_cut).map(|position| skipped + position + 1)
}

/// The hash after a block, unless the block has a boundary.
///
/// Each step needs the one before, which leaves a processor mostly idle. But the hash can be
/// rebuilt anywhere from the last window, so several stretches are rolled side by side.
fn roll_unless_cut(hash: u64, block: &[[u8; LANE_BYTES]; LANES]) -> Option<u64> {
    let mut hashes = [hash; LANES];
    for position in LANE_BYTES - WINDOW_BYTES..LANE_BYTES {
        for (hash, lane_before) in hashes[1..].iter_mut().zip(block) {
            *hash = roll(*hash, lane_before[position]);
        }
    }
    for word in 0..LANE_BYTES / 4 {
        for (hash, lane) in hashes.iter_mut().zip(block) {
            for byte in lane.as_chunks::<4>().0[word] {
                *hash = roll(*hash, byte);
                if *hash < CUT_BELOW {
                    return None;
                }
            }
        }
    }
    Some(hashes[LANES - 1])
}
