//! A run in which the legacy store is a real MinIO's bucket, and the clients speak S3.
//!
//! Each key is a register, which must be linearizable across its repository's freeze and switch.
//! Repositories are ordered to switch one after another, and clients mostly use the one whose turn it is.

mod client;

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{join, join_all};
use lab_cluster::ADMIN_TOKEN;
use object_store::aws::AmazonS3;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tessera_chunking::Sha256;
use tokio::time::{Instant, sleep};

use self::client::{Ledger, connect};
use crate::check::register::first_impossible;
use crate::faults::{Kind, Nemesis};
use crate::history::{History, Recorder};
use crate::operator::Operators;
use crate::report::Report;
use crate::run::Options;
use crate::stage::panics::panics_in;
use crate::stage::{Role, Stage};

/// It is taken over at depth 1.
pub(crate) const BUCKET: &str = "weights";
/// Those after the first half have no key at first. The last quarter are not ordered until the end.
const PREFIXES: usize = 24;
const KEYS_PER_PREFIX: usize = 3;
const CLIENTS: u64 = 12;
const PAUSE: Duration = Duration::from_millis(30);
const SHOWN_ACCESSES: usize = 12;

fn repository(number: usize) -> String {
    let hash = Sha256::of(format!("p{number}/").as_bytes()).to_string();
    format!("models/legacy/{BUCKET}._p{number}_{hash:.20}.s3")
}

pub(crate) async fn perform(
    stage: &Stage,
    options: &Options,
    history_path: &Path,
) -> Result<Report> {
    let Options { shape, faults, .. } = options;
    let recorder = Arc::new(Recorder::append(history_path, 0)?);
    let operators = Operators::new(&stage.admin_urls, ADMIN_TOKEN);
    let nemesis =
        Nemesis::prepare(stage, &recorder, faults.clone().unwrap_or_else(Kind::failures)).await?;
    stage.open().await?;
    let keys = (0..PREFIXES * KEYS_PER_PREFIX).map(|it| format!("p{}/{it}", it / KEYS_PER_PREFIX));
    let (ledger, legacy) = (
        &Ledger::new(recorder.clone(), keys.chain(["top".into()]).collect()),
        connect(&stage.legacy_url)?,
    );
    for key in &ledger.keys[..ledger.keys.len() / 2] {
        ledger.put(&legacy, key, 2_500_000).await;
    }
    // Clients abandon uploads, which the collector then ends here and not there.
    operators.run(&["migrate", "waive", "*", "open-upload"]).await?;
    let gateways = &stage.s3_urls.iter().map(|url| connect(url)).collect::<Result<Vec<_>>>()?;

    eprintln!("load and faults for {}", humantime::format_duration(shape.duration));
    let (end, turn) = (Instant::now() + shape.duration, &AtomicUsize::new(0));
    let orders = async {
        let ordered = PREFIXES * 3 / 4;
        for number in 0..ordered {
            turn.store(number, Relaxed);
            sleep(shape.duration / (2 * ordered as u32)).await;
            operators.migrate(&repository(number)).await;
            sleep(shape.duration / (2 * ordered as u32)).await;
        }
    };
    let client = async |number: u64| {
        let mut random = StdRng::seed_from_u64(shape.seed.wrapping_add(number));
        while Instant::now() < end {
            let in_turn = &ledger.keys[turn.load(Relaxed) * KEYS_PER_PREFIX..][..KEYS_PER_PREFIX];
            let keys = if random.random_bool(0.7) { in_turn } else { &ledger.keys };
            let (key, gateway) = (keys.choose(&mut random), gateways.choose(&mut random));
            ledger
                .act(gateway.expect("there are some"), key.expect("there are some"), &mut random)
                .await;
            sleep(PAUSE).await;
        }
    };
    let repaired = tokio::select! {
        (_, repaired) = join(join_all((0..CLIENTS).map(client)), nemesis.run(shape.seed, end)) => repaired,
        _ = join(orders, operators.keep_collecting()) => unreachable!("collectors never stop"),
    };
    let mut report = Report::default();
    let wound_up = async {
        repaired?;
        for member in &stage.members {
            nemesis.expect_running(member).await?;
        }
        operators.wait_until_healthy().await?;
        report.require("switches under load", operators.switched().await?);
        wind_up(stage, &operators, (ledger, &gateways[0])).await
    };
    let failure = wound_up.await.err().map(|error| format!("{error:#}"));
    recorder.flush()?;
    report.failures.extend(failure.into_iter().chain(judge(ledger)));
    if faults.as_ref().is_some_and(Vec::is_empty) {
        report.failures.extend(ledger.unanswered.lock().drain(..));
    }
    report.failures.extend(panics_in(&stage.folder.join("logs"))?);
    report.counts.extend(ledger.counts.lock().iter());
    report.counts.insert("faults", History::read(&[history_path])?.faults.len() as u64);
    for kind in ["puts", "deletions", "reads", "listings"] {
        report.require(kind, ledger.counts.lock().get(kind).copied().unwrap_or(0));
    }
    Ok(report)
}

async fn wind_up(
    stage: &Stage,
    operators: &Operators,
    (ledger, client): (&Ledger, &AmazonS3),
) -> Result<()> {
    eprintln!("finishing the migration");
    let migrated = operators.finish_migration().await;
    operators.collect().await?;
    eprintln!("reading everything back, with MinIO off and cold caches");
    let nodes = stage.with_role(Role::Node);
    stage.kill(&stage.with_role(Role::Minio)).await?;
    stage.kill(&nodes).await?;
    stage.revive(&nodes).await?;
    ledger.list(client, None).await.context("the audit's listing")?;
    for key in &ledger.keys {
        ledger.get(client, key, false).await.with_context(|| format!("the audit of {key}"))?;
    }
    migrated.and(operators.check_all_data().await)
}

/// Each broken promise, in words.
fn judge(ledger: &Ledger) -> Vec<String> {
    let mut broken = ledger.wrong_bytes.lock().clone();
    for (key, accesses) in ledger.accesses.lock().iter() {
        if let Some(at) = first_impossible(accesses, &HashMap::new()) {
            let last = &accesses[at.saturating_sub(SHOWN_ACCESSES)..=at];
            broken.push(format!(
                "fresh or kept is broken: no order explains the last of {key}'s {last:?}"
            ));
        }
    }
    broken
}
