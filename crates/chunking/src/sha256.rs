//! SHA-256, by which commits and old clients name a file.

use std::convert::identity;

use sha2::Digest;
use sha2::block_api::compress256;

use crate::digest::digest;

const BLOCK_BYTES: usize = 64;
const FIRST_STATE: State = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

pub(crate) type State = [u32; 8];
pub(crate) type Block = [u8; BLOCK_BYTES];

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

/// Computes a [`Sha256`] piece by piece. The library's would do, but it hides its state.
#[derive(Clone, Debug)]
pub struct Sha256Hasher {
    state: State,
    /// It starts with the bytes after the last whole block.
    open: Block,
    bytes: u64,
}

impl Default for Sha256Hasher {
    fn default() -> Self {
        Self { state: FIRST_STATE, open: [0; BLOCK_BYTES], bytes: 0 }
    }
}

impl Sha256Hasher {
    /// A hasher that has seen nothing.
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends bytes.
    pub fn update(&mut self, bytes: &[u8]) {
        let (blocks, rest) = self.fill_open(bytes).as_chunks();
        compress256(&mut self.state, blocks);
        self.open[..rest.len()].copy_from_slice(rest);
        self.bytes += (size_of_val(blocks) + rest.len()) as u64;
    }

    /// Appends to two hashers, for less than it costs to do so in turn. It stops when either input
    /// runs out, and says how much it took of each.
    pub fn update_both(hashers: [&mut Self; 2], inputs: [&[u8]; 2]) -> [usize; 2] {
        let [one, other] = hashers;
        let rests = [one.fill_open(inputs[0]), other.fill_open(inputs[1])];
        let common = rests[0].len().min(rests[1].len());
        let mut done = 0;
        #[cfg(target_arch = "x86_64")]
        if crate::paired::compress(
            [&mut one.state, &mut other.state],
            rests.map(|rest| rest[..common].as_chunks().0),
        ) {
            done = common - common % BLOCK_BYTES;
        }
        for (hasher, rest) in [one, other].into_iter().zip(rests) {
            hasher.bytes += done as u64;
            hasher.update(&rest[done..common]);
        }
        [0, 1].map(|side| inputs[side].len() - rests[side].len() + common)
    }

    /// The digest of all that was appended.
    pub fn finish(mut self) -> Sha256 {
        let bits = (self.bytes * 8).to_be_bytes();
        self.update(&[0x80]);
        let zeros = (self.bytes as usize + bits.len()).wrapping_neg() % BLOCK_BYTES;
        self.update(&[0; BLOCK_BYTES][..zeros]);
        self.update(&bits);
        Sha256(bytemuck::cast(self.state.map(u32::to_be_bytes)))
    }

    /// Fills the open block, if there is one, and returns what is left of `bytes`.
    fn fill_open<'a>(&mut self, bytes: &'a [u8]) -> &'a [u8] {
        let filled = self.bytes as usize % BLOCK_BYTES;
        if filled == 0 {
            return bytes;
        }
        let (taken, rest) = bytes.split_at(bytes.len().min(BLOCK_BYTES - filled));
        self.open[filled..][..taken.len()].copy_from_slice(taken);
        self.bytes += taken.len() as u64;
        if filled + taken.len() == BLOCK_BYTES {
            compress256(&mut self.state, &[self.open]);
        }
        rest
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::{Sha256, Sha256Hasher};

    proptest! {
        #[test]
        fn pieces_hashed_alone_or_in_pairs_give_the_librarys_digests(
            steps in vec((any::<bool>(), [vec(any::<u8>(), 0..400), vec(any::<u8>(), 0..400)]), 0..8),
        ) {
            let (mut hashers, mut taken) = <([Sha256Hasher; 2], [Vec<u8>; 2])>::default();
            for (is_paired, [one, other]) in &steps {
                let counts = if *is_paired {
                    Sha256Hasher::update_both(hashers.each_mut(), [one, other])
                } else {
                    hashers[0].update(one);
                    [one.len(), 0]
                };
                prop_assert!(counts[0] == one.len() || counts[1] == other.len());
                taken[0].extend(&one[..counts[0]]);
                taken[1].extend(&other[..counts[1]]);
            }
            prop_assert_eq!(hashers.map(Sha256Hasher::finish), taken.map(|all| Sha256::of(&all)));
        }
    }
}
