//! A node's worker: takes jobs from the queue, runs them under leases, and puts back what is left.
//!
//! Any number of nodes may run one, and any may vanish at any moment. Nothing that a job has
//! stored is done again by whoever takes it next.
//!
//! `queue` holds the jobs, `notices` say where, and `search` picks one for which there is `room`.
//! `demand` puts first what users are pulling. `pace` keeps to the operator's limits. Below them,
//! `slowdown` makes requests to the legacy hub give way to users.
//! `reach` makes a worker stand back while the legacy hub does not answer it.

mod connectivity;
pub(crate) mod demand;
mod enrol;
mod expedite_switch;
mod lease_contention;
mod notices;
mod overload;
pub(crate) mod pace;
pub(crate) mod queue;
mod ramp;
mod rate_debt;
mod room;
mod search;
mod slowdown;
mod strands;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tessera_jobs::Signal;
use tessera_runtime::{ErrorKind, Timestamp, random, simulation};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

pub(crate) use self::overload::OverloadLimit;
pub(crate) use connectivity::Reach;
pub(crate) use enrol::Purpose;
pub(crate) use notices::SHORTEST_POLL;
pub(crate) use queue::{Job, Lease, MAX_PASSING_FAILURES, Task};
pub(crate) use slowdown::RoundTrips;
pub(crate) use tessera_migration::Haste;

use crate::switch::SwitchOutcome;
use crate::verify::MAX_FAILURES;
use crate::{Error, Migration, Result};
use notices::Notice;
use queue::LONGEST_DELAY;
use room::Room;
use search::Search;
use tessera_migration::record_limits::first_lines;

/// How many repositories are queued side by side.
pub(crate) const QUEUED_AT_ONCE: usize = 64;
const SHORTEST_PAUSE: Duration = Duration::from_millis(5);
/// A failed job is put off for this long, doubled with each failure in a row.
const FIRST_DELAY: Duration = Duration::from_millis(250);
/// How many failures in a row make a passing fault worth an operator's attention.
const FAILURES_WORTH_TELLING: u32 = 2;
/// A repository's last strand wakes it. This is only in case, since a whole estate may be waiting.
const STRAND_POLL: Duration = Duration::from_secs(300);

/// What is to become of a job after a turn that did not fail.
enum Next {
    Done,
    After(Duration),
}

impl Migration {
    /// Runs this node's worker until the future is dropped.
    pub async fn work(&self) {
        self.work_on(Signal::default()).await
    }

    /// The same, for a worker that `signal` wakes when it is idle.
    pub async fn work_on(&self, signal: Signal) {
        tokio::select! {
            biased;
            _ = self.follow_slowdowns() => {}
            _ = self.dispatch(signal) => {}
            _ = self.queue.patrol() => {}
            _ = self.queue.clear_unused_boards() => {}
            _ = self.settle_doubts() => {}
            _ = self.watch_link() => {}
        }
    }

    async fn dispatch(&self, mut signal: Signal) -> ! {
        let mut search = Search::new(self);
        let mut jobs = JoinSet::new();
        let mut tasks = BTreeMap::<tokio::task::Id, Task>::new();
        // Strands are long and use a core, so a worker adds one only when the others have had time to.
        let mut next_strand_at = Instant::now();
        loop {
            let mut room = Room::beside(tasks.values(), self.settings.jobs, next_strand_at);
            room.is_cut_off = self.reach.is_doubted();
            let running =
                |account: &str| tasks.values().filter(|it| it.account() == account).count();
            if let Some((key, seen)) = search.next(&room, running).await {
                let (migration, task) = (self.clone(), seen.value.task.clone());
                let job = jobs.spawn(async move {
                    if let Ok(Some(lease)) = migration.queue.take(key, seen).await {
                        migration.pacer.pacing().run(migration.run(lease)).await;
                    }
                });
                if task.moves_bytes() {
                    next_strand_at = Instant::now() + self.queue.round();
                }
                tasks.insert(job.id(), task);
                self.wants_work.store(false, Ordering::Relaxed);
                continue;
            }
            self.wants_work.store(room.is_ample() && search.is_work_scarce(), Ordering::Relaxed);
            let pause = match search.is_making_way && room.is_ample() {
                true => SHORTEST_PAUSE,
                false => search.pause(&room).mul_f64(0.75 + random::<f64>() / 2.0),
            };
            tokio::select! {
                biased;
                Some(ended) = jobs.join_next_with_id() => {
                    let task = tasks.remove(&ended.map_or_else(survive, |(id, ())| id));
                    if task.is_some_and(|task| task.moves_bytes()) {
                        next_strand_at = Instant::now();
                    }
                }
                () = self.news.notified() => {}
                () = signal.raised() => search.expect_work(),
                () = sleep_until(next_strand_at), if room.is_too_soon => {}
                () = sleep(pause) => {}
            }
        }
    }

