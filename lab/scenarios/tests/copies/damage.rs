//! A copy that rots, vanishes or is lost with its cell is replaced from the other, with no operator.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use lab_driver::Protocol;
use lab_s3::{Fault, Verb};
use lab_scenarios::files::MIB;
use lab_scenarios::{ensure_file, eventually};

use crate::{COLLECT, Site, refused};

#[tokio::test]
async fn a_reader_who_meets_a_damaged_copy_gets_the_file_and_has_the_copy_replaced() -> Result<()> {
    for is_missing in [false, true] {
        let site = Site::start(2).await?;
        site.run(&["cell", "weight", "1", "0"]).await?;
        site.push_files(0..1).await?;
        site.run(&["cell", "weight", "1", "100"]).await?;
        site.run(&["cell", "copies", "2"]).await?;
        let key = site.cells[0].packs().into_keys().next().context("no pack")?;
        match is_missing {
            true => _ = site.cells[0].edit(|objects| objects.remove(&key)),
            false => site.cells[0].rot(&key, MIB / 4),
        }
        site.ensure_files(0..1).await?;
        let has_copied = async || Ok(site.cells[0].packs().into_keys().any(|it| it != key));
        eventually("the copy is replaced", has_copied).await?;
        eventually("both copies are sound", async || Ok(site.ensure_sound().await.is_ok())).await?;
        site.run(COLLECT).await?;
        assert_eq!(site.objects(), [1, 1]);
    }
    Ok(())
}

#[tokio::test]
async fn a_reader_turns_to_the_other_copy_if_a_cell_denies_its_pack_and_then_fails() -> Result<()> {
    let site = Site::start(2).await?;
    site.run(&["cell", "weight", "1", "0"]).await?;
    site.push_files(0..1).await?;
    site.run(&["cell", "weight", "1", "100"]).await?;
    site.run(&["cell", "copies", "2"]).await?;
    site.until_each_pack_has_two_copies().await?;
    let key = site.cells[0].packs().into_keys().next().context("no pack")?;
    // The first read and the one after the record has been read again. The next goes past every cache.
    let asked = AtomicU32::new(0);
    site.cells[0].misbehave(move |request| match request.key == key {
        true if asked.fetch_add(1, Relaxed) < 2 => Some(Fault::NotFound),
        true => Some(Fault::Denied),
        false => None,
    });
    site.ensure_files(0..1).await
}

#[tokio::test]
async fn a_check_finds_damage_in_either_copy_and_in_both_at_different_places() -> Result<()> {
    let site = Site::with_two_copies(2).await?;
    site.push_files(0..1).await?;
    site.until_each_pack_has_two_copies().await?;
    for rotten in [&[0][..], &[1], &[0, 1]] {
        for &cell in rotten {
            let key = site.cells[cell].packs().into_keys().next().context("no pack")?;
            site.cells[cell].rot(&key, MIB / 32 + cell * MIB * 7 / 16);
        }
        let report = site.node.operator.json(&["check", "--read-data"]).await?;
        assert_eq!(report["failed_copies"], rotten.len(), "{report}");
        site.ensure_files(0..1).await?;
        eventually("both copies are sound", async || Ok(site.ensure_sound().await.is_ok())).await?;
        site.run(COLLECT).await?;
        assert_eq!(site.objects(), [1, 1]);
    }
    Ok(())
}

/// Runbook: TesseraCellLost
#[tokio::test]
async fn a_destroyed_cell_costs_no_file_and_its_packs_are_copied_anew() -> Result<()> {
    let mut site = Site::with_two_copies(3).await?;
    site.push_files(0..12).await?;
    site.until_each_pack_has_two_copies().await?;
    site.cells[0].edit(|objects| objects.clear());
    site.ensure_files(0..12).await?;
    site.node.process.restart().await?;
    site.ensure_files(0..12).await?;

    let is_lost = async || Ok(site.layout().await?["cells"][0]["lost"] == true);
    eventually("the cell is taken for lost", is_lost).await?;
    site.until_each_pack_has_two_copies().await?;
    assert_eq!(site.objects(), [0, 12, 12]);
    site.run(COLLECT).await?;
    site.run(&["cell", "retire", "0"]).await?;
    assert_eq!(site.node.operator.json(COLLECT).await?["trash_bytes"], 0);
    assert_eq!(site.node.operator.status().await?["problems"], serde_json::json!([]));
    site.ensure_sound().await
}

