//! A restore into more partitions than the backup has.

use anyhow::{Result, ensure};
use lab_cluster::{ADMIN_TOKEN, Gates};
use lab_driver::{Client, Protocol};
use lab_s3::S3;
use lab_scenarios::GitClone;
use lab_scenarios::files::{MIB, noise};
use reqwest::Method;
use serde_json::json;

use crate::{COLLECT, Site, ensure_file, model_at, overlapping_files, push, refused};

fn larger_site(cell: &S3) -> Result<Site> {
    let site = Site::new(&[cell])?;
    site.configure("partitions = 256", &[cell]).map(|()| site)
}

#[tokio::test]
async fn a_split_that_is_killed_is_run_again_and_keeps_files_blocks_and_rights() -> Result<()> {
    let (cell, (first, second), bad) = (S3::start().await?, overlapping_files(), noise(9, MIB));
    let (old, new) = (Site::new(&[&cell])?, larger_site(&cell)?);
    let node = old.start().await?;
    let purged = push(&node, "first.bin", &first).await?;
    push(&node, "second.bin", &second).await?;
    let blocked = push(&node, "bad.bin", &bad).await?;
    node.operator.run(&["block", "add", &blocked, "--reason=malware"]).await?;
    let token = node.operator.create_token("returned").await?;
    for verb in ["add", "remove", "add"] {
        node.operator.run(&["org", verb, "lab", "returned"]).await?;
    }
    model_at(&node).purge(&purged).await?;
    // The backup has a collection under way, which has condemned chunks and not yet swept them.
    let (marked, mut collection) =
        (node.gates.close("gc-after-mark")?, node.operator.command(COLLECT)?);
    let collection = collection.spawn()?;
    marked.reached().await?;
    let backup = &old.back_up().await?;
    drop((collection, node));

    refused(new.run(&["restore", backup]).await, "or give --split")?;
    let (split, gates) = (&["restore", backup, "--split"], Gates::new(old.path("gates"))?);
    let loading = gates.close("restore-after-batch")?;
    let mut attempt = new.command(split)?.env("TESSERA_GATES", gates.folder()).spawn()?;
    loading.reached().await?;
    attempt.kill().await?;
    new.refuses_to_start("has not finished").await?;
    refused(new.run(&["restore", backup, "--partitions=16"]).await, "256 partitions, not 16")?;
    new.run(split).await?;
    new.run(&["release"]).await?;

    let (node, packs) = (new.start().await?, cell.packs());
    node.operator.run(COLLECT).await?;
    ensure!(cell.packs() != packs, "the purged file's chunks were not swept");
    node.operator.run(&["check", "--read-data"]).await?;
    ensure_file(&node, "second.bin", &second).await?;
    for number in 0..4 {
        let model = Client::new(&node.url).token(&token).model(&format!("lab/new-{number}"));
        model.create(false).await?;
        model.push(Protocol::WholeFile, "main", "bad.bin", bad.clone()).await?;
        let pulled = model.pull(Protocol::WholeFile, "main", "bad.bin").await;
        assert_eq!(pulled.err().and_then(|error| error.status()), Some(403));
    }

    // Only hints lead from one account's upload to another's file.
    let stored = || cell.packs().values().map(|pack| pack.len()).sum::<usize>();
    let (before, model) = (stored(), Client::new(&node.url).token(&token).model("lab/new-0"));
    model.push(Protocol::WholeFile, "main", "alike.bin", [&second[..], b"more"].concat()).await?;
    ensure!(stored() < before + MIB, "the hints were lost");
    Ok(())
}

#[tokio::test]
async fn a_clone_goes_on_after_a_restore_and_after_a_split() -> Result<()> {
    for flags in [&[][..], &["--split"]] {
        let cell = S3::start().await?;
        let old = Site::new(&[&cell])?;
        let new = if flags.is_empty() { Site::new(&[&cell])? } else { larger_site(&cell)? };
        let (node, weights) = (old.start().await?, noise(1, MIB));
        push(&node, "weights.bin", &weights).await?;
        let clone = GitClone::new(&node, "ada/engine", ADMIN_TOKEN, "").await?;
        // A tree of this size is kept in pieces.
        let fill =
            "for n in $(seq 300); do ln -s weights.bin $n; done; git add .; git commit -qm Links";
        clone.run(&format!("{fill}; git tag -am One v1; git push -q --follow-tags")).await?;
        let backup = &old.back_up().await?;
        drop(node);
        new.run(&[&["restore", backup], flags].concat()).await?;
        new.run(&["release"]).await?;

        let node = new.start().await?;
        push(&node, "later.bin", &noise(2, MIB)).await?;
        let url = format!("http://ada:{ADMIN_TOKEN}@{}/ada/engine", node.address);
        let work = "git pull -q --ff-only; git rm -q 1; git commit -qm Less; git push -q";
        clone.run(&format!("git remote set-url origin {url}; {work}")).await?;
        let (fresh, ids) = (
            GitClone::new(&node, "ada/engine", ADMIN_TOKEN, "").await?,
            "git rev-parse HEAD v1 | xargs",
        );
        ensure!(fresh.run(&format!("git fsck --strict; {ids}")).await? == clone.run(ids).await?);
        ensure!(std::fs::read(fresh.path("2"))? == weights);
        node.operator.run(&["check"]).await?;
    }
    Ok(())
}

/// The cells' logs then name partitions that the old store lacks.
#[tokio::test]
async fn the_store_from_before_a_split_can_take_the_cells_back() -> Result<()> {
    let (cell, bytes) = (S3::start().await?, noise(1, MIB));
    let (old, new) = (Site::new(&[&cell])?, larger_site(&cell)?);
    push(&old.start().await?, "kept.bin", &bytes).await?;
    new.run(&["restore", &old.back_up().await?, "--split"]).await?;

    let node = new.start().await?;
    for number in 0..4 {
        let model = Client::new(&node.url).token(ADMIN_TOKEN).model(&format!("ada/new-{number}"));
        model.create(false).await?;
        let push = || model.push(Protocol::WholeFile, "main", "back.bin", bytes.clone());
        model.purge(&push().await?.pointer.sha256).await?;
        push().await?;
        let hide = model.client().request(Method::PUT, &model.api("settings"));
        hide.json(&json!({ "private": true })).send().await?.error_for_status()?;
    }
    drop(node);

    old.run(&["take-over"]).await?;
    ensure_file(&old.start().await?, "kept.bin", &bytes).await
}

#[tokio::test]
async fn the_url_of_a_repository_that_a_split_restore_has_forgotten_is_not_found() -> Result<()> {
    let cell = S3::start().await?;
    let (old, new) = (Site::new(&[&cell])?, larger_site(&cell)?);
    let node = old.start().await?;
    let (backup, mut paths) = (old.back_up().await?, Vec::new());
    for number in 0..4 {
        let model = model_at(&node).client().model(&format!("ada/late-{number}"));
        model.create(false).await?;
        model.push(Protocol::WholeFile, "main", "f", noise(1, MIB)).await?;
        let resolve = model.client().anonymous().model(model.id()).resolve("main", "f").await?;
        paths.push(resolve.url.replace(&node.url, ""));
    }
    drop(node);
    new.run(&["restore", &backup, "--split"]).await?;
    let node = new.start().await?;
    for path in paths {
        assert_eq!(reqwest::get(format!("{}{path}", node.url)).await?.status(), 404);
    }
    Ok(())
}
