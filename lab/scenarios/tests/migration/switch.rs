//! Requests and workers that race the switch.
//!
//! Where a scenario guards a rule of `models/`, it is run again with that rule taken out, and must
//! then see the wrong version.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use lab_driver::{Edit, Protocol};
use lab_scenarios::eventually;
use lab_scenarios::files::{MIB, noise};

use crate::world::{
    NO_TIMERS, NOTE, Setup, WEIGHTS, World, counted, ensure_file, ensure_head, texts, weights,
    write_note, write_note_meanwhile,
};

const ID: &str = "ada/model";

/// A worker that is held at a gate can take nothing else.
const ONE_JOB_EACH: &[&str] =
    &["--seal-patience=10m", "--migration-lease=10m", "--migration-jobs=1"];

/// Makes a test of a scenario, and one more for each bug that it must catch.
macro_rules! scenario {
    ($name:ident, $nodes:expr $(, $catches:ident: $bug:literal)*) => {
        mod $name {
            use super::*;

            #[tokio::test]
            async fn holds() -> Result<()> {
                super::$name(World::with(Setup { nodes: $nodes, ..Setup::default() }).await?).await
            }

            $(#[tokio::test]
            async fn $catches() -> Result<()> {
                let setup = Setup { nodes: $nodes, bug: Some($bug), ..Setup::default() };
                match super::$name(World::with(setup).await?).await {
                    Err(error) if error.to_string().starts_with("wrong version") => Ok(()),
                    Err(error) => Err(error),
                    Ok(()) => bail!("the bug went unnoticed"),
                }
            })*
        }
    };
}

/// Lets a process that has been released do whatever harm it can. Too short a time could only make
/// a scenario gentler.
async fn let_it_act() {
    tokio::time::sleep(Duration::from_secs(2)).await;
}

/// The same, but a planted bug must be caught however slow the machine, so its `harm` is awaited.
async fn let_it_act_or_await(world: &World, harm: impl Future<Output = Result<()>>) -> Result<()> {
    if world.has_a_bug {
        return harm.await;
    }
    let_it_act().await;
    Ok(())
}

#[tokio::test]
async fn a_gateway_that_last_saw_a_repository_unswitched_does_not_wait_for_a_frozen_hub()
-> Result<()> {
    let setup = Setup { nodes: &["--legacy-timeout=10m"], ..Setup::default() };
    let mut world = World::with(setup).await?;
    let model = world.old_model(ID).await?;
    let commit = model.resolve("main", NOTE).await?.commit;
    world.switch_all().await?;
    world.legacy.process.pause()?;
    tokio::time::timeout(Duration::from_secs(60), ensure_head(&model, &commit, "first")).await?
}

#[tokio::test]
async fn an_overwrite_during_the_copy_is_what_the_switch_lands_on() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    let copying = world.worker.gates.close("worker-mid-copy")?;
    world.migrate(&["start"]).await?;
    copying.reached().await?;
    let old = model.resolve("main", WEIGHTS).await?.commit;
    let new = model.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?.commit;
    copying.open();
    world.wait().await?;

    world.turn_off().await?;
    ensure_head(&model, &new, "first").await?;
    ensure_file(&model, "main", WEIGHTS, &weights(1)).await?;
    ensure_file(&model, &old, WEIGHTS, &weights(0)).await
}

scenario!(a_write_acknowledged_just_before_the_seal_is_kept, NO_TIMERS, catches_listing_first: "BUG_LIST_BEFORE_SEAL");
async fn a_write_acknowledged_just_before_the_seal_is_kept(world: World) -> Result<()> {
    let model = world.old_model(ID).await?;
    let sealing = world.worker.gates.close("worker-sealing")?;
    world.migrate(&["start"]).await?;
    sealing.reached().await?;
    let commit = write_note(&model, "second").await?;
    sealing.open();
    world.wait().await?;
    ensure_head(&model, &commit, "second").await
}

