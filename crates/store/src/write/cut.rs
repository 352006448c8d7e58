//! Turns a body into hashed chunks, and has its SHA-256 taken on the side.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use futures::Stream;
use tessera_chunking::{Hash, Predictor, Sha256, Sha256Hasher};
use tessera_runtime::background;
use tokio::sync::mpsc;

use super::body::{Block, Room, gather};
use super::predecessor::Predecessor;
use crate::{FileId, Origin, Result, Store};

fn x(name: &str) -> Option<usize> { std::env::var(name).ok()?.parse().ok() }
pub(super) static X_ALONE: LazyLock<bool> = LazyLock::new(|| x("X_ALONE").is_some());
pub(super) static X_BLOCK: LazyLock<usize> = LazyLock::new(|| x("X_BLOCK").unwrap_or(1));
static X_FUSED: LazyLock<bool> = LazyLock::new(|| x("X_FUSED").is_some());
static X_SEARCH: LazyLock<bool> = LazyLock::new(|| x("X_SEARCH").is_some());
pub(super) fn most_blocks_ahead() -> usize { x("X_AHEAD").unwrap_or(MOST_BLOCKS_AHEAD) / *X_BLOCK }

/// A window's worth, so that the body keeps coming while one is placed.
const QUEUE_BLOCKS: usize = 8;
/// Placing a window may wait for a commit, or for a pack to be stored. While memory is plentiful,
/// SHA-256 goes on meanwhile for this far.
pub(super) const MOST_BLOCKS_AHEAD: usize = 64;
/// Cutting keeps its thread for up to so many blocks that are waiting, and then lets others in.
const BLOCKS_PER_TURN: usize = 4;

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
    store: &Store,
    body: impl Stream<Item = Result<Bytes>>,
    size: u64,
    origin: Origin,
    predecessor: Option<FileId>,
    chunks: mpsc::Sender<Cut>,
) -> Result<Sha256> {
    let (to_digest, mut for_digest) = mpsc::channel(QUEUE_BLOCKS / *X_BLOCK);
    let (to_chunker, for_chunker) = mpsc::channel(QUEUE_BLOCKS / *X_BLOCK);
    if *X_FUSED { for_digest.close(); }
    let ((), sha256, fused) = futures::try_join!(
        gather(body, size, (&store.0.memory, origin), [to_digest, to_chunker]),
        async { Ok(store.0.digests.digest(for_digest).await) },
        async { Ok(chunk(store, predecessor, for_chunker, chunks).await) },
    )?;
    Ok(if *X_FUSED { fused } else { sha256 })
}

async fn chunk(
    store: &Store,
    predecessor: Option<FileId>,
    mut queue: mpsc::Receiver<Block>,
    out: mpsc::Sender<Cut>,
) -> Sha256 {
    let mut predecessor = match predecessor {
        Some(file) if !*X_SEARCH => Predecessor::open(store, file).await,
        _ => None,
    };
    let (mut predictor, mut blocks, mut offset) = (Predictor::default(), Vec::new(), 0);
    let mut hasher = Sha256Hasher::new();
    while queue.recv_many(&mut blocks, BLOCKS_PER_TURN / *X_BLOCK).await > 0 {
        let likely = match &mut predecessor {
            Some(predecessor) => predecessor.chunks_near(offset).await,
            None => None,
        };
        let blocks = std::mem::take(&mut blocks);
        let cuts: Vec<_>;
        (cuts, predictor, hasher) = background(move || {
            likely.inspect(|likely| predictor.learn(likely));
            (blocks.into_iter().map(|block| cut_block(&mut predictor, &mut hasher, block)).collect(), predictor, hasher)
        })
        .await;
        for cut in cuts {
            offset += cut.0.iter().map(|chunk| chunk.plain.len() as u64).sum::<u64>();
            if !store.0.memory.is_plentiful() {
                out.reserve_many(out.max_capacity() - QUEUE_BLOCKS / *X_BLOCK + 1).await.ok();
            }
            out.send(cut).await.ok();
        }
    }
    let mut last = Vec::new();
    predictor.finish(&mut last);
    out.send((named(last), Arc::default())).await.ok();
    hasher.finish()
}

fn cut_block(predictor: &mut Predictor, hasher: &mut Sha256Hasher, Block { pieces, room }: Block) -> Cut {
    let mut chunks = Vec::new();
    for piece in pieces {
        if *X_FUSED { hasher.update(&piece); }
        predictor.push(piece, &mut chunks);
    }
    (named(chunks), room)
}

fn named(chunks: Vec<(Hash, Bytes)>) -> Vec<Chunk> {
    chunks.into_iter().map(|(hash, plain)| Chunk { hash, plain }).collect()
}
