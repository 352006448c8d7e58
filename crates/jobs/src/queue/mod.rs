//! A queue for any number of jobs and workers.
//!
//! A job lies in the partition of what it is about, and is deleted when done: the queue holds only what
//! is left. Notices on the `job_board` say which partitions have jobs, and a [`Scheduler`] picks the next. A worker
//! then [takes](Queue::take) it, [renews](Queue::keep_renewing) its lease, and [releases](Queue::release) it.
//!
//! A lease only spares work, so two workers on one job must never be wrong.

mod held_job;
mod job;
mod job_board;
mod lease_contention;
mod scheduler;

use std::fmt::{Debug, Display};
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessera_metadata::{Key, Metadata, Partition};
use tokio::sync::Notify;

pub use self::held_job::{AmendError, Ending, HeldJob};
pub use self::job::{Demand, Job, MAX_PASSING_FAILURES};
pub use self::job_board::{Notice, SHORTEST_POLL};
pub use self::scheduler::{Capacity, Scheduler};

/// Something for a worker to do.
pub trait Task: Clone + Debug + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Where its jobs are stored.
    const JOB_TABLE: &'static str;
    /// Where their notices are.
    const NOTICE_TABLE: &'static str;
    /// What several jobs are about, and users may wait for, such as a repository.
    type Subject: Clone + Debug + Display + Ord + Serialize + DeserializeOwned + Send + Sync;
    /// What users want of that first, such as a file.
    type Part: Copy + Debug + Serialize + DeserializeOwned + Send + Sync;

    /// How the keys of a subject's jobs start. It must begin with their account and a zero byte, so
    /// that the scheduler can leap over an account's jobs.
    fn jobs_of(partition: Partition, subject: &Self::Subject) -> Key<Job<Self>>;

    /// Among whom work is shared fairly.
    fn account(&self) -> &str;

    /// Of an account's jobs, the longest goes first.
    fn bytes_left(&self) -> u64;
}

/// One node's handle to the jobs of one kind.
pub struct Queue<T> {
    metadata: Metadata,
    lease: Duration,
    workers: AtomicU32,
    news: Arc<Notify>,
    task: PhantomData<T>,
}

impl<T: Task> Queue<T> {
    /// A job is taken for `lease`. `news` tells this node's worker that it has posted a notice.
    pub fn new(metadata: Metadata, lease: Duration, news: Arc<Notify>) -> Self {
        Self { metadata, lease, workers: AtomicU32::new(1), news, task: PhantomData }
    }
}
