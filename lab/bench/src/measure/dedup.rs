//! What chains of checkpoints take in the store, against exact chunk-level deduplication.
//!
//! A chain is followed by three short branches off its older checkpoints. Every file has a new
//! header and a new path, and every client an empty cache, so nothing says what a file resembles.

use std::fs::{self, File};
use std::slice;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use lab_cluster::Node;
use lab_data::{Checkpoint, DedupCounter, Overlap, Recipe, parse_bytes};
use lab_driver::{Client, Protocol, Repository};
use tempfile::TempDir;

use super::programs::{Desk, Program};
use super::table::Table;
use crate::main_job::load::pull;
use crate::main_job::record::Outcome;
use crate::metrics::Metrics;

/// Each with the percentage that successive versions share.
pub(super) const CHAINS: [(Overlap, u8); 4] = [
    (Overlap::Frozen, 75),
    (Overlap::Scattered, 60),
    (Overlap::Scattered, 90),
    (Overlap::Shifted, 75),
];
const VERSIONS_PER_BRANCH: u32 = 2;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The size of each checkpoint.
    #[arg(long, default_value = "200MB", value_parser = parse_bytes)]
    size: u64,
    /// The length of each chain, before its branches.
    #[arg(long, value_name = "N", default_value_t = 10)]
    versions: u32,
    /// Who pushes.
    #[arg(long, value_delimiter = ',', default_value = "old,new,both,hf-xet,tessera")]
    clients: Vec<Clients>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub(super) enum Clients {
    /// The laboratory's driver, with whole files.
    Old,
    /// The laboratory's driver, with chunks.
    New,
    /// Those two in turn.
    Both,
    /// The newest release of the real one.
    HfXet,
    /// `tessera push`.
    Tessera,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let mut table = Table::default();
    for &clients in &args.clients {
        for (overlap, shared_percent) in CHAINS {
            let chain =
                Recipe { overlap, shared_percent, ..Recipe::new(rand::random(), args.size) };
            measure(&mut table, clients, chain, args.versions).await?;
        }
    }
    Ok(table)
}

async fn measure(table: &mut Table, clients: Clients, chain: Recipe, versions: u32) -> Result<()> {
    let case = format!("{clients:?}, {:?}, {}% shared", chain.overlap, chain.shared_percent);
    let (node, folder) = (Node::start().await?, TempDir::new()?);
    let counted = async || Metrics::read(slice::from_ref(&node.operator)).await;
    let branch = |after: u32, seed| {
        (chain.version(after).fork(seed), after + 1..after + 1 + VERSIONS_PER_BRANCH)
    };
    let phases = [
        ("ada/chain", (chain, 0..versions), "worst push, sent / new chunks: the chain"),
        ("ada/fork", branch(versions / 2, 1), "the same: its owner's fork"),
        ("bob/fork", branch(versions / 4, 2), "the same: another account's fork"),
        ("ada/chain", branch(versions * 2 / 3, 3), "the same: resumed from an older one"),
    ];
    let (exact, mut pushes) = (DedupCounter::default(), 0);
    for (repository, (recipe, versions), figure) in phases {
        let token = node.operator.create_token(&repository[..3]).await?;
        let model = Client::new(&node.url).token(&token).model(repository);
        if pushes == 0 || repository.ends_with("fork") {
            model.create(false).await?;
        }
        let desk = Desk { folder: folder.path(), url: &node.url, token, repository };
        let mut worst: Option<f64> = None;
        for version in versions {
            let (checkpoint, path) = (recipe.version(version).build(), format!("{pushes}.bin"));
            let (new_bytes, before) = (exact.add(&checkpoint), counted().await?);
            let is_odd = version % 2 == 1;
            let sender = match clients {
                Clients::Both if is_odd => Clients::Old,
                Clients::Both => Clients::New,
                only => only,
            };
            push(sender, &model, &desk, &path, &checkpoint).await?;
            if sender != Clients::Old {
                // All that such a client sends goes into new packs.
                let sent = counted().await?.since(&before).get("store_new_bytes");
                worst = Some(worst.unwrap_or(0.0).max(sent / new_bytes as f64));
            }
            let reader = Protocol::BOTH[usize::from(is_odd)];
            let outcome = pull(&model, reader, &path, &checkpoint, 0..checkpoint.size()).await?;
            ensure!(outcome == Outcome::Verified, "{outcome:?}");
            pushes += 1;
        }
        if let Some(worst) = worst {
            table.add(&case, figure, worst).at_most(1.15);
        }
    }

    let counted = counted().await?;
    let (kept, stored) = (counted.get("store_new_bytes"), counted.get("store_stored_bytes"));
    let unique = exact.unique_bytes() as f64;
    ensure!(kept >= unique, "the node counted {kept} new bytes, but {unique} are distinct");
    table.add(&case, "chunk bytes kept / exact deduplication", kept / unique).at_most(1.05);
    table.add(&case, "stored bytes / exact deduplication", stored / unique).at_most(0.72);
    Ok(())
}

pub(super) async fn push(
    sender: Clients,
    model: &Repository,
    desk: &Desk<'_>,
    path: &str,
    checkpoint: &Checkpoint,
) -> Result<()> {
    let by_driver = async |protocol| model.push(protocol, "main", path, checkpoint.clone()).await;
    let program = match sender {
        Clients::Old => return Ok(by_driver(Protocol::WholeFile).await.map(drop)?),
        Clients::New | Clients::Both => return Ok(by_driver(Protocol::Xet).await.map(drop)?),
        Clients::HfXet => Program::Xet,
        Clients::Tessera => Program::Tessera,
    };
    let out = desk.folder.join("out");
    fs::create_dir(&out)?;
    checkpoint.write_to(File::create(out.join(path))?)?;
    program.run("push", path, desk)?;
    Ok(fs::remove_dir_all(out)?)
}
