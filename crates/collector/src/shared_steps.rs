//! Shares a long step among workers, in stretches of partitions (`models/gc.pml`).
//!
//! Invariant (reachable): a helper is a resumed run (`resume.rs`) that does one step in a few partitions. It has
//! the run's note and marks as they were when the run was in that step. What it notes counts only if
//! the run takes that in before it leaves the step, and so before its mark begins.
//!
//! Each stretch comes with an equal part of the run's allowances, so the cap holds for all together.
//! The run does whatever is left, so a helper may die or sleep at any point.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{FutureExt, TryStreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessera_formats::checksum;
use tessera_jobs::Signal;
use tessera_metadata::{Key, Partition, Record, Transaction};
use tessera_objects::ObjectKey;
use tessera_runtime::{Reserve, Throttle, Timestamp, random};
use tessera_store::Garbage;
use tokio::time::{Instant, sleep};

use crate::marks::Spill;
use crate::partitions::MOST_STRETCHES;
use crate::resume::{PROGRESS_FORMAT, Progress, Step};
use crate::run::{Allowances, Run, RunId};
use crate::shared_mark::{LEFTOVER_AGE, OFFERS};
use crate::steps::{each, patiently};
use crate::{Collector, Options, Report, Result};

/// A run renews its offer this often. Helpers take no more stretches of one that has been stopped.
const RENEWAL: Duration = Duration::from_secs(3);
const OFFER_LIFETIME: Duration = Duration::from_secs(15);
/// A run waits for silent helpers this many times as long as it works alone, or as its own stretches take.
const PATIENCE_FACTOR: u32 = 3;
/// The shortest pause between two looks at the helpers. It grows with their silence.
const POLL: Duration = Duration::from_millis(250);
/// A run in which no partition has been finished for this long lets its offer lapse, until one is.
const STUCK_AFTER: Duration = Duration::from_secs(3600);
const OUTCOMES_AT_ONCE: usize = 32;

/// A step with which a run wants help. Its key is random.
#[derive(Clone, Serialize, Deserialize)]
struct Offer {
    format: u32,
    run: RunId,
    epoch: u64,
    renewed: Timestamp,
    step: Step,
    stretches: Vec<Range<u16>>,
    grace: Duration,
    upload_timeout: Duration,
    /// For each stretch.
    allowances: Allowances,
    /// The run's [`Progress`].
    progress: Stored,
}

impl Record for Offer {
    const TABLE: &'static str = tessera_metadata::table!("step-offer", Dropped);
    const REPEATABLE: bool = true;
}

/// Says that someone has taken a stretch of an offer.
#[derive(Serialize, Deserialize)]
struct Taken {
    run: RunId,
    /// Its [`Outcome`], once a helper has one.
    outcome: Option<Stored>,
}

impl Record for Taken {
    const TABLE: &'static str = tessera_metadata::table!("step-stretch", Dropped);
}

/// What a helper did in one stretch.
#[derive(Serialize, Deserialize)]
struct Outcome {
    /// Only what it has added.
    progress: Progress,
    /// Its counts, as JSON.
    report: String,
    unused: Allowances,
}

/// An object in the run's folder.
#[derive(Clone, Serialize, Deserialize)]
struct Stored {
    object: ObjectKey,
    checksum: u32,
}

fn key_of(offer: &Key<Offer>, stretch: &Range<u16>) -> Key<Taken> {
    Key::new(OFFERS).with(offer.suffix()).with(stretch.start.to_be_bytes())
}

