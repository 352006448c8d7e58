//! Honest pulls and pushes, alone and then beside every known way to exhaust a node at once.
//!
//! The node runs on four cores, and the clients on the others. The honest user is anonymous when
//! pulling, and comes from the attackers' own address, which is the hardest case.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::Result;
use lab_cluster::Node;
use lab_data::Recipe;
use lab_driver::{Client, Costly, Protocol, Repository};
use rustix::thread::sched_setaffinity;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use tokio::time::{interval, sleep, timeout};

use super::cores;
use super::new_model;
use super::table::Table;
use crate::processes::peak_memory_bytes;

const CORES: usize = 4;
const CONNECTIONS: usize = 4000;
const MEMORY_SETTINGS_MIB: [(&str, usize); 5] = [
    ("TESSERA_CONNECTION_MEMORY", 1536),
    ("TESSERA_CACHE_MEMORY", 256),
    ("TESSERA_READ_MEMORY", 128),
    ("TESSERA_UPLOAD_MEMORY", 256),
    ("TESSERA_REQUEST_MEMORY", 2048),
];
const PULL_BYTES: u64 = 8 << 20;
const PUSH_BYTES: u64 = 4 << 20;
const PULLS_PER_SECOND: u32 = 40;
const PUSHES_PER_SECOND: u32 = 8;
/// An honest request that takes this long has failed.
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// How long the honest load runs, once alone and once under attack.
    #[arg(long, default_value_t = 30)]
    seconds: u32,
    /// Runs only the attacks of these names.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    only: Vec<String>,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let node = start_on_few_cores().await?;
    let model = new_model(&node, "honest").await?;
    model.push(Protocol::WholeFile, "main", "weights", noise(PULL_BYTES)).await?;
    let attacks = prepare(&node).await?;
    let alone = honest_load(&model, args.seconds).await;

    // The attackers have threads of their own, so that their work delays no honest client here.
    let (threads, mut attackers) = (Runtime::new()?, JoinSet::new());
    for (name, count, attack) in attacks {
        if args.only.is_empty() || args.only.iter().any(|only| only == name) {
            for _ in 0..count {
                attackers.spawn_on(attack.clone().repeat(node.address), threads.handle());
            }
        }
    }
    sleep(Duration::from_secs(3)).await;
    let attacked = honest_load(&model, args.seconds).await;

    threads.shutdown_background();

    let mut table = Table::default();
    for (case, alone, attacked) in [("pulls", alone.0, attacked.0), ("pushes", alone.1, attacked.1)]
    {
        table.add(case, "median alone, ms", alone.median_ms);
        table.add(case, "median under attack, ms", attacked.median_ms);
        table.add(case, "p99 alone, ms", alone.p99_ms);
        table.add(case, "p99 under attack, ms", attacked.p99_ms);
        table.add(case, "the ratio", attacked.p99_ms / alone.p99_ms).at_most(2.0);
        table.add(case, "failures", (alone.failures + attacked.failures) as f64).at_most(0.0);
    }
    let settings: usize = MEMORY_SETTINGS_MIB.iter().map(|(_, mib)| mib).sum();
    let peak = peak_memory_bytes(node.process.pid())? >> 20;
    table.add("the node", "peak memory, MiB", peak as f64).at_most(settings as f64);
    Ok(table)
}

/// A process inherits the cores of the thread that starts it.
async fn start_on_few_cores() -> Result<Node> {
    let (few, others) = cores::divide(CORES)?;
    let mut options = Node::options().env("TESSERA_MAX_CONNECTIONS", &CONNECTIONS.to_string());
    for (name, mib) in MEMORY_SETTINGS_MIB {
        options = options.env(name, &format!("{mib}MiB"));
    }
    sched_setaffinity(None, &few)?;
    let node = options.start().await;
    cores::confine(std::process::id(), &others)?;
    node
}

#[derive(Clone)]
enum Attack {
    /// Sends a request and reads its reply.
    Send(Costly),
    /// Sends a request but for so many bytes of its body, and never reads the reply.
    Stall(Costly, usize),
    /// Opens a connection, and sends nothing.
    Connect,
}

