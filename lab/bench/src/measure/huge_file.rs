//! One file of the real size, through a whole migration.
//!
//! It is pulled by each protocol before the switch and after it. In between a worker copies it and is
//! killed on the way, while an old client overwrites its path. The file repeats a stretch of weights,
//! so it has as many chunks as a real one and takes little disk.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lab_cluster::{LegacyHub, Node};
use lab_data::{Checkpoint, Recipe, parse_bytes};
use lab_driver::{Client, Protocol, Repository, XetSession};
use lab_legacy_hub::{SeedFile, Seeder};

use super::table::Table;
use crate::processes::peak_memory_bytes;

const ID: &str = "ada/huge";
const PATH: &str = "model.safetensors";
/// The targets for memory leave the cache aside. Here it is small, and counted all the same.
const CACHE: &str = "64MiB";
const KILLED_AT: f64 = 0.8;
const OVERWRITTEN_AT: f64 = 0.4;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The size of the file.
    #[arg(long, default_value = "100GB", value_parser = parse_bytes)]
    size: u64,
    /// It repeats this many bytes. The store needs about as much disk again after the kill.
    #[arg(long, value_name = "SIZE", default_value = "1GB", value_parser = parse_bytes)]
    distinct: u64,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let recipe = Recipe::new(1, args.size).repeating(args.distinct);
    let (file, next) = (recipe.build(), Recipe::new(2, args.distinct / 4).build());
    eprintln!("Hashing the file...");
    let (legacy, old_commit) = seeded_hub(recipe).await?;
    let options = Node::options().legacy(&legacy.url).env("TESSERA_CACHE_MEMORY", CACHE);
    let mut gateway = options.clone().args(&["--roles=gateway"]).start().await?;
    let mut worker = options.beside(&gateway).args(&["--roles=worker"]).start().await?;
    let model = Client::new(&gateway.url).token("hf_ada").model(ID);
    let mut table = Table::default();

    pull_both_ways(&mut table, "before the switch", &gateway, (&model, &old_commit), &file).await?;

    eprintln!("Copying...");
    let (began, sent_before) = (Instant::now(), legacy.sent_bytes().await?);
    let share_read =
        async || anyhow::Ok((legacy.sent_bytes().await? - sent_before) as f64 / file.size() as f64);
    let until_read = async |share| {
        while share_read().await? < share {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        anyhow::Ok(())
    };
    gateway.operator.run(&["migrate", "start"]).await?;
    let overwrite = async {
        until_read(OVERWRITTEN_AT).await?;
        anyhow::Ok(model.push(Protocol::WholeFile, "main", PATH, next.clone()).await?)
    };
    let kill = async {
        until_read(KILLED_AT).await?;
        let memory = peak_memory_bytes(worker.process.pid())?;
        worker.process.kill();
        let share = share_read().await?;
        worker.process.restart().await?;
        anyhow::Ok((memory, share))
    };
    let (_, (first_memory, killed_at)) = tokio::try_join!(overwrite, kill)?;
    gateway.operator.run(&["migrate", "wait"]).await?;
    let (case, memory) = ("the copy", first_memory.max(peak_memory_bytes(worker.process.pid())?));
    table.add(case, "share read when the worker was killed", killed_at);
    table.add(case, "read in all, over the file's size", share_read().await?).at_most(1.1);
    table.add(case, "seconds, with the lease's ten", began.elapsed().as_secs_f64());
    table.add(case, "the worker's peak memory, MiB", (memory >> 20) as f64).at_most(1024.0);

    // From here on nothing can come from the legacy hub, nor from a warm cache.
    drop(legacy);
    gateway.process.terminate().await?;
    gateway.process.restart().await?;
    let newest = model.pull(Protocol::WholeFile, "main", PATH).await?;
    ensure!(newest == next.to_vec(), "the switch lost the version that was pushed meanwhile");
    pull_both_ways(&mut table, "after the switch", &gateway, (&model, &old_commit), &file).await?;
    Ok(table)
}

/// A hub that has the file, and the id of the commit that added it.
async fn seeded_hub(recipe: Recipe) -> Result<(LegacyHub, String)> {
    let mut legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    legacy.process.kill();
    let mut seeder = Seeder::open(&legacy.data())?;
    seeder.create(ID, true)?;
    let commit = seeder.commit(ID, "Upload", [(PATH.into(), SeedFile::generated(recipe))])?;
    seeder.finish()?;
    legacy.process.restart().await?;
    Ok((legacy, commit))
}

/// Pulls the whole file by both protocols at once, and compares every byte.
async fn pull_both_ways(
    table: &mut Table,
    when: &str,
    gateway: &Node,
    (model, commit): (&Repository, &str),
    file: &Checkpoint,
) -> Result<()> {
    eprintln!("Pulling {when}...");
    let pulls = Protocol::BOTH.map(|protocol| {
        tokio::spawn(pull(model.clone(), commit.to_owned(), protocol, file.clone()))
    });
    for (protocol, pull) in Protocol::BOTH.into_iter().zip(pulls) {
        let ((first_byte, all), case) = (pull.await??, format!("{protocol}, {when}"));
        table.add(&case, "until the first byte (ms)", first_byte.as_secs_f64() * 1e3).at_most(1e3);
        table.add(&case, "MB/s", file.size() as f64 / 1e6 / all.as_secs_f64());
    }
    // Old releases of hf_xet ask how to put the whole file together before they fetch anything.
    let began = Instant::now();
    let (hash, token_url) = model.resolve(commit, PATH).await?.xet.context("no chunks")?;
    let session = XetSession::open(model.client(), &token_url).await?;
    session.reconstruction(&hash, &(0..file.size())).await?;
    let (case, took_ms) = (format!("both, {when}"), began.elapsed().as_secs_f64() * 1e3);
    table.add(&case, "a reconstruction of the whole file (ms)", took_ms).at_most(1e3);
    let memory = peak_memory_bytes(gateway.process.pid())? >> 20;
    table.add(&case, "the gateway's peak memory, MiB", memory as f64).at_most(512.0);
    Ok(())
}

/// How long the first byte took, and how long all of them did.
async fn pull(
    model: Repository,
    commit: String,
    protocol: Protocol,
    file: Checkpoint,
) -> Result<(Duration, Duration)> {
    let (began, first_byte, differs) = (Instant::now(), OnceLock::new(), AtomicBool::new(false));
    let resolved = model.resolve(&commit, PATH).await?;
    ensure!(resolved.size == file.size() && resolved.xet.is_some(), "{resolved:?}");
    let compare = |offset, bytes: &[u8]| {
        first_byte.get_or_init(|| began.elapsed());
        differs.fetch_or(!file.matches(offset, bytes), Ordering::Relaxed);
    };
    model.stream(protocol, &resolved, 0..file.size(), &compare).await?;
    ensure!(!differs.into_inner(), "a pull by {protocol} gave wrong bytes");
    Ok((first_byte.into_inner().context("the file is empty")?, began.elapsed()))
}
