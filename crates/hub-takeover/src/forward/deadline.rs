//! Decides when a forwarded commit stops retrying on a contended branch. It stops late, since its sender
//! asked for no condition, and would not try again.

use std::time::Duration;

use crate::Error::Contended;
use tessera_runtime::phase::{Phase, timed};
use tokio::time::{Instant, timeout};

use tessera_hub::Result;

const LONGEST_QUEUEING: Duration = Duration::from_secs(300);
/// A commit gives up once it has raced for this long, and has lost so many times.
const LONGEST_RACING: Duration = Duration::from_secs(120);
const FEWEST_LOSSES: u32 = 5;

/// How long a commit has waited, and how many races it has lost. Each of its errors means that the commit has
/// not been made, and may be tried again.
pub(super) struct Patience {
    began: Instant,
    queued: Duration,
    losses: u32,
}

impl Patience {
    pub(super) fn new() -> Self {
        Self { began: Instant::now(), queued: Duration::ZERO, losses: 0 }
    }

    /// Waits for a turn. That time does not count as racing.
    pub(super) async fn wait_for<T>(&mut self, turn: impl Future<Output = T>) -> Result<T> {
        let began = Instant::now();
        let turn =
            timed(Phase::OtherRequest, timeout(LONGEST_QUEUEING.saturating_sub(self.queued), turn))
                .await;
        self.queued += began.elapsed();
        turn.map_err(|_| Contended.into())
    }

    pub(super) fn bear_loss(&mut self) -> Result<()> {
        self.losses += 1;
        if self.losses >= FEWEST_LOSSES && self.began.elapsed() >= self.queued + LONGEST_RACING {
            return Err(Contended.into());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_long_wait_for_a_turn_leaves_a_commit_all_its_time_to_race() {
        let mut patience = Patience::new();
        patience.wait_for(sleep(LONGEST_QUEUEING / 2)).await.unwrap();
        assert!((0..2 * FEWEST_LOSSES).all(|_| patience.bear_loss().is_ok()));
        sleep(LONGEST_RACING).await;
        assert!(patience.bear_loss().is_err());
        assert!(patience.wait_for(sleep(LONGEST_QUEUEING * 3 / 4)).await.is_err());
    }
}
