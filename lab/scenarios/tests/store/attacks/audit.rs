//! Hiding from the audit log, and filling it.

use anyhow::Result;
use reqwest::Method;
use serde_json::{Value, json};

use super::Heist;
use crate::Scene;

async fn entries_of(scene: &Scene, actor: &str) -> Result<Vec<Value>> {
    let log: Vec<Value> = serde_json::from_value(scene.node.operator.json(&["audit"]).await?)?;
    Ok(log.into_iter().filter(|entry| entry["actor"] == actor).collect())
}

#[tokio::test]
async fn no_way_of_writing_a_body_hides_what_it_deletes() -> Result<()> {
    let Heist { scene, pointer, .. } = Heist::start().await?;
    let (padding, sha256) = ("x".repeat(100_000), &pointer.sha256);
    let decoys = (0..3000).map(|number| format!("{number:064x}"));
    let nested = format!("{}{}", "[".repeat(200), "]".repeat(200));
    for body in [
        json!({"deletions": {"rewriteHistory": padding, "sha": [sha256]}}).to_string(),
        json!({"deletions": [[sha256]]}).to_string(),
        format!(r#"{{"deletions": {{"rewriteHistory": {nested}, "sha": ["{sha256}"]}}}}"#),
        json!({"deletions": {"sha": Vec::from_iter(decoys.chain([sha256.clone()]))}}).to_string(),
    ] {
        let purge = scene.ada.request(Method::POST, &scene.model.api("lfs-files/batch"));
        assert_eq!(Scene::status(purge.body(body)).await?, 200);
    }
    let delete = scene.ada.request(Method::DELETE, "/api/repos/delete");
    let body = format!(r#"{{"{padding}": null, "name": "engine"}}"#);
    assert_eq!(Scene::status(delete.body(body)).await?, 200);

    let entries = entries_of(&scene, "ada").await?;
    let names = |entry: &Value, text: &str| entry["detail"].as_str().unwrap().contains(text);
    assert!(names(&entries[0], "ada/engine"), "{}", entries[0]["action"]);
    assert_eq!(entries.iter().filter(|entry| names(entry, sha256)).count(), 4);
    Ok(())
}

#[tokio::test]
async fn refused_requests_leave_nothing_in_the_metadata() -> Result<()> {
    // Before the switch, even a repository's owner is refused a change of its visibility.
    let (Heist { scene, mallory, den, pointer, .. }, _legacy) = Heist::before_migration().await?;
    let purge = json!({"deletions": {"sha": [pointer.sha256]}});
    for (method, path, body) in [
        (Method::POST, scene.model.api("lfs-files/batch"), purge),
        (Method::POST, den.api("lfs-files/batch"), json!({"malformed": true})),
        (Method::DELETE, "/api/repos/delete".into(), json!({"name": "ada/engine"})),
        (Method::PUT, den.api("settings"), json!({"private": false})),
    ] {
        let status = Scene::status(mallory.request(method, &path).json(&body)).await?;
        assert!((400..500).contains(&status), "{path}: {status}");
    }
    assert_eq!(entries_of(&scene, "mallory").await?, [Value::Null; 0]);
    Ok(())
}
