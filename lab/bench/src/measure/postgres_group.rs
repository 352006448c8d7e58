//! One PostgreSQL group, with the records and the load of [`super::etcd_group`].

use std::fs;
use std::process::Command;

use anyhow::{Context, Result};
use lab_cluster::PostgresGroup;
use tessera_metadata::PostgresEngine;
use tokio::time::Instant;

use super::etcd_group::{Estate, GIB};
use super::table::Table;
use crate::processes::Processes;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// Pack records and hints, half of each.
    #[arg(long, default_value_t = 6_250_000)]
    records: u64,
    /// How long the steady load lasts. PostgreSQL makes a checkpoint every five minutes.
    #[arg(long, default_value_t = 330)]
    seconds: u64,
    /// How long a silent primary keeps its place.
    #[arg(long, default_value_t = 20)]
    lease_seconds: u64,
}

pub(super) async fn run(Args { records, seconds, lease_seconds }: Args) -> Result<Table> {
    let mut group = PostgresGroup::start(lease_seconds).await?;
    let estate =
        Estate::open(PostgresEngine::connect(group.connection_strings()).await?, records).await?;
    let processes = || {
        let of = |number: usize| {
            group.pids(number).into_iter().map(move |pid| (number.to_string(), pid))
        };
        Processes((0..3).flat_map(of).collect())
    };
    let mut table = Table::default();
    estate.measure(&mut table, processes, seconds).await?;

    let primary = group.find("primary").await?;
    let memory_kib: f64 = group.pids(primary).into_iter().filter_map(share_of_memory_kib).sum();
    table.add("size", "resident GiB, the primary", memory_kib * 1024.0 / GIB);
    for (name, folder) in [("disk GiB, the primary", ""), ("of which tables", "base")] {
        let usage = lab_tools::run(
            Command::new("du").args(["-s", "-B1"]).arg(group.data(primary).join(folder)),
        )?;
        table.add(
            "size",
            name,
            usage.split_whitespace().next().context("no size")?.parse::<f64>()? / GIB,
        );
    }

    // A group that does not recover is a result too.
    if let Err(error) = strike(&mut table, &mut group, &estate).await {
        eprintln!("{error}");
    }
    Ok(table)
}

async fn strike(table: &mut Table, group: &mut PostgresGroup, estate: &Estate) -> Result<()> {
    for role in ["primary", "sync"] {
        let victim = group.find(role).await?;
        let freeze = async {
            group.pause(victim);
            Ok(())
        };
        let longest = estate.longest_wait(freeze).await?;
        table.add(format!("the {role} server frozen"), "longest wait, ms", longest).at_most(3000.0);
        group.resume(victim);
        tokio::time::sleep(std::time::Duration::from_secs(10)).await;
        group.wait_until_whole().await?;
    }
    let primary = group.find("primary").await?;
    let crash = async {
        group.kill(primary);
        Ok(())
    };
    let longest = estate.longest_wait(crash).await?;
    table.add("the primary killed", "longest wait, ms", longest).at_most(3000.0);
    let began = Instant::now();
    group.restart(primary).await?;
    table.add("the primary killed", "seconds to restart it", began.elapsed().as_secs_f64());
    Ok(())
}

/// Counts each shared page once among those who share it.
fn share_of_memory_kib(pid: u32) -> Option<f64> {
    let summary = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
    let line = summary.lines().find_map(|line| line.strip_prefix("Pss:"))?;
    line.trim_end_matches("kB").trim().parse().ok()
}
