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
    for (number, run) in runs.iter().enumerate() {
        let mut phases = Vec::new();
        if run.kind == Kind::Main {
            let differs =
                |it: &Run| (&it.program, &it.environment) != (&run.program, &run.environment);
            phases.extend(previous.is_some_and(differs).then_some(Phase::StopNodes));
            phases.extend([Phase::StartNodes, Phase::Prepare]);
        }
        if run.kind.needs_nodes() {
            phases.extend([Phase::StopNodes, Phase::MakeCold]);
            previous = Some(run);
        }
        phases.extend([Phase::Play, Phase::Report]);
        steps.extend(phases.into_iter().map(|phase| step(Some(number), phase)));
    }
    steps
}

/// The first step of the run that follows this step's, or the end.
pub(super) fn next_run(steps: &[Step], step: usize) -> usize {
    (step..steps.len()).find(|&later| steps[later].run != steps[step].run).unwrap_or(steps.len())
}
