//! What a request, a log entry, a start and an idle node ask of others does not grow with the number of disks,
//! volumes or nodes.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use tessera_disk::{
    Connector, Disk, DiskRecord, Line, MemoryDisks, MemoryLine, Reply, Request, VolumeRecord,
};
use tessera_metadata::engine::{Change, Engine, Entry, Verdict};
use tessera_metadata::{Identity, MemoryEngine, Metadata, Partition, Result};
use tessera_objects::{Objects, Owner, Payload, Place};
use tessera_ownership::{DiskPlaces, Watch, join};
use tessera_repair::Repair;
use tessera_runtime::{random, simulation};
use tessera_store::{DeclaredFile, RepositoryId, Store};
use tessera_volumes::Volumes;
use tokio::time::{Instant, sleep, timeout};

const PARTITIONS: u16 = 16;
const FILES: u64 = 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Calls {
    to_disks: u64,
    to_metadata: u64,
    /// Those that scans have returned.
    records: u64,
}

/// One node's way to the metadata and the disks.
#[derive(Clone)]
struct Counter {
    engine: Arc<MemoryEngine>,
    disks: MemoryDisks,
    calls: Arc<Mutex<Calls>>,
    /// The most that a call takes.
    latency: Duration,
}

impl Counter {
    fn new(engine: &Arc<MemoryEngine>, disks: &MemoryDisks, latency: Duration) -> Self {
        Self { engine: engine.clone(), disks: disks.clone(), calls: Arc::default(), latency }
    }

    async fn travel(&self) {
        if !self.latency.is_zero() {
            sleep(self.latency.mul_f64(random())).await;
        }
    }
}

#[tessera_runtime::boxed]
impl Engine for Counter {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        self.calls.lock().to_metadata += 1;
        self.travel().await;
        self.engine.get_many(partition, keys).await
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Entry)>> {
        let found = self.engine.scan(partition, range, limit).await?;
        let mut calls = self.calls.lock();
        (calls.to_metadata, calls.records) =
            (calls.to_metadata + 1, calls.records + found.len() as u64);
        Ok(found)
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        self.calls.lock().to_metadata += 1;
        self.travel().await;
        self.engine.commit(partition, change).await
    }
}

impl Connector for Counter {
    fn connect(&self, record: &DiskRecord) -> Arc<dyn Disk> {
        Arc::new(CountedLine(self.disks.line(record), self.clone()))
    }
}

struct CountedLine(MemoryLine, Counter);

#[tessera_runtime::boxed]
impl Line for CountedLine {
    async fn call(
        &self,
        request: Request,
        body: Payload,
    ) -> tessera_disk::Result<(Reply, Payload)> {
        self.1.calls.lock().to_disks += 1;
        self.1.travel().await;
        self.0.call(request, body).await
    }
}

struct Node {
    counter: Counter,
    places: DiskPlaces,
    objects: Objects,
    store: Store,
}

impl Node {
    /// As `tessera serve` does.
    async fn start(counter: Counter, store: Identity) -> Self {
        let (metadata, connector) =
            (Metadata::new(Arc::new(counter.clone()), PARTITIONS), Arc::new(counter.clone()));
        let places = DiskPlaces::new(metadata.clone(), store.epoch, connector.clone());
        while places.open().await.is_err() {
            sleep(Duration::from_millis(500)).await;
        }
        let cell = Volumes::new(metadata.clone(), connector, places.bucket(), Default::default());
        cell.warm_up().await.unwrap();
        let objects =
            Objects::new(Owner { store: store.store, epoch: store.epoch }, vec![Arc::new(cell)]);
        let objects = join(&metadata, objects, None).await.unwrap();
        places.log_disks().await.unwrap();
        Self {
            counter,
            places,
            store: Store::new(metadata, objects.clone(), Default::default()),
            objects,
        }
    }

    /// All that a worker does for the disks, and its watch on the claims.
    fn work(&self) -> impl Future<Output = ()> + use<> {
        let (metadata, places) = (self.store.metadata().clone(), self.places.clone());
        let (connector, needs) = (Arc::new(self.counter.clone()), Arc::new(self.store.clone()));
        let repair = Repair::new(metadata.clone(), 0, connector, needs, Default::default());
        let watch = Watch::new(metadata, self.objects.clone());
        async move { drop(futures::join!(places.keep(), repair.run(), watch.until_taken_over())) }
    }

    async fn count(&self, work: impl Future<Output = ()>) -> Calls {
        sleep(Duration::from_millis(1)).await;
        *self.counter.calls.lock() = Calls::default();
        work.await;
        sleep(Duration::from_millis(1)).await;
        *self.counter.calls.lock()
    }
}

async fn new_store(count: usize) -> (Arc<MemoryEngine>, MemoryDisks, Metadata, Identity) {
    let (engine, disks) = (Arc::new(MemoryEngine::default()), MemoryDisks::default());
    let (metadata, store) = Metadata::open(engine.clone(), PARTITIONS).await.unwrap();
    metadata.raise_format_level().await.unwrap();
    for number in 0..count {
        disks.add(&metadata, store, &number.to_string(), &(number % 3).to_string()).await.unwrap();
    }
    (engine, disks, metadata, store)
}

fn simulate<T>(test: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().unwrap();
    let _simulation = runtime.block_on(async { simulation::enter(1, None) });
    runtime.block_on(test)
}