impl Attack {
    async fn repeat(self, node: SocketAddr) {
        loop {
            match &self {
                Self::Send(request) => drop(request.send().await),
                Self::Stall(request, missing_bytes) => {
                    let _connection = request.leave_open(node, *missing_bytes).await;
                    sleep(Duration::from_secs(60)).await;
                }
                Self::Connect => {
                    if let Ok(mut connection) = TcpStream::connect(node).await {
                        connection.read_u8().await.ok();
                    }
                    sleep(Duration::from_secs(1)).await;
                }
            }
        }
    }
}

/// Each attack's name, and how many clients make it.
async fn prepare(node: &Node) -> Result<Vec<(&'static str, usize, Attack)>> {
    let token = node.operator.create_token("mallory").await?;
    let den = Client::new(&node.url).token(&token).model("mallory/den");
    den.create(false).await?;
    let scattered = Costly::scattered_excerpts(&den, 8, 1024).await?;
    let (_, chunk_list) = Costly::tiny_chunks(&den, 1024).await?;
    let history = Costly::long_messages(&den, 100).await?;
    let download = Costly::download(&den, noise(64 << 20)).await?;
    Ok(vec![
        ("stalled-downloads", 1000, Attack::Stall(download, 0)),
        ("repeated-title", 4, Attack::Send(Costly::repeated_title(&den).await?)),
        ("long-messages", 4, Attack::Send(history.clone())),
        ("unread-replies", 50, Attack::Stall(history, 0)),
        ("tiny-chunks", 8, Attack::Send(chunk_list)),
        ("nested-json", 4, Attack::Send(Costly::nested_json(&den))),
        ("empty-files", 2, Attack::Send(Costly::empty_files(&den, 480_000).await?)),
        ("vast-files", 16, Attack::Send(Costly::vast_file(&den, 256).await?)),
        ("scattered-excerpts", 16, Attack::Send(scattered)),
        ("silent-shards", 2, Attack::Stall(Costly::empty_files(&den, 1).await?, 255 << 20)),
        ("unfinished-bodies", 1000, Attack::Stall(Costly::nested_json(&den), 1)),
        ("connections", CONNECTIONS, Attack::Connect),
    ])
}

struct Outcome {
    median_ms: f64,
    p99_ms: f64,
    failures: usize,
}

/// Pulls and pushes at a steady rate, by both protocols in turn.
async fn honest_load(model: &Repository, seconds: u32) -> (Outcome, Outcome) {
    let protocol = |number: u32| Protocol::BOTH[number as usize % 2];
    let public = model.client().anonymous().model(model.id());
    let pulls = steadily(PULLS_PER_SECOND, seconds, |number| {
        let public = public.clone();
        async move { public.pull(protocol(number), "main", "weights").await.is_ok() }
    });
    let pushes = steadily(PUSHES_PER_SECOND, seconds, |number| {
        let (model, bytes, path) = (model.clone(), noise(PUSH_BYTES), format!("run-{number}"));
        async move { model.push(protocol(number), "main", &path, bytes).await.is_ok() }
    });
    futures::join!(pulls, pushes)
}

async fn steadily<F>(per_second: u32, seconds: u32, request: impl Fn(u32) -> F) -> Outcome
where
    F: Future<Output = bool> + Send + 'static,
{
    let (mut ticks, mut running) = (interval(Duration::from_secs(1) / per_second), JoinSet::new());
    for number in 0..per_second * seconds {
        ticks.tick().await;
        let (request, began) = (timeout(PATIENCE, request(number)), Instant::now());
        running.spawn(async move { (request.await == Ok(true), began.elapsed()) });
    }
    let mut results = running.join_all().await;
    results.sort_by_key(|(_, took)| *took);
    Outcome {
        median_ms: results[results.len() / 2].1.as_secs_f64() * 1e3,
        p99_ms: results[results.len() * 99 / 100].1.as_secs_f64() * 1e3,
        failures: results.iter().filter(|(succeeded, _)| !succeeded).count(),
    }
}

fn noise(bytes: u64) -> Vec<u8> {
    Recipe::new(rand::random(), bytes).build().to_vec()
}
