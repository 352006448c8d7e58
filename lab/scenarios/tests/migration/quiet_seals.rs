//! The switch of a repository whose first seal was broken, as on a slow hub.

use std::time::Duration;

use anyhow::{Result, ensure};
use axum::body::Body;
use axum::extract::Request;
use lab_driver::{Client, Edit, Repository};
use reqwest::redirect::Policy;
use serde_json::json;

use crate::git::Checkout;
use crate::world::{
    ADA, NOTE, Setup, World, counted, ensure_file, ensure_head, status, texts, write_note,
};

const ID: &str = "ada/model";
const SETUP: Setup = Setup {
    legacy: &["--git"],
    nodes: &["--seal-patience=500ms", "--migration-lease=10m", "--migration-jobs=1"],
    bug: None,
};

/// Starts the migration, breaks the first seal, and runs `meanwhile` just before the second would switch.
async fn under_a_quiet_seal<T>(
    world: &World,
    model: &Repository,
    meanwhile: impl Future<Output = Result<T>>,
) -> Result<T> {
    let first = world.worker.gates.close("worker-after-seal")?;
    world.migrate(&["start"]).await?;
    first.reached().await?;
    model.refs().await?;
    ensure!(counted(&world.gateway, "broken_seals").await? == 1);
    let again = world.worker.gates.close("worker-sealing")?;
    first.open();
    again.reached().await?;
    let second = world.worker.gates.close("worker-before-switch")?;
    again.open();
    second.reached().await?;
    let outcome = meanwhile.await?;
    second.open();
    world.wait().await?;
    Ok(outcome)
}

#[tokio::test]
async fn no_kind_of_reader_calls_the_switch_off() -> Result<()> {
    let world = World::with(SETUP).await?;
    let model = world.old_model(ID).await?;
    let checkout = Checkout::of(&world, ID, ADA).await?;
    checkout.run("git tag -am One v1; git push -q --tags").await?;
    model.create_branch("side", "main").await?;
    let side = model.commit("side", &[Edit::Inline("inner/side.txt", b"side")]).await?;
    let (client, api) = (model.client(), format!("/api/models/{ID}"));
    let reads = async {
        ensure!(texts(&model.refs().await?["branches"], "name") == ["main", "side"]);
        for revision in ["main", "side", "v1", &side] {
            ensure_file(&model, revision, NOTE, b"first").await?;
            for route in ["revision", "tree", "commits"] {
                client.get(&format!("{api}/{route}/{revision}")).await?;
            }
            let paths = json!({"paths": [NOTE, "inner", "absent"]});
            client.post(&format!("{api}/paths-info/{revision}"), &paths).await?;
            ensure!(status(model.resolve(revision, "absent").await) == 404);
        }
        ensure!(status(model.resolve("absent", NOTE).await) == 404);
        client.get(&api).await?;
        Client::new(&world.gateway.url).get("/api/models?author=ada").await?;
        checkout
            .run("git fetch -q origin side; git ls-remote; git -c protocol.version=0 ls-remote")
            .await?;
        checkout.run("git push -q origin HEAD:main").await?;
        ensure!(counted(&world.gateway, "broken_seals").await? == 1, "a reader broke the seal");
        ensure!(world.stage(ID).await? == "sealed");
        Ok(())
    };
    under_a_quiet_seal(&world, &model, reads).await
}

#[tokio::test]
async fn nor_does_git_if_the_hub_sends_its_answers_in_chunks() -> Result<()> {
    let legacy = World::legacy_hub(SETUP).await?;
    let (hub, listener) = (legacy.url.clone(), tokio::net::TcpListener::bind("127.0.0.1:0").await?);
    let url = format!("http://{}", listener.local_addr()?);
    let client = reqwest::Client::builder().no_proxy().redirect(Policy::none()).build()?;
    let relay = async move |request: Request| {
        let (head, body) = request.into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        let onward =
            client.request(head.method, format!("{hub}{}", head.uri)).headers(head.headers);
        let reply = onward.body(body).send().await.unwrap();
        let (status, mut headers) = (reply.status(), reply.headers().clone());
        if head.uri.path().ends_with("/info/refs") {
            headers.remove("content-length");
        }
        (status, headers, Body::from_stream(reply.bytes_stream()))
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(relay)).into_future());
    let world = World::around(&url, legacy, SETUP).await?;
    let model = world.old_model(ID).await?;
    let checkout = Checkout::of(&world, ID, ADA).await?;
    let reads = async {
        checkout.run("git ls-remote; git -c protocol.version=0 ls-remote").await?;
        ensure!(counted(&world.gateway, "broken_seals").await? == 1, "git broke the seal");
        Ok(())
    };
    under_a_quiet_seal(&world, &model, reads).await
}

#[tokio::test]
async fn writes_are_held_for_as_long_as_the_worker_needs() -> Result<()> {
    let world = World::with(SETUP).await?;
    let model = world.old_model(ID).await?;
    let first = model.commit_of("main").await?;
    let mut write = std::pin::pin!(write_note(&model, "second"));
    // This is longer than a hold lasts unless it is renewed.
    let is_held =
        async { Ok(tokio::time::timeout(Duration::from_secs(12), &mut write).await.is_err()) };
    ensure!(under_a_quiet_seal(&world, &model, is_held).await?, "it got in");
    let commit = write.await?;
    ensure_head(&world.direct(ID), &first, "first").await?;
    ensure_head(&model, &commit, "second").await
}

#[tokio::test]
async fn a_late_write_that_a_reader_has_seen_is_kept() -> Result<()> {
    for route in ["refs", "paths-info", "git"] {
        let world = World::with(SETUP).await?;
        let model = world.old_model(ID).await?;
        let checkout = Checkout::of(&world, ID, ADA).await?;
        let seen = async {
            // As if from a gateway that died before it could acknowledge.
            let late = write_note(&world.direct(ID), "late").await?;
            let paths = format!("/api/models/{ID}/paths-info/main");
            match route {
                "refs" => drop(model.refs().await?),
                "git" => drop(checkout.run("git ls-remote").await?),
                _ => drop(model.client().post(&paths, &json!({"paths": [NOTE]})).await?),
            }
            Ok(late)
        };
        let late = under_a_quiet_seal(&world, &model, seen).await?;
        ensure_head(&model, &late, "late").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_reader_that_cannot_pass_waits_longer_until_status_says_why() -> Result<()> {
    let world = World::with(SETUP).await?;
    let model = world.old_model(ID).await?;
    let mut sealed = world.worker.gates.close("worker-after-seal")?;
    world.migrate(&["start"]).await?;
    for patience_ms in [500, 500, 500, 1000, 2000, 4000, 4000] {
        sealed.reached().await?;
        let began = std::time::Instant::now();
        model.large_files().await?;
        ensure!(began.elapsed() >= Duration::from_millis(patience_ms), "it broke the seal early");
        let sealing = world.worker.gates.close("worker-sealing")?;
        sealed.open();
        sealing.reached().await?;
        sealed = world.worker.gates.close("worker-after-seal")?;
        sealing.open();
    }
    lab_scenarios::eventually("status names the obstacle", async || {
        Ok(world.migrate(&["status"]).await?["blocked"].to_string().contains("was called off"))
    })
    .await
}
