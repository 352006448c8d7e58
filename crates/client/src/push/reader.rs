//! Reads a file once, and turns it into hashed chunks.
//!
//! Reading, cutting and SHA-256 each take the bytes in order, so each has a thread. The chunks of
//! different blocks are hashed side by side.

use std::fs::File;
use std::io::Read;
use std::sync::mpsc::sync_channel;
use std::thread;

use bytes::Bytes;
use tessera_chunking::{Chunker, Hash, Prefix, Sha256};
use tessera_runtime::Buffer;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use super::prefix::HashStates;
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

#[tessera_runtime::boxed]
impl Reader {
    /// Starts reading. Dropping the reader stops it.
    pub(super) fn start(file: &LocalFile, states: HashStates) -> Self {
        let (sender, blocks) = mpsc::channel(BLOCKS_AHEAD);
        let file = file.clone();
        Self { blocks, sha256: spawn_blocking(move || read(&file, &sender, &states)) }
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

fn read(
    local: &LocalFile,
    blocks: &mpsc::Sender<JoinHandle<Vec<Chunk>>>,
    states: &HashStates,
) -> Result<Sha256> {
    let mut file = File::open(&local.source).map_err(Error::file(&local.source))?;
    // Threads would take longer to start than one block takes to read.
    if local.size <= BLOCK_BYTES {
        let mut block = Buffer::new(local.size as usize);
        let read = file.read_exact(&mut block);
        local.check_unchanged()?;
        read.map_err(Error::file(&local.source))?;
        let block = block.freeze();
        cut([block.clone()], local.size, blocks);
        return Ok(Sha256::of(&block));
    }
    let (to_hasher, for_hasher) = sync_channel::<Bytes>(BLOCKS_AHEAD);
    let (to_cutter, for_cutter) = sync_channel(BLOCKS_AHEAD);
    let (read, sha256) = thread::scope(|scope| {
        let hasher = scope.spawn(|| {
            let mut hashed = Prefix::default();
            for block in for_hasher {
                hashed.extend(vec![block]);
                states.note(hashed.clone());
            }
            hashed.sha256()
        });
        let reader = scope.spawn(move || {
            for offset in (0..local.size).step_by(BLOCK_BYTES as usize) {
                let mut block = Buffer::new(BLOCK_BYTES.min(local.size - offset) as usize);
                file.read_exact(&mut block)?;
                let block = block.freeze();
                to_hasher.send(block.clone()).expect("the hasher outlasts its sender");
                if to_cutter.send(block).is_err() {
                    break;
                }
            }
            Ok(())
        });
        cut(for_cutter, local.size, blocks);
        (reader.join(), hasher.join())
    });
    local.check_unchanged()?;
    read.expect("reading does not panic").map_err(Error::file(&local.source))?;
    Ok(sha256.expect("hashing does not panic"))
}

/// It ends early if nobody wants the chunks.
fn cut(
    blocks: impl IntoIterator<Item = Bytes>,
    mut left: u64,
    out: &mpsc::Sender<JoinHandle<Vec<Chunk>>>,
) {
    let mut chunker = Chunker::new();
    for block in blocks {
        let mut chunks = Vec::new();
        left -= block.len() as u64;
        chunker.push(block, &mut chunks);
        if left == 0 {
            chunks.extend(chunker.finish());
        }
        let hash = |bytes: Bytes| Chunk { hash: Hash::of_chunk(&bytes), bytes };
        if out
            .blocking_send(spawn_blocking(move || chunks.into_iter().map(hash).collect()))
            .is_err()
        {
            break;
        }
    }
}
