//! One large file, up and down by each protocol: how fast, and in how much of the node's memory.

use std::time::Instant;

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_data::{Recipe, parse_bytes};
use lab_driver::{Content, Edit, Protocol};

use super::new_model;
use super::table::Table;
use crate::main_job::load::pull;
use crate::main_job::record::Outcome;
use crate::processes::{Processes, TESSERA, peak_memory_bytes};

const PATH: &str = "model.safetensors";
/// The target leaves the cache aside. Here it is small, and counted all the same.
const CACHE: &str = "16MiB";

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The size of the file.
    #[arg(long, default_value = "10GB", value_parser = parse_bytes)]
    size: u64,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let mut table = Table::default();
    for protocol in Protocol::BOTH {
        let node = Node::options().env("TESSERA_CACHE_MEMORY", CACHE).start().await?;
        let (model, pid) = (new_model(&node, "large").await?, node.process.pid());
        let daemon = Processes(vec![(TESSERA.into(), pid)]);
        let checkpoint = Recipe::new(rand::random(), args.size).build();
        let (content, megabytes) =
            (Content::from(checkpoint.clone()), checkpoint.size() as f64 / 1e6);
        let speed_since = |began: Instant| megabytes / began.elapsed().as_secs_f64();

        let began = Instant::now();
        let pointer = content.pointer().await;
        let hashing_speed = speed_since(began);

        let began = Instant::now();
        let (uploaded, used) =
            daemon.meter(model.upload(protocol, "main", &pointer, &content)).await;
        uploaded?;
        model.commit("main", &[Edit::Large(PATH, &pointer)]).await?;
        let speed = speed_since(began);
        table.add(protocol, "up, MB/s", speed);
        let against_hashing = table.add(protocol, "up / one core's SHA-256", speed / hashing_speed);
        // A new client's own compression sets its pace, so it has no target.
        if protocol == Protocol::WholeFile {
            against_hashing.at_least(0.7);
        }
        table.add(protocol, "up, MB per processor second of the node", megabytes / used[TESSERA]);

        let began = Instant::now();
        let (outcome, used) =
            daemon.meter(pull(&model, protocol, PATH, &checkpoint, 0..pointer.size)).await;
        ensure!(outcome == Ok(Outcome::Verified), "{outcome:?}");
        table.add(protocol, "down, MB/s", speed_since(began));
        table.add(protocol, "down, MB per processor second of the node", megabytes / used[TESSERA]);

        let peak = peak_memory_bytes(pid)? as f64 / f64::from(1 << 20);
        table.add(protocol, "the node's peak memory, MiB", peak).at_most(512.0);
    }
    Ok(table)
}
