//! Which step a visit is at, and when it goes on: once every machine has finished the step, has
//! fallen silent or has passed the step's limit. A machine that was left behind may come back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::step::{Phase, Step, next_run};
use crate::main_job::record::Record;

/// A machine that is not heard for so long is no longer waited for.
const SILENCE: Duration = Duration::from_secs(15);
/// How long after the operator's machine the others may start.
const TIME_TO_JOIN: Duration = Duration::from_secs(120);

/// What a machine recorded in a step, or why it failed.
pub(super) type Outcome = Result<Vec<Record>, String>;

/// The step that is to be taken now.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Turn {
    pub(super) step: usize,
    /// How long ago it began.
    pub(super) age: Duration,
    /// The machines that did not finish the step before it well. They get no load and make none.
    pub(super) absent: BTreeSet<String>,
}

pub(super) struct Progress {
    steps: Vec<Step>,
    operator: String,
    step: usize,
    began: Instant,
    /// For each machine, when it will count as silent.
    silent_at: BTreeMap<String, Instant>,
    /// Those that are at work on this step.
    awaited: BTreeSet<String>,
    /// Whether each machine that has finished it did well.
    finished: BTreeMap<String, bool>,
    absent: BTreeSet<String>,
    /// The latest step that a machine has finished. After the operator's restart it is ahead.
    furthest: usize,
    pub(super) records: Vec<Record>,
    /// What went wrong, on which machine.
    pub(super) troubles: Vec<String>,
}

impl Progress {
    pub(super) fn new(steps: Vec<Step>, machines: BTreeSet<String>, operator: &str) -> Self {
        let began = Instant::now();
        Self {
            steps,
            operator: operator.into(),
            step: 0,
            began,
            silent_at: machines.iter().map(|it| (it.clone(), began + TIME_TO_JOIN)).collect(),
            awaited: machines,
            finished: BTreeMap::new(),
            absent: BTreeSet::new(),
            furthest: 0,
            records: Vec::new(),
            troubles: Vec::new(),
        }
    }

    pub(super) fn hear(&mut self, machine: &str) {
        if let Some(silent_at) = self.silent_at.get_mut(machine) {
            *silent_at = Instant::now() + SILENCE;
        }
    }

    /// Notes that a machine has finished `step`. Only its first word on the present step counts.
    pub(super) fn finish(&mut self, machine: &str, step: usize, outcome: Outcome) {
        if step > self.furthest.max(self.step) {
            // The operator has been restarted, so a machine that is not heard now is not merely late.
            let soon = Instant::now() + SILENCE;
            self.silent_at.values_mut().for_each(|at| *at = soon.min(*at));
        }
        self.furthest = self.furthest.max(step);
        if step < self.step || self.finished.contains_key(machine) {
            return;
        }
        self.awaited.remove(machine);
        self.finished.insert(machine.into(), outcome.is_ok());
        match outcome {
            Ok(records) if step == self.step => self.records.extend(records),
            Ok(_) => {}
            Err(failure) => self.complain(machine, &failure),
        }
    }

    /// The present step, unless the machine has finished it.
    pub(super) fn turn_for(&mut self, machine: &str) -> Option<Turn> {
        if self.finished.contains_key(machine) {
            return None;
        }
        self.awaited.insert(machine.into());
        Some(Turn { step: self.step, age: self.began.elapsed(), absent: self.absent.clone() })
    }

