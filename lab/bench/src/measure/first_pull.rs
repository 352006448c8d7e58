//! The first `hf download` of a file that is only on the legacy hub, and then its migration: how long
//! the download takes, and how often the file crosses the hub's link.

use std::net::SocketAddr;
use std::time::Instant;

use anyhow::Result;
use clap::ValueEnum;
use lab_cluster::{LegacyHub, Node};
use lab_data::{Checkpoint, Recipe, parse_bytes};
use lab_legacy_hub::{SeedFile, Seeder};
use lab_tools::python::XET_1_8;
use tempfile::TempDir;
use tokio::io::copy_bidirectional_with_sizes;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use super::client::compare;
use super::table::Table;
use crate::processes::{Processes, TESSERA, peak_memory_bytes};

const ID: &str = "ada/model";
const PATH: &str = "model.safetensors";
/// Small, so that the peak of memory is the reading's.
const CACHE: &str = "64MiB";

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// The size of the file.
    #[arg(long, default_value = "2GB", value_parser = parse_bytes)]
    size: u64,
    /// What the legacy hub sends in a second on each connection.
    #[arg(long, value_name = "SIZE", default_value = "100MB", value_parser = parse_bytes)]
    link_rate: u64,
    /// The numbers of gateways to try. Several take the client's connections in turn.
    #[arg(long, value_delimiter = ',', default_value = "1,3")]
    gateways: Vec<usize>,
    /// The clients to try.
    #[arg(long, value_delimiter = ',', default_value = "xet,whole-file")]
    clients: Vec<Client>,
    /// When the download is made.
    #[arg(long, value_delimiter = ',', default_value = "during")]
    when: Vec<When>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Client {
    Xet,
    /// With hf_xet switched off.
    WholeFile,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum When {
    /// After `migrate start`, before any worker has come to the file.
    During,
    /// Before `migrate start`.
    Before,
    /// The same, with `--legacy-store-pulls`.
    Allowed,
}

pub(super) async fn run(args: Args) -> Result<Table> {
    let recipe = Recipe::new(rand::random(), args.size);
    let file = recipe.build();
    let mut legacy = LegacyHub::start_with(&[&format!("--link-rate={}B", args.link_rate)]).await?;
    legacy.process.kill();
    let mut seeder = Seeder::open(&legacy.data())?;
    seeder.create(ID, false)?;
    seeder.commit(ID, "Upload", [(PATH.into(), SeedFile::generated(recipe))])?;
    seeder.finish()?;
    legacy.process.restart().await?;

    let mut table = Table::default();
    for &when in &args.when {
        for &gateways in &args.gateways {
            for &client in &args.clients {
                pull_and_migrate(&mut table, (&legacy, &file), (when, gateways, client)).await?;
            }
        }
    }
    Ok(table)
}

async fn pull_and_migrate(
    table: &mut Table,
    (legacy, file): (&LegacyHub, &Checkpoint),
    (when, count, client): (When, usize, Client),
) -> Result<()> {
    let options = Node::options().legacy(&legacy.url).env("TESSERA_CACHE_MEMORY", CACHE);
    let options = options.env("TESSERA_LEGACY_STORE_PULLS", &(when == When::Allowed).to_string());
    let mut gateways = vec![options.clone().args(&["--roles=gateway"]).start().await?];
    let options = options.beside(&gateways[0]);
    while gateways.len() < count {
        gateways.push(options.clone().args(&["--roles=gateway"]).start().await?);
    }
    let operator = &gateways[0].operator;
    if when == When::During {
        operator.run(&["migrate", "start"]).await?;
    }
    // Nodes learn of each other, and of the operator's orders, within this time.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let mut balancer = JoinSet::new();
    let url = match &gateways[..] {
        [only] => only.url.clone(),
        several => {
            let listener = TcpListener::bind("127.0.0.1:0").await?;
            let url = format!("http://{}", listener.local_addr()?);
            balancer.spawn(balance(listener, several.iter().map(|it| it.address).collect()));
            url
        }
    };

    let (folder, sent_before) = (TempDir::new()?, legacy.sent_bytes().await?);
    let mut hf = XET_1_8.environment()?.command("hf");
    hf.args(["download", ID, PATH, "--local-dir=."]).current_dir(&folder);
    hf.env("HF_ENDPOINT", url).env("HF_HOME", folder.path().join("home"));
    hf.env("HF_HUB_DISABLE_XET", if client == Client::Xet { "0" } else { "1" });
    let worker = options.args(&["--roles=worker"]);
    let both = async {
        let began = Instant::now();
        tokio::task::spawn_blocking(move || lab_tools::run(&mut hf)).await??;
        let (took, _worker) = (began.elapsed(), worker.start().await?);
        operator.run(&["migrate", "start"]).await?;
        operator.run(&["migrate", "wait"]).await?;
        anyhow::Ok(took)
    };
    let pids = Vec::from_iter(gateways.iter().map(|it| (TESSERA.to_owned(), it.process.pid())));
    let (took, used) = Processes(pids.clone()).meter(both).await;
    let (took, case) = (took?, format!("{when:?}, {count} gateways, {client:?}"));
    compare(&folder.path().join(PATH), file)?;

    let crossings = (legacy.sent_bytes().await? - sent_before) as f64 / file.size() as f64;
    let peaks = pids.iter().map(|(_, pid)| peak_memory_bytes(*pid));
    let peak = peaks.collect::<Result<Vec<_>>>()?.into_iter().max().unwrap_or(0);
    table.add(&case, "the download, seconds", took.as_secs_f64());
    let row = table.add(&case, "legacy bytes with the migration, over the file's", crossings);
    if when != When::Before {
        row.at_most(1.05);
    }
    table.add(&case, "the gateways' processor seconds", used[TESSERA]);
    table.add(&case, "the highest peak of a gateway's memory, MiB", (peak >> 20) as f64);
    Ok(())
}

/// Gives each connection to the next gateway.
async fn balance(listener: TcpListener, gateways: Vec<SocketAddr>) -> Result<()> {
    for gateway in gateways.into_iter().cycle() {
        let (mut client, mut gateway) =
            (listener.accept().await?.0, TcpStream::connect(gateway).await?);
        client.set_nodelay(true).and(gateway.set_nodelay(true))?;
        tokio::spawn(async move {
            copy_bidirectional_with_sizes(&mut client, &mut gateway, 16 << 10, 1 << 20).await
        });
    }
    Ok(())
}
