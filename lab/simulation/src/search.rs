//! Many schedules, on many threads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::{Schedule, Story, Violation};

/// What a search saw.
#[derive(Debug, Default)]
pub struct Findings {
    /// How many schedules ran.
    pub schedules: u64,
    /// Their counts, added up.
    pub counts: BTreeMap<&'static str, u64>,
    /// The schedule with the lowest seed that broke a promise.
    pub failure: Option<(Schedule, Violation)>,
}

/// Runs a story from each seed in turn, until one breaks a promise.
pub fn search(
    story: Story,
    planted: Option<&'static str>,
    seeds: Range<u64>,
    threads: usize,
) -> Findings {
    let (next, findings) = (AtomicU64::new(seeds.start), Mutex::new(Findings::default()));
    let work = || {
        while findings.lock().failure.is_none()
            && let seed = next.fetch_add(1, Ordering::Relaxed)
            && seed < seeds.end
        {
            let schedule = Schedule { story, seed, planted };
            let outcome = schedule.run();
            let mut findings = findings.lock();
            findings.schedules += 1;
            for (what, times) in outcome.counts {
                *findings.counts.entry(what).or_default() += times;
            }
            if let Some(violation) = outcome.violation
                && findings.failure.as_ref().is_none_or(|(other, _)| seed < other.seed)
            {
                findings.failure = Some((schedule, violation));
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(work);
        }
    });
    findings.into_inner()
}
