//! The keys that no listing shows: once it has a key `run`, MinIO lists nothing under `run/`.
//! A delete marker does the same. Only a listing of an inner folder, such as `run/step-1/`, shows them.
//!
//! Invariant (kept): such a key has a trace before a write that hides it is sent, and before a client is
//! told that it is there. So the import asks for it by name. It is also logged in the cells, for a restore.

mod log;
pub(crate) mod markers;

use std::collections::BTreeSet;

use futures::TryStreamExt;
use futures::future::try_join_all;
use quick_cache::sync::Cache;
use tessera_buckets::{Error, Layout, Result, hold};
use tessera_chunking::Sha256;
use tessera_keyspace::{Change, KeyRecord, Listed, Selection};
use tessera_metadata::{Metadata, Transaction};
use tessera_runtime::Reserve;
use tessera_store::Store;

pub(crate) use self::log::replay;
use crate::legacy::{Error as LegacyError, Legacy};
use crate::marks::may_lack_tombstones;

const COMMITS_AT_ONCE: usize = 8;
const FOLDERS_AT_ONCE: usize = 8;
const FOLDERS_KEPT: usize = 200_000;

pub(crate) struct HiddenKeys {
    store: Store,
    legacy: Legacy,
    /// Folders that were seen to be no keys. A gateway that makes one a key keeps all that lies in it.
    plain_folders: Cache<Sha256, ()>,
}

/// The keys that would hide this one.
pub(crate) fn folders_of(key: &str) -> Vec<&str> {
    let key = key.trim_matches('/');
    key.match_indices('/').map(|(at, _)| &key[..at]).collect()
}

#[tessera_runtime::boxed]
impl HiddenKeys {
    pub(crate) fn new(store: Store, legacy: Legacy) -> Self {
        Self { store, legacy, plain_folders: Cache::new(FOLDERS_KEPT) }
    }

    /// Keeps the keys that a write of `key` would hide. Returns whether that one will be hidden itself.
    pub(crate) async fn before_write(&self, layout: &Layout, key: &str) -> Result<bool> {
        let is_hidden = self.any_is_a_key(layout, folders_of(key));
        Ok(futures::try_join!(is_hidden, self.keep_below(layout, key))?.0)
    }

    /// Keeps a key that the legacy bucket has been seen to have, if it is hidden.
    pub(crate) async fn after_read(&self, layout: &Layout, key: &str) -> Result<()> {
        match self.any_hides(layout, folders_of(key)).await? {
            true => self.keep_unless_recorded(layout, &[key]).await,
            false => Ok(()),
        }
    }

    /// Whether the legacy bucket has a key in the place of one of these folders, as far as a read must know.
    pub(crate) async fn any_hides(&self, layout: &Layout, mut folders: Vec<&str>) -> Result<bool> {
        folders.retain(|folder| self.plain_folders.get(&id_of(layout, folder)).is_none());
        self.any_is_a_key(layout, folders).await
    }

    /// Whether only the operator can say if this key was deleted.
    pub(crate) async fn is_doubtful(&self, layout: &Layout, key: &str) -> Result<bool> {
        Ok(is_born_here(layout, key).await?
            && may_lack_tombstones(self.store.metadata(), layout).await?)
    }

    /// Keeps the keys that the legacy bucket lists for a prefix, unless they are doubtful, and returns them.
    pub(crate) async fn keep_listed(
        &self,
        layout: &Layout,
        prefix: &str,
    ) -> Result<BTreeSet<String>> {
        let selection = Selection { prefix, ..Selection::default() };
        let entries = self.legacy.entries(&layout.bucket, selection, usize::MAX);
        let pages = entries.try_chunks(Change::AT_ONCE).map_err(|error| Error::from(error.1));
        let has_doubts = may_lack_tombstones(self.store.metadata(), layout).await?;
        let keep = |page: Vec<Listed>| async move {
            let mut keys = Vec::new();
            for Listed { name, .. } in page {
                if !has_doubts || !is_born_here(layout, &name).await? {
                    keys.push(name);
                }
            }
            self.keep_unless_recorded(layout, &Vec::from_iter(keys.iter().map(|it| &**it))).await?;
            Ok(keys)
        };
        let kept = pages.map_ok(keep).try_buffered(COMMITS_AT_ONCE).try_concat().await?;
        Ok(BTreeSet::from_iter(kept))
    }

