//! Notices that the legacy hub has become slow for users, and makes every worker ask less of it.
//!
//! The signal is the time that users' forwarded reads take. Those are all about equally cheap, so a
//! longer time means a queue. A worker's own requests would be a poor signal, since one repository's
//! history may take the hub a hundred times as long as another's.
//!
//! A hub that is always or often slow although workers ask the least of it is slow for another reason.
//! Its time is then tolerated for a while, up to a limit that the operator sets.
//!
//! Workers may have no users of their own, so gateways tell them through one record. No promise
//! depends on any of this.

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record};
use tessera_migration::HOME;
use tessera_runtime::{Timestamp, random};
use tokio::time::{Instant, sleep};

use crate::{Migration, Result};

/// How many round trips one median is taken of.
const MEDIAN_OF: usize = 9;
/// The hub is slow if the median is this much more than twice what is usual.
const TOLERANCE: Duration = Duration::from_millis(15);
/// What is usual doubles in this time unless the hub is seen to be faster. So a hub that has become
/// slower for good is not taken to be overloaded for ever.
const DOUBLING_TIME: Duration = Duration::from_secs(600);
/// So many reports in a row halve the largest window to the smallest, and let a queue drain.
const REPORTS_TO_CLOSE_A_WINDOW: u32 = 20;
/// A queue of the workers' making has drained once they have been starved for so many rounds.
const ROUNDS_TO_DRAIN: u32 = 15;
/// A window grows again after so many rounds without a report.
const QUIET_ROUNDS: u32 = 2;
/// For how long a time is tolerated. Workers then stand back again, in case that helps by now.
const TOLERATED_ROUNDS: u32 = 600;
/// A worker that has just begun ignores a report of this age.
const OLD_REPORT: Duration = Duration::from_secs(5);

/// When a gateway last found the hub slow. Workers look whether it has changed.
#[derive(Serialize, Deserialize)]
struct Slowdown(Timestamp);

impl Record for Slowdown {
    const TABLE: &'static str = tessera_metadata::table!("migration-slowdown", First);
    const REPEATABLE: bool = true;
}

/// The times of the reads that this node has forwarded.
#[derive(Default)]
pub(crate) struct RoundTrips(Mutex<Times>);

#[derive(Default)]
struct Times {
    recent: Vec<Duration>,
    /// The fastest single read would be too low a mark for a hub whose times vary.
    lowest_median: Option<(Duration, Instant)>,
    reported_at: Option<Instant>,
    /// Since users' reads were last quick enough for windows to grow.
    reports: u32,
    /// It rises in each round in which this node's window is starved, and falls in any other.
    starved_rounds: u32,
    /// A median that workers could not improve by asking less, and until when it counts as usual.
    tolerated: Option<(Duration, Instant)>,
}

impl RoundTrips {
    fn count_round(&self, is_starved: bool) {
        let rounds = &mut self.0.lock().starved_rounds;
        *rounds =
            rounds.saturating_add_signed(if is_starved { 1 } else { -1 }).min(ROUNDS_TO_DRAIN);
    }

    /// Adds one, and says whether that shows the hub to be slow. It says so once in a `round` at most.
    fn add(&self, took: Duration, round: Duration, longest_tolerated: Duration) -> bool {
        let (mut times, now) = (self.0.lock(), Instant::now());
        times.recent.push(took);
        if times.recent.len() < MEDIAN_OF {
            return false;
        }
        let median = *times.recent.select_nth_unstable(MEDIAN_OF / 2).1;
        times.recent.clear();
        let usual = times.lowest_median.map_or(median, |(lowest, at)| {
            let doublings = (now - at).as_secs_f64() / DOUBLING_TIME.as_secs_f64();
            lowest.mul_f64(doublings.min(16.0).exp2())
        });
        if median <= usual {
            times.lowest_median = Some((median, now));
        }
        let tolerated = times.tolerated.filter(|(_, until)| now < *until);
        let usual = tolerated.map_or(usual, |(tolerated, _)| tolerated.max(usual));
        let quiet_for = times.reported_at.map_or(Duration::MAX, |at| now - at);
        if median <= 2 * usual + TOLERANCE {
            if quiet_for > QUIET_ROUNDS * round {
                times.reports = 0;
            }
            return false;
        }
        if quiet_for < round {
            return false;
        }
        times.reported_at = Some(now);
        times.reports += 1;
        if times.reports == REPORTS_TO_CLOSE_A_WINDOW || times.starved_rounds == ROUNDS_TO_DRAIN {
            (times.reports, times.starved_rounds) = (0, 0);
            times.tolerated = Some((median.min(longest_tolerated), now + TOLERATED_ROUNDS * round));
        }
        true
    }
}

