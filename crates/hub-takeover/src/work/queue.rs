//! Jobs and their leases.
//!
//! A job lies in its repository's partition, so it is queued in the same transaction as the change
//! that calls for it, and it is deleted when done: the queue holds only what is left.
//!
//! A lease only spares work. No promise rests on it, and two workers on one job are never wrong.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use futures::TryStreamExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, File, Kind, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_legacy::{Cursor, Window};
use tessera_metadata::{Key, Metadata, Record, Transaction, Versioned};
use tessera_migration::{HOME, Orders};
use tessera_runtime::{Timestamp, random};
use tessera_store::RepositoryId;
use tokio::sync::Notify;

use super::Purpose;
use super::demand::Demand;
use super::notices::Notice;
use crate::import::{Strand, StrandId};
use crate::keys::partition_of;
use crate::{Error, MAX_ATTEMPTS, Result, Settings};

/// No job is put off for longer. One that seems to be was dated by a wrong clock.
pub(super) const LONGEST_DELAY: Duration = Duration::from_secs(600);

/// Passing faults count only up to this, which puts a job off for 8 s. So an outage neither outlasts
/// its cause, nor blocks anything.
pub(crate) const MAX_PASSING_FAILURES: u32 = 6;
/// It takes half a minute to a minute to fail this often.
const BLOCKING_FAILURES: u32 = MAX_PASSING_FAILURES + 3;

/// Something for a worker to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Task {
    /// List the legacy hub from this place on, and queue its repositories.
    Enrol { purpose: Purpose, kind: Kind, cursor: Option<Cursor> },
    /// Take a repository to its goal.
    Repository(RepositoryName),
    /// Copy one strand of a repository's files.
    Strand { name: RepositoryName, repository: RepositoryId, strand: StrandId, bytes_left: u64 },
    /// Compare a repository with the legacy hub's.
    Verify { name: RepositoryName, round: u64 },
    /// Read some of a repository's files back, for the job that is comparing it. There is at least one.
    ReadBack { name: RepositoryName, repository: RepositoryId, files: Vec<File> },
}

impl Task {
    pub(crate) fn first_page(purpose: Purpose) -> Self {
        Self::Enrol { purpose, kind: Kind::ALL[0], cursor: None }
    }

    pub(crate) fn name(&self) -> Option<&RepositoryName> {
        match self {
            Self::Enrol { .. } => None,
            Self::Repository(name)
            | Self::Strand { name, .. }
            | Self::Verify { name, .. }
            | Self::ReadBack { name, .. } => Some(name),
        }
    }

    /// Whether a round of `verify` has no result until this is done.
    pub(crate) fn decides_a_round(&self) -> bool {
        matches!(self, Self::Verify { .. } | Self::Enrol { purpose: Purpose::Verify { .. }, .. })
    }

    pub(super) fn moves_bytes(&self) -> bool {
        matches!(self, Self::Strand { .. } | Self::ReadBack { .. })
    }

    /// The repository that it takes to its goal, if that is what it does.
    pub(super) fn advances(&self) -> Option<&RepositoryName> {
        if let Self::Repository(name) = self { Some(name) } else { None }
    }

    /// The repository whose files it reads back, if that is what it does.
    pub(super) fn reads_back(&self) -> Option<RepositoryId> {
        if let Self::ReadBack { repository, .. } = self { Some(*repository) } else { None }
    }

    pub(super) fn bytes_left(&self) -> u64 {
        if let Self::Strand { bytes_left, .. } = self { *bytes_left } else { 0 }
    }

