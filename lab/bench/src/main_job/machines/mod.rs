//! The whole benchmark on many machines, each of which runs this one command.
//!
//! Every machine goes through the same steps, does its own part of each, and waits for the others
//! at a barrier: start a new cluster; and then for each run restart the nodes, migrate the part of
//! the estate that has switched before the run, make the caches cold, play the load and report.

mod barrier;
mod fault;
mod idle;
mod layout;
pub(super) mod namespaces;
mod run;
mod servers;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab_cluster::{Cluster, Lifetime, Operator, Options, Plan, Process, binary};
use tokio::time::{Instant, sleep, sleep_until};

use self::barrier::Barrier;
use self::layout::{Layout, address_of};
use self::run::{Kind, Run};
use self::servers::{LEGACY_PORT, NGINX_PORT, urls};
use super::estate::Estate;
use super::load::{Share, play, play_reference};
use super::operate::{observe, operate, prepare, watch};
use super::record::Record;
use super::report::Report;
use super::workload::{CHECK_SETTING, CLUSTER_PARTITIONS, Shape, Workload};
use crate::build::Build;
use crate::processes::{MachineUse, Processes};

const BARRIER_PORT: u16 = 7001;
/// From the last barrier to the start of the load. Load machines plan their transfers meanwhile.
const TIME_TO_PLAN: Duration = Duration::from_secs(3);

const EXAMPLES: &str = "\
A run is a load in Gb/s, and more words after commas:
  12                      the main job, on new data
  12,hot                  the same, with half of all pulls for one file
  12,own-client           with the Xet pulls made as tessera pull makes them
  12,no-fronts            with pulls and pushes at every gateway
  12,pulls                only the pulls, of the last estate
  16,nginx                the same pulls from nginx's memory: the ceiling
  idle                    one cold pull at a time, beside nginx
  9,kill=gateway          with a process killed for the last two thirds of the load:
                          gateway, front, etcd (a leader), etcd-follower or osd
  9,freeze=osd            the same, but frozen
  12,TESSERA_LOG=debug    with a setting for the nodes
  12,tessera=PATH         with another build for the nodes and the operator";

#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    /// The layout file. lab/bench/reference-cluster.toml is an example.
    #[arg(long, value_name = "FILE")]
    layout: PathBuf,
    /// This machine, as the layout names it.
    #[arg(long)]
    machine: String,
    /// An empty folder for disks and logs.
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The seed of the first estate. Each main job takes the next.
    #[arg(long)]
    seed: u64,
    /// What to measure. Repeat for more; the first must be a main job.
    #[arg(long = "run", value_name = "RUN", required = true)]
    runs: Vec<Run>,
    /// A folder, on the operator's machine, for each run's report as JSON.
    #[arg(long, value_name = "DIR")]
    reports: Option<PathBuf>,
    /// The `tessera` to measure, instead of the one beside this program.
    #[arg(long, value_name = "PATH")]
    tessera: Option<PathBuf>,
    #[command(flatten)]
    shape: Shape,
}

impl Args {
    /// Each run's workload. A run that is not a main job has the estate of the last that was.
    fn workloads(&self) -> Result<Vec<(Workload, Workload)>> {
        let mut workloads: Vec<(Workload, Workload)> = Vec::new();
        for (run, seed) in self.runs.iter().zip(self.seed..) {
            let estate = match run.kind {
                Kind::Main => Workload { seed, gbps: run.gbps, shape: self.shape },
                _ => workloads.last().context("the first run must be a main job")?.0,
            };
            let pulls_only = run.kind != Kind::Main;
            let own_client = run.own_client || self.shape.own_client;
            let shape = Shape { hot_file: run.hot_file, own_client, pulls_only, ..self.shape };
            workloads.push((estate, Workload { seed: estate.seed, gbps: run.gbps, shape }));
        }
        Ok(workloads)
    }
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let layout = Layout::read(&args.layout)?;
    let role = layout.role_of(&args.machine).context("the layout does not name this machine")?;
    let (workloads, is_operator) = (args.workloads()?, args.machine == layout.operator);
    let address = (address_of(&layout.operator)?, BARRIER_PORT).into();
    let mut barrier = Barrier::new(address, layout.count(), is_operator).await?;
    let program = args.tessera.clone().map_or_else(|| binary("tessera"), Ok)?;
    let machine = Machine { args, layout, role, is_operator, program };

