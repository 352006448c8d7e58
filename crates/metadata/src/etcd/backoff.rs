//! How long to wait before asking etcd again, so that a group which struggles gets less work.
//!
//! A retry pauses in proportion to the time already spent. A *hedge*, which asks one more member while
//! the first are still silent, waits for longer than reads usually take, and has a budget.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The least pause before a member that is behind is asked again.
pub(super) const POLL_PAUSE: Duration = Duration::from_millis(1);

/// The least pause after a member has refused a request.
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(15);

pub(super) const LONGEST_PAUSE: Duration = Duration::from_secs(1);

const LEAST_HEDGE_DELAY: Duration = Duration::from_millis(2);
const MOST_HEDGE_DELAY: Duration = Duration::from_millis(50);

/// Once the budget is spent, a hedge waits this long, and four times as long as reads take.
const HEDGE_DELAY_OVER_BUDGET: Duration = Duration::from_millis(100);

/// The budget allows a hedge for this many requests, after a burst of [`HEDGES_IN_A_BURST`].
const REQUESTS_PER_HEDGE: u32 = 5;
const HEDGES_IN_A_BURST: u32 = 20;

/// The pause before the next try of something that `began` then. It makes a call at most a quarter
/// longer, and a wait of 20 s takes about 50 tries.
pub(super) fn pause(began: Instant, least: Duration) -> Duration {
    (began.elapsed() / 4).min(LONGEST_PAUSE).max(least)
}

/// Decides when one group's requests are hedged.
#[derive(Default)]
pub(super) struct Hedging(Mutex<Recent>);

#[derive(Default)]
struct Recent {
    /// A moving average of the time that reads took.
    latency: Duration,
    /// How many requests it will take to pay for the hedges so far.
    debt: u32,
}

#[tessera_runtime::boxed]
impl Hedging {
    /// Notes a request to members' own copies that has been answered.
    pub(super) fn note(&self, took: Duration) {
        let mut recent = self.0.lock();
        recent.latency = (7 * recent.latency + took.min(LONGEST_PAUSE)) / 8;
        recent.debt = recent.debt.saturating_sub(1);
    }

    /// Returns when a request that is sent now should be hedged.
    pub(super) async fn wait(&self) {
        let latency = self.0.lock().latency;
        sleep(MOST_HEDGE_DELAY.min(LEAST_HEDGE_DELAY + 2 * latency)).await;
        if !self.try_spend() {
            sleep(HEDGE_DELAY_OVER_BUDGET + 4 * latency).await;
        }
    }

    fn try_spend(&self) -> bool {
        let debt = &mut self.0.lock().debt;
        let is_allowed = *debt + REQUESTS_PER_HEDGE <= REQUESTS_PER_HEDGE * HEDGES_IN_A_BURST;
        *debt += if is_allowed { REQUESTS_PER_HEDGE } else { 0 };
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_long_wait_takes_few_tries() {
        let (began, mut tries) = (Instant::now(), 0);
        while began.elapsed() < Duration::from_secs(20) {
            sleep(pause(began, POLL_PAUSE)).await;
            tries += 1;
        }
        assert!(tries <= 55, "{tries}");
    }

    #[tokio::test(start_paused = true)]
    async fn when_every_read_is_slow_only_a_fifth_are_hedged() {
        let (hedging, took, mut hedges) = (Hedging::default(), Duration::from_millis(300), 0);
        for _ in 0..1000 {
            hedges += u32::from(timeout(took, hedging.wait()).await.is_ok());
            hedging.note(took);
        }
        assert!((200..=225).contains(&hedges), "{hedges}");
    }
}
