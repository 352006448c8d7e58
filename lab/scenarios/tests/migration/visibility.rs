//! A repository whose visibility is not known is not public.

use std::time::Duration;

use anyhow::{Result, ensure};
use lab_cluster::{Liar, Lie};
use lab_driver::{Pointer, Protocol};
use reqwest::Method;
use serde_json::{Value, json};

use crate::rights::{SHORT_MEMORY, is_refused, secret};
use crate::world::{Setup, World, ensure_refused, weights};

const ID: &str = "ada/model";

/// Makes a repository with a file that Tessera could serve without the legacy hub.
async fn with_a_root(legacy: &[&str]) -> Result<(World, Liar, Pointer)> {
    let (world, liar) = World::with_liar(Setup { legacy, nodes: SHORT_MEMORY, bug: None }).await?;
    let model = world.old_model(ID).await?;
    let file = model.push(Protocol::WholeFile, "main", "rooted.bin", weights(1)).await?.pointer;
    Ok((world, liar, file))
}

fn describes_it(_: &Method, path: &str) -> bool {
    path.ends_with(ID)
}

pub(crate) fn hidden() -> Lie {
    Lie::edit(describes_it, |model| model["private"] = json!(true))
}

#[tokio::test]
async fn a_read_shows_no_setting_that_the_switch_then_drops() -> Result<()> {
    let (world, liar) = World::with_liar(Default::default()).await?;
    let model = world.old_model("ada/model").await?;
    let listed = world.worker.gates.close("worker-before-switch")?;
    world.migrate(&["start"]).await?;
    listed.reached().await?;
    let hide = |it: &mut serde_json::Value| {
        if let Some(private) = it.get_mut("private") {
            *private = true.into();
        }
    };
    let _hidden = liar
        .tell(lab_cluster::Lie::edit(|_, path| path.starts_with("/api/models/ada/model"), hide));
    ensure!(model.info("main").await?["private"] == true);
    listed.open();
    world.wait().await?;
    ensure!(model.info("main").await?["private"] == true, "the switch has dropped it");
    Ok(())
}

#[tokio::test]
async fn a_file_is_not_given_by_hash_until_the_hub_says_that_it_is_still_public() -> Result<()> {
    let (world, liar, file) = with_a_root(&[]).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    let stranger = world.model(ID).client().anonymous().model(ID);
    let denial = liar.tell(Lie::no_repository(ID));
    ensure!(is_refused(stranger.batch_download(&file).await), "it was given during a denial");
    denial.end();

    let (outage, _hidden) =
        (liar.tell(Lie::refuse(describes_it, 503, "").once()), liar.tell(hidden()));
    ensure!(is_refused(stranger.batch_download(&file).await), "it was given during an outage");
    ensure!(outage.times() == 1);
    Ok(())
}

#[tokio::test]
async fn verify_names_a_repository_that_was_hidden_on_the_hub_after_its_switch() -> Result<()> {
    let (mut world, liar, _) = with_a_root(&[]).await?;
    secret(&world, "ada/published").await?;
    world.switch_all().await?;
    let set_private = async |id: &str, private: bool| {
        let route = format!("/api/models/{id}/settings");
        let request = world.model(id).client().request(Method::PUT, &route);
        request.json(&json!({ "private": private })).send().await?.error_for_status()
    };
    // To publish a repository here is its owner's later word.
    set_private("ada/published", false).await?;
    let _hidden = liar.tell(hidden());
    ensure_refused(world.migrate(&["verify"]).await, &[ID, "hidden: "])?;
    set_private(ID, true).await?;
    world.turn_off().await.map(drop)
}

#[tokio::test]
async fn a_listing_that_does_not_mention_a_gate_does_not_open_it() -> Result<()> {
    let (world, liar, file) = with_a_root(&["--gated=ada/model"]).await?;
    world.old_model("ada/other").await?;
    let forget_gates = |all: &mut Value| {
        let models = all.as_array_mut().into_iter().flatten().filter_map(Value::as_object_mut);
        models.for_each(|model| drop(model.remove("gated")));
    };
    let _silent = liar.tell(Lie::edit(|_, path| path == "/api/models", forget_gates));
    world.migrate(&["start", "--repository=ada/other"]).await?;
    world.wait().await?;

    // A gate that is known needs no question, so the refusal does not wait for the hub.
    let _outage = liar.tell(Lie::refuse(describes_it, 503, ""));
    let stranger = world.model(ID).client().anonymous().model(ID);
    let download = tokio::time::timeout(Duration::from_secs(60), stranger.batch_download(&file));
    ensure!(is_refused(download.await?));
    Ok(())
}

#[tokio::test]
async fn what_is_hidden_on_the_hub_directly_is_hidden_here_until_its_owner_publishes_it()
-> Result<()> {
    for has_switched in [true, false] {
        let (mut world, liar, _) = with_a_root(&[]).await?;
        let stranger = world.model(ID).client().anonymous().model(ID);
        if has_switched {
            world.switch_all().await?;
        }
        let url = stranger.resolve("main", "rooted.bin").await?.url;
        let hide_all = |all: &mut Value| {
            all.as_array_mut().into_iter().flatten().for_each(|it| it["private"] = json!(true));
        };
        let listings = liar.tell(Lie::edit(|_, path| path == "/api/models", hide_all));
        // A listing alone may be stale.
        listings.told(2).await?;
        reqwest::get(&url).await?.error_for_status()?;
        let _hidden = liar.tell(hidden());
        let has_ended = async || Ok(reqwest::get(&url).await?.status().is_client_error());
        lab_scenarios::eventually("its URL ends", has_ended).await?;
        if has_switched {
            // The lap that hid it ends first.
            listings.told(listings.times() + 1).await?;
            let publishing =
                world.model(ID).client().request(Method::PUT, &stranger.api("settings"));
            publishing.json(&json!({ "private": false })).send().await?.error_for_status()?;
            listings.told(listings.times() + 2).await?;
            world.turn_off().await?;
            stranger.refs().await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_hiding_on_the_hub_outlasts_a_restore_but_not_its_owners_later_word() -> Result<()> {
    for is_hidden_here_too in [false, true] {
        let (mut world, liar, _) = with_a_root(&[]).await?;
        world.switch_all().await?;
        crate::restores::back_up(&world).await?;
        let (model, stranger) = (world.model(ID), world.model(ID).client().anonymous().model(ID));
        let set_private = |private: bool| {
            let request = model.client().request(Method::PUT, &model.api("settings"));
            request.json(&json!({ "private": private })).send()
        };
        if is_hidden_here_too {
            set_private(true).await?.error_for_status()?;
        }
        let hide_all = |all: &mut Value| {
            all.as_array_mut().into_iter().flatten().for_each(|it| it["private"] = json!(true));
        };
        let _hidden = liar.tell(hidden());
        let listings = liar.tell(Lie::edit(|_, path| path == "/api/models", hide_all));
        listings.told(2).await?;
        if is_hidden_here_too {
            set_private(false).await?.error_for_status()?;
            listings.told(listings.times() + 2).await?;
            stranger.refs().await?;
        } else {
            let is_hidden = async || Ok(is_refused(stranger.refs().await));
            lab_scenarios::eventually("it is hidden", is_hidden).await?;
            world.turn_off().await?;
            crate::restores::restore(&mut world).await?;
            ensure!(
                is_refused(world.model(ID).client().anonymous().model(ID).refs().await),
                "it is public again"
            );
        }
    }
    Ok(())
}
