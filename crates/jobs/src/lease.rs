//! Keeps other workers from taking over work that is slow, but whose worker is alive.

use std::time::Duration;

use futures::future::{self, Either};
use tessera_metadata::{Error, Key, Metadata, Record, Result, Version};
use tessera_runtime::{Reserve, Timestamp};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

const SHORTEST_PERIOD: Duration = Duration::from_secs(1);

/// A record that says how far some work has come, and when. Whoever wrote it last has the work.
pub struct Lease<'a, R> {
    metadata: &'a Metadata,
    key: Key<R>,
    version: Option<Version>,
    period: Duration,
    is_first: bool,
    has_reserve: bool,
}

impl<'a, R: Record> Lease<'a, R> {
    /// The record was `seen` at this version. Others take it once it is `stalled_after` old.
    pub fn new(
        metadata: &'a Metadata,
        key: Key<R>,
        seen: Option<Version>,
        stalled_after: Duration,
    ) -> Self {
        let period = SHORTEST_PERIOD.max(stalled_after / 4);
        Self { metadata, key, version: seen, period, is_first: seen.is_none(), has_reserve: false }
    }

    /// Its record is written even if the store is full. That does not extend to the work.
    #[must_use]
    pub fn with_reserve(self) -> Self {
        Self { has_reserve: true, ..self }
    }

    /// Whether the work had no record before.
    pub fn is_first(&self) -> bool {
        self.is_first
    }

    /// Returns whether the lease is ours.
    pub async fn write(&mut self, record: &R) -> Result<bool> {
        let put = self.metadata.put_if(&self.key, self.version, record);
        let written = if self.has_reserve { Reserve::open_to(put).await } else { put.await };
        let written = written?.version();
        self.version = written.or(self.version);
        Ok(written.is_some())
    }

    /// Writes `record`, and does `work`, writing it again from time to time. `None` means that
    /// another worker has the lease, and that the work was dropped.
    pub async fn hold<T, E: From<Error>>(
        &mut self,
        record: impl Fn() -> R,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<Option<T>, E> {
        if !self.write(&record()).await? {
            return Ok(None);
        }
        // A write is never dropped half way, since its version would then be unknown.
        let done = Notify::new();
        let renew = async {
            while timeout(self.period, done.notified()).await.is_err() {
                if !self.write(&record()).await? {
                    return Ok(false);
                }
            }
            Ok::<_, E>(true)
        };
        match future::select(Box::pin(work), Box::pin(renew)).await {
            Either::Left((outcome, renew)) => {
                done.notify_one();
                Ok(renew.await?.then_some(outcome?))
            }
            Either::Right((lost, _)) => lost.map(|_| None),
        }
    }
}

/// A record that only says when it was written.
pub trait Timestamped: Record {
    /// One of this moment.
    fn now() -> Self;
    /// Its moment.
    fn date(&self) -> Timestamp;
}

impl<'a, R: Timestamped> Lease<'a, R> {
    /// Takes the next turn at some work, if nobody has written its record within `interval`.
    pub async fn take_if_due(
        metadata: &'a Metadata,
        key: Key<R>,
        interval: Duration,
    ) -> Result<Option<Self>> {
        // A record that is out of date loses the race below.
        let last = metadata.glance().get(&key).await?;
        if last.as_ref().is_some_and(|last| !has_passed(last.value.date(), interval)) {
            return Ok(None);
        }
        let mut lease = Self::new(metadata, key, last.map(|last| last.version), interval);
        Ok(lease.write(&R::now()).await?.then_some(lease))
    }

    /// Puts the next turn off for as long as `work` lasts. The work goes on if the lease is lost.
    pub async fn renew_during<T>(mut self, work: impl Future<Output = T>) -> T {
        let renew = async {
            loop {
                sleep(2 * self.period).await;
                self.write(&R::now()).await.ok();
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            never = renew => never,
        }
    }
}

/// Whether `interval` has passed `since` a time that any node wrote. A date far in the future came
/// from a wrong clock, and must not put work off until then.
pub fn has_passed(since: Timestamp, interval: Duration) -> bool {
    since.age() >= interval || since > Timestamp::now() + interval
}
