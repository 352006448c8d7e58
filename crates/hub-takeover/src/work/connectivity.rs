//! Keeps a worker that cannot reach the legacy hub from holding jobs that others could do.
//!
//! One failure does not show whether the repository, the hub or this node is at fault. So the worker at once
//! restricts the jobs that it takes (`slots.rs`), until the hub has answered it anything at all. On a link
//! that has gone silent, the first failure takes a minute, and requests that wait their turn take longer. So
//! the link is also tried while a job of `verify` is slow.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tessera_legacy::Error as LegacyError;
use tessera_legacy::pacing::unpaced;
use tessera_runtime::ErrorKind;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::{Error, Migration};

/// A job is slow after this long, and each route then gets as long to answer.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Reach {
    is_doubted: AtomicBool,
    doubts: Notify,
    slow_jobs: Notify,
    silences: Notify,
}

#[tessera_runtime::boxed]
impl Reach {
    pub(super) fn is_doubted(&self) -> bool {
        self.is_doubted.load(Ordering::Relaxed)
    }

    pub(super) fn doubt(&self) {
        if !self.is_doubted.swap(true, Ordering::Relaxed) {
            self.doubts.notify_one();
        }
    }

    /// Runs beside a job, and returns if the link is found to be silent meanwhile.
    pub(super) async fn found_silent(&self) -> Error {
        let ask = async {
            loop {
                sleep(PATIENCE).await;
                self.slow_jobs.notify_one();
            }
        };
        tokio::select! {
            biased;
            () = self.silences.notified() => {
                LegacyError::NotSent { reason: "it answers this worker nothing".into() }.into()
            }
            never = ask => never,
        }
    }
}

impl Error {
    /// Whether the legacy hub gave no usable answer.
    pub(crate) fn is_unanswered(&self) -> bool {
        matches!(self, Self::Legacy(error) if error.kind() == ErrorKind::Retry)
    }
}

#[tessera_runtime::boxed]
impl Migration {
    pub(super) async fn settle_doubts(&self) -> ! {
        loop {
            self.reach.doubts.notified().await;
            while !self.lookups.reaches_hub().await {
                tracing::warn!("this worker leaves jobs to others until it reaches the legacy hub");
                sleep(self.queue.poll_interval()).await;
            }
            self.reach.is_doubted.store(false, Ordering::Relaxed);
            self.news.notify_one();
        }
    }

    /// Tries the link on behalf of all slow jobs.
    pub(super) async fn watch_link(&self) -> ! {
        loop {
            self.reach.slow_jobs.notified().await;
            if self.availability.is_silent(PATIENCE).await
                && !matches!(
                    timeout(PATIENCE, unpaced(self.lookups.first_names())).await,
                    Ok(Ok(_))
                )
            {
                self.reach.silences.notify_waiters();
            }
            sleep(PATIENCE).await;
        }
    }
}
