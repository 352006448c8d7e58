//! The operator's mistakes, and a restore under faults.
//!
//! While clients work, the operator takes a backup, starts a node with an empty bucket, and starts
//! one on a copy of the metadata. Then the backup is restored into new metadata, but one node of the
//! old store is never stopped: it sleeps, purges and collects throughout. Clients go on with the
//! restored store, which owes them every file that was there before the backup and not purged
//! before the restore ended, and all that it acknowledges itself.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all, join4};
use tessera_catalog::Catalog;
use tessera_collector::{Collector, relink};
use tessera_metadata::{Metadata, backup};
use tessera_ownership::Takeover;
use tessera_store::Store;
use tokio::time::sleep;

use super::history::{History, Place};
use crate::Promise;
use crate::collection::{NEVER, SETTLING, collect};
use crate::dice::{below, chance};
use crate::fault_profile::FaultInjector;
use crate::link::Link;
use crate::node::{Failure, Node};
use crate::site::Site;
use crate::world::World;
use crate::wrong_answers::Falsehood;

/// How often the operator runs a command that fails, before waiting for the faults to end.
const TRIES: usize = 4;

pub(crate) async fn tell(world: &Arc<World>) {
    world.climate.add_outages();
    if chance(0.3) {
        world.falsehoods.allow_some_of(Falsehood::OF_BUCKETS);
    }
    let (old, history) = (&Site::original(world), &History::draw());
    let first = Node::join(world, "first", old).await.expect("faults have not begun");
    let name = super::model("model");
    first
        .hub
        .create_repository(&first.caller, &name, Some(false))
        .await
        .expect("faults have not begun");
    history.add_repository(&name);
    for file in history.files.iter().filter(|_| chance(0.8)) {
        history.push(&first, Place { name: &name, file }).await;
    }
    let forgotten = Node::join(world, "forgotten", old).await.expect("faults have not begun");

    let mistakes = join(use_an_empty_bucket(world, old, history), use_a_copy(world, old, history));
    let busy = join4(
        take_backup(world, old, history),
        clients(world, old, history),
        collector(world, old),
        mistakes,
    );
    let (backup, ..) = world.storm(busy).await;
    let (file, backed_up_at) = match backup {
        Some(backup) => backup,
        None => take_backup(world, old, history).await.expect("faults have stopped"),
    };
    history.read_everything(&first).await;

    // From here on the old metadata may name objects that the restored store has deleted.
    world.stop_auditing();
    let new = &old.with_empty_metadata();
    let restored = async {
        if !restore_in_the_end(world, new, &file).await {
            return;
        }
        let owed = &history.after_a_restore(world, backed_up_at);
        world.storm(join(clients(world, new, owed), collector(world, new))).await;
        sleep(SETTLING).await;
        let last = Node::join(world, "last", new).await.expect("faults have stopped");
        collect(&last, Duration::ZERO, Duration::ZERO).await;
        owed.read_everything(&last).await;
    };
    join(restored, carry_on_regardless(&forgotten, history)).await;
}

/// Runs one command of the operator's, in weather of its own. `None` if it fails or crashes.
async fn command<T>(
    world: &Arc<World>,
    site: &Site,
    what: &str,
    command: impl AsyncFnOnce(Arc<Link>) -> Result<T, Failure>,
) -> Option<T> {
    sleep(world.climate.rest()).await;
    let link = Arc::new(Link::new(world, "operator", site.clone(), Arc::default()));
    *link.weather.lock() = FaultInjector::draw();
    world.trace.note("operator", format_args!("begins {what}"));
    let outcome = link.life.run_until_cancelled(command(link.clone())).await?;
    world.trace.note("operator", format_args!("{what}: {:?}", outcome.as_ref().map(drop)));
    outcome.ok()
}

/// Returns the backup, and when it began.
pub(super) async fn take_backup(
    world: &Arc<World>,
    site: &Site,
    history: &History,
) -> Option<(Vec<u8>, u64)> {
    let create = async |link: Arc<Link>| {
        let (mut file, began) = (Vec::new(), history.now());
        backup::create(link, &mut file).await?;
        Ok((file, began))
    };
    command(world, site, "a backup", create).await
}

/// Restores amid faults, or else once they have stopped. Failing then breaks a promise.
pub(super) async fn restore_in_the_end(world: &Arc<World>, site: &Site, file: &[u8]) -> bool {
    let is_restored = world.storm(restore(world, site, file)).await;
    if !is_restored && !restore(world, site, file).await {
        world.violate(Promise::Progress, "the restore fails although faults have stopped");
        return false;
    }
    world.trace.count(if is_restored { "restores amid faults" } else { "restores" }, 1);
    true
}

