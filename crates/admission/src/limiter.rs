//! Finds out how many downloads a full gateway can serve on time.
//!
//! The fewest that keep it busy are best, and how few those are depends on its clients. It has too
//! few slots if fewer downloads have brought fewer bytes. Speeds are in bytes a second.

use crate::detector::Detector;
use crate::running::{Sample, Tick};

/// New downloads are meant to get this many times the pace, or this part of what each would get alone.
const PROMPT_SPEED: f64 = 1.3;
const PART_OF_OWN_SPEED: f64 = 0.65;
/// One that has waited begins only if all then get this many times more. That leaves room for a burst.
const LATE_SPEED: f64 = 2.08;
/// The speed of clients is averaged over about so many bytes.
const CLIENT_BYTES: f64 = 500e6;
/// The best of those averages fades in about this long.
const CLIENT_MEMORY_SECONDS: f64 = 600.0;
/// With so many waiting for each that runs, the overload is no mere burst.
const LONG_QUEUE: f64 = 3.0;
/// The capacity is the rate of about so many seconds.
const CAPACITY_SECONDS: f64 = 1.0;
/// What new downloads take is averaged over this long, so that one large pull does not pass for a crowd.
const DEMAND_SECONDS: f64 = 2.0;
/// The slots are too few if the capacity seems to fall to this part, and the load with it. A real
/// capacity varies by a third.
const FALLEN: f64 = 0.6;
/// So are they, perhaps, if far more downloads wait for their clients and hardly any has ended for this long.
const STUCK_SECONDS: f64 = 3.0;
/// Each second, clients are taken to be this much faster, until the capacity seems to fall again.
const OPTIMISM: f64 = 1.15;
/// After a fall, that waits until the capacity has not risen for this long. Otherwise each fall would
/// start from lower than the last, until the gateway was nearly idle.
const RECOVERY_SECONDS: f64 = 8.0;
/// An overload is over once no download has waited for this long.
const CALM_SECONDS: f64 = 2.0;

/// How many downloads may run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Slots {
    /// Of those that never waited. So many are just on time.
    pub(crate) prompt: f64,
    /// In all, for one that has waited to begin. So many just keep the gateway busy.
    pub(crate) late: f64,
}

pub(crate) struct Limiter {
    pace: f64,
    /// What is left if a test has taken slots away.
    forced: Option<Slots>,
    /// What a download has lately got while there was no overload, and at best.
    client_speed: (f64, f64),
    detector: Detector,
    overload: Option<Overload>,
}

struct Overload {
    capacity: f64,
    highest_capacity: f64,
    /// The load, and what each download got, when the capacity was last near that.
    when_full: (f64, f64),
    prompt_rate: f64,
    /// What new downloads are meant to get, unless their clients prove slower, and the most for that.
    aim: f64,
    highest_aim: f64,
    /// What a download would get if it were alone.
    own_speed: f64,
    /// What is left of [`RECOVERY_SECONDS`].
    recovery_seconds: f64,
    has_fallen: bool,
    calm_seconds: f64,
    /// For how long the load has stayed near the second figure, until that has been acted on once.
    stuck: Option<(f64, f64)>,
}

impl Limiter {
    pub(crate) fn new(pace: f64) -> Self {
        let (forced, client_speed, detector, overload) = Default::default();
        Self { pace, forced, client_speed, detector, overload }
    }

    /// `None` unless the gateway is overloaded.
    pub(crate) fn slots(&self) -> Option<Slots> {
        self.forced.or_else(|| Some(self.overload.as_ref()?.slots(self.pace)))
    }

    /// Takes in a tick, at which so many downloads were waiting.
    pub(crate) fn observe(&mut self, tick: Tick, waiting: usize) {
        tracing::trace!(?tick, slots = ?self.slots(), "the downloads");
        let Tick { seconds, lately: now, .. } = tick;
        let gates = [("admitting-downloads", 0.0), ("admitting-new-downloads", 1.0)];
        let closed = gates.into_iter().find(|(gate, _)| tessera_runtime::fault::is_closed(gate));
        self.forced = closed.map(|(_, late)| Slots { prompt: 0.0, late });
        if let Some(overload) = &mut self.overload {
            overload.observe(seconds, now, waiting, self.pace);
            if overload.calm_seconds > CALM_SECONDS {
                tracing::info!("the overload is over");
                (self.detector, self.overload) = Default::default();
            }
            return;
        }
        let (usual, best) = &mut self.client_speed;
        let part = (tick.rate * seconds / CLIENT_BYTES).min(1.0);
        *usual += part * (tick.rate / tick.load.max(1e-3) - *usual);
        *best = usual.max(*best * (-seconds / CLIENT_MEMORY_SECONDS).exp());
        if let Some(because) = self.detector.find(tick, self.pace) {
            let bytes_per_second = now.rate as u64;
            tracing::warn!(bytes_per_second, because, "overloaded: new downloads may wait");
            self.overload = Some(Overload {
                capacity: now.rate,
                highest_capacity: now.rate,
                when_full: (now.load, 0.0),
                prompt_rate: now.rate,
                aim: PROMPT_SPEED * self.pace,
                highest_aim: PART_OF_OWN_SPEED * self.client_speed.1,
                own_speed: f64::INFINITY,
                recovery_seconds: 0.0,
                has_fallen: false,
                calm_seconds: 0.0,
                stuck: Some((0.0, now.load)),
            });
        }
    }
}

