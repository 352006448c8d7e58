//! `lfs-files` names files that lie far back in an imported history.

use anyhow::Result;
use lab_driver::Protocol;

use crate::world::{WEIGHTS, World, texts, weights, write_note};

#[tokio::test]
async fn a_file_that_was_replaced_long_ago_keeps_its_path_and_branch() -> Result<()> {
    let world = World::start().await?;
    let (model, direct) = (world.old_model("ada/model").await?, world.direct("ada/model"));
    direct.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?;
    // The short search reads 128 commits and nodes, and each of these makes one of each.
    for number in 0..70 {
        write_note(&direct, &number.to_string()).await?;
    }
    world.switch_all().await?;

    let files = model.large_files().await?.into();
    assert_eq!(texts(&files, "filename"), [WEIGHTS, WEIGHTS]);
    assert_eq!(texts(&files, "ref"), ["main", "main"]);
    Ok(())
}
