//! Work that workers repeat for as long as they run, at a pace that the operator can change.

use std::fmt::Display;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Metadata, Partition, Record, Result, Transaction};
use tessera_runtime::{Throttle, random};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::Signal;

/// How soon a worker notices a new pace or new work, where it cannot rely on the signal.
const POLL: Duration = Duration::from_secs(5);

/// The longest wait before a worker looks again whether a round is due.
const LONGEST_WAIT: Duration = Duration::from_secs(600);

/// An operator's order for how fast a job goes. Every worker obeys it, restarts included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    /// Whether it stands still.
    pub paused: bool,
    /// A limit for each worker, in place of the one in its settings.
    pub bytes_per_second: Option<u64>,
}

impl Record for Pace {
    const TABLE: &'static str = tessera_metadata::table!("pace", First);
}

/// One kind of repeated work.
pub struct RecurringJob<'a> {
    /// The store that it works on.
    pub metadata: &'a Metadata,
    /// What logs call it.
    pub name: &'static str,
    /// The key of its pace. Jobs that have the same are paused together.
    pub number: u8,
}

#[tessera_runtime::boxed]
impl RecurringJob<'_> {
    /// The operator's last word on it.
    pub async fn pace(&self) -> Result<Pace> {
        Ok(self.metadata.get(&self.key()).await?.map(|pace| pace.value).unwrap_or_default())
    }

    /// Changes its pace on every worker within seconds, in the middle of a round too.
    pub async fn set_pace(&self, change: impl Fn(&mut Pace)) -> Result<Pace> {
        loop {
            let seen = self.metadata.get(&self.key()).await?;
            let (pace, version) = seen.map(|seen| (seen.value, seen.version)).unzip();
            let mut pace = pace.unwrap_or_default();
            change(&mut pace);
            let mut transaction = Transaction::new(Partition(0));
            transaction.require(&self.key(), version);
            transaction.put(&self.key(), &pace);
            if Signal::commit(self.metadata, transaction).await?.is_committed() {
                return Ok(pace);
            }
        }
    }

    /// Keeps `throttle` at the operator's pace, or else at `own_rate`, until it is dropped.
    pub async fn obey(&self, mut signal: Signal, own_rate: impl Fn() -> u64, throttle: &Throttle) {
        let (paces, mut latest) = watch::channel(Pace::default());
        let read = async {
            loop {
                match self.pace().await.map(|pace| paces.send_replace(pace)) {
                    Ok(_) => signal.wait(POLL).await,
                    Err(_) => sleep(POLL).await,
                }
            }
        };
        let apply = async {
            loop {
                let _own_rate_may_have_changed = timeout(POLL, latest.changed()).await;
                let Pace { paused, bytes_per_second } = *latest.borrow();
                throttle.set(Some(if paused { 0 } else { bytes_per_second.unwrap_or(own_rate()) }));
            }
        };
        tokio::join!(read, apply);
    }

    /// Tries `round` a few times in each `interval`, and again at once if it found work to do.
    /// With an interval of zero it returns.
    pub async fn repeat<F, E: Display>(&self, interval: Duration, round: impl Fn() -> F)
    where
        F: Future<Output = Result<bool, E>>,
    {
        let wait = (interval / 4).min(LONGEST_WAIT);
        // Nodes that start together do not all look at once.
        sleep(wait.mul_f64(random::<f64>())).await;
        while !interval.is_zero() {
            while self.attempt(round()).await {}
            sleep(wait.mul_f64(0.5 + random::<f64>())).await;
        }
    }

    /// Tries `round` after each signal, and again at once if it found work to do.
    pub async fn repeat_on<F, E: Display>(&self, mut signal: Signal, round: impl Fn() -> F)
    where
        F: Future<Output = Result<bool, E>>,
    {
        loop {
            while self.attempt(round()).await {}
            signal.wait(POLL.mul_f64(0.5 + random::<f64>())).await;
        }
    }

    /// Runs `round` unless the job is paused. Returns whether it did any work.
    async fn attempt<E: Display>(&self, round: impl Future<Output = Result<bool, E>>) -> bool {
        let outcome = match self.pace().await {
            Ok(Pace { paused: true, .. }) => Ok(false),
            Ok(_) => round.await.map_err(|error| error.to_string()),
            Err(error) => Err(error.to_string()),
        };
        outcome.unwrap_or_else(|error| {
            let job = self.name;
            tracing::warn!(job, error, "background work has failed, and will be tried again");
            false
        })
    }

    fn key(&self) -> Key<Pace> {
        Key::new(Partition(0)).with([self.number])
    }
}
