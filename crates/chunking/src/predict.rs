//! Cuts a file without searching for the boundaries of what it shares with an earlier one.
//!
//! Invariant: the chunks are exactly [`Chunker`]'s. Where a chunk ends depends on its own bytes
//! alone. So bytes that begin at a boundary, and have the hash of a chunk that the rule once ended,
//! end at a boundary and hold no other.

use std::collections::HashMap;

use bytes::{Bytes, BytesMut};

use crate::{Chunker, Hash};

/// Cuts a stream into chunks, and hashes them.
#[derive(Debug, Default)]
pub struct Predictor {
    chunker: Chunker,
    /// The hash and length of what came after each chunk.
    successors: HashMap<Hash, (Hash, u32)>,
    /// While there is a guess, `chunker` rests at the boundary before it.
    guess: Option<(Hash, u32)>,
    gathered: BytesMut,
}

impl Predictor {
    /// Replaces what it knows with these consecutive chunks, which [`Chunker`] must have cut. The
    /// last is never guessed, since the end of its file may be what ended it.
    pub fn learn(&mut self, chunks: &[(Hash, u32)]) {
        self.successors.clear();
        // Backwards, so that in a run of one chunk the next is expected to be the same.
        let pairs = chunks.array_windows().rev().map(|[(before, _), next, _]| (*before, *next));
        self.successors.extend(pairs);
    }

    /// Takes the next bytes of the file, and appends the chunks that they complete.
    pub fn push(&mut self, mut input: Bytes, chunks: &mut Vec<(Hash, Bytes)>) {
        loop {
            let plain = match self.guess {
                Some((_, length)) => self.gather(&mut input, length as usize),
                None => self.chunker.next(&mut input),
            };
            let Some(plain) = plain else { return };
            let hash = Hash::of_chunk(&plain);
            if self.guess.take().is_some_and(|(guess, _)| guess != hash) {
                self.push(plain, chunks);
            } else {
                self.guess = self.successors.get(&hash).copied();
                chunks.push((hash, plain));
            }
        }
    }

    /// Ends the file, and appends its last chunks.
    pub fn finish(mut self, chunks: &mut Vec<(Hash, Bytes)>) {
        (self.successors, self.guess) = Default::default();
        let gathered = std::mem::take(&mut self.gathered);
        self.push(gathered.freeze(), chunks);
        chunks.extend(self.chunker.finish().map(|last| (Hash::of_chunk(&last), last)));
    }

    fn gather(&mut self, input: &mut Bytes, length: usize) -> Option<Bytes> {
        let wanted = length - self.gathered.len();
        let taken = input.split_to(wanted.min(input.len()));
        if taken.len() == length {
            return Some(taken);
        }
        self.gathered.reserve(wanted);
        self.gathered.extend_from_slice(&taken);
        (taken.len() == wanted).then(|| std::mem::take(&mut self.gathered).freeze())
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn noise(seed: u8, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
        bytes
    }

    fn searched(file: &[u8]) -> Vec<(Hash, u32)> {
        let (mut chunker, mut chunks) = (Chunker::new(), Vec::new());
        chunker.push(Bytes::copy_from_slice(file), &mut chunks);
        chunks.extend(chunker.finish());
        chunks.iter().map(|chunk| (Hash::of_chunk(chunk), chunk.len() as u32)).collect()
    }

    fn predicted(earlier: &[(Hash, u32)], file: &[u8], piece_bytes: usize) -> Vec<(Hash, u32)> {
        let (mut predictor, mut chunks) = (Predictor::default(), Vec::new());
        predictor.learn(earlier);
        for piece in file.chunks(piece_bytes) {
            predictor.push(Bytes::copy_from_slice(piece), &mut chunks);
        }
        predictor.finish(&mut chunks);
        chunks.into_iter().map(|(hash, plain)| (hash, plain.len() as u32)).collect()
    }

    proptest! {
        #[test]
        fn no_edit_moves_a_boundary_from_where_a_search_finds_it(
            seed: u8,
            edits in vec((0..2_500_000usize, 0..200_000usize, 0..200_000usize), 0..5),
            piece_bytes in 1000..500_000usize,
        ) {
            let earlier = [noise(seed, 1_200_000), vec![0; 400_000], noise(!seed, 400_000)].concat();
            let mut file = earlier.clone();
            for (at, removed, added) in edits {
                let removed = at.min(file.len())..(at + removed).min(file.len());
                file.splice(removed, noise(at as u8, added));
            }
            prop_assert_eq!(predicted(&searched(&earlier), &file, piece_bytes), searched(&file));
        }
    }

    #[test]
    fn a_guess_that_has_the_right_hash_is_not_searched() {
        let file = noise(1, 1_000_000);
        let first = searched(&file)[0];
        let too_short = (Hash::of_chunk(&file[first.1 as usize..][..100]), 100);
        assert_eq!(predicted(&[first, too_short, first], &file, 50_000)[1], too_short);
    }
}
