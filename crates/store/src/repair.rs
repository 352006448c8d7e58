//! Rewrites a damaged pack from every chunk that can still be found (`models/compaction.pml`).
//!
//! Chunks come from the pack's own objects, from its objects in the trash or among the strays, and
//! from the caller. They are copied to a new object. Pointing the record back at an old one would
//! be cheaper, but a DELETE of that object may already be on its way.
//!
//! Invariant (reachable): the record moves only to an object that holds every chunk which the old
//! objects may still hold. A chunk is left out only if each of them was read at its full length,
//! and every attempt showed that chunk to be damaged, or if the operator has given a cell up.
//! A restore may also leave out what it could not read, as it would if the object were missing.

use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Table};
use tessera_objects::{CellState, ObjectKey};
use tessera_runtime::{background, fault};

use crate::found::Found;
use crate::read::PackReader;
use crate::read::whole::{ATTEMPTS, if_found};
use crate::{Error, Intent, PackRecord, Published, Result, Store, Trashed};

/// A request for a chunk that a bucket cannot read takes half a minute to fail.
const CHUNKS_AT_ONCE: usize = 128;

/// What came of a repair.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Repaired {
    Yes,
    /// No better object can be made.
    No,
    /// One was made, but could not be put on the record. Another repair may succeed.
    NotYet,
}

/// What a repair does about a copy that it cannot read at its full length.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Unread {
    /// It stays on the record, since it may hold more than it has given.
    Stays,
    /// It is asked for each missing chunk alone, and then goes to the trash.
    IsGivenUp,
}

/// Where a repair looks for a pack's other objects.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Search {
    /// In a cell with volumes it looks only in the trash, since a listing would ask every volume.
    Quick,
    /// It finds strays in such a cell too. It is for a check or a restore.
    Thorough,
}

#[tessera_runtime::boxed]
impl Store {
    /// Puts back what the trash and the strays hold of a pack: the chunks that its record promises,
    /// and those that are `needed` although it lacks them or there is no record. Returns whether
    /// any chunk came back.
    pub async fn recover(&self, pack: &Hash, needed: &ChunkSet) -> Result<bool> {
        let record = self.metadata().get(&PackRecord::key(self.metadata(), pack)).await?;
        let has_two_copies = record.is_some_and(|record| record.value.has_spare_copy());
        if !has_two_copies && self.other_objects(pack, Search::Thorough).await.is_empty() {
            return Ok(false);
        }
        let how = (Unread::Stays, Search::Thorough);
        let repair = self.repair(pack, needed, how, |found| async { Ok(found) });
        Ok(repair.await? == Repaired::Yes)
    }

    /// For a restore, once [`Self::recover`] has left a pack alone because its own object cannot be read
    /// whole. It is rewritten if all its objects together have `at_least` these chunks.
    pub async fn recover_past_damage(&self, pack: &Hash, at_least: &ChunkSet) -> Result<()> {
        if self.other_objects(pack, Search::Thorough).await.is_empty() {
            return Ok(());
        }
        match self.save_what_is_readable(pack, at_least).await {
            Err(Error::Damaged { .. }) => Ok(()),
            saved => saved,
        }
    }

    /// Moves all that can still be read of a damaged pack to a new object, before a cell that has
    /// a copy of it is given up. It is [`Error::Damaged`], and does nothing, unless that is `at_least` these.
    pub async fn save_what_is_readable(&self, pack: &Hash, at_least: &ChunkSet) -> Result<()> {
        let require = |found: Found| async move {
            let has_them = at_least.is_empty() || found.has_all(at_least);
            has_them.then_some(found).ok_or_else(|| Error::damaged(pack, "more of it is lost"))
        };
        let how = (Unread::IsGivenUp, Search::Thorough);
        match self.repair(pack, &ChunkSet::new(), how, require).await? {
            Repaired::Yes | Repaired::No => Ok(()),
            Repaired::NotYet => {
                let cause = format!("what is left of pack {pack} has not been saved yet");
                Err(tessera_metadata::Error::Unavailable { cause }.into())
            }
        }
    }

