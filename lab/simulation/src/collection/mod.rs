//! The story of `models/gc.pml` and `compaction.pml`, played by the real store and collector.
//!
//! Clients upload, copy, purge and read a handful of overlapping files while collectors with no
//! grace run beside them. Then the faults stop, and all that is owed is read back. Last, everything
//! is purged, and one collection must leave nothing.

pub(crate) mod chunked;
mod client;
pub(crate) mod copies;
pub(crate) mod disks;
pub(crate) mod race;

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::{join, join_all};
use tessera_collector::{Depth, Error, Options};
use tessera_metadata::Partition;
use tessera_objects::Bucket;
use tessera_runtime::{ErrorKind, Throttle};
use tessera_store::{Intent, PackRecord, Pin, RepositoryId};
use tokio::time::sleep;

use crate::Promise;
use crate::content::Content;
use crate::dice::{below, chance, one_of};
use crate::node::Node;
use crate::promises::reachable::all;
use crate::promises::saved::Saved;
use crate::world::{World, at_once};

/// Long enough for every late effect to land, and for leftovers to be known as such.
pub(crate) const SETTLING: Duration = Duration::from_secs(8 * 24 * 3600);

pub(crate) const NEVER: Duration = Duration::MAX;

/// What one schedule is about.
struct Plot {
    repositories: Vec<RepositoryId>,
    files: Vec<Content>,
    /// After how long collectors end an upload.
    upload_timeout: Duration,
    saved: Saved,
}

pub(crate) async fn tell(world: &Arc<World>) {
    let plot = &Plot::draw(world);
    plot.prologue(&Node::start(world, "first")).await;
    let clients = (0..1 + below(3)).map(|number| plot.client(world, number));
    let workers = (0..1 + below(3)).map(|number| plot.worker(world, number));
    world.storm(join(join_all(clients), join_all(workers))).await;
    plot.epilogue(world).await;
}

impl Plot {
    fn draw(world: &World) -> Self {
        let partitions = world.truth.partitions().len();
        let repository = |_| RepositoryId::new(Partition(below(partitions) as u16), "account");
        let variety = 2 + below(4);
        let file =
            |_| if chance(0.05) { Content::scattered() } else { Content::of_blocks(variety) };
        let mut files: Vec<_> = (0..1 + below(3)).map(file).collect();
        if chance(0.4) {
            // A pack that outlives its first file in part is what gets compacted.
            files = Content::nested();
        }
        Self {
            repositories: (0..1 + below(2)).map(repository).collect(),
            files,
            upload_timeout: one_of(&[NEVER, NEVER, Duration::from_millis(50), Duration::ZERO]),
            saved: Saved::default(),
        }
    }

    /// Sets the stage without faults, so that the storm need not spend its few operations on that.
    async fn prologue(&self, node: &Node) {
        let repository = self.repositories[0];
        for file in self.files.iter().filter(|_| chance(0.8)) {
            self.upload(node, repository, file).await;
        }
        if chance(0.6) {
            self.purge(node, repository, &self.files[0]).await;
        }
        if chance(0.5) {
            collect(node, NEVER, NEVER).await;
        }
    }

    async fn worker(&self, world: &Arc<World>, number: usize) {
        let mut node = Node::start(world, &format!("worker-{number}"));
        for _ in 0..2 + below(4) {
            let work = async |node: &Node| match below(12) {
                0 => check(node).await,
                1 => drop(node.collector().help(&Throttle::default()).await),
                2..5 => collect(node, Duration::from_millis(1), self.upload_timeout).await,
                _ => collect(node, Duration::ZERO, self.upload_timeout).await,
            };
            node.attempt(work).await;
        }
    }

    async fn epilogue(&self, world: &Arc<World>) {
        sleep(SETTLING).await;
        let node = Node::start(world, "last");
        self.read_back(&node).await;
        self.reclaim_everything(&node).await;
    }

    async fn read_back(&self, node: &Node) {
        for &repository in &self.repositories {
            for file in &self.files {
                self.saved.read(node, repository, file).await;
            }
        }
        check(node).await;
    }

    async fn reclaim_everything(&self, node: &Node) {
        let files: Vec<_> = self.files.iter().map(|file| file.sha256).collect();
        for &repository in &self.repositories {
            node.store.purge(repository, &files).await.expect("faults have stopped");
        }
        collect(node, Duration::ZERO, Duration::ZERO).await;

        let world = node.world();
        let (buckets, mut objects) = (world.cells(), Vec::new());
        for cell in node.store.objects().cells() {
            objects.extend(at_once(buckets[usize::from(cell.0)].list("").try_collect::<Vec<_>>()));
        }
        // The bucket's claim and retirements, which are empty, the deletion log and the file log are meant to stay.
        let is_log =
            |name: &str| name.starts_with("deletions/") || name.starts_with("markers/files/");
        objects.retain(|(name, bytes)| *bytes > 0 && !is_log(name));
        let records = all::<PackRecord>(world).len()
            + all::<Pin>(world).len()
            + all::<Intent>(world).len()
            + all::<tessera_store::Trashed>(world).len();
        if records > 0 || !objects.is_empty() {
            world.violate(Promise::Progress, format!("{records} records and {objects:?} are left"));
        }
    }
}

/// One collection. Only an engine that is unavailable or has answered falsely may stop it.
pub(crate) async fn collect(node: &Node, grace: Duration, upload_timeout: Duration) {
    node.note(format_args!("collects with a grace of {grace:?}"));
    let options = Options { grace, upload_timeout, ..Options::default() };
    let trace = &node.world().trace;
    match node.collector().collect(&options, &Throttle::default()).await {
        Ok(report) => {
            trace.count("collections", 1);
            trace.count("packs swept", report.swept_packs);
            trace.count("packs compacted", report.compacted_packs);
            trace.count("strays deleted", report.strays);
            trace.count("uploads ended", report.ended_uploads);
            trace.count("manifests fetched", report.mark.manifests);
            trace.count("spills", report.mark.spills);
            trace.count("stretches helped", report.mark.helped_stretches);
        }
        Err(error) => excuse(node, &error),
    }
}

async fn check(node: &Node) {
    let depth = one_of(&[Depth::Structure, Depth::Data]);
    node.note(format_args!("checks {depth:?}"));
    match node.collector().check(depth, &Throttle::default()).await {
        Ok(report) if report.damaged_packs + report.damage.count == 0 => {
            node.world().trace.count("checks", 1);
        }
        Ok(report) => node.world().violate(Promise::Reachable, format!("a check found {report:?}")),
        Err(error) => excuse(node, &error),
    }
}

fn excuse(node: &Node, error: &Error) {
    let is_passing = error.kind() == ErrorKind::Retry || matches!(error, Error::MarksLost { .. });
    if !(is_passing || node.world().falsehoods.told() > 0) || node.world().is_calm() {
        // A root or a pin names that manifest, so its chunks should have been kept.
        let is_lost = matches!(error, Error::UnreadableManifest { .. });
        let promise = if is_lost { Promise::Reachable } else { Promise::Progress };
        node.world().violate(promise, format!("the collector stopped: {error}"));
    }
}
