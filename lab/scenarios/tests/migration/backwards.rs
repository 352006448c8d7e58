//! A legacy hub whose refs go backwards, and commits that no ref reaches any more.

use anyhow::{Context, Result, ensure};
use lab_cluster::{Liar, Lie, Lying};
use lab_driver::{Content, Edit, Protocol};
use lab_scenarios::{eventually, overtake};
use serde_json::json;

use crate::world::{
    NOTE, Setup, World, catching, ensure_file, ensure_head, texts, weights, write_note,
};

const ID: &str = "ada/model";

catching!(
    one_false_listing_under_the_seal_moves_no_ref_back,
    catches_believing_it: "BUG_LISTING_BELIEVED" => "nothing was blocked",
    catches_forgetting_the_import: "BUG_IMPORT_FORGOTTEN" => "nothing was blocked"
);
async fn one_false_listing_under_the_seal_moves_no_ref_back(setup: Setup<'_>) -> Result<()> {
    for is_empty in [false, true] {
        let (mut world, liar) = World::with_liar(setup).await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        direct.create_branch("side", "main").await?;
        let stale = direct.refs().await?;
        let commit = direct.commit("side", &[Edit::Inline(NOTE, b"second")]).await?;
        let sealed = world.worker.gates.close("worker-after-seal")?;
        world.migrate(&["start"]).await?;
        sealed.reached().await?;
        let lying = liar.tell(if is_empty { Lie::no_refs(ID) } else { Lie::refs(ID, stale) });
        sealed.open();
        world.blocked_by("went-backwards").await?;
        lying.end();

        world.wait().await?;
        ensure!(model.resolve("side", NOTE).await?.commit == commit);
        ensure!(world.turn_off().await?.is_empty());
    }
    Ok(())
}

catching!(
    a_listing_that_lacks_an_acknowledged_write_blocks_the_switch,
    catches_no_record: "BUG_ACK_UNRECORDED" => "nothing was blocked",
    catches_an_old_excuse: "BUG_ANY_DELETION_EXCUSES" => "nothing was blocked"
);
async fn a_listing_that_lacks_an_acknowledged_write_blocks_the_switch(
    setup: Setup<'_>,
) -> Result<()> {
    for write in ["commit", "tag", "deletion", "commit to a branch made again"] {
        let (world, liar) = World::with_liar(setup).await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        direct.create_branch("side", "main").await?;
        let imported = world.worker.gates.close("worker-sealing")?;
        world.migrate(&["start"]).await?;
        imported.reached().await?;
        if write.ends_with("made again") {
            model.delete_branch("side").await?;
            model.create_branch("side", "main").await?;
        }
        let stale = direct.refs().await?;
        match write {
            "tag" => model.create_tag("v1", "main").await?,
            "deletion" => model.delete_branch("side").await?,
            _ => drop(model.commit("side", &[Edit::Inline(NOTE, b"second")]).await?),
        }
        let refs = model.refs().await?;
        let lying = liar.tell(Lie::refs(ID, stale));
        imported.open();
        world.blocked_by("went-backwards").await?;
        lying.end();
        world.wait().await?;
        ensure!(model.refs().await? == refs, "after a {write}");
    }
    Ok(())
}

#[tokio::test]
async fn a_listing_that_is_false_from_the_first_blocks_the_switch() -> Result<()> {
    for through_a_gateway in [false, true] {
        let (world, liar) = World::with_liar(Setup::default()).await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        let stale = direct.refs().await?;
        let commit = write_note(if through_a_gateway { &model } else { &direct }, "second").await?;
        let lying = liar.tell(Lie::refs(ID, stale));
        world.migrate(&["start"]).await?;
        world.blocked_by("went-backwards").await?;
        lying.end();
        world.wait().await?;
        ensure_head(&model, &commit, "second").await?;
    }
    Ok(())
}

