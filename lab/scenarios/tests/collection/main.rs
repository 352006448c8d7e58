//! Collection with no grace, check and scrub, on real processes.

mod cells;
mod damage;
mod grace;
mod load;
mod metadata;
mod popular_base;
mod pruning;
mod races;
mod reclaiming;
mod removals;
mod runbooks;
mod sharing;
mod small_files;
mod status;
mod trash;
mod undeleting;
mod usage;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use lab_cluster::{Node, NodeOptions};
use lab_driver::{Client, Pointer, Protocol, Repository};
use lab_s3::{Config, S3};
use lab_scenarios::push_scattered;
use reqwest::Method;
use serde_json::{Value, json};

const PATH: &str = "weights.bin";

/// A node with no chunk cache, which would hide what has been deleted, and its one user.
struct Site {
    node: Node,
    client: Client,
    token: String,
}

impl Site {
    async fn start() -> Result<Self> {
        Self::with(Node::options()).await
    }

    async fn with(options: NodeOptions) -> Result<Self> {
        let node = options.env("TESSERA_CACHE_MEMORY", "0").start().await?;
        let token = node.operator.create_token("ada").await?;
        Ok(Self { client: Client::new(&node.url).token(&token), node, token })
    }

    /// A node whose objects are in these cells. It caches nothing, and gives up on them quickly.
    async fn on_cells(cells: &[&S3]) -> Result<(Self, Config)> {
        Self::on_cells_with(cells, Node::options()).await
    }

    async fn on_cells_with(cells: &[&S3], options: NodeOptions) -> Result<(Self, Config)> {
        let config = Config::new("", cells)?;
        let options = options.args(&config.arguments());
        Ok((Self::with(options.env("TESSERA_PATIENCE", "1s")).await?, config))
    }

    /// The exit code of an operator's command.
    async fn exit_code(&self, arguments: &[&str]) -> Result<Option<i32>> {
        Ok(self.node.operator.command(arguments)?.output().await?.status.code())
    }

    /// Another node of the same store, with gates and a life of its own.
    async fn neighbour(&self) -> Result<Self> {
        Self::with(Node::options().beside(&self.node)).await
    }

    async fn model(&self, name: &str) -> Result<Repository> {
        let model = self.client.model(&format!("ada/{name}"));
        model.create(false).await?;
        Ok(model)
    }

    /// A new repository with one file, at [`PATH`].
    async fn model_with(&self, name: &str, bytes: &[u8]) -> Result<(Repository, Pointer)> {
        let model = self.model(name).await?;
        let pushed = model.push(Protocol::WholeFile, "main", PATH, bytes).await?;
        Ok((model, pushed.pointer))
    }

    async fn fork(&self, source: &Repository, name: &str) -> Result<Repository> {
        let request = self.client.request(Method::POST, &source.api("duplicate"));
        let id = format!("ada/{name}");
        request.json(&json!({ "repository": id })).send().await?.error_for_status()?;
        Ok(self.client.model(&id))
    }

    async fn collect(&self) -> Result<Value> {
        self.collect_with(&[]).await
    }

    async fn collect_with(&self, flags: &[&str]) -> Result<Value> {
        self.node.operator.json(&[&["gc", "run", "--grace", "0s"], flags].concat()).await
    }

    /// Collects, after ending every upload as if it had been idle for a day.
    async fn collect_after_every_timeout(&self) -> Result<Value> {
        self.collect_with(&["--upload-timeout", "0s"]).await
    }

    async fn check(&self) -> Result<()> {
        self.node.operator.run(&["check", "--read-data"]).await.map(drop)
    }

    fn bytes_on_disk(&self) -> Result<u64> {
        Ok(self.node.objects()?.iter().map(|(_, bytes)| bytes).sum())
    }

    fn only_object(&self) -> Result<PathBuf> {
        let mut objects = self.node.objects()?;
        ensure!(objects.len() == 1, "expected one object, and found {objects:?}");
        Ok(objects.remove(0).0)
    }
}

/// Insists that a scenario, which ran with a planted bug, failed at the step that says `complaint`.
fn ensure_caught(outcome: Result<()>, complaint: &str) -> Result<()> {
    match outcome {
        Err(error) if format!("{error:#}").contains(complaint) => Ok(()),
        other => bail!("the planted bug was not caught: {other:?}"),
    }
}

/// Flips one bit, so many hundredths of the way through a file.
fn flip_bit(object: &Path, percent: usize) -> Result<()> {
    let mut bytes = fs::read(object)?;
    let place = bytes.len() * percent / 100;
    bytes[place] ^= 1;
    Ok(fs::write(object, bytes)?)
}
