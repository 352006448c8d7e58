//! One turn at a job: a worker takes its lease, renews it, and ends the job or puts it back.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tessera_metadata::{Key, Result, Transaction, Versioned};
use tessera_runtime::{Timestamp, random};
use tokio::time::{Instant, sleep_until};

use super::job::LONGEST_DELAY;
use super::{Demand, Job, MAX_PASSING_FAILURES, Notice, Queue, Task};
use crate::Urgency;
use crate::backoff;

const MAX_ATTEMPTS: usize = 32;
/// A failed job is put off for this long, doubled with each failure in a row.
const FIRST_DELAY: Duration = Duration::from_millis(250);

/// One worker's hold on one job.
pub struct HeldJob<T: Task> {
    /// Where it lies.
    pub key: Key<Job<T>>,
    /// The job as it was when taken.
    pub job: Job<T>,
    /// Its mark as last seen.
    demand: Mutex<Option<Demand<T::Part>>>,
    /// The job as this worker last wrote it, which spares a read before the next write.
    written: Mutex<Option<Versioned<Job<T>>>>,
    renewed_at: Mutex<Instant>,
    /// Whether its holder has begun to [finish](Queue::finish_with) it.
    is_finishing: AtomicBool,
    successor: Mutex<Option<T>>,
}

impl<T: Task> HeldJob<T> {
    /// Leaves a task that has just been queued in this job's partition to the same worker, in place of a
    /// notice. If that worker dies, the notice for the end of this job's lease leads to it.
    pub fn hand_on(&self, successor: T) {
        *self.successor.lock() = Some(successor);
    }

    /// The worker must take it, or announce it.
    pub fn successor(&self) -> Option<T> {
        self.successor.lock().take()
    }

    /// Takes in the demand of a later version of its record.
    pub fn note(&self, job: &Job<T>) {
        *self.demand.lock() = job.demand;
    }

    /// What users were last seen to wait for, unless that was long ago.
    pub fn demand(&self) -> Option<T::Part> {
        (*self.demand.lock())?.if_recent()
    }

    /// How badly they do.
    pub fn urgency(&self) -> Urgency {
        self.demand.lock().map_or(Urgency::Ordinary, Demand::urgency)
    }

    /// How many turns in a row will have failed if this one does.
    pub fn failures_after_another(&self, is_passing: bool) -> u32 {
        let most = if is_passing { MAX_PASSING_FAILURES } else { u32::MAX };
        self.job.failures.saturating_add(1).min(most)
    }
}

/// How a turn has ended.
pub enum Ending {
    /// The job is finished.
    Done,
    /// It needs another turn after this long.
    After(Duration),
    /// It is retried after a delay that grows with its failures.
    Failed {
        /// From [`HeldJob::failures_after_another`].
        failures: u32,
        /// What to tell the operator.
        problems: Vec<String>,
    },
}

/// Why a held job was not changed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum AmendError {
    #[error(transparent)]
    Metadata(#[from] tessera_metadata::Error),
    #[error("the job has been queued afresh, or another worker has taken it")]
    LeaseLost,
    #[error("the job kept changing")]
    Contended,
}

impl<T: Task> Queue<T> {
    /// `None` if the job has changed since it was seen.
    pub async fn take(
        &self,
        key: Key<Job<T>>,
        seen: Versioned<Job<T>>,
    ) -> Result<Option<HeldJob<T>>> {
        let job = Job {
            due: Timestamp::now() + self.lease,
            holder: Some(random()),
            turns: seen.value.turns.saturating_add(1),
            ..seen.value
        };
        let mut transaction = Transaction::new(key.partition());
        transaction.require(&key, Some(seen.version));
        transaction.put(&key, &job);
        Ok(self.metadata.commit(transaction).await?.version().map(|version| {
            let written = Mutex::new(Some(Versioned { value: job.clone(), version }));
            let (demand, is_finishing) = (Mutex::new(job.demand), AtomicBool::new(false));
            let renewed_at = Mutex::new(Instant::now());
            HeldJob {
                key,
                demand,
                written,
                renewed_at,
                is_finishing,
                job,
                successor: Mutex::default(),
            }
        }))
    }

