//! **saved** and **deleted**, judged together: whether a repository has a file is one register.
//!
//! Uploads set it, purges clear it, and every answer about the file reads it. All that clients were
//! told must fit one order in which each write takes effect **at most once**. A write that failed
//! may take effect at any later time, but it too only once. So a file that is lost, comes back
//! after its purge, or is falsely said to be absent leaves no such order.

use std::collections::HashSet;
use std::fmt;

/// What an operation does to the register, or learns from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Set,
    Clear,
    Saw { is_there: bool },
}

#[derive(Clone, Copy)]
struct Event {
    step: Step,
    start: u64,
    /// `u64::MAX` while it may still take effect.
    end: u64,
    /// Whether it is known to have taken effect.
    is_certain: bool,
}

/// The history of one file in one repository. Its times are only compared with each other.
#[derive(Default)]
pub(crate) struct Register {
    events: Vec<Event>,
}

/// A write that has been sent. If it is never ended, it may take effect at any time.
#[derive(Clone, Copy)]
pub(crate) struct Sent(usize);

/// What is known of a write that can no longer take effect.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    Applied,
    Unknown,
    NotApplied,
}

impl Register {
    pub(crate) fn send(&mut self, step: Step, now: u64) -> Sent {
        assert!(self.events.len() < u128::BITS as usize, "a story is shorter than that");
        self.events.push(Event { step, start: now, end: u64::MAX, is_certain: false });
        Sent(self.events.len() - 1)
    }

    pub(crate) fn end(&mut self, Sent(index): Sent, ending: Ending, now: u64) {
        let event = &mut self.events[index];
        event.is_certain = ending == Ending::Applied;
        event.end = if ending == Ending::NotApplied { 0 } else { now };
    }

    /// Whether anyone has ever asked for the file to be purged.
    pub(crate) fn was_ever_cleared(&self) -> bool {
        self.events.iter().any(|event| event.step == Step::Clear)
    }

    /// Whether a purge may have taken effect since this write was sent.
    pub(crate) fn is_overlapped_by_a_purge(&self, Sent(index): Sent) -> bool {
        self.events.iter().any(|it| it.step == Step::Clear && it.end > self.events[index].start)
    }

    /// Whether the file was known to be there before `time`.
    pub(crate) fn was_set_before(&self, time: u64) -> bool {
        let shows_it = |step| matches!(step, Step::Set | Step::Saw { is_there: true });
        self.events.iter().any(|it| shows_it(it.step) && it.is_certain && it.end < time)
    }

    /// Whether some order of the events explains every answer. The register starts clear.
    pub(crate) fn is_linearizable(&self) -> bool {
        self.can_finish(0, false, &mut HashSet::new())
    }

    /// Searches the orders that begin with the events in the bit set `placed`.
    fn can_finish(&self, placed: u128, is_there: bool, tried: &mut HashSet<(u128, bool)>) -> bool {
        let events = |wanted: bool| {
            let all = self.events.iter().enumerate();
            all.filter(move |(index, _)| (placed >> index & 1 == 1) == wanted)
        };
        let owed = events(false).filter(|(_, event)| event.is_certain);
        let Some(deadline) = owed.map(|(_, event)| event.end).min() else { return true };
        let now = events(true).map(|(_, event)| event.start).max().unwrap_or(0);
        tried.insert((placed, is_there))
            && events(false).any(|(index, event)| {
                let after = match event.step {
                    Step::Saw { is_there: seen } if seen != is_there => return false,
                    Step::Saw { .. } => is_there,
                    write => write == Step::Set,
                };
                let is_in_time = event.start < deadline && now < event.end;
                is_in_time
                    && (event.is_certain || after != is_there)
                    && self.can_finish(placed | 1 << index, after, tried)
            })
    }
}

impl fmt::Display for Register {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for &Event { step, start, end, is_certain } in self.events.iter().filter(|it| it.end > 0) {
            let what = match step {
                Step::Set => "stored",
                Step::Clear => "purged",
                Step::Saw { is_there: true } => "seen",
                Step::Saw { is_there: false } => "absent",
            };
            let end = if end == u64::MAX { String::new() } else { end.to_string() };
            write!(out, " {what}{} {start}..{end};", if is_certain { "" } else { "?" })?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::Step::{Clear, Set};
    use super::*;

    const SEEN: Step = Step::Saw { is_there: true };
    const ABSENT: Step = Step::Saw { is_there: false };

    /// Each step follows the one before. Those marked `false` were never answered.
    fn fits(steps: &[(Step, bool)]) -> bool {
        let mut register = Register::default();
        for (time, &(step, is_answered)) in (1..).step_by(2).zip(steps) {
            let sent = register.send(step, time);
            if is_answered {
                register.end(sent, Ending::Applied, time + 1);
            }
        }
        register.is_linearizable()
    }

    #[test]
    fn a_lost_file_and_one_that_comes_back_do_not_fit() {
        assert!(fits(&[(Set, true), (SEEN, true), (Clear, true), (ABSENT, true)]));
        assert!(!fits(&[(Set, true), (ABSENT, true)]));
        assert!(!fits(&[(Set, true), (Clear, true), (SEEN, true)]));
    }

    #[test]
    fn an_unanswered_write_may_take_effect_late_but_not_twice() {
        let (purge, upload) = ((Clear, false), (Set, true));
        assert!(fits(&[upload, purge, (SEEN, true), upload, (ABSENT, true)]));
        assert!(!fits(&[upload, purge, (ABSENT, true), upload, (ABSENT, true)]));
        assert!(!fits(&[(Set, false), (SEEN, true), (Clear, true), (SEEN, true)]));
    }
}
