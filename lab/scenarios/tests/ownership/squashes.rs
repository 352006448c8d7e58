//! A restore gives readers nothing that a squash has taken from them since its backup.

use anyhow::{Result, ensure};
use lab_cluster::{LEGACY_TOKEN, LegacyHub, Node};
use lab_driver::{Client, Edit};
use reqwest::Method;
use serde_json::json;

use crate::{Site, ensure_file, model_at};

const SECRET: &str = "secret.txt";

/// Whether a stranger gets a file.
async fn is_public(node: &Node, revision: &str, path: &str) -> Result<bool> {
    let url = format!("/ada/engine/resolve/{revision}/{path}");
    let status = Client::new(&node.url).request(Method::GET, &url).send().await?.status();
    ensure!(matches!(status.as_u16(), 302 | 401 | 404), "{url} answers {status}");
    Ok(status == 302)
}

/// Makes a public repository with a secret in it, and returns that commit.
async fn leak(client: &Client) -> Result<String> {
    let model = client.model("ada/engine");
    model.create(false).await?;
    Ok(model.commit("main", &[Edit::Inline(SECRET, b"key"), Edit::Inline("card", b"text")]).await?)
}

async fn squash(client: &Client, name: &str) -> Result<()> {
    Ok(client.post(&client.model(name).api("super-squash/main"), &json!({})).await.map(drop)?)
}

#[tokio::test]
async fn a_squash_is_repeated_once_and_its_repository_stays_public() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    let client = model_at(&node).client().clone();
    let leaked = leak(&client).await?;
    model_at(&node).commit("main", &[Edit::Delete(SECRET)]).await?;
    let backup = old.back_up().await?;
    client
        .post("/api/repos/move", &json!({ "fromRepo": "ada/engine", "toRepo": "ada/motor" }))
        .await?;
    client.model("ada/motor").commit("main", &[Edit::Inline("later", b"more")]).await?;
    squash(&client, "ada/motor").await?;
    drop(node);

    new.run(&["restore", &backup]).await?;
    let node = new.start().await?;
    assert!(!is_public(&node, &leaked, SECRET).await?);
    assert!(is_public(&node, "main", "card").await?);
    assert_eq!(model_at(&node).commits("main").await?.len(), 1);
    lab_scenarios::ensure_file(&model_at(&node), &leaked, SECRET, b"key").await?;
    node.operator.run(&["check"]).await?;

    // Neither the repeated squash nor one that the backup has is made again.
    squash(model_at(&node).client(), "ada/engine").await?;
    model_at(&node).commit("main", &[Edit::Inline("next", b"more")]).await?;
    let (later, third) = (new.back_up().await?, Site::new(&[&cell])?);
    drop(node);
    third.run(&["restore", &later]).await?;
    let node = third.start().await?;
    assert_eq!(model_at(&node).commits("main").await?.len(), 2);
    assert!(is_public(&node, "main", "next").await?);
    Ok(())
}

#[tokio::test]
async fn a_repository_whose_refs_reach_a_squashed_file_again_is_made_private() -> Result<()> {
    for place in ["main", "tag", "purged"] {
        let (cell, old, new) = Site::two_on_one_cell().await?;
        let node = old.start().await?;
        let model = model_at(&node);
        leak(model.client()).await?;
        if place == "tag" {
            model.create_tag("v1", "main").await?;
            model.commit("main", &[Edit::Delete(SECRET)]).await?;
        }
        let backup = old.back_up().await?;
        match place {
            "tag" => model.delete_tag("v1").await?,
            _ => _ = model.commit("main", &[Edit::Delete(SECRET)]).await?,
        }
        squash(model.client(), "ada/engine").await?;
        if place == "purged" {
            model.purge(&tessera_chunking::Sha256::of(b"key").to_string()).await?;
        }
        drop(node);

        let said = new.command(&["restore", &backup])?.output().await?;
        let is_named = String::from_utf8(said.stderr)?.contains("Made private");
        ensure!(said.status.success() && is_named == (place != "purged"), "{place}");
        let node = new.start().await?;
        assert_eq!(is_public(&node, "main", "card").await?, place == "purged");
        ensure_file(&node, "card", b"text").await?;
        drop(node);

        let third = Site::new(&[&cell])?;
        third.run(&["restore", &backup, "--bring-back", "ada/engine"]).await?;
        let revision = if place == "tag" { "v1" } else { "main" };
        assert!(is_public(&third.start().await?, revision, SECRET).await?);
    }
    Ok(())
}

#[tokio::test]
async fn a_repository_that_was_undeleted_and_squashed_comes_back_private() -> Result<()> {
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    let leaked = leak(model_at(&node).client()).await?;
    model_at(&node).commit("main", &[Edit::Delete(SECRET)]).await?;
    model_at(&node).delete().await?;
    let backup = old.back_up().await?;
    node.operator.run(&["undelete", "ada/engine"]).await?;
    squash(model_at(&node).client(), "ada/engine").await?;
    drop(node);
    new.run(&["restore", &backup]).await?;
    let node = new.start().await?;
    node.operator.run(&["undelete", "ada/engine"]).await?;
    assert!(!is_public(&node, &leaked, SECRET).await?);
    ensure_file(&node, "card", b"text").await
}

#[tokio::test]
async fn the_legacy_hubs_history_stays_hidden_after_a_forgotten_switch() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let start = |site: &Site| {
        let options = Node::options().data(site.data.clone()).args(&site.config.arguments());
        options.legacy(&legacy.url).start()
    };
    let leaked = leak(&Client::new(&legacy.url).token(LEGACY_TOKEN)).await?;
    let node = start(&old).await?;
    let (backup, client) = (old.back_up().await?, Client::new(&node.url).token(LEGACY_TOKEN));
    node.operator.migrate().await?;
    client.model("ada/engine").commit("main", &[Edit::Delete(SECRET)]).await?;
    squash(&client, "ada/engine").await?;
    drop(node);
    new.run(&["restore", &backup]).await?;
    assert!(!is_public(&start(&new).await?, &leaked, SECRET).await?);
    Ok(())
}

#[tokio::test]
#[should_panic = "known issue"]
async fn known_issue_a_restore_serves_a_secret_whose_tag_went_after_the_squash() {
    let is_served = async {
        let (_cell, old, new) = Site::two_on_one_cell().await?;
        let node = old.start().await?;
        let model = model_at(&node);
        let leaked = leak(model.client()).await?;
        model.create_tag("v1", "main").await?;
        model.commit("main", &[Edit::Delete(SECRET)]).await?;
        let backup = old.back_up().await?;
        squash(model.client(), "ada/engine").await?;
        model.delete_tag("v1").await?;
        drop(node);
        new.run(&["restore", &backup]).await?;
        is_public(&new.start().await?, &leaked, SECRET).await
    };
    assert!(!is_served.await.unwrap(), "known issue");
}
