//! A whole run on one machine: load, faults, healing, the audit and the verdict.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab_cluster::{ADMIN_TOKEN, Objects};
use tokio::time::Instant;

use crate::faults::{Kind, Nemesis, disk};
use crate::history::{Answer, History, Operation, Recorder};
use crate::operator::Operators;
use crate::report::Report;
use crate::stage::panics::{damaged_entries_in, panics_in};
use crate::stage::{Role, Stage, sandbox};
use crate::workload::{Load, Shape};

/// On the cluster a collection takes longer than the gap between two faults, so by chance none may end.
/// The same goes for a switch. Load and faults then go on for as long again.
const MAX_ROUNDS: u64 = 3;

/// What to torture, and how.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Use SQLite and a directory, in place of etcd and Ceph.
    #[arg(long)]
    pub embedded: bool,
    /// Take over the bucket of a real MinIO, in place of a legacy hub, with clients of S3.
    #[arg(long)]
    pub bucket: bool,
    /// How many nodes. Embedded ones share a data directory.
    #[arg(long, default_value_t = 3)]
    pub nodes: usize,
    /// Where a cluster keeps its objects.
    #[arg(long, value_enum, default_value_t, conflicts_with_all = ["embedded", "cells"])]
    pub objects: Objects,
    /// How many independent Ceph clusters.
    #[arg(long, default_value_t = 1, conflicts_with = "embedded")]
    pub cells: usize,
    /// More etcd groups than the store begins with, for `regroup` to add.
    #[arg(long, default_value_t = 0, conflicts_with = "embedded")]
    pub spare_groups: usize,
    /// Keep each pack in two cells, and take a cell for lost after five seconds.
    #[arg(long, conflicts_with = "embedded")]
    pub two_copies: bool,
    /// Only these kinds of fault. With none named there are no faults, and every error counts.
    /// The legacy hub's lies, the operator's mistakes and the faults of whole cells happen only if they are named.
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    pub faults: Option<Vec<Kind>>,
    /// If there are blackouts, have one more as the load ends, when there is most to lose.
    #[arg(long)]
    pub last_blackout: bool,
    /// How long the legacy hub sits on each commit, so that a switch can overtake it.
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    pub commit_delay: Duration,
    /// A new folder for the history, logs and disks. It is kept only if the run fails.
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Keep the history and logs of a run that passes too.
    #[arg(long)]
    pub keep: bool,
    /// The load.
    #[command(flatten)]
    pub shape: Shape,
}

/// Whether this process is the one that [`supervise`] started.
pub fn is_supervised() -> bool {
    std::env::var_os("TESSERA_LAB_WRAPPER").is_some()
}

/// Runs this program again in a sandbox, where it is to call [`torture`]. Says whether it passed.
pub fn supervise(options: &Options) -> Result<bool> {
    let seed = options.shape.seed;
    let temporary = || std::env::temp_dir().join(format!("torture-{seed}-{}", std::process::id()));
    let folder = std::path::absolute(options.dir.clone().unwrap_or_else(temporary))?;
    std::fs::create_dir(&folder).with_context(|| format!("making {}", folder.display()))?;
    // Nothing can be fetched from inside the sandbox.
    let tools = lab_tools::saboteurs()?;
    if !options.embedded {
        lab_tools::etcd()?;
    }
    if !options.embedded && options.objects == Objects::Ceph {
        lab_tools::ceph()?;
    }
    if options.bucket {
        lab_tools::s3::minio()?;
    }
    let mut arguments: Vec<String> = std::env::args().skip(1).collect();
    arguments.extend([format!("--seed={seed}"), format!("--dir={}", folder.display())]);
    let passed = sandbox::enter(&arguments, &folder, &tools)?;
    if passed && !options.keep {
        std::fs::remove_dir_all(folder)?;
    } else {
        eprintln!("the history and logs of seed {seed} are in {}", folder.display());
    }
    Ok(passed)
}

/// Starts a store and a legacy hub, tortures them, and stops them.
pub async fn torture(options: &Options) -> Result<Report> {
    let folder = options.dir.as_deref().context("the supervisor names a folder")?;
    eprintln!("seed {}: starting the store and the legacy store", options.shape.seed);
    let stage = Stage::lay_out(folder, options).await?;
    let history_path = folder.join("history.jsonl");
    match options.bucket {
        true => crate::keys::perform(&stage, options, &history_path).await,
        false => perform(&stage, options, &history_path).await,
    }
}

