//! One collection from start to end: its order of work, its allowances and its counts.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tessera_formats::ChunkSet;
use tessera_metadata::{Metadata, Partition};
use tessera_objects::{Cell, LOG_AGE};
use tessera_runtime::{ErrorKind, Reserve, Throttle, Timestamp, random};
use tessera_store::{PackRecord, Store};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::checkpoint_policy::ReadCount;
use crate::forecast::Spared;
use crate::partitions::{LEAST_WIDTH, RECORDS_IN_ALL};
use crate::resume::{Progress, Saving, Step};
use crate::running::Tracker;
use crate::steps::{estimate_size, patiently};
use crate::{Collector, DeletionCap, Error, Options, Report, Result, Settings};

/// Each holds a pack in memory twice.
const COMPACTIONS_AT_ONCE: usize = 4;

/// A pack with less than one part in this many dead is rewritten only out of a small allowance.
/// So a small store is left with no garbage, and a large one does not move 64 MiB to gain 64 KiB.
const WORTH_COMPACTING: usize = 10;
const UNPROFITABLE_BYTES: u64 = 4 << 30;

/// The default cap is one part in this many of the store, but never less than `LEAST_CAP_BYTES`.
const CAPPED_PART: u64 = 20;
const LEAST_CAP_BYTES: u64 = 256 << 30;

pub(crate) struct Run<'a> {
    pub(crate) collector: &'a Collector,
    pub(crate) store: &'a Store,
    pub(crate) settings: &'a Settings,
    pub(crate) options: &'a Options,
    pub(crate) throttle: &'a Throttle,
    pub(crate) id: RunId,
    pub(crate) report: Mutex<Report>,
    pub(crate) compactions: Semaphore,
    /// The cells in which this run has stopped working, and why.
    pub(crate) failed_cells: Mutex<BTreeMap<Cell, tessera_objects::Error>>,
    pub(crate) progress: Mutex<Progress>,
    pub(crate) saving: tokio::sync::Mutex<Saving>,
    pub(crate) effort: ReadCount,
    pub(crate) has_met_a_pause: AtomicBool,
    /// Whether no cell took the entry for the purges and deletions.
    pub(crate) has_unlogged_removals: AtomicBool,
    pub(crate) spared: Mutex<Spared>,
    pub(crate) allowances: AllowancesLeft,
    /// As much as a sweep may waste, for judging before the sweep what it will take.
    to_await: Allowance,
    /// The only partitions that its steps cover, if it is helping another run.
    pub(crate) stretch: Option<Range<u16>>,
    /// How many partitions it works on at once.
    pub(crate) width: usize,
    pub(crate) record_turns: Semaphore,
    pub(crate) tracker: Tracker,
}

/// Names a run's temporary records and objects, and dates them in case it never removes them.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub(crate) struct RunId {
    pub(crate) began: Timestamp,
    pub(crate) nonce: u64,
}

#[tessera_runtime::boxed]
impl Collector {
    /// One whole collection. It may be dropped at any point, and any number may run at once.
    pub async fn collect(&self, options: &Options, throttle: &Throttle) -> Result<Report> {
        let began = Instant::now();
        let mut run = Run::new(self, options, throttle);
        let outcome = Reserve::open_to(run.collect()).await;
        let mut report = run.report.into_inner();
        report.seconds = began.elapsed().as_secs_f64();
        report.freed_bytes =
            report.deleted_bytes.saturating_sub(report.rewritten_bytes + report.versioned_bytes);
        if !options.dry_run {
            self.metrics.count_run(&report, outcome.is_ok());
            Reserve::open_to(self.record_run(&report, outcome.as_ref().err())).await;
        }
        outcome.map(|()| report)
    }
}

#[tessera_runtime::boxed]
impl<'a> Run<'a> {
    pub(crate) fn new(
        collector: &'a Collector,
        options: &'a Options,
        throttle: &'a Throttle,
    ) -> Self {
        Self {
            collector,
            store: &collector.store,
            settings: &collector.settings,
            options,
            throttle,
            id: RunId { began: Timestamp::now(), nonce: random() },
            report: Mutex::new(Report { dry_run: options.dry_run, ..Report::default() }),
            compactions: Semaphore::new(COMPACTIONS_AT_ONCE),
            failed_cells: Mutex::default(),
            progress: Mutex::default(),
            saving: Saving::Off.into(),
            effort: ReadCount::new(collector.settings.unsaved_records),
            has_met_a_pause: AtomicBool::new(false),
            has_unlogged_removals: AtomicBool::new(false),
            spared: Mutex::default(),
            allowances: Allowances { to_delete: 0, to_waste: UNPROFITABLE_BYTES }.into(),
            to_await: Allowance(UNPROFITABLE_BYTES.into()),
            stretch: None,
            width: LEAST_WIDTH,
            record_turns: Semaphore::new(RECORDS_IN_ALL),
            tracker: Tracker::default(),
        }
    }

