//! Whole files find their earlier chunks.

use std::convert::Infallible;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tessera_chunking::Sha256;
use tessera_store::{Pin, Settings, WriteOptions};

use crate::fixture::{
    MIB, assert_reads, claim, cold, counter, edited, noise, records, repository, store, store_with,
    unique_bytes, write,
};

#[tokio::test]
async fn a_new_version_stores_only_what_changed() {
    let (store, repository, first) = (store(), repository("a"), noise(1, 40 * MIB));
    write(&store, repository, &first).await;
    // So much of the start changes that no hint can lead to the first version in time.
    let second = edited(&first, 0..7 * MIB + 900_000, 2);
    let root = write(&cold(&store), repository, &second).await;
    assert_reads(&store, &root, &second).await;
    assert!(unique_bytes(&store).await < 48 * MIB + MIB / 4);
    assert!(records::<Pin>(&store).await.is_empty());
}

#[tokio::test]
async fn a_shifted_fork_in_another_account_is_found_by_hints() {
    let (store, first) = (store(), noise(1, 40 * MIB));
    write(&store, repository("a"), &first).await;
    let fork = [&noise(2, 123_456), &first[1000..]].concat();
    let root = write(&cold(&store), repository("b"), &fork).await;
    assert_reads(&store, &root, &fork).await;
    assert!(unique_bytes(&store).await < 41 * MIB);
}

#[tokio::test]
async fn a_part_that_short_files_of_many_accounts_share_is_stored_once() {
    let (store, parts, holders) = (store(), 12, 4);
    for part in 0..parts {
        for holder in 0..holders {
            let own = noise(100 * (1 + part) + holder, 20_000 + 3_001 * holder as usize);
            let file = [own, noise(part, MIB)].concat();
            write(&store, repository(&format!("{part}-{holder}")), &file).await;
        }
    }
    // A file's first chunk or two are its own.
    let kept = unique_bytes(&store).await;
    assert!(kept < parts as usize * (MIB + holders as usize * (150 << 10)), "{kept}");
}

#[tokio::test]
async fn purging_the_newest_sharer_does_not_hide_an_older_one() {
    let (store, file, second) = (store(), noise(1, 4 * MIB), repository("b"));
    write(&store, repository("a"), &file).await;
    write(&store, second, &file).await;
    store.purge(second, &[Sha256::of(&file)]).await.unwrap();
    write(&store, repository("c"), &edited(&file, 0..10, 2)).await;
    assert!(unique_bytes(&store).await < 4 * MIB + MIB / 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn like_files_that_arrive_together_are_stored_once() {
    let store = store_with(Settings { pack_bytes: 20 << 20, ..Settings::default() });
    let mut files = vec![noise(0, 48 * MIB)];
    for version in 1..5 {
        let start = version * 9 * MIB;
        files.push(edited(&files[version - 1], start..start + 4 * MIB, version as u64));
    }
    let owner = repository("a");
    let roots = join_all(files.iter().map(|file| write(&store, owner, file))).await;
    for (root, file) in roots.iter().zip(&files) {
        assert_reads(&store, root, file).await;
    }
    let (kept, exact) = (unique_bytes(&store).await, 64 * MIB);
    println!("{} of exact", kept as f64 / exact as f64);
    assert!(kept < exact * 3 / 2, "{} MiB were kept", kept / MIB);
    assert!(records::<Pin>(&store).await.is_empty());
}

#[tokio::test]
async fn an_upload_that_lags_finds_the_packs_of_one_that_has_ended_without_their_hints() {
    let (store, file) = (store(), noise(1, 8 * MIB));
    let later = edited(&file, 0..10, 2);
    let overtaken = stream::once(async {
        write(&store, repository("a"), &file).await;
        for partition in store.metadata().partitions() {
            let hints = tessera_metadata::Key::<tessera_store::Hint>::new(partition);
            store.metadata().delete_all(hints).await.unwrap();
        }
        Ok::<_, Infallible>(Bytes::from(later.clone()))
    });
    let written = store.write(repository("b"), claim(&later), WriteOptions::default(), overtaken);
    assert_reads(&store, &written.await.unwrap().1, &later).await;
    assert!(unique_bytes(&store).await < 9 * MIB);
}

#[tokio::test]
async fn an_upload_does_not_wait_for_ever_for_a_like_one_that_has_stalled() {
    let (store, file) = (store(), noise(1, 32 * MIB));
    let begun = stream::iter([Ok::<_, Infallible>(Bytes::copy_from_slice(&file[..20 * MIB]))]);
    let body = begun.chain(stream::pending());
    let stalled = store.write(repository("a"), claim(&file), WriteOptions::default(), body);
    let second = async {
        while counter(&store, "new_bytes") == 0 {
            tokio::task::yield_now().await;
        }
        write(&store, repository("b"), &file).await
    };
    tokio::select! {
        _ = stalled => unreachable!("its body never ends"),
        root = second => assert_reads(&store, &root, &file).await,
    }
}

#[tokio::test]
async fn a_run_of_zeros_is_one_chunk() {
    let (store, file) = (store(), vec![0; 64 * MIB]);
    let root = write(&store, repository("a"), &file).await;
    assert_reads(&store, &root, &file).await;
    assert_eq!(unique_bytes(&store).await, 128 << 10);
}
