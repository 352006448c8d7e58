//! A pack while it fills: in spare memory if there is some, and otherwise on disk.
//!
//! A pack is stored whole, so its first chunk waits for its last, however slow the sender. With a
//! disk to wait on, a crowded node need neither turn senders away nor store small packs.

use std::io;

use bytes::Bytes;
use tessera_chunking::Hash;
use tessera_formats::{Encoded, Pack, PackBuilder};
use tessera_runtime::{Charge, Share, background, compute};
use tokio::time::Instant;

use super::memory::Reservation;
use super::spool::Spool;
use crate::{Error, RepositoryId, Result, Store, UploadId};

pub(crate) struct PackBuffer {
    store: Store,
    builder: PackBuilder,
    began: Instant,
    /// Chunks that are still in the memory of whoever pushed them.
    unsettled_bytes: usize,
    spare: Option<Reservation>,
    spool: Option<Spool>,
    disk: Charge,
}

/// The memory of a finished pack. Keep it until the pack is stored.
pub(crate) struct Held {
    _spare: Option<Reservation>,
    _loading: Option<Share>,
}

#[tessera_runtime::boxed]
impl PackBuffer {
    pub(crate) fn new(store: &Store, repository: RepositoryId) -> Self {
        Self {
            store: store.clone(),
            builder: PackBuilder::new(),
            began: Instant::now(),
            unsettled_bytes: 0,
            spare: None,
            spool: None,
            disk: store.0.memory.open_disk(store.payer(repository)),
        }
    }

    pub(crate) fn chunks(&self) -> &PackBuilder {
        &self.builder
    }

    /// Appends a chunk that fits, and returns its number.
    pub(crate) fn push(&mut self, hash: Hash, chunk: Encoded) -> u32 {
        self.unsettled_bytes += chunk.bytes.len();
        self.builder.push_encoded(hash, chunk)
    }

    /// Finds room for the chunks that were pushed. Call it before waiting for more.
    pub(crate) async fn settle(&mut self) -> Result<()> {
        let is_slow = self.store.0.memory.is_wanted_back(self.builder.plain_bytes(), self.began);
        if is_slow || !self.stay_in_memory() { self.move_to_disk().await } else { Ok(()) }
    }

    /// Moves the chunks so far to disk. Later ones will follow them.
    pub(crate) async fn move_to_disk(&mut self) -> Result<()> {
        let (store, spool, chunks) =
            (self.store.clone(), self.spool.take(), self.builder.take_stored());
        if !self.disk.try_grow(chunks.iter().map(Bytes::len).sum::<usize>() as u64) {
            return Err(Error::SpoolFull);
        }
        let write = move || {
            let mut spool =
                spool.map_or_else(|| Spool::create(&store.0.settings.spool_directory), Ok)?;
            for chunk in chunks {
                spool.append(&chunk)?;
                store.0.metrics.spooled_bytes.inc_by(chunk.len() as u64);
            }
            Ok(spool)
        };
        self.spool = Some(compute(write).await.map_err(failed)?);
        (self.spare, self.unsettled_bytes) = (None, 0);
        Ok(())
    }

    pub(crate) async fn finish(mut self, upload: UploadId) -> Result<(Pack, Held)> {
        if !self.stay_in_memory() {
            self.move_to_disk().await?;
        }
        let Self { store, mut builder, spare, spool, disk: _disk, .. } = self;
        let mut loading = None;
        if let Some(spool) = spool {
            loading = Some(store.0.memory.wait_for_loading(upload, spool.bytes()).await);
            builder.put_back(compute(|| spool.into_parts()).await.map_err(failed)?);
        }
        Ok((background(|| builder.finish()).await, Held { _spare: spare, _loading: loading }))
    }

    fn stay_in_memory(&mut self) -> bool {
        let bytes = std::mem::take(&mut self.unsettled_bytes);
        self.spool.is_none() && self.store.0.memory.take_spare(bytes, &mut self.spare)
    }
}

pub(super) fn failed(error: io::Error) -> Error {
    Error::Spool(error.into())
}
