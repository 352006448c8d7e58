//! A restore of the metadata forgets forwarded writes, and the legacy hub keeps them.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use lab_cluster::Lie;
use lab_driver::{Edit, Protocol};
use lab_scenarios::{eventually, overtake};
use tessera_metadata::engine::{Change, Engine};
use tessera_metadata::{Partition, SqliteEngine, Version};

use crate::backwards::freeze_side;
use crate::denials::collect;
use crate::salvage::legacy_id;
use crate::world::{
    NOTE, Setup, WEIGHTS, World, catching, ensure_file, ensure_refused, weights, write_note,
};

const ID: &str = "ada/model";

/// Imports everything, and switches nothing.
pub(crate) async fn park(world: &World) -> Result<()> {
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await
}

/// Runs `tessera backup VERB` for the store in `data`, always with the same file.
pub(crate) async fn backup(world: &World, verb: &str, data: &std::path::Path) -> Result<()> {
    let file = world.gateway.data().join("backup");
    let (file, data) = (file.to_string_lossy(), data.to_string_lossy());
    world.gateway.operator.run(&["backup", verb, &file, "--data", &data]).await.map(drop)
}

pub(crate) async fn back_up(world: &World) -> Result<()> {
    backup(world, "create", &world.gateway.data()).await
}

fn lose_metadata(world: &mut World) -> Result<()> {
    world.gateway.process.kill();
    world.worker.process.kill();
    for entry in fs::read_dir(world.gateway.data())? {
        let path = entry?.path();
        if path.file_stem().is_some_and(|stem| stem == "metadata") {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

/// Leaves the worker stopped.
pub(crate) async fn restore(world: &mut World) -> Result<()> {
    lose_metadata(world)?;
    backup(world, "restore", &world.gateway.data()).await?;
    world.gateway.process.restart().await
}

pub(crate) async fn start(world: &mut World) -> Result<()> {
    world.worker.process.restart().await?;
    world.migrate(&["start"]).await.map(drop)
}

catching!(
    the_writes_that_a_restore_forgets_do_not_block_the_switch,
    catches_ignoring_the_restore: "BUG_RESTORE_IGNORED" => "the truth was refused",
    catches_dropping_a_commit_in_silence: "BUG_EXCUSED_IN_SILENCE" => "verify does not name the commit",
    catches_reviving_a_ref_in_silence: "BUG_REVIVED_IN_SILENCE" => "verify does not say so"
);
async fn the_writes_that_a_restore_forgets_do_not_block_the_switch(setup: Setup<'_>) -> Result<()> {
    let mut world = World::with(setup).await?;
    let model = world.old_model(ID).await?;
    let older = write_note(&model, "older").await?;
    write_note(&model, "newer").await?;
    for name in ["back", "gone", "moved"] {
        model.create_branch(name, "main").await?;
        model.create_tag(&format!("{name}-tag"), "main").await?;
    }
    park(&world).await?;
    let dropped = model.commit("moved", &[Edit::Inline(NOTE, b"on the side")]).await?;
    model.delete_branch("back").await?;
    model.delete_tag("back-tag").await?;
    back_up(&world).await?;

    for name in ["gone", "moved"] {
        model.delete_branch(name).await?;
        model.delete_tag(&format!("{name}-tag")).await?;
    }
    for name in ["back", "moved"] {
        model.create_branch(name, &older).await?;
        model.create_tag(&format!("{name}-tag"), &older).await?;
    }
    let refs = model.refs().await?;
    restore(&mut world).await?;
    start(&mut world).await?;
    eventually("it switches", async || {
        let status = world.migrate(&["status", ID]).await?;
        ensure!(!status.to_string().contains("went-backwards"), "the truth was refused: {status}");
        Ok(status["stage"] == "switched")
    })
    .await?;
    ensure!(model.refs().await? == refs && world.direct(ID).refs().await? == refs);
    world.wait().await?;
    let notes = world.turn_off().await?;
    let names_it = |note: &String| note.contains("moved had") && note.contains(&dropped);
    ensure!(notes.iter().any(names_it), "verify does not name the commit: {notes:?}");
    for name in ["back was deleted", "back-tag was deleted"] {
        ensure!(notes.iter().any(|it| it.contains(name)), "verify does not say so: {notes:?}");
    }
    Ok(())
}

catching!(
    a_new_epoch_does_not_excuse_a_commit_that_the_hub_has_lost,
    catches_excusing_a_lost_commit: "BUG_LOST_COMMIT_EXCUSED" => "nothing was blocked"
);
async fn a_new_epoch_does_not_excuse_a_commit_that_the_hub_has_lost(
    setup: Setup<'_>,
) -> Result<()> {
    for is_restore in [false, true] {
        let mut world = World::with(setup).await?;
        let model = world.old_model(ID).await?;
        model.create_branch("side", "main").await?;
        let (disk, old_disk) =
            (world.legacy.data(), world.legacy.data().with_extension("unmounted"));
        world.legacy.process.kill();
        ensure!(Command::new("cp").arg("-a").args([disk, old_disk]).status()?.success());
        world.legacy.process.restart().await?;
        park(&world).await?;
        model.commit("side", &[Edit::Inline(NOTE, b"on the side")]).await?;
        park(&world).await?;
        back_up(&world).await?;

        world.gateway.process.kill();
        world.worker.process.kill();
        world.restart_hub_whole().await?;
        if is_restore {
            restore(&mut world).await?;
        } else {
            let data = world.gateway.data().to_string_lossy().into_owned();
            world.gateway.operator.run(&["backup", "take-over", "--data", &data]).await?;
            world.gateway.process.restart().await?;
        }
        start(&mut world).await?;
        world.blocked_by("went-backwards").await?;
    }
    Ok(())
}

catching!(
    a_takeover_does_not_excuse_a_deleted_ref_that_is_back_with_its_own_commit,
    catches_letting_it_in: "BUG_WITHDRAWN_REF_LET_IN" => "nothing was blocked"
);
async fn a_takeover_does_not_excuse_a_deleted_ref_that_is_back_with_its_own_commit(
    setup: Setup<'_>,
) -> Result<()> {
    for is_tag in [false, true] {
        let mut world = World::with(setup).await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        model.create_branch("side", "main").await?;
        let draft = model.commit("side", &[Edit::Inline(NOTE, b"withdrawn")]).await?;
        model.create_tag("v1", &draft).await?;
        park(&world).await?;
        model.delete_branch("side").await?;
        model.delete_tag("v1").await?;
        park(&world).await?;

        world.gateway.process.kill();
        world.worker.process.kill();
        let data = world.gateway.data().to_string_lossy().into_owned();
        world.gateway.operator.run(&["backup", "take-over", "--data", &data]).await?;
        match is_tag {
            true => direct.create_tag("v1", &draft).await?,
            false => direct.create_branch("side", &draft).await?,
        }
        world.gateway.process.restart().await?;
        start(&mut world).await?;
        world.blocked_by("went-backwards").await?;
    }
    Ok(())
}

catching!(
    a_restore_does_not_excuse_a_hub_that_is_stale_on_every_route,
    catches_excusing_it: "BUG_RESTORE_EXCUSES_ALL" => "nothing was blocked"
);
async fn a_restore_does_not_excuse_a_hub_that_is_stale_on_every_route(
    setup: Setup<'_>,
) -> Result<()> {
    for write in ["commit", "deletion", "new tag", "moved tag"] {
        let (mut world, liar) = World::with_liar(setup).await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        match write {
            "new tag" => {}
            "moved tag" => direct.create_tag("side", "main").await?,
            _ => direct.create_branch("side", "main").await?,
        }
        write_note(&direct, "newer").await?;
        park(&world).await?;
        let go_stale = freeze_side(&world, &liar).await?;
        match write {
            "commit" => drop(model.commit("side", &[Edit::Inline(NOTE, b"second")]).await?),
            "deletion" => model.delete_branch("side").await?,
            "moved tag" => model.delete_tag("side").await?,
            _ => {}
        }
        if write.ends_with("tag") {
            model.create_tag("side", "main").await?;
        }
        back_up(&world).await?;
        restore(&mut world).await?;
        let (refs, lying) = (direct.refs().await?, go_stale());
        start(&mut world).await?;
        world.blocked_by("went-backwards").await?;
        drop(lying);
        world.wait().await?;
        ensure!(model.refs().await? == refs, "after a {write}");
    }
    Ok(())
}

#[tokio::test]
async fn a_restore_does_not_excuse_the_loss_of_a_later_write() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    park(&world).await?;
    back_up(&world).await?;
    restore(&mut world).await?;
    model.create_branch("side", "main").await?;
    world.direct(ID).delete_branch("side").await?;
    start(&mut world).await?;
    world.blocked_by("went-backwards").await
}

#[tokio::test]
async fn a_gateway_that_is_held_through_a_restore_makes_no_branch() -> Result<()> {
    let world = World::start().await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let (refs, restored) = (model.refs().await?, tempfile::tempdir()?);
    std::os::unix::fs::symlink(
        world.gateway.data().join("objects"),
        restored.path().join("objects"),
    )?;
    back_up(&world).await?;
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let restore = backup(&world, "restore", restored.path());
    let (made, ()) = overtake(on_its_way, model.create_branch("side", "main"), restore).await?;
    ensure!(made.is_err() && direct.refs().await? == refs, "the hub was sent it");
    Ok(())
}

/// Gives the file up, once a first attempt has listed it as lost.
async fn restore_without_the_weights(world: &World) -> Result<()> {
    let data = world.gateway.data();
    let refusal = backup(world, "restore", &data).await.err().context("the file was purged")?;
    let refusal = format!("{refusal:#}");
    ensure!(refusal.contains(WEIGHTS), "{refusal}");
    let code = refusal.split_whitespace().last().context("no code")?;
    let (file, data) = (data.join("backup").display().to_string(), data.display().to_string());
    let giving_up = ["backup", "restore", &file, "--data", &data, "--give-up", code];
    world.gateway.operator.run(&giving_up).await.map(drop)
}

#[tokio::test]
async fn a_restore_does_not_purge_the_files_of_a_copy_that_was_dropped() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let id = legacy_id(&model).await?;
    park(&world).await?;
    back_up(&world).await?;
    let lying = liar.tell(Lie::no_repository(ID));
    world.migrate(&["drop", ID, &id]).await?;
    eventually("it is collected", async || Ok(collect(&world).await? < 1 << 20)).await?;

    lose_metadata(&mut world)?;
    lying.end();
    restore_without_the_weights(&world).await?;
    world.gateway.process.restart().await?;
    start(&mut world).await?;
    world.wait().await?;
    ensure_refused(world.migrate(&["verify"]).await, &["upload the file again"])?;
    model.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
    world.turn_off().await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn the_legacy_hub_is_needed_again_once_a_restore_has_given_up_its_files() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.switch_all().await?;
    world.migrate(&["verify"]).await?;
    assert_eq!(world.migrate(&["status"]).await?["phase"], "verified");
    back_up(&world).await?;
    lose_metadata(&mut world)?;
    world.gateway.objects()?.into_iter().try_for_each(|(path, _)| std::fs::remove_file(path))?;
    restore_without_the_weights(&world).await?;
    world.gateway.process.restart().await?;
    world.worker.process.restart().await?;
    assert_eq!(world.migrate(&["status"]).await?["phase"], "switched");

    ensure_refused(world.migrate(&["verify"]).await, &["has now been copied again"])?;
    world.turn_off().await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn giving_files_up_withdraws_the_release_of_a_hub_that_was_once_detached() -> Result<()> {
    let mut world = World::start().await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    world.migrate(&["verify"]).await?;
    world.migrate(&["detach"]).await?;
    back_up(&world).await?;
    lose_metadata(&mut world)?;
    world.gateway.objects()?.into_iter().try_for_each(|(path, _)| std::fs::remove_file(path))?;
    restore_without_the_weights(&world).await?;
    world.gateway.process.restart().await?;
    assert_eq!(world.migrate(&["status"]).await?["phase"], "switched");
    Ok(())
}

/// A backup copies the first partition before the others, and rounds of `verify` may begin in between.
#[tokio::test]
async fn the_verdicts_of_rounds_that_a_restore_forgets_hide_no_repository() -> Result<()> {
    let mut world = World::start().await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    let engine = SqliteEngine::open(world.gateway.data().join("metadata.sqlite"))?;
    let orders = engine.scan(Partition(0), "migration/".into().."migration0".into(), 1).await?;
    for _ in 0..2 {
        world.migrate(&["verify"]).await?;
    }
    world.gateway.process.kill();
    world.worker.process.kill();
    let writes = orders.into_iter().map(|(key, entry)| (key, Some(entry.value))).collect();
    let change = Change { version: Version::random(), conditions: Vec::new(), writes };
    engine.commit(Partition(0), change).await?;
    world.gateway.process.restart().await?;
    world.worker.process.restart().await?;
    assert_eq!(world.migrate(&["verify"]).await?["repositories"], 1);
    Ok(())
}

#[tokio::test]
async fn a_restore_offers_no_undelete_for_a_repository_that_had_not_switched() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    park(&world).await?;
    back_up(&world).await?;
    world.migrate(&["start"]).await?;
    world.wait().await?;
    model.delete().await?;
    lose_metadata(&mut world)?;
    let (file, data) = (world.gateway.data().join("backup"), world.gateway.data());
    let (file, data) = (file.to_string_lossy(), data.to_string_lossy());
    let mut restore =
        world.gateway.operator.command(&["backup", "restore", &file, "--data", &data])?;
    let said = String::from_utf8(restore.output().await?.stderr)?;
    ensure!(said.contains("cannot be undeleted") && !said.contains("can bring back"), "{said}");
    Ok(())
}
