//! A hub's takeover as tasks in a [queue](tessera_jobs::queue).
//!
//! A job lies in its repository's partition, so it is queued in the same transaction as the change
//! that calls for it.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, File, Kind, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_jobs::queue::{SHORTEST_POLL, Task as _};
use tessera_legacy::{Cursor, Window};
use tessera_metadata::tables::{Place, Placement};
use tessera_metadata::{Key, Metadata, Partition, Transaction};
use tessera_migration::{HOME, Orders};
use tessera_store::RepositoryId;

use super::Purpose;
use crate::Result;
use crate::import::{Strand, StrandId};
use crate::keys::partition_of;

/// All workers together read whether the legacy hub is slow about this often, and each at least once a second.
const SLOWDOWN_SPACING: Duration = Duration::from_millis(4);
const LONGEST_WINDOW_ROUND: Duration = Duration::from_secs(1);

/// Something for a worker to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Task {
    /// List the legacy hub from this place on, and queue its repositories.
    Discover { purpose: Purpose, kind: Kind, cursor: Option<Cursor> },
    /// Take a repository to its goal.
    Repository(RepositoryName),
    /// Copy one strand of a repository's files.
    Strand { name: RepositoryName, repository: RepositoryId, strand: StrandId, bytes_left: u64 },
    /// Compare a repository with the legacy hub's.
    Verify { name: RepositoryName, round: u64 },
    /// Read some of a repository's files back, for the job that is comparing it. There is at least one.
    ReadBack { name: RepositoryName, repository: RepositoryId, files: Vec<File> },
    /// Try its owner's tokens on a repository that has switched, if they are many.
    Sweep { name: RepositoryName, repository: RepositoryId },
}

impl Task {
    pub(crate) fn first_page(purpose: Purpose) -> Self {
        Self::Discover { purpose, kind: Kind::ALL[0], cursor: None }
    }

    pub(crate) fn name(&self) -> Option<&RepositoryName> {
        match self {
            Self::Discover { .. } => None,
            Self::Repository(name)
            | Self::Strand { name, .. }
            | Self::Verify { name, .. }
            | Self::ReadBack { name, .. }
            | Self::Sweep { name, .. } => Some(name),
        }
    }

    /// Whether a round of `verify` has no result until this is done.
    pub(crate) fn decides_a_round(&self) -> bool {
        matches!(self, Self::Verify { .. } | Self::Discover { purpose: Purpose::Verify { .. }, .. })
    }

    pub(super) fn moves_bytes(&self) -> bool {
        matches!(self, Self::Strand { .. } | Self::ReadBack { .. })
    }

    pub(super) fn is_sweep(&self) -> bool {
        matches!(self, Self::Sweep { .. })
    }

    /// The repository that it takes to its goal, if that is what it does.
    pub(super) fn advances(&self) -> Option<&RepositoryName> {
        if let Self::Repository(name) = self { Some(name) } else { None }
    }

    /// The repository whose files it reads back, if that is what it does.
    pub(super) fn reads_back(&self) -> Option<RepositoryId> {
        if let Self::ReadBack { repository, .. } = self { Some(*repository) } else { None }
    }
}

impl tessera_jobs::queue::Task for Task {
    const JOB_TABLE: &'static str = tessera_metadata::table!("migration-job", By(place));
    const NOTICE_TABLE: &'static str = tessera_metadata::table!("migration-notice", Anywhere);
    type Subject = RepositoryName;
    type Part = Sha256;

    fn jobs_of(partition: Partition, name: &RepositoryName) -> Key<Job> {
        let of_account = Key::new(partition).with(name.owner()).with([0]);
        of_account.with(format!("{}/{}\0", name.kind().plural(), name.name()))
    }

    fn account(&self) -> &str {
        self.name().map_or("", RepositoryName::owner)
    }

    fn bytes_left(&self) -> u64 {
        if let Self::Strand { bytes_left, .. } = self { *bytes_left } else { 0 }
    }
}

