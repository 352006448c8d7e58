//! Lets the work that makes room go on in a group that has reached its quota.
//!
//! A purge, a deletion and a collection each store a few records before they remove any. etcd holds a
//! request to its quota only if it has a put outside every nested transaction. So the batches of work
//! to which the [reserve](tessera_runtime::Reserve) is open have none, up to a limit.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::wire::{RequestOp, TxnRequest};

/// It keeps a user who purges without end from filling the members' disks.
const MOST_BYTES: usize = 256 << 20;

/// What one process has sent to one group unchecked, since that was last seen to have room.
#[derive(Default)]
pub(super) struct Overdraft(AtomicUsize);

impl Overdraft {
    /// Whether so many more bytes may go unchecked.
    pub(super) fn allows(&self, bytes: usize) -> bool {
        self.0.fetch_add(bytes, Relaxed) + bytes <= MOST_BYTES
    }

    /// Call this when the group has taken a put that it held to its quota.
    pub(super) fn clear(&self) {
        self.0.store(0, Relaxed);
    }
}

/// The same puts, where etcd's quota overlooks them.
pub(super) fn unchecked(puts: Vec<RequestOp>) -> Vec<RequestOp> {
    vec![RequestOp::txn(TxnRequest { success: puts, ..TxnRequest::default() })]
}
