//! The story of collection on the store's own disks (`models/volume.pml`, `disk_age.pml`, `disk_logs.pml`).
//!
//! Clients, collectors, repair and the keeper of the places run while machines are killed and drained, and
//! two lose their disks. Then every volume must get three holders again, all that is owed must be read
//! back, and after a last purge no pack may be left on any disk.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, join4};
use parking_lot::Mutex;
use tessera_disk::{COPIES, DiskRecord, VolumeRecord};
use tessera_objects::{Cell, Markers, Place};
use tessera_ownership::DiskPlaces;
use tessera_repair::{Repair, Settings};
use tessera_store::Trashed;
use tokio::time::{sleep, timeout};

use super::{Plot, SETTLING, collect};
use crate::Promise;
use crate::dice::{below, chance};
use crate::disks::{Disks, volume_of};
use crate::fault_profile::FaultInjector;
use crate::node::Node;
use crate::promises::reachable;
use crate::world::{World, at_once};

const STORM: Duration = Duration::from_secs(30);
const LONGEST_HEALING: Duration = Duration::from_secs(600);
const SECONDS_UNTIL_COLLECTION: u32 = 60;

pub(crate) async fn tell(world: &Arc<World>) {
    world.climate.add_outages();
    at_once(tessera_metadata::Metadata::open(
        world.engine.clone(),
        world.truth.partitions().len() as u16,
    ));
    at_once(world.truth.raise_format_level());
    let disks = world.disks.get_or_init(|| Disks::new(5 + below(3)));
    let (plot, entries) = (&Plot::draw(world), &Mutex::default());
    let first = async || plot.prologue(&Node::start(world, "first")).await;
    in_order(world, disks, first).await;

    let clients = (0..1 + below(2)).map(|number| repeat(move || plot.client(world, number)));
    let workers = (0..1 + below(2)).map(|number| repeat(move || plot.worker(world, number)));
    let writers = (0..1 + below(2)).map(|number| write(world, disks, entries, number));
    let one = below(disks.count());
    let other = (one + 1 + below(disks.count() - 1)) % disks.count();
    let harms = [one, other].into_iter().filter(|_| chance(0.7));
    let harms = harms.map(|number| disks.harm_one(world, number, STORM / 2, number == one));
    let users = join4(join_all(clients), join_all(workers), join_all(writers), join_all(harms));
    let keepers = join_all((0..1 + below(2)).map(|number| keep(world, number)));
    disks.start_all(world);
    let all = async { futures::join!(users, keepers, disks.keep_troubling(world)) };
    world.storm(timeout(STORM, all)).await.ok();
    world.end_every_life();
    sleep(SETTLING).await;

    let read_back = async || {
        let node = Node::start(world, "last");
        plot.read_back(&node).await;
        let listed = log_of(&node).list().await.expect("faults have stopped");
        if let Some(entry) = entries.lock().iter().find(|it| !listed.contains(it)) {
            world.violate(Promise::Saved, format!("the log has lost its entry {entry}"));
        }
        let earlier = disks.packs_left();
        plot.reclaim_everything(&node).await;
        collect(&node, Duration::ZERO, Duration::ZERO).await;
        let left = disks.packs_left();
        if !left.is_empty() && left.iter().all(|it| !earlier.contains(it)) {
            // A copy that a repair made as its object was being deleted is left to the next collection.
            sleep(STORM).await;
            collect(&node, Duration::ZERO, Duration::ZERO).await;
        }
        if let Some(file) = disks.packs_left().first() {
            world.violate(Promise::Progress, format!("{file} is left"));
        }
    };
    in_order(world, disks, read_back).await;
}

async fn repeat<F: Future>(work: impl Fn() -> F) {
    loop {
        work().await;
        sleep(STORM / 4).await;
    }
}

/// Starts the machines and a worker, and does `work` once they have put everything in order.
async fn in_order(world: &Arc<World>, disks: &Disks, work: impl AsyncFnOnce()) {
    disks.start_all(world);
    let healing = async {
        for second in 1.. {
            sleep(Duration::from_secs(1)).await;
            if second == SECONDS_UNTIL_COLLECTION && is_held_up_by_trash(world, disks) {
                collect(&Node::start(world, "tidier"), Duration::ZERO, Duration::ZERO).await;
            }
            disks.give_up_the_lost(world).await;
            if disorder(world, disks).is_none() {
                break;
            }
        }
    };
    let healed = async {
        match timeout(LONGEST_HEALING, healing).await {
            Ok(()) => work().await,
            Err(_) => world.violate(Promise::Progress, disorder(world, disks).unwrap_or_default()),
        }
    };
    tokio::select! {
        biased;
        () = healed => world.end_every_life(),
        () = keep(world, 0) => {}
    }
}

