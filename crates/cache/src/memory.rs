//! Decoded chunks in memory, ready to be sent.

use bytes::Bytes;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use tessera_chunking::Hash;

/// The share kept for chunks that were wanted twice. The rest is a queue that new chunks pass
/// through, so a scan cannot flush popular data; read-ahead waits there for its reader.
const POPULAR_SHARE: f64 = 0.8;
const TYPICAL_CHUNK_BYTES: u64 = 64 << 10;
/// What the cache spends on a chunk besides its bytes.
const OVERHEAD_BYTES: u64 = 160;
/// Smaller shards would fill unevenly.
const SHARD_BYTES: u64 = 64 << 20;

/// A bounded cache of chunks.
pub struct MemoryCache(Cache<Hash, Bytes, ByLength>);

#[derive(Clone)]
struct ByLength;

impl Weighter<Hash, Bytes> for ByLength {
    fn weight(&self, _: &Hash, chunk: &Bytes) -> u64 {
        chunk.len() as u64 + OVERHEAD_BYTES
    }
}

impl MemoryCache {
    /// A cache that holds at most `capacity_bytes`.
    pub fn new(capacity_bytes: u64) -> Self {
        let options = OptionsBuilder::new()
            .weight_capacity(capacity_bytes)
            .estimated_items_capacity((capacity_bytes / TYPICAL_CHUNK_BYTES) as usize)
            .shards((capacity_bytes / SHARD_BYTES).clamp(1, 64) as usize)
            .hot_allocation(POPULAR_SHARE)
            .build()
            .expect("the options are in range");
        let hasher = DefaultHashBuilder::default();
        Self(Cache::with_options(options, ByLength, hasher, DefaultLifecycle::default()))
    }

    /// A chunk, counted as wanted once more.
    pub fn get(&self, chunk: &Hash) -> Option<Bytes> {
        self.0.get(chunk)
    }

    /// A chunk, for a reader who has been counted already.
    pub fn peek(&self, chunk: &Hash) -> Option<Bytes> {
        self.0.peek(chunk)
    }

    /// Adds a verified chunk. It must own its memory, and not be a slice of something larger.
    pub fn insert(&self, chunk: Hash, plain: Bytes) {
        self.0.insert(chunk, plain);
    }

    /// How much the cache holds now.
    pub fn used_bytes(&self) -> u64 {
        self.0.weight()
    }
}
