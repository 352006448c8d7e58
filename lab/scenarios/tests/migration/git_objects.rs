//! Git's own objects are imported, and what only they hold is never dropped in silence.

use std::time::Duration;

use anyhow::{Result, ensure};
use axum::http::Method;
use lab_cluster::Lie;
use lab_driver::Edit;
use serde_json::{Value, json};

use crate::git::{Checkout, ID, switch_with_the_word, world_with_git};
use crate::world::{ADA, NOTE, Setup, World, ensure_file, ensure_refused, status, write_note};

const SPECIAL: &str = "ln -s run.sh link; echo true > run.sh; chmod +x run.sh; git add .
    git update-index --add --cacheinfo 160000,1234567890123456789012345678901234567890,vendor
    git commit -qm Special; git tag -am One v1; git push -q --follow-tags";

fn is_fetch(_: &Method, path: &str) -> bool {
    path.ends_with("/git-upload-pack")
}

/// A new clone has what `old` has, to the last byte.
async fn ensure_cloned_whole(world: &World, old: &Checkout) -> Result<()> {
    let new = Checkout::of(world, ID, ADA).await?;
    new.run("git fsck --strict; test -x run.sh; test -L link").await?;
    let ids = "git rev-parse HEAD v1 | xargs";
    ensure!(new.run(ids).await? == old.run(ids).await?);
    Ok(())
}

#[tokio::test]
async fn links_modes_and_submodules_outlive_the_hub_and_a_commit_by_the_api() -> Result<()> {
    let (mut world, _liar) = world_with_git(Setup::default()).await?;
    let (old, model) = (Checkout::of(&world, ID, ADA).await?, world.model(ID));
    old.run(SPECIAL).await?;
    switch_with_the_word(&world).await?;
    world.turn_off().await?;
    ensure_cloned_whole(&world, &old).await?;
    let made = model.commit("main", &[Edit::Inline("run.sh", b"false\n")]).await?;
    ensure!(old.run("git pull -q --ff-only; git rev-parse HEAD").await? == made);
    ensure!(
        old.run("git ls-tree HEAD link run.sh vendor | cut -c-6 | xargs").await?
            == "120000 100755 160000"
    );
    world.gateway.operator.run(&["check"]).await?;
    ensure_file(&model, "v1", "link", b"run.sh").await
}

#[tokio::test]
async fn a_link_and_a_tag_that_are_pushed_just_before_the_seal_are_kept() -> Result<()> {
    let (world, _liar) = world_with_git(Setup::default()).await?;
    let checkout = Checkout::of(&world, ID, ADA).await?;
    let gate = world.worker.gates.close("worker-sealing")?;
    world.migrate(&["start"]).await?;
    gate.reached().await?;
    checkout.run(SPECIAL).await?;
    drop(gate);
    world.wait().await?;
    ensure_cloned_whole(&world, &checkout).await
}

#[tokio::test]
async fn a_hub_that_withholds_its_objects_blocks_the_switch_and_verify() -> Result<()> {
    let (mut world, liar) = world_with_git(Setup::default()).await?;
    let old = Checkout::of(&world, ID, ADA).await?;
    old.run(SPECIAL).await?;
    let refusing = liar.tell(Lie::refuse(|_, path| path.ends_with("/info/refs"), 403, ""));
    world.migrate(&["start"]).await?;
    world.blocked_by("git-objects").await?;
    refusing.end();

    // The store is now as a release that imported no objects would have left it.
    let refusing = liar.tell(Lie::refuse(is_fetch, 403, ""));
    world.migrate(&["waive", ID, "git-objects"]).await?;
    switch_with_the_word(&world).await?;
    let made = write_note(&world.model(ID), "main").await?;
    world.migrate(&["waive", ID, "git-objects", "--withdraw"]).await?;
    ensure_refused(world.migrate(&["verify"]).await, &["git-objects"])?;
    ensure_refused(old.run("git pull").await, &["has yet to be fetched"])?;
    refusing.end();
    world.migrate(&["verify"]).await?;
    // The commit that was made meanwhile has a twin, which follows the hub's own commits.
    let twin = old.run("git pull -q --ff-only; git rev-parse HEAD").await?;
    ensure!(twin != made && world.model(ID).info(&twin).await?["sha"] == made);
    ensure_cloned_whole(&world, &old).await?;

    let fetches = liar.tell(Lie::refuse(is_fetch, 403, ""));
    world.turn_off().await?;
    ensure!(fetches.times() == 0, "objects were fetched again");
    Ok(())
}

