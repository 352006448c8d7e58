//! Whether the reads and writes of one register could have happened one at a time.
//!
//! This is just-in-time linearization (Lowe, 2017): walk through time with the set of states that
//! could hold, and order an open operation only when one has to end. Two things keep that set small
//! with thousands of lost answers. A read is ordered as soon as the value suits it, which costs
//! nothing. A lost write is ordered only when a read needs it, or when its time is up.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crate::history::Id;

/// What a register holds. It starts as `None`.
pub(crate) type Value = Option<Id>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Read,
    Write,
    /// Takes effect once between its start and its end, which may be `u64::MAX`, or never.
    LostWrite,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Access {
    pub action: Action,
    pub value: Value,
    pub start_us: u64,
    pub end_us: u64,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    value: Value,
    /// The open accesses that have been ordered already.
    ordered: BTreeSet<usize>,
    /// How many lost writes of each value have been used.
    spent: BTreeMap<Value, usize>,
}

struct Search<'a> {
    accesses: &'a [Access],
    hidden_from_us: &'a HashMap<Id, u64>,
    open: Vec<usize>,
    /// How many lost writes of each value have started.
    lost: BTreeMap<Value, usize>,
}

/// The index of the first access that no order can explain.
///
/// A value listed in `hidden_from_us` may also read as `None` from that time on, as a path does
/// whose file is purged.
pub(crate) fn first_impossible(
    accesses: &[Access],
    hidden_from_us: &HashMap<Id, u64>,
) -> Option<usize> {
    let reads = accesses.iter().filter(|access| access.action == Action::Read);
    let ever_read: BTreeSet<Value> = reads.map(|access| access.value).collect();
    let mut moments = Vec::with_capacity(2 * accesses.len());
    for (index, access) in accesses.iter().enumerate() {
        moments.push((access.start_us, false, index));
        if access.action != Action::LostWrite || access.end_us != u64::MAX {
            moments.push((access.end_us, true, index));
        }
    }
    moments.sort_unstable();

    let mut search = Search { accesses, hidden_from_us, open: Vec::new(), lost: BTreeMap::new() };
    let mut states = vec![State { value: None, ordered: BTreeSet::new(), spent: BTreeMap::new() }];
    for (_, ends, index) in moments {
        let Access { action, value, .. } = accesses[index];
        if action == Action::LostWrite {
            // Values that are only ever seen as nothing need not be told apart.
            let is_hidden = value.is_none_or(|id| hidden_from_us.contains_key(&id));
            let seen_as =
                if ever_read.contains(&value) { Some(value) } else { is_hidden.then_some(None) };
            match seen_as {
                Some(value) if ends => states = search.expire(states, index, value),
                Some(value) => *search.lost.entry(value).or_default() += 1,
                None => {}
            }
        } else if ends {
            states = search.close(states, index);
            if states.is_empty() {
                return Some(index);
            }
        } else {
            search.open.push(index);
            states.iter_mut().for_each(|state| search.order_reads(state));
        }
    }
    None
}

