//! A node as a process: starting, TLS, roles, probes and draining.

use std::process::Stdio;

use anyhow::{Context, Result};
use lab_cluster::{ADMIN_TOKEN, Node, binary};
use lab_driver::{Client, Protocol};
use lab_scenarios::{eventually, files};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

async fn status_of(url: String) -> Result<u16> {
    Ok(reqwest::get(url).await?.status().as_u16())
}

fn tessera_in(folder: &TempDir) -> Result<Command> {
    let mut command = Command::new(binary("tessera")?);
    command.env_clear().current_dir(folder).kill_on_drop(true);
    Ok(command)
}

/// Starts a node on any free ports, and reads the line in which it names them.
async fn serve(folder: &TempDir, arguments: &[&str]) -> Result<(Child, Value)> {
    let mut child = tessera_in(folder)?
        .args(["serve", "--json", "--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0"])
        .args(arguments)
        .stdout(Stdio::piped())
        .spawn()?;
    let mut lines = BufReader::new(child.stdout.take().context("no output")?).lines();
    let line = lines.next_line().await?.context("the node did not start")?;
    Ok((child, serde_json::from_str(&line)?))
}

fn signal(signal: Signal, pid: u32) -> Result<()> {
    Ok(kill_process(Pid::from_raw(pid as i32).context("no such process")?, signal)?)
}

#[tokio::test]
async fn with_no_settings_it_makes_a_token_that_commands_find() -> Result<()> {
    let folder = TempDir::new()?;
    let (_node, addresses) = serve(&folder, &[]).await?;
    let [url, admin_url] = ["url", "admin_url"].map(|key| addresses[key].as_str().unwrap());
    for url in [url, admin_url] {
        assert_eq!(status_of(format!("{url}/health/ready")).await?, 200);
    }
    let create = ["token", "create", "ada", "--admin-url", admin_url];
    let token = String::from_utf8(tessera_in(&folder)?.args(create).output().await?.stdout)?;
    let ada = Client::new(url).token(token.trim_end_matches('\n'));
    assert_eq!(ada.get("/api/whoami-v2").await?["name"], "ada");
    assert!(folder.path().join("tessera-data/objects").is_dir());
    Ok(())
}

#[tokio::test]
async fn a_setting_that_no_node_could_work_with_is_refused() -> Result<()> {
    let folder = TempDir::new()?;
    for setting in
        ["--upload-memory=99999PB", "--migration-lease=0s", "--seal-patience=500000000000years"]
    {
        let refusal = tessera_in(&folder)?.args(["config", setting]).output().await?;
        assert_eq!(refusal.status.code(), Some(2), "{setting}");
        assert!(String::from_utf8(refusal.stderr)?.contains("write at "), "{setting}");
    }
    Ok(())
}

#[tokio::test]
async fn sigterm_refuses_new_connections_and_finishes_a_download() -> Result<()> {
    let mut node = Node::start().await?;
    let model = Client::new(&node.url).token(ADMIN_TOKEN).model("ada/model");
    model.create(false).await?;
    let file = files::noise(1, 64 << 20);
    model.push(Protocol::WholeFile, "main", "a.bin", file.clone()).await?;
    let download = reqwest::get(format!("{}/ada/model/resolve/main/a.bin", node.url)).await?;

    signal(Signal::TERM, node.process.pid())?;
    eventually("it stops listening", async || {
        Ok(std::net::TcpStream::connect(node.address).is_err())
    })
    .await?;
    assert_eq!(status_of(format!("{}/health/ready", node.operator.admin_url)).await?, 503);
    assert_eq!(status_of(format!("{}/health/live", node.operator.admin_url)).await?, 200);
    files::ensure_same(&download.bytes().await?, &file)?;
    assert!(node.process.wait().await?.success());
    Ok(())
}

#[tokio::test]
async fn sighup_does_not_end_a_node_that_has_no_certificate() -> Result<()> {
    let mut node = Node::start().await?;
    signal(Signal::HUP, node.process.pid())?;
    assert_eq!(status_of(format!("{}/health/ready", node.url)).await?, 200);
    assert!(node.process.terminate().await?.success());
    Ok(())
}

