//! Cold reads of the last checkpoint of a long chain with scattered edits, against the first.
//!
//! The node is restarted before every read. A directory's files are also dropped from the kernel's
//! cache. Ceph's own caches stay, so both files are read once before the clock starts.

use std::collections::BTreeMap;
use std::ops::Range;
use std::slice;
use std::time::Instant;

use anyhow::{Result, ensure};
use lab_data::{Checkpoint, DedupCounter, Recipe, parse_bytes};
use lab_driver::{Client, Protocol, Repository};

use super::store::Store;
use super::table::Table;
use crate::main_job::load::pull;
use crate::main_job::record::Outcome;
use crate::metrics::Metrics;
use crate::quantile;

const RANGE_BYTES: u64 = 10 << 20;
const RANGES: u64 = 4;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The size of each checkpoint.
    #[arg(long, default_value = "256MB", value_parser = parse_bytes)]
    size: u64,
    /// The length of the chain.
    #[arg(long, value_name = "N", default_value_t = 60)]
    versions: u32,
    /// What successive versions share.
    #[arg(long, value_name = "PERCENT", default_value_t = 90)]
    shared: u8,
    /// A version's edits are between this long and four times as long.
    #[arg(long, default_value = "1MiB", value_parser = parse_bytes)]
    edits: u64,
    /// Decides where the edits fall, so that two builds can be given the same chain.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Pushes chunks instead of whole files.
    #[arg(long)]
    xet: bool,
    /// Uses one node on etcd and Ceph, instead of the embedded engines.
    #[arg(long)]
    cluster: bool,
    /// How often each checkpoint is read.
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let mut store = Store::start(args.cluster).await?;
    let (url, operator) = store.addresses();
    let model = Client::new(&url).token(&operator.create_token("ada").await?).model("ada/chain");
    model.create(false).await?;
    let chain = Recipe {
        shared_percent: args.shared,
        least_edit_bytes: args.edits,
        ..Recipe::new(args.seed, args.size)
    };
    let (exact, protocol) = (DedupCounter::default(), Protocol::BOTH[usize::from(args.xet)]);
    for version in 0..args.versions {
        let (checkpoint, path) = (chain.version(version).build(), path(version));
        let pushing = tokio::spawn({
            let (model, checkpoint) = (model.clone(), checkpoint.clone());
            async move { model.push(protocol, "main", &path, checkpoint).await }
        });
        exact.add(&checkpoint);
        pushing.await??;
    }
    let mut table = Table::default();
    let kept = Metrics::read(slice::from_ref(&operator)).await?.get("store_new_bytes");
    let space = kept / exact.unique_bytes() as f64;
    table.add("the chain", "chunk bytes kept / exact deduplication", space).at_most(1.05);

    let stride = args.size / RANGES;
    let spread = (0..RANGES).map(|at| at * stride..at * stride + stride.min(RANGE_BYTES));
    let whole = slice::from_ref(&(0..args.size)).to_vec();
    for (case, ranges) in [("whole file", whole), ("10 MiB ranges", spread.collect())] {
        let mut readings: BTreeMap<u32, Vec<Reading>> = BTreeMap::new();
        let ends = [0, args.versions - 1];
        for (round, version) in (0..=args.rounds).flat_map(|round| ends.map(|end| (round, end))) {
            store.make_cold().await?;
            let file = (path(version), chain.version(version).build());
            let reading = read(&store, &model, &file, &ranges).await?;
            readings.entry(version).or_default().extend((round > 0).then_some(reading));
        }
        report(&mut table, case, ends.map(|end| &readings[&end][..]));
    }
    Ok(table)
}

fn path(version: u32) -> String {
    format!("step-{version}.safetensors")
}

/// Each figure is per byte served.
struct Reading {
    seconds: f64,
    processor_seconds: f64,
    requests: f64,
    fetched_bytes: f64,
}

async fn read(
    store: &Store,
    model: &Repository,
    (path, checkpoint): &(String, Checkpoint),
    ranges: &[Range<u64>],
) -> Result<Reading> {
    let operators = [store.addresses().1];
    let before = Metrics::read(&operators).await?;
    let pull_all = async {
        let began = Instant::now();
        for range in ranges {
            let outcome = pull(model, Protocol::WholeFile, path, checkpoint, range.clone()).await?;
            ensure!(outcome == Outcome::Verified, "{outcome:?}");
        }
        Ok(began.elapsed().as_secs_f64())
    };
    let (seconds, used) = store.daemons().meter(pull_all).await;
    let counted = Metrics::read(&operators).await?.since(&before);
    let served = ranges.iter().map(|range| range.end - range.start).sum::<u64>() as f64;
    Ok(Reading {
        seconds: seconds? / served,
        processor_seconds: used.values().sum::<f64>() / served,
        requests: counted.get("objects_seconds_count") / served,
        fetched_bytes: counted.get("objects_bytes") / served,
    })
}

fn report(table: &mut Table, case: &str, ends: [&[Reading]; 2]) {
    let medians = |figure: fn(&Reading) -> f64| {
        ends.map(|readings| quantile(readings.iter().map(figure), 0.5))
    };
    let [first, last] = medians(|reading| 1e-6 / reading.seconds);
    table.add(case, "first checkpoint, MB/s", first);
    table.add(case, "last checkpoint, MB/s", last);
    table.add(case, "last / first", last / first).at_least(0.7);
    let rounds = ends[0].iter().zip(ends[1]).map(|(first, last)| first.seconds / last.seconds);
    table.add(case, "last / first, in the worst round", quantile(rounds, 0.0));
    let [first, last] = medians(|reading| reading.requests * 1e9);
    table.add(case, "first, object requests per GB", first);
    table.add(case, "last, object requests per GB", last);
    // The kernel counts processor time in steps too coarse for a median.
    let [first, last] = ends.map(|readings| {
        readings.iter().map(|it| it.processor_seconds * 1e9).sum::<f64>() / readings.len() as f64
    });
    table.add(case, "first, processor seconds per GB", first);
    table.add(case, "last, processor seconds per GB", last);
    let [first, last] = medians(|reading| reading.fetched_bytes);
    table.add(case, "first, stored bytes fetched / served", first).at_most(1.2);
    table.add(case, "last, stored bytes fetched / served", last).at_most(1.2);
}
