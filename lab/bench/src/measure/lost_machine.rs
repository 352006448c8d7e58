//! The main job on own disks, while one server suffers: its node and its disk server together.
//!
//! Clients retry, behind a load balancer that probes. A wait is the longest time for which a pull received
//! nothing. The server stays lost until the load has ended, so its volumes are repaired under that load.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use futures::future::try_join_all;
use lab_cluster::{Cluster, Operator, Options, Shape};
use lab_torture::isolation::{Isolation, run_again_in_sandbox};
use tokio::time::{Instant, sleep, sleep_until};

use super::slowed_disk::SlowedDisk;
use super::table::Table;
use super::under_fault::{judge_on_time, longest_wait, play_beside};
use crate::main_job::estate::Estate;
use crate::main_job::load::Share;
use crate::main_job::operate::prepare;
use crate::main_job::record::{Class, Sample, count_failed};
use crate::main_job::workload::{self, Workload};
use crate::site::Site;

/// When the fault begins. Caches start cold, as always.
const FAULT_AT: Duration = Duration::from_secs(5);
/// In place of ten minutes. The disks are then also asked six times as often.
const REPAIR_AFTER: &str = "5s";
const LONGEST_WAIT_SECONDS: f64 = 1.0;
const LONGEST_REPAIR: Duration = Duration::from_secs(120);

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// Each gets a new cluster. The default is all but `none`.
    faults: Vec<Fault>,
    /// The read load. Take four fifths of the highest that is on time with `none`.
    #[arg(long, visible_alias = "rate", default_value_t = 2.0)]
    gbps: f64,
    /// Servers, each with a node and a disk server. etcd runs beside them, and does not suffer.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(4..=40))]
    servers: u8,
    /// How long the load lasts. The fault begins after five.
    #[arg(long, default_value_t = 35, value_parser = clap::value_parser!(u64).range(10..))]
    seconds: u64,
    /// How many times as long a slow disk takes.
    #[arg(long, value_name = "TIMES", default_value_t = 10)]
    slowdown: u32,
    /// The least size of the estate.
    #[arg(long, value_name = "SIZE", default_value = "4GB", value_parser = lab_data::parse_bytes)]
    estate: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Fault {
    /// Both processes are killed.
    Killed,
    /// Both are stopped, and keep their connections.
    Frozen,
    /// Every packet to or from them is dropped. It needs root.
    CutOff,
    /// Each call to its disk server takes longer.
    SlowDisk,
    /// Nothing happens.
    None,
}

/// The last server, with what its fault needs.
struct Victim {
    fault: Fault,
    /// Its node and its disk server.
    names: [String; 2],
    isolation: Option<Isolation>,
    slowed: Option<SlowedDisk>,
}

pub(super) async fn run(args: Args) -> Result<Table> {
    let all = [Fault::Killed, Fault::Frozen, Fault::CutOff, Fault::SlowDisk];
    let faults = if args.faults.is_empty() { &all[..] } else { &args.faults };
    if faults.contains(&Fault::CutOff) {
        lab_tools::etcd()?;
        if let Some(has_succeeded) = run_again_in_sandbox()? {
            std::process::exit(i32::from(!has_succeeded));
        }
    }
    let mut table = Table::default();
    for &fault in faults {
        suffer(fault, &args, &mut table).await?;
    }
    Ok(table)
}

