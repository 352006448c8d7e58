//! Metrics, and the alerts and board that rest on them.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use lab_cluster::{ADMIN_TOKEN, Cluster, LegacyHub, Node, Options, Shape};
use lab_driver::{Client, Protocol};
use lab_scenarios::{eventually, files};
use serde_json::{Value, json};

use crate::{in_repository, read};

async fn scrape(admin_url: &str) -> Result<String> {
    Ok(reqwest::get(format!("{admin_url}/metrics")).await?.error_for_status()?.text().await?)
}

fn promtool(arguments: &[&str]) -> Result<()> {
    let mut command = lab_tools::prometheus()?.command("promtool");
    lab_tools::run(command.args(arguments).current_dir(in_repository("monitoring"))).map(drop)
}

/// The metrics that a text mentions, without the endings that their types give them.
fn metrics_in(text: &str) -> BTreeSet<&str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    let metrics = words.filter(|word| word.starts_with("tessera_"));
    let endings = ["_total", "_bucket", "_count"];
    metrics
        .map(|name| endings.iter().find_map(|end| name.strip_suffix(end)).unwrap_or(name))
        .collect()
}

#[tokio::test]
async fn requests_are_counted_by_pattern_and_carry_an_id() -> Result<()> {
    let node = Node::start().await?;
    let model = Client::new(&node.url).token(ADMIN_TOKEN).model("ada/unmentionable");
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", "a.bin", files::noise(1, 3_000_000)).await?;
    model.pull(Protocol::WholeFile, "main", "a.bin").await?;
    let missing = reqwest::get(format!("{}/ada/unmentionable/resolve/main/b", node.url)).await?;
    assert!(missing.headers().contains_key("x-request-id"));
    let probe = reqwest::get(format!("{}/health/ready", node.url)).await?;
    assert!(probe.headers().contains_key("x-request-id"));

    let metrics = scrape(&node.operator.admin_url).await?;
    assert!(!metrics.contains("unmentionable"));
    assert!(metrics.contains(r#"resolve/{revision}/{*path}",status="404"} 1"#), "{metrics}");
    for name in ["tessera_http_sent_bytes_total", "tessera_http_received_bytes_total"] {
        let bytes = node.operator.counter(name).await?;
        assert!((3_000_000..3_010_000).contains(&bytes), "{name} {bytes}");
    }
    let is_idle =
        async || Ok(scrape(&node.operator.admin_url).await?.contains("open_requests 0\n"));
    eventually("no request is open", is_idle).await
}

#[tokio::test]
async fn the_metrics_token_opens_metrics_and_nothing_else() -> Result<()> {
    let node = Node::options().env("TESSERA_METRICS_TOKEN", "scraper").start().await?;
    for (path, token, status) in [
        ("metrics", "wrong", 401),
        ("metrics", "scraper", 200),
        ("metrics", ADMIN_TOKEN, 200),
        ("api/status", "scraper", 401),
    ] {
        let request = reqwest::Client::new().get(format!("{}/{path}", node.operator.admin_url));
        assert_eq!(request.bearer_auth(token).send().await?.status(), status, "{path} {token}");
    }
    Ok(())
}

#[test]
fn alerts_fire_when_they_should_and_each_has_a_runbook() -> Result<()> {
    promtool(&["test", "rules", "alerts.test.yml", "filling.test.yml"])?;
    let (alerts, runbooks) = (read("monitoring/alerts.yml")?, read("docs/operate/runbooks.md")?);
    let names: Vec<_> =
        alerts.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")).collect();
    assert_eq!(
        names,
        runbooks.lines().filter_map(|line| line.strip_prefix("## ")).collect::<Vec<_>>()
    );
    assert!(
        names.iter().all(|name| alerts.contains(&format!("runbooks.md#{}\n", name.to_lowercase())))
    );
    Ok(())
}

#[test]
fn prometheus_accepts_every_query_of_the_board() -> Result<()> {
    let board: Value =
        serde_json::from_str(&read("monitoring/grafana.json")?.replace("$__rate_interval", "5m"))?;
    let panels = board["panels"].as_array().context("no panels")?;
    let targets = panels.iter().filter_map(|panel| panel["targets"].as_array()).flatten();
    let rules: Vec<_> = (0..)
        .zip(targets)
        .map(|(n, target)| json!({"record": format!("query{n}"), "expr": target["expr"]}))
        .collect();
    assert!(rules.len() > 10);
    let file = tempfile::NamedTempFile::new()?;
    serde_json::to_writer(&file, &json!({"groups": [{"name": "board", "rules": rules}]}))?;
    promtool(&["check", "rules", &file.path().to_string_lossy()])
}

#[tokio::test]
async fn every_metric_that_is_relied_on_is_exported_on_the_cluster() -> Result<()> {
    let legacy = LegacyHub::start().await?;
    let options = Options { legacy: Some(legacy.url.clone()), ..Options::default() };
    let cluster = Cluster::temporary(Shape::default(), options).await?;
    let description = cluster.describe();
    Client::new(&description.gateways[0]).get("/api/models").await?;

    let texts =
        ["monitoring/alerts.yml", "monitoring/grafana.json", "docs/operate/runbooks.md"].map(read);
    let texts = texts.into_iter().collect::<Result<String>>()?;
    let mut missing = metrics_in(&texts);
    let outcome = eventually("all are exported, and the estate's by one node", async || {
        let scrapes =
            futures::future::try_join_all(description.admin_urls.iter().map(|url| scrape(url)))
                .await?;
        let all = scrapes.concat();
        let exported = metrics_in(&all);
        missing.retain(|name| !exported.contains(name));
        Ok(missing.is_empty() && all.matches("tessera_estate_bytes{kind=\"stored\"}").count() == 1)
    })
    .await;
    outcome.with_context(|| format!("missing: {missing:?}"))
}

#[tokio::test]
async fn what_is_held_back_is_that_of_the_last_collection_on_any_node() -> Result<()> {
    let data = std::sync::Arc::new(tempfile::TempDir::new()?);
    let one = Node::options().data(data.clone()).start().await?;
    let other = Node::options().data(data).start().await?;
    let model = Client::new(&one.url).token(ADMIN_TOKEN).model("ada/engine");
    model.create(false).await?;
    for seed in 0..4 {
        let bytes = files::noise(seed, 1 << 20);
        let pushed = model.push(Protocol::WholeFile, "main", "a.bin", bytes).await?;
        model.purge(&pushed.pointer.sha256).await?;
    }
    for (node, cap, is_capped) in [(&one, "1MB", true), (&other, "unlimited", false)] {
        node.operator.run(&["gc", "run", "--grace", "0s", "--max-delete", cap]).await?;
        eventually("the first node's metric agrees", async || {
            Ok((one.operator.counter("tessera_gc_held_back_bytes").await? > 0) == is_capped)
        })
        .await?;
    }
    Ok(())
}
