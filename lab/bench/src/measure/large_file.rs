//! One large file, up and down by each kind of client: how fast, and in how much of the node's
//! memory.

use std::fs::File;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use lab_cluster::Node;
use lab_data::{Checkpoint, Recipe, parse_bytes};
use lab_driver::{Content, Edit, Protocol};
use lab_tools::python::{HUB_0_25, Release, XET_1_1_10, XET_1_8};
use tempfile::TempDir;

use super::client::compare;
use super::new_model;
use super::table::Table;
use crate::main_job::load::pull;
use crate::main_job::record::Outcome;
use crate::processes::{Processes, TESSERA, peak_memory_bytes};

const PATH: &str = "model.safetensors";
/// The target leaves the cache aside. Here it is small, and counted all the same.
const CACHE: &str = "16MiB";

const UP: &str = "\
from huggingface_hub import upload_file
upload_file(path_or_fileobj='model.safetensors', path_in_repo='model.safetensors', repo_id='ada/large')
";
const DOWN: &str = "\
from huggingface_hub import hf_hub_download
hf_hub_download('ada/large', 'model.safetensors', local_dir='.')
";

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The size of the file. Real clients need it on disk, beside the store's copy.
    #[arg(long, default_value = "10GB", value_parser = parse_bytes)]
    size: u64,
    /// The clients to try.
    #[arg(long, value_delimiter = ',', default_value = "whole-file,xet")]
    clients: Vec<Client>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Client {
    /// The laboratory's driver.
    WholeFile,
    /// The same, sending chunks.
    Xet,
    /// huggingface_hub 0.25.2 with hf_transfer.
    HfTransfer,
    /// hf_xet 1.1.10, in high-performance mode.
    OldHfXet,
    /// The newest hf_xet, in high-performance mode.
    HfXet,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let mut table = Table::default();
    for client in args.clients {
        let node = Node::options().env("TESSERA_CACHE_MEMORY", CACHE).start().await?;
        let file = Recipe::new(rand::random(), args.size).build();
        let mut trial = Trial { case: format!("{client:?}"), node, file, table: &mut table };
        match client {
            Client::WholeFile => trial.by_driver(Protocol::WholeFile).await?,
            Client::Xet => trial.by_driver(Protocol::Xet).await?,
            Client::HfTransfer => trial.by_python(HUB_0_25).await?,
            Client::OldHfXet => trial.by_python(XET_1_1_10).await?,
            Client::HfXet => trial.by_python(XET_1_8).await?,
        }
    }
    Ok(table)
}

struct Trial<'a> {
    case: String,
    node: Node,
    file: Checkpoint,
    table: &'a mut Table,
}

impl Trial<'_> {
    async fn by_driver(&mut self, protocol: Protocol) -> Result<()> {
        let (model, file) = (new_model(&self.node, "large").await?, self.file.clone());
        let content = Content::from(file.clone());
        let pointer = content.pointer().await;
        self.step("up", async {
            model.upload(protocol, "main", &pointer, &content).await?;
            model.commit("main", &[Edit::Large(PATH, &pointer)]).await?;
            Ok(())
        })
        .await?;
        self.step("down", async {
            let outcome = pull(&model, protocol, PATH, &file, 0..pointer.size).await;
            ensure!(outcome == Ok(Outcome::Verified), "{outcome:?}");
            Ok(())
        })
        .await
    }

    async fn by_python(&mut self, release: Release) -> Result<()> {
        new_model(&self.node, "large").await?;
        let (folder, token) = (TempDir::new()?, self.node.operator.create_token("ada").await?);
        let path = folder.path().join(PATH);
        self.file.write_to(&File::create(&path)?)?;
        for (direction, script) in [("up", UP), ("down", DOWN)] {
            let (mut python, home) = (release.environment()?.python(), TempDir::new()?);
            python.args(["-c", script]).current_dir(&folder).env("HF_HOME", home.path());
            python.env("HF_ENDPOINT", &self.node.url).env("HF_TOKEN", &token);
            match release.xet {
                Some(_) => python.env("HF_XET_HIGH_PERFORMANCE", "1"),
                None => python.env("HF_HUB_ENABLE_HF_TRANSFER", "1"),
            };
            self.step(direction, async { lab_tools::run(&mut python).map(drop) }).await?;
            compare(&path, &self.file)?;
            std::fs::remove_file(&path)?;
        }
        Ok(())
    }

    async fn step(&mut self, name: &str, work: impl Future<Output = Result<()>>) -> Result<()> {
        let (pid, began) = (self.node.process.pid(), Instant::now());
        let (outcome, used) = Processes(vec![(TESSERA.into(), pid)]).meter(work).await;
        outcome?;
        let (case, megabytes) = (format!("{}, {name}", self.case), self.file.size() as f64 / 1e6);
        self.table.add(&case, "MB/s", megabytes / began.elapsed().as_secs_f64());
        self.table.add(&case, "MB per processor second of the node", megabytes / used[TESSERA]);
        let peak = peak_memory_bytes(pid)? as f64 / f64::from(1 << 20);
        self.table.add(&case, "the node's peak memory so far, MiB", peak).at_most(512.0);
        Ok(())
    }
}