    async fn collect(&mut self) -> Result<()> {
        if !self.options.dry_run {
            self.tracker = Tracker::new(self.collector.local_runs.clone(), self.id.nonce);
        }
        self.tracker.begin("starting");
        patiently(self.settings, || self.prepare()).await?;
        self.choose_width().await?;
        if !self.options.dry_run {
            self.resume_or_discard().await?;
        }
        let outcome = self.take_steps().await;
        // A run that an outage stopped can be resumed, like one that was killed.
        let is_outage = outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::Retry);
        if !(is_outage && self.has_saved().await) {
            // Whatever cannot be removed now is removed as a leftover by a later run.
            self.discard_own_progress().await.ok();
            self.remove_own_marks().await.ok();
        }
        outcome.and_then(|()| self.report_failed_cells())
    }

    async fn take_steps(&self) -> Result<()> {
        self.clear_repositories().await?;
        self.end_uploads().await?;
        self.collect_objects().await?;
        if !self.options.dry_run {
            self.log_removals_if_left().await?;
            self.forget_missing_files().await?;
            self.step(Step::DropExpired, |partition| self.drop_expired_records(partition)).await?;
            self.tracker.begin("tidying the logs");
            patiently(self.settings, || self.remove_leftover_marks()).await?;
            self.each_cell(|cell| self.tidy_logs(cell)).await?;
            self.check_suspects().await?;
        }
        Ok(())
    }

    async fn tidy_logs(&self, cell: Cell) -> Result<()> {
        let Some(place) = self.store.objects().places().beside(cell) else { return Ok(()) };
        self.store.objects().tidy_deletion_log(cell, LOG_AGE).await?;
        Ok(self.store.tidy_file_log(place, LOG_AGE).await?)
    }

    pub(crate) async fn clear_repositories(&self) -> Result<()> {
        self.step(Step::ClearRepositories, |it| self.clear_deleted_repositories(it)).await
    }

    pub(crate) async fn end_uploads(&self) -> Result<()> {
        let end_uploads = |partition| async move {
            self.end_abandoned_uploads(partition).await?;
            if self.options.dry_run {
                return Ok(());
            }
            let tidy = || async move {
                self.wait_while_paused().await;
                tessera_keyspace::Upload::tidy(self.store, partition).await?;
                tessera_store::Parts::tidy(self.store, partition).await?;
                let is_old = |at: Timestamp| at.age() >= tessera_keyspace::REMEMBERED_FOR;
                tessera_keyspace::Keyspace::forget_changes(self.store, partition, is_old).await?;
                let is_idle = |since: Timestamp| since.age() >= self.options.upload_timeout;
                Ok(tessera_store::Count::end_needless_uploads(self.store, partition, is_idle)
                    .await?)
            };
            self.restarting_after_pauses(tidy).await
        };
        self.step(Step::EndUploads, end_uploads).await
    }

    async fn collect_objects(&self) -> Result<()> {
        let marks = if self.options.dry_run {
            Arc::new(self.forecast().await?)
        } else {
            self.collect_packs().await?
        };
        self.step(Step::CancelIntents, |partition| self.cancel_old_intents(partition)).await?;
        self.trash_all_strays().await?;
        self.step(Step::EmptyTrash, |partition| self.empty_trash(partition, &marks)).await
    }

    pub(crate) async fn confirm_may_collect(&self) -> Result<()> {
        self.skip_lost_cells();
        // A cell that does not answer is asked again before it is listed, and then skipped.
        match self.store.objects().confirm_owner().await.map_err(Error::from) {
            Err(error) if error.as_failure_of_cell().is_some() => {}
            confirmed => confirmed?,
        }
        self.metadata().confirm_current().await?;
        if self.metadata().hold().await?.is_some() && !self.options.dry_run {
            return Err(Error::Held);
        }
        Ok(())
    }

    async fn prepare(&self) -> Result<()> {
        self.confirm_may_collect().await?;
        self.allowances.to_delete.set(match self.options.cap {
            DeletionCap::Bytes(bytes) => bytes,
            DeletionCap::Unlimited => u64::MAX,
            DeletionCap::Proportional => LEAST_CAP_BYTES
                .max(estimate_size(self.metadata(), Partition(0)).await? / CAPPED_PART),
        });
        Ok(())
    }

    pub(crate) fn metadata(&self) -> &Metadata {
        self.store.metadata()
    }

    /// Whether a record has condemned chunks whose grace is over. The grace is only a courtesy.
    pub(crate) fn is_due(&self, record: &PackRecord) -> bool {
        !record.condemned.is_empty() && record.condemned_at.age() >= self.options.grace
    }

    /// Whether something that has been idle since then may be taken for abandoned.
    pub(crate) fn is_idle(&self, since: Timestamp, at_most: Duration) -> bool {
        since.age() >= self.options.upload_timeout.min(at_most)
    }

    /// Whether sweeping these chunks would be worth its cost.
    pub(crate) fn is_worth_sweeping(&self, record: &PackRecord, chunks: &ChunkSet) -> bool {
        is_profitable(record, chunks) || self.allowances.to_waste.take(record.object_bytes)
    }

    /// Whether a sweep is likely to find a pack's condemned chunks worth their cost.
    pub(crate) fn will_be_worth_sweeping(&self, record: &PackRecord) -> bool {
        is_profitable(record, &record.condemned) || self.to_await.take(record.object_bytes)
    }

    /// What is left of the deletion cap.
    pub(crate) fn cap_bytes(&self) -> u64 {
        self.allowances.to_delete.0.load(Ordering::Relaxed)
    }

    /// Takes bytes from the deletion cap, or reports them as held back by it.
    pub(crate) fn may_delete(&self, bytes: u64) -> bool {
        let is_allowed = self.allowances.to_delete.take(bytes);
        if !is_allowed {
            self.report.lock().held_back_bytes += bytes;
        }
        is_allowed
    }

    pub(crate) fn count_condemned(&self, record: &PackRecord, chunks: &ChunkSet) {
        let mut report = self.report.lock();
        report.condemned_packs += u64::from(!chunks.is_empty());
        report.condemned_bytes += share_of(record, chunks);
    }

    pub(crate) fn count_deleted(&self, cell: Cell, bytes: u64) {
        let mut report = self.report.lock();
        report.deleted_bytes += bytes;
        if self.store.objects().is_versioned(cell) {
            report.versioned_bytes += bytes;
        }
    }

    pub(crate) fn count_compacted(&self, rewritten_bytes: u64) {
        let mut report = self.report.lock();
        report.compacted_packs += 1;
        report.rewritten_bytes += rewritten_bytes;
    }
}

