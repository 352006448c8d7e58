//! A write whose bytes come quicker than the metadata answers asks about many windows at once.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tessera_chunking::Sha256;
use tessera_metadata::engine::{Change, Engine, Entry, Verdict};
use tessera_metadata::{MemoryEngine, Metadata, Partition, Record, Result};
use tessera_objects::Objects;
use tessera_store::{FileId, Hint, Settings, Store};
use tokio::sync::RwLock;
use tokio::time::{Instant, sleep};

use crate::fixture::{MIB, assert_reads, cold, noise, repository, unique_bytes};
use crate::resuming::body;

pub(crate) const TRIP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Far {
    near: MemoryEngine,
    /// When calls about hints were made.
    trips: Mutex<BTreeSet<Instant>>,
    /// While it is locked for writing, commits of hints are held back.
    pub(crate) frost: RwLock<()>,
}

fn is_of_hints(key: Option<&Bytes>) -> bool {
    key.is_some_and(|it| it.starts_with(Hint::TABLE.as_bytes()))
}

impl Far {
    async fn travel(&self, key: Option<&Bytes>) {
        self.trips.lock().extend(is_of_hints(key).then(Instant::now));
        sleep(TRIP).await;
    }
}

#[tessera_runtime::boxed]
impl Engine for Far {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        self.travel(keys.first()).await;
        self.near.get_many(partition, keys).await
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Entry)>> {
        self.near.scan(partition, range, limit).await
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        let key = change.writes.first().map(|(key, _)| key);
        self.travel(key).await;
        if is_of_hints(key) {
            drop(self.frost.read().await);
        }
        self.near.commit(partition, change).await
    }
}

pub(crate) fn far_store() -> (Arc<Far>, Store) {
    let far = Arc::new(Far::default());
    let store =
        Store::new(Metadata::new(far.clone(), 4), Objects::in_memory(), Settings::default());
    (far, store)
}

async fn import(store: &Store, account: &str, file: &[u8]) {
    let id = FileId { repository: repository(account), sha256: Sha256::of(file) };
    let import = store.resume(id, file.len() as u64).await.unwrap();
    let body = body(import.prefix(), file);
    let (_, root) = import.write(file.len() as u64, Vec::new(), body).await.unwrap();
    assert_reads(store, &root, file).await;
}

#[tokio::test(start_paused = true)]
async fn an_import_reads_and_claims_the_hints_of_the_windows_that_have_piled_up_together() {
    let _simulation = tessera_runtime::simulation::enter(0, None);
    let (far, store) = far_store();
    import(&store, "ada", &noise(1, 32 * MIB)).await;
    // A read and a claim for the first window, the same for the other three, and the marks of its size.
    assert_eq!(far.trips.lock().len(), 6);
}

#[tokio::test(start_paused = true)]
async fn imports_that_meet_only_in_a_later_window_store_what_they_share_once() {
    let _simulation = tessera_runtime::simulation::enter(0, None);
    let ((_, store), shared) = (far_store(), noise(1, 12 * MIB));
    let [one, other] = [2, 3].map(|seed| [&noise(seed, 9 * MIB)[..], &shared].concat());
    let elsewhere = cold(&store);
    futures::join!(import(&store, "ada", &one), import(&elsewhere, "bob", &other));
    let stored = unique_bytes(&store).await;
    assert!(stored < 31 * MIB, "{stored}");
}
