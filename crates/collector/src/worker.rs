//! The background work of a node: scheduled collections, help with others' marks, and the scrub.

use std::sync::atomic::Ordering;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Partition, Record};
use tessera_runtime::{Throttle, random};
use tokio::time::sleep;

use crate::run::Run;
use crate::{Collector, Options, Result};

/// How soon a worker notices a new pace, or a mark that it can help with.
const POLL: Duration = Duration::from_secs(5);

/// How soon deletions that are waiting to be sent notice a pause.
const LOOKOUT: Duration = Duration::from_millis(100);

/// The longest wait before a worker looks again whether a job is due.
const LONGEST_WAIT: Duration = Duration::from_secs(600);

/// Background work that an operator can pause and throttle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Job {
    /// Scheduled collections.
    Collection,
    /// The scrub.
    Scrub,
}

/// An operator's word on how fast a job goes. Every worker obeys it, restarts included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    /// Whether it stands still.
    pub paused: bool,
    /// A limit for each worker, in place of the one in its settings.
    pub bytes_per_second: Option<u64>,
}

impl Record for Pace {
    const TABLE: &'static str = "pace";
}

impl Job {
    fn key(self) -> Key<Pace> {
        Key::new(Partition(0)).with([self as u8])
    }
}

/// How often and how fast a worker does a job.
#[derive(Clone, Copy, Debug)]
pub struct Rhythm {
    /// The time from one round to the next. With zero, this worker begins none.
    pub interval: Duration,
    /// How fast it reads and writes objects.
    pub bytes_per_second: u64,
}

impl Collector {
    /// Collects when that is due, and helps with others' marks, until it is dropped.
    pub async fn keep_collecting(self, rhythm: Rhythm, options: Options) {
        let throttle = &Throttle::new(Some(rhythm.bytes_per_second));
        let collect = || async {
            let report = self.collect_if_due(rhythm.interval, &options, throttle).await?;
            Ok(report.inspect(|report| tracing::info!(?report, "a collection has ended")).is_some())
        };
        tokio::join!(
            self.obey(Job::Collection, || rhythm.bytes_per_second, throttle),
            self.repeat(Job::Collection, rhythm.interval, collect),
            self.repeat(Job::Collection, 4 * POLL, || self.help(throttle)),
        );
    }

    /// Scrubs whatever is due, until it is dropped. With no rate given, it goes as fast as
    /// `interval` requires.
    pub async fn keep_scrubbing(self, interval: Duration, bytes_per_second: Option<u64>) {
        let rate = || bytes_per_second.unwrap_or(self.scrub_load.bytes_per_second(interval));
        let throttle = &Throttle::new(Some(rate()));
        tokio::join!(
            self.obey(Job::Scrub, rate, throttle),
            self.repeat(Job::Scrub, interval, || self.scrub_if_due(interval, throttle)),
        );
    }

    /// Says how many workers share the scrub.
    pub fn set_workers(&self, workers: usize) {
        self.scrub_load.workers.store(workers as u64, Ordering::Relaxed);
    }

    /// The operator's last word on a job.
    pub async fn pace(&self, job: Job) -> Result<Pace> {
        let pace = self.store.metadata().get(&job.key()).await?;
        Ok(pace.map(|pace| pace.value).unwrap_or_default())
    }

    /// Changes a job's pace on every worker within seconds, in the middle of a round too. A pause
    /// stops a collection's sweeps and deletions at once, but for those that are on their way.
    pub async fn set_pace(&self, job: Job, change: impl Fn(&mut Pace)) -> Result<Pace> {
        loop {
            let seen = self.store.metadata().get(&job.key()).await?;
            let (pace, version) = seen.map(|seen| (seen.value, seen.version)).unzip();
            let mut pace = pace.unwrap_or_default();
            change(&mut pace);
            if self.store.metadata().put_if(&job.key(), version, &pace).await?.is_committed() {
                return Ok(pace);
            }
        }
    }

    async fn obey(&self, job: Job, own_rate: impl Fn() -> u64, throttle: &Throttle) {
        loop {
            if let Ok(pace) = self.pace(job).await {
                let rate = pace.bytes_per_second.unwrap_or(own_rate());
                throttle.set(Some(if pace.paused { 0 } else { rate }));
            }
            sleep(POLL).await;
        }
    }

    /// Tries `round` a few times in each `interval`, and again at once if it found work to do.
    async fn repeat<F>(&self, job: Job, interval: Duration, round: impl Fn() -> F)
    where
        F: Future<Output = Result<bool>>,
    {
        if interval.is_zero() {
            return;
        }
        loop {
            let attempt = async { Ok(!self.pace(job).await?.paused && round().await?) };
            let has_worked = attempt.await.unwrap_or_else(|error: crate::Error| {
                tracing::warn!(?job, %error, "background work has failed, and will be tried again");
                false
            });
            if !has_worked {
                sleep((interval / 4).min(LONGEST_WAIT).mul_f64(0.5 + random::<f64>())).await;
            }
        }
    }
}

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
