//! Slow, damaged and lost cells, on real processes: second requests, second copies, and draining.

mod backups;
mod cells;
mod damage;
mod full;
mod giving_up;
mod hedges;
mod logs;
mod lost;
mod minio;
mod restores;
mod second;

use std::sync::Arc;

use anyhow::{Result, ensure};
use lab_cluster::{ADMIN_TOKEN, Node, NodeOptions, binary};
use lab_driver::{Client, Protocol, Repository};
use lab_s3::{Config, S3};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, eventually};
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Command;

const COLLECT: &[&str] = &["gc", "run", "--grace", "0s"];

/// A node that caches nothing, and its cells.
struct Site {
    node: Node,
    cells: Vec<Arc<S3>>,
    config: Config,
    data: Arc<TempDir>,
}

impl Site {
    async fn start(cells: usize) -> Result<Self> {
        Self::with(cells, Node::options()).await
    }

    async fn with(count: usize, options: NodeOptions) -> Result<Self> {
        let (mut cells, data) = (Vec::new(), Arc::new(TempDir::new()?));
        for _ in 0..count {
            cells.push(Arc::new(S3::start().await?));
        }
        let config = Config::new(&settings(&data), &Vec::from_iter(cells.iter().map(|it| &**it)))?;
        let node = options.data(data.clone()).args(&config.arguments()).start().await?;
        let site = Self { node, cells, config, data };
        site.model().create(false).await?;
        Ok(site)
    }

    /// It takes a cell for lost at the first survey that finds it silent.
    async fn with_two_copies(cells: usize) -> Result<Self> {
        let site = Self::start(cells).await?;
        site.run(&["cell", "copies", "2", "--lost-after", "0s", "--no-wait"]).await?;
        Ok(site)
    }

    /// Another node of the same store, with gates and a life of its own.
    async fn neighbour(&self, roles: &str) -> Result<Node> {
        let options = Node::options().data(self.data.clone()).args(&self.config.arguments());
        options.args(&["--roles", roles]).start().await
    }

    /// Restores a backup into a new data directory. `sections` describes the cells.
    async fn restore(&self, backup: &str, sections: &str, flags: &[&str]) -> Result<Self> {
        let data = Arc::new(TempDir::new()?);
        let config = Config::new(&(settings(&data) + sections), &[])?;
        backup_command(&[&["restore", backup], flags].concat(), &config).await?;
        backup_command(&["release"], &config).await?;
        let node = Node::options().data(data.clone()).args(&config.arguments()).start().await?;
        Ok(Self { node, cells: self.cells.clone(), config, data })
    }

    async fn back_up(&self) -> Result<String> {
        let file = self.data.path().join("monday.backup").display().to_string();
        backup_command(&["create", &file], &self.config).await.map(|()| file)
    }

    fn sections(&self) -> String {
        self.cells.iter().map(|cell| cell.section()).collect()
    }

    fn model(&self) -> Repository {
        model_at(&self.node)
    }

    async fn run(&self, arguments: &[&str]) -> Result<String> {
        self.node.operator.run(arguments).await
    }

    async fn layout(&self) -> Result<Value> {
        self.node.operator.json(&["cell", "list"]).await
    }

    /// Returns the file's SHA-256.
    async fn push(&self, path: &str, bytes: &[u8]) -> Result<String> {
        Ok(self.model().push(Protocol::WholeFile, "main", path, bytes).await?.pointer.sha256)
    }

    /// Each file has a pack of its own.
    async fn push_files(&self, seeds: std::ops::Range<u64>) -> Result<()> {
        for seed in seeds {
            self.push(&format!("{seed}.bin"), &noise(seed, MIB / 2)).await?;
        }
        Ok(())
    }

    async fn ensure_files(&self, seeds: std::ops::Range<u64>) -> Result<()> {
        for seed in seeds {
            ensure_file(&self.model(), "main", &format!("{seed}.bin"), &noise(seed, MIB / 2))
                .await?;
        }
        Ok(())
    }

    async fn until_each_pack_has_two_copies(&self) -> Result<()> {
        let has_two = async || Ok(self.node.operator.status().await?["one_copy_bytes"] == 0);
        eventually("each pack has two copies", has_two).await
    }

    /// Fails unless every copy of every pack reads.
    async fn ensure_sound(&self) -> Result<()> {
        let report = self.node.operator.json(&["check", "--read-data"]).await?;
        ensure!(report["failed_copies"] == 0 && report["damaged_packs"] == 0, "{report}");
        Ok(())
    }

    fn objects(&self) -> Vec<usize> {
        self.cells.iter().map(|cell| cell.packs().len()).collect()
    }
}

fn settings(data: &TempDir) -> String {
    format!("data = {:?}\ncache_memory = 0\n", data.path())
}

fn model_at(node: &Node) -> Repository {
    Client::new(&node.url).token(ADMIN_TOKEN).model("ada/engine")
}

async fn backup_command(arguments: &[&str], config: &Config) -> Result<()> {
    backup_notes(arguments, config).await.map(drop)
}

/// The same, and returns what it has printed on standard error.
async fn backup_notes(arguments: &[&str], config: &Config) -> Result<String> {
    let mut command = Command::new(binary("tessera")?);
    let output = command.arg("backup").args(arguments).args(config.arguments()).output().await?;
    let notes = String::from_utf8_lossy(&output.stderr).into_owned();
    ensure!(output.status.success(), "{command:?}: {notes}");
    Ok(notes)
}

/// Fails unless `outcome` is an error that gives `reason`.
fn refused<T>(outcome: Result<T>, reason: &str) -> Result<()> {
    let said = outcome.err().map(|error| format!("{error:#}"));
    ensure!(said.as_ref().is_some_and(|it| it.contains(reason)), "expected {reason:?}: {said:?}");
    Ok(())
}

/// Two files, of which the second keeps half of the first one's pack alive.
fn overlapping_files() -> (Vec<u8>, Vec<u8>) {
    let first = noise(1, 4 * MIB).to_vec();
    let second = [&first[..2 * MIB], &noise(2, MIB)].concat();
    (first, second)
}
