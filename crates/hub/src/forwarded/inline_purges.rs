//! Finds which of the legacy hub's inline files have been purged.
//!
//! A purge names a SHA-256, and hides every file with those bytes. The legacy hub lists an inline
//! file only by git's id, so its SHA-256 is learnt by reading it. That is done once for each file,
//! and only in a repository that has had a purge.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{BlobId, CommitId, Error as CatalogError, Repository};
use tessera_chunking::Sha256;
use tessera_store::{Purges, RepositoryId};

use super::cached::get_or_read;
use crate::{Error, Hub, Result};

const READS_AT_ONCE: usize = 8;

impl Hub {
    /// Whether anything has ever been purged from a repository.
    pub(super) async fn has_purges(&self, repository: RepositoryId) -> Result<bool> {
        let purges = self.store.metadata().get(&repository.key::<Purges>()).await;
        Ok(purges.map_err(CatalogError::from)?.is_some())
    }

    /// Those of a commit's inline `files` that were purged.
    pub(super) async fn purged_inline(
        &self,
        repository: &Repository,
        commit: CommitId,
        files: Vec<(String, BlobId)>,
    ) -> Result<BTreeSet<BlobId>> {
        if files.is_empty() || !self.has_purges(repository.id).await? {
            return Ok(BTreeSet::new());
        }
        let forwarding = self.forwarding.as_ref().expect("only forwarded reads come here");
        let legacy = forwarding.migration.legacy();
        let blobs: Vec<_> = files.iter().map(|(_, blob)| *blob).collect();
        let hash = |(path, blob): (String, BlobId)| async move {
            let read = || async {
                let content = legacy.read_inline(&repository.name, commit, &path).await?;
                match BlobId::of(&content) == blob {
                    true => Ok(Sha256::of(&content)),
                    false => Err(Error::DamagedOnLegacy(path.clone())),
                }
            };
            get_or_read(&forwarding.inline_hashes, &blob, read).await
        };
        let hashes = stream::iter(files).map(hash).buffered(READS_AT_ONCE).boxed();
        let hashes: Vec<_> = hashes.try_collect().await?;
        self.confirm_if_purged(repository, &hashes).await?;
        let purged = self.store.purged(repository.id, &hashes).await?;
        Ok(blobs
            .into_iter()
            .zip(purged)
            .filter_map(|(blob, purged)| purged.then_some(blob))
            .collect())
    }
}
