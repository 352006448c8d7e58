//! A token that no gateway has seen pulls and pushes before it is examined, and gains no right by that.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lab_cluster::{Liar, Lie};
use lab_driver::Protocol;
use serde_json::json;
use tessera_accounts::REVOCATION_DELAY;
use tokio::time::sleep;

use crate::ceilings::limit_as_before;
use crate::grants::{id_of, show};
use crate::rights::{ensure_closed, ensure_readable, is_refused, through};
use crate::trials::{limit_cat, with_three};
use crate::urls::{ensure_status, urls_of};
use crate::withdrawn::{CAT, is_whoami};
use crate::world::{Setup, WEIGHTS, World, weights, write_note};

async fn with_three_switched() -> Result<(World, Liar)> {
    let (mut world, liar) = with_three().await?;
    world.switch_all().await?;
    world.worker.process.kill();
    Ok((world, liar))
}

#[tokio::test]
async fn first_pulls_and_pushes_wait_for_no_record_and_the_token_gets_one_afterwards() -> Result<()>
{
    let (world, _liar) = with_three_switched().await?;
    let gate = world.gateway.gates.close("token-before-adoption")?;
    for protocol in Protocol::BOTH {
        through(&world, CAT, "lab/a").pull(protocol, "main", WEIGHTS).await?;
    }
    for (protocol, seed) in Protocol::BOTH.into_iter().zip(1..) {
        through(&world, CAT, "lab/b").push(protocol, "main", WEIGHTS, weights(seed)).await?;
    }
    gate.reached().await?;
    gate.open();
    let is_listed =
        async || Ok(world.gateway.operator.run(&["token", "list"]).await?.contains("cat"));
    lab_scenarios::eventually("the token is recorded", is_listed).await
}

#[tokio::test]
async fn a_token_that_is_shown_once_gets_its_record_though_its_examination_fails() -> Result<()> {
    let (world, liar) = with_three_switched().await?;
    let listings = Lie::refuse(|_, path| path == "/api/models", 503, "");
    let failing = liar.tell(listings.sparing(lab_cluster::LEGACY_TOKEN));
    through(&world, CAT, "lab/a").resolve("main", WEIGHTS).await?;
    failing.told(1).await?;
    let has_failed = async || Ok(world.gateway.process.log().contains("will be examined again"));
    lab_scenarios::eventually("the examination fails", has_failed).await?;
    failing.end();
    let is_listed =
        async || Ok(world.gateway.operator.run(&["token", "list"]).await?.contains("cat"));
    lab_scenarios::eventually("the token is recorded", is_listed).await
}

