//! When the deletions of one repository may have taken effect.
//!
//! A deletion whose answer was lost would excuse the loss of anything, at any later time. But it takes
//! all that the repository holds. So it cannot have happened between the making of a commit and any
//! later answer that shows that commit, since a commit's id is never used again.

use std::collections::HashMap;
use std::ops::Range;

use super::{Answer, Call, Id, Operation};

/// The times in which a repository is known to have stood, in order and apart from each other.
#[derive(Default)]
pub(crate) struct Survivals(Vec<Range<u64>>);

impl Survivals {
    /// `operations` are those of one repository.
    pub(crate) fn shown_by(operations: &[&Operation]) -> Self {
        let mut spans_us = HashMap::new();
        for operation in operations {
            if let Answer::Committed(id) = operation.answer {
                spans_us.insert(id, operation.end_us..operation.end_us);
            }
        }
        for operation in operations {
            for id in commits_shown(&operation.answer) {
                spans_us.entry(id).and_modify(|span| span.end = span.end.max(operation.start_us));
            }
        }
        let mut spans_us: Vec<_> = spans_us.into_values().filter(|it| !it.is_empty()).collect();
        spans_us.sort_by_key(|span| span.start);
        let mut merged: Vec<Range<u64>> = Vec::new();
        for span in spans_us {
            match merged.last_mut() {
                Some(last) if span.start < last.end => last.end = last.end.max(span.end),
                _ => merged.push(span),
            }
        }
        Self(merged)
    }

    /// When this operation may have deleted the repository.
    pub(crate) fn deletion_us(&self, operation: &Operation) -> Vec<Range<u64>> {
        let effect_us = operation.effect_us().filter(|_| operation.call == Call::DeleteRepository);
        let Some(mut left) = effect_us else { return Vec::new() };
        if operation.acknowledged() {
            return vec![left];
        }
        let mut gaps = Vec::new();
        for survival in &self.0 {
            gaps.extend((left.start <= survival.start).then_some(left.start..survival.start));
            left.start = left.start.max(survival.end);
        }
        gaps.push(left);
        gaps
    }
}

fn commits_shown(answer: &Answer) -> Vec<Id> {
    match answer {
        Answer::File { commit, .. } => Vec::from_iter(*commit),
        Answer::Tree { commit, .. } => vec![*commit],
        Answer::Refs(refs) => refs.iter().map(|&(_, commit)| commit).collect(),
        Answer::Log(log) => log.iter().map(|&(commit, _)| commit).collect(),
        _ => Vec::new(),
    }
}
