//! The operator, who migrates part of the estate before the run and the backlog during it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use lab_cluster::Operator;
use tokio::time::{Instant, sleep_until, timeout};

use super::estate::Estate;
use super::lateness::Phases;
use super::record::{Operations, Record};
use super::users;
use super::workload::Workload;
use crate::metrics::Metrics;
use crate::processes::Processes;

/// How long the rest of the backlog may take once the load has ended, with no limit on its rate.
const PATIENCE: Duration = Duration::from_secs(120);

/// Shows the store its users' tokens, and migrates everything but the backlog as fast as it will go.
pub(crate) async fn prepare(
    estate: &Estate,
    gateways: &[String],
    operator: &Operator,
) -> Result<()> {
    let began = Instant::now();
    let tokens_are_stale = users::introduce(estate, gateways).await?;
    let introduced = Instant::now();
    migrate(operator, &["start", "--rate", "unlimited"], estate, false).await?;
    migrate(operator, &["wait"], estate, false).await?;
    eprintln!(
        "Showed the tokens in {:.1?}, and migrated in {:.1?}",
        introduced - began,
        introduced.elapsed()
    );
    tokens_are_stale.await;
    Ok(())
}

/// Migrates the backlog from `start`, at its share of the load. `nodes` must list every node.
pub(crate) async fn operate(
    workload: Workload,
    estate: &Estate,
    nodes: &[Operator],
    start: Instant,
) -> Result<Record> {
    let operator = &nodes[0];
    sleep_until(start).await;
    let before = Metrics::read(nodes).await?;
    let rate = format!("{}B/s", workload.migration_bytes_per_second());
    migrate(operator, &["start", "--rate", &rate], estate, true).await?;
    sleep_until(start + workload.duration()).await;
    let counted = Metrics::read(nodes).await?.since(&before);

    sleep_until(start + workload.aftermath()).await;
    let phases = phases(nodes).await?;
    operator.run(&["migrate", "rate", "unlimited"]).await?;
    let finished = timeout(PATIENCE, migrate(operator, &["wait"], estate, true)).await;
    let status = operator.status().await?;
    let total = |name: &str| status[name].as_u64().with_context(|| format!("no {name} in status"));
    let operations = Operations {
        counted,
        phases,
        logical_bytes: total("logical_bytes")?,
        stored_bytes: total("stored_bytes")?,
        finished: matches!(finished, Ok(Ok(()))),
    };
    Ok(Record { operations: Some(operations), ..Record::new(workload) })
}

/// Only watches the nodes from `start`, for a run in which nothing migrates.
pub(crate) async fn observe(
    workload: Workload,
    nodes: &[Operator],
    start: Instant,
) -> Result<Record> {
    let before = Metrics::read(nodes).await?;
    sleep_until(start + workload.aftermath()).await;
    let (counted, phases) = (Metrics::read(nodes).await?.since(&before), phases(nodes).await?);
    let operations =
        Operations { counted, phases, logical_bytes: 0, stored_bytes: 0, finished: true };
    Ok(Record { operations: Some(operations), ..Record::new(workload) })
}

/// Where the nodes' latest requests spent their time. Releases before 0.2 do not say.
async fn phases(nodes: &[Operator]) -> Result<Phases> {
    #[derive(serde::Deserialize)]
    struct SlowRequest {
        id: String,
        seconds: BTreeMap<String, f64>,
    }
    let http = reqwest::Client::builder().no_proxy().build()?;
    let lists = nodes.iter().map(async |node| {
        let request = http.get(format!("{}/api/slow-requests", node.admin_url));
        match request.bearer_auth(&node.token).send().await? {
            answer if answer.status() == 404 => Ok(Vec::new()),
            answer => answer.error_for_status()?.json::<Vec<SlowRequest>>().await,
        }
    });
    let requests = futures::future::try_join_all(lists).await?.into_iter().flatten();
    Ok(requests.map(|request| (request.id, request.seconds)).collect())
}

/// Notes the processor time that daemons use while the load lasts.
pub(crate) async fn watch(workload: Workload, daemons: &Processes, start: Instant) -> Record {
    sleep_until(start).await;
    let ((), processor_seconds) = daemons.meter(sleep_until(start + workload.duration())).await;
    Record { processor_seconds, ..Record::new(workload) }
}

/// Runs `tessera migrate` on the backlog, or on the rest.
async fn migrate(
    operator: &Operator,
    words: &[&str],
    estate: &Estate,
    backlog: bool,
) -> Result<()> {
    let chosen = estate.models.iter().filter(|model| model.in_backlog == backlog);
    let chosen: Vec<_> = chosen.map(|model| format!("--repository=models/{}", model.id)).collect();
    let chosen: Vec<_> = chosen.iter().map(String::as_str).collect();
    // Naming no repository would mean all of them.
    if !chosen.is_empty() {
        operator.run(&[&["migrate"], words, &chosen].concat()).await?;
    }
    Ok(())
}
