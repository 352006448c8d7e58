//! A legacy hub, a gateway in front of it and a worker, each a process of its own.

use anyhow::{Context, Result, ensure};
use lab_cluster::{LegacyHub, Liar, Node};
use lab_driver::{Client, Edit, Protocol, Repository};
pub(crate) use lab_scenarios::ensure_file;
use lab_scenarios::files::{MIB, noise};
use serde_json::Value;
use tokio::task::JoinHandle;

/// The token of `ada`, who belongs to `lab`.
pub(crate) const ADA: &str = "hf_ada";
/// The token of `bob`, who belongs to nothing.
pub(crate) const BOB: &str = "hf_bob";
pub(crate) const WEIGHTS: &str = "model.safetensors";
pub(crate) const NOTE: &str = "note.txt";

/// With this, no seal is broken and no lease ends unless a scenario makes it so.
pub(crate) const NO_TIMERS: &[&str] = &["--seal-patience=10m", "--migration-lease=10m"];

#[derive(Clone, Copy, Default)]
pub(crate) struct Setup<'a> {
    /// More arguments for the legacy hub.
    pub(crate) legacy: &'a [&'a str],
    /// More arguments for every node.
    pub(crate) nodes: &'a [&'a str],
    pub(crate) bug: Option<&'a str>,
}

pub(crate) struct World {
    pub(crate) legacy: LegacyHub,
    pub(crate) gateway: Node,
    pub(crate) worker: Node,
    pub(crate) has_a_bug: bool,
    options: lab_cluster::NodeOptions,
}

impl World {
    pub(crate) async fn start() -> Result<Self> {
        Self::with(Setup::default()).await
    }

    pub(crate) async fn with(setup: Setup<'_>) -> Result<Self> {
        let legacy = Self::legacy_hub(setup).await?;
        Self::around(&legacy.url.clone(), legacy, setup).await
    }

    /// A world whose nodes reach the legacy hub through a liar. [`Self::direct`] still gets the truth.
    pub(crate) async fn with_liar(setup: Setup<'_>) -> Result<(Self, Liar)> {
        let legacy = Self::legacy_hub(setup).await?;
        let liar = Liar::in_front_of(&legacy.url).await?;
        Ok((Self::around(&liar.url, legacy, setup).await?, liar))
    }

    pub(crate) async fn legacy_hub(setup: Setup<'_>) -> Result<LegacyHub> {
        let users = ["--user=ada:hf_ada:lab", "--user=bob:hf_bob"];
        LegacyHub::start_with(&[&users, setup.legacy].concat()).await
    }

    pub(crate) async fn around(url: &str, legacy: LegacyHub, setup: Setup<'_>) -> Result<Self> {
        let options = Node::options().legacy(url).args(setup.nodes).plant(setup.bug.unwrap_or(""));
        let gateway = options.clone().args(&["--roles=gateway"]).start().await?;
        // A token outlives the legacy hub only if a gateway has seen it.
        Client::new(&gateway.url).token(ADA).get("/api/whoami-v2").await?;
        let options = options.beside(&gateway);
        let worker = options.clone().args(&["--roles=worker"]).start().await?;
        Ok(Self { legacy, gateway, worker, has_a_bug: setup.bug.is_some(), options })
    }

    pub(crate) async fn another_worker(&self) -> Result<Node> {
        self.options.clone().args(&["--roles=worker"]).start().await
    }

    pub(crate) async fn another_gateway(&self) -> Result<Node> {
        self.options.clone().args(&["--roles=gateway"]).start().await
    }

    /// A repository as Ada reaches it through the gateway.
    pub(crate) fn model(&self, id: &str) -> Repository {
        Client::new(&self.gateway.url).token(ADA).model(id)
    }

    /// The same, behind the gateway's back.
    pub(crate) fn direct(&self, id: &str) -> Repository {
        self.model(id).at(&self.legacy.url)
    }

    /// Makes a repository on the legacy hub, with `weights(0)` and the note "first".
    pub(crate) async fn old_model(&self, id: &str) -> Result<Repository> {
        let direct = self.direct(id);
        direct.create(false).await?;
        direct.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
        write_note(&direct, "first").await?;
        Ok(self.model(id))
    }

    /// Runs `tessera migrate ARGUMENTS --json`.
    pub(crate) async fn migrate(&self, arguments: &[&str]) -> Result<Value> {
        self.gateway.operator.json(&[&["migrate"], arguments].concat()).await
    }

    pub(crate) async fn wait(&self) -> Result<()> {
        self.migrate(&["wait", "--timeout=2m"]).await.map(drop)
    }

    pub(crate) async fn switch_all(&self) -> Result<()> {
        self.migrate(&["start"]).await?;
        self.wait().await
    }

    pub(crate) async fn stage(&self, id: &str) -> Result<String> {
        Ok(self.migrate(&["status", id]).await?["stage"].as_str().context("no stage")?.to_owned())
    }

