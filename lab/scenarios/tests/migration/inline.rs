//! Small files that a commit carries, where their bytes mean something else as well.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use lab_cluster::Lie;
use lab_driver::{Content, Edit, Protocol};
use lab_scenarios::old_purges::purge_as_of_old;
use lab_scenarios::overtake;

use crate::world::{NOTE, Setup, WEIGHTS, World, ensure_file, status, weights, write_note};

const ID: &str = "ada/model";

#[tokio::test]
async fn a_commit_that_is_applied_anew_brings_its_file_back_only_then() -> Result<()> {
    let world = World::start().await?;
    let (model, secret) = (world.old_model(ID).await?, weights(0));
    let sha256 = Content::from(secret.clone()).pointer().await.sha256;
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let purge = async {
        world.migrate(&["start"]).await?;
        model.purge(&sha256).await?;
        ensure!(model.resolve("main", WEIGHTS).await.is_err(), "it is back before its commit");
        Ok(())
    };
    let edits = [Edit::Inline("copy", &secret), Edit::Inline("other", b"other")];
    overtake(on_its_way, model.commit("main", &edits), purge).await?.0?;
    ensure_file(&model, "main", "copy", &secret).await?;
    ensure_file(&model, "main", "other", b"other").await
}

#[tokio::test]
async fn a_commit_that_is_on_its_way_or_held_heeds_a_purge_that_has_come_meanwhile() -> Result<()> {
    for (is_held, is_inline) in [(false, false), (false, true), (true, false), (true, true)] {
        let (world, liar) = World::with_liar(Setup::default()).await?;
        let model = world.old_model(ID).await?;
        let object = model.push(Protocol::WholeFile, "main", "old", &b"new"[..]).await?.pointer;
        let is_refused = move |_: &_, path: &str| is_held && path.contains("/commit/");
        let purge = async {
            world.migrate(&["start"]).await?;
            model.purge(&object.sha256).await?;
            Ok(liar.tell(Lie::refuse(is_refused, 429, "Busy").once()))
        };
        let edits =
            [if is_inline { Edit::Inline(NOTE, b"new") } else { Edit::Large(NOTE, &object) }];
        let on_its_way = world.gateway.gates.close("write-before-forward")?;
        let (answer, busy) = overtake(on_its_way, model.commit("main", &edits), purge).await?;
        assert_eq!(
            (status(answer), busy.times() == 1),
            (
                if is_inline {
                    200
                } else if is_held {
                    400
                } else {
                    503
                },
                is_held
            )
        );
        ensure_file(&model, "main", NOTE, if is_inline { b"new" } else { b"first" }).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_commit_that_has_landed_does_not_bring_its_file_back_a_second_time() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let landed = world.gateway.gates.close("write-after-forward")?;
    let purge = async {
        world.migrate(&["start"]).await?;
        Ok(model.purge(&Content::from(&b"secret"[..]).pointer().await.sha256).await?)
    };
    overtake(landed, write_note(&model, "secret"), purge).await?.0?;
    ensure!(model.resolve("main", NOTE).await.is_err(), "the purge was undone");
    Ok(())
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
    world.switch_all().await?;
    let branch = "twin";
    let old = write_note(&model, branch).await?;
    let object = model.push(Protocol::WholeFile, "main", NOTE, branch.as_bytes()).await?.pointer;
    write_note(&model, "newer").await?;
    let restore = async {
        model.create_branch(branch, &old).await?;
        ensure_file(&model, branch, NOTE, branch.as_bytes()).await
    };
    let searched = world.gateway.gates.close("purge-before-tombstones")?;
    assert_eq!(status(overtake(searched, model.purge(&object.sha256), restore).await?.0), 409);
    ensure_file(&model, branch, NOTE, branch.as_bytes()).await?;
    Ok(())
}

#[tokio::test]
async fn a_purge_heeds_a_stalled_commit_that_has_deleted_a_twins_large_file() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    write_note(&model, "twin").await?;
    let object = model.push(Protocol::WholeFile, "main", "old", &b"twin"[..]).await?.pointer;
    let delete = model.commit("main", &[Edit::Delete("old")]);
    assert_eq!(purge_while_on_its_way(&world, &object.sha256, "main", delete).await?, 409);
    ensure_file(&model, "main", NOTE, b"twin").await
}

#[tokio::test]
async fn a_purge_heeds_a_branch_whose_gateway_has_stalled() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let old = write_note(&model, "twin").await?;
    let object = model.push(Protocol::WholeFile, "main", NOTE, &b"twin"[..]).await?.pointer;
    write_note(&model, "newer").await?;
    let create = model.create_branch("restored", &old);
    assert_eq!(purge_while_on_its_way(&world, &object.sha256, "restored", create).await?, 409);
    ensure_file(&model, "restored", NOTE, b"twin").await
}

