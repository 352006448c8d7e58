//! `tessera push`, `pull`, `ls` and `log`, against a real node and through a relay that misbehaves.

mod everyday;
mod local_files;
mod selection;
mod training;
mod trouble;

use std::fs;
use std::path::PathBuf;
use std::process::{Output, Stdio};

use anyhow::{Context, Result, ensure};
use lab_scenarios::files::ensure_same;
use lab_scenarios::{Deployment, Direction, Relay, User};
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Command;

/// A user at a machine of their own, whose traffic all passes through a relay.
struct Desk {
    user: User,
    repository: String,
    relay: Relay,
    folder: TempDir,
    deployment: Deployment,
}

/// What a command that succeeded did.
struct Done {
    result: Value,
    retries: String,
    sent: usize,
    received: usize,
}

impl Desk {
    async fn new() -> Result<Self> {
        Self::at(Deployment::embedded().await?).await
    }

    async fn at(deployment: Deployment) -> Result<Self> {
        let user = deployment.user().await?;
        let repository = format!("{}/model", user.name);
        let relay = Relay::to(&user.endpoint).await?;
        Ok(Self { user, repository, relay, folder: TempDir::new()?, deployment })
    }

    fn path(&self, path: &str) -> PathBuf {
        self.folder.path().join(path)
    }

    fn write(&self, path: &str, bytes: &[u8]) -> Result<()> {
        fs::create_dir_all(self.path(path).parent().expect("it is in the folder"))?;
        Ok(fs::write(self.path(path), bytes)?)
    }

    fn holds(&self, path: &str, bytes: &[u8]) -> Result<()> {
        ensure_same(&fs::read(self.path(path)).context(path.to_owned())?, bytes)
            .context(path.to_owned())
    }

    /// `tessera VERB REPOSITORY REST --json`, given as `"VERB REST"`.
    fn command(&self, line: &str) -> Result<Command> {
        let mut words = line.split(' ');
        let mut command = Command::new(lab_cluster::binary("tessera")?);
        command.args(words.next()).arg(&self.repository).args(words).arg("--json");
        command.env("TESSERA_URL", &self.relay.url).env("TESSERA_TOKEN", &self.user.token);
        command.env("XDG_CACHE_HOME", self.path(".cache")).current_dir(self.folder.path());
        command.stdin(Stdio::null()).kill_on_drop(true);
        Ok(command)
    }

    async fn run(&self, line: &str) -> Result<Done> {
        let counts =
            || [Direction::Sent, Direction::Received].map(|way| self.relay.count(way) as usize);
        let before = counts();
        let Output { status, stdout, stderr } = self.command(line)?.output().await?;
        let stderr = String::from_utf8(stderr)?;
        ensure!(status.success(), "`{line}` ended with {status}\n{stderr}");
        let retries = stderr.lines().filter(|line| line.contains("\"retry\"")).collect();
        let [sent, received] = [0, 1].map(|way| counts()[way] - before[way]);
        Ok(Done { result: serde_json::from_slice(&stdout)?, retries, sent, received })
    }

    /// Expects a command to exit with `code`, and to say `phrase`.
    async fn fails(&self, line: &str, code: i32, phrase: &str) -> Result<()> {
        let output = self.command(line)?.output().await?;
        let stderr = String::from_utf8(output.stderr)?;
        let last = stderr.lines().last().unwrap_or("");
        ensure!(
            output.status.code() == Some(code) && last.contains(phrase),
            "`{line}`: {}\n{stderr}",
            output.status
        );
        Ok(())
    }
}
