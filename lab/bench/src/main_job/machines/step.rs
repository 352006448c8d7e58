//! The steps of a visit. Every machine works out the same list from its command line.

use std::time::Duration;

use super::run::{Kind, Run};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    /// Starts etcd, Ceph, the legacy hub and nginx.
    StartEngines,
    StopNodes,
    /// Starts those that are not running.
    StartNodes,
    /// Shows the tokens, and migrates the part of the estate that has switched before the run.
    Prepare,
    /// Starts the nodes with empty caches, and empties Ceph's.
    MakeCold,
    Play,
    Report,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Step {
    /// The run that it belongs to. The first step belongs to none.
    pub(super) run: Option<usize>,
    pub(super) phase: Phase,
    /// A machine that takes longer over its part has failed.
    pub(super) limit: Duration,
}

pub(super) fn steps(runs: &[Run], load_seconds: u64) -> Vec<Step> {
    let step = |run, phase| {
        let seconds = match phase {
            Phase::StopNodes => 30,
            Phase::StartNodes | Phase::MakeCold => 150,
            Phase::StartEngines | Phase::Prepare | Phase::Report => 600,
            Phase::Play => load_seconds + 300,
        };
        Step { run, phase, limit: Duration::from_secs(seconds) }
    };
    let (mut steps, mut previous) = (vec![step(None, Phase::StartEngines)], None::<&Run>);
    let mut add =
        |run, phases: &[Phase]| steps.extend(phases.iter().map(|&phase| step(Some(run), phase)));
    let mut runs = runs.iter().enumerate().peekable();
    while let Some((number, run)) = runs.next() {
        if run.kind == Kind::Main {
            let differs = |it: &Run| {
                (&it.program, &it.environment) != (&run.program, &run.environment)
                    || it.kind == Kind::Migration
            };
            add(number, previous.is_some_and(differs).then_some(Phase::StopNodes).as_slice());
            add(number, &[Phase::StartNodes, Phase::Prepare]);
            // Machines are paid for by the minute, so nginx runs while the tokens go stale.
            if let Some((reference, _)) = runs.next_if(|(_, next)| next.kind == Kind::Nginx) {
                add(reference, &[Phase::Play, Phase::Report]);
            }
        }
        if run.kind.needs_nodes() {
            add(number, &[Phase::StopNodes, Phase::MakeCold]);
            previous = Some(run);
        }
        add(number, &[Phase::Play, Phase::Report]);
    }
    steps
}

/// The step after the last one of this step's run.
pub(super) fn next_run(steps: &[Step], step: usize) -> usize {
    let last = steps.iter().rposition(|it| Some(it.run) == steps.get(step).map(|it| it.run));
    last.map_or(steps.len(), |last| last + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nginx_runs_between_a_main_jobs_preparation_and_its_load() {
        let steps = steps(&["1", "1,nginx", "1,pulls"].map(|it| it.parse().unwrap()), 5);
        let of = |phase| Vec::from_iter((0..steps.len()).filter(|&it| steps[it].phase == phase));
        let (prepared, played) = (of(Phase::Prepare)[0], of(Phase::Play));
        assert_eq!(Vec::from_iter(played.iter().map(|&it| steps[it].run.unwrap())), [1, 0, 2]);
        assert_eq!(played[0], prepared + 1);
        assert_eq!(steps[next_run(&steps, prepared)].run, Some(2));
    }
}
