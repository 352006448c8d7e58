//! The node's processor time for each byte that it migrates or is pushed, with nobody pulling.

use anyhow::{Result, ensure};
use bytes::Bytes;
use lab_cluster::{LegacyHub, Node};
use lab_data::{Recipe, parse_bytes};
use lab_driver::{Content, Protocol};

use super::new_model;
use super::table::Table;
use crate::main_job::estate::Estate;
use crate::metrics::Metrics;
use crate::processes::{Processes, TESSERA, evict};

const CHECKPOINT_BYTES: u64 = 100_000_000;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// How much of the main job's estate is migrated.
    #[arg(long, default_value = "10GB", value_parser = parse_bytes)]
    estate: u64,
    /// How many checkpoints of 100 MB are pushed by each protocol. Each shares 75% with the last.
    #[arg(long, value_name = "N", default_value_t = 16)]
    pushes: u32,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let mut table = Table::default();
    if args.estate > 0 {
        migrate(args.estate, &mut table).await?;
    }
    for protocol in [Protocol::WholeFile, Protocol::Xet].into_iter().filter(|_| args.pushes > 0) {
        push(protocol, args.pushes, &mut table).await?;
    }
    Ok(table)
}

async fn migrate(bytes: u64, table: &mut Table) -> Result<()> {
    let estate = Estate::new(rand::random::<u32>().into(), bytes as f64, 0.0);
    let mut legacy = LegacyHub::start().await?;
    legacy.process.kill();
    estate.seed(&legacy.data(), &[]).await?;
    legacy.process.restart().await?;
    let node = Node::options().legacy(&legacy.url).start().await?;
    let migration = async {
        node.operator.run(&["migrate", "start"]).await?;
        node.operator.run(&["migrate", "wait"]).await
    };
    let began = std::time::Instant::now();
    let (outcome, used) = of_node(&node).meter(migration).await;
    outcome?;
    let (case, gigabytes) = ("migration", estate.bytes() as f64 / 1e9);
    table.add(case, "GB/s", gigabytes / began.elapsed().as_secs_f64());
    table.add(case, "processor seconds for each GB", used[TESSERA] / gigabytes);
    let counted = Metrics::read(std::slice::from_ref(&node.operator)).await?;
    ensure!(counted.get("store_written_bytes") >= estate.bytes() as f64, "files are missing");
    table.add(case, "new bytes / all", counted.get("store_new_bytes") / 1e9 / gigabytes);
    table.add(case, "object bytes moved / all", counted.get("objects_bytes") / 1e9 / gigabytes);
    Ok(())
}

async fn push(protocol: Protocol, count: u32, table: &mut Table) -> Result<()> {
    let node = Node::start().await?;
    let model = new_model(&node, "pushed").await?;
    let chain = Recipe { shared_percent: 75, ..Recipe::new(rand::random(), CHECKPOINT_BYTES) };
    let (mut seconds, mut gigabytes) = (0.0, 0.0);
    for version in 0..count {
        let checkpoint = chain.version(version).build();
        let content = Content::from(Bytes::from(checkpoint.to_vec()));
        let pointer = content.pointer().await;
        // The last checkpoint is hours old when the next comes.
        evict(&node.data().join("objects"));
        let upload = model.upload(protocol, "main", &pointer, &content);
        let (outcome, used) = of_node(&node).meter(upload).await;
        outcome?;
        seconds += used[TESSERA];
        gigabytes += checkpoint.size() as f64 / 1e9;
    }
    table.add(
        format!("pushes, {protocol:?}"),
        "processor seconds for each GB",
        seconds / gigabytes,
    );
    Ok(())
}

fn of_node(node: &Node) -> Processes {
    Processes(vec![(TESSERA.into(), node.process.pid())])
}
