//! The copies of legacy repositories in a store that has given up its hub, before `migrate start`
//! or at the end.
//!
//! No hub has authority over them any more, so they must not keep their names. But the operator has named
//! none of them, and each may hold the only bytes of a repository that the hub has lost.
//!
//! Invariant (kept): a copy is only set aside here (`recover/set_aside.rs`), until the operator drops it.

use futures::TryStreamExt;
use tessera_catalog::{Catalog, Repository, RepositoryName, RepositoryRecord};
use tessera_metadata::{Key, Versioned};
use tessera_migration::is_legacy;
use tessera_store::Store;

use crate::names::rename::is_superseded;
use crate::recover::set_aside::{Former, drop_former, ended};
use crate::{Cause, Error, Result, SetAside};

/// The copies that a store without a legacy hub still has of that hub's repositories.
pub struct OrphanedCopies<'a> {
    pub(crate) store: &'a Store,
    pub(crate) catalog: &'a Catalog,
}

#[tessera_runtime::boxed]
impl OrphanedCopies<'_> {
    /// Frees the name of every repository that has not switched.
    pub(crate) async fn set_all_aside(&self) -> Result<()> {
        let metadata = self.store.metadata();
        for partition in metadata.partitions() {
            let mut records = metadata.scan_all(Key::<RepositoryRecord>::new(partition));
            while let Some((key, record)) = records.try_next().await? {
                let ours =
                    Repository::read(&String::from_utf8_lossy(key.suffix()).parse()?, record);
                if !is_legacy(&ours) {
                    continue;
                }
                let (tombstone, former) = ended(&ours, false);
                let mut transaction = self.catalog.setting_aside(&ours, &tombstone);
                transaction
                    .put(&Former::key(self.catalog, &ours.name, former.legacy_id()), &former);
                if !metadata.commit(transaction).await?.is_committed() {
                    return Err(Error::Contended);
                }
            }
        }
        Ok(())
    }

    /// Every copy that is set aside.
    pub async fn list(&self) -> Result<Vec<SetAside>> {
        let (metadata, mut all) = (self.store.metadata(), Vec::new());
        for partition in metadata.partitions() {
            let mut formers = metadata.scan_all(Key::<Former>::new(partition));
            while let Some((_, Versioned { value: former, .. })) = formers.try_next().await? {
                if !former.deleted {
                    all.push(former.describe(self.cause(&former).await?));
                }
            }
        }
        all.sort_by(|one, other| one.repository.cmp(&other.repository));
        Ok(all)
    }

    async fn cause(&self, former: &Former) -> Result<Cause> {
        match is_superseded(self.store, self.catalog, former).await? {
            true => Ok(Cause::Renamed),
            false => former.cause_besides_a_rename(self.store.metadata(), self.catalog).await,
        }
    }

    /// Gives up one copy, so that the collector frees it.
    pub async fn drop_copy(&self, name: &RepositoryName, legacy_id: &str) -> Result<()> {
        let key = Former::key(self.catalog, name, legacy_id);
        let found = self.store.metadata().get(&key).await?.filter(|it| !it.value.deleted);
        let missing = || Error::NotSetAside { name: name.clone(), legacy_id: legacy_id.to_owned() };
        drop_former(self.store, self.catalog, &found.ok_or_else(missing)?).await
    }
}
