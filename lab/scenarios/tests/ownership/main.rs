//! Who owns the cells: restores, takeovers, copies, wrong buckets, and nodes that were not stopped.

mod backups;
mod cells;
mod clones;
mod guide;
mod logs;
mod narrowings;
mod renames;
mod replaced;
mod restores;
mod root;
mod scheduled;
mod splits;
mod starting;
mod undeletes;

use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use lab_cluster::{ADMIN_TOKEN, Node, binary};
use lab_driver::{Client, Protocol, Repository};
use lab_s3::{Config, S3};
use lab_scenarios::files::{MIB, noise};
use tempfile::TempDir;
use tokio::process::Command;

const COLLECT: &[&str] = &["gc", "run", "--grace", "0s"];

/// A place for an embedded metadata store, with settings that name its cells.
struct Site {
    data: Arc<TempDir>,
    config: Config,
}

impl Site {
    /// With no cells, the objects are in the data directory.
    fn new(cells: &[&S3]) -> Result<Self> {
        let site = Self { data: Arc::new(TempDir::new()?), config: Config::new("", &[])? };
        site.configure("", cells).map(|()| site)
    }

    /// An empty cell, a site to fill it, and one to take it over.
    async fn two_on_one_cell() -> Result<(S3, Self, Self)> {
        let cell = S3::start().await?;
        let (old, new) = (Self::new(&[&cell])?, Self::new(&[&cell])?);
        Ok((cell, old, new))
    }

    fn configure(&self, settings: &str, cells: &[&S3]) -> Result<()> {
        self.config.rewrite(&format!("data = {:?}\n{settings}", self.data.path()), cells)
    }

    /// Another site with the same cells, and a copy of this one's data directory.
    fn copy(&self, cells: &[&S3]) -> Result<Self> {
        let (copy, mut command) = (Self::new(cells)?, std::process::Command::new("cp"));
        lab_tools::run(command.arg("--archive").arg(self.path(".")).arg(copy.data.path()))?;
        Ok(copy)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.data.path().join(name)
    }

    async fn start(&self) -> Result<Node> {
        Node::options().data(self.data.clone()).args(&self.config.arguments()).start().await
    }

    async fn refuses_to_start(&self, reason: &str) -> Result<()> {
        refused(self.start().await, reason).map(drop)
    }

    /// `tessera backup ARGUMENTS`, with this site's settings.
    fn command(&self, arguments: &[&str]) -> Result<Command> {
        let mut command = Command::new(binary("tessera")?);
        command.arg("backup").args(arguments).args(self.config.arguments());
        command.stdin(Stdio::null()).kill_on_drop(true);
        Ok(command)
    }

    async fn run(&self, arguments: &[&str]) -> Result<()> {
        succeed(&mut self.command(arguments)?).await
    }

    /// Returns the backup's path.
    async fn back_up(&self) -> Result<String> {
        let file = self.path("monday.backup").display().to_string();
        self.run(&["create", &file]).await.map(|()| file)
    }
}

async fn succeed(command: &mut Command) -> Result<()> {
    let output = command.output().await?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// Fails unless `outcome` is an error that gives `reason`. Returns the error's text.
fn refused<T>(outcome: Result<T>, reason: &str) -> Result<String> {
    let Err(error) = outcome else { bail!("it should have been refused with {reason:?}") };
    ensure!(error.to_string().contains(reason), "expected {reason:?}, but: {error}");
    Ok(error.to_string())
}

fn model_at(node: &Node) -> Repository {
    Client::new(&node.url).token(ADMIN_TOKEN).model("ada/engine")
}

/// Returns the file's SHA-256.
async fn push(node: &Node, path: &str, bytes: &[u8]) -> Result<String> {
    let model = model_at(node);
    if model.info("main").await.is_err() {
        model.create(false).await?;
    }
    Ok(model.push(Protocol::WholeFile, "main", path, bytes.to_vec()).await?.pointer.sha256)
}

async fn ensure_file(node: &Node, path: &str, bytes: &[u8]) -> Result<()> {
    lab_scenarios::ensure_file(&model_at(node), "main", path, bytes).await
}

/// Two files, of which the second keeps half of the first one's pack alive.
fn overlapping_files() -> (Vec<u8>, Vec<u8>) {
    let first = noise(1, 4 * MIB).to_vec();
    let second = [&first[..2 * MIB], &noise(2, MIB)].concat();
    (first, second)
}
