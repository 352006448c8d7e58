//! The collector's half of collection: condemn, note, mark, sweep (`models/gc.pml`).
//!
//! Invariant (reachable): a chunk is swept only if it was condemned at a noted version of its
//! record, a mark that began after the note found nothing that refers to it, and the record still
//! has that version.
//!
//! A writer pins and then looks for condemned chunks; we condemn and then look for pins. If it
//! looked before our note, its pin was there before our mark, which sees the pin or the root that
//! it became. If it looked afterwards, it rescued the chunk, and the version is no longer ours.
//!
//! Nothing here depends on how long a step takes, or on being the only collector. The types carry
//! the order: a sweep needs the [`Marked`] that only a [`Noted`] can become. A run that is
//! resumed has the note and the marks of the one that was interrupted (`resume.rs`).

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_formats::ChunkSet;
use tessera_metadata::{Key, Partition, Transaction, Version, Versioned};
use tessera_runtime::{Timestamp, fault};
use tessera_store::{PackRecord, Pin, Root, Trashed};

use crate::Result;
use crate::marks::{Marker, Marks};
use crate::partitions::RECORDS_AT_ONCE;
use crate::resume::{Progress, Step, WhichMark};
use crate::run::{Run, share_of};
use crate::steps::{pack_of, patiently};
use crate::trash::BATCH_OBJECTS;

/// The versions of records whose condemned chunks have had their grace.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Noted(pub(crate) BTreeMap<Partition, Arc<[(Hash, Version)]>>);

impl Noted {
    pub(crate) fn add(&mut self, other: Self, is_wanted: impl Fn(Partition) -> bool) {
        self.0.extend(other.0.into_iter().filter(|(partition, _)| is_wanted(*partition)));
    }
}

/// A note, and a mark that began after it.
struct Marked {
    noted: Noted,
    marks: Arc<Marks>,
}

