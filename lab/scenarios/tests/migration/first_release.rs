//! Stores that version 0.1 has served, which is known only by the records that it leaves.

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use lab_cluster::{LEGACY_TOKEN, Liar, Lie, Node};
use lab_driver::Edit;
use lab_legacy_hub::{GitBackedHub, Quirks};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tessera_catalog::{Commit, Conventions, IndexedFromStart, RefsWritten};
use tessera_metadata::{Key, Metadata, Partition, Record};

use crate::kept_tokens::{metadata_at, metadata_of};
use crate::real_hub::{ID, Site};
use crate::salvage::legacy_id;
use crate::visibility::hidden;
use crate::world::{
    Setup, WEIGHTS, World, ensure_file, ensure_refused, first_large_file, weights, write_note,
};

#[derive(Serialize, Deserialize)]
enum Gateways {
    Only(String),
}

impl Record for Gateways {
    const TABLE: &'static str = "gateways";
}

#[tokio::test]
async fn no_copy_counts_as_whole_in_a_store_that_version_0_1_has_served() -> Result<()> {
    let world = World::start().await?;
    let id = legacy_id(&world.old_model("ada/model").await?).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    let older = Gateways::Only("older".to_owned());
    metadata_of(&world).await?.put(&Key::new(Partition(0)), &older).await?;
    world.direct("ada/model").delete().await?;

    ensure_refused(world.migrate(&["salvage", "ada/model", &id]).await, &["version 0.1"])?;
    let salvaged = world.migrate(&["salvage", "ada/model", &id, "--accept-loss"]).await?;
    ensure!(salvaged["may_lack_more"] == true);
    Ok(())
}

/// Where the refs stood at a purge, which that version did not record.
#[derive(Serialize, Deserialize)]
struct EarlyPurge;

impl Record for EarlyPurge {
    const TABLE: &'static str = "early-purge";
}

/// The mark of a commit that passed through a gateway, which it did not record either.
#[derive(Serialize, Deserialize)]
struct ForwardedCommit;

impl Record for ForwardedCommit {
    const TABLE: &'static str = "forwarded-commit";
}

#[tokio::test]
async fn the_operator_is_told_the_truth_about_a_purge_of_version_0_1() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model("ada/model").await?;
    let sha256 = first_large_file(&model).await?;
    lab_scenarios::old_purges::purge_as_of_old(&world.gateway, &model, &sha256).await?;
    model.commit("main", &[Edit::Inline("later", b"later")]).await?;
    let metadata = metadata_of(&world).await?;
    for partition in metadata.partitions() {
        metadata.delete_all(Key::<EarlyPurge>::new(partition)).await?;
        metadata.delete_all(Key::<ForwardedCommit>::new(partition)).await?;
    }

    world.migrate(&["start"]).await?;
    world.blocked_by("pushed-after-purge").await?;
    let status = world.migrate(&["status"]).await?.to_string();
    world.migrate(&["waive", "ada/model", "pushed-after-purge"]).await?;
    world.wait().await?;
    let notes = world.turn_off().await?.concat();
    let is_named = notes.contains(&format!("{sha256} was purged before the start"));
    ensure!(is_named && !status.contains("directly"), "{status} {notes}");
    Ok(())
}

/// Leaves only those records of a copy that version 0.1 would have written.
pub(crate) async fn as_if_copied_by_first_release(node: &Node) -> Result<Metadata> {
    let metadata = metadata_at(node).await?;
    metadata.put(&Key::new(Partition(0)), &Gateways::Only("older".to_owned())).await?;
    for partition in metadata.partitions() {
        metadata.delete_all(Key::<Conventions>::new(partition)).await?;
        metadata.delete_all(Key::<IndexedFromStart>::new(partition)).await?;
        metadata.delete_all(Key::<RefsWritten>::new(partition)).await?;
    }
    Ok(metadata)
}

/// `verify` names `master` and changes nothing, since a stale replica could have given that answer.
async fn follow_advice_on_default(site: &Site) -> Result<()> {
    ensure_refused(site.migrate(&["verify"]).await, &["to be master", "tessera default-branch"])?;
    ensure_file(&site.model, "HEAD", "a", b"old").await?;
    let Node { operator, url, .. } = &site.node;
    let mut command = operator.command(&["default-branch", ID, "master", "--url", url])?;
    assert!(command.env("TESSERA_TOKEN", &operator.token).output().await?.status.success());
    site.migrate(&["verify"]).await.map(drop)
}

