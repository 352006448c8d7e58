//! Finds the next job at a cost that does not grow with the queue, and shares work between accounts.
//!
//! A survey takes a few notices from one board, in rotation, and reads one page of each one's queue.
//! It keeps a few jobs of every account that it meets and leaps over the rest, so an account with
//! one job is found as soon as one with a million. Of what it kept, the most urgent job goes first, and
//! then the account with the fewest jobs running here, and then the longest job.
//!
//! The more workers there are, the fewer notices each follows. If all followed a whole page, they
//! would race for the same jobs and to move the same notices, and keep the metadata store busy. They would race
//! most when it is slow, so each then follows fewer still. And while few jobs are waiting, a busy worker
//! looks less often, so that idle ones find them first (journal/migration-tail.md).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tessera_metadata::{Key, Partition, Result, Version, Versioned};
use tessera_runtime::{Timestamp, random};
use tokio::time::Instant;

use super::job_board::{AT_ONCE, Notice, PAGE_NOTICES};
use super::lease_contention::ContestedLeases;
use super::{Job, Queue, Task};

const PAGE_JOBS: usize = 64;
/// How many of one account's jobs are kept from one page.
const JOBS_PER_ACCOUNT: usize = 16;
/// After this long, what a survey found says little about the queue.
const SURVEY_LIFETIME: Duration = Duration::from_secs(1);
/// A worker that has met no work for this long looks less often.
const IDLE_AFTER: Duration = Duration::from_secs(5);
const IDLE_POLL: Duration = Duration::from_secs(2);
/// While few jobs are waiting, a worker rests so many more intervals for each long job that it runs.
const INTERVALS_PER_LONG_JOB: u32 = 3;
/// All workers together follow a notice about once in the time of so many reads. It takes two to act on it.
const READS_BETWEEN_FOLLOWERS: u32 = 4;

type Found<T> = (Key<Job<T>>, Versioned<Job<T>>);
/// A partition's jobs, or those of one subject in it.
type Scope<T> = (Partition, Option<<T as Task>::Subject>);

/// Tells the scheduler which jobs a worker has a free slot for.
pub trait Capacity<T: Task> {
    /// Whether it has a slot for this job.
    fn fits(&self, job: &Job<T>) -> bool;
    /// Whether the scheduler should stop at this job, and not look behind it for others of its account.
    fn is_worth_keeping(&self, job: &Job<T>) -> bool;
    /// Whether it has a slot for any job.
    fn is_ample(&self) -> bool;
    /// Whether it has a slot only for jobs that users are waiting for.
    fn is_only_for_demand(&self) -> bool;
    /// How many jobs it runs that keep a processor busy.
    fn long_jobs(&self) -> u32;
}

/// Picks one worker's next job.
pub struct Scheduler<'a, T: Task> {
    handle: &'a Queue<T>,
    /// The notice after which the next page starts, when more are due than fit in one.
    notice_cursor: Option<Notice<T>>,
    /// Counts on from a random number, and so gives the next board to read.
    turn: u16,
    /// For each queue that is longer than a page, the key after which its next page starts.
    cursors: BTreeMap<Scope<T>, Key<Job<T>>>,
    candidates: Vec<Found<T>>,
    /// The jobs that were lately handed out, as they were then. Taking one needs a commit, and a
    /// survey that comes before that has landed still finds the job due.
    handed_out: Vec<(Key<Job<T>>, Version, Instant)>,
    contested: ContestedLeases<T>,
    surveyed_at: Instant,
    /// When there was last a sign of work.
    expected_at: Instant,
    /// Whether the last survey cleared notices away, behind which there may be others.
    pub is_making_way: bool,
    /// Whether the last board had less than a page of notices that were due, and they led to as few jobs.
    are_few_waiting: bool,
}

impl<'a, T: Task> Scheduler<'a, T> {
    /// One that has yet to look.
    pub fn new(handle: &'a Queue<T>) -> Self {
        // Nodes start in different places, so that they seldom reach for the same job.
        let start = Partition(random::<u16>() % handle.metadata.partitions().len() as u16);
        Self {
            handle,
            notice_cursor: Some(Notice::at(AT_ONCE, start)),
            turn: start.0,
            cursors: BTreeMap::new(),
            candidates: Vec::new(),
            handed_out: Vec::new(),
            contested: ContestedLeases::new(handle.lease),
            surveyed_at: Instant::now(),
            expected_at: Instant::now(),
            is_making_way: false,
            are_few_waiting: false,
        }
    }

