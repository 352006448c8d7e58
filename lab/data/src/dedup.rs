//! Exact chunk-level deduplication: the yardstick for what a store keeps.

use std::collections::HashSet;

use parking_lot::Mutex;
use tessera_chunking::{Chunker, Hash};

use crate::Checkpoint;

const BLOCK_BYTES: u64 = 4 << 20;

/// Remembers every chunk that it is shown. Many threads may add to it at once.
#[derive(Debug, Default)]
pub struct DedupCounter(Mutex<Seen>);

#[derive(Debug, Default)]
struct Seen {
    chunks: HashSet<Hash>,
    logical_bytes: u64,
    unique_bytes: u64,
}

impl DedupCounter {
    /// Counts a checkpoint, and returns the bytes in its chunks that had not been seen.
    pub fn add(&self, checkpoint: &Checkpoint) -> u64 {
        let (mut chunker, mut chunks, mut new_bytes) = (Chunker::new(), Vec::new(), 0);
        for start in (0..checkpoint.size()).step_by(BLOCK_BYTES as usize) {
            let block = checkpoint.read(start..checkpoint.size().min(start + BLOCK_BYTES));
            chunker.push(block.into(), &mut chunks);
            new_bytes += chunks.drain(..).map(|chunk| self.add_chunk(&chunk)).sum::<u64>();
        }
        new_bytes + chunker.finish().map_or(0, |chunk| self.add_chunk(&chunk))
    }

    /// The size of everything counted.
    pub fn logical_bytes(&self) -> u64 {
        self.0.lock().logical_bytes
    }

    /// The size of its distinct chunks, before compression.
    pub fn unique_bytes(&self) -> u64 {
        self.0.lock().unique_bytes
    }

    fn add_chunk(&self, chunk: &[u8]) -> u64 {
        let hash = Hash::of_chunk(chunk);
        let mut seen = self.0.lock();
        let new_bytes = if seen.chunks.insert(hash) { chunk.len() as u64 } else { 0 };
        seen.logical_bytes += chunk.len() as u64;
        seen.unique_bytes += new_bytes;
        new_bytes
    }
}
