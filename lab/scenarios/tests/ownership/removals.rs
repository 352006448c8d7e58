//! A restore repeats the purges and deletions that took effect and were not undone, and no others.

use anyhow::{Context, Result, ensure};
use lab_cluster::{LEGACY_TOKEN, LegacyHub, Node};
use lab_driver::{Client, Protocol, Repository};
use lab_s3::{Fault, S3, Verb};
use lab_scenarios::eventually;
use lab_scenarios::files::noise;
use serde_json::json;

use crate::guide::code_in;
use crate::{Site, ensure_file, model_at, push, refused};

const PATH: &str = "leak.bin";

fn bytes() -> Vec<u8> {
    noise(1, 100_000)
}

async fn ensure_gone(model: &Repository, path: &str) -> Result<()> {
    let url = format!("/{}/resolve/main/{path}", model.id());
    let status = model.client().request(reqwest::Method::GET, &url).send().await?.status();
    ensure!(status == 404, "{url} answers {status}");
    Ok(())
}

/// Purges the file, or else deletes its repository.
async fn remove(model: &Repository, sha256: Option<&str>) -> lab_driver::Result<()> {
    match sha256 {
        Some(sha256) => model.purge(sha256).await.map(drop),
        None => model.delete().await.map(drop),
    }
}

async fn undelete(node: &Node, sha256: Option<&str>) -> Result<()> {
    let words = Vec::from_iter(["undelete", "ada/engine"].into_iter().chain(sha256));
    node.operator.run(&words).await.map(drop)
}

fn is_entry(key: &str) -> bool {
    key.starts_with("markers/files/")
}

