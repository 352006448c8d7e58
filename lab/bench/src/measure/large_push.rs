//! A large push of chunks to the local cluster, and then of the next checkpoint, against the steps
//! that neither can avoid: the SHA-256 of the whole file on one core, and Ceph's writes.
//!
//! The file is on disk, since the clients are real. With Ceph's three copies, a run needs about four
//! times its size there.

use std::fs::{self, File};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lab_cluster::{Cluster, Operator, Options, Shape};
use lab_data::{Recipe, parse_bytes};
use tempfile::TempDir;
use tessera_objects::{Bucket, S3Bucket};
use tokio::time::{Instant, sleep};

use super::programs::{Desk, Program};
use super::stream::sha256_speed;
use super::table::Table;
use crate::metrics::Metrics;
use crate::processes::{Processes, peak_memory_bytes};

const NAME: &str = "model.safetensors";
const SHARED_PERCENT: u8 = 85;
const OVER_SLOWEST_STEP: f64 = 1.5;
/// Ceph is timed with objects of about a stored pack's size, and enough at once to keep it full.
const OBJECT_BYTES: usize = 43 << 20;
const OBJECTS: usize = 48;
const OBJECTS_AT_ONCE: usize = 12;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// The size of each checkpoint.
    #[arg(long, default_value = "12GB", value_parser = parse_bytes)]
    size: u64,
    /// The clients to try. Each gets a new cluster.
    #[arg(long, value_delimiter = ',', default_value = "xet,tessera")]
    clients: Vec<Program>,
}

pub(super) async fn run(Args { size, clients }: Args) -> Result<Table> {
    let (mut table, sha256) = (Table::default(), sha256_speed());
    table.add("one core", "SHA-256, MB/s", sha256 / 1e6);
    for client in clients {
        let options = Options { osd_gib: 8 + (size >> 30), ..Options::default() };
        let cluster = Cluster::temporary(Shape::default(), options).await?;
        let ceph = ceph_write_speed(&cluster).await?;
        table.add(format!("{client:?}"), "Ceph's writes alone, MB/s", ceph / 1e6);

        let recipe = Recipe { shared_percent: SHARED_PERCENT, ..Recipe::new(rand::random(), size) };
        let token = cluster.operator().create_token("ada").await?;
        for (version, name) in [(0, "first"), (1, "next")] {
            let pushed = push(&cluster, client, &token, recipe.version(version)).await?;
            let case = format!("{client:?}, the {name} checkpoint");
            let slowest = (size as f64 / sha256).max(pushed.stored_bytes / ceph);
            table.add(&case, "seconds", pushed.seconds);
            table.add(&case, "of those, once the node reads the file", pushed.verifying_seconds);
            table.add(&case, "processor seconds of the client", pushed.client_seconds);
            table.add(&case, "processor seconds of the nodes", pushed.node_seconds);
            table.add(&case, "processor seconds of the engines", pushed.engine_seconds);
            table.add(&case, "the node's peak memory so far, MiB", pushed.peak_mib);
            table.add(&case, "seconds of the slowest unavoidable step", slowest);
            table.add(&case, "seconds / that", pushed.seconds / slowest).at_most(OVER_SLOWEST_STEP);
        }
    }
    Ok(table)
}

async fn ceph_write_speed(cluster: &Cluster) -> Result<f64> {
    let bucket = S3Bucket::new(cluster.s3_config(0))?;
    let bytes: Bytes = rand::random_iter().take(OBJECT_BYTES).collect();
    let put = async |number| bucket.put(&format!("timed-{number}"), bytes.clone().into()).await;
    let began = Instant::now();
    stream::iter(0..OBJECTS).map(put).buffer_unordered(OBJECTS_AT_ONCE).try_collect::<()>().await?;
    Ok((OBJECTS * OBJECT_BYTES) as f64 / began.elapsed().as_secs_f64())
}

struct Pushed {
    seconds: f64,
    verifying_seconds: f64,
    client_seconds: f64,
    node_seconds: f64,
    engine_seconds: f64,
    peak_mib: f64,
    stored_bytes: f64,
}

async fn push(cluster: &Cluster, client: Program, token: &str, recipe: Recipe) -> Result<Pushed> {
    let folder = TempDir::new()?;
    fs::create_dir(folder.path().join("out"))?;
    let file = File::create(folder.path().join("out").join(NAME))?;
    recipe.build().write_to(&file)?;
    file.sync_all()?;
    // Our own client refuses a file that is still open for writing.
    drop(file);

    let (described, node) = (cluster.describe(), [cluster.operator()]);
    let daemons = described.processes.iter().filter_map(|it| Some((it.role.clone(), it.pid?)));
    let daemons = Processes(daemons.collect());
    let (url, token) = (described.gateways[0].clone(), token.to_owned());
    let before = Metrics::read(&node).await?;
    let mut pushing = tokio::task::spawn_blocking(move || {
        let desk = Desk { folder: folder.path(), url: &url, token, repository: "ada/model" };
        client.run("push", NAME, &desk).map(|sample| (sample, Instant::now()))
    });
    let watched = async {
        tokio::select! {
            ended = &mut pushing => anyhow::Ok((ended??, None)),
            began = first_read(&node, &before) => Ok((pushing.await??, Some(began?))),
        }
    };
    let (outcome, mut used) = daemons.meter(watched).await;
    let ((sample, ended), first_read) = outcome?;
    let nodes = daemons.0.iter().filter(|(role, _)| role == "node");
    let peaks = nodes.map(|(_, pid)| peak_memory_bytes(*pid)).collect::<Result<Vec<_>>>()?;
    Ok(Pushed {
        seconds: sample.seconds,
        verifying_seconds: first_read.map_or(0.0, |began| (ended - began).as_secs_f64()),
        client_seconds: sample.processor_seconds,
        node_seconds: used.remove("node").unwrap_or_default(),
        engine_seconds: used.values().sum(),
        peak_mib: peaks.into_iter().max().unwrap_or_default() as f64 / f64::from(1 << 20),
        stored_bytes: Metrics::read(&node).await?.since(&before).get("store_stored_bytes"),
    })
}

/// Returns when the node has begun to read a file, which it does to compute the SHA-256.
async fn first_read(node: &[Operator], before: &Metrics) -> Result<Instant> {
    while Metrics::read(node).await?.since(before).get("store_read_bytes") == 0.0 {
        sleep(Duration::from_millis(100)).await;
    }
    Ok(Instant::now())
}
