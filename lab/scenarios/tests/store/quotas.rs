//! Quotas of stored bytes.

use anyhow::Result;
use lab_cluster::{LegacyHub, Node};
use lab_driver::{Client, Edit, Protocol};
use lab_scenarios::files::{MIB, noise};
use reqwest::Method;
use serde_json::json;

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
