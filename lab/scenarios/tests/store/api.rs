//! What the API guarantees beyond what any one real client exercises.

use anyhow::Result;
use lab_driver::{Edit, Protocol};
use lab_scenarios::files::{MIB, ensure_same, noise};
use reqwest::Method;
use serde_json::{Value, json};

use crate::{Scene, assert_refused, ensure_both_read};

fn column<'a>(rows: &'a [Value], key: &str) -> Vec<&'a str> {
    rows.iter().filter_map(|row| row[key].as_str()).collect()
}

#[tokio::test]
async fn pages_show_the_commit_that_the_first_one_did() -> Result<()> {
    let scene = Scene::start().await?;
    for path in ["a & b/c,d;e", "a & b/é?#", "z"] {
        scene.engine.commit("main", &[Edit::Inline(path, b"x")]).await?;
    }
    for route in ["commits/main?", "tree/main?recursive=true&"] {
        let whole = scene.ada.list(&scene.engine.api(route)).await?;
        let first = scene
            .ada
            .request(Method::GET, &scene.engine.api(&format!("{route}limit=1")))
            .send()
            .await?;
        let next = first.headers()["link"].to_str()?.split(['<', '>']).nth(1).unwrap().to_owned();
        let mut paged: Vec<Value> = first.json().await?;
        scene.engine.commit("main", &[Edit::Inline(&format!("new-{}", route.len()), b"x")]).await?;
        paged.extend(scene.ada.list(&next).await?);
        assert_eq!(paged, whole);
    }
    Ok(())
}

#[tokio::test]
async fn a_download_keeps_its_version_when_the_path_is_overwritten() -> Result<()> {
    let scene = Scene::start().await?;
    scene.engine.commit("main", &[Edit::Inline("config", b"old")]).await?;
    scene.engine.push(Protocol::WholeFile, "main", "weights", noise(1, MIB)).await?;
    let (config, weights) = (
        scene.engine.resolve("main", "config").await?,
        scene.engine.resolve("main", "weights").await?,
    );
    scene.engine.commit("main", &[Edit::Inline("config", b"new")]).await?;
    scene.engine.push(Protocol::WholeFile, "main", "weights", noise(2, MIB)).await?;
    for protocol in Protocol::BOTH {
        assert_eq!(scene.engine.read(protocol, &config, 0..3).await?, b"old");
        ensure_same(&scene.engine.read(protocol, &weights, 0..u64::MAX).await?, &noise(1, MIB))?;
    }
    Ok(())
}

#[tokio::test]
async fn a_purged_file_is_gone_from_every_answer_at_every_revision() -> Result<()> {
    let scene = Scene::start().await?;
    let engine = &scene.engine;
    engine.push(Protocol::WholeFile, "main", "kept", noise(1, MIB)).await?;
    let leaked = engine.push(Protocol::WholeFile, "main", "leaked", noise(2, MIB)).await?;
    let url = engine.resolve("main", "leaked").await?;
    engine.read(Protocol::WholeFile, &url, 0..1).await?;
    engine.purge(&leaked.pointer.sha256).await?;

    for revision in ["main", &leaked.commit] {
        assert_refused(engine.resolve(revision, "leaked").await, 404, "EntryNotFound");
        assert_eq!(column(&engine.tree(revision).await?, "path"), ["kept"]);
        assert_eq!(
            column(engine.info(revision).await?["siblings"].as_array().unwrap(), "rfilename"),
            ["kept"]
        );
    }
    assert_eq!(column(&engine.large_files().await?, "filename"), ["kept"]);
    assert_refused(engine.read(Protocol::WholeFile, &url, 0..1).await, 404, "");
    assert_refused(engine.batch_download(&leaked.pointer).await, 404, "");
    // Were its hash still given, a client would skip the upload and report success.
    assert!(engine.preupload("main", "leaked", &noise(2, MIB).into()).await?["oid"].is_null());
    Ok(())
}

#[tokio::test]
async fn a_duplicate_has_the_whole_history_and_outlives_its_source() -> Result<()> {
    let scene = Scene::start().await?;
    let engine = &scene.engine;
    let first = engine.push(Protocol::WholeFile, "main", "weights", noise(1, MIB)).await?.commit;
    engine.create_tag("v1", "main").await?;
    engine.push(Protocol::Xet, "main", "weights", noise(2, MIB)).await?;
    engine.commit("main", &[Edit::Inline("README.md", b"hello")]).await?;
    let leaked = engine.push(Protocol::Xet, "main", "leaked", noise(3, MIB)).await?.pointer;
    engine.purge(&leaked.sha256).await?;

    let request = scene.ada.request(Method::POST, &engine.api("duplicate"));
    assert_eq!(Scene::status(request.json(&json!({ "repository": "ada/copy" }))).await?, 200);
    let copy = scene.ada.model("ada/copy");
    assert_eq!(copy.refs().await?, engine.refs().await?);
    assert_eq!(copy.commits("main").await?, engine.commits("main").await?);
    let (info, source_info) = (copy.info("main").await?, engine.info("main").await?);
    assert_eq!((&info["siblings"], &info["private"]), (&source_info["siblings"], &json!(true)));

    engine.delete().await?;
    ensure_both_read(&copy, "weights", &noise(2, MIB)).await?;
    ensure_both_read(&copy, "README.md", b"hello").await?;
    ensure_same(&copy.pull(Protocol::Xet, &first, "weights").await?, &noise(1, MIB))
}

#[tokio::test]
async fn a_commit_may_carry_more_inline_bytes_than_it_holds_in_memory() -> Result<()> {
    let scene = Scene::start().await?;
    let large = (0..5).map(|seed| (format!("large/{seed}"), noise(seed, 10 * MIB)));
    let files: Vec<_> =
        large.chain((5..2000).map(|seed| (format!("small/{seed}"), noise(seed, 50)))).collect();
    let edits: Vec<_> = files.iter().map(|(path, bytes)| Edit::Inline(path, bytes)).collect();
    scene.engine.commit("main", &edits).await?;
    assert_eq!(scene.engine.tree("main").await?.len(), files.len() + 2);
    assert!(scene.engine.large_files().await?.is_empty());
    for (path, bytes) in files.iter().take(5).chain(files.iter().step_by(100)) {
        ensure_both_read(&scene.engine, path, bytes).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_commit_overtaken_by_deletion_says_that_the_repository_is_gone() -> Result<()> {
    for step in ["before-put", "commit-before-ref"] {
        let scene = Scene::start().await?;
        let (gate, bytes) = (scene.node.gates.close(step)?, noise(1, MIB));
        let deletion = async {
            gate.reached().await?;
            scene.engine.delete().await?;
            gate.open();
            anyhow::Ok(())
        };
        let edits = [Edit::Inline("a", &bytes)];
        let (commit, deleted) = tokio::join!(scene.engine.commit("main", &edits), deletion);
        deleted?;
        assert_refused(commit, 404, "RepoNotFound");
    }
    Ok(())
}
