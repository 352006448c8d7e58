//! The start of a file, known by the state of its SHA-256, and blocks that carry that state along.
//!
//! With these one pass of SHA-256 serves everyone who is given the same bytes. Any of them can go
//! on from the end of any block, or compare a second copy of a stretch with the first.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::{Sha256, Sha256Hasher};

/// The first bytes of a file, once they have been hashed.
#[derive(Clone, Debug, Default)]
pub struct Prefix {
    bytes: u64,
    hasher: Sha256Hasher,
}

impl Prefix {
    /// The prefix of this length whose [`Self::state`] was saved, if that can be read.
    pub fn from_state(bytes: u64, state: &[u8]) -> Option<Self> {
        Some(Self { bytes, hasher: Sha256Hasher::from_state(state)? })
    }

    /// The state of the SHA-256.
    pub fn state(&self) -> Vec<u8> {
        self.hasher.state()
    }

    /// Its length and its state in hexadecimal, with a colon between them.
    pub fn to_text(&self) -> String {
        format!("{}:{}", self.bytes, hex::encode(self.state()))
    }

    /// The inverse of [`Self::to_text`].
    pub fn from_text(text: &str) -> Option<Self> {
        let (bytes, state) = text.split_once(':')?;
        Self::from_state(bytes.parse().ok()?, &hex::decode(state).ok()?)
    }

    /// A hasher that goes on from here.
    pub fn hasher(&self) -> Sha256Hasher {
        self.hasher.clone()
    }

    /// Its length.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The hash of a file that ends here.
    pub fn sha256(&self) -> Sha256 {
        self.hasher.clone().finish()
    }

    /// Hashes the file's next bytes.
    pub fn extend(&mut self, pieces: Vec<Bytes>) -> HashedBlock {
        let before = self.clone();
        for piece in &pieces {
            self.hasher.update(piece);
            self.bytes += piece.len() as u64;
        }
        HashedBlock(Arc::new(Block { before, pieces, after: self.clone() }))
    }
}

/// Some bytes of a file. Only hashing them makes one. Clones share them.
#[derive(Clone, Debug)]
pub struct HashedBlock(Arc<Block>);

#[derive(Debug)]
struct Block {
    before: Prefix,
    pieces: Vec<Bytes>,
    after: Prefix,
}

impl HashedBlock {
    /// Where it lies in its file.
    pub fn range(&self) -> Range<u64> {
        self.0.before.bytes..self.0.after.bytes
    }

    /// Its length.
    pub fn bytes(&self) -> u64 {
        self.0.after.bytes - self.0.before.bytes
    }

    /// The file up to the end of this block.
    pub fn after(&self) -> &Prefix {
        &self.0.after
    }

    /// Those of its bytes that lie in this range of the file.
    pub fn pieces_in(&self, range: &Range<u64>) -> Vec<Bytes> {
        let mut start = self.0.before.bytes;
        let cut = |piece: &Bytes| {
            let place = |offset: u64| offset.saturating_sub(start).min(piece.len() as u64) as usize;
            let wanted = place(range.start)..place(range.end);
            start += piece.len() as u64;
            (!wanted.is_empty()).then(|| piece.slice(wanted))
        };
        self.0.pieces.iter().filter_map(cut).collect()
    }

    /// The file up to `offset`, which must lie in this block or at its end. Only the bytes of this
    /// block are hashed again.
    pub fn prefix_at(&self, offset: u64) -> Prefix {
        assert!((self.range().start..=self.range().end).contains(&offset));
        if offset == self.range().end {
            return self.after().clone();
        }
        let mut prefix = self.0.before.clone();
        prefix.extend(self.pieces_in(&(0..offset)));
        prefix
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_gives_any_of_its_ranges_and_the_hash_up_to_any_of_its_bytes() {
        let file = Bytes::from_iter(0..200);
        let mut prefix = Prefix::default();
        prefix.extend(vec![file.slice(..70)]);
        let block = prefix.extend(vec![file.slice(70..75), file.slice(75..)]);
        for offset in 70..=200 {
            assert_eq!(block.prefix_at(offset as u64).sha256(), Sha256::of(&file[..offset]));
            assert_eq!(block.pieces_in(&(offset as u64..999)).concat(), file[offset..]);
        }
    }
}
