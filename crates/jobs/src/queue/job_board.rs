//! Notices, which say in which partitions there are jobs, so that idle workers read one page
//! instead of searching thousands of queues.
//!
//! Whoever queues a job then posts a notice. Whoever follows a notice and finds nothing due moves it
//! to the time when something will be, or takes it down, unless it has been posted again meanwhile.
//! There is one board of notices for each dozen workers, so neither the load on a board nor the time that a
//! worker takes to find jobs grows with their number. Each worker reads all boards in turn.
//!
//! A notice that a crash kept from being posted costs only time: `patrol` slowly visits every queue, and so
//! finds its job.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, MAX_OPERATIONS, Partition, Record, Result, Transaction, Versioned};
use tessera_runtime::{Timestamp, random};
use tokio::time::sleep;

use super::{Job, Queue, Task};

const FIRST_BOARD: Partition = Partition(0);
const WORKERS_PER_BOARD: u32 = 12;
const MOST_BOARDS: u16 = 128;
const CLEARING_INTERVAL: Duration = Duration::from_secs(5);
/// All workers together look at one board at most this often.
const POLL_SPACING: Duration = Duration::from_millis(20);
/// No worker polls more often.
pub const SHORTEST_POLL: Duration = Duration::from_millis(250);
const POLLS_PER_PATROL: u32 = 8;
pub(super) const PAGE_NOTICES: usize = 16;
/// Before any real time, and after any demand.
pub(super) const AT_ONCE: Timestamp = Timestamp(1);
/// The dates up to this all mean "at once". They put the notices of long jobs in order, the longest first.
const LAST_AT_ONCE: Timestamp = Timestamp(AT_ONCE.0 + u64::BITS as u64);

/// A record that a queue has a job. Notices sort by when it is due.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Notice<T: Task> {
    pub(super) due: Timestamp,
    pub(super) partition: u16,
    /// What users are waiting for, if that is why it was posted.
    pub(super) in_demand: Option<T::Subject>,
    /// Such a notice sorts before all others. A node below format level five could not take it down.
    pub(super) is_pressing: bool,
}

impl<T: Task> Record for Notice<T> {
    const TABLE: &'static str = T::NOTICE_TABLE;
}

impl<T: Task> Notice<T> {
    /// A job of this partition is due then.
    pub fn at(due: Timestamp, partition: Partition) -> Self {
        Self { due, partition: partition.0, in_demand: None, is_pressing: false }
    }

    /// A job of this partition is due at once, and has so many bytes left.
    pub fn of_long_job(partition: Partition, bytes_left: u64) -> Self {
        Self::at(Timestamp(AT_ONCE.0 + 1 + u64::from((bytes_left | 1).leading_zeros())), partition)
    }

    /// Its place among those that are due. Short jobs come first, since they make and end the long ones.
    pub(super) fn rank(&self) -> Timestamp {
        if self.due <= LAST_AT_ONCE { self.due } else { AT_ONCE }
    }

    /// Whether it says that a job is due then.
    pub(super) fn says(&self, due: Option<Timestamp>) -> bool {
        due == Some(self.due) || due == Some(AT_ONCE) && self.due <= LAST_AT_ONCE
    }

    /// Users are waiting for the jobs of this subject.
    pub fn of_demand(partition: Partition, name: T::Subject, is_pressing: bool) -> Self {
        Self { due: Timestamp(0), partition: partition.0, in_demand: Some(name), is_pressing }
    }

    pub(super) fn key(&self, board: Partition) -> Key<Self> {
        let name = self.in_demand.as_ref().map(ToString::to_string).unwrap_or_default();
        // No name begins with a zero byte.
        let lead: &[u8] = if self.is_pressing { &[0; 3] } else { &[] };
        let due = Key::new(board).with(self.due.0.to_be_bytes()).with(lead);
        due.with(self.partition.to_be_bytes()).with(name)
    }

    pub(super) fn post_in(&self, transaction: &mut Transaction) {
        transaction.put(&self.key(transaction.partition()), self);
    }
}

impl<T: Task> Queue<T> {
    /// Tells this node how many workers there are, itself included, so that it can do its share of
    /// the polling and leave others their share of the work.
    pub fn share_with(&self, count: usize) {
        self.workers.store(count.max(1) as u32, Ordering::Relaxed);
    }

    /// How many there are.
    pub fn worker_count(&self) -> u32 {
        self.workers.load(Ordering::Relaxed)
    }

    /// How many boards this many workers use. Board `n` lies in partition `n`.
    pub fn boards(&self) -> u16 {
        let wanted = self.worker_count().div_ceil(WORKERS_PER_BOARD).next_power_of_two();
        wanted.min(self.most_boards().into()) as u16
    }

    fn most_boards(&self) -> u16 {
        MOST_BOARDS.min(self.metadata.partitions().len() as u16)
    }

    pub(super) fn workers_per_board(&self) -> u32 {
        self.worker_count().div_ceil(self.boards().into())
    }

    /// How long it takes for each board to have been read once for each of its workers.
    pub fn round(&self) -> Duration {
        POLL_SPACING * self.workers_per_board()
    }

    /// Together, the workers follow about two pages of each board in a round.
    pub(super) fn notices_to_follow(&self) -> usize {
        (2 * PAGE_NOTICES / self.workers_per_board() as usize).max(2)
    }

    /// How often a worker that wants a job looks for one.
    pub fn poll_interval(&self) -> Duration {
        self.round().max(SHORTEST_POLL)
    }

    /// How often each does what all of them together should do only a few dozen times a second.
    pub fn slow_poll(&self) -> Duration {
        (POLL_SPACING * self.worker_count()).max(SHORTEST_POLL)
    }

