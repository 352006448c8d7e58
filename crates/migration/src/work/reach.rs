//! Keeps a worker that cannot reach the legacy hub from holding jobs that others could do.
//!
//! One failure does not show whether the repository, the hub or this node is at fault. So the worker
//! stands back at once (see `room.rs`), until the hub has answered it anything at all.

use std::sync::atomic::{AtomicBool, Ordering};

use tessera_runtime::ErrorKind;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::{Error, Migration};

#[derive(Default)]
pub(crate) struct Reach {
    is_doubted: AtomicBool,
    doubts: Notify,
}

impl Reach {
    pub(super) fn is_doubted(&self) -> bool {
        self.is_doubted.load(Ordering::Relaxed)
    }

    pub(super) fn doubt(&self) {
        if !self.is_doubted.swap(true, Ordering::Relaxed) {
            self.doubts.notify_one();
        }
    }
}

impl Error {
    /// Whether the legacy hub gave no usable answer.
    pub(crate) fn is_unanswered(&self) -> bool {
        matches!(self, Self::Legacy(error) if error.kind() == ErrorKind::Retry)
    }
}

impl Migration {
    pub(super) async fn settle_doubts(&self) -> ! {
        loop {
            self.reach.doubts.notified().await;
            while !self.reaches_hub().await {
                tracing::warn!("this worker leaves jobs to others until it reaches the legacy hub");
                sleep(self.poll_interval()).await;
            }
            self.reach.is_doubted.store(false, Ordering::Relaxed);
            self.news.notify_one();
        }
    }

    /// Two routes are tried, since one that is broken must not stop every worker.
    pub(crate) async fn reaches_hub(&self) -> bool {
        matches!(self.legacy.operator().await, Ok(Some(_))) || self.first_names().await.is_ok()
    }
}
