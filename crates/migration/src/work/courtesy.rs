//! Makes a node's copies give way to its users.
//!
//! Users and copies compete for this node's cores and for the link to the legacy hub. Both show
//! their strain as delay: timers fire late, and forwarded requests take longer than they did. While
//! users are about and either is so, fewer copies may run. A quarter always may, since only the end
//! of the migration takes users off that link for good.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_millis(100);
/// How long after their last request users are taken to be about.
const PRESENCE: Duration = Duration::from_secs(2);
/// A timer that fires this late waited for a core.
const LATE: Duration = Duration::from_millis(5);
/// A forwarded request that takes this much more than twice the best waited in a queue.
const QUEUED: Duration = Duration::from_millis(20);

pub(crate) struct Courtesy {
    copies: usize,
    turns: Semaphore,
    users: Mutex<Users>,
}

#[derive(Default)]
struct Users {
    last_seen: Option<Instant>,
    best_round_trip: Option<Duration>,
    /// Forwarded requests since the last tick that were slow, less those that were not.
    complaints: i64,
}

impl Courtesy {
    pub(crate) fn new(copies: usize) -> Self {
        Self { copies, turns: Semaphore::new(copies), users: Mutex::default() }
    }

    pub(crate) fn note_user(&self) {
        self.users.lock().last_seen = Some(Instant::now());
    }

    pub(crate) fn note_round_trip(&self, took: Duration) {
        let mut users = self.users.lock();
        // The best creeps up, so that one lucky request is forgotten.
        let best = users.best_round_trip.map_or(took, |best| took.min(best + best / 256));
        users.best_round_trip = Some(best);
        users.complaints += if took > best * 2 + QUEUED { 1 } else { -1 };
    }

    /// The right to fetch one piece of a file.
    pub(crate) async fn turn(&self) -> SemaphorePermit<'_> {
        self.turns.acquire().await.expect("the semaphore is never closed")
    }

    /// Halves the copies that may run while users suffer, and gives them back one by one.
    pub(crate) async fn govern(&self) -> ! {
        let mut withheld = Vec::new();
        loop {
            let began = Instant::now();
            sleep(TICK).await;
            if self.users_suffer(began.elapsed() > TICK + LATE) {
                let running = self.copies - withheld.len();
                for _ in (running / 2).max(self.copies.div_ceil(4))..running {
                    withheld.push(self.turn().await);
                }
            } else {
                withheld.pop();
            }
        }
    }

    fn users_suffer(&self, timer_was_late: bool) -> bool {
        let mut users = self.users.lock();
        let link_is_slow = std::mem::take(&mut users.complaints) > 0;
        users.last_seen.is_some_and(|seen| seen.elapsed() < PRESENCE)
            && (timer_was_late || link_is_slow)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn copies_give_way_while_forwarded_requests_are_slow() {
        let courtesy = Courtesy::new(16);
        let copies_after = async |round_trip_ms| {
            for _ in 0..40 {
                courtesy.note_user();
                courtesy.note_round_trip(Duration::from_millis(round_trip_ms));
                sleep(TICK / 2).await;
            }
            courtesy.turns.available_permits()
        };
        let watch =
            async { [copies_after(10).await, copies_after(90).await, copies_after(10).await] };
        tokio::select! {
            _ = courtesy.govern() => {}
            copies = watch => assert_eq!(copies, [16, 4, 16]),
        }
    }
}