    let outcome = async {
        let seeded = machine.args.runs.iter().zip(&workloads).filter(|it| it.0.kind == Kind::Main);
        let mut servers = Vec::new();
        let started = machine.start(seeded.map(|(_, (it, _))| Estate::of(it)), &mut servers).await;
        let mut cluster = None;
        machine.step(&mut barrier, started.map(|started| cluster = Some(started))).await?;
        let mut cluster = cluster.expect("the step succeeded");
        for (run, (estate, workload)) in machine.args.runs.iter().zip(&workloads) {
            machine
                .measure(&mut barrier, &mut cluster, run, &Estate::of(estate), *workload)
                .await?;
        }
        machine.step(&mut barrier, Ok(())).await
    };
    let outcome = outcome.await;
    if is_operator {
        // The barrier's last answers are still on their way.
        sleep(Duration::from_secs(1)).await;
    }
    outcome
}

struct Machine {
    args: Args,
    layout: Layout,
    role: &'static str,
    is_operator: bool,
    /// The `tessera` of etcd's guards, and of every run that names no other.
    program: PathBuf,
}

impl Machine {
    async fn step(&self, barrier: &mut Barrier, outcome: Result<()>) -> Result<()> {
        let outcome = outcome.with_context(|| format!("on {}", self.args.machine));
        barrier.wait(outcome.map(|()| Vec::new())).await
    }

    /// Starts this machine's share of the engines, of the legacy hub and of nginx.
    async fn start(
        &self,
        estates: impl Iterator<Item = Estate>,
        servers: &mut Vec<Process>,
    ) -> Result<Cluster> {
        let (Args { machine, dir, runs, .. }, layout) = (&self.args, &self.layout);
        Build::choose(&self.program).await?;
        std::fs::create_dir_all(dir)?;
        ensure!(dir.read_dir()?.next().is_none(), "{} is not empty", dir.display());
        if layout.legacy.contains(machine) {
            servers.push(servers::legacy_hub(dir, (machine, &layout.legacy), estates).await?);
        }
        let needs_nginx = runs.iter().any(|run| matches!(run.kind, Kind::Nginx | Kind::Idle));
        if needs_nginx && layout.gateways.contains(machine) {
            servers.extend(servers::nginx(dir, machine).await?);
        }
        let options = Options {
            legacy: urls(&layout.legacy, LEGACY_PORT)?.into_iter().next(),
            partitions: CLUSTER_PARTITIONS,
            osd_gib: layout.osd_gib,
            ceph_settings: layout.ceph_settings.clone(),
            osd_grace_seconds: layout.osd_grace_seconds,
            ..Options::default()
        };
        let plan = Plan::across(&layout.cluster(), machine, options)?;
        let cluster = Cluster::lay_out(dir, plan, Lifetime::Ours)?;
        cluster.found_etcd_groups()?;
        cluster.start_engines().await.map(|()| cluster)
    }

    async fn measure(
        &self,
        barrier: &mut Barrier,
        cluster: &mut Cluster,
        run: &Run,
        estate: &Estate,
        workload: Workload,
    ) -> Result<()> {
        let build = Build::choose(run.program.as_ref().unwrap_or(&self.program)).await?;
        let workload = Workload { shape: workload.shape.on(&build), ..workload };
        let fronts = if run.no_fronts || !build.has_fronts { 0 } else { self.layout.fronts };
        // A front gateway serves few bytes, so it gets a quarter of another's cache.
        let is_front = self.layout.gateways[..fronts].contains(&self.args.machine);
        let quarter = estate.cache_bytes() / (4 * self.layout.gateways.len() - 3 * fronts) as u64;
        let cache_bytes = if is_front { quarter } else { 4 * quarter };
        let mut environment = run.environment.clone();
        environment.entry("TESSERA_CACHE_MEMORY".into()).or_insert(format!("{cache_bytes}B"));
        environment
            .insert(CHECK_SETTING.into(), format!("{}B", workload.shape.always_checked_bytes()));
        if is_front {
            environment.insert("TESSERA_LAB_STEERING".into(), "off".into());
            environment.insert("TESSERA_FRONT".into(), "true".into());
        }
        cluster.set_environment(environment);
        let description = cluster.describe();
        let operator = |url: &String| Operator { admin_url: url.clone(), ..cluster.operator() };
        // Workers come last. The operator's commands go to one of them, and so delay no pull.
        let mut nodes: Vec<_> = description.admin_urls.iter().map(operator).collect();
        if let Some(victim) = run.fault.and_then(|fault| fault.node(&self.layout)) {
            nodes.remove(victim);
        }
        nodes.reverse();

        if run.kind == Kind::Main {
            self.restart_nodes(barrier, cluster).await?;
            let began = Instant::now();
            let prepared = if self.is_operator {
                prepare(estate, &description.gateways, &nodes[0]).await
            } else {
                Ok(())
            };
            self.step(barrier, prepared).await?;
            eprintln!("prepared in {:.0?}", began.elapsed());
        }
        if run.kind != Kind::Nginx {
            self.restart_nodes(barrier, cluster).await?;
            let dropped = if self.is_operator { cluster.drop_ceph_caches().await } else { Ok(()) };
            // Gateways hear of each other a second, and a tenth for each of them, after they start.
            sleep(Duration::from_millis(1500 + 100 * self.layout.gateways.len() as u64)).await;
            self.step(barrier, dropped).await?;
        }
        let start = Instant::now() + TIME_TO_PLAN;
        let fault = async {
            let Some(fault) = run.fault else { return Ok(()) };
            fault.inflict((cluster, &self.layout), workload, start).await
        };
        let gateways = description.gateways.split_at(fronts);
        let play = self.play(run, estate, (workload, start), gateways, &nodes);
        let records = tokio::try_join!(play, fault).map(|(records, ())| records);
        barrier.wait(records.with_context(|| format!("on {}", self.args.machine))).await?;
        let reported = self.report(run, estate, barrier.take_records());
        self.step(barrier, reported).await
    }

