//! What a running migration costs those who pull: the main job's load, with and without it.
//!
//! Both runs of a pair have the same estate, pulls and pushes. Migration also takes pulls off the
//! legacy hub, which could hide its cost, so repositories that had switched are shown apart.

use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::thread::CpuSet;
use tokio::time::Instant;

use super::cores;
use super::table::Table;
use crate::main_job::estate::Estate;
use crate::main_job::load::{Share, play};
use crate::main_job::operate::{operate, prepare};
use crate::main_job::record::{Class, Outcome, Sample};
use crate::main_job::workload::{Shape, Workload};
use crate::quantile;
use crate::site::{Site, SiteOptions};

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The read load. Migration runs at a quarter of it.
    #[arg(long, default_value_t = 4.0)]
    gbps: f64,
    /// How many pairs of runs are pooled.
    #[arg(long, value_name = "N", default_value_t = 3)]
    pairs: usize,
    /// Gives the legacy hub only so many cores. All else runs on the others.
    #[arg(long, value_name = "N")]
    legacy_cores: Option<usize>,
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    site: SiteOptions,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let (mut without, mut with) = (Vec::new(), Vec::new());
    let cores = args.legacy_cores.map(cores::divide).transpose()?;
    if let Some((_, others)) = &cores {
        cores::confine(std::process::id(), others)?;
    }
    let site = (&args.site, cores.as_ref().map(|(few, _)| few));
    for _ in 0..args.pairs {
        let seed = rand::random::<u32>().into();
        let workload = Workload { seed, gbps: args.gbps, shape: args.shape };
        without.extend(pulls(workload, site, false).await?);
        with.extend(pulls(workload, site, true).await?);
    }
    let mut table = Table::default();
    let mut compare = |case: &str, wanted: fn(&Sample) -> bool| {
        let [without, with] = [&without, &with].map(|pulls| {
            quantile(pulls.iter().filter(|pull| wanted(pull)).map(|pull| pull.seconds * 1e3), 0.99)
        });
        table.add(case, "p99 without migration (ms)", without);
        table.add(case, "p99 with migration (ms)", with);
        table.add(case, "with / without", with / without).at_most(1.25);
    };
    compare("all pulls", |_| true);
    compare("pulls of what had not switched", |pull| pull.in_backlog);
    compare("ranges", |pull| pull.class == Class::Range);
    compare("pulls of what had switched", |pull| !pull.in_backlog);
    compare("ranges of what had switched", |pull| pull.class == Class::Range && !pull.in_backlog);
    Ok(table)
}

async fn pulls(
    workload: Workload,
    (options, legacy_cores): (&SiteOptions, Option<&CpuSet>),
    migrating: bool,
) -> Result<Vec<Sample>> {
    let estate = Estate::of(&workload);
    let mut site = Site::start(&estate, workload.shape, options).await?;
    prepare(&estate, &site.gateways, &site.operators).await?;
    site.make_cold().await?;
    if let Some(few) = legacy_cores {
        cores::confine(site.legacy.process.pid(), few)?;
    }
    let start = Instant::now() + Duration::from_millis(200);
    let migration = async {
        if migrating {
            operate(workload, &estate, &site.operators, start).await?;
        }
        anyhow::Ok(())
    };
    let users = play(workload, &estate, &site.gateways, Share::ALL, start);
    let (mut record, ()) = tokio::try_join!(users, migration)?;
    let failure = record.samples.iter().find(|sample| sample.outcome != Outcome::Verified);
    ensure!(failure.is_none(), "a transfer failed: {failure:?}");
    record.samples.retain(|sample| sample.class != Class::Push);
    Ok(record.samples)
}
