//! The main job's pulls at several times what gateways can send, and then at half of it again.
//!
//! The capacity is measured first, as the most that a few busy clients get. So it is that of
//! whatever is scarce: the cores, the object store, or a link that the caller has limited.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lab_cluster::{ADMIN_TOKEN, DiskServers, Node};
use lab_data::parse_bytes;
use lab_driver::{Client, Content, Protocol};
use lab_s3::{Config, Fault, S3, Verb};
use rustix::thread::{CpuSet, sched_getaffinity};
use tokio::process::Command;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::table::Table;
use crate::main_job::estate::{Estate, path};
use crate::main_job::load::{Puller, pull};
use crate::main_job::record::Outcome;
use crate::main_job::schedule::{Kind, Transfer, schedule};
use crate::main_job::workload::{Shape, Workload, allowed_seconds, gigabits};
use crate::metrics::Metrics;

/// The load before and after an overload, as a share of the capacity.
const USUAL_LOAD: f64 = 0.4;
const SECONDS_BEFORE: u64 = 4;
/// After an overload, pulls are judged from the first of these seconds to the second.
const SECONDS_AFTER: (u64, u64) = (5, 12);
const BUSY_CLIENTS: usize = 12;
const PATIENCE: Duration = Duration::from_secs(180);

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The loads, in multiples of the capacity.
    #[arg(long, value_delimiter = ',', default_value = "2,4")]
    times: Vec<f64>,
    /// How long each lasts.
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// How many gateways take turns.
    #[arg(long, default_value_t = 1)]
    nodes: usize,
    /// How many cores they have together. The clients have the others.
    #[arg(long, default_value_t = 2)]
    cores: usize,
    /// Keeps the packs in a bucket that answers only so many GETs a second.
    #[arg(long, value_name = "N")]
    store_gets: Option<u32>,
    /// Keeps the packs on so many disk servers, which share the gateways' cores.
    #[arg(long, value_name = "N", conflicts_with = "store_gets", value_parser = clap::value_parser!(u8).range(3..))]
    disks: Option<u8>,
    /// How many accounts pull.
    #[arg(long, default_value_t = 64)]
    accounts: usize,
    /// The size of all files. Caches hold a quarter of it.
    #[arg(long, value_name = "SIZE", default_value = "3GB", value_parser = parse_bytes)]
    estate: u64,
}

struct Users {
    estate: Estate,
    /// One for each account, and each gateway in turn.
    clients: Vec<Client>,
}

struct Pulled {
    start_seconds: f64,
    bytes: u64,
    is_on_time: bool,
    has_failed: bool,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let estate = Estate::new(rand::random::<u32>().into(), args.estate as f64, 0.0);
    let cell = S3::start().await?;
    let config = Config::new("", &[&cell])?;
    let cache = format!("{}B", estate.cache_bytes() / args.nodes as u64);
    let disks = DiskServers::start(args.disks.unwrap_or(0).into()).await?;
    let mut nodes: Vec<Node> = Vec::new();
    for _ in 0..args.nodes {
        let node = if args.disks.is_some() { disks.node() } else { Node::options() };
        let mut node = node.env("TESSERA_CACHE_MEMORY", &cache);
        if args.store_gets.is_some() {
            node = node.args(&config.arguments());
        }
        nodes.push(nodes.iter().take(1).fold(node, |node, it| node.beside(it)).start().await?);
    }
    let users = Users::new(estate, &nodes, args.accounts).await?;
    confine(&mut nodes, &disks, args.cores).await?;
    if let Some(gets) = args.store_gets {
        let mut busy_until = Instant::now();
        cell.misbehave(move |request| {
            request.is_for_pack(Verb::Get).then(|| {
                busy_until = busy_until.max(Instant::now()) + Duration::from_secs(1) / gets;
                Fault::Slow(busy_until - Instant::now())
            })
        });
    }

