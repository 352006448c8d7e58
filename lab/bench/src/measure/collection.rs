//! What collection leaves after most of a chain is purged, and what a mark costs.

use std::collections::BTreeMap;
use std::fs;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use lab_cluster::Node;
use lab_data::{Dice, Overlap, Recipe, parse_bytes};
use lab_driver::{Client, Protocol, Repository};
use serde_json::Value;

use super::new_model;
use super::store::Store;
use super::table::Table;
use crate::main_job::load::pull;
use crate::main_job::record::Outcome;
use crate::quantile;

const CHAINS: [(Overlap, u8); 4] = [
    (Overlap::Frozen, 75),
    (Overlap::Scattered, 60),
    (Overlap::Scattered, 90),
    (Overlap::Shifted, 75),
];

/// A mark reads no chunks. So these are tiny, and the manifests are like those of 4 GB checkpoints
/// that draw 1 MB at a time from a hundred packs.
const PACKS: u64 = 100;
const CHUNKS_IN_A_PACK: u64 = 1_000;
const RUNS_IN_A_FILE: usize = 4_000;
const REPOSITORIES: usize = 4;
const MARKS: usize = 5;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The size of each checkpoint.
    #[arg(long, default_value = "100MB", value_parser = parse_bytes)]
    size: u64,
    /// The length of each chain. Every tenth version is kept.
    #[arg(long, value_name = "N", default_value_t = 30)]
    versions: u32,
    /// The manifests of the first mark. They are then doubled, three times.
    #[arg(long, value_name = "N", default_value_t = 100)]
    manifests: usize,
    /// Times only the marks, on etcd and Ceph.
    #[arg(long)]
    cluster: bool,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let mut table = Table::default();
    for (overlap, shared_percent) in CHAINS.into_iter().filter(|_| !args.cluster) {
        let chain = Recipe { overlap, shared_percent, ..Recipe::new(rand::random(), args.size) };
        let case = format!("nine in ten purged, {overlap:?}, {shared_percent}% shared");
        measure_space(&mut table, &case, chain, args.versions).await?;
    }
    measure_marks(&mut table, args.manifests, args.cluster).await?;
    Ok(table)
}

async fn measure_space(table: &mut Table, case: &str, chain: Recipe, versions: u32) -> Result<()> {
    let (used, fresh) = (Node::start().await?, Node::start().await?);
    let (model, twin) = (new_model(&used, "chain").await?, new_model(&fresh, "chain").await?);
    let (path, mut kept, mut unwanted) = ("model.safetensors", Vec::new(), Vec::new());
    for version in 0..versions {
        let (checkpoint, protocol) =
            (chain.version(version).build(), Protocol::BOTH[version as usize % 2]);
        let pushed = model.push(protocol, "main", path, checkpoint.clone()).await?;
        if version % 10 == 9 {
            twin.push(Protocol::WholeFile, "main", path, checkpoint.clone()).await?;
            model.push(protocol, "main", &version.to_string(), checkpoint.clone()).await?;
            kept.push((version.to_string(), checkpoint));
        } else {
            unwanted.push(pushed.pointer.sha256);
        }
    }
    try_join_all(unwanted.iter().map(|sha256| model.purge(sha256))).await?;

    let stored = async |node: &Node| figure(&node.operator.status().await?, "stored_bytes");
    let (before, least) = (stored(&used).await?, stored(&fresh).await?);
    let sizes_before = pack_sizes(&used)?;
    let report =
        used.operator.json(&["gc", "run", "--grace", "0s", "--upload-timeout", "0s"]).await?;
    let uncompacted: u64 = pack_sizes(&used)?.keys().map(|pack| sizes_before[pack]).sum();
    for (path, checkpoint) in &kept {
        let whole = 0..checkpoint.size();
        let outcome = pull(&model, Protocol::WholeFile, path, checkpoint, whole).await?;
        ensure!(outcome == Outcome::Verified, "{outcome:?}");
    }
    table.add(case, "stored before / a fresh store", before / least);
    table.add(case, "stored after / a fresh store", stored(&used).await? / least).at_most(1.15);
    table.add(case, "the same, were no pack compacted", uncompacted as f64 / least);
    let rewritten = figure(&report, "rewritten_bytes")? / figure(&report, "freed_bytes")?;
    table.add(case, "bytes rewritten / bytes freed", rewritten);
    table.add(case, "seconds", figure(&report, "seconds")?);
    Ok(())
}