    /// A job that was due a moment ago. `None` means only that this survey met none.
    ///
    /// `running` counts an account's jobs on this worker, and `is_working` is false during a pause.
    pub async fn next(
        &mut self,
        capacity: &impl Capacity<T>,
        running: impl Fn(&str) -> usize,
        is_working: impl Future<Output = bool>,
    ) -> Option<Found<T>> {
        let fits = |job: &Job<T>| capacity.fits(job);
        let (age, interval) = (self.surveyed_at.elapsed(), self.interval(capacity));
        // A worker that would turn some jobs down looks no more often than an idle one.
        let is_spent = match capacity.is_ample() && interval <= self.handle.poll_interval() {
            true => !self.candidates.iter().any(|(_, job)| fits(&job.value)),
            // A pause may be that much shorter.
            false => age >= interval * 3 / 4,
        };
        self.is_making_way = false;
        if is_spent || age > SURVEY_LIFETIME.max(interval) {
            if let Err(error) = self.survey(capacity, is_working).await {
                tracing::debug!(%error, "cannot read the board");
            }
            self.surveyed_at = Instant::now();
        }
        let mut needs = BTreeMap::new();
        let jobs = self.candidates.iter().map(|(_, job)| &job.value).enumerate();
        let (index, _) = jobs.filter(|(_, job)| fits(job)).min_by_key(|(_, job)| {
            let account = job.task.account();
            let need = *needs.entry(account).or_insert_with(|| (running(account), random::<u32>()));
            (Reverse(job.urgency()), need, Reverse(job.task.bytes_left()), random::<u32>())
        })?;
        let (key, job) = self.candidates.swap_remove(index);
        // The other long ones are better left to workers that have none, and will soon have been taken.
        if self.are_few_waiting && self.handle.worker_count() > 1 && job.value.task.bytes_left() > 0
        {
            self.candidates.retain(|(_, other)| {
                other.value.task.bytes_left() == 0 || other.value.demand().is_some()
            });
        }
        self.handed_out.push((key.clone(), job.version, Instant::now()));
        Some((key, job))
    }

    /// How long to wait before looking again.
    pub fn pause(&self, capacity: &impl Capacity<T>) -> Duration {
        let is_idle = self.expected_at.elapsed() >= IDLE_AFTER;
        self.interval(capacity).max(if is_idle { IDLE_POLL } else { Duration::ZERO })
    }

    /// A full worker looks only for jobs in demand, which any other can take too.
    fn interval(&self, capacity: &impl Capacity<T>) -> Duration {
        let queue = self.handle;
        if capacity.is_only_for_demand() {
            queue.slow_poll().min(IDLE_POLL)
        } else if self.are_few_waiting {
            // Even if all are busy, each board is read as often as one worker would read it.
            let intervals = 1 + INTERVALS_PER_LONG_JOB * capacity.long_jobs();
            (queue.poll_interval() * intervals.min(queue.workers_per_board())).min(IDLE_POLL)
        } else {
            queue.poll_interval()
        }
    }

    /// Makes it look often again, since there has been a sign of work.
    pub fn expect_work(&mut self) {
        self.expected_at = Instant::now();
    }

    /// Whether there seem to be more workers than jobs.
    pub fn is_work_scarce(&self) -> bool {
        self.are_few_waiting && self.candidates.is_empty()
    }

    async fn survey(
        &mut self,
        capacity: &impl Capacity<T>,
        is_working: impl Future<Output = bool>,
    ) -> Result<()> {
        self.candidates.clear();
        self.handed_out.retain(|(.., at)| at.elapsed() < SURVEY_LIFETIME);
        let handle = self.handle;
        self.turn = self.turn.wrapping_add(1);
        let board = Partition(self.turn % handle.boards());
        let notices = self.next_notices(board, capacity).await?;
        if notices.is_empty() || !is_working.await {
            return Ok(());
        }
        self.expect_work();
        let mut queues = BTreeMap::<Scope<T>, Vec<_>>::new();
        for notice in notices {
            let queue = (Partition(notice.value.partition), notice.value.in_demand.clone());
            queues.entry(queue).or_default().push(notice);
        }
        let cursors = &self.cursors;
        let pages = join_all(queues.keys().map(|queue| async move {
            let prefix = queue.1.as_ref().map_or(Key::new(queue.0), |it| T::jobs_of(queue.0, it));
            handle.metadata.scan(&prefix, cursors.get(queue), PAGE_JOBS).await
        }))
        .await;

        let mut moves = Vec::new();
        for ((queue, notices), page) in queues.into_iter().zip(pages) {
            // The other partitions' work can go on.
            let Ok(page) = page else { continue };
            let is_whole = self.cursors.remove(&queue).is_none() && page.len() < PAGE_JOBS;
            let mut jobs = page.iter().map(|(_, job)| &job.value);
            let due = match queue.1 {
                Some(_) if jobs.any(|job| job.is_due() && job.demand().is_some()) => {
                    Some(notices[0].value.due)
                }
                Some(_) => None,
                None if is_whole => {
                    jobs.map(|job| if job.is_due() { AT_ONCE } else { job.due }).min()
                }
                None => Some(AT_ONCE),
            };
            moves.extend(notices.into_iter().filter(|it| !it.value.says(due)).map(|it| (it, due)));
            if let Some(cursor) = self.keep_from(page, capacity).filter(|_| queue.1.is_none()) {
                self.cursors.insert(queue, cursor);
            }
        }
        self.are_few_waiting &= self.candidates.len() < PAGE_NOTICES;
        self.is_making_way = !moves.is_empty() && handle.refile(board, &moves).await;
        Ok(())
    }

