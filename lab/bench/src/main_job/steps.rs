//! The benchmark on many machines, as one command for each part. They agree by being given the
//! same workload and start time, and never talk to each other.

use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use lab_cluster::{Objects, Operator};
use serde_json::json;
use tokio::time::Instant;

use super::estate::{Estate, USERS_FILE};
use super::load::{Share, play};
use super::operate::{operate, prepare, watch};
use super::record::Record;
use super::report::Report;
use super::saturate::saturate;
use super::workload::Workload;
use crate::processes::Processes;

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Step {
    /// On every machine of a layout: starts the cluster, runs the whole job and reports.
    Machine(super::machines::Args),
    /// The same on this machine alone, with a network namespace for each machine of the layout.
    Namespaces(super::machines::namespaces::Args),
    /// Prints the layout that `machine --machines` gives a list of machines.
    Layout {
        /// As in 'm{0..263}'.
        machines: String,
        /// Where they keep objects.
        #[arg(long, env = "TESSERA_LAB_OBJECTS", value_enum, default_value_t)]
        objects: Objects,
    },
    /// 1. Adds the estate to a stopped legacy hub, and prints how much all caches may hold.
    Seed {
        #[command(flatten)]
        workload: Workload,
        /// The legacy hub's directory. It can hold the estates of several seeds.
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
    },
    /// 2. Shows the known tokens, and migrates what has switched before the run. Then restart the gateways.
    Prepare {
        #[command(flatten)]
        workload: Workload,
        #[command(flatten)]
        nodes: Nodes,
        /// Every gateway.
        #[arg(long, value_name = "URL,...", value_delimiter = ',', required = true)]
        gateways: Vec<String>,
    },
    /// 3. On each load machine: plays its share of the users, and prints a record.
    Load {
        #[command(flatten)]
        run: Run,
        #[command(flatten)]
        share: Share,
        /// Every gateway.
        #[arg(long, value_name = "URL,...", value_delimiter = ',', required = true)]
        gateways: Vec<String>,
    },
    /// 3. On one machine: migrates the backlog during the run, and prints a record.
    Operate {
        #[command(flatten)]
        run: Run,
        #[command(flatten)]
        nodes: Nodes,
    },
    /// 3. On each server: notes its daemons' processor time, and prints a record.
    Watch {
        #[command(flatten)]
        run: Run,
    },
    /// 4. Merges the records of one run, and judges it.
    Report {
        /// Every record.
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// Prints the result as JSON.
        #[arg(long)]
        json: bool,
    },
    /// In place of 3 and 4, on each load machine: pulls as fast as it can, and prints how fast.
    Saturate {
        #[command(flatten)]
        run: Run,
        #[command(flatten)]
        share: Share,
        /// Every gateway.
        #[arg(long, value_name = "URL,...", value_delimiter = ',', required = true)]
        gateways: Vec<String>,
        /// How many pulls this machine keeps running.
        #[arg(long, default_value_t = 8)]
        streams: usize,
    },
}

#[derive(Debug, clap::Args)]
pub(crate) struct Run {
    #[command(flatten)]
    workload: Workload,
    /// When the load begins, in seconds since 1970. The machines' clocks must agree.
    #[arg(long, value_name = "TIME")]
    start_at: u64,
}

impl Run {
    fn start(&self) -> Result<Instant> {
        let start = UNIX_EPOCH + Duration::from_secs(self.start_at);
        let wait = start.duration_since(SystemTime::now());
        Ok(Instant::now() + wait.context("--start-at has passed; choose a later time")?)
    }
}

#[derive(Debug, clap::Args)]
pub(crate) struct Nodes {
    /// The admin address of every node.
    #[arg(long, value_name = "URL,...", value_delimiter = ',', required = true)]
    admin_urls: Vec<String>,
    /// The operator's token.
    #[arg(long, env = "TESSERA_ADMIN_TOKEN", value_name = "TOKEN", hide_env_values = true)]
    admin_token: String,
}

impl Nodes {
    fn operators(self) -> Vec<Operator> {
        let operator = |admin_url| Operator { admin_url, token: self.admin_token.clone() };
        self.admin_urls.iter().cloned().map(operator).collect()
    }
}

impl Step {
    pub(crate) async fn run(self) -> Result<()> {
        let record = match self {
            Self::Machine(args) => return super::machines::run(args).await,
            Self::Namespaces(args) => return super::machines::namespaces::run(args).await,
            Self::Layout { machines, objects } => {
                print!("{}", super::machines::layout::deal(&machines, objects)?);
                return Ok(());
            }
            Self::Seed { workload, data } => {
                let estate = Estate::of(&workload);
                estate.seed(&data, &[]).await?;
                let summary = json!({
                    "repositories": estate.models.len(),
                    "estate_bytes": estate.bytes(),
                    "cache_bytes": estate.cache_bytes(),
                    "legacy_check_size": workload.shape.always_checked_bytes(),
                    "users_file": data.join(USERS_FILE),
                });
                return crate::print(&summary, true);
            }
            Self::Prepare { workload, nodes, gateways } => {
                return prepare(&Estate::of(&workload), &gateways, &nodes.operators()).await;
            }
            Self::Load { run, share, gateways } => {
                ensure!(share.index < share.count, "--index must be less than --count");
                play(run.workload, &Estate::of(&run.workload), &gateways, share, run.start()?)
                    .await?
            }
            Self::Operate { run, nodes } => {
                let estate = Estate::of(&run.workload);
                operate(run.workload, &estate, &nodes.operators(), run.start()?).await?
            }
            Self::Watch { run } => {
                watch(run.workload, &Processes::on_this_machine()?, run.start()?).await
            }
            Self::Saturate { run, share, gateways, streams } => {
                let delivered =
                    saturate(run.workload, &gateways, share, streams, run.start()?).await?;
                return crate::print(&json!(delivered), true);
            }
            Self::Report { records, json } => return report(&records, json),
        };
        println!("{}", serde_json::to_string(&record)?);
        Ok(())
    }
}

fn report(paths: &[PathBuf], json: bool) -> Result<()> {
    let records = paths.iter().map(|path| {
        let read = || anyhow::Ok(serde_json::from_slice::<Record>(&std::fs::read(path)?)?);
        read().with_context(|| format!("{} is not a record", path.display()))
    });
    let merged = records.reduce(|all, next| all?.merge(next?)).context("name some records")?;
    let report = Report::new(&merged?);
    crate::print(&report, json)?;
    ensure!(report.wrong_answers == 0, "a promise was broken");
    Ok(())
}