#[tokio::test]
async fn verify_finds_the_default_branch_of_what_version_0_1_switched() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::default()).await?;
    git.set_ref("refs/heads/master", &git.commit("main").text("a", "old").make()?)?;
    git.set_default_branch("master")?;
    git.commit("master").text("a", "new").make()?;
    site.migrate(&["start"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    as_if_copied_by_first_release(&site.node).await?;
    site.node.process.restart().await?;
    // The node now remembers the wrong default.
    ensure_file(&site.model, "HEAD", "a", b"old").await?;

    follow_advice_on_default(&site).await?;
    site.hub.turn_off();
    ensure_file(&site.model, "HEAD", "a", b"new").await
}

#[tokio::test]
async fn verify_reports_a_history_that_version_0_1_stored_as_one_chain() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::default()).await?;
    git.set_ref("refs/heads/side", &git.commit("main").date(100).make()?)?;
    for step in 1..4 {
        git.commit("side").date(100 + 10 * step).make()?;
        git.commit("main").date(105 + 10 * step).make()?;
    }
    git.commit("main").merge("side").make()?;
    site.migrate(&["start", "--no-switch"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    let (metadata, chain) = (as_if_copied_by_first_release(&site.node).await?, git.log("main")?);
    for partition in metadata.partitions() {
        let commits: Vec<_> =
            metadata.scan_all(Key::<Commit>::new(partition)).try_collect().await?;
        for (key, stored) in commits {
            let id = Commit::id_in(&key).to_string();
            let below = Vec::from_iter(chain.iter().skip_while(|it| **it != id).skip(1));
            let (parent, height) =
                (below.first().map(|it| it.parse()).transpose()?, below.len() as u64);
            metadata.put(&key, &Commit { parent, height, merge: None, ..stored.value }).await?;
        }
    }

    ensure_refused(site.migrate(&["verify"]).await, &["history-differs: ", "as one chain"])?;
    site.migrate(&["waive", ID, "history-differs"]).await?;
    site.finish_migrating().await?;
    ensure!(site.log("main", 1000).await? == chain);
    Ok(())
}

#[tokio::test]
async fn false_lists_do_not_shorten_a_history_that_version_0_1_copied() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let omitted = write_note(&direct, "omitted").await?;
    write_note(&direct, "newest").await?;
    world.switch_all().await?;
    as_if_copied_by_first_release(&world.gateway).await?;
    let id = omitted.clone();
    let lying = liar.tell(Lie::edit(
        |_, path| path.contains("/commits/"),
        move |page| page.as_array_mut().into_iter().for_each(|all| all.retain(|it| it["id"] != id)),
    ));
    ensure_refused(world.migrate(&["verify"]).await, &["history-differs: "])?;

    lying.end();
    world.turn_off().await?;
    ensure_file(&model, &omitted, WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_stale_description_does_not_change_the_default_branch() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let old = direct.commit("main", &[Edit::Inline("a", b"old")]).await?;
    direct.create_branch("backup", "main").await?;
    direct.commit("main", &[Edit::Inline("a", b"new")]).await?;
    world.switch_all().await?;
    as_if_copied_by_first_release(&world.gateway).await?;
    let _stale =
        liar.tell(Lie::edit(|_, path| path.ends_with(ID), move |it| it["sha"] = json!(old)));
    ensure_refused(world.migrate(&["verify"]).await, &["default-branch: ", "backup"])?;

    world.migrate(&["waive", ID, "default-branch"]).await?;
    world.turn_off().await?;
    ensure_file(&model, "HEAD", "a", b"new").await
}

#[tokio::test]
async fn a_git_that_always_fails_does_not_stop_verify_after_an_upgrade() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    as_if_copied_by_first_release(&world.gateway).await?;
    let _broken = liar.tell(Lie::refuse(|_, path| path.ends_with("/info/refs"), 501, ""));
    world.turn_off().await.map(drop)
}

#[tokio::test]
async fn a_git_that_fails_for_several_branches_leaves_a_doubt_to_waive() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    world.direct(ID).create_branch("side", "main").await?;
    world.switch_all().await?;
    as_if_copied_by_first_release(&world.gateway).await?;
    let _broken = liar.tell(Lie::refuse(|_, path| path.ends_with("/info/refs"), 501, ""));
    ensure_refused(world.migrate(&["verify"]).await, &["default-branch: "])?;

    world.migrate(&["waive", ID, "default-branch"]).await?;
    world.turn_off().await.map(drop)
}

