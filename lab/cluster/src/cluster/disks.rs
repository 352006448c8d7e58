//! Tessera's own disk servers. Each has one disk, which is its folder, and counts as a machine.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;

use super::{Cluster, Daemon, Role};
use crate::Launch;

/// The key with which the nodes of every cluster read and write on its disks.
pub const DISK_KEY: &str = "laboratory-disk-key-0123456789abcdef";
/// The key with which they delete there.
pub const DISK_DELETE_KEY: &str = "laboratory-disk-delete-key-0123456789";

impl Cluster {
    /// The names of the disk servers, by which they are killed, paused, resumed and started.
    pub fn disk_servers(&self) -> Vec<String> {
        self.plan.with_role(Role::Disk).iter().map(|it| it.name.clone()).collect()
    }

    /// Where each of those listens.
    pub fn disk_addresses(&self) -> Vec<SocketAddr> {
        self.plan.with_role(Role::Disk).iter().map(|it| it.address).collect()
    }

    /// The variables that a process needs to use this cluster's disks.
    pub fn disk_keys(&self) -> Vec<(&'static str, String)> {
        let keys = [("TESSERA_DISK_KEY", DISK_KEY), ("TESSERA_DISK_DELETE_KEY", DISK_DELETE_KEY)];
        let chosen = |name| self.plan.options.environment.get(name).cloned();
        keys.map(|(name, usual)| (name, chosen(name).unwrap_or(usual.into()))).into()
    }

    /// How to start a disk server of this store on `disk`. The plan need not have it, so this also
    /// serves to add a machine. `name` is that of the process, of its log and of its machine.
    pub fn launch_disk_server(
        &self,
        name: &str,
        disk: &Path,
        address: SocketAddr,
    ) -> Result<Launch> {
        let file = self.run_file(&format!("{name}.toml"));
        std::fs::write(&file, self.configuration_of_node(0)?)?;
        Ok(self
            .launch_tessera(name)?
            .args(["disk", "serve", "--machine", name, "--listen", &address.to_string()])
            .arg("--config")
            .arg(file)
            .arg("--disk")
            .arg(disk)
            .envs(self.disk_keys()))
    }

    pub(super) fn prepare_disk(&self, daemon: &Daemon) -> Result<Launch> {
        let launch =
            self.launch_disk_server(&daemon.name, &self.data(&daemon.name), daemon.address)?;
        let advertised = self.plan.options.advertised.get(&daemon.name);
        let launch = launch.args(advertised.map(|it| format!("--advertise={it}")));
        let zone = self.plan.options.zones.get(&daemon.machine);
        Ok(launch.args(zone.into_iter().flat_map(|zone| ["--zone", zone])))
    }
}
