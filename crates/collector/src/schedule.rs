//! When background work is due, among any number of workers and with no master.
//!
//! A turn only spares work. A wrong clock makes work early or late, and never wrong.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Partition, Record};
use tessera_runtime::{Throttle, Timestamp};

use crate::{Collector, Error, Options, Report, Result, Start};

/// When someone last began a scheduled collection.
#[derive(Serialize, Deserialize)]
struct Turn(Timestamp);

impl Record for Turn {
    const TABLE: &'static str = "collection-turn";
}

/// The latest collection to have ended, on any node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastRun {
    /// When it ended.
    pub ended_at: Timestamp,
    /// What it had done by then.
    pub report: Report,
    /// What stopped it, if it did not finish.
    pub error: Option<String>,
}

/// A [`LastRun`] as JSON, so that a release can add a count without hiding the record from others.
#[derive(Serialize, Deserialize)]
struct StoredRun(String);

impl Record for StoredRun {
    const TABLE: &'static str = "last-collection-json";
}

impl Collector {
    /// Collects, if no worker has begun to within `interval`. A new store waits one interval.
    pub(crate) async fn collect_if_due(
        &self,
        interval: Duration,
        options: &Options,
        throttle: &Throttle,
    ) -> Result<Option<Report>> {
        let options =
            Options { start: Start::ResumeIfStalled, obeys_pause: true, ..options.clone() };
        match self.take_turn(interval).await? {
            true => self.collect(&options, throttle).await.map(Some),
            false => Ok(None),
        }
    }

    /// The latest collection to have ended, unless there has been none.
    pub async fn last_run(&self) -> Result<Option<LastRun>> {
        let stored = self.store.metadata().get(&Key::<StoredRun>::new(Partition(0))).await?;
        Ok(stored.and_then(|stored| serde_json::from_str(&stored.value.0).ok()))
    }

    pub(crate) async fn record_run(&self, report: &Report, error: Option<&Error>) {
        let (report, error) = (report.clone(), error.map(Error::to_string));
        let last = LastRun { ended_at: Timestamp::now(), report, error };
        let last = StoredRun(serde_json::to_string(&last).expect("a report can be serialised"));
        if let Err(error) = self.store.metadata().put(&Key::new(Partition(0)), &last).await {
            tracing::warn!(%error, "the end of a collection was not recorded");
        }
    }

    async fn take_turn(&self, interval: Duration) -> Result<bool> {
        let key = Key::<Turn>::new(Partition(0));
        let last = self.store.metadata().get(&key).await?;
        if last.as_ref().is_some_and(|last| !has_passed(last.value.0, interval)) {
            return Ok(false);
        }
        let seen = last.map(|last| last.version);
        let taken = self.store.metadata().put_if(&key, seen, &Turn(Timestamp::now())).await?;
        Ok(taken.is_committed() && seen.is_some())
    }
}

/// A date far in the future came from a wrong clock, and must not put work off until then.
pub(crate) fn has_passed(since: Timestamp, interval: Duration) -> bool {
    since.age() >= interval || since > Timestamp::now() + interval
}
