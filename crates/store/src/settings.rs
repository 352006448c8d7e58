//! What can be tuned. No promise depends on any of it, except on `inspect_reused`.

use std::path::PathBuf;
use std::time::Duration;

use tessera_cache::DiskCache;

const MIB: u64 = 1 << 20;

/// Limits on memory, fragmentation and waiting.
#[derive(Clone)]
pub struct Settings {
    /// Memory for decoded chunks.
    pub cache_bytes: u64,
    /// Memory for blocks of the objects that this node keeps.
    pub block_cache_bytes: u64,
    /// A disk for more of them.
    pub disk_cache: Option<DiskCache>,
    /// How far ahead of its reader a stream may fetch before it has shown that more is faster.
    pub read_ahead_bytes: u64,
    /// Memory for chunks that are being fetched and decoded.
    pub read_memory_bytes: u64,
    /// How much readers may ask of the object store at once. The rest waits, the most pressing first.
    pub read_depth_bytes: u64,
    /// Whether they ask for less than that while a cell is congested.
    pub has_congestion_windows: bool,
    /// Memory for all uploads together. Verifying stated files may take half as much again, and
    /// remembering where chunks lie a quarter.
    pub upload_memory_bytes: u64,
    /// Where packs fill when that is short.
    pub spool_directory: PathBuf,
    /// How much they may take there together.
    pub upload_disk_bytes: u64,
    /// A pack is closed once its chunks hold this much, before compression.
    pub pack_bytes: u64,
    /// An import saves its progress after this much, or after a 32nd of its file if that is more.
    pub resume_bytes: u64,
    /// Whether an upload, a copy or an import reads back the stored chunks that it reuses. A node always
    /// does. Tests turn it off where a read-back would hide a fault of the pins or of collection.
    pub inspect_reused: bool,
    /// How much of its predecessors one dedup answer describes to a client that sends chunks.
    pub instalment_bytes: u64,
    /// How long a step is repeated while an engine is unavailable, before the caller is told.
    pub patience: Duration,
    /// How much history an account with a large quota may have, apart from the share that grows with that quota.
    pub history_bytes: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            cache_bytes: 1024 * MIB,
            block_cache_bytes: 0,
            disk_cache: None,
            read_ahead_bytes: 32 * MIB,
            read_memory_bytes: 256 * MIB,
            read_depth_bytes: u64::MAX,
            has_congestion_windows: false,
            upload_memory_bytes: 4096 * MIB,
            spool_directory: std::env::temp_dir(),
            upload_disk_bytes: 32768 * MIB,
            pack_bytes: 64 * MIB,
            resume_bytes: 256 * MIB,
            inspect_reused: true,
            instalment_bytes: 4096 * MIB,
            patience: Duration::from_secs(120),
            history_bytes: 256 * MIB,
        }
    }
}
