//! What a migrated estate takes in the store, against exact chunk-level deduplication, when many
//! workers copy it at once.

use std::time::Instant;

use anyhow::Result;
use lab_cluster::{LegacyHub, Node};
use lab_data::{DedupCounter, Overlap, Recipe, parse_bytes};
use lab_legacy_hub::{SeedFile, Seeder};
use rayon::prelude::{IntoParallelRefIterator, ParallelIterator};

use super::table::Table;
use crate::metrics::Metrics;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The size of each checkpoint.
    #[arg(long, default_value = "64MB", value_parser = parse_bytes)]
    size: u64,
    /// How many unrelated models there are.
    #[arg(long, value_name = "N", default_value_t = 6)]
    models: u64,
    /// The length of each model's chain.
    #[arg(long, value_name = "N", default_value_t = 8)]
    versions: u32,
    /// How many worker processes share the store. Each runs 16 jobs at once.
    #[arg(long, value_name = "N", default_value_t = 3)]
    workers: usize,
}

/// How a model's versions are laid out in repositories.
#[derive(Clone, Copy, Debug)]
enum Layout {
    /// Each version replaces the last.
    OnePath,
    /// Each has a folder of its own.
    Folders,
    /// Two other accounts each copy a version, and train on from there.
    Forks,
    /// Each is the only file of a repository of its own, as fine-tunes are.
    Siblings,
}

/// A commit: the repository, the path, and the file.
type Seed = (String, String, Recipe);

pub(crate) async fn run(args: Args) -> Result<Table> {
    let mut table = Table::default();
    for layout in [Layout::OnePath, Layout::Folders, Layout::Forks, Layout::Siblings] {
        let seeds: Vec<Seed> =
            (0..args.models).flat_map(|model| lay_out(&args, layout, model)).collect();
        let mut legacy = LegacyHub::start().await?;
        legacy.process.kill();
        let exact = seed(&legacy, &seeds)?;
        legacy.process.restart().await?;
        let options = Node::options().legacy(&legacy.url);
        let mut nodes = vec![options.clone().start().await?];
        while nodes.len() < args.workers {
            nodes.push(options.clone().beside(&nodes[0]).start().await?);
        }

        let began = Instant::now();
        nodes[0].operator.run(&["migrate", "start"]).await?;
        nodes[0].operator.run(&["migrate", "wait"]).await?;
        let seconds = began.elapsed().as_secs_f64();
        nodes[0].operator.run(&["migrate", "verify"]).await?;
        let operators: Vec<_> = nodes.iter().map(|node| node.operator.clone()).collect();
        let counted = Metrics::read(&operators).await?;
        let (case, logical) = (format!("{layout:?}"), exact.logical_bytes() as f64);
        let kept = counted.get("store_new_bytes") / exact.unique_bytes() as f64;
        table.add(&case, "chunk bytes kept / exact deduplication", kept).at_most(1.05);
        table.add(
            &case,
            "read from the legacy hub / estate",
            counted.get("migration_copied_bytes") / logical,
        );
        table.add(&case, "MB/s", logical / seconds / 1e6);
    }
    Ok(table)
}

fn lay_out(args: &Args, layout: Layout, model: u64) -> Vec<Seed> {
    let (overlap, shared_percent) =
        (Overlap::ALL[model as usize % 3], [60, 75, 90][model as usize / 2 % 3]);
    let chain = Recipe { overlap, shared_percent, ..Recipe::new(rand::random(), args.size) };
    let (home, path) = (format!("lab-{model}/base"), "model.safetensors");
    let place = |version: u32| match layout {
        Layout::OnePath | Layout::Forks => (home.clone(), path.to_owned(), chain.version(version)),
        Layout::Folders => {
            (home.clone(), format!("step-{version}00/{path}"), chain.version(version))
        }
        Layout::Siblings => {
            let tuned = chain.fork(version.into()).version(version.min(1));
            (format!("user-{version}/tune-{model}"), path.to_owned(), tuned)
        }
    };
    let mut seeds: Vec<_> = (0..args.versions).map(place).collect();
    if let Layout::Forks = layout {
        for (fork, from) in [(1, 0), (2, args.versions / 2)] {
            let versions = (from..from + args.versions / 2)
                .map(|version| chain.version(from).fork(fork).version(version));
            seeds.extend(
                versions
                    .map(|recipe| (format!("user-{fork}/fork-{model}"), path.to_owned(), recipe)),
            );
        }
    }
    seeds
}

fn seed(legacy: &LegacyHub, seeds: &[Seed]) -> Result<DedupCounter> {
    let exact = DedupCounter::default();
    let generate = |(_, _, recipe): &Seed| {
        exact.add(&recipe.build());
        SeedFile::generated(*recipe)
    };
    let files: Vec<_> = seeds.par_iter().map(generate).collect();
    let (mut seeder, mut last) = (Seeder::open(&legacy.data())?, "");
    for ((id, path, _), file) in seeds.iter().zip(files) {
        if std::mem::replace(&mut last, id) != id {
            seeder.create(id, false)?;
        }
        seeder.commit(id, "Train", [(path.clone(), file)])?;
    }
    seeder.finish()?;
    Ok(exact)
}
