//! What is read ahead stays in the cache until it has been sent.

use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use tessera_store::{Root, Settings, Store};
use tokio::time::sleep;

use crate::fixture::{MIB, noise, read, repository, store, write};

const FILE_BYTES: usize = 24 * MIB;
const BYTES_PER_SECOND: f64 = 40e6;

async fn download_slowly(node: &Store, root: &Root) {
    let send = |piece: bytes::Bytes| async move {
        sleep(Duration::from_secs_f64(piece.len() as f64 / BYTES_PER_SECOND)).await;
        Ok(())
    };
    node.read(root, 0..root.size).try_for_each(send).await.unwrap();
}

/// The caches are those of a gateway and of a front in the main job.
#[tokio::test]
async fn downloads_beside_a_cache_of_popular_chunks_fetch_each_byte_once() {
    let (store, mut roots) = (store(), Vec::new());
    for seed in 0..8 {
        roots.push(write(&store, repository("a"), &noise(seed, FILE_BYTES)).await);
    }
    let (popular, cold) = roots.split_at(3);
    tokio::time::pause();
    for (cache_mib, streams) in [(57, 3), (57, 5), (14, 1), (14, 2)] {
        let (cache_bytes, read_ahead_bytes) = (cache_mib << 20, 6 << 20);
        let node = store.reopen(Settings { cache_bytes, read_ahead_bytes, ..Settings::default() });
        for root in popular {
            read(&node, root, 0..root.size).await.unwrap();
        }
        let before = node.missed_bytes();
        let downloads = cold[..streams].iter().zip(0..).map(async |(root, turn)| {
            sleep(Duration::from_millis(70 * turn)).await;
            download_slowly(&node, root).await;
        });
        join_all(downloads).await;
        let ratio = (node.missed_bytes() - before) as f64 / (streams * FILE_BYTES) as f64;
        assert!(ratio < 1.02, "{ratio} with {streams} streams and {cache_mib} MiB");
    }
}
