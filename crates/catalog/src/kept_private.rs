//! The legacy hub's repositories that are private, whatever that hub says of them.
//!
//! A repository that is made private after its switch stays public on the legacy hub. A restore can
//! give it back to that hub, or forget it altogether, so the restore notes it here by the hub's `_id`.
//! Nothing else writes these records, and no node outlives a restore, so each node reads them once.

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Partition, Record};

use crate::{Catalog, RepositoryName, RepositoryRecord, Result};

#[derive(Serialize, Deserialize)]
struct KeptPrivate {
    legacy_id: String,
    name: RepositoryName,
}

impl Record for KeptPrivate {
    const TABLE: &'static str = tessera_metadata::table!("kept-private", First);
    const REPEATABLE: bool = true;
}

fn table() -> Key<KeptPrivate> {
    Key::new(Partition(0))
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Notes such a repository, in a store that no node has opened yet.
    pub async fn keep_private(&self, name: RepositoryName, legacy_id: String) -> Result<()> {
        Ok(self.metadata.put(&table().with(&legacy_id), &KeptPrivate { legacy_id, name }).await?)
    }

    /// Reads the notes. A node must do so before it serves or works.
    pub async fn read_kept_private(&self) -> Result<()> {
        let ids = self.metadata.scan_all(table()).map_ok(|(_, kept)| kept.value.legacy_id);
        let ids = ids.try_collect().await?;
        self.kept_private.get_or_init(|| ids);
        Ok(())
    }

    /// Whether the legacy hub's repository with this `_id` is one of them.
    pub fn is_kept_private(&self, legacy_id: &str) -> bool {
        self.kept_private.get().is_some_and(|ids| ids.contains(legacy_id))
    }

    /// The same, for our copy of it.
    pub fn keeps_private(&self, ours: &RepositoryRecord) -> bool {
        ours.authority.legacy_id().is_some_and(|id| self.is_kept_private(id))
    }

    /// The names of those that have not switched again.
    pub async fn unswitched_kept_private(&self) -> Result<Vec<RepositoryName>> {
        let mut names = Vec::new();
        for (_, kept) in self.metadata.scan_all(table()).try_collect::<Vec<_>>().await? {
            if !self.lookup(&kept.value.name).await?.is_some_and(|it| it.authority.is_switched()) {
                names.push(kept.value.name);
            }
        }
        Ok(names)
    }
}
