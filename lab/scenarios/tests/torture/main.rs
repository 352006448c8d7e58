//! Short runs of `tessera-lab torture`. `docs/design/testing.md` has the long ones.

mod syncs;

use anyhow::{Context, Result, ensure};
use lab_cluster::binary;
use serde_json::Value;
use tokio::process::Command;

fn torture(arguments: &str) -> Result<Command> {
    let mut command = Command::new(binary("tessera-lab")?);
    command.arg("torture").args(arguments.split(' ')).kill_on_drop(true);
    Ok(command)
}

/// Each run draws a new seed, and prints it.
async fn keeps_every_promise(arguments: &str) -> Result<()> {
    ensure!(torture(arguments)?.status().await?.success(), "see the report above");
    Ok(())
}

#[tokio::test]
async fn a_migration_without_faults_shows_clients_no_error() -> Result<()> {
    keeps_every_promise("--embedded --duration 20s --stint 5s --faults").await
}

#[tokio::test]
async fn every_promise_is_kept_under_faults_on_the_embedded_store() -> Result<()> {
    keeps_every_promise("--embedded --duration 60s --stint 8s").await
}

#[tokio::test]
async fn every_promise_is_kept_under_faults_on_the_cluster() -> Result<()> {
    keeps_every_promise("--duration 75s").await
}

#[tokio::test]
async fn every_promise_is_kept_under_faults_on_the_clusters_own_disks() -> Result<()> {
    keeps_every_promise("--objects disks --duration 75s").await
}

#[tokio::test]
async fn every_promise_is_kept_under_faults_while_a_bucket_is_taken_over() -> Result<()> {
    keeps_every_promise("--bucket --embedded --duration 45s").await
}

#[tokio::test]
async fn every_promise_is_kept_through_restores_on_the_cluster() -> Result<()> {
    keeps_every_promise("--duration 60s --teams 2 --faults restore,kill,pause").await
}

#[tokio::test]
async fn every_promise_is_kept_when_the_operator_makes_mistakes() -> Result<()> {
    let mistakes = "empty-bucket,copied-store,frozen-through-restore";
    keeps_every_promise(&format!(
        "--embedded --duration 45s --stint 6s --teams 2 --faults {mistakes}"
    ))
    .await
}

#[tokio::test]
async fn every_promise_is_kept_when_the_legacy_hub_lies() -> Result<()> {
    let lies = "false-denial,stale-refs,empty-refs,shifted-pages,empty-hub,lost-role";
    keeps_every_promise(&format!("--embedded --duration 60s --stint 6s --teams 2 --faults {lies}"))
        .await
}

#[tokio::test]
async fn every_promise_is_kept_when_the_legacy_hub_lists_the_wrong_files() -> Result<()> {
    let lies = "short-trees,shifted-trees,stale-trees";
    keeps_every_promise(&format!("--embedded --duration 30s --stint 4s --teams 2 --faults {lies}"))
        .await
}

#[tokio::test]
async fn every_promise_is_kept_and_every_download_finishes_in_an_overload() -> Result<()> {
    keeps_every_promise("--embedded --duration 20s --stint 5s --teams 2 --faults overload").await
}

#[tokio::test]
async fn every_promise_is_kept_with_the_least_memory() -> Result<()> {
    let mut command =
        torture("--embedded --duration 30s --stint 6s --teams 2 --faults kill,pause")?;
    for name in ["READ_MEMORY", "READ_DEPTH", "READ_AHEAD", "UPLOAD_MEMORY"] {
        command.env(format!("TESSERA_{name}"), "1MiB");
    }
    ensure!(
        command.env("TESSERA_REQUEST_MEMORY", "16MiB").status().await?.success(),
        "see the report above"
    );
    Ok(())
}

/// Plants `bug` in every node, and expects a run without faults to fail and to name `promise`.
async fn is_caught(bug: &str, promise: &str, arguments: &str) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let mut command = torture(&format!("--embedded {arguments} --json --faults"))?;
    command.arg("--dir").arg(folder.path().join("run"));
    let output = command.env("TESSERA_PLANT", bug).output().await?;
    let report: Value = serde_json::from_slice(&output.stdout)
        .with_context(|| String::from_utf8_lossy(&output.stderr).into_owned())?;
    let violations = report["violations"].as_array().context("no violations are listed")?;
    let is_named = violations.iter().any(|violation| violation["promise"] == promise);
    ensure!(is_named, "{bug} went unnoticed: {} {}", report["counts"], report["failures"]);
    ensure!(!output.status.success());
    Ok(())
}

/// A read is stale only after a switch, and a slow disk can put that off beyond any fixed time.
#[tokio::test]
async fn a_gateway_that_caches_authority_is_caught() -> Result<()> {
    is_caught("BUG_CACHED_AUTHORITY", "fresh", "--duration 10s --stint 10s --outlast-switches")
        .await
}

/// The bug shows only in a commit that a switch overtakes, so commits are many and slow.
#[tokio::test]
async fn a_forwarded_write_that_is_acknowledged_unchecked_is_caught() -> Result<()> {
    let load = "--duration 10s --stint 10s --outlast-switches --teams 8 --write-share 0.6";
    is_caught("BUG_ACK_UNCHECKED", "kept", &format!("{load} --commit-delay 1s")).await
}

/// Clients make hundreds of writes after their switches, so the one blackout, which comes after
/// them, has packs to lose.
#[tokio::test]
async fn a_skipped_fsync_is_caught() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let load = "--duration 1s --stint 1s --outlast-switches";
    let mut command =
        torture(&format!("--embedded {load} --last-blackout --json --faults blackout"))?;
    command.arg("--dir").arg(folder.path().join("run"));
    let output = command.env("TESSERA_PLANT", "BUG_SKIP_FSYNC").output().await?;
    let complaints = String::from_utf8_lossy(&output.stderr);
    if complaints.contains("leaving out blackout") {
        eprintln!("this machine cannot cut a disk's power: {complaints}");
        ensure!(!syncs::are_packs_synced("BUG_SKIP_FSYNC").await?);
        return Ok(());
    }
    let report: Value = serde_json::from_slice(&output.stdout).context(complaints.into_owned())?;
    let mut violations = report["violations"].as_array().into_iter().flatten();
    ensure!(violations.any(|violation| violation["promise"] == "reachable"), "{report}");
    Ok(())
}
