//! Small files that a commit carries, where their bytes mean something else as well.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use lab_cluster::Lie;
use lab_driver::{Client, Content, Edit, Protocol};
use lab_legacy_hub::Quirks;
use lab_scenarios::overtake;

use crate::real_hub::Site;
use crate::world::{
    ADA, NOTE, Setup, WEIGHTS, World, ensure_file, first_large_file, status, weights, write_note,
};

const ID: &str = "ada/model";

#[tokio::test]
async fn a_purged_file_is_back_by_the_time_that_the_legacy_hub_has_its_commit() -> Result<()> {
    let world = World::start().await?;
    let (model, secret) = (world.old_model(ID).await?, weights(0));
    model.purge(&Content::from(secret.clone()).pointer().await.sha256).await?;
    let (landed, edits) =
        (world.gateway.gates.close("write-after-forward")?, [Edit::Inline("copy", &secret)]);
    let read = ensure_file(&model, "main", "copy", &secret);
    overtake(landed, model.commit("main", &edits), read).await?.0?;
    Ok(())
}

#[tokio::test]
async fn a_commit_that_is_applied_anew_brings_its_file_back_only_then() -> Result<()> {
    let world = World::start().await?;
    let (model, secret) = (world.old_model(ID).await?, weights(0));
    let sha256 = Content::from(secret.clone()).pointer().await.sha256;
    model.purge(&sha256).await?;
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let switch_and_purge_again = async {
        ensure!(model.resolve("main", WEIGHTS).await.is_err(), "it is back before its commit");
        world.switch_all().await?;
        ensure!(model.resolve("main", WEIGHTS).await.is_err(), "the switch brought it back");
        Ok(model.purge(&sha256).await?)
    };
    let edits = [Edit::Inline("copy", &secret), Edit::Inline("other", b"other")];
    overtake(on_its_way, model.commit("main", &edits), switch_and_purge_again).await?.0?;
    ensure_file(&model, "main", "copy", &secret).await?;
    ensure_file(&model, "main", "other", b"other").await
}

#[tokio::test]
async fn a_commit_is_not_sent_if_the_switch_comes_while_it_notes_a_purged_file() -> Result<()> {
    let world = World::start().await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let (before, text) = (direct.refs().await?, weights(7));
    model.purge(&Content::from(text.clone()).pointer().await.sha256).await?;
    let noting = world.gateway.gates.close("commit-notes-purged-files")?;
    let edits = [Edit::Inline(NOTE, &text)];
    overtake(noting, model.commit("main", &edits), world.switch_all()).await?.0?;
    ensure!(direct.refs().await? == before, "the legacy hub was sent the commit");
    ensure_file(&model, "main", NOTE, &text).await
}

#[tokio::test]
async fn a_commit_that_is_sent_again_heeds_a_purge_that_has_come_meanwhile() -> Result<()> {
    let world = World::start().await?;
    let (model, other) = (world.old_model(ID).await?, world.another_gateway().await?);
    let rival = model.at(&other.url);
    let lose_to_purge = async |sha256: &str, edit| {
        let purge_and_win = async {
            rival.purge(sha256).await?;
            Ok(rival.commit("main", &[Edit::Inline("other", sha256.as_bytes())]).await?)
        };
        let on_its_way = world.gateway.gates.close("write-before-forward")?;
        anyhow::Ok(status(
            overtake(on_its_way, model.commit("main", &[edit]), purge_and_win).await?.0,
        ))
    };
    for (text, was_purged_before) in [(&b"new"[..], false), (b"newer", true)] {
        let sha256 = Content::from(text).pointer().await.sha256;
        if was_purged_before {
            model.purge(&sha256).await?;
        }
        assert_eq!(lose_to_purge(&sha256, Edit::Inline(NOTE, text)).await?, 200);
        ensure_file(&model, "main", NOTE, text).await?;
    }
    let large = model.push(Protocol::WholeFile, "main", "old", weights(7)).await?.pointer;
    assert_eq!(lose_to_purge(&large.sha256, Edit::Large(NOTE, &large)).await?, 400);
    ensure_file(&model, "main", NOTE, b"newer").await
}

