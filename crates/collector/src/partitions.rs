//! Takes one step of a collection through the partitions: how many at once, and when to ask for help.
//!
//! A large store has work enough in a few partitions, and would not fit more in memory. A small one
//! with thousands of partitions is all round trips, so it needs many at once (journal/small-collections.md).

use std::ops::Range;

use tessera_metadata::{Key, Partition};
use tessera_store::PackRecord;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::Result;
use crate::resume::Step;
use crate::run::Run;
use crate::steps::{each, patiently};

/// How many records of one partition are worked on at once, and how many of all partitions together.
pub(crate) const RECORDS_AT_ONCE: usize = 32;
pub(crate) const RECORDS_IN_ALL: usize = LEAST_WIDTH * RECORDS_AT_ONCE;

/// The bounds on how many partitions a worker takes at once.
pub(crate) const LEAST_WIDTH: usize = 4;
const MOST_WIDTH: usize = 128;
/// A node has so many scans in flight to one etcd group. Its users' scans would wait behind any more.
const MOST_WIDTH_PER_GROUP: usize = 32;

/// The most stretches in a phase, and so the most workers that can share it.
pub(crate) const MOST_STRETCHES: usize = 256;
const FEWEST_STRETCHES: usize = 8;

/// A run that has proved long asks for help with each later phase so many times sooner.
const SOONER: u32 = 10;

#[tessera_runtime::boxed]
impl Run<'_> {
    /// Takes as many partitions at once as hold enough packs to keep it busy. Packs are spread by
    /// hash, so any partition is a fair sample.
    pub(crate) async fn choose_width(&mut self) -> Result<()> {
        let (metadata, sample) = (self.store.metadata(), Key::<PackRecord>::new(Partition(0)));
        let count = metadata.partitions().len();
        let most = MOST_WIDTH.min(MOST_WIDTH_PER_GROUP * metadata.groups()).min(count / 2);
        if most > LEAST_WIDTH {
            // The more partitions there are, the more of a run is round trips.
            let enough = RECORDS_IN_ALL.max(count / 4);
            let scan = || async { Ok(metadata.scan(&sample, None, enough / LEAST_WIDTH).await?) };
            let packs = patiently(self.settings, scan).await?.len();
            self.width = enough.div_ceil(packs.max(1)).clamp(LEAST_WIDTH, most);
        }
        Ok(())
    }

    /// Waits until fewer than [`RECORDS_IN_ALL`] records are being worked on.
    pub(crate) async fn turn_for_a_record(&self) -> SemaphorePermit<'_> {
        self.record_turns.acquire().await.expect("it is never closed")
    }

    /// All partitions, in the pieces that workers take. Each should be enough to keep a worker busy.
    pub(crate) fn stretches(&self) -> Vec<Range<u16>> {
        let count = self.metadata().partitions().len();
        let length = count.div_ceil(MOST_STRETCHES).max(self.width.min(count / FEWEST_STRETCHES));
        let stretch = |first: usize| first as u16..count.min(first + length) as u16;
        (0..count).step_by(length).map(stretch).collect()
    }

    /// When a phase that begins now offers what is left of it to other workers.
    pub(crate) fn time_to_share(&self) -> Instant {
        let alone_for = self.settings.mark_alone_for;
        Instant::now()
            + if self.id.began.age() < alone_for { alone_for } else { alone_for / SOONER }
    }

    /// Every partition, or those of its stretch if it is helping another run.
    pub(crate) fn own_partitions(&self) -> Range<u16> {
        self.stretch.clone().unwrap_or(0..self.metadata().partitions().len() as u16)
    }

    /// Does `work`, which must be safe to repeat, in each of `partitions`.
    pub(crate) async fn each_partition<F>(
        &self,
        partitions: Range<u16>,
        work: impl Fn(Partition) -> F,
    ) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        let work = &work;
        let patient = |partition| patiently(self.settings, move || work(partition));
        each(partitions.map(Partition).collect(), self.width, patient).await
    }

    /// The same wherever this step is not finished. A long step is shared with other workers.
    pub(crate) async fn step<F>(&self, step: Step, work: impl Fn(Partition) -> F) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        self.tracker.begin(step.phase());
        self.show_partitions_done(self.progress.lock().partitions_done(step));
        if self.may_share() {
            self.step_in(self.own_partitions(), Some(self.time_to_share()), step, &work).await?;
            Box::pin(self.share(step, |stretch| self.step_in(stretch, None, step, &work))).await?;
        }
        self.step_in(self.own_partitions(), None, step, &work).await
    }

    /// A step whose work is a list of `items`, each of which belongs to a partition.
    pub(crate) async fn step_over<T: Copy, F>(
        &self,
        step: Step,
        mut items: Vec<(Partition, T)>,
        at_once: usize,
        work: impl Fn(T) -> F,
    ) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        if items.is_empty() {
            return Ok(());
        }
        items.sort_by_key(|(partition, _)| *partition);
        let (turns, work) = (&Semaphore::new(at_once), &work);
        self.step(step, |partition| {
            let rest = &items[items.partition_point(|(its, _)| *its < partition)..];
            let own = rest.iter().take_while(|(its, _)| *its == partition).map(|(_, item)| *item);
            each(own.collect(), at_once, move |item| async move {
                let _turn = turns.acquire().await;
                work(item).await
            })
        })
        .await
    }

    /// It begins no partition later than `until`.
    async fn step_in<F>(
        &self,
        partitions: Range<u16>,
        until: Option<Instant>,
        step: Step,
        work: &impl Fn(Partition) -> F,
    ) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        let unless_finished = |partition| async move {
            let is_late = until.is_some_and(|until| until <= Instant::now());
            if !is_late && !self.progress.lock().finished.contains(&(step, partition)) {
                patiently(self.settings, || work(partition)).await?;
                self.progress.lock().finished.insert((step, partition));
                self.tracker.advance(1);
                self.save_if_due(|_| {}).await;
            }
            Ok(())
        };
        each(partitions.map(Partition).collect(), self.width, unless_finished).await
    }
}
