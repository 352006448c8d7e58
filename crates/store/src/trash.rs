//! The trash, and the only function that deletes objects (`models/gc.pml`, `models/compaction.pml`).
//!
//! An object that was swept, was replaced, or looks stray stays where it is, and gets a [`Trashed`]
//! record. Until it is deleted, a repair can take chunks from it (`repair.rs`).
//!
//! Invariants (reachable):
//! - An object enters the trash in a transaction after which it has no intent and no record names
//!   it. So no record will ever name it again, and its DELETE may land at any later time.
//! - It is deleted only after the grace, only if its pack's record has every chunk that is known to
//!   be needed, and only after all the chunks of that record have been read from each object that
//!   the record names. The record must also have as many copies as the layout asks for.
//!
//! Nothing else can delete an object. The one handle that has a `delete` method is a private field
//! of [`Deleter`], and [`Store::objects`] gives everyone else a handle that has none.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_formats::ChunkSet;
use tessera_metadata::{Key, Metadata, Record, Transaction, Version};
use tessera_objects::{Cell, Deletion, MayDelete, ObjectKey, Objects};
use tessera_runtime::{Timestamp, fault};
use tokio::sync::Semaphore;

use crate::{Error, Intent, PackRecord, Result, Staged, Store};

/// How many objects of a batch are judged at once, and of all batches. Judging one may hold a whole
/// pack in memory.
const JUDGED_AT_ONCE: usize = 4;
const JUDGED_IN_ALL: usize = 16;
const DELETES_AT_ONCE: usize = 32;

/// An object that waits to be deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trashed {
    /// The pack that it was written for.
    pub pack: Hash,
    /// The object.
    pub object: ObjectKey,
    /// Its length.
    pub bytes: u64,
    /// When its grace began.
    pub since: Timestamp,
    /// How it came here.
    pub reason: Reason,
}

/// Why an object is in the trash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// Every chunk of its pack was swept. Its grace began when they were condemned.
    Swept,
    /// Its pack was compacted, repaired, moved or stored again.
    Replaced,
    /// It was found in a cell, and no record named it.
    Stray,
}

impl Record for Trashed {
    const TABLE: &'static str = tessera_metadata::table!("trash", ByFirstBytes(32));
    const REPEATABLE: bool = true;
}

impl Trashed {
    /// The entries for the objects that `record` names, when the record is deleted.
    pub fn swept(pack: Hash, record: &PackRecord) -> Vec<Self> {
        Self::of_copies(pack, record, record.condemned_at, Reason::Swept)
    }

    /// The entries for the objects that `record` names, when the record moves to others.
    pub fn replaced(pack: Hash, record: &PackRecord) -> Vec<Self> {
        Self::of_copies(pack, record, Timestamp::now(), Reason::Replaced)
    }

    fn of_copies(pack: Hash, record: &PackRecord, since: Timestamp, reason: Reason) -> Vec<Self> {
        let entry = |object| Self { pack, object, bytes: record.object_bytes, since, reason };
        record.copies().cloned().map(entry).collect()
    }

    /// The entry for an object that no record seems to name.
    pub fn stray(pack: Hash, object: ObjectKey, bytes: u64) -> Self {
        Self { pack, object, bytes, since: Timestamp::now(), reason: Reason::Stray }
    }

    /// The key of this entry, which lies in its pack's partition.
    pub fn key(&self, metadata: &Metadata) -> Key<Self> {
        Self::prefix(metadata, &self.pack, self.object.cell).with(&self.object.name)
    }

    /// How the keys of one pack's entries in one cell start.
    pub(crate) fn prefix(metadata: &Metadata, pack: &Hash, cell: Cell) -> Key<Self> {
        let pack = pack.as_bytes();
        Key::new(metadata.partition_of(pack)).with(pack).with(cell.0.to_be_bytes())
    }
}

/// What a caller may ask [`Store::delete`] to delete.
#[derive(Debug)]
pub enum Garbage {
    /// An object in the trash.
    Trashed {
        /// Which object. Its entry is read again.
        entry: Trashed,
        /// How long it must have waited.
        grace: Duration,
        /// The chunks of its pack that the latest mark found in use.
        needed: ChunkSet,
    },
    /// An object that the caller wrote and will not publish. No record has ever named it, so no
    /// file can depend on it, and it need not wait.
    Unpublished(Box<Staged>),
    /// A temporary object of the collector's. It is refused if it has the name of a pack's object.
    Temporary(ObjectKey),
}

/// The handle that can delete objects.
#[derive(Clone)]
pub(crate) struct Deleter {
    objects: Objects<MayDelete>,
    judging: Arc<Semaphore>,
}

impl Deleter {
    pub(crate) fn new(objects: Objects<MayDelete>) -> Self {
        Self { objects, judging: Semaphore::new(JUDGED_IN_ALL).into() }
    }
}

/// An object that has passed every test, and is about to be deleted.
struct Approved {
    object: ObjectKey,
    /// The object that its pack's record names instead, for the deletion log.
    successor: Option<ObjectKey>,
    /// Its entry in the trash, and that entry's version.
    entry: Option<(Trashed, Version)>,
}

#[tessera_runtime::boxed]
impl Store {
    /// Deletes those objects of a batch that may go, and returns the entries that left the trash.
    /// It is safe to call at any time, with any garbage. A failure leaves the rest where it is.
    pub async fn delete(&self, batch: Vec<Garbage>) -> Result<Vec<Trashed>> {
        self.delete_in_turn(batch, || async {}).await
    }

