//! What the legacy hub has shown since the start is accounted for, however well it is hidden later.

use anyhow::{Result, ensure};
use lab_cluster::{Liar, Lie, Lying};
use lab_driver::Client;
use lab_scenarios::overtake;

use crate::world::{ADA, BOB, Setup, WEIGHTS, World, ensure_file, ensure_refused, weights};

const ID: &str = "ada/model";

fn hide(liar: &Liar) -> [Lying; 2] {
    [Lie::no_repository(ID), Lie::unlisted(ID)].map(|lie| liar.tell(lie))
}

/// A migration that has ended without `ID`, which the hub has hidden all along, and now shows.
async fn migrated_without_it() -> Result<(World, Liar)> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model("lab/older").await?;
    world.direct("ada/other").create(false).await?;
    world.old_model(ID).await?;
    let _hidden = hide(&liar);
    world.switch_all().await?;
    Ok((world, liar))
}

#[tokio::test]
async fn a_repository_that_one_run_has_listed_fails_it_and_every_later_one() -> Result<()> {
    let (mut world, liar) = migrated_without_it().await?;
    let listed = world.worker.gates.close("worker-before-enrolling")?;
    let (verdict, hidden) =
        overtake(listed, world.migrate(&["verify"]), async { Ok(hide(&liar)) }).await?;
    ensure_refused(verdict, &[ID, "not-found: "])?;
    ensure_refused(world.migrate(&["verify"]).await, &[ID, "not-found: "])?;
    ensure_refused(world.migrate(&["verify", "--account=ada"]).await, &[ID])?;
    world.migrate(&["verify", "--account=lab"]).await?;

    drop(hidden);
    world.switch_all().await?;
    world.turn_off().await?;
    ensure_file(&world.model(ID), "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_repository_that_only_a_user_or_the_plan_has_listed_needs_a_waiver() -> Result<()> {
    for lister in ["user", "plan"] {
        let (mut world, liar) = migrated_without_it().await?;
        match lister {
            "user" => drop(Client::new(&world.gateway.url).token(ADA).list("/api/models").await?),
            _ => drop(world.migrate(&["plan"]).await?),
        }
        let _hidden = hide(&liar);
        ensure_refused(world.migrate(&["verify"]).await, &[ID, "not-found: "])?;
        world.migrate(&["waive", ID, "not-found"]).await?;
        world.turn_off().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_repository_that_only_the_first_start_has_listed_is_not_forgotten() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    for id in ["lab/older", ID] {
        world.direct(id).create(false).await?;
    }
    world.migrate(&["pause"]).await?;
    world.migrate(&["start"]).await?;
    let _hidden = hide(&liar);
    world.migrate(&["resume"]).await?;
    world.wait().await?;
    ensure_refused(world.migrate(&["verify"]).await, &[ID, "not-found: "])
}

#[tokio::test]
async fn a_shadowed_repository_that_is_hidden_again_is_not_forgotten() -> Result<()> {
    for is_listed in [true, false] {
        let (world, liar) = migrated_without_it().await?;
        let [denial, hiding] = hide(&liar);
        world.model(ID).create(false).await?;
        denial.end();
        let _hiding = (!is_listed).then_some(hiding);
        ensure_refused(world.migrate(&["verify"]).await, &[ID, "shadowed: "])?;

        let _hidden = hide(&liar);
        ensure_refused(world.migrate(&["verify"]).await, &[ID, "shadowed: "])?;
        world.migrate(&["waive", ID, "shadowed"]).await?;
        ensure!(world.migrate(&["verify"]).await?["legacy_can_be_turned_off"] == true);
    }
    Ok(())
}

#[tokio::test]
async fn a_space_that_is_no_longer_listed_is_not_forgotten() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.direct("lab/older").create(false).await?;
    world.switch_all().await?;
    let shown = liar.tell(Lie::answer("/api/spaces", serde_json::json!([{ "id": "ada/demo" }])));
    ensure_refused(world.migrate(&["verify"]).await, &["spaces/ada/demo", "space: "])?;
    shown.end();
    ensure_refused(world.migrate(&["verify"]).await, &["spaces/ada/demo", "space: "])?;
    world.migrate(&["waive", "*", "space"]).await?;
    world.migrate(&["verify"]).await.map(drop)
}

#[tokio::test]
async fn a_repository_that_was_listed_only_to_try_a_token_is_not_forgotten() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (id, bob) = ("bob/model", |url: &str| Client::new(url).token(BOB));
    let hide = || [Lie::no_repository(id), Lie::unlisted(id)].map(|lie| liar.tell(lie));
    world.old_model("lab/older").await?;
    bob(&world.legacy.url).model(id).create(false).await?;
    let hidden = hide();
    world.switch_all().await?;

    let [_denial, hiding] = hidden;
    hiding.end();
    bob(&world.gateway.url).get("/api/whoami-v2").await?;
    let _hidden = hide();
    ensure_refused(world.migrate(&["verify"]).await, &[id, "not-found: "])
}
