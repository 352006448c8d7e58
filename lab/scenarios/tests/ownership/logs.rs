//! The two logs that a restore reads: entries that come and go, and events that were undone.

use anyhow::{Context, Result, ensure};
use lab_cluster::Node;
use lab_driver::Protocol;
use lab_s3::{Fault, Request, S3, Verb};
use lab_scenarios::eventually;
use lab_scenarios::files::{MIB, noise};
use tessera_metadata::engine::{Change, Engine};
use tessera_metadata::{Partition, SqliteEngine, Version};

use crate::{COLLECT, Site, ensure_file, model_at, push, refused, succeed};

fn is_for_log(request: &Request, verb: Verb) -> bool {
    request.verb == verb && request.key.starts_with("deletions/")
}

#[tokio::test]
async fn names_that_are_listed_after_their_deletion_stop_no_restore_and_no_collection() -> Result<()>
{
    let cell = S3::start().await?;
    let (old, new, kept) = (Site::new(&[&cell])?, Site::new(&[&cell])?, noise(1, MIB));
    let node = old.start().await?;
    push(&node, "kept.bin", &kept).await?;
    let purged = push(&node, "purged.bin", &noise(2, MIB)).await?;
    let backup = old.back_up().await?;
    model_at(&node).purge(&purged).await?;
    let expired = ["deletions/1-0-finished", "markers/files/1-0"];
    cell.edit(|all| all.extend(expired.map(|name| (name.into(), "end\n".into()))));
    let mut deleted = std::collections::HashSet::new();
    cell.misbehave(move |it| {
        (it.verb == Verb::Delete && deleted.insert(it.key.clone())).then_some(Fault::Ghost)
    });
    node.operator.run(COLLECT).await?;
    drop(node);
    let is_merged = |key: &String| key.starts_with("deletions/") && !key.ends_with("finished");
    ensure!(cell.ghosts().iter().any(is_merged), "no entry was merged");

    new.run(&["restore", &backup]).await?;
    new.run(&["take-over"]).await?;
    new.run(&["release"]).await?;
    cell.behave();
    let node = new.start().await?;
    node.operator.run(COLLECT).await?;
    ensure!(!cell.ghosts().iter().any(is_merged), "the collection should have cleared the name");
    ensure_file(&node, "kept.bin", &kept).await
}

#[tokio::test]
async fn an_entry_that_nothing_explains_stops_a_restore_before_it_takes_the_cells() -> Result<()> {
    let cell = S3::start().await?;
    let (old, new, entry) = (Site::new(&[&cell])?, Site::new(&[&cell])?, "deletions/1-0");
    push(&old.start().await?, "file.bin", &noise(1, MIB)).await?;
    let backup = old.back_up().await?;
    cell.edit(|all| all.insert(entry.into(), "end\n".into()));
    cell.misbehave(move |it| (it.verb == Verb::Get && it.key == entry).then_some(Fault::NotFound));

    refused(new.run(&["restore", &backup]).await, "is listed, but not found")?;
    old.start().await?.operator.run(COLLECT).await?;
    ensure!(cell.edit(|all| all.contains_key(entry)), "an entry was removed unread");
    cell.behave();
    new.run(&["restore", &backup]).await
}

#[tokio::test]
async fn a_damaged_entry_stops_no_collection_and_a_restore_says_how_to_get_past_it() -> Result<()> {
    let cell = S3::start().await?;
    let (old, new, kept) = (Site::new(&[&cell])?, Site::new(&[&cell])?, noise(1, MIB));
    let node = old.start().await?;
    push(&node, "kept.bin", &kept).await?;
    let backup = old.back_up().await?;
    let damaged = [("deletions/1-0", ""), ("deletions/2-0", "0:cut-sh")];
    let (finished, expired) = ("deletions/3-0", "markers/files/1-0");
    cell.edit(|all| all.extend(damaged.map(|(name, entry)| (name.into(), entry.into()))));
    cell.edit(|all| all.extend([finished, expired].map(|name| (name.into(), "end\n".into()))));

    node.operator.run(COLLECT).await?;
    let is_there = |name: &str| cell.edit(|all| all.contains_key(name));
    ensure!(!is_there(finished) && !is_there(expired), "the collection did not reach its end");
    ensure!(damaged.iter().all(|(name, _)| is_there(name)), "an entry was removed unread");
    drop(node);

    refused(new.run(&["restore", &backup]).await, "docs/operate/backup.md")?;
    cell.edit(|all| all.extend(damaged.map(|(name, _)| (name.into(), "end\n".into()))));
    new.run(&["restore", &backup]).await?;
    ensure_file(&new.start().await?, "kept.bin", &kept).await
}

