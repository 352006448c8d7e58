//! Sends a second GET when the first is slow, and takes whichever answers first.
//!
//! A slow GET is usually one that is stuck, behind a lost packet or a frozen process. But when the store is
//! overloaded all are slow, and sending them twice would make it worse. So the wait before a second GET
//! follows the cell's recent GETs, and second requests come out of a budget. Only one that is answered
//! promptly, and first, is paid back.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

use crate::{Error, Result};

/// The bounds of the wait for a GET of a few bytes.
const LEAST_PATIENCE: Duration = Duration::from_millis(50);
const MOST_PATIENCE: Duration = Duration::from_secs(1);
/// A GET of this size is given twice as long.
const DOUBLING_BYTES: f64 = (5 << 20) as f64;

/// Patience is twice the time within which this share of a cell's GETs end.
const USUAL_SHARE: f64 = 0.95;
/// How far one GET moves the estimates.
const STEP: f64 = 0.1;

/// The budget grows by this much with each GET, and with each second, up to [`MOST_SAVED`].
const EARNED_PER_GET: f64 = 0.03;
const EARNED_PER_SECOND: f64 = 1.0;
const MOST_SAVED: f64 = 64.0;
/// Of one cell's GETs, at once. A frozen cell works through all that it was sent when it wakes.
const MOST_REPEATED_BYTES: u32 = 32 << 20;

/// A cell that has missed more than this share of its recent GETs is passed over for a better one.
pub(crate) const TOLERATED_MISSES: f64 = 0.15;
/// That share fades, so that a cell which gets no reads is tried again.
const MISSES_HALVE_IN: Duration = Duration::from_secs(5);

/// How one cell has lately answered this node's GETs.
pub struct Pulse {
    /// For a GET of a few bytes.
    patience: Mutex<Duration>,
    /// A moving share, and when it was worked out.
    misses: Mutex<(f64, Instant)>,
    repeatable_bytes: Semaphore,
}

impl Default for Pulse {
    fn default() -> Self {
        Self {
            patience: Mutex::new(LEAST_PATIENCE),
            misses: Mutex::new((0.0, Instant::now())),
            repeatable_bytes: Semaphore::new(MOST_REPEATED_BYTES as usize),
        }
    }
}

impl Pulse {
    /// How long a GET of so many bytes is waited for before a second is sent.
    pub fn patience(&self, bytes: u64) -> Duration {
        self.patience.lock().mul_f64(relative_request_time(bytes))
    }

    /// `None` while too many bytes are being asked for twice.
    pub fn room_to_repeat(&self, bytes: u64) -> Option<SemaphorePermit<'_>> {
        self.repeatable_bytes.try_acquire_many(bytes.min(MOST_REPEATED_BYTES.into()) as u32).ok()
    }

    pub(crate) fn misses(&self) -> f64 {
        let (share, at) = *self.misses.lock();
        share * 0.5_f64.powf(at.elapsed().div_duration_f64(MISSES_HALVE_IN))
    }

    pub(crate) fn note_miss(&self) {
        self.move_misses_towards(1.0);
    }

    /// Takes in a GET that has succeeded.
    pub fn note_answer(&self, bytes: u64, took: Duration) {
        self.move_misses_towards(0.0);
        let mut patience = self.patience.lock();
        let is_usual = 2 * took <= patience.mul_f64(relative_request_time(bytes));
        let step = STEP * if is_usual { USUAL_SHARE - 1.0 } else { USUAL_SHARE };
        *patience = patience.mul_f64(1.0 + step).clamp(LEAST_PATIENCE, MOST_PATIENCE);
    }

    fn move_misses_towards(&self, end: f64) {
        let share = self.misses();
        *self.misses.lock() = (share + STEP * (end - share), Instant::now());
    }
}

/// How many times as long as one of a few bytes a request is expected to take.
pub fn relative_request_time(bytes: u64) -> f64 {
    1.0 + bytes as f64 / DOUBLING_BYTES
}

/// How many second requests this node may send, and when that was last worked out.
pub struct Budget(Mutex<(f64, Instant)>);

impl Default for Budget {
    fn default() -> Self {
        Self(Mutex::new((MOST_SAVED, Instant::now())))
    }
}

impl Budget {
    /// Returns `false`, and changes nothing, if that would leave a debt.
    fn add(&self, change: f64) -> bool {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let saved = state.0 + now.duration_since(state.1).as_secs_f64() * EARNED_PER_SECOND;
        let left = saved.min(MOST_SAVED) + change;
        if left >= 0.0 {
            *state = (left, now);
        }
        left >= 0.0
    }

