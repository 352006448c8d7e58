//! What a node has learned about whether its store owns each cell.
//!
//! Invariant (reachable): a node writes to a cell, lists it, or concludes that an object is missing
//! from it, only after reading in the bucket that its own store and epoch own it. Nothing here
//! writes a claim, so a node cannot take a bucket by using it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::{BucketId, CellBucket, Error, Result};

/// Whether this node has found its store to own one cell.
#[derive(Default)]
pub(crate) struct OwnershipStatus {
    /// The id that the metadata has for the bucket. It is unset until the metadata lists the cell.
    expected: OnceLock<Option<BucketId>>,
    /// Whether the bucket was ours when it last answered.
    confirmed: AtomicBool,
    /// Whether a later epoch has been seen. Epochs only rise, so this is final.
    taken_over: AtomicBool,
}

#[tessera_runtime::boxed]
impl OwnershipStatus {
    pub(crate) fn expect(&self, id: Option<BucketId>) {
        self.expected.get_or_init(|| id);
    }

    pub(crate) fn is_expected(&self) -> bool {
        self.expected.get().is_some()
    }

    pub(crate) fn is_confirmed(&self) -> bool {
        self.confirmed.load(Relaxed) && !self.is_taken_over()
    }

    pub(crate) fn is_taken_over(&self) -> bool {
        self.taken_over.load(Relaxed)
    }

    /// Whether a bucket that was ours still has the claims that showed it.
    pub(crate) async fn is_unchanged(&self, bucket: &CellBucket, epoch: u64) -> Result<bool> {
        match self.expected.get().filter(|_| self.is_confirmed()) {
            Some(id) => bucket.still_has(epoch, *id).await,
            None => Ok(false),
        }
    }

    /// Asks the bucket, in a request that begins now.
    pub(crate) async fn confirm(&self, bucket: &CellBucket, epoch: u64) -> Result<()> {
        let cell = bucket.cell.0;
        let Some(&expected) = self.expected.get() else {
            let cause = format!("cell {cell} is new, and has not been claimed yet");
            return Err(Error::Unavailable { cause });
        };
        let answer = bucket.confirm(epoch, expected).await.map(drop);
        match &answer {
            Err(Error::Unavailable { .. }) => {}
            Err(Error::TakenOver { .. }) => self.taken_over.store(true, Relaxed),
            answer => self.confirmed.store(answer.is_ok(), Relaxed),
        }
        if self.is_taken_over() { Err(Error::TakenOver { cell }) } else { answer }
    }
}
