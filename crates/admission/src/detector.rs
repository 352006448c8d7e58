//! Finds out when a gateway has become full.
//!
//! Slow downloads alone prove nothing, since their clients may be slow. A gateway is full if more
//! downloads have made the same ones slower, have brought no more bytes, or have made its own tasks
//! wait for a processor. Speeds are in bytes a second.

use crate::TICK;
use crate::running::{Sample, Tick};

/// An overload begins with at least this many downloads, and this many times as many as before.
const LEAST_LOAD: f64 = 12.0;
const GROWTH: f64 = 1.8;
/// So many of the older downloads must have slowed.
const SLOWED_SHARE: f64 = 0.4;
/// Downloads must get less than this part of the pace on average, and a typical pull less than the second.
const LATE: f64 = 0.7;
const TYPICALLY_LATE: f64 = 0.8;
/// A tick that comes this many seconds late has waited for a processor.
const LAG_SECONDS: f64 = 0.004;

/// The evidence that an overload has begun.
#[derive(Default)]
pub(crate) struct Detector {
    highest_rate: f64,
    /// The sample with the least load since the rate last collapsed.
    base: Sample,
    /// The one in which fewest waited for the store, since what they get last changed.
    level: Sample,
    /// The one with the least load since the whole rate last changed.
    flat: Sample,
    /// The loads of the last four ticks, the latest last.
    loads: [f64; 4],
    /// For how long each kind of evidence has held.
    seconds: [f64; 4],
}

impl Detector {
    /// What proves an overload, if anything does.
    pub(crate) fn find(&mut self, tick: Tick, pace: f64) -> Option<&'static str> {
        let Tick { seconds, lately: now, .. } = tick;
        self.highest_rate = (self.highest_rate * (-seconds / 2.0).exp()).max(now.rate);
        // Downloads also pile up behind a store that has stalled, and holding others would not help.
        let has_collapsed = now.rate < self.highest_rate / 2.0;
        if has_collapsed {
            (self.base, self.flat) = (now, now);
        }
        // A distant store needs a moment to answer a burst.
        let kinds = [
            ("downloads have slowed", self.have_slowed(now, pace), 0.07),
            ("the store gives no more", self.are_starved(now, pace), 0.3),
            ("more downloads get no more", self.is_jammed(now, pace), 0.11),
            ("the processors are full", self.is_lagging(tick, pace) && !has_collapsed, 0.0),
        ];
        let mut proof = None;
        for ((name, holds, needed), so_far) in kinds.into_iter().zip(&mut self.seconds) {
            // A stall of this whole process counts for no more than any other tick.
            *so_far = if holds { *so_far + seconds.min(0.06) } else { 0.0 };
            proof = proof.or((*so_far > needed).then_some(name));
        }
        proof
    }

    fn have_slowed(&mut self, now: Sample, pace: f64) -> bool {
        if now.load < self.base.load {
            self.base = now;
        }
        now.rate < LATE * pace * now.load
            && now.typical_speed() < TYPICALLY_LATE * pace
            && now.load > LEAST_LOAD.max(GROWTH * self.base.load)
            && now.count > GROWTH * self.base.count
            && now.has_slowed()
            && now.slowed > SLOWED_SHARE * now.older
    }

    /// Cached files stay fast meanwhile, so only the others are looked at.
    fn are_starved(&mut self, now: Sample, pace: f64) -> bool {
        if now.starved <= self.level.starved
            || !(0.5..1.3).contains(&(now.starved_rate / self.level.starved_rate))
        {
            self.level = now;
        }
        now.starved_rate < LATE * pace * now.starved
            && now.starved > LEAST_LOAD.max(GROWTH * self.level.starved)
    }

    /// Once downloads are slow from their start, none is seen to slow. Only a worse state proves it then.
    fn is_jammed(&mut self, now: Sample, pace: f64) -> bool {
        if now.load < self.flat.load || now.rate > 1.3 * self.flat.rate {
            self.flat = now;
        }
        now.typical_speed() < LATE * pace
            && now.load > (2.0 * LEAST_LOAD).max(1.5 * GROWTH * self.flat.load)
            && now.count > 1.5 * GROWTH * self.flat.count
            || now.starved > 2.0 * LEAST_LOAD && now.starved_rate < pace / 4.0 * now.starved
    }

    /// The quickest evidence, since it needs no averages. Each second that passes without a proof
    /// costs several to make up. A fixed crowd does not keep growing.
    fn is_lagging(&mut self, tick: Tick, pace: f64) -> bool {
        self.loads.rotate_left(1);
        self.loads[3] = tick.load;
        tick.seconds > TICK.as_secs_f64() + LAG_SECONDS
            && self.loads.is_sorted_by(|earlier, later| 1.05 * earlier < *later)
            && tick.load > LEAST_LOAD + self.loads[0] / 2.0
            && tick.rate.max(tick.lately.rate) < pace * tick.load
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first tick that proves an overload, at 1 GB/s and with no averages to go by.
    fn first_proof(seconds: f64, loads: [f64; 6]) -> Option<usize> {
        let mut detector = Detector::default();
        let tick = |load| Tick { seconds, rate: 1e9, load, lately: Sample::default() };
        loads.into_iter().position(|load| detector.find(tick(load), 62.5e6).is_some())
    }

    #[test]
    fn late_ticks_prove_an_overload_only_while_late_downloads_keep_piling_up() {
        let piling_up = [2.0, 2.0, 10.0, 18.0, 26.0, 34.0];
        assert_eq!(first_proof(0.06, piling_up), Some(4));
        assert_eq!(first_proof(0.051, piling_up), None);
        assert_eq!(first_proof(0.06, [2.0, 2.0, 30.0, 64.0, 64.0, 64.0]), None);
        assert_eq!(first_proof(0.06, [1.0, 1.0, 2.0, 5.0, 10.0, 15.0]), None);
    }
}
