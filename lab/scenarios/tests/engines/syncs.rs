//! The syncs of a member's database. These members have no guard, so they sync only when a test says so.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab_cluster::{Cluster, Options, free_address};
use lab_scenarios::eventually;
use serde_json::{Value, json};
use tessera_metadata::etcd_member::{Member, Syncer};
use tessera_metadata::{Error, EtcdEngine, EtcdSettings, Metadata};

use crate::members::{bare_etcd, until_it_answers};
use crate::{Notebook, ONE_ETCD_GROUP, etcdctl};

const PATIENCE: Duration = Duration::from_secs(60);

fn free_url(scheme: &str) -> Result<String> {
    Ok(format!("{scheme}://{}", free_address()?))
}

fn flags(data: &tempfile::TempDir, peer: &str) -> Vec<String> {
    vec![
        format!("--data-dir={}", data.path().display()),
        format!("--initial-cluster=default={peer}"),
        "--backend-batch-interval=10m".into(),
    ]
}

fn http() -> Result<reqwest::Client> {
    Ok(reqwest::Client::builder().no_proxy().build()?)
}

async fn raise_alarm(url: &str) -> Result<()> {
    let post = async |call: &str, body: Value| {
        let request = http()?.post(format!("{url}/v3/maintenance/{call}")).body(body.to_string());
        let text = request.send().await?.error_for_status()?.text().await?;
        anyhow::Ok(serde_json::from_str::<Value>(&text)?)
    };
    let id = post("status", json!({})).await?["header"]["member_id"].clone();
    post("alarm", json!({ "action": "ACTIVATE", "memberID": id, "alarm": "NOSPACE" }))
        .await
        .map(drop)
}

#[tokio::test]
async fn a_write_that_an_alarm_refused_does_not_return_after_a_crash() -> Result<()> {
    let (data, url, peer) = (tempfile::tempdir()?, free_url("http")?, free_url("http")?);
    let (mut member, urls) = (bare_etcd(&url, &peer, &flags(&data, &peer))?, [url.clone()]);
    until_it_answers(&url).await?;
    let settings: EtcdSettings = serde_json::from_value(json!({ "groups": [urls] }))?;
    let notebook = Notebook(Metadata::new(EtcdEngine::connect(settings).await?, 1));
    let control = |words: &[&str]| etcdctl(&urls, &[&["--command-timeout=60s"], words].concat());
    control(&["put", "old", "1"])?;
    raise_alarm(&url).await?;
    // Without a change of a key, the member would replay the alarm too.
    control(&["del", "old"])?;
    for name in ["first", "second"] {
        let refusal = notebook.write(name).await.err().context("it took a write")?;
        ensure!(matches!(refusal.downcast_ref(), Some(Error::Full)), "{refusal}");
    }
    control(&["alarm", "disarm"])?;
    let synced = Syncer::of(Member::new(&url, None)?).sync(PATIENCE).await;
    ensure!(synced.is_ok(), "{synced:?}");
    notebook.write("after").await?;

    member.kill().await?;
    let _member = bare_etcd(&url, &peer, &flags(&data, &peer))?;
    until_it_answers(&url).await?;
    ensure!(notebook.has("after").await?, "an acknowledged write is lost");
    ensure!(
        !notebook.has("first").await? && !notebook.has("second").await?,
        "a refused one is back"
    );
    Ok(())
}

#[tokio::test]
async fn a_member_with_tls_ends_the_snapshot_of_a_guard_that_froze() -> Result<()> {
    let options = Options { tls: true, ..Options::default() };
    let with_certificates = Cluster::temporary(ONE_ETCD_GROUP, options).await?;
    let tls = with_certificates.etcd_config().tls.context("it has no TLS")?;
    let (secure, plain, peer) = (free_url("https")?, free_url("http")?, free_url("http")?);
    let data = tempfile::tempdir()?;
    let mut flags = flags(&data, &peer);
    flags.extend([
        format!("--cert-file={}", tls.certificate.as_ref().context("no certificate")?.display()),
        format!("--key-file={}", tls.key.as_ref().context("no key")?.display()),
        format!("--trusted-ca-file={}", tls.ca.display()),
        "--client-cert-auth".into(),
    ]);
    let _member = bare_etcd(&format!("{secure},{plain}"), &peer, &flags)?;
    until_it_answers(&plain).await?;
    // No buffer on the way holds this much.
    for _ in 0..40 {
        let put = ["--command-timeout=60s", "put", "filler", &"x".repeat(100_000)];
        etcdctl(std::slice::from_ref(&plain), &put)?;
    }
    let snapshots = async |counter: &str| {
        let metrics = http()?.get(format!("{plain}/metrics")).send().await?.text().await?;
        let lines =
            metrics.lines().filter(|it| it.starts_with(counter) && it.contains("\"Snapshot\""));
        anyhow::Ok(lines.filter_map(|it| it.rsplit(' ').next()?.parse::<u32>().ok()).sum::<u32>())
    };

    // The request is sent, and nobody reads or drops its answer.
    let syncer = Syncer::of(Member::new(&secure, Some(&tls))?);
    let mut frozen = pin!(syncer.sync(Duration::from_secs(10)));
    ensure!(futures::poll!(&mut frozen).is_pending());
    eventually("it begins", async || Ok(snapshots("grpc_server_started").await? == 1)).await?;
    eventually("it ends", async || Ok(snapshots("grpc_server_handled").await? == 1)).await?;
    let synced = syncer.sync_and_shrink(PATIENCE).await;
    ensure!(synced.is_ok(), "{synced:?}");
    Ok(())
}