/// The steps of `tessera backup restore` and `release`. Says whether the store is open.
async fn restore(world: &Arc<World>, site: &Site, file: &[u8]) -> bool {
    let partitions = world.truth.partitions().len() as u16;
    let restore = async |link: Arc<Link>| {
        // An earlier run may have finished without saying so, and this one is then refused.
        if let Ok(candidate) = backup::restore(link.clone(), file, Default::default()).await {
            let (buckets, location) = (vec![link.clone() as _], Some(site.location()));
            let takeover = Takeover {
                buckets,
                location,
                copy_from: None,
                retired_cells: Vec::new(),
                lost_cells: Vec::new(),
            };
            let metadata = candidate.metadata.clone();
            let (taking_over, objects) = takeover.run(candidate).await?;
            let store = Store::new(metadata, objects, Default::default());
            let progress = &tessera_collector::TakeoverProgress::unsaved();
            let doubtful = relink(&store, progress).await?.doubtful;
            let collector = Collector::new(store.clone(), Catalog::new(store), Default::default());
            let files = collector.find_unreadable(doubtful, progress).await?;
            // A careful operator gives files up only once the engines are healthy.
            if !files.lost.is_empty() && !world.is_calm() {
                return Err("some files cannot be found".into());
            }
            collector.give_up(&files).await?;
            taking_over.finish().await?;
        } else if !site.has_metadata() {
            return Err("nothing was restored".into());
        }
        Ok(Metadata::open(link, partitions).await?.0.release_hold().await?)
    };
    for _ in 0..TRIES {
        if command(world, site, "a restore", &restore).await.is_some() {
            return true;
        }
    }
    false
}

async fn clients(world: &Arc<World>, site: &Site, history: &History) {
    let client = async |number| {
        for _ in 0..2 + below(4) {
            let place = Place { name: &history.any_repository(), file: history.any_file() };
            let request = async |node: &Node| match below(10) {
                0..5 => history.push(node, place).await,
                5..8 => history.purge(node, place).await,
                _ => drop(history.read(node, place).await),
            };
            Node::visit(world, &format!("gateway-{number}"), site, request).await;
        }
    };
    join_all((0..1 + below(2)).map(client)).await;
}

async fn collector(world: &Arc<World>, site: &Site) {
    for _ in 0..1 + below(4) {
        let work = async |node: &Node| collect(node, Duration::ZERO, NEVER).await;
        Node::visit(world, "worker", site, work).await;
    }
}

/// If the node starts at all, clients use it like any other.
async fn use_an_empty_bucket(world: &Arc<World>, site: &Site, history: &History) {
    let push = async |node: &Node| {
        let place = Place { name: &history.any_repository(), file: history.any_file() };
        history.push(node, place).await;
    };
    world.trace.count("empty buckets tried", 1);
    Node::visit(world, "misplaced", &site.with_empty_bucket(), push).await;
}

async fn use_a_copy(world: &Arc<World>, site: &Site, history: &History) {
    sleep(world.climate.rest()).await;
    let copy = site.with_copied_metadata(world);
    world.trace.count("copies of the store tried", 1);
    sleep(world.climate.stall()).await;
    let tidy_up = async |node: &Node| {
        let files: Vec<_> = history.files.iter().map(|file| file.content.sha256).collect();
        node.hub.purge(&node.caller, &history.any_repository(), &files).await.ok();
        collect_if_allowed(node).await;
    };
    Node::visit(world, "copy", &copy, tidy_up).await;
}

/// A node of the old store does not watch for its replacement here, so only the cells can stop it.
async fn carry_on_regardless(forgotten: &Node, history: &History) {
    for _ in 0..2 + below(6) {
        let work = async {
            // A takeover itself waits some seconds.
            sleep(forgotten.world().climate.outage() + Duration::from_millis(below(2_000) as u64))
                .await;
            *forgotten.link.weather.lock() = FaultInjector::draw();
            if chance(0.5) {
                let place = Place { name: &history.any_repository(), file: history.any_file() };
                history.purge(forgotten, place).await;
            }
            collect_if_allowed(forgotten).await;
        };
        forgotten.link.life.run_until_cancelled(work).await;
    }
}

pub(super) async fn collect_if_allowed(node: &Node) {
    let options = tessera_collector::Options { grace: Duration::ZERO, ..Default::default() };
    let outcome = node.collector().collect(&options, &Default::default()).await;
    node.note(format_args!("its collection: {:?}", outcome.as_ref().map(drop)));
    node.world().trace.count("collections refused", outcome.is_err().into());
}
