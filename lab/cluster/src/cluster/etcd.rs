//! etcd members, each under the guard that production uses.

use std::fs;

use anyhow::{Result, bail};
use tessera_etcd_guard::Disk;
use tessera_metadata::EtcdSettings;

use super::tracked::Tracked;
use super::{Cluster, Daemon, Role};
use crate::Launch;

/// etcd's heap is small and turns over quickly, so by default Go collects it many times a second.
const GARBAGE_PERCENT: usize = 400;
/// Go takes every core of the machine for its own, and then spends its time waking idle threads.
const MOST_CORES: usize = 4;

impl Cluster {
    /// What a client of this cluster's etcd groups needs.
    pub fn etcd_config(&self) -> EtcdSettings {
        let urls =
            |members: Vec<&Daemon>| members.iter().map(|m| self.plan.url(m, m.address)).collect();
        let bucketed_tables =
            if self.plan.options.bucketed { vec!["pack".into(), "hint".into()] } else { vec![] };
        EtcdSettings {
            bucketed_tables,
            groups: self.plan.etcd_groups().map(urls).collect(),
            tls: self.tls(),
            ..EtcdSettings::default()
        }
    }

    /// The name of a group's leader.
    pub async fn etcd_leader(&self, group: usize) -> Result<String> {
        let http = reqwest::Client::builder().no_proxy().build()?;
        for member in self.plan.with_role(Role::Etcd { group }) {
            let metrics = http.get(self.plan.url(member, member.address) + "/metrics").send();
            if metrics.await?.text().await?.contains("\netcd_server_is_leader 1") {
                return Ok(member.name.clone());
            }
        }
        bail!("etcd group {group} has no leader")
    }

    /// Says that the etcd groups have never run. Saying it of a group that has, on a machine with
    /// an empty disk, is the very mistake that the guard exists to prevent.
    pub fn found_etcd_groups(&self) -> Result<()> {
        let members = self.daemons_here().filter(|daemon| matches!(daemon.role, Role::Etcd { .. }));
        for disk in members.map(|member| Disk(self.data(&member.name))) {
            if !disk.holds_a_member() {
                disk.mark_new()?;
            }
        }
        Ok(())
    }

    pub(super) fn prepare_etcd(&self, daemon: &Daemon, group: usize) -> Result<Launch> {
        let name = &daemon.name;
        let member = |member: &Daemon| {
            let [client, peer] =
                [member.address, member.second_address()].map(|at| self.plan.url(member, at));
            format!("--member={}={client},{peer}", member.name)
        };
        let mut launch = self
            .launch_tessera(daemon)?
            .args([
                "etcd",
                "run",
                "--name",
                name,
                "--group",
                &format!("{:08x}-{group}", self.plan.id),
            ])
            .args(self.plan.with_role(daemon.role).into_iter().map(member))
            .arg("--data")
            .arg(self.data(name))
            .arg("--etcd")
            .arg(lab_tools::etcd()?.program("etcd"))
            .arg("--pid-file")
            .arg(self.run_file(&format!("{name}.serving")));
        let cores = std::thread::available_parallelism()?.get().min(MOST_CORES);
        let settings = [("GOMAXPROCS", cores), ("GOGC", GARBAGE_PERCENT)];
        let unset = settings.into_iter().filter(|(name, _)| std::env::var_os(name).is_none());
        launch = launch.envs(unset.map(|(name, value)| (name, value.to_string())));
        if let Some(tls) = self.tls() {
            launch = launch.arg("--tls-ca").arg(tls.ca);
            launch = launch
                .arg("--tls-certificate")
                .args(tls.certificate)
                .arg("--tls-key")
                .args(tls.key);
        }
        Ok(launch.arg("--").args(&self.plan.options.etcd_flags))
    }

    /// The etcd under `guard`, once it votes and answers.
    pub(super) fn guarded_etcd(&self, name: &str, guard: &Tracked) -> Option<Tracked> {
        let pid = fs::read_to_string(self.run_file(&format!("{name}.serving"))).ok()?;
        Tracked::of(pid.trim().parse().ok()?)
            .filter(|etcd| etcd.is_alive() && etcd.is_child_of(guard))
    }
}
