//! A whole cluster as separate processes: etcd, nodes, and Ceph or disk servers, on one machine or on many.
//!
//! All that is known about it lies in its folder, so any later command can take over:
//! `NAME/` is a daemon's disk, `logs/NAME.log` its log, and `run/` holds the plan and the pids.

mod ceph;
mod certificates;
mod disks;
mod etcd;
mod node;
mod plan;
mod replacements;
mod start;
mod tracked;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

pub use self::disks::{DISK_DELETE_KEY, DISK_KEY};
use self::plan::{Daemon, Role};
pub use self::plan::{Machines, Objects, Options, Plan, Shape};
use self::tracked::Tracked;
use crate::{ADMIN_TOKEN, Detour, Operator};

const EXIT_PATIENCE: Duration = Duration::from_secs(60);

/// How long daemons live.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lifetime {
    /// No longer than the process that started them.
    Ours,
    /// Until they are stopped.
    ItsOwn,
}

/// What `tessera-lab cluster up --json` prints.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Description {
    /// Where clients connect, on every machine.
    pub gateways: Vec<String>,
    /// The first of `admin_urls`.
    pub admin_url: String,
    /// Where operators connect: one for each node.
    pub admin_urls: Vec<String>,
    /// The operator's token.
    pub admin_token: String,
    /// This machine's daemons, engines first.
    pub processes: Vec<ProcessEntry>,
}

/// One daemon of a [`Description`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessEntry {
    /// What `cluster start` calls it.
    pub name: String,
    /// `etcd`, `mon`, `osd`, `rgw`, `disk` or `node`.
    pub role: String,
    /// `None` while it is down. For an etcd member that serves it is etcd's, and not its guard's.
    pub pid: Option<u32>,
    /// Its disk.
    pub data: PathBuf,
}

/// A handle on a cluster's folder.
#[derive(Debug)]
pub struct Cluster {
    folder: PathBuf,
    plan: Plan,
    lifetime: Lifetime,
    /// The longer way to each etcd member, by its name, if the options ask for a delay.
    detours: BTreeMap<String, Detour>,
    _temporary: Option<TempDir>,
}

impl Cluster {
    /// Starts a new cluster in a temporary folder. Dropping the handle kills it.
    pub async fn temporary(shape: Shape, options: Options) -> Result<Self> {
        let folder = TempDir::with_prefix("tessera-cluster-")?;
        let plan = Plan::on_this_machine(shape, options)?;
        let mut cluster = Self::lay_out(folder.path(), plan, Lifetime::Ours)?;
        cluster._temporary = Some(folder);
        cluster.lay_detours().await?;
        cluster.found_etcd_groups()?;
        cluster.up().await?;
        Ok(cluster)
    }

    /// Writes `plan` into `folder`, in place of any earlier one, and starts nothing.
    pub fn lay_out(folder: &Path, plan: Plan, lifetime: Lifetime) -> Result<Self> {
        let cluster = Self {
            folder: std::path::absolute(folder)?,
            plan,
            lifetime,
            detours: BTreeMap::new(),
            _temporary: None,
        };
        fs::create_dir_all(cluster.run_file(""))?;
        fs::create_dir_all(cluster.folder.join("logs"))?;
        for daemon in cluster.daemons_here() {
            fs::create_dir_all(cluster.data(&daemon.name))?;
        }
        if cluster.tls().is_some_and(|tls| !tls.ca.exists()) {
            certificates::create(&cluster.run_file(""))?;
        }
        // A machine that runs no daemon need not have Ceph's files.
        for cell in (0..cluster.plan.cells).filter(|_| cluster.daemons_here().next().is_some()) {
            cluster.cell(cell).write_configuration()?;
        }
        fs::write(cluster.run_file("plan.json"), serde_json::to_vec(&cluster.plan)?)?;
        Ok(cluster)
    }

    /// The cluster that was laid out in `folder`, if one was.
    pub fn open(folder: &Path, lifetime: Lifetime) -> Result<Option<Self>> {
        let (folder, file) = (std::path::absolute(folder)?, folder.join("run/plan.json"));
        if !file.exists() {
            return Ok(None);
        }
        let plan = serde_json::from_slice(&fs::read(file)?)?;
        Ok(Some(Self { folder, plan, lifetime, detours: BTreeMap::new(), _temporary: None }))
    }

    /// Its plan.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Where it can be reached, and what is running here.
    pub fn describe(&self) -> Description {
        let (mut gateways, mut admin_urls) = (Vec::new(), Vec::new());
        for daemon in &self.plan.daemons {
            if let Role::Node { gateway, .. } = daemon.role {
                gateways.extend(gateway.then(|| self.plan.url(daemon, daemon.address)));
                admin_urls.push(self.plan.url(daemon, daemon.second_address()));
            }
        }
        let entry = |daemon: &Daemon| ProcessEntry {
            name: daemon.name.clone(),
            role: daemon.role.name().to_owned(),
            pid: self.family(&daemon.name).last().map(|process| process.pid),
            data: self.data(&daemon.name),
        };
        let mut processes: Vec<_> = self.daemons_here().map(entry).collect();
        processes.sort_by_key(|process| process.role == "node");
        let admin_url = admin_urls.first().cloned().unwrap_or_default();
        Description {
            gateways,
            admin_url,
            admin_urls,
            admin_token: self.admin_token().into(),
            processes,
        }
    }

