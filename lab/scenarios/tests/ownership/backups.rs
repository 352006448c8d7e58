//! Stores that must not be backed up over a good backup.

use std::fs;

use anyhow::{Context, Result, ensure};
use lab_cluster::{Gates, LEGACY_TOKEN, LegacyHub, Node};
use lab_driver::Client;
use lab_s3::S3;
use lab_scenarios::eventually;
use lab_scenarios::files::{MIB, noise};
use tessera_metadata::{Metadata, Partition};

use crate::clones::checkpoint_file;
use crate::{Site, push, refused, succeed};

const METADATA_FILES: [&str; 4] =
    ["metadata.sqlite", "metadata.sqlite-wal", "metadata.sqlite-shm", "metadata.sqlite-tally"];

async fn backup_is_refused(site: &Site, file: &str, reason: &str) -> Result<()> {
    let before = fs::read(file)?;
    refused(site.run(&["create", file]).await, reason)?;
    ensure!(fs::read(file)? == before, "the earlier backup was changed");
    Ok(())
}

#[tokio::test]
async fn a_store_that_has_gone_back_is_not_backed_up() -> Result<()> {
    let site = Site::new(&[])?;
    push(&site.start().await?, "old.bin", &noise(1, MIB)).await?;
    let old = site.copy(&[])?;
    let checkpoint = || fs::read(checkpoint_file(&site)).ok();
    let (before, mut node) = (checkpoint(), site.start().await?);
    push(&node, "new.bin", &noise(2, MIB)).await?;
    eventually("a checkpoint", async || Ok(checkpoint() != before)).await?;
    let file = site.back_up().await?;
    node.process.kill();
    for name in METADATA_FILES {
        fs::write(site.path(name), fs::read(old.path(name)).unwrap_or_default())?;
    }
    backup_is_refused(&site, &file, "its disk is an old one").await
}

#[tokio::test]
async fn a_store_that_does_not_own_its_cells_is_not_backed_up() -> Result<()> {
    let cell = S3::start().await?;
    let (site, empty) = (Site::new(&[&cell])?, Site::new(&[&cell])?);
    push(&site.start().await?, "file.bin", &noise(1, MIB)).await?;
    ensure!(empty.start().await.is_err());
    backup_is_refused(&empty, &site.back_up().await?, "another metadata store").await?;
    ensure!(empty.back_up().await.is_err() && !empty.path("monday.backup").exists());
    Ok(())
}

/// A node whose whole disk was not mounted makes a new store, which is sound in itself.
#[tokio::test]
async fn a_backup_does_not_destroy_that_of_another_store() -> Result<()> {
    let (site, new) = (Site::new(&[])?, Site::new(&[])?);
    push(&site.start().await?, "file.bin", &noise(1, MIB)).await?;
    let (node, file) = (new.start().await?, site.back_up().await?);
    backup_is_refused(&new, &file, "its disk is mounted").await?;

    push(&node, "file.bin", &noise(2, MIB)).await?;
    let earlier = fs::read(&file)?;
    new.run(&["create", &file]).await?;
    let is_kept = |entry: fs::DirEntry| fs::read(entry.path()).is_ok_and(|bytes| bytes == earlier);
    ensure!(fs::read_dir(site.path("."))?.flatten().any(is_kept));
    Ok(())
}

#[tokio::test]
async fn a_token_that_is_first_seen_during_a_backup_is_still_tried_before_a_switch() -> Result<()> {
    // The first partition is copied first. It has the list of this user's tokens, but not the token.
    let is_first = |key: &[u8]| Metadata::in_memory(16).partition_of(key) == Partition(0);
    let mut names = (0..).map(|number| format!("user{number}"));
    let user = names.find(|name| is_first(name.as_bytes())).context("no name")?;
    ensure!(!is_first(&tessera_chunking::Sha256::of(b"hf_robot").0[..8]));
    let terms =
        [format!("--user={user}:hf_robot"), format!("--narrow-tokens=hf_robot:{user}/site")];
    let legacy = LegacyHub::start_with(&[&terms[0], &terms[1]]).await?;
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let start = |site: &Site| {
        let options = Node::options().data(site.data.clone()).args(&site.config.arguments());
        options.legacy(&legacy.url).start()
    };
    let (node, backup) = (start(&old).await?, old.path("backup").display().to_string());

    let gates = Gates::new(old.path("gates"))?;
    let gate = gates.close("backup-after-pass")?;
    let mut create = old.command(&["create", &backup])?;
    let show = async {
        gate.reached().await?;
        Client::new(&node.url).token("hf_robot").get("/api/whoami-v2").await?;
        gate.open();
        anyhow::Ok(())
    };
    tokio::try_join!(show, succeed(create.env("TESSERA_GATES", gates.folder())))?;
    drop(node);

    new.run(&["restore", &backup]).await?;
    let (node, id) = (start(&new).await?, format!("{user}/weights"));
    Client::new(&legacy.url).token(LEGACY_TOKEN).model(&id).create(true).await?;
    node.operator.run(&["migrate", "start"]).await?;
    eventually("the token blocks the switch", async || {
        let status = node.operator.json(&["migrate", "status"]).await?;
        ensure!(status["phase"] == "running", "the token was not tried");
        Ok(status["blocked"].to_string().contains("unknown-rights"))
    })
    .await
}

#[tokio::test]
async fn a_reader_who_is_removed_during_a_backup_does_not_write_after_its_restore() -> Result<()> {
    // The first partition is copied first, and has what is known of this user.
    let is_first = |key: &[u8]| Metadata::in_memory(16).partition_of(key) == Partition(0);
    let mut names = (0..).map(|number| format!("user{number}"));
    let user = names.find(|name| is_first(name.as_bytes())).context("no name")?;
    let tokens = ["hf_first", "hf_second"].map(|token| format!("--user={user}:{token}:lab"));
    let mut legacy = LegacyHub::start_with(&[&tokens[0], &tokens[1]]).await?;
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let start = |site: &Site| {
        let options = Node::options().data(site.data.clone()).args(&site.config.arguments());
        options.legacy(&legacy.url).start()
    };
    let (node, backup) = (start(&old).await?, old.path("backup").display().to_string());
    Client::new(&node.url).token("hf_first").model("lab/first").create(true).await?;
    node.operator.run(&["migrate", "start"]).await?;
    node.operator.run(&["migrate", "wait", "--timeout=2m"]).await?;
    // Only with the hub off is a limit recorded. It is on again afterwards, and still gives the role.
    node.operator.run(&["migrate", "verify"]).await?;
    legacy.process.kill();
    node.operator.run(&["org", "add", "lab", &user, "--role=read", "--same-accounts"]).await?;

    let gates = Gates::new(old.path("gates"))?;
    let gate = gates.close("backup-after-pass")?;
    let mut create = old.command(&["create", &backup])?;
    let remove = async {
        gate.reached().await?;
        node.operator.run(&["org", "remove", "lab", &user]).await?;
        gate.open();
        anyhow::Ok(())
    };
    tokio::try_join!(remove, succeed(create.env("TESSERA_GATES", gates.folder())))?;
    drop(node);

    legacy.process.restart().await?;
    new.run(&["restore", &backup]).await?;
    let node = start(&new).await?;
    let made = Client::new(&node.url).token("hf_second").model("lab/second").create(true).await;
    ensure!(made.is_err_and(|error| error.status() == Some(403)), "the member may write");
    Ok(())
}
