//! The story of `models/freeze.pml`, `listing.pml`, `multipart.pml` and `prefixes.pml`, played by the
//! real S3 operations and a bucket's takeover.
//!
//! Clients put, delete, copy, upload in parts, read and list a few keys, while workers freeze, import
//! and switch their repositories. Then the faults stop, the takeover must finish and pass `verify`, the
//! legacy bucket is turned off, and every key's history must fit one order.

mod client;
mod legacy;
pub(crate) mod listings;
pub(crate) mod sleepers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, join3};
use parking_lot::Mutex;
use tessera_accounts::Accounts;
use tessera_bucket_takeover::{
    BucketTakeover, LegacyBucketSpec, Reason, Result, Settings, Unattached, detach_released,
};
use tessera_buckets::Buckets;
use tessera_keyspace::Condition;
use tessera_migration::{Goal, Remaining, Selection, Verification};
use tokio::time::{sleep, timeout};

pub(crate) use self::legacy::LegacyBucket;
use crate::Promise;
use crate::collection::{SETTLING, collect};
use crate::content::Content;
use crate::dice::{below, chance, one_of};
use crate::fault_profile::{FaultInjector, racing_stall};
use crate::node::{Node, TOKEN};
use crate::promises::key_history::{KeyHistory, Step};
use crate::world::World;

const BUCKET: &str = "weights";
/// How long a healthy worker gets to finish what is left.
const FINISHING: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_millis(100);

/// What one schedule is about.
struct Plot {
    settings: Settings,
    keys: Vec<&'static str>,
    /// So few that versions often share an ETag.
    contents: Vec<Bytes>,
    histories: Mutex<BTreeMap<String, KeyHistory>>,
    clock: AtomicU64,
}

/// A node that stands in front of the legacy bucket.
struct Gateway {
    node: Node,
    buckets: Buckets,
    unattached: Unattached,
}

impl Gateway {
    async fn takeover(&self) -> Result<BucketTakeover> {
        self.unattached.attach(&self.buckets).await
    }

    async fn start(&self, goal: Goal) -> Result<()> {
        self.node.note(format_args!("starts the migration: {goal:?}"));
        self.takeover().await?.start(&Selection::default(), goal).await
    }

    /// Takes jobs for at most this long.
    async fn work(&self, time: Duration) {
        if let Ok(takeover) = self.takeover().await {
            timeout(time, takeover.work_on(Default::default())).await.ok();
        }
    }
}

/// Several clients and workers, each with many operations in weather of their own.
pub(crate) async fn tell(world: &Arc<World>) {
    world.climate.add_outages();
    let plot = &Plot::draw(world, &["a/1", "a/2", "b/c/1", "top"]).await;
    let operator = async {
        let mut node = Node::start(world, "operator");
        for goal in [one_of(&[Goal::Convert, Goal::Switch]), Goal::Switch] {
            let start = async |node: &Node| plot.gateway(node).start(goal).await.is_ok();
            while node.attempt(start).await != Some(true) {}
        }
    };
    let client = async |number| {
        let mut node = Node::start(world, &format!("gateway-{number}"));
        for _ in 0..3 + below(6) {
            node.attempt(async |node: &Node| plot.request(&plot.gateway(node)).await).await;
        }
    };
    let worker = async |number| {
        let mut node = Node::start(world, &format!("worker-{number}"));
        for _ in 0..3 + below(4) {
            let work = async |node: &Node| match below(8) {
                0 => collect(node, Duration::ZERO, Duration::MAX).await,
                _ => plot.gateway(node).work(world.climate.rest() + POLL).await,
            };
            node.attempt(work).await;
        }
    };
    let (clients, workers) = ((0..1 + below(3)).map(client), (0..1 + below(2)).map(worker));
    world.storm(join3(operator, join_all(clients), join_all(workers))).await;
    plot.epilogue(world).await;
}

/// One key, and a few requests on it that all meet its freeze, with stalls at every turn.
pub(crate) async fn tell_race(world: &Arc<World>) {
    let plot = &Plot::draw(world, &["a/1"]).await;
    let first = plot.gateway(&Node::start(world, "first"));
    if chance(0.5) {
        first.start(Goal::Convert).await.expect("faults have not begun");
        first.work(5 * POLL).await;
    }
    first.start(Goal::Switch).await.expect("faults have not begun");
    world.legacy_bucket.lock().lags = chance(0.7);
    let client = async |number| {
        sleep(racing_stall() * below(4) as u32).await;
        let requests = async |node: &Node| {
            if chance(0.4) {
                *node.link.weather.lock() = FaultInjector::default();
            }
            for _ in 0..1 + below(3) {
                plot.request(&plot.gateway(node)).await;
            }
        };
        Node::race(world, &format!("gateway-{number}"), requests).await;
    };
    let worker = async |number| {
        let work = async |node: &Node| {
            // Without stalls, it gets to the freeze while the requests are on their way.
            if chance(0.5) {
                *node.link.weather.lock() = FaultInjector::draw();
            }
            plot.gateway(node).work(racing_stall() * 8).await
        };
        Node::race(world, &format!("worker-{number}"), work).await;
    };
    let (clients, workers) = ((0..2 + below(5)).map(client), (0..1 + below(2)).map(worker));
    // It meets no fault, and so sees most of the states that the others pass through.
    let watcher = async {
        let gateway = plot.gateway(&Node::start(world, "watcher"));
        for _ in 0..one_of(&[0, 12]) {
            sleep(racing_stall()).await;
            plot.read(&gateway, plot.keys[0]).await.ok();
        }
    };
    world.storm(join3(watcher, join_all(clients), join_all(workers))).await;
    plot.epilogue(world).await;
}

