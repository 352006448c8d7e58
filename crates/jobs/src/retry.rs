//! When a job that has failed is tried again.

use std::time::Duration;

/// The `first` delay, doubled so many times, but at most the `longest`.
pub fn backoff(first: Duration, doublings: u32, longest: Duration) -> Duration {
    first.saturating_mul(2u32.saturating_pow(doublings)).min(longest)
}
