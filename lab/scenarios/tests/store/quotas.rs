//! Quotas of stored bytes.

use anyhow::{Context, Result, bail};
use lab_cluster::{Gate, LegacyHub, Node};
use lab_driver::{Client, Edit, Protocol, Repository};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, eventually, overtake};
use reqwest::Method;
use serde_json::json;
use tessera_chunking::Sha256;

use crate::{Scene, assert_refused, file};

const EXCEEDED: &str = "storage quota exceeded";

#[tokio::test]
async fn every_way_to_store_is_refused_at_the_quota_until_something_is_deleted() -> Result<()> {
    let scene = Scene::start().await?;
    let (model, operator) = (&scene.model, &scene.node.operator);
    let other = scene.ada.model("ada/other");
    other.create(true).await?;
    let kept = model.push(Protocol::Xet, "main", "kept", noise(1, MIB)).await?.pointer;
    let (bytes, content, pointer) = file(2, MIB).await;
    let mut begun = model.xet_upload("main").await?;
    begun.add(&pointer, &content).await?;

    operator.run(&["quota", "set", "ada", "2MiB"]).await?;
    other.push(Protocol::WholeFile, "main", "filler", noise(3, MIB)).await?;
    let usage = operator.json(&["quota", "show", "ada"]).await?;
    assert_eq!([&usage["used_bytes"], &usage["limit_bytes"]], [2 * MIB; 2]);
    assert_eq!(operator.json(&["quota", "list"]).await?[0]["used_bytes"], 2 * MIB);

    let before = scene.state().await?;
    assert_refused(begun.finish().await, 403, EXCEEDED);
    assert_refused(model.batch_upload(&pointer).await, 403, EXCEEDED);
    assert_refused(model.commit("main", &[Edit::Inline("note", b"text")]).await, 403, EXCEEDED);
    let duplicate = scene.ada.request(Method::POST, &model.api("duplicate"));
    assert_eq!(Scene::status(duplicate.json(&json!({"repository": "ada/copy"}))).await?, 403);
    assert_eq!(scene.state().await?, before);

    // What needs no room still works, and other accounts are not affected.
    model.push(Protocol::Xet, "main", "again", noise(1, MIB)).await?;
    model.commit("main", &[Edit::Large("renamed", &kept)]).await?;
    let bob = scene.client(&["bob"]).await?.model("bob/model");
    bob.create(true).await?;
    bob.push(Protocol::WholeFile, "main", "a", bytes).await?;

    other.delete().await?;
    begun.finish().await?;
    assert_refused(
        model.push(Protocol::WholeFile, "main", "b", noise(4, 5000)).await,
        403,
        EXCEEDED,
    );
    operator.run(&["quota", "remove", "ada"]).await?;
    Ok(model.push(Protocol::WholeFile, "main", "b", noise(4, 5000)).await.map(drop)?)
}

/// A scene in which Ada's history may take a megabyte.
async fn with_little_room_for_history() -> Result<Scene> {
    let scene =
        Scene::on(Node::options().args(&["--history-allowance=900kB"]).start().await?).await?;
    scene.node.operator.run(&["quota", "set", "ada", "1GB"]).await?;
    Ok(scene)
}

/// Adds to a history in one of three ways. The first two take 100 kB, or twice that with git's copy.
async fn add_history(model: &Repository, way: &str, number: usize) -> lab_driver::Result<()> {
    let text = String::from_iter(noise(number as u64, 50_000).iter().map(|it| format!("{it:02x}")));
    let paths =
        Vec::from_iter((0..1000).map(|it| format!("{number}/{}", &text[it * 100..][..100])));
    match way {
        "commits" => {
            model.commit_after("main", None, &text, &[Edit::Inline(&paths[0], b"")]).await.map(drop)
        }
        "tags" => {
            let tag = json!({ "tag": format!("v{number}"), "message": text });
            model.client().post(&model.api("tag/main"), &tag).await.map(drop)
        }
        _ => model
            .commit("main", &Vec::from_iter(paths.iter().map(|it| Edit::Inline(it, b""))))
            .await
            .map(drop),
    }
}

