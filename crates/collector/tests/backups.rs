//! Which scheduled backups are made and kept.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, future};
use serde::{Deserialize, Serialize};
use tessera_collector::{Backup, BackupArchive, BackupSettings, BackupStatus, Backups};
use tessera_metadata::{Key, MemoryEngine, Metadata, Partition, Record, backup};
use tessera_objects::{Bucket, Cell, Layout, MemoryBucket, Objects, Owner, Place, S3Settings};
use tessera_store::StoredLayout;

#[derive(Serialize, Deserialize)]
struct Filler(String);

impl Record for Filler {
    const TABLE: &'static str = "test-filler";
}

async fn worker(interval: Duration) -> (Backups, Arc<MemoryBucket>) {
    let (metadata, _) = Metadata::open(Arc::new(MemoryEngine::default()), 4).await.unwrap();
    let bucket = Arc::new(MemoryBucket::default());
    let objects = Objects::new(Owner::default(), vec![bucket.clone()]);
    let redaction = backup::Redaction::default().redacting::<StoredLayout>();
    let settings = BackupSettings { interval, keep: 2, redaction };
    (Backups { metadata, archive: BackupArchive(objects.without_deleting()), settings }, bucket)
}

async fn ids(worker: &Backups) -> Vec<String> {
    worker.archive.list(Place(0)).await.unwrap().iter().map(|it| it.id.to_string()).collect()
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

    let [only] = worker.archive.list(Place(0)).await.unwrap()[..] else { panic!("not one backup") };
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

const DAY: Duration = Duration::from_secs(24 * 3600);

/// As version 0.2 wrote it.
#[derive(Serialize, Deserialize)]
struct Attempt(u64, bool, tessera_runtime::Timestamp, BackupStatus);

impl Record for Attempt {
    const TABLE: &'static str = "backup-attempt";
}

async fn back_up_unredacted(worker: &Backups, bucket: &MemoryBucket, number: u64) {
    let (id, mut file) = (format!("0-{number}").parse().unwrap(), Vec::new());
    let engine = worker.metadata.clone().into_engine();
    let contents = backup::create(engine, &mut file).await.unwrap();
    let (date, records, bytes) = (contents.label.date, contents.records, file.len() as u64);
    let made = Backup { id, cell: Place(0), date, records, bytes };
    bucket.put(&format!("markers/backup-parts/{id}.000000"), file.into()).await.unwrap();
    let entry = serde_json::to_vec(&made).unwrap();
    bucket.put(&format!("markers/backups/{id}"), entry.into()).await.unwrap();
    let attempt = Attempt(number, false, date, BackupStatus { newest: Some(made), error: None });
    worker.metadata.put(&Key::new(Partition(0)), &attempt).await.unwrap();
}

#[tokio::test]
async fn backups_that_hold_a_cells_key_are_replaced_at_once_and_others_are_kept() {
    let (mut worker, bucket) = worker(DAY).await;
    worker.settings.keep = 5;
    back_up_unredacted(&worker, &bucket, 1).await;
    assert!(worker.make_if_due().await.unwrap() > DAY / 2);

    let mut layout = Layout::default();
    let settings = S3Settings { secret_access_key: Some("sesame".into()), ..Default::default() };
    layout.of_mut(Cell(0)).added = Some((settings, None));
    worker.metadata.put(&StoredLayout::key(), &StoredLayout::after(layout)).await.unwrap();
    StoredLayout::follow(&worker.metadata, &worker.archive.0).await.unwrap();
    back_up_unredacted(&worker, &bucket, 2).await;

    worker.make_if_due().await.unwrap();
    assert!(worker.make_if_due().await.unwrap() > DAY / 2);
    assert_eq!(ids(&worker).await, ["0-1", "0-3"]);
    for (name, _) in bucket.list("").map(Result::unwrap).collect::<Vec<_>>().await {
        let object = bucket.get(&name, 0..u64::MAX).await.unwrap();
        assert!(!String::from_utf8_lossy(&object).contains("sesame"), "{name}");
    }
}

#[tokio::test]
async fn a_backup_is_due_once_the_cell_of_the_newest_is_lost() {
    let (mut worker, first) = worker(DAY).await;
    let objects = Objects::new(Owner::default(), vec![first, Arc::new(MemoryBucket::default())]);
    worker.archive = BackupArchive(objects.without_deleting());
    let next = async || {
        worker.make_if_due().await.unwrap();
        BackupStatus::read(&worker.metadata).await.unwrap().newest.unwrap()
    };
    let earlier = next().await;
    assert_eq!(next().await, earlier);
    let mut layout = Layout { edition: 1, ..Layout::default() };
    layout.of_mut(earlier.cell.cell()).is_lost = true;
    objects.adopt(layout).unwrap();
    assert_ne!(next().await.cell, earlier.cell);
}
