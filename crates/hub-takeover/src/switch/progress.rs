//! How far the workers have come with one name.

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, Repository, RepositoryName};
use tessera_metadata::{Key, Metadata, Record, Transaction};
use tessera_migration::{Holder, Holders, is_legacy, live_legacy_id};
use tessera_store::RepositoryId;

use crate::keys::{by_name, partition_of};
use crate::recover::set_aside::Former;
use crate::{Error, Result};

/// Written once a repository's objects have all been listed, and copied or put in strands.
///
/// It goes when the legacy repository does. After a switch it stays for ever, even if the
/// repository is deleted here, so that `verify` knows why the legacy hub still has one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub(crate) repository: RepositoryId,
    pub(crate) legacy_id: String,
    /// The size of its large files when they were listed.
    pub(crate) bytes: u64,
    /// Whether everything was copied, and it was then left unswitched.
    pub(crate) parked: bool,
    /// Whether it was private then, or gated at its switch. If so, only its owner can have made it
    /// public since the switch.
    pub(crate) was_private: bool,
    /// Whether it was public then. Earlier releases recorded neither.
    pub(crate) was_public: bool,
}

impl Record for Progress {
    const TABLE: &'static str = tessera_metadata::table!("migration-progress", WithName);
}

/// Reads and writes [`Progress`].
pub(crate) struct ProgressRecords {
    pub(crate) metadata: Metadata,
    pub(crate) catalog: Catalog,
}

#[tessera_runtime::boxed]
impl ProgressRecords {
    pub(crate) fn key(&self, name: &RepositoryName) -> Key<Progress> {
        Key::new(partition_of(&self.catalog, name)).with(name.to_string())
    }

    pub(crate) async fn of(&self, name: &RepositoryName) -> Result<Option<Progress>> {
        Ok(self.metadata.get(&self.key(name)).await?.map(|found| found.value))
    }

    /// Whether a repository has switched as a private one, whatever its owner has made it since.
    pub(crate) async fn switched_as_private(&self, ours: &Repository) -> Result<bool> {
        Ok(ours.authority.is_switched()
            && self.of(&ours.name).await?.is_some_and(|it| it.was_private))
    }

    pub(crate) async fn note_switch_as_private(&self, sealed: &Repository) -> Result<()> {
        let Some(progress) = self.of(&sealed.name).await? else { return Ok(()) };
        self.note_progress(sealed, &Progress { was_private: true, ..progress }).await
    }

    pub(crate) async fn note_progress(&self, seen: &Repository, progress: &Progress) -> Result<()> {
        let mut transaction = Transaction::new(seen.id.partition());
        transaction.require(&self.catalog.name_key(&seen.name), Some(seen.version));
        transaction.put(&self.key(&seen.name), progress);
        self.metadata
            .commit(transaction)
            .await?
            .is_committed()
            .then_some(())
            .ok_or(Error::Overtaken)
    }
}

#[tessera_runtime::boxed]
impl Holders for ProgressRecords {
    async fn holder_of(&self, name: &RepositoryName) -> tessera_migration::Result<Holder> {
        let record = self.catalog.lookup(name).await?;
        let may_switch = record.as_ref().is_some_and(is_legacy);
        let legacy_id = match record.and_then(live_legacy_id) {
            // It may have been renamed or deleted here since its switch.
            None => self.metadata.get(&self.key(name)).await?.map(|it| it.value.legacy_id),
            live => live,
        };
        let formers = self.metadata.scan_all(by_name::<Former>(&self.catalog, name));
        let is_successor = may_switch && formers.try_any(|_| std::future::ready(true)).await?;
        Ok(Holder { legacy_id, is_successor })
    }
}