    pub(crate) async fn keep_unless_recorded(&self, layout: &Layout, keys: &[&str]) -> Result<()> {
        // A full disk fails no read.
        Reserve::open_to(async {
            let mut places = Vec::new();
            for key in keys {
                let repository = hold(|| layout.make(key)).await?.keys.repository();
                places.push(KeyRecord::key(repository, key));
            }
            let records = self.store.metadata().get_many(&places).await?;
            let lacking = keys.iter().zip(records).filter(|it| it.1.is_none()).map(|it| *it.0);
            match &Vec::from_iter(lacking)[..] {
                [] => Ok(()),
                lacking => self.keep(layout, lacking).await,
            }
        })
        .await
    }

    pub(crate) async fn keep(&self, layout: &Layout, keys: &[&str]) -> Result<()> {
        log::add(&self.store, layout, keys).await?;
        trace(self.store.metadata(), layout, keys).await.map(drop)
    }

    async fn any_is_a_key(&self, layout: &Layout, folders: Vec<&str>) -> Result<bool> {
        for some in folders.chunks(FOLDERS_AT_ONCE) {
            let asked = some.iter().map(|it| self.legacy.has_versions(&layout.bucket, it));
            let asked = Vec::from_iter(asked);
            if try_join_all(asked).await?.contains(&true) {
                return Ok(true);
            }
            some.iter().for_each(|folder| self.plain_folders.insert(id_of(layout, folder), ()));
        }
        Ok(false)
    }

    async fn keep_below(&self, layout: &Layout, key: &str) -> Result<()> {
        // MinIO stores a key without the slashes at its start.
        let key = key.trim_start_matches('/');
        let below = Selection { prefix: &format!("{key}/"), ..Selection::default() };
        match self.legacy.server.list(&layout.bucket, below, None, 2).await {
            Ok(page) if page.entries.is_empty() && page.next.is_none() => return Ok(()),
            // The server can have no such folder.
            Err(LegacyError::Refused { status: 400, .. }) => return Ok(()),
            page => drop(page?),
        }
        let entries = self.legacy.entries(&layout.bucket, below, usize::MAX);
        let pages = entries.try_chunks(Change::AT_ONCE).map_err(|error| Error::from(error.1));
        let keep = |page: Vec<Listed>| async move {
            self.keep(layout, &Vec::from_iter(page.iter().map(|it| &*it.name))).await
        };
        pages.try_for_each_concurrent(COMMITS_AT_ONCE, keep).await
    }
}

async fn is_born_here(layout: &Layout, key: &str) -> Result<bool> {
    match layout.find(key).await {
        Err(Error::NotSwitched) => Ok(false),
        found => Ok(found?.is_none_or(|it| it.is_born_here)),
    }
}

pub(crate) fn id_of(layout: &Layout, folder: &str) -> Sha256 {
    Sha256::of(format!("{}/{folder}", layout.bucket).as_bytes())
}

/// Leaves a trace of each of these keys that has no record. Returns whether any had none.
async fn trace(metadata: &Metadata, layout: &Layout, names: &[&str]) -> Result<bool> {
    let runs =
        Vec::from_iter(names.chunk_by(|one, next| layout.prefix_of(one) == layout.prefix_of(next)));
    let mut any_is_new = false;
    for names in runs {
        let keys = hold(|| layout.make(names[0])).await?.keys;
        any_is_new |= hold(|| async {
            let mut transaction = Transaction::new(keys.repository().partition());
            if !keys.trace_in(&mut transaction, names).await? {
                return Ok(false);
            }
            let outcome =
                metadata.commit(transaction).await.map_err(tessera_metadata::Error::repeatable)?;
            outcome.is_committed().then_some(true).ok_or(Error::Contended)
        })
        .await?;
    }
    Ok(any_is_new)
}
