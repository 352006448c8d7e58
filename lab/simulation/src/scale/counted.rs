//! Engines in memory that count what is read from them. Each read takes a millisecond.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use tessera_catalog::Catalog;
use tessera_chunking::Sha256;
use tessera_collector::{Collector, TakeoverProgress, relink};
use tessera_metadata::engine::{Change, Engine, Entry, Page, Verdict};
use tessera_metadata::{Candidate, MemoryEngine, Metadata, Partition, Record, Result};
use tessera_objects::{Bucket, MemoryBucket, Objects, Payload, Result as ObjectsResult};
use tessera_ownership::Takeover;
use tessera_store::{DeclaredFile, RepositoryId, Root, Store, WriteOptions};
use tokio::time::sleep;

/// As many as the embedded store has.
pub(super) const PARTITIONS: u16 = 16;

const READ_TIME: Duration = Duration::from_millis(1);

/// What was read from both engines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reads {
    /// Records that the metadata store returned.
    pub records: u64,
    /// Those of them that were roots, and came from a scan.
    pub scanned_roots: u64,
    /// Requests for objects' bytes.
    pub gets: u64,
    /// The bytes of the records and of the objects.
    pub bytes: u64,
}

impl Reads {
    /// Records and requests together.
    pub fn count(&self) -> u64 {
        self.records + self.gets
    }
}

#[derive(Default)]
pub(super) struct Counted {
    engine: MemoryEngine,
    pub(super) bucket: MemoryBucket,
    pub(super) reads: Mutex<Reads>,
    /// How much longer a scan of roots takes.
    pub(super) root_scan_time: Mutex<Duration>,
}

impl Counted {
    /// The store as a node that has just started sees it.
    pub(super) fn open(self: &Arc<Self>) -> Store {
        let objects = Objects::new(Objects::in_memory().owner(), vec![self.clone()]);
        Store::new(Metadata::new(self.clone(), PARTITIONS), objects, Default::default())
    }

    pub(super) fn collector(self: &Arc<Self>) -> Collector {
        let store = self.open();
        Collector::new(store.clone(), Catalog::new(store), Default::default())
    }

    /// The steps of `tessera backup restore` once the records are loaded. Returns how many files are lost.
    pub(super) async fn take_over(
        self: &Arc<Self>,
        resume: bool,
    ) -> tessera_collector::Result<u64> {
        let candidate = Candidate::existing(self.clone()).await?;
        let (metadata, buckets) = (candidate.metadata.clone(), vec![self.clone() as _]);
        let takeover = Takeover {
            buckets,
            location: None,
            copy_from: None,
            lost_cells: Vec::new(),
            retired_cells: Vec::new(),
        };
        let (taking_over, objects) = takeover.run(candidate).await.expect("no faults");
        let store = Store::new(metadata, objects, Default::default());
        let interrupted_epoch = taking_over.interrupted_epoch.filter(|_| resume);
        let progress = TakeoverProgress::begin(&store, interrupted_epoch).await?;
        let doubtful = relink(&store, &progress).await?.doubtful;
        let collector = Collector::new(store.clone(), Catalog::new(store), Default::default());
        let lost = collector.find_unreadable(doubtful, &progress).await?.lost;
        progress.discard().await?;
        taking_over.finish().await.expect("no faults");
        Ok(lost.len() as u64)
    }

    /// Drops `work` once so many reads have been counted, as if its process had been killed.
    pub(super) async fn kill_after(&self, reads: u64, work: impl Future) {
        let enough = async {
            while self.reads.lock().count() < reads {
                sleep(READ_TIME).await;
            }
        };
        tokio::select! { biased; () = enough => {}, _ = work => {} }
    }

    /// The names of all objects, apart from claims and logs.
    pub(super) async fn objects(&self) -> Vec<String> {
        let names = self.bucket.list("").map_ok(|(name, _)| name);
        let mut names: Vec<_> = names.try_collect().await.expect("no faults");
        names.retain(|name| {
            !["deletions/", "markers/", "owner/"].iter().any(|it| name.starts_with(it))
        });
        names
    }

    /// The reads since the last call.
    pub(super) fn take(&self) -> Reads {
        std::mem::take(&mut self.reads.lock())
    }

    /// Stores files that have a pack each, in one repository for each partition.
    pub(super) async fn fill(self: &Arc<Self>, files: u32) -> Vec<(RepositoryId, Sha256)> {
        let (store, mut stored) = (self.open(), Vec::new());
        let repositories = store.metadata().partitions().map(|it| RepositoryId::new(it, "ada"));
        let repositories: Vec<_> = repositories.collect();
        for (_, &repository) in (0..files).zip(repositories.iter().cycle()) {
            let content: Vec<u8> = (0..4096).map(|_| tessera_runtime::random::<u8>()).collect();
            stored.push((repository, write(&store, repository, content.into()).await));
        }
        stored
    }

    fn count<'a>(&self, entries: impl Iterator<Item = &'a Entry>) {
        let mut reads = self.reads.lock();
        for entry in entries {
            reads.records += 1;
            reads.bytes += entry.value.len() as u64;
        }
    }
}

pub(super) async fn write(store: &Store, repository: RepositoryId, content: Bytes) -> Sha256 {
    let claim = DeclaredFile { size: content.len() as u64, sha256: None };
    let body = stream::iter([Ok::<_, Infallible>(content)]);
    store.write(repository, claim, WriteOptions::default(), body).await.expect("no faults").0
}

#[tessera_runtime::boxed]
impl Engine for Counted {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        sleep(READ_TIME).await;
        let found = self.engine.get_many(partition, keys).await?;
        self.count(found.iter().flatten());
        Ok(found)
    }

    async fn scan(&self, partition: Partition, range: Range<Bytes>, limit: usize) -> Result<Page> {
        sleep(READ_TIME).await;
        let is_of_roots = range.start.starts_with(format!("{}/", Root::TABLE).as_bytes());
        if is_of_roots {
            let time = *self.root_scan_time.lock();
            sleep(time).await;
        }
        let page = self.engine.scan(partition, range, limit).await?;
        self.count(page.iter().map(|(_, entry)| entry));
        self.reads.lock().scanned_roots += if is_of_roots { page.len() as u64 } else { 0 };
        Ok(page)
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        self.engine.commit(partition, change).await
    }
}

#[tessera_runtime::boxed]
impl Bucket for Counted {
    async fn put(&self, name: &str, payload: Payload) -> ObjectsResult<()> {
        self.bucket.put(name, payload).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> ObjectsResult<Bytes> {
        sleep(READ_TIME).await;
        let bytes = self.bucket.get(name, range).await?;
        let mut reads = self.reads.lock();
        reads.gets += 1;
        reads.bytes += bytes.len() as u64;
        Ok(bytes)
    }

    async fn stamp(&self, name: &str) -> ObjectsResult<String> {
        self.bucket.stamp(name).await
    }

    async fn delete(&self, name: &str) -> ObjectsResult<()> {
        self.bucket.delete(name).await
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, ObjectsResult<(String, u64)>> {
        self.bucket.list(prefix)
    }
}
