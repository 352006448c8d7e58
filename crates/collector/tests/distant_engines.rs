//! A store with many partitions, few packs in each, and engines that are far away. Time is virtual.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tessera_catalog::Catalog;
use tessera_collector::{Collector, Depth, JobSchedule, Options, Report, Settings};
use tessera_jobs::{Pace, SignalReader};
use tessera_metadata::engine::{Change, Engine, Entry, Page, Verdict};
use tessera_metadata::{MemoryEngine, Metadata, Partition, Result as Answer};
use tessera_objects::{Bucket, MemoryBucket, Objects, Owner, Payload, Result as Reply};
use tessera_runtime::{Throttle, random, simulation};
use tessera_store::{DeclaredFile, RepositoryId, Store, WriteOptions};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::sleep;

const PARTITIONS: u16 = 4096;
const REPOSITORIES: u64 = 1400;
/// Each is a pack of its own. The first of each repository is purged.
const FILES_PER_REPOSITORY: u64 = 16;
const ROUND_TRIP: Duration = Duration::from_millis(20);
/// A node sends an etcd group two batches of sixteen scans at a time.
const SCANS_IN_FLIGHT: usize = 32;

/// One node's link to the metadata.
struct DistantEngine {
    engine: Arc<MemoryEngine>,
    scans: Vec<Semaphore>,
}

#[tessera_runtime::boxed]
impl Engine for DistantEngine {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Answer<Vec<Option<Entry>>> {
        sleep(ROUND_TRIP).await;
        self.engine.get_many(partition, keys).await
    }

    async fn scan(&self, partition: Partition, range: Range<Bytes>, limit: usize) -> Answer<Page> {
        let _turn = self.scans[usize::from(partition.0) % self.scans.len()].acquire().await;
        sleep(ROUND_TRIP).await;
        self.engine.scan(partition, range, limit).await
    }

    async fn commit(&self, partition: Partition, change: Change) -> Answer<Verdict> {
        sleep(2 * ROUND_TRIP).await;
        self.engine.commit(partition, change).await
    }

    async fn scan_each(
        &self,
        all: &[Partition],
        keys: Range<Bytes>,
        limit: usize,
    ) -> Answer<Vec<Page>> {
        sleep(ROUND_TRIP).await;
        self.engine.scan_each(all, keys, limit).await
    }

    fn group_silences(&self) -> Vec<Duration> {
        vec![Duration::ZERO; self.scans.len()]
    }
}

#[derive(Default)]
struct DistantBucket {
    bucket: MemoryBucket,
    reads_of_marks: AtomicU64,
}

#[tessera_runtime::boxed]
impl Bucket for DistantBucket {
    async fn put(&self, name: &str, payload: Payload) -> Reply<()> {
        sleep(2 * ROUND_TRIP).await;
        self.bucket.put(name, payload).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Reply<Bytes> {
        self.reads_of_marks.fetch_add(name.starts_with("marks/").into(), Relaxed);
        sleep(ROUND_TRIP).await;
        self.bucket.get(name, range).await
    }

    async fn stamp(&self, name: &str) -> Reply<String> {
        sleep(ROUND_TRIP).await;
        self.bucket.stamp(name).await
    }

    async fn delete(&self, name: &str) -> Reply<()> {
        sleep(2 * ROUND_TRIP).await;
        self.bucket.delete(name).await
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, Reply<(String, u64)>> {
        let listing = self.bucket.list(prefix);
        let late = async {
            sleep(ROUND_TRIP).await;
            listing
        };
        stream::once(late).flatten().boxed()
    }
}

#[derive(Default)]
struct Cluster {
    groups: usize,
    engine: Arc<MemoryEngine>,
    bucket: Arc<DistantBucket>,
    background: JoinSet<()>,
}

impl Cluster {
    async fn with_garbage(groups: usize) -> Result<Self> {
        let cluster = Self { groups, ..Self::default() };
        let store = &cluster.connect();
        let fill = async |_| {
            let repository = RepositoryId::new(Partition(random::<u16>() % PARTITIONS), "ada");
            for number in 0..FILES_PER_REPOSITORY {
                let bytes = Bytes::from_iter((0..128).flat_map(|_| random::<[u8; 32]>()));
                let claim = DeclaredFile { size: bytes.len() as u64, sha256: None };
                let body = stream::iter([Ok::<_, Infallible>(bytes)]);
                let (file, _) =
                    store.write(repository, claim, WriteOptions::default(), body).await?;
                if number == 0 {
                    store.purge(repository, &[file]).await?;
                }
            }
            anyhow::Ok(())
        };
        stream::iter(0..REPOSITORIES).map(Ok).try_for_each_concurrent(4, fill).await?;
        Ok(cluster)
    }

    fn connect(&self) -> Store {
        let scans = (0..self.groups).map(|_| Semaphore::new(SCANS_IN_FLIGHT)).collect();
        let engine = Arc::new(DistantEngine { engine: self.engine.clone(), scans });
        let objects = Objects::new(Owner::default(), vec![self.bucket.clone()]);
        Store::new(Metadata::new(engine, PARTITIONS), objects, Default::default())
    }

    /// Starts so many workers, and returns one of them.
    fn start(&mut self, workers: usize) -> Collector {
        let start = |_| {
            let store = self.connect();
            let mut signals = SignalReader::new(store.metadata().clone());
            let worker = Collector::new(store.clone(), Catalog::new(store), Settings::default());
            worker.set_workers(workers);
            let only_helps =
                JobSchedule { interval: Duration::ZERO, bytes_per_second: 200_000_000 };
            let help = worker.clone().keep_collecting(only_helps, no_grace(), signals.signal());
            self.background.spawn(help);
            self.background.spawn(async move {
                loop {
                    sleep(Duration::from_secs(1)).await;
                    signals.read_with::<Pace>().await.unwrap();
                }
            });
            worker
        };
        Vec::from_iter((0..workers).map(start)).remove(0)
    }
}

fn no_grace() -> Options {
    Options { grace: Duration::ZERO, ..Options::default() }
}

async fn collect_and_check(collector: &Collector) -> Result<Report> {
    let report = collector.collect(&no_grace(), &Throttle::default()).await?;
    let check = collector.check(Depth::Structure, &Throttle::default()).await?;
    let kept = REPOSITORIES * (FILES_PER_REPOSITORY - 1);
    assert_eq!((report.swept_packs, check.packs, check.damage.count), (REPOSITORIES, kept, 0));
    Ok(report)
}

#[tokio::test(start_paused = true)]
async fn one_worker_keeps_all_groups_busy() -> Result<()> {
    let _simulation = simulation::enter(1, None);
    let mut cluster = Cluster::with_garbage(4).await?;
    let (worker, options) = (cluster.start(1), Options { dry_run: true, ..no_grace() });
    let forecast = worker.collect(&options, &Throttle::default()).await?;
    assert!(forecast.swept_packs == REPOSITORIES && forecast.seconds < 15.0, "{forecast:?}");
    let report = collect_and_check(&worker).await?;
    assert!(report.seconds < 50.0, "{report:?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_marks_of_helpers_are_not_read_again_for_each_partition() -> Result<()> {
    let _simulation = simulation::enter(1, None);
    let mut cluster = Cluster::with_garbage(1).await?;
    let report = collect_and_check(&cluster.start(4)).await?;
    let reads = cluster.bucket.reads_of_marks.load(Relaxed);
    assert!(report.mark.helped_stretches > 0 && report.helped_stretches > 0, "{report:?}");
    assert!(reads < PARTITIONS.into(), "{reads}");
    Ok(())
}
