//! No commit gets a twin while the legacy hub has its true objects, and a twin hides nothing.

use anyhow::{Context, Result, ensure};
use axum::http::Method;
use lab_cluster::{Liar, Lie, Node};
use lab_driver::Edit;
use lab_scenarios::eventually;
use serde_json::json;
use tessera_metadata::{FormatLevel, Key};
use tessera_migration::{Control, HOME};

use crate::git::{Checkout, ID, copy, switch_with_the_word, world_with_git};
use crate::kept_tokens::metadata_of;
use crate::world::{ADA, NOTE, Setup, World, ensure_head, ensure_refused, write_note};

const LINK: &str = "ln -s note.txt link; git add .; git commit -qm Link; git rev-parse HEAD";

fn is_fetch(_: &Method, path: &str) -> bool {
    path.ends_with("/git-upload-pack")
}

async fn head_in_git(gateway: &Node, id: &str) -> Result<String> {
    Checkout::with(gateway, id, ADA, "").await?.run("test -L link; git rev-parse HEAD").await
}

/// A store as a release that fetched no objects has left it, and the head that the hub has.
async fn switched_without_objects() -> Result<(World, Liar, String)> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    let head = Checkout::of(&world, ID, ADA).await?.run(&format!("{LINK}; git push -q")).await?;
    let _refusing = liar.tell(Lie::refuse(is_fetch, 403, ""));
    world.migrate(&["waive", ID, "git-objects"]).await?;
    switch_with_the_word(&world).await?;
    world.wait().await?;
    ensure!(world.migrate(&["verify"]).await?["legacy_can_be_turned_off"] == true);
    world.migrate(&["waive", ID, "git-objects", "--withdraw"]).await?;
    Ok((world, liar, head))
}

/// Makes the last round and its verdict those of the level before.
async fn age_the_verdict(world: &World) -> Result<()> {
    let (metadata, key) = (metadata_of(world).await?, Key::<Control>::new(HOME));
    let control = metadata.get(&key).await?.context("no orders")?.value;
    let (round_level, verdict_level) = (FormatLevel::FIVE, FormatLevel::FIVE);
    Ok(metadata.put(&key, &Control { round_level, verdict_level, ..control }).await?)
}

#[tokio::test]
async fn an_earlier_levels_verdict_allows_no_twin_and_ends_while_the_hub_is_on() -> Result<()> {
    let (world, liar, head) = switched_without_objects().await?;
    age_the_verdict(&world).await?;
    let gateway = world.another_gateway().await?;
    let outage = liar.tell(Lie::refuse(|_, path| path.contains(".git/"), 502, ""));
    ensure_refused(head_in_git(&gateway, ID).await, &["has yet to be fetched"])?;
    outage.end();
    ensure!(head_in_git(&gateway, ID).await? == head);

    let _worker = world.another_worker().await?;
    eventually("the verdict is withdrawn", async || {
        Ok(world.migrate(&["status"]).await?["phase"] == "switched")
    })
    .await?;
    ensure!(world.migrate(&["verify"]).await?["legacy_can_be_turned_off"] == true);
    Ok(())
}

#[tokio::test]
async fn an_earlier_levels_verdict_stands_if_the_hub_is_off() -> Result<()> {
    let (world, liar, _) = switched_without_objects().await?;
    age_the_verdict(&world).await?;
    let off = liar.tell(Lie::refuse(|_, path| path == "/api/whoami-v2", 502, ""));
    let _worker = world.another_worker().await?;
    off.told(1).await?;
    let without = Node::options().beside(&world.gateway).start().await?;
    Checkout::with(&without, ID, ADA, "").await?.run("git fsck --strict").await?;
    ensure!(world.migrate(&["status"]).await?["phase"] == "verified");
    Ok(())
}