#[tokio::test]
async fn what_renames_leave_behind_stops_only_further_renames() -> Result<()> {
    let scene = with_little_room_for_history().await?;
    for number in 0..6 {
        add_history(&scene.model, "tags", number).await?;
    }
    let (mut name, mut renames) = (scene.model.id().to_owned(), 0);
    let refusal = loop {
        let next = format!("ada/m{renames}");
        let names = json!({ "fromRepo": name, "toRepo": next });
        match scene.ada.post("/api/repos/move", &names).await {
            Ok(_) if renames < 8 => (name, renames) = (next, renames + 1),
            outcome => break outcome,
        }
    };
    assert!(renames >= 3, "{renames} renames");
    assert_refused(refusal, 403, "next collection");
    add_history(&scene.ada.model(&name), "tags", 6).await?;
    scene.node.operator.run(&["gc", "run"]).await?;
    let names = json!({ "fromRepo": name, "toRepo": "ada/last" });
    Ok(scene.ada.post("/api/repos/move", &names).await.map(drop)?)
}

#[tokio::test]
async fn far_past_the_allowance_files_are_deleted_only_on_the_default_branch() -> Result<()> {
    let scene = with_little_room_for_history().await?;
    let model = &scene.model;
    model.commit("main", &[Edit::Inline("a", b"a"), Edit::Inline("b", b"b")]).await?;
    model.create_branch("side", "main").await?;
    for number in 0..4 {
        add_history(model, "tags", number).await?;
    }
    model.commit("side", &[Edit::Delete("a")]).await?;
    scene.node.operator.run(&["quota", "set", "ada", "1TB"]).await?;
    for number in 4..32 {
        add_history(model, "tags", number).await?;
    }
    scene.node.operator.run(&["quota", "set", "ada", "1GB"]).await?;
    assert_refused(model.commit("side", &[Edit::Delete("b")]).await, 403, EXCEEDED);
    model.commit("main", &[Edit::Delete("b")]).await?;
    Ok(model.delete_branch("side").await?)
}

#[tokio::test]
async fn commits_tags_and_trees_are_refused_once_they_have_used_up_their_allowance() -> Result<()> {
    for way in ["commits", "tags", "trees"] {
        let scene = with_little_room_for_history().await?;
        let (model, other) = (&scene.model, scene.ada.model("ada/other"));
        other.create(true).await?;
        model
            .commit("main", &[Edit::Inline("old", b"old"), Edit::Inline("secret", b"key")])
            .await?;
        model.create_branch("old", "main").await?;
        let mut made = 0;
        while made < 20 && add_history(&other, way, made).await.is_ok() {
            made += 1;
        }
        assert!((3..=11).contains(&made), "{made} writes of {way}");
        assert_refused(add_history(model, way, made).await, 403, "commits, trees and tags");
        assert_refused(model.create_branch("side", "main").await, 403, EXCEEDED);
        assert_refused(other.duplicate("ada/copy").await, 403, EXCEEDED);
        assert_refused(scene.ada.model("ada/new").create(true).await, 403, EXCEEDED);
        scene.client(&["bob"]).await?.model("bob/model").create(true).await?;

        // Whatever removes something passes, and so does a new name.
        let names = json!({ "fromRepo": model.id(), "toRepo": "ada/renamed" });
        scene.ada.post("/api/repos/move", &names).await?;
        let model = &scene.ada.model("ada/renamed");
        model.commit("main", &[Edit::Delete("old")]).await?;
        model.delete_branch("old").await?;
        let token = scene.node.operator.create_token("ada").await?;
        let clone = lab_scenarios::GitClone::new(&scene.node, model.id(), &token, "").await?;
        clone.run("git rm -q secret && git commit -qm Remove && git push -q").await?;
        clone
            .run("echo more > more && git add more && git commit -qm Add && ! git push -q")
            .await?;
        let squash = async || scene.ada.post(&model.api("super-squash/main"), &json!({})).await;
        squash().await?;
        assert_refused(squash().await, 403, EXCEEDED);
        other.delete().await?;
        add_history(model, way, made).await?;
    }
    Ok(())
}

