//! Turns a body into hashed chunks, and takes its SHA-256.
//!
//! SHA-256 cannot be split, so it sets the speed of one stream, and has a thread to itself while
//! there are threads to spare. Otherwise one pass does everything, while the bytes are in the cache.

use std::iter;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::Stream;
use tessera_chunking::{Hash, Predictor, Sha256Hasher};
use tessera_runtime::{background, background_threads};
use tokio::sync::mpsc;

use super::body::{Block, Room, gather};
use super::predecessor::Predecessor;
use crate::{Origin, Result, Root, Store};

/// A window's worth, so that the body keeps coming while one is placed.
const QUEUE_BLOCKS: usize = 8;
/// Placing a window may wait for a commit, or for a pack to be stored. While memory is plentiful,
/// SHA-256 goes on meanwhile for this far.
pub(super) const MAX_BLOCKS_AHEAD: usize = 64;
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

/// Sends the chunks of a body that must be exactly this `range` of a file, and returns the `hasher`
/// once it has seen them.
pub(super) async fn cut(
    store: &Store,
    body: impl Stream<Item = Result<Bytes>>,
    (range, origin): (Range<u64>, Origin),
    (predecessor, mut hasher): (&OnceLock<Root>, Option<Sha256Hasher>),
    chunks: mpsc::Sender<Cut>,
) -> Result<Option<Sha256Hasher>> {
    let counted = store.0.bodies.clone();
    let bodies = Arc::strong_count(&counted) - 1;
    let apart = hasher.take_if(|_| 2 * bodies <= background_threads());

    let (to_cutter, for_cutter) = mpsc::channel(QUEUE_BLOCKS);
    let (to_digest, for_digest) = apart.is_some().then(|| mpsc::channel(QUEUE_BLOCKS)).unzip();
    let stages = to_digest.into_iter().chain([to_cutter]).collect();
    let cutter = Cutter { hasher, offset: range.start, ..Cutter::default() };
    let ((), apart, together) = futures::try_join!(
        gather(body, range.end - range.start, (&store.0.memory, origin), stages),
        async { Ok(digest(for_digest.zip(apart)).await) },
        async { Ok(cutter.run(store, predecessor, for_cutter, chunks).await) },
    )?;
    Ok(apart.or(together))
}

async fn digest(stage: Option<(mpsc::Receiver<Block>, Sha256Hasher)>) -> Option<Sha256Hasher> {
    let (mut queue, mut hasher) = stage?;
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
    Some(hasher)
}

#[derive(Default)]
struct Cutter {
    predictor: Predictor,
    hasher: Option<Sha256Hasher>,
    offset: u64,
}

impl Cutter {
    async fn run(
        mut self,
        store: &Store,
        predecessor: &OnceLock<Root>,
        mut queue: mpsc::Receiver<Block>,
        out: mpsc::Sender<Cut>,
    ) -> Option<Sha256Hasher> {
        let (mut predecessor, mut blocks) = (Predecessor::new(store, predecessor), Vec::new());
        while queue.recv_many(&mut blocks, BLOCKS_PER_CUTTING_TURN).await > 0 {
            let likely = predecessor.chunks_near(self.offset).await;
            let blocks = std::mem::take(&mut blocks);
            let cuts: Vec<_>;
            (cuts, self) = background(move || {
                if let Some(likely) = likely {
                    self.predictor.learn(&likely);
                }
                (blocks.into_iter().map(|block| self.cut_block(block)).collect(), self)
            })
            .await;
            for cut in cuts {
                if !store.0.memory.is_plentiful() {
                    out.reserve_many(MAX_BLOCKS_AHEAD - QUEUE_BLOCKS + 1).await.ok();
                }
                out.send(cut).await.ok();
            }
        }
        let mut last = Vec::new();
        self.predictor.finish(&mut last);
        out.send((named(last), Arc::default())).await.ok();
        self.hasher
    }

    fn cut_block(&mut self, Block { pieces, room }: Block) -> Cut {
        let mut chunks = Vec::new();
        for piece in pieces {
            // First, because it is slow enough that fetching the piece from memory costs it nothing.
            if let Some(hasher) = &mut self.hasher {
                hasher.update(&piece);
            }
            self.offset += piece.len() as u64;
            self.predictor.push(piece, &mut chunks);
        }
        (named(chunks), room)
    }
}

fn named(chunks: Vec<(Hash, Bytes)>) -> Vec<Chunk> {
    chunks.into_iter().map(|(hash, plain)| Chunk { hash, plain }).collect()
}
