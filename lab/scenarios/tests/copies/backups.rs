//! Scheduled backups in a store of several cells.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use lab_cluster::{ADMIN_TOKEN, LegacyHub, Node, binary};
use lab_driver::Client;
use lab_s3::{Config, Fault, S3, Verb};
use lab_scenarios::eventually;
use serde_json::Value;
use tessera_runtime::Timestamp;
use tokio::process::Command;

use crate::{Site, backup_command, refused};

const OFTEN: &[&str] = &["--backup-interval", "500ms"];

async fn newest(node: &Node) -> Result<Value> {
    Ok(node.operator.status().await?["backups"]["newest"].take())
}

/// Waits for a backup in `cell` that begins after this call.
async fn next_backup_in(node: &Node, cell: u16) -> Result<()> {
    let now = Some(Timestamp::now().0);
    eventually("a backup is made", async || {
        let newest = newest(node).await?;
        Ok(newest["date"].as_u64() > now && newest["cell"] == cell)
    })
    .await
}

/// What `backup list --json` prints, and its warnings.
async fn list(config: &Config) -> Result<(Value, String)> {
    let mut command = Command::new(binary("tessera")?);
    let output =
        command.args(["backup", "list", "--json"]).args(config.arguments()).output().await?;
    Ok((serde_json::from_slice(&output.stdout)?, String::from_utf8(output.stderr)?))
}

#[tokio::test]
async fn no_credential_that_a_node_was_given_lies_in_a_cell() -> Result<()> {
    const CELL_KEY: &str = "key-of-the-added-cell";
    const LEGACY_TOKEN: &str = "hf_token_of_the_old_hub";
    let (first, added) = (S3::start().await?, S3::start().await?);
    let legacy = LegacyHub::start_with(&[&format!("--user=bob:{LEGACY_TOKEN}")]).await?;
    let config = Config::new("", &[&first])?;
    let node =
        Node::options().args(&config.arguments()).args(OFTEN).legacy(&legacy.url).start().await?;
    let section = added.section().replace("\"secret\"", &format!("{CELL_KEY:?}"));
    ensure!(section.contains(CELL_KEY));
    node.operator.run(&["cell", "add", Config::new(&section, &[])?.arguments()[1]]).await?;
    let token = node.operator.create_token("eve").await?;
    Client::new(&node.url).token(LEGACY_TOKEN).model("bob/engine").create(true).await?;
    next_backup_in(&node, 0).await?;
    drop(node);

    let stored = first.edit(|objects| Vec::from_iter(objects.values().cloned())).concat();
    let stored = String::from_utf8_lossy(&stored);
    ensure!(stored.contains("lost_after_seconds"), "a backup's text can no longer be searched");
    for credential in [CELL_KEY, LEGACY_TOKEN, ADMIN_TOKEN, &token] {
        ensure!(!stored.contains(credential), "{credential} is in a cell");
    }
    Ok(())
}

#[tokio::test]
async fn the_list_of_backups_names_each_cell_that_it_does_not_cover() -> Result<()> {
    let mut site = Site::with(1, Node::options().args(OFTEN)).await?;
    site.cells.push(Arc::new(S3::start().await?));
    site.run(&["cell", "add", Config::new("", &[&site.cells[1]])?.arguments()[1]]).await?;
    next_backup_in(&site.node, 1).await?;
    site.node.process.kill();

    let file = |name| site.data.path().join(name).display().to_string();
    refused(backup_command(&["fetch", &file("a")], &site.config).await, "a cell that is left out")?;
    let (backups, warnings) = list(&site.config).await?;
    ensure!(warnings.contains("a cell that is left out"), "{warnings}");
    let id = backups[0]["id"].as_str().context("no backup")?;
    backup_command(&["fetch", &file("a"), "--id", id], &site.config).await?;

    let both = Config::new(&site.sections(), &[])?;
    assert_eq!(list(&both).await?.1, "");
    backup_command(&["fetch", &file("b")], &both).await?;
    site.cells[1].edit(|objects| objects.clear());
    ensure!(list(&both).await?.1.contains("cell 1 is empty"));
    Ok(())
}

