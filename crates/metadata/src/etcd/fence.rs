//! Keeps a batch of commits that was given up on from landing after a later one (`models/fence.pml`).
//!
//! A commit whose outcome is unknown is sent again, and its caller goes on. The first attempt may
//! still be on its way, and no condition of its own need stop it: it may have none, or may require
//! that a record be absent, as it is again once the write has been undone.
//!
//! Invariant (kept): a commit whose outcome was reported as unknown cannot take effect after a
//! commit that the same process has made in that group since.
//!
//! Each commit bears the *round* in which it began, and an unknown outcome ends that round. The
//! first batches of the next round store its number, and no batch runs if a greater number is stored.
//!
//! A member's copy of the number may be damaged either way, so nothing rests on that copy. No batch is
//! sent while one of an earlier round awaits its answer, nor after one of a later round. A batch whose
//! answer counts was therefore stopped by no sound member.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use bytes::Bytes;
use tokio::sync::{RwLock, RwLockReadGuard};

use super::wire::{Compare, Relation, RequestOp, ResponseOp, TxnRequest};

/// One process's rounds in one group.
pub(super) struct Fence {
    /// It is absent until the first round has ended.
    key: Bytes,
    round: AtomicU64,
    /// The latest round whose number is known to have been stored.
    stored: AtomicU64,
    /// The latest round of which a batch may have been sent.
    sending: RwLock<u64>,
}

#[tessera_runtime::boxed]
impl Fence {
    pub(super) fn of_run(run: u64) -> Self {
        let key = format!("fences/{run:016x}").into();
        let (round, stored, sending) = Default::default();
        Self { key, round, stored, sending }
    }

    pub(super) fn round(&self) -> u64 {
        self.round.load(SeqCst)
    }

    /// Call this before anyone is told that a commit of this round has an unknown outcome.
    pub(super) fn end(&self, round: u64) {
        self.round.fetch_max(round + 1, SeqCst);
    }

    /// Waits until a batch of this round may be sent, or returns `None` if it is too late for that.
    /// Hold the turn until the batch has been answered or given up.
    pub(super) async fn turn(&self, round: u64) -> Option<RwLockReadGuard<'_, u64>> {
        if *self.sending.read().await < round {
            let mut sending = self.sending.write().await;
            *sending = round.max(*sending);
        }
        Some(self.sending.read().await).filter(|sending| **sending == round)
    }

    /// An operation that runs `transactions`, unless a later round has reached the log.
    pub(super) fn around(&self, round: u64, mut transactions: Vec<RequestOp>) -> RequestOp {
        let number = Bytes::copy_from_slice(&round.to_be_bytes());
        if self.stored.load(SeqCst) < round {
            transactions.push(RequestOp::put(self.key.clone(), number.clone()));
        }
        // It is asked this way round because every comparison with an absent key's value fails.
        let is_over = Compare::value(self.key.clone(), Relation::Greater, number);
        RequestOp::txn(TxnRequest {
            compare: vec![is_over],
            success: Vec::new(),
            failure: transactions,
        })
    }

    /// Takes the result of [`Self::around`].
    pub(super) fn note(&self, round: u64, result: &ResponseOp) {
        if result.txn.as_ref().is_some_and(|is_over| !is_over.succeeded) {
            self.stored.fetch_max(round, SeqCst);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;

    use super::*;

    #[tokio::test]
    async fn no_batch_whose_answer_is_awaited_can_be_overtaken_by_a_later_round() {
        let fence = Fence::of_run(1);
        let awaited = fence.turn(0).await;
        assert!(awaited.is_some() && fence.turn(0).await.is_some());
        fence.end(0);
        let mut later = pin!(fence.turn(1));
        assert!(poll!(&mut later).is_pending());
        drop(awaited);
        assert!(later.await.is_some());
        assert!(fence.turn(0).await.is_none());
    }
}