    /// Waits until `migrate status` gives this reason for a repository that cannot switch.
    pub(crate) async fn blocked_by(&self, reason: &str) -> Result<()> {
        lab_scenarios::eventually(&format!("a switch is blocked by {reason}"), async || {
            let status = self.migrate(&["status"]).await?;
            ensure!(status["phase"] == "running", "nothing was blocked by {reason}");
            Ok(status["blocked"].to_string().contains(&format!("\"{reason}: ")))
        })
        .await
    }

    /// Restarts the legacy hub as if its disk had not been mounted.
    pub(crate) async fn restart_hub_empty(&mut self) -> Result<()> {
        self.legacy.process.kill();
        std::fs::rename(self.legacy.data(), self.legacy.data().with_extension("unmounted"))?;
        self.legacy.process.restart().await
    }

    /// Gives the legacy hub its disk back.
    pub(crate) async fn restart_hub_whole(&mut self) -> Result<()> {
        self.legacy.process.kill();
        std::fs::remove_dir_all(self.legacy.data())?;
        std::fs::rename(self.legacy.data().with_extension("unmounted"), self.legacy.data())?;
        self.legacy.process.restart().await
    }

    /// Verifies, turns the legacy hub off, and returns what verification noted.
    pub(crate) async fn turn_off(&mut self) -> Result<Vec<String>> {
        let report = self.migrate(&["verify"]).await?;
        ensure!(report["legacy_can_be_turned_off"] == true, "{report}");
        self.legacy.process.kill();
        Ok(texts(&report["notes"], "message"))
    }
}

pub(crate) fn weights(seed: u64) -> Vec<u8> {
    noise(seed, 2 * MIB + 17)
}

/// Commits a note to `main`, and returns the commit's id.
pub(crate) async fn write_note(model: &Repository, text: &str) -> lab_driver::Result<String> {
    model.commit("main", &[Edit::Inline(NOTE, text.as_bytes())]).await
}

pub(crate) fn write_note_meanwhile(
    model: &Repository,
    text: &'static str,
) -> JoinHandle<lab_driver::Result<String>> {
    let model = model.clone();
    tokio::spawn(async move { write_note(&model, text).await })
}

/// Insists that `main` stands at this commit, and has this note.
pub(crate) async fn ensure_head(model: &Repository, commit: &str, note: &str) -> Result<()> {
    let file = model.resolve("main", NOTE).await?;
    let text = String::from_utf8(model.read(Protocol::WholeFile, &file, 0..file.size).await?)?;
    ensure!(
        (&*file.commit, &*text) == (commit, note),
        "wrong version: {text:?} at {}",
        file.commit
    );
    Ok(())
}

/// Insists that a command failed, and that its output has each of these phrases.
pub(crate) fn ensure_refused<T: std::fmt::Debug>(
    outcome: Result<T>,
    phrases: &[&str],
) -> Result<()> {
    let output = match outcome {
        Ok(output) => anyhow::bail!("it succeeded: {output:?}"),
        Err(error) => format!("{error:#}"),
    };
    ensure!(phrases.iter().all(|phrase| output.contains(phrase)), "{phrases:?} not in: {output}");
    Ok(())
}

/// The status with which a request was answered, or 0 if it was not.
pub(crate) fn status<T>(outcome: lab_driver::Result<T>) -> u16 {
    outcome.map_or_else(|error| error.status().unwrap_or(0), |_| 200)
}

/// One field of each item of a JSON list.
pub(crate) fn texts(list: &Value, field: &str) -> Vec<String> {
    let items = list.as_array().into_iter().flatten();
    items.filter_map(|item| Some(item[field].as_str()?.to_owned())).collect()
}

/// One of a node's migration counters.
pub(crate) async fn counted(node: &Node, name: &str) -> Result<u64> {
    node.operator.counter(&format!("tessera_migration_{name}_total")).await
}

/// The SHA-256 of the first large file that a repository lists.
pub(crate) async fn first_large_file(model: &Repository) -> Result<String> {
    Ok(texts(&model.large_files().await?.into(), "fileOid").remove(0))
}

/// Makes a test of a scenario that takes a [`Setup`], and one more for each bug of
/// `models/switch.pml` that the scenario must catch, with the words in which it must fail.
macro_rules! catching {
    ($name:ident $(, $catches:ident: $bug:literal => $words:literal)*) => {
        mod $name {
            use crate::world::Setup;

            #[tokio::test]
            async fn holds() -> anyhow::Result<()> {
                super::$name(Setup::default()).await
            }

            $(#[tokio::test]
            async fn $catches() -> anyhow::Result<()> {
                match super::$name(Setup { bug: Some($bug), ..Setup::default() }).await {
                    Err(error) if error.to_string().contains($words) => Ok(()),
                    Err(error) => Err(error),
                    Ok(()) => anyhow::bail!("the bug went unnoticed"),
                }
            })*
        }
    };
}
pub(crate) use catching;

/// Freezes a node while it does not hold the write lock of the SQLite file, which the other nodes need too.
pub(crate) fn freeze(node: &mut lab_cluster::Node) -> Result<()> {
    let database = rusqlite::Connection::open(node.data().join("metadata.sqlite"))?;
    database.busy_timeout(std::time::Duration::from_secs(60))?;
    database.execute_batch("BEGIN IMMEDIATE")?;
    node.process.pause_wholly()
}