    /// Rewrites a pack from all its objects, after `supply` has added the chunks that the caller has.
    pub(crate) async fn repair<F: Future<Output = Result<Found>>>(
        &self,
        pack: &Hash,
        needed: &ChunkSet,
        (unread, search): (Unread, Search),
        supply: impl FnOnce(Found) -> F,
    ) -> Result<Repaired> {
        let seen = self.metadata().get(&PackRecord::key(self.metadata(), pack)).await?;
        let promised = seen.as_ref().map(|seen| seen.value.present.clone()).unwrap_or_default();
        let wanted = promised.union(needed);

        let (layout, record) = (self.objects().layout(), seen.as_ref().map(|seen| &seen.value));
        let (mut found, mut was_read_whole, mut readable) = (Found::default(), true, None);
        let object_bytes = record.map(|record| record.object_bytes).unwrap_or_default();
        let copies = Vec::from_iter(record.into_iter().flat_map(PackRecord::copies));
        for object in &copies {
            let (plan, mut length) = (layout.of(object.cell), None);
            if !plan.is_gone() {
                (found, length) = self.gather(found, pack, object, &wanted).await?;
            }
            // A lost cell may return with more. A retired one never will.
            was_read_whole &= length == Some(object_bytes) || plan.state == CellState::Retired;
            readable.get_or_insert_with(|| found.chunks());
        }
        for object in self.other_objects(pack, search).await {
            (found, _) = self.gather(found, pack, &object, &wanted).await?;
        }
        was_read_whole &= found.table_for(object_bytes).is_some();
        if let Some(record) = record.filter(|_| unread == Unread::IsGivenUp) {
            for object in copies {
                if !layout.of(object.cell).is_gone() {
                    self.gather_singly(&mut found, (pack, record), object, &wanted).await?;
                }
            }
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
        let may_drop_sound_chunks = !lost.is_empty() && !was_read_whole && unread == Unread::Stays;
        if gains_nothing || (may_drop_sound_chunks && !fault::planted("BUG_UNREAD_IS_LOST")) {
            return Ok(Repaired::No);
        }
        let Some(rebuilt) = background(move || found.into_pack()).await else {
            return Ok(Repaired::No);
        };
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
        Ok(if is_published { Repaired::Yes } else { Repaired::NotYet })
    }

    /// Adds an object's chunks to `found`. Also returns its length, if every attempt gave the same one.
    async fn gather(
        &self,
        mut found: Found,
        pack: &Hash,
        object: &ObjectKey,
        wanted: &ChunkSet,
    ) -> Result<(Found, Option<u64>)> {
        if let Some(table) = self.remembered_table(pack, object) {
            found.add_table(table, wanted).await;
        }
        let mut lengths = Vec::new();
        while lengths.len() < ATTEMPTS && !found.has_all(wanted) {
            let answer = match self.objects().get_whole(object).await {
                // The bucket has made its own attempts.
                Err(tessera_objects::Error::Unreadable { .. }) => return Ok((found, None)),
                answer => if_found(answer)?,
            };
            lengths.push(answer.as_ref().map(|bytes| bytes.len() as u64));
            if let Some(bytes) = answer {
                found.take_from(*pack, bytes, wanted).await;
            }
        }
        lengths.dedup();
        Ok((found, if let [length] = lengths[..] { length } else { None }))
    }

    /// Asks for each missing chunk by its range, as a reader would. A bucket that fails to send an
    /// object whole may still send those.
    pub(crate) async fn gather_singly(
        &self,
        found: &mut Found,
        (pack, record): (&Hash, &PackRecord),
        object: &ObjectKey,
        wanted: &ChunkSet,
    ) -> Result<()> {
        let front =
            if_found(self.objects().get_or_blame(object, 0..record.table_bytes.into()).await)?;
        if let Some(table) = front.and_then(|front| Table::of_pack(*pack, &front)) {
            found.add_table(table, wanted).await;
        }
        let Some(table) = &found.table_for(record.object_bytes).cloned() else { return Ok(()) };
        let reads = Vec::from_iter(found.missing(table, wanted).iter().map(|number| async move {
            let span = table.entries()[number as usize].stored.clone();
            let stored = if_found(self.objects().get_or_blame(object, span).await)?;
            Ok::<_, Error>(stored.map(|stored| PackReader::of_span(table, &[number], vec![stored])))
        }));
        let mut reads = stream::iter(reads).buffer_unordered(CHUNKS_AT_ONCE);
        while let Some(fetched) = reads.try_next().await? {
            if let Some(reader) = fetched {
                found.take(reader).await;
            }
        }
        Ok(())
    }

    /// The objects of a pack that its record does not name. A cell that cannot be listed is left
    /// out, which can only make a repair find less.
    async fn other_objects(&self, pack: &Hash, search: Search) -> Vec<ObjectKey> {
        let prefix = Intent::prefix_of(pack);
        let list = async |cell| {
            if search == Search::Thorough || !self.objects().has_volumes(cell) {
                let listing = self.objects().list(cell, &prefix).map_ok(|(object, _)| object);
                // A listing takes two holders of every volume, but an object can be read from one.
                match listing.try_collect::<Vec<_>>().await {
                    Err(_) if self.objects().has_volumes(cell) => {}
                    listing => return listing.ok(),
                }
            }
            let entries = self.metadata().scan_all(Trashed::prefix(self.metadata(), pack, cell));
            entries.map_ok(|(_, entry)| entry.value.object).try_collect().await.ok()
        };
        let cells = self.objects().cells().filter(|it| !self.objects().layout().of(*it).is_gone());
        let listings = futures::future::join_all(cells.map(list)).await;
        let record = self.metadata().get(&PackRecord::key(self.metadata(), pack)).await;
        let named = record.ok().flatten().map(|record| record.value);
        let objects = listings.into_iter().flatten().flatten();
        objects.filter(|object| named.as_ref().is_none_or(|it| !it.names(object))).collect()
    }
}
