//! The processes under test: a legacy hub, and a store that is embedded or a whole cluster.

pub(crate) mod panics;
pub(crate) mod sandbox;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use lab_cluster::{
    Cluster, LEGACY_TOKEN, Launch, Liar, Lifetime, Minio, Objects, Options, Plan, Process,
    ProcessEntry, Ready, Shape, binary, free_address,
};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, timeout};

use crate::keys::BUCKET;
use crate::run;
use crate::settings::{disk_settings, settings};
use crate::workload::Access;

const OWNER_TOKEN: &str = "torture-owner-token";
const OUTSIDER_TOKEN: &str = "torture-outsider-token";
/// When two are lost, the others have a choice of where to write.
const DISK_SERVERS: usize = 6;
const DRAIN_PATIENCE: Duration = Duration::from_secs(90);

/// What a process is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Node,
    Legacy,
    Minio,
    Etcd,
    Monitor,
    Osd,
    S3Gateway,
    Disk,
}

/// One process, over all its restarts.
#[derive(Debug)]
pub(crate) struct Member {
    pub name: String,
    pub role: Role,
    pub data: PathBuf,
    /// How to start it, unless it is the cluster's.
    launch: Option<Launch>,
}

/// All the processes of a run. Dropping it kills them.
pub(crate) struct Stage {
    pub folder: PathBuf,
    pub members: Vec<Member>,
    pub legacy_url: String,
    pub access: Access,
    pub admin_urls: Vec<String>,
    /// Where each node speaks S3, if the legacy store is a bucket.
    pub s3_urls: Vec<String>,
    /// The URLs of the gateways that send every long download away.
    pub fronts: Vec<String>,
    /// What stands between the nodes and the legacy hub, in a run in which that lies.
    pub liar: Option<Liar>,
    seed: u64,
    store: Mutex<PathBuf>,
    cluster: Option<Cluster>,
    processes: Mutex<HashMap<String, Process>>,
    /// The names of the members that are never started again.
    destroyed: Mutex<Vec<String>>,
}

impl Role {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Node => "node",
            Self::Legacy => "legacy-hub",
            Self::Minio => "minio",
            Self::Etcd => "etcd",
            Self::Monitor => "ceph-monitor",
            Self::Osd => "ceph-osd",
            Self::S3Gateway => "ceph-gateway",
            Self::Disk => "disk",
        }
    }

    fn in_cluster(name: &str) -> Result<Self> {
        Ok(match name {
            "node" => Self::Node,
            "etcd" => Self::Etcd,
            "mon" => Self::Monitor,
            "osd" => Self::Osd,
            "rgw" => Self::S3Gateway,
            "disk" => Self::Disk,
            _ => bail!("the cluster has a role, {name}, for which no faults are defined"),
        })
    }
}

impl Stage {
    /// Decides every name, folder and address, and starts no process.
    pub(crate) async fn lay_out(folder: &Path, options: &run::Options) -> Result<Self> {
        let (nodes, seed) = (options.nodes, options.shape.seed);
        std::fs::create_dir_all(folder.join("logs"))?;
        let legacy_address = free_address()?;
        let legacy_url = format!("http://{legacy_address}");
        let liar = match options.faults.iter().flatten().any(|kind| kind.is_lie()) {
            true => Some(Liar::in_front_of(&legacy_url).await?),
            false => None,
        };
        let mut stage = Self {
            folder: folder.to_owned(),
            members: Vec::new(),
            legacy_url,
            liar,
            seed,
            store: Mutex::new(folder.join("store")),
            access: Access {
                gateways: Vec::new(),
                owner_token: OWNER_TOKEN.into(),
                outsider_token: OUTSIDER_TOKEN.into(),
            },
            admin_urls: Vec::new(),
            s3_urls: Vec::new(),
            fronts: Vec::new(),
            cluster: None,
            processes: Mutex::default(),
            destroyed: Mutex::default(),
        };
        let legacy = stage
            .launch("legacy-hub", "tessera-lab")?
            .args(["legacy-hub", "--listen", &legacy_address.to_string(), "--page-size", "50"])
            .args(["--commit-delay", &humantime::format_duration(options.commit_delay).to_string()])
            // Gateways then have to pass the larger files on in parts.
            .args(["--multipart-threshold", "4MB", "--part-size", "3MB"])
            .args(["--operator-token", LEGACY_TOKEN, "--user", &format!("owner:{OWNER_TOKEN}")])
            .args(["--user", &format!("outsider:{OUTSIDER_TOKEN}")])
            .ready_when(Ready::Listening(legacy_address));
        if options.bucket {
            let minio = Minio::launch(legacy_address, folder, folder.join("logs/minio.log"))?;
            std::fs::create_dir_all(folder.join("minio").join(BUCKET))?;
            stage.add(Role::Minio, minio, folder.join("minio"))?;
            for _ in 0..nodes {
                stage.s3_urls.push(format!("http://{}", free_address()?));
            }
        } else {
            stage.add(Role::Legacy, legacy, folder.join("legacy-hub"))?;
        }
        if options.embedded {
            for number in 0..nodes {
                stage.add_embedded_node(&format!("node-{number}"))?;
            }
        } else {
            let shape = match options.objects {
                Objects::Ceph => Shape { nodes, cells: options.cells, ..Shape::default() },
                Objects::Disks => {
                    Shape { nodes, cells: 0, disks: DISK_SERVERS, ..Shape::default() }
                }
            };
            stage.add_cluster(shape, options.spare_groups, seed)?;
        }
        Ok(stage)
    }