/// The calls of some uploads, of their downloads at another node, of a log entry, and of a worker's idle minute.
async fn costs(count: usize) -> [Calls; 4] {
    let (engine, disks, _, store) = new_store(count).await;
    let start = || Node::start(Counter::new(&engine, &disks, Duration::ZERO), store);
    let (writer, reader) = (start().await, start().await);
    let (repository, mut roots) = (RepositoryId::new(Partition(1), "ada"), Vec::new());
    let uploads = async {
        for seed in 0..FILES {
            let bytes = Bytes::from_iter((0..100_000).map(|_| random::<u8>() ^ seed as u8));
            let sha256 = tessera_chunking::Sha256::of(&bytes);
            let file = DeclaredFile { size: bytes.len() as u64, sha256: Some(sha256) };
            let body = stream::iter([Ok::<_, Infallible>(bytes)]);
            writer.store.write(repository, file, Default::default(), body).await.unwrap();
            roots.push(sha256);
        }
    };
    let uploads = writer.count(uploads).await;
    let downloads = async {
        for sha256 in &roots {
            let root = reader.store.root(repository, sha256).await.unwrap().unwrap();
            reader.store.read(&root, 0..root.size).try_collect::<Vec<_>>().await.unwrap();
        }
    };
    let downloads = reader.count(downloads).await;
    let log = writer.objects.places().lasting_markers(Place(0), "files");
    let entry = writer.count(async { log.put("entry", "text".into()).await.unwrap() }).await;

    // One worker watches every disk, and the others must not.
    let leader = tokio::spawn(writer.work());
    sleep(Duration::from_secs(1)).await;
    let idle =
        reader.count(async { drop(timeout(Duration::from_secs(60), reader.work()).await) }).await;
    leader.abort();
    [uploads, downloads, entry, idle]
}

#[test]
fn with_a_thousand_disks_a_request_an_entry_and_an_idle_node_cost_what_they_do_with_ten() {
    let [few, many] = [10, 1000].map(|count| simulate(costs(count)));
    println!("with 10 disks: {few:#?}\nwith 1,000: {many:#?}");
    assert!(few.iter().all(|it| it.to_disks > 0));
    assert_eq!(many[2..], few[2..]);
    for (many, few) in many.iter().zip(few).take(2) {
        assert_eq!((many.to_disks, many.records), (few.to_disks, few.records));
        // More packs are the first of their volumes, whose records are then made or read.
        assert!(many.to_metadata <= few.to_metadata + 2 * FILES, "{many:?} {few:?}");
    }
}

/// How long it takes until so many nodes have started on as many new disks and all of those take volumes,
/// and the mean calls of a node's start.
async fn start_together(count: usize) -> (Duration, u64) {
    let (engine, disks, metadata, store) = new_store(count).await;
    for disk in DiskRecord::all(&metadata).await.unwrap() {
        DiskRecord::change(&metadata, disk.id, |it| it.logged_address = None).await.unwrap();
    }
    let start = |_| {
        let counter = Counter::new(&engine, &disks, Duration::from_millis(20));
        tokio::spawn(async move {
            sleep(Duration::from_millis(500).mul_f64(random())).await;
            let node = Node::start(counter, store).await;
            tokio::spawn(node.places.clone().keep());
            let calls = *node.counter.calls.lock();
            calls.to_disks + calls.to_metadata
        })
    };
    let (began, starts) = (Instant::now(), futures::future::try_join_all((0..count).map(start)));
    let calls = timeout(Duration::from_secs(20), starts).await.expect("they never start").unwrap();
    while !DiskRecord::all(&metadata).await.unwrap().iter().all(DiskRecord::takes_volumes) {
        assert!(began.elapsed() < Duration::from_secs(20));
        sleep(Duration::from_millis(100)).await;
    }
    (began.elapsed(), calls.iter().sum::<u64>() / count as u64)
}

#[test]
fn hundreds_of_nodes_start_together_on_an_empty_store_with_no_more_calls_each_than_twenty() {
    let [few, many] = [20, 650].map(|count| simulate(start_together(count)));
    println!("20 nodes: {few:?}\n650: {many:?}");
    assert!(many.1 <= few.1 + few.1 / 2, "{few:?} {many:?}");
}

#[test]
fn a_node_that_starts_does_not_read_sixty_thousand_volumes() {
    const PARTITIONS: u16 = 4096;
    simulate(async {
        let (engine, disks, first, _) = new_store(3).await;
        let all = DiskRecord::all(&first).await.unwrap();
        let metadata = Metadata::new(engine.clone(), PARTITIONS);
        for _ in 0..62_000 {
            let volume = VolumeRecord::new(0, [0, 1, 2].map(|it| all[it].id));
            metadata.put(&VolumeRecord::key(&metadata, volume.id), &volume).await.unwrap();
        }
        let counter = Arc::new(Counter::new(&engine, &disks, Duration::ZERO));
        let places = Arc::new(tessera_objects::MemoryBucket::default());
        let metadata = Metadata::new(counter.clone(), PARTITIONS);
        Volumes::new(metadata, counter.clone(), places, Default::default())
            .warm_up()
            .await
            .unwrap();
        let calls = *counter.calls.lock();
        assert!(calls.records < 500, "{calls:?}");
    });
}
