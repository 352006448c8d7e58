//! Many workers on many repositories: how soon they are all busy, and how much they then do.
//!
//! Calls have their usual times and never queue. So this shows what the workers' own rules allow, and
//! how many calls the busiest partition would have to answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessera_catalog::{Kind, RepositoryName};
use tessera_chunking::Sha256;
use tessera_hub::Result;
use tessera_hub_takeover::{Goal, Selection, Settings};
use tokio::time::{Instant, sleep, timeout};

use super::{Call, CallLog, Service, seed_hashed};
use crate::node::Node;
use crate::schedule::enter;
use crate::world::World;

const NOTICES: &str = "migration-notice";
const JOBS: &str = "migration-job";
const ACCOUNTS: usize = 30;
/// Large enough to get a job of its own.
const LARGE_BYTES: usize = 17 << 20;
const SMALL_FILE_TIME: Duration = Duration::from_secs(10);
/// How many small repositories there are for each place that a worker has.
const WAVES: usize = 3;
const PATIENCE: Duration = Duration::from_secs(600);

/// What workers did with an estate of small repositories.
#[derive(Debug)]
pub struct Throughput {
    /// From `migrate start` until nine in ten had switched.
    pub switched_each_second: f64,
    /// For each repository, and without those of its file.
    pub commits: f64,
    /// The same for reads of the metadata.
    pub reads: f64,
    /// The reads of the orders, and the scans, that the first partition had to answer.
    pub first_partition_each_second: f64,
}

/// How long after `migrate start` nine in ten of all places copy a large file. None ever ends.
pub fn time_to_full_speed(workers: usize) -> Duration {
    let places = workers * Settings::default().jobs;
    let file = Bytes::from(vec![0; LARGE_BYTES]);
    let run = Run {
        workers,
        workers_before: None,
        repositories: places * 3 / 2,
        file,
        log: CallLog::default().and_downloads(PATIENCE * 2).into(),
        waking: Duration::ZERO,
    };
    run.until(places * 9 / 10, is_download, |_| {})
}

/// Migrates repositories of one file, whose download is slow, so that jobs mostly wait for bytes.
pub fn throughput(workers: usize) -> Throughput {
    let repositories = workers * Settings::default().jobs * WAVES;
    let (file, wanted) = (Bytes::from_static(b"weights"), repositories * 9 / 10);
    let (mut commits, mut reads, mut first_partition) = (0, 0, 0);
    let run = Run {
        workers,
        workers_before: None,
        repositories,
        file,
        log: CallLog::default().and_downloads(SMALL_FILE_TIME).into(),
        waking: Duration::ZERO,
    };
    let took = run.until(wanted, is_switch, |call| {
        commits += usize::from(call.service == Service::Commit && !call.is_of_files());
        reads += usize::from(call.service == Service::Read && !call.is_of_files());
        first_partition += usize::from(call.is_of_first_partition());
    });
    Throughput {
        switched_each_second: wanted as f64 / took.as_secs_f64(),
        commits: commits as f64 / repositories as f64,
        reads: reads as f64 / repositories as f64,
        first_partition_each_second: first_partition as f64 / took.as_secs_f64(),
    }
}

/// What it took to share out a few large files among many workers. Counts are for each repository.
#[derive(Debug)]
pub struct Sharing {
    /// From `migrate start` until nine in ten files were being copied.
    pub took: Duration,
    /// The commits of notices that failed.
    pub conflicts_of_notices: f64,
    /// The same of jobs.
    pub conflicts_of_jobs: f64,
    /// All commits of both.
    pub commits: f64,
    /// All reads of both.
    pub reads: f64,
    /// How many workers were copying no file, how many one, and so on.
    pub workers_by_files: Vec<usize>,
}

