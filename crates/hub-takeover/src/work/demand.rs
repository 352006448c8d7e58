//! Moves first what users are pulling, so that it crosses the legacy hub's link once and not once
//! for each of them.
//!
//! A gateway that relays or stores a file for a pull marks its repository's jobs. For a few seconds such a job is taken
//! before others, even by a full worker, begins with that file, and goes first within the rate limit.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use quick_cache::sync::Cache;
use tessera_catalog::{Catalog, RepositoryName};
use tessera_chunking::Sha256;
use tessera_jobs::queue::{Demand, Notice};
use tessera_legacy::{Body, LegacyHub, Object};
use tessera_metadata::{FormatLevel, Metadata, Transaction};
use tessera_migration::Orders;
use tessera_runtime::Timestamp;
use tokio::time::{Instant, sleep};

use super::{HeldJob, Job, Task, Urgency};
use crate::Result;
use crate::keys::partition_of;
use crate::report::metrics::Metrics;
use crate::work::queue::Queue;

/// A job's mark is renewed at most this often, however many gateways there are.
const RENEWAL: Duration = Duration::from_secs(1);
/// A gateway looks at a repository's jobs at most this often, however many pull from it.
const LOOKING: Duration = Duration::from_millis(500);
pub(super) const MAX_JOBS_MARKED: usize = 32;

/// Notes which files users are pulling, so that their jobs go first.
#[derive(Clone)]
pub(crate) struct DemandNotes {
    pub(crate) metadata: Metadata,
    pub(crate) catalog: Catalog,
    pub(crate) legacy: Arc<dyn LegacyHub>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) orders: Arc<Orders>,
    /// When this node last said that a repository is in demand.
    pub(crate) demanded: Arc<Cache<RepositoryName, Instant>>,
    pub(crate) queue: Arc<Queue>,
}

#[tessera_runtime::boxed]
impl DemandNotes {
    /// Part of a large file from the legacy hub, for a user.
    pub(crate) fn relay(&self, name: &RepositoryName, object: Object, range: Range<u64>) -> Body {
        self.note_demand(name, object.sha256);
        let relayed = self.metrics.relayed_bytes.clone();
        let body = self.legacy.download(name, object, range);
        body.inspect_ok(move |piece| _ = relayed.inc_by(piece.len() as u64)).boxed()
    }

    pub(crate) fn note_demand(&self, name: &RepositoryName, file: Sha256) {
        if self.demanded.get(name).is_some_and(|noted| noted.elapsed() < LOOKING) {
            return;
        }
        self.demanded.insert(name.clone(), Instant::now());
        let (demand, name) = (self.clone(), name.clone());
        tokio::spawn(async move {
            if let Err(error) = demand.mark(name, file, Urgency::Urgent).await {
                tracing::debug!(%error, "a repository in demand keeps its place in the queue");
            }
        });
    }

    pub(super) async fn mark(
        &self,
        name: RepositoryName,
        file: Sha256,
        urgency: Urgency,
    ) -> Result<()> {
        if !self.orders.recent().await?.is_working() {
            return Ok(());
        }
        let is_pressing =
            urgency == Urgency::Pressing && self.metadata.has_format(FormatLevel::FIVE).await?;
        let partition = partition_of(&self.catalog, &name);
        let (mut transaction, mut marked) = (Transaction::new(partition), Vec::new());
        for (key, seen) in
            self.metadata.glance().scan(&self.queue.jobs_of(&name), None, MAX_JOBS_MARKED).await?
        {
            let job = seen.value;
            let can_hurry = match job.task {
                Task::Strand { .. } => job.is_due() || job.is_running(),
                Task::Repository(_) => job.is_due(),
                _ => false,
            };
            let is_due = job.demand.is_none_or(|demand| {
                demand.at.age() >= RENEWAL || is_pressing && !demand.is_pressing
            });
            if can_hurry && is_due && job.urgency() <= urgency {
                let job = Job {
                    demand: Some(Demand { part: file, at: Timestamp::now(), is_pressing }),
                    ..job
                };
                transaction.require(&key, Some(seen.version));
                transaction.put(&key, &job);
                marked.push(job);
            }
        }
        if !marked.is_empty()
            && self.metadata.commit(transaction).await?.is_committed()
            && marked.iter().any(Job::is_due)
        {
            self.queue.post(&[Notice::of_demand(partition, name, is_pressing)]).await?;
        }
        Ok(())
    }

    /// Keeps a lease abreast of its job's mark: closely at first, and later only when it is renewed.
    /// With no rate limit, the mark matters only between files, when the job is read anyway.
    pub(super) async fn watch_demand(&self, lease: &HeldJob) -> ! {
        let is_limited = self.orders.recent().await.is_ok_and(|it| it.bytes_per_second.is_some());
        let mut pause = LOOKING / 2;
        while is_limited && pause < RENEWAL * 3 {
            sleep(pause).await;
            pause += pause / 4;
            if let Ok(Some(job)) = self.metadata.glance().get(&lease.key).await {
                lease.note(&job.value);
            }
        }
        loop {
            std::future::pending::<()>().await;
        }
    }
}
