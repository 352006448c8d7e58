//! Files made of a few blocks, so that almost every two share chunks and many are the same.

use std::fmt;
use std::sync::LazyLock;

use bytes::Bytes;
use tessera_chunking::{Chunker, Hash, MIN_CHUNK_BYTES, Sha256};

use crate::dice::{below, chance};

/// Each block is exactly one chunk, of the least size.
pub(crate) const BLOCK_BYTES: usize = MIN_CHUNK_BYTES;

const BLOCKS: u8 = 6;

/// So many runs are too many for a manifest to lie in its root.
const SCATTERED_CHUNKS: usize = 600;

static ALL_BLOCKS: LazyLock<Vec<(Hash, Bytes)>> = LazyLock::new(|| {
    let end = (0..).map(u64::to_le_bytes).find(|end| is_one_chunk(block(0, end)));
    (0..BLOCKS).map(|number| named(block(number, &end.expect("some end cuts")))).collect()
});

/// A file, and the chunks in which a client that sends chunks would send it.
#[derive(Clone)]
pub(crate) struct Content {
    pub(crate) chunks: Vec<(Hash, Bytes)>,
    pub(crate) bytes: Bytes,
    pub(crate) sha256: Sha256,
}

impl Content {
    /// From one to four of the first `variety` blocks.
    pub(crate) fn of_blocks(variety: usize) -> Self {
        Self::of((0..1 + below(4)).map(|_| ALL_BLOCKS[below(variety)].clone()).collect())
    }

    /// One block, which is too large to lie in its root.
    pub(crate) fn of_block(number: usize) -> Self {
        Self::of(vec![ALL_BLOCKS[number].clone()])
    }

    /// A file of two or three blocks, and then one or two that are each a part of it.
    pub(crate) fn nested() -> Vec<Self> {
        let whole = &ALL_BLOCKS[..2 + below(2)];
        let parts = [whole, &whole[..1], &whole[1..]];
        parts[..2 + below(2)].iter().map(|part| Self::of(part.to_vec())).collect()
    }

    /// A file that only this number gives. Most are small enough to lie in their roots.
    pub(crate) fn unique(number: usize) -> Self {
        let shared = ALL_BLOCKS[..usize::from(chance(0.3))].iter().cloned();
        Self::of(shared.chain([named(format!("number {number}").into())]).collect())
    }

    /// A few bytes that only this number gives, which lie in their root.
    pub(crate) fn small(number: usize) -> Self {
        Self::of(vec![named(format!("small {number}").into())])
    }

    /// Hundreds of tiny chunks in no order, whose manifest is a pack of its own.
    pub(crate) fn scattered() -> Self {
        let tiny: Vec<_> = (0..8).map(|number| named(vec![number; 5].into())).collect();
        let step = 3 + 2 * below(2);
        Self::of((0..SCATTERED_CHUNKS).map(|at| tiny[at * step % tiny.len()].clone()).collect())
    }

    fn of(chunks: Vec<(Hash, Bytes)>) -> Self {
        let bytes =
            Bytes::from(chunks.iter().map(|(_, plain)| &plain[..]).collect::<Vec<_>>().concat());
        Self { sha256: Sha256::of(&bytes), chunks, bytes }
    }

    pub(crate) fn size(&self) -> u64 {
        self.bytes.len() as u64
    }
}

impl fmt::Display for Content {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} ({} chunks)", hex::encode(&self.sha256.as_bytes()[29..]), self.chunks.len())
    }
}

fn named(plain: Bytes) -> (Hash, Bytes) {
    (Hash::of_chunk(&plain), plain)
}

/// Blocks differ only at the front, because the last 64 bytes alone decide where a chunk ends.
fn block(number: u8, end: &[u8; 8]) -> Bytes {
    let mut bytes = vec![0; BLOCK_BYTES];
    bytes[..64].fill(number);
    bytes[BLOCK_BYTES - end.len()..].copy_from_slice(end);
    bytes.into()
}

fn is_one_chunk(block: Bytes) -> bool {
    let mut chunks = Vec::new();
    Chunker::new().push(block, &mut chunks);
    !chunks.is_empty()
}

/// A file as a client names it who does not know its size.
pub(crate) fn by_hash(sha256: Sha256) -> tessera_hub::Object {
    tessera_hub::Object { sha256, size: 0 }
}