    let mut table = Table::default();
    users.most_gbps(2).await?;
    let capacity = users.most_gbps(6).await?;
    table.add("the capacity", "Gb/s", capacity);
    let operators = Vec::from_iter(nodes.iter().map(|node| node.operator.clone()));
    let holds = async || anyhow::Ok(Metrics::read(&operators).await?.get("admission_holds"));
    for times in args.times {
        // Gateways forget the last load.
        sleep(Duration::from_secs(3)).await;
        let (start, holds_before) = (Instant::now(), holds().await?);
        let at = |seconds| start + Duration::from_secs(seconds);
        let before = users.offer(USUAL_LOAD * capacity, SECONDS_BEFORE, start);
        let during = users.offer(times * capacity, args.seconds, at(SECONDS_BEFORE));
        let end = at(SECONDS_BEFORE + args.seconds);
        let after = users.offer(USUAL_LOAD * capacity, SECONDS_AFTER.1, end);
        sleep_until(at(SECONDS_BEFORE)).await;
        let at_start = Metrics::read(&operators).await?;
        let early_holds = at_start.get("admission_holds") - holds_before;
        sleep_until(end).await;
        let sent_bytes = Metrics::read(&operators).await?.since(&at_start).get("store_read_bytes");
        let (before, during) = (ended(before).await?, ended(during).await?);
        let (backlog_seconds, after) = (end.elapsed().as_secs_f64(), ended(after).await?);

        let on_time = |pulls: &[Pulled], from: u64, to: u64| {
            let is_judged = |it: &&Pulled| (from..to).contains(&(it.start_seconds as u64));
            let judged = Vec::from_iter(pulls.iter().filter(is_judged));
            let timely = Vec::from_iter(judged.iter().filter(|it| it.is_on_time));
            let gbps = gigabits(timely.iter().map(|it| it.bytes as f64).sum()) / (to - from) as f64;
            (gbps / capacity, timely.len() as f64 / judged.len() as f64)
        };
        let by_second = (0..args.seconds).map(|it| on_time(&during, it, it + 1).0);
        eprintln!("On time in each second at {times} times: {:.2?}", Vec::from_iter(by_second));
        let case = format!("{times} times the capacity");
        table.add(&case, "pulls on time before", on_time(&before, 0, SECONDS_BEFORE / 2).1);
        table.add(&case, "downloads held before", early_holds).at_most(0.0);
        let (of_capacity, of_pulls) = on_time(&during, 0, args.seconds);
        table.add(&case, "sent / capacity", gigabits(sent_bytes) / args.seconds as f64 / capacity);
        let least = if times <= 2.0 { 0.8 * times.min(1.0) } else { 0.7 };
        table.add(&case, "on time / capacity", of_capacity).at_least(least);
        table.add(&case, "pulls on time", of_pulls);
        table.add(&case, "downloads held", holds().await? - holds_before);
        let recovered = on_time(&after, SECONDS_AFTER.0, SECONDS_AFTER.1).1;
        table.add(&case, "pulls on time from 5 s after", recovered).at_least(0.99);
        table.add(&case, "seconds until the last had finished", backlog_seconds);
        let failed = before.iter().chain(&during).chain(&after).filter(|it| it.has_failed);
        table.add(&case, "pulls that failed", failed.count() as f64).at_most(0.0);
    }
    Ok(table)
}

/// Restarts the nodes on the first few of our cores, and leaves those to them and the disk servers.
async fn confine(nodes: &mut [Node], disks: &DiskServers, cores: usize) -> Result<()> {
    let allowed = sched_getaffinity(None)?;
    let all = (0..CpuSet::MAX_CPU).filter(|it| allowed.is_set(*it)).map(|it| it.to_string());
    let all = Vec::from_iter(all);
    ensure!(cores < all.len(), "the clients need cores too: lower --cores");
    let (theirs, ours) = (all[..cores].join(","), all[cores..].join(","));
    for node in nodes {
        node.process.terminate().await?;
        let launch = &mut node.process.launch;
        let program = std::mem::replace(&mut launch.program, "taskset".into());
        launch.arguments.splice(0..0, ["-c".into(), theirs.as_str().into(), program.into()]);
        node.process.restart().await?;
    }
    let servers = disks.servers.iter().map(|server| (&theirs, server.pid()));
    for (cores, pid) in servers.chain([(&ours, std::process::id())]) {
        let moved =
            Command::new("taskset").args(["-acp", cores, &pid.to_string()]).output().await?;
        ensure!(moved.status.success(), "taskset failed: {moved:?}");
    }
    Ok(())
}

