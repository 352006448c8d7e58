//! A repository switches before its owner's tokens are tried on it, and none of them gains by that.

use std::pin::pin;

use anyhow::{Result, bail, ensure};
use lab_cluster::{LEGACY_TOKEN, Liar, Lie, Lying};
use lab_scenarios::eventually;

use crate::attachment::restart_with;
use crate::git::rename;
use crate::grants::show;
use crate::rights::{ensure_closed, ensure_readable, import, is_refused, secret, through};
use crate::trials::{ensure_cat_does_not_write, limit_cat, with_three};
use crate::withdrawn::CAT;
use crate::world::{ADA, BOB, Setup, WEIGHTS, World, status, write_note};

async fn is_listed(world: &World, token: &str, id: &str) -> Result<bool> {
    let listed = through(world, token, id).client().list("/api/models?author=lab").await?;
    Ok(listed.iter().any(|it| it["id"] == id))
}

#[tokio::test]
async fn until_its_sweep_a_switched_repository_gives_each_token_what_the_hub_does() -> Result<()> {
    let (world, liar) = with_three().await?;
    show(&world, CAT).await?;
    show(&world, ADA).await?;
    let sweep = world.worker.gates.close("sweep-before-trials")?;
    world.migrate(&["start", "--repository", "lab/c"]).await?;
    sweep.reached().await?;
    assert_eq!(world.migrate(&["status"]).await?["repositories"]["switched"], 1);
    ensure!(is_listed(&world, CAT, "lab/c").await?, "a listing has left it out");
    ensure_readable(&through(&world, CAT, "lab/c")).await?;
    let _limit = limit_cat(&liar);
    ensure_cat_does_not_write(&world).await?;
    sweep.open();
    world.blocked_by("unknown-rights").await?;
    ensure!(world.migrate(&["verify", "--repository", "lab/c"]).await.is_err(), "verify passes");
    world.migrate(&["waive", "lab/c", "unknown-rights"]).await?;
    world.wait().await?;
    let _outage = liar.tell(Lie::refuse(|_, _| true, 503, ""));
    ensure_cat_does_not_write(&world).await
}

#[tokio::test]
async fn a_token_needs_the_hub_until_the_sweep_and_not_afterwards() -> Result<()> {
    let nodes = &["--patience=1s"];
    let setup = Setup { legacy: &["--user=cat:hf_cat:lab"], nodes, ..Setup::default() };
    let (world, liar) = World::with_liar(setup).await?;
    secret(&world, "lab/c").await?;
    show(&world, CAT).await?;
    let sweep = world.worker.gates.close("sweep-after-trials")?;
    world.migrate(&["start"]).await?;
    sweep.reached().await?;
    let _outage = liar.tell(Lie::refuse(|_, _| true, 503, ""));
    let model = through(&world, CAT, "lab/c");
    assert_eq!(status(write_note(&model, "mine").await), 503);
    sweep.open();
    world.wait().await?;
    Ok(write_note(&model, "mine").await.map(drop)?)
}

#[tokio::test]
async fn a_sweep_examines_a_token_that_its_gateway_has_only_stored() -> Result<()> {
    let setup = Setup { legacy: &["--user=ada:hf_second"], ..Setup::default() };
    let (mut world, liar) = World::with_liar(setup).await?;
    secret(&world, "ada/one").await?;
    show(&world, ADA).await?;
    let (turn, model) = (
        world.gateway.gates.close("token-before-its-turn")?,
        through(&world, "hf_second", "ada/one"),
    );
    model.resolve("main", WEIGHTS).await?;
    turn.reached().await?;
    world.gateway.process.restart().await?;
    world.switch_all().await?;
    let _outage = liar.tell(Lie::refuse(|_, _| true, 503, ""));
    ensure_readable(&model).await
}

#[tokio::test]
async fn a_sweep_follows_a_repository_that_is_renamed_or_deleted_before_it() -> Result<()> {
    for (id, is_deleted) in [("lab/d", false), ("lab/c", true), ("lab/d", true)] {
        let (mut world, liar) = with_three().await?;
        show(&world, CAT).await?;
        let sweep = world.worker.gates.close("sweep-before-trials")?;
        world.migrate(&["start", "--repository", "lab/c"]).await?;
        sweep.reached().await?;
        world.worker.process.kill();
        let _limit = limit_cat(&liar);
        ensure!(id == "lab/c" || rename(world.model(id).client(), "lab/c", id).await == 200);
        if is_deleted {
            world.model(id).delete().await?;
        }
        sweep.open();
        world.worker.process.restart().await?;
        world.migrate(&["waive", "*", "unknown-rights"]).await?;
        world.switch_all().await?;
        world.turn_off().await?;
        if is_deleted {
            world.gateway.operator.run(&["undelete", id]).await?;
        }
        restart_with(&mut world.gateway, None).await?;
        eventually("it serves", async || Ok(ensure_readable(&world.model(id)).await.is_ok()))
            .await?;
        write_note(&world.model(id), "Ada may").await?;
        ensure!(is_refused(write_note(&through(&world, CAT, id), "mine").await), "Cat may write");
    }
    Ok(())
}

