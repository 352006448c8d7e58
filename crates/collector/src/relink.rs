//! Compares the pack records of a store that has taken the cells over with what the cells hold.
//!
//! The records may be older than the cells, because another store has compacted and swept since.
//!
//! Invariant (saved): when the store opens, each pack record names only objects that were seen to exist
//! and that are not in the deletion log, or else it is marked as damaged. So no upload reuses chunks
//! that are gone, or that a node of the replaced store may still delete. An object that a record comes
//! to name here is also read.
//!
//! This is the one place where a record comes to name an object without consuming an intent. That
//! is safe because no node can open the store yet, and older nodes can announce no more deletions.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use futures::{StreamExt, TryStreamExt, future, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_formats::Table;
use tessera_metadata::{Key, Metadata, Versioned};
use tessera_objects::{Error as ObjectsError, ObjectKey};
use tessera_runtime::{fault, random};
use tessera_store::{Intent, PackRecord, Store, Trashed};

use crate::partitions::RECORDS_AT_ONCE;
use crate::steps::pack_of;
use crate::takeover_progress::{Done, ListingPrefix, TakeoverProgress};
use crate::{Error, Result};

/// What became of the packs whose records did not name a standing object.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Relinked {
    /// How many were found in another object, which their records now name.
    pub moved: u64,
    /// How many the deletion log shows to have been swept. Their records have been removed.
    pub swept: u64,
    /// Those that must be read before they are trusted. Either no object was found and nothing
    /// explains that, or it has the wrong length, or there is another that may be its repair.
    pub doubtful: BTreeSet<Hash>,
}

struct Relinking<'a> {
    store: &'a Store,
    /// Each object in the deletion log, and the object that took its place.
    logged: HashMap<ObjectKey, Option<ObjectKey>>,
    /// The packs whose records are known to be right. Eight bytes of each hash are kept, so that
    /// 200 million of them fit in a few gigabytes.
    settled: Mutex<HashSet<u64>>,
    /// Hashes of the keys of the objects that are listed now, and that an interrupted attempt considered.
    listed_earlier: HashSet<u64>,
    /// The objects that their cells cannot read. To find that out takes most of a minute.
    unreadable: Mutex<HashSet<ObjectKey>>,
    progress: &'a TakeoverProgress,
}

/// Lists every cell once and reads every pack record three times. It deletes no object.
#[tessera_runtime::boxed]
pub async fn relink(store: &Store, progress: &TakeoverProgress) -> Result<Relinked> {
    let metadata = store.metadata();
    remove_damaged_records(metadata, progress).await?;
    let accounted = progress.done().accounted_partitions;
    if accounted < metadata.partitions().len() {
        // The log comes first. An object that is not in it now will never be deleted by an older node.
        let logged = store.objects().logged_deletions().map_ok(|it| (it.object, it.successor));
        let (logged, settled) = (logged.try_collect().await?, Mutex::default());
        let mut relinking = Relinking {
            store,
            logged,
            settled,
            listed_earlier: HashSet::new(),
            unreadable: Mutex::default(),
            progress,
        };
        relinking.consider_all().await?;

        for partition in metadata.partitions().skip(accounted) {
            let records = metadata.scan_all(Key::<PackRecord>::new(partition));
            let account_for = |(key, record)| relinking.account_for(key, record);
            records.err_into().try_for_each_concurrent(RECORDS_AT_ONCE, account_for).await?;
            progress.done().accounted_partitions += 1;
            progress.save_if_due().await?;
        }
    }
    Ok(progress.done().relinked.clone())
}

/// Such a record says nothing. If a file needs its pack, that is found again among the objects.
async fn remove_damaged_records(metadata: &Metadata, progress: &TakeoverProgress) -> Result<()> {
    let mended = progress.done().mended_partitions;
    for partition in metadata.partitions().skip(mended) {
        let mut records = metadata.scan_past_damage(Key::<PackRecord>::new(partition)).boxed();
        while let Some((key, record)) = records.try_next().await? {
            progress.effort.add_records(1);
            if record.is_none() {
                metadata.delete_damaged(&key).await?;
            }
        }
        progress.done().mended_partitions += 1;
        progress.save_if_due().await?;
    }
    Ok(())
}

