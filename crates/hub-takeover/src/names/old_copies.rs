//! The copies that a renamed repository has left under its old names (`rename.rs`).
//!
//! Each keeps its roots while it is set aside. So a purge or a deletion under the present name must
//! reach it too, or the bytes would stay, and so would the URLs that were issued for them. Nothing
//! leads from a new name to an old one, so each name is filed under the hub's `_id` when it gets its
//! record. None of this needs the legacy hub, since the copies may outlive it.

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, Repository, RepositoryName};
use tessera_hub::upstream::Whereabouts;
use tessera_metadata::{Key, Metadata, Record, Transaction, Versioned};
use tessera_store::{RepositoryId, Retired, Store};

use crate::keys::by_name;
use crate::purge::index::by_legacy_id;
use crate::recover::salvage::legacy_id_of;
use crate::recover::set_aside::Former;
use crate::{Error, Result};

/// A name that one of the legacy hub's repositories has had.
#[derive(Serialize, Deserialize)]
struct KnownAs(RepositoryName);

impl Record for KnownAs {
    // A name is filed under its legacy id before its repository is made.
    const TABLE: &'static str =
        tessera_metadata::table!("migration-known-as", ByFirstBytes(32), copied_last = 40);
    const REPEATABLE: bool = true;
}

/// Whether any of the hub's repositories has had a record under this name. It reads every name on file.
pub(crate) async fn was_ever_adopted(metadata: &Metadata, name: &RepositoryName) -> Result<bool> {
    let names = metadata.scan_table::<KnownAs>();
    Ok(names.try_any(|(_, known)| std::future::ready(known.value.0 == *name)).await?)
}

/// An incarnation of one of the legacy hub's repositories, from which its renames here can be followed.
#[derive(Serialize, Deserialize)]
struct SwitchedAs(RepositoryId);

impl Record for SwitchedAs {
    const TABLE: &'static str = tessera_metadata::table!("migration-switched-as", ByFirstBytes(32));
    const REPEATABLE: bool = true;
}

/// Finds the copies that a repository has left under other names.
pub struct OldCopies<'a> {
    store: &'a Store,
    catalog: &'a Catalog,
}

#[tessera_runtime::boxed]
impl<'a> OldCopies<'a> {
    /// Those of this store.
    pub fn new(store: &'a Store, catalog: &'a Catalog) -> Self {
        Self { store, catalog }
    }

    pub(crate) async fn add_name(&self, legacy_id: &str, name: &RepositoryName) -> Result<()> {
        let key = by_legacy_id(self.store, legacy_id).with(name.to_string());
        Ok(self.store.metadata().put(&key, &KnownAs(name.clone())).await?)
    }

    /// The other names that this repository has had.
    pub(crate) async fn names(&self, of: &Repository) -> Result<Vec<RepositoryName>> {
        let Some(legacy_id) = of.authority.legacy_id() else { return Ok(Vec::new()) };
        self.other_names(legacy_id, &of.name).await
    }

    /// The names that the repository with this `_id` has had, but for one.
    pub(crate) async fn other_names(
        &self,
        legacy_id: &str,
        than: &RepositoryName,
    ) -> Result<Vec<RepositoryName>> {
        let mut names = self.all_names(legacy_id).await?;
        names.retain(|name| name != than);
        Ok(names)
    }

    /// Every name that the repository with this `_id` has had on the legacy hub.
    pub(crate) async fn all_names(&self, legacy_id: &str) -> Result<Vec<RepositoryName>> {
        let names = self.store.metadata().scan_all(by_legacy_id::<KnownAs>(self.store, legacy_id));
        Ok(names.map_ok(|(_, found)| found.value.0).try_collect().await?)
    }

    /// The incarnations that are set aside under this repository's other names.
    pub async fn of(&self, repository: &Repository) -> Result<Vec<RepositoryId>> {
        Ok(self.records(repository).await?.iter().map(|(_, it)| it.value.record.id).collect())
    }

