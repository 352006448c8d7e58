//! The queue in front of an engine whose speed is unknown, such as a disk or the link to a bucket.
//!
//! Calls that share an engine all end late together. Given too many bytes at once, each would miss its
//! deadline and be sent again. So a lane lets in only as many as the engine has lately moved in a
//! *target* time, and a call's deadline starts when it enters. The rest wait for as long as the lane moves.
//!
//! An engine may instead limit each call alone, and what it has moved then says little of what it could. So
//! while company costs the calls no time, the lane tries more. Such trials take a round of calls each, so a lane
//! may also begin *open*, with no window. If that proves too much, it sends its callers back to the queue, once.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::{Gate, Turn};

const LEAST_WINDOW_BYTES: u64 = 2 << 20;
/// The window grows to at most this many times what has been seen to pass, since a few bytes may only
/// have gone into a cache.
const GROWTH: f64 = 4.0;
/// A trial lets in this many times what has been seen to pass, so that two fit where one did.
const TRIAL_GROWTH: f64 = 2.5;
/// Company has cost a call no time if it took at most this many times as long as one that was alone.
const AS_IF_ALONE: f64 = 1.25;
/// What is under way may take this many times as long as expected.
const TOLERANCE: f64 = 3.0;
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// How much a [`Lane`] lets in.
#[derive(Clone, Debug)]
pub struct LaneSettings {
    /// The most calls at once.
    pub calls: usize,
    /// How long a call should take once it has entered.
    pub target: Duration,
    /// How long the calls of a trial may take, if they turn out to share the engine. `target` means no trials.
    pub longest_trial: Duration,
    /// How many bytes enter at once while nothing is known of the engine.
    pub first_window_bytes: u64,
    /// With this it begins open, and stays so until a call has had its turn for so long. Its callers must
    /// then use [`Lane::until_sent_back`].
    pub longest_open_turn: Option<Duration>,
    /// After how long without an answer it has stalled, at the least and at the most.
    pub patience: RangeInclusive<Duration>,
}

/// One such queue. Its callers must run [`apart`](crate::apart), or be tasks of their own.
pub struct Lane {
    settings: LaneSettings,
    window: Gate,
    slots: Semaphore,
    sent_back: CancellationToken,
    state: Mutex<State>,
}

struct State {
    window_bytes: u64,
    /// While it is, the window is learned but holds nobody back.
    is_open: bool,
    /// Those that wait, and those that have entered.
    callers: usize,
    arrivals: u64,
    /// The calls with bytes that have entered, by their numbers.
    transfers: BTreeMap<u64, Transfer>,
    /// When the engine last answered, or else got work after it had had none.
    moved_at: Instant,
    /// How long the latest transfer took that had next to no company.
    time_alone: Duration,
}

struct Transfer {
    bytes: u64,
    began: Instant,
    /// What the engine has moved since then, for calls that have ended.
    moved_bytes: f64,
}

/// A call that has entered its lane. If it is dropped, it says nothing of the engine.
#[must_use]
pub struct Passage<'a> {
    lane: &'a Lane,
    number: u64,
    _room: Option<(Option<Turn>, SemaphorePermit<'a>)>,
}

impl Lane {
    /// An empty lane.
    pub fn new(settings: LaneSettings) -> Self {
        let (window_bytes, moved_at) = (settings.first_window_bytes, Instant::now());
        let is_open = settings.longest_open_turn.is_some();
        let state = State {
            window_bytes,
            is_open,
            callers: 0,
            arrivals: 0,
            transfers: BTreeMap::new(),
            moved_at,
            time_alone: Duration::ZERO,
        };
        Self {
            window: Gate::leaving_a_third(if is_open { u64::MAX } else { window_bytes }),
            slots: Semaphore::new(settings.calls),
            sent_back: CancellationToken::new(),
            state: state.into(),
            settings,
        }
    }

