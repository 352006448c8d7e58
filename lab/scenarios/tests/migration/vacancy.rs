//! Making sure that a name is free costs the legacy hub little, and no one repository prevents it.

use anyhow::{Result, ensure};
use lab_cluster::{ADMIN_TOKEN, LEGACY_TOKEN, Lie};
use lab_driver::Client;

use crate::world::{ADA, BOB, Setup, World, ensure_refused, status};

#[tokio::test]
async fn creations_share_the_hubs_lists_and_still_try_the_token_afresh() -> Result<()> {
    let setup = Setup { nodes: &["--legacy-token-lifetime=10m"], ..Setup::default() };
    let (world, liar) = World::with_liar(setup).await?;
    for id in ["ada/model", "lab/model"] {
        world.direct(id).create(false).await?;
    }
    let listed = world.worker.gates.close("worker-before-enrolling")?;
    world.migrate(&["start"]).await?;
    listed.reached().await?;

    let operator = Client::new(&world.gateway.url).token(ADMIN_TOKEN);
    let lists = liar.tell(Lie::edit(|_, path| path == "/api/models", |_| {}));
    for number in 0..10 {
        operator.model(&format!("ada/new-{number}")).create(false).await?;
    }
    ensure!(lists.times() <= 2, "the hub made {} lists", lists.times());

    let _demoted = liar.tell(Lie::demoted(LEGACY_TOKEN, BOB));
    assert_eq!(status(operator.model("ada/doubtful").create(false).await), 503);
    Ok(())
}

#[tokio::test]
async fn a_closed_repository_stops_no_start_or_creation_and_can_be_waived() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    for id in ["ada/archived", "ada/model"] {
        world.direct(id).create(false).await?;
    }
    let _closed =
        liar.tell(Lie::refuse(|_, path| path.starts_with("/ada/archived.git/info/lfs/"), 403, ""));
    world.switch_all().await?;
    world.model("ada/new").create(false).await?;

    ensure_refused(world.migrate(&["verify"]).await, &["ada/archived", "closed: "])?;
    world.migrate(&["waive", "ada/archived", "closed"]).await?;
    world.turn_off().await.map(drop)
}

#[tokio::test]
async fn a_token_that_writes_only_for_its_holders_accounts_excuses_no_refusal() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let bob = Client::new(&world.legacy.url).token(BOB);
    bob.model("bob/first").create(false).await?;
    for id in ["ada/model", "lab/model"] {
        world.direct(id).create(false).await?;
    }
    bob.model("bob/last").create(false).await?;
    let listed = world.worker.gates.close("worker-before-enrolling")?;
    world.migrate(&["start"]).await?;
    listed.reached().await?;

    bob.model("bob/hidden").create(true).await?;
    let _demoted = liar.tell(Lie::demoted(LEGACY_TOKEN, ADA));
    let operator = Client::new(&world.gateway.url).token(ADMIN_TOKEN);
    assert_eq!(status(operator.model("bob/hidden").create(false).await), 503);
    Ok(())
}

#[tokio::test]
async fn a_token_that_has_lost_its_role_for_one_owner_frees_none_of_her_names() -> Result<()> {
    for is_private in [false, true] {
        let (world, liar) = World::with_liar(Setup::default()).await?;
        world.direct("ada/model").create(is_private).await?;
        world.direct("lab/model").create(false).await?;
        world.switch_all().await?;
        world.direct("ada/secret").create(true).await?;
        let _demoted =
            liar.tell(Lie::demoted(LEGACY_TOKEN, BOB).only(|_, it| !it.contains("lab/")));

        let operator = Client::new(&world.gateway.url).token(ADMIN_TOKEN);
        assert_eq!(status(operator.model("ada/secret").create(false).await), 503);
        operator.model("lab/new").create(false).await?;
        world.model("ada/hers").create(false).await?;
        world
            .migrate(&["waive", "ada/model", if is_private { "denied" } else { "closed" }])
            .await?;
        operator.model("ada/new").create(false).await?;
    }
    Ok(())
}

#[tokio::test]
async fn any_repository_of_an_owners_shows_that_the_token_has_lost_its_role() -> Result<()> {
    for witness in ["a dataset", "behind many new ones", "not switched", "set aside"] {
        let (world, liar) = World::with_liar(Setup::default()).await?;
        let (hub, operator) = (
            Client::new(&world.legacy.url).token(ADA),
            Client::new(&world.gateway.url).token(ADMIN_TOKEN),
        );
        match witness {
            "a dataset" => hub.dataset("ada/old").create(true).await?,
            _ => hub.model("ada/old").create(true).await?,
        };
        world.direct("lab/model").create(false).await?;
        if matches!(witness, "not switched" | "set aside") {
            world.migrate(&["start", "--no-switch"]).await?;
            world.wait().await?;
        } else {
            world.switch_all().await?;
        }
        if witness == "behind many new ones" {
            for number in 0..100 {
                operator.model(&format!("ada/new-{number}")).create(false).await?;
            }
        }
        world.direct("ada/secret").create(true).await?;
        let _demoted =
            liar.tell(Lie::demoted(LEGACY_TOKEN, BOB).only(|_, it| !it.contains("lab/")));
        if witness == "set aside" {
            assert_eq!(status(operator.model("ada/old").info("main").await), 404);
        }
        assert_eq!(status(operator.model("ada/secret").create(false).await), 503, "{witness}");
    }
    Ok(())
}
