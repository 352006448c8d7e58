//! Long listings are right, and keep to a number of scans and of keys that etcd would visit.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use tessera_keyspace::{KeyRecord, Keyspace, Listed, Object, Provenance, Selection};
use tessera_metadata::engine::{Change, Engine, Entry, Verdict};
use tessera_metadata::{MemoryEngine, Metadata, Partition, Result, Transaction};
use tessera_objects::Objects;
use tessera_store::{RepositoryId, Store};

#[derive(Default)]
struct Counting {
    engine: MemoryEngine,
    scans: AtomicUsize,
    visits: AtomicUsize,
}

#[tessera_runtime::boxed]
impl Engine for Counting {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        self.engine.get_many(partition, keys).await
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Entry)>> {
        let mut all = self.engine.scan(partition, range, usize::MAX).await?;
        self.scans.fetch_add(1, Relaxed);
        self.visits.fetch_add(all.len(), Relaxed);
        all.truncate(limit);
        Ok(all)
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        self.engine.commit(partition, change).await
    }
}

fn live() -> KeyRecord {
    KeyRecord(Some(Object::without_md5(Default::default(), 0)), Provenance::Written)
}

fn tombstone() -> KeyRecord {
    KeyRecord(None, Provenance::Written)
}

async fn keyspace(records: Vec<(String, KeyRecord)>) -> (Keyspace, Arc<Counting>) {
    let engine = Arc::new(Counting::default());
    let metadata = Metadata::new(engine.clone(), 1);
    let store = Store::new(metadata.clone(), Objects::in_memory(), Default::default());
    let repository = RepositoryId::new(Partition(0), "ada");
    let (keys, mut transaction) =
        (Keyspace::new(&store, repository), Transaction::new(Partition(0)));
    keys.create_in(&mut transaction, None);
    assert!(metadata.commit(transaction).await.unwrap().is_committed());
    for (name, record) in records {
        metadata.put(&KeyRecord::key(repository, &name), &record).await.unwrap();
    }
    (keys, engine)
}

fn names(entries: Vec<Listed>) -> Vec<String> {
    entries.into_iter().map(|it| it.name).collect()
}

const BY_FOLDER: Selection = Selection { prefix: "", delimiter: "/", after: "" };

#[tokio::test]
async fn tombstones_are_passed_over_in_long_pages() {
    let deleted = (0..10_000).map(|n| (format!("logs/{n:05}"), tombstone()));
    let (keys, engine) = keyspace(deleted.chain([("model".into(), live())]).collect()).await;
    assert_eq!(names(keys.list(BY_FOLDER, 1000).await.unwrap()), ["model"]);
    assert!(engine.scans.load(Relaxed) < 80, "{:?}", engine.scans);
}

#[tokio::test]
async fn a_folder_costs_no_visit_of_all_that_follows() {
    let name = |n| format!("run-{:03}/{n}", n % 400);
    let (keys, engine) = keyspace((0..8000).map(|n| (name(n), live())).collect()).await;
    assert_eq!(keys.list(BY_FOLDER, 1000).await.unwrap().len(), 400);
    assert!(engine.visits.load(Relaxed) < 30 * 8000, "{:?}", engine.visits);
}

#[tokio::test]
async fn copies_are_not_read_beyond_or_within_what_is_shown() {
    let copy = |n| (format!("{}/{n}", n % 4), KeyRecord(live().0, Provenance::Copied));
    let (keys, engine) =
        keyspace((0..8000).map(copy).chain([("0a".into(), live())]).collect()).await;
    let shown = ["0/", "1/"].map(String::from).into();
    assert_eq!(names(keys.list_recorded_beside(BY_FOLDER, 2, &shown).await.unwrap()), ["0a"]);
    assert!(engine.scans.load(Relaxed) <= 3, "{:?}", engine.scans);
}

#[tokio::test]
async fn a_listing_of_many_scans_misses_nothing() {
    let parts = ["a", "ab", "é", "/", "b/", "0"];
    let name = |n: usize| {
        String::from_iter((0..1 + n % 5).map(|at| parts[n / 5 / 6usize.pow(at as u32) % 6]))
    };
    let all = BTreeSet::from_iter((0..12_000).map(name));
    let is_live = |at: usize| at % 700 < 300 && !at.is_multiple_of(7);
    let record = |(at, name): (usize, &String)| {
        (name.clone(), if is_live(at) { live() } else { tombstone() })
    };
    let (keys, _) = keyspace(all.iter().enumerate().map(record).collect()).await;
    for (prefix, after) in [("", ""), ("a", ""), ("", "ab/a"), ("é", "éa"), ("b/", "a")] {
        for delimiter in ["", "/", "0", "ba"] {
            let selection = Selection { prefix, delimiter, after };
            let living =
                all.iter().enumerate().filter(|it| is_live(it.0) && it.1.starts_with(prefix));
            let entries = living.map(|(_, name)| selection.common_prefix(name).unwrap_or(name));
            let wanted = Vec::from_iter(BTreeSet::from_iter(entries.filter(|it| *it > after)));
            assert_eq!(names(keys.list(selection, 10_000).await.unwrap()), wanted, "{selection:?}");
        }
    }
}
