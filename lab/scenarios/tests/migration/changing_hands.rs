//! Waivers, orders and URLs, when a name passes from one repository to another before the switch.

use anyhow::{Result, ensure};
use lab_cluster::Lie;
use lab_driver::{Content, Protocol};
use serde_json::json;

use crate::git::Checkout;
use crate::git::rename;
use crate::grants::id_of;
use crate::trials::copy_all;
use crate::urls::{ensure_status, urls_of};
use crate::world::{ADA, Setup, WEIGHTS, World, ensure_refused, weights, write_note};

/// Only a hub with git can rename.
const RENAMING: Setup<'static> = Setup { legacy: &["--git"], nodes: &[], bug: None };

async fn with_prod_and_staging() -> Result<World> {
    let world = World::with(RENAMING).await?;
    for id in ["ada/prod", "ada/staging"] {
        world.old_model(id).await?;
    }
    Ok(world)
}

async fn promote_staging(world: &World) -> Result<()> {
    for (from, to) in [("ada/prod", "ada/retired"), ("ada/staging", "ada/prod")] {
        ensure!(rename(world.model(from).client(), from, to).await == 200);
    }
    Ok(())
}

#[tokio::test]
async fn a_waiver_follows_its_repository_and_not_its_name() -> Result<()> {
    let world = with_prod_and_staging().await?;
    for id in ["ada/prod", "ada/staging"] {
        Checkout::of(&world, id, ADA).await?.run("git push -q origin HEAD:refs/pr/1").await?;
    }
    copy_all(&world).await?;
    ensure_refused(
        world.migrate(&["waive", "ada/absent", "pull-requests"]).await,
        &["no repository"],
    )?;
    world.migrate(&["waive", "ada/prod", "pull-requests"]).await?;
    promote_staging(&world).await?;

    world.migrate(&["start"]).await?;
    world.migrate(&["wait", "--repository=ada/retired", "--timeout=2m"]).await?;
    world.blocked_by("pull-requests").await?;
    ensure!(world.stage("ada/retired").await? == "switched");
    ensure!(world.stage("ada/prod").await? != "switched");
    Ok(())
}

#[tokio::test]
async fn a_repository_that_is_held_back_by_name_stays_so_after_a_rename() -> Result<()> {
    let mut world = with_prod_and_staging().await?;
    world.migrate(&["pause"]).await?;
    world.worker.process.kill();
    world.migrate(&["start"]).await?;
    world.migrate(&["start", "--no-switch", "--repository=ada/prod"]).await?;
    promote_staging(&world).await?;
    world.migrate(&["resume"]).await?;
    world.worker.process.restart().await?;
    world.wait().await?;
    ensure!(world.stage("ada/retired").await? != "switched");

    world.switch_all().await?;
    world.turn_off().await.map(drop)
}

#[tokio::test]
async fn an_order_to_switch_does_not_pass_to_the_next_holder_of_its_name() -> Result<()> {
    let mut world = with_prod_and_staging().await?;
    copy_all(&world).await?;
    world.worker.process.kill();
    world.migrate(&["start", "--repository=ada/prod"]).await?;
    promote_staging(&world).await?;
    world.worker.process.restart().await?;
    world.wait().await?;
    ensure!(world.stage("ada/prod").await? != "switched");

    world.migrate(&["start", "--repository=ada/prod"]).await?;
    world.wait().await?;
    ensure!(world.stage("ada/prod").await? == "switched");
    Ok(())
}

/// `ada/open` is public and `ada/closed` is private, but each name's record is still the other's.
async fn swap_names_on_the_hub(is_started: bool) -> Result<World> {
    let world = World::with(RENAMING).await?;
    for (id, is_private) in [("ada/open", true), ("ada/closed", false)] {
        world.direct(id).create(is_private).await?;
        write_note(&world.direct(id), id).await?;
        world.model(id).resolve("main", crate::world::NOTE).await?;
    }
    if is_started {
        copy_all(&world).await?;
    }
    for (from, to) in [("open", "spare"), ("closed", "open"), ("spare", "closed")] {
        let names = json!({ "fromRepo": format!("ada/{from}"), "toRepo": format!("ada/{to}") });
        world.direct("ada/open").client().post("/api/repos/move", &names).await?;
    }
    for id in ["ada/open", "ada/closed"] {
        world.direct(id).push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
    }
    Ok(world)
}

