//! Estimates a gateway's capacity, and decides when its overload is over.
//!
//! It looks only at how fast downloads go, so it does not matter which resource is scarce. But a full
//! link that many clients share looks just like the gateway's own. So limiting downloads is always a
//! trial: if the admitted ones are still not on time, the limit is raised steadily for a while, until
//! all run freely again. Lifting it at once would swamp a gateway that is really full.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tessera_runtime::fault;
use tokio::time::Instant;

use crate::onset::{Onset, Traffic};

/// As in BBR, the capacity is the highest rate in the last few windows.
const WINDOW: Duration = Duration::from_millis(500);
const WINDOWS_KEPT: usize = 6;
/// Held downloads fill the gateway up to this part of its capacity, so that admitted ones can speed
/// up. Now and then they probe for more, or else an estimate that is too low would stay so.
const FILLED_SHARE: f64 = 0.8;
const PROBING_SHARE: f64 = 1.25;
const SHARE_AFTER_FAILED_TRIAL: f64 = 2.0;
/// A window that beats the capacity by this factor is followed by a probe for still more.
const CLEARLY_MORE: f64 = 1.1;
/// A connection's buffers take about this much at once, which says nothing about the capacity.
const BUFFERED_BYTES: u64 = 1 << 20;
/// Each place has more than the pace, so that a download can make up for a wait or a cold start. The
/// margin grows with each admitted download that falls behind, and shrinks with each window.
const PLACE_PACES: Range<f64> = 1.6..3.2;
const GROWTH: f64 = 1.1;
const SHRINKAGE: f64 = 0.97;
/// The overload is over once no download has had to wait for this long.
const CALM: Duration = Duration::from_secs(1);
/// Limiting is judged this often. It has failed if several admitted downloads have fallen behind, and
/// those that kept pace got less than this share of all bytes.
const TRIAL: Duration = Duration::from_millis(1500);
const TOLERATED_FAILURES: u32 = 2;
const LEAST_ON_TIME_SHARE: f64 = 0.15;
const FIRST_BACK_OFF: Duration = Duration::from_secs(1);
const LONGEST_BACK_OFF: Duration = Duration::from_secs(64);

/// What the scheduler saw in one tick.
#[derive(Default)]
pub(crate) struct Observation {
    /// The bytes that all downloads sent, and what beginning the new ones cost.
    pub(crate) work_bytes: u64,
    /// Those of them that admitted downloads sent while they kept pace.
    pub(crate) on_time_bytes: u64,
    /// How many downloads are not waiting for credit.
    pub(crate) running: usize,
    /// What they did in the window, if that has just ended.
    pub(crate) traffic: Option<Traffic>,
    /// Whether most bytes of admitted downloads went at little more than the pace, or less.
    pub(crate) are_admitted_slow: bool,
    /// Whether a download had to wait.
    pub(crate) is_one_waiting: bool,
}

pub(crate) struct Overload {
    pace: f64,
    state: State,
    /// The work of each recent window, in bytes a second.
    rates: VecDeque<f64>,
    window: Window,
    /// The speed that is set aside for one admitted download, as a multiple of the pace.
    place_paces: f64,
    /// How many more windows pass before the next probe for more capacity.
    windows_to_probe: usize,
    /// After a trial has failed, the limit only rises until then. The next failure makes that pause longer.
    no_trial_before: Instant,
    back_off: Duration,
}

struct Window {
    began: Instant,
    running_at_first: usize,
    work_bytes: u64,
}

enum State {
    Absent(Onset),
    Present { last_wait: Instant, trial: Trial },
}

/// What limiting has achieved since `began`.
struct Trial {
    began: Instant,
    work_bytes: u64,
    on_time_bytes: u64,
    failures: u32,
}

impl Trial {
    fn new(began: Instant) -> Self {
        Self { began, work_bytes: 0, on_time_bytes: 0, failures: 0 }
    }

    fn has_helped(&self) -> bool {
        self.on_time_bytes as f64 > LEAST_ON_TIME_SHARE * self.work_bytes as f64
    }
}

impl Overload {
    pub(crate) fn new(pace: f64, now: Instant) -> Self {
        Self {
            pace,
            state: State::Absent(Onset::default()),
            rates: VecDeque::new(),
            window: Window { began: now, running_at_first: 0, work_bytes: 0 },
            place_paces: PLACE_PACES.start,
            windows_to_probe: 0,
            no_trial_before: now,
            back_off: FIRST_BACK_OFF,
        }
    }

