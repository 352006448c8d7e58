//! How hostile a schedule is, and what that means for each call.
//!
//! A race needs twenty calls to go right and one to stall, and would drown if every fault were
//! always on. So each schedule leaves some kinds of fault out (its climate), and each operation
//! meets its own weather: often none, and often a weakness for one or two kinds of call.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use parking_lot::Mutex;
use tessera_runtime::random;

use crate::dice::{below, chance, one_of, span_up_to};
use crate::link::Kind;

/// Longer than every timer of the product, but for the grace period.
const VERY_LONG: Duration = Duration::from_secs(3 * 24 * 3600);

const LONGEST_OUTAGE: Duration = Duration::from_secs(600);

/// What happens to one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    /// It takes effect, and is answered.
    Answered,
    /// The same, but its caller sleeps for a long time first, or before it hears the answer.
    Stalled,
    /// The same, and every other call of its node is held up as well.
    Frozen,
    /// It fails, and never takes effect.
    Refused,
    /// It never takes effect, and the caller cannot tell.
    RequestLost,
    /// It takes effect, and the caller cannot tell.
    AnswerLost,
    /// The caller gives up on it, and it takes effect afterwards.
    Late,
    /// It takes effect, its answer is lost, and its node then reaches nothing for a while. So the
    /// caller cannot even find out what happened.
    CutOff,
    /// The caller's node dies, while the call is on its way or just before.
    Crashed,
}

impl Fate {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Answered => "calls answered",
            Self::Stalled => "calls stalled",
            Self::Frozen => "nodes frozen",
            Self::Refused => "calls refused",
            Self::RequestLost => "requests lost",
            Self::AnswerLost => "answers lost",
            Self::Late => "late effects",
            Self::CutOff => "nodes cut off",
            Self::Crashed => "crashes",
        }
    }
}

/// What holds throughout a schedule.
pub(crate) struct FaultProfile {
    faults: Mutex<Vec<Fate>>,
    /// About how long operations wait and calls stall, so that the two overlap.
    pace: Duration,
}

impl FaultProfile {
    pub(crate) fn draw() -> Self {
        let others =
            [Fate::Refused, Fate::RequestLost, Fate::AnswerLost, Fate::Late, Fate::Crashed];
        let mut faults = vec![Fate::Stalled, Fate::Stalled, Fate::Stalled, Fate::Frozen];
        faults.extend(others.into_iter().filter(|_| chance(0.3)));
        let pace = Duration::from_millis(one_of(&[100, 300, 300, 1_000, 10_000]));
        Self { faults: faults.into(), pace }
    }

    /// Lets nodes be cut off in most schedules of a story.
    pub(crate) fn add_outages(&self) {
        self.faults.lock().extend(vec![Fate::CutOff; one_of(&[0, 2, 6])]);
    }

    /// How long a node is cut off, or a store goes on answering falsely. Others get through a few
    /// operations meanwhile, and sometimes it outlasts the patience of every retry loop.
    pub(crate) fn outage(&self) -> Duration {
        if chance(0.1) {
            span_up_to(LONGEST_OUTAGE)
        } else {
            self.pace.mul_f64(4.0 * random::<f64>())
        }
    }

    /// The time that a healthy call takes in one direction.
    pub(crate) fn hop(&self) -> Duration {
        Duration::from_millis(1 + below(2) as u64)
    }

    /// The time between two operations of one node.
    pub(crate) fn rest(&self) -> Duration {
        if chance(0.3) { Duration::ZERO } else { self.pace.mul_f64(random()) }
    }

    pub(crate) fn stall(&self) -> Duration {
        if chance(0.01) { span_up_to(VERY_LONG) } else { self.pace.mul_f64(2.0 * random::<f64>()) }
    }
}

/// The faults that one operation meets.
#[derive(Clone, Copy, Default)]
pub(crate) struct FaultInjector {
    /// The likelihood of a fault in any call.
    background: f64,
    /// Picks the kinds of call that are struck far more often than that.
    weakness: Option<u64>,
    /// In a race, the likelihood that a step of a protocol stalls.
    lag: Option<f64>,
}

impl FaultInjector {
    pub(crate) fn draw() -> Self {
        let background = one_of(&[0.0, 0.0, 0.01, 0.1]);
        Self { background, weakness: chance(0.6).then(random), lag: None }
    }

    /// Many stalls and little else, so that operations interleave in as many orders as can be.
    pub(crate) fn of_a_race() -> Self {
        Self { background: 0.005, weakness: None, lag: Some(one_of(&[0.4, 0.7])) }
    }

    pub(crate) fn stall(&self, climate: &FaultProfile) -> Duration {
        if self.lag.is_some() { racing_stall() } else { climate.stall() }
    }

    /// Whether this call meets a fault.
    pub(crate) fn strikes(&self, kind: Kind<'_>) -> bool {
        let is_weak = self.weakness.is_some_and(|salt| {
            let mut hasher = DefaultHasher::new();
            (salt, kind).hash(&mut hasher);
            hasher.finish().is_multiple_of(5)
        });
        chance(if is_weak { 0.5 } else { self.background })
    }

    pub(crate) fn fate(&self, climate: &FaultProfile, kind: Kind<'_>) -> Fate {
        match self.strikes(kind) {
            true => one_of(&climate.faults.lock()),
            false if self.lag.is_some_and(|lag| chance(lag * weight(kind))) => Fate::Stalled,
            false => Fate::Answered,
        }
    }
}

/// Long enough for another node to take several steps, and sometimes all of them.
pub(crate) fn racing_stall() -> Duration {
    Duration::from_millis(50).mul_f64(30_f64.powf(random()))
}

/// Most calls read records that nobody is racing for, and stalls in those would drown the others.
fn weight(kind: Kind<'_>) -> f64 {
    match kind {
        Kind::Write(..) | Kind::Read(_, b"legacy") | Kind::Read("scan", b"pin/" | b"root/") => 1.0,
        Kind::Read(_, b"pack/" | b"repository/") => 0.3,
        Kind::Read(..) => 0.02,
    }
}