scenario!(a_write_that_lands_before_the_seal_keeps_its_id, NO_TIMERS);
async fn a_write_that_lands_before_the_seal_keeps_its_id(world: World) -> Result<()> {
    let model = world.old_model(ID).await?;
    let landed = world.gateway.gates.close("write-after-forward")?;
    let write = write_note_meanwhile(&model, "second");
    landed.reached().await?;
    // Another commit follows it, so that it is not the head that the switch sees.
    write_note(&world.direct(ID), "third").await?;
    world.switch_all().await?;
    landed.open();

    let commit = write.await??;
    let history = model.commits("main").await?;
    ensure!(
        history[1]["id"] == *commit && history[1]["authors"][0]["user"] == "ada",
        "{history:?}"
    );
    ensure_file(&model, "main", NOTE, b"third").await
}

scenario!(a_write_that_lands_under_the_seal_before_the_listing_keeps_its_id, NO_TIMERS);
async fn a_write_that_lands_under_the_seal_before_the_listing_keeps_its_id(
    world: World,
) -> Result<()> {
    let commit = write_under_the_seal(&world, "worker-after-seal").await?;
    ensure_head(&world.direct(ID), &commit, "second").await?;
    ensure_head(&world.model(ID), &commit, "second").await
}

scenario!(
    a_write_that_lands_under_the_seal_after_the_listing_is_applied_anew,
    NO_TIMERS,
    catches_no_check: "BUG_ACK_UNCHECKED",
    catches_not_waiting: "BUG_ACK_WHILE_SEALED"
);
async fn a_write_that_lands_under_the_seal_after_the_listing_is_applied_anew(
    mut world: World,
) -> Result<()> {
    let commit = write_under_the_seal(&world, "worker-before-switch").await?;
    ensure_head(&world.model(ID), &commit, "second").await?;
    let notes = world.turn_off().await?;
    ensure!(matches!(&notes[..], [note] if note.contains("applied anew")), "{notes:?}");
    ensure!(texts(&world.model(ID).refs().await?["branches"], "name") == ["main"]);
    Ok(())
}

/// Lets a commit that set out before the seal land while the worker is held at `gate`.
async fn write_under_the_seal(world: &World, gate: &str) -> Result<String> {
    let model = world.old_model(ID).await?;
    let (on_its_way, sealed) =
        (world.gateway.gates.close("write-before-forward")?, world.worker.gates.close(gate)?);
    let write = write_note_meanwhile(&model, "second");
    on_its_way.reached().await?;
    world.migrate(&["start"]).await?;
    sealed.reached().await?;
    on_its_way.open();
    eventually("the write lands", async || {
        Ok(counted(&world.gateway, "forwarded_writes").await? == 1)
    })
    .await?;
    let answered = eventually("the write is answered", async || Ok(write.is_finished()));
    let_it_act_or_await(world, answered).await?;
    sealed.open();
    world.wait().await?;
    Ok(write.await??)
}

scenario!(a_write_that_lands_after_the_switch_is_applied_anew, NO_TIMERS, catches_cached_authority: "BUG_CACHED_AUTHORITY");
async fn a_write_that_lands_after_the_switch_is_applied_anew(world: World) -> Result<()> {
    let model = world.old_model(ID).await?;
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let write = write_note_meanwhile(&model, "second");
    on_its_way.reached().await?;
    world.switch_all().await?;
    model.push(Protocol::Xet, "main", WEIGHTS, weights(1)).await?;
    on_its_way.open();

    ensure_head(&model, &write.await??, "second").await?;
    ensure_file(&model, "main", WEIGHTS, &weights(1)).await
}

#[tokio::test]
async fn a_commit_that_is_applied_anew_has_its_parent_checked_again() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let parent = model.resolve("main", NOTE).await?.commit;
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let edits = [Edit::Inline(NOTE, b"late")];
    let (late, rival) =
        tokio::join!(model.commit_after("main", Some(&parent), "Late", &edits), async {
            on_its_way.reached().await?;
            world.switch_all().await?;
            let rival = write_note(&model, "rival").await?;
            on_its_way.open();
            anyhow::Ok(rival)
        });
    // The legacy hub has made it, so it cannot be called refused.
    ensure!(late.as_ref().is_err_and(|error| error.status() == Some(503)), "{late:?}");
    ensure_head(&model, &rival?, "rival").await
}

