//! Notices, which say in which partitions there are jobs, so that idle workers read one page
//! instead of searching thousands of queues.
//!
//! Whoever queues a job then posts a notice. Whoever follows a notice and finds nothing due moves it
//! to the time when something will be, or takes it down, unless it has been posted again meanwhile.
//! A notice that a crash kept from being posted costs only time: the patrol finds its job.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_catalog::RepositoryName;
use tessera_metadata::{Key, MAX_OPERATIONS, Partition, Record, Transaction, Versioned};
use tessera_migration::HOME;
use tessera_runtime::{Timestamp, random};
use tokio::time::sleep;

use super::Job;
use crate::Result;
use crate::work::queue::Queue;

/// All workers together look at the notices at most this often, however many there are.
const POLL_SPACING: Duration = Duration::from_millis(20);
pub(crate) const SHORTEST_POLL: Duration = Duration::from_millis(250);
const POLLS_PER_PATROL: u32 = 8;
pub(super) const PAGE_NOTICES: usize = 16;

/// Says that a queue has a job. Notices sort by when it is due.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Notice {
    pub(super) due: Timestamp,
    pub(super) partition: u16,
    /// The repository that users are waiting for, if that is why it was posted.
    pub(super) in_demand: Option<RepositoryName>,
}

impl Record for Notice {
    const TABLE: &'static str = "migration-notice";
}

impl Notice {
    /// Before any real time, and after any demand.
    pub(super) const AT_ONCE: Timestamp = Timestamp(1);

    pub(super) fn at(due: Timestamp, partition: Partition) -> Self {
        Self { due, partition: partition.0, in_demand: None }
    }

    pub(super) fn of_demand(partition: Partition, name: RepositoryName) -> Self {
        Self { due: Timestamp(0), partition: partition.0, in_demand: Some(name) }
    }

    pub(super) fn key(&self) -> Key<Self> {
        let name = self.in_demand.as_ref().map(ToString::to_string).unwrap_or_default();
        Key::new(HOME).with(self.due.0.to_be_bytes()).with(self.partition.to_be_bytes()).with(name)
    }

    pub(super) fn post_in(&self, transaction: &mut Transaction) {
        transaction.put(&self.key(), self);
    }
}

impl Queue {
    /// Tells this node how many workers there are, itself included, so that it can do its share of
    /// the polling and leave others their share of the work.
    pub(crate) fn set_workers(&self, count: usize) {
        self.workers.store(count.max(1) as u32, Ordering::Relaxed);
        self.window.share_with(count, self.poll_interval());
        self.orders.refresh_every(self.poll_interval());
    }

    pub(crate) fn worker_count(&self) -> u32 {
        self.workers.load(Ordering::Relaxed)
    }

    /// How long it takes for every worker to have looked at the notices.
    pub(super) fn round(&self) -> Duration {
        POLL_SPACING * self.workers.load(Ordering::Relaxed)
    }

    /// Together, the workers follow about two pages of notices in a round.
    pub(super) fn notices_to_follow(&self) -> usize {
        (2 * PAGE_NOTICES / self.workers.load(Ordering::Relaxed) as usize).max(2)
    }

    pub(crate) fn poll_interval(&self) -> Duration {
        self.round().max(SHORTEST_POLL)
    }

    /// Says that jobs have just been queued in these partitions.
    pub(crate) async fn announce(&self, partitions: BTreeSet<Partition>) -> Result<()> {
        let notices = partitions.into_iter().map(|each| Notice::at(Notice::AT_ONCE, each));
        self.post(&notices.collect::<Vec<_>>()).await
    }

    pub(super) async fn post(&self, notices: &[Notice]) -> Result<()> {
        for batch in notices.chunks(MAX_OPERATIONS) {
            let mut transaction = Transaction::new(HOME);
            batch.iter().for_each(|notice| notice.post_in(&mut transaction));
            let _unconditional = self.metadata.commit(transaction).await?;
            self.news.notify_one();
        }
        Ok(())
    }

    /// The partitions of the first few notices.
    pub(crate) async fn noticed_partitions(&self) -> Result<BTreeSet<Partition>> {
        let page = self.metadata.scan(&Key::<Notice>::new(HOME), None, PAGE_NOTICES).await?;
        Ok(page.into_iter().map(|(_, notice)| Partition(notice.value.partition)).collect())
    }

    /// Moves a notice to another time, or takes it down. Returns whether it was still as `seen`.
    pub(super) async fn refile(&self, seen: &Versioned<Notice>, due: Option<Timestamp>) -> bool {
        let mut transaction = Transaction::new(HOME);
        transaction.require(&seen.value.key(), Some(seen.version));
        transaction.delete(&seen.value.key());
        if let Some(due) = due {
            Notice { due, ..seen.value.clone() }.post_in(&mut transaction);
        }
        self.metadata.commit(transaction).await.is_ok_and(|outcome| outcome.is_committed())
    }

    /// Visits each queue in turn, slowly, and announces any that has a job.
    pub(super) async fn patrol(&self) -> ! {
        let count = self.metadata.partitions().len() as u16;
        let mut partition = Partition(random::<u16>() % count);
        loop {
            sleep(self.poll_interval() * POLLS_PER_PATROL).await;
            partition.0 = (partition.0 + 1) % count;
            let first = self.metadata.glance().scan(&Key::<Job>::new(partition), None, 1).await;
            if first.is_ok_and(|first| !first.is_empty()) {
                self.announce([partition].into()).await.ok();
            }
        }
    }
}
