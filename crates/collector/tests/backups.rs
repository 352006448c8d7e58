//! Which scheduled backups are made and kept.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, future};
use serde::{Deserialize, Serialize};
use tessera_collector::{BackupArchive, BackupSettings, Backups};
use tessera_metadata::{Key, MemoryEngine, Metadata, Partition, Record, backup};
use tessera_objects::{Bucket, Cell, MemoryBucket, Objects, Owner};

#[derive(Serialize, Deserialize)]
struct Filler(String);

impl Record for Filler {
    const TABLE: &'static str = "test-filler";
}

async fn worker(interval: Duration) -> (Backups, Arc<MemoryBucket>) {
    let (metadata, _) = Metadata::open(Arc::new(MemoryEngine::default()), 4).await.unwrap();
    let bucket = Arc::new(MemoryBucket::default());
    let objects = Objects::new(Owner::default(), vec![bucket.clone()]);
    let settings = BackupSettings { interval, keep: 2, copied_last: vec![], left_out: vec![] };
    (Backups { metadata, archive: BackupArchive(objects.without_deleting()), settings }, bucket)
}

async fn ids(worker: &Backups) -> Vec<String> {
    worker.archive.list(Cell(0)).await.unwrap().iter().map(|it| it.id.to_string()).collect()
}

#[tokio::test]
async fn one_of_many_workers_makes_a_backup_and_all_then_sleep_until_the_next() {
    let day = Duration::from_secs(24 * 3600);
    let (worker, _) = worker(day).await;
    // This fills the pipe, so that the others look while the first is at work.
    for number in 0..100_u8 {
        let key = Key::new(Partition(1)).with([number]);
        worker.metadata.put(&key, &Filler("x".repeat(100_000))).await.unwrap();
    }
    future::try_join_all((0..5).map(|_| worker.make_if_due())).await.unwrap();
    assert!(worker.make_if_due().await.unwrap() > day * 9 / 10);

    let [only] = worker.archive.list(Cell(0)).await.unwrap()[..] else { panic!("not one backup") };
    assert!(only.bytes > 8 << 20, "it should have several parts");
    assert_eq!(backup::verify(worker.archive.read(&only)).await.unwrap().records, only.records);
}

#[tokio::test]
async fn only_the_newest_backups_are_kept_and_nothing_of_one_that_was_killed() {
    let (worker, bucket) = worker(Duration::ZERO).await;
    bucket.put("markers/backup-parts/0-0.000000", "half".into()).await.unwrap();
    for _ in 0..11 {
        worker.make_if_due().await.unwrap();
    }
    assert_eq!(ids(&worker).await, ["0-10", "0-11"]);
    assert_eq!(bucket.list("").count().await, 4);
}
