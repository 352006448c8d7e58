//! A restore finds whichever copies still stand, and the workers make up the rest.

use anyhow::{Context, Result, ensure};
use lab_s3::{Config, Fault, S3, Verb};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, eventually};
use tempfile::TempDir;

use crate::{COLLECT, Site, backup_notes, overlapping_files, settings};

#[tokio::test]
async fn a_restore_loses_no_file_with_a_cell() -> Result<()> {
    let mut old = Site::with_two_copies(3).await?;
    old.push_files(0..8).await?;
    old.until_each_pack_has_two_copies().await?;
    let backup = old.back_up().await?;
    old.node.process.pause()?;

    let empty = S3::start().await?;
    let rest = old.cells[1].section() + &old.cells[2].section();
    for (first, flags) in
        [(empty.section(), &["--lost-cell", "0"][..]), ("[[cells]]\nretired = true\n".into(), &[])]
    {
        let new = old.restore(&backup, &(first + &rest), flags).await?;
        new.ensure_files(0..8).await?;
        new.until_each_pack_has_two_copies().await?;
        new.ensure_sound().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_restore_follows_packs_that_were_compacted_and_moved_since() -> Result<()> {
    let (mut old, (first, second)) = (Site::with_two_copies(3).await?, overlapping_files());
    let purged = old.push("first.bin", &first).await?;
    old.push("second.bin", &second).await?;
    old.push_files(3..9).await?;
    old.until_each_pack_has_two_copies().await?;
    let backup = old.back_up().await?;
    old.model().purge(&purged).await?;
    old.run(&["cell", "drain", "0"]).await?;
    old.run(COLLECT).await?;
    old.node.process.pause()?;

    let new = old.restore(&backup, &old.sections(), &[]).await?;
    new.until_each_pack_has_two_copies().await?;
    new.run(COLLECT).await?;
    new.ensure_sound().await?;
    assert_eq!(new.objects().iter().sum::<usize>(), 16);
    new.ensure_files(3..9).await?;
    ensure_file(&new.model(), "main", "second.bin", &second).await
}

#[tokio::test]
async fn a_retirement_outlasts_the_restore_of_an_earlier_backup() -> Result<()> {
    let mut old = Site::start(2).await?;
    old.push_files(0..12).await?;
    let backup = old.back_up().await?;
    old.run(&["cell", "retire", "0"]).await?;
    old.node.process.kill();

    let new = old.restore(&backup, &old.sections(), &[]).await?;
    new.push_files(12..18).await?;
    new.cells[0].edit(|objects| objects.clear());
    new.ensure_files(0..18).await?;
    new.ensure_sound().await
}

#[tokio::test]
async fn a_restore_says_if_too_few_cells_are_left_for_the_backups_copies() -> Result<()> {
    let mut old = Site::with_two_copies(2).await?;
    let backup = old.back_up().await?;
    old.run(&["cell", "copies", "1"]).await?;
    old.run(&["cell", "retire", "0"]).await?;
    old.node.process.kill();
    let data = TempDir::new()?;
    let config = Config::new(&(settings(&data) + &old.sections()), &[])?;
    let notes = backup_notes(&["restore", &backup], &config).await?;
    ensure!(notes.contains("asks for 2 copies of each pack, but only one cell is left"), "{notes}");
    Ok(())
}

/// The old store has dropped the second copies, and its DELETEs arrive after the restore.
#[tokio::test]
async fn a_restore_relies_on_no_copy_that_is_about_to_be_deleted() -> Result<()> {
    let mut old = Site::with_two_copies(2).await?;
    old.push_files(0..1).await?;
    old.until_each_pack_has_two_copies().await?;
    let backup = old.back_up().await?;
    old.run(&["cell", "copies", "1"]).await?;
    for cell in &old.cells {
        cell.misbehave(|it| it.is_for_pack(Verb::Delete).then_some(Fault::Hold));
    }
    let _collection = old.node.operator.command(COLLECT)?.spawn()?;
    eventually("a DELETE is held", async || Ok(old.cells.iter().any(|it| it.faults() > 0))).await?;
    let held = |cell: &S3| cell.requests().into_iter().find(|(_, fault)| fault.is_some());
    old.node.process.pause()?;

    let new = old.restore(&backup, &old.sections(), &[]).await?;
    for cell in &old.cells {
        held(cell).inspect(|(request, _)| _ = cell.edit(|objects| objects.remove(&request.key)));
    }
    new.until_each_pack_has_two_copies().await?;
    new.ensure_sound().await
}

#[tokio::test]
async fn a_restore_ends_the_drain_of_the_only_cell_that_is_left() -> Result<()> {
    let mut old = Site::start(2).await?;
    old.run(&["cell", "weight", "1", "0"]).await?;
    old.push_files(0..2).await?;
    old.run(&["cell", "weight", "1", "100"]).await?;
    old.run(&["cell", "drain", "0"]).await?;
    let backup = old.back_up().await?;
    old.node.process.pause()?;

    let sections = old.cells[0].section() + "[[cells]]\nretired = true\n";
    let new = old.restore(&backup, &sections, &[]).await?;
    assert_eq!(new.layout().await?["cells"][0]["state"], "active");
    // It waits for the walk.
    new.run(&["cell", "copies", "1"]).await?;
    assert_eq!(new.objects()[0], 2);
    new.ensure_files(0..2).await
}

#[tokio::test]
async fn a_pack_that_was_swept_after_its_cell_was_retired_is_not_taken_for_damaged() -> Result<()> {
    let mut old = Site::start(2).await?;
    old.run(&["cell", "weight", "1", "0"]).await?;
    let purged = old.push("first.bin", &overlapping_files().0).await?;
    assert_eq!(old.objects(), [1, 0]);
    old.run(&["cell", "weight", "1", "100"]).await?;
    let backup = old.back_up().await?;
    old.run(&["cell", "retire", "0"]).await?;
    old.model().purge(&purged).await?;
    old.run(COLLECT).await?;
    assert_eq!(old.objects()[1], 0);
    old.node.process.kill();

    let new = old.restore(&backup, &old.sections(), &[]).await?;
    let status = new.node.operator.status().await?;
    assert!(status["damaged_packs"] == 0 && status["stored_bytes"] == 0, "{status}");
    Ok(())
}

#[tokio::test]
async fn a_restore_takes_chunks_from_a_compacted_pack_if_its_trashed_object_is_damaged()
-> Result<()> {
    for length in [10, MIB, 3 * MIB] {
        let (mut old, pruned) = (Site::start(1).await?, noise(1, 4 * MIB));
        let sha256 = old.push("pruned", &pruned).await?;
        let trashed = old.cells[0].packs().into_keys().next().context("no pack")?;
        let kept = [&noise(2, MIB), &pruned[2 * MIB..]].concat();
        old.push("kept", &kept).await?;
        let backup = old.back_up().await?;
        old.model().purge(&sha256).await?;
        let packs = old.objects()[0];
        // The run is killed before it can empty the trash.
        let mut has_compacted = false;
        old.cells[0].misbehave(move |it| {
            has_compacted |= it.is_for_pack(Verb::Put);
            let is_announcement = it.verb == Verb::Put && it.key.starts_with("deletions/");
            (has_compacted && is_announcement).then_some(Fault::Unavailable)
        });
        let mut collection = old.node.operator.command(COLLECT)?.spawn()?;
        eventually("the pack is compacted", async || Ok(old.cells[0].faults() > 0)).await?;
        old.node.process.kill();
        collection.kill().await?;
        old.cells[0].behave();
        assert_eq!(old.objects(), [packs + 1]);

        old.cells[0].edit(|all| all.get_mut(&trashed).map(|it| it.truncate(length)));
        let new = old.restore(&backup, &old.sections(), &[]).await?;
        new.run(COLLECT).await?;
        ensure_file(&new.model(), "main", "kept", &kept).await?;
    }
    Ok(())
}
