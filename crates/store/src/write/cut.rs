//! Turns a body into hashed chunks, and takes its SHA-256 on the side.
//!
//! SHA-256 cannot be split, so it sets the speed of one stream. Nothing else shares its thread.

use std::iter;
use std::sync::Arc;

use bytes::Bytes;
use futures::Stream;
use tessera_chunking::{Chunker, Hash, Sha256, Sha256Hasher};
use tessera_runtime::background;
use tokio::sync::mpsc;

use super::body::{Block, Payer, Room, gather};
use super::memory::Memory;
use crate::Result;

/// A window's worth, so that the body keeps coming while one is placed.
const QUEUE_BLOCKS: usize = 8;
/// Placing a window may wait for a commit, or for a pack to be stored. While memory is plentiful,
/// SHA-256 goes on meanwhile for this far.
pub(super) const MOST_BLOCKS_AHEAD: usize = 64;
/// A stage that has work waiting keeps its thread for up to so many blocks, and then lets others in.
const BLOCKS_PER_CUTTING_TURN: usize = 4;
const BLOCKS_PER_DIGEST_TURN: usize = 32;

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
            chunk(for_chunker, payer.0, chunks).await;
            Ok(())
        },
    )?;
    Ok(sha256)
}

async fn digest(mut queue: mpsc::Receiver<Block>) -> Sha256 {
    let mut hasher = Sha256Hasher::new();
    while let Some(first) = queue.recv().await {
        (hasher, queue) = background(move || {
            // It feeds itself, since a stream stands still whenever this waits for a thread to wake.
            let waiting = iter::from_fn(|| queue.try_recv().ok());
            for block in iter::once(first).chain(waiting).take(BLOCKS_PER_DIGEST_TURN) {
                block.pieces.iter().for_each(|piece| hasher.update(piece));
            }
            (hasher, queue)
        })
        .await;
    }
    hasher.finish()
}

async fn chunk(mut queue: mpsc::Receiver<Block>, memory: &Memory, out: mpsc::Sender<Cut>) {
    let (mut chunker, mut blocks) = (Chunker::new(), Vec::new());
    while queue.recv_many(&mut blocks, BLOCKS_PER_CUTTING_TURN).await > 0 {
        let blocks = std::mem::take(&mut blocks);
        let cuts: Vec<_>;
        (cuts, chunker) = background(move || {
            (blocks.into_iter().map(|block| cut_block(&mut chunker, block)).collect(), chunker)
        })
        .await;
        for cut in cuts {
            if !memory.is_plentiful() {
                out.reserve_many(MOST_BLOCKS_AHEAD - QUEUE_BLOCKS + 1).await.ok();
            }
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
