//! The mark on an upstream's file that was seen to have the wrong bytes. Every download reads it.

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record};
use tessera_store::RepositoryId;

/// The mark. It means nothing once its file has a root.
#[derive(Serialize, Deserialize)]
pub struct FailedHash;

impl Record for FailedHash {
    const TABLE: &'static str =
        tessera_metadata::table!("migration-failed-hash", WithRepository(Unmanaged));
}

impl FailedHash {
    /// The key of a file's mark.
    pub fn key(repository: RepositoryId, sha256: Sha256) -> Key<Self> {
        repository.key().with(sha256.as_bytes())
    }
}
