//! The memory that uploads share.
//!
//! An upload waits for the least that it can work with. Beyond that it takes only what is free, and
//! otherwise makes smaller packs, so no upload that has begun ever waits for another.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A window, the queues around it, and the smallest pack.
const PER_FILE_BYTES: u64 = 36 << 20;

/// Memory that is given back when this is dropped.
pub(crate) type Reservation = OwnedSemaphorePermit;

pub(crate) struct Memory {
    working_kib: Arc<Semaphore>,
    all_working_kib: u64,
    spare_kib: Arc<Semaphore>,
}

impl Memory {
    pub(crate) fn new(bytes: u64) -> Self {
        let (working, spare) = (kib(bytes / 3 * 2), kib(bytes / 3));
        let pool = |kib| Arc::new(Semaphore::new(kib as usize));
        Self { working_kib: pool(working), all_working_kib: working, spare_kib: pool(spare) }
    }

    pub(super) async fn reserve_for_file(&self, size: u64) -> Reservation {
        self.reserve(PER_FILE_BYTES.min(size.saturating_mul(3))).await
    }

    /// Waits its turn. A request for more than there is gets all of it.
    pub(crate) async fn reserve(&self, bytes: u64) -> Reservation {
        let wanted = kib(bytes).min(self.all_working_kib) as u32;
        self.working_kib.clone().acquire_many_owned(wanted).await.expect("it is never closed")
    }

    pub(super) fn take_spare(&self, bytes: u64) -> Option<Reservation> {
        self.spare_kib.clone().try_acquire_many_owned(kib(bytes) as u32).ok()
    }
}

fn kib(bytes: u64) -> u64 {
    bytes.div_ceil(1024).clamp(1, u32::MAX.into())
}