#[tokio::test]
async fn deleted_histories_use_up_a_second_allowance_until_they_are_collected() -> Result<()> {
    let scene = with_little_room_for_history().await?;
    let (other, mut made) = (scene.ada.model("ada/other"), 0);
    while made < 40 && other.create(true).await.is_ok() {
        add_history(&other, "tags", made).await?;
        other.delete().await?;
        made += 1;
    }
    assert!((15..=22).contains(&made), "{made} repositories");
    scene.node.operator.run(&["gc", "run", "--grace", "0s"]).await?;
    Ok(other.create(true).await?)
}

#[tokio::test]
async fn unfinished_uploads_leave_at_most_twice_the_quota() -> Result<()> {
    let scene = Scene::start().await?;
    let set_quota = async || scene.node.operator.run(&["quota", "set", "ada", "32MiB"]).await;
    set_quota().await?;
    let leave_unfinished = async |seed| {
        let content = lab_driver::Content::from(noise(seed, 24 * MIB));
        scene.model.xet_upload("main").await?.add(&content.pointer().await, &content).await
    };
    leave_unfinished(1).await?;
    leave_unfinished(2).await?;
    assert_refused(leave_unfinished(3).await, 403, "unfinished uploads");
    // What has been sent before can be finished, and that makes room for as much.
    let first = scene.model.push(Protocol::Xet, "main", "a", noise(1, 24 * MIB)).await?;
    scene.model.purge(&first.pointer.sha256).await?;
    leave_unfinished(3).await?;
    assert_refused(
        scene.model.push(Protocol::WholeFile, "main", "b", noise(4, 24 * MIB)).await,
        403,
        EXCEEDED,
    );
    set_quota().await?;
    Ok(scene.model.push(Protocol::WholeFile, "main", "b", noise(4, 24 * MIB)).await.map(drop)?)
}

