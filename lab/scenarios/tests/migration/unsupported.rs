//! What a legacy hub may hold that Tessera cannot represent.

use anyhow::{Result, ensure};
use lab_cluster::{Liar, Lie};
use lab_driver::Client;
use lab_scenarios::eventually;
use reqwest::Method;
use serde_json::{Value, json};

use crate::world::{BOB, Setup, WEIGHTS, World, ensure_file, ensure_refused, weights};

const ID: &str = "ada/model";

async fn world_with_a_model() -> Result<(World, Liar)> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    Ok((world, liar))
}

fn gate() -> Lie {
    Lie::edit(|_, path| path.ends_with(ID), |model| model["gated"] = json!("manual"))
}

/// Adds a ref at the tip of `main` to one of the lists of the `refs` route.
fn extra_ref(list: &'static str, folder: &'static str, name: String) -> Lie {
    let add = move |refs: &mut Value| {
        let tip = refs["branches"][0]["targetCommit"].clone();
        let extra =
            json!({ "name": name, "ref": format!("refs/{folder}/{name}"), "targetCommit": tip });
        refs[list].as_array_mut().into_iter().for_each(|all| all.push(extra.clone()));
    };
    Lie::edit(|_, path| path.ends_with("/refs"), add)
}

async fn until_blocked(world: &World, reason: &str) -> Result<()> {
    eventually("it is blocked", async || {
        let status = world.migrate(&["status"]).await?;
        ensure!(status["repositories"]["switched"] == 0, "it switched in spite of {reason}");
        Ok(status["blocked"].to_string().contains(&format!("{reason}: ")))
    })
    .await
}

#[tokio::test]
async fn a_gated_repository_switches_only_on_the_operators_word_and_as_private() -> Result<()> {
    let (mut world, liar) = world_with_a_model().await?;
    let _gated = liar.tell(gate());
    world.migrate(&["start"]).await?;
    until_blocked(&world, "gated").await?;
    ensure_refused(world.migrate(&["verify"]).await, &[ID])?;

    world.migrate(&["waive", ID, "gated"]).await?;
    world.wait().await?;
    world.turn_off().await?;
    let outsider = Client::new(&world.gateway.url).token(BOB).model(ID);
    ensure!(outsider.resolve("main", WEIGHTS).await.is_err());
    ensure_file(&world.model(ID), "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn an_owner_may_publish_a_repository_that_was_gated() -> Result<()> {
    let (mut world, liar) = world_with_a_model().await?;
    let (_gated, model) = (liar.tell(gate()), world.model(ID));
    world.migrate(&["waive", "*", "gated"]).await?;
    world.switch_all().await?;
    let publish = model.client().request(Method::PUT, &model.api("settings"));
    publish.json(&json!({ "private": false })).send().await?.error_for_status()?;

    world.migrate(&["verify"]).await?;
    world.migrate(&["waive", ID, "gated"]).await?;
    world.turn_off().await?;
    ensure_file(&Client::new(&world.gateway.url).model(ID), "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_gated_repository_that_has_switched_as_public_fails_verify_until_hidden() -> Result<()> {
    let (mut world, liar) = world_with_a_model().await?;
    world.switch_all().await?;
    let _gated = liar.tell(gate());
    world.migrate(&["waive", "*", "gated"]).await?;
    ensure_refused(world.migrate(&["verify"]).await, &["models/ada/model", "gated: "])?;
    world.migrate(&["waive", ID, "gated"]).await?;
    world.turn_off().await?;
    ensure!(Client::new(&world.gateway.url).model(ID).resolve("main", WEIGHTS).await.is_err());
    Ok(())
}

#[tokio::test]
async fn refs_that_cannot_be_kept_block_the_switch_and_fail_verify_unless_waived() -> Result<()> {
    for (reason, list, folder, name) in [
        ("pull-requests", "pullRequests", "pr", "1".to_owned()),
        ("convert-refs", "converts", "convert", "parquet".to_owned()),
        ("ref-name", "branches", "heads", "a".repeat(40)),
        ("ref-name", "branches", "heads", "long".repeat(500)),
    ] {
        let (mut world, liar) = world_with_a_model().await?;
        let _extra = liar.tell(extra_ref(list, folder, name));
        world.migrate(&["start", "--no-switch"]).await?;
        world.wait().await?;
        let named = format!("{reason}: ");
        ensure_refused(world.migrate(&["verify"]).await, &[&named, &format!("refs/{folder}/")])?;

        world.migrate(&["start"]).await?;
        until_blocked(&world, reason).await?;
        world.migrate(&["waive", ID, reason]).await?;
        world.wait().await?;
        world.migrate(&["waive", ID, reason, "--withdraw"]).await?;
        ensure_refused(world.migrate(&["verify"]).await, &[&named])?;
        world.migrate(&["waive", ID, reason]).await?;
        world.turn_off().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_block_clears_by_itself_when_its_cause_goes() -> Result<()> {
    let (world, liar) = world_with_a_model().await?;
    let gated = liar.tell(gate());
    world.migrate(&["start"]).await?;
    until_blocked(&world, "gated").await?;
    gated.end();
    eventually("it switches", async || Ok(world.stage(ID).await? == "switched")).await?;
    Client::new(&world.gateway.url).model(ID).resolve("main", WEIGHTS).await?;
    Ok(())
}

#[tokio::test]
async fn a_space_fails_verify_by_name_unless_waived() -> Result<()> {
    let (mut world, liar) = world_with_a_model().await?;
    let _spaces = liar.tell(Lie::answer("/api/spaces", json!([{ "id": "ada/demo" }])));
    world.switch_all().await?;
    ensure_refused(world.migrate(&["verify"]).await, &["spaces/ada/demo", "space: "])?;
    ensure!(world.migrate(&["waive", "*", "denied"]).await.is_err(), "it is too much to waive");
    world.migrate(&["waive", "*", "space"]).await?;
    world.turn_off().await.map(drop)
}

#[tokio::test]
async fn a_plan_says_what_users_will_lose() -> Result<()> {
    let (world, liar) =
        World::with_liar(Setup { legacy: &["--gated=ada/gated"], ..Setup::default() }).await?;
    for id in [ID, "ada/gated"] {
        world.old_model(id).await?;
    }
    let _proposed = liar.tell(extra_ref("pullRequests", "pr", "1".into()));
    let said = world.gateway.operator.run(&["migrate", "plan"]).await?;
    for line in [
        "pages, in models/ada/model, models/ada/gated: its web pages",
        "pull-requests, in models/ada/model, models/ada/gated: its pull requests can only be read",
        "gated, in models/ada/gated: the repository becomes private",
    ] {
        ensure!(said.contains(&format!("WILL BE LOST  {line}")), "{said}");
    }
    world.migrate(&["waive", "*", "gated"]).await?;
    world.migrate(&["waive", "*", "pull-requests"]).await?;
    world.switch_all().await?;
    ensure!(world.migrate(&["plan"]).await?["losses"] == json!([]));
    Ok(())
}
