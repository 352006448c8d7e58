//! A restore believes of the forgotten writes and orders what the cells have logged, and no more.

use anyhow::{Result, ensure};
use lab_cluster::Lie;
use lab_driver::Edit;
use lab_scenarios::eventually;
use reqwest::Method;
use serde_json::json;

use crate::git::{Checkout, ID, rename, switch_with_the_word, world_with_git};
use crate::restores::{back_up, park, restore, start};
use crate::rights::{ensure_closed, ensure_readable, secret, through};
use crate::world::{ADA, NOTE, Setup, World, ensure_file, status, write_note};

#[tokio::test]
async fn a_restore_excuses_no_change_that_no_gateway_has_made() -> Result<()> {
    let mut world = World::start().await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    park(&world).await?;
    for name in ["back", "again", "lost"] {
        model.create_branch(name, "main").await?;
    }
    model.create_tag("v1", "main").await?;
    assert_eq!(status(model.create_tag("v1", "main").await), 409);
    model.delete_tag("v1").await?;
    model.delete_branch("back").await?;
    model.delete_branch("again").await?;
    back_up(&world).await?;
    model.create_branch("again", "main").await?;
    model.delete_branch("again").await?;
    restore(&mut world).await?;

    direct.create_tag("v1", "main").await?;
    direct.create_branch("back", "main").await?;
    direct.create_branch("again", "main").await?;
    direct.delete_branch("lost").await?;
    start(&mut world).await?;
    world.blocked_by("went-backwards").await?;
    let said = world.migrate(&["status", ID]).await?.to_string();
    for words in ["v1 is listed again", "back is listed", "again is listed", "lost no longer has"] {
        ensure!(said.contains(words), "{words} is not in {said}");
    }
    world.migrate(&["waive", ID, "went-backwards"]).await?;
    world.switch_all().await
}

#[tokio::test]
async fn a_forgotten_move_of_a_tag_to_where_it_once_stood_blocks_nothing() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    let (older, newer) = (write_note(&model, "older").await?, write_note(&model, "newer").await?);
    park(&world).await?;
    model.create_tag("v1", &older).await?;
    model.delete_tag("v1").await?;
    model.create_tag("v1", &newer).await?;
    park(&world).await?;
    back_up(&world).await?;
    model.delete_tag("v1").await?;
    model.create_tag("v1", &older).await?;
    restore(&mut world).await?;
    start(&mut world).await?;
    world.wait().await?;
    ensure!(model.commit_of("v1").await? == older);
    Ok(())
}

#[tokio::test]
async fn a_stale_list_loses_no_tag_that_a_restore_has_forgotten() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    park(&world).await?;
    back_up(&world).await?;
    let without_tag = direct.refs().await?;
    model.create_tag("v1", "main").await?;
    let with_tag = direct.refs().await?;
    restore(&mut world).await?;

    let stale = liar.tell(Lie::refs(ID, without_tag));
    start(&mut world).await?;
    eventually("a marker is made", async || {
        ensure!(world.stage(ID).await? != "switched", "the stale list was believed");
        Ok(direct.refs().await? != with_tag)
    })
    .await?;
    stale.end();
    eventually("it has switched", async || Ok(world.stage(ID).await? == "switched")).await?;
    ensure!(model.commit_of("v1").await? == direct.commit_of("v1").await?);
    ensure!(direct.refs().await? == with_tag, "the marker has stayed");
    Ok(())
}

#[tokio::test]
async fn forgotten_pushes_block_nothing() -> Result<()> {
    let (mut world, _liar) = world_with_git(Setup::default()).await?;
    let checkout = Checkout::of(&world, ID, ADA).await?;
    world.migrate(&["waive", ID, "git"]).await?;
    checkout.run("git push -q origin HEAD:back HEAD:gone HEAD:forced HEAD:refs/tags/v1").await?;
    park(&world).await?;
    checkout.run("git push -q origin :back").await?;
    back_up(&world).await?;
    checkout.run("git push -qf origin HEAD:back :gone HEAD~:forced HEAD~:refs/tags/v1").await?;
    let refs = world.model(ID).refs().await?;
    restore(&mut world).await?;
    start(&mut world).await?;
    world.wait().await?;
    ensure!(world.model(ID).refs().await? == refs);
    Ok(())
}

