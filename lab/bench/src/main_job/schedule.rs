//! Every pull and push of a run, and when it starts. Nothing here depends on how the server does.

use std::ops::Range;
use std::time::Duration;

use lab_data::Dice;
use lab_driver::{Program, Protocol};

use super::estate::Estate;
use super::users::{Credential, programs};
use super::workload::{PUSH_SHARE, Workload};

/// Ranges run from one tensor's worth to the piece that hf_transfer asks for.
const LEAST_RANGE_BYTES: u64 = 64 << 10;
const MAX_RANGE_BYTES: u64 = 10 << 20;

#[derive(Debug, Clone)]
pub(crate) struct Transfer {
    pub(crate) start: Duration,
    pub(crate) program: Program,
    pub(crate) credential: Credential,
    /// Whether a pull first asks for the branch's commit, and then names that, as a snapshot does.
    pub(crate) by_commit: bool,
    pub(crate) model: usize,
    pub(crate) version: usize,
    pub(crate) kind: Kind,
}

#[derive(Debug, Clone)]
pub(crate) enum Kind {
    Pull(Range<u64>),
    /// Adds the next version to the model's chain.
    Push,
}

/// The transfers, in the order of their starts.
pub(crate) fn schedule(workload: &Workload, estate: &Estate) -> Vec<Transfer> {
    let mut dice = Dice::new(workload.seed, u64::MAX);
    let mut transfers = pulls(workload, estate, &mut dice);
    if !workload.shape.pulls_only {
        transfers.extend(pushes(workload, estate, &mut dice));
    }
    transfers.sort_by_key(|transfer| transfer.start);
    transfers
}

/// Repositories are chosen by Zipf's law. Half the pulls want the newest checkpoint and half any,
/// and half want a whole file and half a range. Half of the library's pulls are snapshots.
fn pulls(workload: &Workload, estate: &Estate, dice: &mut Dice) -> Vec<Transfer> {
    let mut total_weight = 0.0;
    let thresholds = (1..=estate.models.len()).map(|rank| {
        total_weight += 1.0 / rank as f64;
        total_weight
    });
    let thresholds: Vec<f64> = thresholds.collect();

    let (mut pulls, mut bytes) = (Vec::new(), 0.0);
    while bytes < workload.read_bytes() {
        let drawn = dice.fraction() * total_weight;
        let is_hot = workload.shape.hot_file && dice.below(2) == 0;
        let model = if is_hot { 0 } else { thresholds.partition_point(|&it| it < drawn) };
        let versions = &estate.models[model].versions;
        let drawn =
            if is_hot { usize::MAX } else { dice.below(2 * versions.len() as u64) as usize };
        let version = drawn.min(versions.len() - 1);
        let size = versions[version].size();
        let length = match dice.below(2) {
            0 => size,
            _ => dice.log_uniform(LEAST_RANGE_BYTES, MAX_RANGE_BYTES.min(size / 2)),
        };
        let offset = dice.below(size - length);
        bytes += length as f64;
        let programs = programs(Protocol::BOTH[pulls.len() % 2]);
        let program = programs[dice.below(programs.len() as u64) as usize];
        pulls.push(Transfer {
            // Independent uniform starts are a Poisson process with a known total.
            start: workload.duration().mul_f64(dice.fraction()),
            program,
            credential: Credential::of_reader(&estate.models[model], dice),
            by_commit: program != Program::Curl && dice.below(2) == 0,
            model,
            version,
            kind: Kind::Pull(offset..offset + length),
        });
    }
    pulls
}

/// Training runs save at their own steady pace, so repositories take turns.
fn pushes(workload: &Workload, estate: &Estate, dice: &mut Dice) -> Vec<Transfer> {
    let is_open =
        |model: &usize| !(workload.shape.spare_legacy_hub && estate.models[*model].in_backlog);
    let mut models: Vec<usize> = (0..estate.models.len()).filter(is_open).collect();
    dice.shuffle(&mut models);
    let wanted_bytes = workload.read_bytes() * PUSH_SHARE;
    let (mut pushes, mut bytes) = (Vec::new(), 0.0);
    for (turn, &model) in models.iter().cycle().enumerate() {
        if bytes >= wanted_bytes {
            break;
        }
        let versions = &estate.models[model].versions;
        pushes.push(Transfer {
            start: workload.duration().mul_f64(bytes / wanted_bytes),
            program: programs(Protocol::BOTH[turn % 2])[0],
            credential: Credential::of_member(&estate.models[model], dice),
            by_commit: false,
            model,
            version: versions.len() + turn / models.len(),
            kind: Kind::Push,
        });
        bytes += versions[0].size() as f64;
    }
    pushes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::main_job::workload::{MIGRATION_SHARE, Shape};

    #[test]
    fn every_load_keeps_the_proportions_of_the_main_job() {
        let shape = Shape { seconds: 20, least_estate_bytes: 8_000_000_000, ..Default::default() };
        for gbps in [2.0, 20.0, 250.0] {
            let workload = Workload { seed: 1, gbps, shape };
            let estate = Estate::of(&workload);
            let (mut pulled, mut pushed) = (0, 0);
            for Transfer { model, kind, .. } in schedule(&workload, &estate) {
                match kind {
                    Kind::Pull(range) => pulled += range.end - range.start,
                    Kind::Push => pushed += estate.models[model].versions[0].size(),
                }
            }
            let backlog = estate.models.iter().filter(|model| model.in_backlog);
            let backlog: u64 = backlog.map(|model| model.bytes()).sum();
            for (bytes, share) in [(pulled, 1.0), (pushed, PUSH_SHARE), (backlog, MIGRATION_SHARE)]
            {
                let wanted = share * workload.read_bytes();
                assert!((wanted..wanted * 1.1 + 2e9).contains(&(bytes as f64)), "{gbps}: {share}");
            }
            assert!(estate.cache_bytes() < estate.bytes() / 4);
        }
    }
}
