//! How long a reader waits at the switch of a repository with very many paths or tags, and what the
//! legacy hub sends meanwhile.
//!
//! The repository is copied first, and does not change afterwards.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use lab_cluster::{LegacyHub, Node};
use lab_driver::Client;
use lab_legacy_hub::{SeedFile, Seeder};

use super::table::Table;

const ID: &str = "ada/large";
const FILES_PER_FOLDER: u64 = 1000;
const TAGS_PER_COMMIT: u64 = 10;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Numbers of paths. Each is tried on a hub that knows `expand`, and on one that does not.
    #[arg(
        long,
        value_name = "COUNTS",
        value_delimiter = ',',
        default_value = "48000,96000,192000"
    )]
    paths: Vec<u64>,
    /// Numbers of tags.
    #[arg(long, value_name = "COUNTS", value_delimiter = ',', default_value = "12000,24000,48000")]
    tags: Vec<u64>,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let mut table = Table::default();
    for paths in args.paths {
        let case = format!("{paths} paths");
        switch(&mut table, &case, &seeded_hub(paths, 0, &["--expand"]).await?).await?;
        let case = format!("{paths} paths, on a hub that always lists them");
        switch(&mut table, &case, &seeded_hub(paths, 0, &[]).await?).await?;
    }
    for tags in args.tags {
        switch(&mut table, &format!("{tags} tags"), &seeded_hub(1, tags, &[]).await?).await?;
    }
    Ok(table)
}

async fn seeded_hub(paths: u64, tags: u64, quirks: &[&str]) -> Result<LegacyHub> {
    let mut legacy = LegacyHub::start_with(&[&["--user=ada:hf_ada"], quirks].concat()).await?;
    legacy.process.kill();
    let (mut seeder, file) = (Seeder::open(&legacy.data())?, SeedFile::inline(b"the same"));
    seeder.create(ID, false)?;
    let path = |number| (format!("data/{}/{number}.txt", number / FILES_PER_FOLDER), file.clone());
    let mut commit = seeder.commit(ID, "Add the data", (0..paths).map(path))?;
    for tag in 0..tags {
        if tag % TAGS_PER_COMMIT == 0 {
            commit = seeder.commit(ID, &format!("Step {tag}"), [])?;
        }
        seeder.tag(ID, &format!("step-{tag}"), &commit)?;
    }
    seeder.finish()?;
    legacy.process.restart().await?;
    Ok(legacy)
}

async fn switch(table: &mut Table, case: &str, legacy: &LegacyHub) -> Result<()> {
    let options = Node::options().legacy(&legacy.url);
    let gateway = options.clone().args(&["--roles=gateway"]).start().await?;
    let _worker = options.beside(&gateway).args(&["--roles=worker"]).start().await?;
    let migrate = async |start: &[&str]| {
        gateway.operator.run(start).await?;
        gateway.operator.run(&["migrate", "wait"]).await
    };
    migrate(&["migrate", "start", "--no-switch"]).await?;
    let model = Client::new(&gateway.url).token("hf_ada").model(ID);
    model.resolve("main", "data/0/0.txt").await?;

    let (is_done, sent_before) = (AtomicBool::new(false), legacy.api_bytes().await?);
    let read = async {
        let mut longest = Duration::ZERO;
        while !is_done.load(Ordering::Relaxed) {
            let began = Instant::now();
            model.resolve("main", "data/0/0.txt").await?;
            longest = longest.max(began.elapsed());
        }
        Ok(longest)
    };
    let switching = async {
        migrate(&["migrate", "start"]).await.inspect(|_| is_done.store(true, Ordering::Relaxed))
    };
    let (longest, _) = tokio::try_join!(read, switching)?;
    let sent = legacy.api_bytes().await? - sent_before;
    table.add(case, "from the hub, in the seal and before (MB)", sent as f64 / 1e6);
    table.add(case, "longest HEAD (ms)", longest.as_secs_f64() * 1e3).at_most(250.0);
    Ok(())
}