    /// The same, but it awaits `turn` just before each object is deleted.
    pub async fn delete_in_turn<F: Future<Output = ()>>(
        &self,
        batch: Vec<Garbage>,
        turn: impl Fn() -> F,
    ) -> Result<Vec<Trashed>> {
        let judged: Vec<_> = batch.into_iter().map(|garbage| self.approve(garbage)).collect();
        let judged: Vec<_> =
            stream::iter(judged).buffer_unordered(JUDGED_AT_ONCE).try_collect().await?;
        let approved: Vec<Approved> = judged.into_iter().flatten().collect();
        if approved.is_empty() {
            return Ok(Vec::new());
        }

        // These conditions are on the whole store, so they come after the records were read.
        let trashed = approved.iter().filter(|it| it.entry.is_some()).map(|it| &it.object);
        let trashed: Vec<_> = trashed.collect();
        if !trashed.is_empty() {
            self.metadata().confirm_current().await?;
            self.confirm_metadata_knows_writers(&trashed).await?;
        }
        self.announce(&approved).await?;

        let turn = &turn;
        let deletions = approved.into_iter().map(|Approved { object, entry, .. }| async move {
            turn().await;
            self.0.deleter.objects.delete(&object).await?;
            let Some((entry, version)) = entry else { return Ok::<_, Error>(None) };
            // After a conflict, another collector has deleted it too, and counts it.
            let removed = self.metadata().delete_if(&entry.key(self.metadata()), version).await?;
            Ok(removed.is_committed().then_some(entry))
        });
        let deletions = stream::iter(deletions.collect::<Vec<_>>());
        let removed: Vec<_> = deletions.buffer_unordered(DELETES_AT_ONCE).try_collect().await?;
        Ok(removed.into_iter().flatten().collect())
    }

    /// Puts an object in the trash, unless a record names it or it is there already.
    pub async fn trash_stray(&self, entry: &Trashed) -> Result<bool> {
        let pack = entry.pack;
        let (key, record) = (entry.key(self.metadata()), PackRecord::key(self.metadata(), &pack));
        let (earlier, seen) = self.metadata().get_together((&key, &record)).await?;
        if earlier.is_some()
            || seen.as_ref().is_some_and(|it| it.value.seems_to_name(&entry.object))
        {
            return Ok(false);
        }
        let mut transaction = Transaction::new(key.partition());
        transaction.require(&record, seen.map(|seen| seen.version));
        transaction.require(&key, None);
        transaction.delete(&Intent::key(self.metadata(), &pack, &entry.object));
        transaction.put(&key, entry);
        Ok(self.commit(transaction).await?.is_some())
    }

    /// Deletes what the caller will not publish. After a failure it becomes a stray.
    pub async fn discard(&self, mut staged: Staged) {
        for staged in [staged.second.take(), Some(staged.into())].into_iter().flatten() {
            if let Err(error) = Box::pin(self.delete(vec![Garbage::Unpublished(staged)])).await {
                tracing::debug!(%error, "an unpublished object was left to the collector");
            }
        }
    }

    /// Makes sure that no other store has taken the cells over, and that one which does so later will
    /// not rely on these objects. It might on an unpublished one too, since it finds packs by listing.
    async fn announce(&self, approved: &[Approved]) -> Result<()> {
        let of_packs = approved.iter().filter(|it| Intent::pack_of(&it.object).is_some());
        let logged = of_packs
            .map(|it| Deletion { object: it.object.clone(), successor: it.successor.clone() });
        Ok(self.objects().announce(&logged.collect::<Vec<_>>()).await?)
    }

    async fn approve(&self, garbage: Garbage) -> Result<Option<Approved>> {
        match garbage {
            Garbage::Trashed { entry, grace, needed } => {
                self.approve_trashed(&entry, grace, &needed).await
            }
            Garbage::Unpublished(staged) => {
                // Publishing consumes the intent. So if it still stands, that never happened.
                let intent = Intent::key(self.metadata(), &staged.pack, &staged.record.object);
                let cancelled = self.metadata().delete_if(&intent, staged.intent).await?;
                let approved =
                    Approved { object: staged.record.object, successor: None, entry: None };
                Ok(cancelled.is_committed().then_some(approved))
            }
            Garbage::Temporary(object) => {
                assert!(Intent::pack_of(&object).is_none(), "{object} may hold a pack");
                Ok(Some(Approved { object, successor: None, entry: None }))
            }
        }
    }

    async fn approve_trashed(
        &self,
        asked: &Trashed,
        grace: Duration,
        needed: &ChunkSet,
    ) -> Result<Option<Approved>> {
        let (Trashed { pack, object, .. }, key) = (asked, asked.key(self.metadata()));
        let record = PackRecord::key(self.metadata(), pack);
        let (entry, record) = self.metadata().get_together((&key, &record)).await?;
        let Some(entry) = entry.filter(|entry| entry.value.since.age() >= grace) else {
            return Ok(None);
        };
        let successor = record.as_ref().map(|record| record.value.object.clone());
        let may_go = match record.map(|record| record.value) {
            None => needed.is_empty(),
            Some(record) if record.seems_to_name(object) => {
                // A restore has pointed the record at this object again.
                self.metadata().delete_if(&key, entry.version).await.map(drop)?;
                false
            }
            Some(_) if fault::planted("BUG_DELETE_UNREAD") => true,
            Some(record) => {
                let _turn = self.0.deleter.judging.acquire().await;
                record.present.contains_all(&needed.intersection(&record.all_chunks()))
                    && !record.lacks_a_copy(&self.objects().layout())
                    // A cell that fails now must not keep the rest of the batch from going.
                    && self.read_copies(pack, &record).await.is_ok_and(|it| it.are_all_whole())
            }
        };
        let approved = Approved {
            object: object.clone(),
            successor,
            entry: Some((entry.value, entry.version)),
        };
        Ok(may_go.then_some(approved))
    }
}
