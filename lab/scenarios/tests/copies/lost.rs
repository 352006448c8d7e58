//! When a cell is taken for lost, and when that ends.

use std::time::Duration;

use anyhow::{Result, ensure};
use lab_s3::{Fault, Verb};
use lab_scenarios::{eventually, push_scattered};
use tokio::time::sleep;

use crate::{COLLECT, Site, refused};

/// Nothing shows that a survey has changed nothing. This is long enough for one.
const SURVEY: Duration = Duration::from_secs(30);

async fn is_lost(site: &Site) -> Result<bool> {
    Ok(site.layout().await?["cells"][0]["lost"] == true)
}

#[tokio::test]
async fn a_lost_cell_stays_lost_with_one_copy_until_it_answers() -> Result<()> {
    let mut site = Site::with_two_copies(2).await?;
    site.cells[0].misbehave(|_| Some(Fault::Denied));
    eventually("the cell is taken for lost", async || is_lost(&site).await).await?;
    site.run(&["cell", "copies", "1"]).await?;
    sleep(SURVEY).await;
    ensure!(is_lost(&site).await?);

    site.node.process.restart().await?;
    site.push_files(0..8).await?;
    ensure!(!site.cells[0].requests().iter().any(|(it, _)| it.is_for_pack(Verb::Put)));
    assert_eq!(site.objects(), [0, 8]);
    site.cells[0].behave();
    eventually("it is no longer lost", async || Ok(!is_lost(&site).await?)).await
}

#[tokio::test]
async fn leave_to_give_up_damaged_packs_does_not_cover_a_cell_that_falls_silent() -> Result<()> {
    let site = Site::start(2).await?;
    site.run(&["cell", "copies", "1", "--lost-after", "0s"]).await?;
    site.run(&["cell", "weight", "1", "0"]).await?;
    site.push_files(0..4).await?;
    site.run(&["cell", "weight", "1", "100"]).await?;
    let gate = site.node.gates.close("walk-before-scan")?;
    site.run(&["cell", "retire", "0", "--give-up", "--no-wait"]).await?;
    site.cells[0].misbehave(|_| Some(Fault::Denied));
    eventually("the cell is taken for lost", async || is_lost(&site).await).await?;
    drop(gate);
    eventually("the retirement is held up", async || {
        let layout = site.layout().await?;
        ensure!(layout["cells"][0]["state"] == "retiring", "{layout}");
        Ok(layout["progress"]["problem"].as_str().is_some_and(|it| it.contains("--give-up")))
    })
    .await?;

    site.cells[0].behave();
    site.run(&["cell", "retire", "0"]).await?;
    site.ensure_files(0..4).await
}

#[tokio::test]
async fn a_check_names_a_file_whose_manifest_is_in_a_lost_cell_until_that_returns() -> Result<()> {
    let site = Site::start(2).await?;
    site.run(&["cell", "weight", "1", "0"]).await?;
    let (_, bytes) = push_scattered(&site.model(), 1).await?;
    site.run(&["cell", "weight", "1", "100"]).await?;
    site.cells[0].misbehave(|_| Some(Fault::Denied));
    site.run(&["cell", "copies", "2", "--lost-after", "0s", "--no-wait"]).await?;
    eventually("the cell is taken for lost", async || is_lost(&site).await).await?;
    refused(site.run(&["check"]).await, "1 files are not whole")?;
    refused(site.run(COLLECT).await, "manifest")?;

    site.cells[0].behave();
    eventually("it is no longer lost", async || Ok(!is_lost(&site).await?)).await?;
    site.until_each_pack_has_two_copies().await?;
    site.run(COLLECT).await?;
    lab_scenarios::ensure_file(&site.model(), "main", "weights.bin", &bytes).await
}