    pub(crate) fn is_present(&self) -> bool {
        matches!(self.state, State::Present { .. })
    }

    /// The length of the present window in seconds, if it is time to end it.
    pub(crate) fn ending_window(&self, now: Instant) -> Option<f64> {
        (now >= self.window.began + WINDOW).then(|| (now - self.window.began).as_secs_f64())
    }

    /// In bytes a second. It is never less than one download needs.
    pub(crate) fn capacity(&self) -> f64 {
        self.rates.iter().copied().fold(self.pace, f64::max)
    }

    /// How many long downloads can be admitted at once.
    pub(crate) fn places(&self, now: Instant) -> f64 {
        match now < self.no_trial_before {
            true => f64::INFINITY,
            false => self.capacity() / (self.place_paces * self.pace),
        }
    }

    /// The part of the capacity up to which held downloads may fill the gateway.
    pub(crate) fn filled_share(&self, seen: &Observation, now: Instant) -> f64 {
        // If ever more downloads are running, what they are granted only piles up in buffers.
        if seen.running > self.window.running_at_first * 3 / 2 + 4 {
            FILLED_SHARE
        } else if now < self.no_trial_before {
            SHARE_AFTER_FAILED_TRIAL
        } else if self.windows_to_probe == 0 && !seen.are_admitted_slow {
            PROBING_SHARE
        } else {
            FILLED_SHARE
        }
    }

    /// Notes that an admitted download fell behind all the same.
    pub(crate) fn note_failure(&mut self) {
        if let State::Present { trial, .. } = &mut self.state {
            trial.failures += 1;
            self.place_paces = PLACE_PACES.end.min(self.place_paces * GROWTH);
        }
    }

    pub(crate) fn observe(&mut self, seen: &Observation, now: Instant) {
        self.measure_capacity(seen, now);
        let present = || State::Present { last_wait: now, trial: Trial::new(now) };
        if fault::is_closed("admitting-downloads") {
            self.state = present();
        }
        let (capacity, pace) = (self.capacity(), self.pace);
        match &mut self.state {
            State::Absent(onset) => {
                let begins = seen.traffic.is_some_and(|it| onset.observe(it, capacity, pace));
                if begins && now >= self.no_trial_before {
                    self.state = present();
                }
            }
            State::Present { last_wait, trial } => {
                trial.work_bytes += seen.work_bytes;
                trial.on_time_bytes += seen.on_time_bytes;
                if seen.is_one_waiting {
                    *last_wait = now;
                }
                if now >= *last_wait + CALM {
                    self.state = State::Absent(Onset::default());
                } else if now < self.no_trial_before {
                    *trial = Trial::new(now);
                } else if now >= trial.began + TRIAL {
                    let ended = std::mem::replace(trial, Trial::new(now));
                    if ended.has_helped() {
                        self.back_off = FIRST_BACK_OFF;
                    } else if ended.failures > TOLERATED_FAILURES {
                        self.no_trial_before = now + self.back_off;
                        self.back_off = LONGEST_BACK_OFF.min(4 * self.back_off);
                    }
                }
            }
        }
    }

    fn measure_capacity(&mut self, seen: &Observation, now: Instant) {
        self.window.work_bytes += seen.work_bytes;
        let Some(seconds) = self.ending_window(now) else { return };
        let next = Window { began: now, running_at_first: seen.running, work_bytes: 0 };
        let ended = std::mem::replace(&mut self.window, next);
        let buffered = seen.running.saturating_sub(ended.running_at_first) as u64 * BUFFERED_BYTES;
        let rate = ended.work_bytes.saturating_sub(buffered) as f64 / seconds;
        self.place_paces = PLACE_PACES.start.max(self.place_paces * SHRINKAGE);
        let is_rising = rate > CLEARLY_MORE * self.capacity();
        self.windows_to_probe = match self.windows_to_probe.checked_sub(1) {
            _ if is_rising => 0,
            Some(fewer) => fewer,
            None => WINDOWS_KEPT - 1,
        };
        self.rates.truncate(WINDOWS_KEPT - 1);
        self.rates.push_front(rate);
    }
}
