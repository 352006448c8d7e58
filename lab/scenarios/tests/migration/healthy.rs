//! Ordinary histories of a healthy hub. Each must end with the hub turned off, with no waiver and
//! no inventory.

use anyhow::{Result, ensure};
use lab_cluster::{LEGACY_TOKEN, Lie};
use lab_driver::{Client, Content, Edit, Protocol};
use lab_scenarios::old_purges::purge_as_of_old;
use lab_scenarios::overtake;
use serde_json::json;

use crate::world::{
    BOB, Setup, WEIGHTS, World, ensure_file, ensure_refused, weights, write_note,
    write_note_meanwhile,
};

const ID: &str = "ada/model";
const OTHER: &str = "ada/other";

async fn migrate_to_the_end(world: &World) -> Result<()> {
    world.switch_all().await?;
    let text = world.gateway.operator.run(&["migrate", "verify"]).await?;
    ensure!(text.contains("The legacy hub can be turned off"), "{text}");
    Ok(())
}

async fn sha256_of(bytes: Vec<u8>) -> String {
    Content::from(bytes).pointer().await.sha256
}

#[tokio::test]
async fn a_hub_that_says_little_of_the_operators_token() -> Result<()> {
    const WHOAMI: &str = "/api/whoami-v2";
    for lie in [
        Lie::answer(WHOAMI, json!({ "type": "service" })),
        Lie::answer(WHOAMI, json!({ "name": "service", "orgs": null })),
        Lie::refuse(|_, path| path == WHOAMI, 404, ""),
    ] {
        let (world, liar) = World::with_liar(Setup::default()).await?;
        world.old_model(ID).await?;
        let _terse = liar.tell(lie);
        migrate_to_the_end(&world).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_repository_that_was_seen_and_then_deleted_directly() -> Result<()> {
    for (is_private, is_the_first) in [(false, false), (true, false), (false, true)] {
        let world = World::start().await?;
        for id in if is_the_first { [ID, OTHER] } else { [OTHER, ID] } {
            world.model(id).create(is_private).await?;
            world.model(id).push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
        }
        world.direct(ID).delete().await?;
        migrate_to_the_end(&world).await?;
        ensure!(world.migrate(&["set-aside"]).await?[0]["cause"] == "before_the_start");
    }
    Ok(())
}

#[tokio::test]
async fn a_repository_that_was_seen_and_then_deleted_and_made_again_directly() -> Result<()> {
    let world = World::start().await?;
    world.old_model(ID).await?.refs().await?;
    world.direct(ID).delete().await?;
    world.old_model(ID).await?;
    migrate_to_the_end(&world).await
}

/// This is not healthy, although its one name looks like that of the last scenario.
#[tokio::test]
async fn but_not_a_repository_that_a_script_made_again_on_an_empty_hub() -> Result<()> {
    let mut world = World::start().await?;
    world.old_model(OTHER).await?;
    let model = world.old_model(ID).await?;
    model.refs().await?;
    world.restart_hub_empty().await?;
    model.create(false).await?;
    world.switch_all().await?;
    ensure_refused(world.migrate(&["verify"]).await, &[ID, "set aside"])
}

/// Nor is this, although the token sees the other repository as before.
#[tokio::test]
async fn nor_a_private_repository_that_vanished_with_the_tokens_role() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    Client::new(&world.legacy.url).token(BOB).model("bob/own").create(false).await?;
    world.model(ID).create(true).await?;
    let _demoted = liar.tell(Lie::demoted(LEGACY_TOKEN, BOB));
    world.switch_all().await?;
    ensure_refused(world.migrate(&["verify"]).await, &[ID])
}

#[tokio::test]
async fn a_purge_that_is_followed_by_commits_through_a_gateway() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    purge_as_of_old(&world.gateway, &model, &sha256_of(weights(0)).await).await?;
    // A script that pushes every hour often has nothing new, and then makes an empty commit.
    write_note(&model, "first").await?;
    world.migrate(&["start", "--no-switch"]).await?;
    write_note(&model, "first").await?;
    model.push(Protocol::Xet, "main", "new.bin", weights(1)).await?;
    migrate_to_the_end(&world).await?;
    ensure!(model.resolve("main", WEIGHTS).await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_purge_that_overtakes_a_commit_of_its_file() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let pointer = Content::from(weights(0)).pointer().await;
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let purge = async {
        world.migrate(&["start"]).await?;
        Ok(model.purge(&pointer.sha256).await?)
    };
    let edits = [Edit::Large("copy.bin", &pointer)];
    let (commit, ()) = overtake(on_its_way, model.commit("main", &edits), purge).await?;
    // It lacks its file here, but the legacy hub has made it.
    ensure!(commit.is_err_and(|error| error.status() == Some(503)));
    world.wait().await?;
    crate::world::ensure_refused(world.migrate(&["verify"]).await, &["pushed-after-purge"])?;
    world.migrate(&["waive", ID, "pushed-after-purge"]).await?;
    migrate_to_the_end(&world).await
}

#[tokio::test]
async fn a_purge_of_a_file_whose_branch_was_deleted_and_is_made_again() -> Result<()> {
    for is_deleted_directly in [false, true] {
        let world = World::start().await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        direct.create_branch("side", "main").await?;
        direct.push(Protocol::WholeFile, "side", "side.bin", weights(1)).await?;
        let head = direct.resolve("side", "side.bin").await?.commit;
        if is_deleted_directly { &direct } else { &model }.delete_branch("side").await?;
        world.migrate(&["start", "--no-switch"]).await?;
        purge_as_of_old(&world.gateway, &model, &sha256_of(weights(1)).await).await?;
        model.create_branch("side", &head).await?;
        model.push(Protocol::WholeFile, "side", WEIGHTS, weights(2)).await?;
        migrate_to_the_end(&world).await?;
    }
    Ok(())
}

#[tokio::test]
async fn branches_that_are_deleted_and_made_again_while_a_script_pushes() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    for round in 0..4 {
        let pushing = write_note_meanwhile(&model, "again");
        model.create_branch("nightly", "main").await?;
        model.push(Protocol::Xet, "nightly", WEIGHTS, weights(round)).await?;
        if round > 0 {
            world.migrate(&["start", "--no-switch"]).await?;
            world.wait().await?;
        }
        if round < 3 {
            model.delete_branch("nightly").await?;
        }
        pushing.await??;
    }
    migrate_to_the_end(&world).await?;
    ensure_file(&model, "nightly", WEIGHTS, &weights(3)).await
}
