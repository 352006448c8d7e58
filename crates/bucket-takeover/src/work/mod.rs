//! A worker: it finds the jobs that are due, and does a few at a time.

mod jobs;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, TryStreamExt};
use tessera_buckets::{Layout, Portion, Stage};
use tessera_jobs::Signal;
use tessera_migration::Orders;
use tessera_runtime::random;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

pub(crate) use self::jobs::{Job, Jobs, Kind, Progress, State, Turn, Verdict};
use crate::Result;
use crate::report::Verifier;
use crate::switch::Switcher;

const POLL: Duration = Duration::from_secs(1);
/// A worker rests for so many times as long as its search for jobs took.
const REST_FACTOR: u32 = 10;

pub(crate) struct Worker {
    pub(crate) layouts: Arc<[Layout]>,
    pub(crate) at_once: usize,
    pub(crate) orders: Arc<Orders>,
    pub(crate) news: Arc<Notify>,
    pub(crate) jobs: Jobs,
    pub(crate) switcher: Switcher,
    pub(crate) verifier: Arc<Verifier>,
}

struct Task {
    /// Its bucket's place among the layouts.
    bucket: usize,
    kind: Kind,
    portion: Portion,
    number: u64,
}

/// What one search has found.
#[derive(Default)]
struct Search {
    due: Vec<Task>,
    /// Whether a job may become due without a new order.
    is_unfinished: bool,
}

#[tessera_runtime::boxed]
impl Worker {
    pub(crate) async fn work_on(self: Arc<Self>, mut signal: Signal) {
        let (mut running, mut ours) = (JoinSet::new(), BTreeSet::new());
        loop {
            let began = Instant::now();
            let search = self.search().await.unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot look for jobs");
                Search { is_unfinished: true, ..Search::default() }
            });
            let rest = began.elapsed().min(POLL) * REST_FACTOR;
            for task in search.due {
                if running.len() == self.at_once {
                    let ended = running.join_next().await.expect("some are running");
                    ours.remove(&ended.expect("a job does not panic"));
                }
                let (id, worker) =
                    ((task.bucket, task.kind, task.portion.prefix.clone()), self.clone());
                if ours.insert(id.clone()) {
                    running.spawn(async move {
                        if let Err(error) = worker.run(task).boxed().await {
                            tracing::warn!(%error, "cannot record a job");
                        }
                        id
                    });
                }
            }
            tokio::select! {
                biased;
                Some(ended) = running.join_next() => {
                    ours.remove(&ended.expect("a job does not panic"));
                    sleep(rest).await;
                }
                () = self.news.notified() => {}
                () = signal.wait(POLL) => {}
                () = sleep(POLL + rest), if search.is_unfinished => {}
            }
            while let Some(ended) = running.try_join_next() {
                ours.remove(&ended.expect("a job does not panic"));
            }
        }
    }

    async fn search(&self) -> Result<Search> {
        let (control, round) = (self.orders.current().await?, self.verifier.round().await?);
        let mut search = Search::default();
        for (bucket, layout) in self.layouts.iter().enumerate() {
            let stage = layout.stage().await?;
            if !(Stage::Started..Stage::Detached).contains(&stage) {
                continue;
            }
            // Until it is closed, any write may bring a new repository.
            search.is_unfinished |= stage < Stage::Closed;
            let portions: Vec<_> = layout.portions().try_collect().await?;
            let came_from_there = || portions.iter().filter(|it| !it.is_born_here);
            let mut wanted = BTreeMap::<_, (u64, Vec<_>)>::new();
            if control.is_working() {
                wanted.insert(Kind::Index, (control.listings_asked, vec![&layout.root]));
                let ordered = came_from_there().filter(|it| control.goals.of(&it.name).is_some());
                let index = self.jobs.all(layout, Kind::Index).await?.remove("");
                let is_indexed = Job::is_indexed(stage, index.as_ref(), control.listings_asked);
                let ordered = ordered.filter(|_| is_indexed);
                wanted.insert(Kind::Convert, (control.listings_asked, ordered.collect()));
            }
            if let Some(round) = &round {
                wanted.insert(Kind::VerifyIndex, (round.number, vec![&layout.root]));
                let selected = came_from_there().filter(|it| round.selection.covers(&it.name));
                wanted.insert(Kind::Verify, (round.number, selected.collect()));
            }
            for (kind, (number, portions)) in wanted {
                let jobs = self.jobs.all(layout, kind).await?;
                for portion in portions {
                    let job = jobs.get(&portion.prefix);
                    search.is_unfinished |= !Job::is_done(job, number);
                    let task = || Task { bucket, kind, portion: portion.clone(), number };
                    search.due.extend(self.jobs.is_due(job, number).then(task));
                }
            }
        }
        // Workers begin in different places. While a root has not switched, listings cost more.
        search.due.sort_by_cached_key(|it| (!it.portion.prefix.is_empty(), random::<u32>()));
        Ok(search)
    }

    async fn run(&self, Task { bucket, kind, portion, number }: Task) -> Result<()> {
        let place @ (layout, _) = (&self.layouts[bucket], &portion);
        if kind == Kind::Convert && !self.orders.recent().await?.is_working() {
            return Ok(());
        }
        let work = |turn: Turn, progress: Progress| async move {
            match kind {
                Kind::Index => self.switcher.index(layout, turn).boxed().await?,
                Kind::Convert => {
                    let is_switched = self.switcher.convert(place, turn, &progress).boxed().await?;
                    progress.0.lock().is_switched = is_switched;
                }
                Kind::VerifyIndex => self.verifier.check_index(layout, &progress).boxed().await,
                Kind::Verify => self.verifier.check_repository(place, &progress).boxed().await,
            }
            Ok(())
        };
        self.jobs.run((layout, kind, &portion.prefix), number, work).await
    }
}
