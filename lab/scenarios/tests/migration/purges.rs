//! Files that are purged while the legacy hub, which knows nothing of purges, still holds them.

use anyhow::{Result, ensure};
use lab_driver::{Content, Edit, Protocol};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::overtake;

use crate::world::{NOTE, WEIGHTS, World, ensure_file, weights, write_note_meanwhile};

const ID: &str = "ada/model";

#[tokio::test]
async fn a_purged_file_that_is_pushed_again_directly_blocks_the_switch() -> Result<()> {
    // At its old path, the commit differs from its parent only by the note.
    for (path, is_wanted) in [("again.bin", true), (WEIGHTS, true), (WEIGHTS, false)] {
        let mut world = World::start().await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        let content = Content::from(weights(0));
        let pointer = content.pointer().await;
        model.purge(&pointer.sha256).await?;
        direct.commit("main", &[Edit::Large(path, &pointer), Edit::Inline(NOTE, b"new")]).await?;
        world.migrate(&["start"]).await?;
        world.blocked_by("pushed-after-purge").await?;

        match is_wanted {
            true => drop(model.upload(Protocol::WholeFile, "main", &pointer, &content).await?),
            false => model.purge(&pointer.sha256).await?,
        }
        world.wait().await?;
        world.turn_off().await?;
        ensure!(model.resolve("main", path).await.is_ok() == is_wanted);
    }
    Ok(())
}

#[tokio::test]
async fn direct_commits_without_the_purged_file_block_nothing_and_verify_names_it() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    let sha256 = Content::from(weights(0)).pointer().await.sha256;
    model.purge(&sha256).await?;
    world.direct(ID).push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?;
    world.switch_all().await?;
    ensure!(world.turn_off().await?.iter().any(|note| note.contains(&sha256)));
    Ok(())
}

#[tokio::test]
async fn a_commit_whose_gateway_died_is_not_taken_for_a_direct_push() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    model.purge(&Content::from(weights(0)).pointer().await.sha256).await?;
    let landed = world.gateway.gates.close("write-after-forward")?;
    let commit = write_note_meanwhile(&model, "second");
    landed.reached().await?;
    world.gateway.process.kill();
    landed.open();
    ensure!(commit.await?.is_err());
    world.gateway.process.restart().await?;
    world.switch_all().await?;
    ensure!(model.resolve("main", WEIGHTS).await.is_err());
    ensure_file(&model, "main", NOTE, b"second").await
}

#[tokio::test]
async fn a_repository_that_is_made_again_directly_inherits_no_purge() -> Result<()> {
    let world = World::start().await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    model.purge(&Content::from(weights(0)).pointer().await.sha256).await?;
    let born = direct.info("main").await?["createdAt"].clone();
    // The hub's dates are whole seconds.
    while direct.info("main").await?["createdAt"] == born {
        direct.delete().await?;
        world.old_model(ID).await?;
    }
    world.switch_all().await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_commit_that_is_refused_brings_no_purged_file_back() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let (secret, bulk) = (weights(0), [noise(1, 9 * MIB), noise(2, 9 * MIB)]);
    let old = model.commits("main").await?[1]["id"].as_str().unwrap_or_default().to_owned();
    model.purge(&Content::from(secret.clone()).pointer().await.sha256).await?;
    // The longer commit is more than a gateway holds in memory, so it is stored as it arrives.
    let edits =
        [Edit::Inline("copy", &secret), Edit::Inline("a", &bulk[0]), Edit::Inline("b", &bulk[1])];
    for is_switched in [false, true] {
        if is_switched {
            world.switch_all().await?;
        }
        for edits in [&edits[..1], &edits] {
            let refused = model.commit_after("main", Some(&old), "Stale", edits).await;
            ensure!(refused.is_err_and(|error| error.status() == Some(412)));
            ensure!(model.resolve("main", WEIGHTS).await.is_err(), "it came back");
        }
    }

    // This one is refused only at the last moment, because its branch is deleted.
    model.create_branch("side", "main").await?;
    let last_step = world.gateway.gates.close("commit-before-ref")?;
    let delete = async { Ok(model.delete_branch("side").await?) };
    ensure!(overtake(last_step, model.commit("side", &edits[..1]), delete).await?.0.is_err());
    ensure!(model.resolve("main", WEIGHTS).await.is_err(), "it came back");
    ensure_file(&model, "main", NOTE, b"first").await
}

#[tokio::test]
async fn a_forwarded_commit_that_carries_a_purged_file_brings_it_back() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    model.purge(&Content::from(weights(0)).pointer().await.sha256).await?;
    model.commit("main", &[Edit::Inline("copy", &weights(0))]).await?;
    world.switch_all().await?;
    ensure_file(&model, "main", "copy", &weights(0)).await
}
