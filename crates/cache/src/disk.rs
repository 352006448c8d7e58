//! Blocks on a local disk, in the slots of one file.
//!
//! Which block is in which slot is known only in memory, along with its checksum. So a node starts
//! with an empty cache whatever its disk holds, and nothing here needs an fsync. The disk is never
//! waited for: when it falls behind, writes are dropped and reads are misses.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tessera_formats::checksum;
use tessera_runtime::{Buffer, compute};
use tokio::sync::Semaphore;

use crate::blocks::{BLOCK_BYTES, BlockId};

const READS_AT_ONCE: usize = 64;
const WRITES_AT_ONCE: usize = 8;
/// By now the object store would have answered.
const READ_PATIENCE: Duration = Duration::from_millis(500);

/// A bounded cache in a file.
#[derive(Clone)]
pub struct DiskCache(Arc<Shared>);

struct Shared {
    file: File,
    index: Cache<BlockId, Arc<Slot>>,
    free: Arc<FreeSlots>,
    reads: Arc<Semaphore>,
    writes: Arc<Semaphore>,
}

/// The lowest is taken first, which tends to keep neighbouring blocks together.
type FreeSlots = Mutex<BTreeSet<u32>>;

/// A slot is free again only when its block has been evicted and its last reader has finished.
struct Slot {
    number: u32,
    length: u32,
    checksum: u32,
    free: Arc<FreeSlots>,
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.free.lock().insert(self.number);
    }
}

impl Slot {
    fn offset(&self) -> u64 {
        u64::from(self.number) * BLOCK_BYTES
    }
}

impl DiskCache {
    /// An empty cache in a new file in `folder`, which has no name and so goes with the process.
    pub fn create(folder: &Path, capacity_bytes: u64) -> io::Result<Self> {
        std::fs::create_dir_all(folder)?;
        let slots = u32::try_from(capacity_bytes / BLOCK_BYTES).unwrap_or(u32::MAX);
        Ok(Self::in_file(tempfile::tempfile_in(folder)?, slots))
    }

    fn in_file(file: File, slots: u32) -> Self {
        // A block is written before it displaces another, and the index rounds its shards up.
        let indexed = slots - slots.div_ceil(16);
        Self(Arc::new(Shared {
            file,
            index: Cache::new(indexed as usize),
            free: Arc::new(Mutex::new((0..slots).collect())),
            reads: Arc::new(Semaphore::new(READS_AT_ONCE)),
            writes: Arc::new(Semaphore::new(WRITES_AT_ONCE)),
        }))
    }

    /// Those of the blocks that are here and sound.
    pub(crate) async fn read(&self, ids: impl Iterator<Item = BlockId>) -> Vec<(BlockId, Bytes)> {
        let slots: Vec<_> = ids.filter_map(|id| Some((id, self.0.index.get(&id)?))).collect();
        let turn = (!slots.is_empty()).then(|| self.0.reads.clone().try_acquire_owned());
        let Some(Ok(turn)) = turn else { return Vec::new() };
        let disk = self.0.clone();
        let read = compute(move || {
            let _turn = turn;
            slots.into_iter().filter_map(|(id, slot)| Some((id, disk.read(id, &slot)?))).collect()
        });
        tokio::time::timeout(READ_PATIENCE, read).await.unwrap_or_default()
    }

    pub(crate) fn write_behind(&self, blocks: Vec<(BlockId, Bytes)>) {
        let Ok(turn) = self.0.writes.clone().try_acquire_owned() else { return };
        let disk = self.0.clone();
        tokio::task::spawn_blocking(move || {
            let _turn = turn;
            if let Err(error) = blocks.iter().try_for_each(|(id, block)| disk.write(*id, block)) {
                tracing::debug!(%error, "the disk cache cannot be written");
            }
        });
    }
}

impl Shared {
    fn read(&self, id: BlockId, slot: &Slot) -> Option<Bytes> {
        let mut block = Buffer::new(slot.length as usize);
        if self.file.read_exact_at(&mut block, slot.offset()).is_ok()
            && checksum(&block) == slot.checksum
        {
            return Some(block.freeze());
        }
        tracing::warn!("a block in the disk cache was damaged, and is fetched again");
        self.index.remove(&id);
        None
    }

    fn write(&self, id: BlockId, block: &[u8]) -> io::Result<()> {
        let Some(number) = self.free.lock().pop_first() else { return Ok(()) };
        let slot = Slot {
            number,
            length: block.len() as u32,
            checksum: checksum(block),
            free: self.free.clone(),
        };
        self.file.write_all_at(block, slot.offset())?;
        self.index.insert(id, Arc::new(slot));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn block(number: u32) -> (BlockId, Bytes) {
        ((7, number), number.to_le_bytes().repeat(1000).into())
    }

    #[tokio::test]
    async fn a_full_cache_goes_on_taking_blocks_within_its_size() {
        let disk = DiskCache::in_file(tempfile::tempfile().unwrap(), 200);
        for (id, bytes) in (0..2000).map(block) {
            disk.0.write(id, &bytes).unwrap();
            assert_eq!(disk.read([id].into_iter()).await, [(id, bytes)]);
        }
        assert!(disk.0.file.metadata().unwrap().len() <= 200 * BLOCK_BYTES);
    }

    #[tokio::test]
    async fn a_flipped_bit_is_a_miss() {
        let disk = DiskCache::in_file(tempfile::tempfile().unwrap(), 200);
        for (id, bytes) in (0..2).map(block) {
            disk.0.write(id, &bytes).unwrap();
        }
        disk.0.file.write_all_at(&[1], 100).unwrap();
        assert_eq!(disk.read([(7, 0), (7, 1)].into_iter()).await, [block(1)]);
    }
}
