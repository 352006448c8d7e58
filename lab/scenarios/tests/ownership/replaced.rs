//! Nodes that the operator did not stop before a restore.

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_driver::{Client, Content};
use lab_s3::{Fault, S3, Verb};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{eventually, overtake};
use reqwest::Method;

use crate::{COLLECT, Site, ensure_file, model_at, push, refused, succeed};

async fn readiness(node: &Node) -> Result<u16> {
    Ok(Client::new(&node.url).request(Method::GET, "/health/ready").send().await?.status().as_u16())
}

/// The old store's `DELETE` is on its way during the restore, and arrives once the new store serves.
async fn file_survives_a_late_delete(planted: &str) -> Result<bool> {
    let cell = S3::start().await?;
    let (old, new, bytes) = (Site::new(&[&cell])?, Site::new(&[&cell])?, noise(1, MIB));
    let old_node = old.start().await?;
    let purged = push(&old_node, "file.bin", &bytes).await?;
    let (backup, doomed) = (old.back_up().await?, cell.packs());
    model_at(&old_node).purge(&purged).await?;
    cell.misbehave(|request| request.is_for_pack(Verb::Delete).then_some(Fault::Hold));
    let _collecting = old_node.operator.command(COLLECT)?.spawn()?;
    eventually("the DELETE is sent", async || Ok(cell.faults() > 0)).await?;

    succeed(new.command(&["restore", &backup, "--bring-back=*"])?.env("TESSERA_PLANT", planted))
        .await?;
    let new_node = new.start().await?;
    cell.behave();
    let has_landed = async || Ok(doomed.keys().all(|key| !cell.packs().contains_key(key)));
    eventually("the DELETE lands", has_landed).await?;
    Ok(new_node.operator.run(&["check", "--read-data"]).await.is_ok())
}

#[tokio::test]
async fn a_delete_that_arrives_after_a_restore_takes_nothing_from_it() -> Result<()> {
    let (sound, planted) = tokio::try_join!(
        file_survives_a_late_delete(""),
        file_survives_a_late_delete("BUG_IGNORE_DELETION_LOG")
    )?;
    ensure!(sound, "the restored store lost a file");
    ensure!(!planted, "the planted bug was not caught");
    Ok(())
}

#[tokio::test]
async fn a_restore_does_not_go_on_without_an_entry_of_the_deletion_log() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    let purged = push(&node, "file.bin", &noise(1, MIB)).await?;
    let backup = old.back_up().await?;
    model_at(&node).purge(&purged).await?;
    cell.misbehave(|it| match it.verb {
        Verb::Delete if it.is_for_pack(Verb::Delete) => Some(Fault::Hold),
        Verb::Get if it.key.starts_with("deletions/") => Some(Fault::NotFound),
        _ => None,
    });
    let _collecting = node.operator.command(COLLECT)?.spawn()?;
    eventually("the DELETE is sent", async || Ok(cell.faults() > 0)).await?;
    refused(new.run(&["restore", &backup]).await, "is listed, but not found")?;

    cell.misbehave(|it| (it.verb == Verb::List).then_some(Fault::Unlisted("deletions/")));
    refused(new.run(&["restore", &backup]).await, "whole deletion log").map(drop)
}

#[tokio::test]
async fn a_restore_removes_the_old_claim_although_one_listing_leaves_it_out() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    push(&old.start().await?, "file.bin", &noise(1, MIB)).await?;
    let (backup, mut was_claimed) = (old.back_up().await?, false);
    cell.misbehave(move |it| {
        was_claimed |= it.verb == Verb::Put && it.key.contains("generation-");
        (it.verb == Verb::List && std::mem::take(&mut was_claimed)).then_some(Fault::Unlisted(""))
    });
    new.run(&["restore", &backup]).await?;
    let claims = cell.edit(|all| all.keys().filter(|key| key.contains("generation-")).count());
    ensure!(cell.faults() == 1 && claims == 1, "{claims} epochs are claimed");
    Ok(())
}

