//! Each release's store and backup, from the upgrade to the end of the migration.

use std::sync::Arc;

use anyhow::{Result, ensure};
use lab_cluster::{DiskServers, Node, binary};
use lab_driver::{Client, Protocol};
use lab_scenarios::ensure_file;
use lab_scenarios::files::noise;
use lab_scenarios::fixture::{self, Fixture};

async fn opens(release: &str) -> Result<()> {
    let fixture = Fixture::unpack(release, &[]).await?;
    let node = fixture.node().start().await?;
    finish_migration(fixture, &node).await
}

async fn restores(release: &str) -> Result<()> {
    let (fixture, data) = (Fixture::unpack(release, &[]).await?, Arc::new(tempfile::tempdir()?));
    std::fs::rename(fixture.data.path().join("objects"), data.path().join("objects"))?;
    for verb in [&["restore", &fixture.backup().to_string_lossy()][..], &["release"]] {
        let mut command = std::process::Command::new(binary("tessera")?);
        lab_tools::run(command.arg("backup").args(verb).arg("--data").arg(data.path()))?;
    }
    let node = fixture.node().data(data).start().await?;
    finish_migration(fixture, &node).await
}

/// It is split twice, since the second split must keep what the first has left in place.
async fn splits(release: &str) -> Result<()> {
    let fixture = Fixture::unpack(release, &[]).await?;
    let (mut data, file) = (fixture.data.clone(), fixture.backup().display().to_string());
    for partitions in ["--partitions=40", "--partitions=128"] {
        let earlier = std::mem::replace(&mut data, Arc::new(tempfile::tempdir()?));
        std::fs::rename(earlier.path().join("objects"), data.path().join("objects"))?;
        for verb in [&["restore", &file, "--split"][..], &["release"], &["create", &file]] {
            let mut command = std::process::Command::new(binary("tessera")?);
            command.arg("backup").args(verb).args([partitions, "--data"]).arg(data.path());
            lab_tools::run(&mut command)?;
        }
    }
    let node = fixture.node().data(data).args(&["--partitions=128"]).start().await?;
    finish_migration(fixture, &node).await
}

/// The disks' servers have new addresses. An unpacked store is a copy, so it too must claim them.
async fn claims_its_disks(release: &str, from_backup: bool) -> Result<()> {
    let fixture = Fixture::unpack(release, &[]).await?;
    let backup = fixture.backup().display().to_string();
    let (data, claim) = match from_backup {
        true => (Arc::new(tempfile::tempdir()?), vec!["restore", &backup]),
        false => (fixture.data.clone(), vec!["take-over"]),
    };
    let disks = Fixture::serve_disks(release, data).await?;
    for verb in [&claim[..], &["release"]] {
        let mut command = std::process::Command::new(binary("tessera")?);
        command.arg("backup").args(verb).args(["--objects=disks", "--data"]).arg(disks.data.path());
        command.args(disks.addresses().map(|it| format!("--disk-server={it}")));
        lab_tools::run(command.envs(DiskServers::KEYS))?;
    }
    let node = disks.node().legacy(&fixture.legacy.url).start().await?;
    finish_migration(fixture, &node).await
}

#[tokio::test]
async fn a_store_on_its_own_disks_opens_whole_and_finishes_its_migration() -> Result<()> {
    claims_its_disks(fixture::SEVENTH_ON_DISKS, false).await?;
    claims_its_disks(fixture::EIGHTH_ON_DISKS, false).await
}

#[tokio::test]
async fn a_backup_and_its_disks_restore_whole_and_finish_their_migration() -> Result<()> {
    claims_its_disks(fixture::SEVENTH_ON_DISKS, true).await?;
    claims_its_disks(fixture::EIGHTH_ON_DISKS, true).await
}

async fn finish_migration(mut fixture: Fixture, node: &Node) -> Result<()> {
    let operator = &node.operator;
    fixture.ensure_whole(&node.url).await?;
    operator.run(&["check", "--read-data"]).await?;
    let parked = operator.json(&["migrate", "status", "models/ada/parked"]).await?;
    ensure!(parked["stage"] == "converted", "{parked}");

    operator.run(&["migrate", "start"]).await?;
    operator.run(&["migrate", "wait", "--timeout=2m"]).await?;
    let report = operator.json(&["migrate", "verify"]).await?;
    ensure!(report["legacy_can_be_turned_off"] == true, "{report}");
    fixture.legacy.process.kill();

    let model = Client::new(&node.url).token("hf_ada").model("ada/parked");
    model.push(Protocol::WholeFile, "main", "next.bin", noise(1, 100_000)).await?;
    operator.run(&["gc", "run", "--grace=0s"]).await?;
    operator.run(&["check", "--read-data"]).await?;
    ensure_file(&model, "main", "next.bin", &noise(1, 100_000)).await?;
    fixture.ensure_same_clones(node).await?;
    fixture.ensure_whole(&node.url).await
}

macro_rules! release {
    ($name:ident, $release:expr) => {
        mod $name {
            use super::*;

            #[tokio::test]
            async fn its_store_opens_whole_and_finishes_its_migration() -> Result<()> {
                opens($release).await
            }

            #[tokio::test]
            async fn its_backup_restores_whole_and_finishes_its_migration() -> Result<()> {
                restores($release).await
            }

            #[tokio::test]
            async fn its_backup_splits_whole_and_finishes_its_migration() -> Result<()> {
                splits($release).await
            }
        }
    };
}

release!(first_release, fixture::FIRST);
release!(second_release, fixture::SECOND);
release!(third_release, fixture::THIRD);
release!(fourth_release, fixture::FOURTH);
release!(fifth_release, fixture::FIFTH);
release!(sixth_release, fixture::SIXTH);
release!(seventh_release, fixture::SEVENTH);
release!(eighth_release, fixture::EIGHTH);