fn is_whole(volume: &VolumeRecord, disks: &Disks) -> bool {
    let is_kept = volume.holders.iter().all(|it| it.is_complete && disks.is_served(it.disk));
    is_kept && volume.holders.len() == COPIES && volume.disks().count() == COPIES
}

/// If a deletion has broken off and left only a rotten copy, a repair rightly waits for the next collection.
fn is_held_up_by_trash(world: &World, disks: &Disks) -> bool {
    world.trace.counts().contains_key("disks that rotted")
        && reachable::all::<Trashed>(world).iter().any(|(_, trashed)| {
            let volume =
                at_once(VolumeRecord::read(&world.truth, volume_of(&trashed.value.object.name)));
            volume.is_some_and(|it| !is_whole(&it.value, disks))
        })
}

fn disorder(world: &World, disks: &Disks) -> Option<String> {
    let (volumes, all) =
        (at_once(VolumeRecord::all(&world.truth)), at_once(DiskRecord::all(&world.truth)));
    let places = at_once(DiskPlaces::disks(&world.truth));
    let served = Vec::from_iter(all.iter().filter(|it| disks.is_served(it.id)));
    if let Some(volume) = volumes.iter().find(|it| !is_whole(&it.value, disks)) {
        Some(format!("a volume stays as {:?}", volume.value))
    } else if let Some(disk) = served.iter().find(|it| !it.takes_volumes()) {
        Some(format!("a disk stays as {disk:?}"))
    } else if let Some(file) = disks.unrecorded_file(world) {
        // A disk that was dropped unheard offers its copy again when it next compares its records.
        Some(format!("{file} stays on a disk that is not its holder"))
    } else {
        let is_kept = places.iter().all(|it| disks.is_served(*it));
        (!is_kept || places.len() != served.len().clamp(COPIES, 5))
            .then(|| format!("the places stay {places:?}"))
    }
}

/// A worker that repairs volumes and keeps the places, and is started again when it crashes.
async fn keep(world: &Arc<World>, number: usize) {
    loop {
        let node = Node::start(world, &format!("keeper-{number}"));
        let (metadata, link) = (node.store.metadata().clone(), Arc::new(node.link.clone()));
        let settings = Settings { repair_after: Duration::from_secs(3), ..Settings::default() };
        let needs = Arc::new(node.store.clone());
        let repair = Repair::new(metadata.clone(), 0, link.clone(), needs, settings);
        let weather = async {
            loop {
                *link.weather.lock() = FaultInjector::draw();
                sleep(STORM / 6).await;
            }
        };
        let places = DiskPlaces::new(metadata, 0, link.clone());
        let work = async { futures::join!(repair.run(), places.keep(), weather) };
        link.life.run_until_cancelled(work).await;
        sleep(world.climate.rest()).await;
    }
}

fn log_of(node: &Node) -> Markers {
    node.store.objects().places().lasting_markers(Place(0), "story")
}

/// Writes without a pause, so that some write meets each seal and each change of the places.
async fn write(world: &Arc<World>, disks: &Disks, entries: &Mutex<Vec<String>>, number: usize) {
    let mut node = Node::start(world, &format!("writer-{number}"));
    for turn in 0.. {
        let write = async |node: &Node| {
            let (objects, ending) = (node.store.objects(), format!("{number}x{turn}"));
            if turn % 4 == 0 {
                log_of(node).put(&ending, "entry".into()).await.ok()?;
                disks.owe_entry(world, &ending);
                entries.lock().push(ending);
                world.trace.count("entries logged", 1);
            } else {
                let key = objects.new_key_in(Cell(0), "00/plain-", &ending).await.ok()?;
                objects.put(&key, ending.into()).await.ok()?;
                disks.owe(world, key.name);
                world.trace.count("objects written", 1);
            }
            Some(())
        };
        node.attempt(write).await;
        sleep(Duration::from_millis(100)).await;
    }
}
