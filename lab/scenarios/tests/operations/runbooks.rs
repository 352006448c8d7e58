//! Every runbook is followed by some test. Those about nodes and requests are followed here.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use lab_cluster::{ADMIN_TOKEN, LegacyHub, Node};
use lab_driver::{Client, Protocol};
use lab_s3::{Config, Fault, S3, Verb};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, eventually};

use crate::{in_repository, read};

/// A test says which runbook it follows with a line of its comment that starts like this.
const MARK: &str = "/// Runbook: ";

fn find_marks(path: &Path, followed: &mut BTreeSet<String>) -> Result<()> {
    if path.is_dir() {
        return path.read_dir()?.try_for_each(|entry| find_marks(&entry?.path(), followed));
    }
    if path.extension().is_some_and(|extension| extension == "rs") {
        let source = std::fs::read_to_string(path)?;
        followed.extend(source.lines().filter_map(|line| line.strip_prefix(MARK)).map(Into::into));
    }
    Ok(())
}

#[test]
fn every_runbook_is_followed_by_a_test() -> Result<()> {
    let page = read("docs/operate/runbooks.md")?;
    let written: BTreeSet<String> =
        page.lines().filter_map(|line| line.strip_prefix("## ")).map(Into::into).collect();
    let mut followed = BTreeSet::new();
    find_marks(&in_repository("lab/scenarios/tests"), &mut followed)?;
    let unmatched: Vec<_> = written.symmetric_difference(&followed).collect();
    ensure!(
        unmatched.is_empty(),
        "each needs a runbook, and a test with `{MARK}NAME`: {unmatched:?}"
    );
    Ok(())
}

async fn metrics(node: &Node) -> Result<String> {
    Ok(reqwest::get(format!("{}/metrics", node.operator.admin_url)).await?.text().await?)
}

/// Runbook: TesseraNodeDown
#[tokio::test]
async fn a_dead_node_shows_as_silent_and_serves_again_once_it_is_started() -> Result<()> {
    let survivor = Node::start().await?;
    let mut doomed = Node::options().beside(&survivor).start().await?;
    let (model, bytes) =
        (Client::new(&doomed.url).token(ADMIN_TOKEN).model("ada/m"), noise(1, MIB));
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", "a.bin", &bytes[..]).await?;
    let nodes = async || Ok(survivor.operator.status().await?["nodes"].as_array().map(Vec::len));
    eventually("both nodes are listed", async || nodes().await.map(|it| it == Some(2))).await?;

    doomed.process.kill();
    ensure_file(&model.at(&survivor.url), "main", "a.bin", &bytes).await?;
    let is_silent =
        async || anyhow::Ok(survivor.operator.run(&["status"]).await?.contains("silent"));
    eventually("the node is shown as silent", is_silent).await?;

    doomed.process.restart().await?;
    reqwest::get(format!("{}/health/ready", doomed.url)).await?.error_for_status()?;
    eventually("it is no longer silent", async || Ok(!is_silent().await?)).await?;
    ensure_file(&model, "main", "a.bin", &bytes).await
}

/// Runbook: TesseraRequestsFailing
#[tokio::test]
async fn a_failed_request_leads_to_its_cause_in_the_log_and_to_the_engine_in_the_status()
-> Result<()> {
    let cell = S3::start().await?;
    let config = Config::new("", &[&cell])?;
    let mut node = Node::options().args(&config.arguments()).start().await?;
    let (model, bytes) = (Client::new(&node.url).token(ADMIN_TOKEN).model("ada/m"), noise(1, MIB));
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", "a.bin", &bytes[..]).await?;
    node.process.restart().await?;

    cell.misbehave(|request| (request.verb != Verb::Put).then_some(Fault::Denied));
    let failed = reqwest::get(format!("{}/ada/m/resolve/main/a.bin", node.url)).await?;
    ensure!(failed.status().is_server_error(), "{failed:?}");
    let id = failed.headers().get("x-request-id").context("no id")?.to_str()?;
    let log = node.process.log();
    ensure!(log.lines().any(|line| line.contains(id) && line.contains("AccessDenied")), "{log}");
    let is_counted =
        |line: &str| line.starts_with("tessera_http_requests_total") && line.contains("status=\"5");
    ensure!(metrics(&node).await?.lines().any(is_counted));
    let status = node.operator.command(&["status"])?.output().await?;
    ensure!(format!("{status:?}").contains("cell 0"), "{status:?}");

    cell.behave();
    ensure_file(&model, "main", "a.bin", &bytes).await?;
    model.push(Protocol::WholeFile, "main", "b.bin", noise(2, MIB)).await?;
    Ok(())
}

/// Runbook: TesseraResolveSlow
#[tokio::test]
async fn migration_can_be_slowed_and_paused_while_a_resolve_waits_for_the_legacy_hub() -> Result<()>
{
    let mut legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    let (there, bytes) = (Client::new(&legacy.url).token("hf_ada").model("ada/m"), noise(1, MIB));
    there.create(false).await?;
    there.push(Protocol::WholeFile, "main", "a.bin", &bytes[..]).await?;
    let node = Node::options().legacy(&legacy.url).start().await?;
    node.operator.run(&["migrate", "start", "--no-switch"]).await?;
    let model = there.at(&node.url);

    legacy.process.pause()?;
    let relieve = async {
        node.operator.run(&["migrate", "rate", "1MB/s"]).await?;
        node.operator.run(&["migrate", "pause"]).await?;
        legacy.process.resume()
    };
    let (resolved, relieved) = tokio::join!(model.resolve("main", "a.bin"), relieve);
    relieved.and(resolved.map_err(Into::into))?;

    let is_measured = |line: &str| {
        line.starts_with("tessera_http_first_byte_seconds_bucket") && line.contains("/resolve/")
    };
    ensure!(metrics(&node).await?.lines().any(is_measured));
    ensure!(node.operator.run(&["migrate", "status"]).await?.to_lowercase().contains("paused"));
    ensure_file(&model, "main", "a.bin", &bytes).await
}
