//! A legacy hub whose list of a commit's files, or of its history, comes back short, as if that were all.

use anyhow::{Result, ensure};
use lab_cluster::Lie;
use lab_driver::{Edit, Repository};
use lab_scenarios::eventually;
use serde_json::Value;

use crate::world::{
    NOTE, Setup, WEIGHTS, World, ensure_file, ensure_refused, texts, weights, write_note,
};

const ID: &str = "ada/model";

/// Leaves a file out of one listing of this commit.
fn leave_out(file: &'static str, commit: &str) -> Lie {
    let route = format!("/tree/{commit}");
    let shorten = move |page: &mut serde_json::Value| {
        page.as_array_mut().into_iter().for_each(|all| all.retain(|it| it["path"] != file));
    };
    Lie::edit(move |_, path| path.ends_with(&route), shorten).once()
}

#[tokio::test]
async fn one_short_listing_takes_no_file_out_of_an_imported_commit() -> Result<()> {
    for (age, file) in [(0, WEIGHTS), (0, NOTE), (1, WEIGHTS)] {
        let (mut world, liar) = World::with_liar(Setup::default()).await?;
        let model = world.old_model(ID).await?;
        let commit = texts(&model.commits("main").await?.into(), "id").remove(age);
        let lying = liar.tell(leave_out(file, &commit));
        world.switch_all().await?;
        ensure!(lying.times() == 1);
        model.resolve(&commit, file).await?;
        world.turn_off().await?;
        ensure_file(&model, "main", WEIGHTS, &weights(0)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_gateway_does_not_go_on_repeating_one_short_listing() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let lying = liar.tell(leave_out(WEIGHTS, &model.resolve("main", NOTE).await?.commit));
    model.info("main").await?;
    ensure!(lying.times() == 1);
    ensure!(model.info("main").await?["siblings"].to_string().contains(WEIGHTS), "it is hidden");
    Ok(())
}

/// Gives a repository a commit that adds two files, and a later one that changes them both.
async fn with_an_older_commit(world: &World) -> Result<(Repository, String)> {
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let older = direct.commit("main", &[Edit::Inline("a", b"1"), Edit::Inline("b", b"2")]).await?;
    direct.commit("main", &[Edit::Inline("a", b"3"), Edit::Inline("b", b"4")]).await?;
    Ok((model, older))
}

/// Changes a commit's list on each of these routes, for as long as it is told.
fn edit_list(
    routes: &'static [&str],
    commit: &str,
    edit: impl Fn(&mut Vec<Value>) + Send + Sync + 'static,
) -> Lie {
    let ends = Vec::from_iter(routes.iter().map(|route| format!("/{route}/{commit}")));
    let edit = move |answer: &mut Value| {
        let files = if answer.is_array() { answer } else { &mut answer["siblings"] };
        files.as_array_mut().into_iter().for_each(&edit);
    };
    Lie::edit(move |_, path| ends.iter().any(|end| path.ends_with(end)), edit)
}

fn without(file: &'static str) -> impl Fn(&mut Vec<Value>) {
    move |all| all.retain(|it| it["path"] != file && it["rfilename"] != file)
}

const EVERY_ROUTE: &[&str] = &["tree", "revision", "paths-info"];

#[tokio::test]
async fn an_older_commit_does_not_switch_while_its_listing_is_short() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    let (model, older) = with_an_older_commit(&world).await?;
    let lying = liar.tell(edit_list(&["tree"], &older, without("b")));
    world.migrate(&["start"]).await?;
    eventually("the import is held up", async || {
        ensure!(world.stage(ID).await? != "switched", "it switched without the file");
        Ok(world.migrate(&["status"]).await?["blocked"].to_string().contains(&older))
    })
    .await?;
    lying.end();
    world.switch_all().await?;
    world.legacy.process.kill();
    ensure_file(&model, &older, "b", b"2").await
}

#[tokio::test]
async fn verify_gives_a_commit_the_file_that_every_route_had_left_out() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    let (model, older) = with_an_older_commit(&world).await?;
    world.direct(ID).create_branch("old", &older).await?;
    world.direct(ID).create_branch("used", &older).await?;
    let lying = liar.tell(edit_list(EVERY_ROUTE, &older, without("b")));
    world.switch_all().await?;
    lying.end();
    // This also puts the wrong tree into the gateway's caches.
    for revision in [&*older, "old"] {
        ensure!(model.resolve(revision, "b").await.is_err(), "the lie was noticed");
    }
    let later = model.commit("used", &[Edit::Inline("c", b"5")]).await?;

    let notes = world.turn_off().await?;
    ensure!(notes.iter().any(|it| it.contains("used has had commits")), "{notes:?}");
    ensure!(model.resolve("used", "c").await?.commit == later);
    for revision in [&*older, "old"] {
        ensure_file(&model, revision, "b", b"2").await?;
    }
    ensure_file(&model, "main", "b", b"4").await?;
    world.gateway.operator.run(&["check", "--read-data"]).await.map(drop)
}

