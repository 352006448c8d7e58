//! Objects that no record names: left by a crash, a lost race or a PUT that landed late.
//!
//! Invariant (reachable): a stray is only put in the trash. It may be the last copy of a pack whose
//! record is missing or out of date, and there `tessera check` can find it again.

use std::time::Duration;

use futures::stream::{BoxStream, TryChunksError};
use futures::{StreamExt, TryStreamExt, future};
use tessera_chunking::Hash;
use tessera_metadata::{Key, MAX_OPERATIONS, Partition};
use tessera_objects::{Cell, ObjectKey};
use tessera_store::{Intent, PackRecord, Trashed};
use tokio::time::Instant;

use crate::Result;
use crate::partitions::RECORDS_AT_ONCE;
use crate::resume::Step;
use crate::run::Run;
use crate::steps::each;

/// Each pack lies in the one that its first byte names.
const FOLDERS: usize = 256;

/// An intent covers one PUT, and cancelling it only makes a live writer send that again.
const LONGEST_PUT: Duration = Duration::from_secs(600);

#[tessera_runtime::boxed]
impl Run<'_> {
    /// Turns the objects of writers who have gone quiet into strays.
    pub(crate) async fn cancel_old_intents(&self, partition: Partition) -> Result<()> {
        let intents = self.metadata().scan_all(Key::<Intent>::new(partition));
        let cancelled =
            intents.try_for_each_concurrent(RECORDS_AT_ONCE, |(key, intent)| async move {
                if self.is_idle(intent.value.since, LONGEST_PUT) && !self.options.dry_run {
                    self.metadata().delete(&key).await?;
                }
                Ok(())
            });
        Ok(cancelled.await?)
    }

    /// Lists each cell whole. If that takes long and others can help, it begins again a folder at a time.
    pub(crate) async fn trash_all_strays(&self) -> Result<()> {
        self.tracker.begin(Step::TrashStrays.phase());
        self.tracker.count("objects", 0, None);
        // To begin again costs much, so the listing gets the longest time alone.
        let until = Instant::now() + self.settings.mark_alone_for;
        let until = self.may_share().then_some(until);
        for cell in self.store.objects().cells() {
            if self.in_cell(cell, || self.trash_strays(cell, until)).await? == Some(false) {
                return self.trash_strays_by_folder().await;
            }
        }
        Ok(())
    }

    /// The folders are dealt out evenly over the partitions, so that this is a step like the others.
    /// A cell with volumes is listed by those, since each has objects of every folder.
    pub(crate) async fn trash_strays_by_folder(&self) -> Result<()> {
        let count = self.metadata().partitions().len();
        self.step(Step::TrashStrays, |partition| async move {
            let objects = self.store.objects();
            let (with_volumes, others): (Vec<_>, _) =
                objects.cells().partition(|&cell| objects.has_volumes(cell));
            for folder in (0..FOLDERS).filter(|it| it * count / FOLDERS == usize::from(partition.0))
            {
                for &cell in &others {
                    let list = || objects.list(cell, &format!("{folder:02x}/"));
                    self.in_cell(cell, || self.trash_strays_in(list())).await?;
                }
            }
            for cell in with_volumes {
                let list = || objects.list_volumes(cell, partition.0);
                self.in_cell(cell, || self.trash_strays_in(list())).await?;
            }
            Ok(())
        })
        .await
    }

    /// Returns false if it stopped because its time was up.
    ///
    /// A resumed run passes over as many objects as it had looked at. If the listing has shifted,
    /// a few strays are left for the next run.
    async fn trash_strays(&self, cell: Cell, until: Option<Instant>) -> Result<bool> {
        let (mut done, mut listed) =
            (self.progress.lock().listed.get(&cell).map_or(0, |it| *it), 0);
        if done == usize::MAX {
            return Ok(true);
        }
        let is_done = move |_: &_| {
            listed += 1;
            future::ready(Ok(listed <= done))
        };
        let objects = self.store.objects().list(cell, "").try_skip_while(is_done);
        let mut pages = objects.try_chunks(MAX_OPERATIONS).boxed();
        while let Some(page) = pages.try_next().await.map_err(|TryChunksError(_, error)| error)? {
            if until.is_some_and(|until| until <= Instant::now()) {
                return Ok(false);
            }
            done += page.len();
            self.tracker.advance(page.len());
            self.trash_strays_among(page).await?;
            self.save_if_due(|progress| _ = progress.listed.insert(cell, done)).await;
        }
        self.progress.lock().listed.insert(cell, usize::MAX);
        Ok(true)
    }

    async fn trash_strays_in(
        &self,
        listing: BoxStream<'static, tessera_objects::Result<(ObjectKey, u64)>>,
    ) -> Result<()> {
        let mut pages = listing.try_chunks(MAX_OPERATIONS).boxed();
        while let Some(page) = pages.try_next().await.map_err(|TryChunksError(_, error)| error)? {
            self.trash_strays_among(page).await?;
        }
        Ok(())
    }

    async fn trash_strays_among(&self, page: Vec<(ObjectKey, u64)>) -> Result<()> {
        self.effort.add_records(page.len() as u64);
        // An object whose name we did not make is not ours to delete.
        let ours = |(object, bytes)| Some((Intent::pack_of(&object)?, object, bytes));
        let page: Vec<_> = page.into_iter().filter_map(ours).collect();
        let key = |(pack, ..): &(Hash, _, _)| PackRecord::key(self.metadata(), pack);
        let records = self.metadata().get_many(&page.iter().map(key).collect::<Vec<_>>()).await?;
        let mut unnamed = Vec::new();
        for ((pack, object, bytes), record) in page.into_iter().zip(records) {
            if record.is_none_or(|record| !record.value.seems_to_name(&object)) {
                unnamed.push((pack, object, bytes));
            }
        }
        let trash = |(pack, object, bytes)| self.trash_stray(pack, object, bytes);
        each(unnamed, RECORDS_AT_ONCE, trash).await
    }

    async fn trash_stray(&self, pack: Hash, object: ObjectKey, bytes: u64) -> Result<()> {
        let intent = self.metadata().get(&Intent::key(self.metadata(), &pack, &object)).await?;
        let is_awaited =
            intent.is_some_and(|intent| !self.is_idle(intent.value.since, LONGEST_PUT));
        if is_awaited {
            return Ok(());
        }
        let entry = Trashed::stray(pack, object, bytes);
        if !self.options.dry_run {
            let is_new = self.store.trash_stray(&entry).await?;
            self.report.lock().strays += u64::from(is_new);
        } else if self.metadata().get(&entry.key(self.metadata())).await?.is_none() {
            let is_deleted = self.options.grace.is_zero() && self.may_delete(bytes);
            self.report.lock().strays += 1;
            match is_deleted {
                true => self.count_deleted(entry.object.cell, bytes),
                false => self.report.lock().trash_bytes += bytes,
            }
        }
        Ok(())
    }
}
