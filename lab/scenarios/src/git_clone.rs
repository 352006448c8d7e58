//! A clone that real git and git-lfs work in.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_legacy_hub::GitBackedHub;
use tempfile::TempDir;

/// A user's home, with a clone in `work`.
#[derive(Clone)]
pub struct GitClone(Arc<TempDir>);

impl GitClone {
    /// Clones a repository from `gateway`, with these options of git's.
    pub async fn new(gateway: &Node, id: &str, token: &str, options: &str) -> Result<Self> {
        let (clone, address) = (Self(TempDir::new()?.into()), gateway.address);
        let script = format!(
            "git lfs install; git clone -q {options} http://ada:{token}@{address}/{id} work"
        );
        clone.at_home(&script).await.map(|_| clone)
    }

    /// Where one of its files is.
    pub fn path(&self, path: &str) -> PathBuf {
        self.0.path().join("work").join(path)
    }

    /// Runs a script in the clone, and returns the last line of its output.
    pub async fn run(&self, script: &str) -> Result<String> {
        self.at_home(&format!("cd work; {script}")).await
    }

    async fn at_home(&self, script: &str) -> Result<String> {
        let mut command = GitBackedHub::git_client(self.0.path())?;
        command.arg("-c").arg(format!("alias.script=!set -e; {script}")).arg("script");
        let output = tokio::process::Command::from(command).kill_on_drop(true).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?.lines().last().unwrap_or_default().to_owned())
    }
}