#[tokio::test]
async fn an_entry_that_is_merged_while_a_restore_reads_the_log_is_not_missed() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    push(&old.start().await?, "file.bin", &noise(1, MIB)).await?;
    let (backup, (doomed, _)) = (old.back_up().await?, cell.packs().pop_first().context("none")?);
    let (entry, deletion) = ("deletions/1-0", format!("0:{doomed} none\n"));
    cell.edit(|all| all.insert(entry.into(), format!("{deletion}end\n").into()));
    let mut is_claimed = false;
    cell.misbehave(move |it| {
        is_claimed |= it.verb == Verb::Put && it.key.contains("generation-");
        (is_claimed && is_for_log(it, Verb::Get)).then_some(Fault::Hold)
    });

    let merge = async {
        eventually("the restore asks for the entry", async || Ok(cell.faults() > 0)).await?;
        let merged = format!("{deletion}0:{entry} none\nend\n");
        cell.edit(|all| all.insert("deletions/2-0-finished".into(), merged.into()));
        cell.edit(|all| all.remove(entry));
        cell.behave();
        Ok(())
    };
    let mut restore = new.command(&["restore", &backup])?;
    tokio::try_join!(succeed(&mut restore), merge)?;
    cell.edit(|all| all.remove(&doomed));
    new.start().await?.operator.run(&["check", "--read-data"]).await.map(drop)
}

#[tokio::test]
async fn a_pack_that_is_listed_but_gone_does_not_pass_a_restore() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    push(&old.start().await?, "file.bin", &noise(1, MIB)).await?;
    let backup = old.back_up().await?;
    cell.misbehave(|it| it.is_for_pack(Verb::Get).then_some(Fault::NotFound));
    refused(new.run(&["restore", &backup]).await, "file.bin").map(drop)
}

/// Has a collection log a removal. It sweeps nothing, because the grace is not over.
async fn log_removals(node: Node) -> Result<()> {
    node.operator.run(&["gc", "run"]).await.map(drop)
}

#[tokio::test]
async fn a_removal_that_a_restore_has_undone_excuses_no_file_in_a_later_one() -> Result<()> {
    let story = async |is_deletion| {
        let cell = S3::start().await?;
        let [first, second, third, fourth] = [(); 4].map(|()| Site::new(&[&cell]));
        let (first, second, third, fourth) = (first?, second?, third?, fourth?);
        let node = first.start().await?;
        let sha256 = push(&node, "older.bin", &noise(1, MIB)).await?;
        let earlier = first.back_up().await?;
        match is_deletion {
            true => model_at(&node).delete().await?,
            false => model_at(&node).purge(&sha256).await?,
        }
        log_removals(node).await?;
        let logged = cell.edit(|all| all.clone());
        second.run(&["restore", &earlier, "--bring-back=*"]).await?;
        push(&second.start().await?, "newer.bin", &noise(2, MIB)).await?;
        let (later, packs) = (second.back_up().await?, cell.packs());
        cell.edit(|all| all.retain(|key, _| !packs.contains_key(key)));

        refused(third.run(&["restore", &earlier]).await, "older.bin")?;
        // The later backup needs no entry to know that the removal was undone.
        cell.edit(|all| {
            all.retain(|key, _| !key.starts_with("markers/files/") || logged.contains_key(key))
        });
        let refusal = refused(fourth.run(&["restore", &later]).await, "older.bin")?;
        ensure!(refusal.contains("newer.bin"), "{refusal}");
        Ok(())
    };
    tokio::try_join!(story(true), story(false)).map(drop)
}

