//! Many complete nodes on one machine: how they start and restart together, and what they cost while idle.
//!
//! Each is a gateway that steers and a worker, in front of a legacy hub, on guarded etcd. A call is
//! one request to one etcd member, so a read that asks three members counts three times.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lab_cluster::{
    ADMIN_TOKEN, Cluster, DiskServers, LEGACY_TOKEN, Launch, LegacyHub, Options, Process, Shape,
    binary, free_address,
};
use lab_s3::{Config, S3};
use rustix::thread::{CpuSet, sched_getaffinity};
use tessera_repair::{Condition, Status};
use tokio::time::{sleep, timeout};

use super::table::Table;
use crate::processes::{DISK, Processes, TESSERA};

const CORES_PER_NODE: usize = 2;
const PROBES_AT_ONCE: usize = 32;
const PROBE_PAUSE: Duration = Duration::from_millis(100);
const SETTLING: Duration = Duration::from_secs(5);
const GUARDS_WINDOW: Duration = Duration::from_secs(5);
/// What the dashboard and `tessera status` ask for.
const PAGES: [(&str, &str); 4] = [
    ("status, s", "/api/status"),
    ("list of nodes, s", "/api/nodes"),
    ("migration status, s", "/api/migration"),
    ("metrics, s", "/metrics"),
];

/// What the restart of all nodes costs the disk server that it costs most.
const LOGS_USE: [&str; 4] = [
    "calls to a disk of the logs",
    "connections that it gained",
    "kB that it read from its disk",
    "kB that it wrote there",
];

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// How many nodes start together. Each takes about 20 MB.
    #[arg(long, default_value_t = 1000)]
    nodes: usize,
    /// Starts so many disk servers with them, in place of an S3 cell. Each takes about 10 MB of disk.
    #[arg(long, default_value_t = 0)]
    disks: usize,
    /// How many etcd groups there are.
    #[arg(long, default_value_t = 4)]
    groups: usize,
    /// How many partitions the store has.
    #[arg(long, default_value_t = 4096)]
    partitions: u16,
    /// How many legacy tokens the store keeps, and so asks the legacy hub about.
    #[arg(long, default_value_t = 100)]
    tokens: usize,
    /// For how long the idle calls are counted.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    idle: Duration,
    /// How long any step is waited for.
    #[arg(long, default_value = "90s", value_parser = humantime::parse_duration)]
    patience: Duration,
}

struct Node {
    process: Process,
    url: String,
    admin_url: String,
}

/// What all nodes share.
struct Site {
    cluster: Cluster,
    legacy: LegacyHub,
    config: Config,
    http: reqwest::Client,
}

pub(super) async fn run(args: Args) -> Result<Table> {
    let (folder, cell) = (tempfile::TempDir::with_prefix("tessera-fleet-")?, S3::start().await?);
    let site = Site::start(&args, folder.path(), &cell).await?;
    let guards_calls = site.calls_each_second(GUARDS_WINDOW).await?;
    let mut table = Table::default();
    let case =
        format!("{} nodes, {} groups, {} partitions", args.nodes, args.groups, args.partitions);

    let began = Instant::now();
    let launch = |number| site.launch(folder.path(), number);
    let disk_servers = (0..args.disks).map(|number| site.launch_disk_server(folder.path(), number));
    let disk_servers: Vec<Node> = disk_servers.collect::<Result<_>>()?;
    let mut nodes: Vec<_> = (0..args.nodes).map(launch).collect::<Result<_>>()?;
    let ready = count_until(&nodes, args.patience, |node| site.is_ready(node)).await;
    table.add(&case, "nodes that became ready", ready as f64).at_least(args.nodes as f64);
    table.add(&case, "until then, s", began.elapsed().as_secs_f64());
    if ready < args.nodes {
        return Ok(table);
    }
    if args.disks > 0 {
        let joined =
            count_until(&nodes[..1], args.patience, |node| site.has_disks(node, args.disks));
        ensure!(joined.await == 1, "the disks did not all join");
        table.add(&case, "until all disks were up, s", began.elapsed().as_secs_f64()).at_most(60.0);
    }
    // An earlier release does not say whom it knows.
    if site.known_gateways(&nodes[0]).await?.is_some() {
        site.until_all_know_all(&nodes, args.patience).await;
        table.add(&case, "until all know all, s", began.elapsed().as_secs_f64()).at_most(60.0);
        let began = Instant::now();
        nodes.push(launch(args.nodes)?);
        let sample = nodes.len().saturating_sub(PROBES_AT_ONCE);
        let knows_all = |node| site.knows(node, nodes.len());
        count_until(&nodes[sample..], args.patience, knows_all).await;
        table.add(&case, "until one more is known, s", began.elapsed().as_secs_f64()).at_most(5.0);
    }

    for number in 0..args.tokens {
        let whoami = site.http.get(format!("{}/api/whoami-v2", nodes[0].url));
        whoami.bearer_auth(token(number)).send().await?.error_for_status()?;
    }
    sleep(SETTLING).await;
    let count = nodes.len() as f64;
    let mut processes = Vec::from_iter(nodes.iter().map(|it| (TESSERA.into(), it.process.pid())));
    processes.extend(disk_servers.iter().map(|it| (DISK.into(), it.process.pid())));
    let members = site.cluster.describe().processes.into_iter();
    processes.extend(members.filter_map(|member| Some((member.role, member.pid?))));
    let (calls, used) = Processes(processes).meter(site.calls_each_second(args.idle)).await;
    let cores = |role| used.get(role).unwrap_or(&0.0) / args.idle.as_secs_f64();
    let calls = Vec::from_iter(calls?.iter().zip(guards_calls).map(|(all, guards)| all - guards));
    let all_calls: f64 = calls.iter().sum();
    table.add(&case, "idle calls of a node each second", all_calls / count).at_most(5.0);
    table.add(&case, "the first group's share of them", calls[0] / all_calls);
    table.add(&case, "idle millicores of a node", 1e3 * cores(TESSERA) / count);
    if args.disks > 0 {
        table.add(&case, "idle millicores of a disk server", 1e3 * cores(DISK) / args.disks as f64);
    }
    table.add(&case, "idle cores of etcd", cores("etcd"));

    for (name, path) in PAGES {
        let began = Instant::now();
        let answer = timeout(args.patience, site.get(&nodes[0], path)).await;
        let seconds = if matches!(answer, Ok(Ok(_))) { began.elapsed() } else { args.patience };
        table.add(&case, name, seconds.as_secs_f64()).at_most(1.0);
    }

    nodes.iter_mut().for_each(|node| node.process.kill());
    let (before, began) = (site.logs_use(&disk_servers).await?, Instant::now());
    let nodes: Vec<_> = (0..nodes.len()).map(launch).collect::<Result<_>>()?;
    let ready = count_until(&nodes, args.patience, |node| site.is_ready(node)).await;
    table.add(&case, "nodes that became ready again", ready as f64).at_least(count);
    table.add(&case, "until then again, s", began.elapsed().as_secs_f64());
    if args.disks > 0 {
        sleep(SETTLING).await;
        let after = site.logs_use(&disk_servers).await?;
        for (place, name) in LOGS_USE.iter().enumerate() {
            let each =
                after.iter().zip(&before).map(|(after, before)| after[place] - before[place]);
            table.add(&case, name, each.fold(0.0, f64::max));
        }
    }
    Ok(table)
}

