//! The processes under test: a legacy hub, and a store that is embedded or a whole cluster.

pub mod sandbox;

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use lab_cluster::{ADMIN_TOKEN, LEGACY_TOKEN, Launch, Process, Ready, binary, free_address};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use crate::workload::Access;

const LEGACY_HUB: &str = "legacy-hub";
const OWNER_TOKEN: &str = "torture-owner-token";
const OUTSIDER_TOKEN: &str = "torture-outsider-token";
const EXIT_PATIENCE: Duration = Duration::from_secs(90);

/// Every node's settings. Caches are small, so that they hide no lost pack, and leases are
/// shorter than the pauses.
const SETTINGS: [(&str, &str); 1] = [("TESSERA_CACHE_MEMORY", "16MiB")];

/// What a process is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Node,
    Legacy,
    Etcd,
    Monitor,
    Osd,
    S3Gateway,
}

/// One process, over all its restarts.
#[derive(Clone, Debug)]
pub(crate) struct Member {
    pub name: String,
    pub role: Role,
    pub data: PathBuf,
}

/// All the processes of a run.
pub(crate) struct Stage {
    pub folder: PathBuf,
    pub embedded: bool,
    pub members: Vec<Member>,
    pub legacy_url: String,
    pub access: Access,
    pub admin_urls: Vec<String>,
    pub admin_token: String,
    /// Those that are started from here. The others are `tessera-lab cluster`'s.
    launches: HashMap<String, Launch>,
    processes: Mutex<HashMap<String, Process>>,
}

/// What `tessera-lab cluster up --json` prints.
#[derive(Deserialize)]
struct ClusterUp {
    gateways: Vec<String>,
    admin_urls: Vec<String>,
    admin_token: String,
    processes: Vec<ClusterProcess>,
}

#[derive(Deserialize)]
struct ClusterProcess {
    name: String,
    role: String,
    data: PathBuf,
}

impl Role {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Node => "node",
            Self::Legacy => "legacy-hub",
            Self::Etcd => "etcd",
            Self::Monitor => "ceph-monitor",
            Self::Osd => "ceph-osd",
            Self::S3Gateway => "ceph-gateway",
        }
    }

    fn in_cluster(name: &str) -> Result<Self> {
        Ok(match name {
            "node" => Self::Node,
            "etcd" => Self::Etcd,
            "mon" => Self::Monitor,
            "osd" => Self::Osd,
            "rgw" => Self::S3Gateway,
            _ => bail!("the cluster has a role, {name}, for which no faults are defined"),
        })
    }
}

impl Stage {
    /// Starts everything. An embedded store has its `nodes` share one data directory.
    pub(crate) async fn start(folder: &Path, embedded: bool, nodes: usize) -> Result<Self> {
        let legacy_address = free_address()?;
        let mut stage = Self {
            folder: folder.to_owned(),
            embedded,
            members: Vec::new(),
            legacy_url: format!("http://{legacy_address}"),
            access: Access {
                gateways: Vec::new(),
                owner_token: OWNER_TOKEN.into(),
                outsider_token: OUTSIDER_TOKEN.into(),
            },
            admin_urls: Vec::new(),
            admin_token: ADMIN_TOKEN.into(),
            launches: HashMap::new(),
            processes: Mutex::default(),
        };
        let legacy = Launch::new(LEGACY_HUB, binary("tessera-lab")?, folder.join("legacy-hub.log"))
            .args(["legacy-hub", "--listen", &legacy_address.to_string(), "--page-size", "50"])
            .args(["--operator-token", LEGACY_TOKEN, "--user", &format!("owner:{OWNER_TOKEN}")])
            .args(["--user", &format!("outsider:{OUTSIDER_TOKEN}")])
            .ready_when(Ready::Listening(legacy_address));
        stage.add(Role::Legacy, legacy, folder.join("legacy-hub")).await?;
        if embedded {
            stage.add_embedded_nodes(nodes).await?;
        } else {
            stage.add_cluster(nodes).await?;
        }
        Ok(stage)
    }

    async fn add(&mut self, role: Role, launch: Launch, data: PathBuf) -> Result<()> {
        let member = Member { name: launch.name.clone(), role, data };
        self.launches.insert(member.name.clone(), launch.arg("--data").arg(&member.data));
        self.revive(&member).await?;
        self.members.push(member);
        Ok(())
    }

