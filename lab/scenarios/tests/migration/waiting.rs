//! A request waits only for what it needs to know of its token, and gains no right by that.

use std::time::Duration;

use anyhow::{Result, ensure};
use lab_cluster::{Liar, Lie};
use lab_driver::{Protocol, XetSession};
use lab_scenarios::eventually;
use reqwest::Method;
use serde_json::json;
use tokio::time::sleep;

use crate::grants::show;
use crate::rights::{ensure_closed, ensure_readable, is_refused, secret, through};
use crate::withdrawn::{CAT, is_whoami, with_cat};
use crate::world::{WEIGHTS, World, weights, write_note};

/// Cat's token is due to be examined. `lab/one` and `lab/open` have switched, and `lab/two` has not.
async fn with_dormant_cat() -> Result<(World, Liar)> {
    let (mut world, liar) = with_cat(&["--legacy-token-lifetime=1s"]).await?;
    world.old_model("lab/open").await?;
    world.switch_all().await?;
    world.worker.process.kill();
    secret(&world, "lab/two").await?;
    show(&world, CAT).await?;
    world.gateway.process.restart().await?;
    sleep(Duration::from_secs(1)).await;
    Ok((world, liar))
}

#[tokio::test]
async fn a_public_read_asks_nothing_about_its_token_and_a_private_one_examines_nothing()
-> Result<()> {
    let (world, liar) = with_dormant_cat().await?;
    let asked = liar.tell(Lie::edit(is_whoami, |_| ()).sparing(lab_cluster::LEGACY_TOKEN));
    let examined = liar.tell(
        Lie::edit(|_, path| path == "/api/models", |_| ()).sparing(lab_cluster::LEGACY_TOKEN),
    );
    for id in ["lab/open", "lab/one", "lab/two"] {
        for protocol in Protocol::BOTH {
            through(&world, CAT, id).pull(protocol, "main", WEIGHTS).await?;
        }
        ensure!((asked.times() == 0) == (id == "lab/open"), "{id}: asked {} times", asked.times());
        ensure!(examined.times() == 0, "a read of {id} had the token examined");
    }
    Ok(())
}

#[tokio::test]
async fn a_push_with_a_token_that_is_due_examines_nothing() -> Result<()> {
    let (world, liar) = with_dormant_cat().await?;
    let examined = liar.tell(
        Lie::edit(|_, path| path == "/api/models", |_| ()).sparing(lab_cluster::LEGACY_TOKEN),
    );
    for (id, seed) in [("lab/one", 1), ("lab/two", 3)] {
        for (protocol, seed) in Protocol::BOTH.into_iter().zip(seed..) {
            through(&world, CAT, id).push(protocol, "main", WEIGHTS, weights(seed)).await?;
        }
        ensure!(examined.times() == 0, "a push to {id} had the token examined");
    }
    Ok(())
}

#[tokio::test]
async fn the_first_read_after_a_lifetime_obeys_whatever_the_hub_has_taken_away() -> Result<()> {
    let lies = [
        Lie::demoted(CAT, "hf_unknown"),
        Lie::edit(is_whoami, |it| it["orgs"] = json!([])),
        Lie::demoted(CAT, "hf_bob").only(|_, path| path.contains("/lab/one")),
    ];
    for lie in lies {
        let (world, liar) = with_dormant_cat().await?;
        let _told = liar.tell(lie);
        ensure_closed(&through(&world, CAT, "lab/one")).await?;
    }
    Ok(())
}

#[tokio::test]
async fn the_hubs_yes_shows_nothing_in_a_repository_that_is_private_only_here() -> Result<()> {
    let (world, liar) = with_dormant_cat().await?;
    hide_the_open_one(&world).await?;
    let _limited = liar.tell(Lie::demoted(CAT, "hf_bob").only(|_, path| path.contains("/lab/")));
    ensure_closed(&through(&world, CAT, "lab/open")).await
}

#[tokio::test]
async fn a_yes_to_a_read_allows_no_write_and_lasts_one_lifetime() -> Result<()> {
    let (mut world, liar) = with_dormant_cat().await?;
    world.legacy.process.launch.arguments.push("--reading-members=cat:lab".into());
    world.legacy.process.restart().await?;
    let model = through(&world, CAT, "lab/one");
    ensure_readable(&model).await?;
    ensure!(is_refused(write_note(&model, "mine").await), "Cat may write");
    sleep(Duration::from_secs(1)).await;
    ensure_readable(&model).await?;
    let _revoked = liar.tell(Lie::demoted(CAT, "hf_unknown"));
    eventually("it is refused", async || Ok(is_refused(model.resolve("main", WEIGHTS).await))).await
}

async fn hide_the_open_one(world: &World) -> Result<()> {
    let hide =
        world.model("lab/open").client().request(Method::PUT, "/api/models/lab/open/settings");
    Ok(hide.json(&json!({ "private": true })).send().await?.error_for_status().map(drop)?)
}

#[tokio::test]
async fn a_pass_that_needed_no_token_outlasts_a_hiding_only_for_a_member() -> Result<()> {
    let (world, _liar) = with_dormant_cat().await?;
    let mut sessions = Vec::new();
    for token in [CAT, "hf_bob", "hf_unknown"] {
        let model = through(&world, token, "lab/open");
        let (hash, url) = model.resolve("main", WEIGHTS).await?.xet.expect("chunks");
        sessions.push((token, hash, XetSession::open(model.client(), &url).await?));
    }
    hide_the_open_one(&world).await?;
    for (token, hash, session) in sessions {
        let answer = session.reconstruction(&hash, &(0..1)).await;
        ensure!(
            if token == CAT { answer.is_ok() } else { is_refused(answer) },
            "wrong for {token}"
        );
    }
    Ok(())
}
