//! What it costs to find out whether a scrub is due.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tessera_catalog::Catalog;
use tessera_collector::Collector;
use tessera_metadata::engine::{Change, Engine, Entry, Verdict};
use tessera_metadata::{MemoryEngine, Metadata, Partition, Result};
use tessera_objects::Objects;
use tessera_runtime::Throttle;
use tessera_store::Store;

const PARTITIONS: u16 = 512;

#[derive(Default)]
struct Counting {
    engine: MemoryEngine,
    reads: AtomicUsize,
    commits: AtomicUsize,
}

#[async_trait]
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