#[tokio::test]
async fn a_switch_waits_for_a_new_branch_that_is_on_its_way() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let sealed = world.worker.gates.close("worker-after-seal")?;
    let (creation, switched) = tokio::join!(model.create_branch("side", "main"), async {
        on_its_way.reached().await?;
        world.migrate(&["start"]).await?;
        sealed.reached().await?;
        sealed.open();
        let early = world.migrate(&["wait", "--timeout=1s"]).await;
        on_its_way.open();
        ensure!(early.is_err(), "the switch did not wait");
        world.wait().await
    });
    switched?;
    creation?;
    ensure_file(&model, "side", NOTE, b"first").await
}

#[tokio::test]
async fn a_deletion_that_lands_after_the_switch_is_reported_as_unknown_and_not_replayed()
-> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    model.create_branch("side", "main").await?;
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let (deletion, switched) = tokio::join!(model.delete_branch("side"), async {
        on_its_way.reached().await?;
        world.switch_all().await?;
        on_its_way.open();
        anyhow::Ok(())
    });
    switched?;
    ensure!(deletion.as_ref().is_err_and(|error| error.status() == Some(503)), "{deletion:?}");
    ensure_file(&model, "side", NOTE, b"first").await
}

scenario!(a_read_never_shows_a_commit_that_the_switch_then_drops, NO_TIMERS, catches_no_check: "BUG_READ_UNCHECKED");
async fn a_read_never_shows_a_commit_that_the_switch_then_drops(world: World) -> Result<()> {
    let model = world.old_model(ID).await?;
    let sealed = world.worker.gates.close("worker-before-switch")?;
    world.migrate(&["start"]).await?;
    sealed.reached().await?;
    // As if from a gateway that died before it could acknowledge.
    write_note(&world.direct(ID), "never acknowledged").await?;
    let answered = world.gateway.gates.close("read-after-forward")?;
    let (read, released) = tokio::join!(model.resolve("main", NOTE), async {
        answered.reached().await?;
        answered.open();
        sealed.open();
        world.wait().await
    });
    released?;
    ensure_head(&model, &read?.commit, "first").await
}

scenario!(a_pull_of_the_imported_head_goes_on_through_a_seal, NO_TIMERS);
async fn a_pull_of_the_imported_head_goes_on_through_a_seal(world: World) -> Result<()> {
    let model = world.old_model(ID).await?;
    let sealed = world.worker.gates.close("worker-after-seal")?;
    world.migrate(&["start"]).await?;
    sealed.reached().await?;
    let commit = model.commit_of("main").await?;
    for revision in ["main", &commit] {
        ensure_file(&model, revision, NOTE, b"first").await?;
    }
    ensure!(world.stage(ID).await? == "sealed");
    ensure!(counted(&world.gateway, "broken_seals").await? == 0);
    sealed.open();
    world.wait().await?;
    ensure_head(&model, &commit, "first").await
}

#[tokio::test]
async fn a_listing_never_shows_a_commit_that_the_switch_then_drops() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let sealed = world.worker.gates.close("worker-before-switch")?;
    world.migrate(&["start"]).await?;
    sealed.reached().await?;
    write_note(&world.direct(ID), "never acknowledged").await?;
    // It waits for the seal, and so breaks it.
    let shown = texts(&model.client().get("/api/models?author=ada").await?, "sha").remove(0);
    sealed.open();
    world.wait().await?;
    ensure_head(&model, &shown, "never acknowledged").await
}

scenario!(
    anyone_kept_waiting_breaks_the_seal_and_its_worker_cannot_use_the_next,
    &["--migration-lease=10m", "--migration-jobs=1"],
    catches_comparing_states: "BUG_SWITCH_ON_STATE"
);
async fn anyone_kept_waiting_breaks_the_seal_and_its_worker_cannot_use_the_next(
    world: World,
) -> Result<()> {
    let model = world.old_model(ID).await?;
    let stalled = world.worker.gates.close("worker-before-switch")?;
    world.migrate(&["start"]).await?;
    stalled.reached().await?;
    let other = world.another_worker().await?;
    let sealed_again = other.gates.close("worker-after-seal")?;
    write_note(&model, "second").await?;
    ensure!(counted(&world.gateway, "broken_seals").await? == 1);

    let caught_up = other.gates.close("worker-sealing")?;
    hand_to_another_worker(&world).await?;
    caught_up.reached().await?;
    // It sets out before writes are held, and lands after the last import.
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let write = write_note_meanwhile(&model, "third");
    on_its_way.reached().await?;
    let imported = other.gates.close("worker-after-refs")?;
    caught_up.open();
    imported.reached().await?;
    on_its_way.open();
    let commit = write.await??;
    imported.open();
    sealed_again.reached().await?;
    stalled.open();
    let switched = eventually("it switches", async || Ok(world.stage(ID).await? == "switched"));
    let_it_act_or_await(&world, switched).await?;
    sealed_again.open();
    world.wait().await?;
    ensure_head(&model, &commit, "third").await
}

