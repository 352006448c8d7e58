//! The main job's pulls of its most popular repositories, on a large cluster in virtual time.

use std::time::Duration;

use anyhow::{Result, ensure};
use lab_simulation::popular::{Cluster, Outcome, Pull};

use super::table::Table;
use crate::main_job::estate::Estate;
use crate::main_job::schedule::{Kind, schedule};
use crate::main_job::workload::{Shape, Workload, allowed_seconds};

/// The estate and the caches are those of a main job of this length.
const MAIN_JOB_SECONDS: u64 = 20;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// A fifth of them are fronts. Their caches take 50 MB of memory each.
    #[arg(long, default_value_t = 124)]
    gateways: usize,
    #[arg(long, default_value_t = 118)]
    disks: usize,
    /// The load of the whole main job.
    #[arg(long, default_value_t = 54.0)]
    gbps: f64,
    /// Only so many of the most popular repositories are stored and pulled.
    #[arg(long, default_value_t = 24)]
    repositories: usize,
    /// Only the pulls that start within this time are played.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Gives half of all pulls to one file.
    #[arg(long)]
    hot_file: bool,
    /// So many gateways freeze after a second.
    #[arg(long, default_value_t = 0)]
    frozen: usize,
    /// The share of each disk's speed that the other repositories take.
    #[arg(long, value_name = "PERCENT", default_value_t = 30, value_parser = clap::value_parser!(u8).range(..100))]
    other_reads: u8,
    /// The share of the time for which each machine waits for its host.
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..100))]
    stalled: u8,
    /// Decides the bytes, the schedule and where packs lie [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
}

pub(super) fn run(args: Args) -> Result<Table> {
    let Args { gateways, disks, gbps, repositories, seconds, hot_file, frozen, seed, .. } = args;
    let [other_reads, stalled] = [args.other_reads, args.stalled].map(|it| f64::from(it) / 100.0);
    ensure!(gateways >= 5 && disks >= 3, "it needs five gateways and three disks");
    let seed = seed.unwrap_or_else(rand::random);
    let shape = Shape { seconds: MAIN_JOB_SECONDS, hot_file, pulls_only: true, ..Shape::default() };
    let workload = Workload { seed, gbps, shape };
    let estate = Estate::of(&workload);
    let pulls = schedule(&workload, &estate).into_iter().filter_map(|it| {
        let Kind::Pull(range) = it.kind else { return None };
        Some(Pull { start: it.start, repository: it.model, version: it.version, range })
    });
    let is_played = |it: &Pull| it.repository < repositories && it.start.as_secs() < seconds;
    let pulls = Vec::from_iter(pulls.filter(is_played));
    ensure!(!pulls.is_empty(), "there is no pull to play");
    let files =
        Vec::from_iter(estate.models.iter().take(repositories).map(|it| it.versions.clone()));
    let (fronts, cache_bytes) = (gateways / 5, estate.cache_bytes());
    let frozen = (frozen, Duration::from_secs(1));
    let cluster =
        Cluster { seed, gateways, fronts, disks, cache_bytes, frozen, other_reads, stalled };
    let sizes = Vec::from_iter(pulls.iter().map(|it| it.range.end - it.range.start));
    let Outcome { times, disk_bytes, keeper_bytes } =
        super::on_own_thread(move || cluster.play(&files, &pulls));

    let ended = || sizes.iter().zip(&times).filter_map(|(size, time)| Some((*size, (*time)?)));
    let served_bytes = ended().map(|(size, _)| size).sum::<u64>() as f64;
    let on_time = ended().filter(|(size, time)| time.as_secs_f64() <= allowed_seconds(*size));
    let mut waits =
        Vec::from_iter(times.iter().map(|it| it.map_or(1e4, |it| it.as_millis() as f64)));
    waits.sort_by(f64::total_cmp);
    let (mut table, case) = (Table::default(), format!("seed {seed}"));
    table.add(&case, "pulls", times.len() as f64);
    table.add(&case, "given up", (times.len() - ended().count()) as f64).at_most(0.0);
    table.add(&case, "on time, %", 100.0 * on_time.count() as f64 / times.len() as f64);
    table.add(&case, "a pull at the median, ms", waits[waits.len() / 2]);
    table.add(&case, "at p99, ms", waits[waits.len() * 99 / 100]);
    table.add(&case, "the longest, ms", waits[waits.len() - 1]);
    for (bytes, of_all, of_one) in [
        (disk_bytes, "bytes from disks for each served", "the busiest disk, MB"),
        (keeper_bytes, "bytes from keepers for each served", "the busiest keeper, MB"),
    ] {
        let (all, most) = (bytes.iter().sum::<u64>(), bytes.into_iter().fold(0, u64::max));
        table.add(&case, of_all, all as f64 / served_bytes);
        table.add(&case, of_one, most as f64 / 1e6);
    }
    Ok(table)
}