    fn launch(&self, name: &str, program: &str) -> Result<Launch> {
        Ok(Launch::new(name, binary(program)?, self.folder.join(format!("logs/{name}.log"))))
    }

    fn add(&mut self, role: Role, launch: Launch, data: PathBuf) -> Result<()> {
        std::fs::create_dir_all(&data)?;
        self.members.push(Member { name: launch.name.clone(), role, data, launch: Some(launch) });
        Ok(())
    }

    fn add_embedded_node(&mut self, name: &str) -> Result<()> {
        let (launch, url, admin_url) = self.embedded_node(name)?;
        let s3_address = self.s3_addresses().into_iter().nth(self.admin_urls.len());
        let launch = launch.envs(s3_address.map(|it| ("TESSERA_S3_LISTEN", it)));
        self.access.gateways.push(url);
        self.admin_urls.push(admin_url);
        self.add(Role::Node, launch, self.store())
    }

    /// How to start a node once it has been given `--data`, and its public and admin URLs.
    pub(crate) fn embedded_node(&self, name: &str) -> Result<(Launch, String, String)> {
        let (address, admin_address) = (free_address()?.to_string(), free_address()?.to_string());
        let launch = self
            .launch(name, "tessera")?
            .args(["serve", "--listen", &address, "--admin-listen", &admin_address])
            .env("TESSERA_CREATE_STORE", "true")
            .envs(self.legacy_settings())
            .envs(settings(self.seed))
            .ready_when(Ready::Answering(format!("http://{address}/health/ready")));
        Ok((launch, format!("http://{address}"), format!("http://{admin_address}")))
    }

    /// The variables that put a node in front of the legacy store.
    fn legacy_settings(&self) -> Vec<(String, String)> {
        let url = self.liar.as_ref().map_or(&self.legacy_url, |liar| &liar.url);
        let settings = match self.s3_urls.is_empty() {
            true => vec![("TESSERA_LEGACY", url.clone())],
            false => vec![
                ("TESSERA_LEGACY_S3", url.clone()),
                ("TESSERA_LEGACY_BUCKET", format!("{BUCKET}:1")),
                ("TESSERA_LEGACY_ACCESS_KEY_ID", Minio::ACCESS_KEY_ID.into()),
                ("TESSERA_LEGACY_SECRET_ACCESS_KEY", Minio::SECRET_ACCESS_KEY.into()),
            ],
        };
        settings.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
    }

    fn s3_addresses(&self) -> Vec<String> {
        self.s3_urls.iter().map(|url| url.trim_start_matches("http://").to_owned()).collect()
    }

    /// The data directory of the embedded store.
    pub(crate) fn store(&self) -> PathBuf {
        self.store.lock().clone()
    }

    /// Gives nodes another data directory, from their next start on.
    pub(crate) fn move_store(&self, data: PathBuf) {
        *self.store.lock() = data;
    }

    fn add_cluster(&mut self, mut shape: Shape, spare_etcd_groups: usize, seed: u64) -> Result<()> {
        let (s3_addresses, mut environment) = (self.s3_addresses(), settings(seed));
        environment.extend(self.legacy_settings());
        environment.extend(disk_settings(seed).into_iter().filter(|_| shape.disks > 0));
        let legacy = environment.remove("TESSERA_LEGACY");
        // A front needs a choice of two other nodes, or a fault of one would leave it none.
        let fronts = usize::from(shape.nodes >= 3);
        let options = Options {
            legacy,
            s3_addresses,
            environment,
            fronts,
            spare_etcd_groups,
            ..Options::default()
        };
        shape.etcd_groups += spare_etcd_groups;
        let plan = Plan::on_this_machine(shape, options)?;
        let cluster = Cluster::lay_out(&self.folder, plan, Lifetime::Ours)?;
        let description = cluster.describe();
        (self.access.gateways, self.admin_urls) = (description.gateways, description.admin_urls);
        self.fronts = self.access.gateways[..fronts].to_vec();
        for ProcessEntry { name, role, data, .. } in description.processes {
            self.members.push(Member { name, role: Role::in_cluster(&role)?, data, launch: None });
        }
        self.cluster = Some(cluster);
        Ok(())
    }

