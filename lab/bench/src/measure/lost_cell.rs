//! The main job on a cluster with two copies of each pack, while its last cell suffers.
//!
//! Clients do not retry. A wait is the longest time for which a pull received nothing.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use futures::future::try_join_all;
use lab_cluster::{Cluster, Operator, Options, Shape};
use serde_json::Value;
use tokio::time::{Instant, sleep, sleep_until};

use super::table::Table;
use super::under_fault::{judge_on_time, longest_wait, play_beside};
use crate::main_job::estate::{Estate, path};
use crate::main_job::load::Share;
use crate::main_job::operate::prepare;
use crate::main_job::record::{Class, Sample, count_failed};
use crate::main_job::workload::{self, Workload};
use crate::processes::LOAD;
use crate::site::Site;

/// Seconds of the run. A cell that is destroyed or retired stays so.
const FAULT: Range<u64> = 8..20;
const SECONDS: u64 = 28;
const LONGEST_WAIT_SECONDS: f64 = 0.5;
const LONGEST_REPAIR: Duration = Duration::from_secs(180);

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// Each gets a new cluster. The default is all.
    faults: Vec<Fault>,
    /// The read load. Take four fifths of the highest that is on time.
    #[arg(long, default_value_t = 1.0)]
    gbps: f64,
    /// Independent Ceph clusters.
    #[arg(long, default_value_t = 3)]
    cells: usize,
    /// Storage daemons in each.
    #[arg(long, default_value_t = 4)]
    osds: usize,
    /// In how many cells each pack is kept.
    #[arg(long, default_value = "2")]
    copies: String,
    /// Gives each cell a 4+2 erasure code in place of three replicas. It needs six storage daemons.
    #[arg(long)]
    erasure_coded: bool,
    /// The least size of the estate.
    #[arg(long, value_name = "SIZE", default_value = "4GB", value_parser = lab_data::parse_bytes)]
    estate: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Fault {
    /// One storage daemon is frozen.
    Frozen,
    /// Every daemon of a cell is killed for good.
    Destroyed,
    /// A cell is drained and retired, and then its daemons are killed.
    Drained,
}

pub(super) async fn run(args: Args) -> Result<Table> {
    let mut table = Table::default();
    for &fault in if args.faults.is_empty() { Fault::value_variants() } else { &args.faults } {
        suffer(fault, &args, &mut table).await?;
    }
    Ok(table)
}

async fn suffer(fault: Fault, args: &Args, table: &mut Table) -> Result<()> {
    let job =
        workload::Shape { seconds: SECONDS, least_estate_bytes: args.estate, ..Default::default() };
    let workload = Workload { seed: rand::random::<u32>().into(), gbps: args.gbps, shape: job };
    let estate = Estate::of(&workload);
    let shape = Shape { cells: args.cells, osds: args.osds, monitors: 1, ..Shape::default() };
    let options = Options { erasure_coded: args.erasure_coded, ..Options::default() };
    let mut site = Site::start_cluster_with(&estate, job, shape, options).await?;
    let operator = &site.operators[0].clone();
    operator.run(&["cell", "copies", &args.copies, "--lost-after", "5s"]).await?;
    prepare(&estate, &site.gateways, &site.operators).await?;
    until_repaired(operator, None).await?.context("the estate did not get its second copies")?;
    site.make_cold().await?;

    let (cluster, start) = (site.cluster().context("no cluster")?, Instant::now());
    let is_notable = |pull: &Sample| pull.longest_wait_seconds > LONGEST_WAIT_SECONDS;
    let (strike, job) = (strike(fault, cluster, start), (workload, &estate, Share::ALL));
    let (record, repair) = play_beside(strike, job, &site, start, is_notable).await?;
    let (pushes, pulls): (Vec<_>, Vec<_>) =
        record.samples.iter().partition(|it| it.class == Class::Push);
    let (before, after) =
        pulls.into_iter().partition(|it| it.start_seconds < FAULT.start as f64 - 1.0);
    judge_pulls(table, &format!("before {fault:?}"), None, before);
    let case = &format!("{fault:?}");
    judge_pulls(table, case, Some(fault), after);
    let failed = table.add(case, "failed pushes", count_failed(pushes.into_iter()));
    if fault != Fault::Destroyed {
        failed.at_most(0.0);
        ensure!(record.operations.is_some_and(|it| it.finished), "the migration did not finish");
    }
    if fault == Fault::Frozen {
        let used = |role| record.processor_seconds.get(role).map_or(0.0, |it| it / SECONDS as f64);
        table.add(case, "busy cores of Ceph", ["osd", "rgw", "mon"].map(used).iter().sum());
        table.add(
            case,
            "busy cores in all",
            record
                .processor_seconds
                .iter()
                .filter(|(role, _)| *role != LOAD)
                .map(|it| it.1)
                .sum::<f64>()
                / SECONDS as f64,
        );
    } else {
        let seconds = repair.map_or(f64::INFINITY, |took| took.as_secs_f64());
        table
            .add(case, "until each pack had its copies elsewhere, s", seconds)
            .at_most(LONGEST_REPAIR.as_secs_f64());
    }
    judge_files(table, case, fault, (&estate, operator)).await
}

