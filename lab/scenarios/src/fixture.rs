//! Stores that released programs have written, from which a scenario can start.
//!
//! `fixtures/make.py` made each, halfway through a migration. The legacy hub keeps its repositories in
//! git, and its users `ada` and `bob` have the tokens `hf_ada` and `hf_bob`.
//!
//! | Repository | State |
//! |---|---|
//! | `ada/switched` | Private and switched. Since then it has had a commit, the tag `v2` and a purge. |
//! | `ada/parked` | Copied under `--no-switch`. |
//! | `ada/waiting` | Not yet started. |
//! | `ada/renamed` | Not yet started. It was `ada/old-name` at its purge. [`FIRST`] lacks it. |
//! | `acme/secret` | Private, and made by the operator under a name that has no account. |
//! | `cat/native` | Private, and pushed in chunks by a user of Tessera's own. |
//!
//! Each of Ada's has `model.bin`, `README.md` and `purged.bin` on `main`. Before any switch, it got the
//! branch `dev` and the tag `v1` with a message through a gateway, and `purged.bin` was purged.
//! [`FIRST`] and [`SECOND`] lost the message. [`FOURTH`] and later ones cannot purge before a switch, so they still have that file.
//! From [`SEVENTH`] on, git has pushed the branch `by-git` and the tag `v3` to `ada/switched`, with a link and an executable file.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use lab_cluster::{ADMIN_TOKEN, DiskServers, LegacyHub, Node, NodeOptions};
use lab_driver::{Client, Protocol};
use reqwest::Method;
use serde_json::Value;
use tempfile::TempDir;
use tessera_chunking::Sha256;

use crate::GitClone;

/// Version 0.1.
pub const FIRST: &str = "0dca324";
/// The release after it.
pub const SECOND: &str = "89b5310";
/// The last release at format level 1.
pub const THIRD: &str = "020d30f";
/// The first release at format level 2.
pub const FOURTH: &str = "0.2.0";
/// The last release at format level 3.
pub const FIFTH: &str = "f4b1c68";
/// The last release at format level 4, and without git's objects.
pub const SIXTH: &str = "0.3.0";
/// The first release at format level 5.
pub const SEVENTH: &str = "0.4.0";
/// The same, with its packs on three of its own disks.
pub const SEVENTH_ON_DISKS: &str = "0.4.0-disks";
/// The first build at format level 6.
pub const EIGHTH: &str = "level-6";
/// The same, with its packs on three of its own disks.
pub const EIGHTH_ON_DISKS: &str = "level-6-disks";

/// A fresh copy of what one release stored, and its legacy hub, which is running.
#[derive(Debug)]
pub struct Fixture {
    /// The legacy hub.
    pub legacy: LegacyHub,
    /// The store's data directory.
    pub data: Arc<TempDir>,
    contents: Value,
    folder: TempDir,
}

impl Fixture {
    /// Unpacks the store of `release`, and starts its hub with these further arguments.
    pub async fn unpack(release: &str, hub_arguments: &[&str]) -> Result<Self> {
        let extract = |into: &Path, arguments: &[&str]| extract(release, into, arguments);
        let (folder, data) = (TempDir::new()?, TempDir::with_prefix("tessera-data-")?);
        extract(folder.path(), &["contents.json", "store.backup"])?;
        extract(data.path(), &["--strip-components=1", "store"])?;

        let usual = ["--git", "--user=ada:hf_ada:lab", "--user=bob:hf_bob"];
        let mut legacy = LegacyHub::start_with(&[&usual, hub_arguments].concat()).await?;
        legacy.process.kill();
        extract(&legacy.data(), &["--strip-components=1", "hub"])?;
        legacy.process.restart().await?;
        let contents =
            serde_json::from_slice(&std::fs::read(folder.path().join("contents.json"))?)?;
        Ok(Self { legacy, data: Arc::new(data), contents, folder })
    }

    /// A node on the store, in front of its hub.
    pub fn node(&self) -> NodeOptions {
        Node::options().data(self.data.clone()).legacy(&self.legacy.url)
    }

