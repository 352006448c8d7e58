//! Nodes that are started with the wrong metadata or the wrong objects.

use std::fs;

use anyhow::{Result, ensure};
use lab_s3::{Fault, S3};
use lab_scenarios::eventually;
use lab_scenarios::files::{MIB, noise};

use crate::{COLLECT, Site, ensure_file, push, refused};

#[tokio::test]
async fn a_replaced_or_empty_store_waits_while_its_cell_is_down_and_then_refuses() -> Result<()> {
    let cell = S3::start().await?;
    let (old, new, empty) = (Site::new(&[&cell])?, Site::new(&[&cell])?, Site::new(&[&cell])?);
    push(&old.start().await?, "file.bin", &noise(1, MIB)).await?;
    new.run(&["restore", &old.back_up().await?]).await?;

    cell.misbehave(|_| Some(Fault::Unavailable));
    let recover = async {
        // The pauses between these retries add up to well over five seconds.
        eventually("both have asked many times", async || Ok(cell.faults() >= 60)).await?;
        cell.behave();
        anyhow::Ok(())
    };
    let refusals = tokio::try_join!(
        old.refuses_to_start("taken over"),
        empty.refuses_to_start("belongs to another metadata store"),
        recover
    );
    refusals.map(drop)
}

#[tokio::test]
async fn a_store_restarts_while_one_of_its_cells_is_down() -> Result<()> {
    let (first, second) = tokio::try_join!(S3::start(), S3::start())?;
    let (site, bytes) = (Site::new(&[])?, noise(1, MIB));
    site.configure("write_cells = [1]", &[&first, &second])?;
    push(&site.start().await?, "file.bin", &bytes).await?;
    first.misbehave(|_| Some(Fault::Hold));
    ensure_file(&site.start().await?, "file.bin", &bytes).await
}

#[tokio::test]
async fn an_empty_bucket_is_not_claimed_in_the_place_of_one_that_was_used() -> Result<()> {
    let (right, empty) = tokio::try_join!(S3::start(), S3::start())?;
    let site = Site::new(&[&right])?;
    push(&site.start().await?, "file.bin", &noise(1, MIB)).await?;
    site.configure("", &[&empty])?;
    site.refuses_to_start("cell 0 is empty").await?;
    ensure!(empty.edit(|objects| objects.is_empty()), "the node has written to the wrong bucket");
    Ok(())
}

#[tokio::test]
async fn a_node_does_not_start_while_its_objects_are_not_mounted() -> Result<()> {
    let (site, bytes) = (Site::new(&[])?, noise(1, MIB));
    push(&site.start().await?, "file.bin", &bytes).await?;
    fs::rename(site.path("objects"), site.path("elsewhere"))?;
    site.refuses_to_start("the directory is mounted").await?;
    fs::remove_dir_all(site.path("objects"))?;
    fs::rename(site.path("elsewhere"), site.path("objects"))?;
    ensure_file(&site.start().await?, "file.bin", &bytes).await
}

#[tokio::test]
async fn a_copied_data_directory_neither_starts_nor_locks_the_original_out() -> Result<()> {
    let cell = S3::start().await?;
    let (original, bytes) = (Site::new(&[&cell])?, noise(1, MIB));
    push(&original.start().await?, "file.bin", &bytes).await?;
    let (copy, before) = (original.copy(&[&cell])?, cell.edit(|objects| objects.clone()));
    copy.refuses_to_start("is a copy").await?;
    ensure!(cell.edit(|objects| *objects == before), "the copy has written to the cell");
    ensure_file(&original.start().await?, "file.bin", &bytes).await?;

    // The operator may still decide that the copy is the store from now on.
    copy.run(&["take-over"]).await?;
    let node = copy.start().await?;
    refused(node.operator.run(COLLECT).await, "release the hold")?;
    ensure_file(&node, "file.bin", &bytes).await?;
    original.refuses_to_start("taken over").await
}

#[tokio::test]
async fn a_copy_that_has_its_own_objects_is_a_store_of_its_own() -> Result<()> {
    let (original, bytes) = (Site::new(&[])?, noise(1, MIB));
    push(&original.start().await?, "file.bin", &bytes).await?;
    let (copy, sharing) = (original.copy(&[])?, original.copy(&[])?);
    ensure_file(&copy.start().await?, "file.bin", &bytes).await?;

    fs::remove_dir_all(sharing.path("objects"))?;
    std::os::unix::fs::symlink(original.path("objects"), sharing.path("objects"))?;
    sharing.refuses_to_start("is a copy").await
}
