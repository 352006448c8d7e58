//! `tessera-lab cluster`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use lab_cluster::{Cluster, Lifetime, Machines, Objects, Options, Plan, Shape};

const EXAMPLES: &str = "\
Examples:
  tessera-lab cluster up --dir /tmp/cluster --json
  tessera-lab cluster up --dir /tmp/cluster --objects disks
  tessera-lab cluster start etcd-1 --dir /tmp/cluster
  tessera-lab cluster down --dir /tmp/cluster
  tessera-lab cluster share --dir /data --machine m4 --create \\
      --etcd m{0..2} --monitors m{0..2} --osds m{3..8} --nodes m{9..12}";

#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    #[command(subcommand)]
    verb: Verb,
    /// The folder for every disk and log
    #[arg(long, global = true, value_name = "DIR", default_value = "tessera-cluster")]
    dir: PathBuf,
    /// Describe the cluster as JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Debug, clap::Subcommand)]
enum Verb {
    /// Start a cluster on this machine, in the background, or start again the one in DIR
    Up(Up),
    /// Start this machine's share of a cluster. Run the same command on every machine, and again
    /// after any crash
    Share(Share),
    /// Bring one process back, whatever state its disk is in
    Start { name: String },
    /// Show what is running
    Status,
    /// Stop every process on this machine. The disks stay
    Down,
}

#[derive(Debug, clap::Args)]
struct Up {
    /// Tessera nodes
    #[arg(long, default_value_t = Shape::default().nodes)]
    nodes: usize,
    /// More nodes, which are only workers
    #[arg(long, default_value_t = Shape::default().workers)]
    workers: usize,
    /// Groups of three etcd members
    #[arg(long, default_value_t = Shape::default().etcd_groups)]
    etcd_groups: usize,
    /// Independent Ceph clusters
    #[arg(long, default_value_t = Shape::default().cells)]
    cells: usize,
    /// Ceph monitors in each cell
    #[arg(long, default_value_t = Shape::default().monitors)]
    monitors: usize,
    /// Ceph storage daemons in each cell
    #[arg(long, default_value_t = Shape::default().osds)]
    osds: usize,
    /// Where objects are kept. With `disks`, no Ceph is fetched or started
    #[arg(long, env = "TESSERA_LAB_OBJECTS", value_enum, default_value_t)]
    objects: Objects,
    /// Tessera's own disk servers. There are four with `--objects disks`; with Ceph, they are one more cell
    #[arg(long)]
    disks: Option<usize>,
    /// Reach etcd and Ceph over TLS
    #[arg(long)]
    tls: bool,
    #[command(flatten)]
    common: Common,
}

#[derive(Debug, clap::Args)]
struct Share {
    /// This machine, as the lists name it
    #[arg(long)]
    machine: String,
    /// The cluster has never run. Give this the first time, and never again
    #[arg(long)]
    create: bool,
    /// Machines for nodes that are both gateways and workers
    #[arg(long, num_args = 1.., value_delimiter = ',')]
    nodes: Vec<String>,
    /// Machines for nodes that are only gateways
    #[arg(long, num_args = 1.., value_delimiter = ',')]
    gateways: Vec<String>,
    /// Machines for nodes that are only workers
    #[arg(long, num_args = 1.., value_delimiter = ',')]
    workers: Vec<String>,
    /// Machines for etcd. Each three in a row are a group
    #[arg(long, num_args = 1.., value_delimiter = ',', required = true)]
    etcd: Vec<String>,
    /// Machines for Ceph's monitors, dealt to the cells in turn
    #[arg(long, num_args = 1.., value_delimiter = ',', required_unless_present = "disks")]
    monitors: Vec<String>,
    /// Machines for Ceph's storage daemons, dealt to the cells in turn
    #[arg(long, num_args = 1.., value_delimiter = ',', required_unless_present = "disks")]
    osds: Vec<String>,
    /// Machines for Tessera's own disk servers, in place of Ceph or beside it
    #[arg(long, num_args = 1.., value_delimiter = ',')]
    disks: Vec<String>,
    /// Independent Ceph clusters
    #[arg(long, default_value_t = 1)]
    cells: usize,
    #[command(flatten)]
    common: Common,
}

