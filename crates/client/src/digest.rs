//! The hash by which the hub names a whole file: SHA-256 if it is large, Git's if it is inline.

use sha1::{Digest as _, Sha1};
use tessera_chunking::Sha256Hasher;

use crate::Entry;

/// Hashes a file as it streams by.
#[derive(Clone)]
pub(crate) enum Digest {
    Large(Sha256Hasher),
    Inline(Sha1),
}

impl Digest {
    /// The kind whose result can be compared with [`Entry::content_id`].
    pub(crate) fn like(entry: &Entry) -> Self {
        match entry.large {
            Some(_) => Self::Large(Sha256Hasher::new()),
            None => Self::inline(entry.size),
        }
    }

    pub(crate) fn inline(size: u64) -> Self {
        Self::Inline(Sha1::new_with_prefix(format!("blob {size}\0")))
    }

    pub(crate) fn update(&mut self, bytes: &[u8]) {
        match self {
            Self::Large(hasher) => hasher.update(bytes),
            Self::Inline(hasher) => hasher.update(bytes),
        }
    }

    pub(crate) fn finish(self) -> String {
        match self {
            Self::Large(hasher) => hasher.finish().to_string(),
            Self::Inline(hasher) => hex::encode(hasher.finalize()),
        }
    }
}
