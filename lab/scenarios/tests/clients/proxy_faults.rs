//! The recipes in `deploy/`, while gateways die, restart, stop being ready and refuse requests.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use lab_cluster::{ADMIN_TOKEN, Node};
use lab_driver::{Client, Protocol};
use lab_s3::{Config, Fault, S3, Verb};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{Kind, RealClient, User, eventually};
use reqwest::{Body, Method, RequestBuilder, Url};
use serde_json::{Value, json};
use tessera_chunking::Sha256;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::recipes::{Proxy, Recipe};

/// On both sides of each length at which nginx treats a body differently.
const LENGTHS: [usize; 6] = [1, 3000, 40_000, 99_999, 100_000, 2 * MIB];

macro_rules! through_each_recipe {
    ($($scenario:ident),* $(,)?) => {$(
        mod $scenario {
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn nginx() -> anyhow::Result<()> {
                super::$scenario(super::Recipe::Nginx).await
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn traefik() -> anyhow::Result<()> {
                super::$scenario(super::Recipe::Traefik).await
            }
        }
    )*};
}

through_each_recipe!(
    a_write_of_any_method_and_length_is_sent_once,
    a_write_whose_gateway_is_killed_is_not_made_by_another,
    a_dead_gateway_fails_no_request,
    a_rolling_restart_fails_no_read,
    gateways_are_still_asked_when_none_is_ready,
    a_refusal_reaches_a_client_that_sends_all_before_it_listens,
    a_client_may_pause_for_over_a_minute,
    headers_come_while_a_cell_stalls,
);

/// Two gateways of one store, which has the public file `note` in `ada/model`.
async fn site(recipe: Recipe, drain_delay: &str) -> Result<(Proxy, [Node; 2])> {
    let options = || Node::options().args(&["--drain-delay", drain_delay]);
    let first = options().start().await?;
    let second = options().beside(&first).start().await?;
    let model = Client::new(&first.url).token(ADMIN_TOKEN).model("ada/model");
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", "note", noise(0, 5000)).await?;
    Ok((recipe.start(&[first.address, second.address]).await?, [first, second]))
}

/// The PUT of a new file, after its batch request.
async fn upload(proxy: &Proxy, bytes: Vec<u8>) -> Result<RequestBuilder> {
    let object = json!({ "oid": Sha256::of(&bytes).to_string(), "size": bytes.len() });
    let batch = proxy.request(Method::POST, "/ada/model.git/info/lfs/objects/batch");
    let batch = batch.json(&json!({ "operation": "upload", "objects": [object] }));
    let reply = batch.bearer_auth(ADMIN_TOKEN).send().await?.error_for_status()?;
    let reply: Value = reply.json().await?;
    let url = reply["objects"][0]["actions"]["upload"]["href"].as_str().context("no URL")?;
    Ok(proxy.request(Method::PUT, Url::parse(url)?.path()).body(bytes))
}

async fn read(proxy: &Proxy) -> Result<()> {
    let head = proxy.request(Method::HEAD, "/ada/model/resolve/main/note");
    Ok(head.send().await?.error_for_status().map(drop)?)
}

/// Fails if any read of four readers does, before `work` has ended.
async fn reading_during(proxy: &Proxy, work: impl Future<Output = Result<()>>) -> Result<()> {
    async fn keep_reading(proxy: &Proxy) -> Result<()> {
        loop {
            read(proxy).await?;
            sleep(Duration::from_millis(5)).await;
        }
    }
    tokio::select! {
        failed = try_join_all([proxy; 4].map(keep_reading)) => failed.map(drop),
        ended = work => ended,
    }
}

/// Stands in for a gateway that is ready, and dies each time that a write reaches it.
async fn dying_gateway(writes: Arc<AtomicUsize>) -> Result<SocketAddr> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let (writes, mut head) = (writes.clone(), vec![0; 4096]);
            tokio::spawn(async move {
                while stream.read(&mut head).await? > 0 {
                    if !head.starts_with(b"GET ") {
                        writes.fetch_add(1, SeqCst);
                        break;
                    }
                    stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").await?;
                }
                anyhow::Ok(())
            });
        }
    });
    Ok(address)
}

