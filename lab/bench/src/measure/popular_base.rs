//! What one more fine-tune of a public base costs in a crowded store, against what it costs alone.
//!
//! The fine-tune comes from a new user with an empty cache, has a new header, and is 5% new. It is
//! deleted again after each measurement. Space is the size of the node's objects, both straight after
//! the push and after a collection.

use std::slice;

use anyhow::Result;
use clap::ValueEnum;
use futures::{StreamExt, TryStreamExt, stream};
use lab_cluster::{LegacyHub, Node};
use lab_data::{Dice, Recipe, parse_bytes};
use lab_driver::{Client, Content, Protocol, Repository};
use lab_legacy_hub::{SeedFile, Seeder};
use rayon::prelude::{IntoParallelIterator, ParallelIterator};
use tempfile::TempDir;

use super::dedup::{Clients, push};
use super::programs::Desk;
use super::table::Table;
use crate::metrics::Metrics;

const PATH: &str = "model.safetensors";
const PUSHES_AT_ONCE: usize = 8;
/// The fork that is measured. The crowd's are numbered from zero.
const MEASURED_FORK: u64 = u64::MAX;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The size of the base.
    #[arg(long, default_value = "32MB", value_parser = parse_bytes)]
    size: u64,
    /// How many other fine-tunes come first, in rising order.
    #[arg(long, value_delimiter = ',', default_value = "10,100,1000")]
    fine_tunes: Vec<u64>,
    /// How many unrelated files there are. The base is pushed after half of them.
    #[arg(long, value_delimiter = ',', default_value = "1000,10000,100000")]
    unrelated: Vec<u64>,
    /// What else is in the store.
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "public,private,deleted,unrelated,migrated"
    )]
    crowds: Vec<Crowd>,
    /// Who pushes the fine-tune that is measured.
    #[arg(long, value_delimiter = ',', default_value = "old,hf-xet,tessera")]
    clients: Vec<Clients>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Crowd {
    /// Other users' public fine-tunes.
    Public,
    /// Other users' private fine-tunes.
    Private,
    /// Fine-tunes whose repositories were deleted, and then collected.
    Deleted,
    /// Files that share nothing with the base. One in a hundred is within 1% of its size.
    Unrelated,
    /// Public and private fine-tunes that are all migrated from a legacy hub, with the base.
    Migrated,
}

/// The bytes that one push cost.
#[derive(Clone, Copy)]
struct Cost {
    sent: f64,
    stored_at_once: f64,
    stored: f64,
}

struct Bench {
    base: Recipe,
    alone: Vec<(Clients, Cost)>,
    table: Table,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let base = Recipe { shared_percent: 95, ..Recipe::new(1, args.size) };
    let mut bench = Bench { base, alone: Vec::new(), table: Table::default() };
    for &client in &args.clients {
        let node = Node::start().await?;
        bench.push_base(&node).await?;
        let cost = bench.cost(&node, client).await?;
        let figure = "stored / the file's size";
        bench.table.add(format!("Alone, {client:?}"), figure, cost.stored / args.size as f64);
        bench.alone.push((client, cost));
    }
    for &crowd in &args.crowds {
        match crowd {
            Crowd::Unrelated => bench.among_unrelated(&args.unrelated).await?,
            Crowd::Migrated => bench.in_migration(&args.fine_tunes).await?,
            _ => bench.after_fine_tunes(crowd, &args.fine_tunes).await?,
        }
    }
    Ok(bench.table)
}

impl Bench {
    async fn after_fine_tunes(&mut self, crowd: Crowd, counts: &[u64]) -> Result<()> {
        let (node, mut pushed) = (Node::start().await?, 0);
        self.push_base(&node).await?;
        for &count in counts {
            let fine_tune = async |number| {
                let name = format!("user-{number}/tune");
                let (model, _) = create(&node, &name, crowd != Crowd::Public).await?;
                let checkpoint = self.fine_tune(number).build();
                model.push(Protocol::WholeFile, "main", PATH, checkpoint).await?;
                if crowd == Crowd::Deleted {
                    model.delete().await?;
                }
                anyhow::Ok(())
            };
            let pushes = stream::iter(pushed..count).map(fine_tune).buffered(PUSHES_AT_ONCE);
            pushes.try_collect::<()>().await?;
            pushed = count;
            self.compare(&node, &format!("{crowd:?} fine-tunes: {count}")).await?;
        }
        Ok(())
    }

    async fn among_unrelated(&mut self, counts: &[u64]) -> Result<()> {
        const REPOSITORIES: u64 = 50;
        for &count in counts {
            let (node, mut models) = (Node::start().await?, Vec::new());
            for number in 0..REPOSITORIES {
                models.push(create(&node, &format!("other-{number}/files"), false).await?.0);
            }
            for half in [0..count / 2, count / 2..count] {
                if half.start > 0 {
                    self.push_base(&node).await?;
                }
                let upload = async |number: u64| {
                    let model = &models[Dice::new(number, 1).below(REPOSITORIES) as usize];
                    let content = Content::from(self.unrelated(number));
                    let pointer = content.pointer().await;
                    model.upload(Protocol::WholeFile, "main", &pointer, &content).await.map(drop)
                };
                let uploads = stream::iter(half).map(upload).buffered(4 * PUSHES_AT_ONCE);
                uploads.try_collect::<()>().await?;
            }
            self.compare(&node, &format!("Unrelated files: {count}")).await?;
        }
        Ok(())
    }

