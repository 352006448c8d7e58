//! How an object comes to hold a pack (`models/gc.pml`, `models/compaction.pml`).
//!
//! Invariants (reachable):
//! - Every object has a key of its own, announced by an intent before the PUT.
//! - A record comes to name an object only in the transaction that consumes its intent.
//! - So once its intent is gone and no record names it, none ever will, and it may be deleted.
//! - A record names an object only after that has been read back. The object that it named before
//!   goes to the trash in the same transaction.
//!
//! A PUT or a DELETE may therefore land at any later time, and harm nothing.

use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Pack};
use tessera_metadata::{Key, Metadata, Record, Transaction, Version, Versioned};
use tessera_objects::ObjectKey;
use tessera_runtime::phase::{Phase, timed};
use tessera_runtime::{Timestamp, fault};

use crate::provenance::Provenance;
use crate::{PackRecord, Result, Store, Trashed};

/// Says that an object is being written, and may yet be published.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    /// The pack that the object is to hold.
    pub pack: Hash,
    /// The object.
    pub object: ObjectKey,
    /// When it was announced.
    pub since: Timestamp,
}

impl Record for Intent {
    const TABLE: &'static str = "intent";
    const REPEATABLE: bool = true;
}

impl Intent {
    /// The key of an object's intent, which lies in its pack's partition.
    pub fn key(metadata: &Metadata, pack: &Hash, object: &ObjectKey) -> Key<Self> {
        Key::new(metadata.partition_of(pack.as_bytes())).with(object.name.as_bytes())
    }

    /// How the names of all of a pack's objects start.
    pub fn prefix_of(pack: &Hash) -> String {
        let text = pack.to_string();
        format!("{}/{text}-", &text[..2])
    }

    /// The pack that an object was written for, or `None` if the object is not a pack's.
    pub fn pack_of(object: &ObjectKey) -> Option<Hash> {
        let (folder, file) = object.name.split_once('/')?;
        let (pack, _nonce) = file.split_once('-')?;
        (folder.len() == 2 && pack.starts_with(folder)).then(|| pack.parse().ok())?
    }
}

/// A durable object that no record names yet. Publish it or discard it.
#[must_use]
#[derive(Debug)]
pub struct Staged {
    pub(crate) pack: Hash,
    pub(crate) intent: Version,
    /// Chunks that a repair could not find. Publishing keeps them on the record, as damage.
    pub(crate) lost: ChunkSet,
    /// Whether it read back as it was written.
    was_kept: bool,
    /// The record of the object as it was written.
    pub record: PackRecord,
}

/// What came of publishing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Published {
    /// The record names the staged object.
    Yes,
    /// The record was not as expected. The object may still be published.
    RecordChanged,
    /// The intent was cancelled, so the object can never be published.
    Cancelled,
    /// The object did not read back as it was written.
    Unreadable,
}

/// An object that has an intent, and has not been written yet.
pub(crate) struct Announced {
    object: ObjectKey,
    intent: Version,
    provenance: Provenance,
}

impl Store {
    /// Announces a new object for `pack`, writes it, and reads it back. If its cell stalls or fails, that
    /// object is left to become a stray, and another is tried in another cell.
    pub async fn stage(&self, pack: &Pack) -> Result<Staged> {
        self.stage_announced(pack, self.announce_anyway(pack, Provenance::NONE).await?).await
    }

    /// The second half of [`Self::stage`].
    pub(crate) async fn stage_announced(&self, pack: &Pack, first: Announced) -> Result<Staged> {
        let (cell, provenance) = (first.object.cell, first.provenance);
        tokio::select! {
            biased;
            staged = self.write_object(pack, first) => match staged {
                Err(_) if self.objects().is_outrun(cell) => {}
                staged => return staged,
            },
            () = self.objects().until_outrun(cell, pack.table.object_bytes()) => {}
        }
        self.write_object(pack, self.announce_anyway(pack, provenance).await?).await
    }

