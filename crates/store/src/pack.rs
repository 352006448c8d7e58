//! The pack record: the one place that says whether a pack's chunks exist, and where.

use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Table};
use tessera_metadata::{Key, Metadata, Record, Transaction};
use tessera_objects::{Layout, ObjectKey};
use tessera_runtime::{Timestamp, fault};

use crate::{Result, Store};

/// Where a pack is. Every change to it is conditional on its version, and edits what was read, so that
/// no writer drops a field that it knows nothing of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackRecord {
    /// The first of the [copies](Self::copies) of the pack's table and present chunks.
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
    second: Option<ObjectKey>,
    /// Zero if an earlier release wrote the record last. Use [`Self::chunk_count`].
    chunk_count: u32,
}

impl Record for PackRecord {
    // A pack is recorded before any root relies on it.
    const TABLE: &'static str =
        tessera_metadata::table!("pack", ByFirstBytes(32), copied_last = 10);
    const REPEATABLE: bool = true;
}

impl PackRecord {
    /// The first record of a pack, whose one sound object starts with `table`.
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
            chunk_count: table.entries().len() as u32,
        }
    }

    /// Moves the pack to the objects that `written` describes. Nothing is condemned in those.
    pub fn move_to(&mut self, written: &Self) {
        self.set_copies(written.copies().cloned());
        (self.object_bytes, self.table_bytes) = (written.object_bytes, written.table_bytes);
        (self.plain_bytes, self.chunk_count) = (written.plain_bytes, written.chunk_count);
        (self.present, self.damaged) = (written.present.clone(), written.damaged);
        (self.condemned, self.condemned_at) = Default::default();
    }

    /// Replaces the list of copies with one or two objects that have the same bytes.
    pub fn set_copies(&mut self, copies: impl IntoIterator<Item = ObjectKey>) {
        let mut copies = copies.into_iter();
        self.object = copies.next().expect("a pack has a copy");
        self.second = copies.next();
        assert!(copies.next().is_none(), "a record holds two copies at most");
    }

    /// Puts the next copy first, if there is another.
    pub(crate) fn rotate_copies(&mut self) {
        if let Some(second) = &mut self.second {
            std::mem::swap(&mut self.object, second);
        }
    }

    /// Whether it has more than one copy.
    pub fn has_spare_copy(&self) -> bool {
        self.second.is_some()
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

    /// How many chunks the pack has ever had, swept or not.
    pub fn chunk_count(&self) -> u32 {
        match self.chunk_count {
            0 => Table::chunks_in_version_one(self.table_bytes),
            count => count,
        }
    }

    /// All of those.
    pub fn all_chunks(&self) -> ChunkSet {
        ChunkSet::all(self.chunk_count())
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
        let is_better =
            |other: &ObjectKey| self.objects().is_better(other.cell, record.object.cell);
        if record.copies().skip(1).any(is_better) {
            record.rotate_copies();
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
            if record.value.has_spare_copy() {
                self.want_in(&mut transaction, pack, &record.value, true);
            }
            self.commit(transaction).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tessera_formats::PackBuilder;
    use tessera_objects::Cell;

    use super::*;

    #[test]
    fn a_record_of_an_earlier_release_knows_its_chunks_by_its_table() {
        let mut pack = PackBuilder::new();
        pack.push(Hash::of_chunk(b"a"), b"a");
        pack.push_absent(Hash::of_chunk(b"b"), 1);
        let object = ObjectKey { cell: Cell(0), name: String::new() };
        let record = PackRecord::new(object, &pack.finish().table);
        assert_eq!(record.all_chunks(), ChunkSet::all(2));
        assert_eq!(PackRecord { chunk_count: 0, ..record }.all_chunks(), ChunkSet::all(2));
    }
}
