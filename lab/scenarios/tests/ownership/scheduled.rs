//! The backups that nodes make by themselves, and the revocations that outlast a restore.

use anyhow::{Context, Result, ensure};
use lab_cluster::{LegacyHub, Node};
use lab_driver::Client;
use lab_s3::{Fault, S3, Verb};
use lab_scenarios::eventually;
use lab_scenarios::files::{MIB, noise};
use reqwest::Method;
use serde_json::Value;
use tessera_runtime::Timestamp;

use crate::{Site, ensure_file, push, refused};

pub(crate) const OFTEN: &str = "backup_interval = '200ms'\nbackup_keep = 1";

async fn backups(node: &Node) -> Result<Value> {
    Ok(node.operator.status().await?["backups"].take())
}

/// Waits for a backup that has all that was acknowledged so far.
pub(crate) async fn next_backup(node: &Node) -> Result<()> {
    let now = Some(Timestamp::now().0);
    eventually("a backup is made", async || {
        Ok(backups(node).await?["newest"]["date"].as_u64() > now)
    })
    .await
}

fn entries(cell: &S3) -> Vec<String> {
    let name = |key: &String| Some(key.strip_prefix("markers/backups/")?.to_owned());
    cell.edit(|objects| objects.keys().filter_map(name).collect())
}

#[tokio::test]
async fn a_backup_that_does_not_read_back_replaces_none_and_shows_in_the_status() -> Result<()> {
    for fault in [Fault::StoreFlipped, Fault::Ignore] {
        let (cell, bytes) = (S3::start().await?, noise(1, MIB));
        let (old, new) = (Site::new(&[&cell])?, Site::new(&[&cell])?);
        old.configure(OFTEN, &[&cell])?;
        let node = old.start().await?;
        push(&node, "a.bin", &bytes).await?;
        next_backup(&node).await?;
        cell.misbehave(move |it| {
            (it.verb == Verb::Put && it.key.contains("backup-parts")).then_some(fault)
        });
        eventually("three attempts have failed", async || Ok(cell.faults() >= 3)).await?;
        ensure!(node.operator.run(&["status"]).await?.contains("the last attempt FAILED"));
        drop(node);

        let file = new.path("fetched").display().to_string();
        new.run(&["fetch", &file]).await?;
        refused(new.run(&["fetch", &file]).await, "name a new file")?;
        new.run(&["restore", &file]).await?;
        ensure_file(&new.start().await?, "a.bin", &bytes).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_worker_that_slept_through_its_lease_removes_no_backup() -> Result<()> {
    let cell = S3::start().await?;
    let site = Site::new(&[&cell])?;
    site.configure(OFTEN, &[&cell])?;
    let sleeper = site.start().await?;
    next_backup(&sleeper).await?;
    let gate = sleeper.gates.close("backup-before-publishing")?;
    gate.reached().await?;
    let good = entries(&cell);

    // Its successor removes its parts, and then fails.
    cell.misbehave(|it| {
        (it.verb == Verb::Put && it.key.contains("backup-parts")).then_some(Fault::Full)
    });
    let _successor = site.start().await?;
    eventually("the lease is taken over", async || Ok(cell.faults() > 0)).await?;
    let before = cell.requests().len();
    drop(gate);
    eventually("only the good backup is left", async || {
        let mut later = cell.requests().into_iter().skip(before);
        let has_removed =
            later.any(|(it, _)| it.verb == Verb::Delete && it.key.contains("/backups/"));
        Ok(has_removed && entries(&cell) == good)
    })
    .await?;
    site.run(&["fetch", &site.path("fetched").display().to_string()]).await
}

#[tokio::test]
async fn a_restored_store_keeps_the_earlier_stores_backups_until_it_is_released() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    old.configure(OFTEN, &[&cell])?;
    new.configure(OFTEN, &[&cell])?;
    next_backup(&old.start().await?).await?;
    new.run(&["restore", &old.back_up().await?]).await?;
    let has_earlier = || entries(&cell).iter().any(|id| id.starts_with("0-"));

    let node = new.start().await?;
    next_backup(&node).await?;
    next_backup(&node).await?;
    ensure!(has_earlier());
    new.run(&["release"]).await?;
    eventually("they are removed", async || Ok(!has_earlier())).await
}

#[tokio::test]
async fn a_restore_revives_no_token_whether_or_not_the_backup_knew_it() -> Result<()> {
    let (cell, legacy) = (S3::start().await?, LegacyHub::start_with(&["--user=bob:hf_bob"]).await?);
    let (old, new) = (Site::new(&[&cell])?, Site::new(&[&cell])?);
    let start = async |site: &Site| {
        let options = Node::options().data(site.data.clone()).args(&site.config.arguments());
        options.legacy(&legacy.url).start().await
    };
    let status = async |node: &Node, token: &str| {
        let request = Client::new(&node.url).token(token).request(Method::GET, "/api/whoami-v2");
        anyhow::Ok(request.send().await?.status())
    };
    let node = start(&old).await?;
    let kept = node.operator.create_token("ada").await?;
    let leaked = node.operator.create_token("eve").await?;
    let backup = old.back_up().await?;
    assert_eq!(status(&node, "hf_bob").await?, 200);
    let tokens = node.operator.json(&["token", "list"]).await?;
    for token in tokens.as_array().context("no list")?.iter().filter(|it| it["user"] != "ada") {
        let revoke = ["token", "revoke", token["id"].as_str().context("no id")?];
        cell.misbehave(|it| it.key.contains("revocations").then_some(Fault::Full));
        refused(node.operator.run(&revoke).await, "is revoked, but no cell has logged that")?;
        let secret = if token["user"] == "eve" { &leaked } else { "hf_bob" };
        assert_eq!(status(&node, secret).await?, 401);
        cell.behave();
        node.operator.run(&revoke).await?;
    }
    drop(node);

    new.run(&["restore", &backup]).await?;
    let node = start(&new).await?;
    for (token, expected) in [(&*kept, 200), (&*leaked, 401), ("hf_bob", 401)] {
        assert_eq!(status(&node, token).await?, expected, "{token}");
    }
    Ok(())
}

#[tokio::test]
async fn a_verification_without_a_backup_passes_with_a_warning() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    Client::new(&legacy.url).token("hf_ada").model("ada/model").create(true).await?;
    let node = Node::options().legacy(&legacy.url).start().await?;
    node.operator.migrate().await?;
    let output = node.operator.command(&["migrate", "verify"])?.output().await?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success() && said.contains("WARNING: the nodes have made no backup"),
        "{said}"
    );
    Ok(())
}