#[tokio::test]
async fn verify_takes_a_file_out_of_a_commit_only_on_the_operators_word() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let commit = write_note(&world.direct(ID), "second").await?;
    world.switch_all().await?;
    let _lying = liar.tell(edit_list(EVERY_ROUTE, &commit, without(NOTE)));
    ensure_refused(world.migrate(&["verify"]).await, &["files-differ", NOTE])?;
    ensure_file(&model, "main", NOTE, b"second").await?;

    world.migrate(&["waive", ID, "files-differ"]).await?;
    world.migrate(&["verify"]).await?;
    ensure!(model.resolve("main", NOTE).await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_gateway_does_not_keep_a_listing_that_was_short_twice() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let commit = model.resolve("main", NOTE).await?.commit;
    let lying = liar.tell(edit_list(&["tree"], &commit, without(WEIGHTS)));
    for _ in 0..3 {
        let _may_be_short = model.info("main").await;
    }
    lying.end();
    ensure!(model.info("main").await?["siblings"].to_string().contains(WEIGHTS), "it is hidden");
    Ok(())
}

#[tokio::test]
async fn one_short_history_takes_no_commit_out_of_a_log() -> Result<()> {
    // The age of the commit whose history is listed wrongly, and the part of it that is left out.
    for (age, left_out) in [(0, 1..5), (0, 1..2), (0, 3..5), (1, 1..4), (1, 1..2)] {
        let (world, liar) = World::with_liar(Setup::default()).await?;
        let (model, _) = with_an_older_commit(&world).await?;
        let log = texts(&world.direct(ID).commits("main").await?.into(), "id");
        // `start` lists a history too, to try the route.
        world.migrate(&["pause"]).await?;
        world.migrate(&["start"]).await?;
        let shorten = move |all: &mut Vec<Value>| drop(all.drain(left_out.clone()));
        let lying = liar.tell(edit_list(&["commits"], &log[age], shorten).once());
        world.migrate(&["resume"]).await?;
        world.wait().await?;
        ensure!(lying.times() == 1);
        for (age, commit) in log.iter().enumerate() {
            ensure!(
                texts(&model.commits(commit).await?.into(), "id") == log[age..],
                "{age} is wrong"
            );
        }
    }
    Ok(())
}

#[tokio::test]
async fn verify_imports_the_commits_that_every_history_had_left_out() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    let (model, older) = with_an_older_commit(&world).await?;
    let newest = model.resolve("main", NOTE).await?.commit;
    let lying = liar.tell(edit_list(&["commits"], &newest, |all| all.truncate(1)));
    world.switch_all().await?;
    lying.end();
    ensure_refused(world.migrate(&["verify"]).await, &["history-differs"])?;
    world.migrate(&["waive", ID, "history-differs"]).await?;
    world.turn_off().await?;
    ensure_file(&model, &older, "b", b"2").await
}
