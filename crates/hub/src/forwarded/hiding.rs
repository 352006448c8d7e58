//! Keeps an old answer of the legacy hub from being joined to a new tombstone.
//!
//! An owner may replace a file, and purge the old version, while that answer is on its way. Her
//! branch then had the path at every moment, so it must not be called missing.

use tessera_catalog::{BlobId, CommitId, Error as CatalogError};
use tessera_chunking::Sha256;
use tessera_legacy as legacy;
use tessera_store::{FileId, Purged};
use tokio::time::Instant;

use super::There;
use crate::Result;

impl There<'_> {
    /// Fails, to be asked again, unless the files of `commit` that have just been found purged were
    /// purged while `revision` stood there.
    pub(super) async fn confirm_hiding(
        &self,
        (revision, commit): (&str, CommitId),
        hidden: &[Sha256],
    ) -> Result<()> {
        if hidden.is_empty() || revision.parse::<CommitId>().is_ok() {
            return Ok(());
        }
        let (repository, seen) = (self.repository.id, &self.forwarding.tombstones_seen);
        let keys = Vec::from_iter(hidden.iter().map(|sha256| Purged::key(repository, sha256)));
        let found = self.hub.store.metadata().get_many(&keys).await.map_err(CatalogError::from)?;
        let mut are_older = true;
        for (&sha256, tombstone) in hidden.iter().zip(found) {
            let key = (FileId { repository, sha256 }, tombstone.map(|it| it.version));
            let first_seen = seen.get(&key).unwrap_or_else(Instant::now);
            seen.insert(key, first_seen);
            are_older &= first_seen < self.asked_at;
        }
        // The first rule keeps a busy branch from starving its readers, and the second a run of purges.
        let holds =
            are_older || self.revision(revision).await.is_ok_and(|now| now.commit == Some(commit));
        holds.then_some(()).ok_or(CatalogError::Contended.into())
    }

    /// The hash of a file that has just been found purged.
    pub(super) fn hash_of_hidden(&self, file: &legacy::File) -> Sha256 {
        file.sha256.unwrap_or_else(|| self.hash_of_hidden_inline(file.blob))
    }

    /// It was read in order to find its tombstone.
    pub(super) fn hash_of_hidden_inline(&self, blob: BlobId) -> Sha256 {
        self.forwarding.inline_hashes.get(&blob).unwrap_or_default()
    }
}