scenario!(a_stalled_worker_cannot_put_older_refs_under_a_seal, ONE_JOB_EACH, catches_no_fence: "BUG_REFS_UNFENCED");
async fn a_stalled_worker_cannot_put_older_refs_under_a_seal(world: World) -> Result<()> {
    let model = world.old_model(ID).await?;
    let stalled = world.worker.gates.close("worker-before-refs")?;
    world.migrate(&["start"]).await?;
    stalled.reached().await?;
    let commit = write_note(&model, "second").await?;

    let other = world.another_worker().await?;
    let sealed = other.gates.close("worker-before-switch")?;
    hand_to_another_worker(&world).await?;
    sealed.reached().await?;
    stalled.open();
    // Only the stalled worker can switch this one, and only once it has ended its turn.
    world.direct("ada/next").create(false).await?;
    world.migrate(&["start", "--repository=ada/next"]).await?;
    let has_gone_on = async || Ok(world.stage("ada/next").await.is_ok_and(|it| it == "switched"));
    eventually("the stalled worker has gone on", has_gone_on).await?;
    sealed.open();
    world.wait().await?;
    ensure_head(&model, &commit, "second").await
}

#[tokio::test]
async fn a_stalled_worker_cannot_give_a_tag_the_object_of_an_earlier_one() -> Result<()> {
    let legacy = &["--git", "--tag-object-ids"];
    let world = World::with(Setup { legacy, nodes: ONE_JOB_EACH, ..Setup::default() }).await?;
    let model = world.old_model(ID).await?;
    let checkout = crate::git::Checkout::of(&world, ID, crate::world::ADA).await?;
    checkout.run("git tag -am Old v1; git push -q --tags").await?;
    world.migrate(&["waive", "*", "git"]).await?;
    list_the_hub(&world).await?;
    let stalled = world.worker.gates.close("worker-before-tag-objects")?;
    world.migrate(&["start", "--repository", ID]).await?;
    stalled.reached().await?;
    let commit = checkout.run("git tag -f v1; git push -qf --tags; git rev-parse HEAD").await?;

    let other = world.another_worker().await?;
    let sealed = other.gates.close("worker-before-switch")?;
    hand_to_another_worker(&world).await?;
    sealed.reached().await?;
    stalled.open();
    // Only the stalled worker can switch this one, and only once it has ended its turn.
    world.direct("ada/next").create(false).await?;
    world.migrate(&["start", "--repository=ada/next"]).await?;
    let has_gone_on = async || Ok(world.stage("ada/next").await.is_ok_and(|it| it == "switched"));
    eventually("the stalled worker has gone on", has_gone_on).await?;
    sealed.open();
    world.wait().await?;
    assert_eq!(texts(&model.refs().await?["tags"], "targetCommit"), [commit]);
    Ok(())
}

scenario!(a_commit_that_a_stalled_worker_stored_has_not_been_switched, ONE_JOB_EACH, catches_trusting_it: "BUG_STORED_MEANS_IMPORTED");
async fn a_commit_that_a_stalled_worker_stored_has_not_been_switched(world: World) -> Result<()> {
    let model = world.old_model(ID).await?;
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let write = write_note_meanwhile(&model, "second");
    on_its_way.reached().await?;
    list_the_hub(&world).await?;
    let stalled = world.worker.gates.close("worker-before-listing")?;
    let stored = world.worker.gates.close("worker-before-refs")?;
    world.migrate(&["start", "--repository", ID]).await?;
    stalled.reached().await?;

    let other = world.another_worker().await?;
    let sealed = other.gates.close("worker-before-switch")?;
    hand_to_another_worker(&world).await?;
    sealed.reached().await?;
    on_its_way.open();
    eventually("the write lands", async || {
        Ok(counted(&world.gateway, "forwarded_writes").await? == 1)
    })
    .await?;
    stalled.open();
    stored.reached().await?;
    sealed.open();
    ensure_head(&model, &write.await??, "second").await
}

