//! `tessera-lab torture`: checks every promise under faults and load.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use lab_torture::history::{History, Recorder};
use lab_torture::operator::Operators;
use lab_torture::report::Report;
use lab_torture::run::{Options, is_supervised, supervise, torture};
use lab_torture::settings::settings;
use lab_torture::workload::{Access, Load, Shape};
use tokio::time::Instant;

#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true, args_override_self = true)]
pub(crate) struct Args {
    #[command(subcommand)]
    part: Option<Part>,
    #[command(flatten)]
    options: Options,
    /// Print the report as JSON.
    #[arg(long, global = true)]
    json: bool,
}

/// The parts of a run on many machines, whose faults come from outside.
#[derive(Debug, clap::Subcommand)]
enum Part {
    /// Prints the variables with which to start every node.
    Settings {
        /// Decides whether there is a disk cache, and whether reused chunks are read back.
        #[arg(long)]
        seed: u64,
    },
    /// Fills the legacy hub, then loads a running store, and records one machine's history.
    Load {
        #[command(flatten)]
        access: Access,
        /// The legacy hub's own URL.
        #[arg(long)]
        legacy: String,
        /// The nodes' admin URLs, through which it migrates and collects.
        #[arg(long, required = true, value_delimiter = ',')]
        admin_urls: Vec<String>,
        /// The operator's token.
        #[arg(long, env = "TESSERA_ADMIN_TOKEN", hide_env_values = true)]
        admin_token: String,
        /// When the load begins. Every machine must have finished with the legacy hub by then.
        #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
        begin_after: Duration,
        #[command(flatten)]
        shape: Box<Shape>,
        /// The file to write.
        history: PathBuf,
    },
    /// Reads back all that a history wrote, and adds the answers to it.
    ///
    /// First heal every fault, finish the migration and turn the legacy hub off.
    Audit {
        #[command(flatten)]
        access: Access,
        /// The file that `load` wrote.
        history: PathBuf,
    },
    /// Merges histories and checks them.
    Check {
        /// What `load` and `audit` wrote, and a file with a line for each fault, such as
        /// {"fault":{"kind":"pause","role":"etcd","target":"a","start_us":1,"end_us":2}}.
        /// A fault of a node also needs "servers", a list of the gateways' HOST:PORT that it struck.
        #[arg(required = true)]
        histories: Vec<PathBuf>,
    },
}

pub(crate) async fn run(Args { part, options, json }: Args) -> Result<()> {
    match part {
        None if is_supervised() => conclude(&torture(&options).await?, json),
        None => std::process::exit(i32::from(!supervise(&options)?)),
        Some(Part::Settings { seed }) => {
            settings(seed).iter().for_each(|(name, value)| println!("{name}={value}"));
            Ok(())
        }
        Some(Part::Load {
            access,
            legacy,
            admin_urls,
            admin_token,
            begin_after,
            shape,
            history,
        }) => {
            let begin = Instant::now() + begin_after;
            let recorder = Arc::new(Recorder::append(&history, 0)?);
            let load = Load::connect(access, recorder.clone()).await?;
            let teams = load.prepare(&shape, &legacy).await?;
            ensure!(
                Instant::now() < begin,
                "filling the legacy hub took longer than --begin-after"
            );
            tokio::time::sleep_until(begin).await;
            let operators = Arc::new(Operators::new(&admin_urls, &admin_token));
            load.run(&shape, teams, &operators).await;
            let (collections, sweeps) = operators.collected();
            println!("{collections} collections, {sweeps} sweeps");
            recorder.flush()
        }
        Some(Part::Audit { access, history: path }) => {
            let history = History::read(&[&path])?;
            let last_us = history.operations.iter().map(|operation| operation.end_us).max();
            let recorder = Arc::new(Recorder::append(&path, last_us.unwrap_or(0) + 1)?);
            Load::connect(access, recorder.clone()).await?.audit(&history).await;
            recorder.flush()
        }
        Some(Part::Check { histories }) => conclude(&Report::of(&History::read(&histories)?), json),
    }
}

fn conclude(report: &Report, json: bool) -> Result<()> {
    if json {
        println!("{}", serde_json::to_string(report)?);
    } else {
        print!("{report}");
    }
    ensure!(report.passed(), "the run failed");
    Ok(())
}
