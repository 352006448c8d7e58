//! Rewrites a damaged pack from every chunk that can still be found (`models/compaction.pml`).
//!
//! Chunks come from the pack's own objects, from its objects in the trash or among the strays, and
//! from the caller. They are copied to a new object. Pointing the record back at an old one would
//! be cheaper, but a DELETE of that object may already be on its way.
//!
//! Invariant (reachable): the record moves only to an object that holds every chunk which the old
//! objects may still hold. A chunk is left out only if each of them was read at its full length,
//! and every attempt showed that chunk to be damaged.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::TryStreamExt;
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Pack, PackBuilder, Table};
use tessera_objects::{CellState, ObjectKey};
use tessera_runtime::{background, fault};

use crate::read::whole::{ATTEMPTS, sound_chunk};
use crate::{Intent, PackRecord, Published, Result, Store};

/// The chunks of one pack that have been found so far, each checked against its hash.
#[derive(Default)]
pub(crate) struct Found {
    /// Any sound table of the pack. They all agree on its chunks' hashes and lengths.
    table: Option<Table>,
    plain: BTreeMap<u32, Bytes>,
}

impl Found {
    /// Takes those of the `wanted` chunks that an object has. `layout` is that object's table, for
    /// the case that it can no longer be read from the object itself. Returns whether either could.
    fn take_from(
        &mut self,
        pack: Hash,
        object: &Bytes,
        layout: Option<Table>,
        wanted: &ChunkSet,
    ) -> bool {
        let Some(table) = Table::of_pack(pack, object).or(layout) else { return false };
        for (number, entry) in (0..).zip(table.entries()) {
            if wanted.contains(number) && !self.plain.contains_key(&number) {
                self.plain.extend(sound_chunk(entry, object).map(|plain| (number, plain)));
            }
        }
        self.table.get_or_insert(table);
        true
    }

    /// Takes a run of chunks whose plain bytes lie end to end in `bytes`.
    pub(crate) fn take_run(&mut self, first: u32, mut bytes: Bytes) {
        let entries = self.table.iter().flat_map(Table::entries);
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

    fn has_all(&self, wanted: &ChunkSet) -> bool {
        let count = self.table.as_ref().map(|table| table.entries().len() as u32);
        count.is_some_and(|count| {
            self.chunks().contains_all(&wanted.intersection(&ChunkSet::all(count)))
        })
    }

    fn into_pack(mut self) -> Option<Pack> {
        let mut builder = PackBuilder::new();
        for (number, entry) in (0..).zip(self.table?.entries()) {
            match self.plain.remove(&number) {
                Some(plain) => builder.push(entry.hash, &plain),
                None => builder.push_absent(entry.hash, entry.plain_bytes),
            };
        }
        Some(builder.finish())
    }
}

impl Store {
    /// Puts back what the trash and the strays hold of a pack: the chunks that its record promises,
    /// and those that are `needed` although it lacks them or there is no record. Returns whether
    /// any chunk came back.
    pub async fn recover(&self, pack: &Hash, needed: &ChunkSet) -> Result<bool> {
        if self.other_objects(pack).await.is_empty() {
            return Ok(false);
        }
        self.repair(pack, needed, |found| async { Ok(found) }).await
    }

