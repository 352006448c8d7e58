//! The main job on a cluster, while one process is frozen, and later killed.
//!
//! A wait is the whole time of a pull, from its scheduled start, with its retries.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use lab_cluster::{Cluster, Shape};
use tokio::time::{Instant, sleep_until};

use super::table::Table;
use crate::main_job::estate::Estate;
use crate::main_job::load::{Share, play};
use crate::main_job::operate::{operate, prepare};
use crate::main_job::record::{Class, Outcome, Sample};
use crate::main_job::workload::{self, Workload};
use crate::site::Site;

/// Seconds of the run. Each fault outlasts the longest wait allowed, so its end rescues nobody.
const FROZEN: Range<u64> = 8..20;
const KILLED: Range<u64> = 28..40;
/// A fault also answers for the pulls that start just before it, and for those after its repair.
const SECONDS_BEFORE: u64 = 1;
const SECONDS_AFTER: u64 = 7;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// Each gets a new cluster. The default is all.
    victims: Vec<Victim>,
    /// The read load. Take the highest that `bench --cluster` finds.
    #[arg(long, default_value_t = 2.0)]
    gbps: f64,
    /// Independent Ceph clusters.
    #[arg(long, default_value_t = 1)]
    cells: usize,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Victim {
    Gateway,
    Worker,
    EtcdLeader,
    EtcdFollower,
    Monitor,
    Osd,
    Rgw,
}

pub(super) async fn run(Args { victims, gbps, cells }: Args) -> Result<Table> {
    let mut table = Table::default();
    for &victim in if victims.is_empty() { Victim::value_variants() } else { &victims } {
        let pulls = suffer(victim, gbps, cells).await?;
        let healthy = 0..FROZEN.start - SECONDS_BEFORE;
        let around = |fault: Range<u64>| fault.start - SECONDS_BEFORE..fault.end + SECONDS_AFTER;
        for (state, seconds) in
            [("healthy", healthy), ("frozen", around(FROZEN)), ("killed", around(KILLED))]
        {
            let pulls = pulls.iter().filter(|pull| seconds.contains(&(pull.start_seconds as u64)));
            judge(&mut table, victim, state, pulls.collect());
        }
    }
    Ok(table)
}

fn judge(table: &mut Table, victim: Victim, state: &str, pulls: Vec<&Sample>) {
    let case = format!("{victim:?}, {state}");
    let count = |is: fn(&Sample) -> bool| pulls.iter().filter(|pull| is(pull)).count() as f64;
    let slowest = pulls.iter().max_by(|one, other| one.seconds.total_cmp(&other.seconds));
    let (longest, began) = slowest.map_or((0.0, 0.0), |pull| (pull.seconds, pull.start_seconds));
    let allowed = if matches!(victim, Victim::Osd) { 10.0 } else { 3.0 };
    table.add(&case, "pulls", pulls.len() as f64);
    table.add(&case, "late pulls", count(|pull| !pull.is_on_time()));
    table.add(&case, "pulls of more than 2 s", count(|pull| pull.seconds > 2.0));
    table.add(&case, "failed pulls", count(|pull| pull.outcome != Outcome::Verified)).at_most(0.0);
    table.add(&case, "longest wait, s", longest).at_most(allowed);
    table.add(&case, "which began at second", began);
}

async fn suffer(victim: Victim, gbps: f64, cells: usize) -> Result<Vec<Sample>> {
    let shape = workload::Shape {
        seconds: KILLED.end + SECONDS_AFTER,
        least_estate_bytes: 8_000_000_000,
        ..Default::default()
    };
    let workload = Workload { seed: rand::random::<u32>().into(), gbps, shape };
    let estate = Estate::of(&workload);
    let mut site =
        Site::start_cluster(&estate, shape, Shape { workers: 1, cells, ..Shape::default() })
            .await?;
    prepare(&estate, &site.gateways, &site.operators).await?;
    site.make_cold().await?;

    let (cluster, start) = (site.cluster().context("no cluster")?, Instant::now());
    let at = |seconds| sleep_until(start + Duration::from_secs(seconds));
    let faults = async {
        at(FROZEN.start).await;
        let name = victim.find(cluster).await?;
        cluster.pause(&name)?;
        at(FROZEN.end).await;
        cluster.resume(&name)?;
        at(KILLED.start).await;
        let name = victim.find(cluster).await?;
        cluster.kill(&name).await?;
        at(KILLED.end).await;
        cluster.start(&name).await
    };
    let (played, operated, ()) = tokio::try_join!(
        play(workload, &estate, &site.gateways, Share { retries: true, ..Share::ALL }, start),
        operate(workload, &estate, &site.operators[..1], start),
        faults,
    )?;
    ensure!(operated.operations.is_some_and(|it| it.finished), "the migration did not finish");
    for sample in &played.samples {
        if let Outcome::Wrong(what) = &sample.outcome {
            bail!("a promise was broken: {what}");
        }
    }
    Ok(played.samples.into_iter().filter(|sample| sample.class != Class::Push).collect())
}

impl Victim {
    /// The first node is spared, because the operator works through it.
    async fn find(self, cluster: &Cluster) -> Result<String> {
        Ok(match self {
            Self::Gateway => "node-1".into(),
            Self::Worker => format!("node-{}", Shape::default().nodes),
            Self::EtcdLeader => cluster.etcd_leader(0).await?,
            Self::EtcdFollower => {
                if cluster.etcd_leader(0).await? == "etcd-0" { "etcd-1" } else { "etcd-0" }.into()
            }
            // The monitor of the lowest rank leads whenever it is up.
            Self::Monitor => "mon-0".into(),
            Self::Osd => "osd-0".into(),
            Self::Rgw => "rgw-0".into(),
        })
    }
}