    /// Among whom work is shared fairly.
    pub(super) fn account(&self) -> &str {
        self.name().map_or("", RepositoryName::owner)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Job {
    pub(crate) task: Task,
    /// Nobody takes it before this. While it has a holder, this is when their lease ends.
    pub(crate) due: Timestamp,
    pub(crate) holder: Option<u64>,
    /// How often it has been taken since it was queued.
    pub(crate) turns: u32,
    /// How many turns in a row have failed.
    pub(crate) failures: u32,
    /// What an operator should know of the last of them.
    pub(crate) problems: Vec<String>,
    pub(super) demand: Option<Demand>,
}

impl Record for Job {
    const TABLE: &'static str = "migration-job";
}

impl Job {
    pub(super) fn is_due(&self) -> bool {
        let now = Timestamp::now();
        self.due <= now || self.due > now + 2 * LONGEST_DELAY
    }

    pub(crate) fn is_running(&self) -> bool {
        self.holder.is_some() && !self.is_due()
    }

    /// Whether it has failed for so long, and not by a passing fault, that someone must step in.
    pub(crate) fn is_blocked(&self) -> bool {
        self.holder.is_none() && self.failures >= BLOCKING_FAILURES
    }

    pub(crate) fn awaits_strands(&self) -> bool {
        let is_resting = self.holder.is_none() && !self.is_due() && self.failures == 0;
        is_resting && matches!(self.task, Task::Repository(_))
    }

    /// The file that users are pulling from its repository, if they are.
    pub(super) fn demand(&self) -> Option<Sha256> {
        self.demand?.file()
    }
}

/// One worker's hold on one job.
pub(crate) struct Lease {
    pub(super) key: Key<Job>,
    /// The job as it was when taken.
    pub(crate) job: Job,
    /// Its mark as last seen.
    demand: Mutex<Option<Demand>>,
    /// The job as this worker last wrote it, which spares a read before the next write.
    written: Mutex<Option<Versioned<Job>>>,
}

impl Lease {
    pub(super) fn note(&self, job: &Job) {
        *self.demand.lock() = job.demand;
    }

    pub(super) fn demand(&self) -> Option<Sha256> {
        (*self.demand.lock())?.file()
    }
}

/// The queue of jobs, and the notices that say where jobs are.
pub(crate) struct Queue {
    pub(crate) metadata: Metadata,
    pub(crate) catalog: Catalog,
    pub(crate) settings: Settings,
    pub(crate) orders: Arc<Orders>,
    pub(crate) workers: AtomicU32,
    /// For requests to the legacy hub that no user is waiting for.
    pub(crate) window: Arc<Window>,
    /// Tells this node's worker that there may be a new job.
    pub(crate) news: Arc<Notify>,
}

impl Queue {
    /// The key of a repository's own job, and the prefix of its strands' jobs. An account's jobs
    /// are adjacent, so that a search can leap over them.
    pub(crate) fn jobs_of(&self, name: &RepositoryName) -> Key<Job> {
        (Key::new(partition_of(&self.catalog, name)).with(name.owner()).with([0])).with(format!(
            "{}/{}\0",
            name.kind().plural(),
            name.name()
        ))
    }

    /// The prefix of the jobs that read a repository's files back.
    pub(crate) fn read_backs_of(&self, name: &RepositoryName) -> Key<Job> {
        self.jobs_of(name).with("read-back")
    }

    fn key_of_job(&self, task: &Task) -> Key<Job> {
        match task {
            Task::Enrol { purpose: Purpose::Migrate { .. }, .. } => {
                Key::new(HOME).with("\0migrate")
            }
            Task::Enrol { purpose: Purpose::Verify { .. }, .. } => Key::new(HOME).with("\0verify"),
            // A round that has stalled must not take the place of the next one's job.
            Task::Verify { name, round } => {
                self.jobs_of(name).with("verify").with(round.to_be_bytes())
            }
            Task::ReadBack { name, files, .. } => self.read_backs_of(name).with(files[0].sha256.0),
            Task::Repository(name) => self.jobs_of(name),
            Task::Strand { name, strand, .. } => self.jobs_of(name).with(strand),
        }
    }

    /// Makes `transaction` queue a task afresh. Whoever holds it loses their lease, and so cannot
    /// strike it off on the strength of what they saw before this.
    ///
    /// A repository's task must be [announced](Self::announce) afterwards.
    pub(crate) fn enqueue(&self, transaction: &mut Transaction, task: Task) {
        let key = self.key_of_job(&task);
        if task.name().is_none() {
            Notice::at(Notice::AT_ONCE, HOME).post_in(transaction);
        }
        let (due, problems) = (Timestamp(0), Vec::new());
        let job = Job { task, due, holder: None, turns: 0, failures: 0, problems, demand: None };
        transaction.put(&key, &job);
    }

    /// Has a worker look at a repository now, and retry whatever blocks it.
    pub(crate) async fn look_again(&self, name: &RepositoryName) -> Result<()> {
        self.submit(Task::Repository(name.clone())).await?;
        self.announce([partition_of(&self.catalog, name)].into()).await
    }

    /// Queues a task afresh, in a transaction of its own.
    pub(crate) async fn submit(&self, task: Task) -> Result<()> {
        let mut transaction =
            Transaction::new(task.name().map_or(HOME, |name| partition_of(&self.catalog, name)));
        self.enqueue(&mut transaction, task);
        let _unconditional = self.metadata.commit(transaction).await?;
        Ok(())
    }

    /// The same, unless the task is queued already. Whoever holds it then keeps their lease.
    pub(crate) async fn submit_once(&self, task: Task) -> Result<()> {
        let key = self.key_of_job(&task);
        let mut transaction = Transaction::new(key.partition());
        transaction.require(&key, None);
        self.enqueue(&mut transaction, task);
        let _has_a_job_either_way = self.metadata.commit(transaction).await?;
        Ok(())
    }

    /// `None` if the job has changed since it was seen.
    pub(super) async fn take(&self, key: Key<Job>, seen: Versioned<Job>) -> Result<Option<Lease>> {
        let job = Job {
            due: Timestamp::now() + self.settings.lease,
            holder: Some(random()),
            turns: seen.value.turns.saturating_add(1),
            ..seen.value
        };
        let mut transaction = Transaction::new(key.partition());
        transaction.require(&key, Some(seen.version));
        transaction.put(&key, &job);
        Ok(self.metadata.commit(transaction).await?.version().map(|version| {
            let written = Mutex::new(Some(Versioned { value: job.clone(), version }));
            Lease { key, demand: Mutex::new(job.demand), written, job }
        }))
    }

    /// Replaces a held job with what `change` makes of it, or with nothing.
    pub(crate) async fn amend(
        &self,
        lease: &Lease,
        change: impl Fn(Job) -> Option<Job>,
    ) -> Result<()> {
        for _ in 0..MAX_ATTEMPTS {
            // Gateways keep changing a job that is in demand.
            let written = lease.written.lock().take().filter(|_| lease.demand().is_none());
            let seen = match written {
                None => self.metadata.get(&lease.key).await?,
                written => written,
            };
            let seen = seen.filter(|seen| seen.value.holder == lease.job.holder);
            let Versioned { value, version } = seen.ok_or(Error::LeaseLost)?;
            lease.note(&value);
            let mut transaction = Transaction::new(lease.key.partition());
            transaction.require(&lease.key, Some(version));
            let changed = change(value);
            match &changed {
                Some(job) => transaction.put(&lease.key, job),
                None => transaction.delete(&lease.key),
            }
            if let Some(version) = self.metadata.commit(transaction).await?.version() {
                *lease.written.lock() = changed.map(|value| Versioned { value, version });
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// Brings forward those of a repository's jobs that were put off, for having failed or to wait
    /// for one that has.
    pub(crate) async fn retry_strands(&self, name: &RepositoryName) -> Result<()> {
        let mut jobs = self.metadata.scan_all::<Job>(self.jobs_of(name));
        while let Some((key, seen)) = jobs.try_next().await? {
            if (seen.value.failures > 0 && !seen.value.is_running()) || seen.value.awaits_strands()
            {
                let mut transaction = Transaction::new(key.partition());
                transaction.require(&key, Some(seen.version));
                self.enqueue(&mut transaction, seen.value.task);
                if self.metadata.commit(transaction).await?.is_committed() {
                    self.announce([key.partition()].into()).await?;
                }
            }
        }
        Ok(())
    }

    /// Gives a job to each strand that has none, which happens while its repository is set aside.
    pub(crate) async fn resume_strands(&self, repository: &Repository) -> Result<()> {
        let mut strands = self.metadata.scan_all(repository.id.key::<Strand>());
        while let Some((_, found)) = strands.try_next().await? {
            let (name, strand) = (repository.name.clone(), found.value.id());
            let key = self.jobs_of(&name).with(strand);
            if self.metadata.get(&key).await?.is_none() {
                let mut transaction = Transaction::new(key.partition());
                transaction.require(&key, None);
                let (repository, bytes_left) = (repository.id, found.value.bytes());
                self.enqueue(
                    &mut transaction,
                    Task::Strand { name, repository, strand, bytes_left },
                );
                let _has_a_job_either_way = self.metadata.commit(transaction).await?;
                self.announce([key.partition()].into()).await?;
            }
        }
        Ok(())
    }
}

impl Queue {
    /// Few large partitions would fill memory, and thousands of small ones take long one by one.
    pub(crate) fn partitions_at_once(&self) -> usize {
        (self.metadata.partitions().len() / 32).clamp(8, 128)
    }
}