#[tokio::test]
async fn a_removal_is_repeated_and_audited_and_can_be_undeleted() -> Result<()> {
    for is_purge in [true, false] {
        let (_cell, old, new) = Site::two_on_one_cell().await?;
        let node = old.start().await?;
        let sha256 = push(&node, PATH, &bytes()).await?;
        let (backup, file) = (old.back_up().await?, is_purge.then_some(&*sha256));
        let names = json!({ "fromRepo": "ada/engine", "toRepo": "ada/motor" });
        let client = model_at(&node).client().clone();
        client.post("/api/repos/move", &names).await?;
        remove(&client.model("ada/motor"), file).await?;
        drop(node);

        new.run(&["restore", &backup]).await?;
        let node = new.start().await?;
        ensure_gone(&model_at(&node), PATH).await?;
        let audit = node.operator.json(&["audit"]).await?.to_string();
        ensure!(audit.contains("ada/motor") && audit.contains(file.unwrap_or("delete")), "{audit}");
        undelete(&node, file).await?;
        ensure_file(&node, PATH, &bytes()).await?;

        // The undelete outlives another restore of the same backup.
        drop(node);
        old.lose_metadata()?;
        old.run(&["restore", &backup]).await?;
        ensure_file(&old.start().await?, PATH, &bytes()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_removal_is_repeated_in_a_backup_that_has_its_repository_under_a_later_name() -> Result<()>
{
    for is_purge in [true, false] {
        let (cell, first, second) = Site::two_on_one_cell().await?;
        let (node, third) = (first.start().await?, Site::new(&[&cell])?);
        let sha256 = push(&node, PATH, &bytes()).await?;
        let (older, newer) = (first.back_up().await?, first.path("newer").display().to_string());
        let names = json!({ "fromRepo": "ada/engine", "toRepo": "ada/motor" });
        model_at(&node).client().post("/api/repos/move", &names).await?;
        first.run(&["create", &newer]).await?;
        drop(node);
        second.run(&["restore", &older]).await?;
        remove(&model_at(&second.start().await?), is_purge.then_some(&sha256)).await?;

        third.run(&["restore", &newer]).await?;
        let node = third.start().await?;
        ensure_gone(&model_at(&node).client().model("ada/motor"), PATH).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_removal_that_was_undone_under_an_earlier_name_is_not_repeated() -> Result<()> {
    for (is_purge, is_removed_again) in [(true, false), (false, false), (true, true), (false, true)]
    {
        let (cell, first, second) = Site::two_on_one_cell().await?;
        let (node, third) = (first.start().await?, Site::new(&[&cell])?);
        let sha256 = push(&node, PATH, &bytes()).await?;
        let (older, newer) = (first.back_up().await?, first.path("newer").display().to_string());
        let names = json!({ "fromRepo": "ada/engine", "toRepo": "ada/motor" });
        let (client, file) = (model_at(&node).client().clone(), is_purge.then_some(&*sha256));
        client.post("/api/repos/move", &names).await?;
        first.run(&["create", &newer]).await?;
        remove(&client.model("ada/motor"), file).await?;
        drop(node);
        second.run(&["restore", &older]).await?;
        let node = second.start().await?;
        undelete(&node, file).await?;
        if is_removed_again {
            remove(&model_at(&node), file).await?;
        }
        drop(node);

        third.run(&["restore", &newer]).await?;
        let node = third.start().await?;
        let renamed = model_at(&node).client().model("ada/motor");
        match is_removed_again {
            true => ensure_gone(&renamed, PATH).await?,
            false => lab_scenarios::ensure_file(&renamed, "main", PATH, &bytes()).await?,
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_purge_is_not_repeated_after_an_upload_to_a_store_that_never_had_the_file() -> Result<()>
{
    let (cell, first, second) = Site::two_on_one_cell().await?;
    let (node, third) = (first.start().await?, Site::new(&[&cell])?);
    push(&node, "other.bin", &noise(2, 100_000)).await?;
    let (older, newer) = (first.back_up().await?, first.path("newer").display().to_string());
    let sha256 = push(&node, PATH, &bytes()).await?;
    first.run(&["create", &newer]).await?;
    model_at(&node).purge(&sha256).await?;
    drop(node);
    second.run(&["restore", &older]).await?;
    push(&second.start().await?, PATH, &bytes()).await?;

    third.run(&["restore", &newer]).await?;
    ensure_file(&third.start().await?, PATH, &bytes()).await
}

#[tokio::test]
async fn the_operator_can_keep_a_restore_from_repeating_a_removal() -> Result<()> {
    for is_purge in [true, false] {
        let (cell, old, new) = Site::two_on_one_cell().await?;
        let node = old.start().await?;
        let sha256 = push(&node, PATH, &bytes()).await?;
        let backup = old.back_up().await?;
        remove(&model_at(&node), is_purge.then_some(&sha256)).await?;
        drop(node);
        new.run(&["restore", &backup, "--bring-back", "ada/engine"]).await?;
        let later = new.back_up().await?;
        for backup in [later, backup] {
            let site = Site::new(&[&cell])?;
            site.run(&["restore", &backup]).await?;
            ensure_file(&site.start().await?, PATH, &bytes()).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_name_to_bring_back_that_matches_nothing_stops_the_restore() -> Result<()> {
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    push(&node, PATH, &bytes()).await?;
    let backup = old.back_up().await?;
    model_at(&node).delete().await?;
    let restore = new.run(&["restore", &backup, "--bring-back", "datasets/ada/engine"]).await;
    refused(restore, "Deleted again: models/ada/engine")?;
    push(&node, "next.bin", &bytes()).await.map(drop)
}

#[tokio::test]
async fn a_swept_file_whose_removal_is_not_repeated_is_named_as_lost() -> Result<()> {
    for is_pruned in [true, false] {
        let (_cell, old, new) = Site::two_on_one_cell().await?;
        let node = old.start().await?;
        let sha256 = push(&node, PATH, &bytes()).await?;
        let backup = old.back_up().await?;
        let mut restore = vec!["restore", &backup];
        if is_pruned {
            push(&node, PATH, &noise(2, 100_000)).await?;
            node.operator.run(&["prune", "ada/engine", "--keep-last", "1", "--yes"]).await?;
        } else {
            model_at(&node).delete().await?;
            restore.extend(["--bring-back", "ada/engine"]);
        }
        node.operator.run(crate::COLLECT).await?;
        drop(node);

        let refusal = refused(new.run(&restore).await, &format!("{PATH} {sha256}"))?;
        new.run(&[&restore[..], &["--give-up", code_in(&refusal)]].concat()).await?;
        let node = new.start().await?;
        ensure!(model_at(&node).tree("main").await?.iter().any(|it| it["path"] == PATH));
        push(&node, PATH, &bytes()).await?;
        ensure_file(&node, PATH, &bytes()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_restore_offers_an_undelete_only_if_what_was_collected_does_not_stop_it() -> Result<()> {
    for is_only_pruned in [true, false] {
        let (_cell, old, new) = Site::two_on_one_cell().await?;
        let node = old.start().await?;
        push(&node, PATH, &bytes()).await?;
        let backup = old.back_up().await?;
        push(&node, PATH, &noise(2, 100_000)).await?;
        if is_only_pruned {
            node.operator.run(&["prune", "ada/engine", "--keep-last", "1", "--yes"]).await?;
            node.operator.run(crate::COLLECT).await?;
        }
        model_at(&node).delete().await?;
        if !is_only_pruned {
            node.operator.run(crate::COLLECT).await?;
        }
        drop(node);
        let said = new.command(&["restore", &backup])?.output().await?;
        ensure!(said.status.success());
        assert_eq!(String::from_utf8(said.stderr)?.contains("can bring back"), is_only_pruned);
        assert_eq!(undelete(&new.start().await?, None).await.is_ok(), is_only_pruned);
    }
    Ok(())
}

#[tokio::test]
async fn a_collection_in_a_later_epoch_revives_no_removal_that_was_undone() -> Result<()> {
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    let sha256 = push(&node, PATH, &bytes()).await?;
    let backup = old.back_up().await?;
    model_at(&node).purge(&sha256).await?;
    model_at(&node).delete().await?;
    undelete(&node, None).await?;
    undelete(&node, Some(&sha256)).await?;
    drop(node);
    old.run(&["take-over"]).await?;
    old.run(&["release"]).await?;
    old.start().await?.operator.run(&["gc", "run"]).await?;

    new.run(&["restore", &backup]).await?;
    ensure_file(&new.start().await?, PATH, &bytes()).await
}

#[tokio::test]
async fn no_clock_decides_whether_a_purge_or_an_upload_came_last() -> Result<()> {
    for is_purged_last in [false, true] {
        let (_cell, old, new) = Site::two_on_one_cell().await?;
        let node = old.start().await?;
        let behind = Node::options().data(old.data.clone()).args(&old.config.arguments());
        let behind = behind.clock("-10m")?.start().await?;
        let sha256 = push(&node, PATH, &bytes()).await?;
        let backup = old.back_up().await?;
        model_at(&node).purge(&sha256).await?;
        model_at(&behind).purge(&sha256).await?;
        push(&behind, PATH, &bytes()).await?;
        if is_purged_last {
            model_at(&behind).purge(&sha256).await?;
        }
        drop((node, behind));
        new.run(&["restore", &backup]).await?;
        let node = new.start().await?;
        match is_purged_last {
            true => ensure_gone(&model_at(&node), PATH).await?,
            false => ensure_file(&node, PATH, &bytes()).await?,
        }
    }
    Ok(())
}

#[tokio::test]
async fn an_undoing_that_was_never_confirmed_goes_to_the_operator() -> Result<()> {
    for is_purge in [true, false] {
        let (cell, old, new) = Site::two_on_one_cell().await?;
        let node = old.start().await?;
        let sha256 = push(&node, PATH, &bytes()).await?;
        let (backup, file) = (old.back_up().await?, is_purge.then_some(&*sha256));
        remove(&model_at(&node), file).await?;
        let mut entries = 0;
        cell.misbehave(move |it| {
            let is_logged = it.verb == Verb::Put && is_entry(&it.key);
            entries += usize::from(is_logged);
            (is_logged && entries > 1).then_some(Fault::Denied)
        });
        undelete(&node, file).await?;
        drop(node);
        cell.behave();

        let refusal = refused(new.run(&["restore", &backup]).await, "may have been")?;
        new.run(&["restore", &backup, "--give-up", code_in(&refusal)]).await?;
        ensure_gone(&model_at(&new.start().await?), PATH).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_removal_that_no_cell_has_logged_takes_effect_and_is_not_acknowledged() -> Result<()> {
    for is_purge in [true, false] {
        let (cell, old, new) = Site::two_on_one_cell().await?;
        let node = old.start().await?;
        let sha256 = push(&node, PATH, &bytes()).await?;
        let backup = old.back_up().await?;
        cell.misbehave(|it| (it.verb == Verb::Put && is_entry(&it.key)).then_some(Fault::Denied));
        let answer = remove(&model_at(&node), is_purge.then_some(&sha256)).await;
        ensure!(answer.as_ref().is_err_and(|it| it.status() == Some(503)), "{answer:?}");
        ensure_gone(&model_at(&node), PATH).await?;
        cell.behave();
        let is_logged = async || Ok(cell.edit(|all| all.keys().any(|it| is_entry(it))));
        eventually("the node has logged it", is_logged).await?;
        drop(node);
        new.run(&["restore", &backup]).await?;
        ensure_gone(&model_at(&new.start().await?), PATH).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_removal_outlasts_a_cell_that_refuses_its_entry_for_a_moment() -> Result<()> {
    let (cell, site, _) = Site::two_on_one_cell().await?;
    let node = site.start().await?;
    let sha256 = push(&node, PATH, &bytes()).await?;
    let tries = std::sync::atomic::AtomicUsize::new(0);
    cell.misbehave(move |it| {
        let is_refused = it.verb == Verb::Put
            && is_entry(&it.key)
            && tries.fetch_add(1, std::sync::atomic::Ordering::SeqCst) < 2;
        is_refused.then_some(Fault::Denied)
    });
    Ok(model_at(&node).purge(&sha256).await?)
}

#[tokio::test]
async fn a_full_cell_has_room_to_log_a_purge() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    let sha256 = push(&node, PATH, &bytes()).await?;
    let has_spare = async || Ok(cell.edit(|all| all.contains_key("markers/spare/7")));
    eventually("room is kept", has_spare).await?;
    let (backup, mut room) = (old.back_up().await?, 0_u32);
    cell.misbehave(move |it| {
        room += u32::from(it.verb == Verb::Delete && it.key.starts_with("markers/spare/"));
        let fits = is_entry(&it.key) && room > 0;
        (it.verb == Verb::Put && !fits).then_some(Fault::Full)
    });
    model_at(&node).purge(&sha256).await?;
    drop(node);
    cell.behave();
    new.run(&["restore", &backup]).await?;
    ensure_gone(&model_at(&new.start().await?), PATH).await
}

#[tokio::test]
async fn a_prune_is_repeated_but_for_the_files_that_are_current_again() -> Result<()> {
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    push(&node, PATH, &noise(2, 100_000)).await?;
    let current = push(&node, PATH, &bytes()).await?;
    let backup = old.back_up().await?;
    push(&node, PATH, &noise(3, 100_000)).await?;
    node.operator.run(&["prune", "ada/engine", "--keep-last", "1", "--yes"]).await?;
    assert_eq!(model_at(&node).large_files().await?.len(), 1);
    drop(node);
    new.run(&["restore", &backup]).await?;
    let node = new.start().await?;
    let files = model_at(&node).large_files().await?;
    ensure!(files.len() == 1 && format!("{files:?}").contains(&current), "{files:?}");
    ensure_file(&node, PATH, &bytes()).await
}

#[tokio::test]
async fn the_legacy_hub_brings_back_nothing_that_was_removed_after_a_forgotten_switch() -> Result<()>
{
    for is_in_backup in [false, true] {
        let legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
        let (_cell, old, new) = Site::two_on_one_cell().await?;
        let start = |site: &Site| {
            let options = Node::options().data(site.data.clone()).args(&site.config.arguments());
            options.legacy(&legacy.url).start()
        };
        let model = |url: &str, id: &str| Client::new(url).token(LEGACY_TOKEN).model(id);
        let mut sha256 = String::new();
        for id in ["ada/engine", "ada/deleted", "ada/forwarded"] {
            let there = model(&legacy.url, id);
            there.create(false).await?;
            there.push(Protocol::WholeFile, "main", "kept.bin", noise(2, 100_000)).await?;
            sha256 = there.push(Protocol::WholeFile, "main", PATH, bytes()).await?.pointer.sha256;
        }
        let node = start(&old).await?;
        if is_in_backup {
            node.operator.run(&["migrate", "start", "--no-switch"]).await?;
            node.operator.run(&["migrate", "wait"]).await?;
        }
        let backup = old.back_up().await?;
        model(&node.url, "ada/forwarded").delete().await?;
        node.operator.migrate().await?;
        model_at(&node).purge(&sha256).await?;
        model(&node.url, "ada/deleted").delete().await?;
        drop(node);

        new.run(&["restore", &backup]).await?;
        let node = start(&new).await?;
        for has_switched in [false, true] {
            if has_switched {
                node.operator.run(&["migrate", "start"]).await?;
                node.operator.run(&["migrate", "wait"]).await?;
            }
            for id in ["ada/engine", "ada/deleted", "ada/forwarded"] {
                ensure_gone(&model(&node.url, id), PATH).await?;
            }
            ensure_file(&node, "kept.bin", &noise(2, 100_000)).await?;
        }
        node.operator.run(&["migrate", "verify"]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_check_mends_a_damaged_entry_and_fails_if_it_cannot() -> Result<()> {
    let cells = [S3::start().await?, S3::start().await?];
    let (old, new) = (Site::new(&[&cells[0], &cells[1]])?, Site::new(&[&cells[0], &cells[1]])?);
    let node = old.start().await?;
    let sha256 = push(&node, PATH, &bytes()).await?;
    let backup = old.back_up().await?;
    model_at(&node).purge(&sha256).await?;
    let token = node.operator.json(&["token", "create", "ada"]).await?;
    node.operator.run(&["token", "revoke", token["id"].as_str().context("no id")?]).await?;
    let rot = |cell: &S3| {
        cell.edit(|all| {
            let entries =
                all.iter_mut().filter(|it| is_entry(it.0) || it.0.contains("revocations"));
            entries.for_each(|(_, content)| *content = vec![0; content.len()].into());
        })
    };
    for cell in &cells {
        rot(cell);
        assert_eq!(node.operator.json(&["check"]).await?["logs"]["mended"], 2);
    }
    cells.iter().for_each(rot);
    refused(node.operator.run(&["check"]).await, "no cell has a sound copy")?;
    drop(node);
    refused(new.run(&["restore", &backup]).await, "is damaged, and may be of a removal").map(drop)
}

#[tokio::test]
async fn a_restore_reads_many_entries_at_once() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    let backup = old.back_up().await?;
    for number in 0..4 {
        let model = model_at(&node).client().model(&format!("ada/m{number}"));
        model.create(false).await?;
        model.delete().await?;
    }
    drop(node);
    let mut asked = std::collections::BTreeSet::new();
    cell.misbehave(move |it| {
        (it.verb == Verb::Get && is_entry(&it.key) && asked.insert(it.key.to_owned()))
            .then_some(Fault::Hold)
    });
    let _restore = new.command(&["restore", &backup])?.spawn()?;
    eventually("every entry is asked for", async || Ok(cell.faults() == 4)).await
}

#[tokio::test]
async fn a_purge_is_repeated_in_a_repository_that_the_backup_has_as_deleted() -> Result<()> {
    for is_swept in [false, true] {
        let (_cell, old, new) = Site::two_on_one_cell().await?;
        let node = old.start().await?;
        let sha256 = push(&node, PATH, &bytes()).await?;
        push(&node, "kept.bin", &noise(2, 100_000)).await?;
        model_at(&node).delete().await?;
        let backup = old.back_up().await?;
        undelete(&node, None).await?;
        model_at(&node).purge(&sha256).await?;
        if is_swept {
            node.operator.run(crate::COLLECT).await?;
        }
        drop(node);
        new.run(&["restore", &backup]).await?;
        let node = new.start().await?;
        undelete(&node, None).await?;
        ensure_gone(&model_at(&node), PATH).await?;
        ensure_file(&node, "kept.bin", &noise(2, 100_000)).await?;
        if !is_swept {
            undelete(&node, Some(&sha256)).await?;
            ensure_file(&node, PATH, &bytes()).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_purge_that_was_undone_after_another_undelete_is_not_repeated() -> Result<()> {
    for is_purged_again in [false, true] {
        let (cell, first, second) = Site::two_on_one_cell().await?;
        let (node, third) = (first.start().await?, Site::new(&[&cell])?);
        let sha256 = push(&node, PATH, &bytes()).await?;
        model_at(&node).delete().await?;
        let (older, newer) = (first.back_up().await?, first.path("newer").display().to_string());
        undelete(&node, None).await?;
        first.run(&["create", &newer]).await?;
        model_at(&node).purge(&sha256).await?;
        drop(node);
        second.run(&["restore", &older]).await?;
        let node = second.start().await?;
        undelete(&node, None).await?;
        push(&node, PATH, &bytes()).await?;
        if is_purged_again {
            model_at(&node).purge(&sha256).await?;
        }
        drop(node);

        third.run(&["restore", &newer]).await?;
        let node = third.start().await?;
        match is_purged_again {
            true => ensure_gone(&model_at(&node), PATH).await?,
            false => ensure_file(&node, PATH, &bytes()).await?,
        }
    }
    Ok(())
}

#[tokio::test]
async fn an_upload_undoes_a_purge_whose_tombstone_a_slow_clock_has_copied() -> Result<()> {
    for is_rename in [true, false] {
        let (_cell, old, new) = Site::two_on_one_cell().await?;
        let node = old.start().await?;
        let behind = Node::options().data(old.data.clone()).args(&old.config.arguments());
        let behind = behind.clock("-10m")?.start().await?;
        let sha256 = push(&node, PATH, &bytes()).await?;
        let (backup, mut model) = (old.back_up().await?, model_at(&behind));
        model_at(&node).purge(&sha256).await?;
        if is_rename {
            let names = json!({ "fromRepo": "ada/engine", "toRepo": "ada/motor" });
            model.client().post("/api/repos/move", &names).await?;
            model = model.client().model("ada/motor");
        } else {
            model.delete().await?;
            undelete(&behind, None).await?;
        }
        model.push(Protocol::WholeFile, "main", PATH, bytes()).await?;
        drop((node, behind));
        new.run(&["restore", &backup]).await?;
        ensure_file(&new.start().await?, PATH, &bytes()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_check_finds_any_flipped_bit_in_the_note_of_a_block_or_a_revocation() -> Result<()> {
    let (cell, site, _) = Site::two_on_one_cell().await?;
    let node = site.start().await?;
    let sha256 = push(&node, PATH, &bytes()).await?;
    node.operator.run(&["block", "add", &sha256, "--reason", "ticket 6"]).await?;
    crate::Token::create(&node).await?.revoke(&node).await?;
    for (topic, at) in [("blocks", 7), ("blocks", 8), ("blocks", 9), ("revocations", 0)] {
        let flip = || {
            cell.edit(|all| {
                let prefix = format!("markers/{topic}/");
                for (_, note) in all.iter_mut().filter(|it| it.0.starts_with(&prefix)) {
                    let flipped = note.iter().enumerate().map(|it| it.1 ^ u8::from(it.0 == at));
                    *note = Vec::from_iter(flipped).into();
                }
            })
        };
        flip();
        refused(node.operator.run(&["check"]).await, "no cell has a sound copy")?;
        flip();
    }
    node.operator.run(&["check"]).await.map(drop)
}

#[tokio::test]
async fn a_block_stays_lifted_although_its_entry_could_not_be_removed() -> Result<()> {
    for is_blocked_again in [false, true] {
        let (cell, old, new) = Site::two_on_one_cell().await?;
        let node = old.start().await?;
        let sha256 = push(&node, PATH, &bytes()).await?;
        let (backup, block) = (old.back_up().await?, ["block", "add", &sha256, "--reason", "why"]);
        node.operator.run(&block).await?;
        cell.misbehave(|it| (it.verb == Verb::Delete).then_some(Fault::Denied));
        node.operator.run(&["block", "remove", &sha256]).await?;
        refused(node.operator.run(&["block", "remove", &sha256]).await, "is not blocked")?;
        if is_blocked_again {
            node.operator.run(&block).await?;
        }
        drop(node);
        cell.behave();
        new.run(&["restore", &backup]).await?;
        let node = new.start().await?;
        assert_eq!(ensure_file(&node, PATH, &bytes()).await.is_err(), is_blocked_again);
        let blocks = node.operator.json(&["block", "list"]).await?;
        assert_eq!(blocks[0]["reason"].as_str(), is_blocked_again.then_some("why"));
    }
    Ok(())
}
