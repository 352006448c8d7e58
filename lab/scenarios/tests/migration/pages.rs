//! The legacy hub's pages and other routes, which Tessera does not serve, through a gateway.

use std::sync::Arc;

use anyhow::{Result, ensure};
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::{HeaderMap, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use lab_cluster::{LEGACY_TOKEN, LegacyHub, Node};
use lab_driver::{Client, Protocol, Repository};
use lab_scenarios::{Kind, RealClient, User};
use parking_lot::Mutex;
use tessera_chunking::Sha256;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::world::{ADA, NOTE, WEIGHTS, ensure_file, status, texts, weights, write_note};

const ID: &str = "lab/model";
/// The one site whose pages the hub lets read.
const FRIEND: &str = "https://app.example.com";

/// A hub with pages, a gateway in front of it, and the headers of each request for a page.
struct Site {
    _server: JoinSet<std::io::Result<()>>,
    hub: LegacyHub,
    node: Node,
    seen: Arc<Mutex<Vec<HeaderMap>>>,
}

impl Site {
    async fn start() -> Result<Self> {
        let hub = LegacyHub::start_with(&["--user=ada:hf_ada:lab"]).await?;
        let direct = Client::new(&hub.url).token(ADA).model(ID);
        direct.create(false).await?;
        direct.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
        write_note(&direct, "first").await?;
        let listener = TcpListener::bind(lab_cluster::free_address()?).await?;
        let (url, seen) =
            (format!("http://{}", listener.local_addr()?), Arc::<Mutex<Vec<_>>>::default());
        let (own_url, log, mut server) = (url.clone(), seen.clone(), JoinSet::new());
        let answer = async move |request| answer(&direct, &own_url, &log, request).await.unwrap();
        server.spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
        Ok(Self { _server: server, hub, node: Node::options().legacy(&url).start().await?, seen })
    }

    fn ada(&self) -> Client {
        Client::new(&self.node.url).token(ADA)
    }

    async fn status(&self, method: Method, path: &str) -> Result<u16> {
        Ok(self.ada().request(method, path).send().await?.status().as_u16())
    }

    async fn migrate(&self, start: &[&str]) -> Result<()> {
        self.node.operator.run(&[&["migrate", "start"], start].concat()).await?;
        self.node.operator.run(&["migrate", "wait", "--timeout=2m"]).await.map(drop)
    }
}

/// Serves some pages and the name `model`, and leaves the rest to the hub behind `model`.
async fn answer(
    model: &Repository,
    own_url: &str,
    seen: &Mutex<Vec<HeaderMap>>,
    request: Request,
) -> Result<Response> {
    let (head, body) = request.into_parts();
    let (body, target) = (to_bytes(body, usize::MAX).await?, head.uri.to_string());
    let page = match head.uri.path() {
        "/" | "/lab/model/commit/abc" | "/api/v1/repos/lab/model" | "/model/commit/abc" => {
            target.into_response()
        }
        "/login" => {
            let headers =
                [("location", format!("{own_url}/lab")), ("set-cookie", "session=1".into())];
            (StatusCode::SEE_OTHER, headers, body).into_response()
        }
        "/lab/model/settings/drop-side" => model.delete_branch("side").await?.into_response(),
        "/lab/model/settings/delete" => model.delete().await?.into_response(),
        path if path == "/api/models/model" || path.starts_with("/model/resolve/") => {
            let location =
                target.replacen("/model/", "/lab/model/", 1).replace("s/model", "s/lab/model");
            return Ok((StatusCode::TEMPORARY_REDIRECT, [("location", location)]).into_response());
        }
        path => {
            let is_let_in = head.headers.get("origin").is_some_and(|it| it == FRIEND);
            let request = model.client().anonymous().request(head.method, &target);
            let reply = request.headers(head.headers).body(body).send().await?;
            let mut reply = axum::http::Response::from(reply).map(Body::new);
            if is_let_in {
                reply.headers_mut().insert("access-control-allow-origin", FRIEND.parse()?);
            }
            // As some edges do with text.
            if path.ends_with(NOTE) {
                reply.headers_mut().remove("content-length");
                reply = reply.map(|body| Body::from_stream(body.into_data_stream()));
            }
            return Ok(reply);
        }
    };
    seen.lock().push(head.headers);
    Ok(page)
}

#[tokio::test]
async fn pages_are_passed_on_until_their_repository_switches_or_the_hub_is_released() -> Result<()>
{
    let site = Site::start().await?;
    let of_the_model = ["/lab/model/commit/abc", "/api/v1/repos/lab/model", "/model/commit/abc"];
    for path in ["/?q=a%20b"].iter().chain(&of_the_model) {
        ensure!(site.ada().request(Method::GET, path).send().await?.text().await? == *path);
    }
    let login = site.ada().anonymous().request(Method::POST, "/login").body("form").send().await?;
    ensure!(login.headers()["location"] == format!("{}/lab", site.node.url), "{login:?}");
    ensure!(login.headers()["set-cookie"] == "session=1" && login.text().await? == "form");

    site.migrate(&[]).await?;
    site.seen.lock().clear();
    for path in of_the_model.iter().chain(&["/lab%2Fmodel//commit/abc", "/lab/model.git/HEAD"]) {
        ensure!(site.status(Method::GET, path).await? == 410, "{path}");
    }
    ensure!(site.status(Method::POST, "/lab/model/settings/delete").await? == 410);
    ensure!(site.seen.lock().is_empty());
    ensure!(site.status(Method::GET, "/").await? == 200);
    let report = site.node.operator.json(&["migrate", "verify"]).await?;
    let routes = texts(&report["only_there"]["routes"], "what");
    for route in ["GET /", "GET /OWNER/NAME/commit", "POST /login"] {
        ensure!(routes.iter().any(|it| it == route), "{routes:?}");
    }
    lab_scenarios::eventually("nothing is passed", async || {
        Ok(site.status(Method::GET, "/").await? == 404)
    })
    .await
}

#[tokio::test]
async fn the_hub_sees_the_users_own_credentials_and_none_of_tesseras() -> Result<()> {
    let site = Site::start().await?;
    let basic = |pair: &str| format!("Basic {}", STANDARD.encode(pair));
    let shown = async |credential: Option<&str>| {
        let mut request = site.ada().anonymous().request(Method::GET, "/lab/model/commit/abc");
        if let Some(credential) = credential {
            request = request.header("authorization", credential);
        }
        ensure!(request.header("cookie", "session=1").send().await?.status() == 200);
        let headers = site.seen.lock().pop().unwrap_or_default();
        ensure!(headers["cookie"] == "session=1" && !format!("{headers:?}").contains(LEGACY_TOKEN));
        Ok(headers.get("authorization").and_then(|it| it.to_str().ok()).map(str::to_owned))
    };
    ensure!(shown(None).await?.is_none());
    let adas = format!("Bearer {ADA}");
    for own in [&adas, &basic("ada:hf_ada"), &basic("ada:a password")] {
        ensure!(shown(Some(own)).await?.as_ref() == Some(own), "{own} was not passed on");
    }
    let operator = &site.node.operator;
    for ours in [operator.create_token("eve").await?, lab_cluster::ADMIN_TOKEN.to_owned()] {
        for spelt in
            [format!("Bearer {ours}"), basic(&format!("eve:{ours}")), basic(&format!("{ours}:x"))]
        {
            ensure!(shown(Some(&spelt)).await?.is_none(), "{spelt} was passed on");
        }
    }
    let id = tessera_accounts::TokenId::of(Sha256::of(ADA.as_bytes()));
    operator.run(&["token", "revoke", &id.to_string()]).await?;
    lab_scenarios::eventually("a revoked token stays here", async || {
        Ok(shown(Some(&adas)).await?.is_none())
    })
    .await
}

#[tokio::test]
async fn no_page_of_a_repository_with_a_blocked_file_is_passed_on() -> Result<()> {
    let site = Site::start().await?;
    for file in [Sha256::of(&weights(0)), Sha256::of(b"first")].map(|it| it.to_string()) {
        site.node.operator.run(&["block", "add", &file]).await?;
        ensure!(site.status(Method::GET, "/lab/model/commit/abc").await? == 403);
        ensure!(site.status(Method::GET, "/").await? == 200);
        site.node.operator.run(&["block", "remove", &file]).await?;
        ensure!(site.status(Method::GET, "/lab/model/commit/abc").await? == 200);
    }
    Ok(())
}

#[tokio::test]
async fn what_a_page_does_to_a_branch_is_recorded() -> Result<()> {
    let site = Site::start().await?;
    let model = site.ada().model(ID);
    model.create_branch("side", "main").await?;
    site.migrate(&["--no-switch"]).await?;
    ensure!(site.status(Method::POST, "/lab/model/settings/drop-side").await? == 200);
    site.migrate(&[]).await?;
    ensure!(status(model.info("side").await) == 404);
    ensure_file(&model, "main", NOTE, b"first").await
}

#[tokio::test]
async fn a_repository_that_a_page_deletes_is_set_aside() -> Result<()> {
    let site = Site::start().await?;
    site.migrate(&["--no-switch"]).await?;
    ensure!(site.status(Method::POST, "/lab/model/settings/delete").await? == 200);
    ensure!(status(site.ada().model(ID).info("main").await) == 404);
    let aside = site.node.operator.json(&["migrate", "set-aside"]).await?;
    ensure!(texts(&aside, "cause") == ["unconfirmed_deletion"], "{aside}");
    Ok(())
}

#[tokio::test]
async fn a_name_without_an_owner_outlives_the_hub() -> Result<()> {
    let mut site = Site::start().await?;
    let user = User { endpoint: site.node.url.clone(), name: "ada".into(), token: ADA.into() };
    for is_migrated in [false, true] {
        if is_migrated {
            site.migrate(&[]).await?;
            site.node.operator.run(&["migrate", "verify"]).await?;
            site.hub.process.kill();
        }
        let client = RealClient::new(Kind::OLD, &user)?;
        ensure!(client.download("model", WEIGHTS).await? == weights(0));
        for route in ["", "/refs", "/revision/main", "/tree/main"] {
            ensure!(site.status(Method::GET, &format!("/api/models/model{route}")).await? == 307);
        }
        ensure!(site.status(Method::GET, "/other/resolve/main/a").await? == 404);
    }
    Ok(())
}

#[tokio::test]
async fn a_file_is_served_although_the_hubs_edge_does_not_state_its_length() -> Result<()> {
    let site = Site::start().await?;
    ensure_file(&site.ada().model(ID), "main", NOTE, b"first").await
}

#[tokio::test]
async fn by_default_only_the_sites_that_the_hub_lets_in_may_read() -> Result<()> {
    let (site, alone) = (Site::start().await?, Node::options().start().await?);
    for (node, origin, is_let_in) in [
        (&site.node, FRIEND, true),
        (&site.node, "https://other.example.com", false),
        (&site.node, "null", false),
        (&alone, FRIEND, false),
    ] {
        for method in [Method::GET, Method::OPTIONS] {
            let request =
                Client::new(&node.url).request(method, "/api/models").header("origin", origin);
            let reply = request.header("access-control-request-method", "GET").send().await?;
            let allowed = reply.headers().get("access-control-allow-origin");
            ensure!(allowed.map(|it| it == origin) == is_let_in.then_some(true), "{reply:?}");
            ensure!(!is_let_in || reply.headers()["vary"] == "origin");
        }
    }
    Ok(())
}
