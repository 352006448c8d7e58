//! Makes a listing give repositories their records slowly at first.
//!
//! Each record takes a few commits, and a user's read waits behind the commits that the metadata
//! store has in hand. A page of a thousand at once made pulls late just after `migrate start`,
//! although the workers could begin with only a few of them.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::QUEUED_AT_ONCE;

const STEP: Duration = Duration::from_millis(250);
const FIRST_COUNT: usize = 16;
/// Each step has this part more than the one before, so 400,000 repositories wait under a minute in all.
const GROWTH_DIVISOR: usize = 16;
/// A step's repositories are dealt with in about this many turns, to spread them over its time.
const TURNS_PER_STEP: usize = 8;

pub(super) struct Ramp {
    /// How many repositories the present step may have, and how many of those are left.
    count: usize,
    left: usize,
    ends_at: Instant,
    most_at_once: usize,
}

#[tessera_runtime::boxed]
impl Ramp {
    /// For a cluster with so many boards, which has that much more use for records and room for commits.
    pub(super) fn new(boards: u16) -> Self {
        let (count, most_at_once) =
            (FIRST_COUNT * usize::from(boards), QUEUED_AT_ONCE * usize::from(boards));
        Self { count, left: count, ends_at: Instant::now() + STEP, most_at_once }
    }

    /// Waits until some of `wanted` repositories may go, and returns how many.
    pub(super) async fn admit(&mut self, wanted: usize) -> usize {
        if self.left == 0 {
            sleep_until(self.ends_at).await;
            self.count = self.count.saturating_add(self.count / GROWTH_DIVISOR);
            (self.left, self.ends_at) = (self.count, Instant::now() + STEP);
        }
        let admitted = wanted.min(self.left);
        self.left -= admitted;
        admitted
    }

    /// How many of them may be dealt with side by side.
    pub(super) fn at_once(&self) -> usize {
        (self.count / TURNS_PER_STEP).min(self.most_at_once)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_begins_slowly_and_does_not_hold_up_a_large_estate() {
        let (mut ramp, began, mut admitted) = (Ramp::new(1), Instant::now(), 0);
        while admitted < 400_000 {
            admitted += ramp.admit(1000).await;
            assert!(admitted < 100 || began.elapsed() >= Duration::from_secs(1));
        }
        assert!(began.elapsed() < Duration::from_secs(60), "{:?}", began.elapsed());
    }
}