#[tessera_runtime::boxed]
impl Collector {
    /// Does stretches of a step for a collection that is running elsewhere. Says whether there were any.
    pub(crate) async fn help_with_a_step(&self, throttle: &Throttle) -> Result<bool> {
        let offers = self.store.metadata().scan_all(Key::<Offer>::new(OFFERS));
        for (key, offer) in offers.try_collect::<Vec<_>>().await? {
            let (grace, upload_timeout) = (offer.value.grace, offer.value.upload_timeout);
            let options =
                Options { grace, upload_timeout, obeys_pause: true, ..Options::default() };
            let mut run = Run::new(self, &options, throttle);
            run.id = offer.value.run;
            if Reserve::open_to(Box::pin(run.help_with(&key))).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// The helper's side.
impl Run<'_> {
    async fn help_with(&mut self, key: &Key<Offer>) -> Result<bool> {
        let mut given = None;
        while let Some((offer, stretch)) = self.open_stretch(key).await? {
            if given.is_none() {
                patiently(self.settings, || self.confirm_may_collect()).await?;
                self.choose_width().await?;
                given = self.fetch::<Progress>(&offer.progress).await;
            }
            let Some(given) = &given else { break };
            let (taken, run) = (key_of(key, &stretch), self.id);
            let taking =
                self.metadata().put_if(&taken, None, &Taken { run, outcome: None }).await?;
            let Some(version) = taking.version() else { continue };
            // A run that has ended meanwhile has deleted its records, so the stretch only looked free.
            if self.metadata().get(key).await?.is_none() {
                self.metadata().delete(&taken).await?;
                break;
            }
            let outcome = self.do_stretch(&offer, given, stretch).await;
            let stored =
                self.keep(postcard::to_stdvec(&outcome).expect("it can be serialised")).await?;
            let done = Taken { run, outcome: Some(stored.clone()) };
            self.metadata().put_if(&taken, Some(version), &done).await.map(drop)?;
            // A run that has left the step may not clean up again.
            if self.metadata().get(key).await?.is_none() {
                self.metadata().delete(&taken).await?;
                self.store.delete(vec![Garbage::Temporary(stored.object)]).await?;
            }
            if outcome.progress.finished.is_empty() {
                // Whatever kept it from this stretch may keep it from the others.
                return Ok(false);
            }
        }
        Ok(given.is_some())
    }

    /// Any stretch that nobody has taken, if the offer still stands.
    async fn open_stretch(&self, key: &Key<Offer>) -> Result<Option<(Offer, Range<u16>)>> {
        let fits = (PROGRESS_FORMAT, self.store.objects().owner().epoch);
        let offer = self.metadata().get(key).await?.map(|it| it.value);
        let offer =
            offer.filter(|it| (it.format, it.epoch) == fits && it.renewed.age() < OFFER_LIFETIME);
        let Some(offer) = offer else { return Ok(None) };
        let all = Key::<Taken>::new(OFFERS).with(key.suffix());
        let taken = self.metadata().glance().scan(&all, None, MOST_STRETCHES).await?;
        let mut open = offer.stretches.clone();
        open.retain(|stretch| {
            taken.binary_search_by_key(&&key_of(key, stretch), |(key, _)| key).is_err()
        });
        Ok(open.into_iter().min_by_key(|_| random::<u32>()).map(|stretch| (offer, stretch)))
    }

    async fn do_stretch(
        &mut self,
        offer: &Offer,
        given: &Progress,
        stretch: Range<u16>,
    ) -> Outcome {
        self.stretch = Some(stretch);
        self.allowances = offer.allowances.into();
        let done = async {
            self.repeat_step(offer.step, given).await?;
            // The run cannot vouch for what this process has read.
            Result::<_>::Ok(self.metadata().confirm_current().await?)
        };
        let done =
            done.await.inspect_err(|error| tracing::warn!(%error, "a stretch is left to its run"));
        let (mut progress, mut report) =
            (std::mem::take(self.progress.get_mut()), std::mem::take(self.report.get_mut()));
        // The run does the stretch again, with all that is left of the cap, and counts what stays.
        if done.is_err() || report.held_back_bytes > 0 || !self.failed_cells.get_mut().is_empty() {
            progress.finished.clear();
            progress.noted = Default::default();
            (report.held_back_bytes, report.trash_bytes, report.open_uploads) = (0, 0, 0);
        }
        let report = serde_json::to_string(&report).expect("it can be serialised");
        Outcome { progress, report, unused: self.allowances.divide(1) }
    }
}

/// The run's side.
#[tessera_runtime::boxed]
impl Run<'_> {
    /// Whether other workers could take a part of a step.
    pub(crate) fn may_share(&self) -> bool {
        let has_others = self.collector.scrub_load.workers.load(Ordering::Relaxed) > 1;
        has_others && self.stretch.is_none() && !self.options.dry_run
    }

    /// Finishes a step with whoever helps. `work` does it in one stretch, and leaves out what is finished.
    pub(crate) async fn share<F>(&self, step: Step, work: impl Fn(Range<u16>) -> F) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        let (key, stretches) =
            (Key::<Offer>::new(OFFERS).with(random::<[u8; 16]>()), self.stretches_left(step));
        let Some(offer) = self.offer(&key, step, stretches).await else { return Ok(()) };
        let renew = async {
            let (mut finished, mut moved_at) = (0, Instant::now());
            loop {
                sleep(RENEWAL).await;
                let now_finished = self.progress.lock().finished.len();
                if now_finished != finished {
                    (finished, moved_at) = (now_finished, Instant::now());
                }
                if moved_at.elapsed() < STUCK_AFTER
                    && let Ok(Some(seen)) = self.metadata().get(&key).await
                {
                    let renewed = Offer { renewed: Timestamp::now(), ..seen.value };
                    self.metadata().put_if(&key, Some(seen.version), &renewed).await.ok();
                }
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.take_turns(&key, &offer, work) => outcome,
            never = renew => never,
        };
        // Whatever cannot be removed now is removed as a leftover by a later run.
        self.metadata().delete(&key).await.ok();
        self.metadata().delete_all(Key::<Taken>::new(OFFERS).with(key.suffix())).await.ok();
        outcome
    }

    fn stretches_left(&self, step: Step) -> Vec<Range<u16>> {
        self.stretches().into_iter().filter(|it| !self.has_finished(step, it)).collect()
    }

    fn has_finished(&self, step: Step, stretch: &Range<u16>) -> bool {
        let progress = self.progress.lock();
        stretch.clone().all(|it| progress.finished.contains(&(step, Partition(it))))
    }

    /// `None` if nothing is left, or the offer cannot be made.
    async fn offer(
        &self,
        key: &Key<Offer>,
        step: Step,
        stretches: Vec<Range<u16>>,
    ) -> Option<Offer> {
        stretches.first()?;
        let bytes = postcard::to_stdvec(&*self.progress.lock()).expect("it can be serialised");
        // A helper cannot vouch for what this process has read.
        self.metadata().confirm_current().await.ok()?;
        let progress = self.keep(bytes).await.ok()?;
        let offer = Offer {
            format: PROGRESS_FORMAT,
            run: self.id,
            epoch: self.store.objects().owner().epoch,
            renewed: Timestamp::now(),
            step,
            grace: self.options.grace,
            upload_timeout: self.options.upload_timeout,
            allowances: self.allowances.offer(step, stretches.len() as u64),
            stretches,
            progress,
        };
        let mut transaction = Transaction::new(OFFERS);
        transaction.require(key, None);
        transaction.put(key, &offer);
        // After a failure it may stand all the same.
        Signal::commit(self.metadata(), transaction).await.ok();
        Some(offer)
    }

    async fn take_turns<F>(
        &self,
        key: &Key<Offer>,
        offer: &Offer,
        work: impl Fn(Range<u16>) -> F,
    ) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        let (mut left, mut heard_at) = (offer.stretches.clone(), Instant::now());
        let mut slowest = self.settings.mark_alone_for;
        while !left.is_empty() {
            let keys = Vec::from_iter(left.iter().map(|stretch| key_of(key, stretch)));
            let read = || async { Ok(self.metadata().get_many(&keys).await?) };
            let (mut open, mut ours, mut outcomes) = (None, Vec::new(), Vec::new());
            for (stretch, taken) in left.iter().zip(patiently(self.settings, read).await?) {
                match taken.map(|it| it.value.outcome) {
                    None => open = open.or(Some(stretch.clone())),
                    Some(None) => {}
                    Some(Some(outcome)) => {
                        outcomes.push(outcome);
                        ours.push(stretch.clone());
                    }
                }
            }
            if !outcomes.is_empty() {
                self.adopt_all(offer.step, outcomes).await?;
                heard_at = Instant::now();
            }
            if let Some(stretch) = open {
                let taken = Taken { run: self.id, outcome: None };
                match self.metadata().put_if(&key_of(key, &stretch), None, &taken).await {
                    Ok(outcome) if outcome.is_committed() => {
                        self.allowances.give_back(offer.allowances);
                        ours.push(stretch);
                    }
                    Ok(_) => {}
                    Err(_) => ours.push(stretch),
                }
            } else if ours.is_empty() && heard_at.elapsed() >= PATIENCE_FACTOR * slowest {
                ours.push(left[0].clone());
            } else if ours.is_empty() {
                sleep(POLL.max(heard_at.elapsed() / 16)).await;
            }
            left.retain(|stretch| !ours.contains(stretch));
            for stretch in ours {
                let began = Instant::now();
                work(stretch).await?;
                slowest = slowest.max(began.elapsed());
            }
        }
        Ok(())
    }

