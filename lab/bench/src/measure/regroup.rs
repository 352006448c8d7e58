//! The main job on a cluster that goes from one etcd group to three, and back to two.
//!
//! The job's own commits seldom meet a partition while it moves. So a probe also commits to a few
//! partitions all the time, as one more node would. Clients do not retry.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use lab_cluster::{Cluster, Options, Shape};
use lab_driver::Protocol;
use serde::{Deserialize, Serialize};
use tessera_metadata::{EtcdEngine, Key, Metadata, Record};
use tokio::time::{Instant, sleep, sleep_until};

use super::table::Table;
use crate::main_job::estate::Estate;
use crate::main_job::load::{Share, play};
use crate::main_job::operate::{operate, prepare};
use crate::main_job::record::{Class, Outcome, Sample, count_failed};
use crate::main_job::workload::{self, CLUSTER_PARTITIONS, ON_TIME_SHARE, Workload};
use crate::site::Site;

const FIRST_ORDER_AFTER: Duration = Duration::from_secs(5);
const PROBED_PARTITIONS: usize = 16;
const PROBE_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_COMMIT_SECONDS: f64 = 1.0;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// The read load. Take half of the highest that is on time.
    #[arg(long, default_value_t = 7.0)]
    gbps: f64,
    /// How long the load lasts. Every move must end before it does.
    #[arg(long, default_value_t = 40)]
    seconds: u64,
    /// The least size of the estate.
    #[arg(long, value_name = "SIZE", default_value = "8GB", value_parser = lab_data::parse_bytes)]
    estate: u64,
    /// Stays at one group, to show what the moves cost.
    #[arg(long)]
    no_moves: bool,
}

#[derive(Serialize, Deserialize)]
struct Probe(u64);

impl Record for Probe {
    const TABLE: &'static str = "probe";
}

/// How long one commit of the probe took, and the read after it.
struct Round {
    commit_seconds: f64,
    read_seconds: f64,
}

pub(super) async fn run(args: Args) -> Result<Table> {
    let (seconds, least_estate_bytes) = (args.seconds, args.estate);
    let job = workload::Shape { seconds, least_estate_bytes, ..Default::default() };
    let workload = Workload { seed: rand::random::<u32>().into(), gbps: args.gbps, shape: job };
    let (estate, shape) = (Estate::of(&workload), Shape { etcd_groups: 3, ..Shape::default() });
    let options = Options { spare_etcd_groups: 2, ..Options::default() };
    let mut site = Site::start_cluster_with(&estate, job, shape, options).await?;
    prepare(&estate, &site.gateways, &site.operators).await?;
    site.make_cold().await?;

    let (cluster, mut table) = (site.cluster().context("no cluster")?, Table::default());
    let engine = EtcdEngine::connect(cluster.etcd_config()).await?;
    let (metadata, start) = (&Metadata::new(engine, CLUSTER_PARTITIONS), Instant::now());
    let end = start + workload.duration();
    let (played, operated, rounds, ()) = tokio::try_join!(
        play(workload, &estate, &site.gateways, Share::ALL, start),
        operate(workload, &estate, &site.operators[..1], start),
        try_join_all((0..PROBED_PARTITIONS).map(|_| probe(metadata, end))),
        async {
            if args.no_moves { Ok(()) } else { regroup(cluster, start, end, &mut table).await }
        },
    )?;
    played.notes.iter().chain(&operated.notes).for_each(|note| eprintln!("{note}"));
    ensure!(operated.operations.is_some_and(|it| it.finished), "the migration did not finish");
    judge_job(&played.samples, &mut table)?;
    judge_probe(&Vec::from_iter(rounds.into_iter().flatten()), &mut table);
    site.operators[0].run(&["gc", "run", "--grace=0s"]).await?;
    site.operators[0].run(&["check"]).await.map(|_| table)
}

