//! A store has room for as long as one of its cells has.

use anyhow::Result;
use lab_s3::{Fault, Verb};
use lab_scenarios::files::{MIB, noise};

use crate::{COLLECT, Site};

#[tokio::test]
async fn an_upload_finds_the_one_cell_that_is_not_full() -> Result<()> {
    let mut site = Site::start(6).await?;
    for cell in &site.cells[..5] {
        cell.misbehave(|it| (it.verb == Verb::Put).then_some(Fault::Full));
    }
    for seed in 0..6 {
        // A node that has just started does not know which cells are full.
        site.node.process.restart().await?;
        site.push_files(seed..seed + 1).await?;
    }
    site.ensure_files(0..6).await
}

#[tokio::test]
async fn a_purge_that_made_room_in_a_full_cell_is_known_to_a_restore() -> Result<()> {
    let mut old = Site::start(1).await?;
    let sha256 = old.push("old.bin", &noise(1, MIB)).await?;
    let (backup, mut has_room) = (old.back_up().await?, false);
    old.cells[0].misbehave(move |it| {
        has_room |= it.is_for_pack(Verb::Delete);
        (it.verb == Verb::Put && !has_room).then_some(Fault::Full)
    });
    // Not even the spare room helps here, so the purge stands and is not acknowledged.
    assert!(old.model().purge(&sha256).await.is_err_and(|error| error.status() == Some(503)));
    old.run(COLLECT).await?;
    assert_eq!(old.objects(), [0]);
    old.node.process.kill();
    let new = old.restore(&backup, &old.sections(), &[]).await?;
    assert_eq!(new.node.operator.json(&["check"]).await?["files"], 0);
    Ok(())
}