/// The key is `OWNER\0KIND/NAME\0`, with no owner for a job of the whole migration.
fn place<'a>(key: &'a [u8], value: &'a [u8]) -> Option<Place<'a>> {
    let mut fields = key.split(|byte| *byte == 0);
    let (owner, rest) = (fields.next()?, fields.next()?);
    if owner.is_empty() {
        return Placement::First.of(key, value);
    }
    let mut rest = rest.split(|byte| *byte == b'/');
    Some(Place::WithName([rest.next()?, owner, rest.next()?].join(&b'/').into()))
}

pub(crate) type Job = tessera_jobs::queue::Job<Task>;
pub(crate) type HeldJob = tessera_jobs::queue::HeldJob<Task>;

pub(crate) fn awaits_strands(job: &Job) -> bool {
    job.is_resting() && matches!(job.task, Task::Repository(_))
}

/// The queue of these tasks, and the ways to add to it.
pub(crate) struct Queue {
    pub(crate) jobs: tessera_jobs::queue::Queue<Task>,
    pub(crate) metadata: Metadata,
    pub(crate) catalog: Catalog,
    pub(crate) orders: Arc<Orders>,
    /// For requests to the legacy hub that no user is waiting for.
    pub(crate) window: Arc<Window>,
}

impl Deref for Queue {
    type Target = tessera_jobs::queue::Queue<Task>;

    fn deref(&self) -> &Self::Target {
        &self.jobs
    }
}

#[tessera_runtime::boxed]
impl Queue {
    /// Tells this node how many workers there are, itself included.
    pub(crate) fn set_workers(&self, count: usize) {
        self.jobs.share_with(count);
        let news_of_the_hub = SLOWDOWN_SPACING * self.worker_count();
        self.window.share_with(count, news_of_the_hub.clamp(SHORTEST_POLL, LONGEST_WINDOW_ROUND));
        self.orders.refresh_every(self.slow_poll());
    }

    /// The key of a repository's own job, and the prefix of its strands' jobs.
    pub(crate) fn jobs_of(&self, name: &RepositoryName) -> Key<Job> {
        Task::jobs_of(partition_of(&self.catalog, name), name)
    }

    /// The prefix of the jobs that read a repository's files back.
    pub(crate) fn read_backs_of(&self, name: &RepositoryName) -> Key<Job> {
        self.jobs_of(name).with("read-back")
    }

    pub(super) fn key_of_job(&self, task: &Task) -> Key<Job> {
        match task {
            Task::Discover { purpose: Purpose::Migrate { .. }, .. } => {
                Key::new(HOME).with("\0migrate")
            }
            Task::Discover { purpose: Purpose::Verify { .. }, .. } => {
                Key::new(HOME).with("\0verify")
            }
            // A round that has stalled must not take the place of the next one's job.
            Task::Verify { name, round } => {
                self.jobs_of(name).with("verify").with(round.to_be_bytes())
            }
            Task::ReadBack { name, files, .. } => self.read_backs_of(name).with(files[0].sha256.0),
            Task::Repository(name) => self.jobs_of(name),
            Task::Sweep { name, repository } => {
                self.jobs_of(name).with("sweep").with(repository.as_bytes())
            }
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
            self.announce_in(transaction);
        }
        transaction.put(&key, &Job::new(task));
    }

    /// Has a worker look at a repository now, and retry whatever blocks it.
    pub(crate) async fn look_again(&self, name: &RepositoryName) -> Result<()> {
        self.submit(Task::Repository(name.clone())).await?;
        Ok(self.announce([partition_of(&self.catalog, name)].into()).await?)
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

    /// Brings forward those of a repository's jobs that were put off, for having failed or to wait
    /// for one that has.
    pub(crate) async fn retry_strands(&self, name: &RepositoryName) -> Result<()> {
        let mut jobs = self.metadata.scan_all::<Job>(self.jobs_of(name));
        while let Some((key, seen)) = jobs.try_next().await? {
            if (seen.value.failures > 0 && !seen.value.is_running()) || awaits_strands(&seen.value)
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

    /// Few large partitions would fill memory, and thousands of small ones take long one by one.
    pub(crate) fn partitions_at_once(&self) -> usize {
        (self.metadata.partitions().len() / 32).clamp(8, 128)
    }
}