#[tokio::test]
async fn a_commit_that_is_held_heeds_a_purge_that_has_come_meanwhile() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let hold_during_purge = async |sha256: &str, edit| {
        let busy = liar.tell(Lie::refuse(|_, path| path.contains("/commit/"), 429, "Busy").once());
        let on_its_way = world.gateway.gates.close("write-before-forward")?;
        let purge = async { Ok(model.purge(sha256).await?) };
        let (answer, ()) = overtake(on_its_way, model.commit("main", &[edit]), purge).await?;
        ensure!(busy.times() == 1, "it was never turned away");
        Ok(status(answer))
    };
    for (text, was_purged_before) in [(&b"new"[..], false), (b"newer", true)] {
        let sha256 = Content::from(text).pointer().await.sha256;
        if was_purged_before {
            model.purge(&sha256).await?;
        }
        assert_eq!(hold_during_purge(&sha256, Edit::Inline(NOTE, text)).await?, 200);
        ensure_file(&model, "main", NOTE, text).await?;
    }
    let large = model.push(Protocol::WholeFile, "main", "old", weights(7)).await?.pointer;
    assert_eq!(hold_during_purge(&large.sha256, Edit::Large(NOTE, &large)).await?, 400);
    ensure_file(&model, "main", NOTE, b"newer").await
}

#[tokio::test]
async fn a_commit_that_has_landed_does_not_bring_its_file_back_a_second_time() -> Result<()> {
    for is_read_first in [false, true] {
        let world = World::start().await?;
        let (model, secret) = (world.old_model(ID).await?, weights(0));
        let sha256 = first_large_file(&model).await?;
        model.purge(&sha256).await?;
        let landed = world.gateway.gates.close("write-after-forward")?;
        let purge_again = async {
            if is_read_first {
                ensure_file(&model, "main", "copy", &secret).await?;
            }
            Ok(model.purge(&sha256).await?)
        };
        let edits = [Edit::Inline("copy", &secret)];
        overtake(landed, model.commit("main", &edits), purge_again).await?.0?;
        world.switch_all().await?;
        ensure!(model.resolve("main", WEIGHTS).await.is_err(), "the second purge was undone");
    }
    Ok(())
}

#[tokio::test]
async fn a_commit_whose_gateway_died_has_its_purged_file_only_if_it_landed() -> Result<()> {
    for (gate, has_landed) in [("write-before-forward", false), ("write-after-forward", true)] {
        let mut world = World::start().await?;
        let (model, secret) = (world.old_model(ID).await?, weights(0));
        model.purge(&first_large_file(&model).await?).await?;
        let (held, edits) = (world.gateway.gates.close(gate)?, [Edit::Inline("copy", &secret)]);
        let die = async {
            world.gateway.process.kill();
            Ok(())
        };
        ensure!(overtake(held, model.commit("main", &edits), die).await?.0.is_err());
        world.gateway.process.restart().await?;
        write_note(&model, "second").await?;
        world.switch_all().await?;
        match has_landed {
            true => ensure_file(&model, "main", "copy", &secret).await?,
            false => ensure!(model.resolve("main", WEIGHTS).await.is_err(), "it came back"),
        }
    }
    Ok(())
}

/// Has the legacy hub answer a commit of a purged file with this status, and then makes another
/// commit of the same title. The file must stay away. Returns the status that the first one got.
async fn fail_a_commit_of_a_purged_file(hubs_status: u16, code: &'static str) -> Result<u16> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    model.purge(&Content::from(&b"first"[..]).pointer().await.sha256).await?;
    let failing = liar.tell(Lie::refuse(|_, path| path.contains("/commit/"), hubs_status, code));
    let answer = status(write_note(&model, "first").await);
    failing.end();
    model.commit("main", &[Edit::Inline("other", b"other")]).await?;
    ensure!(model.resolve("main", NOTE).await.is_err(), "it came back");
    world.switch_all().await?;
    ensure!(model.resolve("main", NOTE).await.is_err(), "it came back at the switch");
    Ok(answer)
}