    async fn run(&self, lease: Lease) {
        // Only once, so that a hub which is merely very slow still gets its time.
        let may_hand_back = lease.job.task.decides_a_round() && lease.job.failures == 0;
        let outcome = tokio::select! {
            biased;
            outcome = Box::pin(self.perform(&lease)) => outcome,
            error = self.reach.found_silent(), if may_hand_back => Err(error),
            () = self.renew(&lease) => return,
        };
        let (failures, delay, problems) = match outcome {
            Ok(Next::Done) => (0, None, Vec::new()),
            Ok(Next::After(delay)) => (0, Some(delay), Vec::new()),
            Err(Error::Paused | Error::LeaseLost) => (0, Some(Duration::ZERO), Vec::new()),
            Err(error) => {
                let (failures, delay, problems) = self.judge(&lease, error);
                (failures, Some(delay), problems)
            }
        };
        let due = delay.map(|delay| Timestamp::now() + delay);
        let put_back = |job| {
            Some(Job { due: due?, holder: None, failures, problems: problems.clone(), ..job })
        };
        if let Err(error) = self.queue.amend(&lease, put_back).await {
            tracing::debug!(%error, "a job was left as it is");
        } else if let Some(due) = due.filter(|_| delay < Some(self.settings.lease)) {
            // Its queue's notice may have been put off until the end of the lease.
            self.queue.post(&[Notice::at(due, lease.key.partition())]).await.ok();
        }
    }

    async fn perform(&self, lease: &Lease) -> Result<Next> {
        match &lease.job.task {
            Task::Enrol { purpose, kind, cursor } => {
                self.enrol(lease, purpose, *kind, cursor.clone()).await
            }
            Task::Strand { name, repository, strand, .. } => {
                tokio::select! {
                    biased;
                    next = self.copy_strand(lease, name, *repository, *strand) => next,
                    never = self.demand.watch_demand(lease) => never,
                }
            }
            Task::Verify { name, round } => self
                .verifier
                .verify_repository(name, *round, lease.job.failures)
                .await
                .map(|()| Next::Done),
            // The job that queued this one reads what it leaves, and reports what is wrong.
            Task::ReadBack { .. } if lease.job.failures >= MAX_FAILURES => Ok(Next::Done),
            Task::ReadBack { repository, files, .. } => {
                self.verifier.read_batch_back(*repository, files).await.map(|()| Next::Done)
            }
            Task::Repository(name) => {
                if lease.job.turns == 1 {
                    self.queue.retry_strands(name).await?;
                }
                Ok(match self.switcher.advance(name).await? {
                    SwitchOutcome::Finished => Next::Done,
                    SwitchOutcome::Copying => Next::After(STRAND_POLL),
                })
            }
        }
    }

    /// Returns once the job is someone else's.
    async fn renew(&self, lease: &Lease) {
        loop {
            sleep(self.settings.lease / 3).await;
            let extend = |job| Some(Job { due: Timestamp::now() + self.settings.lease, ..job });
            if let Err(Error::LeaseLost) = self.queue.amend(lease, extend).await {
                return;
            }
        }
    }

    /// A failed job's count of failures, how long to put it off, and what to tell the operator.
    fn judge(&self, lease: &Lease, error: Error) -> (u32, Duration, Vec<String>) {
        let passing = error.is_overtaken() || error.kind() == ErrorKind::Retry;
        let most = if passing { MAX_PASSING_FAILURES } else { u32::MAX };
        let failures = lease.job.failures.saturating_add(1).min(most);
        if !error.is_overtaken() {
            let repository = lease.job.task.name().map(ToString::to_string);
            tracing::warn!(%error, repository, failures, "a migration job failed, and will be retried");
            self.metrics.failed_jobs.inc();
        }
        if error.is_unanswered() {
            self.reach.doubt();
        }
        let delay = (FIRST_DELAY * (1 << (failures - 1).min(16))).min(LONGEST_DELAY);
        let problems = match error {
            Error::BadFiles(named) => named,
            Error::Blocked(obstacles) => obstacles.iter().map(ToString::to_string).collect(),
            error @ Error::NotServed(..) => vec![error.to_string()],
            // This worker may not try again for long, so the operator is told now.
            error if error.is_unanswered() => vec![error.to_string()],
            _ if passing && failures < FAILURES_WORTH_TELLING => Vec::new(),
            error => vec![error.to_string()],
        };
        // The random part keeps two workers who broke each other's seals from meeting again.
        (failures, delay.mul_f64(0.5 + random::<f64>() / 2.0), first_lines(&problems))
    }
}

/// A bug in one job must not take a gateway's users down with it. A simulation wants to see it.
fn survive(failure: tokio::task::JoinError) -> tokio::task::Id {
    let id = failure.id();
    if simulation::is_active() && failure.is_panic() {
        std::panic::resume_unwind(failure.into_panic());
    }
    tracing::error!(%failure, "a migration job panicked");
    id
}
