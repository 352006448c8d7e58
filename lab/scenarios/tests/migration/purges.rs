//! A purge waits for the switch, and a tombstone that a store has from before one still holds.

use anyhow::{Result, ensure};
use lab_cluster::Lie;
use lab_driver::{Client, Content, Edit, Protocol};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::fixture::{self, Fixture};
use lab_scenarios::old_purges::{expect_return_as_of_old, purge_as_of_old};
use lab_scenarios::overtake;

use crate::world::{
    ADA, NOTE, Setup, WEIGHTS, World, ensure_file, first_large_file, status, weights,
    write_note_meanwhile,
};

const ID: &str = "ada/model";

fn ensure_put_off<T: std::fmt::Debug>(outcome: lab_driver::Result<T>) -> Result<()> {
    let refusal = outcome.as_ref().err().map(|error| (error.status(), error.code()));
    ensure!(refusal == Some((Some(409), Some("NotYetSwitched"))), "{outcome:?}");
    Ok(())
}

#[tokio::test]
async fn a_purge_takes_nothing_and_switches_nothing_without_an_order_to_switch() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.old_model("ada/other").await?;
    let sha256 = first_large_file(&model).await?;
    for order in [&["status"][..], &["start", "--repository=ada/other"], &["start", "--no-switch"]]
    {
        world.migrate(order).await?;
        ensure_put_off(model.purge(&sha256).await)?;
    }
    world.migrate(&["pause"]).await?;
    world.migrate(&["start"]).await?;
    ensure_put_off(model.purge(&sha256).await)?;
    ensure!(world.stage(ID).await? != "switched");
    ensure!(!world.gateway.operator.json(&["audit"]).await?.to_string().contains(&sha256));
    world.migrate(&["resume"]).await?;
    world.wait().await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_purge_brings_forward_a_switch_that_no_worker_has_come_to() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    let (model, _) = (world.old_model(ID).await?, world.old_model("ada/other").await?);
    let sha256 = first_large_file(&model).await?;
    world.worker.process.kill();
    world.migrate(&["start"]).await?;
    let is_the_estate = |_: &_, path: &str| path == "/api/models";
    let _endless = liar.tell(Lie::refuse(is_the_estate, 400, "Refused"));
    world.worker.process.restart().await?;

    model.purge(&sha256).await?;
    ensure!(world.stage(ID).await? == "switched");
    ensure!(world.migrate(&["status"]).await?["repositories"]["switched"] != 2);
    ensure!(model.resolve("main", WEIGHTS).await.is_err());
    ensure!(world.gateway.operator.json(&["audit"]).await?.to_string().contains(&sha256));
    // The legacy hub would have refused this, since the file is still in its tree.
    model.commit("main", &[Edit::Inline(&format!("{WEIGHTS}/part"), b"part")]).await?;
    ensure_file(&model, "main", NOTE, b"first").await
}