async fn a_write_of_any_method_and_length_is_sent_once(recipe: Recipe) -> Result<()> {
    let writes = Arc::new(AtomicUsize::new(0));
    let gateways = [dying_gateway(writes.clone()).await?, dying_gateway(writes.clone()).await?];
    let proxy = recipe.start(&gateways).await?;
    for method in [Method::DELETE, Method::PUT, Method::POST, Method::PATCH] {
        for length in [0].into_iter().chain(LENGTHS) {
            let pieces = futures::stream::iter([anyhow::Ok(noise(1, length))]);
            for body in [Body::from(noise(1, length)), Body::wrap_stream(pieces)] {
                let write = proxy.request(method.clone(), "/api/repos/delete");
                let answer = write.header("connection", "close").body(body).send().await;
                let status = answer.map(|it| it.status()).ok();
                let sent = writes.swap(0, SeqCst);
                ensure!(
                    sent == 1 && status.is_none_or(|it| it.is_server_error()),
                    "a {method} of {length} bytes was sent {sent} times, and got {status:?}"
                );
            }
        }
    }
    Ok(())
}

async fn a_write_whose_gateway_is_killed_is_not_made_by_another(recipe: Recipe) -> Result<()> {
    let (proxy, mut nodes) = site(recipe, "0s").await?;
    let gates = [nodes[0].gates.close("before-put")?, nodes[1].gates.close("before-put")?];
    let put = tokio::spawn(upload(&proxy, noise(1, 3000)).await?.send());
    let taker = tokio::select! {
        reached = gates[0].reached() => reached.map(|()| 0)?,
        reached = gates[1].reached() => reached.map(|()| 1)?,
    };
    nodes[taker].process.kill();
    drop(gates);
    let status = put.await??.status();
    ensure!(status.is_server_error(), "it got {status}");
    Ok(())
}

async fn a_dead_gateway_fails_no_request(recipe: Recipe) -> Result<()> {
    let (proxy, mut nodes) = site(recipe, "0s").await?;
    let files = LENGTHS.into_iter().flat_map(|length| [1, 2].map(|seed| noise(seed, length)));
    let puts = try_join_all(files.map(|bytes| upload(&proxy, bytes))).await?;
    nodes[0].process.kill();
    for put in puts {
        put.send().await?.error_for_status()?;
    }
    for seed in 3..6 {
        upload(&proxy, noise(seed, 3000)).await.map(drop)?;
        read(&proxy).await?;
    }
    Ok(())
}

async fn a_rolling_restart_fails_no_read(recipe: Recipe) -> Result<()> {
    let (proxy, mut nodes) = site(recipe, "0s").await?;
    let restarts = async {
        for turn in 0..4 {
            nodes[turn % 2].process.terminate().await?;
            try_join_all([&proxy; 4].map(read)).await?;
            nodes[turn % 2].process.restart().await?;
        }
        Ok(())
    };
    reading_during(&proxy, restarts).await
}

/// A gateway that is draining is not ready and yet answers, like one that waits for etcd.
async fn gateways_are_still_asked_when_none_is_ready(recipe: Recipe) -> Result<()> {
    let (proxy, mut nodes) = site(recipe, "10min").await?;
    let probes = nodes.each_ref().map(|node| format!("{}/health/ready", node.url));
    let two_health_checks = async {
        for probe in &probes {
            let fails = async || Ok(proxy.http.get(probe).send().await?.status() == 503);
            eventually("the gateway is not ready", fails).await?;
        }
        sleep(Duration::from_secs(5)).await;
        Ok(())
    };
    tokio::select! {
        ended = try_join_all(nodes.each_mut().map(|it| it.process.terminate())) => bail!("{ended:?}"),
        outcome = reading_during(&proxy, two_health_checks) => outcome,
    }
}

async fn a_refusal_reaches_a_client_that_sends_all_before_it_listens(recipe: Recipe) -> Result<()> {
    const PROGRAM: &str = r"
import http.client, ssl
trust = ssl.create_default_context(cafile=arguments['certificate'])
for method, path, status in 2 * [
    ('POST', '/no/such/route/at/all', 404),
    ('POST', '/health/live', 405),
    ('PATCH', '/api/models/ada/model', 405),
    ('POST', '/api/models/ada/model/commit/main', 401),
    ('PUT', '/api/models/ada/model/settings', 401),
    ('POST', '/api/models/ada/model/paths-info/main', 413),
]:
    connection = http.client.HTTPSConnection(arguments['url'].removeprefix('https://'), context=trust)
    connection.request(method, path, bytes(30 << 20), {'Authorization': 'Bearer unknown'})
    got = connection.getresponse().status
    assert got == status, (method, path, got)
";
    let (proxy, _nodes) = site(recipe, "0s").await?;
    let user = User { endpoint: proxy.url.clone(), name: "ada".into(), token: ADMIN_TOKEN.into() };
    let arguments = json!({ "url": proxy.url, "certificate": proxy.certificate() });
    let client = RealClient::new(Kind::OLD, &user)?;
    reading_during(&proxy, async { client.python(PROGRAM, arguments).await.map(drop) }).await
}

