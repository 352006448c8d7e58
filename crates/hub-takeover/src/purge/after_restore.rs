//! Repeats a removal that a restore has forgotten, in a repository that came from the legacy hub.
//!
//! That hub keeps what was purged or deleted after a switch, and a restore can give the repository back to it,
//! or forget it altogether. So these go by the hub's `_id`. Call them while no node runs.

use tessera_catalog::{Authority, Catalog, Repository, RepositoryName, RepositoryRecord};
use tessera_chunking::Sha256;
use tessera_metadata::Transaction;
use tessera_store::Store;

use super::index::PurgeIndex;
use super::purged_hashes::mark_purged;
use crate::recover::set_aside::{Former, ended};
use crate::switch::progress::{Progress, ProgressRecords};
use crate::{Error, OldCopies, Result};

/// One of the legacy hub's repositories, as a store that is being restored has it.
pub struct RestoredCopies<'a> {
    /// That store.
    pub store: &'a Store,
    /// Its catalog.
    pub catalog: &'a Catalog,
    /// The repository's last name on the legacy hub.
    pub name: &'a RepositoryName,
    /// Its `_id` there.
    pub legacy_id: &'a str,
}

#[tessera_runtime::boxed]
impl RestoredCopies<'_> {
    /// The incarnation that stands for it, under any name.
    pub async fn named(&self) -> Result<Option<Repository>> {
        for name in self.names().await? {
            if let Some(found) = self.catalog.lookup(&name).await?.filter(|it| self.is_it(it))
                && let Some(now) = self.catalog.follow(found.id).await?
            {
                return Ok(Some(now));
            }
        }
        Ok(None)
    }

    /// Purges files from its `switched` incarnation, from its other copies, and from any that is made later.
    pub async fn purge(&self, switched: Option<&Repository>, files: &[Sha256]) -> Result<()> {
        let (metadata, named) = (self.store.metadata(), switched.cloned().or(self.named().await?));
        // One that never has a name keeps the tombstones until the repository has a record.
        let mut holders = vec![named.map_or_else(|| self.catalog.new_id(self.name), |it| it.id)];
        for name in self.names().await? {
            let aside = metadata.get(&Former::key(self.catalog, &name, self.legacy_id)).await?;
            holders.extend(aside.filter(|it| !it.value.deleted).map(|it| it.value.record.id));
        }
        mark_purged(metadata, files).await?;
        for &holder in &holders {
            self.store.purge(holder, files).await?;
        }
        PurgeIndex::of(self.store, self.legacy_id).add(&holders, files).await
    }

    /// Deletes its copies that have not switched. If it `had_switched`, the hub has no more say over its name.
    pub async fn delete(&self, had_switched: bool) -> Result<()> {
        let (catalog, metadata) = (self.catalog, self.store.metadata());
        let progress = ProgressRecords { metadata: metadata.clone(), catalog: catalog.clone() };
        for name in self.names().await? {
            let key = Former::key(catalog, &name, self.legacy_id);
            let (seen, mut transaction) =
                (catalog.lookup(&name).await?, Transaction::new(key.partition()));
            if let Some(ours) =
                seen.filter(|it| self.is_it(it) && !it.deleted && !it.authority.is_switched())
            {
                let (tombstone, former) = ended(&ours, true);
                transaction = catalog.replacing(&name, Some(&ours), &tombstone);
                transaction.put(&key, &former);
                transaction.delete(&progress.key(&name));
            } else if let Some(aside) = metadata.get(&key).await?.filter(|it| !it.value.deleted) {
                self.store.retire(&mut transaction, aside.value.record.id);
                transaction.put(&key, &Former { deleted: true, ..aside.value });
            }
            self.commit(transaction).await?;
        }
        let seen = catalog.lookup(self.name).await?;
        if had_switched && seen.as_ref().is_none_or(|it| it.deleted && !it.authority.is_switched())
        {
            let authority = Authority::Switched { legacy_id: Some(self.legacy_id.to_owned()) };
            let tombstone = RepositoryRecord::tombstone(catalog.new_id(self.name), authority);
            catalog.list_name(self.name).await?;
            OldCopies::new(self.store, catalog).add_name(self.legacy_id, self.name).await?;
            let mut transaction = catalog.replacing(self.name, seen.as_ref(), &tombstone);
            // By this, `verify` knows why the hub still has it.
            let switched = Progress {
                repository: tombstone.id,
                legacy_id: self.legacy_id.to_owned(),
                bytes: 0,
                parked: false,
                was_private: false,
                was_public: false,
            };
            transaction.put(&progress.key(self.name), &switched);
            self.commit(transaction).await?;
        }
        Ok(())
    }

    fn is_it(&self, record: &RepositoryRecord) -> bool {
        record.authority.legacy_id() == Some(self.legacy_id)
    }

    async fn names(&self) -> Result<Vec<RepositoryName>> {
        let copies = OldCopies::new(self.store, self.catalog);
        Ok([vec![self.name.clone()], copies.other_names(self.legacy_id, self.name).await?].concat())
    }

    async fn commit(&self, transaction: Transaction) -> Result<()> {
        let is_done = transaction.is_empty()
            || self.store.metadata().commit(transaction).await?.is_committed();
        is_done.then_some(()).ok_or(Error::Contended)
    }
}
