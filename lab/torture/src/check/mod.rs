//! Checks a history against the promises of `docs/reference/promises.md`.
//!
//! Repositories promise nothing about each other, so each is checked alone. A write whose answer
//! was lost may have taken effect at any time after it was sent, or never. For the deletion of a
//! repository, that leaves out the times in which it is known to have stood.

mod allowed_failures;
mod answers;
mod commits;
mod linearizable;
pub(crate) mod register;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use self::allowed_failures::Circumstances;
use crate::history::{Answer, Call, History, Id, Operation, Survivals, Switch};

/// The store's `--upload-timeout` in a run. An upload that lasts this long may be ended.
pub const UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// The promises that a history can break, by their names in `docs/reference/promises.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Promise {
    /// An acknowledged upload reads back.
    Saved,
    /// A read returns the last acknowledged write, or a newer one.
    Fresh,
    /// Migration loses and rolls back nothing.
    Kept,
    /// A range equals the original's.
    Exact,
    /// Nothing that is relied on is collected.
    Reachable,
    /// A commit applies wholly and once, on its stated parent, or not at all.
    Atomic,
    /// What was purged or deleted stays gone.
    Deleted,
    /// Knowing a name or a hash grants nothing.
    Private,
    /// Honest requests are never refused for good, and fail only when a fault excuses it.
    Served,
}

/// Evidence that a promise was broken.
#[derive(Debug, Serialize)]
pub struct Violation {
    /// Which one.
    pub promise: Promise,
    /// How, in a sentence.
    pub summary: String,
    /// The offending operation, and then those that it contradicts.
    pub evidence: Vec<Operation>,
}

/// One repository's share of a history.
#[derive(Default)]
struct Repository<'a> {
    operations: Vec<&'a Operation>,
    /// When each deletion of the repository may have taken effect.
    deletions: Vec<Range<u64>>,
    /// The same for the purges of each file.
    purges: HashMap<Id, Vec<Range<u64>>>,
    /// When the operator first saw that it was switched.
    switched_us: Option<u64>,
}

/// Every broken promise that the history shows, earliest first.
pub fn check<'a>(history: &'a History) -> Vec<Violation> {
    let mut repositories: BTreeMap<&str, Repository<'_>> = BTreeMap::new();
    for Switch { repository, switched_us: seen_us, .. } in &history.switches {
        let switched_us = &mut repositories.entry(repository).or_default().switched_us;
        *switched_us = Some(switched_us.map_or(*seen_us, |other_us| other_us.min(*seen_us)));
    }
    let without_hearsay = |operation: &'a Operation| {
        let was_switched = repositories
            .get(&*operation.repository)
            .is_some_and(|it| it.was_switched_for(operation));
        match Circumstances::of(operation, &history.faults, was_switched).allow_a_relayed_error() {
            // It says nothing of the repository, but a write that was denied still has no effect.
            true => Cow::Owned(Operation { answer: Answer::Unsent, ..operation.clone() }),
            false => Cow::Borrowed(operation),
        }
    };
    let operations: Vec<_> = history.operations.iter().map(without_hearsay).collect();
    for operation in &operations {
        let repository = repositories.entry(&operation.repository).or_default();
        repository.operations.push(operation);
        if let Call::Purge { content } = operation.call {
            repository.purges.entry(content).or_default().extend(operation.effect_us());
        }
    }
    let mut violations = Vec::new();
    for repository in repositories.values_mut() {
        let survivals = Survivals::shown_by(&repository.operations);
        let deletions = repository.operations.iter().flat_map(|it| survivals.deletion_us(it));
        repository.deletions = deletions.collect();
        let mut unordered = linearizable::check(repository, &survivals);
        // That lets a lost deletion happen once in each of its times, and this only once in all.
        if unordered.is_empty() && repository.deletions.iter().any(|it| it.end == u64::MAX) {
            unordered = linearizable::check(repository, &Survivals::default());
        }
        violations.extend(unordered);
        violations.extend(commits::check(repository));
        violations.extend(answers::check(repository, &history.faults));
    }
    violations.sort_by_key(|violation| violation.evidence[0].end_us);
    violations
}

impl Repository<'_> {
    fn was_switched_for(&self, operation: &Operation) -> bool {
        self.switched_us.is_some_and(|time_us| time_us < operation.start_us)
    }

    fn purges(&self, content: Id) -> &[Range<u64>] {
        self.purges.get(&content).map_or(&[], Vec::as_slice)
    }
}

fn overlaps(spans: &[Range<u64>], span: &Range<u64>) -> bool {
    spans.iter().any(|other| other.start <= span.end && span.start <= other.end)
}

impl Violation {
    fn new(promise: Promise, summary: impl Into<String>, evidence: &[&Operation]) -> Self {
        let evidence = evidence.iter().map(|&operation| operation.clone()).collect();
        Self { promise, summary: summary.into(), evidence }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Operation { repository, start_us: origin_us, .. } = &self.evidence[0];
        let promise = format!("{:?}", self.promise).to_lowercase();
        writeln!(formatter, "{promise}: {} ({repository}, at {origin_us})", self.summary)?;
        let milliseconds = |time_us: &u64| (*time_us as f64 - *origin_us as f64) / 1e3;
        for Operation { server, start_us, end_us, call, answer, .. } in &self.evidence {
            let (start, end) = (milliseconds(start_us), milliseconds(end_us));
            let answer = format!("{answer:?}");
            writeln!(
                formatter,
                "  {start:+10.1} {end:+10.1} ms {server} {call:?} -> {answer:.300}"
            )?;
        }
        Ok(())
    }
}