#[tokio::test]
async fn a_worker_that_stalls_past_its_lease_and_wakes_after_the_switch_changes_nothing()
-> Result<()> {
    let mut world =
        World::with(Setup { nodes: &["--migration-lease=2s"], ..Setup::default() }).await?;
    let model = world.old_model(ID).await?;
    world.direct(ID).create_branch("side", "main").await?;
    let stalled = world.worker.gates.close("worker-before-refs")?;
    world.migrate(&["start"]).await?;
    stalled.reached().await?;
    crate::world::freeze(&mut world.worker)?;
    let _other = world.another_worker().await?;
    world.wait().await?;
    let commit = write_note(&model, "second").await?;
    model.delete_branch("side").await?;

    stalled.open();
    world.worker.process.resume()?;
    let_it_act().await;
    ensure!(world.turn_off().await?.is_empty());
    ensure!(texts(&model.refs().await?["branches"], "name") == ["main"]);
    ensure_head(&model, &commit, "second").await
}

scenario!(a_worker_imports_nothing_under_the_seal_of_another, ONE_JOB_EACH);
async fn a_worker_imports_nothing_under_the_seal_of_another(world: World) -> Result<()> {
    let model = world.old_model(ID).await?;
    let stalled = world.worker.gates.close("worker-after-settling")?;
    world.migrate(&["start"]).await?;
    stalled.reached().await?;
    let other = world.another_worker().await?;
    let sealed = other.gates.close("worker-before-switch")?;
    hand_to_another_worker(&world).await?;
    sealed.reached().await?;

    // It is too large to be copied on the spot, and nobody is let copy it later.
    let _no_copies =
        [world.worker.gates.close("worker-mid-copy")?, other.gates.close("worker-mid-copy")?];
    world.direct(ID).push(Protocol::WholeFile, "main", WEIGHTS, noise(1, 17 * MIB)).await?;
    stalled.open();
    let_it_act().await;
    sealed.open();
    eventually("it switches", async || Ok(world.stage(ID).await? == "switched")).await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

scenario!(a_stalled_round_of_verify_hides_no_repository_from_the_next, ONE_JOB_EACH);
async fn a_stalled_round_of_verify_hides_no_repository_from_the_next(world: World) -> Result<()> {
    world.old_model(ID).await?;
    world.migrate(&["start", "--account", "bob"]).await?;
    world.wait().await?;
    let verify = || world.gateway.operator.command(&["migrate", "verify"]);
    let first = world.worker.gates.close("worker-before-enrolling")?;
    let _given_up = verify()?.spawn()?;
    first.reached().await?;
    let other = world.another_worker().await?;
    let second = other.gates.close("worker-before-enrolling")?;
    let mut verifying = verify()?.spawn()?;
    second.reached().await?;

    // While no job is taken, the rounds queue theirs in the wrong order.
    world.migrate(&["pause"]).await?;
    for round in [second, first] {
        let_it_act().await;
        round.open();
    }
    let_it_act().await;
    world.migrate(&["resume"]).await?;
    ensure!(!verifying.wait().await?.success(), "a repository that has not switched has passed");
    Ok(())
}

/// Starts the migration for another repository. One that a gateway has seen has a job already. If a worker
/// stalled in that before it had listed the hub, the listing would hand the job over at a time of its own.
async fn list_the_hub(world: &World) -> Result<()> {
    world.direct("ada/first").create(false).await?;
    world.migrate(&["start", "--repository=ada/first"]).await?;
    world.wait().await
}

/// Starting a repository again takes its job from whoever holds it.
async fn hand_to_another_worker(world: &World) -> Result<()> {
    world.migrate(&["start", "--repository", ID]).await.map(drop)
}
