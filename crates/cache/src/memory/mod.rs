//! Bytes in memory, ready to be sent.
//!
//! The policy is W-TinyLFU's: a new entry passes through a short window, and then stays only if it is
//! more popular than what it would evict. We have our own because read-ahead waits here, and must not
//! be evicted before its reader has come (`journal/cache-policy.md`).

mod popularity;
mod shard;
#[cfg(test)]
mod tests;

use std::hash::{BuildHasher, Hash};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use self::popularity::Score;
use self::shard::Shard;

const USUAL_ENTRY_BYTES: u64 = 64 << 10;
/// A request counts half once so many times the cache's capacity has been asked for since.
const HALF_LIFE_IN_CAPACITIES: u64 = 16;
/// Smaller shards would fill unevenly.
const SHARD_BYTES: u64 = 128 << 20;

/// A bounded cache of chunks or blocks.
pub struct MemoryCache<K> {
    shards: Vec<Mutex<Shard<K>>>,
    /// The clock by which popularity fades.
    requests: AtomicU64,
    requests_per_half_life: f64,
}

impl<K: Copy + Ord + Hash> MemoryCache<K> {
    /// A cache that holds at most `capacity_bytes`.
    pub fn new(capacity_bytes: u64) -> Self {
        let count = (capacity_bytes / SHARD_BYTES).clamp(1, 1024);
        let entries = (capacity_bytes / USUAL_ENTRY_BYTES).max(1);
        Self {
            shards: (0..count).map(|_| Mutex::new(Shard::new(capacity_bytes / count))).collect(),
            requests: AtomicU64::new(0),
            requests_per_half_life: (HALF_LIFE_IN_CAPACITIES * entries) as f64,
        }
    }

    /// An entry. Whether or not it is here, its key becomes more popular.
    pub fn get(&self, key: &K) -> Option<Bytes> {
        let half_lives = self.requests.fetch_add(1, Relaxed) as f64 / self.requests_per_half_life;
        self.shard(key).get(key, Score::of_request(half_lives))
    }

    /// An entry, for a reader who has been counted already.
    pub fn peek(&self, key: &K) -> Option<Bytes> {
        self.shard(key).peek(key)
    }

    /// Adds an entry, or replaces its bytes. They should be a whole [`Buffer`](tessera_runtime::Buffer):
    /// a slice would keep more alive, and bytes on the heap would leave their share of the arena
    /// resident and idle.
    ///
    /// A new entry stays until it is [read](Self::mark_read), however unpopular it is, unless that
    /// takes long or [too much](Self::unread_bytes) is unread.
    pub fn insert(&self, key: K, bytes: Bytes) {
        self.shard(&key).insert(key, bytes);
    }

    /// Says that the reader for whom an entry was inserted has had it.
    pub fn mark_read(&self, key: &K) {
        self.shard(key).mark_read(key);
    }

    /// About how much waits for its reader, and how much may. Beyond that, the oldest of it can be evicted.
    pub fn unread_bytes(&self) -> (u64, u64) {
        let (any, count) = (self.shards[0].lock(), self.shards.len() as u64);
        (any.unread_bytes * count, any.most_unread_bytes() * count)
    }

    /// How much the cache holds now.
    pub fn used_bytes(&self) -> u64 {
        self.shards.iter().map(|shard| shard.lock().used_bytes).sum()
    }

    /// The hash has no random seed, so that a simulation repeats.
    fn shard(&self, key: &K) -> MutexGuard<'_, Shard<K>> {
        let hash = foldhash::quality::FixedState::default().hash_one(key);
        self.shards[hash as usize % self.shards.len()].lock()
    }
}
