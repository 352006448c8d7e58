//! What a node's callers ask of a metadata store that is slow to give the orders.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tessera_metadata::engine::{Change, Engine, Entry, Page, Verdict};
use tessera_metadata::{Error, MemoryEngine, Metadata, Partition, Result};
use tessera_migration::Orders;
use tokio::time::{Instant, sleep};

/// Longer than a node keeps the orders.
const READ_TIME: Duration = Duration::from_secs(3);

#[derive(Default)]
struct Slow {
    store: MemoryEngine,
    reads: AtomicUsize,
    fails: bool,
}

#[tessera_runtime::boxed]
impl Engine for Slow {
    async fn get_many(&self, of: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        self.reads.fetch_add(keys.len(), Relaxed);
        let found = self.store.get_many(of, keys).await;
        sleep(READ_TIME).await;
        if self.fails { Err(Error::Full) } else { found }
    }

    async fn scan(&self, of: Partition, range: Range<Bytes>, limit: usize) -> Result<Page> {
        self.store.scan(of, range, limit).await
    }

    async fn commit(&self, of: Partition, change: Change) -> Result<Verdict> {
        self.store.commit(of, change).await
    }
}

/// Has a caller ask for the orders every 100 ms for 10 s. Returns the longest wait, and how many got them.
async fn ask_steadily(engine: Arc<Slow>) -> (Duration, usize) {
    let orders = &Orders::new(Metadata::new(engine, 4), Arc::default());
    let outcomes = join_all((0..100).map(async |number| {
        sleep(Duration::from_millis(100) * number).await;
        let began = Instant::now();
        let is_ok = orders.recent().await.is_ok();
        (began.elapsed(), is_ok)
    }));
    let outcomes = outcomes.await;
    (outcomes.iter().map(|it| it.0).max().unwrap(), outcomes.iter().filter(|it| it.1).count())
}

#[tokio::test(start_paused = true)]
async fn slow_reads_are_shared_and_nobody_waits_for_more_than_two() {
    let engine = Arc::<Slow>::default();
    let (longest, answered) = ask_steadily(engine.clone()).await;
    assert_eq!(answered, 100);
    assert!(engine.reads.load(Relaxed) <= 5, "{:?} reads", engine.reads);
    assert!(longest <= 2 * READ_TIME, "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn callers_do_not_fail_one_after_another() {
    let (longest, answered) = ask_steadily(Arc::new(Slow { fails: true, ..Slow::default() })).await;
    assert_eq!(answered, 0);
    assert!(longest <= 2 * READ_TIME, "{longest:?}");
}
