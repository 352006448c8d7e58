//! The transfers that failed or were given up, each with what is needed to trace it.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::lateness::{Phases, some_of, spent_ms};
use super::record::{Class, Outcome, Sample};

const KINDS_SHOWN: usize = 8;

#[derive(Debug, Serialize)]
pub(super) struct Failed(#[serde(serialize_with = "some_of")] Vec<Failure>);

#[derive(Debug, Serialize)]
struct Failure {
    #[serde(flatten)]
    sample: Sample,
    /// By `STAGE PHASE`.
    spent_ms: BTreeMap<String, f64>,
}

impl Failed {
    pub(super) fn new(samples: &[Sample], phases: &Phases) -> Self {
        let failed = samples.iter().filter(|it| matches!(it.outcome, Outcome::Failed(_)));
        let failure = |it: &Sample| Failure { sample: it.clone(), spent_ms: spent_ms(it, phases) };
        Self(failed.map(failure).collect())
    }

    /// The commonest values of `key`, each with its count.
    fn commonest(&self, key: impl Fn(&Failure) -> String) -> String {
        let mut counts = BTreeMap::<_, usize>::new();
        self.0.iter().for_each(|failure| *counts.entry(key(failure)).or_default() += 1);
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        let shown = counts.iter().take(KINDS_SHOWN).map(|(key, count)| format!("{key}: {count}"));
        Vec::from_iter(shown).join(", ")
    }
}

impl fmt::Display for Failed {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return Ok(());
        }
        let pushes = self.0.iter().filter(|it| it.sample.class == Class::Push).count();
        writeln!(out, "  failed      {} pulls and {pushes} pushes", self.0.len() - pushes)?;
        let longest = |failure: &Failure| {
            let longest = failure.spent_ms.iter().max_by(|a, b| a.1.total_cmp(b.1));
            longest.map(|(place, _)| place.clone()).unwrap_or_default()
        };
        writeln!(out, "    longest in  {}", self.commonest(longest))?;
        writeln!(out, "    of model    {}", self.commonest(|it| it.sample.model.to_string()))?;
        writeln!(out, "    at server   {}", self.commonest(|it| it.sample.server.clone()))?;
        writeln!(out, "    by client   {}", self.commonest(|it| it.sample.client.clone()))
    }
}
