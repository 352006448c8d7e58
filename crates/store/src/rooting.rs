//! The state that a large commit shares with its request, so that it is not cancelled halfway.
//!
//! Once such a commit has given some of its inline files their roots, to stop would leave those behind.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// Whether a commit has begun to make roots ahead of its own transaction, and whether its request has gone.
/// Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Rooting {
    has_begun: Arc<AtomicBool>,
    is_unattended: Arc<AtomicBool>,
}

impl Rooting {
    /// Whether any file may have been given its root.
    pub fn has_begun(&self) -> bool {
        self.has_begun.load(Ordering::Relaxed)
    }

    /// Sets [`Self::has_begun`], and returns what it was.
    pub fn replace_begun(&self, has_begun: bool) -> bool {
        self.has_begun.swap(has_begun, Ordering::Relaxed)
    }

    /// Whether the commit's client has gone.
    pub fn is_unattended(&self) -> bool {
        self.is_unattended.load(Ordering::Relaxed)
    }

    /// Notes that it has.
    pub fn leave_unattended(&self) {
        self.is_unattended.store(true, Ordering::Relaxed);
    }
}
