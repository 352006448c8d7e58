//! How many bytes some work has sent to the metadata store.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

tokio::task_local! {
    static CURRENT: Meter;
}

/// A transaction counts from before it is sent, whatever becomes of it. Clones share the sum.
#[derive(Clone, Debug, Default)]
pub struct Meter(Arc<AtomicU64>);

impl Meter {
    /// Adds the transactions that `work` sends in its own task.
    pub fn watch<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), work)
    }

    /// The sum.
    pub fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// Takes away some of the sum, which has been accounted for elsewhere.
    pub fn subtract(&self, bytes: u64) {
        self.0.fetch_sub(bytes, Relaxed);
    }

    pub(crate) fn add_to_current(bytes: usize) {
        CURRENT.try_with(|meter| meter.0.fetch_add(bytes as u64, Relaxed)).ok();
    }
}
