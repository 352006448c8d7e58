//! What it costs to find out whether a scrub is due, and how fast one goes.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tessera_catalog::Catalog;
use tessera_chunking::Hash;
use tessera_collector::Collector;
use tessera_formats::PackBuilder;
use tessera_metadata::engine::{Change, Engine, Entry, Verdict};
use tessera_metadata::{Key, MemoryEngine, Metadata, Partition, Record, Result};
use tessera_objects::{Cell, ObjectKey, Objects};
use tessera_runtime::Throttle;
use tessera_store::{PackRecord, Store};

const PARTITIONS: u16 = 512;

#[derive(Default)]
struct Counting {
    engine: MemoryEngine,
    reads: AtomicUsize,
    commits: AtomicUsize,
}

#[tessera_runtime::boxed]
impl Engine for Counting {
    async fn get_many(&self, at: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        self.reads.fetch_add(1, Relaxed);
        self.engine.get_many(at, keys).await
    }

    async fn scan(
        &self,
        at: Partition,
        keys: Range<Bytes>,
        most: usize,
    ) -> Result<Vec<(Bytes, Entry)>> {
        self.engine.scan(at, keys, most).await
    }

    async fn commit(&self, at: Partition, change: Change) -> Result<Verdict> {
        self.commits.fetch_add(1, Relaxed);
        self.engine.commit(at, change).await
    }
}

#[tokio::test]
async fn a_new_store_writes_one_record_and_a_due_scrub_does_not_ask_every_partition() {
    let engine = Arc::new(Counting::default());
    let metadata = Metadata::new(engine.clone(), PARTITIONS);
    let store = Store::new(metadata, Objects::in_memory(), tessera_store::Settings::default());
    let collector = Collector::new(store.clone(), Catalog::new(store), Default::default());
    let throttle = Throttle::new(None);

    assert!(!collector.scrub_if_due(Duration::from_secs(3600), &throttle).await.unwrap());
    assert_eq!(engine.commits.load(Relaxed), 1);
    engine.reads.store(0, Relaxed);
    assert!(collector.scrub_if_due(Duration::ZERO, &throttle).await.unwrap());
    assert!(engine.reads.load(Relaxed) < usize::from(PARTITIONS) / 8);
}

/// When a store's first interval began, by the wall clock, which a test cannot advance.
#[derive(serde::Serialize, serde::Deserialize)]
struct FirstLook(u64);

impl Record for FirstLook {
    const TABLE: &'static str = "scrub-first-look";
}

#[tokio::test(start_paused = true)]
async fn a_scrub_goes_as_fast_as_its_interval_requires_unless_it_is_given_a_rate() {
    let interval = Duration::from_secs(3600);
    for (rate, is_on_time) in [(None, true), (Some(20_000_000), false)] {
        let metadata = Metadata::in_memory(1);
        let store = Store::new(metadata.clone(), Objects::in_memory(), Default::default());
        // These would take a day at 20 MB/s. Their objects are missing, which shows what has been read.
        let keys = (0..20).map(|number| PackRecord::key(&metadata, &Hash::of_chunk(&[number])));
        let keys = Vec::from_iter(keys);
        let mut pack = PackBuilder::new();
        pack.push(Hash::of_chunk(b"a"), b"a");
        let missing = ObjectKey { cell: Cell(0), name: "missing".into() };
        let mut record = PackRecord::new(missing, &pack.finish().table);
        record.object_bytes = 100_000_000_000;
        for key in &keys {
            metadata.put(key, &record).await.unwrap();
        }
        let collector = Collector::new(store.clone(), Catalog::new(store), Default::default());
        metadata.put(&Key::new(Partition(0)), &FirstLook(0)).await.unwrap();
        tokio::time::timeout(
            interval,
            collector.keep_scrubbing(interval, rate, Default::default()),
        )
        .await
        .unwrap_err();
        let records = metadata.get_many(&keys).await.unwrap();
        assert_eq!(records.iter().flatten().all(|it| it.value.damaged), is_on_time);
    }
}
