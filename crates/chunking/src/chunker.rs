//! Content-defined chunking with a gear hash.
//!
//! Invariant: boundaries depend on the bytes alone, never on how they were split into inputs.

use bytes::{Bytes, BytesMut};
use gearhash::Hasher;

/// No chunk is shorter, except the last of a file.
pub const MIN_CHUNK_BYTES: usize = 8 * 1024;

/// No chunk is longer.
pub const MAX_CHUNK_BYTES: usize = 128 * 1024;

/// Each step shifts the 64-bit hash by one, so older bytes have no effect on it.
pub(crate) const WINDOW_BYTES: usize = 64;

/// A chunk ends where the top 16 bits of the hash are zero.
pub(crate) const CUT_BELOW: u64 = 1 << 48;
pub(crate) const CUT_MASK: u64 = !(CUT_BELOW - 1);

/// Cuts a stream into chunks. One that lies within a single input shares that input's memory.
#[derive(Debug, Default)]
pub struct Chunker {
    /// The start of the current chunk, from earlier inputs.
    carried: BytesMut,
    hash: Hasher<'static>,
}

impl Chunker {
    /// A chunker at the start of a file.
    pub fn new() -> Self {
        Self::default()
    }

    /// Takes the next bytes of the file, and appends the chunks that they complete.
    pub fn push(&mut self, mut input: Bytes, chunks: &mut Vec<Bytes>) {
        chunks.extend(std::iter::from_fn(|| self.next(&mut input)));
    }

    /// Takes bytes from `input` up to the next boundary, or all of them if there is none.
    pub(crate) fn next(&mut self, input: &mut Bytes) -> Option<Bytes> {
        let Some(cut) = self.find_cut(input) else {
            if !input.is_empty() {
                self.carried.reserve(MAX_CHUNK_BYTES - self.carried.len());
                self.carried.extend_from_slice(&std::mem::take(input));
            }
            return None;
        };
        let end = input.split_to(cut);
        if self.carried.is_empty() {
            return Some(end);
        }
        self.carried.extend_from_slice(&end);
        Some(std::mem::take(&mut self.carried).freeze())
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

        self.hash.update(&input[window..first]);
        scan(&mut self.hash, &input[first..end])
            .map(|scanned| first + scanned)
            .or((carried + end == MAX_CHUNK_BYTES).then_some(end))
    }
}

/// Rolls `hash` over `bytes` up to the first boundary, and says how many bytes that took.
fn scan(hash: &mut Hasher, bytes: &[u8]) -> Option<usize> {
    if let clear @ WINDOW_BYTES.. = skip(bytes) {
        return hash.next_match(&bytes[..WINDOW_BYTES], CUT_MASK).or_else(|| {
            hash.update(&bytes[clear - WINDOW_BYTES..clear]);
            Some(clear + hash.next_match(&bytes[clear..], CUT_MASK)?)
        });
    }
    hash.next_match(bytes, CUT_MASK)
}

/// How much of `bytes` has no boundary, its first window aside. That is most of the way to the first.
fn skip(bytes: &[u8]) -> usize {
    #[cfg(target_arch = "x86_64")]
    if let Some(clear) = crate::avx512::skip(bytes) {
        return clear;
    }
    crate::lanes::skip(bytes)
}

#[cfg(test)]
mod tests {
    use super::{CUT_MASK, Hasher, WINDOW_BYTES, scan};

    /// Random files would seldom put one just where two lanes, or two inputs, meet.
    #[test]
    fn a_boundary_is_found_wherever_it_lies() {
        let mut noise = vec![0; 1 << 20];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        let end = Hasher::default().next_match(&noise, CUT_MASK).unwrap();
        assert!(end > 20_000);
        for before in WINDOW_BYTES..20_000 {
            let (mut at_start, start) = (Hasher::default(), end - before);
            at_start.update(&noise[start - WINDOW_BYTES..start]);
            for after in [0, 1, 9000] {
                assert_eq!(scan(&mut at_start.clone(), &noise[start..end + after]), Some(before));
            }
            let (mut hash, split) = (at_start, end - 1 - before % WINDOW_BYTES);
            assert_eq!(scan(&mut hash, &noise[start..split]), None);
            assert_eq!(scan(&mut hash, &noise[split..]), Some(end - split));
        }
    }
}