    /// Serves the disks of such a `release` as [`SEVENTH_ON_DISKS`], for the store in `data`.
    pub async fn serve_disks(release: &str, data: Arc<TempDir>) -> Result<DiskServers> {
        let mut disks = DiskServers::start(0).await?;
        disks.data = data;
        for number in 0..3 {
            let member = format!("disks/disk-{number}");
            extract(release, &disks.disk(number), &["--strip-components=2", &member])?;
            disks.servers.push(disks.launch(number, disks.data.path())?.start().await?);
        }
        Ok(disks)
    }

    /// Insists that a clone is sound, and has the ids that the release gave to git.
    pub async fn ensure_same_clones(&self, node: &Node) -> Result<()> {
        for (repository, refs) in self.contents["git_refs"].as_object().into_iter().flatten() {
            let clone = GitClone::new(node, repository, ADMIN_TOKEN, "--mirror").await?;
            let found = clone.run("git fsck --strict; echo $(git show-ref --dereference)").await?;
            for line in refs.as_array().context("no refs")? {
                ensure!(found.contains(&text(line).replace('\t', " ")), "{line} is not in {found}");
            }
        }
        Ok(())
    }

    /// The backup that the release made of the same store.
    pub fn backup(&self) -> PathBuf {
        self.folder.path().join("store.backup")
    }

    /// Insists that the gateway at `url` has every file, purge, tag's message and right that was stored.
    pub async fn ensure_whole(&self, url: &str) -> Result<()> {
        let operator = Client::new(url).token(ADMIN_TOKEN);
        for file in self.contents["files"].as_array().context("no files")? {
            ensure_stored(&operator, file).await.with_context(|| file.to_string())?;
        }
        for tag in self.contents["tags"].as_array().context("no tags")? {
            let route = operator.model(text(&tag["repository"])).api("refs?include_messages=1");
            let refs = operator.get(&route).await?;
            let is_it = |it: &Value| it["name"] == tag["tag"] && it["message"] == tag["message"];
            ensure!(refs["tags"].as_array().into_iter().flatten().any(is_it), "{tag}: {refs}");
        }
        let [writer, reader] = ["writer", "reader"].map(|it| text(&self.contents["tokens"][it]));
        for (token, repository, expected) in [
            (writer, "cat/native", [true, true]),
            (reader, "cat/native", [true, false]),
            ("hf_ada", "ada/switched", [true, true]),
            ("hf_ada", "cat/native", [false, false]),
            (writer, "ada/switched", [false, false]),
        ] {
            let client = operator.token(token);
            for (route, is_allowed) in ["refs", "auth-check/write"].into_iter().zip(expected) {
                let request = client.request(Method::GET, &client.model(repository).api(route));
                let status = request.send().await?.status();
                let is_right =
                    if is_allowed { status.is_success() } else { status.is_client_error() };
                ensure!(is_right, "{route} of {repository}: {status}");
            }
        }
        Ok(())
    }
}

fn extract(release: &str, into: &Path, arguments: &[&str]) -> Result<()> {
    let archive = format!("{}/fixtures/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    std::fs::create_dir_all(into)?;
    lab_tools::run(Command::new("tar").args(["-xzf", &archive, "-C"]).arg(into).args(arguments))
        .map(drop)
}

async fn ensure_stored(client: &Client, file: &Value) -> Result<()> {
    let model = client.model(text(&file["repository"]));
    for protocol in Protocol::BOTH {
        let pulled = model.pull(protocol, text(&file["revision"]), text(&file["path"])).await;
        if file["purged"] == true {
            ensure!(pulled.is_err_and(|error| error.status() == Some(404)), "it is not purged");
        } else {
            ensure!(Sha256::of(&pulled?).to_string() == file["sha256"], "it has other bytes");
        }
    }
    Ok(())
}

fn text(value: &Value) -> &str {
    value.as_str().expect("the fixture has a string here")
}
