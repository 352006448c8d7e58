//! The memory that uploads share.
//!
//! An upload waits for the least that it can work with. Beyond that it takes only what is free, and
//! otherwise makes smaller packs, so no upload that has begun ever waits for another.

use std::sync::Arc;

use tessera_runtime::{Pool, Share};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::RepositoryId;

/// A window, the queues around it, and the smallest pack.
const PER_FILE_BYTES: u64 = 36 << 20;

/// Memory that is given back when this is dropped.
pub(crate) type Reservation = OwnedSemaphorePermit;

pub(crate) struct Memory {
    working_kib: Pool,
    spare_kib: Arc<Semaphore>,
}

impl Memory {
    pub(crate) fn new(bytes: u64) -> Self {
        let (working, spare) = (kib(bytes / 3 * 2), kib(bytes / 3));
        let spare_kib = Arc::new(Semaphore::new(spare as usize));
        Self { working_kib: Pool::new(working as u32), spare_kib }
    }

    pub(super) async fn reserve_for_file(&self, repository: RepositoryId, size: u64) -> Share {
        self.reserve(repository, PER_FILE_BYTES.min(size.saturating_mul(3))).await
    }

    /// Waits its turn. No one account gets all that there is, however much it asks for.
    pub(crate) async fn reserve(&self, repository: RepositoryId, bytes: u64) -> Share {
        self.working_kib.take(repository.account(), kib(bytes) as u32).await
    }

    pub(super) fn take_spare(&self, bytes: u64) -> Option<Reservation> {
        self.spare_kib.clone().try_acquire_many_owned(kib(bytes) as u32).ok()
    }
}

fn kib(bytes: u64) -> u64 {
    bytes.div_ceil(1024).clamp(1, u32::MAX.into())
}