/// Returns how long it took until no pack needed the cell.
async fn strike(fault: Fault, cluster: &Cluster, start: Instant) -> Result<Option<Duration>> {
    let (cell, operator) = (cluster.plan().cells() - 1, cluster.operator());
    let daemons = cluster.daemons_of_cell(cell);
    let destroy = || try_join_all(daemons.iter().map(|name| cluster.kill(name)));
    sleep_until(start + Duration::from_secs(FAULT.start)).await;
    let began = Instant::now();
    match fault {
        Fault::Frozen => {
            let osd =
                daemons.iter().find(|name| name.starts_with("osd")).context("no storage daemon")?;
            cluster.pause(osd)?;
            sleep_until(start + Duration::from_secs(FAULT.end)).await;
            cluster.resume(osd).map(|()| None)
        }
        Fault::Destroyed => {
            destroy().await?;
            until_repaired(&operator, Some(cell)).await
        }
        Fault::Drained => {
            operator.run(&["cell", "retire", &cell.to_string()]).await?;
            let took = began.elapsed();
            destroy().await.map(|_| Some(took))
        }
    }
}

/// Waits until every pack has its copies, apart from those whose only one was in the `lost` cell.
async fn until_repaired(operator: &Operator, lost: Option<usize>) -> Result<Option<Duration>> {
    let began = Instant::now();
    while began.elapsed() < LONGEST_REPAIR {
        let cells = operator.json(&["cell", "list"]).await?;
        let is_repaired = match lost {
            None => cells["one_copy_bytes"] == 0,
            Some(cell) => {
                cells["cells"][cell]["lost"] == true
                    && cells["progress"]["done_shares"] == cells["progress"]["shares"]
                    && cells["one_copy_bytes"] == cells["cell_bytes"][cell].as_u64().unwrap_or(0)
            }
        };
        if is_repaired {
            return Ok(Some(began.elapsed()));
        }
        sleep(Duration::from_secs(2)).await;
    }
    Ok(None)
}

/// The files of the backlog are stored during the run, so they may have had one copy.
fn judge_pulls(table: &mut Table, case: &str, fault: Option<Fault>, pulls: Vec<&Sample>) {
    judge_on_time(table, case, &pulls, matches!(fault, Some(Fault::Frozen | Fault::Drained)));
    let (new, old): (Vec<&Sample>, Vec<_>) = pulls.into_iter().partition(|pull| pull.in_backlog);
    for (pulls, names, had_two) in [
        (old, ["failed pulls of stored files", "their longest wait, s"], true),
        (new, ["failed pulls of migrating files", "the longest wait of those, s"], false),
    ] {
        let failed = table.add(case, names[0], count_failed(pulls.iter().copied()));
        if had_two || fault != Some(Fault::Destroyed) {
            failed.at_most(0.0);
        }
        let longest = table.add(case, names[1], longest_wait(&pulls));
        if fault == Some(Fault::Frozen) {
            longest.at_most(LONGEST_WAIT_SECONDS);
        }
    }
}

/// Reads every pack. The files that had two copies before the run must all be whole.
async fn judge_files(
    table: &mut Table,
    case: &str,
    fault: Fault,
    (estate, operator): (&Estate, &Operator),
) -> Result<()> {
    let output = operator.command(&["check", "--read-data", "--json"])?.output().await?;
    let report: Value =
        serde_json::from_slice(&output.stdout).with_context(|| format!("{output:?}"))?;
    let stored = estate.models.iter().filter(|model| !model.in_backlog).flat_map(|model| {
        (0..model.versions.len())
            .map(move |version| format!("models/{} {}", model.id, path(version)))
    });
    let stored = BTreeSet::from_iter(stored);
    let name =
        |file: &Value| Some(format!("{} {}", file["repository"].as_str()?, file["path"].as_str()?));
    let damaged = report["damage"]["files"].as_array().context("no list of files")?;
    let old = damaged.iter().filter_map(name).filter(|file| stored.contains(file)).count();
    let all = report["damage"]["count"].as_f64().context("no count of files")?;
    table.add(case, "files", report["files"].as_f64().context("no count of files")?);
    table.add(case, "lost, of those stored before the run", old as f64).at_most(0.0);
    let new = table.add(case, "lost, of those stored during it", all - old as f64);
    if fault != Fault::Destroyed {
        new.at_most(0.0);
    }
    Ok(())
}