async fn perform(stage: &Stage, options: &Options, history_path: &Path) -> Result<Report> {
    let Options { shape, faults, .. } = options;
    let kinds = faults.clone().unwrap_or_else(Kind::failures);
    let has_faults = !kinds.is_empty();
    let recorder = Arc::new(Recorder::append(history_path, 0)?);
    let operators = Arc::new(Operators::new(&stage.admin_urls, ADMIN_TOKEN));
    let nemesis = Nemesis::prepare(stage, &recorder, kinds).await?;
    stage.open().await?;
    if let Some(cluster) = stage.cluster().filter(|_| options.two_copies) {
        cluster.operator().run(&["cell", "copies", "2", "--lost-after", "5s", "--no-wait"]).await?;
    }
    let load = Load::connect(stage.access.clone(), recorder.clone()).await?;

    eprintln!("load and faults for {}", humantime::format_duration(shape.duration));
    let (mut repaired, mut teams, mut switches) = (Ok(()), Vec::new(), 0);
    // Each set of repositories owes a switch, so that a further set makes the run no easier.
    let mut sets = 0;
    for round in 0..MAX_ROUNDS {
        let shape = &Shape { seed: shape.seed.wrapping_add(round), ..shape.clone() };
        // The last round's repositories may all have switched as soon as their clients stopped.
        if sets == 0 || switches < sets {
            sets += 1;
            teams = load.prepare(shape, &stage.legacy_url).await?;
            if stage.liar.is_some() {
                load.introduce(&teams).await;
            }
        }
        let teams = teams.iter().map(|team| team.iter().map(|it| it.again(round)).collect());
        let faults = nemesis.run(shape.seed, Instant::now() + shape.duration);
        ((), repaired) = tokio::join!(load.run(shape, teams.collect(), &operators), faults);
        let (_, sweeps) = operators.collected();
        recorder.flush()?;
        switches = History::read(&[history_path])?.real_switches();
        if sweeps > 0 && switches >= sets || repaired.is_err() {
            break;
        }
        eprintln!("there have been only {sweeps} sweeps and {switches} switches so far");
    }
    let (collections, sweeps) = operators.collected();
    let wound_up = async {
        repaired?;
        if options.last_blackout {
            nemesis.black_out(shape.seed).await?;
        }
        for member in &stage.members {
            nemesis.expect_running(member).await?;
        }
        // A store that does not recover fails the run, and is audited too, to show what it has lost.
        let recovered = operators.wait_until_healthy().await;
        recovered.and(wind_up(stage, &operators, &load, &History::read(&[history_path])?).await)
    };
    let wound_up = wound_up.await;
    recorder.flush()?;

    let history = History::read(&[history_path])?;
    let mut report = Report::of(&history);
    report.failures.extend(wound_up.err().map(|error| format!("{error:#}")));
    report.failures.extend(panics_in(&stage.folder.join("logs"))?);
    if (1..sets).contains(&history.real_switches()) {
        report.failures.push(format!("{sets} sets of repositories had fewer switches than that"));
    }
    report.require("collections", collections);
    report.require("sweeps", sweeps);
    if !stage.fronts.is_empty() {
        // A front steers only reads of 8 MB or more, which are so rare that a short run may have none.
        let by_fronts = steered_downloads(stage, &history, true);
        report.counts.insert("downloads steered by a front", by_fronts);
        let by_others = steered_downloads(stage, &history, false);
        report.require("downloads steered by another gateway", by_others);
    }
    if has_faults {
        report.require("faults", history.faults.len() as u64);
    }
    Ok(report)
}

/// How many downloads were steered, by a front or else by another gateway, and ended with the right bytes.
fn steered_downloads(stage: &Stage, history: &History, by_front: bool) -> u64 {
    let counts = |it: &&Operation| {
        let is_by_front = stage.fronts.iter().any(|url| url.ends_with(&it.server));
        it.steered_to.is_some() && it.answer == Answer::Done && is_by_front == by_front
    };
    history.operations.iter().filter(|it| !it.audit).filter(counts).count() as u64
}

/// Finishes the migration, takes away all that could hide a loss, and reads everything back.
async fn wind_up(
    stage: &Stage,
    operators: &Operators,
    load: &Arc<Load>,
    history: &History,
) -> Result<()> {
    eprintln!("finishing the migration");
    // Whatever these say, the audit has its own evidence to give.
    let migrated = operators.finish_migration().await;
    let logs = stage.folder.join("logs");
    let met_earlier = damaged_entries_in(&logs)?;
    let collected = operators.collect().await;
    let is_log_whole = damaged_entries_in(&logs)? == met_earlier;

    eprintln!("reading everything back, with the legacy hub off and cold caches");
    let nodes = stage.with_role(Role::Node);
    stage.kill(&stage.with_role(Role::Legacy)).await?;
    stage.kill(&nodes).await?;
    for node in nodes.iter().filter(|_| !stage.is_embedded()) {
        disk::empty(&node.data).await?;
    }
    stage.revive(&nodes).await?;
    load.audit(history).await;
    migrated.and(collected)?;
    ensure!(is_log_whole, "an entry of the deletion log has stayed damaged, which stops a restore");
    operators.check_all_data().await?;
    ensure!(nodes.iter().all(|node| stage.pid(node).is_some()), "a node ended by itself");
    Ok(())
}
