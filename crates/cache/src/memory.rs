//! Bytes in memory, ready to be sent.

use std::hash::Hash;

use bytes::Bytes;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};

/// The share kept for entries that were wanted twice. The rest is a queue that new ones pass
/// through, so a scan cannot flush popular data; read-ahead waits there for its reader.
const POPULAR_SHARE: f64 = 0.8;
const TYPICAL_ENTRY_BYTES: u64 = 64 << 10;
/// What the cache spends on an entry besides its bytes.
const OVERHEAD_BYTES: u64 = 160;
/// Smaller shards would fill unevenly.
const SHARD_BYTES: u64 = 64 << 20;

/// A bounded cache of chunks or blocks.
pub struct MemoryCache<K>(Cache<K, Bytes, ByLength>);

#[derive(Clone)]
struct ByLength;

impl<K> Weighter<K, Bytes> for ByLength {
    fn weight(&self, _: &K, entry: &Bytes) -> u64 {
        entry.len() as u64 + OVERHEAD_BYTES
    }
}

impl<K: Eq + Hash> MemoryCache<K> {
    /// A cache that holds at most `capacity_bytes`.
    pub fn new(capacity_bytes: u64) -> Self {
        let options = OptionsBuilder::new()
            .weight_capacity(capacity_bytes)
            .estimated_items_capacity((capacity_bytes / TYPICAL_ENTRY_BYTES) as usize)
            .shards((capacity_bytes / SHARD_BYTES).clamp(1, 64) as usize)
            .hot_allocation(POPULAR_SHARE)
            .build()
            .expect("the options are in range");
        let hasher = DefaultHashBuilder::default();
        Self(Cache::with_options(options, ByLength, hasher, DefaultLifecycle::default()))
    }

    /// An entry, counted as wanted once more.
    pub fn get(&self, key: &K) -> Option<Bytes> {
        self.0.get(key)
    }

    /// An entry, for a reader who has been counted already.
    pub fn peek(&self, key: &K) -> Option<Bytes> {
        self.0.peek(key)
    }

    /// Adds an entry. It should be a whole [`Buffer`](tessera_runtime::Buffer): a slice would keep more
    /// alive, and bytes on the heap would leave their share of the arena resident and idle.
    pub fn insert(&self, key: K, bytes: Bytes) {
        self.0.insert(key, bytes);
    }

    /// How much the cache holds now.
    pub fn used_bytes(&self) -> u64 {
        self.0.weight()
    }
}
