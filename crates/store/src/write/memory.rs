//! The memory that uploads share.
//!
//! Invariant: nobody waits for memory that someone else keeps while waiting for a sender. So no
//! number of slow or silent uploads can hold up another. There are three kinds:
//!
//! | Kind | Holds | Without it, an upload |
//! |---|---|---|
//! | spare | windows and packs that are filling, for as long as the sender takes | does with the other two, and the disk |
//! | passing | one piece of a body, until it is in a pack | waits, and so does its sender |
//! | loading | a pack that filled on disk, until it is stored | waits |
//!
//! The disk has a quota, which senders keep too, so nobody waits for that either: an upload with
//! neither spare memory nor disk is refused. Slow ones leave memory first, and so are refused first.
//! No account may have more of the disk than it leaves free, so one cannot get the others refused.
//! Memory for the chunks that uploads know of (`known.rs`) comes on top, and is shared by the same rule.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tessera_runtime::{Budget, Charge, Holder, Pool, Share, headway};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::UploadId;

/// Stock clients send up to 64 packs at once, which would be 4 GiB for one upload.
const PACKS_PER_UPLOAD: u32 = 4;
const LOADING_KIB_PER_UPLOAD: u32 = 96 << 10;
/// Far inside the two minutes of silence after which some clients give up on a pack.
const LONGEST_WAIT_FOR_TURN: Duration = Duration::from_secs(10);
const SLOW_BYTES_PER_SECOND: usize = 1 << 20;
/// Half of it holds all that one upload can know.
const LEAST_KNOWN_BYTES: u64 = 128 << 20;

/// Memory that is given back when this is dropped.
pub(crate) type Reservation = OwnedSemaphorePermit;

pub(crate) struct Memory {
    spare: Arc<Semaphore>,
    spare_bytes: usize,
    disk: Budget,
    known: Budget,
    passing: Arc<Semaphore>,
    passing_bytes: usize,
    loading_kib: Pool,
    incoming_packs: Pool,
    /// While this rises, the queues for memory are moving.
    stored_packs: AtomicU64,
}

#[tessera_runtime::boxed]
impl Memory {
    pub(crate) fn new(bytes: u64, disk_bytes: u64) -> Self {
        let eighth = (bytes as usize / 8).max(1);
        let loading_kib = (2 * eighth).div_ceil(1024) as u32;
        Self {
            spare: Arc::new(Semaphore::new(5 * eighth)),
            spare_bytes: 5 * eighth,
            disk: Budget::new(disk_bytes),
            known: Budget::new((bytes / 4).max(LEAST_KNOWN_BYTES)),
            passing: Arc::new(Semaphore::new(eighth)),
            passing_bytes: eighth,
            loading_kib: Pool::with_most_for_one(loading_kib, LOADING_KIB_PER_UPLOAD),
            incoming_packs: Pool::with_most_for_one(u32::MAX, PACKS_PER_UPLOAD),
            stored_packs: AtomicU64::new(0),
        }
    }

    /// Adds spare memory to `held`, if there is so much.
    pub(super) fn take_spare(&self, bytes: usize, held: &mut Option<Reservation>) -> bool {
        take(&self.spare, bytes, held)
    }

    /// An empty charge for room on the disk.
    pub(super) fn open_disk(&self, payer: Holder) -> Charge {
        self.disk.open(payer)
    }

    /// The same, for the chunks that an upload knows of.
    pub(super) fn open_known(&self, payer: Holder) -> Charge {
        self.known.open(payer)
    }

    /// Whether something that has gathered only `bytes` in all this time should give its spare
    /// memory to those who are quicker. On a quiet node, nothing depends on a sender's speed.
    pub(super) fn is_wanted_back(&self, bytes: usize, since: Instant) -> bool {
        since.elapsed().as_secs() as usize > bytes / SLOW_BYTES_PER_SECOND
            && self.spare.available_permits() < self.spare_bytes - self.spare_bytes / 8
    }

    /// Whether there is so much spare memory that a quick upload may take more than it needs.
    pub(crate) fn is_plentiful(&self) -> bool {
        self.spare.available_permits() > self.spare_bytes - self.spare_bytes / 4
    }

    /// Spare memory for work that is only quicker with it.
    pub(crate) fn take_if_plentiful(&self, bytes: usize) -> Option<Reservation> {
        let mut held = None;
        (self.is_plentiful() && self.take_spare(bytes, &mut held)).then_some(held)?
    }

    pub(super) async fn wait_for_passing(&self, bytes: usize) -> Reservation {
        let bytes = bytes.min(self.passing_bytes) as u32;
        self.behind_other_packs(self.passing.clone().acquire_many_owned(bytes))
            .await
            .expect("never closed")
    }

    pub(super) async fn wait_for_loading(&self, upload: UploadId, bytes: usize) -> Share {
        self.behind_other_packs(self.loading_kib.take(&upload.0, bytes.div_ceil(1024) as u32)).await
    }

    pub(crate) fn note_pack_stored(&self) {
        self.stored_packs.fetch_add(1, Relaxed);
    }

    fn behind_other_packs<F: Future>(&self, wait: F) -> impl Future<Output = F::Output> {
        headway::behind(|| self.stored_packs.load(Relaxed), wait)
    }

    /// The right to fill a client's pack in memory, unless the upload's other packs keep it long.
    pub(crate) async fn turn(&self, upload: UploadId) -> Option<Share> {
        tokio::time::timeout(LONGEST_WAIT_FOR_TURN, self.incoming_packs.take(&upload.0, 1))
            .await
            .ok()
    }
}

fn take(from: &Arc<Semaphore>, bytes: usize, held: &mut Option<Reservation>) -> bool {
    let Ok(more) = from.clone().try_acquire_many_owned(bytes as u32) else { return false };
    match held {
        Some(held) => held.merge(more),
        None => *held = Some(more),
    }
    true
}