#[tokio::test]
async fn writes_that_leave_no_history_use_up_none_of_its_allowance() -> Result<()> {
    let scene = with_little_room_for_history().await?;
    for _ in 0..25 {
        add_history(&scene.model, "tags", 0).await?;
        scene.model.delete_tag("v0").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_refusal_has_the_code_that_the_library_knows() -> Result<()> {
    let legacy = LegacyHub::start().await?;
    for options in [Node::options(), Node::options().legacy(&legacy.url)] {
        let scene = Scene::on(options.start().await?).await?;
        let model = &scene.model;
        scene.node.operator.run(&["quota", "set", "ada", "1kB"]).await?;
        let object = json!({ "oid": Sha256::of(b"large"), "size": MIB });
        let batch = json!({ "operation": "upload", "objects": [object] });
        let header = json!({ "key": "header", "value": { "summary": "Add" } });
        let file = json!({ "key": "file", "value": { "path": "a", "content": "a".repeat(5000) } });
        for (route, body) in [
            (format!("{}.git/info/lfs/objects/batch", model.web()), batch.to_string()),
            (model.api("commit/main"), format!("{header}\n{file}")),
        ] {
            let reply = scene.ada.request(Method::POST, &route).body(body).send().await?;
            assert_eq!(reply.status(), 403, "{route}");
            assert_eq!(reply.headers()["x-error-code"], "StorageLimitReached");
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_file_whose_hash_was_purged_first_takes_room_like_any_other() -> Result<()> {
    let scene = Scene::start().await?;
    scene.node.operator.run(&["quota", "set", "ada", "2560KiB"]).await?;
    let purge_and_commit = async |seed| {
        let (bytes, _, pointer) = file(seed, MIB).await;
        scene.model.purge(&pointer.sha256).await?;
        scene.model.commit("main", &[Edit::Inline(&format!("{seed}"), &bytes)]).await
    };
    purge_and_commit(1).await?;
    purge_and_commit(2).await?;
    assert_refused(purge_and_commit(3).await, 403, EXCEEDED);
    Ok(())
}

async fn used_bytes(scene: &Scene) -> Result<u64> {
    let usage = scene.node.operator.json(&["quota", "show", "ada"]).await?;
    usage["used_bytes"].as_u64().context("no use is shown")
}

#[tokio::test]
async fn a_commit_whose_inline_files_do_not_all_fit_stores_none() -> Result<()> {
    let scene = Scene::start().await?;
    scene.node.operator.run(&["quota", "set", "ada", "1MB"]).await?;
    let files = Vec::from_iter((0..100).map(|seed| (format!("{seed}"), noise(seed, 15_000))));
    let edits = Vec::from_iter(files.iter().map(|(path, bytes)| Edit::Inline(path, bytes)));
    assert_refused(scene.model.commit("main", &edits).await, 403, EXCEEDED);
    assert_eq!(used_bytes(&scene).await?, 0);
    Ok(scene.model.commit("main", &edits[..66]).await.map(drop)?)
}

#[tokio::test]
async fn a_copy_whose_files_do_not_all_fit_stores_none() -> Result<()> {
    let scene = Scene::start().await?;
    let source = scene.client(&["bob"]).await?.model("bob/source");
    source.create(false).await?;
    let mut files = Vec::new();
    for seed in 0..8 {
        let pushed = source.push(Protocol::WholeFile, "main", "file", noise(seed, 100_000)).await?;
        files.push(json!({ "sha256": pushed.pointer.sha256 }));
    }
    scene.node.operator.run(&["quota", "set", "ada", "400kB"]).await?;
    let copy = async |files: &[_]| {
        let body = json!({ "target": { "name": scene.model.id() }, "files": files });
        scene.ada.post(&source.api("lfs-files/duplicate"), &body).await
    };
    assert_refused(copy(&files).await, 403, EXCEEDED);
    assert_eq!(used_bytes(&scene).await?, 0);
    // Those that it has already need no room.
    for count in [2, 4, 4] {
        copy(&files[..count]).await?;
    }
    assert_eq!(used_bytes(&scene).await?, 400_000);
    Ok(())
}

#[tokio::test]
async fn a_refused_commit_stores_nothing_although_its_inline_files_outgrow_memory() -> Result<()> {
    let scene = Scene::start().await?;
    scene.node.operator.run(&["quota", "set", "ada", "20MiB"]).await?;
    let files = Vec::from_iter((0..11).map(|seed| (format!("{seed}"), noise(seed, 2 * MIB))));
    let edits = Vec::from_iter(files.iter().map(|(path, bytes)| Edit::Inline(path, bytes)));
    assert_refused(scene.model.commit("main", &edits).await, 403, EXCEEDED);
    assert_refused(scene.model.commit("absent", &edits[..10]).await, 404, "RevisionNotFound");
    assert_eq!(used_bytes(&scene).await?, 0);
    Ok(scene.model.commit("main", &edits[..10]).await.map(drop)?)
}

#[tokio::test]
async fn a_refused_commit_takes_no_room_although_its_files_could_not_wait_on_disk() -> Result<()> {
    let scene =
        Scene::on(Node::options().env("TESSERA_UPLOAD_DISK", "1MiB").start().await?).await?;
    let files = Vec::from_iter((0..11).map(|seed| (format!("{seed}"), noise(seed, 2 * MIB))));
    let edits = Vec::from_iter(files.iter().map(|(path, bytes)| Edit::Inline(path, bytes)));
    assert_refused(scene.model.commit("absent", &edits).await, 404, "RevisionNotFound");
    assert_eq!(used_bytes(&scene).await?, 0);
    Ok(())
}

#[tokio::test]
async fn a_commit_that_loses_a_race_takes_no_room() -> Result<()> {
    let scene = Scene::start().await?;
    let start = scene.model.commit("main", &[Edit::Inline("empty", b"")]).await?;
    // The second has more files than one transaction holds.
    for count in [2, 100] {
        let files = Vec::from_iter((0..count).map(|seed| (format!("{seed}"), noise(seed, 5000))));
        let edits = Vec::from_iter(files.iter().map(|(path, bytes)| Edit::Inline(path, bytes)));
        scene.model.create_branch("side", &start).await?;
        let last_step = scene.node.gates.close("commit-before-ref")?;
        let delete = async { Ok(scene.model.delete_branch("side").await?) };
        let (made, ()) = overtake(last_step, scene.model.commit("side", &edits), delete).await?;
        assert_refused(made, 404, "RevisionNotFound");
        assert_eq!(used_bytes(&scene).await?, 0);
    }
    Ok(())
}

#[tokio::test]
async fn a_commit_that_stalls_after_taking_room_holds_nobody_up_and_is_not_called_refused()
-> Result<()> {
    let scene = Scene::start().await?;
    let start = scene.model.commit("main", &[Edit::Inline("empty", b"")]).await?;
    scene.model.create_branch("side", &start).await?;
    let texts = many_texts();
    let edits = inline(&texts);
    let stalled = scene.node.gates.close("commit-between-roots")?;
    let delete = async { Ok(scene.model.delete_branch("side").await?) };
    let (made, ()) = overtake(stalled, scene.model.commit("side", &edits), delete).await?;
    assert_eq!(made.unwrap_err().status(), Some(503));
    Ok(())
}

/// A hundred texts, which are more than one transaction holds.
fn many_texts() -> Vec<String> {
    Vec::from_iter((0..100).map(|number| format!("text-{number}")))
}

fn inline(texts: &[String]) -> Vec<Edit<'_>> {
    Vec::from_iter(texts.iter().map(|text| Edit::Inline(text, text.as_bytes())))
}

/// Sends a commit of `texts`, and hangs up once it has begun to give them their roots. It is held there.
async fn hang_up_between_roots(scene: &Scene, texts: &[String]) -> Result<Gate> {
    let (gate, edits) = (scene.node.gates.close("commit-between-roots")?, inline(texts));
    tokio::select! {
        ended = scene.model.commit("main", &edits) => bail!("it passed its gate: {ended:?}"),
        reached = gate.reached() => reached?,
    }
    let open_requests = || scene.node.operator.counter("tessera_http_open_requests");
    eventually("the node has noticed", async || Ok(open_requests().await? == 0)).await?;
    Ok(gate)
}

#[tokio::test]
async fn a_large_commit_that_has_taken_room_is_finished_although_its_client_hangs_up() -> Result<()>
{
    let scene = Scene::start().await?;
    hang_up_between_roots(&scene, &many_texts()).await?.open();
    // This waits its turn behind the first, and is refused unless that has landed.
    Ok(scene.model.commit("main", &[Edit::Delete("text-99")]).await.map(drop)?)
}

#[tokio::test]
async fn a_large_commit_whose_client_has_hung_up_does_not_land_over_a_later_one() -> Result<()> {
    let scene = Scene::start().await?;
    let other = Node::options().beside(&scene.node).start().await?;
    let gate = hang_up_between_roots(&scene, &many_texts()).await?;
    scene.model.at(&other.url).commit("main", &[Edit::Inline("text-0", b"later")]).await?;
    gate.open();
    // This waits its turn behind the first.
    scene.model.commit("main", &[Edit::Inline("last", b"")]).await?;
    ensure_file(&scene.model, "main", "text-0", b"later").await
}

#[tokio::test]
async fn a_large_commit_whose_gateway_dies_brings_no_purged_file_back() -> Result<()> {
    let (mut scene, texts) = (Scene::start().await?, many_texts());
    let (edits, purged) = (inline(&texts), &texts[..10]);
    scene.model.commit("main", &inline(purged)).await?;
    for text in purged {
        scene.model.purge(&Sha256::of(text.as_bytes()).to_string()).await?;
    }
    let held = scene.node.gates.close("commit-between-roots")?;
    let die = async {
        scene.node.process.kill();
        Ok(())
    };
    assert!(overtake(held, scene.model.commit("main", &edits), die).await?.0.is_err());
    scene.node.process.restart().await?;
    for text in purged {
        assert!(scene.model.resolve("main", text).await.is_err(), "{text} is back");
    }
    scene.model.create_branch("side", "main").await?;
    scene.model.commit("side", &edits).await?;
    ensure_file(&scene.model, "main", "text-0", b"text-0").await
}

#[tokio::test]
async fn a_commit_is_refused_if_its_purged_files_could_not_come_back_at_once() -> Result<()> {
    let (scene, texts) = (Scene::start().await?, many_texts());
    scene.model.commit("main", &inline(&texts[..63])).await?;
    for text in &texts[..63] {
        scene.model.purge(&Sha256::of(text.as_bytes()).to_string()).await?;
    }
    let refusal = scene.model.commit("main", &inline(&texts)).await.unwrap_err();
    assert!(refusal.status() == Some(400) && refusal.to_string().contains("split it"), "{refusal}");
    assert_eq!(used_bytes(&scene).await?, 0);
    scene.model.commit("main", &inline(&texts[1..])).await?;
    assert!(scene.model.resolve("main", "text-0").await.is_err());
    ensure_file(&scene.model, "main", "text-1", b"text-1").await
}

#[tokio::test]
async fn a_large_commit_whose_gateway_dies_shows_nothing_and_takes_its_room_once() -> Result<()> {
    let (mut scene, texts) = (Scene::start().await?, many_texts());
    let edits = inline(&texts);
    let held = scene.node.gates.close("commit-between-roots")?;
    let die = async {
        scene.node.process.kill();
        Ok(())
    };
    assert!(overtake(held, scene.model.commit("main", &edits), die).await?.0.is_err());
    scene.node.process.restart().await?;
    for text in &texts {
        assert!(scene.model.resolve("main", text).await.is_err(), "{text} shows");
    }
    scene.model.create_branch("side", "main").await?;
    scene.model.commit("side", &edits).await?;
    assert_eq!(used_bytes(&scene).await?, texts.concat().len() as u64);
    Ok(())
}

#[tokio::test]
async fn a_duplicate_whose_client_hangs_up_gives_its_room_back() -> Result<()> {
    let scene = Scene::start().await?;
    scene.model.push(Protocol::WholeFile, "main", "weights", noise(1, MIB)).await?;
    scene.node.operator.run(&["quota", "set", "ada", "2MiB"]).await?;
    let gate = scene.node.gates.close("duplicate-after-roots")?;
    tokio::select! {
        ended = scene.model.duplicate("ada/copy") => bail!("it passed its gate: {ended:?}"),
        reached = gate.reached() => reached?,
    }
    let is_free = async || Ok(used_bytes(&scene).await? == MIB as u64);
    eventually("the copy's room is free", is_free).await?;
    gate.open();
    Ok(scene.model.duplicate("ada/copy").await?)
}

#[tokio::test]
async fn an_account_whose_name_was_chosen_to_have_anothers_id_takes_none_of_its_quota() -> Result<()>
{
    // The SHA-256s of these begin with the same six bytes.
    let (victim, forger) = ("2b9cc578d2b4", "b8314ee91ea9");
    let scene = Scene::start().await?;
    let operator = &scene.node.operator;
    operator.run(&["quota", "set", victim, "1MiB"]).await?;
    for name in [forger, victim] {
        let model = scene.client(&[name]).await?.model(&format!("{name}/model"));
        model.create(true).await?;
        model.push(Protocol::WholeFile, "main", "weights", noise(1, MIB)).await?;
    }
    assert!(operator.run(&["quota", "remove", forger]).await.is_err());
    let usage = operator.json(&["quota", "show", victim]).await?;
    assert_eq!([&usage["used_bytes"], &usage["limit_bytes"]], [MIB; 2]);
    Ok(())
}

#[tokio::test]
async fn a_quota_never_stops_migration() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    let model = Client::new(&legacy.url).token("hf_ada").model("ada/model");
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", "a.bin", noise(1, MIB)).await?;
    model.commit("main", &[Edit::Inline("note", b"text")]).await?;
    let node = Node::options().legacy(&legacy.url).start().await?;
    node.operator.run(&["quota", "set", "ada", "0"]).await?;
    node.operator.migrate().await?;
    let used = node.operator.json(&["quota", "show", "ada"]).await?["used_bytes"].take();
    assert!(used.as_u64() > Some(MIB as u64));
    assert_eq!(used, node.operator.status().await?["logical_bytes"]);
    Ok(())
}