/// Returns the status of a purge that begins when `write` has left a twin on `branch`, and its
/// gateway has stalled before recording that.
async fn purge_while_on_its_way<T>(
    world: &World,
    sha256: &str,
    branch: &str,
    write: impl Future<Output = lab_driver::Result<T>>,
) -> Result<u16> {
    let (model, landed) = (world.model(ID), world.gateway.gates.close("write-after-forward")?);
    let purge = async {
        ensure_file(&model, branch, NOTE, b"twin").await?;
        world.switch_all().await?;
        Ok(status(model.purge(sha256).await))
    };
    let (written, answer) = overtake(landed, write, purge).await?;
    Ok(written.map(|_| answer)?)
}

#[tokio::test]
async fn a_purge_spares_a_twin_whose_object_is_uploaded_after_its_search() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.switch_all().await?;
    let text = "twin";
    write_note(&model, text).await?;
    let content = Content::from(text.as_bytes());
    let object = content.pointer().await;
    let upload = async { Ok(model.upload(Protocol::WholeFile, "main", &object, &content).await?) };
    let searched = world.gateway.gates.close("purge-before-tombstones")?;
    overtake(searched, model.purge(&object.sha256), upload).await?.0?;
    ensure_file(&model, "main", NOTE, text.as_bytes()).await?;
    Ok(())
}

#[tokio::test]
async fn an_inline_commit_that_races_the_purge_of_an_unused_twin_keeps_its_file() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let (commit_is_held, purge_is_held) = ("write-before-forward", "purge-before-tombstones");
    for (number, gate) in [commit_is_held, purge_is_held].into_iter().enumerate() {
        let (path, text) = (format!("{number}.json"), format!("[{number}]\n").repeat(500));
        let object = model.push(Protocol::WholeFile, "main", "old", text.as_bytes()).await?.pointer;
        model.commit("main", &[Edit::Delete("old")]).await?;
        let (held, edits) =
            (world.gateway.gates.close(gate)?, [Edit::Inline(&path, text.as_bytes())]);
        let (commit, purge) = (model.commit("main", &edits), model.purge(&object.sha256));
        if gate == commit_is_held {
            let purge = async {
                world.migrate(&["start"]).await?;
                Ok(purge.await?)
            };
            overtake(held, commit, purge).await?.0?;
        } else {
            ensure!(status(overtake(held, purge, async { Ok(commit.await?) }).await?.0) == 409);
        }
        ensure_file(&model, "main", &path, text.as_bytes()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_large_commit_has_all_its_files_although_one_is_purged_again_meanwhile() -> Result<()> {
    purge_again_at("commit-before-ref", 139).await
}

#[tokio::test]
async fn a_large_commit_has_all_its_files_although_one_that_it_has_saved_is_purged() -> Result<()> {
    purge_again_at("commit-between-roots", 0).await
}

/// Holds a commit of 140 files, 61 of them purged, at `gate`, and purges the one whose hash has that `rank`.
async fn purge_again_at(gate: &'static str, rank: usize) -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.switch_all().await?;
    let (texts, mut hashes) = (Vec::from_iter((0..140).map(|n| format!("text-{n}"))), Vec::new());
    for text in &texts {
        hashes.push(Content::from(text.as_bytes()).pointer().await.sha256);
    }
    hashes.sort();
    // The others get their roots ahead of the commit, in two transactions.
    model.purge_all(&hashes[79..]).await?;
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
    let texts = Vec::from_iter((0..62).map(|n| format!("text-{n}")));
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
    // The second commit has as many of them as one may.
    for count in [1, 61] {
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
    write_note(&model, &text).await?;
    for protocol in Protocol::BOTH {
        write_note(&model, &format!("{text}{protocol}")).await?;
    }
    // This gives the inline files roots before the switch.
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    let objects = model.large_files().await?.len();
    let refusing = liar.tell(Lie::refuse(|_, path| path.contains("/commit/"), 400, "Refused"));
    assert_eq!(status(model.commit("main", &[Edit::Large("large", &pointer)]).await), 400);
    assert_eq!(model.large_files().await?.len(), objects);
    refusing.end();
    for protocol in Protocol::BOTH {
        let text = format!("{text}{protocol}");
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
        world.switch_all().await?;
        ensure!(model.purge(&object.sha256).await.is_err_and(|error| error.status() == Some(409)));
        ensure_file(&model, "main", "new.json", &text).await?;

        model.push(Protocol::WholeFile, "main", "old.json", &text[..]).await?;
        assert_eq!(status(model.purge(&object.sha256).await), 409);
        let both = model.resolve("main", "new.json").await?.commit;
        model.commit("main", &[Edit::Delete("new.json")]).await?;
        model.purge(&object.sha256).await?;
        ensure!(model.resolve(&both, "new.json").await.is_err());
    }
    Ok(())
}

#[tokio::test]
async fn a_purge_of_the_hash_that_is_all_zeros_hides_no_inline_file() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    write_note(&model, "text").await?;
    purge_as_of_old(&world.gateway, &model, &"0".repeat(64)).await?;
    ensure_file(&model, "main", NOTE, b"text").await
}
