//! Finds which of the legacy hub's inline files have been purged.
//!
//! A purge names a SHA-256, and hides every file with those bytes. The legacy hub lists an inline
//! file only by git's id, so its SHA-256 is learnt by reading it. That is done once for each file,
//! and only in a repository that has a purge.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{BlobId, CommitId, Error as CatalogError, Repository};
use tessera_chunking::Sha256;
use tessera_legacy::fits_a_url;
use tessera_runtime::fault;
use tessera_runtime::phase::{Phase, timed};
use tessera_store::{Purges, RepositoryId};

use super::Forwarding;
use tessera_hub::{Error, Result};

const READS_AT_ONCE: usize = 8;

#[tessera_runtime::boxed]
impl Forwarding {
    /// Whether anything has ever been purged from a repository.
    pub(super) async fn has_purges(&self, repository: RepositoryId) -> Result<bool> {
        let purges = self.store.metadata().get(&repository.key::<Purges>()).await;
        Ok(purges.map_err(CatalogError::from)?.is_some())
    }

    /// Those of a commit's `inline` files that were purged, and those of its `large` ones. All tombstones
    /// are read together, after the inline files, which may take long.
    pub(super) async fn purged_in(
        &self,
        (repository, commit): (&Repository, CommitId),
        mut inline: Vec<(String, BlobId)>,
        large: &[Sha256],
    ) -> Result<(BTreeSet<BlobId>, BTreeSet<Sha256>)> {
        // Such a file cannot be read, and that must not keep its neighbours from being listed.
        inline.retain(|(path, _)| fits_a_url(path));
        if inline.is_empty() {
            let purged = self.store.purged_at_one_instant(repository.id, large).await?;
            return Ok((BTreeSet::new(), those_of(large, &purged)));
        }
        if !self.has_purges(repository.id).await? {
            return Ok(Default::default());
        }
        let blobs: Vec<_> = inline.iter().map(|(_, blob)| *blob).collect();
        fault::gate("read-before-inline-hashes").await;
        let hashes = self.inline_hashes(repository, commit, inline).await?;
        self.confirm_if_purged(repository, &hashes).await?;
        let all = [&hashes, large].concat();
        let purged = self.store.purged_at_one_instant(repository.id, &all).await?;
        let (of_inline, of_large) = purged.split_at(hashes.len());
        Ok((those_of(&blobs, of_inline), those_of(large, of_large)))
    }

    async fn inline_hashes(
        &self,
        repository: &Repository,
        commit: CommitId,
        files: Vec<(String, BlobId)>,
    ) -> Result<Vec<Sha256>> {
        let legacy = self.migration.legacy();
        let hash = |(path, blob): (String, BlobId)| async move {
            let read = || {
                let (legacy, name, path) = (legacy.clone(), repository.name.clone(), path.clone());
                async move {
                    let content = legacy.read_inline(&name, commit, &path).await?;
                    match BlobId::of(&content) == blob {
                        true => Ok(Sha256::of(&content)),
                        false => Err(Error::DamagedOnLegacy(path)),
                    }
                }
            };
            timed(Phase::OtherRequest, self.inline_hashes.get_or_load_charged(&blob, read)).await
        };
        stream::iter(files).map(hash).buffered(READS_AT_ONCE).boxed().try_collect().await
    }
}

fn those_of<T: Copy + Ord>(files: &[T], are_purged: &[bool]) -> BTreeSet<T> {
    files.iter().zip(are_purged).filter_map(|(file, is)| is.then_some(*file)).collect()
}