#[tokio::test]
async fn the_operator_can_accept_a_branch_that_was_deleted_behind_the_gateways() -> Result<()> {
    let world = World::start().await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    direct.create_branch("side", "main").await?;
    let imported = world.worker.gates.close("worker-sealing")?;
    world.migrate(&["start"]).await?;
    imported.reached().await?;
    direct.delete_branch("side").await?;
    imported.open();
    world.blocked_by("went-backwards").await?;
    world.migrate(&["waive", ID, "went-backwards"]).await?;
    world.wait().await?;
    ensure!(texts(&model.refs().await?["branches"], "name") == ["main"]);
    Ok(())
}

catching!(
    the_commits_of_a_branch_that_is_deleted_before_the_switch_still_read_by_id,
    catches_importing_only_refs: "BUG_ONLY_REFS_IMPORTED" => "was lost"
);
async fn the_commits_of_a_branch_that_is_deleted_before_the_switch_still_read_by_id(
    setup: Setup<'_>,
) -> Result<()> {
    let mut world = World::with(setup).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let mut commits = Vec::new();
    let cases = [("a", &model, &model), ("b", &model, &direct), ("c", &direct, &model)];
    for (branch, committer, deleter) in cases {
        direct.create_branch(branch, "main").await?;
        let commit = committer.commit(branch, &[Edit::Inline(NOTE, branch.as_bytes())]).await?;
        deleter.delete_branch(branch).await?;
        ensure_file(&model, &commit, NOTE, branch.as_bytes()).await?;
        commits.push((commit, branch));
    }
    world.switch_all().await?;
    for (commit, branch) in &commits {
        ensure!(model.resolve(commit, NOTE).await.is_ok(), "a commit of {branch} was lost");
    }
    world.turn_off().await?;
    for (commit, branch) in commits {
        ensure_file(&model, &commit, NOTE, branch.as_bytes()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_stale_listing_does_not_make_a_missed_commit_look_deleted() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    direct.create_branch("side", "main").await?;
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let switch = async {
        world.switch_all().await?;
        Ok(liar.tell(Lie::refs(ID, direct.refs().await?)))
    };
    let edits = [Edit::Inline(NOTE, b"second")];
    let (commit, _lying) = overtake(on_its_way, model.commit("side", &edits), switch).await?;
    ensure!(model.resolve("side", NOTE).await?.commit == commit?, "the commit was lost");
    Ok(())
}

#[tokio::test]
async fn two_commits_with_one_parent_are_not_both_acknowledged_across_a_deletion() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let parent = model.resolve("main", NOTE).await?.commit;
    let commit = async |text: &str| {
        model
            .commit_after("main", Some(&parent), text, &[Edit::Inline(NOTE, text.as_bytes())])
            .await
    };
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let rival = async {
        world.switch_all().await?;
        commit("rival").await?;
        Ok(model.delete().await?)
    };
    let (late, ()) = overtake(on_its_way, commit("late"), rival).await?;
    ensure!(late.is_err(), "both were acknowledged");
    Ok(())
}

catching!(
    a_deletion_whose_gateway_dies_still_explains_the_missing_branch,
    catches_recording_it_late: "BUG_DELETION_RECORDED_LATE" => "the truth was refused"
);
async fn a_deletion_whose_gateway_dies_still_explains_the_missing_branch(
    setup: Setup<'_>,
) -> Result<()> {
    let mut world = World::with(setup).await?;
    let model = world.old_model(ID).await?;
    model.create_branch("side", "main").await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    let landed = world.gateway.gates.close("write-after-forward")?;
    let die = async {
        world.gateway.process.kill();
        Ok(())
    };
    ensure!(overtake(landed, model.delete_branch("side"), die).await?.0.is_err());
    world.gateway.process.restart().await?;
    world.migrate(&["start"]).await?;
    eventually("it switches", async || {
        let status = world.migrate(&["status", ID]).await?;
        ensure!(!status.to_string().contains("went-backwards"), "the truth was refused");
        Ok(status["stage"] == "switched")
    })
    .await
}

#[tokio::test]
async fn one_empty_list_of_large_files_hides_no_uncommitted_upload() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let content = Content::from(weights(1));
    let pointer = content.pointer().await;
    world.direct(ID).upload(Protocol::WholeFile, "main", &pointer, &content).await?;
    let lying = liar.tell(Lie::no_large_files(ID).once());
    world.switch_all().await?;
    ensure!(lying.times() == 1 && model.batch_download(&pointer).await.is_ok(), "it was lost");
    Ok(())
}

