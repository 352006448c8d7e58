//! A legacy hub that falsely denies a repository, or shows another in its place.

use anyhow::{Context, Result, ensure};
use lab_cluster::{ADMIN_TOKEN, LEGACY_TOKEN, Lie};
use lab_driver::{Client, Content, Edit, Protocol, Repository};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::old_purges::purge_as_of_old;
use lab_scenarios::{eventually, overtake};
use reqwest::Method;
use serde_json::Value;

use crate::salvage::legacy_id;
use crate::world::{
    BOB, NOTE, Setup, WEIGHTS, World, catching, ensure_file, ensure_refused, status, texts,
    weights, write_note, write_note_meanwhile,
};

const ID: &str = "ada/model";
const SECRET: &str = "secret.bin";

/// A repository with an upload that came through the gateway, and a file that was purged there.
async fn used_model(world: &World) -> Result<Repository> {
    let model = world.old_model(ID).await?;
    model.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?;
    let secret = model.push(Protocol::WholeFile, "main", SECRET, weights(2)).await?;
    purge_as_of_old(&world.gateway, &model, &secret.pointer.sha256).await?;
    Ok(model)
}

async fn ensure_as_it_was(model: &Repository) -> Result<()> {
    ensure!(model.resolve("main", SECRET).await.is_err(), "a purged file came back");
    ensure_file(model, "main", WEIGHTS, &weights(1)).await
}

/// Collects at once, and returns how many bytes of objects are left.
pub(crate) async fn collect(world: &World) -> Result<u64> {
    world.gateway.operator.run(&["gc", "run", "--grace=0s"]).await?;
    Ok(world.gateway.objects()?.iter().map(|(_, bytes)| bytes).sum())
}

async fn rename(world: &World, from: &str, to: &str) -> Result<()> {
    let names = serde_json::json!({ "fromRepo": from, "toRepo": to });
    world.direct(from).client().post("/api/repos/move", &names).await?;
    Ok(())
}

async fn set_aside(world: &World) -> Result<Vec<Value>> {
    Ok(serde_json::from_value(world.migrate(&["set-aside"]).await?)?)
}

