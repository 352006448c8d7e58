//! The operator, who migrates part of the estate before the run and the backlog during it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::future::join_all;
use lab_cluster::Operator;
use lab_data::format_bytes;
use serde_json::Value;
use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout};

use super::causes::{self, Trips};
use super::estate::Estate;
use super::lateness::Phases;
use super::record::{Operations, Record};
use super::report::MIGRATED_BYTES;
use super::users;
use super::workload::{Workload, gigabits};
use crate::metrics::Metrics;
use crate::processes::{Processes, cached_bytes};

/// How long the rest of the backlog may take once the load has ended, with no limit on its rate.
const PATIENCE: Duration = Duration::from_secs(120);
/// How many nodes an operator's command is tried at.
const ATTEMPTS: usize = 3;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const READ_TIMEOUT: Duration = Duration::from_secs(15);
/// Longer than a node leaves the examination of a token to another.
const QUIET: Duration = Duration::from_millis(2500);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(3);
const EXAMINATION_PATIENCE: Duration = Duration::from_secs(300);

/// Shows the store its users' tokens, and migrates everything but the backlog as fast as it will go.
pub(crate) async fn prepare(
    estate: &Estate,
    gateways: &[String],
    nodes: &[Operator],
) -> Result<()> {
    prepare_without_waiting(estate, gateways, nodes, true).await?.await;
    Ok(())
}

/// The same, but returns a timer that must end before the run begins.
///
/// Only the first time are the tokens new. Later, nodes may still be examining the last run's new
/// ones, and that work is left to go on beside the next run.
pub(crate) async fn prepare_without_waiting(
    estate: &Estate,
    gateways: &[String],
    nodes: &[Operator],
    is_first: bool,
) -> Result<Sleep> {
    let began = Instant::now();
    users::introduce(estate, gateways).await?;
    let mut quiet_for = Duration::ZERO;
    if is_first {
        let examined = timeout(EXAMINATION_PATIENCE, until_tokens_are_examined(nodes)).await;
        examined.context("the nodes never finished examining the tokens")?;
        quiet_for = QUIET;
    }
    // Most real users were last seen too long ago for the hub's word on their token to count still.
    let tokens_are_stale = sleep(users::TOKEN_LIFETIME - quiet_for);
    let introduced = Instant::now();
    migrate(nodes, &["start", "--rate", "unlimited"], estate, Some(false)).await?;
    migrate(nodes, &["wait"], estate, Some(false)).await?;
    eprintln!(
        "Showed the tokens in {:.1?}, and migrated in {:.1?}",
        introduced - began,
        introduced.elapsed()
    );
    Ok(tokens_are_stale)
}

/// Nodes examine a new token after they have answered its request, and a restart would leave that
/// work to the run. No release says when it is done, so this waits until their writes about tokens end.
async fn until_tokens_are_examined(nodes: &[Operator]) {
    let (http, mut before) = (&http(READ_TIMEOUT), None);
    loop {
        let each = join_all(nodes.iter().map(|node| Metrics::of_node(http, node))).await;
        let commits = |counted| causes::calls(counted).get("tokens").map(|(_, commits)| *commits);
        let now = Some(each.iter().flatten().filter_map(commits).sum::<f64>());
        if std::mem::replace(&mut before, now) == now {
            return;
        }
        sleep(QUIET).await;
    }
}

/// Migrates the backlog from `start`, at its share of the load. `nodes` must list every node.
pub(crate) async fn operate(
    workload: Workload,
    estate: &Estate,
    nodes: &[Operator],
    start: Instant,
) -> Result<Record> {
    let rate = format!("{}B/s", workload.migration_bytes_per_second());
    let order = async {
        sleep_until(start).await;
        migrate(nodes, &["start", "--rate", &rate], estate, Some(true)).await
    };
    let (ordered, mut record) =
        tokio::join!(order, watch_nodes(workload, nodes, start, workload.duration()));
    let finish = async {
        ordered?;
        command(nodes, &["migrate", "rate", "unlimited"]).await?;
        migrate(nodes, &["wait"], estate, Some(true)).await
    };
    let finished = timeout(PATIENCE, finish).await.context("migration took too long").flatten();
    let status = timeout(READ_TIMEOUT, command(nodes, &["status", "--json"])).await;
    let status = status.context("status took too long").flatten();
    let status = status.and_then(|text| Ok(serde_json::from_str::<Value>(&text)?));
    if let Some(operations) = &mut record.operations {
        let total = |name| status.as_ref().ok().and_then(|it| it[name].as_u64()).unwrap_or(0);
        operations.logical_bytes = total("logical_bytes");
        operations.stored_bytes = total("stored_bytes");
        operations.finished = finished.is_ok();
    }
    let errors = finished.err().into_iter().chain(status.err());
    record.notes.extend(errors.map(|error| format!("{error:#}")));
    Ok(record)
}

/// Migrates the whole estate with no limit and no clients, and says how fast that went.
pub(crate) async fn migrate_alone(estate: &Estate, nodes: &[Operator]) -> Result<String> {
    let http = &http(READ_TIMEOUT);
    let copied = async || {
        let each = join_all(nodes.iter().map(|node| Metrics::of_node(http, node))).await;
        (Instant::now(), each.iter().flatten().map(|it| it.get(MIGRATED_BYTES)).sum::<f64>())
    };
    let mut samples = vec![copied().await];
    let watch = async {
        loop {
            sleep(SAMPLE_INTERVAL).await;
            samples.push(copied().await);
        }
    };
    let began = Instant::now();
    let work = async {
        migrate(nodes, &["start", "--rate", "unlimited"], estate, None).await?;
        migrate(nodes, &["wait"], estate, None).await
    };
    tokio::select! { done = work => done?, never = watch => never };
    let (seconds, bytes) = (began.elapsed().as_secs_f64(), estate.bytes());
    let rates = samples
        .windows(2)
        .map(|pair| gigabits(pair[1].1 - pair[0].1) / (pair[1].0 - pair[0].0).as_secs_f64());
    Ok(format!(
        "{} nodes migrated {} in {} repositories in {seconds:.1} s, which is {:.1} Gb/s from the \
         order to the last switch. Gb/s in each {SAMPLE_INTERVAL:?} or so: {:.0?}",
        nodes.len(),
        format_bytes(bytes),
        estate.models.len(),
        gigabits(bytes as f64) / seconds,
        Vec::from_iter(rates),
    ))
}