    /// Runs `first`, and beside it `second` once `patience` has passed, the budget allows, and there
    /// is `room`, which `second` keeps for as long as it needs.
    ///
    /// An outage on one side leaves the answer to the other, if that has begun.
    pub async fn hedge<T, Room, F: Future<Output = Result<T>>>(
        &self,
        patience: Duration,
        first: impl Future<Output = Result<T>>,
        room: impl Fn() -> Option<Room>,
        second: impl FnOnce(Room) -> F,
    ) -> Result<T> {
        self.add(EARNED_PER_GET);
        let mut first = pin!(first);
        let allowed = async {
            loop {
                sleep(patience).await;
                if let Some(room) = room().filter(|_| self.add(-1.0)) {
                    return room;
                }
            }
        };
        let second = match select(&mut first, pin!(allowed)).await {
            Either::Left((answer, _)) => return answer,
            Either::Right((room, _)) => Box::pin(second(room)),
        };
        let began = Instant::now();
        match select(first, second).await {
            Either::Left((Err(Error::Unavailable { .. }), second)) => second.await,
            Either::Left((answer, _)) => answer,
            Either::Right((Err(_), first)) => first.await,
            Either::Right((answer, _)) => {
                if began.elapsed() <= patience {
                    self.add(1.0);
                }
                answer
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::{join_all, pending};

    use super::*;

    const ROOM: fn() -> Option<()> = || Some(());
    const PROMPT: Duration = Duration::from_millis(10);

    async fn answer_after(delay: Duration) -> Result<()> {
        sleep(delay).await;
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn second_requests_that_win_promptly_never_run_out() {
        let budget = Budget::default();
        for _ in 0..1000 {
            let began = Instant::now();
            budget.hedge(LEAST_PATIENCE, pending(), ROOM, |()| answer_after(PROMPT)).await.unwrap();
            assert_eq!(began.elapsed(), LEAST_PATIENCE + PROMPT);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_slow_for_all_gets_few_more_requests() {
        let (budget, sent) = (Budget::default(), Cell::new(0));
        // Every second request that is sent at once wins, but none is prompt.
        let second = || async {
            sent.set(sent.get() + 1);
            answer_after(Duration::from_millis(200)).await
        };
        let get = || {
            budget.hedge(LEAST_PATIENCE, answer_after(Duration::from_secs(1)), ROOM, |()| second())
        };
        for _ in 0..20 {
            join_all((0..500).map(|_| get())).await;
        }
        assert!((300..=400).contains(&sent.get()), "{} of 10,000 were repeated", sent.get());
    }

    #[tokio::test(start_paused = true)]
    async fn a_hung_request_is_repeated_even_after_the_budget_has_run_out() {
        let (budget, began) = (Budget::default(), Instant::now());
        budget.add(-MOST_SAVED);
        budget.hedge(LEAST_PATIENCE, pending(), ROOM, |()| answer_after(PROMPT)).await.unwrap();
        assert!(began.elapsed() < Duration::from_millis(1100));
    }

    #[tokio::test(start_paused = true)]
    async fn a_failure_of_the_second_request_is_not_the_answer() {
        let second = async { Err(Error::NotFound { name: "it".into() }) };
        let first = answer_after(Duration::from_secs(5));
        Budget::default().hedge(LEAST_PATIENCE, first, ROOM, |()| second).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_frozen_cell_is_asked_for_only_so_many_bytes_twice() {
        let (budget, pulse, sent) = (Budget::default(), Pulse::default(), &Cell::new(0));
        let second = |room| async move {
            let _room = room;
            sent.set(sent.get() + 1);
            pending().await
        };
        let room = || pulse.room_to_repeat(4 << 20);
        let get = |_| budget.hedge(LEAST_PATIENCE, answer_after(MOST_PATIENCE), room, second);
        for round in 1..=2 {
            join_all((0..30).map(get)).await;
            assert_eq!(sent.get(), 8 * round);
        }
    }

    #[test]
    fn patience_follows_the_slower_requests_up_and_down() {
        let pulse = Pulse::default();
        (0..2000).for_each(|n| pulse.note_answer(0, Duration::from_millis(n * 37 % 200)));
        assert!((300..500).contains(&pulse.patience(0).as_millis()), "{:?}", pulse.patience(0));
        (0..1000).for_each(|_| pulse.note_answer(0, PROMPT));
        assert_eq!(pulse.patience(0), LEAST_PATIENCE);
    }
}