#[tokio::test]
async fn a_stale_description_does_not_let_verify_pass_a_wrong_default_branch() -> Result<()> {
    let hub = GitBackedHub::start(LEGACY_TOKEN, Quirks::default())?;
    let (git, liar) = (hub.create(ID)?, Liar::in_front_of(&hub.url).await?);
    let site = Site::through(&liar.url, hub).await?;
    let at_main = git.commit("main").text("a", "old").make()?;
    git.set_ref("refs/heads/master", &at_main)?;
    git.set_default_branch("master")?;
    let at_no_branch = git.commit("master").text("a", "middle").make()?;
    git.commit("master").text("a", "new").make()?;
    site.migrate(&["start"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    as_if_copied_by_first_release(&site.node).await?;
    for (commit, git_fails) in [(&at_main, false), (&at_main, true), (&at_no_branch, true)] {
        let commit = json!(commit);
        let _stale = liar
            .tell(Lie::edit(|_, path| path.ends_with(ID), move |it| it["sha"] = commit.clone()));
        let _broken = liar.tell(Lie::refuse(
            move |_, path| git_fails && path.ends_with("/info/refs"),
            501,
            "",
        ));
        ensure_refused(site.migrate(&["verify"]).await, &["default-branch: "])?;
    }

    follow_advice_on_default(&site).await?;
    ensure_file(&site.model, "HEAD", "a", b"new").await
}

#[tokio::test]
async fn verify_passes_after_a_late_fast_forward_of_what_version_0_1_switched() -> Result<()> {
    let (site, git) = Site::start(Quirks::default()).await?;
    git.set_ref("refs/heads/dev", &git.commit("main").text("a", "main").make()?)?;
    let ahead = git.commit("dev").text("a", "dev").make()?;
    site.migrate(&["start"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    as_if_copied_by_first_release(&site.node).await?;
    site.model.commit("main", &[Edit::Inline("a", b"newest")]).await?;
    git.set_ref("refs/heads/main", &ahead)?;

    site.migrate(&["verify"]).await?;
    ensure_file(&site.model, "HEAD", "a", b"newest").await
}

#[tokio::test]
async fn a_stale_hub_does_not_move_back_a_tag_that_version_0_1_copied() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let old = direct.commit("main", &[Edit::Inline("a", b"old")]).await?;
    direct.commit("main", &[Edit::Inline("a", b"new")]).await?;
    direct.create_tag("v1", "main").await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    as_if_copied_by_first_release(&world.gateway).await?;
    let stale = liar.tell(Lie::edit(
        |_, path| path.ends_with("/refs") || path.ends_with("v1"),
        move |answer| match answer.get_mut("tags").filter(|tags| tags[0].is_object()) {
            Some(tags) => tags[0]["targetCommit"] = json!(old),
            None => answer["sha"] = json!(old),
        },
    ));
    world.migrate(&["start"]).await?;
    world.blocked_by("went-backwards").await?;

    stale.end();
    world.migrate(&["start"]).await?;
    world.wait().await?;
    ensure_file(&model, "v1", "a", b"new").await
}

#[tokio::test]
async fn a_branch_that_was_deleted_through_version_0_1_does_not_block_the_switch() -> Result<()> {
    let mut world = World::start().await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    direct.create_branch("try", "main").await?;
    let tried = direct.commit("try", &[Edit::Inline("a", b"tried")]).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    as_if_copied_by_first_release(&world.gateway).await?;
    // That version forwarded a deletion without a trace.
    direct.delete_branch("try").await?;

    world.switch_all().await?;
    ensure!(world.turn_off().await?.concat().contains(&format!("try had commit {tried}")));
    ensure_file(&model, &tried, "a", b"tried").await
}

#[tokio::test]
async fn verify_does_not_advise_hiding_what_version_0_1_may_have_published() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    as_if_copied_by_first_release(&world.gateway).await?;
    let _hidden = liar.tell(hidden());
    ensure_refused(world.migrate(&["verify"]).await, &["hidden: ", "ask its owner"])
}

/// As releases wrote it that knew nothing of a repository's visibility.
#[derive(Serialize, Deserialize)]
struct EarlierProgress(tessera_store::RepositoryId, String, u64, bool);

impl Record for EarlierProgress {
    const TABLE: &'static str = "migration-progress";
}

#[tokio::test]
async fn verify_advises_hiding_only_what_is_known_to_have_been_public() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    let _hidden = liar.tell(hidden());
    ensure_refused(world.migrate(&["verify"]).await, &["hidden: ", "make it private here too"])?;

    let metadata = metadata_at(&world.gateway).await?;
    for partition in metadata.partitions() {
        let records = metadata.scan_all(Key::<EarlierProgress>::new(partition));
        for (key, record) in records.try_collect::<Vec<_>>().await? {
            metadata.put(&key, &record.value).await?;
        }
    }
    ensure_refused(world.migrate(&["verify"]).await, &["hidden: ", "ask its owner"])
}