#[tokio::test]
async fn backups_are_listed_and_fetched_while_a_cell_is_down() -> Result<()> {
    let mut site =
        Site::with(2, Node::options().args(OFTEN).args(&["--backup-keep", "1000"])).await?;
    next_backup_in(&site.node, 1).await?;
    site.node.process.kill();
    site.cells[0].misbehave(|_| Some(Fault::Denied));

    backup_command(&["list"], &site.config).await?;
    let (backups, warnings) = list(&site.config).await?;
    ensure!(warnings.contains("cell 0 cannot be searched"), "{warnings}");
    let file = site.data.path().join("a").display().to_string();
    refused(backup_command(&["fetch", &file], &site.config).await, "cell 0 cannot be searched")?;
    let id = backups[0]["id"].as_str().context("no backup")?;
    backup_command(&["fetch", &file, "--id", id], &site.config).await?;

    site.cells[1].misbehave(|_| Some(Fault::Denied));
    refused(backup_command(&["list"], &site.config).await, "AccessDenied")
}

#[tokio::test]
async fn a_backup_in_a_cell_that_is_down_is_not_called_missing() -> Result<()> {
    let mut site =
        Site::with(2, Node::options().args(OFTEN).args(&["--backup-keep", "1000"])).await?;
    next_backup_in(&site.node, 1).await?;
    site.node.process.kill();
    let (backups, _) = list(&site.config).await?;
    let mut backups = backups.as_array().into_iter().flatten();
    let wanted = backups.find(|it| it["cell"] == 1).and_then(|it| it["id"].as_str());
    let file = site.data.path().join("a").display().to_string();
    let fetch = ["fetch", &file, "--id", wanted.context("no backup")?];

    site.cells[1].misbehave(|_| Some(Fault::Denied));
    let error = backup_command(&fetch, &site.config).await.err().context("it was fetched")?;
    let error = format!("{error:#}");
    ensure!(error.contains("AccessDenied") && !error.contains("no such backup"), "{error}");
    site.cells[1].behave();
    backup_command(&fetch, &site.config).await.map(drop)
}

/// Runbook: TesseraBackupTooOld
#[tokio::test]
async fn backups_go_to_whichever_cell_works_and_a_metric_dates_the_newest() -> Result<()> {
    let site = Site::with(2, Node::options().args(OFTEN)).await?;
    next_backup_in(&site.node, 0).await?;
    for cell in &site.cells {
        cell.misbehave(|it| {
            (it.verb == Verb::Put && it.key.contains("backup")).then_some(Fault::Full)
        });
    }
    let has_failed = async || Ok(site.run(&["status"]).await?.contains("the last attempt FAILED"));
    eventually("the status shows the failure", has_failed).await?;
    let date = newest(&site.node).await?["date"].as_u64().context("no backup")?;
    let gateway = site.neighbour("gateway").await?;
    let dated = gateway.operator.counter("tessera_backup_newest_timestamp_seconds").await;

    site.cells[1].behave();
    for _ in 0..3 {
        next_backup_in(&site.node, 1).await?;
    }
    assert_eq!(dated?, date / 1000);
    Ok(())
}

#[tokio::test]
async fn backups_go_on_while_a_cell_is_frozen() -> Result<()> {
    let site = Site::with(2, Node::options().args(OFTEN)).await?;
    site.cells[0].misbehave(|_| Some(Fault::Hold));
    for _ in 0..2 {
        next_backup_in(&site.node, 1).await?;
    }
    Ok(())
}

#[tokio::test]
async fn so_they_do_if_it_freezes_during_one() -> Result<()> {
    let site = Site::with(2, Node::options().args(OFTEN)).await?;
    let gate = site.node.gates.close("backup-before-publishing")?;
    gate.reached().await?;
    site.cells[0].misbehave(|_| Some(Fault::Hold));
    gate.open();
    next_backup_in(&site.node, 1).await
}
