//! The keys as they were at a recent commit id (`models/key_listing.pml`).
//!
//! A write that ends an object which an id may have shown records that object, in the same transaction.
//! A reader looks at the keys first, then at those records, and last at what has been forgotten.
//!
//! Invariant (fresh): a listing at an epoch has exactly the keys of that epoch, or is refused. Bytes
//! that are not that epoch's are marked.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record, Versioned};
use tessera_runtime::{Timestamp, charge};
use tessera_store::RepositoryId;

use crate::recent::Deletion;
use crate::{KeyEpochs, Keyspace, LastWrite, Listed, Object, Result, Selection};

/// What follows a key's name in the place of its record: a zero, and two epochs.
const ENDING_BYTES: usize = 17;
const DROPPED_AT_ONCE: usize = 16;

/// An object that a key named until it was overwritten or deleted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Former {
    sha256: Sha256,
    size: u64,
    epochs: KeyEpochs,
    pub(crate) ended: LastWrite,
    was_deleted: bool,
}

impl Record for Former {
    const TABLE: &'static str = tessera_metadata::table!("key-former", WithRepository(Unmanaged));
}

impl Former {
    pub(crate) fn new(object: &Object, ended: LastWrite, was_deleted: bool) -> Self {
        Self { sha256: object.sha256, size: object.size, epochs: object.epochs, ended, was_deleted }
    }

    /// The oldest of a key sorts first.
    pub(crate) fn place(&self, repository: RepositoryId, key: &str) -> Key<Self> {
        Self::ended_in(repository, key, self.ended.epoch()).with(self.epochs.written.to_be_bytes())
    }

    fn ended_in(repository: RepositoryId, key: &str, epoch: u64) -> Key<Self> {
        repository.key().with(key).with([0]).with(epoch.to_be_bytes())
    }

    fn name_in(place: &Key<Self>) -> String {
        let name = &place.suffix()[size_of::<RepositoryId>()..];
        String::from_utf8_lossy(&name[..name.len() - ENDING_BYTES]).into_owned()
    }

    /// A key with a zero in it is no path, so no id shows it, and its records would sort wrongly.
    pub(crate) fn is_kept_for(key: &str) -> bool {
        !key.contains('\0')
    }
}

/// The bytes of a key that was there at some epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AtEpoch {
    /// Their hash.
    pub sha256: Sha256,
    /// Their length.
    pub size: u64,
    /// Whether they are later ones, since those of that epoch are not remembered.
    pub is_newer: bool,
}

impl AtEpoch {
    /// What follows from the first of a key's known objects to outlast `epoch`.
    fn of((sha256, size, epochs): (Sha256, u64, KeyEpochs), epoch: u64) -> Option<Self> {
        (epochs.created <= epoch).then_some(Self { sha256, size, is_newer: epochs.written > epoch })
    }
}

/// The keys of an epoch in one range of names.
#[derive(Debug)]
pub struct Stretch {
    /// In the order of their names.
    pub keys: Vec<(String, AtEpoch)>,
    /// The last name of the range, unless that reaches to the end.
    pub through: Option<String>,
}

#[tessera_runtime::boxed]
impl Keyspace {
    /// What a key named at a closed `epoch`. One whose deletion has been forgotten is absent.
    pub async fn get_at(&self, epoch: u64, key: &str) -> Result<Option<AtEpoch>> {
        let mut found = self.get(key).await?.map(|it| (it.sha256, it.size, it.epochs));
        if found.is_none_or(|(.., epochs)| epochs.written > epoch) {
            let all = self.repository.key().with(key).with([0]);
            let after = Former::ended_in(self.repository, key, epoch + 1);
            let first = self.metadata().scan(&all, Some(&after), 1).await?.pop();
            found =
                first.map(|(_, it)| (it.value.sha256, it.value.size, it.value.epochs)).or(found);
        }
        Ok(found.and_then(|found| AtEpoch::of(found, epoch)))
    }

    /// The keys of a closed `epoch` among the next `names` that have or have had an object.
    /// `None` if a later deletion has been forgotten.
    pub async fn list_at(
        &self,
        epoch: u64,
        (prefix, after): (&str, &str),
        names: usize,
    ) -> Result<Option<Stretch>> {
        let present = self.list(Selection { prefix, delimiter: "", after }, names).await?;
        let last = present.get(names - 1).map(|it| it.name.clone());
        let mut all =
            BTreeMap::from_iter(present.into_iter().filter_map(|Listed { name, item }| {
                item.map(|it| (name, (it.sha256, it.size, it.epochs)))
            }));
        if self.last_write().await?.value.epoch() > epoch {
            let ended = self.ended_since(epoch, prefix, (after, last.as_deref()), names).await?;
            all.extend(ended.into_iter().map(|(name, it)| (name, (it.sha256, it.size, it.epochs))));
            let forgotten = self.metadata().get(&Deletion::of_any_key(self.repository)).await?;
            if forgotten.is_some_and(|it| it.value.0.epoch() > epoch) {
                return Ok(None);
            }
        }
        let through = all.keys().nth(names - 1).cloned();
        let keys = all.into_iter().take(names);
        let keys = keys.filter_map(|(name, found)| Some((name, AtEpoch::of(found, epoch)?)));
        Ok(Some(Stretch { keys: keys.collect(), through }))
    }

    /// The first object to end after `epoch`, of each of the first `names` keys in a range that have one.
    async fn ended_since(
        &self,
        epoch: u64,
        prefix: &str,
        (after, through): (&str, Option<&str>),
        names: usize,
    ) -> Result<BTreeMap<String, Former>> {
        // No key that has records has a zero, so none lies between these two.
        let after = after.split_once('\0').map_or(after, |(name, _)| name);
        let start = Former::ended_in(self.repository, after, u64::MAX);
        let all = self.repository.key().with(prefix);
        let (mut records, mut found) =
            (self.metadata().scan_all_after(all, Some(start)), BTreeMap::new());
        while found.len() < names
            && let Some((place, Versioned { value: former, .. })) = records.try_next().await?
        {
            let name = Former::name_in(&place);
            if through.is_some_and(|last| *name > *last) {
                break;
            }
            if former.ended.epoch() > epoch && !found.contains_key(&name) {
                charge(Listed::charged_bytes(&name)).await;
                found.insert(name, former);
            }
        }
        Ok(found)
    }

    pub(crate) async fn forget_formers(
        &self,
        formers: &[(Key<Former>, Versioned<Former>)],
        is_old: fn(Timestamp) -> bool,
    ) -> Result<()> {
        let (roots, all) = (&self.roots(), Vec::from_iter(formers.iter().map(|it| it.1.value)));
        let files = BTreeMap::from_iter(all.iter().map(|it| (it.sha256, it.size)));
        let files = stream::iter(files).map(Ok);
        files.try_for_each_concurrent(DROPPED_AT_ONCE, |file| roots.forget(file, is_old)).await?;
        let deletions = all.iter().filter(|it| it.was_deleted).map(|it| it.ended);
        self.forget(formers, deletions.max_by_key(LastWrite::epoch)).await
    }
}
