//! The logs that a restore reads outlive any one cell.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use lab_cluster::{LegacyHub, Node};
use lab_driver::{Client, Protocol};
use lab_s3::{Config, Fault, S3, Verb};
use lab_scenarios::eventually;
use lab_scenarios::files::{MIB, noise};
use reqwest::Method;
use serde_json::json;

use crate::{COLLECT, Site};

const RETIRED: &str = "[[cells]]\nretired = true\n";

fn entries(cell: &S3, folder: &str) -> usize {
    cell.edit(|objects| objects.keys().filter(|key| key.starts_with(folder)).count())
}

async fn revoke_the_only_token(site: &Site) -> Result<()> {
    let tokens = site.node.operator.json(&["token", "list"]).await?;
    site.run(&["token", "revoke", tokens[0]["id"].as_str().context("no id")?]).await.map(drop)
}

async fn works(site: &Site, token: &str) -> Result<bool> {
    let request = Client::new(&site.node.url).token(token).request(Method::GET, "/api/whoami-v2");
    Ok(request.send().await?.status() != 401)
}

async fn restore_without_the_first_cell(old: &mut Site, backup: &str) -> Result<Site> {
    old.node.process.kill();
    old.restore(backup, &(RETIRED.to_owned() + &old.cells[1].section()), &[]).await
}

#[tokio::test]
async fn what_was_logged_before_a_cell_was_added_outlives_the_first_cell() -> Result<()> {
    let mut old = Site::start(1).await?;
    let token = old.node.operator.create_token("eve").await?;
    let blocked = old.push("blocked.bin", &noise(1, MIB)).await?;
    let purged = old.push("purged.bin", &noise(2, MIB)).await?;
    let backup = old.back_up().await?;
    ensure!(works(&old, &token).await?);
    revoke_the_only_token(&old).await?;
    old.run(&["block", "add", &blocked]).await?;
    old.model().purge(&purged).await?;
    old.run(COLLECT).await?;

    old.cells.push(Arc::new(S3::start().await?));
    old.run(&["cell", "add", Config::new("", &[&old.cells[1]])?.arguments()[1]]).await?;
    old.run(&["cell", "copies", "2"]).await?;
    ensure!(entries(&old.cells[1], "deletions/") > 0);

    // It would stop if it took the purged file for lost.
    let new = restore_without_the_first_cell(&mut old, &backup).await?;
    ensure!(!works(&new, &token).await?);
    ensure!(new.run(&["block", "list", "--json"]).await?.contains(&blocked));
    Ok(())
}

#[tokio::test]
async fn an_entry_that_a_cell_has_missed_is_counted_and_then_copied() -> Result<()> {
    let mut old = Site::start(2).await?;
    old.run(&["cell", "copies", "2"]).await?;
    let token = old.node.operator.create_token("eve").await?;
    let backup = old.back_up().await?;
    old.cells[1].misbehave(|it| (it.verb == Verb::Put).then_some(Fault::Full));
    revoke_the_only_token(&old).await?;
    let status = old.node.operator.status().await?;
    ensure!(status["one_copy_bytes"] != 0 && status["one_copy_log_entries"] == 1, "{status}");
    let alerts = async || Ok(old.node.operator.counter("tessera_copies_waiting_bytes").await? > 0);
    eventually("the alert's metric shows it", alerts).await?;

    old.cells[1].behave();
    old.until_each_pack_has_two_copies().await?;
    let new = restore_without_the_first_cell(&mut old, &backup).await?;
    ensure!(!works(&new, &token).await?);
    Ok(())
}

#[tokio::test]
async fn a_revocation_is_logged_in_a_closed_cell_if_it_would_otherwise_have_one_copy() -> Result<()>
{
    let site = Site::start(2).await?;
    site.run(&["cell", "weight", "1", "0"]).await?;
    site.node.operator.create_token("eve").await?;
    revoke_the_only_token(&site).await?;
    assert_eq!(entries(&site.cells[1], "markers/revocations/"), 1);
    Ok(())
}

