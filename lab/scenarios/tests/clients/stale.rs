//! `huggingface_hub` has an older file in its cache, and the gateway cannot say which is current.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use lab_cluster::{LegacyHub, Node};
use lab_scenarios::{Kind, RealClient, User};
use lab_tools::python::RELEASES;
use serde_json::json;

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
