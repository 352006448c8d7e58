//! When background work is due, among any number of workers and with no master.
//!
//! A turn only spares work. A wrong clock makes work early or late, and never wrong.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_jobs::{Lease, Timestamped};
use tessera_metadata::{Key, Partition, Record};
use tessera_runtime::{Throttle, Timestamp};

use crate::{Collector, Error, Options, Report, Result, Start};

/// When someone last began a scheduled collection.
#[derive(Serialize, Deserialize)]
struct Turn(Timestamp);

impl Record for Turn {
    const TABLE: &'static str = tessera_metadata::table!("collection-turn", First);
}

impl Timestamped for Turn {
    fn now() -> Self {
        Self(Timestamp::now())
    }

    fn date(&self) -> Timestamp {
        self.0
    }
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
    const TABLE: &'static str = tessera_metadata::table!("last-collection-json", First);
}

#[tessera_runtime::boxed]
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
        let turn =
            Lease::take_if_due(self.store.metadata(), Key::<Turn>::new(Partition(0)), interval);
        match turn.await?.is_some_and(|turn| !turn.is_first()) {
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
}