#[tokio::test]
async fn a_commit_that_the_legacy_hub_refuses_brings_no_purged_file_back() -> Result<()> {
    assert_eq!(fail_a_commit_of_a_purged_file(400, "Refused").await?, 400);
    Ok(())
}

#[tokio::test]
async fn a_later_commit_of_the_same_title_is_not_taken_for_one_that_never_landed() -> Result<()> {
    assert_ne!(fail_a_commit_of_a_purged_file(500, "Failed").await?, 200);
    Ok(())
}

#[tokio::test]
async fn a_namesake_that_was_on_its_way_is_not_taken_for_a_commit_that_never_landed() -> Result<()>
{
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, other) = (world.old_model(ID).await?, world.another_gateway().await?);
    model.purge(&Content::from(&b"first"[..]).pointer().await.sha256).await?;
    let fail = async {
        let _failing = liar.tell(Lie::refuse(|_, path| path.contains("/commit/"), 500, "Failed"));
        Ok(write_note(&Client::new(&other.url).token(ADA).model(ID), "first").await)
    };
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let namesake = model.commit("main", &[Edit::Inline("other", b"other")]);
    let (namesake, failed) = overtake(on_its_way, namesake, fail).await?;
    assert_eq!((status(namesake), status(failed)), (200, 503));
    ensure!(model.resolve("main", NOTE).await.is_err(), "it came back");
    world.switch_all().await?;
    ensure!(model.resolve("main", NOTE).await.is_err(), "it came back at the switch");
    Ok(())
}

