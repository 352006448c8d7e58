//! Empties the trash, and keeps one failing cell from stopping the work in the others.
//!
//! What is read here only chooses candidates. `Store::delete` decides whether each may go.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use futures::future::try_join_all;
use tessera_formats::ChunkSet;
use tessera_metadata::{Key, Partition};
use tessera_objects::Cell;
use tessera_runtime::fault;
use tessera_store::{Garbage, PackRecord, Reason, Trashed};

use crate::marks::Marks;
use crate::run::Run;
use crate::steps::{REQUEST_BYTES, each, patiently};
use crate::{Error, Result};

/// How many objects are handed to `Store::delete` at a time.
pub(crate) const BATCH_OBJECTS: usize = 256;

const CELLS_AT_ONCE: usize = 4;

#[tessera_runtime::boxed]
impl Run<'_> {
    /// Deletes what has had its grace, unless `marks` show that a file may still need it.
    pub(crate) async fn empty_trash(&self, partition: Partition, marks: &Marks) -> Result<()> {
        let entries = self.metadata().scan_all(Key::<Trashed>::new(partition));
        let entries: Vec<_> = entries.map_ok(|(_, entry)| entry.value).try_collect().await?;
        self.effort.add_requests(entries.len() as u64, 0);
        let mut left_bytes: u64 = entries.iter().map(|entry| entry.bytes).sum();
        let due = entries.into_iter().filter(|entry| entry.since.age() >= self.options.grace);
        let due = self.deletable_now(due.collect()).await?;
        if !due.is_empty() {
            let marked = marks.load(self.store.objects(), partition).await?;
            let due = due.into_iter().map(|entry| (marked.of(&entry.pack), entry)).collect();
            left_bytes = left_bytes.saturating_sub(self.delete_trashed(due).await?);
        }
        self.report.lock().trash_bytes += left_bytes;
        Ok(())
    }

    /// Leaves out what exceeds the cap, and the entries whose packs now lie in a cell that has failed.
    /// None of those could be deleted, and finding that out would cost a long wait for each.
    async fn deletable_now(&self, entries: Vec<Trashed>) -> Result<Vec<Trashed>> {
        let key = |entry: &Trashed| PackRecord::key(self.metadata(), &entry.pack);
        let records =
            self.metadata().get_many(&entries.iter().map(key).collect::<Vec<_>>()).await?;
        let has_failed = |cell| self.failed_cells.lock().contains_key(&cell);
        let deletable = entries.into_iter().zip(records).filter(|(entry, record)| {
            let record = record.as_ref().map(|it| &it.value);
            // The cap has already counted an object that went because its chunks were swept.
            let is_counted = match entry.reason {
                Reason::Swept => true,
                Reason::Replaced => record.is_some_and(|it| it.object_bytes < entry.bytes),
                Reason::Stray => false,
            };
            record.is_none_or(|it| !it.copies().any(|copy| has_failed(copy.cell)))
                && (is_counted || self.may_delete(entry.bytes))
        });
        Ok(deletable.map(|(entry, _)| entry).collect())
    }

    /// Deletes objects from the trash, given the chunks of each one's pack that are in use.
    /// Returns how many bytes went.
    pub(crate) async fn delete_trashed(&self, entries: Vec<(ChunkSet, Trashed)>) -> Result<u64> {
        let mut by_cell = BTreeMap::<_, Vec<_>>::new();
        for (needed, entry) in entries {
            by_cell.entry(entry.object.cell).or_default().push((needed, entry));
        }
        let delete = |(cell, entries): (Cell, Vec<_>)| async move {
            let mut bytes = 0;
            for batch in entries.chunks(BATCH_OBJECTS) {
                let deleted = self.in_cell(cell, || self.delete_batch(batch)).await?;
                let deleted = deleted.unwrap_or_default();
                self.count_deleted(cell, deleted);
                bytes += deleted;
            }
            Ok::<_, Error>(bytes)
        };
        Ok(try_join_all(by_cell.into_iter().map(delete)).await?.iter().sum())
    }

    async fn delete_batch(&self, batch: &[(ChunkSet, Trashed)]) -> Result<u64> {
        if self.options.dry_run {
            return Ok(batch.iter().map(|(_, entry)| entry.bytes).sum());
        }
        for (_, entry) in batch {
            // The object that took its place is read first, and is about as long.
            let is_read = entry.reason != Reason::Swept;
            self.throttle.admit(REQUEST_BYTES + if is_read { entry.bytes } else { 0 }).await;
        }
        let garbage = |(needed, entry): (ChunkSet, Trashed)| {
            let needed =
                if fault::planted("BUG_TRASH_IGNORES_MARKS") { ChunkSet::new() } else { needed };
            Garbage::Trashed { entry, grace: self.options.grace, needed }
        };
        let batch = || batch.iter().cloned().map(garbage).collect();
        let delete = || self.store.delete_in_turn(batch(), || self.wait_while_paused());
        let deleted = self.restarting_after_pauses(delete).await?;
        Ok(deleted.iter().map(|entry| entry.bytes).sum())
    }

    /// A cell of a pack in which this run still works, if there is one.
    pub(crate) fn cell_to_read(&self, record: &PackRecord) -> Cell {
        let failed = self.failed_cells.lock();
        record.copies().find(|it| !failed.contains_key(&it.cell)).unwrap_or(&record.object).cell
    }

    /// Skips the cells that are known to be lost, without waiting for each to fail.
    pub(crate) fn skip_lost_cells(&self) {
        let objects = self.store.objects();
        for cell in objects.cells().filter(|cell| objects.layout().of(*cell).is_gone()) {
            let cause = tessera_objects::Error::Unavailable { cause: "it is lost".into() };
            self.failed_cells.lock().insert(cell, cause);
        }
    }

    /// Does a step, which must be safe to repeat, in one cell. If the cell keeps failing, this and
    /// all later steps in it are skipped and give `None`. A failure of anything else stops the run.
    pub(crate) async fn in_cell<T, F>(&self, cell: Cell, step: impl Fn() -> F) -> Result<Option<T>>
    where
        F: Future<Output = Result<T>>,
    {
        if self.failed_cells.lock().contains_key(&cell) {
            return Ok(None);
        }
        match patiently(self.settings, step).await {
            Ok(outcome) => Ok(Some(outcome)),
            Err(error) => {
                let Some(cause) = error.as_failure_of_cell() else { return Err(error) };
                tracing::warn!(cell = cell.0, %cause, "this collection goes on without a cell");
                self.failed_cells.lock().entry(cell).or_insert_with(|| cause.clone());
                Ok(None)
            }
        }
    }

    /// The same in every cell.
    pub(crate) async fn each_cell<F>(&self, step: impl Fn(Cell) -> F) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        let step = &step;
        let in_one = |cell| async move { self.in_cell(cell, move || step(cell)).await.map(drop) };
        each(self.store.objects().cells().collect(), CELLS_AT_ONCE, in_one).await
    }

    /// Reports the cells that were skipped. It is an error only if the settings say that one of
    /// them can be written to, since an operator who has left a cell out knows that it fails.
    pub(crate) fn report_failed_cells(&self) -> Result<()> {
        let failed = std::mem::take(&mut *self.failed_cells.lock());
        self.report.lock().skipped_cells = failed.keys().map(|cell| cell.0).collect();
        match failed.into_iter().find(|(cell, _)| self.store.objects().is_writable(*cell)) {
            Some((cell, cause)) => Err(Error::CellSkipped { cell: cell.0, cause }),
            None => Ok(()),
        }
    }
}
