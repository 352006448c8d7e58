//! Turns a body into hashed chunks, and takes its SHA-256 on the side.
//!
//! SHA-256 cannot be split, so it sets the speed of one stream. Nothing else shares its thread.

use std::sync::Arc;

use bytes::Bytes;
use futures::Stream;
use tessera_chunking::{Chunker, Hash, Sha256, Sha256Hasher};
use tessera_runtime::background;
use tokio::sync::mpsc;

use super::body::{Block, Payer, Room, gather};
use crate::Result;

/// A window's worth, so that the body keeps coming while one is placed.
pub(super) const QUEUE_BLOCKS: usize = 8;
/// A stage that has fallen behind takes several blocks to each change of thread.
const BLOCKS_AT_ONCE: usize = 4;

pub(crate) struct Chunk {
    pub(crate) hash: Hash,
    pub(crate) plain: Bytes,
}

impl Chunk {
    pub(crate) fn new(plain: Bytes) -> Self {
        Self { hash: Hash::of_chunk(&plain), plain }
    }
}

/// The chunks that end in one block, and that block's memory.
pub(super) type Cut = (Vec<Chunk>, Arc<Room>);

/// Sends the chunks of a body that must be exactly `size` long, and returns its SHA-256.
pub(super) async fn cut(
    body: impl Stream<Item = Result<Bytes>>,
    size: u64,
    payer: Payer<'_>,
    chunks: mpsc::Sender<Cut>,
) -> Result<Sha256> {
    let (to_digest, for_digest) = mpsc::channel(QUEUE_BLOCKS);
    let (to_chunker, for_chunker) = mpsc::channel(QUEUE_BLOCKS);
    let ((), sha256, ()) = futures::try_join!(
        gather(body, size, payer, [to_digest, to_chunker]),
        async { Ok(digest(for_digest).await) },
        async {
            chunk(for_chunker, chunks).await;
            Ok(())
        },
    )?;
    Ok(sha256)
}

async fn next_blocks(queue: &mut mpsc::Receiver<Block>) -> Option<Vec<Block>> {
    let mut blocks = Vec::new();
    (queue.recv_many(&mut blocks, BLOCKS_AT_ONCE).await > 0).then_some(blocks)
}

async fn digest(mut queue: mpsc::Receiver<Block>) -> Sha256 {
    let mut hasher = Sha256Hasher::new();
    while let Some(blocks) = next_blocks(&mut queue).await {
        hasher = background(move || {
            blocks.iter().flat_map(|block| &block.pieces).for_each(|piece| hasher.update(piece));
            hasher
        })
        .await;
    }
    hasher.finish()
}

async fn chunk(mut queue: mpsc::Receiver<Block>, out: mpsc::Sender<Cut>) {
    let mut chunker = Chunker::new();
    while let Some(blocks) = next_blocks(&mut queue).await {
        let cuts: Vec<_>;
        (cuts, chunker) = background(move || {
            (blocks.into_iter().map(|block| cut_block(&mut chunker, block)).collect(), chunker)
        })
        .await;
        for cut in cuts {
            out.send(cut).await.ok();
        }
    }
    let last = chunker.finish().map(Chunk::new);
    out.send((last.into_iter().collect(), Arc::default())).await.ok();
}

fn cut_block(chunker: &mut Chunker, Block { pieces, room }: Block) -> Cut {
    let (mut plains, mut chunks) = (Vec::new(), Vec::new());
    for piece in pieces {
        chunker.push(piece, &mut plains);
        // They are hashed while they are still in the processor's cache.
        chunks.extend(plains.drain(..).map(Chunk::new));
    }
    (chunks, room)
}
