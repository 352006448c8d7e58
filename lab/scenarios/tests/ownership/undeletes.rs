//! The file log has a purge or a deletion that an undelete has since undone, and an earlier backup is restored.

use anyhow::Result;
use lab_cluster::Node;
use lab_driver::Protocol;
use lab_scenarios::files::{MIB, noise};
use reqwest::Method;
use serde_json::json;

use crate::{COLLECT, Site, ensure_file, model_at, push, refused};

const PATH: &str = "weights.bin";

/// Backs a file up, removes it or its repository, has that logged, and undeletes it. Returns the backup's path too.
async fn undeleted(site: &Site, is_whole_repository: bool) -> Result<(Node, String)> {
    let node = site.start().await?;
    let sha256 = push(&node, PATH, &noise(1, MIB)).await?;
    let (backup, mut undelete) = (site.back_up().await?, vec!["undelete", "ada/engine"]);
    if is_whole_repository {
        model_at(&node).delete().await?;
    } else {
        model_at(&node).purge(&sha256).await?;
        undelete.push(&sha256);
    }
    for command in [&["gc", "run"], &undelete[..], COLLECT] {
        node.operator.run(command).await?;
    }
    Ok((node, backup))
}

#[tokio::test]
async fn a_restore_reports_the_loss_of_an_undeleted_file_and_keeps_it_once_it_is_found()
-> Result<()> {
    for is_whole_repository in [false, true] {
        let (cell, old, new) = Site::two_on_one_cell().await?;
        let (_, backup) = undeleted(&old, is_whole_repository).await?;
        let packs = cell.lose_packs();
        refused(new.run(&["restore", &backup]).await, PATH)?;
        cell.edit(|objects| objects.extend(packs));
        new.run(&["restore", &backup]).await?;
        ensure_file(&new.start().await?, PATH, &noise(1, MIB)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_restore_asks_nothing_about_what_was_undeleted_and_deleted_again() -> Result<()> {
    for is_whole_repository in [false, true] {
        let (_cell, old, new) = Site::two_on_one_cell().await?;
        let (node, backup) = undeleted(&old, is_whole_repository).await?;
        model_at(&node).delete().await?;
        node.operator.run(COLLECT).await?;
        drop(node);
        new.run(&["restore", &backup]).await?;
        let listed = model_at(&new.start().await?).large_files().await;
        assert!(listed.is_err_and(|error| error.status() == Some(404)));
    }
    Ok(())
}

#[tokio::test]
async fn a_repository_that_was_hidden_after_its_undelete_stays_hidden_in_a_restore() -> Result<()> {
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let (node, backup) = undeleted(&old, true).await?;
    let model = model_at(&node);
    let hide = model.client().request(Method::PUT, &model.api("settings"));
    hide.json(&json!({ "private": true })).send().await?.error_for_status()?;
    drop(node);
    new.run(&["restore", &backup]).await?;
    assert_eq!(model_at(&new.start().await?).info("main").await?["private"], true);
    Ok(())
}

#[tokio::test]
async fn a_restored_store_undeletes_only_what_has_not_been_swept_since_its_backup() -> Result<()> {
    for is_swept in [false, true] {
        let (_cell, old, new) = Site::two_on_one_cell().await?;
        let node = old.start().await?;
        push(&node, PATH, &noise(1, MIB)).await?;
        model_at(&node).delete().await?;
        node.operator.run(&["gc", "run"]).await?;
        let backup = old.back_up().await?;
        node.operator.run(if is_swept { COLLECT } else { &["undelete", "ada/engine"] }).await?;
        drop(node);
        new.run(&["restore", &backup]).await?;
        let node = new.start().await?;
        let undeleted = node.operator.run(&["undelete", "ada/engine"]).await;
        match is_swept {
            true => drop(refused(undeleted, "cannot be brought back")?),
            false => undeleted.and(ensure_file(&node, PATH, &noise(1, MIB)).await)?,
        }
        node.operator.run(&["check", "--read-data"]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_file_that_was_swept_since_the_backup_keeps_no_other_from_its_undelete() -> Result<()> {
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    let files = Vec::from_iter((0..24).map(|seed| (format!("{seed}.bin"), noise(seed, 100_000))));
    let (keeper, mut hashes) = (model_at(&node).client().model("ada/keeper"), Vec::new());
    keeper.create(false).await?;
    for (path, bytes) in &files {
        let sha256 = push(&node, path, bytes).await?;
        if !hashes.is_empty() {
            keeper.push(Protocol::WholeFile, "main", path, bytes.clone()).await?;
        }
        model_at(&node).purge(&sha256).await?;
        hashes.push(sha256);
    }
    let backup = old.back_up().await?;
    node.operator.run(COLLECT).await?;
    drop(node);

    new.run(&["restore", &backup]).await?;
    let node = new.start().await?;
    refused(
        node.operator.run(&["undelete", "ada/engine", "--purged-within=1h"]).await,
        &hashes[0],
    )?;
    for (path, bytes) in &files[1..] {
        ensure_file(&node, path, bytes).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_restore_asks_nothing_about_a_file_that_stayed_purged_in_an_undelete() -> Result<()> {
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    let sha256 = push(&node, PATH, &noise(1, MIB)).await?;
    let backup = old.back_up().await?;
    model_at(&node).purge(&sha256).await?;
    node.operator.run(COLLECT).await?;
    delete_and_undelete(&node).await?;
    drop(node);
    new.run(&["restore", &backup]).await?;
    new.start().await?.operator.run(&["check"]).await.map(drop)
}

async fn delete_and_undelete(node: &Node) -> Result<()> {
    model_at(node).delete().await?;
    node.operator.run(&["undelete", "ada/engine"]).await.map(drop)
}

#[tokio::test]
async fn a_restore_brings_back_no_rule_for_pruning_that_an_undelete_has_ended() -> Result<()> {
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    model_at(&node).create(false).await?;
    node.operator.run(&["prune", "ada/engine", "--keep-last", "1", "--standing"]).await?;
    let backup = old.back_up().await?;
    delete_and_undelete(&node).await?;
    drop(node);
    new.run(&["restore", &backup]).await?;
    let shown = new.start().await?.operator.json(&["prune", "ada/engine", "--show-rule"]).await?;
    assert_eq!(shown["rule"]["keep_last"].as_u64(), None);
    Ok(())
}

#[tokio::test]
async fn a_repository_comes_back_without_its_damaged_file_if_the_operator_gives_that_up()
-> Result<()> {
    let (cell, site, _) = Site::two_on_one_cell().await?;
    let sha256 = push(&site.start().await?, PATH, &noise(1, MIB)).await?;
    cell.lose_packs();
    let node = site.start().await?;
    push(&node, "sound.bin", &noise(2, MIB)).await?;
    refused(delete_and_undelete(&node).await, "--give-up")?;
    let done = node.operator.json(&["undelete", "ada/engine", "--give-up"]).await?;
    assert_eq!(done["lost"], json!([{ "sha256": sha256, "path": PATH }]));
    ensure_file(&node, "sound.bin", &noise(2, MIB)).await?;
    let refusal = model_at(&node).resolve("main", PATH).await.err();
    assert_eq!(refusal.as_ref().and_then(|it| it.code()), Some("Pruned"));
    push(&node, PATH, &noise(1, MIB)).await?;
    ensure_file(&node, PATH, &noise(1, MIB)).await?;
    node.operator.run(&["check"]).await.map(drop)
}