#[tokio::test]
async fn a_commit_that_the_legacy_hub_makes_and_yet_refuses_has_its_purged_file() -> Result<()> {
    let (world, liar) = World::with_liar(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let model = world.old_model(ID).await?;
    model.purge(&Content::from(&b"first"[..]).pointer().await.sha256).await?;
    let _disowning = liar.tell(Lie::disown(|_, path| path.contains("/commit/"), 400).once());
    let answer = model.commit("main", &[Edit::Inline("copy", b"first")]).await;
    ensure_file(&model, "main", "copy", b"first").await?;
    assert_eq!(status(answer), 503, "a commit that was made must not be called refused");
    world.switch_all().await?;
    ensure_file(&model, "main", "copy", b"first").await
}

#[tokio::test]
async fn a_marked_commit_is_found_although_a_tag_or_a_stale_log_hides_its_branch() -> Result<()> {
    let legacy = &["--git", "--prefer-tags"];
    for has_tag in [true, false] {
        let (world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
        let model = world.old_model(ID).await?;
        model.create_branch("v1", "main").await?;
        model.purge(&Content::from(&b"first"[..]).pointer().await.sha256).await?;
        let old_log = model.client().get(&model.api("commits/v1")).await?;
        let _stale = liar.tell(
            Lie::answer("", old_log).only(move |_, path| !has_tag && path.ends_with("/commits/v1")),
        );
        if has_tag {
            model.create_tag("v1", "main").await?;
        }
        let _disowning = liar.tell(Lie::disown(|_, path| path.contains("/commit/"), 400).once());
        assert_eq!(status(model.commit("v1", &[Edit::Inline("copy", b"first")]).await), 503);
        ensure_file(&model, "refs/heads/v1", "copy", b"first").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_commit_that_brings_a_file_back_keeps_its_own_message() -> Result<()> {
    let world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let model = world.old_model(ID).await?;
    model.purge(&Content::from(&b"first"[..]).pointer().await.sha256).await?;
    write_note(&model, "first").await?;
    let (log, client) = (model.api("commits/main"), model.client());
    assert_eq!(client.get(&log).await?[0]["message"], "");
    world.switch_all().await?;
    assert_eq!(client.get(&log).await?[0]["message"], "");
    Ok(())
}

#[tokio::test]
async fn a_purge_is_not_held_up_by_inline_files_of_other_sizes() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let object = model.push(Protocol::WholeFile, "main", "old", &b"a secret"[..]).await?.pointer;
    let searched = world.gateway.gates.close("purge-before-tombstones")?;
    let commit = async {
        write_note(&model, "second").await?;
        // Another search would have to list the new head.
        Ok(liar.tell(Lie::refuse(|_, path| path.contains("/tree/"), 400, "Refused")))
    };
    let (purged, refusing) = overtake(searched, model.purge(&object.sha256), commit).await?;
    refusing.end();
    purged?;
    ensure!(model.resolve("main", "old").await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_purge_that_is_refused_keeps_no_file_from_coming_back() -> Result<()> {
    let world = World::start().await?;
    let (model, text) = (world.old_model(ID).await?, b"{}\n".repeat(500));
    let object = model.push(Protocol::WholeFile, "main", "old", &text[..]).await?.pointer;
    model.commit("main", &[Edit::Delete("old")]).await?;
    let files = [Content::from(&b"first"[..]).pointer().await.sha256, object.sha256];
    model.purge(&files[0]).await?;

    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let searched = world.gateway.gates.close("purge-before-tombstones")?;
    let edits = [Edit::Inline("copy", b"first"), Edit::Inline("twin", &text)];
    let mut commit = Box::pin(model.commit("main", &edits));
    tokio::select! {
        made = &mut commit => bail!("the commit was not held: {made:?}"),
        reached = on_its_way.reached() => reached?,
    }
    let land = async {
        on_its_way.open();
        Ok(commit.await?)
    };
    let (purged, _) = overtake(searched, model.purge_all(&files), land).await?;
    ensure!(status(purged) == 409);
    ensure_file(&model, "main", "copy", b"first").await
}

#[tokio::test]
async fn a_purge_that_has_taken_objects_spares_a_late_twin_and_is_not_refused() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.switch_all().await?;
    let mut texts = BTreeMap::new();
    for text in (1..=130).map(|length| "x".repeat(length)) {
        let content = Content::from(text.as_bytes());
        let pointer = content.pointer().await;
        model.upload(Protocol::WholeFile, "main", &pointer, &content).await?;
        texts.insert(pointer.sha256, text);
    }
    let objects = Vec::from_iter(texts.keys().cloned());
    // Objects go in the order of their hashes, and in several transactions.
    let (_, last) = texts.pop_last().expect("there are many");
    let searched = world.gateway.gates.close("purge-before-tombstones")?;
    let commit = async { Ok(write_note(&model, &last).await?) };
    overtake(searched, model.purge_all(&objects), commit).await?.0?;
    ensure!(model.large_files().await?.iter().all(|file| {
        file["fileOid"].as_str().is_some_and(|sha256| !texts.contains_key(sha256))
    }));
    ensure_file(&model, "main", NOTE, last.as_bytes()).await
}

#[tokio::test]
async fn a_purge_finds_a_twin_on_a_branch_that_is_made_after_its_search() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    for branch in ["unswitched", "switched"] {
        if branch == "switched" {
            world.switch_all().await?;
        }
        let old = write_note(&model, branch).await?;
        let object =
            model.push(Protocol::WholeFile, "main", NOTE, branch.as_bytes()).await?.pointer;
        write_note(&model, "newer").await?;
        let restore = async {
            model.create_branch(branch, &old).await?;
            ensure_file(&model, branch, NOTE, branch.as_bytes()).await
        };
        let searched = world.gateway.gates.close("purge-before-tombstones")?;
        assert_eq!(status(overtake(searched, model.purge(&object.sha256), restore).await?.0), 409);
        ensure_file(&model, branch, NOTE, branch.as_bytes()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_purge_finds_a_twin_whose_large_file_goes_after_its_search() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    for side in ["unswitched", "switched"] {
        if side == "switched" {
            world.switch_all().await?;
        }
        let purge_during = async |text: &str, edit| {
            write_note(&model, text).await?;
            let object =
                model.push(Protocol::WholeFile, "main", "old", text.as_bytes()).await?.pointer;
            let commit = async { Ok(model.commit("main", &[edit]).await?) };
            let searched = world.gateway.gates.close("purge-before-tombstones")?;
            anyhow::Ok(status(overtake(searched, model.purge(&object.sha256), commit).await?.0))
        };
        for (how, edit) in
            [("deleted", Edit::Delete("old")), ("replaced", Edit::Inline("old", b"x"))]
        {
            let text = format!("{side} and {how}");
            assert_eq!(purge_during(&text, edit).await?, 409);
            ensure_file(&model, "main", NOTE, text.as_bytes()).await?;
        }
        assert_eq!(purge_during(side, Edit::Inline("other", b"x")).await?, 200);
        ensure!(model.resolve("main", NOTE).await.is_err());
    }
    Ok(())
}

#[tokio::test]
async fn a_purge_finds_a_twin_whose_large_file_goes_in_a_commit_that_is_not_yet_acknowledged()
-> Result<()> {
    let world = World::start().await?;
    let (model, gates) = (world.old_model(ID).await?, &world.gateway.gates);
    for (number, edit) in
        [Edit::Delete("a/b/old"), Edit::DeleteFolder("a"), Edit::Inline("a/b/old", b"x")]
            .into_iter()
            .enumerate()
    {
        let (text, edits) = (format!("twin {number}"), [edit]);
        write_note(&model, &text).await?;
        let object =
            model.push(Protocol::WholeFile, "main", "a/b/old", text.as_bytes()).await?.pointer;
        let (searched, landed) =
            (gates.close("purge-before-tombstones")?, gates.close("write-after-forward")?);
        let mut commit = Box::pin(model.commit("main", &edits));
        let land = async {
            tokio::select! {
                made = &mut commit => bail!("the commit was not held: {made:?}"),
                reached = landed.reached() => reached,
            }
        };
        assert_eq!(status(overtake(searched, model.purge(&object.sha256), land).await?.0), 409);
        landed.open();
        commit.await?;
        ensure_file(&model, "main", NOTE, text.as_bytes()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_twins_purge_is_not_held_up_by_commits_to_other_paths() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    write_note(&model, "twin").await?;
    let object = model.push(Protocol::WholeFile, "main", "old", &b"twin"[..]).await?.pointer;
    let searched = world.gateway.gates.close("purge-before-tombstones")?;
    let commit = async {
        model.commit("main", &[Edit::Inline("other", b"x"), Edit::Delete(WEIGHTS)]).await?;
        // Another search would have to list the new head.
        Ok(liar.tell(Lie::refuse(|_, path| path.contains("/tree/"), 400, "Refused")))
    };
    let (purged, refusing) = overtake(searched, model.purge(&object.sha256), commit).await?;
    refusing.end();
    purged?;
    ensure!(model.resolve("main", NOTE).await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_purge_waits_for_a_commit_that_is_on_its_way_to_a_twins_large_file() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    write_note(&model, "twin").await?;
    let object = model.push(Protocol::WholeFile, "main", "old", &b"twin"[..]).await?.pointer;
    let delete = model.commit("main", &[Edit::Delete("old")]);
    assert_eq!(purge_while_on_its_way(&world, &object.sha256, "main", delete).await?, 409);
    ensure_file(&model, "main", NOTE, b"twin").await
}

#[tokio::test]
async fn a_purge_waits_for_a_branch_that_is_on_its_way() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let old = write_note(&model, "twin").await?;
    let object = model.push(Protocol::WholeFile, "main", NOTE, &b"twin"[..]).await?.pointer;
    write_note(&model, "newer").await?;
    let create = model.create_branch("restored", &old);
    assert_eq!(purge_while_on_its_way(&world, &object.sha256, "restored", create).await?, 409);
    ensure_file(&model, "restored", NOTE, b"twin").await
}

/// Returns the status of a purge that begins while `write` is on its way to leave a twin on `branch`.
async fn purge_while_on_its_way<T>(
    world: &World,
    sha256: &str,
    branch: &str,
    write: impl Future<Output = lab_driver::Result<T>>,
) -> Result<u16> {
    let (model, gates) = (world.model(ID), &world.gateway.gates);
    let (sending, landed) =
        (gates.close("write-before-forward")?, gates.close("write-after-forward")?);
    let (waiting, searched) =
        (gates.close("noted-write-before-wait")?, gates.close("purge-before-tombstones")?);
    // The write lands once the purge has got as far as it can, and is recorded only after the purge.
    let purge = async {
        sending.reached().await?;
        let land = async {
            tokio::select! {
                reached = waiting.reached() => reached?,
                reached = searched.reached() => reached?,
            }
            sending.open();
            landed.reached().await?;
            ensure_file(&model, branch, NOTE, b"twin").await?;
            drop((waiting, searched));
            anyhow::Ok(())
        };
        let purge = async { Ok(status(model.purge(sha256).await)) };
        let (answer, ()) = tokio::try_join!(purge, land)?;
        landed.open();
        anyhow::Ok(answer)
    };
    Ok(tokio::try_join!(purge, async { Ok(write.await?) })?.0)
}

#[tokio::test]
async fn a_purge_spares_a_twin_whose_object_is_uploaded_after_its_search() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    for text in ["unswitched", "switched"] {
        if text == "switched" {
            world.switch_all().await?;
        }
        write_note(&model, text).await?;
        let content = Content::from(text.as_bytes());
        let object = content.pointer().await;
        let upload =
            async { Ok(model.upload(Protocol::WholeFile, "main", &object, &content).await?) };
        let searched = world.gateway.gates.close("purge-before-tombstones")?;
        overtake(searched, model.purge(&object.sha256), upload).await?.0?;
        ensure_file(&model, "main", NOTE, text.as_bytes()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_file_that_a_purge_has_spared_outlasts_the_next_rename() -> Result<()> {
    let (site, git) = Site::start(Quirks::real_hub()).await?;
    git.commit("main").text(NOTE, "spared").make()?;
    site.model.commit("main", &[Edit::Inline("first", b"1")]).await?;
    site.hub.rename(ID, "ada/second")?;
    site.model.info("main").await.ok();
    let model = site.ada.model("ada/second");
    model.commit("main", &[Edit::Inline("second", b"2")]).await?;

    let content = Content::from(&b"spared"[..]);
    let object = content.pointer().await;
    let upload = async { Ok(model.upload(Protocol::WholeFile, "main", &object, &content).await?) };
    let searched = site.node.gates.close("purge-before-tombstones")?;
    overtake(searched, model.purge(&object.sha256), upload).await?.0?;
    model.push(Protocol::WholeFile, "main", "large", &b"spared"[..]).await?;
    site.hub.rename("ada/second", "ada/third")?;
    ensure_file(&site.ada.model("ada/third"), "main", "large", b"spared").await
}

#[tokio::test]
async fn an_inline_commit_that_races_the_purge_of_an_unused_twin_keeps_its_file() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let (commit_is_held, purge_is_held) = ("write-before-forward", "purge-before-tombstones");
    for (number, gate) in [commit_is_held, purge_is_held, purge_is_held].into_iter().enumerate() {
        if number == 2 {
            world.switch_all().await?;
        }
        let (path, text) = (format!("{number}.json"), format!("[{number}]\n").repeat(500));
        let object = model.push(Protocol::WholeFile, "main", "old", text.as_bytes()).await?.pointer;
        model.commit("main", &[Edit::Delete("old")]).await?;
        let (held, edits) =
            (world.gateway.gates.close(gate)?, [Edit::Inline(&path, text.as_bytes())]);
        let (commit, purge) = (model.commit("main", &edits), model.purge(&object.sha256));
        if gate == commit_is_held {
            overtake(held, commit, async { Ok(purge.await?) }).await?.0?;
        } else {
            ensure!(status(overtake(held, purge, async { Ok(commit.await?) }).await?.0) == 409);
        }
        ensure_file(&model, "main", &path, text.as_bytes()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_large_commit_has_all_its_files_although_one_is_purged_again_meanwhile() -> Result<()> {
    purge_again_at("commit-before-ref", 69).await
}

#[tokio::test]
async fn a_large_commit_has_all_its_files_although_one_that_it_brought_back_is_purged_again()
-> Result<()> {
    purge_again_at("commit-between-roots", 0).await
}

/// Holds a commit of 70 purged files at `gate`, and purges the one whose hash has that `rank`.
async fn purge_again_at(gate: &'static str, rank: usize) -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.switch_all().await?;
    let (texts, mut hashes) = (Vec::from_iter((0..70).map(|n| format!("text-{n}"))), Vec::new());
    for text in &texts {
        hashes.push(Content::from(text.as_bytes()).pointer().await.sha256);
    }
    futures::future::try_join_all(hashes.iter().map(|sha256| model.purge(sha256))).await?;
    // Those with the highest hashes do not fit in the commit's first transaction.
    hashes.sort();
    let edits = Vec::from_iter(texts.iter().map(|text| Edit::Inline(text, text.as_bytes())));
    let held = world.gateway.gates.close(gate)?;
    let purge = async { Ok(model.purge(&hashes[rank]).await?) };
    overtake(held, model.commit("main", &edits), purge).await?.0?;
    for text in &texts {
        ensure_file(&model, "main", text, text.as_bytes()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_large_commit_that_is_refused_at_its_last_step_brings_nothing_back() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.switch_all().await?;
    let texts = Vec::from_iter((0..63).map(|n| format!("text-{n}")));
    let edits = Vec::from_iter(texts.iter().map(|text| Edit::Inline(text, text.as_bytes())));
    model.create_branch("side", &model.commit("main", &edits).await?).await?;
    let purge = async |text: &String| {
        model.purge(&Content::from(text.as_bytes()).pointer().await.sha256).await
    };
    futures::future::try_join_all(texts.iter().map(purge)).await?;
    let last_step = world.gateway.gates.close("commit-before-ref")?;
    let delete = async { Ok(model.delete_branch("side").await?) };
    ensure!(overtake(last_step, model.commit("side", &edits), delete).await?.0.is_err());
    for text in &texts {
        ensure!(model.resolve("main", text).await.is_err(), "{text} came back");
    }
    Ok(())
}

#[tokio::test]
async fn a_commit_brings_back_an_inline_file_that_is_purged_while_it_is_under_way() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.switch_all().await?;
    let sha256 = Content::from(&b"second"[..]).pointer().await.sha256;
    let last_step = world.gateway.gates.close("commit-before-ref")?;
    let purge = async { Ok(model.purge(&sha256).await?) };
    overtake(last_step, write_note(&model, "second"), purge).await?.0?;
    ensure_file(&model, "main", NOTE, b"second").await
}

#[tokio::test]
async fn purged_files_are_back_by_the_time_that_their_branch_moves() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.switch_all().await?;
    // The second commit has more of them than one transaction holds.
    for count in [1, 300] {
        let mut files = vec![(format!("large-{count}"), weights(0))];
        files.extend((0..count).map(|n| (format!("{count}/{n}"), format!("text {n}").into())));
        let mut hashes = Vec::new();
        for (_, bytes) in &files {
            hashes.push(Content::from(bytes.clone()).pointer().await.sha256);
        }
        futures::future::try_join_all(hashes.iter().map(|sha256| model.purge(sha256))).await?;

        let edits: Vec<_> = files.iter().map(|(path, bytes)| Edit::Inline(path, bytes)).collect();
        let last_step = world.gateway.gates.close("commit-before-ref")?;
        let stop_storing = async {
            last_step.reached().await?;
            let storing = world.gateway.gates.close("after-pin")?;
            last_step.open();
            storing.reached().await
        };
        tokio::select! {
            made = model.commit("main", &edits) => drop(made?),
            stopped = stop_storing => stopped.and_then(|()| anyhow::bail!("a file came too late"))?,
        }
        for (path, bytes) in &files {
            ensure!(model.pull(Protocol::WholeFile, "main", path).await? == *bytes);
        }
    }
    Ok(())
}

#[tokio::test]
async fn text_that_git_would_take_for_a_pointer_is_saved_as_it_was_sent() -> Result<()> {
    let world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let model = world.old_model(ID).await?;
    let object = Content::from(weights(0)).pointer().await;
    let text = format!(
        "version https://git-lfs.github.com/spec/v1\noid sha256:{}\nsize {}\n",
        object.sha256, object.size
    );
    let refused = model.commit("main", &[Edit::Inline("data.csv", text.as_bytes())]).await;
    ensure!(refused.is_err_and(|error| error.status() == Some(400)), "it went inline");

    let content = Content::from(text.clone().into_bytes());
    ensure!(model.preupload("main", "data.csv", &content).await?["uploadMode"] == "lfs");
    model.push(Protocol::WholeFile, "main", "data.csv", content).await?;
    ensure_file(&model, "main", "data.csv", text.as_bytes()).await?;
    world.switch_all().await?;
    ensure_file(&model, "main", "data.csv", text.as_bytes()).await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_refused_commit_makes_no_object_of_an_inline_file() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, text) = (world.old_model(ID).await?, "{}\n".repeat(500));
    let pointer = Content::from(text.as_bytes()).pointer().await;
    // A file that comes back has a root before its repository is imported.
    model.purge(&pointer.sha256).await?;
    write_note(&model, &text).await?;
    let objects = model.large_files().await?.len();
    let refusing = liar.tell(Lie::refuse(|_, path| path.contains("/commit/"), 400, "Refused"));
    assert_eq!(status(model.commit("main", &[Edit::Large("large", &pointer)]).await), 400);
    assert_eq!(model.large_files().await?.len(), objects);
    refusing.end();
    for protocol in Protocol::BOTH {
        let text = format!("{text}{protocol}");
        model.purge(&Content::from(text.as_bytes()).pointer().await.sha256).await?;
        write_note(&model, &text).await?;
        model.push(protocol, "main", "large", text.as_bytes()).await?;
        ensure_file(&model, "main", "large", text.as_bytes()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn short_text_that_is_kept_as_a_large_file_stays_one() -> Result<()> {
    let world = World::start().await?;
    let (model, text) = (world.old_model(ID).await?, Content::from(b"{}\n".repeat(500)));
    model.push(Protocol::WholeFile, "main", "tokenizer.json", text.clone()).await?;
    for is_switched in [false, true] {
        if is_switched {
            world.switch_all().await?;
        }
        ensure!(model.preupload("main", "tokenizer.json", &text).await?["uploadMode"] == "lfs");
        ensure!(model.preupload("main", "other.json", &text).await?["uploadMode"] == "regular");
    }
    Ok(())
}

#[tokio::test]
async fn a_purge_finds_an_inline_twin_in_a_part_of_the_tree_that_branches_share() -> Result<()> {
    let world = World::start().await?;
    let (model, text) = (world.old_model(ID).await?, b"{}\n".repeat(500));
    world.switch_all().await?;
    let others = Vec::from_iter((0..900).map(|number| format!("m/{number}.txt")));
    let mut edits = Vec::from_iter(others.iter().map(|path| Edit::Inline(path, b"other")));
    edits.push(Edit::Inline("a.json", &text));
    model.create_branch("side", &model.commit("main", &edits).await?).await?;
    let object = model.push(Protocol::WholeFile, "main", "z.json", &text[..]).await?.pointer;
    ensure!(model.purge(&object.sha256).await.is_err_and(|error| error.status() == Some(409)));
    ensure_file(&model, "side", "a.json", &text).await
}

#[tokio::test]
async fn an_object_that_looks_unused_is_not_purged_while_a_branch_has_it_inline() -> Result<()> {
    for is_switched in [true, false] {
        let world = World::start().await?;
        let (model, text) = (world.old_model(ID).await?, b"{}\n".repeat(500));
        let direct = world.direct(ID);
        let object = direct.push(Protocol::WholeFile, "main", "old.json", &text[..]).await?.pointer;
        if is_switched {
            world.switch_all().await?;
        }
        model.commit("main", &[Edit::Inline("new.json", &text), Edit::Delete("old.json")]).await?;
        ensure!(model.purge(&object.sha256).await.is_err_and(|error| error.status() == Some(409)));
        ensure_file(&model, "main", "new.json", &text).await?;

        // Whoever purges an object that the branch does use means its bytes to go.
        model.push(Protocol::WholeFile, "main", "old.json", &text[..]).await?;
        model.purge(&object.sha256).await?;
        ensure!(model.resolve("main", "new.json").await.is_err());
    }
    Ok(())
}

#[tokio::test]
async fn a_purge_of_the_hash_that_is_all_zeros_hides_no_inline_file() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    write_note(&model, "text").await?;
    model.purge(&"0".repeat(64)).await?;
    ensure_file(&model, "main", NOTE, b"text").await
}