impl Plot {
    /// Gives the legacy bucket a past, and attaches it.
    async fn draw(world: &Arc<World>, keys: &[&'static str]) -> Self {
        let settings = Settings {
            address: "legacy".into(),
            owner: "ada".into(),
            buckets: vec![LegacyBucketSpec { name: BUCKET.into(), depth: one_of(&[0, 1, 1, 2]) }],
            jobs: one_of(&[1, 4]),
            lease: Duration::from_millis(one_of(&[50, 300, 10_000])),
            seal_patience: Duration::from_millis(one_of(&[10, 200, 1_000])),
        };
        let contents = vec![
            Bytes::new(),
            Content::small(1).bytes,
            Content::small(2).bytes,
            Content::unique(3).bytes,
        ];
        let (keys, (histories, clock)) = (keys.to_vec(), Default::default());
        let plot = Self { settings, keys, contents, histories, clock };
        for key in plot.keys.iter().filter(|_| chance(0.6)) {
            plot.write_directly(world, key);
        }
        world.legacy_bucket.lock().lies = chance(0.3);
        plot.gateway(&Node::start(world, "founder"))
            .takeover()
            .await
            .expect("faults have not begun");
        plot
    }

    /// Gives the legacy bucket a key that has no history yet.
    fn write_directly(&self, world: &World, key: &str) {
        let bytes = one_of(&self.contents);
        let (version, headers) = self.new_version(legacy::etag_of(&bytes));
        world.legacy_bucket.lock().put(key, (version.etag.clone(), headers), bytes);
        let (step, mut history) =
            (Step::Write(Condition::None, Some(version)), KeyHistory::default());
        let place = history.send(step.clone(), self.tick());
        history.end(place, Some(step), self.tick());
        self.histories.lock().insert(key.into(), history);
    }

    fn tick(&self) -> u64 {
        self.clock.fetch_add(1, Ordering::Relaxed) + 1
    }

    fn gateway(&self, node: &Node) -> Gateway {
        let (server, store) = (Arc::new(node.link.clone()), node.store.clone());
        let unattached =
            Unattached::new(store.clone(), node.catalog.clone(), server, self.settings.clone());
        let accounts = Accounts::new(store.metadata().clone(), [TOKEN]);
        let buckets = Buckets::new(node.hub.clone(), store, accounts, Some(unattached.upstream()));
        Gateway { node: node.clone(), buckets, unattached }
    }

    async fn epilogue(&self, world: &Arc<World>) {
        let gateway = &self.gateway(&Node::start(world, "last"));
        if chance(0.5) {
            self.read_everything(gateway).await;
        }
        sleep(SETTLING).await;
        let takeover = gateway.takeover().await.expect("faults have stopped");
        let verdict = tokio::select! {
            biased;
            verdict = timeout(FINISHING, finish(&takeover)) => verdict,
            () = takeover.work_on(Default::default()) => unreachable!("a worker never stops"),
        };
        world.legacy_bucket.lock().is_off = true;
        let report = match verdict.map(|it| it.expect("faults have stopped")) {
            Ok(report) => report,
            Err(_) => {
                let status = takeover.status(None).await;
                return world.violate(Promise::Progress, format!("it does not finish: {status:?}"));
            }
        };
        world.trace.count("late arrivals noted", report.notes.len() as u64);
        if report.legacy_can_be_turned_off && chance(0.5) {
            let metadata = gateway.node.store.metadata();
            detach_released(metadata, &gateway.buckets, &[]).await.expect("faults have stopped");
        }
        collect(&gateway.node, Duration::ZERO, Duration::ZERO).await;
        self.check_keys(gateway).await;
        if !report.legacy_can_be_turned_off {
            world.violate(Promise::Kept, format!("verify says {:?}", report.problems));
        }
    }

    async fn check_keys(&self, gateway: &Gateway) {
        self.read_everything(gateway).await;
        for (key, history) in self.histories.lock().iter().filter(|(_, it)| !it.is_linearizable()) {
            gateway.node.world().violate(
                Promise::Kept,
                format!("no order explains the answers about {key}:{history}"),
            );
        }
    }

    async fn read_everything(&self, gateway: &Gateway) {
        let mut outcomes = vec![self.list(gateway, "", one_of(&["", "/"])).await];
        for key in &self.keys {
            outcomes.push(self.read(gateway, key).await);
        }
        if let Some(error) = outcomes.into_iter().find_map(Result::err) {
            gateway
                .node
                .world()
                .violate(Promise::Saved, format!("with no fault, a read fails: {error}"));
        }
    }
}

async fn finish(takeover: &BucketTakeover) -> Result<Verification> {
    let all = &Selection::default();
    // The collector may have ended an upload that the legacy bucket still has open.
    takeover.set_waived("*", Reason::OpenUpload, true).await?;
    takeover.start(all, Goal::Switch).await?;
    wait(takeover).await?;
    verify(takeover).await
}

async fn wait(takeover: &BucketTakeover) -> Result<()> {
    while takeover.remaining(&Selection::default()).await? != Remaining::Nothing {
        sleep(POLL).await;
    }
    Ok(())
}

async fn verify(takeover: &BucketTakeover) -> Result<Verification> {
    let round = takeover.begin_verification(&Selection::default(), &[]).await?;
    loop {
        match takeover.verification(round).await? {
            Some(report) => return Ok(report),
            None => sleep(POLL).await,
        }
    }
}