fn token(number: usize) -> String {
    format!("laboratory-user-token-{number}")
}

/// Waits until `holds` is true of each node, and says of how many it was in time.
async fn count_until<'a, F: Future<Output = bool>>(
    nodes: &'a [Node],
    patience: Duration,
    holds: impl Fn(&'a Node) -> F,
) -> usize {
    let (began, mut left) = (Instant::now(), Vec::from_iter(nodes));
    while !left.is_empty() && began.elapsed() < patience {
        let looks = stream::iter(left).map(async |node| (node, holds(node).await));
        let looks = looks.buffer_unordered(PROBES_AT_ONCE);
        left = looks.filter_map(async |(node, holds)| (!holds).then_some(node)).collect().await;
        sleep(if left.is_empty() { Duration::ZERO } else { PROBE_PAUSE }).await;
    }
    nodes.len() - left.len()
}

impl Site {
    async fn start(args: &Args, folder: &Path, cell: &S3) -> Result<Self> {
        let etcd_groups = args.groups;
        let shape =
            Shape { nodes: 0, workers: 0, etcd_groups, cells: 0, monitors: 0, osds: 0, disks: 0 };
        let cluster = Cluster::temporary(shape, Options::default()).await?;
        let users = (0..args.tokens).map(|number| format!("user-{number}:{}\n", token(number)));
        let file = folder.join("users");
        std::fs::write(&file, users.collect::<String>())?;
        let legacy = LegacyHub::start_with(&["--users-file", &file.to_string_lossy()]).await?;
        let (partitions, groups) = (args.partitions, cluster.etcd_config().groups);
        let objects = if args.disks > 0 { "objects = 'disks'\n" } else { "" };
        let settings = format!("{objects}partitions = {partitions}\n[etcd]\ngroups = {groups:?}");
        let cells = Vec::from_iter((args.disks == 0).then_some(cell));
        let http = reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0).build()?;
        Ok(Self { cluster, legacy, config: Config::new(&settings, &cells)?, http })
    }

    /// Runs `tessera` on a few cores, as on a small machine.
    fn on_machine(&self, folder: &Path, name: &str, number: usize) -> Result<Launch> {
        let allowed = sched_getaffinity(None)?;
        let cores = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).cycle();
        let cores = cores.skip(number * CORES_PER_NODE).take(CORES_PER_NODE);
        let cores = Vec::from_iter(cores.map(|core| core.to_string())).join(",");
        let launch = Launch::new(name, "/usr/bin/taskset", folder.join("log"));
        Ok(launch.args(["-c", &cores]).arg(binary("tessera")?).envs(DiskServers::KEYS))
    }

    fn launch_disk_server(&self, folder: &Path, number: usize) -> Result<Node> {
        let name = format!("disk-{number:04}");
        std::fs::create_dir(folder.join(&name))?;
        let (url, admin) = (free_address()?.to_string(), free_address()?);
        let process = self
            .on_machine(folder, &name, number)?
            .args(["disk", "serve", "--machine", &name, "--listen", &url])
            .args(["--admin-listen", &admin.to_string(), "--log", "warn"])
            .args(self.config.arguments())
            .arg("--disk")
            .arg(folder.join(&name))
            .spawn()?;
        Ok(Node { process, url, admin_url: format!("http://{admin}") })
    }

    /// The figures of [`LOGS_USE`] for each disk server, since it started.
    async fn logs_use(&self, disk_servers: &[Node]) -> Result<Vec<[f64; LOGS_USE.len()]>> {
        let of_server = async |server: &Node| {
            let metrics = self.get(server, "/metrics").await?;
            let io = std::fs::read_to_string(format!("/proc/{}/io", server.process.pid()))?;
            Ok([
                values(&metrics, "tessera_disk_server_calls_total{call=\"ask_place\"").sum(),
                values(&metrics, "tessera_disk_server_connections").sum(),
                values(&io, "read_bytes").sum::<f64>() / 1e3,
                values(&io, "write_bytes").sum::<f64>() / 1e3,
            ])
        };
        stream::iter(disk_servers).then(of_server).try_collect().await
    }

    fn launch(&self, folder: &Path, number: usize) -> Result<Node> {
        let (name, address, admin) =
            (format!("node-{number:04}"), free_address()?, free_address()?);
        let (url, admin_url) = (format!("http://{address}"), format!("http://{admin}"));
        let process = self
            .on_machine(folder, &name, number)?
            .args(["serve", "--name", &name, "--direct-url", &url, "--legacy", &self.legacy.url])
            .args(["--listen", &address.to_string(), "--admin-listen", &admin.to_string()])
            .args(["--cache-memory", "16MiB", "--max-connections", "2000", "--log", "warn"])
            .args(self.config.arguments())
            .arg("--data")
            .arg(folder.join(&name))
            .env("TESSERA_CREATE_STORE", "true")
            .env("TESSERA_ADMIN_TOKEN", ADMIN_TOKEN)
            .env("TESSERA_LEGACY_TOKEN", LEGACY_TOKEN)
            .spawn()?;
        Ok(Node { process, url, admin_url })
    }

    async fn get(&self, node: &Node, path: &str) -> Result<String> {
        let request = self.http.get(format!("{}{path}", node.admin_url)).bearer_auth(ADMIN_TOKEN);
        Ok(request.send().await?.error_for_status()?.text().await?)
    }

    async fn is_ready(&self, node: &Node) -> bool {
        matches!(timeout(Duration::from_secs(1), self.get(node, "/health/ready")).await, Ok(Ok(_)))
    }

    async fn has_disks(&self, node: &Node, count: usize) -> bool {
        let status = self.get(node, "/api/disks").await.ok();
        let status = status.and_then(|it| serde_json::from_str::<Status>(&it).ok());
        status.is_some_and(|it| {
            it.in_state(Condition::Up).count() == count && it.places == it.wanted_places
        })
    }

    async fn known_gateways(&self, node: &Node) -> Result<Option<f64>> {
        Ok(values(&self.get(node, "/metrics").await?, "tessera_known_gateways").next())
    }

    async fn knows(&self, node: &Node, gateways: usize) -> bool {
        self.known_gateways(node).await.is_ok_and(|known| known == Some(gateways as f64))
    }

    async fn until_all_know_all(&self, nodes: &[Node], patience: Duration) {
        count_until(nodes, patience, |node| self.knows(node, nodes.len())).await;
    }

    /// The calls that each group's members are sent during the next `window`.
    async fn calls_each_second(&self, window: Duration) -> Result<Vec<f64>> {
        let (before, began) = (self.calls().await?, Instant::now());
        sleep(window).await;
        let (after, seconds) = (self.calls().await?, began.elapsed().as_secs_f64());
        Ok(after.iter().zip(before).map(|(after, before)| (after - before) / seconds).collect())
    }

    async fn calls(&self) -> Result<Vec<f64>> {
        let of_member = async |url: String| {
            let metrics = self.http.get(url + "/metrics").send().await?.text().await?;
            let counts = values(&metrics, "grpc_server_started_total");
            counts.reduce(|sum, count| sum + count).context("etcd counts no calls")
        };
        let of_group = |urls: Vec<String>| {
            stream::iter(urls).then(of_member).try_fold(0.0, async |sum, count| Ok(sum + count))
        };
        try_join_all(self.cluster.etcd_config().groups.into_iter().map(of_group)).await
    }
}

/// The values of one metric, whatever their labels.
fn values(metrics: &str, name: &str) -> impl Iterator<Item = f64> {
    let lines = metrics.lines().filter(move |line| line.starts_with(name));
    lines.filter_map(|line| line.rsplit(' ').next()?.parse().ok())
}
