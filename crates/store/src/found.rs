//! What a repair has found of one pack, in objects that may each be damaged.
//!
//! Invariant (reachable): every sound table is tried on every object that lacks one, whichever came
//! first. A wrong table does no harm, since a chunk is taken only if it has its hash.

use std::collections::BTreeMap;

use bytes::Bytes;
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Pack, PackBuilder, Table};
use tessera_runtime::background;

use crate::read::reader::{PackReader, table_of};

/// Enough for a table that has lost a disk's whole sector.
const MOST_SPLICES: usize = 4096;

/// The chunks of one pack that have been found so far, each checked against its hash.
#[derive(Default)]
pub(crate) struct Found {
    /// Sound tables of the pack. They agree on its chunks' hashes and lengths, but not on their places.
    tables: Vec<Table>,
    /// Objects whose own tables are damaged.
    tableless: Vec<Bytes>,
    plain: BTreeMap<u32, Bytes>,
}

#[tessera_runtime::boxed]
impl Found {
    /// Takes those of the `wanted` chunks that an object has.
    pub(crate) async fn take_from(&mut self, pack: Hash, object: Bytes, wanted: &ChunkSet) {
        if let Some(table) = table_of(pack, &object).await {
            self.take_by(&table, &object, wanted).await;
            self.add_table(table, wanted).await;
        } else if !self.tableless.contains(&object) {
            for table in self.tables.clone() {
                self.take_by(&table, &object, wanted).await;
            }
            let others = self.tableless.clone();
            self.tableless.push(object.clone());
            let splice = move || others.iter().find_map(|it| spliced_table(pack, it, &object));
            if let Some(table) = background(splice).await {
                self.add_table(table, wanted).await;
            }
        }
    }

    /// Takes the `wanted` chunks that a sound table finds in the objects that have none.
    pub(crate) async fn add_table(&mut self, table: Table, wanted: &ChunkSet) {
        if !self.tables.contains(&table) {
            for object in self.tableless.clone() {
                self.take_by(&table, &object, wanted).await;
            }
            self.tables.push(table);
        }
    }

    async fn take_by(&mut self, table: &Table, object: &Bytes, wanted: &ChunkSet) {
        let missing = self.missing(table, wanted);
        self.take(PackReader::of_object(table, object, &missing)).await;
    }

    /// Takes the sound chunks that a reader has.
    pub(crate) async fn take(&mut self, reader: PackReader) {
        self.plain.extend(reader.sound_chunks().await);
    }

    /// The `wanted` chunks that `table` has a place for, and that have not been found.
    pub(crate) fn missing(&self, table: &Table, wanted: &ChunkSet) -> ChunkSet {
        table.present().intersection(wanted).difference(&self.chunks())
    }

    /// The table of an object of this length, if it has been found.
    pub(crate) fn table_for(&self, object_bytes: u64) -> Option<&Table> {
        self.tables.iter().find(|table| table.object_bytes() == object_bytes)
    }

    /// Takes a run of chunks whose plain bytes lie end to end in `bytes`.
    pub(crate) fn take_run(&mut self, first: u32, mut bytes: Bytes) {
        let entries = self.tables.first().into_iter().flat_map(Table::entries);
        for (number, entry) in (0..).zip(entries).skip(first as usize) {
            let Some(plain) = bytes.get(..entry.plain_bytes as usize) else { break };
            if !self.plain.contains_key(&number) && Hash::of_chunk(plain) == entry.hash {
                self.plain.insert(number, bytes.slice_ref(plain));
            }
            bytes = bytes.slice(plain.len()..);
        }
    }

    /// The numbers of the chunks that have been found.
    pub(crate) fn chunks(&self) -> ChunkSet {
        self.plain.keys().copied().collect()
    }

    pub(crate) fn has_all(&self, wanted: &ChunkSet) -> bool {
        let count = self.tables.first().map(|table| table.entries().len() as u32);
        count.is_some_and(|count| {
            self.chunks().contains_all(&wanted.intersection(&ChunkSet::all(count)))
        })
    }

    pub(crate) fn into_pack(mut self) -> Option<Pack> {
        let mut builder = PackBuilder::new();
        for (number, entry) in (0..).zip(self.tables.first()?.entries()) {
            match self.plain.remove(&number) {
                Some(plain) => builder.push(entry.hash, &plain),
                None => builder.push_absent(entry.hash, entry.plain_bytes),
            };
        }
        Some(builder.finish())
    }
}

/// The table that begins like one object's and ends like the other's, if such a one is sound.
fn spliced_table(pack: Hash, one: &[u8], other: &[u8]) -> Option<Table> {
    let length = one.len().min(other.len()).min(Table::MAX_BYTES as usize);
    [(one, other), (other, one)].into_iter().find_map(|(start, end)| {
        let mut table = end[..length].to_vec();
        (0..length).filter(|&at| start[at] != end[at]).take(MOST_SPLICES).find_map(|at| {
            table[at] = start[at];
            Table::of_pack(pack, &table)
        })
    })
}
