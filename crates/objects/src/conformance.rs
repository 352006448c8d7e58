//! The one suite that every [`Bucket`] passes whole.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Bucket, Cell, Claim, Error, ObjectKey, Objects, Owner};

/// Checks the contract, and panics where it is broken. `one` and `other` are two clients of the
/// same empty bucket, as two nodes would have.
pub async fn run(one: Arc<dyn Bucket>, other: Arc<dyn Bucket>) {
    only_the_owner_may_list_or_change_the_bucket(&one).await;
    any_range_reads_back(&*one, &*other).await;
    a_deleted_object_is_gone_and_deleting_again_is_harmless(&*one, &*other).await;
    a_stamp_changes_only_with_the_object(&*one, &*other).await;
    a_listing_is_complete_and_keeps_to_its_prefix(&*one, &*other).await;
    nobody_sees_part_of_an_object(&*one, &*other).await;
    a_name_cannot_leave_the_bucket(&*one).await;
}

fn content(size: usize) -> Bytes {
    (0..size).map(|offset| (offset % 251) as u8).collect()
}

async fn listed(bucket: &dyn Bucket, prefix: &str) -> Vec<(String, u64)> {
    let mut objects: Vec<_> = bucket.list(prefix).try_collect().await.unwrap();
    objects.sort();
    objects
}

async fn only_the_owner_may_list_or_change_the_bucket(bucket: &Arc<dyn Bucket>) {
    let store = |store, epoch| {
        let objects = Objects::new(Owner { store, epoch }, vec![bucket.clone()]).checking_claims();
        objects.expect_bucket(Cell(0), None).map(|()| objects).unwrap()
    };
    let claim = async |objects: &Objects| {
        let claim = Claim::Epoch(objects.owner().epoch);
        objects.cell_bucket(Cell(0)).unwrap().write(claim).await.unwrap();
    };
    let list = async |objects: &Objects| objects.list(Cell(0), "").try_collect::<Vec<_>>().await;
    let (owner, stranger, restored) = (store(1, 0), store(2, 0), store(1, 1));
    let key = ObjectKey { cell: Cell(0), name: "owned".into() };

    assert!(matches!(owner.put(&key, content(1).into()).await, Err(Error::Unclaimed { .. })));
    assert!(matches!(owner.get_whole(&key).await, Err(Error::Unclaimed { .. })));
    claim(&owner).await;
    owner.put(&key, content(3).into()).await.unwrap();
    assert!(matches!(list(&stranger).await, Err(Error::NotOurs { .. })));
    assert!(matches!(stranger.delete(&key).await, Err(Error::NotOurs { .. })));
    assert!(matches!(stranger.put(&key, content(1).into()).await, Err(Error::NotOurs { .. })));
    assert_eq!(list(&owner).await.unwrap(), [(key.clone(), 3)]);

    assert!(matches!(list(&restored).await, Err(Error::EarlierEpoch { .. })));
    claim(&restored).await;
    assert_eq!(list(&restored).await.unwrap(), [(key, 3)]);
    assert!(matches!(list(&owner).await, Err(Error::TakenOver { .. })));
}

async fn any_range_reads_back(writer: &dyn Bucket, reader: &dyn Bucket) {
    for size in [0, 1, 1000, 9 << 20] {
        let (name, bytes) = (format!("ranges/{size}"), content(size as usize));
        writer.put(&name, bytes.clone().into()).await.unwrap();
        // More parts than one system call takes, and an empty one.
        let parts = bytes.chunks(5000).map(|part| bytes.slice_ref(part)).chain([Bytes::new()]);
        writer.put(&name, parts.collect()).await.unwrap();
        let ranges = [0..1, 0..u64::MAX, 1..u64::MAX, size / 3..size / 2 + 1, size / 2..size + 9];
        for range in ranges.into_iter().chain([size..size + 1, size + 5..size + 9]) {
            let expected =
                bytes.slice(range.start.min(size) as usize..range.end.min(size) as usize);
            assert!(
                reader.get(&name, range.clone()).await.unwrap() == expected,
                "{name} {range:?}"
            );
        }
    }
}

async fn a_deleted_object_is_gone_and_deleting_again_is_harmless(
    one: &dyn Bucket,
    other: &dyn Bucket,
) {
    assert!(matches!(one.get("never/stored", 0..1).await, Err(Error::NotFound { .. })));
    one.delete("never/stored").await.unwrap();
    one.put("brief/life", content(5).into()).await.unwrap();
    other.delete("brief/life").await.unwrap();
    other.delete("brief/life").await.unwrap();
    assert!(matches!(one.get("brief/life", 0..1).await, Err(Error::NotFound { .. })));
    assert_eq!(listed(one, "brief/").await, []);
}

async fn a_stamp_changes_only_with_the_object(one: &dyn Bucket, other: &dyn Bucket) {
    assert!(matches!(one.stamp("stamped").await, Err(Error::NotFound { .. })));
    let mut earlier = String::new();
    for size in [5, 4, 0] {
        one.put("stamped", content(size).into()).await.unwrap();
        let stamp = one.stamp("stamped").await.unwrap();
        other.get("stamped", 0..u64::MAX).await.unwrap();
        assert_eq!(other.stamp("stamped").await.unwrap(), stamp);
        assert_ne!(std::mem::replace(&mut earlier, stamp.clone()), stamp);
    }
}

async fn a_listing_is_complete_and_keeps_to_its_prefix(writer: &dyn Bucket, reader: &dyn Bucket) {
    // More than one page of S3's.
    let object = |number: u64| (format!("many/{}/{number:04}", number / 500), number % 7);
    let objects: Vec<_> = (0..1100).map(object).collect();
    let puts = objects.iter().map(|(name, size)| writer.put(name, content(*size as usize).into()));
    stream::iter(puts).buffer_unordered(32).try_collect::<()>().await.unwrap();
    writer.put("many-more", content(1).into()).await.unwrap();

    assert_eq!(listed(reader, "many/").await, objects);
    assert_eq!(listed(reader, "many/1").await, objects[500..1000]);
    assert_eq!(listed(reader, "many/0/001").await, objects[10..20]);
    assert_eq!(listed(reader, "man").await.len(), objects.len() + 1);
    assert_eq!(listed(reader, "many/3").await, []);
    assert!(listed(reader, "").await.iter().any(|(name, _)| name == "many-more"));
}

async fn nobody_sees_part_of_an_object(writer: &dyn Bucket, reader: &dyn Bucket) {
    let (bytes, stored) = (content(24 << 20), AtomicBool::new(false));
    let write = async {
        writer.put("whole/object", bytes.clone().into()).await.unwrap();
        stored.store(true, SeqCst);
    };
    let read = async {
        loop {
            let was_stored = stored.load(SeqCst);
            let sizes = listed(reader, "whole/").await;
            assert!(sizes.iter().all(|(_, size)| *size == bytes.len() as u64), "{sizes:?}");
            match reader.get("whole/object", 0..u64::MAX).await {
                Ok(read) => break assert!(read == bytes, "read {} bytes", read.len()),
                Err(Error::NotFound { .. }) if !was_stored => tokio::task::yield_now().await,
                Err(error) => panic!("{error}"),
            }
        }
    };
    tokio::join!(read, write);
}

async fn a_name_cannot_leave_the_bucket(bucket: &dyn Bucket) {
    for name in ["../outside", "/outside", "a//b", "a/", "", ".staging/a", "a b"] {
        assert!(
            matches!(bucket.put(name, content(1).into()).await, Err(Error::BadName { .. })),
            "{name}"
        );
    }
}
