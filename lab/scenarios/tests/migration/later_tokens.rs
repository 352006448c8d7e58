//! What an owner's first token has found out spares the later ones their reads, and gives them no right.

use anyhow::{Result, ensure};
use lab_cluster::{Liar, Lie, Node};
use lab_scenarios::eventually;

use crate::git::rename;
use crate::grants::show;
use crate::rights::{ensure_closed, ensure_readable, is_refused, secret, through};
use crate::trials::with_three;
use crate::withdrawn::CAT;
use crate::world::{Setup, WEIGHTS, World};

const DAN: &str = "hf_reader";

/// How many calls a node has made to this table, apart from those of the kind `but`.
async fn calls(node: &Node, table: &str, but: &str) -> Result<u64> {
    let (page, table) = (node.operator.metrics().await?, format!("table=\"{table}\""));
    let lines = page.lines().filter(|it| it.starts_with("tessera_metadata_table_calls_total"));
    let lines = lines.filter(|it| it.contains(&table) && !it.contains(&format!("\"{but}\"")));
    Ok(lines.filter_map(|it| it.rsplit(' ').next()?.parse::<u64>().ok()).sum())
}

/// Ends once a token has had its examination and its trials, which a listing needs.
async fn settle(world: &World, token: &str) -> Result<()> {
    let client = through(world, token, "").client().clone();
    eventually("it is shown a private repository", async || {
        let listed = client.list("/api/models?author=lab").await.unwrap_or_default();
        Ok(listed.iter().any(|it| it["id"] == "lab/a"))
    })
    .await
}

#[tokio::test]
async fn a_later_token_costs_no_read_of_its_owners_repositories_or_of_every_partition() -> Result<()>
{
    let legacy = &["--user=cat:hf_cat:lab", "--user=dan:hf_reader:lab"];
    let setup = Setup { legacy, nodes: &["--legacy-token-lifetime=1h"], bug: None };
    let mut world = World::with(setup).await?;
    secret(&world, "lab/a").await?;
    world.old_model("lab/open").await?;
    for number in 0..40 {
        world.direct(&format!("lab/m{number}")).create(true).await?;
    }
    world.switch_all().await?;
    world.worker.process.kill();
    settle(&world, DAN).await?;
    through(&world, DAN, "lab/dans").create(true).await?;
    world.gateway.process.restart().await?;

    through(&world, CAT, "lab/a").resolve("main", WEIGHTS).await?;
    show(&world, CAT).await?;
    eventually("its trials have ended", async || {
        Ok(calls(&world.gateway, "migration-swept", "commit").await? > 0
            && through(&world, CAT, "lab/new").create(true).await.is_ok())
    })
    .await?;
    let reads = calls(&world.gateway, "repository", "commit").await?;
    ensure!(reads < 30, "{reads} reads of 43 repositories");
    assert_eq!(calls(&world.gateway, "member-removals", "get").await?, 0);

    world.gateway.process.restart().await?;
    through(&world, CAT, "lab/open").resolve("main", WEIGHTS).await?;
    assert_eq!(calls(&world.gateway, "migration-untried-token", "").await?, 0);
    Ok(())
}

#[tokio::test]
async fn a_second_gateway_repeats_a_long_round_only_if_that_gets_no_answers() -> Result<()> {
    let setup = Setup { legacy: &["--user=cat:hf_cat:lab"], ..Setup::default() };
    let (world, liar) = World::with_liar(setup).await?;
    secret(&world, "lab/a").await?;
    for number in 0..200 {
        world.direct(&format!("lab/m{number}")).create(true).await?;
    }
    world.migrate(&["start"]).await?;
    world.migrate(&["wait"]).await?;
    world.migrate(&["request-rate", "1"]).await?;
    let (first, second) = (&world.gateway, world.another_gateway().await?);
    show(&world, CAT).await?;
    // The first commit is counted as it begins.
    let is_leased = async || Ok(calls(first, "migration-long-round", "get").await? > 1);
    eventually("the lease has been renewed", is_leased).await?;
    let model = through(&world, CAT, "lab/a").at(&second.url);
    model.client().get("/api/whoami-v2").await?;
    ensure_readable(&model).await?;
    assert_eq!(calls(&second, "migration-swept", "").await?, 0);

    let _silent = liar.tell(Lie::refuse(|_, path| path.starts_with("/lab/m"), 503, ""));
    eventually("the second gateway begins a round", async || {
        model.client().get("/api/whoami-v2").await?;
        Ok(calls(&second, "migration-swept", "").await? > 0)
    })
    .await
}

/// Dan's token has been tried, at a time when only `lab/a` had switched. The others have switched since.
async fn after_dan() -> Result<(World, Liar)> {
    let (world, liar) = with_three().await?;
    world.migrate(&["start", "--repository", "lab/a"]).await?;
    world.wait().await?;
    settle(&world, DAN).await?;
    world.switch_all().await?;
    Ok((world, liar))
}

#[tokio::test]
async fn a_later_token_is_tried_on_what_has_switched_since_the_first() -> Result<()> {
    for is_renamed in [false, true] {
        let (world, liar) = after_dan().await?;
        ensure!(
            !is_renamed || rename(world.model("lab/c").client(), "lab/c", "lab/d").await == 200
        );
        // It is for the first two alone, and so not for a new one either.
        let is_another = |_: &_, path: &str| {
            path.contains("/lab/") && !path.contains("/lab/a") && !path.contains("/lab/b")
        };
        let _limit = liar.tell(Lie::demoted(CAT, "hf_reader").only(is_another));
        let model = through(&world, CAT, "lab/new");
        let is_known = async || {
            let outcome = model.create(true).await;
            ensure!(outcome.is_err(), "Cat may create");
            Ok(is_refused(outcome))
        };
        eventually("its limit is known", is_known).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_landmark_that_the_hub_has_lost_vouches_for_no_later_token() -> Result<()> {
    let (world, _liar) = after_dan().await?;
    world.model("lab/a").duplicate("lab/here").await?;
    for id in ["lab/a", "lab/b", "lab/c"] {
        world.direct(id).delete().await?;
    }
    // Whoever has registered the name since makes one of the same name.
    secret(&world, "lab/a").await?;
    ensure_closed(&through(&world, CAT, "lab/here")).await?;
    ensure_readable(&through(&world, DAN, "lab/here")).await
}
