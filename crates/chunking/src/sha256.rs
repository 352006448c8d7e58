//! SHA-256, by which commits and old clients name a file.

use std::convert::identity;

use bytes::Bytes;
use sha2::Digest;
use sha2::digest::common::hazmat;

use crate::digest::digest;

/// The SHA-256 of a whole file. Its text form is the usual hexadecimal.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Sha256(pub [u8; 32]);

digest!(Sha256, identity);

impl Sha256 {
    /// The digest of bytes that are all at hand.
    pub fn of(bytes: &[u8]) -> Self {
        Self(sha2::Sha256::digest(bytes).into())
    }
}

/// Computes a [`Sha256`] piece by piece.
#[derive(Clone, Debug, Default)]
pub struct Sha256Hasher(sha2::Sha256);

impl Sha256Hasher {
    /// A hasher that has seen nothing.
    pub fn new() -> Self {
        Self::default()
    }

    /// A hasher that goes on from an earlier one's [`Self::state`], if that can be read.
    pub fn from_state(state: &[u8]) -> Option<Self> {
        hazmat::SerializableState::deserialize(state.try_into().ok()?).ok().map(Self)
    }

    /// All that it remembers of the bytes so far.
    pub fn state(&self) -> Vec<u8> {
        hazmat::SerializableState::serialize(&self.0).to_vec()
    }

    /// Appends bytes.
    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// Appends pieces to each of two hashers, for less processor time than one after the other.
    pub fn update_both(mut hashers: [&mut Self; 2], pieces: [&[Bytes]; 2]) {
        let mut later = pieces.map(<[_]>::iter);
        let mut current: [&[u8]; 2] = [&[]; 2];
        while (0..2).all(|it| {
            !current[it].is_empty() || later[it].next().map(|next| current[it] = next).is_some()
        }) {
            Self::begin_both(&mut hashers, &mut current);
        }
        for ((hasher, current), later) in hashers.into_iter().zip(current).zip(later) {
            hasher.update(current);
            later.for_each(|piece| hasher.update(piece));
        }
    }

    /// Takes bytes from the start of both `pieces`, until one of them is empty.
    fn begin_both(hashers: &mut [&mut Self; 2], pieces: &mut [&[u8]; 2]) {
        #[cfg(target_arch = "x86_64")]
        if crate::interleaved::is_available() {
            let mut saved = [0, 1].map(|it| {
                let missing = (BLOCK_BYTES - hashers[it].save().pending_bytes()) % BLOCK_BYTES;
                let start = pieces[it].split_off(..missing.min(pieces[it].len()));
                hashers[it].update(start.expect("it is no longer than the piece"));
                hashers[it].save()
            });
            // A hasher whose piece has any bytes left is now at the end of a block.
            let count = pieces[0].len().min(pieces[1].len()) / BLOCK_BYTES;
            let mut words = saved.each_ref().map(Saved::words);
            crate::interleaved::compress(&mut words, pieces.map(|it| &it.as_chunks().0[..count]));
            for it in 0..2 {
                saved[it].advance(words[it], count as u64);
                *hashers[it] =
                    Self::from_state(&saved[it].0).expect("only its numbers have changed");
                pieces[it] = &pieces[it][count * BLOCK_BYTES..];
            }
        }
        let shorter = usize::from(pieces[1].len() < pieces[0].len());
        hashers[shorter].update(std::mem::take(&mut pieces[shorter]));
    }

    #[cfg(target_arch = "x86_64")]
    fn save(&self) -> Saved {
        Saved(hazmat::SerializableState::serialize(&self.0).into())
    }

    /// The digest of all that was appended.
    pub fn finish(self) -> Sha256 {
        Sha256(self.0.finalize().into())
    }
}

#[cfg(target_arch = "x86_64")]
const BLOCK_BYTES: usize = 64;

/// A hasher's state, in the only form in which `sha2` lets it be changed: eight words, the number of
/// blocks so far, and the length and bytes of an unfinished block.
#[cfg(target_arch = "x86_64")]
struct Saved([u8; 104]);

#[cfg(target_arch = "x86_64")]
impl Saved {
    fn words(&self) -> [u32; 8] {
        std::array::from_fn(|at| u32::from_le_bytes(self.0.as_chunks().0[at]))
    }

    fn pending_bytes(&self) -> usize {
        self.0[40].into()
    }

    fn advance(&mut self, words: [u32; 8], blocks: u64) {
        self.0[..32].copy_from_slice(words.map(u32::to_le_bytes).as_flattened());
        let count = &mut self.0.as_chunks_mut().0[4];
        *count = (u64::from_le_bytes(*count) + blocks).to_le_bytes();
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn two_hashers_together_end_as_they_would_apart(
            rounds in vec([vec(vec(any::<u8>(), 0..700), 0..5), vec(vec(any::<u8>(), 0..700), 0..5)], 1..4),
        ) {
            let ([mut first, mut second], mut apart) = <([Sha256Hasher; 2], [Sha256Hasher; 2])>::default();
            for round in rounds {
                let pieces = round.map(|it| Vec::from_iter(it.into_iter().map(Bytes::from)));
                Sha256Hasher::update_both([&mut first, &mut second], [&pieces[0], &pieces[1]]);
                apart.iter_mut().zip(pieces).for_each(|(hasher, it)| hasher.update(&it.concat()));
            }
            prop_assert_eq!([first.finish(), second.finish()], apart.map(Sha256Hasher::finish));
        }
    }
}