    /// Files a repository that has old copies under its `_id`, since its name may be used again.
    pub(crate) async fn note_rename(&self, of: &Repository) -> Result<()> {
        if let Some(legacy_id) = legacy_id_of(self.store, of).await?
            && !self.other_names(&legacy_id, &of.name).await?.is_empty()
        {
            self.store
                .metadata()
                .put(&by_legacy_id(self.store, &legacy_id), &SwitchedAs(of.id))
                .await?;
        }
        Ok(())
    }

    /// Finds the repository of a copy that is set aside, by its `_id`. Its names may be others' by now.
    pub(crate) async fn whereabouts(&self, copy: RepositoryId) -> Result<Option<Whereabouts>> {
        let (catalog, metadata) = (self.catalog, self.store.metadata());
        let Some(name) = catalog.name_of(copy).await? else { return Ok(None) };
        let formers = metadata.scan_all(by_name::<Former>(catalog, &name));
        let formers: Vec<_> = formers.map_ok(|(_, it)| it).try_collect().await?;
        let is_it = |it: &Versioned<Former>| it.value.record.id == copy && !it.value.deleted;
        let Some(mut last) = formers.into_iter().find(is_it) else {
            // It may have just been given its name back.
            return Ok(catalog.find(copy).await?.map(|it| Whereabouts::At(it.into())));
        };
        let (legacy_id, mut has_left_no_trace) = (last.value.legacy_id().to_owned(), false);
        if let Some(switched) =
            metadata.get(&by_legacy_id::<SwitchedAs>(self.store, &legacy_id)).await?
            && let Some(now) = catalog.follow(switched.value.0).await?
        {
            return Ok(Some(Whereabouts::At(now.into())));
        }
        for name in self.all_names(&legacy_id).await? {
            let keys = (catalog.name_key(&name), Former::key(catalog, &name, &legacy_id));
            let (holder, former) = metadata.get_together(keys).await?;
            if let Some(holder) = holder.map(|it| Repository::read(&name, it)) {
                if legacy_id_of(self.store, &holder).await?.as_ref() == Some(&legacy_id)
                    && let Some(now) = catalog.follow(holder.id).await?
                {
                    return Ok(Some(Whereabouts::At(now.into())));
                }
                has_left_no_trace |= former.is_none() && holder.authority.is_switched();
            }
            last = former.filter(|it| it.value.since > last.value.since).unwrap_or(last);
        }
        let last =
            Repository { name: last.value.name, record: last.value.record, version: last.version };
        Ok(Some(if has_left_no_trace {
            Whereabouts::Unknown
        } else {
            Whereabouts::LastSeen(last.into())
        }))
    }

    /// Deletes its old copies, if the repository itself has been deleted.
    pub async fn delete(&self, repository: &Repository) -> Result<()> {
        let metadata = self.store.metadata();
        for (key, Versioned { value: former, version }) in self.records(repository).await? {
            if metadata.get(&repository.id.key::<Retired>()).await?.is_none() {
                break;
            }
            let (id, mut transaction) = (former.record.id, Transaction::new(key.partition()));
            transaction.require(&key, Some(version));
            transaction.put(&key, &Former { deleted: true, ..former });
            self.store.retire(&mut transaction, id);
            if !metadata.commit(transaction).await?.is_committed() {
                return Err(Error::Contended);
            }
        }
        Ok(())
    }

    async fn records(&self, of: &Repository) -> Result<Vec<(Key<Former>, Versioned<Former>)>> {
        let (legacy_id, mut records) = (of.authority.legacy_id().unwrap_or_default(), Vec::new());
        for name in self.names(of).await? {
            let key = Former::key(self.catalog, &name, legacy_id);
            let found = self.store.metadata().get(&key).await?;
            records.extend(found.filter(|it| !it.value.deleted).map(|it| (key, it)));
        }
        Ok(records)
    }
}