/// An earlier release put no epoch in an entry's name, and kept no record of a takeover.
#[tokio::test]
async fn a_purge_that_an_earlier_release_undid_excuses_no_file() -> Result<()> {
    let cell = S3::start().await?;
    let (first, second, third) = (Site::new(&[&cell])?, Site::new(&[&cell])?, Site::new(&[&cell])?);
    let node = first.start().await?;
    let sha256 = push(&node, "file.bin", &noise(1, MIB)).await?;
    let earlier = first.back_up().await?;
    model_at(&node).purge(&sha256).await?;
    log_removals(node).await?;
    let is_entry = |key: &String| key.starts_with("markers/files/");
    let entry = cell
        .edit(|all| all.clone().into_iter().find(|(key, _)| is_entry(key) && key.ends_with("-0")));
    let (name, entry) = entry.context("the purge was not logged")?;
    second.run(&["restore", &earlier, "--bring-back=*"]).await?;
    let forget = vec![("settled-before/".into(), None)];
    let forget = Change { version: Version::random(), conditions: vec![], writes: forget };
    SqliteEngine::open(second.path("metadata.sqlite"))?.commit(Partition(0), forget).await?;
    let (later, packs) = (second.back_up().await?, cell.packs());
    cell.edit(|all| {
        all.retain(|key, _| !is_entry(key) && !packs.contains_key(key));
        all.insert(name.strip_suffix("-0").unwrap_or(&name).into(), entry)
    });

    refused(third.run(&["restore", &later]).await, "file.bin")?;
    // The earlier backup is older than the purge, which therefore still excuses the file.
    Site::new(&[&cell])?.run(&["restore", &earlier]).await
}

#[tokio::test]
async fn a_purge_excuses_a_file_although_an_upload_undid_an_earlier_one() -> Result<()> {
    let cell = S3::start().await?;
    let (old, new, bytes) = (Site::new(&[&cell])?, Site::new(&[&cell])?, noise(1, MIB));
    let node = old.start().await?;
    let sha256 = push(&node, "file.bin", &bytes).await?;
    model_at(&node).purge(&sha256).await?;
    push(&node, "file.bin", &bytes).await?;
    let backup = old.back_up().await?;
    model_at(&node).purge(&sha256).await?;
    node.operator.run(COLLECT).await?;
    drop(node);

    new.run(&["restore", &backup]).await?;
    new.start().await?.operator.run(&["check"]).await.map(drop)
}

#[tokio::test]
async fn a_small_file_that_a_whole_upload_healed_after_the_backup_is_restored() -> Result<()> {
    let cell = S3::start().await?;
    let (old, new, bytes) = (Site::new(&[&cell])?, Site::new(&[&cell])?, noise(1, 900));
    let node = old.start().await?;
    model_at(&node).create(false).await?;
    model_at(&node).push(Protocol::Xet, "main", "small.bin", bytes.clone()).await?;
    let (backup, (key, _)) = (old.back_up().await?, cell.packs().pop_first().context("no pack")?);
    cell.edit(|all| all.remove(&key));
    refused(node.operator.run(&["check"]).await, "")?;
    push(&node, "small.bin", &bytes).await?;
    node.operator.run(COLLECT).await?;
    drop(node);

    new.run(&["restore", &backup]).await?;
    ensure_file(&new.start().await?, "small.bin", &bytes).await
}

#[tokio::test]
async fn a_restore_does_not_undo_a_deletion_that_its_backup_knows_of() -> Result<()> {
    let cell = S3::start().await?;
    let (old, first, second) = (Site::new(&[&cell])?, Site::new(&[&cell])?, Site::new(&[&cell])?);
    let node = old.start().await?;
    push(&node, "file.bin", &noise(1, MIB)).await?;
    let (before, after) = (old.back_up().await?, old.path("tuesday.backup").display().to_string());
    model_at(&node).delete().await?;
    old.run(&["create", &after]).await?;
    node.operator.run(COLLECT).await?;
    drop(node);

    first.run(&["restore", &after]).await?;
    second.run(&["restore", &before]).await
}
