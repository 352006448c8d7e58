//! The chunk store, its collector and its second copies, on the cell.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use tessera_catalog::Catalog;
use tessera_collector::{Collector, Depth, Options, Report};
use tessera_copies::{Copies, Order};
use tessera_disk::{Connector, DiskId, DiskRecord, VolumeRecord};
use tessera_metadata::Partition;
use tessera_objects::{Bucket, Cell, MemoryBucket, Objects, Owner};
use tessera_runtime::{ErrorKind, Throttle};
use tessera_store::{
    DeclaredFile, PackRecord, RepositoryId, Result, Root, Store, StoredLayout, WriteOptions,
};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, Fault, noise};

fn store_on(cluster: &Cluster, others: &[Arc<dyn Bucket>]) -> Store {
    let buckets = [&[Arc::new(cluster.node()) as Arc<dyn Bucket>], others].concat();
    Store::new(
        cluster.metadata.clone(),
        Objects::new(Owner::default(), buckets),
        Default::default(),
    )
}

fn file(seed: u64) -> Bytes {
    noise(seed, 200_000)
}

fn repository() -> RepositoryId {
    RepositoryId::new(Partition(1), "ada")
}

async fn write_to(store: &Store, repository: RepositoryId, seed: u64) -> Result<Root> {
    let declared = DeclaredFile { size: file(seed).len() as u64, sha256: None };
    let body = stream::iter([Ok::<_, Infallible>(file(seed))]);
    Ok(store.write(repository, declared, WriteOptions::default(), body).await?.1)
}

async fn write(store: &Store, seed: u64) -> Result<Root> {
    write_to(store, repository(), seed).await
}

async fn assert_reads(store: &Store, roots: &[Root]) {
    let cold = store.reopen(Default::default());
    for (seed, root) in (0..).zip(roots) {
        let read: Vec<_> = cold.read(root, 0..root.size).try_collect().await.unwrap();
        assert!(read.concat() == file(seed), "file {seed} differs");
    }
}

async fn write_some(store: &Store, seeds: std::ops::Range<u64>) -> Vec<Root> {
    let mut roots = Vec::new();
    for seed in seeds {
        roots.push(write(store, seed).await.unwrap());
    }
    roots
}

fn collector(store: &Store) -> Collector {
    Collector::new(store.clone(), Catalog::new(store.clone()), Default::default())
}

async fn collect(store: &Store) -> Report {
    let options = Options { grace: Duration::ZERO, ..Options::default() };
    collector(store).collect(&options, &Throttle::default()).await.unwrap()
}

async fn damaged_files(store: &Store) -> u64 {
    collector(store).check(Depth::Data, &Throttle::default()).await.unwrap().damage.count
}

async fn file_count(cluster: &Cluster) -> usize {
    let machines = (0..cluster.machines.len()).map(|it| cluster.files(it));
    futures::future::join_all(machines).await.concat().len()
}

