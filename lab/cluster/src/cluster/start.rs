//! Brings daemons up, whatever state they and their disks are in.

use std::fs::File;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::tracked::Tracked;
use super::{Cluster, Daemon, Role};
use crate::{Launch, binary, log};

/// Generous, because it only decides when to give up on a hang.
const PATIENCE: Duration = Duration::from_secs(240);

/// How long to see whether someone is also starting the daemons that one depends on.
const COMPANY_PATIENCE: Duration = Duration::from_secs(2);

/// A daemon that was signalled a moment ago still looks well, so one that we did not launch is
/// watched for this long.
const TIME_TO_DIE: Duration = Duration::from_secs(1);

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_LAUNCHES: usize = 5;

/// What is known as a daemon is about to be launched.
#[derive(Clone, Copy)]
pub(super) struct Circumstances {
    /// It has been launched twice already, and ended by itself.
    pub(super) keeps_failing: bool,
    /// What it depends on is down, so there is nobody to ask anything.
    pub(super) alone: bool,
}

impl Cluster {
    /// Starts whatever is not running on this machine, and waits until all of it serves.
    pub async fn up(&self) -> Result<()> {
        self.start_engines().await?;
        self.start_nodes().await
    }

    /// The same for etcd and Ceph.
    pub async fn start_engines(&self) -> Result<()> {
        let engines = self.daemons_here().filter(|daemon| !daemon.is_tessera());
        future::try_join_all(engines.map(|it| self.within_patience(it, false))).await.map(drop)
    }

    /// The same for the nodes and the disk servers, which wait for each other in a new store. If
    /// the plan has no node to make the store, the disk servers are left waiting for it.
    pub async fn start_nodes(&self) -> Result<()> {
        let ours = self.daemons_here().filter(|daemon| daemon.is_tessera());
        let may_wait = !self.plan.daemons.iter().any(Daemon::is_node);
        future::try_join_all(ours.map(|it| self.within_patience(it, may_wait))).await.map(drop)
    }

    /// Starts one daemon unless it is running, and waits until it serves. If it cannot serve
    /// because others are down, it is left waiting for them; so daemons may be started one at a
    /// time, in any order.
    pub async fn start(&self, name: &str) -> Result<()> {
        let Some(daemon) = self.daemons_here().find(|daemon| daemon.name == name) else {
            let names: Vec<_> = self.daemons_here().map(|daemon| daemon.name.as_str()).collect();
            bail!("there is no {name} here; choose from {}", names.join(", "));
        };
        self.within_patience(daemon, true).await
    }

    pub(super) async fn within_patience(
        &self,
        daemon: &Daemon,
        may_leave_waiting: bool,
    ) -> Result<()> {
        let outcome = timeout(PATIENCE, self.bring_up(daemon, may_leave_waiting)).await;
        outcome.context("it did not become ready").flatten().with_context(|| {
            let tail = log::tail(&self.log_file(&daemon.name));
            format!("cannot start {}, whose log ends:\n{tail}", daemon.name)
        })
    }

