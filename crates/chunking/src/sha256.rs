//! SHA-256, by which commits and old clients name a file.

use std::convert::identity;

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

    /// The digest of all that was appended.
    pub fn finish(self) -> Sha256 {
        Sha256(self.0.finalize().into())
    }
}