catching!(
    a_listing_that_lacks_a_write_from_before_the_start_blocks_the_switch,
    catches_ignoring_it: "BUG_EARLY_WRITE_IGNORED" => "nothing was blocked"
);
async fn a_listing_that_lacks_a_write_from_before_the_start_blocks_the_switch(
    setup: Setup<'_>,
) -> Result<()> {
    for write in ["commit", "tag", "deletion", "commit to a branch made again"] {
        let (world, liar) = World::with_liar(setup).await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        direct.create_branch("side", "main").await?;
        if write.ends_with("made again") {
            model.delete_branch("side").await?;
            model.create_branch("side", "main").await?;
        }
        let stale = direct.refs().await?;
        match write {
            "tag" => model.create_tag("v1", "main").await?,
            "deletion" => model.delete_branch("side").await?,
            _ => drop(model.commit("side", &[Edit::Inline(NOTE, b"second")]).await?),
        }
        let refs = model.refs().await?;
        let lying = liar.tell(Lie::refs(ID, stale));
        world.migrate(&["start"]).await?;
        world.blocked_by("went-backwards").await?;
        lying.end();
        world.wait().await?;
        ensure!(model.refs().await? == refs, "after a {write}");
    }
    Ok(())
}

/// Has the hub go on saying of `side`, by both routes, what it says now.
pub(crate) async fn freeze_side<'a>(
    world: &World,
    liar: &'a Liar,
) -> Result<impl FnOnce() -> [Lying; 2] + use<'a>> {
    const ROUTE: &str = "/api/models/ada/model/revision/side";
    let refs = Lie::refs(ID, world.direct(ID).refs().await?);
    let alone = match world.direct(ID).info("side").await {
        Ok(answer) => Lie::answer(ROUTE, answer),
        Err(_) => Lie::refuse(|_, path| path == ROUTE, 404, "RevisionNotFound"),
    };
    Ok(move || [refs, alone].map(|lie| liar.tell(lie)))
}

#[tokio::test]
async fn a_hub_that_is_stale_on_every_route_undoes_no_early_write_to_a_branch() -> Result<()> {
    for write in ["commit", "creation", "deletion"] {
        let (world, liar) = World::with_liar(Setup::default()).await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        if write != "creation" {
            direct.create_branch("side", "main").await?;
        }
        let go_stale = freeze_side(&world, &liar).await?;
        match write {
            "creation" => model.create_branch("side", "main").await?,
            "deletion" => model.delete_branch("side").await?,
            _ => drop(model.commit("side", &[Edit::Inline(NOTE, b"second")]).await?),
        }
        let (refs, lying) = (direct.refs().await?, go_stale());
        world.migrate(&["start"]).await?;
        world.blocked_by("went-backwards").await?;
        drop(lying);
        world.wait().await?;
        ensure!(model.refs().await? == refs && direct.refs().await? == refs, "after a {write}");
    }
    Ok(())
}

#[tokio::test]
async fn a_hub_that_makes_an_impossible_commit_is_sent_no_other() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    for branch in ["side", "other"] {
        model.create_branch(branch, "main").await?;
        direct.delete_branch(branch).await?;
    }
    let made = Lie::answer("", json!({ "commitOid": "1".repeat(40) }));
    let made = liar.tell(made.only(|_, path| path.contains("/ada/model/commit/")));
    world.migrate(&["start"]).await?;
    world.blocked_by("went-backwards").await?;
    assert_eq!(made.times(), 1);
    Ok(())
}