    async fn add_embedded_nodes(&mut self, nodes: usize) -> Result<()> {
        for name in (0..nodes).map(|number| format!("node-{number}")) {
            let (address, admin_address) =
                (free_address()?.to_string(), free_address()?.to_string());
            let launch =
                Launch::new(&name, binary("tessera")?, self.folder.join(format!("{name}.log")))
                    .args(["serve", "--listen", &address, "--admin-listen", &admin_address])
                    .args(["--legacy", &self.legacy_url])
                    .envs([
                        ("TESSERA_ADMIN_TOKEN", ADMIN_TOKEN),
                        ("TESSERA_LEGACY_TOKEN", LEGACY_TOKEN),
                    ])
                    .envs(SETTINGS)
                    .ready_when(Ready::Answering(format!("http://{address}/health/ready")));
            self.add(Role::Node, launch, self.folder.join("store")).await?;
            self.access.gateways.push(format!("http://{address}"));
            self.admin_urls.push(format!("http://{admin_address}"));
        }
        Ok(())
    }

    async fn add_cluster(&mut self, nodes: usize) -> Result<()> {
        let nodes = nodes.to_string();
        let up = ["up", "--json", "--legacy", &self.legacy_url, "--nodes", &nodes];
        let up: ClusterUp = serde_json::from_str(&sandbox::run(self.cluster(&up)?).await?)?;
        (self.access.gateways, self.admin_urls) = (up.gateways, up.admin_urls);
        self.admin_token = up.admin_token;
        for ClusterProcess { name, role, data } in up.processes {
            self.members.push(Member { name, role: Role::in_cluster(&role)?, data });
        }
        Ok(())
    }

    fn cluster(&self, arguments: &[&str]) -> Result<Command> {
        let mut command = Command::new(binary("tessera-lab")?);
        command.arg("cluster").args(arguments).arg("--dir").arg(self.folder.join("cluster"));
        command.env("TESSERA_LEGACY_TOKEN", LEGACY_TOKEN).envs(SETTINGS);
        Ok(command)
    }

    pub(crate) fn with_role(&self, role: Role) -> Vec<&Member> {
        self.members.iter().filter(|member| member.role == role).collect()
    }

    /// A file through which the wrapper of `sandbox` and the faults talk about a member.
    pub(crate) fn control_file(&self, member: &Member, extension: &str) -> PathBuf {
        self.folder.join(format!("control/{}.{extension}", member.name))
    }

    fn pid(&self, member: &Member) -> Option<Pid> {
        let pid = fs::read_to_string(self.control_file(member, "pid")).ok()?;
        Pid::from_raw(pid.trim().parse().ok()?).filter(is_alive)
    }

    pub(crate) fn is_running(&self, member: &Member) -> bool {
        self.pid(member).is_some()
    }

    /// The group that owns the member's sockets.
    pub(crate) fn group(&self, member: &Member) -> Result<u32> {
        let pid = self.pid(member).with_context(|| format!("{} is not running", member.name))?;
        Ok(fs::metadata(format!("/proc/{}", pid.as_raw_nonzero()))?.gid())
    }

    /// Signals a member and its children, since etcd runs under its guard. Says whom.
    pub(crate) fn signal(&self, member: &Member, signal: Signal) -> Vec<Pid> {
        let Some(pid) = self.pid(member) else { return Vec::new() };
        let family = [vec![pid], children(pid)].concat();
        // This fails only if the process has just ended.
        family.iter().for_each(|&pid| _ = kill_process(pid, signal));
        family
    }

    /// Sends a signal, and waits for the member to end.
    pub(crate) async fn stop(&self, member: &Member, signal: Signal) -> Result<()> {
        let family = self.signal(member, signal);
        let deadline = Instant::now() + EXIT_PATIENCE;
        while family.iter().any(is_alive) {
            ensure!(Instant::now() < deadline, "{} outlived {signal:?}", member.name);
            sleep(Duration::from_millis(10)).await;
        }
        // Its id may soon be a stranger's.
        _ = fs::remove_file(self.control_file(member, "pid"));
        Ok(())
    }

    /// Starts a member unless it is running, whatever state its disk is in.
    pub(crate) async fn revive(&self, member: &Member) -> Result<()> {
        if self.is_running(member) {
            return Ok(());
        }
        match self.launches.get(&member.name) {
            Some(launch) => {
                let process = launch.clone().start().await?;
                self.processes.lock().insert(member.name.clone(), process);
            }
            None => _ = sandbox::run(self.cluster(&["start", &member.name])?).await?,
        }
        Ok(())
    }

    pub(crate) async fn shut_down(&self) -> Result<()> {
        self.processes.lock().clear();
        if !self.embedded {
            sandbox::run(self.cluster(&["down"])?).await?;
        }
        Ok(())
    }
}

/// A process has let go of its files and ports only when its last thread has ended.
fn is_alive(pid: &Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero()));
    status.is_ok_and(|status| !status.contains("(zombie)") || !status.contains("Threads:\t1\n"))
}

fn children(parent: Pid) -> Vec<Pid> {
    let line = format!("PPid:\t{}\n", parent.as_raw_nonzero());
    let child = |entry: fs::DirEntry| {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        fs::read_to_string(entry.path().join("status")).ok()?.contains(&line).then_some(pid)
    };
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(child).collect()
}