async fn ensure_ends_with(token: &str, world: &World, url: &str) -> Result<()> {
    let path = [reqwest::Url::parse(url)?.path().to_owned()];
    ensure_status(&world.gateway.url, &path, 200).await?;
    world.gateway.operator.run(&["token", "revoke", &id_of(token)]).await?;
    ensure_status(&world.gateway.url, &path, 403).await
}

#[tokio::test]
async fn a_private_files_url_ends_with_its_token_after_a_swap_of_names_on_the_hub() -> Result<()> {
    for (is_started, is_by_hash) in [(true, false), (true, true), (false, false), (false, true)] {
        let world = swap_names_on_the_hub(is_started).await?;
        let model = world.model("ada/closed");
        let file = match is_by_hash {
            true => model.batch_download(&Content::from(weights(0)).pointer().await).await?,
            false => model.resolve("main", WEIGHTS).await?,
        };
        ensure_ends_with(ADA, &world, &file.url).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_public_file_needs_no_token_after_a_swap_of_names_on_the_hub() -> Result<()> {
    for is_started in [true, false] {
        let world = swap_names_on_the_hub(is_started).await?;
        let model = world.model("ada/open").client().anonymous().model("ada/open");
        ensure_status(&world.gateway.url, &urls_of(&model).await?, 200).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_read_goes_on_while_the_hub_does_not_say_whose_name_it_is() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model("ada/model").await?;
    copy_all(&world).await?;
    // With a legacy token that is not in memory, a public file is read as a stranger would read it.
    let token = world.gateway.operator.run(&["token", "create", "ada"]).await?;
    let model = lab_driver::Client::new(&world.gateway.url).token(token.trim()).model("ada/model");
    let _outage = liar.tell(Lie::refuse(|_, path| path == "/api/models/ada/model", 503, ""));
    ensure_ends_with(token.trim(), &world, &model.resolve("main", WEIGHTS).await?.url).await
}

#[tokio::test]
async fn a_waiver_of_a_shadowed_repository_does_not_cover_the_next() -> Result<()> {
    let world = World::start().await?;
    world.old_model("ada/other").await?;
    world.switch_all().await?;
    world.model("ada/model").create(false).await?;
    for _ in 0..2 {
        world.old_model("ada/model").await?;
        ensure_refused(world.migrate(&["verify"]).await, &["shadowed: "])?;
        world.migrate(&["waive", "ada/model", "shadowed"]).await?;
        world.migrate(&["verify"]).await?;
        world.direct("ada/model").delete().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_drop_finds_the_new_name_however_long_the_listing_is() -> Result<()> {
    let (world, liar) = World::with_liar(RENAMING).await?;
    let (model, direct) = (world.old_model("ada/model").await?, world.direct("ada/model"));
    let id = crate::salvage::legacy_id(&direct).await?;
    model.create_branch("brief", "main").await?;
    let commit = model.commit("brief", &[lab_driver::Edit::Inline("a", b"acknowledged")]).await?;
    model.delete_branch("brief").await?;
    ensure!(rename(direct.client(), "ada/model", "lab/model").await == 200);
    direct.create(false).await?;

    let padding = liar.tell(Lie::edit(
        |_, path| path == "/api/models",
        |page| {
            let Some(all) = page.as_array_mut().filter(|all| !all.is_empty()) else { return };
            let others = (0..10_001).map(|number| {
                let mut other = all[0].clone();
                other["id"] = json!(format!("cyd/other-{number}"));
                other["_id"] = json!(format!("{number:024}"));
                other
            });
            *all = [Vec::from_iter(others), all.clone()].concat();
        },
    ));
    world.migrate(&["drop", "ada/model", &id]).await?;
    padding.end();
    world.switch_all().await?;
    crate::world::ensure_file(&world.model("lab/model"), &commit, "a", b"acknowledged").await
}