#[tokio::test]
async fn a_rename_does_not_let_a_stale_listing_undo_an_early_commit() -> Result<()> {
    const NEW: &str = "ada/new";
    let (world, liar) = World::with_liar(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    direct.create_branch("side", "main").await?;
    let stale = direct.refs().await?;
    model.commit("side", &[Edit::Inline(NOTE, b"second")]).await?;
    direct.client().post("/api/repos/move", &json!({ "fromRepo": ID, "toRepo": NEW })).await?;
    let lying = liar.tell(Lie::refs(NEW, stale));
    world.migrate(&["start"]).await?;
    world.blocked_by("went-backwards").await?;
    lying.end();
    world.wait().await?;
    ensure_file(&world.model(NEW), "side", NOTE, b"second").await
}

#[tokio::test]
async fn a_tag_that_a_gateway_has_moved_is_owed_only_its_last_place_after_a_rename() -> Result<()> {
    const NEW: &str = "ada/new";
    let (world, liar) = World::with_liar(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    model.create_tag("latest", "main").await?;
    let older = direct.refs().await?["tags"].clone();
    write_note(&model, "second").await?;
    model.delete_tag("latest").await?;
    model.create_tag("latest", "main").await?;
    let mut stale = direct.refs().await?;
    stale["tags"] = older;
    direct.client().post("/api/repos/move", &json!({ "fromRepo": ID, "toRepo": NEW })).await?;
    let lying = liar.tell(Lie::refs(NEW, stale));
    world.migrate(&["start"]).await?;
    world.blocked_by("went-backwards").await?;

    lying.end();
    world.wait().await?;
    ensure_file(&world.model(NEW), "latest", NOTE, b"second").await
}

#[tokio::test]
async fn a_tag_that_was_moved_between_renames_is_owed_only_its_last_place() -> Result<()> {
    const NAMES: [&str; 3] = [ID, "ada/second", "ada/third"];
    let (world, liar) = World::with_liar(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let rename = async |from: usize| {
        let names = json!({ "fromRepo": NAMES[from], "toRepo": NAMES[from + 1] });
        world.direct(ID).client().post("/api/repos/move", &names).await
    };
    world.old_model(ID).await?.create_tag("latest", "main").await?;
    let older = world.direct(ID).refs().await?["tags"].clone();
    rename(0).await?;
    world.model(NAMES[1]).delete_tag("latest").await?;
    rename(1).await?;
    let model = world.model(NAMES[2]);
    write_note(&model, "second").await?;
    model.create_tag("latest", "main").await?;
    let mut stale = world.direct(NAMES[2]).refs().await?;
    stale["tags"] = older;
    let lying = liar.tell(Lie::refs(NAMES[2], stale));
    world.migrate(&["start"]).await?;
    world.blocked_by("went-backwards").await?;

    lying.end();
    world.wait().await?;
    ensure_file(&model, "latest", NOTE, b"second").await
}

#[tokio::test]
async fn a_hub_that_is_stale_on_every_route_drops_no_early_tag() -> Result<()> {
    for write in ["creation", "deletion", "move back", "creation again"] {
        let (world, liar) = World::with_liar(Setup::default()).await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        let older = write_note(&direct, "older").await?;
        write_note(&direct, "newer").await?;
        if write != "creation" {
            direct.create_tag("side", "main").await?;
        }
        if write == "creation again" {
            model.delete_tag("side").await?;
        }
        let go_stale = freeze_side(&world, &liar).await?;
        if matches!(write, "deletion" | "move back") {
            model.delete_tag("side").await?;
        }
        match write {
            "deletion" => {}
            "move back" => model.create_tag("side", &older).await?,
            _ => model.create_tag("side", "main").await?,
        }
        let (refs, lying) = (direct.refs().await?, go_stale());
        world.migrate(&["start"]).await?;
        world.blocked_by("went-backwards").await?;
        drop(lying);
        world.wait().await?;
        ensure!(model.refs().await? == refs && direct.refs().await? == refs, "after a {write}");
    }
    Ok(())
}

#[tokio::test]
async fn a_listing_with_a_stale_main_blocks_the_switch_although_its_head_is_stored() -> Result<()> {
    for kind in ["tags", "branches"] {
        let (world, liar) = World::with_liar(Setup::default()).await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        let mut stale = direct.refs().await?;
        let commit = write_note(&direct, "second").await?;
        let (other, prefix) = ("other", if kind == "tags" { "tags" } else { "heads" });
        let listed = json!({ "name": other, "ref": format!("refs/{prefix}/{other}"), "targetCommit": commit });
        stale[kind].as_array_mut().context("no list")?.push(listed);
        match kind {
            "tags" => direct.create_tag(other, "main").await?,
            _ => direct.create_branch(other, "main").await?,
        }
        let lying = liar.tell(Lie::refs(ID, stale));
        world.migrate(&["start"]).await?;
        world.blocked_by("went-backwards").await?;
        lying.end();
        world.wait().await?;
        ensure_head(&model, &commit, "second").await?;
    }
    Ok(())
}

#[tokio::test]
async fn direct_writes_before_the_start_may_undo_those_of_gateways() -> Result<()> {
    let world = World::start().await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    model.create_branch("side", "main").await?;
    model.commit("side", &[Edit::Inline(NOTE, b"second")]).await?;
    model.create_tag("gone", "main").await?;
    model.create_tag("back", "main").await?;
    model.delete_tag("back").await?;
    direct.delete_branch("side").await?;
    direct.create_branch("side", "main").await?;
    // Otherwise this hub would not show which branch is the default, on which tags are tested.
    direct.commit("side", &[Edit::Inline(NOTE, b"other")]).await?;
    direct.delete_tag("gone").await?;
    direct.create_tag("back", "main").await?;
    let refs = model.refs().await?;
    world.switch_all().await?;
    ensure!(model.refs().await? == refs);
    Ok(())
}

#[tokio::test]
async fn no_ref_is_made_to_test_an_early_tag_if_the_default_is_in_doubt() -> Result<()> {
    for legacy in [&["--no-git-transport"][..], &["--git", "--no-git-transport"]] {
        for doubt in ["stale", "deleted directly", "made directly"] {
            let (world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
            let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
            direct.create_branch("trunk", "main").await?;
            world.migrate(&["waive", ID, "default-branch"]).await?;
            for tag in ["side", "back"] {
                model.create_tag(tag, "main").await?;
            }
            model.delete_tag("back").await?;
            model.create_tag("back", "main").await?;
            let go_stale = freeze_side(&world, &liar).await?;
            let deleter = if doubt == "deleted directly" { &direct } else { &model };
            deleter.delete_tag("side").await?;
            if doubt == "made directly" {
                direct.create_tag("side", "main").await?;
            }

            // Had some ref been made or deleted a moment ago, such a write could succeed.
            let writes = liar.tell(Lie::edit(
                |_, path| path.contains("/ada/model/branch/") || path.contains("/ada/model/tag/"),
                |_| {},
            ));
            let (refs, lying) = (direct.refs().await?, (doubt == "stale").then(go_stale));
            world.migrate(&["start"]).await?;
            world.blocked_by("went-backwards").await?;
            match lying {
                Some(lying) => drop(lying),
                None => drop(world.migrate(&["waive", ID, "went-backwards"]).await?),
            }
            world.wait().await?;
            ensure!(writes.times() == 0, "the hub was asked to make a ref");
            ensure!(model.refs().await? == refs && direct.refs().await? == refs);
        }
    }
    Ok(())
}
