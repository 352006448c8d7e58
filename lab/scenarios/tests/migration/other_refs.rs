//! Refs that are neither branches nor tags, and passed writes that do not say what they change.

use anyhow::{Result, ensure};
use axum::http::Method;
use lab_cluster::Lie;
use lab_driver::Edit;
use lab_scenarios::overtake;
use serde_json::json;

use crate::git::{Checkout, ID, switch_with_the_word, world_with_git};
use crate::world::{
    ADA, NOTE, Setup, World, ensure_file, ensure_head, ensure_refused, first_large_file, write_note,
};

/// Pushes a commit that follows `main` to `target`, by force.
async fn push_beside(checkout: &Checkout, text: &str, target: &str) -> Result<String> {
    checkout.run("git reset -q --hard origin/main").await?;
    checkout.push_note(text, &format!("--force {target}")).await
}

#[tokio::test]
async fn a_push_to_any_ref_survives_the_switch() -> Result<()> {
    let (mut world, _liar) = world_with_git(Setup::default()).await?;
    let (checkout, mut pushed) = (Checkout::of(&world, ID, ADA).await?, Vec::new());
    for (text, name) in
        [("a", "exps/1"), ("b", "exps/1"), ("c", "pr/1"), ("d", "pr/1"), ("e", "x/y")]
    {
        pushed
            .push((push_beside(&checkout, text, &format!("origin HEAD:refs/{name}")).await?, text));
    }
    checkout.run("git push -q origin :refs/x/y").await?;
    for reason in ["git", "pull-requests"] {
        world.migrate(&["waive", "*", reason]).await?;
    }
    world.migrate(&["start"]).await?;
    world.blocked_by("ref-name").await?;
    let blocked = world.migrate(&["status"]).await?["blocked"].to_string();
    ensure!(blocked.contains("refs/exps/1") && !blocked.contains("refs/x/y"), "{blocked}");
    world.migrate(&["waive", ID, "ref-name"]).await?;
    switch_with_the_word(&world).await?;
    world.turn_off().await?;
    for (commit, text) in pushed {
        ensure_file(&world.model(ID), &commit, NOTE, text.as_bytes()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn verify_keeps_and_names_a_ref_that_no_gateway_has_seen() -> Result<()> {
    let (mut world, _liar) = world_with_git(Setup::default()).await?;
    let (checkout, quiet) = (Checkout::of(&world, ID, ADA).await?, "lab/quiet");
    let model = world.old_model(quiet).await?;
    let hub = world.legacy.url.replace("//", &format!("//ada:{ADA}@"));
    checkout.run(&format!("git remote set-url origin {hub}/{quiet}; git fetch -q")).await?;
    let commit = push_beside(&checkout, "run", "origin HEAD:refs/exps/run").await?;
    switch_with_the_word(&world).await?;
    ensure_refused(world.migrate(&["verify"]).await, &["refs/exps/run"])?;
    world.migrate(&["waive", quiet, "ref-name"]).await?;
    world.turn_off().await?;
    ensure_file(&model, &commit, NOTE, b"run").await
}

#[tokio::test]
async fn a_stale_list_of_refs_does_not_hide_what_a_page_has_committed() -> Result<()> {
    for legacy in [&["--git"][..], &[]] {
        let (mut world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        direct.create_branch("side", "main").await?;
        let head = write_note(&direct, "main").await?;
        let listed = direct.client().get(&format!("/api/models/{ID}/refs")).await?;
        let stale = liar.tell(Lie::refs(ID, listed));
        let _page = liar.tell(Lie::answer("/lab/code/edit", json!({})));
        let edit = model.client().request(Method::POST, "/lab/code/edit").send();
        let effect = async { Ok(direct.commit("side", &[Edit::Inline(NOTE, b"edited")]).await?) };
        let gate = world.gateway.gates.close("passed-before-forward")?;
        ensure!(overtake(gate, edit, effect).await?.0?.status() == 200);
        world.migrate(&["start"]).await?;
        world.blocked_by("went-backwards").await?;
        stale.end();
        world.switch_all().await?;
        world.turn_off().await?;
        ensure_head(&model, &head, "main").await?;
        ensure_file(&model, "side", NOTE, b"edited").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_purge_is_never_passed_on() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let route = format!("/api/models/{ID}/lfs-files/{}", first_large_file(&model).await?);
    let hub = liar.tell(Lie::refuse(|method, _| method == Method::DELETE, 200, ""));
    let reply = model.client().request(Method::DELETE, &route).send().await?;
    ensure!(reply.status() == 409 && hub.times() == 0, "{reply:?}");
    Ok(())
}

const MERGE: &str = "/api/discussions/7/merge";

#[tokio::test]
async fn a_write_that_names_no_repository_is_not_acknowledged_if_the_start_overtakes_it()
-> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, _page) = (world.old_model(ID).await?, liar.tell(Lie::answer(MERGE, json!({}))));
    let merge = || model.client().request(Method::POST, MERGE).send();
    ensure!(merge().await?.status() == 200);
    let gate = world.gateway.gates.close("passed-unnamed-after-forward")?;
    ensure!(overtake(gate, merge(), world.switch_all()).await?.0?.status() == 503);
    Ok(())
}

#[tokio::test]
async fn after_the_start_such_a_write_reaches_the_hub_only_by_a_listed_route() -> Result<()> {
    let nodes = &["--legacy-passed-routes=/api/users/*/follow"];
    let (world, liar) = World::with_liar(Setup { nodes, ..Setup::default() }).await?;
    let model = world.old_model(ID).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    for (route, is_listed) in [(MERGE, false), ("/login", true), ("/api/users/bob/follow", true)] {
        let hub = liar.tell(Lie::answer(route, json!({})));
        for (method, query) in [(Method::POST, ""), (Method::PUT, "?token=1")] {
            let reply = model.client().request(method, &format!("{route}{query}")).send().await?;
            ensure!(reply.status() == if is_listed { 200 } else { 403 }, "{route}: {reply:?}");
            ensure!(is_listed || reply.text().await?.contains("--legacy-passed-routes"));
        }
        ensure!((hub.times() > 0) == is_listed, "{route}");
    }
    Ok(())
}

#[tokio::test]
async fn a_stale_list_does_not_hide_the_refs_that_a_page_has_made_on_a_hub_without_git()
-> Result<()> {
    for (legacy, id) in [(&[][..], ID), (&["--git", "--no-git-transport"], "lab/renamed")] {
        let (mut world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        // Without git, nothing tells the page's new branch from the default.
        world.migrate(&["waive", ID, "default-branch"]).await?;
        let listed = direct.refs().await?;
        let stale = [ID, id].map(|id| liar.tell(Lie::refs(id, listed.clone())));
        let _page = liar.tell(Lie::answer("/lab/code/edit", json!({})));
        let edit = model.client().request(Method::POST, "/lab/code/edit").send();
        let effect = async {
            direct.create_branch("new", "main").await?;
            Ok(direct.create_tag("v1", "main").await?)
        };
        let gate = world.gateway.gates.close("passed-before-forward")?;
        ensure!(overtake(gate, edit, effect).await?.0?.status() == 200);
        let made = direct.refs().await?;
        if id != ID {
            model
                .client()
                .post("/api/repos/move", &json!({ "fromRepo": ID, "toRepo": id }))
                .await?;
        }
        ensure!(switch_with_the_word(&world).await.is_err(), "the stale list was believed");
        world.blocked_by("went-backwards").await?;
        world.migrate(&["pause"]).await?;
        drop(stale);
        ensure!(world.model(id).refs().await? == made, "a gateway shows the marker");
        world.migrate(&["resume"]).await?;
        world.switch_all().await?;
        ensure!(world.direct(id).refs().await? == made, "the marker was left on the hub");
        ensure!(world.model(id).refs().await? == made);
        world.turn_off().await?;
    }
    Ok(())
}

/// Pushes two commits at once, and a graft that hides the first. Returns that one.
async fn push_a_graft(checkout: &Checkout) -> Result<String> {
    let script = format!("printf hidden > {NOTE}; git commit -qam hidden; git rev-parse HEAD");
    let hidden = checkout.run(&script).await?;
    checkout.push_note("shown", "").await?;
    checkout.run("git replace --graft HEAD; git push -q origin 'refs/replace/*'").await?;
    Ok(hidden)
}

#[tokio::test]
async fn a_commit_that_a_graft_hides_survives_the_switch() -> Result<()> {
    for is_graft_deleted in [false, true] {
        let (world, _liar) = world_with_git(Setup::default()).await?;
        let checkout = Checkout::of(&world, ID, ADA).await?;
        let hidden = push_a_graft(&checkout).await?;
        if is_graft_deleted {
            crate::trials::copy_all(&world).await?;
            checkout.run("git push -q origin :refs/replace/$(git rev-parse HEAD)").await?;
        } else {
            world.migrate(&["waive", ID, "ref-name"]).await?;
        }
        switch_with_the_word(&world).await?;
        ensure_file(&world.model(ID), &hidden, NOTE, b"hidden").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_graft_blocks_the_switch_while_git_does_not_say_what_it_hides() -> Result<()> {
    let (mut world, liar) = world_with_git(Setup::default()).await?;
    let hidden = push_a_graft(&Checkout::of(&world, ID, ADA).await?).await?;
    let refusing = liar.tell(Lie::refuse(|_, path| path.ends_with("/git-upload-pack"), 403, ""));
    for reason in ["git", "git-objects", "ref-name"] {
        world.migrate(&["waive", ID, reason]).await?;
    }
    world.migrate(&["start"]).await?;
    world.blocked_by("replaced-commit").await?;
    refusing.end();
    world.switch_all().await?;
    world.turn_off().await?;
    ensure_file(&world.model(ID), &hidden, NOTE, b"hidden").await
}

#[tokio::test]
async fn a_tree_that_was_pushed_and_deleted_blocks_nothing() -> Result<()> {
    let (world, _liar) = world_with_git(Setup::default()).await?;
    let checkout = Checkout::of(&world, ID, ADA).await?;
    checkout.run("git push -q origin 'HEAD^{tree}:refs/snapshots/1'").await?;
    checkout.run("git push -q origin :refs/snapshots/1").await?;
    switch_with_the_word(&world).await
}