async fn a_client_may_pause_for_over_a_minute(recipe: Recipe) -> Result<()> {
    const PAUSE: Duration = Duration::from_secs(65);
    let ((proxy, nodes), long, short) =
        (site(recipe, "0s").await?, noise(1, 64 * MIB), noise(2, MIB));
    let model = Client::new(&nodes[0].url).token(ADMIN_TOKEN).model("ada/model");
    model.push(Protocol::WholeFile, "main", "long", long.clone()).await?;
    let downloading = async {
        let reply = proxy.request(Method::GET, "/ada/model/resolve/main/long").send().await?;
        sleep(PAUSE).await;
        ensure!(reply.bytes().await? == long, "the download is wrong");
        Ok(())
    };
    let uploading = async {
        let halves =
            [(Duration::ZERO, short[..MIB / 2].to_vec()), (PAUSE, short[MIB / 2..].to_vec())];
        let body = stream::iter(halves).then(|(pause, half)| async move {
            sleep(pause).await;
            anyhow::Ok(half)
        });
        let put = upload(&proxy, short.to_vec()).await?.header("content-length", MIB);
        Ok(put.body(Body::wrap_stream(body)).send().await?.error_for_status()?)
    };
    tokio::try_join!(downloading, uploading).map(drop)
}

async fn headers_come_while_a_cell_stalls(recipe: Recipe) -> Result<()> {
    let (cell, bytes) = (S3::start().await?, noise(1, MIB));
    let config = Config::new("cache_memory = 0\n", &[&cell])?;
    let node = Node::options().args(&config.arguments()).start().await?;
    let model = Client::new(&node.url).token(ADMIN_TOKEN).model("ada/model");
    model.create(false).await?;
    let pointer = model.push(Protocol::WholeFile, "main", "file", bytes.clone()).await?.pointer;
    let url = Url::parse(&model.batch_download(&pointer).await?.url)?;
    let proxy = recipe.start(&[node.address]).await?;

    cell.misbehave(|it| it.is_for_pack(Verb::Get).then_some(Fault::Unavailable));
    let reply = proxy.request(Method::GET, url.path()).send().await?.error_for_status()?;
    ensure!(cell.faults() > 0, "the cell was not asked");
    cell.behave();
    ensure!(reply.bytes().await? == bytes, "the download is wrong");
    Ok(())
}

#[tokio::test]
async fn nginx_waits_for_a_shard_after_it_has_given_up_on_any_other_request() -> Result<()> {
    let listener = TcpListener::bind(lab_cluster::free_address()?).await?;
    let (address, (arrivals, mut arrived)) =
        (listener.local_addr()?, tokio::sync::mpsc::unbounded_channel());
    let hold = async move || {
        let (release, released) = tokio::sync::oneshot::channel::<()>();
        arrivals.send(release).ok();
        released.await.ok();
    };
    let gateway = axum::Router::new().route("/health/ready", axum::routing::get("")).fallback(hold);
    tokio::spawn(axum::serve(listener, gateway).into_future());
    let hasten = |text: String| text.replace("proxy_read_timeout 10m", "proxy_read_timeout 1s");
    let proxy = Recipe::Nginx.start_edited(&[address], hasten).await?;

    let mut held = Vec::new();
    for route in ["shard/default/0", "shards", "v1/shards"] {
        let reply = tokio::spawn(proxy.request(Method::POST, &format!("/-/cas/0/{route}")).send());
        held.push((route, reply, arrived.recv().await));
    }
    ensure!(proxy.request(Method::POST, "/api/repos/create").send().await?.status() == 504);
    for (route, reply, release) in held {
        drop(release);
        ensure!(reply.await??.status() == 200, "it gave up on {route}");
    }
    Ok(())
}
