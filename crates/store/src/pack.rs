//! The pack record: the one place that says whether a pack's chunks exist, and where.

use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Table};
use tessera_metadata::{Key, Metadata, Record, Transaction};
use tessera_objects::{Layout, ObjectKey};
use tessera_runtime::{Timestamp, fault};

use crate::{Result, Store};

/// Where a pack is. Every change to it is conditional on its version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackRecord {
    /// The object that holds the pack's table and its present chunks.
    pub object: ObjectKey,
    /// The length of that object.
    pub object_bytes: u64,
    /// The length of the table with which the object starts.
    pub table_bytes: u32,
    /// The length of the present chunks before compression.
    pub plain_bytes: u64,
    /// The chunks that have not been swept.
    pub present: ChunkSet,
    /// The present chunks that the collector may sweep, unless someone rescues them.
    pub condemned: ChunkSet,
    /// When chunks were last added to `condemned`.
    pub condemned_at: Timestamp,
    /// Whether chunks were found missing or corrupt in every copy. Nothing new may rely on a damaged pack.
    pub damaged: bool,
    /// An object with the same bytes in another cell. A release before format level two would drop it.
    pub second: Option<ObjectKey>,
}

impl Record for PackRecord {
    // A pack is recorded before any root relies on it.
    const TABLE: &'static str =
        tessera_metadata::table!("pack", ByFirstBytes(32), copied_last = 10);
    const REPEATABLE: bool = true;
}

impl PackRecord {
    /// The record of a sound object that starts with `table`.
    pub fn new(object: ObjectKey, table: &Table) -> Self {
        let present = table.entries().iter().filter(|entry| entry.is_present());
        Self {
            object,
            object_bytes: table.object_bytes(),
            table_bytes: table.table_bytes(),
            plain_bytes: present.map(|entry| u64::from(entry.plain_bytes)).sum(),
            present: table.present(),
            condemned: ChunkSet::default(),
            condemned_at: Timestamp::default(),
            damaged: false,
            second: None,
        }
    }

    /// The key of a pack's record. Its suffix is the pack's hash.
    pub fn key(metadata: &Metadata, pack: &Hash) -> Key<Self> {
        Key::new(metadata.partition_of(pack.as_bytes())).with(pack.as_bytes())
    }

    /// The one or two objects that hold the pack.
    pub fn copies(&self) -> impl Iterator<Item = &ObjectKey> + Clone {
        std::iter::once(&self.object).chain(&self.second)
    }

    /// Whether `object` is one of them.
    pub fn names(&self, object: &ObjectKey) -> bool {
        self.copies().any(|copy| copy == object)
    }

    /// The same, for whoever looks for strays.
    pub fn seems_to_name(&self, object: &ObjectKey) -> bool {
        self.object == *object || self.names(object) && !fault::planted("BUG_OLD_COLLECTOR")
    }

    /// Whether the pack has fewer copies than `layout` asks for, not counting those in lost cells.
    pub fn lacks_a_copy(&self, layout: &Layout) -> bool {
        self.copies().filter(|copy| !layout.of(copy.cell).is_gone()).count() < layout.copies
    }

    /// Whether its copies are other than `layout` asks for.
    pub fn is_misplaced(&self, layout: &Layout) -> bool {
        self.copies().count() != layout.copies
            || self.copies().any(|copy| !layout.of(copy.cell).keeps_packs())
    }

    /// Every chunk that the pack has ever had, swept or not.
    pub fn all_chunks(&self) -> ChunkSet {
        let entry_bytes = Table::bytes_for(1) - Table::bytes_for(0);
        ChunkSet::all((self.table_bytes - Table::bytes_for(0)) / entry_bytes)
    }

    /// The chunks that a writer who has pinned the pack may use without rescuing anything.
    pub(crate) fn usable(&self) -> ChunkSet {
        if self.damaged { ChunkSet::default() } else { self.present.difference(&self.condemned) }
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// Packs' records, in the order asked, by linearizable reads.
    pub(crate) async fn pack_records(
        &self,
        packs: impl IntoIterator<Item = &Hash>,
    ) -> Result<Vec<Option<PackRecord>>> {
        let keys: Vec<_> =
            packs.into_iter().map(|pack| PackRecord::key(self.metadata(), pack)).collect();
        let records = self.patiently(|| self.metadata().get_many(&keys)).await?;
        Ok(records.into_iter().map(|record| record.map(|record| record.value)).collect())
    }

    /// The same record with the copy first that is better to read.
    pub(crate) fn better_first(&self, mut record: PackRecord) -> PackRecord {
        if let Some(second) = &mut record.second
            && self.objects().is_better(second.cell, record.object.cell)
        {
            std::mem::swap(&mut record.object, second);
        }
        record
    }

    /// Records that no copy that was `tried` can be read, unless the pack has since got another.
    pub async fn report_damage(&self, pack: &Hash, tried: &PackRecord) -> Result<()> {
        let key = PackRecord::key(self.metadata(), pack);
        while let Some(mut record) = self.metadata().get(&key).await? {
            if record.value.damaged || !record.value.copies().all(|copy| tried.names(copy)) {
                break;
            }
            tracing::error!(%pack, object = tried.object.name, "a pack is damaged");
            record.value.damaged = true;
            let mut transaction = Transaction::new(key.partition());
            transaction.require(&key, Some(record.version));
            transaction.put(&key, &record.value);
            // Each copy may have the chunks that the other lacks.
            if record.value.second.is_some() {
                self.want_in(&mut transaction, pack, &record.value, true);
            }
            self.commit(transaction).await?;
        }
        Ok(())
    }
}
