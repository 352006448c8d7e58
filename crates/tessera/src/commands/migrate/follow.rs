//! The two commands that wait for workers. Both outlast a restart of the node that they ask.

use std::time::Duration;

use anyhow::Result;
use reqwest::Method;
use serde::de::DeserializeOwned;
use tessera_admin::Error as AdminError;
use tessera_admin::routes::migration::{Selected, SelectedQuery, VerifyRequest};
use tessera_collector::BackupStatus;
use tessera_hub_takeover::{Remaining, Status, Verification};
use tessera_runtime::ErrorKind;
use tokio::time::{Instant, sleep};

use super::describe;
use crate::exit::failure;
use crate::operator::Operator;
use crate::output::Output;

const SHORTEST_POLL: Duration = Duration::from_millis(50);
const LONGEST_POLL: Duration = Duration::from_secs(2);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// How long the node may be away before a command that has been waiting gives up.
const LONGEST_ABSENCE: Duration = Duration::from_secs(120);
/// How long after its time is up `wait` still listens for the node's last word.
const LAST_ANSWER: Duration = Duration::from_secs(5);

pub(super) async fn wait(
    operator: &Operator,
    selected: Selected,
    timeout: Option<Duration>,
    output: Output,
) -> Result<()> {
    let following = follow(operator, selected, timeout, output);
    let limit = timeout.unwrap_or(Duration::MAX).saturating_add(LAST_ANSWER);
    tokio::time::timeout(limit, following).await.unwrap_or_else(|_| {
        let fix = "the node does not answer; see `tessera status`";
        Err(failure(ErrorKind::Retry, format!("the time is up, and {fix}")))
    })
}

async fn follow(
    operator: &Operator,
    selected: Selected,
    timeout: Option<Duration>,
    output: Output,
) -> Result<()> {
    let query = SelectedQuery {
        accounts: selected.accounts.join(","),
        repositories: selected.repositories.join(","),
    };
    let (began, mut reported, mut blocked) = (Instant::now(), Instant::now(), Vec::new());
    let mut patience = Duration::ZERO;
    loop {
        match ask(operator, "/api/migration/remaining", &query, patience).await? {
            Remaining::Nothing => break,
            Remaining::Work => patience = LONGEST_ABSENCE,
            Remaining::Blocked => {
                let status: Status = ask(operator, "/api/migration", &(), patience).await?;
                let causes = Vec::from_iter(describe::blocked(&status.blocked)).join("\n");
                let fix = "all that is left is blocked; mend it, and run `tessera migrate start`";
                return Err(failure(ErrorKind::Conflict, format!("{fix}\n{causes}")));
            }
            Remaining::NotStarted => {
                let fix = "there is nothing to wait for; run `tessera migrate start` first";
                return Err(failure(ErrorKind::Conflict, fix));
            }
        }
        let is_over = timeout.is_some_and(|timeout| began.elapsed() >= timeout);
        if is_over || reported.elapsed() >= PROGRESS_INTERVAL {
            let status: Status = ask(operator, "/api/migration", &(), patience).await?;
            output.note(describe::progress(&status));
            if status.blocked != blocked {
                describe::blocked(&status.blocked).for_each(|line| output.note(line));
            }
            (reported, blocked) = (Instant::now(), status.blocked);
        }
        if is_over {
            let fix = "the migration goes on; see `tessera migrate status`";
            return Err(failure(ErrorKind::Retry, format!("the time is up, and {fix}")));
        }
        pause(began).await;
    }
    let status: Status = ask(operator, "/api/migration", &(), LONGEST_ABSENCE).await?;
    output.result(&status, describe::progress(&status));
    Ok(())
}

pub(super) async fn verify(
    operator: &Operator,
    request: &VerifyRequest,
    output: Output,
) -> Result<()> {
    let round: u64 = operator.post("/api/migration/verifications", request).await?;
    output.note("Reading everything back, and comparing it with the legacy store...");
    let (began, path) = (Instant::now(), format!("/api/migration/verifications/{round}"));
    let report: Verification = loop {
        match ask(operator, &path, &(), LONGEST_ABSENCE).await? {
            Some(report) => break report,
            None => pause(began).await,
        }
    };
    output.result(&report, describe::verification(&report));
    let legacy = describe::legacy(&report);
    if report.legacy_can_be_turned_off {
        warn_of_backup(operator, legacy, output).await;
    }
    if report.passed {
        return Ok(());
    }
    Err(failure(
        ErrorKind::Conflict,
        format!("the {legacy} must stay on; deal with each problem, and verify again"),
    ))
}

/// Once the legacy hub is off, nothing but a backup can replace the metadata.
async fn warn_of_backup(operator: &Operator, legacy: &str, output: Output) {
    let advice = format!(
        "Before you turn the {legacy} off, run `tessera backup create FILE` with a node's --config or --data."
    );
    match operator.get::<BackupStatus>("/api/backups").await.map(|it| it.newest) {
        Ok(Some(backup)) => {
            let date = crate::units::date(backup.date);
            output.note(format!("The nodes' last backup is from {date}. {advice}"));
        }
        Ok(None) => eprintln!("WARNING: the nodes have made no backup of the metadata. {advice}"),
        Err(error) => eprintln!("WARNING: the nodes' backups cannot be listed: {error}. {advice}"),
    }
}

/// Short work is noticed soon, and long work is not pestered.
async fn pause(began: Instant) {
    sleep((began.elapsed() / 64).clamp(SHORTEST_POLL, LONGEST_POLL)).await;
}

async fn ask<T: DeserializeOwned>(
    operator: &Operator,
    path: &str,
    query: &impl serde::Serialize,
    patience: Duration,
) -> Result<T> {
    let began = Instant::now();
    let passes = |error: &anyhow::Error| {
        error.downcast_ref::<AdminError>().is_some_and(|it| it.kind == ErrorKind::Retry)
    };
    loop {
        match operator.json(operator.request(Method::GET, path)?.query(query)).await {
            Err(error) if passes(&error) && began.elapsed() < patience => {
                sleep(LONGEST_POLL / 4).await
            }
            answer => return answer,
        }
    }
}
