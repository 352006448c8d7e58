//! `huggingface_hub` has an older file in its cache, and the gateway cannot say which is current.

use std::future::ready;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use lab_cluster::{ADMIN_TOKEN, LegacyHub, Node};
use lab_s3::{Config, Fault, S3};
use lab_scenarios::{Kind, RealClient, User, eventually};
use lab_tools::python::RELEASES;
use reqwest::redirect::Policy;
use reqwest::{Method, StatusCode};
use serde_json::json;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

const FILE: &str = "print(open(hub.hf_hub_download('ada/model', 'note')).read(), end='')";
const SNAPSHOT: &str = "print(open(hub.snapshot_download('ada/model') + '/note').read(), end='')";

/// Every release has the version "old" in its cache, and "new" has been acknowledged.
async fn overtaken() -> Result<(LegacyHub, Node, Vec<RealClient>)> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    let node = Node::options().legacy(&legacy.url).start().await?;
    let user = User { endpoint: node.url.clone(), name: "ada".into(), token: "hf_ada".into() };
    let (repository, curl) =
        (user.create_repository("model").await?, RealClient::new(Kind::Curl, &user)?);
    let clients = RELEASES.iter().map(|it| RealClient::new(Kind::Python(*it), &user));
    let clients = clients.collect::<Result<Vec<_>>>()?;
    curl.upload(&repository, &[("note", b"old")]).await?;
    try_join_all(clients.iter().map(|client| client.python(SNAPSHOT, json!({})))).await?;
    curl.upload(&repository, &[("note", b"new")]).await?;
    Ok((legacy, node, clients))
}

async fn ensure_all_fail(clients: &[RealClient], program: &str, error: &str) -> Result<()> {
    let runs = clients.iter().map(async |client| {
        let outcome = client.python(program, json!({})).await;
        let failed = outcome.as_ref().is_err_and(|shown| shown.to_string().contains(error));
        ensure!(failed, "{}: {outcome:?}", client.kind);
        Ok(())
    });
    try_join_all(runs).await.map(drop)
}

async fn metrics(node: &Node) -> Result<String> {
    let operator = lab_driver::Client::new(&node.operator.admin_url).token(ADMIN_TOKEN);
    Ok(operator.request(Method::GET, "/metrics").send().await?.text().await?)
}

#[tokio::test]
async fn every_release_waits_out_a_gateway_that_is_stuck_for_longer_than_a_head_allows()
-> Result<()> {
    let (_legacy, node, clients) = overtaken().await?;
    let gate = node.gates.close("read-after-forward")?;
    let reads = clients.iter().map(async |client| {
        let read = client.python(FILE, json!({})).await?;
        ensure!(read == "new", "{} returned {read:?}", client.kind);
        Ok(())
    });
    let outage = async {
        gate.reached().await?;
        tokio::time::sleep(Duration::from_secs(23)).await;
        gate.open();
        Ok(())
    };
    tokio::try_join!(try_join_all(reads), outage).map(drop)
}

#[tokio::test]
async fn every_release_fails_if_the_gateway_is_still_stuck_in_the_last_round() -> Result<()> {
    let (_legacy, node, mut clients) = overtaken().await?;
    let _gate = node.gates.close("read-after-forward")?;
    for client in &mut clients {
        client.user.endpoint += "/~/15";
    }
    ensure_all_fail(&clients, FILE, "Invalid IPv6 URL").await
}

#[tokio::test]
async fn no_release_hides_a_gateways_error_behind_its_cache() -> Result<()> {
    let (_legacy, node, mut clients) = overtaken().await?;
    let without_legacy = Node::options().beside(&node).unready().start().await?;
    for client in &mut clients {
        client.user.endpoint.clone_from(&without_legacy.url);
    }
    ensure_all_fail(&clients, FILE, "Invalid IPv6 URL").await?;
    ensure_all_fail(&clients, SNAPSHOT, "JSONDecodeError").await
}

#[tokio::test]
async fn no_release_hides_a_refusal_by_the_legacy_hubs_proxy_behind_its_cache() -> Result<()> {
    let (mut legacy, node, clients) = overtaken().await?;
    legacy.process.kill();
    let (status, answer) = watch::channel(StatusCode::NOT_FOUND);
    let proxy = axum::Router::new().fallback(move || ready((*answer.borrow(), "no route")));
    tokio::spawn(axum::serve(TcpListener::bind(legacy.address).await?, proxy).into_future());
    ensure_all_fail(&clients, FILE, "Invalid IPv6 URL").await?;
    ensure_all_fail(&clients, SNAPSHOT, "JSONDecodeError").await?;
    for refusal in [StatusCode::BAD_REQUEST, StatusCode::FORBIDDEN] {
        status.send(refusal)?;
        assert_eq!(head(&node.url, "ada/model").await?, "http://[");
    }
    Ok(())
}