    async fn restart_nodes(&self, barrier: &mut Barrier, cluster: &Cluster) -> Result<()> {
        self.step(barrier, cluster.stop_nodes().await).await?;
        self.step(barrier, cluster.start_nodes().await).await
    }

    /// Does this machine's part while the load lasts.
    async fn play(
        &self,
        run: &Run,
        estate: &Estate,
        (workload, start): (Workload, Instant),
        (fronts, others): (&[String], &[String]),
        nodes: &[Operator],
    ) -> Result<Vec<Record>> {
        let (machine, retries) = (&self.args.machine, run.fault.is_some());
        let share_among = |machines: &[String], pushes| {
            let index = machines.iter().position(|it| it == machine)?;
            Some(Share { index, count: machines.len(), retries, pushes: Some(pushes) })
        };
        let share =
            share_among(&self.layout.load, false).or(share_among(&self.layout.pushers, true));
        let (servers, reference) =
            (urls(&self.layout.gateways, NGINX_PORT)?, Arc::new(servers::reference()));
        let is_pusher = self.layout.pushers.contains(machine);
        let gateways = if is_pusher || fronts.is_empty() { others } else { fronts };
        if run.kind == Kind::Idle {
            if self.is_operator {
                print!("{}", idle::measure(estate, gateways, (&servers, &reference)).await?);
            }
            return Ok(Vec::new());
        }
        let users = async {
            let Some(share) = share else { return Ok(Record::new(workload)) };
            match run.kind {
                Kind::Nginx => {
                    play_reference(workload, estate, (&servers, &reference), share, start).await
                }
                _ => play(workload, estate, gateways, share, start).await,
            }
        };
        let operator = async {
            match run.kind {
                Kind::Main if self.is_operator => operate(workload, estate, nodes, start).await,
                Kind::Pulls if self.is_operator => observe(workload, nodes, start).await,
                _ => Ok(Record::new(workload)),
            }
        };
        let used = async {
            let daemons = Processes::on_this_machine()?;
            sleep_until(start).await;
            let (mut record, used) =
                MachineUse::meter(address_of(machine)?, watch(workload, &daemons, start)).await?;
            record.machines.insert(self.role.to_owned(), vec![used]);
            Ok(record)
        };
        Ok(<[_; 3]>::from(tokio::try_join!(users, operator, used)?).into())
    }

    fn report(&self, run: &Run, estate: &Estate, records: Vec<Record>) -> Result<()> {
        let Some(record) = records.into_iter().map(Ok).reduce(|all, next| all?.merge(next?)) else {
            return Ok(());
        };
        let report = Report::of(&record?, estate);
        println!("run {}\n{report}", run.text);
        if let Some(folder) = &self.args.reports {
            let number = folder.read_dir()?.count();
            std::fs::write(folder.join(format!("{number}.json")), serde_json::to_vec(&report)?)?;
        }
        ensure!(report.wrong_answers == 0, "a promise was broken");
        Ok(())
    }
}
