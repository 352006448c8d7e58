//! Gives a pack the copies that the layout asks for, one step at a time (`models/copies.pml`).
//!
//! Invariant (reachable): a step that takes a copy off the record leaves one on it whose every chunk
//! was read during that step. The copy that it takes off goes to the trash.
//!
//! A step needs no pin. It is conditional on the record's objects, and leaves what is condemned as it is.

use bytes::Bytes;
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Pack, Table};
use tessera_metadata::Versioned;
use tessera_objects::{Layout, ObjectKey};
use tessera_runtime::fault;

use crate::read::PackReader;
use crate::repair::{Repaired, Search, Unread};
use crate::{PackRecord, Published, Result, Staged, Store, Wanted};

/// Two steps can replace both copies. The rest are for races that were lost.
const MOST_STEPS: usize = 8;

/// A copy is read back in parts, so it must have several.
const PART_BYTES: usize = 1 << 20;

/// What became of a pack.
#[derive(Debug, Default)]
pub struct Mended {
    /// Its record at the end, if it has one. It may still be damaged, and then misplaced too.
    pub record: Option<PackRecord>,
    /// How much was written.
    pub copied_bytes: u64,
}

/// What one step found by reading.
struct Findings {
    /// The bytes of a sound copy, and that copy.
    source: Option<(Pack, ObjectKey)>,
    /// The copies that were not found damaged.
    unblamed: Vec<ObjectKey>,
}

#[tessera_runtime::boxed]
impl Store {
    /// Adds, replaces or drops copies of a pack until it has those that the layout asks for. If it is
    /// damaged, or was reported as suspect, each copy is read first.
    pub async fn mend(&self, pack: &Hash) -> Result<Mended> {
        let metadata = self.metadata();
        let keys = (&PackRecord::key(metadata, pack), &Wanted::key(metadata, pack));
        let (mut copied_bytes, mut has_read_all) = (0, false);
        for _ in 0..MOST_STEPS {
            let (seen, wanted) = metadata.get_together(keys).await?;
            let layout = self.objects().layout();
            let is_reported = wanted.as_ref().is_some_and(|wanted| wanted.value.is_suspect);
            if let Some(seen) = &seen {
                let reads_all = (is_reported || seen.value.damaged) && !has_read_all;
                if reads_all || seen.value.is_misplaced(&layout) {
                    let findings = self.read_for_mending(pack, &seen.value, reads_all).await?;
                    match self.step(pack, seen, findings, &layout).await? {
                        Step::Wrote(bytes) => {
                            (copied_bytes, has_read_all) =
                                (copied_bytes + bytes, has_read_all || reads_all);
                            continue;
                        }
                        Step::Again => continue,
                        Step::Hopeless => {}
                    }
                }
            }
            if let Some(wanted) = wanted {
                let _a_later_report_stays = metadata.delete_if(keys.1, wanted.version).await?;
            }
            return Ok(Mended { record: seen.map(|seen| seen.value), copied_bytes });
        }
        let cause = format!("the record of pack {pack} keeps changing");
        Err(tessera_metadata::Error::Unavailable { cause }.into())
    }

    /// Reads copies until one is sound, or all of them. It prefers one that will stay on the record.
    async fn read_for_mending(
        &self,
        pack: &Hash,
        record: &PackRecord,
        reads_all: bool,
    ) -> Result<Findings> {
        let layout = self.objects().layout();
        let mut copies = Vec::from_iter(self.better_first(record.clone()).copies().cloned());
        if layout.copies == 1 {
            copies.sort_by_key(|copy| !layout.of(copy.cell).keeps_packs());
        }
        let (mut source, mut unblamed, mut failure) = (None, Vec::new(), None);
        for copy in copies {
            if !layout.of(copy.cell).is_gone() && (reads_all || source.is_none()) {
                let (pack, length) = (*pack, record.object_bytes);
                let parse = |table, object| sound_object(pack, length, table, object);
                match self.parse_object(pack, &copy, parse).await {
                    Ok(Some(sound)) => _ = source.get_or_insert((sound, copy.clone())),
                    Ok(None) => {
                        // If its bucket has been emptied, this keeps the new copy out of it.
                        self.objects().recheck_cell(copy.cell).await.ok();
                        continue;
                    }
                    Err(error) => failure = Some(error),
                }
            }
            unblamed.push(copy);
        }
        match failure {
            Some(error) if source.is_none() || reads_all => Err(error),
            _ => Ok(Findings { source, unblamed }),
        }
    }