    /// The same, after `supply` has added the chunks that the caller has.
    pub(crate) async fn repair<F: Future<Output = Result<Found>>>(
        &self,
        pack: &Hash,
        needed: &ChunkSet,
        supply: impl FnOnce(Found) -> F,
    ) -> Result<bool> {
        let seen = self.metadata().get(&PackRecord::key(self.metadata(), pack)).await?;
        let promised = seen.as_ref().map(|seen| seen.value.present.clone()).unwrap_or_default();
        let wanted = promised.union(needed);

        let (layout, record) = (self.objects().layout(), seen.as_ref().map(|seen| &seen.value));
        let (mut found, mut was_read_whole, mut readable) = (Found::default(), true, None);
        for object in record.iter().flat_map(|record| record.copies()) {
            let mut length = None;
            if !layout.of(object.cell).is_gone() {
                (found, length) = self.gather(found, pack, object, &wanted).await?;
            }
            was_read_whole &= length == record.map(|record| record.object_bytes);
            readable.get_or_insert_with(|| found.chunks());
        }
        for object in self.other_objects(pack).await {
            (found, _) = self.gather(found, pack, &object, &wanted).await?;
        }
        let found = supply(found).await?;

        let lost = promised.difference(&found.chunks());
        // The damage may be in the table alone, and then rewriting the same chunks ends it.
        let ends_damage = lost.is_empty() && seen.as_ref().is_some_and(|seen| seen.value.damaged);
        // A damaged object cannot be copied as it is, so this is how its pack leaves a cell.
        let must_move = record.is_some_and(|record| {
            record.copies().any(|copy| layout.of(copy.cell).state != CellState::Active)
        });
        let gains_chunks = !readable.unwrap_or_default().contains_all(&found.chunks());
        let gains_nothing = !(gains_chunks || ends_damage || must_move);
        let may_drop_sound_chunks = !lost.is_empty() && !was_read_whole;
        if gains_nothing || (may_drop_sound_chunks && !fault::planted("BUG_UNREAD_IS_LOST")) {
            return Ok(false);
        }
        let Some(rebuilt) = background(move || found.into_pack()).await else { return Ok(false) };
        let mut staged = self.stage(&rebuilt).await?;
        // Chunks that are still lost stay on the record, for another file's upload to supply.
        staged.lost = lost;
        let _the_old_copies_wait_in_the_trash =
            self.match_copies(&mut staged, &rebuilt, record).await;
        let is_published = self.publish(&staged, seen.as_ref()).await? == Published::Yes;
        match is_published {
            true => tracing::info!(%pack, "a damaged pack was rewritten"),
            false => self.discard(staged).await,
        }
        Ok(is_published)
    }

    /// Adds an object's chunks to `found`. Also returns its length, if every attempt gave the same
    /// one and a table to find the chunks by.
    async fn gather(
        &self,
        mut found: Found,
        pack: &Hash,
        object: &ObjectKey,
        wanted: &ChunkSet,
    ) -> Result<(Found, Option<u64>)> {
        let layout = self.remembered_table(pack, object);
        let mut lengths = Vec::new();
        while lengths.len() < ATTEMPTS && !found.has_all(wanted) {
            let Some(bytes) = self.fetch_object(object).await? else {
                lengths.push(None);
                continue;
            };
            let (pack, layout, wanted, length) =
                (*pack, layout.clone(), wanted.clone(), bytes.len());
            let has_table;
            (has_table, found) =
                background(move || (found.take_from(pack, &bytes, layout, &wanted), found)).await;
            lengths.push(has_table.then_some(length as u64));
        }
        found.table = found.table.or(layout);
        lengths.dedup();
        Ok((found, if let [length] = lengths[..] { length } else { None }))
    }

    /// The objects of a pack that its record does not name. A cell that cannot be listed is left
    /// out, which can only make a repair find less.
    async fn other_objects(&self, pack: &Hash) -> Vec<ObjectKey> {
        let prefix = Intent::prefix_of(pack);
        let list = |cell| self.objects().list(cell, &prefix).try_collect::<Vec<_>>();
        let cells = self.objects().cells().filter(|it| !self.objects().layout().of(*it).is_gone());
        let listings = futures::future::join_all(cells.map(list)).await;
        let record = self.metadata().get(&PackRecord::key(self.metadata(), pack)).await;
        let named = record.ok().flatten().map(|record| record.value);
        let objects = listings.into_iter().flatten().flatten().map(|(object, _)| object);
        objects.filter(|object| named.as_ref().is_none_or(|it| !it.names(object))).collect()
    }
}