    /// Workers take repositories in any order, so the figure is the mean of all the fine-tunes.
    async fn in_migration(&mut self, counts: &[u64]) -> Result<()> {
        let base = self.migrate(0).await?;
        let alone = self.migrate(1).await?.1 - base.1;
        for &count in counts {
            let (at_once, collected) = self.migrate(count).await?;
            let over_alone = |stored: f64| (stored - base.1) / count as f64 / alone;
            let case = format!("Migrated fine-tunes: {count}");
            self.table.add(&case, "stored at once / alone", over_alone(at_once));
            self.table.add(&case, "stored / alone", over_alone(collected)).at_most(1.2);
        }
        Ok(())
    }

    /// What the base and so many fine-tunes take once they are migrated, and after a collection.
    async fn migrate(&self, count: u64) -> Result<(f64, f64)> {
        let mut legacy = LegacyHub::start().await?;
        legacy.process.kill();
        let generate = |number| SeedFile::generated(self.fine_tune(number));
        let files: Vec<_> = (0..count).into_par_iter().map(generate).collect();
        let mut seeder = Seeder::open(&legacy.data())?;
        seeder.create("lab/base", false)?;
        seeder.commit("lab/base", "Train", [(PATH.to_owned(), SeedFile::generated(self.base))])?;
        for (number, file) in files.into_iter().enumerate() {
            let name = format!("user-{number}/tune");
            seeder.create(&name, number % 2 == 1)?;
            seeder.commit(&name, "Train", [(PATH.to_owned(), file)])?;
        }
        seeder.finish()?;
        legacy.process.restart().await?;
        let node = Node::options().legacy(&legacy.url).start().await?;
        node.operator.run(&["migrate", "start"]).await?;
        node.operator.run(&["migrate", "wait"]).await?;
        Ok((stored_bytes(&node)?, collect(&node).await?))
    }

    async fn compare(&mut self, node: &Node, crowd: &str) -> Result<()> {
        for &(client, alone) in &self.alone {
            let (cost, case) = (self.cost(node, client).await?, format!("{crowd}, {client:?}"));
            if client != Clients::Old {
                self.table.add(&case, "sent / alone", cost.sent / alone.sent).at_most(2.0);
            }
            self.table.add(&case, "stored at once / alone", cost.stored_at_once / alone.stored);
            self.table.add(&case, "stored / alone", cost.stored / alone.stored).at_most(1.2);
        }
        Ok(())
    }

    async fn cost(&self, node: &Node, client: Clients) -> Result<Cost> {
        let repository = &format!("new-{:x}/tune", rand::random::<u32>());
        let ((model, token), folder) = (create(node, repository, true).await?, TempDir::new()?);
        let desk = Desk { folder: folder.path(), url: &node.url, token, repository };
        let counted = async || Metrics::read(slice::from_ref(&node.operator)).await;
        let (before, counted_before) = (collect(node).await?, counted().await?);
        push(client, &model, &desk, PATH, &self.fine_tune(MEASURED_FORK).build()).await?;
        let cost = Cost {
            // All that a chunk client sends goes into new packs.
            sent: counted().await?.since(&counted_before).get("store_new_bytes"),
            stored_at_once: stored_bytes(node)? - before,
            stored: collect(node).await? - before,
        };
        // Until it has been collected, later uploads could reuse its chunks.
        model.delete().await?;
        collect(node).await?;
        Ok(cost)
    }

    async fn push_base(&self, node: &Node) -> Result<()> {
        let (model, _) = create(node, "lab/base", false).await?;
        Ok(model.push(Protocol::WholeFile, "main", PATH, self.base.build()).await.map(drop)?)
    }

    fn fine_tune(&self, number: u64) -> Recipe {
        self.base.fork(number).version(1)
    }

    /// The large ones are mostly zeros, so that a thousand of them take little disk.
    fn unrelated(&self, number: u64) -> Recipe {
        let (mut dice, size) = (Dice::new(number, 0), self.base.weight_bytes);
        let seed = self.base.seed + 1 + number;
        if number.is_multiple_of(100) {
            let near = size - size / 100 + dice.below(size / 50);
            Recipe { zero_percent: 99, ..Recipe::new(seed, near) }
        } else {
            Recipe::new(seed, dice.log_uniform(3 << 10, 32 << 10))
        }
    }
}

/// A new repository as its owner reaches it, and that owner's token.
async fn create(node: &Node, name: &str, private: bool) -> Result<(Repository, String)> {
    let owner = name.split('/').next().expect("a split has a first part");
    let token = node.operator.create_token(owner).await?;
    let model = Client::new(&node.url).token(&token).model(name);
    model.create(private).await?;
    Ok((model, token))
}

/// Collects all garbage, and returns what is stored then.
async fn collect(node: &Node) -> Result<f64> {
    node.operator.run(&["gc", "run", "--grace", "0s", "--upload-timeout", "0s"]).await?;
    stored_bytes(node)
}

fn stored_bytes(node: &Node) -> Result<f64> {
    Ok(node.objects()?.iter().map(|(_, bytes)| bytes).sum::<u64>() as f64)
}
