//! Finds out when a gateway is full, and how many downloads it can then serve on time.
//!
//! Nothing here knows what is scarce. Slow downloads alone prove nothing, since their clients may
//! be slow. A gateway is full if more downloads have made the same ones slower, or have brought no
//! more bytes from the store. It has too few places if fewer downloads have brought
//! fewer bytes. Speeds are in bytes a second.

use crate::running::{SLOWED, Sample};

/// An overload begins with at least this many downloads, and this many times as many as before.
const LEAST_LOAD: f64 = 12.0;
const GROWTH: f64 = 1.8;
/// So many of the older downloads must have slowed.
const SLOWED_SHARE: f64 = 0.4;
/// They must get less than this part of the pace on average.
const LATE: f64 = 0.7;
/// With less than this part, and twice as many of them, less evidence is needed.
const JAMMED: f64 = 0.5;
/// The speeds that are aimed at, in multiples of the pace: for downloads that never waited, and
/// for all of them when one that has waited begins. The second leaves room for a burst of the first.
const PROMPT_SPEED: f64 = 1.3;
const LATE_SPEED: f64 = 2.7;
/// The capacity is the rate of about so many seconds.
const CAPACITY_SECONDS: f64 = 1.0;
/// The places are too few if the capacity seems to fall to this part, and the load with it. A real
/// capacity varies by a third.
const FALLEN: f64 = 0.6;
/// So are they, perhaps, if far more downloads run and hardly any has ended for this long.
const STUCK_SECONDS: f64 = 3.0;
/// Each second, clients are taken to be this much faster, until the capacity seems to fall again.
const OPTIMISM: f64 = 1.15;
/// An overload is over once no download has waited for this long.
const CALM_SECONDS: f64 = 2.0;

/// How many downloads may run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Places {
    /// Of those that never waited. So many are just on time.
    pub(crate) prompt: f64,
    /// In all, for one that has waited to begin. So many just keep the gateway busy.
    pub(crate) late: f64,
}

pub(crate) struct Judge {
    pace: f64,
    /// Whether a test has taken every place away.
    is_shut: bool,
    onset: Onset,
    overload: Option<Overload>,
}

/// The evidence that an overload has begun.
#[derive(Default)]
struct Onset {
    highest_rate: f64,
    /// The sample with the least load since the rate last collapsed.
    base: Sample,
    /// The one in which fewest waited for the store, since what they get last changed.
    level: Sample,
    /// The one with the least load since the whole rate last changed.
    flat: Sample,
    /// For how long each kind of evidence has held.
    slowed_seconds: f64,
    starved_seconds: f64,
    jammed_seconds: f64,
}

struct Overload {
    capacity: f64,
    highest_capacity: f64,
    /// The load, and what each download got, when the capacity was last near that.
    when_full: (f64, f64),
    prompt_rate: f64,
    /// What a download would get if it were alone.
    own_speed: f64,
    calm_seconds: f64,
    /// For how long the load has stayed near the second figure, until that has been acted on once.
    stuck: Option<(f64, f64)>,
}

impl Judge {
    pub(crate) fn new(pace: f64) -> Self {
        Self { pace, is_shut: false, onset: Onset::default(), overload: None }
    }

    /// `None` unless the gateway is overloaded.
    pub(crate) fn places(&self) -> Option<Places> {
        if self.is_shut {
            return Some(Places { prompt: 0.0, late: 0.0 });
        }
        Some(self.overload.as_ref()?.places(self.pace))
    }

    /// Takes in the last `seconds`.
    pub(crate) fn observe(&mut self, seconds: f64, now: Sample, is_any_held: bool) {
        tracing::trace!(?now, places = ?self.places(), "the downloads");
        self.is_shut = tessera_runtime::fault::is_closed("admitting-downloads");
        if let Some(overload) = &mut self.overload {
            overload.observe(seconds, now, is_any_held, self.pace);
            if overload.calm_seconds > CALM_SECONDS {
                tracing::info!("the overload is over");
                *self = Self::new(self.pace);
            }
            return;
        }
        if self.onset.is_proven(seconds, now, self.pace) {
            tracing::warn!(
                bytes_per_second = now.rate as u64,
                "overloaded: new downloads may wait"
            );
            self.overload = Some(Overload {
                capacity: now.rate,
                highest_capacity: now.rate,
                when_full: (now.load, 0.0),
                prompt_rate: now.rate,
                own_speed: f64::INFINITY,
                calm_seconds: 0.0,
                stuck: Some((0.0, now.load)),
            });
        }
    }
}

