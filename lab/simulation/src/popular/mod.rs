//! Pulls from hundreds of gateways with small caches, on disks and links of limited speed.
//!
//! The store, its caches, keepers, volumes and holders are the product's. Processors and the metadata cost nothing.

mod gateways;
mod hardware;
mod network;

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use lab_data::{Checkpoint, Dice};
use tessera_disk::{Medium, Site};
use tessera_metadata::{MemoryEngine, Metadata, Partition};
use tessera_store::{DeclaredFile, Form, RepositoryId, Root, Store, WriteOptions};
use tokio::time::{Instant, sleep, timeout};

use self::gateways::{Gateway, Gateways, store_on};
use self::hardware::ThrottledDisk;
use self::network::Network;

/// As in the main job.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(10);
const STRETCH_BYTES: u64 = 16 << 20;

/// The machines. Disks are on those of the gateways that are no fronts, and then on machines of their own.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Cluster {
    pub seed: u64,
    pub gateways: usize,
    /// Of the gateways. There must be one.
    pub fronts: usize,
    pub disks: usize,
    /// Of all gateways together.
    pub cache_bytes: u64,
    /// So many gateways that have no download freeze, once the pulls have gone on for so long.
    pub frozen: (usize, Duration),
    /// The share of each disk's speed that other reads take.
    pub other_reads: f64,
    /// The share of the time for which each machine sends nothing.
    pub stalled: f64,
}

/// One download.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Pull {
    pub start: Duration,
    pub repository: usize,
    pub version: usize,
    pub range: Range<u64>,
}

/// What the pulls cost, and how long they took.
#[derive(Debug)]
pub struct Outcome {
    /// For each pull, unless it was given up.
    pub times: Vec<Option<Duration>>,
    /// What each disk has read.
    pub disk_bytes: Vec<u64>,
    /// What each gateway has sent to other gateways.
    pub keeper_bytes: Vec<u64>,
}

struct Scene {
    network: Network,
    gateways: Gateways,
    /// By repository and version.
    files: Vec<Vec<(Arc<Checkpoint>, Root)>>,
}

impl Cluster {
    /// Stores the versions of each repository, and plays the pulls from cold caches. It panics at a wrong byte.
    pub fn play(&self, repositories: &[Vec<Arc<Checkpoint>>], pulls: &[Pull]) -> Outcome {
        let (runtime, _simulation) = crate::schedule::enter(self.seed, None);
        runtime.block_on(async {
            let network = Network::new(self.gateways.max(self.fronts + self.disks));
            let (metadata, disks) = self.start_disks(&network).await;
            let writer = store_on(&network, &metadata, 0, Default::default());
            let mut files = Vec::new();
            for versions in repositories {
                let id = RepositoryId::new(Partition(0), "ada");
                let stored = stream::iter(versions).then(|it| write(&writer, id, it.clone()));
                files.push(stored.collect().await);
            }
            disks.iter().for_each(|it| it.is_throttled.store(true, Relaxed));
            let dice = || Dice::new(self.seed, tessera_runtime::random());
            for disk in disks.iter().filter(|_| self.other_reads > 0.0) {
                tokio::spawn(disk.clone().keep_busy(self.other_reads, dice()));
            }
            for machine in network.machines.iter().filter(|_| self.stalled > 0.0) {
                tokio::spawn(machine.link.clone().keep_stalling(self.stalled, dice()));
            }
            let gateways = Gateways::start(self, &network, &metadata).await;
            let scene = Arc::new(Scene { network, gateways, files });
            tokio::spawn(scene.clone().freeze(self.frozen));
            let pulls = pulls.iter().zip(0..).map(|(pull, number)| {
                tokio::spawn(scene.clone().pull(pull.clone(), Dice::new(self.seed, number)))
            });
            let times = join_all(Vec::from_iter(pulls)).await;
            let machines = &scene.network.machines[..self.gateways];
            Outcome {
                times: times.into_iter().map(Result::unwrap).collect(),
                disk_bytes: disks.iter().map(|it| it.read_bytes.load(Relaxed)).collect(),
                keeper_bytes: machines.iter().map(|it| it.sent_to_peers.load(Relaxed)).collect(),
            }
        })
    }

    async fn start_disks(&self, network: &Network) -> (Metadata, Vec<Arc<ThrottledDisk>>) {
        let engine = Arc::new(MemoryEngine::default());
        let (metadata, identity) = Metadata::open(engine, 4).await.unwrap();
        metadata.raise_format_level().await.unwrap();
        let disks = Vec::from_iter((0..self.disks).map(|_| ThrottledDisk::new()));
        for (machine, disk) in (self.fronts..).zip(&disks) {
            let address = machine.to_string();
            let site = Site { machine: address.clone(), address, ..Site::default() };
            let bay = network.disks.start(site, Medium::roomy(disk.clone())).await.unwrap();
            network.disks.join(&bay, &metadata, identity).await.unwrap();
        }
        (metadata, disks)
    }
}

async fn write(
    store: &Store,
    repository: RepositoryId,
    file: Arc<Checkpoint>,
) -> (Arc<Checkpoint>, Root) {
    let declared = DeclaredFile { size: file.size(), sha256: None };
    let body = stream::iter([Ok::<_, Infallible>(Bytes::from(file.to_vec()))]);
    (file, store.write(repository, declared, WriteOptions::default(), body).await.unwrap().1)
}

impl Scene {
    fn is_frozen(&self, gateway: &Gateway) -> &AtomicBool {
        &self.network.machines[gateway.machine].is_gateway_frozen
    }

    async fn freeze(self: Arc<Self>, (count, after): (usize, Duration)) {
        sleep(after).await;
        let idle = self.gateways.others.iter().filter(|it| it.downloads.lock().is_empty());
        idle.take(count).for_each(|it| self.is_frozen(it).store(true, Relaxed));
    }

    async fn pull(self: Arc<Self>, pull: Pull, mut dice: Dice) -> Option<Duration> {
        let Pull { start, repository, version, range } = pull;
        sleep(start).await;
        let (began, (file, root)) = (Instant::now(), &self.files[repository][version]);
        let front = self.gateways.any_front(&mut dice);
        let samples = front.store.sample_chunks(root, range.clone()).await.unwrap();
        let stretch = (repository << 16 | version, range.start / STRETCH_BYTES);
        let download = (repository, stretch, range.end - range.start);
        let is_up = |it: &Gateway| !self.is_frozen(it).load(Relaxed);
        let (gateway, is_crowded) =
            self.gateways.steer(download, &samples, is_up, &mut dice).unwrap_or((front, false));
        gateway.downloads.lock().push(stretch);
        let is_crowded = Some(Arc::new(is_crowded.into()));
        let mut frames = gateway.store.read_frames(root, range.clone(), Form::Plain, is_crowded);
        let receive = async {
            let mut offset = range.start;
            while let Some(frame) = frames.next().await {
                let bytes = frame.unwrap().bytes;
                assert!(file.matches(offset, &bytes), "a wrong byte after {offset}");
                offset += bytes.len() as u64;
                self.network.machines[gateway.machine].link.send(bytes.len()).await;
            }
            assert_eq!(offset, range.end);
        };
        let is_whole = timeout(GIVEN_UP_AFTER, receive).await.is_ok();
        let mut downloads = gateway.downloads.lock();
        let place = downloads.iter().position(|it| *it == stretch).expect("it was counted");
        downloads.remove(place);
        is_whole.then(|| began.elapsed())
    }
}
