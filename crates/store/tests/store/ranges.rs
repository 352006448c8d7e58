//! The promise *exact*, and what a read costs.

use futures::future::join_all;
use proptest::prelude::{Just, ProptestConfig, Strategy, any};
use proptest::{collection, prop_assert, prop_oneof, proptest};
use tessera_store::{Manifest, Root, Settings};

use crate::fixture::{
    MIB, assert_reads, cold, counter, noise, read, repository, store, store_with, write,
};

/// A stretch of a file. Each kind takes another codec, and seeds repeat so that chunks do.
fn stretch() -> impl Strategy<Value = Vec<u8>> {
    let length = prop_oneof![0..3_000_usize, 0..700_000_usize, Just(131_072)];
    (0..5, 0..3_u64, length).prop_map(|(kind, seed, length)| {
        let floats = |width: usize| {
            let bytes = noise(seed, length).into_iter().enumerate();
            bytes
                .map(|(at, byte)| if at % width == width - 1 { 0x3c | (byte & 0x81) } else { byte })
                .collect()
        };
        match kind {
            0 => vec![0; length],
            1 => noise(seed, length),
            2 => floats(2),
            3 => floats(4),
            _ => noise(seed, length)
                .iter()
                .map(|byte| b"the quick "[usize::from(*byte) % 10])
                .collect(),
        }
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn any_range_of_any_file_equals_the_original(
        files in collection::vec(collection::vec(stretch(), 0..8), 1..3),
        picks in collection::vec(any::<(u32, u32)>(), 12),
        pack_bytes in 1..2_000_000_u64,
    ) {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let store = store_with(Settings { pack_bytes, ..Settings::default() });
            for file in files.iter().map(|stretches| stretches.concat()) {
                let root = write(&store, repository("a"), &file).await;
                let size = root.size;
                let mut offsets = vec![0, size];
                for (_, length) in store.list_chunks(&root, 0..size).await.unwrap().1 {
                    let boundary = offsets[offsets.len() - 1] % size + u64::from(length);
                    offsets.extend([boundary - 1, size.min(boundary + 1), boundary]);
                }
                offsets.extend(picks.iter().map(|pick| u64::from(pick.0) % (size + 1)));
                let pick = |at: u32| offsets[at as usize % offsets.len()];
                for (a, b) in picks.iter().map(|&(a, b)| (pick(a), pick(b))).chain([(0, size)]) {
                    let bytes = read(&cold(&store), &root, a.min(b)..a.max(b)).await.unwrap();
                    prop_assert!(bytes == file[a.min(b) as usize..a.max(b) as usize], "{a}..{b}");
                }
            }
            Ok(())
        })?;
    }
}

#[tokio::test]
async fn a_range_of_a_paged_manifest_loads_one_page() {
    // One chunk to a pack makes a run of every chunk.
    let store = store_with(Settings { pack_bytes: 1, ..Settings::default() });
    let file = noise(1, 80 * MIB);
    let root = write(&store, repository("a"), &file).await;
    assert!(matches!(root.manifest, Manifest::Paged(_)));
    let reader = cold(&store);
    let bytes = read(&reader, &root, 70_000_000..70_000_100).await.unwrap();
    assert_eq!(bytes, file[70_000_000..70_000_100]);
    assert_eq!(counter(&reader, "manifest_pages"), 1);
    assert_reads(&reader, &root, &file).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_on_one_cold_file_fetches_it_once() {
    let (store, file) = (store(), noise(2, 20 * MIB));
    let root = write(&store, repository("a"), &file).await;
    let reader = cold(&store);
    let crowd = (0..50).map(|n| {
        let (reader, root) = (reader.clone(), root.clone());
        tokio::spawn(async move { read(&reader, &root, n * 1001..root.size).await.unwrap().len() })
    });
    for (n, length) in join_all(crowd).await.into_iter().enumerate() {
        assert_eq!(length.unwrap(), file.len() - n * 1001);
    }
    assert_eq!(counter(&reader, "missed_bytes"), file.len());
}

#[tokio::test]
async fn a_file_larger_than_the_cache_reads_whole() {
    let settings = Settings {
        cache_bytes: 1 << 18,
        read_memory_bytes: 1,
        upload_memory_bytes: 1,
        ..Settings::default()
    };
    let (store, file) = (store_with(settings), noise(3, 30 * MIB));
    let root = write(&store, repository("a"), &file).await;
    assert!(read(&store, &root, 0..root.size).await.unwrap() == file);
}

#[tokio::test(start_paused = true)]
async fn files_that_are_read_once_leave_a_popular_one_in_the_cache() {
    // A node's usual read-ahead. Only as much as fits in a fifth of the cache is kept.
    let (cache_bytes, read_ahead_bytes) = (48 << 20, 6 << 20);
    let store = store_with(Settings { cache_bytes, read_ahead_bytes, ..Settings::default() });
    let popular = write(&store, repository("a"), &noise(4, 12 * MIB)).await;
    let read_whole = async |root: &Root| read(&store, root, 0..root.size).await.unwrap();
    read_whole(&popular).await;
    read_whole(&popular).await;
    for seed in 5..8 {
        read_whole(&write(&store, repository("a"), &noise(seed, 60 * MIB)).await).await;
    }
    read_whole(&popular).await;
    // Nothing was fetched twice, so no read-ahead was evicted either.
    assert_eq!(counter(&store, "missed_bytes"), (12 + 3 * 60) * MIB);
}