async fn suffer(fault: Fault, args: &Args, table: &mut Table) -> Result<()> {
    let (seconds, least_estate_bytes, servers) = (args.seconds, args.estate, args.servers.into());
    let job = workload::Shape { seconds, least_estate_bytes, ..Default::default() };
    let workload = Workload { seed: rand::random::<u32>().into(), gbps: args.gbps, shape: job };
    let (estate, victim) = (Estate::of(&workload), Victim::new(fault, servers - 1).await?);
    let shape = Shape { nodes: servers, disks: servers, cells: 0, ..Shape::default() };
    let options = Options {
        pairs_nodes_with_disks: true,
        advertised: victim.slowed.iter().map(|it| (victim.names[1].clone(), it.address)).collect(),
        environment: [("TESSERA_REPAIR_AFTER".into(), REPAIR_AFTER.into())].into(),
        ..Options::default()
    };
    let mut site = Site::start_cluster_with(&estate, job, shape, options).await?;
    let (operator, gateway) = (&site.operators[0].clone(), site.gateways[servers - 1].clone());
    let disk_server = site.cluster().context("no cluster")?.disk_addresses()[servers - 1];
    victim.slowed.iter().for_each(|it| it.stand_before(disk_server));
    let all_up = until(operator, |disks| count(disks, "up") == servers).await?;
    all_up.context("the disks did not all join")?;
    prepare(&estate, &site.gateways, &site.operators).await?;
    site.make_cold().await?;

    let (cluster, start) = (site.cluster().context("no cluster")?, Instant::now());
    let strike = async {
        sleep_until(start + FAULT_AT).await;
        victim.strike(cluster, args.slowdown).await?;
        let repair = async {
            let is_repaired =
                |disks: &_| count(disks, "silent") > 0 && disks["short_of_copies"] == 0;
            if victim.is_lost() { until(operator, is_repaired).await } else { Ok(None) }
        };
        let (repair, ()) = tokio::join!(repair, sleep_until(start + workload.aftermath()));
        victim.restore(cluster).await.and(repair)
    };
    let is_sound = |pull: &Sample| !victim.is_lost() || !has_met(pull, &gateway);
    let is_notable = |pull: &Sample| is_sound(pull) && !pull.is_on_time();
    let share = Share { retries: true, ..Share::ALL };
    let (record, repair) =
        play_beside(strike, (workload, &estate, share), &site, start, is_notable).await?;
    ensure!(
        record.operations.as_ref().is_some_and(|it| it.finished),
        "the migration did not finish"
    );

    let case = &format!("{fault:?} at {} Gb/s", args.gbps);
    let (pushes, pulls): (Vec<_>, Vec<_>) =
        record.samples.iter().partition(|it| it.class == Class::Push);
    let (before, after): (Vec<_>, Vec<_>) =
        pulls.iter().partition(|it| it.start_seconds + it.seconds < FAULT_AT.as_secs_f64());
    judge_on_time(table, &format!("before {case}"), &before, false);
    judge_on_time(table, case, &after, true);
    let (sound, met): (Vec<_>, Vec<_>) = after.into_iter().partition(|it| is_sound(it));
    table.add(case, "pulls that the lost gateway had", met.len() as f64);
    table.add(
        case,
        "late pulls at sound gateways",
        sound.iter().filter(|it| !it.is_on_time()).count() as f64,
    );
    table.add(case, "their longest wait, s", longest_wait(&sound)).at_most(LONGEST_WAIT_SECONDS);
    table.add(case, "the longest push, s", pushes.iter().map(|it| it.seconds).fold(0.0, f64::max));
    table.add(case, "failed transfers", count_failed(record.samples.iter())).at_most(0.0);
    if victim.is_lost() {
        let seconds = repair.map_or(f64::INFINITY, |took| took.as_secs_f64());
        let figure = table.add(case, "until each volume had three copies, s", seconds);
        figure.at_most(LONGEST_REPAIR.as_secs_f64());
    }
    operator.run(&["check"]).await.map(drop)
}

/// Whether the load balancer gave a pull to this gateway, or it went there before the fault.
/// One that another gateway steered there afterwards has no such excuse.
fn has_met(pull: &Sample, gateway: &str) -> bool {
    let place = pull.servers.iter().position(|server| gateway.ends_with(server));
    place.is_some_and(|place| place == 0 || pull.start_seconds < FAULT_AT.as_secs_f64())
}

fn count(status: &serde_json::Value, state: &str) -> usize {
    status["disks"].as_array().into_iter().flatten().filter(|it| it["state"] == state).count()
}

/// How long it took until the disks' status was so, unless that was too long.
async fn until(
    operator: &Operator,
    holds: impl Fn(&serde_json::Value) -> bool,
) -> Result<Option<Duration>> {
    // A disk's state is written a moment before the volumes are counted anew, so it must be seen twice.
    let (began, mut seen_after) = (Instant::now(), None);
    while began.elapsed() < LONGEST_REPAIR {
        let is_so = holds(&operator.json(&["disks", "list"]).await?);
        if is_so && seen_after.is_some() {
            return Ok(seen_after);
        }
        seen_after = is_so.then(|| began.elapsed());
        sleep(Duration::from_secs(1)).await;
    }
    Ok(None)
}

impl Victim {
    async fn new(fault: Fault, number: usize) -> Result<Self> {
        let names = ["node", "disk"].map(|role| format!("{role}-{number}"));
        let mut new = Self { fault, names, isolation: None, slowed: None };
        match fault {
            Fault::CutOff => new.isolation = Some(Isolation::of(new.names.to_vec()).await?),
            Fault::SlowDisk => new.slowed = Some(SlowedDisk::start().await?),
            _ => {}
        }
        Ok(new)
    }

    fn is_lost(&self) -> bool {
        !matches!(self.fault, Fault::SlowDisk | Fault::None)
    }

    async fn strike(&self, cluster: &Cluster, slowdown: u32) -> Result<()> {
        self.slowed.iter().for_each(|it| it.slow_down(slowdown));
        match (self.fault, &self.isolation) {
            (Fault::Killed, _) => {
                try_join_all(self.names.iter().map(|it| cluster.kill(it))).await.map(drop)
            }
            (Fault::Frozen, _) => self.names.iter().try_for_each(|it| cluster.pause(it)),
            (_, Some(isolation)) => isolation.cut().await,
            _ => Ok(()),
        }
    }

    async fn restore(&self, cluster: &Cluster) -> Result<()> {
        match (self.fault, &self.isolation) {
            (Fault::Killed, _) => cluster.up().await,
            (Fault::Frozen, _) => self.names.iter().try_for_each(|it| cluster.resume(it)),
            (_, Some(isolation)) => isolation.heal().await,
            _ => Ok(()),
        }
    }
}