#[tokio::test]
async fn a_block_that_is_lifted_while_its_entry_is_copied_stays_lifted() -> Result<()> {
    let site = Site::start(2).await?;
    let file = site.push("a.bin", &noise(1, MIB)).await?;
    let before = site.node.gates.close("log-copy-before-put")?;
    site.cells[1].misbehave(|it| (it.verb == Verb::Put).then_some(Fault::Full));
    site.run(&["block", "add", &file]).await?;
    site.cells[1].behave();
    before.reached().await?;
    site.run(&["block", "remove", &file]).await?;
    let after = site.node.gates.close("log-copy-after-put")?;
    drop(before);
    after.reached().await?;
    // A block has two entries, and the second copy may still be on its way.
    let are_copied = async || Ok(entries(&site.cells[1], "markers/blocks/") == 2);
    eventually("both are copied", are_copied).await?;
    drop(after);
    let is_gone = async || Ok(site.cells.iter().all(|it| entries(it, "markers/blocks/") == 0));
    eventually("the copy is withdrawn", is_gone).await
}

#[tokio::test]
async fn a_retirement_keeps_the_sound_copy_of_an_entry_whichever_cell_has_it() -> Result<()> {
    // The cell with the damage, how many are added, and those that leave together.
    for (damaged, added, leaving) in
        [(0, 1, &[1][..]), (1, 1, &[1]), (0, 0, &[1]), (0, 2, &[0, 1]), (0, 1, &[0, 1])]
    {
        let mut site = Site::start(2).await?;
        site.run(&["org", "add", "lab", "bob"]).await?;
        site.run(&["org", "remove", "lab", "bob"]).await?;
        let entry = |cell: &S3| {
            cell.edit(|all| all.clone().into_iter().rfind(|it| it.0.contains("/narrowings/")))
        };
        let sound = entry(&site.cells[damaged]).context("nothing was logged")?;
        site.cells[damaged].rot(&sound.0, 20);

        for new in 2..2 + added {
            site.cells.push(Arc::new(S3::start().await?));
            site.run(&["cell", "add", Config::new("", &[&site.cells[new]])?.arguments()[1]])
                .await?;
        }
        let retire = async |cell: &usize| site.run(&["cell", "retire", &cell.to_string()]).await;
        try_join_all(leaving.iter().map(retire)).await?;
        let mut left = site.cells.iter().enumerate().filter(|(cell, _)| !leaving.contains(cell));
        let is_kept = left.any(|(_, cell)| entry(cell).as_ref() == Some(&sound));
        ensure!(is_kept, "with damage in {damaged} and {added} more, it left with {leaving:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_write_to_the_legacy_hub_is_logged_in_the_slower_cell_too() -> Result<()> {
    let (quick, slow) = (S3::start().await?, S3::start().await?);
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    let there = Client::new(&legacy.url).token("hf_ada").model("ada/engine");
    there.create(false).await?;
    there.push(Protocol::WholeFile, "main", "a.bin", noise(1, MIB)).await?;
    let config = Config::new("", &[&quick, &slow])?;
    // A worker would copy the entry in time.
    let options = Node::options().args(&config.arguments()).args(&["--roles", "gateway"]);
    let node = options.legacy(&legacy.url).start().await?;
    node.operator.run(&["migrate", "start", "--no-switch"]).await?;
    let mut is_first = true;
    slow.misbehave(move |it| {
        let is_entry = it.verb == Verb::Put && it.key.starts_with("markers/hub-writes/");
        (is_entry && std::mem::take(&mut is_first)).then_some(Fault::Unavailable)
    });
    let model = there.at(&node.url);
    model.client().post(&model.api("branch/side"), &json!({})).await?;
    let is_logged = async || Ok(entries(&slow, "markers/hub-writes/") > 0);
    eventually("the slower cell has the entry", is_logged).await
}

#[tokio::test]
async fn a_check_replaces_a_copy_of_an_entry_that_its_cell_cannot_read() -> Result<()> {
    let site = Site::with_two_copies(2).await?;
    site.model().purge(&site.push("a.bin", &noise(1, MIB)).await?).await?;
    site.until_each_pack_has_two_copies().await?;
    let mut is_rewritten = false;
    let is_entry = |key: &&String| key.starts_with("markers/files/");
    let key = site.cells[0].edit(|objects| objects.keys().find(is_entry).cloned());
    site.cells[0].misbehave(move |it| {
        let is_it = Some(&it.key) == key.as_ref();
        is_rewritten |= is_it && it.verb == Verb::Put;
        (is_it && !is_rewritten).then_some(Fault::Unavailable)
    });
    assert_eq!(site.node.operator.json(&["check"]).await?["logs"]["mended"], 1);
    Ok(())
}