    /// Makes at most one new copy.
    async fn step(
        &self,
        pack: &Hash,
        seen: &Versioned<PackRecord>,
        Findings { source, unblamed }: Findings,
        layout: &Layout,
    ) -> Result<Step> {
        let record = &seen.value;
        let Some((bytes, original)) = source else { return self.salvage(pack, record).await };
        let mut kept = unblamed;
        // A draining cell's copy is better than none, and the one that was read is the surest.
        kept.sort_by_key(|copy| (!layout.of(copy.cell).keeps_packs(), *copy != original));
        kept.retain(|copy| !layout.of(copy.cell).is_gone());
        let staying = kept.iter().take_while(|copy| layout.of(copy.cell).keeps_packs()).count();
        let is_enough = staying >= layout.copies && kept[..layout.copies].contains(&original);
        kept.truncate(layout.copies - usize::from(!is_enough));

        let mut staged = None;
        if !is_enough {
            let taken = kept.first().map(|copy| copy.cell);
            let copy = staged.insert(self.stage_copy(&bytes, &original, taken).await?);
            kept.push(copy.record.object.clone());
        }
        fault::gate("mend-before-swap").await;
        let damaged = !bytes.table.present().contains_all(&record.present);
        let is_done =
            self.swap_copies(pack, seen.clone(), (kept, damaged), staged.as_ref()).await?;
        let written = staged.as_ref().map_or(0, |staged| staged.record.object_bytes);
        if let Some(staged) = staged.filter(|_| !is_done) {
            self.discard(staged).await;
        }
        Ok(if is_done { Step::Wrote(written) } else { Step::Again })
    }

    /// Puts `copies` on the record, unless it has come to name other objects than it did when `seen`.
    async fn swap_copies(
        &self,
        pack: &Hash,
        mut seen: Versioned<PackRecord>,
        (copies, damaged): (Vec<ObjectKey>, bool),
        staged: Option<&Staged>,
    ) -> Result<bool> {
        if seen.value.damaged == damaged
            && copies.len() == seen.value.copies().count()
            && staged.is_none()
        {
            return Ok(true);
        }
        loop {
            let mut new = seen.value.clone();
            new.set_copies(copies.clone());
            new.damaged = damaged;
            let transaction = self.replacement(*pack, Some(&seen), &new);
            let outcome = match staged {
                Some(staged) => self.commit_staged(transaction, staged).await?,
                None if self.commit(transaction).await?.is_some() => Published::Yes,
                None => Published::RecordChanged,
            };
            if outcome != Published::RecordChanged {
                return Ok(outcome == Published::Yes);
            }
            // Chunks may only have been condemned or rescued.
            let has_same_objects = |now: &Versioned<PackRecord>| {
                now.value.copies().eq(seen.value.copies())
                    || fault::planted("BUG_SECOND_UNCONDITIONAL")
            };
            let key = PackRecord::key(self.metadata(), pack);
            match self.metadata().get(&key).await?.filter(has_same_objects) {
                Some(now) => seen = now,
                None => return Ok(false),
            }
        }
    }

    /// No copy is whole, so this takes each chunk from whichever object has it.
    async fn salvage(&self, pack: &Hash, record: &PackRecord) -> Result<Step> {
        if !record.damaged {
            self.report_damage(pack, record).await?;
            return Ok(Step::Again);
        }
        fault::gate("mend-before-repair").await;
        let none = ChunkSet::new();
        let repair =
            self.repair(pack, &none, (Unread::Stays, Search::Quick), |found| async { Ok(found) });
        Ok(match repair.await? {
            Repaired::Yes => Step::Wrote(record.object_bytes),
            Repaired::NotYet => Step::Again,
            Repaired::No => Step::Hopeless,
        })
    }
}

enum Step {
    Wrote(u64),
    /// The record has changed.
    Again,
    /// Nothing more can be done until an upload heals the pack, or its cell returns.
    Hopeless,
}

/// An object as a pack that can be stored again, if it has its length and each chunk has its hash.
async fn sound_object(hash: Hash, length: u64, table: Table, object: Bytes) -> Option<Pack> {
    if object.len() as u64 != length {
        return None;
    }
    let present = table.present();
    let is_sound =
        PackReader::of_object(&table, &object, &present).sound_numbers().await == present;
    let starts = (0..object.len()).step_by(PART_BYTES);
    let parts = starts.map(|start| object.slice(start..object.len().min(start + PART_BYTES)));
    (is_sound || fault::planted("BUG_SOURCE_UNVERIFIED")).then(|| Pack {
        hash,
        table_bytes: table.table_bytes(),
        table,
        parts: parts.collect(),
    })
}
