//! Pull requests, spaces and settings, which only the legacy hub has, on routes that Tessera serves too.

use std::sync::Arc;

use anyhow::{Result, ensure};
use axum::Json;
use axum::body::{Body, Bytes};
use axum::http::Method;
use axum::http::request::Parts;
use axum::response::IntoResponse;
use lab_cluster::{LegacyHub, Node};
use lab_driver::Client;
use parking_lot::Mutex;
use reqwest::StatusCode;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::world::{ADA, BOB, write_note};

/// A hub that says yes to each request with a token and the header `x-only-there`, and a gateway before it.
struct Site {
    _servers: (JoinSet<std::io::Result<()>>, LegacyHub),
    node: Node,
    /// The body of the last such request.
    seen: Arc<Mutex<Bytes>>,
}

impl Site {
    async fn start() -> Result<Self> {
        Self::with(&[]).await
    }

    async fn with(arguments: &[&str]) -> Result<Self> {
        let users = ["--user=ada:hf_ada:lab", "--user=bob:hf_bob"];
        let hub = LegacyHub::start_with(&[&users, arguments].concat()).await?;
        let (direct, seen) = (Client::new(&hub.url), Arc::<Mutex<Bytes>>::default());
        let model = direct.token(ADA).model("lab/model");
        model.create(false).await?;
        write_note(&model, "first").await?;
        let listener = TcpListener::bind(lab_cluster::free_address()?).await?;
        let url = format!("http://{}", listener.local_addr()?);
        let (done, log, mut server) = (format!("{url}/done"), seen.clone(), JoinSet::new());
        let answer = async move |head: Parts, body: Bytes| {
            if !head.headers.contains_key("x-only-there") {
                let request = direct.request(head.method, &head.uri.to_string());
                let reply = request.headers(head.headers).body(body).send().await.unwrap();
                return axum::http::Response::from(reply).map(Body::new);
            }
            if !head.headers.contains_key("authorization") {
                return StatusCode::UNAUTHORIZED.into_response();
            }
            *log.lock() = body;
            Json(json!({ "url": done })).into_response()
        };
        server.spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
        Ok(Self {
            _servers: (server, hub),
            node: Node::options().legacy(&url).start().await?,
            seen,
        })
    }

    /// The status. A 200 must be the hub's answer to this very body, with the gateway's address in it.
    async fn ask(&self, token: &str, request: &str, body: &Value) -> Result<u16> {
        let (method, path) = request.split_once(' ').unwrap_or_default();
        let request =
            Client::new(&self.node.url).token(token).request(method.parse::<Method>()?, path);
        let reply = request.header("x-only-there", "1").json(body).send().await?;
        let (status, seen) = (reply.status().as_u16(), std::mem::take(&mut *self.seen.lock()));
        if status == 200 {
            ensure!(
                reply.json::<Value>().await?["url"] == format!("{}/done", self.node.url),
                "{path}"
            );
        }
        ensure!((seen == body.to_string()) == (status == 200), "{path} got {status}");
        Ok(status)
    }

    async fn switch(&self) -> Result<()> {
        self.node.operator.run(&["migrate", "start"]).await?;
        self.node.operator.run(&["migrate", "wait", "--timeout=2m"]).await.map(drop)
    }
}

/// Each request has the status that it must get after the switch.
async fn ensure_passed_until_the_switch(
    token: &str,
    requests: &[(&str, Value, u16)],
) -> Result<()> {
    let site = Site::start().await?;
    for (request, body, _) in requests {
        let status = site.ask(token, request, body).await?;
        ensure!(status == 200, "{request} got {status} before the switch");
    }
    site.switch().await?;
    for (request, body, refusal) in requests {
        let status = site.ask(token, request, body).await?;
        ensure!(status == *refusal, "{request} got {status} after the switch");
    }
    Ok(())
}

#[tokio::test]
async fn pull_requests_are_passed_on_until_the_switch() -> Result<()> {
    let (files, commit) =
        (json!({ "files": [] }), json!({ "key": "header", "value": { "summary": "Mend" } }));
    let requests = [
        ("POST /api/models/lab/model/preupload/main?create_pr=1", files, 400),
        ("POST /api/models/lab/model/commit/main?create_pr=1", commit.clone(), 400),
        ("POST /api/models/lab/model/commit/refs%2Fpr%2F1", commit, 404),
    ];
    ensure_passed_until_the_switch(ADA, &requests).await
}

#[tokio::test]
async fn a_stranger_may_upload_for_a_pull_request_unless_it_exceeds_a_quota() -> Result<()> {
    let request = "POST /lab/model.git/info/lfs/objects/batch";
    let batch =
        json!({ "operation": "upload", "objects": [{ "oid": "a".repeat(64), "size": 2_000_000 }] });
    ensure_passed_until_the_switch(BOB, &[(request, batch.clone(), 403)]).await?;
    let site = Site::start().await?;
    site.node.operator.run(&["quota", "set", "lab", "1MB"]).await?;
    for token in [ADA, BOB] {
        ensure!(site.ask(token, request, &batch).await? == 403);
    }
    Ok(())
}

