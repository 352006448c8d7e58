//! Ends the wait for a round of `verify` that no worker can go on with, as when the disk is full,
//! no worker runs, or none reaches the legacy hub. The jobs stay, and no promise rests on this.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use parking_lot::Mutex;
use tessera_jobs::queue::MAX_PASSING_FAILURES;
use tessera_metadata::Key;
use tokio::time::Instant;

use super::verdict::FINDINGS_SHOWN;
use super::{THE_LISTING, Verifier};
use crate::Finding;
use crate::work::Job;
use crate::{Result, Selection};

/// A check for progress may read every queue.
const LOOK_INTERVAL: Duration = Duration::from_secs(10);
/// Long enough for workers to be restarted.
const PATIENCE: Duration = Duration::from_secs(60);

/// This node's view of the progress of the round that it was last asked about.
#[derive(Default)]
pub(crate) struct StallWatch(Mutex<Option<Look>>);

#[derive(Clone)]
struct Look {
    round: u64,
    at: Instant,
    /// `None` if some job was plainly running.
    queues: Option<Queues>,
    moved_at: Instant,
    /// The holders that have been at the round's jobs since patience ran out. A job that has failed
    /// often may be succeeding this time, which only the end of its turn shows.
    last_turns: Option<BTreeSet<u64>>,
}

/// Changes as long as work goes on, even if a wrong clock makes every lease seem to have ended.
#[derive(Clone, Copy, Default, PartialEq)]
struct Queues {
    waiting_jobs: u64,
    sum_of_leases: u64,
}

#[tessera_runtime::boxed]
impl Verifier {
    /// What an unfinished round still waits for, if it has stood still for too long.
    pub(super) async fn standstill(&self, round: u64, is_paused: bool) -> Result<Vec<Finding>> {
        let now = Instant::now();
        let moving = Look { round, at: now, queues: None, moved_at: now, last_turns: None };
        let last = {
            let mut last = self.standstill.0.lock();
            last.take_if(|last| last.round != round || is_paused);
            last.get_or_insert(moving.clone()).clone()
        };
        if last.at.elapsed() < LOOK_INTERVAL {
            return Ok(Vec::new());
        }
        let (mut look, mut waiting) = (moving, Vec::new());
        if !self
            .backlog
            .any_job(&Selection::default(), &|job| is_promising(job) && job.is_running())
            .await?
        {
            let mut turns = BTreeSet::new();
            look.queues = Some(self.read_queues(&mut waiting, &mut turns).await?);
            if look.queues == last.queues {
                look.moved_at = last.moved_at;
            }
            if now - look.moved_at >= PATIENCE {
                look.last_turns = Some(last.last_turns.map_or(turns.clone(), |it| &it & &turns));
            }
        }
        let stands_still = look.last_turns.as_ref().is_some_and(BTreeSet::is_empty);
        *self.standstill.0.lock() = Some(look);
        Ok(if stands_still { waiting } else { Vec::new() })
    }

    async fn read_queues(
        &self,
        waiting: &mut Vec<Finding>,
        turns: &mut BTreeSet<u64>,
    ) -> Result<Queues> {
        let mut queues = Queues::default();
        for partition in self.metadata.partitions() {
            let mut jobs = self.metadata.scan_all(Key::<Job>::new(partition));
            while let Some(job) = jobs.try_next().await?.map(|(_, found)| found.value) {
                if is_promising(&job) {
                    queues.sum_of_leases = queues.sum_of_leases.wrapping_add(job.due.0);
                }
                if job.task.decides_a_round() {
                    queues.waiting_jobs += 1;
                    turns.extend(job.holder.filter(|_| job.is_running()));
                    waiting.extend((waiting.len() < FINDINGS_SHOWN).then(|| unchecked(&job)));
                }
            }
        }
        Ok(queues)
    }
}

/// Whether a worker holds it, and is likely either to end it or to be free for the round afterwards.
fn is_promising(job: &Job) -> bool {
    job.holder.is_some()
        && job.failures < MAX_PASSING_FAILURES
        && (job.task.decides_a_round() || job.problems.is_empty())
}

fn unchecked(job: &Job) -> Finding {
    let cause = job.problems.first().map_or(
        "no worker has taken it for a minute; see that one runs, reaches the legacy hub and has disk space",
        String::as_str,
    );
    let name = job.task.name().map_or(THE_LISTING.to_owned(), ToString::to_string);
    Finding::new(name, format!("could not be checked: {cause}"))
}