    /// Says that jobs have just been queued in these partitions.
    pub async fn announce(&self, partitions: BTreeSet<Partition>) -> Result<()> {
        let notices = partitions.into_iter().map(|each| Notice::at(AT_ONCE, each));
        self.post(&notices.collect::<Vec<_>>()).await
    }

    /// The same within a transaction of the first partition, for the jobs that it queues.
    pub fn announce_in(&self, transaction: &mut Transaction) {
        Notice::<T>::at(AT_ONCE, FIRST_BOARD).post_in(transaction);
    }

    /// Puts notices on their boards.
    pub async fn post(&self, notices: &[Notice<T>]) -> Result<()> {
        let (boards, mut by_board) = (self.boards(), BTreeMap::<_, Vec<_>>::new());
        for notice in notices {
            by_board.entry(notice.partition % boards).or_default().push(notice);
        }
        let mut commits = Vec::new();
        for (board, notices) in by_board {
            for batch in notices.chunks(MAX_OPERATIONS) {
                let mut transaction = Transaction::new(Partition(board));
                batch.iter().for_each(|notice| notice.post_in(&mut transaction));
                commits.push(self.metadata.commit(transaction));
            }
        }
        // One group that is down must not keep the notices from the other boards.
        let outcomes = join_all(commits).await;
        self.news.notify_one();
        outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))
    }

    /// The partitions of the first few notices on the first board.
    pub async fn noticed_partitions(&self) -> Result<BTreeSet<Partition>> {
        let page =
            self.metadata.scan(&Key::<Notice<T>>::new(FIRST_BOARD), None, PAGE_NOTICES).await?;
        Ok(page.into_iter().map(|(_, notice)| Partition(notice.value.partition)).collect())
    }

    /// Moves up to two pages of notices to other times, or takes them down. Returns whether all were still as
    /// seen. If not, it has moved none.
    pub(super) async fn refile(
        &self,
        board: Partition,
        moves: &[(Versioned<Notice<T>>, Option<Timestamp>)],
    ) -> bool {
        let mut transaction = Transaction::new(board);
        for (seen, due) in moves {
            let key = seen.value.key(board);
            transaction.require(&key, Some(seen.version));
            transaction.delete(&key);
            if let Some(due) = *due {
                Notice { due, ..seen.value.clone() }.post_in(&mut transaction);
            }
        }
        self.metadata.commit(transaction).await.is_ok_and(|outcome| outcome.is_committed())
    }

    /// Visits each queue in turn, slowly, and announces any that has a job.
    pub async fn patrol(&self) -> ! {
        let count = self.metadata.partitions().len() as u16;
        let mut partition = Partition(random::<u16>() % count);
        loop {
            sleep(self.slow_poll() * POLLS_PER_PATROL).await;
            partition.0 = (partition.0 + 1) % count;
            let first = self.metadata.glance().scan(&Key::<Job<T>>::new(partition), None, 1).await;
            if first.is_ok_and(|first| !first.is_empty()) {
                self.announce([partition].into()).await.ok();
            }
        }
    }

    /// Moves the notices from boards that have gone out of use, because there are fewer workers than
    /// there were. That may have happened before this one started.
    ///
    /// `has_begun` says whether workers have ever been told to work, if that can be found out.
    pub async fn clear_unused_boards<F: Future<Output = Option<bool>>>(
        &self,
        has_begun: impl Fn() -> F,
    ) -> ! {
        let mut perhaps_used = self.most_boards();
        loop {
            sleep(CLEARING_INTERVAL).await;
            let used = self.boards();
            let is_clear = used >= perhaps_used
                || match has_begun().await {
                    Some(true) => self.clear_boards(used..perhaps_used).await.is_ok(),
                    known => known.is_some(),
                };
            if is_clear {
                perhaps_used = used;
            }
        }
    }

    async fn clear_boards(&self, boards: Range<u16>) -> Result<()> {
        let clear = async |board| {
            let all = Key::<Notice<T>>::new(Partition(board));
            let found: Vec<_> =
                self.metadata.scan_all(all).map_ok(|(_, it)| it).try_collect().await?;
            if !found.is_empty() {
                self.post(&Vec::from_iter(found.iter().map(|it| it.value.clone()))).await?;
                let moves = Vec::from_iter(found.into_iter().map(|it| (it, None)));
                let pages = moves.chunks(PAGE_NOTICES);
                join_all(pages.map(|page| self.refile(Partition(board), page))).await;
            }
            Ok(())
        };
        join_all(boards.map(clear)).await.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Debug, Serialize, Deserialize)]
    struct Chore;

    impl Task for Chore {
        const JOB_TABLE: &'static str = "chore";
        const NOTICE_TABLE: &'static str = "chore-notice";
        type Subject = String;
        type Part = ();

        fn jobs_of(partition: Partition, _: &String) -> Key<Job<Self>> {
            Key::new(partition)
        }

        fn account(&self) -> &str {
            ""
        }

        fn bytes_left(&self) -> u64 {
            0
        }
    }

    #[test]
    fn demand_comes_first_then_short_jobs_and_then_the_longest() {
        let long = |bytes| Notice::<Chore>::of_long_job(FIRST_BOARD, bytes);
        let in_order = [
            Notice::of_demand(FIRST_BOARD, "name".into(), false),
            Notice::at(Timestamp::now(), FIRST_BOARD),
            long(u64::MAX),
            long(2 << 30),
            long(20 << 20),
            long(0),
        ];
        assert!(in_order.is_sorted_by(|one, next| one.rank() < next.rank()));
        // None of those is moved while its job is due.
        assert!(in_order[2..].iter().all(|it| it.says(Some(AT_ONCE)) && !it.says(None)));
    }
}
