//! Leaves users their share of a hub that limits each token's requests.
//!
//! No hub need state that limit, so it is learnt from its first refusal. From then on, this node's requests that can
//! wait take half of what the hub had served. No promise depends on any of this.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tessera_chunking::Sha256;
use tokio::time::{Instant, sleep_until};

const TOKENS: usize = 16_384;
/// Requests are counted over this long, as most hubs count them.
const PERIOD: Duration = Duration::from_secs(60);
/// A hub that names no longer pause is only busy.
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);
/// The user's own requests may have spent nearly all of it, on other nodes.
const LONGEST_SPACING: Duration = Duration::from_secs(5);
const REMEMBERED_FOR: Duration = Duration::from_secs(3600);

tokio::task_local! {
    static IS_HEEDED: bool;
}

/// Runs `work`, which has something better to do than to repeat a request if that `applies`. A 429 for anybody but the
/// operator then ends its call at once, with [`Error::rate_limit`](crate::Error::rate_limit).
pub fn heeding_limits<F: Future>(applies: bool, work: F) -> impl Future<Output = F::Output> {
    IS_HEEDED.scope(applies, work)
}

pub(crate) fn is_heeded() -> bool {
    IS_HEEDED.try_get().unwrap_or(false)
}

struct Allowance {
    counted_since: Instant,
    served: u32,
    refused_at: Instant,
    closed_until: Instant,
    spacing: Duration,
    next_turn: Instant,
}

/// What this node has learnt of each token's limit.
pub(crate) struct Allowances(Cache<Sha256, Arc<Mutex<Allowance>>>);

impl Default for Allowances {
    fn default() -> Self {
        Self(Cache::new(TOKENS))
    }
}

impl Allowances {
    fn of(&self, token: &str) -> Arc<Mutex<Allowance>> {
        let new = || {
            let now = Instant::now();
            Ok::<_, Infallible>(Arc::new(Mutex::new(Allowance {
                counted_since: now,
                served: 0,
                refused_at: now,
                closed_until: now,
                spacing: Duration::ZERO,
                next_turn: now,
            })))
        };
        let Ok(found) = self.0.get_or_insert_with(&Sha256::of(token.as_bytes()), new);
        found
    }

    pub(crate) fn note_served(&self, token: &str) {
        let allowance = self.of(token);
        let mut allowance = allowance.lock();
        if allowance.counted_since.elapsed() >= PERIOD {
            (allowance.counted_since, allowance.served) = (Instant::now(), 0);
        }
        allowance.served += 1;
    }

    /// Notes a 429, with its `Retry-After`.
    pub(crate) fn note_refused(&self, token: &str, pause: Option<Duration>) {
        let (allowance, now) = (self.of(token), Instant::now());
        let mut allowance = allowance.lock();
        let pause = pause.unwrap_or_default().clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        if pause > SHORTEST_PAUSE && allowance.closed_until <= now {
            let half_as_fast = 2 * (pause + allowance.counted_since.elapsed().min(PERIOD));
            let spacing = (half_as_fast / allowance.served.max(1)).min(LONGEST_SPACING);
            allowance.spacing = allowance.spacing.max(spacing);
        }
        allowance.refused_at = now;
        allowance.closed_until = allowance.closed_until.max(now + pause);
    }

    /// Waits until the token's user can spare a request.
    pub(crate) async fn turn(&self, token: &str) {
        let allowance = self.of(token);
        loop {
            let due = {
                let (mut allowance, now) = (allowance.lock(), Instant::now());
                if allowance.refused_at.elapsed() >= REMEMBERED_FOR {
                    allowance.spacing = Duration::ZERO;
                }
                let due = allowance.next_turn.max(allowance.closed_until);
                if due <= now {
                    allowance.next_turn = now + allowance.spacing;
                    return;
                }
                due
            };
            sleep_until(due).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn after_a_refusal_what_can_wait_takes_half_of_that_tokens_limit() {
        let (allowances, began) = (Allowances::default(), Instant::now());
        for _ in 0..100 {
            allowances.turn("bob").await;
            allowances.note_served("bob");
        }
        allowances.note_refused("bob", Some(PERIOD));
        allowances.turn("ada").await;
        assert_eq!(began.elapsed(), Duration::ZERO);
        allowances.turn("bob").await;
        assert_eq!(began.elapsed(), PERIOD);
        futures::future::join_all((0..50).map(|_| allowances.turn("bob"))).await;
        assert_eq!(began.elapsed().as_secs(), 2 * PERIOD.as_secs());
    }
}
