//! What chains of checkpoints take in the store, against exact chunk-level deduplication.

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_data::{DedupCounter, Overlap, Recipe, parse_bytes};
use lab_driver::Protocol::{self, WholeFile, Xet};

use super::new_model;
use super::table::Table;
use crate::main_job::load::pull;
use crate::main_job::record::Outcome;
use crate::metrics::Metrics;

const PATH: &str = "model.safetensors";
const CHAINS: [(Overlap, u8); 4] = [
    (Overlap::Frozen, 75),
    (Overlap::Scattered, 60),
    (Overlap::Scattered, 90),
    (Overlap::Shifted, 75),
];
const CLIENTS: [(&str, [Protocol; 2]); 3] = [
    ("old clients", [WholeFile; 2]),
    ("new clients", [Xet; 2]),
    ("both in turn", [WholeFile, Xet]),
];

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The size of each checkpoint.
    #[arg(long, default_value = "200MB", value_parser = parse_bytes)]
    size: u64,
    /// The length of each chain. Half as many again then go to a fork, in another repository.
    #[arg(long, value_name = "N", default_value_t = 10)]
    versions: u32,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let mut table = Table::default();
    for (clients, protocols) in CLIENTS {
        for (overlap, shared_percent) in CHAINS {
            let chain =
                Recipe { overlap, shared_percent, ..Recipe::new(rand::random(), args.size) };
            let case = format!("{clients}, {overlap:?}, {shared_percent}% shared");
            measure(&mut table, &case, chain, args.versions, protocols).await?;
        }
    }
    Ok(table)
}

async fn measure(
    table: &mut Table,
    case: &str,
    chain: Recipe,
    versions: u32,
    protocols: [Protocol; 2],
) -> Result<()> {
    let node = Node::start().await?;
    let fork = chain.version(versions / 2).fork(1);
    let repositories =
        [("chain", chain, 0..versions), ("fork", fork, versions / 2 + 1..versions + 1)];
    let exact = DedupCounter::default();
    let (mut new_to_xet, mut sent_by_xet) = (0, 0);
    for (name, recipe, versions) in repositories {
        let model = new_model(&node, name).await?;
        for version in versions {
            let (checkpoint, turn) = (recipe.version(version).build(), version as usize % 2);
            let new_bytes = exact.add(&checkpoint);
            let pushed = model.push(protocols[turn], "main", PATH, checkpoint.clone()).await?;
            if protocols[turn] == Xet && version > 0 {
                new_to_xet += new_bytes;
                sent_by_xet += pushed.sent_bytes;
            }
            let outcome =
                pull(&model, Protocol::BOTH[turn], PATH, &checkpoint, 0..checkpoint.size()).await?;
            ensure!(outcome == Outcome::Verified, "{outcome:?}");
        }
    }

    let counted = Metrics::read(std::slice::from_ref(&node.operator)).await?;
    let (kept, stored) = (counted.get("store_new_bytes"), counted.get("store_stored_bytes"));
    let unique = exact.unique_bytes() as f64;
    ensure!(kept >= unique, "the node counted {kept} new bytes, but {unique} are distinct");
    table.add(case, "chunk bytes kept / exact deduplication", kept / unique).at_most(1.05);
    table.add(case, "stored bytes / exact deduplication", stored / unique).at_most(0.72);
    if new_to_xet > 0 {
        let ratio = sent_by_xet as f64 / new_to_xet as f64;
        table.add(case, "sent from an empty cache / new chunks", ratio).at_most(1.15);
    }
    Ok(())
}
