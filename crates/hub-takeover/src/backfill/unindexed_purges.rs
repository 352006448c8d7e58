//! Enters the purges that version 0.1 made in the index (`purge/index.rs`), which it did not keep.
//!
//! Nothing leads from a new name to a copy of that version's, so this cannot wait for a rename.
//!
//! Invariant (saved): a purge is entered only while the legacy hub shows its copy's name. A copy under
//! a later name has not inherited it, so the index would not learn of an upload there that has ended it.

use futures::TryStreamExt;
use tessera_catalog::Repository;
use tessera_chunking::Sha256;
use tessera_metadata::Key;
use tessera_migration::is_legacy;
use tessera_store::{Purges, RepositoryId};

use crate::purge::index::PurgeIndex;
use crate::{Error, Migration, Result};

#[tessera_runtime::boxed]
impl Migration {
    /// Makes the purges of version 0.1 outlast a rename. Returns whether that is done for all.
    pub(crate) async fn index_earlier_purges(&self) -> Result<bool> {
        let mut is_done = true;
        for partition in self.metadata.partitions() {
            let mut records = self.metadata.scan_all(Key::<Purges>::new(partition));
            while let Some((key, _)) = records.try_next().await? {
                // One that fails holds up no other.
                if let Some(copy) = RepositoryId::leading(key.suffix())
                    && let Err(error) = self.index_if_latest(copy).await
                {
                    tracing::warn!(%error, %copy, "its earlier purges are not yet indexed");
                    is_done = false;
                }
            }
        }
        Ok(is_done)
    }

    async fn index_if_latest(&self, copy: RepositoryId) -> Result<()> {
        let Some(ours) = self.catalog.find(copy).await?.filter(is_legacy) else { return Ok(()) };
        if self.unindexed_purges(&ours).await?.is_empty() {
            return Ok(());
        }
        // That version filed no names, so nothing says what has been uploaded under a later one.
        match self.names.has_left(&ours).await {
            Ok(false) => self.index_earlier_purges_of(&ours).await,
            Ok(true) | Err(Error::OtherIncarnation(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    async fn index_earlier_purges_of(&self, copy: &Repository) -> Result<()> {
        for sha256 in self.unindexed_purges(copy).await? {
            self.purge_index_of(copy).add_earlier(copy.id, &sha256).await?;
        }
        Ok(())
    }

    /// This release gives each purge an `EarlyPurge`. If such a one is not indexed, it was refused.
    async fn unindexed_purges(&self, copy: &Repository) -> Result<Vec<Sha256>> {
        let purges = self.tombstones.purges_in(copy.id).await?.into_iter();
        let files = purges.filter_map(|(sha256, _, early)| early.is_none().then_some(sha256));
        self.purge_index_of(copy).lacking(&Vec::from_iter(files)).await
    }

    fn purge_index_of(&self, copy: &Repository) -> PurgeIndex<'_> {
        PurgeIndex::of(&self.store, copy.authority.legacy_id().unwrap_or_default())
    }
}
