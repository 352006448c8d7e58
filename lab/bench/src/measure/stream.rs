//! One file at a time, pushed whole or migrated, against one core's SHA-256.
//!
//! A push is sent from memory, so that only the node sets its pace. The legacy hub generates what
//! it sends.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use lab_cluster::{LegacyHub, Node};
use lab_data::{Recipe, parse_bytes};
use lab_driver::{Content, Protocol};
use lab_legacy_hub::{SeedFile, Seeder};
use rayon::prelude::{IntoParallelRefIterator, ParallelIterator};
use tessera_chunking::Sha256;

use super::new_model;
use super::table::Table;
use crate::metrics::Metrics;
use crate::processes::{Processes, TESSERA};

const PATH: &str = "model.safetensors";
const POLL: Duration = Duration::from_millis(20);

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The size of each checkpoint.
    #[arg(long, default_value = "4GB", value_parser = parse_bytes)]
    size: u64,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let chain = Recipe { shared_percent: 75, ..Recipe::new(rand::random(), args.size) };
    let versions = [0, 1, 2].map(|version| chain.version(version));
    let (mut table, sha256) = (Table::default(), sha256_speed());
    table.add("one core", "SHA-256, MB/s", sha256 / 1e6);
    let mut add = |case, bytes: u64, (took, used): Cost, has_target_per_core| {
        let (speed, per_core) = (bytes as f64 / took.as_secs_f64(), bytes as f64 / used);
        table.add(case, "speed / one core's SHA-256", speed / sha256).at_least(0.7);
        let figure = table.add(case, "speed per busy core / the same", per_core / sha256);
        if has_target_per_core {
            figure.at_least(0.3);
        }
    };
    let size = chain.build().size();

    let [new, shared] = push([versions[0], versions[1]]).await?;
    add("pushed, all new", size, new, false);
    add("pushed, 75% shared", size, shared, false);
    let files: Vec<_> = versions.par_iter().map(|recipe| SeedFile::generated(*recipe)).collect();
    let [new, shared] = migrate(&files, size, None).await?;
    add("migrated, all new", size, new, false);
    add("migrated, 75% shared", 2 * size, shared, true);
    let [_, shared] = migrate(&files, size, Some(last_core()?)).await?;
    let speed = 2.0 * size as f64 / shared.0.as_secs_f64();
    let case = "migrated, 75% shared, by a node that has one core";
    table.add(case, "speed / one core's SHA-256", speed / sha256).at_least(0.3);
    Ok(table)
}

/// How long something took, and the node's processor seconds.
type Cost = (Duration, f64);

async fn cost(node: &Node, work: impl Future<Output = Result<()>>) -> Result<Cost> {
    let began = Instant::now();
    let (outcome, used) = Processes(vec![(TESSERA.into(), node.process.pid())]).meter(work).await;
    outcome.map(|()| (began.elapsed(), used[TESSERA]))
}

/// In bytes a second. The best pass is the one that other work disturbed least.
pub(super) fn sha256_speed() -> f64 {
    let bytes = vec![1; 16 << 20];
    let pass = |_| {
        let began = Instant::now();
        std::hint::black_box(Sha256::of(&bytes));
        bytes.len() as f64 / began.elapsed().as_secs_f64()
    };
    (0..20).map(pass).fold(0.0, f64::max)
}

/// The last of the cores that this process may use.
fn last_core() -> Result<String> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let cores = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    Ok(cores.and_then(|cores| cores.rsplit(['\t', ',', '-']).next()).context("no cores")?.into())
}

async fn push(versions: [Recipe; 2]) -> Result<[Cost; 2]> {
    let node = Node::start().await?;
    let model = new_model(&node, "pushed").await?;
    let push = async |recipe: Recipe| {
        let content = Content::from(Bytes::from(recipe.build().to_vec()));
        let pointer = content.pointer().await;
        let upload = async {
            model.upload(Protocol::WholeFile, "main", &pointer, &content).await?;
            Ok(())
        };
        cost(&node, upload).await
    };
    Ok([push(versions[0]).await?, push(versions[1]).await?])
}

/// The cost of the first version, and that of all the others.
async fn migrate(files: &[SeedFile], size: u64, core: Option<String>) -> Result<[Cost; 2]> {
    let mut legacy = LegacyHub::start().await?;
    legacy.process.kill();
    let mut seeder = Seeder::open(&legacy.data())?;
    seeder.create("ada/migrated", false)?;
    for file in files {
        seeder.commit("ada/migrated", "Train", [(PATH.to_owned(), file.clone())])?;
    }
    seeder.finish()?;
    legacy.process.restart().await?;

    let mut node = Node::options().legacy(&legacy.url).start().await?;
    if let Some(core) = core {
        let launch = &mut node.process.launch;
        let program = std::mem::replace(&mut launch.program, "taskset".into());
        launch.arguments.splice(..0, ["--cpu-list".into(), core.into(), program.into()]);
        node.process.restart().await?;
    }
    let until = async |counter, bytes: u64| {
        while Metrics::read(std::slice::from_ref(&node.operator)).await?.get(counter) < bytes as f64
        {
            tokio::time::sleep(POLL).await;
        }
        Ok(())
    };
    node.operator.run(&["migrate", "start"]).await?;
    until("migration_copied_bytes", 1).await?;
    // Headers differ a little in length, so a file is counted once half of its size is.
    let written = |count: u64| until("store_written_bytes", count * size - size / 2);
    Ok([cost(&node, written(1)).await?, cost(&node, written(files.len() as u64)).await?])
}