catching!(
    a_denied_repository_keeps_its_files_and_its_purges_and_returns,
    catches_retiring_it: "BUG_DENIAL_RETIRES" => "was collected"
);
async fn a_denied_repository_keeps_its_files_and_its_purges_and_returns(
    setup: Setup<'_>,
) -> Result<()> {
    for lie in [Lie::no_repository(ID).once(), Lie::no_repository(ID), Lie::other_incarnation(ID)] {
        let (mut world, liar) = World::with_liar(setup).await?;
        let model = used_model(&world).await?;
        let stored = collect(&world).await?;

        let lying = liar.tell(lie);
        let _may_fail = model.refs().await;
        ensure!(lying.times() > 0);
        ensure!(model.resolve("main", SECRET).await.is_err(), "a purged file came back");
        ensure!(collect(&world).await? == stored, "our copy was collected");
        lying.end();

        model.refs().await?;
        ensure_as_it_was(&model).await?;
        world.switch_all().await?;
        world.legacy.process.kill();
        ensure_as_it_was(&model).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_purge_while_the_hub_shows_a_false_id_takes_nothing_and_can_be_made_afterwards()
-> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let secret = model.push(Protocol::WholeFile, "main", SECRET, weights(2)).await?;
    let lying = liar.tell(Lie::other_incarnation(ID));
    assert_eq!(status(model.purge(&secret.pointer.sha256).await), 409);
    model.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?;
    lying.end();
    world.switch_all().await?;
    ensure_file(&model, "main", SECRET, &weights(2)).await?;
    model.purge(&secret.pointer.sha256).await?;
    ensure_as_it_was(&model).await
}

catching!(
    a_denial_after_the_start_blocks_the_migration_until_the_hub_is_right,
    catches_a_birth_over_it: "BUG_BORN_OVER_SET_ASIDE" => "it was shadowed"
);
async fn a_denial_after_the_start_blocks_the_migration_until_the_hub_is_right(
    setup: Setup<'_>,
) -> Result<()> {
    for lie in [Lie::no_repository(ID), Lie::other_incarnation(ID)] {
        let (mut world, liar) = World::with_liar(setup).await?;
        let model = used_model(&world).await?;
        world.migrate(&["start", "--no-switch"]).await?;
        world.wait().await?;
        let stored = collect(&world).await?;

        let lying = liar.tell(lie);
        world.migrate(&["start", "--repository", ID]).await?;
        world.blocked_by("denied").await?;
        ensure!(collect(&world).await? == stored, "our copy was collected");
        ensure!(texts(&set_aside(&world).await?.into(), "cause") == ["unexplained"]);
        let Err(refusal) = model.create(false).await else { anyhow::bail!("it was shadowed") };
        // Many a passing trouble is a 503 too.
        ensure!(
            refusal.status() == Some(503) && refusal.to_string().contains("set-aside"),
            "{refusal}"
        );
        lying.end();

        world.wait().await?;
        ensure!(set_aside(&world).await?.is_empty() && world.stage(ID).await? == "switched");
        world.turn_off().await?;
        ensure_as_it_was(&model).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_silent_hub_is_not_taken_to_lack_a_repository_that_it_did_not_list() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model("ada/listed").await?;
    let model = world.old_model(ID).await?;
    let _unlisted = liar.tell(Lie::unlisted(ID));
    world.switch_all().await?;
    // This makes the gateway learn that the listing has ended.
    world.model("ada/new").create(false).await?;

    let silence = liar.tell(Lie::refuse(|_, _| true, 503, "Unavailable"));
    let (read, created) = tokio::join!(model.refs(), model.create(false));
    let statuses = [status(read), status(created)];
    ensure!(statuses == [503, 503], "the name was taken to be free: {statuses:?}");
    silence.end();
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_hub_that_restarts_on_an_empty_directory_destroys_nothing() -> Result<()> {
    let mut world = World::start().await?;
    let model = used_model(&world).await?;
    let stored = collect(&world).await?;
    let (data, unmounted) = (world.legacy.data(), world.legacy.data().with_extension("unmounted"));
    world.legacy.process.kill();
    std::fs::rename(&data, &unmounted)?;
    world.legacy.process.restart().await?;
    ensure!(model.refs().await.is_err() && collect(&world).await? == stored, "it was collected");

    world.legacy.process.kill();
    std::fs::remove_dir_all(&data)?;
    std::fs::rename(&unmounted, &data)?;
    world.legacy.process.restart().await?;
    world.switch_all().await?;
    world.turn_off().await?;
    ensure_as_it_was(&model).await
}

#[tokio::test]
async fn a_repository_that_is_denied_while_it_is_copied_is_copied_to_the_end() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let large = noise(1, 17 * MIB);
    world.direct(ID).push(Protocol::WholeFile, "main", WEIGHTS, large.clone()).await?;
    let copying = world.worker.gates.close("worker-before-copy")?;
    world.migrate(&["start"]).await?;
    copying.reached().await?;
    let lying = liar.tell(Lie::no_repository(ID));
    copying.open();
    eventually("it is set aside", async || Ok(!set_aside(&world).await?.is_empty())).await?;
    world.migrate(&["start", "--repository", ID]).await?;
    world.blocked_by("denied").await?;
    lying.end();

    world.wait().await?;
    world.legacy.process.kill();
    ensure_file(&model, "main", WEIGHTS, &large).await
}

#[tokio::test]
async fn only_the_operator_gives_up_a_repository_that_was_deleted_directly() -> Result<()> {
    let world = World::start().await?;
    let model = used_model(&world).await?;
    let id = model.info("main").await?["_id"].as_str().unwrap_or_default().to_owned();
    ensure!(world.migrate(&["drop", ID, &id]).await.is_err(), "a live repository was dropped");
    world.direct(ID).delete().await?;
    ensure!(model.refs().await.is_err() && collect(&world).await? > 0, "it was collected");
    ensure!(texts(&set_aside(&world).await?.into(), "legacy_id") == [&*id]);
    world.switch_all().await?;

    ensure!(world.migrate(&["drop", ID, "another"]).await.is_err());
    world.migrate(&["drop", ID, &id]).await?;
    ensure!(set_aside(&world).await?.is_empty() && collect(&world).await? < MIB as u64);
    Ok(model.create(false).await?)
}

catching!(
    a_deletion_through_a_gateway_frees_the_copy_and_no_stale_answer_undoes_it,
    catches_adopting_it_again: "BUG_DELETED_ADOPTED_AGAIN" => "came back"
);
async fn a_deletion_through_a_gateway_frees_the_copy_and_no_stale_answer_undoes_it(
    setup: Setup<'_>,
) -> Result<()> {
    let (world, liar) = World::with_liar(setup).await?;
    let model = used_model(&world).await?;
    // The hub confirms the deletion and goes on showing the repository, as a stale replica would.
    let _stale = liar.tell(Lie::refuse(|method, _| method == Method::DELETE, 200, ""));
    model.delete().await?;
    world.switch_all().await?;
    ensure!(model.refs().await.is_err(), "a deleted repository came back");
    ensure!(collect(&world).await? < MIB as u64 && set_aside(&world).await?.is_empty());
    Ok(())
}

catching!(
    a_deletion_that_the_hub_refuses_gives_up_nothing,
    catches_retiring_it: "BUG_REFUSED_DELETION_RETIRES" => "it was collected"
);
async fn a_deletion_that_the_hub_refuses_gives_up_nothing(setup: Setup<'_>) -> Result<()> {
    let (world, liar) = World::with_liar(setup).await?;
    let model = used_model(&world).await?;
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let deny = async {
        let deletion = Lie::refuse(|method, _| method == Method::DELETE, 404, "RepoNotFound");
        Ok([liar.tell(deletion), liar.tell(Lie::no_repository(ID))])
    };
    let (deletion, lies) = overtake(on_its_way, model.delete(), deny).await?;
    ensure!(deletion.is_err() && collect(&world).await? > MIB as u64, "it was collected");
    drop(lies);
    ensure_as_it_was(&model).await
}

#[tokio::test]
async fn an_unanswered_deletion_frees_the_name_only_if_no_commit_has_followed_it() -> Result<()> {
    for is_deleted_again in [false, true] {
        let (mut world, liar) = World::with_liar(Setup::default()).await?;
        let model = used_model(&world).await?;
        world.migrate(&["start", "--no-switch"]).await?;
        world.wait().await?;
        let _unanswered = liar.tell(Lie::refuse(|method, _| method == Method::DELETE, 500, ""));
        ensure!(status(model.delete().await) == 503);
        model.push(Protocol::WholeFile, "main", "later.bin", weights(3)).await?;

        if is_deleted_again {
            // This one lands, and loses its answer.
            ensure!(status(model.delete().await) == 503);
            world.direct(ID).delete().await?;
            model.create(false).await?;
            continue;
        }
        let lies = [liar.tell(Lie::no_repository(ID)), liar.tell(Lie::unlisted(ID))];
        let Err(refusal) = model.create(false).await else { anyhow::bail!("it was shadowed") };
        ensure!(refusal.to_string().contains("set-aside"), "{refusal}");
        drop(lies);
        world.switch_all().await?;
        world.turn_off().await?;
        ensure_file(&model, "main", "later.bin", &weights(3)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn nor_does_a_copy_under_a_name_that_the_repository_had_for_a_while() -> Result<()> {
    let (world, liar) = World::with_liar(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let model = used_model(&world).await?;
    world.old_model("ada/other").await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    world.migrate(&["pause"]).await?;
    let _unanswered = liar.tell(Lie::refuse(|method, _| method == Method::DELETE, 500, ""));
    ensure!(status(model.delete().await) == 503);
    for (from, to) in [(ID, "ada/brief"), ("ada/brief", ID)] {
        world.model(from).push(Protocol::WholeFile, "main", from, weights(3)).await?;
        let names = serde_json::json!({ "fromRepo": from, "toRepo": to });
        world.direct(from).client().post("/api/repos/move", &names).await?;
    }

    let _lies = [liar.tell(Lie::no_repository(ID)), liar.tell(Lie::unlisted(ID))];
    let Err(refusal) = model.create(false).await else { anyhow::bail!("it was shadowed") };
    ensure!(refusal.to_string().contains("set-aside"), "{refusal}");
    Ok(())
}

#[tokio::test]
async fn a_rename_frees_a_name_only_while_the_hub_has_the_repository_elsewhere() -> Result<()> {
    for is_renamed_back in [true, false] {
        let (mut world, liar) =
            World::with_liar(Setup { legacy: &["--git"], ..Setup::default() }).await?;
        let model = used_model(&world).await?;
        world.old_model("ada/other").await?;
        world.migrate(&["start", "--no-switch"]).await?;
        world.wait().await?;
        // So the gateway learns of the first rename, and nobody of the second.
        world.worker.process.kill();
        rename(&world, ID, "ada/brief").await?;
        let _redirected = model.refs().await;
        write_note(&world.model("ada/brief"), "moved").await?;
        ensure!(texts(&set_aside(&world).await?.into(), "cause") == ["renamed"]);
        rename(&world, "ada/brief", if is_renamed_back { ID } else { "ada/third" }).await?;

        let lies = [liar.tell(Lie::no_repository(ID)), liar.tell(Lie::unlisted(ID))];
        if !is_renamed_back {
            model.create(false).await?;
            continue;
        }
        let Err(refusal) = model.create(false).await else { anyhow::bail!("it was shadowed") };
        ensure!(refusal.to_string().contains("set-aside"), "{refusal}");
        drop(lies);
        ensure_file(&model, "main", NOTE, b"moved").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_repository_that_was_renamed_back_is_missed_when_the_hub_denies_it() -> Result<()> {
    let (world, liar) = World::with_liar(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let model = used_model(&world).await?;
    world.old_model("ada/other").await?;
    for (from, to) in [(ID, "ada/brief"), ("ada/brief", ID)] {
        rename(&world, from, to).await?;
        let _redirected = world.model(from).refs().await;
    }
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    world.migrate(&["drop", "ada/brief", &legacy_id(&model).await?]).await?;

    let lying = liar.tell(Lie::no_repository(ID));
    world.migrate(&["start", "--repository", ID]).await?;
    world.blocked_by("denied").await?;
    lying.end();
    world.switch_all().await?;
    ensure_as_it_was(&model).await
}

#[tokio::test]
async fn no_repository_is_born_over_one_that_the_hub_falsely_denies() -> Result<()> {
    let lies = [
        (Lie::no_repository(ID), false),
        (Lie::no_repository(ID), true),
        (Lie::demoted(LEGACY_TOKEN, BOB), false),
    ];
    for (lie, as_operator) in lies {
        let (world, liar) = World::with_liar(Setup::default()).await?;
        let (model, direct) = (world.model(ID), world.direct(ID));
        direct.create(true).await?;
        direct.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
        let listed = world.worker.gates.close("worker-before-enrolling")?;
        world.migrate(&["start"]).await?;
        listed.reached().await?;

        let lying = liar.tell(lie);
        let operator = Client::new(&world.gateway.url).token(ADMIN_TOKEN).model(ID);
        let created = if as_operator { &operator } else { &model }.create(false).await;
        ensure!(created.is_err_and(|error| error.status() == Some(409)), "it was shadowed");
        lying.end();
        listed.open();
        world.wait().await?;
        ensure_file(&model, "main", WEIGHTS, &weights(0)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn no_repository_is_born_while_the_hub_hides_others_from_the_operator() -> Result<()> {
    for is_other_private in [false, true] {
        let (world, liar) = World::with_liar(Setup::default()).await?;
        world.direct("lab/other").create(is_other_private).await?;
        world.direct(ID).create(true).await?;
        // Workers list the hub to its end without this repository, as a lesser token would.
        let unlisted = liar.tell(Lie::unlisted(ID));
        world.migrate(&["start", "--no-switch"]).await?;
        world.wait().await?;
        unlisted.end();

        let _demoted = liar.tell(Lie::demoted(LEGACY_TOKEN, BOB));
        let operator = Client::new(&world.gateway.url).token(ADMIN_TOKEN).model(ID);
        ensure!(operator.create(false).await.is_err(), "it was shadowed");
    }
    Ok(())
}

#[tokio::test]
async fn a_hub_that_fails_is_not_taken_to_deny_a_repository_that_is_set_aside() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    let denial = liar.tell(Lie::no_repository(ID));
    world.migrate(&["start", "--repository", ID]).await?;
    world.blocked_by("denied").await?;
    world.migrate(&["pause"]).await?;
    // Unlike the denial, this refusal does not say that the repository is missing.
    let _failure = liar.tell(Lie::refuse(|_, path| path.contains(ID), 400, ""));
    denial.end();
    let answer = model.refs().await;
    ensure!(!answer.is_err_and(|error| error.code() == Some("RepoNotFound")), "it was denied");
    Ok(())
}

#[tokio::test]
async fn a_write_under_way_is_not_refused_for_a_denial_that_has_passed() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let content = Content::from(weights(1));
    let pointer = content.pointer().await;
    let actions = model.batch_upload(&pointer).await?.context("nowhere to upload")?;
    let denial = liar.tell(Lie::no_repository(ID));
    ensure!(model.refs().await.is_err());
    denial.end();
    Ok(model.client().put(&actions, &pointer, &content).await?)
}

#[tokio::test]
async fn a_commit_of_a_file_that_was_uploaded_during_a_denial_is_never_blamed() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let content = Content::from(weights(1));
    let pointer = content.pointer().await;
    let held = world.gateway.gates.close("upload-before-legacy")?;
    let upload = model.upload(Protocol::Xet, "main", &pointer, &content);
    let deny = async { Ok(liar.tell(Lie::no_repository(ID))) };
    let (uploaded, denial) = overtake(held, upload, deny).await?;
    // The file has its root, but the hub lacks it, so the upload is not acknowledged.
    ensure!(uploaded.is_err_and(|error| error.status() == Some(503)));
    denial.end();

    // The hub refuses the commit for the file that it lacks, and then denies the repository again.
    let edits = [Edit::Large(WEIGHTS, &pointer)];
    let held = world.gateway.gates.close("upload-before-legacy")?;
    let deny = async {
        let is_commit = |_: &Method, path: &str| path.contains("/commit/");
        let elsewhere =
            move |method: &Method, path: &str| path.contains(ID) && !is_commit(method, path);
        Ok(liar.tell(Lie::no_repository(ID).only(elsewhere)))
    };
    let (committed, denial) = overtake(held, model.commit("main", &edits), deny).await?;
    ensure!(committed.is_err_and(|error| error.status() != Some(400)), "the user was blamed");
    denial.end();

    model.commit("main", &edits).await?;
    ensure!(world.direct(ID).pull(Protocol::WholeFile, "main", WEIGHTS).await? == weights(1));
    Ok(())
}

#[tokio::test]
async fn nor_is_a_commit_of_a_file_that_the_hub_pretends_to_have() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let pretending = liar.tell(Lie::edit(
        |_, path| path.ends_with("/objects/batch"),
        |answer| {
            let object = &mut answer["objects"][0];
            if object["actions"]["upload"].is_object() {
                object["actions"].take();
            }
        },
    ));
    let pushed = model.push(Protocol::Xet, "main", WEIGHTS, weights(1)).await;
    ensure!(pushed.is_err_and(|error| error.status() == Some(503)), "the user was blamed");
    pretending.end();
    model.push(Protocol::Xet, "main", WEIGHTS, weights(1)).await?;
    ensure_file(&world.direct(ID), "main", WEIGHTS, &weights(1)).await
}

#[tokio::test]
async fn a_private_upload_never_lands_in_the_next_repository_of_that_name() -> Result<()> {
    for protocol in Protocol::BOTH {
        let world = World::start().await?;
        let (model, direct) = (world.model(ID), world.direct(ID));
        direct.create(true).await?;
        let content = Content::from(weights(0));
        let pointer = content.pointer().await;
        let held = world.gateway.gates.close("upload-before-legacy")?;
        let remake = async {
            direct.delete().await?;
            Ok(direct.create(false).await?)
        };
        let _either_way =
            overtake(held, model.upload(protocol, "main", &pointer, &content), remake).await?;
        ensure!(direct.large_files().await?.is_empty(), "it landed on the legacy hub");
        world.switch_all().await?;
        ensure!(
            model.large_files().await?.is_empty() && model.resolve("main", NOTE).await.is_err()
        );
    }
    Ok(())
}

#[tokio::test]
async fn a_private_commit_never_lands_in_the_next_repository_of_that_name() -> Result<()> {
    let world = World::start().await?;
    let (model, direct) = (world.model(ID), world.direct(ID));
    direct.create(true).await?;
    // The stand-in gives equal ids to the first commits of repositories made in the same second.
    direct.commit("main", &[Edit::Inline("other.txt", b"first")]).await?;
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let remake = async {
        direct.delete().await?;
        Ok(direct.create(false).await?)
    };
    let edits = [Edit::Inline(NOTE, b"secret")];
    let (commit, ()) = overtake(on_its_way, model.commit("main", &edits), remake).await?;
    ensure!(commit.is_err() && direct.resolve("main", NOTE).await.is_err(), "it landed there");
    Ok(())
}

#[tokio::test]
async fn nor_does_a_private_commit_to_a_branch_that_does_not_exist() -> Result<()> {
    for (legacy, branch) in [(&[][..], "side"), (&["--born-empty"], "main")] {
        let world = World::with(Setup { legacy, ..Setup::default() }).await?;
        let (model, direct) = (world.model(ID), world.direct(ID));
        direct.create(true).await?;
        let on_its_way = world.gateway.gates.close("write-before-forward")?;
        let remake = async {
            on_its_way.reached().await?;
            direct.delete().await?;
            direct.create(false).await?;
            if branch != "main" {
                direct.create_branch(branch, "main").await?;
            }
            on_its_way.open();
            std::future::pending().await
        };
        let edits = [Edit::Inline(NOTE, b"secret")];
        let is_refused = tokio::select! {
            commit = model.commit(branch, &edits) => commit.is_err(),
            failed = remake => return failed,
        };
        ensure!(is_refused && direct.resolve(branch, NOTE).await.is_err(), "it landed there");
    }
    Ok(())
}

#[tokio::test]
async fn the_first_commit_of_an_empty_private_repository_is_still_made() -> Result<()> {
    let world = World::with(Setup { legacy: &["--born-empty"], ..Setup::default() }).await?;
    let model = world.model(ID);
    model.create(true).await?;
    write_note_meanwhile(&model, "first").await??;
    ensure_file(&model, "main", NOTE, b"first").await
}

#[tokio::test]
async fn a_private_commit_that_keeps_losing_races_is_never_sent_without_its_condition() -> Result<()>
{
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.model(ID), world.direct(ID));
    direct.create(true).await?;
    direct.commit("main", &[Edit::Inline("other.txt", b"first")]).await?;
    let losing = liar.tell(Lie::refuse(|_, path| path.contains("/commit/"), 412, ""));
    let commit = write_note_meanwhile(&model, "secret");
    eventually("it has lost many races", async || Ok(commit.is_finished() || losing.times() > 8))
        .await?;
    ensure!(!commit.is_finished(), "it was sent without a condition, and the refusal passed on");
    losing.end();
    commit.await??;
    ensure_file(&model, "main", NOTE, b"secret").await
}

#[tokio::test]
async fn a_hub_that_fails_one_question_is_not_taken_to_lack_an_unlisted_name() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model("lab/other").await?;
    let model = world.old_model(ID).await?;
    let unlisted = liar.tell(Lie::unlisted(ID));
    world.switch_all().await?;
    unlisted.end();
    let _failure = liar.tell(Lie::refuse(|_, path| path.contains(ID), 400, ""));
    let answer = model.refs().await;
    ensure!(!answer.is_err_and(|error| error.code() == Some("RepoNotFound")), "it was denied");
    ensure!(model.create(false).await.is_err(), "it was shadowed");
    Ok(())
}

#[tokio::test]
async fn a_verify_that_passed_on_an_empty_hub_hides_nothing_when_its_disk_is_back() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.restart_hub_empty().await?;
    world.switch_all().await?;
    ensure!(world.migrate(&["verify"]).await?["legacy_can_be_turned_off"] == false);
    world.restart_hub_whole().await?;
    ensure!(model.create(false).await.is_err(), "it was shadowed");
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_user_is_not_blamed_when_the_operators_token_loses_its_role() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    let demoted = liar.tell(Lie::demoted(LEGACY_TOKEN, BOB));
    // A 409 would tell `create_repo(exist_ok=True)` that the repository is there.
    let created = world.model("ada/new").create(false).await;
    ensure!(created.is_err_and(|error| error.status() == Some(503)), "it was said to exist");
    demoted.end();

    let held = world.gateway.gates.close("upload-before-legacy")?;
    let pushing = model.push(Protocol::Xet, "main", WEIGHTS, weights(1));
    let demote_for_a_while = async {
        held.reached().await?;
        let demoted = liar.tell(Lie::demoted(LEGACY_TOKEN, BOB));
        held.open();
        demoted.told(4).await
    };
    tokio::try_join!(async { Ok(pushing.await?) }, demote_for_a_while)?;
    ensure_file(&world.direct(ID), "main", WEIGHTS, &weights(1)).await
}

#[tokio::test]
async fn a_repository_that_is_set_aside_while_verify_adds_up_fails_it() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    let _never_copied = world.worker.gates.close("worker-before-copy")?;
    let added_up = world.gateway.gates.close("verify-after-adding-up")?;
    let show_and_deny = async {
        let late = world.old_model("ada/late").await?;
        eventually("it has a record", async || Ok(late.refs().await.is_ok())).await?;
        let denial = liar.tell(Lie::no_repository("ada/late"));
        eventually("it is set aside", async || {
            Ok(late.refs().await.is_err() && !set_aside(&world).await?.is_empty())
        })
        .await?;
        Ok(denial)
    };
    let (verdict, _denial) = overtake(added_up, world.migrate(&["verify"]), show_and_deny).await?;
    let refusal = verdict.err().context("verify passed")?;
    ensure!(format!("{refusal:#}").contains("ada/late"), "{refusal:#}");
    Ok(())
}

#[tokio::test]
async fn a_repository_that_returns_during_its_switch_still_verifies() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let id = model.info("main").await?["_id"].as_str().context("no id")?.to_owned();
    let sealed = world.worker.gates.close("worker-before-switch")?;
    world.migrate(&["start"]).await?;
    sealed.reached().await?;
    // This asks the hub, is told no, and asks again. So the copy is set aside and returns.
    let is_summary = |_: &_, path: &str| path == format!("/api/models/{ID}");
    let denial = liar.tell(Lie::refuse(is_summary, 404, "RepoNotFound").once());
    ensure!(world.migrate(&["drop", ID, &id]).await.is_err() && denial.times() == 1);
    sealed.open();
    world.wait().await?;
    world.turn_off().await.map(drop)
}

#[tokio::test]
async fn an_owner_is_not_told_that_she_may_not_write_when_her_repository_is_made_again()
-> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.direct(ID).create_branch("side", "main").await?;
    world.old_model("ada/other").await?;
    world.migrate(&["start", "--repository", "ada/other"]).await?;
    // The hub is never asked about the operator's token, so it passes the gate.
    let as_operator = Client::new(&world.gateway.url).token(ADMIN_TOKEN).model(ID);
    let asking = world.gateway.gates.close("admit-before-asking")?;
    let make_again = async {
        asking.reached().await?;
        as_operator.delete().await?;
        as_operator.create(false).await?;
        asking.open();
        anyhow::Ok(())
    };
    // A write that begins with a read would start again if it was held long, and rightly succeed.
    let (written, made) = tokio::join!(model.delete_branch("side"), make_again);
    made?;
    let refusal = format!("{:#}", written.err().context("its repository was deleted")?);
    ensure!(refusal.contains("404"), "{refusal}");
    Ok(())
}

#[tokio::test]
async fn an_upload_is_not_refused_because_another_request_brought_its_repository_back() -> Result<()>
{
    for lie in [Lie::no_repository(ID), Lie::other_incarnation(ID)] {
        let (world, liar) = World::with_liar(Setup::default()).await?;
        let model = world.old_model(ID).await?;
        let content = Content::from(weights(1));
        let pointer = content.pointer().await;
        let actions = model.batch_upload(&pointer).await?.context("nowhere to upload")?;
        let lying = liar.tell(lie);
        let _may_fail = model.large_files().await;
        ensure!(set_aside(&world).await?.len() == 1);
        lying.end();

        let between_reads = world.gateway.gates.close("copies-between-reads")?;
        let upload = model.client().put(&actions, &pointer, &content);
        overtake(between_reads, upload, async { Ok(model.large_files().await?) }).await?.0?;
    }
    Ok(())
}

#[tokio::test]
async fn a_repository_that_is_denied_as_soon_as_it_is_made_keeps_its_name() -> Result<()> {
    for was_deleted_before in [false, true] {
        let (mut world, liar) = World::with_liar(Setup::default()).await?;
        let model = world.model(ID);
        if was_deleted_before {
            world.old_model(ID).await?.delete().await?;
        }
        let lies = [liar.tell(Lie::no_repository(ID)), liar.tell(Lie::unlisted(ID))];
        model.create(false).await?;
        world.direct(ID).push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
        world.switch_all().await?;
        ensure!(model.create(false).await.is_err(), "it was shadowed");
        ensure!(world.migrate(&["verify"]).await.is_err(), "it was left behind");
        drop(lies);

        world.switch_all().await?;
        ensure!(set_aside(&world).await?.is_empty());
        world.turn_off().await?;
        ensure_file(&model, "main", WEIGHTS, &weights(0)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn an_owner_is_not_told_of_her_own_gate_when_her_repository_is_deleted() -> Result<()> {
    let world = World::with(Setup { legacy: &["--gated=ada/model"], ..Setup::default() }).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let asking = world.gateway.gates.close("admit-before-asking")?;
    let delete = async { Ok(direct.delete().await?) };
    let (written, ()) = overtake(asking, model.create_branch("side", "main"), delete).await?;
    ensure!(written.is_err_and(|error| error.status() == Some(404)));
    Ok(())
}

#[tokio::test]
async fn a_repository_that_verify_has_listed_is_not_taken_for_deleted_before_the_start()
-> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model("lab/older").await?;
    let model = world.old_model(ID).await?;
    model.info("main").await?;
    let (denial, hiding) = (liar.tell(Lie::no_repository(ID)), liar.tell(Lie::unlisted(ID)));
    ensure!(model.info("main").await.is_err());
    world.switch_all().await?;

    // Only the round's own listing is true.
    hiding.end();
    let listed = world.worker.gates.close("worker-before-enrolling")?;
    let hide = async { Ok(liar.tell(Lie::unlisted(ID))) };
    let (verdict, hiding) =
        lab_scenarios::overtake(listed, world.migrate(&["verify"]), hide).await?;
    ensure_refused(verdict, &[ID, "denied: "])?;

    drop((denial, hiding));
    world.switch_all().await?;
    world.migrate(&["verify"]).await.map(drop)
}
