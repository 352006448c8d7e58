//! Remembers which of the legacy hub's files were seen to have the wrong bytes.
//!
//! A range of a file cannot be checked, and a client whose download was cut short asks for the rest
//! as a range. So gateways relay no range of a file with this mark.

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record, Transaction};
use tessera_store::{FileId, RepositoryId};

use crate::{Migration, Result};

/// The mark. It means nothing once its file has a root.
#[derive(Serialize, Deserialize)]
pub struct FailedHash;

impl Record for FailedHash {
    const TABLE: &'static str = "migration-failed-hash";
}

impl FailedHash {
    /// The key of a file's mark.
    pub fn key(repository: RepositoryId, sha256: Sha256) -> Key<Self> {
        repository.key().with(sha256.as_bytes())
    }
}

impl Migration {
    /// Marks a file that was read whole from the legacy hub, or unmarks it if its hash was right.
    pub async fn note_hash(&self, file: FileId, was_right: bool) -> Result<()> {
        let key = FailedHash::key(file.repository, file.sha256);
        let mut transaction = Transaction::new(key.partition());
        match was_right {
            true => transaction.delete(&key),
            false => transaction.put(&key, &FailedHash),
        }
        Ok(self.metadata.commit(transaction).await.map(drop)?)
    }

    /// Drops the marks of a repository that has switched or gone. One that is left does no harm.
    pub(crate) async fn forget_failed_hashes(&self, repository: RepositoryId) {
        self.metadata.delete_all(repository.key::<FailedHash>()).await.ok();
    }
}
