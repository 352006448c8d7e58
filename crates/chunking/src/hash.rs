//! The keyed BLAKE3 hash that names chunks, packs and files.

use crate::Sha256;
use crate::digest::{digest, to_hex};

const CHUNK_KEY: [u8; 32] = [
    0x66, 0x97, 0xf5, 0x77, 0x5b, 0x95, 0x50, 0xde, 0x31, 0x35, 0xcb, 0xac, 0xa5, 0x97, 0x18, 0x1c,
    0x9d, 0xe4, 0x21, 0x10, 0x9b, 0xeb, 0x2b, 0x58, 0xb4, 0xd0, 0xb0, 0x4b, 0x93, 0xad, 0xf2, 0x29,
];

const VERIFICATION_KEY: [u8; 32] = [
    0x7f, 0x18, 0x57, 0xd6, 0xce, 0x56, 0xed, 0x66, 0x12, 0x7f, 0xf9, 0x13, 0xe7, 0xa5, 0xc3, 0xf3,
    0xa4, 0xcd, 0x26, 0xd5, 0xb5, 0xdb, 0x49, 0xe6, 0x41, 0x24, 0x98, 0x7f, 0x28, 0xfb, 0x94, 0xc3,
];

/// The name of a chunk, a pack or a file.
///
/// Its text form is Xet's: four little-endian words in hexadecimal, which reverses each group of
/// eight bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Hash(pub [u8; 32]);

digest!(Hash, swap_words);

impl Hash {
    /// The name of the chunk with these plain bytes.
    pub fn of_chunk(plain: &[u8]) -> Self {
        Self(blake3::keyed_hash(&CHUNK_KEY, plain).into())
    }

    /// This hash, hashed under `key`. Only someone who has the chunk can recognise the result.
    pub fn keyed(&self, key: &[u8; 32]) -> Self {
        Self(blake3::keyed_hash(key, &self.0).into())
    }

    /// The fourth little-endian word, by which chunks are sampled and grouped.
    pub fn last_word(&self) -> u64 {
        u64::from_le_bytes(self.0.as_chunks().0[3])
    }

    /// Whether a store keeps a hint for this chunk, if it starts at this offset of a file.
    ///
    /// Sampling is dense at the start of a file and thins out to the rate at which Xet clients ask, so a
    /// small file is found too, and a large one is found before much of it has been stored again. Each
    /// rate samples all that the thinner ones do.
    pub fn is_sampled_at(&self, offset: u64) -> bool {
        self.is_sampled_in(offset, u64::MAX)
    }

    /// The same in a file of known length. A short one is sampled more densely still, since a part that
    /// it shares might otherwise have no sample at all (`journal/short-shared-parts.md`).
    pub fn is_sampled_in(&self, offset: u64, file_bytes: u64) -> bool {
        const SHORT_FILE_BYTES: u64 = 4 << 20;
        const XET: u64 = 1024;
        let densest = if file_bytes <= SHORT_FILE_BYTES { 4 } else { 16 };
        let one_in = (1 << (offset >> 17).max(1).ilog2()).clamp(densest, XET);
        offset == 0 || self.last_word().is_multiple_of(one_in)
    }

    pub(crate) fn text(&self) -> [u8; 64] {
        to_hex(swap_words(self.0))
    }
}

/// The hash with the same *text form*, which is how Xet carries a SHA-256.
impl From<Sha256> for Hash {
    fn from(sha256: Sha256) -> Self {
        Self(swap_words(sha256.0))
    }
}

/// The SHA-256 with the same *text form*.
impl From<Hash> for Sha256 {
    fn from(hash: Hash) -> Self {
        Self(swap_words(hash.0))
    }
}

/// Shows that whoever names a run of chunks knows their real hashes.
pub fn verification_hash<'a>(chunks: impl IntoIterator<Item = &'a Hash>) -> Hash {
    // One long input lets BLAKE3 use its wide implementation.
    let joined: Vec<[u8; 32]> = chunks.into_iter().map(|hash| hash.0).collect();
    Hash(blake3::keyed_hash(&VERIFICATION_KEY, joined.as_flattened()).into())
}

fn swap_words(mut bytes: [u8; 32]) -> [u8; 32] {
    bytes.chunks_exact_mut(8).for_each(<[u8]>::reverse);
    bytes
}
