//! The background work of a node: scheduled collections, help with others' collections, and the scrub.

use std::sync::atomic::Ordering;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_jobs::{Pace, RecurringJob, Signal};
use tessera_runtime::Throttle;
use tokio::time::sleep;

use crate::run::Run;
use crate::{Collector, Error, Options, Result};

/// How soon a run that is paused notices that it may go on.
const POLL: Duration = Duration::from_secs(5);

/// How soon deletions that are waiting to be sent notice a pause.
const LOOKOUT: Duration = Duration::from_millis(100);

/// Background work that an operator can pause and throttle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Job {
    /// Scheduled collections.
    Collection,
    /// The scrub.
    Scrub,
}

/// How often and how fast a worker does a job.
#[derive(Clone, Copy, Debug)]
pub struct JobSchedule {
    /// The time from one round to the next. With zero, this worker begins none.
    pub interval: Duration,
    /// How fast it reads and writes objects.
    pub bytes_per_second: u64,
}

#[tessera_runtime::boxed]
impl Collector {
    /// Collects when that is due, and helps with others' collections, until it is dropped.
    pub async fn keep_collecting(self, rhythm: JobSchedule, options: Options, signal: Signal) {
        let throttle = &Throttle::new(Some(rhythm.bytes_per_second));
        let collect = || async {
            let report = self.collect_if_due(rhythm.interval, &options, throttle).await?;
            report.iter().for_each(|report| tracing::info!(?report, "a collection has ended"));
            Ok::<_, Error>(report.is_some())
        };
        let job = self.recurring(Job::Collection);
        tokio::join!(
            job.obey(signal.clone(), || rhythm.bytes_per_second, throttle),
            job.repeat(rhythm.interval, collect),
            job.repeat_on(signal, || self.help(throttle)),
        );
    }

    /// Scrubs whatever is due, until it is dropped. With no rate given, it goes as fast as
    /// `interval` requires.
    pub async fn keep_scrubbing(
        self,
        interval: Duration,
        bytes_per_second: Option<u64>,
        signal: Signal,
    ) {
        let rate = || bytes_per_second.unwrap_or(self.scrub_load.bytes_per_second(interval));
        let throttle = &Throttle::new(Some(rate()));
        let job = self.recurring(Job::Scrub);
        tokio::join!(
            job.obey(signal, rate, throttle),
            job.repeat(interval, || self.scrub_if_due(interval, throttle)),
        );
    }

    /// Says how many workers share the scrub, and could help with a collection.
    pub fn set_workers(&self, workers: usize) {
        self.scrub_load.workers.store(workers as u64, Ordering::Relaxed);
    }

    /// The operator's last word on a job.
    pub async fn pace(&self, job: Job) -> Result<Pace> {
        Ok(self.recurring(job).pace().await?)
    }

    /// Changes a job's pace on every worker within seconds, in the middle of a round too. A pause
    /// stops a collection's sweeps and deletions at once, but for those that are on their way.
    pub async fn set_pace(&self, job: Job, change: impl Fn(&mut Pace)) -> Result<Pace> {
        Ok(self.recurring(job).set_pace(change).await?)
    }

    /// A job's handle, whose pace other work may follow too.
    pub fn recurring(&self, job: Job) -> RecurringJob<'_> {
        let (name, number) = match job {
            Job::Collection => ("collection", 0),
            Job::Scrub => ("scrub", 1),
        };
        RecurringJob { metadata: self.store.metadata(), name, number }
    }
}

#[tessera_runtime::boxed]
impl Run<'_> {
    /// Call it just before each step that destroys something. The throttle learns of a pause only
    /// seconds later, and has admitted whole batches by then.
    pub(crate) async fn wait_while_paused(&self) {
        if !self.options.obeys_pause {
            return;
        }
        loop {
            match self.collector.pace(Job::Collection).await {
                Ok(Pace { paused: false, .. }) => break,
                Ok(_) if self.has_met_a_pause.swap(true, Ordering::Relaxed) => {}
                Ok(_) => tracing::info!("collection is paused in the middle of a run"),
                Err(error) => tracing::debug!(%error, "collection waits, since it may be paused"),
            }
            sleep(POLL).await;
        }
    }

    /// Drops a step when collection is paused, and does it again afterwards. Its requests may be
    /// waiting for a connection, or to be sent again, long after they have looked for a pause.
    pub(crate) async fn restarting_after_pauses<F: Future>(
        &self,
        step: impl Fn() -> F,
    ) -> F::Output {
        loop {
            let pause = async {
                sleep(LOOKOUT).await;
                while !self.collector.pace(Job::Collection).await.is_ok_and(|pace| pace.paused) {
                    sleep(LOOKOUT).await;
                }
            };
            tokio::select! {
                biased;
                outcome = step() => return outcome,
                () = pause, if self.options.obeys_pause => {}
            }
            self.wait_while_paused().await;
        }
    }
}