/// The size of each pack's object, whose name is the pack's and then a nonce.
fn pack_sizes(node: &Node) -> Result<BTreeMap<String, u64>> {
    let mut sizes = BTreeMap::new();
    for folder in (0..=u8::MAX).map(|first| node.data().join(format!("objects/{first:02x}"))) {
        for object in fs::read_dir(folder).into_iter().flatten() {
            let (object, hash_digits) = (object?, 64);
            let pack = object.file_name().to_string_lossy()[..hash_digits].to_owned();
            sizes.insert(pack, object.metadata()?.len());
        }
    }
    Ok(sizes)
}

async fn measure_marks(table: &mut Table, fewest: usize, cluster: bool) -> Result<()> {
    let store = Store::start(cluster).await?;
    let (url, operator) = store.addresses();
    let ada = Client::new(&url).token(&operator.create_token("ada").await?);
    let (mut added, mut costs) = (0, Vec::new());
    for round in 0..4 {
        let more = (fewest << round) - std::mem::replace(&mut added, fewest << round);
        let add = async |number| {
            let model = ada.model(&format!("ada/scattered-{round}-{number}"));
            model.create(false).await?;
            upload_scattered(&model, more / REPOSITORIES).await
        };
        try_join_all((0..REPOSITORIES).map(add)).await?;

        let collect = async {
            let mut reports = Vec::new();
            for _ in 0..MARKS {
                reports.push(operator.json(&["gc", "run"]).await?);
            }
            anyhow::Ok(reports)
        };
        let (reports, used) = store.daemons().meter(collect).await;
        let (reports, used) = (reports?, used.values().sum::<f64>() / MARKS as f64);
        let marks: Vec<_> = reports.iter().map(|report| report["mark"].clone()).collect();
        let (seconds, runs) = (median_seconds(&marks)?, figure(&marks[0], "runs")?);
        let manifests = figure(&marks[0], "manifests")?;
        let case = format!("a mark of {manifests} manifests");
        table.add(&case, "median seconds", seconds);
        table.add(&case, "microseconds for each manifest", seconds / manifests * 1e6);
        table.add(&case, "processor ns for each run", used / runs * 1e9);
        table.add(&case, "processor ms for each manifest", used / manifests * 1e3);
        table.add(&case, "bytes read for each run", figure(&marks[0], "manifest_bytes")? / runs);
        let (packs, whole) = (
            ((round + 1) * REPOSITORIES as u64 * PACKS) as f64 + manifests,
            median_seconds(&reports)?,
        );
        table.add(&case, "packs", packs);
        table.add(&case, "seconds for the rest of the collection", whole - seconds);
        costs.push(seconds / manifests);
    }
    let growth = costs[costs.len() - 1] / costs[0];
    table.add("eight times the manifests", "time for each / at first", growth).at_most(1.25);
    Ok(())
}

async fn upload_scattered(model: &Repository, files: usize) -> Result<()> {
    let salt = rand::random();
    let chunk = |number: u64| Bytes::from([salt, number].map(u64::to_le_bytes).concat());
    let (mut upload, mut dice) = (model.xet_upload("main").await?, Dice::new(salt, 0));
    for pack in 0..PACKS {
        let numbers = pack * CHUNKS_IN_A_PACK..(pack + 1) * CHUNKS_IN_A_PACK;
        upload.add_chunks(&numbers.map(chunk).collect::<Vec<_>>()).await?;
    }
    upload.shard.files.clear();
    for _ in 0..files {
        // The files are so short that a run can only stand for its megabyte with one chunk.
        let chunks = (0..RUNS_IN_A_FILE).map(|_| chunk(dice.below(PACKS * CHUNKS_IN_A_PACK)));
        upload.add_chunks(&chunks.collect::<Vec<_>>()).await?;
    }
    Ok(upload.finish().await?)
}

fn median_seconds(reports: &[Value]) -> Result<f64> {
    let seconds: Result<Vec<_>> = reports.iter().map(|report| figure(report, "seconds")).collect();
    Ok(quantile(seconds?, 0.5))
}

fn figure(report: &Value, name: &str) -> Result<f64> {
    report[name].as_f64().with_context(|| format!("there is no {name} in {report}"))
}
