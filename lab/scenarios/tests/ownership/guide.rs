//! Follows each procedure of `docs/operate/backup.md`, with the commands that the page itself gives.

use std::collections::VecDeque;

use anyhow::{Context, Result, ensure};
use lab_cluster::{Cluster, Node, Options, Shape, binary};
use lab_s3::S3;
use lab_scenarios::files::{MIB, noise};
use tokio::process::Command;

use crate::scheduled::{OFTEN, next_backup};
use crate::{COLLECT, Site, ensure_file, model_at, overlapping_files, push, refused, succeed};

const GUIDE: &str = include_str!("../../../../docs/operate/backup.md");

/// The commands under one heading that have not been run yet, and what their placeholders mean.
struct Procedure {
    commands: VecDeque<&'static str>,
    meanings: Vec<(&'static str, String)>,
}

impl Procedure {
    fn new(heading: &str, site: &Site, backup: &str) -> Result<Self> {
        let section = GUIDE.split("\n## ").find(|section| section.starts_with(heading));
        let blocks = section.context("no such heading")?.split("```").skip(1).step_by(2);
        let lines = blocks.flat_map(str::lines).map(str::trim);
        let commands = lines.filter_map(|line| line.strip_prefix("tessera ")).collect();
        let config = site.config.arguments()[1].to_owned();
        Ok(Self { commands, meanings: vec![("FILE", config), ("monday.backup", backup.into())] })
    }

    fn mean(&mut self, placeholder: &'static str, meaning: impl ToString) {
        self.meanings.push((placeholder, meaning.to_string()));
    }

    /// Runs the next command. Some need a running `node`.
    async fn step(&mut self, node: Option<&Node>) -> Result<()> {
        let fill = |word: &str| {
            let meant = |(from, to): &(&str, String)| Some(to.clone() + word.strip_prefix(from)?);
            self.meanings.iter().find_map(meant).unwrap_or(word.to_owned())
        };
        let line = self.commands.pop_front().context("the procedure has no more commands")?;
        let mut command = match node {
            Some(node) => node.operator.command(&[])?,
            None => Command::new(binary("tessera")?),
        };
        succeed(command.args(line.split(' ').map(fill))).await
    }

    /// Runs all the commands that are left.
    async fn finish(mut self, node: Option<&Node>) -> Result<()> {
        ensure!(!self.commands.is_empty(), "the procedure has no more commands");
        while !self.commands.is_empty() {
            self.step(node).await?;
        }
        Ok(())
    }
}

pub(crate) fn code_in(refusal: &str) -> &str {
    refusal.trim_end().rsplit(' ').next().unwrap_or_default()
}

#[tokio::test]
async fn restoring_a_scheduled_backup_with_nothing_but_the_cells() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    let (backup, bytes) = (new.path("backup").display().to_string(), noise(1, MIB));
    old.configure(OFTEN, &[&cell])?;
    let node = old.start().await?;
    push(&node, "kept.bin", &bytes).await?;
    next_backup(&node).await?;
    node.operator.run(COLLECT).await?;
    drop((node, old));

    Procedure::new("Scheduled backups", &new, &backup)?.finish(None).await?;
    let text = String::from_utf8_lossy(&std::fs::read(&backup)?).into_owned();
    ensure!(!text.contains("signing-secret"), "whoever reads the bucket could sign URLs");
    let mut restoring = Procedure::new("Restoring", &new, &backup)?;
    restoring.step(None).await?;
    let node = new.start().await?;
    restoring.finish(Some(&node)).await?;
    ensure_file(&node, "kept.bin", &bytes).await
}

#[tokio::test]
async fn making_a_backup_and_restoring_it() -> Result<()> {
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let (backup, bytes) = (old.path("backup").display().to_string(), noise(1, MIB));
    let node = old.start().await?;
    push(&node, "kept.bin", &bytes).await?;
    Procedure::new("Making a backup", &old, &backup)?.finish(None).await?;
    drop(node);

    let mut restoring = Procedure::new("Restoring", &new, &backup)?;
    restoring.step(None).await?;
    let node = new.start().await?;
    refused(node.operator.run(COLLECT).await, "release the hold")?;
    restoring.finish(Some(&node)).await?;
    node.operator.run(COLLECT).await?;
    ensure_file(&node, "kept.bin", &bytes).await?;
    old.refuses_to_start("taken over").await
}

