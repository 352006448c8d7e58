//! Long work that is killed, and then resumed by another process.

use std::sync::Arc;
use std::time::Duration;

use tessera_collector::{Depth, Options, Start};
use tessera_metadata::Metadata;
use tessera_runtime::Throttle;

use super::counted::{Counted, PARTITIONS};
use super::{Reads, simulate};

/// Work on a whole store.
#[derive(Clone, Copy, Debug)]
pub enum Work {
    /// `tessera gc run`, a month after an earlier run condemned the garbage.
    Collection,
    /// `tessera gc run --grace 0s`.
    CollectionWithoutGrace,
    /// `tessera check`.
    Check,
    /// `tessera check --read-data`.
    CheckOfData,
    /// `tessera backup restore`, from the point at which its records are loaded.
    Restore,
}

impl Work {
    /// Every kind.
    pub const ALL: &[Self] = &[
        Self::Collection,
        Self::CollectionWithoutGrace,
        Self::Check,
        Self::CheckOfData,
        Self::Restore,
    ];

    /// A store of so many files, of which every tenth has been purged.
    pub(super) async fn prepare(self, files: u32) -> Arc<Counted> {
        let engines = Arc::new(Counted::default());
        if let Self::Restore = self {
            // This gives the store its identity, and claims its cell.
            Metadata::open(engines.clone(), PARTITIONS).await.map(drop).expect("no faults");
            engines.take_over(false).await.expect("no faults");
        }
        let store = engines.open();
        for (repository, sha256) in engines.fill(files).await.into_iter().step_by(10) {
            store.purge(repository, &[sha256]).await.expect("no faults");
        }
        if let Self::Collection = self {
            self.run(&engines, false).await.expect("no faults");
            tokio::time::sleep(Duration::from_secs(30 * 24 * 3600)).await;
        }
        engines.take();
        engines
    }

    /// Does the work in a new process. Returns how many packs it swept, or files it found damaged.
    pub(super) async fn run(
        self,
        engines: &Arc<Counted>,
        resume: bool,
    ) -> tessera_collector::Result<u64> {
        let (collector, throttle) = (engines.collector(), &Throttle::default());
        let start = if resume { Start::Resume } else { Start::Afresh };
        let collect = async |grace| {
            let options = Options { grace, start, ..Options::default() };
            Ok(collector.collect(&options, throttle).await?.swept_packs)
        };
        let check = async |depth| match resume {
            true => Ok(collector.resume_check(depth, throttle).await?.damage.count),
            false => Ok(collector.check(depth, throttle).await?.damage.count),
        };
        match self {
            Self::Collection => collect(Options::default().grace).await,
            Self::CollectionWithoutGrace => collect(Duration::ZERO).await,
            Self::Check => check(Depth::Structure).await,
            Self::CheckOfData => check(Depth::Data).await,
            Self::Restore => engines.take_over(resume).await,
        }
    }

    /// What the work reads when nothing interrupts it, and how many objects it leaves.
    pub(super) fn uninterrupted(self, files: u32) -> (Reads, usize) {
        simulate(async {
            let engines = self.prepare(files).await;
            self.run(&engines, false).await.expect("no faults");
            (engines.take(), engines.objects().await.len())
        })
    }
}

/// Kills the work after so many percent of its reads, and resumes it. Returns the reads of one
/// uninterrupted run, and those of these two together.
///
/// # Panics
/// If they do not leave as many objects.
pub fn kill_and_resume(work: Work, files: u32, percent: u64) -> (Reads, Reads) {
    let (whole, objects) = work.uninterrupted(files);
    simulate(async {
        let engines = work.prepare(files).await;
        engines.kill_after(whole.count() * percent / 100, work.run(&engines, false)).await;
        work.run(&engines, true).await.expect("no faults");
        assert_eq!(engines.objects().await.len(), objects, "{work:?} left other objects");
        (whole, engines.take())
    })
}