/// Copies `lab/c` to `lab/copy`, or gives it to Cat, so that it counts as made here. Returns its new name.
async fn take_from_c(world: &World, is_duplicate: bool) -> Result<&'static str> {
    if is_duplicate {
        world.model("lab/c").duplicate("lab/copy").await?;
        return Ok("lab/copy");
    }
    let operator = through(world, LEGACY_TOKEN, "lab/c");
    ensure!(rename(operator.client(), "lab/c", "cat/c").await == 200);
    Ok("cat/c")
}

fn fail_trials_on_c(liar: &Liar) -> Lying {
    let about_c = |_: &_, path: &str| path.contains("/lab/c/") || path.contains("/lab/c.git");
    liar.tell(Lie::refuse(about_c, 503, ""))
}

#[tokio::test]
async fn a_private_repository_is_neither_copied_nor_given_away_before_its_sweep() -> Result<()> {
    for is_duplicate in [true, false] {
        let (world, liar) = with_three().await?;
        show(&world, CAT).await?;
        let sweep = world.worker.gates.close("sweep-before-trials")?;
        world.migrate(&["start", "--repository", "lab/c"]).await?;
        sweep.reached().await?;
        let _limit = liar.tell(Lie::demoted(CAT, BOB).only(|_, path| path.contains("/lab/c")));
        let waiting = world.gateway.gates.close("copy-before-sweep")?;
        let mut copy = pin!(take_from_c(&world, is_duplicate));
        tokio::select! {
            early = &mut copy => bail!("it did not wait: {early:?}"),
            reached = waiting.reached() => reached?,
        }
        waiting.open();
        world.migrate(&["waive", "lab/c", "unknown-rights"]).await?;
        sweep.open();
        ensure_closed(&through(&world, CAT, copy.await?)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_token_whose_trial_keeps_failing_stays_out_of_that_repositorys_copies() -> Result<()> {
    let (world, liar) = with_three().await?;
    world.switch_all().await?;
    take_from_c(&world, true).await?;
    world.model("lab/copy").duplicate("lab/second").await?;
    ensure!(rename(world.model("lab/c").client(), "lab/second", "lab/third").await == 200);
    world.model("lab/a").duplicate("lab/other").await?;
    let outage = fail_trials_on_c(&liar);
    eventually("Cat is let in elsewhere", async || {
        Ok(ensure_readable(&through(&world, CAT, "lab/other")).await.is_ok())
    })
    .await?;
    for id in ["lab/copy", "lab/third"] {
        assert_eq!(status(through(&world, CAT, id).info("main").await), 503, "{id}");
    }
    outage.end();
    eventually("its trial lets it in", async || {
        Ok(ensure_readable(&through(&world, CAT, "lab/third")).await.is_ok())
    })
    .await
}

#[tokio::test]
async fn the_sweep_of_many_tokens_holds_up_no_other_switch() -> Result<()> {
    let users = Vec::from_iter((0..40).map(|it| format!("--user=user{it}:hf_user{it}:lab")));
    let mut legacy = Vec::from_iter(users.into_iter().map(|it| &*it.leak()));
    legacy.extend([
        "--user=cat:hf_cat:lab",
        "--user=dan:hf_reader:lab",
        "--reading-members=dan:lab",
    ]);
    let setup = Setup { legacy: legacy.leak(), nodes: &["--migration-jobs=1"], ..Setup::default() };
    let (world, liar) = World::with_liar(setup).await?;
    for id in ["lab/a", "lab/b", "lab/c"] {
        secret(&world, id).await?;
    }
    let lines = Vec::from_iter((0..40).map(|it| format!("hf_user{it} user{it} lab")));
    import(&world, &lines.join("\n"), &[]).await?;
    show(&world, CAT).await?;
    let _limit = limit_cat(&liar);
    let sweep = world.worker.gates.close("sweep-before-trials")?;
    world.migrate(&["start"]).await?;
    eventually("all have switched", async || {
        Ok(world.migrate(&["status"]).await?["repositories"]["switched"] == 3)
    })
    .await?;
    sweep.open();
    world.blocked_by("unknown-rights").await?;
    ensure_cat_does_not_write(&world).await?;
    world.migrate(&["waive", "*", "unknown-rights"]).await?;
    world.switch_all().await?;
    let _outage = liar.tell(Lie::refuse(|_, _| true, 503, ""));
    Ok(write_note(&through(&world, "hf_user7", "lab/c"), "mine").await.map(drop)?)
}

#[tokio::test]
async fn a_waiver_that_comes_as_a_sweep_ends_leaves_no_mark() -> Result<()> {
    let (mut world, liar) = with_three().await?;
    show(&world, CAT).await?;
    let sweep = world.worker.gates.close("sweep-before-trials")?;
    let blocking = world.worker.gates.close("sweep-before-blocking")?;
    world.migrate(&["start", "--repository", "lab/c"]).await?;
    sweep.reached().await?;
    let _limit = limit_cat(&liar);
    sweep.open();
    blocking.reached().await?;
    world.migrate(&["waive", "*", "unknown-rights"]).await?;
    blocking.open();
    world.wait().await?;
    // Where the mark is left, every legacy token needs the hub.
    world.legacy.process.kill();
    ensure_readable(&world.model("lab/c")).await
}
