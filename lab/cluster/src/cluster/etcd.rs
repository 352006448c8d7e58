//! etcd members, each under the guard that production uses.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::future::try_join_all;
use tessera_etcd_guard::Disk;
use tessera_metadata::EtcdSettings;

use super::tracked::Tracked;
use super::{Cluster, Daemon, Role};
use crate::Detour;
use crate::Launch;

/// etcd's heap is small and turns over quickly, so by default Go collects it many times a second.
const GARBAGE_PERCENT: usize = 400;
/// Go takes every core of the machine for its own, and then spends its time waking idle threads.
const MOST_CORES: usize = 4;

const ELECTION_PATIENCE: Duration = Duration::from_secs(60);

impl Cluster {
    /// What a client of this cluster's etcd groups needs. It has the members' first addresses.
    pub fn etcd_config(&self) -> EtcdSettings {
        let url = |member: &Daemon| {
            let detour = self.detours.get(&member.name);
            self.plan.url(member, detour.map_or(member.address, |it| it.address))
        };
        let urls = |members: Vec<&Daemon>| members.into_iter().map(url).collect();
        let bucketed_tables =
            if self.plan.options.bucketed { vec!["pack".into(), "hint".into()] } else { vec![] };
        let configured = self.etcd_group_count() - self.plan.options.spare_etcd_groups;
        EtcdSettings {
            bucketed_tables,
            groups: self.plan.etcd_groups().take(configured).map(urls).collect(),
            tls: self.tls(),
            ..EtcdSettings::default()
        }
    }

    pub(super) async fn lay_detours(&mut self) -> Result<()> {
        let delay = self.plan.options.etcd_delay;
        for member in Vec::from_iter(self.plan.etcd_groups().flatten().filter(|_| !delay.is_zero()))
        {
            self.detours.insert(member.name.clone(), Detour::to(member.address, delay).await?);
        }
        Ok(())
    }

    /// How many etcd groups there are, the spare ones included.
    pub fn etcd_group_count(&self) -> usize {
        self.plan.etcd_groups().count()
    }

    /// The names of a group's members.
    pub fn etcd_members(&self, group: usize) -> Vec<String> {
        self.plan.with_role(Role::Etcd { group }).iter().map(|it| it.name.clone()).collect()
    }

    /// Destroys a group that the store does not use, and founds an empty one at its addresses.
    pub async fn found_etcd_group_again(&self, group: usize) -> Result<()> {
        let members = self.plan.with_role(Role::Etcd { group });
        fs::write(self.founding_mark(group), "")?;
        try_join_all(members.iter().map(|member| self.kill(&member.name))).await?;
        for member in &members {
            self.empty_disk(&member.name)?;
            Disk(self.data(&member.name)).mark_new()?;
        }
        try_join_all(members.iter().map(|member| self.within_patience(member, false))).await?;
        Ok(fs::remove_file(self.founding_mark(group))?)
    }

    /// The members of each group that is not being founded again. No node should wait for the others.
    pub(super) fn founded_etcd_groups(&self) -> impl Iterator<Item = Vec<&Daemon>> {
        let groups = self.plan.etcd_groups().enumerate();
        groups.filter(|(group, _)| !self.founding_mark(*group).exists()).map(|(_, members)| members)
    }

    fn founding_mark(&self, group: usize) -> PathBuf {
        self.run_file(&format!("group-{group}.founding"))
    }

    /// The name of a group's leader. It waits for an election to end.
    pub async fn etcd_leader(&self, group: usize) -> Result<String> {
        let (http, began) = (reqwest::Client::builder().no_proxy().build()?, Instant::now());
        while began.elapsed() < ELECTION_PATIENCE {
            for member in self.plan.with_role(Role::Etcd { group }) {
                let metrics = http.get(self.plan.url(member, member.address) + "/metrics").send();
                if metrics.await?.text().await?.contains("\netcd_server_is_leader 1") {
                    return Ok(member.name.clone());
                }
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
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
        let mut launch = self
            .launch_tessera(name)?
            .args([
                "etcd",
                "run",
                "--name",
                name,
                "--group",
                &format!("{:08x}-{group}", self.plan.id),
            ])
            .args(self.member_flags(daemon)?)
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