impl Onset {
    fn is_proven(&mut self, seconds: f64, now: Sample, pace: f64) -> bool {
        self.highest_rate = (self.highest_rate * (-seconds / 2.0).exp()).max(now.rate);
        // Downloads also pile up behind a store that has stalled, and holding others would not help.
        let has_collapsed = now.rate < self.highest_rate / 2.0;
        if has_collapsed || now.load < self.base.load {
            self.base = now;
        }
        if now.starved <= self.level.starved
            || !(0.5..1.3).contains(&(now.starved_rate / self.level.starved_rate))
        {
            self.level = now;
        }
        let have_slowed = now.rate < LATE * pace * now.load
            && now.typical_speed() < 1.5 * pace
            && now.load > LEAST_LOAD.max(GROWTH * self.base.load)
            && now.count > GROWTH * self.base.count
            && has_slowed(now)
            && now.slowed > SLOWED_SHARE * now.older;
        // Cached files stay fast meanwhile, so only the others are looked at.
        let are_starved = now.starved_rate < LATE * pace * now.starved
            && now.starved > LEAST_LOAD.max(GROWTH * self.level.starved);
        // Once downloads are slow from their start, none is seen to slow. Only a worse state proves it then.
        if has_collapsed || now.load < self.flat.load || now.rate > 1.3 * self.flat.rate {
            self.flat = now;
        }
        let is_jammed = now.typical_speed() < JAMMED * pace
            && now.load > (2.0 * LEAST_LOAD).max(1.5 * GROWTH * self.flat.load)
            && now.count > 1.5 * GROWTH * self.flat.count
            || now.starved > 2.0 * LEAST_LOAD
                && now.starved_rate < JAMMED / 2.0 * pace * now.starved;
        // A stall of this whole process counts for no more than any other tick.
        let longer = |so_far: f64, holds| if holds { so_far + seconds.min(0.06) } else { 0.0 };
        self.slowed_seconds = longer(self.slowed_seconds, have_slowed);
        self.starved_seconds = longer(self.starved_seconds, are_starved);
        self.jammed_seconds = longer(self.jammed_seconds, is_jammed);
        // A distant store needs a moment to answer a burst.
        self.slowed_seconds > 0.07 || self.starved_seconds.max(self.jammed_seconds) > 0.3
    }
}

fn has_slowed(now: Sample) -> bool {
    now.later_rate < SLOWED * now.early_rate
}

impl Overload {
    fn places(&self, pace: f64) -> Places {
        // Once new downloads ask for well under the capacity, their bursts pass by themselves.
        let use_by_prompt = (self.prompt_rate / (0.7 * self.capacity)).min(1.0);
        let room = 3.0 - 2.0 * use_by_prompt.powi(4);
        let at =
            |speed: f64, of_own: f64| self.capacity / (speed * pace).min(of_own * self.own_speed);
        Places {
            prompt: room * at(PROMPT_SPEED, 0.65).max(2.0),
            late: at(LATE_SPEED, 0.8).max(1.0),
        }
    }

    fn observe(&mut self, seconds: f64, now: Sample, is_any_held: bool, pace: f64) {
        self.calm_seconds = if is_any_held { 0.0 } else { self.calm_seconds + seconds };
        let part = (seconds / CAPACITY_SECONDS).min(1.0);
        // With nobody waiting, a lower rate may only be less demand.
        if is_any_held || now.rate > self.capacity {
            self.capacity += part * (now.rate - self.capacity);
        }
        self.prompt_rate += (2.0 * part).min(1.0) * (now.prompt_rate - self.prompt_rate);
        self.highest_capacity = self.highest_capacity.max(self.capacity);
        let speed = now.rate.max(1.0) / now.load.max(1.0);
        self.own_speed = (self.own_speed * OPTIMISM.powf(seconds)).max(speed);

        let is_shut = is_any_held && now.load > 1.3 * self.places(pace).prompt;
        self.stuck = self.stuck.map(|(so_far, load)| match is_shut && now.load > 0.9 * load {
            true => (so_far + seconds, load),
            false => (0.0, now.load),
        });
        if self.capacity > 0.9 * self.highest_capacity {
            self.when_full = (now.load, speed);
        }
        if has_slowed(now) {
            return;
        }
        let is_stuck = self.stuck.take_if(|(so_far, _)| *so_far > STUCK_SECONDS).is_some();
        let has_fallen = self.capacity < FALLEN * self.highest_capacity;
        let (load_then, speed_then) = self.when_full;
        if is_stuck
            || has_fallen
                && now.load < 0.7 * load_then
                && (0.75..1.5).contains(&(speed / speed_then))
        {
            // Clients are slower than was aimed at, so it takes more of them to keep the gateway busy.
            self.highest_capacity = self.capacity.max(0.9 * self.highest_capacity);
            (self.own_speed, self.capacity) = (speed, self.highest_capacity);
        } else if has_fallen {
            self.highest_capacity = self.capacity;
        }
    }
}