#[tokio::test]
async fn a_duplicate_gets_its_sources_objects_from_a_clone_or_from_verify() -> Result<()> {
    let (mut world, _liar, head) = switched_without_objects().await?;
    for name in ["ada/early", "ada/late"] {
        world.model(ID).duplicate(name).await?;
    }
    write_note(&world.model("ada/late"), "own").await?;
    age_the_verdict(&world).await?;
    ensure!(head_in_git(&world.another_gateway().await?, "ada/early").await? == head);
    world.model(ID).delete().await?;
    world.turn_off().await?;
    let late = Checkout::of(&world, "ada/late", ADA).await?;
    ensure!(late.run("git fsck --strict; test -L link; git rev-parse HEAD~").await? == head);
    Ok(())
}

#[tokio::test]
async fn a_late_commit_gets_no_twin_although_verify_has_failed_to_fetch_it() -> Result<()> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    switch_with_the_word(&world).await?;
    let (clone, hub) = (Checkout::of(&world, ID, ADA).await?, &world.legacy.url);
    let hub = hub.replace("//", &format!("//ada:{ADA}@"));
    let late = clone.run(&format!("{LINK}; git push -q --no-verify {hub}/{ID} main")).await?;
    // The first round makes the branch although git fails, and a fetch must not make do with a twin.
    let refusing = liar.tell(Lie::refuse(is_fetch, 403, ""));
    ensure_refused(world.migrate(&["verify"]).await, &["git-objects"])?;
    ensure_refused(clone.run("git fetch").await, &["has yet to be fetched"])?;
    refusing.end();
    let kept = format!("git fetch -q; git rev-parse origin/legacy-main-{late:.12}");
    ensure!(clone.run(&kept).await? == late);
    Ok(())
}

#[tokio::test]
async fn a_branch_at_a_commit_that_a_forced_push_dropped_shows_that_commit() -> Result<()> {
    for is_verified_first in [false, true] {
        let (mut world, _liar) = world_with_git(Setup::default()).await?;
        copy(&world).await?;
        let clone = Checkout::of(&world, ID, ADA).await?;
        let dropped =
            clone.run(&format!("{LINK}; git push -q; git push -qf origin HEAD~:main")).await?;
        switch_with_the_word(&world).await?;
        world.model(ID).create_branch("rescue", &dropped).await?;
        if is_verified_first {
            world.turn_off().await?;
        }
        ensure!(clone.run("git fetch -q; git rev-parse origin/rescue").await? == dropped);
    }
    Ok(())
}

#[tokio::test]
async fn a_push_is_refused_if_a_twin_would_hide_it_and_one_more_commit_puts_it_back() -> Result<()>
{
    let (world, _liar, head) = switched_without_objects().await?;
    let (twinned, hub) = (Checkout::of(&world, ID, ADA).await?, &world.legacy.url);
    twinned.run(&format!("git fetch -q {hub}/{ID} main; git reset -q --hard {head}")).await?;
    ensure_refused(twinned.run("git push --force").await, &["--allow-empty"])?;
    let mend = "git commit -q --allow-empty -m Back; git push -qf; git rev-parse HEAD";
    let pushed = twinned.run(mend).await?;
    let new = Checkout::of(&world, ID, ADA).await?;
    let shown =
        new.run("git fsck --strict; test -L link; git rev-parse HEAD HEAD~ | xargs").await?;
    ensure!(shown == format!("{pushed} {head}"), "{shown}");
    Ok(())
}

#[tokio::test]
async fn a_twins_id_is_taken_as_a_commits_parent() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    model.create_branch("rebased", "main").await?;
    switch_with_the_word(&world).await?;
    let twin = Checkout::of(&world, ID, ADA).await?.run("git rev-parse HEAD").await?;
    let commit = async |branch: &str, parent: &str, rebase: bool| {
        let header = json!({ "summary": "Next", "parentCommit": parent, "rebase": rebase });
        let file = json!({ "path": NOTE, "encoding": "base64", "content": "bmV4dA==" });
        let lines = [("header", header), ("file", file)];
        let body = lines.map(|(key, value)| format!("{}\n", json!({ "key": key, "value": value })));
        let request =
            model.client().request(reqwest::Method::POST, &model.api(&format!("commit/{branch}")));
        let request = request.header("content-type", "application/x-ndjson").body(body.concat());
        anyhow::Ok(request.send().await?.status().as_u16())
    };
    ensure!(commit("main", &twin[..8], false).await? == 200);
    ensure_head(&model, model.info("main").await?["sha"].as_str().unwrap_or_default(), "next")
        .await?;
    write_note(&model, "moved").await?;
    ensure!(commit("main", &twin, false).await? == 412);
    model.commit("rebased", &[Edit::Inline("other", b"other")]).await?;
    ensure!(commit("rebased", &twin, true).await? == 200);
    Ok(())
}