#[tokio::test]
async fn a_hub_without_git_is_asked_for_no_object() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    let fetches = liar.tell(Lie::refuse(is_fetch, 500, ""));
    world.switch_all().await?;
    world.turn_off().await?;
    ensure!(fetches.times() == 0);
    Ok(())
}

#[tokio::test]
async fn a_repository_in_the_sha256_format_is_read_and_named_and_stops_no_other() -> Result<()> {
    migrate_beside_longer_ids(true).await?;
    migrate_beside_longer_ids(false).await
}

/// Makes `lab/long` seem to be in git's SHA-256 format.
fn lengthen_ids(does_the_listing_show_ids: bool) -> Lie {
    let lengthen = |it: &mut Value| {
        if it["id"] == "lab/long" {
            it["sha"] = json!("a".repeat(64));
        }
    };
    Lie::edit(
        |method, path| method == Method::GET && path.starts_with("/api/models"),
        move |answer| match answer.as_array_mut() {
            Some(list) if does_the_listing_show_ids => list.iter_mut().for_each(lengthen),
            Some(list) => list.iter_mut().for_each(|it| it["sha"] = Value::Null),
            None => lengthen(answer),
        },
    )
}

#[tokio::test]
#[should_panic = "known issue"]
async fn known_issue_a_block_misses_an_inline_file_in_the_sha256_format() {
    let is_served = async {
        let (world, liar) = world_with_git(Setup::default()).await?;
        let (model, direct) = (world.model("lab/long"), world.direct("lab/long"));
        direct.create(false).await?;
        write_note(&direct, "long").await?;
        let (_long, file) = (liar.tell(lengthen_ids(true)), tessera_chunking::Sha256::of(b"long"));
        world.gateway.operator.run(&["block", "add", &file.to_string()]).await?;
        anyhow::Ok(ensure_file(&model, "main", NOTE, b"long").await.is_ok())
    };
    assert!(!is_served.await.unwrap(), "known issue");
}

async fn migrate_beside_longer_ids(does_the_listing_show_ids: bool) -> Result<()> {
    let (mut world, liar) = world_with_git(Setup::default()).await?;
    let (other, direct) = ("lab/long", world.direct("lab/long"));
    direct.create(false).await?;
    let head = write_note(&direct, "long").await?;
    let _long = liar.tell(lengthen_ids(does_the_listing_show_ids));
    world.migrate(&["plan"]).await?;
    world.switch_all().await?;
    ensure!(world.stage(ID).await? == "switched");
    ensure_file(&world.model(other), "main", NOTE, b"long").await?;
    ensure!(Checkout::of(&world, other, ADA).await?.run("git rev-parse HEAD").await? == head);
    ensure!(status(write_note(&world.model(other), "refused").await) == 422);
    ensure_refused(world.migrate(&["verify"]).await, &["sha256-format"])?;
    world.migrate(&["waive", other, "sha256-format"]).await?;
    world.turn_off().await.map(drop)
}

#[tokio::test]
async fn a_history_is_fetched_only_once() -> Result<()> {
    let (mut world, liar) = world_with_git(Setup::default()).await?;
    let script = "for n in $(seq 10); do git commit -q --allow-empty -m $n; done; git push -q";
    Checkout::of(&world, ID, ADA).await?.run(script).await?;
    let fetches = liar.tell(Lie::late(Duration::ZERO).only(is_fetch));
    switch_with_the_word(&world).await?;
    world.turn_off().await?;
    ensure!(fetches.times() == 1, "{} packs were fetched", fetches.times());
    world.gateway.operator.run(&["check"]).await.map(drop)
}
