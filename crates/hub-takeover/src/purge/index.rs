//! Keeps a purge in force when the legacy hub renames the repository.
//!
//! The legacy hub keeps a purged file, and under a new name the repository is a new incarnation
//! here, with no tombstones. But the hub's `_id` stays the same, so purges are indexed by that.
//!
//! Invariant (kept): each side writes first and then reads. A purge is indexed, and then the hub is asked
//! whether the name has become an old one. A new name is learnt from the hub, and then the index is read,
//! before the name gets its record. So either the new incarnation inherits the tombstone, or the purge is not
//! acknowledged under the old name.
//!
//! Invariant (saved): an incarnation inherits a purge at most once, and none does after the file
//! has been uploaded again under any name. One that gets its name back then loses its tombstone.
//! Tombstones are passed on only while the successor has no name, so a node that stalled cannot purge
//! what a user has uploaded there since.
//!
//! A copy that is dropped may be the only one that knows of a purge, or of the upload that ended it.
//! So it first gets a successor that never has a name, and holds nothing but its tombstones.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_catalog::EarlyPurge;
use tessera_chunking::Sha256;
use tessera_metadata::{Effects, Key, MAX_OPERATIONS, Record, Transaction, Version, Versioned};
use tessera_runtime::fault;
use tessera_store::{Purged, Purges, RepositoryId, Retired, Store};

use crate::{Error, Result};

/// A file takes up to four writes in its successor's transaction.
const FILES_AT_ONCE: usize = MAX_OPERATIONS / 5;

/// The incarnations that know of one purge of one file. Each has the tombstone, unless the file has
/// been uploaded again.
#[derive(Serialize, Deserialize)]
pub(crate) struct PurgedIn(Vec<RepositoryId>);

impl Record for PurgedIn {
    // An heir is among the holders of a purge before it is named, or its forerunner is dropped.
    const TABLE: &'static str =
        tessera_metadata::table!("migration-purged-in", ByFirstBytes(32), copied_last = 50);
}

/// Stands while a new successor has been given only some of its tombstones. A backup may copy the successor
/// just then, and the index when that names it for all of them.
#[derive(Serialize, Deserialize)]
struct Inheriting;

impl Record for Inheriting {
    const TABLE: &'static str =
        tessera_metadata::table!("migration-inheriting", WithRepository(Unmanaged));
}

/// The purges of one of the legacy hub's repositories, under all the names that it has had.
pub(crate) struct PurgeIndex<'a> {
    store: &'a Store,
    prefix: Key<PurgedIn>,
}

#[tessera_runtime::boxed]
impl<'a> PurgeIndex<'a> {
    pub(crate) fn of(store: &'a Store, legacy_id: &str) -> Self {
        Self { store, prefix: by_legacy_id(store, legacy_id) }
    }

    /// Records that these files have just been purged in these incarnations.
    pub(crate) async fn add(&self, holders: &[RepositoryId], files: &[Sha256]) -> Result<()> {
        for batch in Vec::from_iter(BTreeSet::from_iter(files)).chunks(MAX_OPERATIONS) {
            let mut transaction = Transaction::new(self.prefix.partition());
            for sha256 in batch {
                let key = self.prefix.clone().with(sha256.as_bytes());
                transaction.put(&key, &PurgedIn(holders.to_vec()));
            }
            let _unconditional = self.store.metadata().commit(transaction).await?;
        }
        Ok(())
    }

    /// Those of these files of which no purge has been recorded.
    pub(crate) async fn lacking(&self, files: &[Sha256]) -> Result<Vec<Sha256>> {
        let keys = Vec::from_iter(files.iter().map(|it| self.prefix.clone().with(it.as_bytes())));
        let entries = files.iter().zip(self.store.metadata().get_many(&keys).await?);
        Ok(entries.filter_map(|(sha256, entry)| entry.is_none().then_some(*sha256)).collect())
    }

    /// Records an earlier purge of this file, unless any has been recorded meanwhile.
    pub(crate) async fn add_earlier(&self, holder: RepositoryId, sha256: &Sha256) -> Result<()> {
        let (key, holders) = (self.prefix.clone().with(sha256.as_bytes()), PurgedIn(vec![holder]));
        let _superseded_if_it_conflicts =
            self.store.metadata().put_if(&key, None, &holders).await?;
        Ok(())
    }