#[tokio::test]
async fn a_strangers_uploads_must_fit_the_quota_together() -> Result<()> {
    let site = Site::start().await?;
    site.node.operator.run(&["quota", "set", "lab", "1MB"]).await?;
    for (digit, size, expected) in [
        ("a", 900_000, 200),
        ("a", 900_000, 200),
        ("b", 900_000, 403),
        ("c", 50_000, 200),
        ("d", u64::MAX, 403),
    ] {
        let batch = json!({ "operation": "upload", "objects": [{ "oid": digit.repeat(64), "size": size }] });
        let status = site.ask(BOB, "POST /lab/model.git/info/lfs/objects/batch", &batch).await?;
        ensure!(status == expected, "{digit} got {status}");
    }
    Ok(())
}

#[tokio::test]
async fn a_strangers_room_follows_a_rename_and_ends_with_a_deletion() -> Result<()> {
    let site = Site::with(&["--git"]).await?;
    let ada = Client::new(&site.node.url).token(ADA);
    ada.model("lab/other").create(false).await?;
    site.node.operator.run(&["quota", "set", "lab", "1MB"]).await?;
    let offer = async |name: &str, digit: &str| {
        let batch = json!({ "operation": "upload", "objects": [{ "oid": digit.repeat(64), "size": 600_000 }] });
        site.ask(BOB, &format!("POST /lab/{name}.git/info/lfs/objects/batch"), &batch).await
    };
    ensure!(offer("model", "a").await? == 200);
    ada.post("/api/repos/move", &json!({ "fromRepo": "lab/model", "toRepo": "lab/new" })).await?;
    ensure!(offer("other", "b").await? == 403);
    ensure!(offer("new", "a").await? == 200);
    ada.model("lab/new").delete().await?;
    ensure!(offer("other", "b").await? == 200);
    Ok(())
}

#[tokio::test]
async fn a_pull_request_does_not_tell_a_private_repository_from_a_missing_one() -> Result<()> {
    let site = Site::start().await?;
    let anybody = Client::new(&site.node.url);
    anybody.token(ADA).model("lab/secret").create(true).await?;
    site.switch().await?;
    for name in ["secret", "missing"] {
        let path = format!("/api/models/lab/{name}/preupload/main?create_pr=1");
        let reply =
            anybody.request(Method::POST, &path).json(&json!({ "files": [] })).send().await?;
        ensure!(reply.status() == 401, "{name} got {}", reply.status());
    }
    Ok(())
}

#[tokio::test]
async fn settings_are_passed_on_until_the_switch() -> Result<()> {
    let request = "PUT /api/models/lab/model/settings";
    let bodies = [json!({ "gated": "manual" }), json!({ "gated": "auto", "private": true })];
    ensure_passed_until_the_switch(ADA, &bodies.map(|body| (request, body, 400))).await
}

#[tokio::test]
async fn other_methods_are_passed_on_until_the_switch() -> Result<()> {
    ensure_passed_until_the_switch(ADA, &[("PATCH /api/models/lab/model", json!({}), 410)]).await
}

#[tokio::test]
async fn spaces_are_made_and_deleted_on_the_hub_within_the_operators_limits() -> Result<()> {
    let mut site = Site::start().await?;
    let space = json!({ "type": "space", "name": "demo", "organization": "lab", "sdk": "gradio" });
    let requests = [
        ("POST /api/repos/create", space.clone()),
        ("DELETE /api/repos/delete", space),
        (
            "POST /api/repos/move",
            json!({ "type": "space", "fromRepo": "ada/a", "toRepo": "lab/a" }),
        ),
        ("POST /api/spaces/lab/demo/restart", json!({})),
    ];
    for (request, body) in &requests {
        ensure!(site.ask(ADA, request, body).await? == 200, "{request}");
    }
    ensure!(site.ask(ADA, "POST /api/repos/delete", &json!({ "name": "lab/model" })).await? == 400);
    crate::ceilings::limit_as_before(&mut site.node, "ada", Some(tessera_accounts::Access::Read))
        .await?;
    for (request, body) in &requests {
        lab_scenarios::eventually(request, async || Ok(site.ask(ADA, request, body).await? == 403))
            .await?;
    }
    let batch = "POST /spaces/lab/demo.git/info/lfs/objects/batch";
    ensure!(site.ask(ADA, batch, &json!({ "operation": "download" })).await? == 200);
    ensure!(site.ask(ADA, batch, &json!({ "operation": "upload" })).await? == 403);
    ensure!(site.ask(ADA, "POST /api/spaces/lab/demo/paths-info/main", &json!({})).await? == 200);
    Ok(())
}

#[tokio::test]
async fn a_route_that_the_chunk_api_lacks_gets_a_404_during_a_migration() -> anyhow::Result<()> {
    let world = crate::world::World::start().await?;
    let model = world.old_model("ada/model").await?;
    world.migrate(&["start", "--no-switch"]).await?;
    let route = format!("/-/cas/any/v1/xorb-grants/default/{}", "0".repeat(64));
    let answer = model.client().request(reqwest::Method::POST, &route).send().await?;
    assert_eq!(answer.status(), 404);
    Ok(())
}