#[tokio::test]
async fn a_squash_keeps_the_links_of_a_head_that_has_no_objects_yet() -> Result<()> {
    let (world, _liar, _) = switched_without_objects().await?;
    write_note(&world.model(ID), "own").await?;
    age_the_verdict(&world).await?;
    let gateway = world.another_gateway().await?;
    let model = world.model(ID).client().at(&gateway.url).model(ID);
    crate::export::squash(&model).await?;
    let clone = Checkout::with(&gateway, ID, ADA, "").await?;
    ensure!(clone.run("test -L link; git rev-list --count HEAD").await? == "1");
    Ok(())
}

#[tokio::test]
async fn a_duplicate_finds_a_source_whose_name_was_used_again() -> Result<()> {
    let (world, _liar, head) = switched_without_objects().await?;
    world.model(ID).duplicate("ada/copy").await?;
    world.model(ID).delete().await?;
    world.model(ID).create(false).await?;
    age_the_verdict(&world).await?;
    ensure!(head_in_git(&world.another_gateway().await?, "ada/copy").await? == head);
    Ok(())
}

/// A record of a round that lacks the later fields.
#[derive(serde::Serialize, serde::Deserialize)]
struct ShortRound;

impl tessera_metadata::Record for ShortRound {
    const TABLE: &'static str = "migration-round";
}

#[tokio::test]
async fn a_silent_hub_allows_twins_only_if_its_verdict_asked_for_git() -> Result<()> {
    for asked_for_git in [true, false] {
        let (world, liar, _) = switched_without_objects().await?;
        age_the_verdict(&world).await?;
        if !asked_for_git {
            metadata_of(&world).await?.put(&Key::new(HOME), &ShortRound).await?;
        }
        let gateway = world.another_gateway().await?;
        let _off = liar.tell(Lie::refuse(|_, _| true, 502, ""));
        let clone = Checkout::with(&gateway, ID, ADA, "").await.map(drop);
        match asked_for_git {
            true => clone?,
            false => ensure_refused(clone, &["has yet to be fetched"])?,
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_hub_that_never_had_git_is_not_needed_for_a_squash_or_a_clone() -> Result<()> {
    let mut world = World::start().await?;
    let (squashed, _cloned) = (world.old_model(ID).await?, world.old_model("ada/cloned").await?);
    world.switch_all().await?;
    world.legacy.process.kill();
    crate::export::squash(&squashed).await?;
    ensure!(squashed.commits("main").await?.len() == 1);
    Checkout::with(&world.gateway, "ada/cloned", ADA, "")
        .await?
        .run("git fsck --strict")
        .await
        .map(drop)
}

#[derive(serde::Serialize, serde::Deserialize)]
struct GitSeen;

impl tessera_metadata::Record for GitSeen {
    const TABLE: &'static str = "migration-git-seen";
}

#[tokio::test]
async fn nor_is_it_if_an_earlier_release_made_the_switch_and_it_now_refuses_everybody() -> Result<()>
{
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    world.switch_all().await?;
    let (metadata, seen) = (metadata_of(&world).await?, Key::<GitSeen>::new(HOME));
    metadata.delete_all(seen.clone()).await?;
    world.worker.process.restart().await?;
    eventually("a worker has asked", async || Ok(!metadata.scan(&seen, None, 1).await?.is_empty()))
        .await?;
    let _closed = liar.tell(Lie::refuse(|_, _| true, 401, ""));
    let operator = lab_driver::Client::new(&world.gateway.url).token(lab_cluster::LEGACY_TOKEN);
    crate::export::squash(&operator.model(model.id())).await
}
