//! What a gateway that steers downloads knows of where their bytes lie, and which holder it then reads.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{TryStreamExt, stream};
use tessera_cache::{Keepers, Span};
use tessera_metadata::Partition;
use tessera_objects::{Objects, Owner};
use tessera_store::{DeclaredFile, Form, Locations, RepositoryId, Root, Store};
use tessera_volumes::{Settings, Volumes};

use crate::cluster::{Cluster, noise};

const MACHINES: usize = 6;

/// One file, in one pack.
struct Site {
    cluster: Cluster,
    root: Root,
    holders: Vec<usize>,
}

impl Site {
    async fn new() -> Self {
        let (cluster, file) = (Cluster::start(MACHINES).await, noise(1, 200_000));
        let (store, repository) = (on(&cluster, "none").0, RepositoryId::new(Partition(1), "ada"));
        let declared = DeclaredFile { size: file.len() as u64, sha256: None };
        let body = stream::iter([Ok::<_, Infallible>(file)]);
        let root = store.write(repository, declared, Default::default(), body).await.unwrap().1;
        let holders = Vec::from_iter(BTreeSet::from_iter(cluster.take_calls("put")));
        Self { cluster, root, holders }
    }

    async fn read(&self, store: &Store, is_crowded: bool) {
        let is_crowded = Some(Arc::new(AtomicBool::new(is_crowded)));
        let frames = store.read_frames(&self.root, 0..self.root.size, Form::Plain, is_crowded);
        let bytes: Vec<_> = frames.map_ok(|it| it.bytes).try_collect().await.unwrap();
        assert!(bytes.concat() == noise(1, 200_000));
    }
}

fn on(cluster: &Cluster, machine: impl ToString) -> (Store, Volumes) {
    let cell = cluster.node_with(Settings { machine: machine.to_string(), ..Default::default() });
    let objects = Objects::new(Owner::default(), vec![Arc::new(cell.clone())]);
    (Store::new(cluster.metadata.clone(), objects, Default::default()), cell)
}

/// Keepers that count how often they are asked, and never answer.
#[derive(Clone, Default)]
struct CountingKeepers(Arc<parking_lot::Mutex<u32>>);

impl Keepers for CountingKeepers {
    fn are_downloads_steered(&self) -> bool {
        true
    }

    fn ask<'a>(&'a self, _: &'a Span) -> BoxFuture<'a, Option<Vec<Bytes>>> {
        *self.0.lock() += 1;
        Box::pin(async { None })
    }
}

#[tokio::test(start_paused = true)]
async fn samples_name_their_holders_with_or_without_locations_and_no_disk_is_asked() {
    let Site { cluster, root, holders } = Site::new().await;
    let expected = BTreeSet::from_iter(holders.iter().map(usize::to_string));
    for root in [root.clone(), Root { locations: Locations::default(), ..root }] {
        let sampled =
            on(&cluster, "front").0.sample_with_holders(&root, 0..root.size).await.unwrap();
        assert_eq!(sampled.len(), 12);
        assert!(sampled.into_iter().all(|(_, machines)| BTreeSet::from_iter(machines) == expected));
    }
    assert!(cluster.take_calls("get").is_empty());
}

#[tokio::test(start_paused = true)]
async fn in_a_crowd_only_a_gateway_beside_a_holder_reads_past_the_keepers() {
    let site = Site::new().await;
    for machine in 0..MACHINES {
        let (store, keepers) = (on(&site.cluster, machine).0, CountingKeepers::default());
        store.blocks().share_with(keepers.clone());
        site.read(&store, true).await;
        let (asked, read) = (*keepers.0.lock(), site.cluster.take_calls("get"));
        match site.holders.contains(&machine) {
            true => assert!(asked == 0 && read.iter().all(|it| *it == machine)),
            false => assert!(asked > 0),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_goes_to_the_holder_whose_machine_has_answered_soonest() {
    let site = Site::new().await;
    for &quickest in &site.holders {
        let (store, cell) = on(&site.cluster, "front");
        for machine in 0..MACHINES {
            let delay = Duration::from_millis(if machine == quickest { 4 } else { 20 });
            cell.note_delay(&machine.to_string(), delay);
        }
        site.read(&store, false).await;
        assert_eq!(site.cluster.take_calls("get"), [quickest; 2], "the table and the chunks");
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_greets_each_disk_once_before_its_first_read() {
    let cluster = Cluster::start(MACHINES).await;
    cluster.node().connect().await.unwrap();
    let mut greeted = cluster.take_calls("describe");
    greeted.sort_unstable();
    assert_eq!(greeted, Vec::from_iter(0..MACHINES));
}