#[tokio::test]
async fn no_release_hides_a_failed_listing_behind_a_folder_of_an_older_commit() -> Result<()> {
    const INTO_FOLDER: &str =
        "hub.snapshot_download('ada/model', revision=arguments, local_dir='model')";
    let (_legacy, node, _) = overtaken().await?;
    let user = User { endpoint: node.url.clone(), name: "ada".into(), token: "hf_ada".into() };
    let mut client = RealClient::new(Kind::NEW, &user)?;
    let commits = user.model("ada/model").commits("main").await?;
    client.python(INTO_FOLDER, commits[1]["id"].clone()).await?;
    let without_legacy = Node::options().beside(&node).unready().start().await?;
    client.user.endpoint.clone_from(&without_legacy.url);
    ensure!(client.python(INTO_FOLDER, commits[0]["id"].clone()).await.is_err());
    Ok(())
}

#[tokio::test]
async fn the_default_branch_is_not_resolved_from_a_cache_when_a_gateway_fails() -> Result<()> {
    let (_legacy, node, mut clients) = overtaken().await?;
    let without_legacy = Node::options().beside(&node).unready().start().await?;
    clients.retain(|client| client.kind == Kind::NEW);
    clients[0].user.endpoint.clone_from(&without_legacy.url);
    ensure_all_fail(&clients, "api.resolve_revision('ada/model')", "JSONDecodeError").await
}

#[tokio::test]
async fn no_release_sends_a_second_head_whose_failure_it_would_hide() -> Result<()> {
    const HEAD: &str = "hub.get_hf_file_metadata(hub.hf_hub_url('ada/model', 'note'))";
    let (legacy, node, mut clients) = overtaken().await?;
    let unused = Node::options().beside(&node).legacy(&legacy.url).start().await?;
    for client in &mut clients {
        client.user.endpoint.clone_from(&unused.url);
    }
    try_join_all(clients.iter().map(|client| client.python(HEAD, json!({})))).await?;
    let metrics = metrics(&unused).await?;
    ensure!(metrics.contains("/resolve/") && !metrics.contains("/content/"), "{metrics}");
    Ok(())
}

#[tokio::test]
async fn a_failure_that_is_disguised_is_counted_as_a_failure() -> Result<()> {
    let (_legacy, node, _) = overtaken().await?;
    let without_legacy = Node::options().beside(&node).unready().start().await?;
    assert_eq!(head(&without_legacy.url, "ada/model").await?, "http://[");
    let metrics = metrics(&without_legacy).await?;
    let is_counted = |line: &str| line.contains("/resolve/") && line.contains("status=\"503\"");
    ensure!(metrics.lines().any(is_counted), "{metrics}");
    Ok(())
}

#[tokio::test]
async fn a_head_is_answered_in_time_while_an_old_name_is_looked_up() -> Result<()> {
    let mut legacy = LegacyHub::start_with(&[]).await?;
    let node = Node::options().legacy(&legacy.url).start().await?;
    legacy.process.kill();
    // The hub denies the name within one round, but a second request makes more than ten seconds.
    let slow = axum::Router::new().fallback(async || {
        tokio::time::sleep(Duration::from_secs(6)).await;
        (StatusCode::NOT_FOUND, [("x-error-code", "RepoNotFound")])
    });
    tokio::spawn(axum::serve(TcpListener::bind(legacy.address).await?, slow).into_future());
    assert_eq!(head(&node.url, "ada/old").await?, "/~/1/ada/old/resolve/main/note");
    Ok(())
}

#[tokio::test]
async fn a_head_is_answered_in_time_while_a_node_starts() -> Result<()> {
    let cell = S3::start().await?;
    let config = Config::new("", &[&cell])?;
    let mut node = Node::options().args(&config.arguments()).start().await?;
    cell.misbehave(|_| Some(Fault::Unavailable));
    node.process.kill();
    let url = node.url.clone();
    let ask = async {
        let is_listening = async || Ok(TcpStream::connect(node.address).await.is_ok());
        eventually("it has taken its port", is_listening).await?;
        assert_eq!(head(&url, "ada/model").await?, "/~/1/ada/model/resolve/main/note");
        cell.behave();
        anyhow::Ok(())
    };
    tokio::try_join!(node.process.restart(), ask).map(drop)
}

/// Where the library's HEAD is sent, within the ten seconds that it waits.
async fn head(url: &str, id: &str) -> Result<String> {
    let http = reqwest::Client::builder().no_proxy().redirect(Policy::none()).build()?;
    let request = http.head(format!("{url}/{id}/resolve/main/note"));
    let request = request.header("user-agent", "hf_hub/1.8.0").timeout(Duration::from_secs(10));
    let reply = request.send().await?;
    Ok(reply.headers().get("location").context("it is no redirect")?.to_str()?.to_owned())
}