    /// The operator, at the first node.
    pub fn operator(&self) -> Operator {
        let Description { admin_url, admin_token: token, .. } = self.describe();
        Operator { admin_url, token }
    }

    /// A daemon's disk.
    pub fn data(&self, name: &str) -> PathBuf {
        self.folder.join(name)
    }

    /// Freezes a daemon with SIGSTOP.
    pub fn pause(&self, name: &str) -> Result<()> {
        self.signal(name, Signal::STOP)
    }

    /// Wakes it with SIGCONT.
    pub fn resume(&self, name: &str) -> Result<()> {
        self.signal(name, Signal::CONT)
    }

    /// Crashes a daemon with SIGKILL, if it is running. It is gone when this returns.
    pub async fn kill(&self, name: &str) -> Result<()> {
        let (family, deadline) = (self.kill_without_waiting(name), Instant::now() + EXIT_PATIENCE);
        while family.iter().any(Tracked::is_alive) {
            ensure!(Instant::now() < deadline, "{name} outlived SIGKILL");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    }

    /// Crashes every daemon on this machine. Their disks stay.
    pub async fn down(&self) -> Result<()> {
        future::try_join_all(self.daemons_here().map(|daemon| self.kill(&daemon.name)))
            .await
            .map(drop)
    }

    /// Crashes the nodes on this machine.
    pub async fn stop_nodes(&self) -> Result<()> {
        let nodes = self.daemons_here().filter(|daemon| daemon.is_node());
        future::try_join_all(nodes.map(|daemon| self.kill(&daemon.name))).await.map(drop)
    }

    /// Changes the variables with which nodes are started from now on.
    pub fn set_environment(&mut self, environment: BTreeMap<String, String>) {
        self.plan.options.environment = environment;
    }

    /// Decides whether the gateways that are started from now on are workers too.
    pub fn set_all_nodes_work(&mut self, all_nodes_work: bool) {
        self.plan.options.all_nodes_work = all_nodes_work;
    }

    /// Gives a stopped daemon an empty disk. The folder itself stays, as it may be a mount point.
    pub fn empty_disk(&self, name: &str) -> Result<()> {
        ensure!(self.family(name).is_empty(), "{name} is running");
        fs::create_dir_all(self.data(name))?;
        for entry in fs::read_dir(self.data(name))? {
            match entry? {
                entry if entry.file_type()?.is_dir() => fs::remove_dir_all(entry.path())?,
                entry => fs::remove_file(entry.path())?,
            }
        }
        Ok(())
    }

    fn signal(&self, name: &str, signal: Signal) -> Result<()> {
        self.family(name).last().with_context(|| format!("{name} is not running"))?.signal(signal)
    }

    fn kill_without_waiting(&self, name: &str) -> Vec<Tracked> {
        let family = self.family(name);
        // This fails only for a process that has just ended.
        family.iter().for_each(|process| drop(process.signal(Signal::KILL)));
        family
    }

    /// The live process that was started under this name, and then the etcd that it guards.
    fn family(&self, name: &str) -> Vec<Tracked> {
        let started = Tracked::load(&self.run_file(&format!("{name}.pid")));
        let guarded = started.as_ref().and_then(|guard| self.guarded_etcd(name, guard));
        started.into_iter().chain(guarded).collect()
    }

    fn daemons_here(&self) -> impl Iterator<Item = &Daemon> {
        self.plan.daemons.iter().filter(|daemon| self.plan.is_here(daemon))
    }

    fn admin_token(&self) -> &str {
        self.plan.options.environment.get("TESSERA_ADMIN_TOKEN").map_or(ADMIN_TOKEN, String::as_str)
    }

    fn tls(&self) -> Option<tessera_metadata::EtcdTls> {
        self.plan.options.tls.then(|| certificates::files_in(&self.run_file("")))
    }

    fn run_file(&self, name: &str) -> PathBuf {
        self.folder.join("run").join(name)
    }

    /// Where a daemon writes its log.
    pub fn log_file(&self, name: &str) -> PathBuf {
        self.folder.join(format!("logs/{name}.log"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if self.lifetime == Lifetime::Ours {
            let killed: Vec<_> = self
                .daemons_here()
                .flat_map(|daemon| self.kill_without_waiting(&daemon.name))
                .collect();
            // Their folder may be about to go.
            let deadline = Instant::now() + EXIT_PATIENCE;
            while killed.iter().any(Tracked::is_alive) && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(10));
            }
        }
    }
}
