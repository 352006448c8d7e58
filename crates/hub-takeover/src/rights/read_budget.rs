//! Spaces out a node's background examinations of tokens by the repositories' records that they read.
//!
//! An examination reads all of an owner's if that has no swept list or no landmark yet, as during an upgrade. Unchecked, that
//! is new tokens times repositories, which in a large store is many times all other reads. The budget only puts that work off: a token
//! that waits is stored already, and the legacy hub judges each of its requests (`first_uses.rs`).

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep_until};

use crate::work::queue::Queue;

/// A node's budget is this, divided by the number of workers. That number stands for the cluster's size.
const RECORDS_PER_SECOND: f64 = 10_000.0;
const OVERDRAFT: Duration = Duration::from_secs(1);
/// `verify` examines every token on one node, whose new tokens must not then wait for hours.
const MOST_DEBT: Duration = Duration::from_secs(60);

pub(crate) struct ReadBudget {
    queue: Arc<Queue>,
    spent_until: Mutex<Instant>,
    line: tokio::sync::Mutex<()>,
}

#[tessera_runtime::boxed]
impl ReadBudget {
    pub(crate) fn new(queue: Arc<Queue>) -> Self {
        Self { queue, spent_until: Instant::now().into(), line: Default::default() }
    }

    /// Notes that so many records have been read for a token, whether or not someone waited for that.
    pub(crate) fn spend(&self, records: usize) {
        let seconds = records as f64 * f64::from(self.queue.worker_count()) / RECORDS_PER_SECOND;
        let (mut spent_until, now) = (self.spent_until.lock(), Instant::now());
        let debt = spent_until.saturating_duration_since(now) + Duration::from_secs_f64(seconds);
        *spent_until = now + debt.min(MOST_DEBT);
    }

    /// If much has been spent, waits that out. Examinations then go one at a time, each holding the result, since
    /// it is not known beforehand what one will read.
    pub(crate) async fn until_paid(&self) -> Option<MutexGuard<'_, ()>> {
        if *self.spent_until.lock() <= Instant::now() + OVERDRAFT {
            return None;
        }
        let alone = self.line.lock().await;
        let spent_until = *self.spent_until.lock();
        sleep_until(spent_until).await;
        Some(alone)
    }
}
