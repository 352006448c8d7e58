//! Three PostgreSQL servers under Patroni, with the etcd group that elects their primary.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rustix::process::{Pid, Signal, getuid, kill_process};
use serde_json::json;
use tempfile::TempDir;

use crate::{Cluster, Launch, Options, Process, Ready, Shape, free_address};

/// PostgreSQL refuses to run as root.
const AS_NOBODY: [&str; 4] =
    ["--reuid=65534", "--regid=65534", "--clear-groups", "--pdeathsig=KILL"];

struct Server {
    patroni: Process,
    address: SocketAddr,
    api: String,
    data: PathBuf,
}

/// Dropping it kills them all.
pub struct PostgresGroup {
    servers: Vec<Server>,
    _elections: Cluster,
    _folder: TempDir,
}

impl PostgresGroup {
    /// Starts a group whose primary is replaced once it has been silent for `lease_seconds`.
    /// Patroni's documentation allows no less than 20.
    pub async fn start(lease_seconds: u64) -> Result<Self> {
        let shape = Shape { nodes: 0, workers: 0, etcd_groups: 1, cells: 0, monitors: 0, osds: 0 };
        let elections = Cluster::temporary(shape, Options::default()).await?;
        let voters: Vec<_> = elections.etcd_config().groups[0]
            .iter()
            .map(|url| url.replace("http://", ""))
            .collect();
        let (tools, folder) = (lab_tools::postgres()?, TempDir::with_prefix("tessera-postgres-")?);
        fs::set_permissions(folder.path(), fs::Permissions::from_mode(0o777))?;
        let mut servers = Vec::new();
        for number in 0..3 {
            let (name, address, api) =
                (format!("postgres-{number}"), free_address()?, free_address()?);
            let (data, file) =
                (folder.path().join(&name), folder.path().join(format!("{name}.yaml")));
            let settings = json!({
                "scope": "records",
                "name": name,
                "restapi": {"listen": api, "connect_address": api},
                "etcd3": {"hosts": voters},
                "watchdog": {"mode": "off"},
                "bootstrap": {
                    "initdb": ["data-checksums", {"locale": "C"}],
                    "pg_hba": ["host all all 127.0.0.1/32 trust", "host replication all 127.0.0.1/32 trust"],
                    "dcs": {
                        "ttl": lease_seconds,
                        "loop_wait": (lease_seconds / 10).max(1),
                        "retry_timeout": (lease_seconds / 6).max(1),
                        "synchronous_mode": true,
                        "synchronous_mode_strict": true,
                        "postgresql": {"use_pg_rewind": true},
                    },
                },
                "postgresql": {
                    "listen": address,
                    "connect_address": address,
                    "data_dir": data,
                    "bin_dir": tools.root().join("usr/lib/postgresql/15/bin"),
                    "pgpass": folder.path().join(format!("{name}.pgpass")),
                    "authentication": {"superuser": {"username": "postgres"}, "replication": {"username": "replicator"}},
                    "parameters": {"shared_buffers": "1GB", "unix_socket_directories": "", "jit": "off"},
                },
            });
            fs::write(&file, settings.to_string())?;
            let launch =
                Launch::new(&name, "/usr/bin/setpriv", folder.path().join(format!("{name}.log")))
                    .args(AS_NOBODY.iter().filter(|_| getuid().is_root()))
                    .args([tools.program("python3"), tools.program("patroni"), file])
                    .envs(tools.environment())
                    .ready_when(Ready::Answering(format!("http://{api}/readiness")));
            servers.push(Server {
                patroni: launch.start().await?,
                address,
                api: format!("http://{api}"),
                data,
            });
        }
        let group = Self { servers, _elections: elections, _folder: folder };
        group.wait_until_whole().await?;
        Ok(group)
    }

    /// What a client needs.
    pub fn connection_strings(&self) -> Vec<String> {
        let string = |server: &Server| {
            format!("host={} port={} user=postgres", server.address.ip(), server.address.port())
        };
        self.servers.iter().map(string).collect()
    }

    /// A server's disk.
    pub fn data(&self, number: usize) -> PathBuf {
        self.servers[number].data.clone()
    }

    /// The server that has a role: `primary`, `sync` or `async`.
    pub async fn find(&self, role: &str) -> Result<usize> {
        let http = reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(2)).build()?;
        for (number, server) in self.servers.iter().enumerate() {
            let answer = http.get(format!("{}/{role}", server.api)).send().await;
            if answer.is_ok_and(|answer| answer.status().is_success()) {
                return Ok(number);
            }
        }
        bail!("no server is the {role}")
    }

    /// Waits until every role is filled.
    pub async fn wait_until_whole(&self) -> Result<()> {
        let began = Instant::now();
        for role in ["primary", "sync", "async"] {
            while self.find(role).await.is_err() {
                ensure!(began.elapsed().as_secs() < 180, "no server became the {role}");
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        }
        Ok(())
    }

    /// A server's Patroni, its postmaster and that one's children.
    pub fn pids(&self, number: usize) -> Vec<u32> {
        let numbers = |path: PathBuf| -> Vec<u32> {
            let text = fs::read_to_string(path).unwrap_or_default();
            text.split_whitespace().map_while(|word| word.parse().ok()).collect()
        };
        let server = &self.servers[number];
        let mut pids = vec![server.patroni.pid()];
        // After a crash the file names a process that is gone, or is by now a stranger.
        let is_ours = |pid: &&u32| {
            fs::read_link(format!("/proc/{pid}/cwd")).is_ok_and(|folder| folder == server.data)
        };
        if let Some(&pid) = numbers(server.data.join("postmaster.pid")).first().filter(is_ours) {
            pids.push(pid);
            pids.extend(numbers(format!("/proc/{pid}/task/{pid}/children").into()));
        }
        pids
    }

    /// Freezes all of a server.
    pub fn pause(&self, number: usize) {
        self.signal(number, Signal::STOP);
    }

    /// Wakes it.
    pub fn resume(&self, number: usize) {
        self.signal(number, Signal::CONT);
    }

    /// Crashes all of a server.
    pub fn kill(&self, number: usize) {
        self.signal(number, Signal::KILL);
    }

    /// Brings a crashed server back.
    pub async fn restart(&mut self, number: usize) -> Result<()> {
        self.servers[number].patroni.restart().await
    }

    fn signal(&self, number: usize, signal: Signal) {
        for pid in self.pids(number).into_iter().filter_map(|pid| Pid::from_raw(pid as i32)) {
            // This fails only for a process that has just ended.
            let _ = kill_process(pid, signal);
        }
    }
}

impl Drop for PostgresGroup {
    fn drop(&mut self) {
        (0..self.servers.len()).for_each(|number| self.kill(number));
    }
}
