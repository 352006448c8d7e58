//! Which collections are under way and how far each has come, for `tessera gc status`.
//!
//! A run only counts in memory. Its node copies that to a record, so no run waits for a report.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_jobs::has_passed;
use tessera_metadata::{Key, Partition, Record};
use tessera_runtime::{Reserve, Timestamp, random};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::run::Run;
use crate::{Collector, Result};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A report this old is of a node that has stopped.
const REPORT_LIFETIME: Duration = Duration::from_secs(30);

/// A collection that has not ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Running {
    /// When it began, or was resumed.
    pub began_at: Timestamp,
    /// What it is doing, in words.
    pub phase: String,
    /// Since when.
    pub phase_began_at: Timestamp,
    /// How much of that is finished, by all workers. A short phase has no count.
    pub progress: Option<PhaseProgress>,
}

/// How far a phase has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PhaseProgress {
    /// What is counted, such as `partitions`.
    pub unit: String,
    /// How many are finished.
    pub done: usize,
    /// How many there are, if that is known.
    pub total: Option<usize>,
}

/// One node's list of [`Running`] as JSON, so that a release can add a field. Its key is random.
#[derive(Serialize, Deserialize)]
struct NodeReport {
    written_at: Timestamp,
    runs: String,
}

impl Record for NodeReport {
    const TABLE: &'static str = tessera_metadata::table!("running-collections", Dropped);
    const REPEATABLE: bool = true;
}

impl NodeReport {
    fn has_expired(&self) -> bool {
        has_passed(self.written_at, REPORT_LIFETIME)
    }
}

/// The collections that one node is running.
pub(crate) type LocalRuns = watch::Sender<BTreeMap<u64, Running>>;

/// A run's entry in [`LocalRuns`], until it is dropped. The default one has no entry, and does nothing.
#[derive(Default)]
pub(crate) struct Tracker {
    runs: LocalRuns,
    run: u64,
}

impl Tracker {
    pub(crate) fn new(runs: LocalRuns, run: u64) -> Self {
        let running = Running { began_at: Timestamp::now(), ..Running::default() };
        runs.send_modify(|runs| _ = runs.insert(run, running));
        Self { runs, run }
    }

    pub(crate) fn begin(&self, phase: &str) {
        tracing::debug!(phase, run = self.run, "a phase of a collection begins");
        self.change(|it| {
            (it.phase, it.phase_began_at, it.progress) = (phase.into(), Timestamp::now(), None)
        });
    }

    pub(crate) fn count(&self, unit: &str, done: usize, total: Option<usize>) {
        self.change(|it| it.progress = Some(PhaseProgress { unit: unit.into(), done, total }));
    }

    pub(crate) fn advance(&self, by: usize) {
        self.change(|it| it.progress.iter_mut().for_each(|progress| progress.done += by));
    }

    /// The reporter is woken only when a run begins or ends.
    fn change(&self, change: impl FnOnce(&mut Running)) {
        self.runs.send_if_modified(|runs| {
            runs.get_mut(&self.run).map(change);
            false
        });
    }
}

impl Drop for Tracker {
    fn drop(&mut self) {
        self.runs.send_modify(|runs| _ = runs.remove(&self.run));
    }
}

#[tessera_runtime::boxed]
impl Collector {
    /// The collections that are running on any node, the oldest first. Dry runs are left out.
    pub async fn running(&self) -> Result<Vec<Running>> {
        let mut reports = self.store.metadata().scan_all(Key::<NodeReport>::new(Partition(0)));
        let mut all = Vec::new();
        while let Some((_, report)) = reports.try_next().await? {
            if !report.value.has_expired() {
                all.extend(
                    serde_json::from_str::<Vec<Running>>(&report.value.runs).unwrap_or_default(),
                );
            }
        }
        all.sort_by_key(|run| run.began_at);
        Ok(all)
    }

    /// Tells other nodes of this one's collections, until it is dropped. Between runs it makes no call.
    pub async fn keep_reporting(self) {
        let key = Key::<NodeReport>::new(Partition(0)).with(random::<[u8; 16]>());
        let (metadata, mut runs) = (self.store.metadata(), self.local_runs.subscribe());
        loop {
            runs.wait_for(|runs| !runs.is_empty()).await.map(drop).ok();
            let mut has_reported = false;
            while timeout(REPORT_INTERVAL, runs.wait_for(BTreeMap::is_empty)).await.is_err() {
                let json = serde_json::to_string(&Vec::from_iter(runs.borrow().values()));
                let runs = json.expect("it can be serialised");
                let report = NodeReport { written_at: Timestamp::now(), runs };
                Reserve::open_to(metadata.put(&key, &report)).await.ok();
                has_reported = true;
            }
            if has_reported {
                let _or_else_it_expires = Reserve::open_to(metadata.delete(&key)).await;
            }
        }
    }
}

#[tessera_runtime::boxed]
impl Run<'_> {
    /// Shows that the present phase is finished in so many partitions.
    pub(crate) fn show_partitions_done(&self, done: usize) {
        self.tracker.count("partitions", done, Some(self.metadata().partitions().len()));
    }

    pub(crate) async fn remove_expired_reports(&self) -> Result<()> {
        self.drop_if(Partition(0), NodeReport::has_expired).await
    }
}
