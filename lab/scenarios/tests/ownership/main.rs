//! Who owns the cells: restores, takeovers, copies, wrong buckets, and nodes that were not stopped.

mod added_cells;
mod backups;
mod cells;
mod checkpoints;
mod clones;
mod guide;
mod logs;
mod moves;
mod narrowings;
mod refusals;
mod removals;
mod renames;
mod replaced;
mod restores;
mod resumes;
mod root;
mod scheduled;
mod splits;
mod squashes;
mod starting;
mod undeletes;

use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use lab_cluster::{ADMIN_TOKEN, Gates, Node, binary};
use lab_driver::{Client, Protocol, Repository};
use lab_s3::{Config, Fault, S3, Verb};
use lab_scenarios::eventually;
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

    fn append(&self, settings: &str) -> Result<()> {
        let file = self.config.arguments()[1];
        Ok(std::fs::write(file, std::fs::read_to_string(file)? + "\n" + settings)?)
    }

    fn lose_metadata(&self) -> Result<()> {
        for file in std::fs::read_dir(self.data.path())? {
            let file = file?;
            if file.file_name().to_string_lossy().starts_with("metadata.sqlite") {
                std::fs::remove_file(file.path())?;
            }
        }
        Ok(())
    }

    /// Another site with the same cells, and a copy of this one's data directory.
    fn copy(&self, cells: &[&S3]) -> Result<Self> {
        let (copy, mut command) = (Self::new(cells)?, std::process::Command::new("cp"));
        lab_tools::run(command.arg("--archive").arg(self.path(".")).arg(copy.data.path()))?;
        Ok(copy)
    }

    /// Replaces the metadata with that of an earlier [copy](Self::copy).
    fn go_back_to(&self, old: &Self) -> Result<()> {
        for name in ["", "-wal", "-shm", "-tally"].map(|end| format!("metadata.sqlite{end}")) {
            std::fs::write(self.path(&name), std::fs::read(old.path(&name)).unwrap_or_default())?;
        }
        Ok(())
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

    async fn kill_at(&self, gate: &str, arguments: &[&str]) -> Result<()> {
        let folder = TempDir::new()?;
        let gates = Gates::new(folder.path().join("gates"))?;
        let gate = gates.close(gate)?;
        let mut child = self.command(arguments)?.env("TESSERA_GATES", gates.folder()).spawn()?;
        gate.reached().await?;
        Ok(child.kill().await?)
    }

    /// Kills a takeover that has claimed its `last` cell, as it removes the earlier claim there.
    async fn kill_once_claimed(&self, arguments: &[&str], last: &S3) -> Result<()> {
        last.misbehave(|it| {
            (it.verb == Verb::Delete && it.key.starts_with("owner/")).then_some(Fault::Hold)
        });
        let mut child = self.command(arguments)?.spawn()?;
        eventually("the cell is claimed", async || Ok(last.faults() > 0)).await?;
        child.kill().await?;
        last.behave();
        Ok(())
    }

    /// Returns the backup's path.
    async fn back_up(&self) -> Result<String> {
        let file = self.path("monday.backup").display().to_string();
        self.run(&["create", &file]).await.map(|()| file)
    }
}

struct Token {
    id: String,
    secret: String,
}

impl Token {
    async fn create(node: &Node) -> Result<Self> {
        let made = node.operator.json(&["token", "create", "ada"]).await?;
        let field = |name| made[name].as_str().map(str::to_owned).context("no such field");
        let token = Self { id: field("id")?, secret: field("token")? };
        ensure!(token.status(node).await? == 200);
        Ok(token)
    }

    async fn revoke(&self, node: &Node) -> Result<()> {
        node.operator.run(&["token", "revoke", &self.id]).await.map(drop)
    }

    async fn ensure_refused(&self, node: &Node) -> Result<()> {
        ensure!(self.status(node).await? == 401, "the revoked token works");
        Ok(())
    }

    async fn status(&self, node: &Node) -> Result<u16> {
        let client = Client::new(&node.url).token(&self.secret);
        Ok(client.request(reqwest::Method::GET, "/api/whoami-v2").send().await?.status().as_u16())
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