#[tokio::test]
async fn giving_up_missing_packs_spares_an_object_that_turns_up_later() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    let (lost, kept) = (noise(1, MIB), noise(2, MIB));
    let node = old.start().await?;
    push(&node, "lost.bin", &lost).await?;
    let (key, object) = cell.packs().pop_first().context("nothing was stored")?;
    push(&node, "kept.bin", &kept).await?;
    let backup = old.back_up().await?;
    drop(node);
    cell.edit(|objects| objects.remove(&key));

    let refusal = refused(new.run(&["restore", &backup]).await, "lost.bin")?;
    ensure!(!refusal.contains("kept.bin"), "{refusal}");
    new.refuses_to_start("has not finished").await?;
    refused(new.run(&["restore", &backup, "--give-up", "anything"]).await, "lost.bin")?;
    let mut giving_up = Procedure::new("When packs are missing", &new, &backup)?;
    giving_up.mean("CODE", code_in(&refusal));
    giving_up.finish(None).await?;

    // It comes back under a key that no record names, as a compacted pack would.
    let stray = format!("{}-{:032x}", key.rsplit_once('-').context("no nonce")?.0, 1);
    cell.edit(|objects| objects.insert(stray.clone(), object));
    let node = new.start().await?;
    new.run(&["release"]).await?;
    node.operator.run(COLLECT).await?;
    ensure!(cell.packs().contains_key(&stray), "the only copy was deleted as a stray");
    ensure_file(&node, "kept.bin", &kept).await
}

#[tokio::test]
async fn replacing_a_lost_cell() -> Result<()> {
    let (first, second, empty) = tokio::try_join!(S3::start(), S3::start(), S3::start())?;
    let (site, kept, lost) = (Site::new(&[])?, noise(1, MIB), noise(2, MIB));
    for (cell, path, bytes) in [(0, "kept.bin", &kept), (1, "lost.bin", &lost)] {
        site.configure(&format!("write_cells = [{cell}]"), &[&first, &second])?;
        push(&site.start().await?, path, bytes).await?;
    }
    site.configure("", &[&first, &empty])?;
    site.refuses_to_start("cell 1 is empty").await?;
    refused(site.run(&["take-over"]).await, "--lost-cell 1")?;

    let mut replacing = Procedure::new("When a cell is lost", &site, "")?;
    let refusal = refused(replacing.step(None).await, "lost.bin")?;
    replacing.mean("CODE", code_in(&refusal));
    replacing.finish(None).await?;
    let node = site.start().await?;
    ensure_file(&node, "kept.bin", &kept).await?;
    push(&node, "lost.bin", &lost).await?;
    node.operator.run(&["check", "--read-data"]).await?;
    ensure_file(&node, "lost.bin", &lost).await
}

#[tokio::test]
async fn going_back_to_the_old_store_after_the_restored_one_has_collected() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    let (first, second) = overlapping_files();
    let node = old.start().await?;
    let purged = push(&node, "first.bin", &first).await?;
    push(&node, "second.bin", &second).await?;
    model_at(&node).purge(&purged).await?;
    let (backup, before) = (old.back_up().await?, cell.packs());
    drop(node);

    new.run(&["restore", &backup]).await?;
    new.run(&["release"]).await?;
    new.start().await?.operator.run(COLLECT).await?;
    ensure!(cell.packs() != before, "the restored store should have compacted a pack");

    let mut going_back = Procedure::new("Going back to the old store", &old, "")?;
    going_back.step(None).await?;
    new.refuses_to_start("taken over").await?;
    let node = old.start().await?;
    going_back.finish(Some(&node)).await?;
    node.operator.run(COLLECT).await?;
    ensure_file(&node, "second.bin", &second).await
}

#[tokio::test]
async fn moving_from_the_embedded_store_to_etcd_and_s3_on_the_cluster() -> Result<()> {
    let shape =
        Shape { nodes: 0, workers: 0, etcd_groups: 1, cells: 0, monitors: 0, osds: 0, disks: 0 };
    let (cluster, cell) =
        tokio::try_join!(Cluster::temporary(shape, Options::default()), S3::start())?;
    let (old, new, bytes) = (Site::new(&[])?, Site::new(&[])?, noise(1, 2 * MIB));
    let etcd = serde_json::to_string(&cluster.etcd_config().groups)?;
    new.configure(&format!("partitions = 64\n[etcd]\ngroups = {etcd}"), &[&cell])?;
    push(&old.start().await?, "moved.bin", &bytes).await?;

    let backup = new.path("backup").display().to_string();
    let mut moving = Procedure::new("Moving from the embedded store", &new, &backup)?;
    moving.mean("DIR", old.data.path().display());
    moving.step(None).await?;
    refused(new.run(&["restore", &backup, "--split"]).await, "--copy-objects-from")?;
    moving.step(None).await?;
    old.refuses_to_start("taken over").await?;
    std::fs::remove_dir_all(old.path("objects"))?;
    let node = new.start().await?;
    moving.finish(Some(&node)).await?;
    node.operator.run(COLLECT).await?;
    ensure_file(&node, "moved.bin", &bytes).await
}
