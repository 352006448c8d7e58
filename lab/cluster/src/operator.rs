//! The operator's commands, run through the real binary.

use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tokio::process::Command;

use crate::binary;

/// Someone who holds the operator's token of a store.
#[derive(Clone, Debug)]
pub struct Operator {
    /// The admin address of any node, as a URL.
    pub admin_url: String,
    /// The operator's token.
    pub token: String,
}

impl Operator {
    /// `tessera ARGUMENTS`, ready to run.
    pub fn command(&self, arguments: &[&str]) -> Result<Command> {
        let mut command = Command::new(binary("tessera")?);
        command.args(arguments).stdin(Stdio::null()).kill_on_drop(true);
        command.env("TESSERA_ADMIN_URL", &self.admin_url).env("TESSERA_ADMIN_TOKEN", &self.token);
        Ok(command)
    }

    /// Runs `tessera ARGUMENTS` and returns its standard output. A failure carries all its output.
    pub async fn run(&self, arguments: &[&str]) -> Result<String> {
        let output = self.command(arguments)?.output().await?;
        let stdout = String::from_utf8_lossy(&output.stdout);
        ensure!(
            output.status.success(),
            "`tessera {}` ended with {}\n{stdout}{}",
            arguments.join(" "),
            output.status,
            String::from_utf8_lossy(&output.stderr),
        );
        Ok(stdout.into_owned())
    }

    /// Runs `tessera ARGUMENTS --json`.
    pub async fn json(&self, arguments: &[&str]) -> Result<Value> {
        let output = self.run(&[arguments, &["--json"]].concat()).await?;
        serde_json::from_str(&output).with_context(|| format!("not JSON: {output}"))
    }

    /// A new token for `user`.
    pub async fn create_token(&self, user: &str) -> Result<String> {
        Ok(self.run(&["token", "create", user]).await?.trim().to_owned())
    }

    /// `tessera status`.
    pub async fn status(&self) -> Result<Value> {
        self.json(&["status"]).await
    }

    /// The page of the node's metrics.
    pub async fn metrics(&self) -> Result<String> {
        let http = reqwest::Client::builder().no_proxy().build()?;
        Ok(http.get(format!("{}/metrics", self.admin_url)).send().await?.text().await?)
    }

    /// The value of one of them, which must have no labels.
    pub async fn counter(&self, name: &str) -> Result<u64> {
        let page = self.metrics().await?;
        let value = page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        Ok(value.with_context(|| format!("the node does not count {name}"))?.parse()?)
    }

    /// Migrates every repository, and compares the result with the legacy hub.
    pub async fn migrate(&self) -> Result<()> {
        for step in ["start", "wait", "verify"] {
            self.run(&["migrate", step]).await?;
        }
        Ok(())
    }
}