    /// Waits for the turn of a call that moves so many bytes.
    pub async fn enter(&self, bytes: u64) -> Passage<'_> {
        let mut passage = self.arrive();
        let turn = self.window.room_for(bytes).await;
        let slot = self.slots.acquire().await.expect("it is never closed");
        passage._room = Some((turn, slot));
        if bytes > 0 {
            let transfer = Transfer { bytes, began: Instant::now(), moved_bytes: 0.0 };
            self.state.lock().transfers.insert(passage.number, transfer);
        }
        passage
    }

    fn arrive(&self) -> Passage<'_> {
        let mut state = self.state.lock();
        if state.callers == 0 {
            state.moved_at = Instant::now();
        }
        (state.callers, state.arrivals) = (state.callers + 1, state.arrivals + 1);
        Passage { lane: self, number: state.arrivals, _room: None }
    }

    /// Run beside a call from before it enters, this returns if the lane was open and has let in too much.
    /// The caller should then drop its call and make it again. Otherwise all might miss their deadlines together.
    pub async fn until_sent_back(&self) {
        if !self.state.lock().is_open {
            return std::future::pending().await;
        }
        while self.sent_back.run_until_cancelled(sleep(STALL_CHECK_INTERVAL)).await.is_some() {
            self.narrow_if_slow();
        }
    }

    fn narrow_if_slow(&self) {
        let mut state = self.state.lock();
        let oldest = state.transfers.values().map(|it| it.began.elapsed()).max();
        if state.is_open && oldest >= self.settings.longest_open_turn {
            (state.is_open, state.window_bytes) = (false, self.settings.first_window_bytes);
            self.window.resize(state.window_bytes);
            let under_way: u64 = state.transfers.values().map(|it| it.bytes).sum();
            let all_fit = under_way <= state.window_bytes && state.callers == state.transfers.len();
            if state.callers > 1 && !all_fit {
                self.sent_back.cancel();
            }
        }
    }

    /// Whether it has work, and the engine has answered none for longer than that work can explain.
    pub fn is_stalled(&self) -> bool {
        let (state, LaneSettings { target, patience, .. }) = (self.state.lock(), &self.settings);
        let under_way: u64 = state.transfers.values().map(|it| it.bytes).sum();
        let windows = under_way as f64 / state.window_bytes as f64;
        let patience =
            target.mul_f64(TOLERANCE * windows).clamp(*patience.start(), *patience.end());
        state.callers > 0 && state.moved_at.elapsed() >= patience
    }

    /// Returns once [it is](Self::is_stalled).
    pub async fn until_stalled(&self) {
        while !self.is_stalled() {
            sleep(STALL_CHECK_INTERVAL).await;
        }
    }
}

impl Passage<'_> {
    /// Ends a call, which the engine has answered or else failed.
    pub fn end(self, is_answered: bool) {
        let LaneSettings { target, longest_trial, .. } = self.lane.settings;
        let (mut state, now) = (self.lane.state.lock(), Instant::now());
        if is_answered {
            state.moved_at = now;
        }
        let Some(own) = state.transfers.remove(&self.number) else { return };
        let (took, bytes) = (now - own.began, if is_answered { own.bytes as f64 } else { 0.0 });
        for other in state.transfers.values_mut() {
            other.moved_bytes += bytes * (now - other.began).div_duration_f64(took).min(1.0);
        }
        let under_way: u64 = state.transfers.values().map(|it| it.bytes).sum();
        if own.moved_bytes + (under_way as f64) < bytes / 2.0 {
            state.time_alone = took;
        }
        let is_prompt =
            took <= state.time_alone.mul_f64(AS_IF_ALONE).min(longest_trial).max(target);
        let mut rounds = target.div_duration_f64(took).min(GROWTH);
        if is_prompt {
            rounds = rounds.max(longest_trial.div_duration_f64(took).min(TRIAL_GROWTH));
        }
        let shown_bytes = ((own.moved_bytes + bytes) * rounds) as u64;
        // A prompt call may have had too little company to show all that the engine can do.
        let least_bytes = if is_prompt { state.window_bytes } else { LEAST_WINDOW_BYTES };
        let window_bytes = shown_bytes.max(least_bytes);
        if std::mem::replace(&mut state.window_bytes, window_bytes) != window_bytes
            && !state.is_open
        {
            self.lane.window.resize(window_bytes);
        }
    }
}

