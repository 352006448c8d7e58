//! Stores that must not be backed up over a good backup.

use std::fs;

use anyhow::{Result, ensure};
use lab_s3::S3;
use lab_scenarios::eventually;
use lab_scenarios::files::{MIB, noise};

use crate::clones::checkpoint_file;
use crate::{Site, push, refused};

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