    /// Goes on if nobody is left to wait for, and says whether it did.
    pub(super) fn advance(&mut self) -> bool {
        let Some(&Step { phase, limit, .. }) = self.steps.get(self.step) else { return false };
        let is_overdue = self.began.elapsed() > limit + SILENCE;
        let is_silent = |it: &String| self.silent_at.get(it).is_none_or(|at| *at < Instant::now());
        let is_lost = |it: &&String| **it != self.operator && (is_overdue || is_silent(it));
        for machine in Vec::from_iter(self.awaited.iter().filter(is_lost).cloned()) {
            self.awaited.remove(&machine);
            self.complain(&machine, if is_overdue { "it is overdue" } else { "it is silent" });
        }
        if !self.awaited.is_empty() {
            return false;
        }
        let did_well = |machine: &String| self.finished.get(machine) == Some(&true);
        self.absent = self.silent_at.keys().filter(|it| !did_well(it)).cloned().collect();
        self.step = if self.furthest > self.step {
            next_run(&self.steps, self.furthest)
        } else if phase == Phase::Prepare && !did_well(&self.operator) {
            next_run(&self.steps, self.step)
        } else {
            self.step + 1
        };
        self.awaited = std::mem::take(&mut self.finished).into_keys().collect();
        self.began = Instant::now();
        true
    }

    fn complain(&mut self, machine: &str, failure: &str) {
        let phase = self.steps.get(self.step).map_or(Phase::Report, |step| step.phase);
        let trouble = format!("{machine}, in {phase:?}: {failure}");
        // A thousand machines may fail alike, each with the end of a log.
        if self.troubles.len() < 5 {
            eprintln!("{trouble}");
        }
        self.troubles.push(trouble);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::main_job::machines::step::steps;

    /// Two main jobs on the machines `operator`, `a` and `b`.
    fn visit() -> Progress {
        let runs = ["1".parse().unwrap(), "2".parse().unwrap()];
        Progress::new(steps(&runs, 5), ["operator", "a", "b"].map(String::from).into(), "operator")
    }

    fn finish(progress: &mut Progress, machines: &[&str]) -> bool {
        for machine in machines {
            progress.hear(machine);
            progress.finish(machine, progress.step, Ok(Vec::new()));
        }
        progress.advance()
    }

    #[tokio::test(start_paused = true)]
    async fn a_dead_machine_is_waited_for_once_and_may_come_back() {
        let mut progress = visit();
        assert!(finish(&mut progress, &["operator", "a", "b"]));
        assert!(!finish(&mut progress, &["operator", "a"]));
        sleep(SILENCE * 2).await;
        assert!(progress.advance());
        assert_eq!(Vec::from_iter(progress.turn_for("a").unwrap().absent), ["b"]);
        assert!(finish(&mut progress, &["operator", "a"]));

        progress.hear("b");
        assert_eq!(progress.turn_for("b").unwrap().step, 3);
        assert!(!finish(&mut progress, &["operator", "a"]));
        assert!(finish(&mut progress, &["b"]));
        assert!(progress.turn_for("a").unwrap().absent.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_machine_that_fails_or_hangs_is_named_and_left_out() {
        let mut progress = visit();
        progress.finish("a", 0, Err("no disk".into()));
        sleep(progress.steps[0].limit + SILENCE * 2).await;
        progress.hear("b");
        assert!(finish(&mut progress, &["operator"]));
        assert_eq!(Vec::from_iter(progress.turn_for("a").unwrap().absent), ["a", "b"]);
        let expected = ["a, in StartEngines: no disk", "b, in StartEngines: it is overdue"];
        assert_eq!(progress.troubles, expected);
    }

    #[tokio::test]
    async fn a_run_is_skipped_if_it_was_not_prepared_or_the_operator_restarted_in_it() {
        let mut restarted = visit();
        restarted.finish("a", 4, Ok(Vec::new()));
        assert!(finish(&mut restarted, &["operator", "b"]));

        let mut unprepared = visit();
        while unprepared.steps[unprepared.step].phase != Phase::Prepare {
            finish(&mut unprepared, &["operator", "a", "b"]);
        }
        unprepared.finish("operator", unprepared.step, Err("no worker".into()));
        assert!(finish(&mut unprepared, &["a", "b"]));
        for progress in [restarted, unprepared] {
            let step = progress.steps[progress.step];
            assert_eq!((step.run, step.phase), (Some(1), Phase::StartNodes));
        }
    }
}
