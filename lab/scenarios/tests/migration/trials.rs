//! A limit that the legacy hub shows in only one repository is not lost at the switch.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lab_cluster::{Liar, Lie, Lying};
use lab_driver::Client;
use lab_scenarios::eventually;
use tokio::time::timeout;

use crate::attachment::restart_with;
use crate::git::rename;
use crate::grants::{GRANT_ADA, grant, show};
use crate::rights::{ensure_closed, ensure_readable, import, is_refused, secret, through};
use crate::salvage::legacy_id;
use crate::withdrawn::{CAT, is_whoami};
use crate::world::{ADA, Setup, WEIGHTS, World, status, write_note};

/// A world with three private repositories of `lab`, in which no gateway has seen Cat's token.
pub(crate) async fn with_three() -> Result<(World, Liar)> {
    let legacy =
        &["--user=cat:hf_cat:lab", "--user=dan:hf_reader:lab", "--reading-members=dan:lab"];
    let (world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
    for id in ["lab/a", "lab/b", "lab/c"] {
        secret(&world, id).await?;
    }
    Ok((world, liar))
}

/// Lets Cat's token only read in the last of them.
pub(crate) fn limit_cat(liar: &Liar) -> Lying {
    liar.tell(Lie::demoted(CAT, "hf_reader").only(|_, path| path.contains("/lab/c")))
}

pub(crate) async fn ensure_cat_does_not_write(world: &World) -> Result<()> {
    ensure!(is_refused(write_note(&through(world, CAT, "lab/c"), "mine").await), "Cat may write");
    Ok(write_note(&world.model("lab/c"), "Ada may").await.map(drop)?)
}

#[tokio::test]
async fn a_token_is_tried_on_a_repository_that_was_made_after_it_was_seen() -> Result<()> {
    let legacy = &["--user=ada:hf_narrow", "--narrow-tokens=hf_narrow:ada/one"];
    let world = World::with(Setup { legacy, ..Setup::default() }).await?;
    secret(&world, "ada/one").await?;
    ensure_readable(&through(&world, "hf_narrow", "ada/one")).await?;
    show(&world, "hf_narrow").await?;
    secret(&world, "ada/two").await?;
    world.migrate(&["start"]).await?;
    world.blocked_by("unknown-rights").await?;
    world.migrate(&["waive", "*", "unknown-rights"]).await?;
    world.switch_all().await?;
    ensure_closed(&through(&world, "hf_narrow", "ada/two")).await
}

#[tokio::test]
async fn a_token_that_is_first_seen_after_the_switch_is_tried_on_every_repository() -> Result<()> {
    let (world, liar) = with_three().await?;
    let _limit = limit_cat(&liar);
    world.switch_all().await?;
    ensure_cat_does_not_write(&world).await
}

#[tokio::test]
async fn a_limit_follows_a_repository_that_is_renamed_after_its_switch() -> Result<()> {
    for is_seen_before in [false, true] {
        let (mut world, liar) = with_three().await?;
        let _limit = limit_cat(&liar);
        world.switch_all().await?;
        if is_seen_before {
            ensure_cat_does_not_write(&world).await?;
        }
        let names = serde_json::json!({ "fromRepo": "lab/c", "toRepo": "lab/d" });
        world.model("lab/c").client().post("/api/repos/move", &names).await?;
        world.model("lab/c").create(true).await?;
        let cats = through(&world, CAT, "lab/d");
        ensure!(is_refused(write_note(&cats, "mine").await), "Cat may write");
        world.turn_off().await?;
        ensure!(is_refused(write_note(&cats, "mine").await), "Cat may write in the end");
        write_note(&world.model("lab/d"), "Ada may").await?;
    }
    Ok(())
}

async fn undelete_without_the_hub(world: &mut World, id: &str) -> Result<()> {
    world.turn_off().await?;
    world.gateway.operator.run(&["undelete", id]).await?;
    restart_with(&mut world.gateway, None).await?;
    eventually("it serves", async || Ok(ensure_readable(&world.model(id)).await.is_ok())).await
}

#[tokio::test]
async fn an_undelete_lets_in_only_the_tokens_that_the_hub_let_in() -> Result<()> {
    for (id, is_limited) in [("lab/c", true), ("lab/renamed", true), ("lab/c", false)] {
        let (mut world, liar) = with_three().await?;
        let _limit = is_limited.then(|| limit_cat(&liar));
        world.switch_all().await?;
        ensure!(id == "lab/c" || rename(world.model(id).client(), "lab/c", id).await == 200);
        world.model(id).delete().await?;
        show(&world, CAT).await?;
        undelete_without_the_hub(&mut world, id).await?;
        write_note(&through(&world, CAT, "lab/a"), "elsewhere").await?;
        let answer = status(write_note(&through(&world, CAT, id), "mine").await);
        assert_eq!(answer, if is_limited { 404 } else { 200 }, "Cat's write to {id}");
        write_note(&world.model(id), "Ada may").await?;
    }
    Ok(())
}

#[tokio::test]
async fn an_undelete_of_what_an_earlier_release_deleted_lets_in_only_granted_tokens() -> Result<()>
{
    /// The mark as earlier releases wrote it.
    #[derive(serde::Serialize, serde::Deserialize)]
    struct OldMark;
    impl tessera_metadata::Record for OldMark {
        const TABLE: &'static str = "recallable";
    }

    let (world, _liar) = with_three().await?;
    world.switch_all().await?;
    let metadata = crate::kept_tokens::metadata_at(&world.gateway).await?;
    let delete_as_of_old = async |id| {
        world.model(id).delete().await?;
        let marks: Vec<_> =
            futures::TryStreamExt::try_collect(metadata.scan_table::<OldMark>()).await?;
        for (key, _) in marks {
            metadata.put(&key, &OldMark).await?;
        }
        anyhow::Ok(())
    };
    delete_as_of_old("lab/c").await?;
    show(&world, CAT).await?;
    let operator = &world.gateway.operator;
    let doubted = operator.json(&["undelete", "lab/c"]).await?["doubted_tokens"].to_string();
    // Ada's trials may have been under way at the deletion.
    ensure!(doubted.contains("of cat") && doubted.contains("of ada"), "{doubted}");
    ensure_closed(&through(&world, CAT, "lab/c")).await?;
    world.migrate(&["grant", "lab/c", &crate::grants::id_of(CAT)]).await?;
    write_note(&through(&world, CAT, "lab/c"), "granted").await?;
    Ok(())
}

#[tokio::test]
async fn a_repository_that_is_deleted_on_both_sides_keeps_a_later_token_out_of_it_alone()
-> Result<()> {
    let (mut world, _liar) = with_three().await?;
    world.switch_all().await?;
    world.model("lab/c").delete().await?;
    world.direct("lab/c").delete().await?;
    show(&world, CAT).await?;
    undelete_without_the_hub(&mut world, "lab/c").await?;
    through(&world, CAT, "lab/new").create(true).await?;
    ensure_closed(&through(&world, CAT, "lab/c")).await
}

#[tokio::test]
async fn verify_finds_a_limit_that_was_set_after_the_switch() -> Result<()> {
    let (mut world, liar) = with_three().await?;
    ensure_readable(&through(&world, CAT, "lab/a")).await?;
    show(&world, CAT).await?;
    world.switch_all().await?;
    let _limit = limit_cat(&liar);
    world.turn_off().await?;
    world.gateway.process.restart().await?;
    ensure_cat_does_not_write(&world).await
}

#[tokio::test]
async fn a_repository_that_refuses_the_operator_too_shows_no_limit() -> Result<()> {
    let (world, liar) = with_three().await?;
    world.switch_all().await?;
    let _closed = liar.tell(Lie::refuse(|_, path| path.starts_with("/lab/c.git/"), 403, ""));
    Ok(write_note(&through(&world, CAT, "lab/a"), "mine").await.map(drop)?)
}

#[tokio::test]
async fn a_token_that_an_import_narrows_gains_nothing_by_a_switch_just_afterwards() -> Result<()> {
    let (world, liar) = with_three().await?;
    let other = world.another_gateway().await?;
    show(&world, CAT).await?;
    copy_all(&world).await?;
    let held = world.worker.gates.close("worker-before-seal")?;
    world.migrate(&["start", "--repository", "lab/c"]).await?;
    held.reached().await?;
    let _limit = limit_cat(&liar);
    // The other gateway now goes by Cat's whole rights, for as long as it may.
    let model = through(&world, CAT, "lab/c").at(&other.url);
    model.client().get("/api/whoami-v2").await?;
    import(&world, &format!("{CAT} cat lab"), &["--only", "lab/a"]).await?;
    let switched = world.worker.gates.close("worker-after-switch")?;
    held.open();
    switched.reached().await?;
    ensure!(is_refused(write_note(&model, "mine").await), "Cat may write");
    Ok(())
}

#[tokio::test]
async fn a_token_that_is_first_seen_just_before_the_seal_is_tried_too() -> Result<()> {
    let (world, liar) = with_three().await?;
    let _limit = limit_cat(&liar);
    let sealing = world.worker.gates.close("worker-sealing")?;
    world.migrate(&["start", "--repository", "lab/c"]).await?;
    sealing.reached().await?;
    ensure_readable(&through(&world, CAT, "lab/a")).await?;
    show(&world, CAT).await?;
    sealing.open();
    world.blocked_by("unknown-rights").await?;
    ensure_cat_does_not_write(&world).await
}

#[tokio::test]
async fn a_token_that_has_read_and_has_no_record_yet_is_tried_before_the_switch() -> Result<()> {
    let (world, liar) = with_three().await?;
    let _limit = limit_cat(&liar);
    let adoption = world.gateway.gates.close("token-before-adoption")?;
    ensure_readable(&through(&world, CAT, "lab/a")).await?;
    adoption.reached().await?;
    world.migrate(&["start", "--repository", "lab/c"]).await?;
    world.blocked_by("unknown-rights").await?;
    adoption.open();
    ensure_cat_does_not_write(&world).await
}

#[tokio::test]
async fn a_repository_in_which_the_hub_fails_for_everybody_keeps_no_new_token_out() -> Result<()> {
    let (world, liar) = with_three().await?;
    world.switch_all().await?;
    let _broken = liar.tell(Lie::refuse(|_, path| path.starts_with("/lab/c.git/"), 500, ""));
    // Its trials outlast the time after which a silent hub is taken to be off.
    Ok(write_note(&through(&world, CAT, "lab/a"), "mine").await.map(drop)?)
}

/// Refuses everybody who asks for a large file of the last repository.
fn close_the_last(liar: &Liar) -> Lying {
    liar.tell(Lie::refuse(|_, path| path.starts_with("/lab/c.git/info/lfs/"), 403, ""))
}

#[tokio::test]
async fn a_trial_that_shows_nothing_gives_no_right_until_it_has_been_repeated() -> Result<()> {
    let (world, liar) = with_three().await?;
    world.switch_all().await?;
    let closed = close_the_last(&liar);
    write_note(&through(&world, CAT, "lab/a"), "mine").await?;
    ensure!(status(write_note(&through(&world, CAT, "lab/c"), "mine").await) == 503);
    closed.end();
    write_note(&through(&world, CAT, "lab/c"), "mine").await?;
    let _outage = liar.tell(Lie::refuse(|_, _| true, 503, ""));
    Ok(write_note(&through(&world, CAT, "lab/c"), "still mine").await.map(drop)?)
}

#[tokio::test]
async fn nor_does_one_before_the_switch() -> Result<()> {
    let (world, liar) = with_three().await?;
    ensure_readable(&through(&world, CAT, "lab/a")).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    let closed = close_the_last(&liar);
    world.switch_all().await?;
    closed.end();
    let _limit = limit_cat(&liar);
    ensure_cat_does_not_write(&world).await
}

#[tokio::test]
async fn a_late_token_is_tried_on_more_than_a_thousand_repositories() -> Result<()> {
    let (world, liar) = with_three().await?;
    let names = stream::iter(0..1000).map(|number| world.direct(&format!("lab/b{number}")));
    let creations = names.map(async |model| model.create(true).await).buffered(8);
    creations.try_collect::<Vec<_>>().await?;
    world.migrate(&["start"]).await?;
    world.migrate(&["wait"]).await?;
    let _limit = limit_cat(&liar);
    ensure!(write_note(&through(&world, CAT, "lab/c"), "mine").await.is_err(), "Cat may write");
    Ok(write_note(&world.model("lab/c"), "Ada may").await.map(drop)?)
}

#[tokio::test]
async fn a_token_that_gains_rights_just_before_the_seal_is_tried_again() -> Result<()> {
    let (mut world, liar) = with_three().await?;
    let reader = liar.tell(Lie::demoted(CAT, "hf_reader").only(|_, path| path.contains("/lab/")));
    let cats = Client::new(&world.legacy.url).token(CAT).model("cat/own");
    cats.create(true).await?;
    ensure_readable(&through(&world, CAT, "lab/a")).await?;
    show(&world, CAT).await?;
    let sealing = world.worker.gates.close("worker-sealing")?;
    world.migrate(&["start", "--repository", "lab/c"]).await?;
    sealing.reached().await?;
    reader.end();
    let _limit = limit_cat(&liar);
    world.gateway.process.launch.arguments.push("--legacy-token-lifetime=100ms".into());
    world.gateway.process.restart().await?;
    let model = through(&world, CAT, "lab/a");
    eventually("Cat has been promoted", async || Ok(write_note(&model, "mine").await.is_ok()))
        .await?;
    sealing.open();
    world.blocked_by("unknown-rights").await
}

#[tokio::test]
async fn a_broken_repository_among_the_first_that_are_tried_keeps_no_new_token_out() -> Result<()> {
    let (world, liar) = with_three().await?;
    let _broken = liar.tell(Lie::refuse(|_, path| path.contains("/lab/a"), 500, ""));
    ensure_readable(&through(&world, CAT, "lab/b")).await
}

#[tokio::test]
async fn a_token_that_cannot_be_read_at_the_switch_has_no_rights_there_until_it_is_tried()
-> Result<()> {
    let legacy = &["--user=cat:hf_cat:lab", "--narrow-tokens=hf_cat:lab/a"];
    let (mut world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
    secret(&world, "lab/a").await?;
    ensure_readable(&through(&world, CAT, "lab/a")).await?;
    show(&world, CAT).await?;
    let _renewed = liar.tell(Lie::demoted("hf_renewed", lab_cluster::LEGACY_TOKEN));
    for node in [&mut world.gateway, &mut world.worker] {
        node.process.launch.environment.push(("TESSERA_LEGACY_TOKEN".into(), "hf_renewed".into()));
        node.process.restart().await?;
    }
    secret(&world, "lab/b").await?;
    // Ada's was seen when there was nothing to try it on.
    world.migrate(&["waive", "*", "unknown-rights"]).await?;
    world.switch_all().await?;
    ensure_readable(&world.model("lab/b")).await?;
    world.migrate(&["waive", "tokens", "unknown-rights"]).await?;
    let notes = world.turn_off().await?;
    restart_with(&mut world.gateway, None).await?;
    eventually("it serves", async || Ok(ensure_readable(&world.model("lab/b")).await.is_ok()))
        .await?;
    ensure_closed(&through(&world, CAT, "lab/b")).await?;
    ensure!(notes.iter().any(|it| it.contains("of cat in models/lab/")), "{notes:?}");
    Ok(())
}

#[tokio::test]
async fn a_switched_repository_that_the_hub_has_lost_lets_a_later_token_in_only_once_its_scope_is_stated()
-> Result<()> {
    let (world, liar) = with_three().await?;
    let limit = limit_cat(&liar);
    world.switch_all().await?;
    world.direct("lab/c").delete().await?;
    limit.end();
    let model = through(&world, CAT, "lab/c");
    ensure!(status(write_note(&model, "mine").await) == 503);
    world.migrate(&["waive", "lab/c", "denied"]).await?;
    ensure!(status(write_note(&model, "mine").await) == 503, "the waiver has let Cat in");
    write_note(&world.model("lab/c"), "Ada may").await?;
    import(&world, "hf_cat cat lab", &["--only=lab"]).await?;
    Ok(write_note(&model, "mine").await.map(drop)?)
}

#[tokio::test]
async fn a_loss_that_is_waived_keeps_a_later_token_out_of_nothing_else() -> Result<()> {
    let setup =
        Setup { legacy: &["--user=cat:hf_cat:lab", "--user=dan:hf_dan:lab"], ..Setup::default() };
    let (world, liar) = World::with_liar(setup).await?;
    // Without an id, the loss would suggest that the name has changed hands.
    let _id = liar.tell(Lie::edit(is_whoami, |answer| {
        answer["orgs"].as_array_mut().into_iter().flatten().for_each(|it| it["id"] = "7".into())
    }));
    show(&world, "hf_dan").await?;
    for id in ["ada/bystander", "lab/lost"] {
        secret(&world, id).await?;
    }
    world.switch_all().await?;
    world.model("lab/new").create(true).await?;
    world.direct("lab/lost").delete().await?;
    world.migrate(&["waive", "lab/lost", "denied"]).await?;
    let model = through(&world, CAT, "lab/new");
    eventually("Cat writes", async || Ok(write_note(&model, "mine").await.is_ok())).await?;
    ensure!(status(through(&world, CAT, "lab/lost").refs().await) == 503);
    Ok(())
}

#[tokio::test]
async fn a_download_waits_for_a_trial_that_fails_but_not_for_one_that_is_answered() -> Result<()> {
    let (world, liar) = with_three().await?;
    world.switch_all().await?;
    world.direct("lab/c").delete().await?;
    let broken = liar.tell(Lie::refuse(|_, path| path.starts_with("/lab/b.git/"), 500, ""));
    ensure_readable(&through(&world, CAT, "lab/a")).await?;
    let (lost, held) = (through(&world, CAT, "lab/c"), through(&world, CAT, "lab/b"));
    // A request that is held gets its answer after two minutes.
    let refusal = timeout(Duration::from_secs(60), lost.resolve("main", WEIGHTS)).await;
    ensure!(refusal.is_ok_and(|it| status(it) == 503), "it was held");
    let mut download = pin!(held.resolve("main", WEIGHTS));
    ensure!(timeout(Duration::from_secs(5), &mut download).await.is_err(), "it was not held");
    broken.end();
    Ok(download.await.map(drop)?)
}

pub(crate) async fn copy_all(world: &World) -> Result<()> {
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await.map(drop)
}

pub(crate) async fn lose_and_salvage(world: &World, name: &str) -> Result<()> {
    let id = legacy_id(&world.direct(name)).await?;
    world.direct(name).delete().await?;
    show(world, ADA).await?;
    world.migrate(&["salvage", name, &id, GRANT_ADA]).await.map(drop)
}

#[tokio::test]
async fn a_limit_outlasts_a_salvage_whether_the_token_or_the_copy_came_first() -> Result<()> {
    for is_copy_first in [false, true] {
        let (world, liar) = with_three().await?;
        let _limit = limit_cat(&liar);
        ensure_readable(&world.model("lab/a")).await?;
        if is_copy_first {
            copy_all(&world).await?;
        }
        ensure_readable(&through(&world, CAT, "lab/a")).await?;
        copy_all(&world).await?;
        lose_and_salvage(&world, "lab/c").await?;
        ensure_cat_does_not_write(&world).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_limit_outlasts_the_salvage_of_a_copy_whose_worker_got_no_further() -> Result<()> {
    for is_token_first in [true, false] {
        let (mut world, liar) = with_three().await?;
        let _limit =
            liar.tell(Lie::demoted(CAT, "hf_reader").only(|_, path| path.contains("/lab/d")));
        if is_token_first {
            ensure_readable(&through(&world, CAT, "lab/a")).await?;
        }
        let writing = world.worker.gates.close("worker-before-refs")?;
        let imported = world.worker.gates.close("worker-before-seal")?;
        world.direct("lab/d").create(true).await?;
        // It is hidden from the sample on which a new token is tried.
        let _unlisted = liar.tell(Lie::unlisted("lab/d"));
        world.migrate(&["start", "--repository", "lab/d"]).await?;
        writing.reached().await?;
        write_note(&through(&world, CAT, "lab/a"), "mine").await.ok();
        writing.open();
        imported.reached().await?;
        world.worker.process.kill();
        lose_and_salvage(&world, "lab/d").await?;
        // A node that has just started goes by no earlier record of the token.
        world.gateway.process.restart().await?;
        let outcome = write_note(&through(&world, CAT, "lab/d"), "mine").await;
        ensure!(is_refused(outcome), "Cat may write");
        write_note(&world.model("lab/d"), "Ada may").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_limit_outlasts_the_salvage_of_a_copy_whose_worker_died_just_after_its_refs() -> Result<()>
{
    let (mut world, liar) = with_three().await?;
    let _limit = liar.tell(Lie::demoted(CAT, "hf_reader").only(|_, path| path.contains("/lab/d")));
    let writing = world.worker.gates.close("worker-before-refs")?;
    let written = world.worker.gates.close("worker-after-refs")?;
    world.direct("lab/d").create(true).await?;
    let _unlisted = liar.tell(Lie::unlisted("lab/d"));
    world.migrate(&["start", "--repository", "lab/d"]).await?;
    writing.reached().await?;
    write_note(&through(&world, CAT, "lab/a"), "mine").await.ok();
    writing.open();
    written.reached().await?;
    world.worker.process.kill();
    lose_and_salvage(&world, "lab/d").await?;
    world.gateway.process.restart().await?;
    ensure!(is_refused(write_note(&through(&world, CAT, "lab/d"), "mine").await), "Cat may write");
    Ok(write_note(&world.model("lab/d"), "Ada may").await.map(drop)?)
}

#[tokio::test]
async fn a_limit_outlasts_the_salvage_of_a_copy_that_returned_during_a_pause() -> Result<()> {
    let (world, liar) = with_three().await?;
    copy_all(&world).await?;
    world.migrate(&["pause"]).await?;
    let lies = [Lie::no_repository("lab/c"), Lie::unlisted("lab/c")].map(|it| liar.tell(it));
    // The earlier lie is the one that is told.
    let _limit = limit_cat(&liar);
    // This drops nothing, but it has the hub asked about that name.
    world.migrate(&["drop", "lab/c", "no-such-id"]).await.ok();
    write_note(&through(&world, CAT, "lab/a"), "mine").await?;
    ensure!(world.migrate(&["set-aside"]).await?.to_string().contains("lab/c"));
    drop(lies);
    ensure_readable(&world.model("lab/c")).await?;
    lose_and_salvage(&world, "lab/c").await?;
    ensure_cat_does_not_write(&world).await
}

/// Shows Cat's token while the hub falsely denies `lab/c`, and then has that copy return.
async fn show_cat_during_a_denial(world: &World, liar: &Liar) -> Result<()> {
    let lies = [Lie::no_repository("lab/c"), Lie::unlisted("lab/c")].map(|it| liar.tell(it));
    world.migrate(&["drop", "lab/c", "no-such-id"]).await.ok();
    // A token may make a repository only once its trials have ended.
    let model = through(world, CAT, "lab/new");
    write_note(&through(world, CAT, "lab/a"), "mine").await?;
    eventually("Cat may create", async || Ok(model.create(true).await.is_ok())).await?;
    ensure!(world.migrate(&["set-aside"]).await?.to_string().contains("lab/c"));
    drop(lies);
    ensure_readable(&world.model("lab/c")).await
}

#[tokio::test]
async fn a_token_that_misses_its_trial_on_a_copy_that_returns_gains_nothing_by_a_salvage()
-> Result<()> {
    let (mut world, liar) = with_three().await?;
    ensure_readable(&world.model("lab/a")).await?;
    copy_all(&world).await?;
    // So no worker reaches the copy between its return and the pause.
    world.worker.process.kill();
    show_cat_during_a_denial(&world, &liar).await?;
    let _limit = limit_cat(&liar);
    world.migrate(&["pause"]).await?;
    lose_and_salvage(&world, "lab/c").await?;
    let model = through(&world, CAT, "lab/c");
    ensure_cat_does_not_write(&world).await?;
    grant(&world, "lab/c", CAT).await?;
    Ok(write_note(&model, "mine").await.map(drop)?)
}

#[tokio::test]
async fn a_copy_that_was_closed_to_everybody_needs_a_grant_after_its_salvage() -> Result<()> {
    let (mut world, liar) = with_three().await?;
    ensure_readable(&through(&world, CAT, "lab/a")).await?;
    world.direct("lab/d").create(true).await?;
    let _closed = liar.tell(Lie::refuse(|_, path| path.starts_with("/lab/d.git/"), 403, ""));
    copy_all(&world).await?;
    lose_and_salvage(&world, "lab/d").await?;
    // A node that has just started repeats the token's trials at once.
    world.gateway.process.restart().await?;
    let model = through(&world, CAT, "lab/d");
    ensure!(is_refused(write_note(&model, "mine").await), "Cat may write");
    grant(&world, "lab/d", CAT).await?;
    Ok(write_note(&model, "mine").await.map(drop)?)
}

/// Copies more repositories than a token's record can name, in none of which anybody may write.
async fn copy_closed(world: &World, liar: &Liar) -> Result<Lying> {
    let names = stream::iter(0..260).map(|number| world.direct(&format!("lab/closed{number}")));
    let creations = names.map(async |model| model.create(true).await).buffered(8);
    creations.try_collect::<Vec<_>>().await?;
    let is_closed = |path: &str| path.starts_with("/lab/closed") && path.contains(".git/");
    let closed = liar.tell(Lie::refuse(move |_, path| is_closed(path), 403, ""));
    world.migrate(&["start", "--no-switch"]).await?;
    world.migrate(&["wait"]).await.map(|_| closed)
}

#[tokio::test]
async fn a_late_tokens_trials_end_although_it_cannot_name_every_closed_copy() -> Result<()> {
    let (world, liar) = with_three().await?;
    world.migrate(&["start", "--repository", "lab/a"]).await?;
    world.wait().await?;
    let _closed = copy_closed(&world, &liar).await?;
    let model = through(&world, CAT, "lab/new");
    eventually("Cat may create", async || Ok(model.create(true).await.is_ok())).await?;
    lose_and_salvage(&world, "lab/closed0").await?;
    let outcome = write_note(&through(&world, CAT, "lab/closed0"), "mine").await;
    ensure!(is_refused(outcome), "Cat may write");
    Ok(write_note(&through(&world, CAT, "lab/a"), "mine").await.map(drop)?)
}

#[tokio::test]
async fn a_limit_outlasts_a_recovery() -> Result<()> {
    let (world, liar) = with_three().await?;
    let _limit = liar.tell(Lie::demoted(CAT, "hf_reader").only(|_, path| path.contains("/lab/d")));
    ensure_readable(&through(&world, CAT, "lab/a")).await?;
    world.switch_all().await?;
    world.model("lab/d").create(true).await?;
    secret(&world, "lab/d").await?;
    world.migrate(&["recover", "lab/d", "lab/old", GRANT_ADA]).await?;
    ensure!(
        is_refused(write_note(&through(&world, CAT, "lab/old"), "mine").await),
        "Cat may write"
    );
    Ok(write_note(&world.model("lab/old"), "Ada may").await.map(drop)?)
}

#[tokio::test]
async fn a_limit_outlasts_a_loss_that_comes_before_its_token_is_seen() -> Result<()> {
    let (world, liar) = with_three().await?;
    let _limit = limit_cat(&liar);
    copy_all(&world).await?;
    lose_and_salvage(&world, "lab/c").await?;
    import(&world, "hf_cat cat lab", &["--same-accounts"]).await?;
    ensure_cat_does_not_write(&world).await
}
