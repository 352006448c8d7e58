//! How near `migrate plan` comes to the truth when one account, with three repositories, has a third
//! of the estate's bytes.

use anyhow::{Context, Result};
use lab_cluster::{LegacyHub, Node};
use lab_data::Recipe;
use lab_legacy_hub::{SeedFile, Seeder};

use super::table::Table;

/// About what each of [`Seeder::add_small_repositories`] holds.
const SMALL_BYTES: u64 = 10_000;
const LARGE_REPOSITORIES: u64 = 3;
const VERSIONS: u32 = 2;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// How many small repositories there are. Each number is a case of its own.
    #[arg(long, value_name = "COUNTS", value_delimiter = ',', default_value = "5000,10000,20000")]
    repositories: Vec<u64>,
    /// How many plans are made of each estate.
    #[arg(long, value_name = "N", default_value_t = 3)]
    plans: usize,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let mut table = Table::default();
    for small in args.repositories {
        let (case, legacy) = (format!("{small} repositories"), seeded_hub(small).await?);
        let node = Node::options().legacy(&legacy.url).start().await?;
        let (before, mut plans) = (legacy.requests().await?, Vec::new());
        for _ in 0..args.plans {
            plans.push(node.operator.json(&["migrate", "plan"]).await?);
        }
        let requests: u64 = legacy.requests_since(&before).await?.values().sum();
        table.add(&case, "requests for a plan", requests as f64 / args.plans as f64);

        node.operator.run(&["migrate", "start"]).await?;
        node.operator.run(&["migrate", "wait"]).await?;
        let status = node.operator.status().await?;
        for (foreseen, actual, lowest, highest) in [
            ("bytes", "logical_bytes", "size / truth, lowest", "size / truth, highest"),
            ("stored_bytes", "stored_bytes", "space / truth, lowest", "space / truth, highest"),
        ] {
            let actual = status[actual].as_f64().context("the status has no such figure")?;
            let ratios = plans.iter().filter_map(|plan| Some(plan[foreseen].as_f64()? / actual));
            table.add(&case, lowest, ratios.clone().fold(f64::INFINITY, f64::min)).at_least(0.75);
            table.add(&case, highest, ratios.fold(0.0, f64::max)).at_most(1.25);
        }
    }
    Ok(table)
}

async fn seeded_hub(small: u64) -> Result<LegacyHub> {
    let mut legacy = LegacyHub::start().await?;
    legacy.process.kill();
    let mut seeder = Seeder::open(&legacy.data())?;
    seeder.add_small_repositories(small, 1)?;
    let size = small * SMALL_BYTES / 2 / LARGE_REPOSITORIES / u64::from(VERSIONS);
    for seed in 0..LARGE_REPOSITORIES {
        let id = format!("large/model-{seed}");
        seeder.create(&id, false)?;
        for version in 0..VERSIONS {
            let file = SeedFile::generated(Recipe::new(seed, size).version(version));
            seeder.commit(&id, "Train", [("model.safetensors".to_owned(), file)])?;
        }
    }
    seeder.finish()?;
    legacy.process.restart().await?;
    Ok(legacy)
}
