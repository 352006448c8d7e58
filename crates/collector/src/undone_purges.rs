//! Keeps a repository from switching without a file that came back after the backup was made.
//!
//! Until the switch, the legacy hub keeps the commits that a restore forgets. One of them may hold a
//! file whose tombstone the restore has brought back, and migration would leave that file out.
//!
//! The tombstone stays, since the logged upload may have failed, and the file may be a leaked secret.
//! But the purge no longer counts as later than any commit. So one that holds the file blocks the
//! switch, as if it had been pushed to the hub directly.

use tessera_catalog::EarlyPurge;
use tessera_store::{FileId, Purged};

use crate::file_log_replay::FileEvents;
use crate::{Collector, Result};

#[tessera_runtime::boxed]
impl Collector {
    pub(crate) async fn doubt_undone_purges(&self, fates: &FileEvents) -> Result<()> {
        let metadata = self.store.metadata();
        for (FileId { repository, sha256 }, purged_at) in fates.undone_purges() {
            let tombstone = metadata.get(&Purged::key(repository, &sha256)).await?;
            // An earlier time counts too, since a purge that is repeated gets a new one.
            if tombstone.is_none_or(|it| it.value.at > purged_at) {
                continue;
            }
            let Some(name) = self.catalog.name_of(repository).await? else { continue };
            let key = EarlyPurge::key(repository, &sha256);
            if self.catalog.lookup(&name).await?.is_some_and(|it| !it.authority.is_switched())
                && metadata.get(&key).await?.is_none_or(|early| early.value.0.is_none())
            {
                metadata.put(&key, &EarlyPurge(Some(Vec::new()))).await?;
            }
        }
        Ok(())
    }
}