    /// This worker's share of the first notices of demand, and of the next others that are due.
    async fn next_notices(
        &mut self,
        board: Partition,
        capacity: &impl Capacity<T>,
    ) -> Result<Vec<Versioned<Notice<T>>>> {
        let is_of_demand = |notice: &Versioned<Notice<T>>| notice.value.in_demand.is_some();
        let (rested, began) = (self.surveyed_at.elapsed(), Instant::now());
        let mut notices = self.due_notices(board, None).await?;
        let (took, rivals) = (began.elapsed(), self.handle.workers_per_board() - 1);
        self.are_few_waiting = notices.len() < PAGE_NOTICES;
        if capacity.is_only_for_demand() {
            notices.retain(is_of_demand);
        } else if !self.are_few_waiting {
            let next = match self.notice_cursor.take() {
                Some(cursor) => self.due_notices(board, Some(&cursor.key(board))).await?,
                None => Vec::new(),
            };
            if !next.is_empty() {
                notices.retain(is_of_demand);
                notices.extend(next);
            }
            self.notice_cursor = notices.last().map(|last| last.value.clone());
        }
        notices.sort_by_cached_key(|notice| {
            (!notice.value.is_pressing, notice.value.rank(), random::<u32>())
        });
        // Each of the board's workers should follow a notice once in this time, and so this one only by chance.
        let spacing = took * READS_BETWEEN_FOLLOWERS * rivals;
        // A busy worker does not make up for the looks that it has left out.
        let usual = if capacity.long_jobs() > 0 { self.handle.poll_interval() } else { IDLE_POLL };
        let since_last_look = rested.min(usual) + took;
        // A full page may have any number behind it.
        let mut follows_one = !self.are_few_waiting;
        notices.retain(|notice| {
            std::mem::take(&mut follows_one)
                || is_of_demand(notice)
                || spacing.mul_f64(random()) <= since_last_look
        });
        notices.truncate(self.handle.notices_to_follow());
        Ok(notices)
    }

    async fn due_notices(
        &self,
        board: Partition,
        after: Option<&Key<Notice<T>>>,
    ) -> Result<Vec<Versioned<Notice<T>>>> {
        let page =
            self.handle.metadata.glance().scan(&Key::new(board), after, PAGE_NOTICES).await?;
        let now = Timestamp::now();
        Ok(page.into_iter().map(|(_, notice)| notice).filter(|it| it.value.due <= now).collect())
    }

    /// Returns where the next page should start.
    fn keep_from(
        &mut self,
        page: Vec<Found<T>>,
        capacity: &impl Capacity<T>,
    ) -> Option<Key<Job<T>>> {
        let mut cursor = None;
        for jobs in page.chunk_by(|(_, left), (_, right)| {
            left.value.task.account() == right.value.task.account()
        }) {
            let (last_key, last) = jobs.last().expect("a group is never empty");
            let before = self.candidates.len();
            let due = jobs.iter().filter(|(key, job)| {
                let is_handed_out =
                    |(other, version, _): &(_, _, _)| (other, *version) == (key, job.version);
                job.value.is_due()
                    && capacity.is_worth_keeping(&job.value)
                    && !self.handed_out.iter().any(is_handed_out)
                    && self.contested.may_take(key, &job.value)
            });
            self.candidates.extend(due.take(JOBS_PER_ACCOUNT).cloned());
            cursor = Some(match self.candidates.len() == before {
                true => last_key.clone(),
                // The account's keys go on with a zero byte, so this is past them all.
                false => Key::new(last_key.partition()).with(last.value.task.account()).with([1]),
            });
        }
        cursor.filter(|_| page.len() == PAGE_JOBS)
    }
}
