//! How fast each worker must scrub for every byte to be read within the interval.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A small store is read at this rate, and then left in peace.
const LEAST_BYTES_PER_SECOND: u64 = 20_000_000;

/// A round is planned for half of its interval, which leaves time for roots, restarts and outages.
const MARGIN: f64 = 2.0;

/// The stored bytes and the number of workers, which decide the scrub's rate, as this node last knew them.
#[derive(Default)]
pub(crate) struct ScrubLoad {
    pub(crate) stored_bytes: AtomicU64,
    pub(crate) workers: AtomicU64,
}

impl ScrubLoad {
    pub(crate) fn bytes_per_second(&self, interval: Duration) -> u64 {
        let share = self.stored_bytes.load(Relaxed) / self.workers.load(Relaxed).max(1);
        LEAST_BYTES_PER_SECOND.max((MARGIN * share as f64 / interval.as_secs_f64()) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_share_a_large_store_and_a_small_one_is_read_at_the_least_rate() {
        let rate = |stored_bytes: u64, workers: u64| {
            let load = ScrubLoad { stored_bytes: stored_bytes.into(), workers: workers.into() };
            load.bytes_per_second(Duration::from_secs(30 * 24 * 3600)) / 1_000_000
        };
        assert_eq!(rate(4_300_000_000_000_000, 10), 331);
        assert_eq!(rate(4_300_000_000_000_000, 100), 33);
        assert_eq!(rate(1_000_000_000_000, 0), 20);
    }
}
