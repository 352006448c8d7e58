//! What a store learns of itself from its own disks.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use tessera_disk::{DiskRecord, Medium, MemoryDisks, Site};
use tessera_metadata::{Identity, Metadata};
use tessera_objects::{
    Bucket, Error as MediumError, MemoryBucket, Payload, Result as MediumResult,
};
use tessera_ownership::{DiskPlaces, Error};
use tessera_runtime::{ErrorKind, simulation};

const IDENTITY: Identity = Identity { store: 7, epoch: 0, partitions: 4 };

#[tokio::test(start_paused = true)]
async fn a_store_that_most_of_its_disks_have_outlived_is_told_so_and_does_not_wait() {
    let _simulation = simulation::enter(1, None);
    let (metadata, disks, mut bays) = (Metadata::in_memory(4), MemoryDisks::default(), Vec::new());
    for machine in ["a", "b", "c"] {
        bays.push(disks.add(&metadata, IDENTITY, machine, "").await.unwrap());
    }
    let places = DiskPlaces::new(metadata.clone(), 0, Arc::new(disks.clone()));
    places.open().await.unwrap();

    let membership = disks.membership(&metadata, IDENTITY);
    for bay in &bays {
        let key = DiskRecord::key(bay.id().unwrap());
        let earlier = metadata.get(&key).await.unwrap().unwrap().value;
        for _ in 0..2 {
            bay.prove(&membership).await.unwrap();
        }
        metadata.put(&key, &earlier).await.unwrap();
        bay.prove(&membership).await.unwrap_err();
    }
    assert!(matches!(places.open().await, Err(Error::OlderThanDisks)));
    // One disk alone may have been mistaken.
    for machine in ["a", "b"] {
        disks.stop(machine).await;
    }
    assert_eq!(places.open().await.unwrap_err().kind(), ErrorKind::Retry);
}

#[tokio::test(start_paused = true)]
async fn the_logs_take_every_write_while_their_servers_get_new_addresses_in_turn() {
    let _simulation = simulation::enter(1, None);
    let (metadata, disks) = (Metadata::in_memory(4), MemoryDisks::default());
    let machines = ["a", "b", "c", "d", "e"].map(|it| (it, Arc::new(MemoryBucket::default())));
    let start = async |scheme: &str, machine: &str, bucket: &Arc<MemoryBucket>| {
        let address = format!("{scheme}://{machine}");
        let site = Site { address, machine: machine.into(), ..Site::default() };
        let bay = disks.start(site, Medium::roomy(bucket.clone())).await.unwrap();
        disks.join(&bay, &metadata, IDENTITY).await.unwrap();
    };
    for (machine, bucket) in &machines {
        start("tcp", machine, bucket).await;
    }
    let places = DiskPlaces::new(metadata.clone(), 0, Arc::new(disks.clone()));
    places.open().await.unwrap();
    for (machine, bucket) in &machines {
        disks.stop(&format!("tcp://{machine}")).await;
        places.bucket().put(machine, "text".into()).await.unwrap();
        start("tls", machine, bucket).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_place_whose_shelf_fails_is_replaced_although_its_disk_answers() {
    let _simulation = simulation::enter(1, None);
    let (metadata, disks) = (Metadata::in_memory(4), MemoryDisks::default());
    let start = async |bucket: Arc<dyn Bucket>| {
        let site = Site { address: "a".into(), machine: "a".into(), ..Site::default() };
        let bay = disks.start(site, Medium::roomy(bucket)).await.unwrap();
        disks.join(&bay, &metadata, IDENTITY).await.unwrap();
        bay.id().unwrap()
    };
    let bucket = Arc::new(MemoryBucket::default());
    let rotten = start(bucket.clone()).await;
    for machine in ["b", "c", "d", "e"] {
        disks.add(&metadata, IDENTITY, machine, "").await.unwrap();
    }
    let places = DiskPlaces::new(metadata.clone(), 0, Arc::new(disks.clone()));
    places.open().await.unwrap();
    assert!(DiskPlaces::disks(&metadata).await.unwrap().contains(&rotten));

    disks.add(&metadata, IDENTITY, "f", "").await.unwrap();
    disks.stop("a").await;
    assert_eq!(start(Arc::new(WithoutShelf(bucket))).await, rotten);
    tokio::spawn(places.keep());
    for _ in 0..3 {
        tokio::time::sleep(Duration::from_secs(45)).await;
        let chosen = DiskPlaces::disks(&metadata).await.unwrap();
        assert!(chosen.len() == 5 && !chosen.contains(&rotten));
    }
}

/// A disk whose folder for the logs has a damaged inode.
struct WithoutShelf(Arc<MemoryBucket>);

fn reach(name: &str) -> MediumResult<()> {
    let cause = "Bad message".into();
    (!name.starts_with("places")).then_some(()).ok_or(MediumError::Unavailable { cause })
}

#[tessera_runtime::boxed]
impl Bucket for WithoutShelf {
    async fn put(&self, name: &str, payload: Payload) -> MediumResult<()> {
        reach(name)?;
        self.0.put(name, payload).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> MediumResult<Bytes> {
        reach(name)?;
        self.0.get(name, range).await
    }

    async fn stamp(&self, name: &str) -> MediumResult<String> {
        self.0.stamp(name).await
    }

    async fn delete(&self, name: &str) -> MediumResult<()> {
        self.0.delete(name).await
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, MediumResult<(String, u64)>> {
        reach(prefix).map_or_else(|it| stream::iter([Err(it)]).boxed(), |()| self.0.list(prefix))
    }
}