#[tokio::test]
async fn the_backup_of_a_store_that_was_given_up_is_not_fetched_as_the_newest() -> Result<()> {
    let (cell, old, mistake) = Site::two_on_one_cell().await?;
    let (new, bytes) = (Site::new(&[&cell])?, noise(1, MIB));
    [&old, &mistake].iter().try_for_each(|site| site.configure(OFTEN, &[&cell]))?;
    let node = old.start().await?;
    let last_month = old.back_up().await?;
    push(&node, "a.bin", &bytes).await?;
    next_backup(&node).await?;
    drop(node);
    // With a longer interval, no attempt is running when this node ends.
    old.configure("backup_interval = '10s'", &[&cell])?;
    next_backup(&old.start().await?).await?;
    mistake.run(&["restore", &last_month]).await?;
    next_backup(&mistake.start().await?).await?;

    old.configure("", &[&cell])?;
    old.run(&["take-over"]).await?;
    let file = new.path("fetched").display().to_string();
    refused(new.run(&["fetch", &file]).await, "has been replaced")?;
    let node = old.start().await?;
    tokio::try_join!(next_backup(&node), old.run(&["release"]))?;
    drop(node);
    new.run(&["fetch", &file]).await?;
    new.run(&["restore", &file]).await?;
    ensure_file(&new.start().await?, "a.bin", &bytes).await
}

#[tokio::test]
async fn a_store_that_comes_from_a_scheduled_backup_makes_one_at_its_release() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    old.configure(OFTEN, &[&cell])?;
    next_backup(&old.start().await?).await?;
    let file = new.path("fetched").display().to_string();
    for verb in ["fetch", "restore"] {
        new.run(&[verb, &file]).await?;
    }
    let (node, restored) = (new.start().await?, Some(Timestamp::now().0));
    new.run(&["release"]).await?;
    let is_made = async || Ok(backups(&node).await?["newest"]["date"].as_u64() > restored);
    eventually("the restored store has a backup", is_made).await
}