    /// Replaces a held job with what `change` makes of it, or with nothing. It is given with its lease renewed.
    pub async fn amend(
        &self,
        held: &HeldJob<T>,
        change: impl Fn(Job<T>) -> Option<Job<T>>,
    ) -> Result<(), AmendError> {
        for _ in 0..MAX_ATTEMPTS {
            // Gateways keep changing a job that is in demand.
            let written = held.written.lock().take().filter(|_| held.demand().is_none());
            let seen = match written {
                None => self.metadata.get(&held.key).await?,
                written => written,
            };
            let seen = seen.filter(|seen| seen.value.holder == held.job.holder);
            let Versioned { value, version } = seen.ok_or(AmendError::LeaseLost)?;
            held.note(&value);
            let mut transaction = Transaction::new(held.key.partition());
            transaction.require(&held.key, Some(version));
            let changed = change(Job { due: Timestamp::now() + self.lease, ..value });
            match &changed {
                Some(job) => transaction.put(&held.key, job),
                None => transaction.delete(&held.key),
            }
            if let Some(version) = self.metadata.commit(transaction).await?.version() {
                *held.written.lock() = changed.map(|value| Versioned { value, version });
                *held.renewed_at.lock() = Instant::now();
                return Ok(());
            }
        }
        Err(AmendError::Contended)
    }

    /// Deletes a held job in one commit with its `last` writes. Returns false, and has done neither, if a
    /// condition of those has failed or the job has changed. The caller then commits them by themselves.
    pub async fn finish_with(&self, held: &HeldJob<T>, last: &Transaction) -> Result<bool> {
        let version = held.written.lock().as_ref().map(|it| it.version);
        // Gateways keep changing a job that is in demand.
        if version.is_none() || held.demand().is_some() || last.partition() != held.key.partition()
        {
            return Ok(false);
        }
        let mut transaction = Transaction::new(last.partition());
        transaction.include(last);
        transaction.require(&held.key, version);
        transaction.delete(&held.key);
        // A renewal that finds the job gone must not end what is left of the turn.
        held.is_finishing.store(true, Ordering::Relaxed);
        let is_finished = self.metadata.commit(transaction).await.map(|it| it.is_committed());
        held.is_finishing.store(matches!(is_finished, Ok(true)), Ordering::Relaxed);
        is_finished
    }

    /// Renews a job's lease until it is dropped. Returns once the job is someone else's.
    pub async fn keep_renewing(&self, held: &HeldJob<T>) {
        let mut tried_at = Instant::now();
        loop {
            let due = || tried_at.max(*held.renewed_at.lock()) + self.lease / 3;
            while Instant::now() < due() {
                sleep_until(due()).await;
            }
            let renewed = self.amend(held, Some).await;
            tried_at = Instant::now();
            if let Err(AmendError::LeaseLost) = renewed
                && !held.is_finishing.load(Ordering::Relaxed)
            {
                return;
            }
        }
    }

    /// Deletes a job or puts it back. If that fails, its lease runs out.
    pub async fn release(&self, held: &HeldJob<T>, ending: Ending) {
        if held.is_finishing.load(Ordering::Relaxed) {
            return;
        }
        let (failures, delay, problems) = match ending {
            Ending::Done => (0, None, Vec::new()),
            Ending::After(delay) => (0, Some(delay), Vec::new()),
            Ending::Failed { failures, problems } => {
                let delay = backoff(FIRST_DELAY, failures - 1, LONGEST_DELAY);
                // The random part keeps two workers who made each other fail from meeting again.
                (failures, Some(delay.mul_f64(0.5 + random::<f64>() / 2.0)), problems)
            }
        };
        let due = delay.map(|delay| Timestamp::now() + delay);
        let put_back = |job| {
            Some(Job { due: due?, holder: None, failures, problems: problems.clone(), ..job })
        };
        if let Err(error) = self.amend(held, put_back).await {
            tracing::debug!(%error, "a job was left as it is");
        } else if let Some(due) = due.filter(|_| delay < Some(self.lease)) {
            // Its queue's notice may have been put off until the end of the lease.
            self.post(&[Notice::at(due, held.key.partition())]).await.ok();
        }
    }
}