async fn regroup(cluster: &Cluster, start: Instant, end: Instant, table: &mut Table) -> Result<()> {
    sleep_until(start + FIRST_ORDER_AFTER).await;
    let add = |group| format!("etcd add-group {}", cluster.etcd_urls(group).join(" "));
    for (name, command) in [
        ("to two groups, s", add(1)),
        ("to three, s", add(2)),
        ("back to two, s", "etcd retire-group 2".into()),
    ] {
        let began = Instant::now();
        cluster.operator().run(&Vec::from_iter(command.split(' '))).await?;
        table.add("moves", name, began.elapsed().as_secs_f64());
    }
    try_join_all(cluster.etcd_members(1).iter().map(|name| cluster.kill(name))).await?;
    let overrun = Instant::now().saturating_duration_since(end);
    table.add("moves", "of that, after the load had ended, s", overrun.as_secs_f64()).at_most(0.0);
    Ok(())
}

/// Counts up in one random partition until `end`, and insists on reading each count back.
async fn probe(metadata: &Metadata, end: Instant) -> Result<Vec<Round>> {
    let name: [u8; 8] = rand::random();
    let key = Key::new(metadata.partition_of(&name)).with(name);
    let (mut rounds, mut version) = (Vec::new(), None);
    while Instant::now() < end {
        let (count, began) = (rounds.len() as u64, Instant::now());
        version = metadata.put_if(&key, version, &Probe(count)).await?.version();
        let (commit_seconds, began) = (began.elapsed().as_secs_f64(), Instant::now());
        let found = metadata.get(&key).await?.map(|it| it.value.0);
        ensure!(version.is_some() && found == Some(count), "{key:?} has {found:?}, not {count}");
        rounds.push(Round { commit_seconds, read_seconds: began.elapsed().as_secs_f64() });
        sleep(PROBE_PAUSE).await;
    }
    Ok(rounds)
}

fn judge_probe(rounds: &[Round], table: &mut Table) {
    let mut commits = Vec::from_iter(rounds.iter().map(|it| it.commit_seconds));
    commits.sort_by(f64::total_cmp);
    table.add("probe", "commits", commits.len() as f64);
    table.add("probe", "median commit, s", commits[commits.len() / 2]);
    table.add("probe", "longest commit, s", longest(commits)).at_most(LONGEST_COMMIT_SECONDS);
    table.add("probe", "longest read, s", longest(rounds.iter().map(|it| it.read_seconds)));
}

fn judge_job(samples: &[Sample], table: &mut Table) -> Result<()> {
    for sample in samples {
        if let Outcome::Wrong(what) = &sample.outcome {
            bail!("a promise was broken: {what}");
        }
    }
    table.add("main job", "failed transfers", count_failed(samples.iter())).at_most(0.0);
    let (pushes, pulls): (Vec<_>, Vec<_>) = samples.iter().partition(|it| it.class == Class::Push);
    for protocol in Protocol::BOTH {
        let pulls = Vec::from_iter(pulls.iter().copied().filter(|it| it.protocol == protocol));
        let case = &format!("{protocol} pulls");
        table.add(case, "count", pulls.len() as f64);
        table.add(case, "on time, %", percent_on_time(&pulls)).at_least(100.0 * ON_TIME_SHARE);
    }
    table.add("pushes", "count", pushes.len() as f64);
    table.add("pushes", "on time, %", percent_on_time(&pushes));
    let commits = pushes.iter().flat_map(|it| &it.stages).filter(|it| it.name == "commit");
    let seconds = longest(commits.map(|it| it.seconds));
    table.add("pushes", "longest commit, s", seconds).at_most(LONGEST_COMMIT_SECONDS);
    Ok(())
}

fn percent_on_time(samples: &[&Sample]) -> f64 {
    100.0 * samples.iter().filter(|it| it.is_on_time()).count() as f64 / samples.len() as f64
}

fn longest(seconds: impl IntoIterator<Item = f64>) -> f64 {
    seconds.into_iter().fold(0.0, f64::max)
}
