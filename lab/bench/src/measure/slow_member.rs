//! Reads and commits from many nodes to one etcd group, while one member is stopped again and again.
//!
//! `journal/two-member-reads.md` has its results.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future;
use lab_cluster::{Cluster, Options, Shape};
use serde::{Deserialize, Serialize};
use tessera_metadata::{EtcdEngine, Key, Metadata, Partition, Record, Transaction};
use tokio::time::{Instant, sleep, sleep_until};

use super::table::Table;
use crate::processes::Processes;

const SPAN: Duration = Duration::from_secs(5);

/// Who is stopped, for how many milliseconds, and for how many it then runs.
const CASES: [(Victim, u64, u64); 7] = [
    (Victim::Nobody, 0, 0),
    (Victim::Follower, 40, 60),
    (Victim::Follower, 3000, 2000),
    (Victim::Follower, 5100, 0),
    (Victim::Leader, 40, 60),
    (Victim::Leader, 200, 300),
    (Victim::Leader, 3000, 2000),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Victim {
    Nobody,
    Follower,
    Leader,
}

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// Clients of the group.
    #[arg(long, default_value_t = 8)]
    nodes: usize,
    /// Reads of four keys, each second.
    #[arg(long, default_value_t = 1000.0)]
    reads: f64,
    /// Commits each second.
    #[arg(long, default_value_t = 100.0)]
    commits: f64,
    /// How many partitions they are spread over.
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..=4096))]
    partitions: u16,
    /// Thousands of other records, which the guards read once a member is a thousand commits behind.
    #[arg(long, default_value_t = 0)]
    thousands: u32,
    /// Runs only the case in which nobody is stopped.
    #[arg(long)]
    healthy: bool,
    /// Flags for etcd, which override the guard's.
    #[arg(last = true)]
    etcd_flags: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct Note(Vec<u8>);

impl Record for Note {
    const TABLE: &'static str = "note";
}

pub(super) async fn run(args: Args) -> Result<Table> {
    let shape = Shape { nodes: 0, etcd_groups: 1, cells: 0, ..Shape::default() };
    let options = Options { etcd_flags: args.etcd_flags, ..Options::default() };
    let cluster = Cluster::temporary(shape, options).await?;
    let members = cluster.describe().processes;
    let processes =
        Processes(members.iter().filter_map(|it| Some((it.name.clone(), it.pid?))).collect());
    let mut nodes = Vec::new();
    for _ in 0..args.nodes {
        let node =
            Metadata::new(EtcdEngine::connect(cluster.etcd_config()).await?, args.partitions);
        commit(node.clone()).await?;
        nodes.push(node);
    }
    for batch in 0..2 * args.thousands {
        let mut transaction = Transaction::new(Partition(batch as u16 % args.partitions));
        for _ in 0..500 {
            let key = Key::new(Partition(batch as u16 % args.partitions))
                .with(rand::random::<[u8; 32]>());
            transaction.put(&key, &Note(vec![0; 200]));
        }
        ensure!(nodes[0].commit(transaction).await?.is_committed(), "it has no conditions");
    }
    let mut table = Table::default();
    for (victim, stopped, running) in
        CASES.into_iter().take(if args.healthy { 1 } else { usize::MAX })
    {
        let leader = cluster.etcd_leader(0).await?;
        let name = members.iter().find(|it| (it.name == leader) == (victim == Victim::Leader));
        let (name, end) = (&name.context("no such member")?.name, Instant::now() + SPAN);
        let stutter = async {
            while victim != Victim::Nobody && Instant::now() < end {
                cluster.pause(name)?;
                sleep(Duration::from_millis(stopped)).await;
                cluster.resume(name)?;
                sleep(Duration::from_millis(running)).await;
            }
            anyhow::Ok(())
        };
        let before = count_requests(&cluster).await?;
        let (reads, commits) =
            (offer(&nodes, args.reads, read), offer(&nodes, args.commits, commit));
        let (waits, used) = processes.meter(future::try_join3(reads, commits, stutter)).await;
        let (reads, commits, ()) = waits?;
        let case = format!("{victim:?}, stopped for {stopped} ms in {}", stopped + running);
        let requests = count_requests(&cluster).await? - before;
        table.add(&case, "requests a call", requests / (reads.len() + commits.len()).max(1) as f64);
        table.add(&case, "etcd cores", used.values().sum::<f64>() / SPAN.as_secs_f64());
        let names = [["read p50, ms", "read p99, ms"], ["commit p50, ms", "commit p99, ms"]];
        for (waits, names) in [reads, commits].iter().zip(names).filter(|it| !it.0.is_empty()) {
            table.add(&case, names[0], waits[waits.len() / 2]);
            table.add(&case, names[1], waits[waits.len() * 99 / 100]);
        }
    }
    Ok(table)
}

fn any_partition(node: &Metadata) -> Partition {
    node.partition_of(&rand::random::<[u8; 8]>())
}

fn any_key(partition: Partition) -> Key<Note> {
    Key::new(partition).with([rand::random_range(0..16u8)])
}

async fn read(node: Metadata) -> Result<()> {
    let partition = any_partition(&node);
    Ok(node.get_many(&[partition; 4].map(any_key)).await.map(drop)?)
}

async fn commit(node: Metadata) -> Result<()> {
    let key = any_key(any_partition(&node));
    Ok(node.put(&key, &Note(vec![0; 200])).await?)
}

/// Starts calls at random moments and nodes. Returns their waits in milliseconds, sorted.
async fn offer<F>(nodes: &[Metadata], rate: f64, call: fn(Metadata) -> F) -> Result<Vec<f64>>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let (began, mut calls, mut seconds) = (Instant::now(), Vec::new(), 0.0);
    loop {
        seconds -= (1.0 - rand::random::<f64>()).ln() / rate;
        if seconds >= SPAN.as_secs_f64() {
            break;
        }
        sleep_until(began + Duration::from_secs_f64(seconds)).await;
        let (call, start) =
            (call(nodes[rand::random_range(0..nodes.len())].clone()), Instant::now());
        calls.push(tokio::spawn(async move {
            call.await.map(|()| start.elapsed().as_secs_f64() * 1e3)
        }));
    }
    let mut waits = future::try_join_all(calls).await?.into_iter().collect::<Result<Vec<_>>>()?;
    waits.sort_by(f64::total_cmp);
    Ok(waits)
}

/// How many transactions all members have been sent.
async fn count_requests(cluster: &Cluster) -> Result<f64> {
    let (http, mut count) = (reqwest::Client::builder().no_proxy().build()?, 0.0);
    for url in &cluster.etcd_config().groups[0] {
        let metrics = http.get(format!("{url}/metrics")).send().await?.text().await?;
        let is_it = |line: &&str| line.starts_with("grpc_server_started_total{grpc_method=\"Txn\"");
        let number = metrics.lines().find(is_it).and_then(|line| line.rsplit(' ').next());
        count += number.context("etcd does not count its requests")?.parse::<f64>()?;
    }
    Ok(count)
}
