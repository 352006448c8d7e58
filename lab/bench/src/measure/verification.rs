//! What `migrate verify` reads from the object store for one large repository: the first time, the
//! second, after a crash, and on each of four workers.

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lab_cluster::{LegacyHub, Node, Operator};
use lab_data::{Recipe, parse_bytes};
use lab_legacy_hub::{SeedFile, Seeder};

use super::table::Table;
use crate::metrics::Metrics;

const REREAD: [&str; 3] = ["migrate", "verify", "--reread-all"];
const TRUSTING: [&str; 3] = ["migrate", "verify", "--trust-earlier-reads"];
const WORKERS: usize = 4;
const KILLED_AT: f64 = 0.8;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// How many files the repository has. Each number is a case of its own.
    #[arg(long, value_name = "COUNTS", value_delimiter = ',', default_value = "16,32,64")]
    files: Vec<u64>,
    /// The size of each.
    #[arg(long, default_value = "128MB", value_parser = parse_bytes)]
    size: u64,
    /// Confines each worker to one core of its own, so that four of them stand for four machines.
    #[arg(long)]
    pin: bool,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let mut table = Table::default();
    for files in args.files {
        let (case, legacy) = (format!("{files} files"), seeded_hub(files, args.size).await?);
        let options = Node::options().legacy(&legacy.url);
        let gateway = options.clone().args(&["--roles=gateway"]).start().await?;
        let options = options.beside(&gateway).args(&["--roles=worker"]);
        let (operator, mut workers) = (&gateway.operator, vec![options.clone().start().await?]);
        operator.run(&["migrate", "start"]).await?;
        operator.run(&["migrate", "wait"]).await?;
        if args.pin {
            pin(&workers)?;
        }

        let (first, alone) = measure(operator, &workers, &["migrate", "verify"]).await?;
        let once = first[0];
        table.add(&case, "first run, read (MB)", once / 1e6);
        let (second, _) = measure(operator, &workers, &TRUSTING).await?;
        table.add(&case, "second run, trusting / first, bytes", second[0] / once).at_most(0.01);
        let crashed = read_across_a_crash(operator, &mut workers[0], once).await?;
        table.add(&case, "killed at 80% / first, bytes", crashed / once).at_most(1.2);

        while workers.len() < WORKERS {
            workers.push(options.clone().start().await?);
        }
        if args.pin {
            pin(&workers)?;
        }
        let (shares, together) = measure(operator, &workers, &REREAD).await?;
        let busiest = shares.iter().copied().fold(0.0, f64::max);
        table.add(&case, "busiest of four workers / first, bytes", busiest / once).at_most(0.4);
        table.add(&case, "all four workers / first, bytes", shares.iter().sum::<f64>() / once);
        table.add(&case, "four workers / one, time", together.div_duration_f64(alone));
    }
    Ok(table)
}

fn pin(workers: &[Node]) -> Result<()> {
    for (core, worker) in workers.iter().enumerate() {
        let (core, pid) = (core.to_string(), worker.process.pid().to_string());
        let output = Command::new("taskset").args(["-acp", &core, &pid]).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    Ok(())
}

async fn seeded_hub(files: u64, size: u64) -> Result<LegacyHub> {
    let mut legacy = LegacyHub::start().await?;
    legacy.process.kill();
    let mut seeder = Seeder::open(&legacy.data())?;
    seeder.create("lab/large", false)?;
    let file = |seed| (format!("{seed}.safetensors"), SeedFile::generated(Recipe::new(seed, size)));
    seeder.commit("lab/large", "Train", (0..files).map(file))?;
    seeder.finish()?;
    legacy.process.restart().await?;
    Ok(legacy)
}

/// The bytes that a worker has moved to or from the object store. During `verify` it only reads.
async fn moved(worker: &Node) -> Result<f64> {
    Ok(Metrics::read(std::slice::from_ref(&worker.operator)).await?.get("objects_bytes"))
}

/// What each worker reads during a command, and how long that takes.
async fn measure(
    operator: &Operator,
    workers: &[Node],
    command: &[&str],
) -> Result<(Vec<f64>, Duration)> {
    let all_moved = || futures::future::try_join_all(workers.iter().map(moved));
    let (before, began) = (all_moved().await?, Instant::now());
    operator.run(command).await?;
    let took = began.elapsed();
    let read = all_moved().await?.into_iter().zip(before).map(|(after, before)| after - before);
    Ok((read.collect(), took))
}

/// What a worker reads in all, if it is killed and restarted near the end of a run.
async fn read_across_a_crash(operator: &Operator, worker: &mut Node, once: f64) -> Result<f64> {
    let before = moved(worker).await?;
    let mut verifying = operator.command(&REREAD)?.stdout(Stdio::null()).spawn()?;
    let mut read = 0.0;
    while read < KILLED_AT * once {
        let has_ended = verifying.try_wait()?.is_some();
        read = moved(worker).await? - before;
        ensure!(!has_ended, "verify ended before the worker could be killed");
    }
    worker.process.kill();
    worker.process.restart().await?;
    ensure!(verifying.wait().await?.success(), "verify failed after the crash");
    Ok(read + moved(worker).await?)
}