impl Drop for Passage<'_> {
    fn drop(&mut self) {
        let mut state = self.lane.state.lock();
        state.callers -= 1;
        state.transfers.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::time::timeout;

    use super::*;

    const MIB: u64 = 1 << 20;
    const SECOND: Duration = Duration::from_secs(1);

    fn lane() -> Lane {
        let (target, patience) = (3 * SECOND, 10 * SECOND..=40 * SECOND);
        Lane::new(LaneSettings {
            calls: 16,
            target,
            longest_trial: target,
            first_window_bytes: 16 * MIB,
            longest_open_turn: None,
            patience,
        })
    }

    fn lane_with_trials() -> Lane {
        Lane::new(with_trials())
    }

    fn open_lane() -> Lane {
        Lane::new(LaneSettings { longest_open_turn: Some(30 * SECOND), ..with_trials() })
    }

    fn with_trials() -> LaneSettings {
        LaneSettings {
            calls: 16,
            target: 15 * SECOND,
            longest_trial: 45 * SECOND,
            first_window_bytes: 32 * MIB,
            longest_open_turn: None,
            patience: 90 * SECOND..=90 * SECOND,
        }
    }

    /// The longest that a call took in its turn, and the time for all, on an engine that they share evenly.
    async fn burst(lane: &Lane, bytes: u64, bytes_per_second: u64) -> (Duration, Duration) {
        let (began, sharing) = (Instant::now(), Rc::new(()));
        let attempt = async || {
            let passage = lane.enter(bytes).await;
            assert!(!lane.is_stalled());
            let _sharer = sharing.clone();
            let (began, mut moved) = (Instant::now(), 0);
            while moved < bytes {
                let share = bytes_per_second / 100 / (Rc::strong_count(&sharing) as u64 - 1);
                sleep(SECOND / 100).await;
                moved += share;
            }
            passage.end(true);
            began.elapsed()
        };
        let call = async |_| {
            tokio::select! {
                biased;
                took = attempt() => took,
                () = lane.until_sent_back() => attempt().await,
            }
        };
        (join_all((0..100).map(call)).await.into_iter().max().unwrap(), began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_engine_is_kept_busy_and_ends_each_call_soon() {
        let (longest, all) = burst(&lane(), 8 * MIB, 4 * MIB).await;
        assert!(longest < 7 * SECOND && all < 205 * SECOND, "{longest:?} {all:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_fast_engine_soon_gets_all_its_calls_and_one_that_slows_down_fewer() {
        let lane = lane();
        burst(&lane, 64 * MIB, 2000 * MIB).await;
        assert!(join_all((0..16).map(|_| lane.enter(64 * MIB))).now_or_never().is_some());
        burst(&lane, MIB, MIB).await;
        assert!(burst(&lane, MIB, MIB).await.0 < 7 * SECOND);
    }

    #[tokio::test(start_paused = true)]
    async fn an_engine_that_limits_each_call_alone_soon_gets_many() {
        for (bytes, time) in
            [(60 * MIB, 12 * SECOND), (15 * MIB, 14 * SECOND), (64 * MIB, 20 * SECOND)]
        {
            let (lane, began) = (lane_with_trials(), Instant::now());
            let call = async |_| {
                let passage = lane.enter(bytes).await;
                sleep(time).await;
                passage.end(true);
            };
            join_all((0..48).map(call)).await;
            assert!(began.elapsed() <= 8 * time, "{time:?} {:?}", began.elapsed());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn trials_on_an_engine_that_calls_share_end_in_time() {
        for (bytes, rate) in [(2, 1), (2, 3), (15, 1), (15, 3), (64, 2), (64, 3), (64, 5), (64, 20)]
        {
            let (longest, _) = burst(&lane_with_trials(), bytes * MIB, rate * MIB).await;
            assert!(longest <= 46 * SECOND, "{bytes} MiB at {rate}: {longest:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_open_lane_holds_nobody_back_while_calls_end_in_time() {
        let (lane, began) = (open_lane(), Instant::now());
        let call = async |_| {
            let passage = lane.enter(60 * MIB).await;
            assert!(timeout(25 * SECOND, lane.until_sent_back()).await.is_err());
            passage.end(true);
        };
        join_all((0..48).map(call)).await;
        assert_eq!(began.elapsed(), 3 * 25 * SECOND);
    }

    #[tokio::test(start_paused = true)]
    async fn an_open_lane_to_an_engine_that_calls_share_loses_one_turn_and_no_call() {
        for (bytes, rate) in [(2, 1), (15, 1), (15, 3), (64, 2), (64, 5), (64, 20), (64, 40)] {
            let (longest, all) = burst(&open_lane(), bytes * MIB, rate * MIB).await;
            let least = SECOND * (100 * bytes / rate) as u32;
            assert!(longest <= 46 * SECOND, "{bytes} MiB at {rate}: {longest:?}");
            assert!(all <= least.mul_f64(1.01) + 31 * SECOND, "{bytes} MiB at {rate}: {all:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_call_that_is_alone_is_not_sent_back() {
        let lane = open_lane();
        let _long = lane.enter(64 * MIB).await;
        assert!(timeout(59 * SECOND, lane.until_sent_back()).await.is_err());
        assert!(lane.enter(64 * MIB).now_or_never().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_call_passes_a_long_one_and_only_a_lane_with_work_stalls() {
        let lane = lane();
        sleep(100 * SECOND).await;
        let (began, long) = (Instant::now(), lane.enter(64 * MIB).await);
        assert!(lane.enter(MIB).now_or_never().is_some());
        lane.until_stalled().await;
        assert_eq!(began.elapsed(), 36 * SECOND);
        drop(long);
        assert!(!lane.is_stalled());
    }
}
