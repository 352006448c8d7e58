//! Things that are deleted, and perhaps made again, while they are being migrated.

use anyhow::{Result, ensure};
use lab_driver::{Client, Content, Edit, Protocol, XetSession};
use lab_scenarios::files::ensure_same;
use lab_scenarios::old_purges::purge_as_of_old;

use crate::world::{
    BOB, NOTE, WEIGHTS, World, counted, ensure_file, ensure_head, texts, weights, write_note,
    write_note_meanwhile,
};

const ID: &str = "ada/model";

#[tokio::test]
async fn a_repository_deleted_and_made_again_mid_conversion_inherits_nothing() -> Result<()> {
    for gate in ["worker-mid-copy", "worker-before-refs", "worker-before-switch"] {
        let mut world = World::start().await?;
        let model = world.old_model(ID).await?;
        let held = world.worker.gates.close(gate)?;
        world.migrate(&["start"]).await?;
        held.reached().await?;
        model.delete().await?;
        model.create(true).await?;
        let commit = write_note(&model, "reborn").await?;
        held.open();
        world.wait().await?;

        ensure!(world.turn_off().await?.is_empty());
        ensure_head(&model, &commit, "reborn").await?;
        ensure!(
            model.commits("main").await?.len() == 2 && model.large_files().await?.is_empty(),
            "at {gate}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn a_repository_made_again_on_the_legacy_hub_mid_conversion_is_migrated_afresh() -> Result<()>
{
    for gate in ["worker-mid-copy", "worker-before-listing", "worker-after-seal"] {
        let mut world = World::start().await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        let held = world.worker.gates.close(gate)?;
        world.migrate(&["start"]).await?;
        held.reached().await?;
        direct.delete().await?;
        direct.create(true).await?;
        let commit = write_note(&direct, "reborn").await?;
        held.open();
        // No gateway deleted the first, so the hub may be wrong, and only the operator can say.
        world.blocked_by("denied").await?;
        let first = texts(&world.migrate(&["set-aside"]).await?, "legacy_id").remove(0);
        world.migrate(&["drop", ID, &first]).await?;
        world.wait().await?;

        world.turn_off().await?;
        ensure_head(&model, &commit, "reborn").await?;
        ensure!(
            model.info("main").await?["private"] == true && model.large_files().await?.is_empty(),
            "at {gate}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn a_commit_that_the_switch_saw_is_not_applied_anew_to_a_later_incarnation() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let landed = world.gateway.gates.close("write-after-forward")?;
    let write = write_note_meanwhile(&model, "buried");
    landed.reached().await?;
    world.switch_all().await?;
    let seen = model.resolve("main", NOTE).await?.commit;
    ensure_head(&model, &seen, "buried").await?;
    model.delete().await?;
    model.create(false).await?;
    landed.open();

    let answer = write.await?;
    ensure!(model.tree("main").await?.iter().all(|entry| entry["path"] != NOTE), "it came back");
    ensure!(answer.as_ref().is_ok_and(|commit| *commit == seen), "{answer:?}");
    Ok(())
}

#[tokio::test]
async fn a_commit_that_went_with_its_branch_is_neither_refused_nor_made_again() -> Result<()> {
    for is_made_again in [false, true] {
        let world = World::start().await?;
        let model = world.old_model(ID).await?;
        let others = world.direct(ID);
        model.create_branch("side", "main").await?;
        let landed = world.gateway.gates.close("write-after-forward")?;
        let edits = [Edit::Inline(NOTE, b"buried")];
        let (answer, seen) = tokio::join!(model.commit("side", &edits), async {
            landed.reached().await?;
            let seen = model.resolve("side", NOTE).await?.commit;
            others.delete_branch("side").await?;
            if is_made_again {
                others.create_branch("side", "main").await?;
            }
            world.switch_all().await?;
            let refs = model.refs().await?;
            landed.open();
            anyhow::Ok((seen, refs))
        });
        let (seen, refs) = seen?;
        ensure!(answer.as_ref().is_ok_and(|commit| *commit == seen), "{answer:?}");
        ensure!(model.refs().await? == refs, "it came back");
        ensure_file(&model, &seen, NOTE, b"buried").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_branch_deleted_and_made_again_mid_conversion_is_the_new_one() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    for branch in ["runs/a", "gone"] {
        model.create_branch(branch, "main").await?;
        model.commit(branch, &[Edit::Inline(NOTE, b"old")]).await?;
    }
    let imported = world.worker.gates.close("worker-before-seal")?;
    world.migrate(&["start"]).await?;
    imported.reached().await?;
    model.delete_branch("gone").await?;
    model.delete_branch("runs/a").await?;
    model.create_branch("runs/a", "main").await?;
    model.commit("runs/a", &[Edit::Inline("other.txt", b"new")]).await?;
    let refs = model.refs().await?;
    imported.open();
    world.wait().await?;

    world.turn_off().await?;
    ensure!(model.refs().await? == refs);
    ensure_file(&model, "runs/a", NOTE, b"first").await?;
    ensure_file(&model, "runs/a", "other.txt", b"new").await
}

#[tokio::test]
async fn a_repository_made_private_behind_our_back_stays_hidden() -> Result<()> {
    let world = World::start().await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let anonymous = Client::new(&world.gateway.url);
    let strangers = [anonymous.model(ID), anonymous.token(BOB).model(ID)];
    let (_, token_url) =
        strangers[0].resolve("main", WEIGHTS).await?.xet.expect("chunks are on offer");
    let session = XetSession::open(&anonymous, &token_url).await?;

    direct.delete().await?;
    direct.create(true).await?;
    let secret = direct.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?.pointer;
    ensure_same(&model.pull(Protocol::WholeFile, "main", WEIGHTS).await?, &weights(1))?;
    for stranger in &strangers {
        ensure!(
            stranger
                .resolve("main", WEIGHTS)
                .await
                .is_err_and(|error| error.code() == Some("RepoNotFound"))
        );
        ensure!(stranger.tree("main").await.is_err() && stranger.commits("main").await.is_err());
    }
    ensure!(session.download(&secret.sha256, 0..secret.size, &|_, _| {}).await.is_err());
    for stranger in &strangers {
        ensure!(
            stranger.batch_download(&secret).await.is_err()
                && stranger.large_files().await.is_err()
        );
    }
    ensure!(anonymous.list("/api/models").await?.is_empty());
    ensure_file(&model, "main", WEIGHTS, &weights(1)).await
}

#[tokio::test]
async fn a_file_purged_before_the_move_is_neither_served_nor_imported() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    let (purged, url) =
        (Content::from(weights(0)).pointer().await, model.resolve("main", WEIGHTS).await?);
    purge_as_of_old(&world.gateway, &model, &purged.sha256).await?;
    let is_gone = async || {
        ensure!(
            model
                .resolve("main", WEIGHTS)
                .await
                .is_err_and(|error| error.code() == Some("EntryNotFound"))
        );
        ensure!(model.batch_download(&purged).await.is_err());
        ensure!(model.commit("main", &[Edit::Large("copy.bin", &purged)]).await.is_err());
        for protocol in Protocol::BOTH {
            ensure!(model.read(protocol, &url, 0..url.size).await.is_err());
        }
        ensure!(
            model.large_files().await?.is_empty()
                && model.tree("main").await?.iter().all(|it| it["path"] != WEIGHTS)
        );
        Ok(())
    };
    is_gone().await?;
    world.switch_all().await?;
    ensure!(counted(&world.worker, "copied_bytes").await? < purged.size);
    world.turn_off().await?;
    is_gone().await?;

    model.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_repository_deleted_after_its_switch_does_not_come_back() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.switch_all().await?;
    model.delete().await?;
    world.switch_all().await?;
    ensure!(Client::new(&world.gateway.url).list("/api/models").await?.is_empty());
    ensure_file(&world.direct(ID), "main", NOTE, b"first").await?;
    world.turn_off().await?;
    ensure!(model.info("main").await.is_err_and(|error| error.code() == Some("RepoNotFound")));
    Ok(())
}