/// Only watches the nodes from `start`, for a run in which nothing migrates.
pub(crate) async fn observe(
    workload: Workload,
    nodes: &[Operator],
    start: Instant,
) -> Result<Record> {
    Ok(watch_nodes(workload, nodes, start, workload.aftermath()).await)
}

/// Compares the whole estate with the legacy hub, and returns the verdict.
pub(crate) async fn verify(estate: &Estate, nodes: &[Operator]) -> Result<String> {
    migrate(nodes, &["verify"], estate, None).await
}

/// What the nodes count for `duration` from `start`, and where their requests spent their time.
/// A node that does not answer is left out.
async fn watch_nodes(
    workload: Workload,
    nodes: &[Operator],
    start: Instant,
    duration: Duration,
) -> Record {
    let http = &http(READ_TIMEOUT);
    let watched = join_all(nodes.iter().map(async |node| {
        sleep_until(start).await;
        let before = Metrics::of_node(http, node).await?;
        sleep_until(start + duration).await;
        let counted = Metrics::of_node(http, node).await?.since(&before);
        sleep_until(start + workload.aftermath()).await;
        anyhow::Ok((counted, phases(http, node).await?))
    }));
    let (mut operations, mut notes) = (Operations { finished: true, ..Default::default() }, vec![]);
    for (node, outcome) in nodes.iter().zip(watched.await) {
        match outcome {
            Ok((counted, (phases, trips))) => {
                operations.counted.add(counted);
                operations.phases.extend(phases);
                operations.trips.extend(trips);
            }
            Err(error) => notes.push(format!("{} is not counted: {error}", node.admin_url)),
        }
    }
    sleep_until(start + workload.aftermath()).await;
    Record { operations: Some(operations), notes, ..Record::new(workload) }
}

/// Where a node's latest requests spent their time. Releases before 0.2 do not say.
async fn phases(http: &reqwest::Client, node: &Operator) -> Result<(Phases, Trips)> {
    #[derive(serde::Deserialize)]
    struct SlowRequest {
        id: String,
        seconds: BTreeMap<String, f64>,
        trips: Option<u32>,
    }
    let request = http.get(format!("{}/api/slow-requests", node.admin_url));
    let requests = match request.bearer_auth(&node.token).send().await? {
        answer if answer.status() == 404 => Vec::new(),
        answer => answer.error_for_status()?.json::<Vec<SlowRequest>>().await?,
    };
    let trips = requests.iter().filter_map(|it| Some((it.id.clone(), it.trips?))).collect();
    Ok((requests.into_iter().map(|request| (request.id, request.seconds)).collect(), trips))
}

/// Notes the processor time that daemons use while the load lasts.
pub(crate) async fn watch(workload: Workload, daemons: &Processes, start: Instant) -> Record {
    sleep_until(start).await;
    let ((), processor_seconds) = daemons.meter(sleep_until(start + workload.duration())).await;
    Record { processor_seconds, ..Record::new(workload) }
}

/// Notes what the kernel keeps of these disks when the load has ended. Only a deletion lowers that.
pub(crate) async fn watch_page_cache(
    workload: Workload,
    disks: &[PathBuf],
    start: Instant,
) -> Result<Record> {
    sleep_until(start + workload.aftermath()).await;
    Ok(Record { page_cache_bytes: cached_bytes(disks).await?, ..Record::new(workload) })
}

/// Runs `tessera migrate` on the backlog, on the rest, or on both.
async fn migrate(
    nodes: &[Operator],
    words: &[&str],
    estate: &Estate,
    backlog: Option<bool>,
) -> Result<String> {
    let chosen = estate.models.iter().filter(|it| backlog.is_none_or(|part| it.in_backlog == part));
    let chosen: Vec<_> = chosen.map(|model| format!("--repository=models/{}", model.id)).collect();
    let chosen: Vec<_> = chosen.iter().map(String::as_str).collect();
    // Naming no repository would mean all of them.
    if chosen.is_empty() {
        return Ok(String::new());
    }
    let outcome = command(nodes, &[&["migrate"], words, &chosen].concat()).await;
    // The message would name every repository.
    outcome.map_err(|error| anyhow!(format!("{error:#}").replace(&chosen.join(" "), "...")))
}

/// Runs `tessera ARGUMENTS` at the first node, or at the next if it fails and that node is down.
async fn command(nodes: &[Operator], arguments: &[&str]) -> Result<String> {
    let (mut outcome, http) = (Err(anyhow!("no node is present")), http(PROBE_TIMEOUT));
    for node in nodes.iter().take(ATTEMPTS) {
        outcome = node.run(arguments).await;
        if outcome.is_ok() || http.get(&node.admin_url).send().await.is_ok() {
            break;
        }
    }
    outcome
}

fn http(timeout: Duration) -> reqwest::Client {
    let builder = reqwest::Client::builder().tls_certs_only([]).no_proxy().timeout(timeout);
    builder.build().expect("these settings are valid")
}
