//! Which of a file's chunks its predecessors in the same repository have, and so need no hints.
//!
//! Invariant (knowing a hash grants nothing): this depends on that repository's own files alone. Hints
//! show in dedup answers, while where a chunk lies, and which files a search meets, depend on what
//! other tenants hold.

use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use tessera_chunking::Hash;
use tokio::time::timeout;

use crate::{Root, Store};

/// How far the files may have shifted against each other, and how often more is learned.
const REACH_BYTES: u64 = 128 << 20;
/// Of one predecessor at a time. Only a file of tiny chunks has more within reach.
const MOST_CHUNKS: usize = 1 << 14;
/// What is not learned by then only gets hints that it could have done without.
const TIME_LIMIT: Duration = Duration::from_secs(2);

pub(super) struct InheritedChunks {
    predecessors: Vec<Root>,
    /// The starts of their hashes. A collision costs one hint.
    chunks: HashSet<[u8; 8]>,
    next_offset: u64,
}

#[tessera_runtime::boxed]
impl InheritedChunks {
    pub(super) fn new(predecessors: Vec<Root>) -> Self {
        Self { predecessors, chunks: HashSet::new(), next_offset: 0 }
    }

    /// Learns the chunks around `offset`, if the last ones no longer reach far enough.
    pub(super) async fn move_to(&mut self, store: &Store, offset: u64, size: u64) {
        if offset < self.next_offset {
            return;
        }
        self.next_offset = offset + REACH_BYTES;
        self.chunks.clear();
        let near = offset.saturating_sub(REACH_BYTES)..offset + 2 * size.min(REACH_BYTES);
        let learn = async {
            for root in &self.predecessors {
                add_chunks(store, root, near.clone(), &mut self.chunks).await;
            }
        };
        timeout(TIME_LIMIT, learn).await.ok();
    }

    pub(super) fn has(&self, chunk: &Hash) -> bool {
        self.chunks.contains(&start_of(chunk))
    }
}

/// The finder has just loaded the same tables.
async fn add_chunks(store: &Store, root: &Root, range: Range<u64>, chunks: &mut HashSet<[u8; 8]>) {
    let mut left = MOST_CHUNKS;
    for placed in store.first_runs(&root.manifest, range, MOST_CHUNKS).await.unwrap_or_default() {
        let Ok(pack) = store.open_pack(&placed.run.pack).await else { return };
        let entries = pack.table.entries().iter().skip(placed.run.first as usize);
        let count = left.min(placed.run.count as usize);
        chunks.extend(entries.take(count).map(|entry| start_of(&entry.hash)));
        left -= count;
    }
}

fn start_of(chunk: &Hash) -> [u8; 8] {
    *chunk.0.first_chunk().expect("a hash is longer")
}