#[tokio::test]
async fn nodes_see_each_other_come_and_go() -> Result<()> {
    let first = Node::start().await?;
    let removable =
        |node: &Node| status_of(format!("{}/health/removable", node.operator.admin_url));
    assert_eq!(removable(&first).await?, 503);

    let options = Node::options().beside(&first).args(&["--roles", "worker", "--name", "second"]);
    let mut second = options.start().await?;
    let count =
        async || anyhow::Ok(first.operator.status().await?["nodes"].as_array().map(Vec::len));
    eventually("both are listed", async || Ok(count().await? == Some(2))).await?;
    assert_eq!((removable(&first).await?, removable(&second).await?), (503, 200));
    assert_eq!(status_of(format!("{}/api/models", second.url)).await?, 404);

    assert!(second.process.terminate().await?.success());
    assert_eq!(count().await?, Some(1));
    Ok(())
}

#[tokio::test]
async fn tls_reaches_into_signed_urls_and_is_renewed_by_sighup() -> Result<()> {
    let folder = TempDir::new()?;
    let renew = || {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
        std::fs::write(folder.path().join("chain.pem"), made.cert.pem())?;
        std::fs::write(folder.path().join("key.pem"), made.signing_key.serialize_pem())?;
        let trusted = reqwest::Certificate::from_der(made.cert.der())?;
        anyhow::Ok(reqwest::Client::builder().tls_certs_only([trusted]).build()?)
    };
    let client = renew()?;
    let (node, addresses) =
        serve(&folder, &["--tls-certificate=chain.pem", "--tls-key=key.pem"]).await?;
    let url = addresses["url"].as_str().unwrap();
    let token = std::fs::read_to_string(folder.path().join("tessera-data/admin-token"))?;
    let post = async |path: &str, body: &'static str| {
        let request = client.post(format!("{url}/api/{path}")).bearer_auth(token.trim());
        request
            .header("content-type", "application/json")
            .body(body)
            .send()
            .await?
            .error_for_status()
    };
    post("repos/create", r#"{"name":"model","organization":"ada"}"#).await?;
    let commit = r#"{"key":"header","value":{"summary":"one"}}
        {"key":"file","value":{"path":"a.txt","encoding":"base64","content":"aGk="}}"#;
    post("models/ada/model/commit/main", commit).await?;
    let download = client.get(format!("{url}/ada/model/resolve/main/a.txt")).send().await?;
    assert!(download.url().as_str().starts_with(&format!("{url}/content/")));
    assert_eq!((url.starts_with("https:"), download.text().await?), (true, "hi".to_owned()));

    let (renewed, probe) = (renew()?, format!("{url}/health/ready"));
    assert!(renewed.get(&probe).send().await.is_err());
    signal(Signal::HUP, node.id().context("it has ended")?)?;
    eventually("it is renewed", async || Ok(renewed.get(&probe).send().await.is_ok())).await
}

/// One flipped bit in SQLite's log loses every commit after it.
#[tokio::test]
async fn a_node_that_stops_in_order_leaves_no_commit_in_its_log() -> Result<()> {
    let legacy = lab_cluster::LegacyHub::start_with(&[]).await?;
    for options in [Node::options(), Node::options().legacy(&legacy.url)] {
        let mut node = options.start().await?;
        let log = node.data().join("metadata.sqlite-wal");
        node.operator.create_token("ada").await?;
        assert!(log.exists());
        assert!(node.process.terminate().await?.success());
        assert!(!log.exists());
    }
    let disks = lab_cluster::DiskServers::start(0).await?;
    let mut node = disks.node_with_keys().start().await?;
    node.operator.create_token("ada").await?;
    assert!(node.process.terminate().await?.success());
    assert_eq!(node.data().join("metadata.sqlite-wal").metadata().map_or(0, |it| it.len()), 0);
    Ok(())
}
