//! Reads back the chunks that a shard names and its upload did not send.
//!
//! That can take longer than a client waits, and its next attempt may come to another gateway. So
//! what has been read is marked with empty pins, which any gateway sees and which end with the upload.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tessera_chunking::{Hash, MAX_CHUNK_BYTES, Sha256};
use tessera_formats::ChunkSet;
use tessera_metadata::Key;
use tokio::time::Instant;

use super::Upload;
use super::accept::READ_BYTES;
use crate::silence::Waiting;
use crate::{Error, Pin, Pinned, Result, Root, Store};

const PACKS_AT_ONCE: usize = 4;
/// Most shards are over by this time, and so write no marks.
const MARKING_AFTER: Duration = Duration::from_millis(500);

/// One attempt at one shard.
pub(super) struct Inspection<'a> {
    store: &'a Store,
    upload: &'a Upload,
    /// The keys of the pins that the upload had when the attempt began.
    pins: &'a BTreeSet<Key<Pin>>,
    began: Instant,
    marks: Mutex<BTreeSet<Key<Pin>>>,
}

impl<'a> Inspection<'a> {
    pub(super) fn new(store: &'a Store, upload: &'a Upload, pins: &'a BTreeSet<Key<Pin>>) -> Self {
        Self { store, upload, pins, began: Instant::now(), marks: Mutex::default() }
    }

    /// The digest may come from caches. If a pack fails, the client's next upload sends its bytes.
    pub(super) async fn of(&self, root: &Root) -> Result<()> {
        if !self.store.0.settings.inspect_reused {
            return Ok(());
        }
        let listed = self.store.listed_chunks(&root.manifest).await?;
        let packs = stream::iter(listed).map(|(pack, chunks)| self.of_pack(pack, chunks));
        packs.buffer_unordered(PACKS_AT_ONCE).boxed().try_collect().await
    }

    /// Hands the duty of dropping this attempt's marks to the caller.
    pub(super) fn take_marks(&self) -> BTreeSet<Key<Pin>> {
        std::mem::take(&mut self.marks.lock())
    }

    async fn of_pack(&self, pack: Hash, chunks: ChunkSet) -> Result<()> {
        let Self { store, upload, pins, .. } = self;
        let label = postcard::to_extend(&("read back", pack, &chunks), Vec::new());
        let mark = upload.pin_key(Sha256::of(&label.expect("these serialize")).as_bytes());
        // A pack that the upload has sent was read back then.
        if pins.contains(&upload.pin_key(pack.as_bytes())) || pins.contains(&mark) {
            return Ok(());
        }
        let bytes = READ_BYTES.min((chunks.len() * MAX_CHUNK_BYTES) as u64);
        let memory = store.0.verifying.memory(upload.repository, bytes).await;
        if !store.inspect_pack(&pack, &chunks, Waiting::ForWritableCells).await? {
            return Err(Error::damaged(&pack, "it does not read back"));
        }
        drop(memory);
        if self.began.elapsed() >= MARKING_AFTER {
            self.marks.lock().insert(mark.clone());
            store.pin(&mark, Pinned::Packs(Vec::new())).await?;
        }
        Ok(())
    }
}
