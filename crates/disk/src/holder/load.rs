//! What a disk tells a writer that could choose other disks.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::Holder;
use crate::{Load, Result, VolumeId};

/// An object that counts towards a disk's load until this is dropped.
pub(crate) struct Incoming(Arc<Holder>, u64);

impl Holder {
    pub(crate) fn expect(self: Arc<Self>, bytes: u64) -> Incoming {
        self.incoming_bytes.fetch_add(bytes, Relaxed);
        Incoming(self, bytes)
    }

    pub(super) fn load(&self, volume: Option<VolumeId>) -> Result<Load> {
        self.membership()?;
        let volume = volume.and_then(|id| self.volumes.lock().get(&id).cloned());
        Ok(Load {
            write_bytes: self.incoming_bytes.load(Relaxed),
            is_behind_with_reads: self.reads.are_behind(),
            is_sealed: volume.is_some_and(|volume| volume.says(|it| it.is_sealed)),
        })
    }
}

impl Drop for Incoming {
    fn drop(&mut self) {
        self.0.incoming_bytes.fetch_sub(self.1, Relaxed);
    }
}
