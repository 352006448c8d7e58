//! Reads a file once, and turns it into hashed chunks.
//!
//! Cutting and SHA-256 each have to see the bytes in order, so each has a thread. The chunks of
//! different blocks are hashed side by side.

use std::fs::File;
use std::io::Read;
use std::sync::mpsc::sync_channel;

use bytes::Bytes;
use tessera_chunking::{Chunker, Hash, Sha256, Sha256Hasher};
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use super::selection::LocalFile;
use crate::{Error, Result};

const BLOCK_BYTES: u64 = 4 << 20;
const BLOCKS_AHEAD: usize = 8;

pub(super) struct Chunk {
    pub(super) hash: Hash,
    pub(super) bytes: Bytes,
}

pub(super) struct Reader {
    blocks: mpsc::Receiver<JoinHandle<Vec<Chunk>>>,
    sha256: JoinHandle<Result<Sha256>>,
}

impl Reader {
    /// Starts reading. Dropping the reader stops it.
    pub(super) fn start(file: &LocalFile) -> Self {
        let (sender, blocks) = mpsc::channel(BLOCKS_AHEAD);
        let file = file.clone();
        Self { blocks, sha256: spawn_blocking(move || read(&file, &sender)) }
    }

    /// The chunks of the next block.
    pub(super) async fn next(&mut self) -> Option<Vec<Chunk>> {
        Some(self.blocks.recv().await?.await.expect("hashing does not panic"))
    }

    /// Says whether the chunks were the whole file, and gives its SHA-256.
    pub(super) async fn finish(self) -> Result<Sha256> {
        self.sha256.await.expect("reading does not panic")
    }
}

fn read(local: &LocalFile, blocks: &mpsc::Sender<JoinHandle<Vec<Chunk>>>) -> Result<Sha256> {
    let file = File::open(&local.source).map_err(Error::file(&local.source))?;
    let (to_hasher, for_hasher) = sync_channel::<Bytes>(BLOCKS_AHEAD);
    let hasher = std::thread::spawn(move || {
        let mut hasher = Sha256Hasher::new();
        for_hasher.into_iter().for_each(|block| hasher.update(&block));
        hasher.finish()
    });
    let mut chunker = Chunker::new();
    for offset in (0..local.size).step_by(BLOCK_BYTES as usize) {
        let length = BLOCK_BYTES.min(local.size - offset);
        let mut block = Vec::with_capacity(length as usize);
        (&file).take(length).read_to_end(&mut block).map_err(Error::file(&local.source))?;
        let (block, mut chunks) = (Bytes::from(block), Vec::new());
        to_hasher.send(block.clone()).expect("the hasher outlasts its sender");
        chunker.push(block, &mut chunks);
        if offset + length == local.size {
            chunks.extend(chunker.finish());
        }
        let hash = |bytes: Bytes| Chunk { hash: Hash::of_chunk(&bytes), bytes };
        if blocks
            .blocking_send(spawn_blocking(move || chunks.into_iter().map(hash).collect()))
            .is_err()
        {
            break;
        }
    }
    drop(to_hasher);
    local.check_unchanged()?;
    Ok(hasher.join().expect("hashing does not panic"))
}