#[tokio::test]
async fn a_collector_frozen_through_a_restore_deletes_nothing_and_its_node_stops() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    let (earlier, later) = (noise(1, MIB), noise(2, MIB));
    let mut old_node = old.start().await?;
    let purged = push(&old_node, "earlier.bin", &earlier).await?;
    let backup = old.back_up().await?;
    model_at(&old_node).purge(&purged).await?;
    let gate = old_node.gates.close("gc-after-mark")?;
    let mut collecting = old_node.operator.command(COLLECT)?.spawn()?;
    gate.reached().await?;
    old_node.process.pause()?;

    new.run(&["restore", &backup, "--bring-back=*"]).await?;
    let new_node = new.start().await?;
    push(&new_node, "later.bin", &later).await?;
    let live = cell.packs();
    gate.open();
    old_node.process.resume()?;
    ensure!(!collecting.wait().await?.success(), "the old store has collected");
    ensure!(cell.packs() == live, "the old store has deleted objects");
    ensure_file(&new_node, "earlier.bin", &earlier).await?;

    ensure!(readiness(&old_node).await? == 503, "the old node is still ready");
    let branched = model_at(&old_node).create_branch("branch", "main").await;
    ensure!(branched.is_err_and(|error| error.status() == Some(503)), "it still acknowledges");
    Ok(())
}

#[tokio::test]
async fn a_streamed_answer_does_not_acknowledge_an_upload_that_a_restore_overtook() -> Result<()> {
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    push(&node, "earlier.bin", &noise(1, MIB)).await?;
    let (backup, content) = (old.back_up().await?, Content::from(noise(2, MIB)));
    let mut upload = model_at(&node).xet_upload("main").await?;
    upload.add(&content.pointer().await, &content).await?;

    let restore = async {
        new.run(&["restore", &backup]).await?;
        eventually("the node stops serving", async || Ok(readiness(&node).await? == 503)).await
    };
    let gate = node.gates.close("after-check")?;
    let (frames, ()) = overtake(gate, upload.finish_streamed(), restore).await?;
    ensure!(!frames.is_ok_and(|frames| frames.contains("\"result\"")), "it was acknowledged");
    Ok(())
}

#[tokio::test]
async fn an_idle_node_notices_a_restore_by_itself_although_one_cell_hangs() -> Result<()> {
    let (first, second) = tokio::try_join!(S3::start(), S3::start())?;
    let (old, new) = (Site::new(&[&first, &second])?, Site::new(&[&first, &second])?);
    let mut node = old.start().await?;
    push(&node, "file.bin", &noise(1, MIB)).await?;
    let backup = old.back_up().await?;
    node.process.pause()?;
    new.run(&["restore", &backup]).await?;
    first.misbehave(|_| Some(Fault::Hold));
    node.process.resume()?;
    eventually("the node stops serving", async || Ok(readiness(&node).await? == 503)).await?;
    let read = model_at(&node).info("main").await;
    ensure!(read.is_err_and(|error| error.status() == Some(503)), "it still answers");

    // huggingface_hub would take a 503 as leave to return an older file from its cache.
    let head = Client::new(&node.url).request(Method::HEAD, "/ada/engine/resolve/main/file.bin");
    let answer = head.header("user-agent", "hf_hub/1.8.0").send().await?;
    ensure!(answer.status() == 307 && answer.headers()["location"] == "http://[", "{answer:?}");
    Ok(())
}

/// Runbook: TesseraNodeUnready
#[tokio::test]
async fn a_replaced_node_shows_in_its_metrics_and_counts_what_it_refuses() -> Result<()> {
    let cell = S3::start().await?;
    let (old, new, bytes) = (Site::new(&[&cell])?, Site::new(&[&cell])?, noise(1, MIB));
    let mut node = old.start().await?;
    push(&node, "file.bin", &bytes).await?;
    new.run(&["restore", &old.back_up().await?]).await?;
    eventually("the node stops serving", async || Ok(readiness(&node).await? == 503)).await?;
    ensure!(model_at(&node).info("main").await.is_err(), "it still answers");

    let metrics =
        reqwest::get(format!("{}/metrics", node.operator.admin_url)).await?.text().await?;
    ensure!(metrics.contains("status=\"503\"} 1\n"), "the refusal was not counted");
    ensure!(metrics.contains("tessera_node_unready 1\n"), "it does not say that it is unready");

    node.process.terminate().await?;
    ensure_file(&new.start().await?, "file.bin", &bytes).await
}