#[tokio::test]
async fn a_token_that_is_shown_once_outlives_its_gateway_and_the_hub() -> Result<()> {
    for id in ["lab/a", "lab/open"] {
        let (mut world, _liar) = with_three().await?;
        world.old_model("lab/open").await?;
        world.switch_all().await?;
        let turn = world.gateway.gates.close("token-before-its-turn")?;
        through(&world, CAT, id).resolve("main", WEIGHTS).await?;
        world.gateway.process.kill();
        turn.open();
        world.gateway.process.restart().await?;
        world.turn_off().await?;
        ensure_readable(&through(&world, CAT, "lab/a")).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_first_read_is_not_answered_before_its_token_is_stored() -> Result<()> {
    let (world, _liar) = with_three_switched().await?;
    let (gate, model) =
        (world.gateway.gates.close("token-before-listing")?, through(&world, CAT, "lab/a"));
    let read = tokio::spawn(async move { model.resolve("main", WEIGHTS).await });
    gate.reached().await?;
    // These take far longer than the rest of that read would.
    for _ in 0..10 {
        ensure_readable(&world.model("lab/a")).await?;
    }
    ensure!(!read.is_finished(), "a crash would now forget its token");
    gate.open();
    Ok(read.await?.map(drop)?)
}

#[tokio::test]
async fn a_first_read_before_the_switch_waits_for_no_record() -> Result<()> {
    let (world, _liar) = with_three().await?;
    let _gate = world.gateway.gates.close("token-before-adoption")?;
    ensure_readable(&through(&world, CAT, "lab/a")).await
}

#[tokio::test]
async fn a_first_read_opens_no_other_repository_and_allows_no_write() -> Result<()> {
    let (world, liar) = with_three_switched().await?;
    let _closed = liar.tell(Lie::demoted(CAT, "hf_bob").only(|_, path| path.contains("/lab/b")));
    // Once it is examined, a token that only some of an owner's repositories accept loses them all.
    let gate = world.gateway.gates.close("token-before-adoption")?;
    ensure_readable(&through(&world, CAT, "lab/a")).await?;
    gate.open();
    ensure_closed(&through(&world, CAT, "lab/b")).await?;

    let (world, liar) = with_three_switched().await?;
    let (_limit, model) = (limit_cat(&liar), through(&world, CAT, "lab/c"));
    ensure_readable(&model).await?;
    ensure!(is_refused(write_note(&model, "mine").await), "Cat may write");
    Ok(())
}

#[tokio::test]
async fn a_first_read_obeys_the_hub_and_the_operator() -> Result<()> {
    let other_id = |id: &str| Lie::other_incarnation(id);
    for lies in [
        vec![Lie::edit(is_whoami, |it| it["orgs"] = json!([]))],
        vec![Lie::demoted(CAT, "hf_bob").only(|_, path| path.contains("/lab/a"))],
        // Somebody else has registered the owner's name, and made repositories of the same names.
        Vec::from(["lab/a", "lab/b", "lab/c"].map(other_id)),
        Vec::new(),
    ] {
        let (mut world, liar) = with_three_switched().await?;
        if lies.is_empty() {
            limit_as_before(&mut world.gateway, "cat", None).await?;
        }
        let _told = Vec::from_iter(lies.into_iter().map(|lie| liar.tell(lie)));
        ensure_closed(&through(&world, CAT, "lab/a")).await?;
    }
    Ok(())
}

#[tokio::test]
async fn the_urls_of_a_token_that_a_crash_left_unrecorded_end_with_it_and_no_sooner() -> Result<()>
{
    for is_revoked_on_the_hub in [true, false] {
        let (mut world, liar) = with_three_switched().await?;
        let gate = world.gateway.gates.close("token-before-adoption")?;
        let urls = urls_of(&through(&world, CAT, "lab/a")).await?;
        world.gateway.process.kill();
        gate.open();
        world.gateway.process.restart().await?;
        let _revoked = is_revoked_on_the_hub.then(|| liar.tell(Lie::demoted(CAT, "hf_unknown")));
        sleep(REVOCATION_DELAY).await;
        if !is_revoked_on_the_hub {
            ensure_status(&world.gateway.url, &urls, 200).await?;
            show(&world, CAT).await?;
            world.gateway.operator.run(&["token", "revoke", &id_of(CAT)]).await?;
        }
        ensure_status(&world.gateway.url, &urls, 403).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_new_tokens_trials_keep_to_the_operators_limit_on_requests() -> Result<()> {
    let setup = Setup { legacy: &["--user=cat:hf_cat:lab"], ..Setup::default() };
    let (world, liar) = World::with_liar(setup).await?;
    for number in 0..60 {
        world.direct(&format!("lab/m{number}")).create(true).await?;
    }
    world.switch_all().await?;
    world.migrate(&["request-rate", "1"]).await?;
    let asked = liar.tell(Lie::late(Duration::ZERO).only(|_, path| path.contains("/lab/m")));
    let began = Instant::now();
    show(&world, CAT).await?;
    asked.told(20).await?;
    sleep(Duration::from_secs(2)).await;
    // The examination, the first trials and the limit's own slack take no turns.
    let most = 45 + began.elapsed().as_secs();
    ensure!(asked.times() <= most, "the hub was asked {} times", asked.times());
    Ok(())
}
