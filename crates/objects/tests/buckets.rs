//! The embedded buckets. S3's run of the conformance suite is in `lab/scenarios`.

use std::fs;
use std::sync::Arc;

use tessera_objects::{Bucket, DirectoryBucket, MemoryBucket, conformance};

#[tokio::test]
async fn memory_conforms() {
    let bucket = Arc::new(MemoryBucket::default());
    conformance::run(bucket.clone(), bucket).await;
}

#[tokio::test]
async fn a_directory_conforms() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Arc::new(DirectoryBucket::open(folder.path()).unwrap());
    conformance::run(open(), open()).await;
}

#[tokio::test]
async fn half_written_objects_are_reclaimed_once_their_writer_is_gone() {
    let folder = tempfile::tempdir().unwrap();
    let writer = DirectoryBucket::open(folder.path()).unwrap();
    let staging = fs::read_dir(folder.path().join(".staging")).unwrap().next().unwrap();
    let half_written = staging.unwrap().path().join("half");
    fs::write(&half_written, "half").unwrap();

    let neighbour = DirectoryBucket::open(folder.path()).unwrap();
    assert!(half_written.exists());
    drop(writer);
    DirectoryBucket::open(folder.path()).unwrap();
    assert!(!half_written.exists());
    neighbour.put("still/works", "yes".into()).await.unwrap();
}