    async fn bring_up(&self, daemon: &Daemon, may_leave_waiting: bool) -> Result<()> {
        let turn = File::create(self.run_file(&format!("{}.lock", daemon.name)))?;
        while turn.try_lock().is_err() {
            sleep(POLL_INTERVAL).await;
        }
        let (began, mut launches) = (Instant::now(), 0);
        loop {
            let alone = may_leave_waiting && !self.has_company(daemon);
            if alone && began.elapsed() < COMPANY_PATIENCE && !Self::is_peer(daemon) {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            if self.family(&daemon.name).is_empty() {
                ensure!(launches < MAX_LAUNCHES, "it ended {launches} times");
                let circumstances = Circumstances { keeps_failing: launches >= 2, alone };
                if let Some(launch) = self.prepare(daemon, circumstances).await? {
                    self.launch(daemon, &launch)?;
                    launches += 1;
                }
            } else if (launches > 0 || began.elapsed() >= TIME_TO_DIE)
                && ((alone && began.elapsed() >= COMPANY_PATIENCE) || self.serves(daemon).await)
            {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// `None` if it is too early to launch it.
    async fn prepare(
        &self,
        daemon: &Daemon,
        circumstances: Circumstances,
    ) -> Result<Option<Launch>> {
        std::fs::create_dir_all(self.data(&daemon.name))?;
        match daemon.role {
            Role::Node { .. } => self.prepare_node(daemon).map(Some),
            Role::Disk => self.prepare_disk(daemon).map(Some),
            Role::Etcd { group } => self.prepare_etcd(daemon, group).map(Some),
            Role::Monitor { cell } => {
                self.cell(cell).prepare_monitor(daemon, circumstances).await.map(Some)
            }
            Role::Osd { cell } => self.cell(cell).prepare_osd(daemon, circumstances).await,
            Role::S3Gateway { cell } => {
                self.cell(cell).prepare_gateway(daemon, circumstances).await
            }
        }
    }

    /// Variables that are set now win over those that the plan has kept.
    pub(super) fn launch_tessera(&self, name: &str) -> Result<Launch> {
        let variables = self.plan.options.environment.iter();
        let kept = variables.filter(|(name, _)| std::env::var_os(name).is_none());
        // Namespaces and borrowed machines have networks of their own.
        let is_exposed = self.plan.daemons.iter().any(|it| !it.address.ip().is_loopback());
        let launch = Launch::new(name, binary("tessera")?, self.log_file(name));
        Ok(launch.envs(is_exposed.then_some(("TESSERA_PLAIN_TEXT", "true"))).envs(kept))
    }

    async fn serves(&self, daemon: &Daemon) -> bool {
        match daemon.role {
            Role::Node { .. } => self.node_serves(daemon).await,
            Role::Disk => TcpStream::connect(daemon.address).await.is_ok(),
            Role::Etcd { .. } => self.family(&daemon.name).len() == 2,
            Role::Monitor { cell } => self.cell(cell).monitor_serves(daemon).await,
            Role::Osd { cell } => self.cell(cell).osd_serves(daemon).await,
            Role::S3Gateway { cell } => self.cell(cell).gateway_serves(daemon).await,
        }
    }

    fn launch(&self, daemon: &Daemon, launch: &Launch) -> Result<()> {
        let mut child = launch.child(self.lifetime)?;
        let tracked = Tracked::of(child.id()).context("/proc does not list our child")?;
        std::thread::spawn(move || child.wait());
        tracked.save(&self.run_file(&format!("{}.pid", daemon.name)))
    }

    /// Peers wait for one another, so one of them has to go first.
    fn is_peer(daemon: &Daemon) -> bool {
        matches!(daemon.role, Role::Etcd { .. } | Role::Monitor { .. })
    }

    /// Whether enough others are running for `daemon` to serve. Those elsewhere are assumed to be.
    fn has_company(&self, daemon: &Daemon) -> bool {
        let is_down = |other: &&&Daemon| {
            let is_awake =
                self.family(&other.name).last().is_some_and(|process| !process.is_paused());
            other.name != daemon.name && self.plan.is_here(other) && !is_awake
        };
        let down = |daemons: Vec<&Daemon>| daemons.iter().filter(is_down).count();
        let has_quorum = |cell| {
            let monitors = self.plan.with_role(Role::Monitor { cell });
            monitors.len() > 2 * down(monitors)
        };
        let has_disks =
            |cell| has_quorum(cell) && down(self.plan.with_role(Role::Osd { cell })) < 2;
        let answers = |cell| {
            let gateways = self.plan.with_role(Role::S3Gateway { cell });
            has_disks(cell)
                && down(gateways) < 2.min(self.plan.with_role(Role::S3Gateway { cell }).len())
        };
        let disks = self.plan.with_role(Role::Disk);
        let own_disks_answer = !disks.is_empty() && down(disks) < 2;
        match daemon.role {
            // A node serves only once a cell has confirmed that its store owns it.
            Role::Node { .. } if !own_disks_answer && !(0..self.plan.cells).any(answers) => false,
            // It waits for a store, which only a node makes.
            Role::Disk if !self.plan.daemons.iter().any(Daemon::is_node) => false,
            // A guard waits to hear from both of the others.
            Role::Etcd { .. } => down(self.plan.with_role(daemon.role)) == 0,
            Role::Node { .. } | Role::Disk => self.founded_etcd_groups().all(|members| {
                // With one member down, any other that has yet to pass its guard is kept out too.
                let waiting = |member: &&&Daemon| {
                    self.plan.is_here(member) && self.family(&member.name).len() == 1
                };
                let (waiting, down) = (members.iter().filter(waiting).count(), down(members));
                down == 0 || down + waiting == 1
            }),
            Role::Monitor { cell } | Role::Osd { cell } => has_quorum(cell),
            Role::S3Gateway { cell } => has_disks(cell),
        }
    }
}