    /// Gives `successor` the tombstones that still stand, and takes the others from it. That is done
    /// only while this record, whose change will give the successor its place, still has this version.
    pub(crate) async fn pass_on<R: Record>(
        &self,
        successor: RepositoryId,
        (record, record_version): (&Key<R>, Option<Version>),
    ) -> Result<()> {
        let metadata = self.store.metadata();
        let entries: Vec<_> = metadata.scan_all(self.prefix.clone()).try_collect().await?;
        let batches = entries.len().div_ceil(FILES_AT_ONCE);
        // One that has purged before may be the only one that knows of an upload, and must go on saying so.
        let is_new = batches > 1 && metadata.get(&successor.key::<Purges>()).await?.is_none();
        for (batch, number) in entries.chunks(FILES_AT_ONCE).zip(1..) {
            if number > 1 {
                fault::gate("heir-between-batches").await;
            }
            let mut index = Transaction::new(self.prefix.partition());
            let (mut inherited, mut ended) = (BTreeMap::new(), Vec::new());
            for (key, Versioned { value: PurgedIn(holders), version }) in batch {
                let sha256 = file_in(key);
                match self.witness_to(sha256, holders).await? {
                    Some(_) if holders.contains(&successor) => {}
                    Some(holder) => {
                        let early = metadata.get(&EarlyPurge::key(holder, &sha256)).await?;
                        inherited.insert(sha256, early);
                    }
                    None => ended.push(sha256),
                }
                if !holders.contains(&successor) {
                    index.require(key, Some(*version));
                    index.put(key, &PurgedIn([holders, &[successor][..]].concat()));
                }
            }
            let files = Vec::from_iter(inherited.keys().copied());
            let mut changes =
                self.store.purging(successor, &files).await?.ok_or(Error::Contended)?;
            changes.require(record, record_version);
            for (sha256, early) in &inherited {
                if let Some(early) = early {
                    changes.put(&EarlyPurge::key(successor, sha256), &early.value);
                }
            }
            for sha256 in &ended {
                changes.delete(&Purged::key(successor, sha256));
            }
            if number == batches {
                changes.delete(&successor.key::<Inheriting>());
            } else if is_new {
                changes.put(&successor.key(), &Inheriting);
            }
            for transaction in [changes, index].into_iter().filter(|it| !it.is_empty()) {
                // These files were purged before, under another name.
                if !Effects::ignoring(metadata.commit(transaction)).await?.is_committed() {
                    return Err(Error::Contended);
                }
            }
        }
        Ok(())
    }

    /// The files whose purges still stand.
    pub(crate) async fn standing(&self) -> Result<Vec<Sha256>> {
        let (mut entries, mut files) =
            (self.store.metadata().scan_all(self.prefix.clone()), Vec::new());
        while let Some((key, Versioned { value: PurgedIn(holders), .. })) =
            entries.try_next().await?
        {
            let sha256 = file_in(&key);
            files.extend(self.witness_to(sha256, &holders).await?.map(|_| sha256));
        }
        Ok(files)
    }

    /// A holder that shows the purge to stand. An upload removes a tombstone, and so ends the purge.
    ///
    /// The collector removes them too, so a holder that has been deleted or renamed cannot show an upload, and
    /// the purge outlives it. A dropped copy says nothing, since its successor speaks for it. Nor does a
    /// successor that has never purged anything, or is still inheriting: a restore may have lost what it was given.
    async fn witness_to(
        &self,
        sha256: Sha256,
        holders: &[RepositoryId],
    ) -> Result<Option<RepositoryId>> {
        let (mut witness, mut ended) = (None, None);
        for holder in holders {
            let tombstone = Purged::key(*holder, &sha256);
            let keys = (
                tombstone,
                holder.key::<Purges>(),
                holder.key::<Retired>(),
                holder.key::<Inheriting>(),
            );
            match self.store.metadata().get_together(keys).await? {
                (Some(_), ..) => witness = witness.or(Some(*holder)),
                (None, Some(_), None, None) => return Ok(None),
                (None, _, Some(retired), _) if !retired.value.was_a_copy => ended = Some(*holder),
                (None, ..) => {}
            }
        }
        Ok(witness.or(ended))
    }
}

fn file_in(key: &Key<PurgedIn>) -> Sha256 {
    Sha256(*key.suffix().last_chunk().expect("the key ends in a hash"))
}

/// What the keys of the records that are filed under one of the legacy hub's ids start with.
pub(crate) fn by_legacy_id<R: Record>(store: &Store, legacy_id: &str) -> Key<R> {
    let hash = Sha256::of(legacy_id.as_bytes());
    Key::new(store.metadata().partition_of(hash.as_bytes())).with(hash.as_bytes())
}
