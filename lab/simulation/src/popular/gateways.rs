//! The gateways, and a stand-in for steering, whose probes need real sockets. It goes by caches and load alone.

use std::sync::Arc;

use lab_data::Dice;
use parking_lot::Mutex;
use tessera_accounts::Signer;
use tessera_metadata::Metadata;
use tessera_objects::{MemoryBucket, Objects, Owner};
use tessera_peers::{Direct, FRONT_SHORT_BYTES, Peers, Sample, Steering};
use tessera_store::{Settings, Store};
use tessera_volumes::Volumes;

use super::Cluster;
use super::network::Network;

const ZONES: u64 = 3;
const HOMES: usize = 6;
const RANDOM_CANDIDATES: usize = 3;
const CROWD: usize = 3;
/// Half of a core, and as much again for the processors that it keeps busy.
const LOAD_OF_A_DOWNLOAD: f32 = 0.75;

/// A file's number, and the stretch of it in which a download starts.
pub(super) type Stretch = (usize, u64);

pub(super) struct Gateway {
    pub(super) machine: usize,
    pub(super) store: Store,
    pub(super) downloads: Mutex<Vec<Stretch>>,
}

pub(super) struct Gateways {
    fronts: Vec<Gateway>,
    pub(super) others: Vec<Gateway>,
}

pub(super) fn store_on(
    network: &Network,
    metadata: &Metadata,
    machine: usize,
    settings: Settings,
) -> Store {
    let place = tessera_volumes::Settings { machine: machine.to_string(), ..Default::default() };
    let places = Arc::new(MemoryBucket::default());
    let cell = Volumes::new(metadata.clone(), Arc::new(network.clone()), places, place);
    Store::new(metadata.clone(), Objects::new(Owner::default(), vec![Arc::new(cell)]), settings)
}

impl Gateways {
    /// They are on the first machines, the fronts first. Their caches are shared out as in the main job.
    pub(super) async fn start(cluster: &Cluster, network: &Network, metadata: &Metadata) -> Self {
        let signer = Signer::open(metadata).await.unwrap();
        let listed = (0..cluster.gateways).map(|machine| {
            let url = Network::url_of(machine);
            let probes = ([127, 0, 0, 1], 0).into();
            let direct = Direct { url: url.clone(), probes, machine: Some(machine.to_string()) };
            let direct = (machine >= cluster.fronts).then_some(direct);
            tessera_peers::Gateway { name: url.clone(), url, direct }
        });
        let quarter = cluster.cache_bytes / (4 * cluster.gateways - 3 * cluster.fronts) as u64;
        let start = |machine| {
            let is_front = machine < cluster.fronts;
            let memory = if is_front { quarter } else { 4 * quarter };
            let settings = Settings {
                cache_bytes: memory / 100 * 85,
                block_cache_bytes: memory / 100 * 15,
                read_ahead_bytes: 6 << 20,
                ..Settings::default()
            };
            let store = store_on(network, metadata, machine, settings);
            let peers = Peers::new(&Network::url_of(machine), signer.clone()).unwrap();
            peers.update(listed.clone());
            if is_front {
                Steering::for_front(peers.clone());
            }
            store.blocks().share_with(peers.over(network.clone()));
            let routes = tessera_peers::routes(store.blocks().clone(), signer.clone());
            network.machines[machine].routes.set(routes).expect("a machine has one gateway");
            Gateway { machine, store, downloads: Mutex::default() }
        };
        let fronts = (0..cluster.fronts).map(start).collect();
        Self { fronts, others: (cluster.fronts..cluster.gateways).map(start).collect() }
    }

    pub(super) fn any_front(&self, dice: &mut Dice) -> &Gateway {
        &self.fronts[dice.below(self.fronts.len() as u64) as usize]
    }

    /// The gateway that serves a download, and whether it is part of a crowd. `None` if its front does.
    pub(super) fn steer(
        &self,
        (repository, stretch, bytes): (usize, Stretch, u64),
        samples: &[Sample],
        is_up: impl Fn(&Gateway) -> bool,
        dice: &mut Dice,
    ) -> Option<(&Gateway, bool)> {
        if bytes < FRONT_SHORT_BYTES {
            return None;
        }
        let zone = self.others.iter().skip(dice.below(ZONES) as usize).step_by(ZONES as usize);
        let mut candidates = Vec::from_iter(zone);
        candidates.sort_by_key(|it| Dice::new(repository as u64, it.machine as u64).roll());
        dice.shuffle(candidates.get_mut(HOMES..).unwrap_or_default());
        candidates.truncate(HOMES + RANDOM_CANDIDATES);
        candidates.retain(|it| is_up(it));
        let cost = |(place, gateway): &(usize, &&Gateway)| {
            let missing = samples.iter().filter(|it| !gateway.store.has_cached(it)).count();
            LOAD_OF_A_DOWNLOAD * gateway.downloads.lock().len() as f32
                + missing as f32 / samples.len() as f32
                + 0.05 * *place as f32
        };
        let best = candidates.iter().enumerate().min_by(|a, b| cost(a).total_cmp(&cost(b)))?.1;
        let alike = |it: &&Gateway| it.downloads.lock().iter().filter(|it| **it == stretch).count();
        Some((best, candidates.iter().map(alike).sum::<usize>() >= CROWD))
    }
}