#[tessera_runtime::boxed]
impl Run<'_> {
    /// Sweeps what earlier runs condemned, and condemns what a later run may sweep. Returns the
    /// latest marks.
    pub(crate) async fn collect_packs(&self) -> Result<Arc<Marks>> {
        let mut earlier = None;
        if self.options.grace.is_zero() {
            // With no grace to wait out, this run does the earlier one's work too.
            let marks = self.mark_everything(WhichMark::BeforeNote).await?;
            self.condemn(Step::CondemnBeforeNote, &marks).await?;
            earlier = Some(marks);
        }
        let noted = self.note().await?;
        let marked = match earlier {
            Some(marks) if noted.0.is_empty() => {
                return self.check_replicas().await.map(|()| marks);
            }
            Some(marks) if fault::planted("BUG_MARK_BEFORE_CONDEMN") => Marked { noted, marks },
            _ => self.mark(noted).await?,
        };
        fault::gate("gc-after-mark").await;
        self.log_removals().await?;
        self.sweep(&marked).await?;
        self.condemn(Step::Condemn, &marked.marks).await?;
        Ok(marked.marks)
    }

    /// Does a helper's part of the step that a run was in when it had come as far as `given`.
    pub(crate) async fn repeat_step(&self, step: Step, given: &Progress) -> Result<()> {
        let [before, after] =
            [WhichMark::BeforeNote, WhichMark::AfterNote].map(|it| given.finished_mark(it));
        match (step, before, after) {
            (Step::ClearRepositories, ..) => self.clear_repositories().await,
            (Step::EndUploads, ..) => self.end_uploads().await,
            (Step::CondemnBeforeNote, Some(marks), _) | (Step::Condemn, _, Some(marks)) => {
                self.condemn(step, &marks).await
            }
            (Step::Note, ..) => self.note().await.map(drop),
            (Step::Sweep, _, Some(marks)) => {
                self.sweep(&Marked { noted: given.noted.clone(), marks }).await
            }
            (Step::CancelIntents, ..) => self.step(step, |it| self.cancel_old_intents(it)).await,
            (Step::TrashStrays, ..) => self.trash_strays_by_folder().await,
            (Step::EmptyTrash, _, Some(marks)) | (Step::EmptyTrash, Some(marks), None) => {
                self.step(step, |it| self.empty_trash(it, &marks)).await
            }
            (Step::TrimHints, ..) => self.trim_all_hints(0).await,
            (Step::DropExpired, ..) => self.step(step, |it| self.drop_expired_records(it)).await,
            (Step::PassHintsOn, ..) => self.pass_all_hints_on(&given.lost_hints).await,
            (Step::CheckSuspects, ..) => self.read_suspects(&given.suspects).await,
            // The stretch stays unfinished.
            (Step::CondemnBeforeNote | Step::Condemn | Step::Sweep | Step::EmptyTrash, ..) => {
                Ok(())
            }
        }
    }

    /// Step 1. The mark may be of any age: a wrong choice costs a writer one rescue.
    async fn condemn(&self, step: Step, marks: &Marks) -> Result<()> {
        self.step(step, |partition| async move {
            let marked = &marks.load(self.store.objects(), partition).await?;
            let records = self.metadata().scan_all(Key::<PackRecord>::new(partition)).err_into();
            let condemn = |(key, record): (_, Versioned<PackRecord>)| async move {
                self.effort.add_records(1);
                self.note_if_damaged(pack_of(&key), &record.value);
                let unmarked = marked.unmarked(&pack_of(&key), &record.value.present);
                self.condemn_chunks(key, record, unmarked).await
            };
            records.try_for_each_concurrent(RECORDS_AT_ONCE, condemn).await
        })
        .await
    }

    async fn condemn_chunks(
        &self,
        key: Key<PackRecord>,
        Versioned { value: mut record, version }: Versioned<PackRecord>,
        unmarked: ChunkSet,
    ) -> Result<()> {
        let earlier = record.condemned.clone();
        record.condemned = unmarked.intersection(&earlier);
        // More chunks would restart the grace of those that are waiting, perhaps for ever.
        let is_waiting = !record.condemned.is_empty() && !self.is_due(&record);
        if record.condemned != unmarked && !is_waiting {
            (record.condemned, record.condemned_at) = (unmarked, Timestamp::now());
        }
        if record.condemned == earlier {
            return Ok(());
        }
        let _turn = self.turn_for_a_record().await;
        if self.metadata().put_if(&key, Some(version), &record).await?.is_committed() {
            self.count_condemned(&record, &record.condemned.difference(&earlier));
        }
        Ok(())
    }

    /// Step 2, first half. What does not fit in memory waits for the next run.
    async fn note(&self) -> Result<Noted> {
        let room = self.settings.noted_packs.div_ceil(self.metadata().partitions().len());
        let note = |partition| async move {
            let mut records = self.metadata().scan_all(Key::<PackRecord>::new(partition));
            let mut noted = Vec::new();
            while noted.len() < room
                && let Some((key, Versioned { value: record, version })) =
                    records.try_next().await?
            {
                self.effort.add_records(1);
                if self.is_due(&record) && self.is_worth_sweeping(&record, &record.condemned) {
                    noted.push((pack_of(&key), version));
                }
            }
            if !noted.is_empty() {
                self.progress.lock().noted.0.insert(partition, noted.into());
            }
            Ok(())
        };
        if fault::planted("BUG_RESUME_NOTES_AGAIN") {
            self.progress.lock().finished.retain(|(step, _)| *step != Step::Note);
        }
        self.step(Step::Note, note).await?;
        Ok(self.progress.lock().noted.clone())
    }

    /// Step 2, second half.
    async fn mark(&self, noted: Noted) -> Result<Marked> {
        let marks = self.mark_everything(WhichMark::AfterNote).await?;
        let noted = Box::pin(self.spare_undeletable(noted)).await?;
        self.check_replicas().await?;
        // A part of the metadata that has lost writes would have shown too few pins and roots.
        patiently(self.settings, || async { Ok(self.metadata().confirm_current().await?) }).await?;
        Ok(Marked { marks, noted })
    }

    /// A key that is damaged in two replicas hides a root from the mark, or makes a pack look stray.
    async fn check_replicas(&self) -> Result<()> {
        self.tracker.begin("checking the metadata's replicas");
        patiently(self.settings, || async { Ok(self.metadata().check_replicas().await?) }).await
    }

    /// Pins first, and then roots: a pin that becomes a root meanwhile is met as one or the other.
    pub(crate) async fn mark_partition(&self, partition: Partition, marker: &Marker) -> Result<()> {
        let pins = self.mark_all::<Pin>(partition, marker);
        let roots = self.mark_all::<Root>(partition, marker);
        if fault::planted("BUG_ROOTS_BEFORE_PINS") {
            return roots.await.and(pins.await);
        }
        pins.await?;
        roots.await
    }

    /// Step 3.
    async fn sweep(&self, Marked { noted, marks }: &Marked) -> Result<()> {
        self.step(Step::Sweep, |partition| async move {
            let Some(noted) = noted.0.get(&partition) else { return Ok(()) };
            let marked = &marks.load(self.store.objects(), partition).await?;
            let sweep_pack = |(pack, version): (Hash, Version)| async move {
                let _turn = self.turn_for_a_record().await;
                let key = PackRecord::key(self.metadata(), &pack);
                let Some(record) = self.metadata().get(&key).await? else { return Ok(Vec::new()) };
                if record.version != version && !fault::planted("BUG_SWEEP_ON_FLAG") {
                    return Ok(Vec::new());
                }
                let PackRecord { condemned, present, .. } = &record.value;
                let all = fault::planted("BUG_SWEEP_ALL_UNMARKED");
                let dead = marked.unmarked(&pack, if all { present } else { condemned });
                self.sweep_chunks(pack, record, dead).await
            };
            for batch in noted.chunks(BATCH_OBJECTS) {
                self.effort.add_requests(batch.len() as u64, 0);
                let sweeps: Vec<_> = batch.iter().copied().map(sweep_pack).collect();
                let swept: Vec<_> =
                    stream::iter(sweeps).buffer_unordered(RECORDS_AT_ONCE).try_collect().await?;
                // These have had their grace, and a full disk needs their space before we go on.
                fault::gate("gc-before-delete").await;
                let swept =
                    swept.into_iter().flatten().map(|entry| (marked.of(&entry.pack), entry));
                self.delete_trashed(swept.collect()).await?;
            }
            Ok(())
        })
        .await
    }

    /// Both ways of sweeping are conditional on the record's version, and put its objects in the
    /// trash. Returns those entries if the whole pack was swept.
    async fn sweep_chunks(
        &self,
        pack: Hash,
        record: Versioned<PackRecord>,
        dead: ChunkSet,
    ) -> Result<Vec<Trashed>> {
        let bytes = share_of(&record.value, &dead) * record.value.copies().count() as u64;
        if dead.is_empty() || !self.may_delete(bytes) {
            return Ok(Vec::new());
        }
        if dead != record.value.present {
            return self.compact(pack, record, dead).await.map(|()| Vec::new());
        }
        let (key, entries) =
            (PackRecord::key(self.metadata(), &pack), Trashed::swept(pack, &record.value));
        let mut transaction = Transaction::new(key.partition());
        transaction.require(&key, Some(record.version));
        transaction.delete(&key);
        entries.iter().for_each(|entry| transaction.put(&entry.key(self.metadata()), entry));
        self.wait_while_paused().await;
        let is_swept = self.metadata().commit(transaction).await?.is_committed();
        self.report.lock().swept_packs += u64::from(is_swept);
        Ok(if is_swept { entries } else { Vec::new() })
    }
}
