//! Remembers which of the legacy hub's files were seen to have the wrong bytes.
//!
//! Gateways relay no unchecked range of a file with this mark. It goes when a reading passes, and
//! leaves [`CorruptPartial`] behind.

use tessera_catalog::CorruptPartial;
use tessera_hub::upstream::FailedHash;
use tessera_metadata::Transaction;
use tessera_store::{FileId, RepositoryId};

use super::{Claims, FileCopier};
use crate::Result;

#[tessera_runtime::boxed]
impl FileCopier {
    /// Marks a file that was read whole from the legacy hub, or unmarks a marked one if its hash
    /// was right.
    pub(crate) async fn note_hash(&self, file: FileId, was_right: bool) -> Result<()> {
        let key = FailedHash::key(file.repository, file.sha256);
        let mut transaction = Transaction::new(key.partition());
        transaction.put(&CorruptPartial::key(file), &CorruptPartial);
        match was_right {
            true => transaction.delete(&key),
            false => transaction.put(&key, &FailedHash),
        }
        Ok(self.metadata.commit(transaction).await.map(drop)?)
    }

    /// Marks a file of which a client has been sent wrong bytes, although the hub's own may be sound.
    pub(crate) async fn note_spoiled(&self, file: FileId) -> Result<()> {
        let key = CorruptPartial::key(file);
        let mut transaction = Transaction::new(key.partition());
        transaction.put(&key, &CorruptPartial);
        Ok(self.metadata.commit(transaction).await.map(drop)?)
    }

    /// Drops the marks and claims of a repository that has switched or gone. One that is left does no harm.
    pub(crate) async fn forget_failed_hashes(&self, repository: RepositoryId) {
        self.metadata.delete_all(repository.key::<FailedHash>()).await.ok();
        Claims::forget_all(self, repository).await;
    }
}
