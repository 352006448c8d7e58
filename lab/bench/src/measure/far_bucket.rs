//! An upload of a chain's last checkpoint, when each request to the bucket first waits.

use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use lab_cluster::Node;
use lab_data::{Recipe, parse_bytes};
use lab_driver::{Content, Protocol};
use lab_s3::{Config, Fault, S3, Verb};

use super::new_model;
use super::table::Table;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The size of each checkpoint.
    #[arg(long, default_value = "200MB", value_parser = parse_bytes)]
    size: u64,
    /// The length of the chain.
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    versions: u32,
    /// How long each request waits.
    #[arg(long, value_name = "MS", default_value_t = 30)]
    delay_ms: u64,
    /// Uploads chunks, and not whole files.
    #[arg(long)]
    xet: bool,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let (chain, mut table) = (Recipe::new(rand::random(), args.size), Table::default());
    let protocol = if args.xet { Protocol::Xet } else { Protocol::WholeFile };
    let mut speeds = Vec::new();
    for delay_ms in [0, args.delay_ms] {
        let (speed, gets) = upload_last(chain, args.versions, protocol, delay_ms).await?;
        let case = format!("{delay_ms} ms to the bucket");
        table.add(&case, "MB/s", speed / 1e6);
        table.add(&case, "GETs", gets as f64);
        speeds.push(speed);
    }
    table.add("both", "far / near", speeds[1] / speeds[0]).at_least(0.8);
    Ok(table)
}

/// The speed of the last upload, which a node with empty caches takes, and its GETs of packs.
async fn upload_last(
    chain: Recipe,
    versions: u32,
    protocol: Protocol,
    delay_ms: u64,
) -> Result<(f64, usize)> {
    let cell = S3::start().await?;
    let config = Config::new("", &[&cell])?;
    let mut node = Node::options().args(&config.arguments()).start().await?;
    let model = new_model(&node, "far").await?;
    let gets = || cell.requests().iter().filter(|(it, _)| it.is_for_pack(Verb::Get)).count();
    let mut last = (0.0, 0);
    for version in 0..versions {
        let checkpoint = chain.version(version).build();
        let content = Content::from(Bytes::from(checkpoint.to_vec()));
        let pointer = content.pointer().await;
        if version + 1 == versions {
            node.process.terminate().await?;
            node.process.restart().await?;
            cell.misbehave(move |_| Some(Fault::Slow(Duration::from_millis(delay_ms))));
        }
        let (began, before) = (Instant::now(), gets());
        model.upload(protocol, "main", &pointer, &content).await?;
        last = (checkpoint.size() as f64 / began.elapsed().as_secs_f64(), gets() - before);
    }
    Ok(last)
}
