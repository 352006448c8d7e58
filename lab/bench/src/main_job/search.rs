//! The whole benchmark on one machine: a new store and estate for each load, until the highest
//! that is served on time has been found.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use tokio::time::Instant;

use super::ceiling;
use super::estate::Estate;
use super::load::{Share, play};
use super::operate::{operate, prepare, watch, watch_page_cache};
use super::record::Record;
use super::report::Report;
use super::workload::{Shape, Workload};
use crate::processes::free_disk_bytes;
use crate::site::{Site, SiteOptions, disks_of};

const LEAST_GBPS: f64 = 0.5;
/// The search ends when a load that failed is within this factor of one that passed.
const RESOLUTION: f64 = 1.1;
/// What a run stores for each byte that it reads, with room to spare.
const DISK_PER_BYTE_READ: f64 = 0.3;
/// For each 20 Gb/s, and at least once: every transfer's client is made before the load begins.
const TIME_TO_PLAN: Duration = Duration::from_millis(200);

#[derive(Debug, clap::Args)]
#[group(id = "search")]
pub(crate) struct Args {
    /// Runs this one load, and does not search.
    #[arg(long)]
    gbps: Option<f64>,
    /// The load at which the search begins.
    #[arg(long, value_name = "GBPS", default_value_t = 8.0, conflicts_with = "gbps")]
    from: f64,
    /// Repeats an earlier run's data and schedule. The default is new each time.
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    site: SiteOptions,
    /// Plays only the pulls, from nginx's memory in place of Tessera. This is the ceiling.
    #[arg(long, conflicts_with_all = ["cluster", "tessera"])]
    nginx: bool,
    /// Writes the last run's record here, with the time of every transfer.
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Prints the result as JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Debug, Default, Serialize)]
struct Search {
    /// The highest load that was served on time, or 0.
    on_time_gbps: f64,
    gbps_per_busy_core: f64,
    /// If so, a higher load might have passed too.
    stopped_for_disk: bool,
    runs: Vec<Report>,
}

impl Search {
    /// Doubles or halves until one load has passed and one has failed, and then bisects.
    fn next_gbps(&self) -> Option<f64> {
        let failed = self.runs.iter().filter(|run| !run.failures.is_empty());
        match (self.on_time_gbps, failed.map(|run| run.workload.gbps).reduce(f64::min)) {
            (passed, None) => Some(2.0 * passed),
            (0.0, Some(failed)) => Some(failed / 2.0).filter(|gbps| *gbps >= LEAST_GBPS),
            (passed, Some(failed)) => {
                (failed / passed > RESOLUTION).then(|| (passed * failed).sqrt())
            }
        }
    }
}

impl fmt::Display for Search {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { on_time_gbps, gbps_per_busy_core, .. } = self;
        write!(out, "{on_time_gbps:.1} Gb/s on time, {gbps_per_busy_core:.2} per busy core")
    }
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let shape = args.shape.on(&args.site.build().await?);
    let mut search = Search::default();
    let mut next = Some(args.gbps.unwrap_or(args.from));
    while let Some(gbps) = next {
        let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let workload = Workload { seed, gbps, shape };
        let disk_bytes = workload.read_bytes() * DISK_PER_BYTE_READ * args.site.copies();
        if !args.nginx && disk_bytes > free_disk_bytes()? as f64 {
            let advice = "set TMPDIR to a larger disk, or lower --seconds";
            eprintln!("Stopping, because {gbps:.1} Gb/s could fill the disk: {advice}");
            search.stopped_for_disk = true;
            break;
        }
        let time_to_plan = TIME_TO_PLAN.mul_f64((gbps / 20.0).max(1.0));
        let record = match args.nginx {
            true => ceiling::run(workload, time_to_plan).await?,
            false => run_once(workload, &args.site, time_to_plan).await?,
        };
        if let Some(path) = &args.record {
            std::fs::write(path, serde_json::to_vec(&record)?)?;
        }
        let report = Report::new(&record);
        if args.json {
            eprintln!("{report}")
        } else {
            println!("{report}")
        }
        ensure!(report.wrong_answers == 0, "a promise was broken, so no load counts");
        if report.failures.is_empty() {
            (search.on_time_gbps, search.gbps_per_busy_core) = (gbps, report.gbps_per_busy_core);
        }
        search.runs.push(report);
        next = search.next_gbps().filter(|_| args.gbps.is_none());
    }
    crate::print(&search, args.json)
}

async fn run_once(
    workload: Workload,
    options: &SiteOptions,
    time_to_plan: Duration,
) -> Result<Record> {
    let estate = Estate::of(&workload);
    eprintln!("Preparing {} for {:.1} Gb/s", lab_data::format_bytes(estate.bytes()), workload.gbps);
    let mut site = Site::start(&estate, workload.shape, options).await?;
    prepare(&estate, &site.gateways, &site.operators).await?;
    site.make_cold().await?;

    let disks = site.cluster().map(disks_of).unwrap_or_default();
    let (daemons, start) = (site.daemons(), Instant::now() + time_to_plan);
    let (played, operated, watched, cached) = tokio::join!(
        play(workload, &estate, &site.gateways, Share::ALL, start),
        operate(workload, &estate, &site.operators, start),
        watch(workload, &daemons, start),
        watch_page_cache(workload, &disks, start),
    );
    played?.merge(operated?)?.merge(watched)?.merge(cached?)
}
