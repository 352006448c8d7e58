//! Turns a body into hashed chunks, and takes its SHA-256 on the side.
//!
//! SHA-256 cannot be split, so it sets the speed of one stream. Nothing else shares its thread.

use std::pin::pin;

use bytes::{Bytes, BytesMut};
use futures::{Stream, TryStreamExt};
use tessera_chunking::{Chunker, Hash, Sha256, Sha256Hasher};
use tessera_runtime::compute;
use tokio::sync::mpsc;

use crate::{Error, Result};

/// The unit that passes between stages: large enough to be worth a change of thread.
const BLOCK_BYTES: usize = 1 << 20;
pub(super) const QUEUE_BLOCKS: usize = 4;
/// Smaller parts are joined, so that a body sent byte by byte costs no more memory than another.
const SMALL_PART_BYTES: usize = 4 << 10;

type Block = Vec<Bytes>;

pub(crate) struct Chunk {
    pub(crate) hash: Hash,
    pub(crate) plain: Bytes,
}

impl Chunk {
    pub(crate) fn new(plain: Bytes) -> Self {
        Self { hash: Hash::of_chunk(&plain), plain }
    }
}

/// Sends the chunks of a body that must be exactly `size` long, and returns its SHA-256.
pub(super) async fn cut(
    body: impl Stream<Item = Result<Bytes>>,
    size: u64,
    chunks: mpsc::Sender<Vec<Chunk>>,
) -> Result<Sha256> {
    let (to_digest, for_digest) = mpsc::channel(QUEUE_BLOCKS);
    let (to_chunker, for_chunker) = mpsc::channel(QUEUE_BLOCKS);
    let ((), sha256, ()) = futures::try_join!(
        gather(body, size, [to_digest, to_chunker]),
        async { Ok(digest(for_digest).await) },
        async {
            chunk(for_chunker, chunks).await;
            Ok(())
        },
    )?;
    Ok(sha256)
}

/// The whole of a short body that must be exactly `size` long.
pub(super) async fn collect(body: impl Stream<Item = Result<Bytes>>, size: u64) -> Result<Bytes> {
    let (mut body, mut bytes) = (pin!(body), BytesMut::new());
    while let Some(part) = body.try_next().await? {
        check_size((bytes.len() + part.len()) as u64, size, false)?;
        bytes.extend_from_slice(&part);
    }
    check_size(bytes.len() as u64, size, true)?;
    Ok(bytes.freeze())
}

fn check_size(received: u64, declared: u64, ended: bool) -> Result<()> {
    if received > declared || (ended && received < declared) {
        return Err(Error::WrongSize { declared, received });
    }
    Ok(())
}

async fn gather(
    body: impl Stream<Item = Result<Bytes>>,
    size: u64,
    stages: [mpsc::Sender<Block>; 2],
) -> Result<()> {
    let send = async |block: Block| {
        for stage in &stages {
            // A stage ends early only with an error, which the caller is about to see.
            stage.send(block.clone()).await.ok();
        }
    };
    let (mut body, mut received) = (pin!(body), 0);
    let (mut block, mut block_bytes, mut small) = (Block::new(), 0, BytesMut::new());
    while let Some(mut part) = body.try_next().await? {
        received += part.len() as u64;
        check_size(received, size, false)?;
        while !part.is_empty() {
            let piece = part.split_to(part.len().min(BLOCK_BYTES - block_bytes));
            block_bytes += piece.len();
            if piece.len() < SMALL_PART_BYTES && block_bytes < BLOCK_BYTES {
                small.extend_from_slice(&piece);
                continue;
            }
            block.extend([small.split().freeze(), piece]);
            if block_bytes == BLOCK_BYTES {
                send(std::mem::take(&mut block)).await;
                block_bytes = 0;
            }
        }
    }
    check_size(received, size, true)?;
    block.push(small.freeze());
    send(block).await;
    Ok(())
}

async fn digest(mut queue: mpsc::Receiver<Block>) -> Sha256 {
    let (mut hasher, mut blocks) = (Sha256Hasher::new(), Vec::new());
    while queue.recv_many(&mut blocks, QUEUE_BLOCKS).await > 0 {
        let blocks = std::mem::take(&mut blocks);
        hasher = compute(move || {
            blocks.iter().flatten().for_each(|part| hasher.update(part));
            hasher
        })
        .await;
    }
    hasher.finish()
}

async fn chunk(mut queue: mpsc::Receiver<Block>, out: mpsc::Sender<Vec<Chunk>>) {
    let mut chunker = Chunker::new();
    while let Some(block) = queue.recv().await {
        let chunks;
        (chunker, chunks) = compute(move || {
            let mut plains = Vec::new();
            block.into_iter().for_each(|part| chunker.push(part, &mut plains));
            (chunker, plains.into_iter().map(Chunk::new).collect())
        })
        .await;
        out.send(chunks).await.ok();
    }
    out.send(chunker.finish().map(Chunk::new).into_iter().collect()).await.ok();
}