impl Overload {
    fn slots(&self, pace: f64) -> Slots {
        let at = |aim: f64| self.capacity / aim.min(PART_OF_OWN_SPEED * self.own_speed);
        // Once new downloads ask for well under the capacity, their bursts pass by themselves.
        let fullness = (self.prompt_rate / (0.7 * self.capacity)).min(1.0).powi(4);
        Slots {
            prompt: (fullness * at(self.aim) + (1.0 - fullness) * 1.5 * at(PROMPT_SPEED * pace))
                .max(2.0),
            late: (self.capacity / (LATE_SPEED * self.aim).min(0.8 * self.own_speed)).max(1.0),
        }
    }

    fn observe(&mut self, seconds: f64, now: Sample, waiting: usize, pace: f64) {
        let (is_any_held, is_long) = (waiting > 0, waiting as f64 > LONG_QUEUE * now.load.max(4.0));
        self.aim = (PROMPT_SPEED * pace).max(if is_long { self.highest_aim } else { 0.0 });
        self.calm_seconds = if is_any_held { 0.0 } else { self.calm_seconds + seconds };
        let part = (seconds / CAPACITY_SECONDS).min(1.0);
        // With nobody waiting, a lower rate may only be less demand.
        if is_any_held || now.rate > self.capacity {
            self.capacity += part * (now.rate - self.capacity);
        }
        self.prompt_rate +=
            (seconds / DEMAND_SECONDS).min(1.0) * (now.prompt_rate - self.prompt_rate);
        self.recovery_seconds -= seconds;
        if self.recovery_seconds <= 0.0 {
            self.own_speed *= OPTIMISM.powf(seconds);
        } else if self.capacity > self.highest_capacity {
            self.recovery_seconds = RECOVERY_SECONDS;
        }
        self.highest_capacity = self.highest_capacity.max(self.capacity);
        let speed = now.rate.max(1.0) / now.load.max(1.0);
        self.own_speed = self.own_speed.max(speed);

        let is_shut = is_any_held
            && now.load > 1.3 * self.slots(pace).prompt
            && speed < pace / 2.0
            && !now.are_many_starved();
        self.stuck = self.stuck.map(|(so_far, load)| match is_shut && now.load > 0.9 * load {
            true => (so_far + seconds, load),
            false => (0.0, now.load),
        });
        if self.capacity > 0.9 * self.highest_capacity {
            self.when_full = (now.load, speed);
        }
        if now.has_slowed() {
            return;
        }
        let is_stuck = self.stuck.take_if(|(so_far, _)| *so_far > STUCK_SECONDS).is_some();
        let has_fallen = self.capacity < FALLEN * self.highest_capacity;
        let (load_then, speed_then) = self.when_full;
        // With hardly any running, a wrong guess costs little, and there may be no further fall.
        let fell_with_load = (self.has_fallen || now.load < 0.7 * load_then)
            && (0.75..1.5).contains(&(speed / speed_then))
            || now.load < 4.0 && speed < LATE_SPEED * PROMPT_SPEED * pace;
        if is_stuck || has_fallen && fell_with_load {
            // Clients are slower than was aimed at, so it takes more of them to keep the gateway busy.
            self.highest_capacity = self.capacity.max(0.9 * self.highest_capacity);
            (self.capacity, self.highest_aim) = (self.highest_capacity, 0.0);
            // If they wait for the store, a cache's luck can look the same. So that must happen twice.
            if std::mem::replace(&mut self.has_fallen, true) || !now.are_many_starved() {
                (self.own_speed, self.recovery_seconds) = (speed, RECOVERY_SECONDS);
            }
        } else if has_fallen {
            self.highest_capacity = self.capacity;
        }
    }
}
