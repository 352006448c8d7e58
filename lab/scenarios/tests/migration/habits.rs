//! What worked on a legacy hub with habits of its own works through a gateway.

use std::sync::Arc;

use anyhow::{Result, ensure};
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Redirect};
use lab_driver::{Client, Protocol};
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::front::Asked;
use crate::world::{ADA, NOTE, Setup, WEIGHTS, World, ensure_file, status, weights, write_note};

#[tokio::test]
async fn a_small_file_may_be_at_a_url_that_is_signed_for_get_alone() -> Result<()> {
    let answer = |asked: Asked| async {
        let (path, is_signed) = (asked.path(), asked.head.uri.query() == Some("signature=1"));
        if is_signed && asked.head.method != Method::GET {
            return Ok(StatusCode::FORBIDDEN.into_response());
        }
        let reply = asked.forward().await?;
        if is_signed || !(path.ends_with(NOTE) && reply.status().is_success()) {
            return Ok(reply);
        }
        let named = [("x-linked-etag", "etag"), ("x-repo-commit", "x-repo-commit")];
        let named = named.map(|(name, from)| (name, reply.headers()[from].clone()));
        Ok((named, Redirect::temporary(&format!("{path}?signature=1"))).into_response())
    };
    let (world, _front) = World::with_front(Setup::default(), answer).await?;
    let model = world.old_model("ada/model").await?;
    ensure_file(&model, "main", NOTE, b"first").await?;
    world.switch_all().await?;
    ensure_file(&model, "main", NOTE, b"first").await
}

#[tokio::test]
async fn raw_files_and_a_dataset_without_an_owner_are_served_before_and_after_the_switch()
-> Result<()> {
    let answer = |asked: Asked| async {
        let owned = asked.path().replace("/datasets/squad", "/datasets/lab/squad");
        match owned == asked.path() {
            true => asked.forward().await,
            false => Ok(Redirect::temporary(&owned).into_response()),
        }
    };
    let (mut world, _front) = World::with_front(Setup::default(), answer).await?;
    world.old_model("lab/model").await?;
    let dataset = Client::new(&world.legacy.url).token(ADA).dataset("lab/squad");
    dataset.create(false).await?;
    dataset.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
    write_note(&dataset, "first").await?;
    let pointer = tessera_catalog::lfs_pointer(
        tessera_chunking::Sha256::of(&weights(0)),
        weights(0).len() as u64,
    );
    for is_migrated in [false, true] {
        if is_migrated {
            world.switch_all().await?;
            world.turn_off().await?;
        }
        for name in ["lab/model", "datasets/lab/squad", "datasets/squad"] {
            for (route, path, bytes) in [
                ("raw", NOTE, &b"first"[..]),
                ("raw", WEIGHTS, pointer.as_bytes()),
                ("resolve", NOTE, b"first"),
                ("resolve", WEIGHTS, &weights(0)),
            ] {
                let url = format!("{}/{name}/{route}/main/{path}", world.gateway.url);
                ensure!(
                    reqwest::get(&url).await?.error_for_status()?.bytes().await? == bytes,
                    "{url}"
                );
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn the_hub_is_given_its_own_options_of_a_creation_until_the_start() -> Result<()> {
    let seen = Arc::<Mutex<Vec<Value>>>::default();
    let log = seen.clone();
    let answer = move |asked: Asked| {
        let is_scratch = String::from_utf8_lossy(&asked.body).contains("tessera-scratch-");
        if asked.path() == "/api/repos/create" && !is_scratch {
            log.lock()
                .push(serde_json::from_slice::<Value>(&asked.body).unwrap()["license"].take());
        }
        asked.forward()
    };
    let (world, _front) = World::with_front(Setup::default(), answer).await?;
    let create = async |token: &str, name: &str| {
        let body = json!({ "name": name, "license": "mit" });
        status(Client::new(&world.gateway.url).token(token).post("/api/repos/create", &body).await)
    };
    ensure!(create(ADA, "ada/model").await == 200);
    write_note(&world.model("ada/model"), "first").await?;
    ensure_file(&world.direct("ada/model"), "main", NOTE, b"first").await?;
    ensure!(create(lab_cluster::ADMIN_TOKEN, "ada/other").await == 400);
    world.switch_all().await?;
    ensure!(create(ADA, "ada/model").await == 409 && create(ADA, "ada/other").await == 400);
    ensure!(*seen.lock() == ["mit"]);
    Ok(())
}

#[tokio::test]
async fn the_hub_duplicates_its_repositories_until_the_start() -> Result<()> {
    let answer = |asked: Asked| async {
        if asked.path() != "/api/models/ada/model/duplicate" {
            return asked.forward().await;
        }
        let body: Value = serde_json::from_slice(&asked.body)?;
        let copy = asked.hub.token(ADA).model(body["repository"].as_str().unwrap_or_default());
        copy.create(body["private"] == true).await?;
        write_note(&copy, "first").await?;
        Ok(axum::Json(json!({})).into_response())
    };
    let (world, _front) = World::with_front(Setup::default(), answer).await?;
    let model = world.old_model("ada/model").await?;
    let duplicate = async |to: &str| {
        let body = json!({ "repository": to, "private": true });
        status(model.client().post(&model.api("duplicate"), &body).await)
    };
    ensure!(duplicate("ada/copy").await == 200);
    ensure!(world.direct("ada/copy").info("main").await?["private"] == true);
    world.gateway.operator.run(&["quota", "set", "lab", "3MB"]).await?;
    ensure!(duplicate("lab/copy").await == 423 && duplicate("bob/copy").await == 403);
    world.switch_all().await?;
    ensure_file(&world.model("ada/copy"), "main", NOTE, b"first").await
}