impl Search<'_> {
    fn suits(&self, value: Value, read: &Access) -> bool {
        let hidden = |id| self.hidden_from_us.get(&id).is_some_and(|&from| from <= read.end_us);
        value == read.value || read.value.is_none() && value.is_some_and(hidden)
    }

    fn order_reads(&self, state: &mut State) {
        for &index in &self.open {
            let access = &self.accesses[index];
            if access.action == Action::Read && self.suits(state.value, access) {
                state.ordered.insert(index);
            }
        }
    }

    /// Every state that follows from one of `pending`, and in which `ending` has been ordered.
    fn close(&mut self, mut pending: Vec<State>, ending: usize) -> Vec<State> {
        let mut seen = BTreeSet::new();
        let mut closed: Vec<State> = Vec::new();
        while let Some(mut state) = pending.pop() {
            if state.ordered.remove(&ending) {
                if !closed.iter().any(|other| other.covers(&state)) {
                    closed.retain(|other| !state.covers(other));
                    closed.push(state);
                }
            } else if seen.insert(state.clone()) {
                self.successors(&state, &mut pending);
            }
        }
        self.open.retain(|&index| index != ending);
        closed
    }

    /// The states in which a lost write has been ordered by its end, or never will be.
    fn expire(&mut self, states: Vec<State>, ending: usize, value: Value) -> Vec<State> {
        self.open.push(ending);
        let is_unspent = |state: &&State| state.spent.get(&value) < self.lost.get(&value);
        let unspent = states.iter().filter(is_unspent).cloned().collect();
        *self.lost.entry(value).or_default() -= 1;
        let mut expired = self.close(unspent, ending);
        for mut state in states {
            // If any was used, it may as well have been this one, which leaves the others.
            state.spent.entry(value).and_modify(|spent| *spent = spent.saturating_sub(1));
            state.spent.retain(|_, spent| *spent > 0);
            if !expired.iter().any(|other| other.covers(&state)) {
                expired.retain(|other| !state.covers(other));
                expired.push(state);
            }
        }
        expired
    }

    fn successors(&self, state: &State, successors: &mut Vec<State>) {
        let holding = |value| {
            let mut next = State { value, ..state.clone() };
            self.order_reads(&mut next);
            next
        };
        for &index in self.open.iter().filter(|index| !state.ordered.contains(index)) {
            let access = &self.accesses[index];
            if access.action != Action::Read {
                let mut next = holding(access.value);
                next.ordered.insert(index);
                successors.push(next);
                continue;
            }
            for (&value, started) in &self.lost {
                if self.suits(value, access) && state.spent.get(&value).unwrap_or(&0) < started {
                    let mut next = holding(value);
                    *next.spent.entry(value).or_default() += 1;
                    successors.push(next);
                }
            }
        }
    }
}

impl State {
    /// Whether whatever can follow `other` can follow this too.
    fn covers(&self, other: &Self) -> bool {
        self.value == other.value
            && self.ordered == other.ordered
            && self.spent.iter().all(|(value, spent)| other.spent.get(value) >= Some(spent))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::{Access, Action, Value, first_impossible};
    use crate::history::Id;

    /// The definition itself: tries every order.
    fn some_order_exists(value: Value, left: &[Access]) -> bool {
        let certain = || left.iter().filter(|access| access.action != Action::LostWrite);
        let Some(first_end_us) = certain().map(|access| access.end_us).min() else { return true };
        left.iter().enumerate().any(|(index, next)| {
            let mut rest = [&left[..index], &left[index + 1..]].concat();
            rest.retain(|it| it.action != Action::LostWrite || next.start_us <= it.end_us);
            next.start_us <= first_end_us
                && (next.action != Action::Read || next.value == value)
                && some_order_exists(next.value, &rest)
        })
    }

    /// For random histories, counts by whether an order exists and then by whether one was found.
    fn verdicts(do_lost_writes_end: bool) -> [[u32; 2]; 2] {
        let mut random = StdRng::seed_from_u64(1);
        let mut verdicts = [[0; 2]; 2];
        for _ in 0..30_000 {
            let mut access = || {
                let start_us = random.random_range(0..20);
                let actions = [Action::Read, Action::Read, Action::Write, Action::LostWrite];
                let action = actions[random.random_range(0..4)];
                let value = [None, Some(Id(1)), Some(Id(2))][random.random_range(0..3)];
                let end_us = start_us + random.random_range(0..8);
                let is_endless =
                    action == Action::LostWrite && !(do_lost_writes_end && random.random_bool(0.7));
                Access {
                    action,
                    value,
                    start_us,
                    end_us: if is_endless { u64::MAX } else { end_us },
                }
            };
            let accesses: Vec<Access> = (0..9).map(|_| access()).collect();
            let is_found = first_impossible(&accesses, &HashMap::new()).is_none();
            verdicts[usize::from(some_order_exists(None, &accesses))][usize::from(is_found)] += 1;
        }
        verdicts
    }

    #[test]
    fn agrees_with_trying_every_order() {
        let [[caught, missed], [false_alarms, passed]] = verdicts(false);
        assert_eq!((missed, false_alarms), (0, 0));
        assert!(caught.min(passed) > 5_000, "{caught} {passed}");
    }

    /// Lost writes of one value are only counted, so one that ends may stand in for another.
    #[test]
    fn with_lost_writes_that_end_it_raises_no_false_alarm_and_misses_few() {
        let [[caught, missed], [false_alarms, passed]] = verdicts(true);
        assert_eq!(false_alarms, 0);
        assert!(caught.min(passed) > 3_000 && missed < caught / 100, "{caught} {missed} {passed}");
    }
}