#[derive(Debug, clap::Args)]
struct Common {
    /// The legacy hub to stand in front of. Its token is TESSERA_LEGACY_TOKEN
    #[arg(long, value_name = "URL")]
    legacy: Option<String>,
    /// Partitions of the metadata store
    #[arg(long, default_value_t = Options::default().partitions)]
    partitions: u16,
    /// Keep pack records and hints several to a key, as a store of full size does
    #[arg(long)]
    bucketed: bool,
    /// The size of each storage daemon's sparse file
    #[arg(long, default_value_t = Options::default().osd_gib)]
    osd_gib: u64,
    /// How long Ceph waits for a silent storage daemon. Raise it on busy machines
    #[arg(long, default_value_t = Options::default().osd_grace_seconds)]
    osd_grace_seconds: u64,
}

impl Common {
    fn options(self, tls: bool) -> Options {
        let Self { legacy, partitions, bucketed, osd_gib, osd_grace_seconds } = self;
        let text = |text: std::ffi::OsString| text.into_string().ok();
        let variables = std::env::vars_os().filter_map(|(name, value)| text(name).zip(text(value)));
        let environment = variables.filter(|(name, _)| name.starts_with("TESSERA_")).collect();
        Options {
            legacy,
            partitions,
            bucketed,
            osd_gib,
            osd_grace_seconds,
            tls,
            environment,
            ..Options::default()
        }
    }
}

pub(crate) async fn run(Args { verb, dir, json }: Args) -> Result<()> {
    let existing = || {
        let missing =
            || format!("there is no cluster in {}; start one with `cluster up`", dir.display());
        Cluster::open(&dir, Lifetime::ItsOwn)?.with_context(missing)
    };
    let cluster = match verb {
        Verb::Up(up) => run_up(&dir, up).await?,
        Verb::Share(share) => run_share(&dir, share).await?,
        Verb::Start { name } => {
            let cluster = existing()?;
            // It may be only frozen. If it is not running at all, there is nothing to wake.
            let _ = cluster.resume(&name);
            cluster.start(&name).await?;
            cluster
        }
        Verb::Status => existing()?,
        Verb::Down => return existing()?.down().await,
    };
    let description = cluster.describe();
    if json {
        println!("{}", serde_json::to_string(&description)?);
        return Ok(());
    }
    for process in &description.processes {
        let pid = process.pid.map_or("down".to_owned(), |pid| pid.to_string());
        println!("{:<10}{pid:<10}{}", process.name, process.data.display());
    }
    println!("\ngateways: {}", description.gateways.join(" "));
    println!("export TESSERA_ADMIN_URL={}", description.admin_url);
    println!("export TESSERA_ADMIN_TOKEN={}", description.admin_token);
    Ok(())
}

async fn run_up(dir: &Path, up: Up) -> Result<Cluster> {
    let Up { nodes, workers, etcd_groups, cells, monitors, osds, objects, disks, tls, common } = up;
    let options = common.options(tls);
    if let Some(existing) = Cluster::open(dir, Lifetime::ItsOwn)? {
        let mut plan = existing.plan().clone();
        plan.options.legacy = options.legacy;
        plan.options.environment.extend(options.environment);
        let cluster = Cluster::lay_out(dir, plan, Lifetime::ItsOwn)?;
        return cluster.up().await.map(|()| cluster);
    }
    let shape = Shape { nodes, workers, etcd_groups, cells, monitors, osds, disks: 0 }.on(objects);
    let shape = Shape { disks: disks.unwrap_or(shape.disks), ..shape };
    let plan = Plan::on_this_machine(shape, options)?;
    let cluster = Cluster::lay_out(dir, plan, Lifetime::ItsOwn)?;
    cluster.found_etcd_groups()?;
    if let Err(error) = cluster.up().await {
        cluster.down().await?;
        return Err(error);
    }
    Ok(cluster)
}

async fn run_share(dir: &Path, share: Share) -> Result<Cluster> {
    let Share {
        machine,
        create,
        nodes,
        gateways,
        workers,
        etcd,
        monitors,
        osds,
        disks,
        cells,
        common,
    } = share;
    let cells = if osds.is_empty() { 0 } else { cells };
    let machines = Machines { nodes, gateways, workers, etcd, monitors, osds, cells, disks };
    let plan = Plan::across(&machines, &machine, common.options(false))?;
    let cluster = Cluster::lay_out(dir, plan, Lifetime::ItsOwn)?;
    if create {
        cluster.found_etcd_groups()?;
    }
    cluster.up().await.map(|()| cluster)
}