    /// Starts everything for the first time.
    pub(crate) async fn open(&self) -> Result<()> {
        for member in self.members.iter().filter(|member| member.launch.is_some()) {
            self.start(member).await?;
        }
        if let Some(cluster) = &self.cluster {
            cluster.found_etcd_groups()?;
            cluster.up().await?;
        }
        Ok(())
    }

    pub(crate) fn cluster(&self) -> Option<&Cluster> {
        self.cluster.as_ref()
    }

    pub(crate) fn etcd_group_of(&self, member: &Member) -> Option<usize> {
        let cluster = self.cluster()?;
        (0..cluster.etcd_group_count()).find(|&it| cluster.etcd_members(it).contains(&member.name))
    }

    pub(crate) fn is_embedded(&self) -> bool {
        self.cluster.is_none()
    }

    pub(crate) fn with_role(&self, role: Role) -> Vec<&Member> {
        self.members.iter().filter(|member| member.role == role).collect()
    }

    /// A file through which a fault controls a member.
    pub(crate) fn control_file(&self, member: &Member, extension: &str) -> PathBuf {
        self.folder.join(format!("control/{}.{extension}", member.name))
    }

    fn cluster_of(&self, member: &Member) -> Option<&Cluster> {
        self.cluster.as_ref().filter(|_| member.launch.is_none())
    }

    /// The member's process id, if it is running.
    pub(crate) fn pid(&self, member: &Member) -> Option<u32> {
        if let Some(cluster) = self.cluster_of(member) {
            let mut processes = cluster.describe().processes.into_iter();
            return processes.find(|process| process.name == member.name)?.pid;
        }
        let mut processes = self.processes.lock();
        let process = processes.get_mut(&member.name)?;
        process.is_running().then(|| process.pid())
    }

    pub(crate) fn signal(&self, member: &Member, signal: Signal) {
        let pid = self.pid(member).and_then(|pid| Pid::from_raw(pid as i32));
        // This fails only if the process has just ended.
        _ = pid.map(|pid| kill_process(pid, signal));
    }

    /// Sends SIGTERM, and waits for the member to end.
    pub(crate) async fn drain(&self, member: &Member) -> Result<()> {
        self.signal(member, Signal::TERM);
        let ended = async {
            while self.pid(member).is_some() {
                sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(DRAIN_PATIENCE, ended).await.context("it outlived SIGTERM")
    }

    /// Crashes these members, all at once. They are gone when this returns.
    pub(crate) async fn kill(&self, members: &[&Member]) -> Result<()> {
        members.iter().for_each(|member| self.signal(member, Signal::KILL));
        for member in members {
            match self.cluster_of(member) {
                Some(cluster) => cluster.kill(&member.name).await?,
                None => drop(self.processes.lock().remove(&member.name)),
            }
        }
        Ok(())
    }

    /// Crashes these members for good.
    pub(crate) async fn destroy(&self, members: &[&Member]) -> Result<()> {
        self.destroyed.lock().extend(members.iter().map(|member| member.name.clone()));
        self.kill(members).await
    }

    pub(crate) fn is_destroyed(&self, member: &Member) -> bool {
        self.destroyed.lock().contains(&member.name)
    }

    /// Starts these members, all at once as machines boot, whatever state their disks are in.
    pub(crate) async fn revive(&self, members: &[&Member]) -> Result<()> {
        let members = members.iter().filter(|member| !self.is_destroyed(member));
        try_join_all(members.map(|member| self.start(member))).await.map(drop)
    }

    async fn start(&self, member: &Member) -> Result<()> {
        if let Some(cluster) = self.cluster_of(member) {
            cluster.start(&member.name).await?;
        } else if let (Some(launch), None) = (&member.launch, self.pid(member)) {
            let data = if member.role == Role::Node { self.store() } else { member.data.clone() };
            let flag = (member.role != Role::Minio).then_some("--data");
            let process = launch.clone().args(flag).arg(data).start().await?;
            self.processes.lock().insert(member.name.clone(), process);
        }
        Ok(())
    }
}