#[tokio::test]
async fn commits_that_forgotten_writes_have_dropped_outlive_the_hub() -> Result<()> {
    for is_started in [false, true] {
        let (mut world, _liar) = world_with_git(Setup::default()).await?;
        let (checkout, model) = (Checkout::of(&world, ID, ADA).await?, world.model(ID));
        if is_started {
            park(&world).await?;
        }
        back_up(&world).await?;
        let forced = checkout.push_note("forced", "").await?;
        checkout.run("git reset -q --hard HEAD~ && git push -qf").await?;
        model.create_branch("side", "main").await?;
        let deleted = model.commit("side", &[Edit::Inline(NOTE, b"deleted")]).await?;
        let other = checkout.push_note("other", "origin HEAD:refs/drafts/one").await?;
        checkout.run("git push -q origin :refs/drafts/one").await?;
        model.delete_branch("side").await?;
        restore(&mut world).await?;
        world.worker.process.restart().await?;
        switch_with_the_word(&world).await?;
        world.turn_off().await?;
        for (commit, note) in [(forced, "forced"), (deleted, "deleted"), (other, "other")] {
            ensure_file(&model, &commit, NOTE, note.as_bytes()).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_restore_lets_no_narrow_token_into_a_repository_that_was_hidden() -> Result<()> {
    let legacy = &[
        "--user=ada:hf_app:lab",
        "--user=ada:hf_model:lab",
        "--narrow-tokens=hf_app:lab/app",
        "--narrow-tokens=hf_model:lab/code",
    ];
    let mut world = World::with(Setup { legacy, ..Setup::default() }).await?;
    let model = world.old_model(ID).await?;
    secret(&world, "lab/app").await?;
    ensure_readable(&through(&world, "hf_app", "lab/app")).await?;
    ensure_closed(&through(&world, "hf_model", "lab/app")).await?;
    park(&world).await?;
    back_up(&world).await?;
    world.migrate(&["waive", "*", "unknown-rights"]).await?;
    world.switch_all().await?;
    let hiding = model.client().request(Method::PUT, &model.api("settings"));
    hiding.json(&json!({ "private": true })).send().await?.error_for_status()?;
    ensure_closed(&through(&world, "hf_app", ID)).await?;
    restore(&mut world).await?;
    ensure_closed(&through(&world, "hf_app", ID)).await?;
    ensure_readable(&through(&world, "hf_model", ID)).await?;
    ensure_readable(&model).await
}

#[tokio::test]
async fn a_write_after_forgotten_renames_is_recorded_for_the_names_new_holder() -> Result<()> {
    for write in ["commit", "branch", "push"] {
        let (mut world, _liar) = world_with_git(Setup::default()).await?;
        let (model, next) = (world.model(ID), world.old_model("ada/next").await?);
        write_note(&model, "old").await?;
        write_note(&next, "next").await?;
        park(&world).await?;
        back_up(&world).await?;
        assert_eq!(rename(model.client(), ID, "ada/old").await, 200);
        assert_eq!(rename(model.client(), "ada/next", ID).await, 200);
        restore(&mut world).await?;
        match write {
            "commit" => drop(write_note(&model, write).await?),
            "branch" => model.create_branch("side", "main").await?,
            _ => drop(Checkout::of(&world, ID, ADA).await?.push_note(write, "").await?),
        }
        world.migrate(&["waive", "*", "git"]).await?;
        start(&mut world).await?;
        world.wait().await?;
        world.turn_off().await?;
        let (branch, note) = if write == "branch" { ("side", "next") } else { ("main", write) };
        ensure_file(&model, branch, NOTE, note.as_bytes()).await?;
        ensure_file(&world.model("ada/old"), "main", NOTE, b"old").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_stale_list_loses_no_commit_that_a_restore_has_forgotten() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    park(&world).await?;
    back_up(&world).await?;
    let before = direct.refs().await?;
    write_note(&model, "forgotten").await?;
    restore(&mut world).await?;

    let stale = liar.tell(Lie::refs(ID, before));
    start(&mut world).await?;
    world.blocked_by("went-backwards").await?;
    stale.end();
    world.switch_all().await?;
    ensure_file(&model, "main", NOTE, b"forgotten").await
}

#[tokio::test]
async fn a_forced_push_is_acknowledged_only_once_a_cell_has_logged_what_it_dropped() -> Result<()> {
    let (mut world, _liar) = world_with_git(Setup::default()).await?;
    let (checkout, model) = (Checkout::of(&world, ID, ADA).await?, world.model(ID));
    back_up(&world).await?;
    let dropped = checkout.push_note("dropped", "").await?;
    let log = world.gateway.data().join("objects/markers/hub-writes");
    std::fs::create_dir_all(world.gateway.data().join("objects/markers"))?;
    std::fs::write(&log, "not a folder")?;
    ensure!(checkout.run("git reset -q --hard HEAD~ && git push -qf").await.is_err());
    std::fs::remove_file(&log)?;
    let has_entry =
        |it: std::fs::DirEntry| it.path().read_dir().is_ok_and(|mut it| it.next().is_some());
    let is_logged = async || Ok(log.read_dir().is_ok_and(|it| it.flatten().any(has_entry)));
    eventually("the push is logged", is_logged).await?;
    restore(&mut world).await?;
    world.worker.process.restart().await?;
    switch_with_the_word(&world).await?;
    world.turn_off().await?;
    ensure_file(&model, &dropped, NOTE, b"dropped").await
}

#[tokio::test]
async fn a_restore_calls_no_file_lost_that_went_after_its_copy_was_dropped() -> Result<()> {
    let (mut world, _liar) = world_with_git(Setup::default()).await?;
    let (model, renamed) = (world.old_model("ada/old").await?, world.model("ada/new"));
    let id = crate::salvage::legacy_id(&world.direct("ada/old")).await?;
    world.migrate(&["waive", "*", "git"]).await?;
    park(&world).await?;
    back_up(&world).await?;
    assert_eq!(rename(model.client(), "ada/old", "ada/new").await, 200);
    world.switch_all().await?;
    world.migrate(&["drop", "ada/old", &id]).await?;
    for model in [&renamed, &world.model(ID)] {
        model.delete().await?;
    }
    world.gateway.operator.run(&["gc", "run", "--grace", "0s"]).await?;
    restore(&mut world).await?;
    assert_eq!(status(renamed.refs().await), 404);
    world.gateway.operator.run(&["check"]).await.map(drop)
}

#[tokio::test]
async fn a_restore_lets_no_switch_go_ahead_until_it_is_ordered_again() -> Result<()> {
    for (before, after, is_paused) in [
        (&["start"][..], &[][..], true),
        (&["start --no-switch"], &[], true),
        (&["start"], &["start --account bob"], true),
        (&["start", "pause"], &["start"], true),
        (&["start"], &["pause", "start"], true),
        (&["start"], &["resume"], false),
        (&["start"], &["start"], false),
        (&["start --no-switch"], &["start --account ada"], false),
    ] {
        let mut world = World::start().await?;
        world.old_model(ID).await?;
        world.worker.process.kill();
        for order in before.iter().chain(&["restore"]).chain(after) {
            if *order == "restore" {
                back_up(&world).await?;
                restore(&mut world).await?;
            } else {
                world.migrate(&Vec::from_iter(order.split(' '))).await?;
            }
        }
        let status = world.migrate(&["status"]).await?;
        ensure!((status["phase"] == "paused") == is_paused, "{before:?}, {after:?}: {status}");
    }
    Ok(())
}

#[tokio::test]
async fn a_restore_repeats_an_order_not_to_switch_unless_its_backup_has_a_later_one() -> Result<()>
{
    let mut world = World::start().await?;
    let (kept, freed) = ("ada/kept", "ada/freed");
    for id in [kept, freed] {
        world.old_model(id).await?;
    }
    world.worker.process.kill();
    world.migrate(&["start"]).await?;
    world.migrate(&["start", "--no-switch", "--repository", freed]).await?;
    world.migrate(&["start"]).await?;
    back_up(&world).await?;
    world.migrate(&["start", "--no-switch", "--repository", kept]).await?;
    restore(&mut world).await?;
    world.worker.process.restart().await?;
    world.migrate(&["resume"]).await?;
    world.wait().await?;
    ensure!(world.stage(kept).await? != "switched" && world.stage(freed).await? == "switched");
    Ok(())
}