/// Five repositories for two workers, as in the main job, while every call takes `latency`. No copy ever ends.
pub fn sharing(workers: usize, latency: Duration) -> Sharing {
    let (repositories, file) = (workers * 5 / 2, Bytes::from(vec![0; LARGE_BYTES]));
    let log = Arc::new(CallLog::with_every_call_taking(latency).and_downloads(PATIENCE * 2));
    let (mut commits, mut reads, mut files) = (0, 0, BTreeMap::<_, usize>::new());
    let run = Run {
        workers,
        workers_before: None,
        repositories,
        file,
        log: log.clone(),
        waking: Duration::from_secs(1),
    };
    let took = run.until(repositories * 9 / 10, is_download, |call| {
        let is_of_queue = [NOTICES, JOBS].iter().any(|table| call.what.contains(table));
        commits += usize::from(call.service == Service::Commit && is_of_queue);
        reads += usize::from(call.service == Service::Read && is_of_queue);
        if is_download(call) {
            *files.entry(call.node.clone()).or_default() += 1;
        }
    });
    let mut workers_by_files = vec![workers - files.len()];
    let most = files.values().copied().max().unwrap_or(0);
    workers_by_files
        .extend((1..=most).map(|count| files.values().filter(|it| **it == count).count()));
    let [conflicts_of_notices, conflicts_of_jobs, commits, reads] =
        [log.conflicts_of(NOTICES), log.conflicts_of(JOBS), commits, reads]
            .map(|count| count as f64 / repositories as f64);
    Sharing { took, conflicts_of_notices, conflicts_of_jobs, commits, reads, workers_by_files }
}

fn is_download(call: &Call) -> bool {
    call.what == "legacy download"
}

/// How long one worker takes over a few repositories that were queued when there were a thousand.
pub fn time_with_the_last_worker() -> Duration {
    let (repositories, file) = (20, Bytes::from_static(b"weights"));
    let run = Run {
        workers: 1,
        workers_before: Some(1000),
        repositories,
        file,
        log: Arc::default(),
        waking: Duration::ZERO,
    };
    run.until(repositories, is_switch, |_| {})
}

/// Only a switch reads this table.
pub(super) fn is_switch(call: &Call) -> bool {
    call.what.starts_with("scan migration-failed-hash/")
}

struct Run {
    workers: usize,
    /// If given, every repository is queued by name while there are so many.
    workers_before: Option<usize>,
    repositories: usize,
    file: Bytes,
    log: Arc<CallLog>,
    /// Workers hear of the order one after another, within this time.
    waking: Duration,
}

impl Run {
    /// The time until `wanted` calls have been made that `count`. All calls until then are shown to `watch`.
    fn until(
        self,
        wanted: usize,
        counts: impl Fn(&Call) -> bool,
        mut watch: impl FnMut(&Call),
    ) -> Duration {
        let (runtime, _simulation) = enter(1, None);
        let log = self.log.clone();
        let run = async {
            let workers = self.start(&log).await.expect("there are no faults");
            let began = Instant::now();
            for (number, worker) in (0..).zip(workers) {
                let delay = self.waking * number / self.workers as u32;
                tokio::spawn(async move {
                    sleep(delay).await;
                    worker.migration().work().await
                });
            }
            let counting = async {
                let mut count = 0;
                while count < wanted {
                    sleep(Duration::from_millis(100)).await;
                    count +=
                        log.take().0.iter().inspect(|it| watch(it)).filter(|it| counts(it)).count();
                }
            };
            timeout(PATIENCE, counting).await.ok();
            began.elapsed()
        };
        runtime.block_on(run)
    }

    /// One account has a third of the repositories.
    async fn start(&self, log: &Arc<CallLog>) -> Result<Vec<Node>> {
        let (world, sha256) = (World::counting_calls(log.clone()), Sha256::of(&self.file));
        world.put_in_front_of_legacy_hub(Settings::default());
        let mut selection = Selection::default();
        for number in 0..self.repositories {
            let owner = format!("owner-{:02}", if number % 3 == 0 { 0 } else { number % ACCOUNTS });
            let name = RepositoryName::new(Kind::Model, &owner, &format!("model-{number:06}"))?;
            seed_hashed(&world, &name, [("model.bin".to_owned(), sha256, self.file.clone())])?;
            selection.repositories.extend(self.workers_before.map(|_| name));
        }
        let workers = Vec::from_iter(
            (0..self.workers).map(|it| Node::start(&world, &format!("worker-{it}"))),
        );
        workers.iter().for_each(|worker| worker.migration().set_workers(self.workers));
        let operator = Node::start(&world, "operator");
        operator.migration().set_workers(self.workers_before.unwrap_or(self.workers));
        operator.migration().start(&selection, Goal::Switch).await?;
        log.take();
        Ok(workers)
    }
}