#[tokio::test]
async fn a_cell_that_was_taken_for_lost_can_return() -> Result<()> {
    let site = Site::with_two_copies(3).await?;
    site.push_files(0..6).await?;
    site.until_each_pack_has_two_copies().await?;
    for (fault, is_lost) in [(Some(Fault::Denied), true), (None, false)] {
        site.cells[2].misbehave(move |_| fault);
        let is_judged = async || Ok(site.layout().await?["cells"][2]["lost"] == is_lost);
        eventually("the cell is judged", is_judged).await?;
        site.until_each_pack_has_two_copies().await?;
    }
    site.run(COLLECT).await?;
    assert_eq!(site.objects(), [6, 6, 0]);
    site.ensure_files(0..6).await
}

#[tokio::test]
async fn a_cell_with_the_only_copy_of_a_lost_pack_is_retired_only_if_that_is_given_up() -> Result<()>
{
    let site = Site::start(2).await?;
    site.run(&["cell", "weight", "1", "0"]).await?;
    site.push_files(0..1).await?;
    let key = site.cells[0].packs().into_keys().next().context("no pack")?;
    site.push_files(1..4).await?;
    site.cells[0].edit(|objects| objects.remove(&key));
    site.run(&["cell", "weight", "1", "100"]).await?;
    site.run(&["cell", "retire", "0", "--no-wait"]).await?;
    let is_held_up = async || Ok(site.run(&["cell", "list"]).await?.contains("--give-up"));
    eventually("the retirement is held up", is_held_up).await?;
    ensure!(site.layout().await?["cells"][0]["state"] == "retiring");

    site.run(&["cell", "retire", "0", "--give-up"]).await?;
    site.cells[0].misbehave(|_| Some(Fault::Denied));
    site.ensure_files(1..4).await?;
    refused(site.run(&["check"]).await, "1 files are not whole")?;
    site.push_files(0..1).await?;
    site.ensure_files(0..4).await
}

#[tokio::test]
async fn a_repository_is_renamed_with_its_damaged_file() -> Result<()> {
    let (site, (old, new)) = (Site::start(1).await?, crate::overlapping_files());
    let model = site.model();
    let first = model.push(Protocol::WholeFile, "main", "weights", &old[..]).await?;
    let (key, bytes) = site.cells[0].packs().into_iter().next().context("no pack")?;
    site.push("weights", &new).await?;
    site.cells[0].rot(&key, 3 * MIB);
    refused(site.run(&["check", "--read-data"]).await, "1 files are not whole")?;

    let names = serde_json::json!({ "fromRepo": "ada/engine", "toRepo": "ada/motor" });
    let rename = model.client().request(reqwest::Method::POST, "/api/repos/move");
    rename.json(&names).send().await?.error_for_status()?;
    let renamed = model.client().model("ada/motor");
    site.run(COLLECT).await?;
    ensure_file(&renamed, "main", "weights", &new).await?;
    refused(site.run(&["check", "--read-data"]).await, "not whole")?;
    site.cells[0].edit(|objects| objects.insert(key, bytes));
    site.ensure_sound().await?;
    ensure_file(&renamed, &first.commit, "weights", &old).await
}

#[tokio::test]
async fn a_copy_that_is_known_to_be_lost_does_not_count_until_it_is_replaced() -> Result<()> {
    let site = Site::with_two_copies(2).await?;
    site.push_files(0..1).await?;
    site.until_each_pack_has_two_copies().await?;
    site.cells[1].misbehave(|it| it.is_for_pack(Verb::Put).then_some(Fault::Full));
    site.cells[1].lose_packs();
    assert_eq!(site.node.operator.json(&["check"]).await?["failed_copies"], 1);
    let one_copy = site.node.operator.status().await?["one_copy_bytes"].as_u64();
    ensure!(one_copy >= Some(MIB as u64 / 2), "{one_copy:?}");
    site.cells[1].behave();
    site.until_each_pack_has_two_copies().await?;
    site.ensure_sound().await
}
