//! Remembers whether the legacy hub understands a branch's full name, such as `refs/heads/main`.
//!
//! Where it does, only the full name is sure to mean the branch and not a tag. Where it does not,
//! asking for it wastes a request.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

/// A hub is taken not to understand full names once it has refused this many and accepted none.
const REFUSALS_BELIEVED: u64 = 8;
/// Even then, one request in this many tries again, in case those refusals were false.
const RETRY_INTERVAL: u64 = 16;

#[derive(Default)]
pub(super) struct FullNames {
    was_accepted: AtomicBool,
    refusals: AtomicU64,
    skipped: AtomicU64,
}

impl FullNames {
    pub(super) fn are_worth_trying(&self) -> bool {
        self.was_accepted.load(Ordering::Relaxed)
            || self.refusals.load(Ordering::Relaxed) < REFUSALS_BELIEVED
            || (self.skipped.fetch_add(1, Ordering::Relaxed) + 1).is_multiple_of(RETRY_INTERVAL)
    }

    pub(super) fn note_accepted(&self) {
        self.was_accepted.store(true, Ordering::Relaxed);
    }

    /// The hub has refused a full name, and has accepted the bare one.
    pub(super) fn note_refused(&self) {
        self.refusals.fetch_add(1, Ordering::Relaxed);
    }
}