/// Whether a pack is rewritten for so few dead chunks, whatever is left of the allowance.
fn is_profitable(record: &PackRecord, chunks: &ChunkSet) -> bool {
    chunks.len() * WORTH_COMPACTING >= record.present.len()
}

/// About how much of a pack's object some of its chunks take, without reading its table.
pub(crate) fn share_of(record: &PackRecord, chunks: &ChunkSet) -> u64 {
    record.object_bytes * chunks.len() as u64 / record.present.len().max(1) as u64
}

struct Allowance(AtomicU64);

impl Allowance {
    fn set(&self, bytes: u64) {
        self.0.store(bytes, Ordering::Relaxed);
    }

    fn take(&self, bytes: u64) -> bool {
        let less = |left: u64| left.checked_sub(bytes);
        self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, less).is_ok()
    }
}

/// How many bytes a run may still delete, and may rewrite for little gain.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct Allowances {
    to_delete: u64,
    to_waste: u64,
}

/// What is left of a run's `Allowances` while it uses them up.
pub(crate) struct AllowancesLeft {
    to_delete: Allowance,
    to_waste: Allowance,
}

impl From<Allowances> for AllowancesLeft {
    fn from(Allowances { to_delete, to_waste }: Allowances) -> Self {
        Self { to_delete: Allowance(to_delete.into()), to_waste: Allowance(to_waste.into()) }
    }
}

impl AllowancesLeft {
    /// Takes so many equal `parts`, which leaves next to nothing, and returns one of them.
    pub(crate) fn divide(&self, parts: u64) -> Allowances {
        let part = |of: &Allowance| {
            let whole = of.0.swap(0, Ordering::Relaxed);
            of.0.fetch_add(whole % parts, Ordering::Relaxed);
            whole / parts
        };
        Allowances { to_delete: part(&self.to_delete), to_waste: part(&self.to_waste) }
    }

    /// The part for each of so many `stretches` of a step. A helper that dies takes its part with it, so the run
    /// keeps one back, and offers none of the cap for a step that deletes nothing.
    pub(crate) fn offer(&self, step: Step, stretches: u64) -> Allowances {
        let part = self.divide(stretches + 1);
        self.give_back(part);
        if matches!(step, Step::Sweep | Step::TrashStrays | Step::EmptyTrash) {
            return part;
        }
        self.give_back(Allowances { to_delete: part.to_delete * stretches, to_waste: 0 });
        Allowances { to_delete: 0, ..part }
    }

    /// Puts back what is left of one such part.
    pub(crate) fn give_back(&self, unused: Allowances) {
        self.to_delete.0.fetch_add(unused.to_delete, Ordering::Relaxed);
        self.to_waste.0.fetch_add(unused.to_waste, Ordering::Relaxed);
    }
}