#[tokio::test(start_paused = true)]
async fn a_new_pack_is_not_read_back_across_the_network_and_survives_any_two_disks() {
    let cluster = Cluster::start(5).await;
    let store = store_on(&cluster, &[]);
    let roots = write_some(&store, 0..6).await;
    assert!(cluster.take_calls("get").is_empty());
    for (one, other) in (0..5).flat_map(|one| (0..one).map(move |other| (one, other))) {
        cluster.heal();
        cluster.set(one, Fault::Killed);
        cluster.set(other, Fault::Frozen);
        assert_reads(&store, &roots).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_byte_crosses_the_network_three_times_and_a_reused_one_never() {
    let cluster = Cluster::start(3).await;
    let (store, repository) = (store_on(&cluster, &[]), repository());
    write_to(&store, repository, 0).await.unwrap();
    let new = std::mem::take(&mut *cluster.traffic.lock());
    assert!(new.read_back >= file(0).len() && new.read_back < file(0).len() + 1000);
    assert_eq!((new.sent, new.received), (3 * new.read_back, 0));

    let root = write_to(&store.reopen(Default::default()), repository, 0).await.unwrap();
    let reused = std::mem::take(&mut *cluster.traffic.lock());
    assert!(!cluster.take_calls("inspect").is_empty());
    assert!(reused.sent + reused.received < file(0).len() / 20);
    assert_reads(&store, &[root]).await;
}

#[tokio::test(start_paused = true)]
async fn reused_chunks_are_checked_by_a_holder_that_is_not_behind() {
    let cluster = Cluster::start(3).await;
    let repository = repository();
    write_to(&store_on(&cluster, &[]), repository, 0).await.unwrap();
    (0..2).for_each(|machine| cluster.set(machine, Fault::Behind(Duration::from_secs(8))));
    let began = Instant::now();
    write_to(&store_on(&cluster, &[]), repository, 0).await.unwrap();
    assert_eq!((began.elapsed(), cluster.take_calls("inspect").pop()), (Duration::ZERO, Some(2)));
}

#[tokio::test(start_paused = true)]
async fn an_upload_inherits_no_chunk_that_was_wrong_before_it_reached_the_disks() {
    let cluster = Cluster::start(3).await;
    let (store, repository) = (store_on(&cluster, &[]), repository());
    write_to(&store, repository, 0).await.unwrap();
    let records: Vec<_> = store.metadata().scan_table::<PackRecord>().try_collect().await.unwrap();
    let object = &records[0].1.value.object;
    let mut bytes = store.objects().get_whole(object).await.unwrap().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    store.objects().put(object, bytes.into()).await.unwrap();
    let root = write_to(&store.reopen(Default::default()), repository, 0).await.unwrap();
    assert!(!cluster.take_calls("inspect").is_empty());
    assert_reads(&store, &[root]).await;
}

#[tokio::test(start_paused = true)]
async fn uploads_go_on_without_one_machine_of_four_and_what_they_abandon_is_collected() {
    for fault in [Fault::Killed, Fault::Frozen, Fault::Stalled, Fault::Full, Fault::WrongKey] {
        let cluster = Cluster::start(4).await;
        let (store, began) = (store_on(&cluster, &[]), Instant::now());
        cluster.set(3, fault);
        let roots = write_some(&store, 0..12).await;
        let limit = Duration::from_secs(if fault == Fault::Stalled { 11 } else { 2 });
        assert!(began.elapsed() < limit, "{:?}", began.elapsed());
        assert_reads(&store, &roots).await;
        cluster.heal();
        // Until then the intents of the abandoned objects protect them.
        sleep(Duration::from_secs(601)).await;
        collect(&store).await;
        assert_eq!((file_count(&cluster).await, damaged_files(&store).await), (3 * 12, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_volume_that_is_sealed_unnoticed_costs_an_upload_only_a_new_key() {
    let cluster = Cluster::start(3).await;
    let (store, began) = (store_on(&cluster, &[]), Instant::now());
    let first = write(&store, 0).await.unwrap();
    let volume = cluster.volumes().await[0].id;
    VolumeRecord::seal(&cluster.metadata, volume, 0).await.unwrap();
    let disks = DiskRecord::all(&cluster.metadata).await.unwrap();
    cluster.connect(&disks[0]).follow(volume).await.unwrap();
    // Their answers then tell nothing of the seal, as if it had come just after them.
    (0..3).for_each(|machine| cluster.set(machine, Fault::Writing(0)));
    let second = write(&store, 1).await.unwrap();
    assert_eq!((began.elapsed(), cluster.volumes().await.len()), (Duration::ZERO, 2));
    assert_reads(&store, &[first, second]).await;
}

#[tokio::test(start_paused = true)]
async fn under_three_machines_an_upload_is_held_and_then_refused_retryably() {
    let cluster = Cluster::start(3).await;
    let store = store_on(&cluster, &[]);
    cluster.set(2, Fault::Killed);
    assert_eq!(write(&store, 0).await.unwrap_err().kind(), ErrorKind::Retry);
    assert!(cluster.files(0).await.len() <= 1, "each try has left a stray");
    let comes_back = async {
        sleep(Duration::from_secs(5)).await;
        cluster.heal();
    };
    let (root, ()) = tokio::join!(write(&store, 0), comes_back);
    assert_reads(&store, &[root.unwrap()]).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_cluster_refuses_uploads_serves_reads_and_frees_space() {
    let cluster = Cluster::start(4).await;
    let (store, doomed) = (store_on(&cluster, &[]), repository());
    let kept = [write(&store, 0).await.unwrap()];
    write_to(&store, doomed, 1).await.unwrap();
    (0..4).for_each(|machine| cluster.set(machine, Fault::Full));
    assert_eq!(write(&store, 2).await.unwrap_err().kind(), ErrorKind::Full);
    assert_reads(&store, &kept).await;
    let files = store.list_roots(doomed, None, 9).await.unwrap();
    store.purge(doomed, &[files[0].0]).await.unwrap();
    assert_eq!((collect(&store).await.swept_packs, file_count(&cluster).await), (1, 3));
    cluster.heal();
    sleep(Duration::from_secs(1)).await;
    write(&store, 2).await.unwrap();
}

/// Writes a long file, and then one that shares its first third.
async fn write_two_that_overlap(store: &Store, repository: RepositoryId) -> (Root, Bytes) {
    let write = async |bytes: Bytes| {
        let declared = DeclaredFile { size: bytes.len() as u64, sha256: None };
        let body = stream::iter([Ok::<_, Infallible>(bytes)]);
        store.write(repository, declared, WriteOptions::default(), body).await.unwrap().1
    };
    let (long, short) = (noise(0, 1_500_000), noise(0, 500_000));
    write(long).await;
    (write(short.clone()).await, short)
}

async fn purge_all_but(store: &Store, repository: RepositoryId, kept: &Root) {
    let files = store.list_roots(repository, None, 9).await.unwrap();
    let others = files.iter().filter(|it| it.1.size != kept.size).map(|it| it.0);
    store.purge(repository, &Vec::from_iter(others)).await.unwrap();
}

async fn read_whole(store: &Store, root: &Root) -> Vec<u8> {
    let cold = store.reopen(Default::default());
    cold.read(root, 0..root.size).try_collect::<Vec<_>>().await.unwrap().concat()
}

#[tokio::test(start_paused = true)]
async fn disks_that_have_just_refused_an_upload_take_a_compaction_into_their_reserve() {
    let cluster = Cluster::start(3).await;
    let (store, repository) = (store_on(&cluster, &[]), repository());
    let (kept, bytes) = write_two_that_overlap(&store, repository).await;
    purge_all_but(&store, repository, &kept).await;
    (0..3).for_each(|machine| cluster.set(machine, Fault::DownToReserve));
    assert_eq!(write(&store, 2).await.unwrap_err().kind(), ErrorKind::Full);
    assert_eq!(collect(&store).await.compacted_packs, 1);
    assert!(read_whole(&store, &kept).await == bytes);
}

#[tokio::test(start_paused = true)]
async fn a_bad_frame_in_every_copy_harms_only_the_files_that_need_it_and_goes_with_them() {
    let cluster = Cluster::start(3).await;
    let (store, repository) = (store_on(&cluster, &[]), repository());
    let (kept, bytes) = write_two_that_overlap(&store, repository).await;
    for machine in 0..3 {
        cluster.rot_files_at(machine, 1_200_000).await;
    }
    assert_eq!(damaged_files(&store).await, 1);
    purge_all_but(&store, repository, &kept).await;
    assert_eq!(damaged_files(&store).await, 0);
    for _ in 0..2 {
        collect(&store).await;
    }
    let records: Vec<_> = store.metadata().scan_table::<PackRecord>().try_collect().await.unwrap();
    assert!(records.iter().all(|(_, it)| !it.value.damaged && it.value.object_bytes < 1_000_000));
    assert!(read_whole(&store, &kept).await == bytes);
}

#[tokio::test(start_paused = true)]
async fn a_pack_is_recovered_from_the_trash_although_some_volume_cannot_be_listed() {
    let cluster = Cluster::start(3).await;
    let (store, repository) = (store_on(&cluster, &[]), repository());
    let (kept, bytes) = write_two_that_overlap(&store, repository).await;
    purge_all_but(&store, repository, &kept).await;
    let (before, options) =
        (cluster.files(0).await, Options { grace: Duration::from_secs(60), ..Options::default() });
    let collect = async || collector(&store).collect(&options, &Throttle::default()).await.unwrap();
    collect().await;
    sleep(Duration::from_secs(61)).await;
    assert_eq!(collect().await.compacted_packs, 1);
    for file in cluster.files(0).await.into_iter().filter(|it| !before.contains(it)) {
        for (_, files) in &cluster.machines {
            files.delete(&file).await.unwrap();
        }
    }
    let away = VolumeRecord::new(0, [1, 2, 3].map(DiskId));
    cluster.metadata.put(&VolumeRecord::key(&cluster.metadata, away.id), &away).await.unwrap();
    assert_eq!(damaged_files(&store).await, 0);
    assert!(read_whole(&store, &kept).await == bytes);
}

#[tokio::test(start_paused = true)]
async fn a_check_finds_a_pack_that_every_disk_has_lost_and_an_upload_heals_it() {
    let cluster = Cluster::start(3).await;
    let (store, repository) = (store_on(&cluster, &[]), repository());
    let root = write_to(&store, repository, 0).await.unwrap();
    for machine in 0..3 {
        assert_eq!(damaged_files(&store).await, 0);
        cluster.lose_files(machine).await;
    }
    assert_eq!(damaged_files(&store).await, 1);
    cluster.take_calls("list");
    write_to(&store, repository, 0).await.unwrap();
    assert!(cluster.take_calls("list").is_empty());
    assert_reads(&store, &[root]).await;
}

#[tokio::test(start_paused = true)]
async fn a_collection_spills_its_marks_to_volumes_while_a_machine_is_dead() {
    let cluster = Cluster::start(4).await;
    let store = store_on(&cluster, &[]);
    let roots = write_some(&store, 0..8).await;
    cluster.set(0, Fault::Killed);
    cluster.take_calls("put");
    let settings = tessera_collector::Settings { marked_packs: 2, ..Default::default() };
    let small = Collector::new(store.clone(), Catalog::new(store.clone()), settings);
    let options = Options { grace: Duration::ZERO, ..Options::default() };
    let spills = small.collect(&options, &Throttle::default()).await.unwrap().mark.spills;
    assert!(spills >= 4 && cluster.take_calls("put").len() as u64 >= 3 * spills);
    assert_eq!(store.objects().list(Cell(0), "marks/").try_collect::<Vec<_>>().await.unwrap(), []);
    assert_reads(&store, &roots).await;
}

#[tokio::test(start_paused = true)]
async fn a_pack_whose_name_has_no_volume_is_refused() {
    let refusal = Cluster::start(3).await.node().put("0a/0a17-77", file(0).into()).await;
    assert!(refusal.unwrap_err().to_string().contains("names no volume"));
}

async fn obey(store: &Store, order: Order) {
    let copies = Copies::new(store.clone());
    copies.obey(order).await.unwrap();
    assert!(copies.walk(&store.objects().layout(), &Throttle::default()).await.unwrap());
}

async fn cells_in_use(store: &Store) -> Vec<Cell> {
    let records: Vec<_> = store.metadata().scan_table::<PackRecord>().try_collect().await.unwrap();
    let copies = records.iter().flat_map(|(_, it)| it.value.copies().map(|copy| copy.cell));
    std::collections::BTreeSet::from_iter(copies).into_iter().collect()
}

#[tokio::test(start_paused = true)]
async fn disks_and_a_bucket_are_each_others_second_copy() {
    let (cluster, bucket) = (Cluster::start(3).await, Arc::new(MemoryBucket::default()));
    let store = store_on(&cluster, &[bucket]);
    let mut roots = write_some(&store, 0..8).await;
    obey(&store, Order::Copies { count: 2, lost_after_seconds: None }).await;

    let without_bucket = store_on(&cluster, &[Arc::new(MemoryBucket::default())]);
    StoredLayout::follow(&cluster.metadata, without_bucket.objects()).await.unwrap();
    assert_eq!(file_count(&cluster).await, 3 * 8);
    (0..3).for_each(|machine| cluster.set(machine, Fault::Killed));
    roots.extend(write_some(&store, 8..12).await);
    assert_reads(&store, &roots).await;
    cluster.heal();
    assert_reads(&without_bucket, &roots[..8]).await;
}

#[tokio::test(start_paused = true)]
async fn a_store_moves_from_a_bucket_to_disks_and_back() {
    let cluster = Cluster::start(4).await;
    let store = store_on(&cluster, &[Arc::new(MemoryBucket::default())]);
    let roots = write_some(&store, 0..8).await;
    for (from, to, files) in [(Cell(1), Cell(0), 3 * 8), (Cell(0), Cell(1), 0)] {
        obey(&store, Order::Activate { cell: to }).await;
        obey(&store, Order::Drain { cell: from }).await;
        collect(&store).await;
        assert_eq!((cells_in_use(&store).await, file_count(&cluster).await), (vec![to], files));
        assert_reads(&store, &roots).await;
    }
}