impl Users {
    /// Stores the estate, and makes the accounts.
    async fn new(estate: Estate, nodes: &[Node], accounts: usize) -> Result<Arc<Self>> {
        let admin = &Client::new(&nodes[0].url).token(ADMIN_TOKEN);
        let models = stream::iter(&estate.models).map(anyhow::Ok);
        let stored = models.try_for_each_concurrent(8, async |model| {
            let repository = admin.model(&model.id);
            repository.create(false).await?;
            for (version, file) in model.versions.iter().enumerate() {
                let content = Content::Generated(file.clone());
                repository.push(Protocol::WholeFile, "main", &path(version), content).await?;
            }
            Ok(())
        });
        stored.await?;
        let mut clients = Vec::new();
        for account in 0..accounts {
            let token = nodes[0].operator.create_token(&format!("user-{account}")).await?;
            clients.extend(nodes.iter().map(|node| admin.at(&node.url).token(&token)));
        }
        Ok(Arc::new(Self { estate, clients }))
    }

    fn pulls(&self, gbps: f64, seconds: u64) -> impl Iterator<Item = (usize, Transfer)> + use<> {
        let shape = Shape { seconds, pulls_only: true, ..Shape::default() };
        let workload = Workload { seed: rand::random::<u32>().into(), gbps, shape };
        schedule(&workload, &self.estate).into_iter().enumerate()
    }

    fn start(self: &Arc<Self>, (turn, transfer): (usize, Transfer), due: Instant) -> Pull {
        let users = self.clone();
        tokio::spawn(async move {
            let Transfer { start, program, model, version, kind: Kind::Pull(range), .. } = transfer
            else {
                bail!("only pulls were planned");
            };
            sleep_until(due).await;
            let (model, bytes) = (&users.estate.models[model], range.end - range.start);
            let client = users.clients[turn % users.clients.len()].in_process_of(program);
            let (repository, path) = (client.model(&model.id), path(version));
            let file = &model.versions[version];
            let pulled = pull(&repository, Puller::Real(program), &path, file, range);
            let has_failed = match timeout(PATIENCE, pulled).await {
                Ok(Ok(Outcome::Verified)) => false,
                Ok(Ok(Outcome::Wrong(what))) => bail!("a promise was broken: {what}"),
                failure => {
                    eprintln!("A pull failed: {failure:?}");
                    true
                }
            };
            let is_on_time = !has_failed && due.elapsed().as_secs_f64() <= allowed_seconds(bytes);
            Ok(Pulled { start_seconds: start.as_secs_f64(), bytes, is_on_time, has_failed })
        })
    }

    /// Starts each pull when it is due, whatever became of the others.
    fn offer(self: &Arc<Self>, gbps: f64, seconds: u64, from: Instant) -> Vec<Pull> {
        let start = |pull: (usize, Transfer)| self.start(pull.clone(), from + pull.1.start);
        self.pulls(gbps, seconds).map(start).collect()
    }

    /// What clients get that each begin a pull as soon as their last has ended.
    async fn most_gbps(self: &Arc<Self>, seconds: u64) -> Result<f64> {
        let began = Instant::now();
        let pulls = self.pulls(200.0, seconds).take_while(|_| began.elapsed().as_secs() < seconds);
        let running = stream::iter(pulls).map(|pull| self.start(pull, Instant::now()));
        let ended: Vec<_> = running.buffer_unordered(BUSY_CLIENTS).try_collect().await?;
        let bytes: Result<f64> = ended.into_iter().map(|pull| Ok(pull?.bytes as f64)).sum();
        Ok(gigabits(bytes?) / began.elapsed().as_secs_f64())
    }
}

type Pull = JoinHandle<Result<Pulled>>;

async fn ended(pulls: Vec<Pull>) -> Result<Vec<Pulled>> {
    try_join_all(pulls).await?.into_iter().collect()
}
