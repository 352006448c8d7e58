//! Finds the next job at a cost that does not grow with the queue, and shares work between accounts.
//!
//! A sweep reads one page of the queue in each of a few partitions. It keeps a few jobs of every
//! account that it meets and leaps over the rest, so an account with one job is found as soon as one
//! with a million. Of what it kept, the account with the fewest jobs running here goes first.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tessera_metadata::{Key, Metadata, Partition, Versioned};
use tessera_runtime::random;
use tokio::time::Instant;

use super::Job;

const PARTITIONS_PER_SWEEP: usize = 16;
const PAGE_JOBS: usize = 64;
/// How many of one account's jobs are kept from one page.
const JOBS_PER_ACCOUNT: usize = 16;
/// After this long, what a sweep found says little about the queue.
const SWEEP_LIFETIME: Duration = Duration::from_secs(1);

type Found = (Key<Job>, Versioned<Job>);

pub(super) struct Search {
    metadata: Metadata,
    /// For each partition, the key after which its next page starts.
    cursors: Vec<Option<Key<Job>>>,
    next_partition: usize,
    candidates: BTreeMap<String, Vec<Found>>,
    swept_at: Instant,
}

impl Search {
    pub(super) fn new(metadata: Metadata) -> Self {
        let partitions = metadata.partitions().len();
        Self {
            metadata,
            cursors: vec![None; partitions],
            // Nodes start in different places, so that they seldom reach for the same job.
            next_partition: below(partitions),
            candidates: BTreeMap::new(),
            swept_at: Instant::now(),
        }
    }

    /// A job that was due a moment ago. `None` means only that this sweep met none.
    pub(super) async fn next(&mut self, running: impl Fn(&str) -> usize) -> Option<Found> {
        if self.candidates.is_empty() || self.swept_at.elapsed() > SWEEP_LIFETIME {
            self.sweep().await;
        }
        let by_need = |account: &&String| (running(account), random::<u32>());
        let account = self.candidates.keys().min_by_key(by_need)?.clone();
        let mut jobs = self.candidates.remove(&account)?;
        let found = jobs.swap_remove(below(jobs.len()));
        if !jobs.is_empty() {
            self.candidates.insert(account, jobs);
        }
        Some(found)
    }

    async fn sweep(&mut self) {
        let count = self.cursors.len();
        let chosen: Vec<usize> = (0..count.min(PARTITIONS_PER_SWEEP))
            .map(|step| (self.next_partition + step) % count)
            .collect();
        self.next_partition = (self.next_partition + chosen.len()) % count;
        let (metadata, cursors) = (&self.metadata, &self.cursors);
        let pages = join_all(chosen.iter().map(|&index| async move {
            let queue = Key::<Job>::new(Partition(index as u16));
            metadata.scan(&queue, cursors[index].as_ref(), PAGE_JOBS).await
        }))
        .await;
        self.candidates.clear();
        for (index, page) in chosen.into_iter().zip(pages) {
            match page {
                Ok(page) => self.cursors[index] = self.keep_from(page),
                // The other partitions' work can go on.
                Err(error) => tracing::debug!(%error, partition = index, "cannot read the queue"),
            }
        }
        self.swept_at = Instant::now();
    }

    /// Returns where the next page should start.
    fn keep_from(&mut self, page: Vec<Found>) -> Option<Key<Job>> {
        let mut cursor = None;
        for jobs in page.chunk_by(|(_, left), (_, right)| {
            left.value.task.account() == right.value.task.account()
        }) {
            let (last_key, last) = jobs.last().expect("a group is never empty");
            let account = last.value.task.account();
            let due = jobs.iter().filter(|(_, job)| job.value.is_due()).take(JOBS_PER_ACCOUNT);
            let due: Vec<Found> = due.cloned().collect();
            cursor = Some(if due.is_empty() {
                last_key.clone()
            } else {
                self.candidates.entry(account.to_owned()).or_default().extend(due);
                // The account's keys go on with a zero byte, so this is past them all.
                Key::new(last_key.partition()).with(account).with([1])
            });
        }
        cursor.filter(|_| page.len() == PAGE_JOBS)
    }
}

fn below(bound: usize) -> usize {
    (random::<u64>() % bound as u64) as usize
}
