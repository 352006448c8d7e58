//! A backup is restored that was made before a rename, or in the middle of one.

use anyhow::Result;
use lab_cluster::{Gates, Node};
use lab_driver::{Protocol, Repository};
use lab_s3::S3;
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::overtake;
use serde_json::json;

use crate::{COLLECT, Site, model_at, push, refused, succeed};

const PATH: &str = "weights.bin";

async fn rename(model: Repository, to: &str) -> Result<Repository> {
    let names = json!({ "fromRepo": model.id(), "toRepo": to });
    model.client().post("/api/repos/move", &names).await?;
    Ok(model.client().model(to))
}

/// Leaves a fence on a repository with one file, which its heir lacks. Returns the file's hash.
async fn die_in_a_rename(node: &mut Node) -> Result<String> {
    model_at(node).create(false).await?;
    let before = node.gates.close("rename-before-fence")?;
    let after = node.gates.close("rename-after-fence")?;
    let renaming = tokio::spawn(rename(model_at(node), "ada/motor"));
    before.reached().await?;
    let sha256 = push(node, PATH, &noise(1, MIB)).await?;
    before.open();
    after.reached().await?;
    node.process.kill();
    renaming.abort();
    after.open();
    node.process.restart().await?;
    Ok(sha256)
}

#[tokio::test]
async fn a_restore_reports_the_loss_of_a_file_that_was_undeleted_under_a_new_name() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    let sha256 = push(&node, PATH, &noise(1, MIB)).await?;
    let backup = old.back_up().await?;
    model_at(&node).purge(&sha256).await?;
    node.operator.run(&["gc", "run"]).await?;
    rename(model_at(&node), "ada/motor").await?;
    node.operator.run(&["undelete", "ada/motor", &sha256]).await?;
    drop(node);
    cell.lose_packs();
    refused(new.run(&["restore", &backup]).await, PATH).map(drop)
}

#[tokio::test]
async fn a_restore_asks_nothing_about_what_was_purged_under_a_new_name() -> Result<()> {
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    let sha256 = push(&node, PATH, &noise(1, MIB)).await?;
    let backup = old.back_up().await?;
    let between = rename(model_at(&node), "ada/between").await?;
    rename(between, "ada/motor").await?.purge(&sha256).await?;
    node.operator.run(COLLECT).await?;
    drop(node);
    new.run(&["restore", &backup]).await?;
    assert_eq!(model_at(&new.start().await?).large_files().await?.len(), 0);
    Ok(())
}

#[tokio::test]
async fn the_fence_of_a_dead_rename_hides_no_loss_from_a_restore() -> Result<()> {
    for is_purged in [false, true] {
        let (cell, old, new) = Site::two_on_one_cell().await?;
        let mut node = old.start().await?;
        let sha256 = die_in_a_rename(&mut node).await?;
        let backup = old.back_up().await?;
        if is_purged {
            model_at(&node).purge(&sha256).await?;
            node.operator.run(COLLECT).await?;
        }
        drop(node);
        cell.lose_packs();
        let restored = new.run(&["restore", &backup]).await;
        if is_purged {
            restored?;
            assert_eq!(model_at(&new.start().await?).large_files().await?.len(), 0);
        } else {
            refused(restored, PATH)?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn the_fence_of_a_dead_rename_hides_no_loss_from_a_check() -> Result<()> {
    let cell = S3::start().await?;
    let site = Site::new(&[&cell])?;
    let mut node = site.start().await?;
    let sha256 = die_in_a_rename(&mut node).await?;
    cell.lose_packs();
    let check = node.operator.command(&["check", "--read-data", "--json"])?.output().await?;
    assert!(String::from_utf8_lossy(&check.stdout).contains(&sha256), "{check:?}");
    Ok(())
}

#[tokio::test]
async fn a_backup_that_renames_overtake_has_each_repository_under_its_new_name() -> Result<()> {
    // So many that some leave the first partition, which is copied before the gate, and some enter it.
    const COUNT: u64 = 40;
    let cell = S3::start().await?;
    let (old, new) = (Site::new(&[&cell])?, Site::new(&[&cell])?);
    let (node, backup) = (old.start().await?, old.path("backup").display().to_string());
    let client = model_at(&node).client().clone();
    for number in 0..COUNT {
        let model = client.model(&format!("ada/old-{number}"));
        model.create(false).await?;
        model.push(Protocol::WholeFile, "main", PATH, noise(number, 10_000)).await?;
    }
    let gates = Gates::new(old.path("gates"))?;
    let mut create = old.command(&["create", &backup])?;
    let renames = async {
        for number in 0..COUNT {
            rename(client.model(&format!("ada/old-{number}")), &format!("ada/new-{number}"))
                .await?;
        }
        node.operator.run(COLLECT).await
    };
    let gate = gates.close("backup-after-pass")?;
    overtake(gate, succeed(create.env("TESSERA_GATES", gates.folder())), renames).await?.0?;
    drop(node);

    new.run(&["restore", &backup]).await?;
    let node = new.start().await?;
    let client = model_at(&node).client().clone();
    assert_eq!(client.list("/api/models").await?.len() as u64, COUNT);
    for number in 0..COUNT {
        let model = client.model(&format!("ada/new-{number}"));
        lab_scenarios::ensure_file(&model, "main", PATH, &noise(number, 10_000)).await?;
    }
    Ok(())
}