    /// One at a time, to take in and save a stretch would last as long as to do it.
    async fn adopt_all(&self, step: Step, outcomes: Vec<Stored>) -> Result<()> {
        self.effort.add_records(self.settings.unsaved_records * outcomes.len() as u64);
        each(outcomes, OUTCOMES_AT_ONCE, |outcome| self.adopt(outcome).map(Ok)).await?;
        self.show_partitions_done(self.progress.lock().partitions_done(step));
        self.save_if_due(|_| {}).await;
        Ok(())
    }

    /// If the outcome cannot be read, its stretch stays unfinished.
    async fn adopt(&self, outcome: Stored) {
        let Some(Outcome { progress, report, unused }) = self.fetch(&outcome).await else { return };
        let mut report: Report = serde_json::from_str(&report).unwrap_or_default();
        report.helped_stretches = u64::from(!progress.finished.is_empty());
        self.report.lock().add_counts(&report);
        self.allowances.give_back(unused);
        self.progress.lock().add(progress);
    }

    async fn keep(&self, bytes: Vec<u8>) -> Result<Stored> {
        let checksum = checksum(&bytes);
        let object =
            self.store.objects().put_anywhere(&Spill::folder(self.id), bytes.into()).await?;
        Ok(Stored { object, checksum })
    }

    async fn fetch<T: DeserializeOwned>(&self, stored: &Stored) -> Option<T> {
        let bytes = self.store.objects().get_whole(&stored.object).await.ok()?;
        (checksum(&bytes) == stored.checksum).then(|| postcard::from_bytes(&bytes).ok())?
    }

    /// Cleans up after runs and helpers that were killed.
    pub(crate) async fn remove_leftover_offers(&self) -> Result<()> {
        self.drop_if(OFFERS, |it: &Offer| it.run.began.age() >= LEFTOVER_AGE).await?;
        self.drop_if(OFFERS, |it: &Taken| it.run.began.age() >= LEFTOVER_AGE).await
    }
}