impl Relinking<'_> {
    /// Considers every object in the cells, apart from those that an interrupted attempt did.
    async fn consider_all(&mut self) -> Result<()> {
        let (objects, progress) = (self.store.objects(), self.progress);
        let list = || stream::iter(objects.cells()).flat_map(|cell| objects.list(cell, "")).boxed();
        // The logs and claims among them change with each attempt.
        let list = || list().try_filter(|(it, _)| future::ready(Intent::pack_of(it).is_some()));
        let Done { listed: saved, is_all_listed, .. } = *progress.done();
        let (mut listing, mut listed) = (list(), ListingPrefix::default());
        while (is_all_listed || listed.objects < saved.objects)
            && let Some((object, bytes)) = listing.try_next().await?
        {
            listed.add(hash_of((&object, bytes)));
            self.listed_earlier.insert(hash_of(&object));
        }
        if is_all_listed {
            return Ok(());
        }
        if listed != saved {
            (listing, listed) = (list(), ListingPrefix::default());
            self.listed_earlier.clear();
        }

        let relinking = &*self;
        let considered = listing.err_into::<Error>().map_ok(|(object, bytes)| async move {
            progress.effort.add_records(1);
            progress.save_if_due().await?;
            let hash = hash_of((&object, bytes));
            relinking.consider(object, bytes).await.map(|()| hash)
        });
        let mut considered = considered.try_buffered(RECORDS_AT_ONCE).boxed();
        while let Some(hash) = considered.try_next().await? {
            listed.add(hash);
            progress.done().listed = listed;
        }
        progress.done().is_all_listed = true;
        Ok(())
    }

    fn metadata(&self) -> &Metadata {
        self.store.metadata()
    }

    fn is_logged(&self, object: &ObjectKey) -> bool {
        self.logged.contains_key(object) && !fault::planted("BUG_IGNORE_DELETION_LOG")
    }

    /// Points a pack's record at `object` if the record's own object is gone or is in the deletion
    /// log, or if `object` holds more of the pack.
    async fn consider(&self, object: ObjectKey, bytes: u64) -> Result<()> {
        let Some(pack) = Intent::pack_of(&object) else { return Ok(()) };
        let key = PackRecord::key(self.metadata(), &pack);
        while let Some(seen) = self.metadata().get(&key).await? {
            let Versioned { value: record, version } = self.without_fallen_copy(&key, seen).await?;
            if record.names(&object) && !self.is_logged(&object) {
                // Ceph can list an object that is gone, and not every deletion is in the log.
                if !self.exists(&object).await? {
                    self.progress.done().relinked.doubtful.insert(pack);
                    break;
                }
                self.settled.lock().insert(fingerprint(&pack));
                self.progress
                    .done()
                    .relinked
                    .doubtful
                    .extend((bytes != record.object_bytes).then_some(pack));
                break;
            }
            let front =
                self.store.objects().get_or_blame(&object, 0..bytes.min(Table::MAX_BYTES.into()));
            let table = unless_gone(front.await)?.and_then(|front| Table::of_pack(pack, &front));
            let Some(table) = table.filter(|table| table.object_bytes() == bytes) else { break };
            let stands = self.stands(&record.object).await?;
            if stands && !self.is_fuller(&object, &table, &record).await? {
                self.progress.done().relinked.doubtful.insert(pack);
                break;
            }
            let Some(kept) = self.keep(&pack, &object, bytes).await? else { break };
            let mut relinked = record.clone();
            relinked.move_to(&PackRecord::new(kept, &table));
            // It may have been replaced because it was rotten. The verdict goes into the record, since
            // the next attempt will find that in order.
            relinked.damaged = !self.store.unreadable_chunks(&pack, &relinked).await?.is_empty();
            if stands && relinked.damaged {
                self.progress.done().relinked.doubtful.insert(pack);
                break;
            }
            if self.metadata().put_if(&key, Some(version), &relinked).await?.is_committed() {
                let is_new = self.settled.lock().insert(fingerprint(&pack));
                self.progress.done().relinked.moved += u64::from(is_new);
                break;
            }
        }
        Ok(())
    }

    /// Takes a copy that is gone or in the deletion log off a record that has two. If neither stands,
    /// the first stays, and is dealt with like any pack's only object.
    async fn without_fallen_copy(
        &self,
        key: &Key<PackRecord>,
        mut seen: Versioned<PackRecord>,
    ) -> Result<Versioned<PackRecord>> {
        while let Some(second) = { seen.value.copies().nth(1).cloned() }
            && !self.settled.lock().contains(&fingerprint(&pack_of(key)))
        {
            let first = seen.value.object.clone();
            let object = match futures::try_join!(self.stands(&first), self.stands(&second))? {
                (true, true) => break,
                (false, true) => second,
                (_, false) => first,
            };
            let mut record = seen.value;
            record.set_copies([object]);
            let _read_again = self.metadata().put_if(key, Some(seen.version), &record).await?;
            let now = self.metadata().get(key).await?;
            seen = now.expect("a record is removed only after it has been here");
        }
        Ok(seen)
    }

    async fn stands(&self, object: &ObjectKey) -> Result<bool> {
        if self.is_logged(object) {
            return Ok(false);
        }
        if self.listed_earlier.contains(&hash_of(object)) {
            return Ok(true);
        }
        self.exists(object).await
    }

    /// An object that its cell cannot read exists, and makes its pack doubtful.
    async fn exists(&self, object: &ObjectKey) -> Result<bool> {
        if self.unreadable.lock().contains(object) {
            return Ok(true);
        }
        let objects = self.store.objects();
        let found = match objects.exists(object).await {
            // Only a read of all of it tells an object that fails from an outage.
            Err(ObjectsError::Unavailable { .. }) => objects.get_whole(object).await.map(|_| true),
            found => found,
        };
        if let Err(ObjectsError::Unreadable { .. }) = found {
            self.progress.done().relinked.doubtful.extend(Intent::pack_of(object));
            self.unreadable.lock().insert(object.clone());
            return Ok(true);
        }
        Ok(unless_gone(found)?.unwrap_or(false))
    }

    /// An object that this store had itself put in the trash is not taken back for being fuller.
    /// It was replaced on purpose, perhaps because it was damaged.
    async fn is_fuller(
        &self,
        object: &ObjectKey,
        table: &Table,
        record: &PackRecord,
    ) -> Result<bool> {
        let (present, known) = (table.present(), &record.present);
        if !present.contains_all(known) || known.contains_all(&present) {
            return Ok(false);
        }
        let pack = Intent::pack_of(object).expect("only packs' objects are considered");
        let entry = Trashed::stray(pack, object.clone(), table.object_bytes());
        Ok(self.metadata().get(&entry.key(self.metadata())).await?.is_none())
    }

    /// A key under which the object's bytes will stay. A `DELETE` for an object in the log may
    /// arrive at any time, so such an object is copied. `None` if the `DELETE` came first.
    async fn keep(&self, pack: &Hash, object: &ObjectKey, bytes: u64) -> Result<Option<ObjectKey>> {
        if !self.is_logged(object) {
            return Ok(Some(object.clone()));
        }
        let objects = self.store.objects();
        let Some(content) = unless_gone(objects.get_or_blame(object, 0..bytes).await)? else {
            return Ok(None);
        };
        let (prefix, ending) = (Intent::prefix_of(pack), format!("{:032x}", random::<u128>()));
        let others = objects.cells().filter(|cell| *cell != object.cell);
        for cell in std::iter::once(object.cell).chain(others) {
            let store = async {
                let copy = objects.new_key_in(cell, &prefix, &ending).await?;
                objects.put(&copy, content.clone().into()).await.map(|()| copy)
            };
            match store.await {
                Err(ObjectsError::Full) => {}
                stored => return Ok(Some(stored?)),
            }
        }
        Err(ObjectsError::Full.into())
    }

    /// Finds out what became of a pack that no listing showed. A listing may be late, so the
    /// deletion log is followed to the pack's last known object, and that is asked for by name.
    async fn account_for(&self, key: Key<PackRecord>, record: Versioned<PackRecord>) -> Result<()> {
        self.progress.effort.add_records(1);
        let (pack, record) = (pack_of(&key), self.without_fallen_copy(&key, record).await?);
        let is_settled = || self.settled.lock().contains(&fingerprint(&pack));
        if is_settled() || self.stands(&record.value.object).await? {
            return Ok(());
        }
        let (mut object, mut visited) = (&record.value.object, HashSet::new());
        while visited.insert(object) {
            if let Some(content) = unless_gone(self.store.objects().get_whole(object).await)? {
                self.consider(object.clone(), content.len() as u64).await?;
            }
            match self.logged.get(object) {
                _ if is_settled() => return Ok(()),
                Some(Some(successor)) => object = successor,
                Some(None)
                    if self.metadata().delete_if(&key, record.version).await?.is_committed() =>
                {
                    self.progress.done().relinked.swept += 1;
                    return Ok(());
                }
                _ => break,
            }
        }
        self.progress.done().relinked.doubtful.insert(pack);
        Ok(())
    }
}

fn unless_gone<T>(read: tessera_objects::Result<T>) -> Result<Option<T>> {
    match read {
        Err(ObjectsError::NotFound { .. } | ObjectsError::Unreadable { .. }) => Ok(None),
        read => Ok(Some(read?)),
    }
}

fn fingerprint(pack: &Hash) -> u64 {
    u64::from_le_bytes(*pack.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Another release may hash differently, which only makes it start the listing again.
fn hash_of(value: impl std::hash::Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}