#[tessera_runtime::boxed]
impl Migration {
    /// Tells the migration how long a user waited for one cheap read of the legacy hub.
    pub fn note_round_trip(&self, took: Duration) {
        if !self.round_trips.add(took, self.window.round(), self.settings.tolerated_latency) {
            return;
        }
        self.window.shrink();
        // In a large cluster only a sample of gateways write. So the record is written a few times
        // in a round at most, and one gateway with trouble of its own does not slow every worker.
        if random::<f64>() * self.queue.worker_count() as f64 <= 4.0 {
            let migration = self.clone();
            tokio::spawn(async move { migration.report_slowdown().await.ok() });
        }
    }

    async fn report_slowdown(&self) -> Result<()> {
        if self.orders.recent().await?.started.is_some() {
            self.metadata.put(&Key::new(HOME), &Slowdown(Timestamp::now())).await?;
        }
        Ok(())
    }

    /// Shrinks this worker's window whenever a gateway reports that the hub is slow.
    pub(super) async fn follow_slowdowns(&self) -> ! {
        let (mut turns_given, mut last_seen) = (0, None);
        loop {
            sleep(self.window.round()).await;
            self.round_trips.count_round(self.window.is_starved());
            let is_idle =
                std::mem::replace(&mut turns_given, self.window.turns_given()) == turns_given;
            if !is_idle
                && let Ok(Some(seen)) =
                    self.metadata.glance().get(&Key::<Slowdown>::new(HOME)).await
                && match last_seen.replace(seen.version) {
                    Some(last) => last != seen.version,
                    None => seen.value.0.age() < OLD_REPORT,
                }
            {
                self.window.shrink();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often 900 round trips, which take `milliseconds(n)`, show the hub to be slow.
    fn complaints(trips: &RoundTrips, milliseconds: impl Fn(u64) -> u64) -> usize {
        let times = (0..900).map(|n| Duration::from_millis(milliseconds(n)));
        times.filter(|took| trips.add(*took, Duration::ZERO, Duration::ZERO)).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_is_noticed_but_neither_jitter_nor_a_hub_that_stays_slower() {
        let trips = RoundTrips::default();
        assert_eq!(complaints(&trips, |n| if n % 10 == 0 { 900 } else { 50 + n * 37 % 100 }), 0);
        assert_eq!(complaints(&trips, |_| 400), 100);
        sleep(2 * DOUBLING_TIME).await;
        assert_eq!(complaints(&trips, |_| 400), 0);
    }

    /// How many of so many rounds bring a report, if users' reads take `milliseconds`.
    async fn reports(trips: &RoundTrips, rounds: u32, milliseconds: u64) -> u32 {
        let [took, round, limit] = [milliseconds, 200, 250].map(Duration::from_millis);
        let mut reports = 0;
        for _ in 0..rounds {
            reports += (0..MEDIAN_OF).filter(|_| trips.add(took, round, limit)).count() as u32;
            sleep(round).await;
        }
        reports
    }

    #[tokio::test(start_paused = true)]
    async fn a_time_that_asking_less_does_not_improve_is_tolerated_for_a_while_and_up_to_the_limit()
    {
        let trips = RoundTrips::default();
        assert_eq!(reports(&trips, 10, 2).await, 0);
        assert_eq!(reports(&trips, TOLERATED_ROUNDS, 100).await, REPORTS_TO_CLOSE_A_WINDOW);
        assert_eq!(reports(&trips, 100, 100).await, REPORTS_TO_CLOSE_A_WINDOW);
        assert_eq!(reports(&trips, 100, 600).await, 100);
    }

    /// One report in four rounds keeps a window shut, although no two come in a row.
    #[tokio::test(start_paused = true)]
    async fn a_time_that_keeps_coming_back_is_tolerated_only_once_workers_are_starved() {
        let trips = RoundTrips::default();
        let reports_in_200_rounds = async |starved: [bool; 4]| {
            let mut count = 0;
            for (milliseconds, is_starved) in
                [20, 20, 20, 80].into_iter().zip(starved).cycle().take(200)
            {
                trips.count_round(is_starved);
                count += reports(&trips, 1, milliseconds).await;
            }
            count
        };
        assert_eq!(reports_in_200_rounds([true, true, false, false]).await, 50);
        assert_eq!(reports_in_200_rounds([true; 4]).await, ROUNDS_TO_DRAIN.div_ceil(4));
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_that_drains_whenever_workers_ask_less_is_never_tolerated() {
        let trips = RoundTrips::default();
        for _ in 0..50 {
            assert_eq!(reports(&trips, 4, 2).await, 0);
            assert_eq!(reports(&trips, 2, 100).await, 2);
        }
    }
}