    /// Announces an object for `pack`, unless the pack has a record. Nearly every pack is new, so
    /// this saves reading that record first. `along` is written in the same transaction.
    pub(crate) async fn announce_if_new(
        &self,
        pack: &Pack,
        along: Option<&Transaction>,
        provenance: Provenance,
    ) -> Option<Announced> {
        let record = PackRecord::key(self.metadata(), &pack.hash);
        let mut transaction = along.cloned().unwrap_or(Transaction::new(record.partition()));
        transaction.require(&record, None);
        self.announce_in(transaction, pack, provenance).await.ok()?
    }

    pub(crate) async fn announce_anyway(
        &self,
        pack: &Pack,
        provenance: Provenance,
    ) -> Result<Announced> {
        let transaction = Transaction::new(self.metadata().partition_of(pack.hash.as_bytes()));
        Ok(self.announce_in(transaction, pack, provenance).await?.expect("it has no conditions"))
    }

    async fn announce_in(
        &self,
        mut transaction: Transaction,
        pack: &Pack,
        provenance: Provenance,
    ) -> Result<Option<Announced>> {
        let name = Intent::prefix_of(&pack.hash) + &self.unique_suffix(provenance);
        let object = ObjectKey { cell: self.objects().choose_cell(), name };
        let intent = Intent { pack: pack.hash, object: object.clone(), since: Timestamp::now() };
        transaction.put(&Intent::key(self.metadata(), &pack.hash, &object), &intent);
        Ok(self.commit(transaction).await?.map(|intent| Announced { object, intent, provenance }))
    }

    async fn write_object(
        &self,
        pack: &Pack,
        Announced { object, intent, .. }: Announced,
    ) -> Result<Staged> {
        fault::gate("before-put").await;
        let put = self.objects().put(&object, pack.parts.iter().cloned().collect());
        timed(Phase::ObjectStore, put).await?;
        self.0.metrics.stored_bytes.inc_by(pack.table.object_bytes());
        fault::gate("after-put").await;

        let was_kept = fault::planted("BUG_NO_READ_BACK")
            || timed(Phase::ObjectStore, self.was_kept(&object, pack)).await?;
        let record = PackRecord::new(object, &pack.table);
        Ok(Staged { pack: pack.hash, intent, lost: ChunkSet::new(), was_kept, record })
    }

    /// Points the pack's record at a staged object, if the record is still `replaced`.
    /// The object that it named before goes to the trash.
    pub async fn publish(
        &self,
        staged: &Staged,
        replaced: Option<&Versioned<PackRecord>>,
    ) -> Result<Published> {
        if !staged.was_kept {
            tracing::warn!(object = %staged.record.object, "a new object does not read back");
            return Ok(Published::Unreadable);
        }
        let published = PackRecord {
            present: staged.record.present.union(&staged.lost),
            damaged: !staged.lost.is_empty(),
            ..staged.record.clone()
        };
        let record = PackRecord::key(self.metadata(), &staged.pack);
        let intent = Intent::key(self.metadata(), &staged.pack, &staged.record.object);
        let mut transaction = Transaction::new(record.partition());
        if !fault::planted("BUG_NO_INTENT") {
            transaction.require(&intent, Some(staged.intent));
        }
        transaction.require(&record, replaced.map(|replaced| replaced.version));
        transaction.delete(&intent);
        transaction.put(&record, &published);
        if let Some(replaced) = replaced {
            let entry = Trashed::replaced(staged.pack, &replaced.value);
            transaction.put(&entry.key(self.metadata()), &entry);
        }
        if self.commit(transaction).await?.is_none() {
            let announced = self.metadata().get(&intent).await?.map(|intent| intent.version);
            let stands = announced == Some(staged.intent);
            return Ok(if stands { Published::RecordChanged } else { Published::Cancelled });
        }
        Ok(Published::Yes)
    }
}
