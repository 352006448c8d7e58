//! **saved**, **fresh** and **kept** for one key of a bucket: all that clients were told of it must fit
//! one order, in which each write takes effect at most once. One whose outcome is unknown may do so at
//! any later time.

use std::collections::HashSet;
use std::fmt;

use tessera_keyspace::Condition;

/// What a key names. Each write has a number of its own, but many have the same ETag.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Version {
    pub(crate) number: usize,
    pub(crate) etag: String,
}

#[derive(Clone, Debug)]
pub(crate) enum Step {
    Write(Condition, Option<Version>),
    /// A write was told that this does not hold.
    Refused(Condition),
    Read(Option<Version>),
    /// A listing shows only the ETag.
    Listed(Option<String>),
}

struct Event {
    step: Step,
    start: u64,
    /// `None` if it may or may not take effect.
    end: Option<u64>,
}

#[derive(Default)]
pub(crate) struct KeyHistory {
    events: Vec<Option<Event>>,
}

impl KeyHistory {
    /// Adds a write whose outcome is unknown so far, and returns its place.
    pub(crate) fn send(&mut self, step: Step, start: u64) -> usize {
        assert!(self.events.len() < u128::BITS as usize, "a story is shorter than that");
        self.events.push(Some(Event { step, start, end: None }));
        self.events.len() - 1
    }

    /// Says what an operation turned out to be. `None` if it certainly did nothing.
    pub(crate) fn end(&mut self, place: usize, step: Option<Step>, end: u64) {
        let event = self.events[place].take().zip(step);
        self.events[place] = event.map(|(event, step)| Event { step, end: Some(end), ..event });
    }

    /// Whether some order explains every answer. The key names nothing at first.
    pub(crate) fn is_linearizable(&self) -> bool {
        self.can_finish(0, &None, &mut HashSet::new())
    }

    fn can_finish(
        &self,
        placed: u128,
        now: &Option<Version>,
        tried: &mut HashSet<(u128, Option<usize>)>,
    ) -> bool {
        let all = self.events.iter().enumerate().filter_map(|(at, it)| Some((at, it.as_ref()?)));
        let left = all.filter(|(at, _)| placed >> at & 1 == 0);
        let Some(deadline) = left.clone().filter_map(|(_, it)| it.end).min() else { return true };
        let holds = |condition: &Condition| match (condition, now) {
            (Condition::Absent, now) => now.is_none(),
            (Condition::Present(etag), Some(now)) => etag.as_ref().is_none_or(|it| *it == now.etag),
            (condition, _) => *condition == Condition::None,
        };
        let after = |event: &Event| match &event.step {
            Step::Write(condition, version) => holds(condition).then(|| version.clone()),
            Step::Refused(condition) => (!holds(condition)).then(|| now.clone()),
            Step::Read(seen) => (seen == now).then(|| now.clone()),
            Step::Listed(etag) => {
                (etag.as_ref() == now.as_ref().map(|it| &it.etag)).then(|| now.clone())
            }
        };
        tried.insert((placed, now.as_ref().map(|it| it.number)))
            && left.filter(|(_, it)| it.start < deadline).any(|(at, event)| {
                after(event).is_some_and(|next| self.can_finish(placed | 1 << at, &next, tried))
            })
    }
}

impl fmt::Display for KeyHistory {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut events = self.events.iter().flatten();
        events.try_for_each(|Event { step, start, end }| write!(out, "\n{start}..{end:?} {step:?}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step follows the one before. Those marked `false` were never answered.
    fn fits(steps: &[(Step, bool)]) -> bool {
        let mut history = KeyHistory::default();
        for (time, (step, is_answered)) in (1..).step_by(2).zip(steps) {
            let place = history.send(step.clone(), time);
            if *is_answered {
                history.end(place, Some(step.clone()), time + 1);
            }
        }
        history.is_linearizable()
    }

    #[test]
    fn an_unanswered_write_may_take_effect_late_but_not_twice() {
        let version = |number| Some(Version { number, etag: "same".into() });
        let put =
            |number, is_answered| (Step::Write(Condition::None, version(number)), is_answered);
        let read = |number| (Step::Read(version(number)), true);
        assert!(fits(&[put(1, false), put(2, true), read(2), read(1)]));
        assert!(!fits(&[put(1, false), read(1), put(2, true), read(1)]));
        assert!(!fits(&[put(1, true), (Step::Listed(None), true)]));
        assert!(!fits(&[(Step::Refused(Condition::Absent), true)]));
    }
}
