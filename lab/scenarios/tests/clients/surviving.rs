//! Uploads whose connections break, or that outlast their URLs.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{Either, try_join_all};
use lab_cluster::{LegacyHub, Node, NodeOptions, binary};
use lab_driver::{Client, Content, Edit, Protocol};
use lab_scenarios::files::{MIB, ensure_same, noise};
use lab_scenarios::{Direction, Fault, Kind, RealClient, Relay, User, eventually, overtake};
use lab_tools::python::{HUB_0_16, HUB_0_25, XET_1_2, XET_1_9};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::process::Command;

const PART: usize = 2 * MIB;

/// A node that takes small parts, a user, and her repository.
async fn start(options: NodeOptions) -> Result<(Node, User, String)> {
    let node = options.args(&["--upload-part-size", "2MiB"]).start().await?;
    let token = node.operator.create_token("ada").await?;
    let user = User { endpoint: node.url.clone(), name: "ada".into(), token };
    let repository = user.create_repository("model").await?;
    Ok((node, user, repository))
}

async fn ensure_stored(user: &User, repository: &str, bytes: &[u8]) -> Result<()> {
    for protocol in Protocol::BOTH {
        ensure_same(&user.model(repository).pull(protocol, "main", "w.bin").await?, bytes)?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cut_connection_costs_an_old_client_one_part() -> Result<()> {
    let (_node, user, _) = &start(Node::options()).await?;
    let kinds = [
        Kind::Python(HUB_0_25),
        Kind::PythonWithTransfer(HUB_0_25),
        Kind::PythonWithoutXet(XET_1_9),
    ];
    let uploads = kinds.into_iter().zip(1..).map(async |(kind, seed)| {
        let (bytes, relay) = (noise(seed, 20 * PART + 77), Relay::to(&user.endpoint).await?);
        let repository = user.create_repository(&format!("cut-{seed}")).await?;
        relay.plan(Fault::Cut, Direction::Sent, 18 * PART + PART / 2);
        let client = RealClient::new(kind, &user.through(&relay.url))?;
        client.upload(&repository, &[("w.bin", &bytes)]).await.context(kind)?;
        let again = relay.count(Direction::Sent) as usize - bytes.len();
        ensure!(relay.has_struck() && again < PART + MIB / 4, "{kind} sent {again} bytes again");
        ensure_stored(user, &repository, &bytes).await
    });
    try_join_all(uploads).await.map(drop)
}

/// It repeats no request whose connection broke.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_oldest_client_sends_parts() -> Result<()> {
    let (node, user, repository) = start(Node::options()).await?;
    let (client, bytes) = (RealClient::new(Kind::Python(HUB_0_16), &user)?, noise(1, 5 * PART));
    client.upload(&repository, &[("w.bin", &bytes)]).await?;
    ensure!(node.operator.metrics().await?.contains("/parts/"), "no part was sent");
    ensure_stored(&user, &repository, &bytes).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn git_lfs_sends_parts_through_the_librarys_agent() -> Result<()> {
    let (node, user, repository) = start(Node::options()).await?;
    let (folder, bytes) = (tempfile::tempdir()?, noise(1, 11 * PART + 5));
    std::fs::write(folder.path().join("w.bin"), &bytes)?;
    std::fs::write(folder.path().join("small.bin"), noise(2, 900))?;
    let client = RealClient::new(Kind::GitLfs, &user)?;
    client.push_with_agent(&repository, folder.path(), HUB_0_25).await?;
    user.commit(&repository, &[("w.bin", &bytes), ("small.bin", &noise(2, 900))]).await?;
    let metrics = node.operator.metrics().await?;
    ensure!(metrics.contains("/upload/{ticket}/parts/{number}"), "no part was sent");
    ensure_stored(&user, &repository, &bytes).await
}

#[tokio::test]
async fn before_the_switch_a_completed_upload_is_on_the_legacy_hub() -> Result<()> {
    let legacy = LegacyHub::start().await?;
    let options = Node::options().legacy(&legacy.url).args(&["--upload-part-size", "2MiB"]);
    let node = options.start().await?;
    let model = Client::new(&node.url).token(lab_cluster::LEGACY_TOKEN).model("ada/model");
    model.create(false).await?;
    let (bytes, content) = (noise(1, 5 * PART), Content::from(noise(1, 5 * PART)));
    let pointer = content.pointer().await;
    let actions = model.batch_upload(&pointer).await?.context("it exists")?;
    model.client().put(&actions, &pointer, &content).await?;
    ensure!(node.operator.metrics().await?.contains("/parts/"), "no part was sent");
    ensure_same(&std::fs::read(legacy.file(&pointer.sha256))?, &bytes)
}

/// The URL that completes an upload of `bytes`, and each part's.
async fn ask_for_parts(user: &User, id: &str, bytes: &[u8]) -> Result<(String, Vec<String>)> {
    let object = Content::from(bytes.to_vec()).pointer().await;
    let batch = json!({ "operation": "upload", "transfers": ["multipart"], "objects": [object] });
    let client = Client::new(&user.endpoint).token(&user.token);
    let request = client.request(Method::POST, &format!("/{id}.git/info/lfs/objects/batch"));
    let answer: Value = request.json(&batch).send().await?.json().await?;
    let upload = &answer["objects"][0]["actions"]["upload"];
    let parts =
        (1..).map_while(|it| Some(upload["header"][format!("{it:05}")].as_str()?.to_owned()));
    Ok((upload["href"].as_str().context("no upload")?.to_owned(), parts.collect()))
}

async fn send(method: Method, url: &str, body: &[u8]) -> Result<u16> {
    let http = reqwest::Client::builder().no_proxy().build()?;
    Ok(http.request(method, url).body(body.to_vec()).send().await?.status().as_u16())
}

#[tokio::test]
async fn parts_make_a_file_only_if_all_are_there_and_right() -> Result<()> {
    let (_node, user, id) = start(Node::options()).await?;
    let (bytes, model) = (noise(1, 4 * PART + 9), user.model(&id));
    let pointer = Content::from(bytes.clone()).pointer().await;
    let (complete, urls) = ask_for_parts(&user, &id, &bytes).await?;
    let parts = Vec::from_iter(urls.iter().zip(bytes.chunks(PART)));
    assert_eq!(send(Method::PUT, &urls[0], &bytes[..9]).await?, 400);
    assert_eq!(send(Method::PUT, &format!("{complete}/parts/6"), &bytes[..9]).await?, 400);
    assert_eq!(send(Method::PUT, &format!("{complete}/parts/0"), &bytes[..PART]).await?, 400);

    for (url, part) in parts[1..].iter().rev() {
        assert_eq!(send(Method::PUT, url, part).await?, 200);
    }
    assert_eq!(send(Method::POST, &complete, b"{}").await?, 400, "a part is missing");
    assert_eq!(send(Method::PUT, &urls[0], &noise(2, PART)).await?, 200);
    assert_eq!(send(Method::POST, &complete, b"{}").await?, 400, "a part is wrong");
    assert!(model.batch_upload(&pointer).await?.is_some());

    for (url, part) in &parts {
        assert_eq!(send(Method::PUT, url, part).await?, 200);
    }
    for _repeated in 0..2 {
        assert_eq!(send(Method::POST, &complete, b"{}").await?, 200);
    }
    model.commit("main", &[Edit::Large("w.bin", &pointer)]).await?;
    ensure_stored(&user, &id, &bytes).await
}

#[tokio::test]
async fn parts_go_on_to_the_legacy_hub_as_they_come_but_never_one_that_was_replaced() -> Result<()>
{
    let legacy = LegacyHub::start().await?;
    let options = Node::options().legacy(&legacy.url).args(&["--upload-part-size", "2MiB"]);
    let node = options.clone().start().await?;
    let other = options.beside(&node).start().await?;
    let token = lab_cluster::LEGACY_TOKEN.into();
    let user = User { endpoint: node.url.clone(), name: "ada".into(), token };
    let id = user.create_repository("model").await?;
    let batches = async || anyhow::Ok(legacy.requests().await?.get("batch").copied().unwrap_or(0));
    for (seed, is_replaced) in [(1, false), (2, true)] {
        let bytes = noise(seed, 3 * PART + 9);
        let there = legacy.file(&Content::from(bytes.clone()).pointer().await.sha256);
        let (complete, urls) = ask_for_parts(&user, &id, &bytes).await?;
        let (mut parts, wrong) = (Vec::from_iter(bytes.chunks(PART)), noise(9, PART));
        let before = batches().await?;
        if is_replaced {
            parts[1] = &wrong;
        }
        for (index, (url, part)) in urls.iter().zip(parts).enumerate() {
            if index == 2 {
                eventually("the copy has begun", async || Ok(batches().await? > before)).await?;
            }
            assert_eq!(send(Method::PUT, url, part).await?, 200);
        }
        if is_replaced {
            let url = urls[1].replace(&node.url, &other.url);
            assert_eq!(send(Method::PUT, &url, &bytes[PART..2 * PART]).await?, 200);
        }
        // What waits here is the first copy's last piece, or else a new copy, after a question.
        let held = async {
            ensure!(!there.exists());
            Ok(batches().await? - before)
        };
        let gate = node.gates.close("upload-between-stores")?;
        let (status, asked) = overtake(gate, send(Method::POST, &complete, b"{}"), held).await?;
        assert_eq!((status?, asked), (200, 1 + u64::from(is_replaced)));
        ensure_same(&std::fs::read(there)?, &bytes)?;
    }
    Ok(())
}

#[tokio::test]
async fn collection_removes_an_upload_that_was_given_up() -> Result<()> {
    let (node, user, id) = start(Node::options()).await?;
    let bytes = noise(1, 5 * PART);
    let (complete, urls) = ask_for_parts(&user, &id, &bytes).await?;
    for (url, part) in urls.iter().zip(bytes.chunks(PART)) {
        assert_eq!(send(Method::PUT, url, part).await?, 200);
    }
    node.operator.run(&["gc", "run", "--grace", "0s", "--upload-timeout", "0s"]).await?;
    let refusal = reqwest::Client::builder().no_proxy().build()?.post(complete).send().await?;
    ensure!(refusal.text().await?.contains("part 1 of this upload has not arrived"));
    Ok(())
}

#[tokio::test]
async fn a_url_outlasts_its_lifetime_only_while_its_upload_moves() -> Result<()> {
    const LIFETIME: Duration = Duration::from_secs(15);
    let (_node, user, id) = start(Node::options().args(&["--url-lifetime", "15s"])).await?;
    let (bytes, relay) = (noise(1, 5 * PART), Relay::to(&user.endpoint).await?);
    let (idle, _) = ask_for_parts(&user, &id, &noise(2, 5 * PART)).await?;
    let (complete, urls) = ask_for_parts(&user.through(&relay.url), &id, &bytes).await?;

    // The first part's last byte comes only once every URL has expired.
    let (sender, receiver) = tokio::sync::oneshot::channel::<Vec<u8>>();
    let start = futures::future::ready(Ok(bytes[..PART - 1].to_vec()));
    let body =
        futures::stream::FuturesOrdered::from_iter([Either::Left(start), Either::Right(receiver)]);
    let http = reqwest::Client::builder().no_proxy().build()?;
    let first = tokio::spawn(http.put(&urls[0]).body(reqwest::Body::wrap_stream(body)).send());
    tokio::time::sleep(LIFETIME).await;
    sender.send(vec![bytes[PART - 1]]).ok();
    assert_eq!(first.await??.status(), 200);

    assert_eq!(send(Method::PUT, &format!("{idle}/parts/1"), &bytes[..PART]).await?, 403);
    for (url, part) in urls.iter().zip(bytes.chunks(PART)).skip(1) {
        assert_eq!(send(Method::PUT, url, part).await?, 200);
    }
    assert_eq!(send(Method::POST, &complete, b"{}").await?, 200);
    let pointer = Content::from(bytes).pointer().await;
    assert_eq!(http.post(format!("{complete}/verify")).json(&pointer).send().await?.status(), 200);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_repeated_xet_upload_sends_little_of_what_had_arrived() -> Result<()> {
    const SIZE: usize = 200 * MIB;
    for (release, seed) in [XET_1_2, XET_1_9].into_iter().zip(1..) {
        let (node, user, id) = start(Node::options()).await?;
        let (bytes, relay) = (noise(seed, SIZE), Relay::to(&user.endpoint).await?);
        let files = [("w.bin", &bytes[..])];
        // Neither client remembers anything of the other.
        let client = || RealClient::new(Kind::Python(release), &user.through(&relay.url));
        relay.plan(Fault::StallAll, Direction::Sent, SIZE / 10 * 9);
        let (first, second) = (client()?, client()?);
        tokio::select! {
            outcome = first.upload(&id, &files) => anyhow::bail!("it was not cut: {outcome:?}"),
            struck = async { while !relay.has_struck() { tokio::time::sleep(Duration::from_millis(20)).await } } => struck,
        }
        relay.heal();
        relay.cut_stalled();
        let stored = async || node.operator.counter("tessera_store_new_bytes_total").await;
        eventually("what arrived is kept", async || Ok(stored().await? as usize > SIZE / 10 * 8))
            .await?;

        let before = relay.count(Direction::Sent);
        second.upload(&id, &files).await?;
        let again = (relay.count(Direction::Sent) - before) as usize;
        ensure!(again < SIZE / 4, "{release:?} sent {again} bytes again");
        ensure_stored(&user, &id, &bytes).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn our_own_push_gets_through_a_proxy_that_cuts_every_long_request() -> Result<()> {
    let (_node, user, id) = start(Node::options()).await?;
    let (folder, relay) = (tempfile::tempdir()?, Relay::to(&user.endpoint).await?);
    // Its second half names chunks across the places at which packs are split.
    let mut bytes = noise(1, 70 * MIB);
    bytes.extend_from_within(MIB..30 * MIB);
    std::fs::write(folder.path().join("w.bin"), &bytes)?;
    relay.cut_requests_over(6 * MIB);
    let mut push = Command::new(binary("tessera")?);
    push.args(["push", &id, "w.bin"]).current_dir(&folder).env("XDG_CACHE_HOME", folder.path());
    let output =
        push.env("TESSERA_URL", &relay.url).env("TESSERA_TOKEN", &user.token).output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let sent = relay.count(Direction::Sent) as usize;
    ensure!(sent < 110 * MIB, "it sent {sent} bytes");
    ensure_stored(&user, &id, &bytes).await
}