#[tokio::test]
async fn a_purge_whose_switch_does_not_come_is_refused_and_never_takes_effect() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let slow = world.worker.gates.close("worker-before-seal")?;
    world.migrate(&["start"]).await?;
    ensure_put_off(model.purge(&first_large_file(&model).await?).await)?;
    slow.open();
    world.wait().await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_purged_file_that_is_pushed_again_directly_blocks_the_switch() -> Result<()> {
    // At its old path, the commit differs from its parent only by the note.
    for (path, is_wanted) in [("again.bin", true), (WEIGHTS, true), (WEIGHTS, false)] {
        let mut world = World::start().await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        let content = Content::from(weights(0));
        let pointer = content.pointer().await;
        purge_as_of_old(&world.gateway, &model, &pointer.sha256).await?;
        direct.commit("main", &[Edit::Large(path, &pointer), Edit::Inline(NOTE, b"new")]).await?;
        world.migrate(&["start"]).await?;
        world.blocked_by("pushed-after-purge").await?;

        match is_wanted {
            true => drop(model.upload(Protocol::WholeFile, "main", &pointer, &content).await?),
            false => drop(world.migrate(&["waive", ID, "pushed-after-purge"]).await?),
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
    purge_as_of_old(&world.gateway, &model, &sha256).await?;
    world.direct(ID).push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?;
    world.switch_all().await?;
    ensure!(world.turn_off().await?.iter().any(|note| note.contains(&sha256)));
    Ok(())
}

#[tokio::test]
async fn a_commit_whose_gateway_died_is_kept_and_undoes_no_purge() -> Result<()> {
    for is_started in [true, false] {
        let mut world = World::start().await?;
        let model = world.old_model(ID).await?;
        if is_started {
            world.migrate(&["start", "--no-switch"]).await?;
        }
        purge_as_of_old(&world.gateway, &model, &first_large_file(&model).await?).await?;
        let landed = world.gateway.gates.close("write-after-forward")?;
        let commit = write_note_meanwhile(&model, "second");
        landed.reached().await?;
        world.gateway.process.kill();
        landed.open();
        ensure!(commit.await?.is_err());
        world.gateway.process.restart().await?;
        if !is_started {
            // Nothing tells this commit from a direct push.
            world.migrate(&["start"]).await?;
            world.blocked_by("pushed-after-purge").await?;
            world.migrate(&["waive", ID, "pushed-after-purge"]).await?;
        }
        world.switch_all().await?;
        ensure!(model.resolve("main", WEIGHTS).await.is_err());
        ensure_file(&model, "main", NOTE, b"second").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_repository_that_is_made_again_directly_inherits_no_purge() -> Result<()> {
    let world = World::start().await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    purge_as_of_old(&world.gateway, &model, &Content::from(weights(0)).pointer().await.sha256)
        .await?;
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
    purge_as_of_old(&world.gateway, &model, &Content::from(secret.clone()).pointer().await.sha256)
        .await?;
    // The longer commit is more than a gateway holds in memory, so it is stored as it arrives.
    let edits =
        [Edit::Inline("copy", &secret), Edit::Inline("a", &bulk[0]), Edit::Inline("b", &bulk[1])];
    for is_switched in [false, true] {
        if is_switched {
            world.switch_all().await?;
        }
        for edits in [&edits[..1], &edits] {
            let refused = model.commit_after("main", Some(&old), "Stale", edits).await;
            ensure!(refused.is_err_and(|error| error.status() == Some(if is_switched { 412 } else { 409 })));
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
async fn a_commit_brings_a_purged_file_back_only_after_the_switch() -> Result<()> {
    let world = World::start().await?;
    let (model, direct, bytes) = (world.old_model(ID).await?, world.direct(ID), weights(0));
    purge_as_of_old(&world.gateway, &model, &first_large_file(&model).await?).await?;
    let (edits, before) = ([Edit::Inline("copy", &bytes)], direct.refs().await?);
    ensure_put_off(model.commit("main", &edits).await)?;
    ensure!(direct.refs().await? == before, "the legacy hub was sent the commit");
    world.switch_all().await?;
    ensure!(model.resolve("main", WEIGHTS).await.is_err(), "it came back");
    model.commit("main", &edits).await?;
    ensure_file(&model, "main", "copy", &bytes).await
}

#[tokio::test]
async fn a_file_that_an_unanswered_commit_may_have_brought_back_blocks_the_switch() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    purge_as_of_old(&world.gateway, &model, &first_large_file(&model).await?).await?;
    expect_return_as_of_old(&world.gateway, &model, &weights(0)).await?;
    world.migrate(&["start"]).await?;
    world.blocked_by("pushed-after-purge").await?;
    model.push(Protocol::WholeFile, "main", "again", weights(0)).await?;
    world.switch_all().await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_released_stores_purges_follow_another_rename_and_outlast_the_switch() -> Result<()> {
    let fixture = Fixture::unpack(fixture::THIRD, &[]).await?;
    let node = fixture.node().start().await?;
    let ada = Client::new(&node.url).token(ADA);
    for old in ["ada/parked", "ada/waiting", "ada/renamed"] {
        let model = ada.model(&format!("{old}-again"));
        let direct = model.at(&fixture.legacy.url);
        let names = serde_json::json!({ "fromRepo": old, "toRepo": model.id() });
        direct.client().post("/api/repos/move", &names).await?;
        let bytes = direct.pull(Protocol::WholeFile, "main", "purged.bin").await?;
        let is_hidden = async || {
            model
                .resolve("main", "purged.bin")
                .await
                .is_err_and(|it| it.code() == Some("EntryNotFound"))
        };
        ensure_put_off(model.commit("main", &[Edit::Inline("copy", &bytes)]).await)?;
        ensure!(is_hidden().await, "it is back in {old}");

        let new = model.push(Protocol::WholeFile, "main", "new.bin", weights(0)).await?.pointer;
        node.operator.run(&["migrate", "start", "--repository", model.id()]).await?;
        model.purge(&new.sha256).await?;
        ensure!(is_hidden().await, "the switch has brought it back in {old}");
    }
    Ok(())
}

#[tokio::test]
async fn a_purge_that_has_waited_in_vain_is_refused_without_asking_the_hub_again() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model("ada/model").await?;
    let sha256 = crate::world::first_large_file(&model).await?;
    let waiting = world.gateway.gates.close("purge-before-waiting")?;
    let freeze = async { world.legacy.process.pause() };
    let (purged, ()) = lab_scenarios::overtake(waiting, model.purge(&sha256), freeze).await?;
    assert_eq!(purged.unwrap_err().code(), Some("NotYetSwitched"));
    Ok(())
}

#[tokio::test]
async fn a_listing_from_before_the_switch_keeps_a_purge_from_bytes_that_gain_a_use() -> Result<()> {
    let world = World::start().await?;
    let mut listed = Vec::new();
    for (id, path) in [("ada/moved", "best.safetensors"), ("ada/reverted", WEIGHTS)] {
        let model = world.old_model(id).await?;
        let new = model.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?.pointer;
        model.create_branch("earlier-than-main", "main").await?;
        for number in 0..20 {
            model.create_tag(&format!("v{number}"), "main").await?;
        }
        model.large_files().await?;
        listed.push((model, path, new));
    }
    world.switch_all().await?;
    let old = Content::from(weights(0)).pointer().await;
    for (model, path, unchanged) in listed {
        model.purge(&unchanged.sha256).await?;
        model.commit("main", &[Edit::Large(path, &old)]).await?;
        assert_eq!(status(model.purge(&old.sha256).await), 409, "{path}");
        ensure_file(&model, "main", path, &weights(0)).await?;
        model.large_files().await?;
        model.purge(&old.sha256).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_commit_stops_a_purge_although_its_branch_was_deleted_before_the_switch() -> Result<()> {
    let world = World::start().await?;
    let (model, old) = (world.old_model(ID).await?, Content::from(weights(0)).pointer().await);
    model.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?;
    model.create_branch("side", "main").await?;
    model.large_files().await?;
    model.commit("side", &[Edit::Large("best.safetensors", &old)]).await?;
    model.delete_branch("side").await?;
    world.switch_all().await?;
    assert_eq!(status(model.purge(&old.sha256).await), 409);
    model.large_files().await?;
    Ok(model.purge(&old.sha256).await?)
}

#[tokio::test]
async fn a_listing_still_counts_after_a_rename_before_the_switch() -> Result<()> {
    let world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let (model, renamed) = (world.old_model(ID).await?, world.model("ada/renamed"));
    let replaced = model.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?.pointer;
    model.push(Protocol::WholeFile, "main", WEIGHTS, weights(2)).await?;
    model.large_files().await?;
    let names = serde_json::json!({ "fromRepo": ID, "toRepo": "ada/renamed" });
    model.client().post("/api/repos/move", &names).await?;
    let old = Content::from(weights(0)).pointer().await;
    renamed.commit("main", &[Edit::Large("best.safetensors", &old)]).await?;
    world.switch_all().await?;
    renamed.purge(&replaced.sha256).await?;
    assert_eq!(status(renamed.purge(&old.sha256).await), 409);
    renamed.large_files().await?;
    Ok(renamed.purge(&old.sha256).await?)
}

#[tokio::test]
async fn a_purge_outlives_its_copy_if_the_hub_shows_the_repository_under_another_name() -> Result<()>
{
    let world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let rename = |from: &str, to: &str| serde_json::json!({ "fromRepo": from, "toRepo": to });
    for id in ["ada/deleted", "ada/renamed"] {
        let model = world.old_model(id).await?;
        world.migrate(&["start", "--repository", id]).await?;
        model.purge(&first_large_file(&model).await?).await?;
        match id {
            "ada/deleted" => model.delete().await?,
            _ => drop(model.client().post("/api/repos/move", &rename(id, "ada/here")).await?),
        }
        world.gateway.operator.run(&["gc", "run", "--grace", "0s"]).await?;

        let there = format!("{id}-v1");
        world.direct(id).client().post("/api/repos/move", &rename(id, &there)).await?;
        let there = world.model(&there);
        there.info("main").await?;
        assert_eq!(status(there.resolve("main", WEIGHTS).await), 404, "{id}");
    }
    Ok(())
}
