//! Tessera's own nodes.

use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use tessera_objects::S3Settings;

use super::{Cluster, Daemon, Role};
use crate::{LEGACY_TOKEN, Launch};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize)]
struct Configuration {
    partitions: u16,
    etcd: toml::Table,
    cells: Vec<toml::Table>,
}

/// The settings that differ from their defaults. An older build refuses a setting that it does not
/// know, so leaving the others out lets it read the same file.
fn without_defaults<S: Default + Serialize>(settings: &S) -> Result<toml::Table> {
    let (mut table, defaults) =
        (toml::Table::try_from(settings)?, toml::Table::try_from(S::default())?);
    table.retain(|name, value| defaults.get(name) != Some(value));
    Ok(table)
}

impl Cluster {
    /// A configuration file with which `tessera serve` joins this cluster, knowing of `cells` and
    /// of its own disks, if it has any.
    pub fn node_configuration(&self, cells: Vec<S3Settings>) -> Result<String> {
        let (partitions, etcd) =
            (self.plan.options.partitions, without_defaults(&self.etcd_config())?);
        let mut cells: Vec<_> = cells.iter().map(without_defaults).collect::<Result<_>>()?;
        cells.extend(self.plan.has_disks().then(|| toml::toml! { disks = true }));
        Ok(toml::to_string(&Configuration { partitions, etcd, cells })?)
    }

    pub(super) fn configuration_of_node(&self, number: usize) -> Result<String> {
        let cells = (0..self.plan.cells).map(|cell| self.cell(cell).client_configuration(number));
        self.node_configuration(cells.collect())
    }

    pub(super) fn prepare_node(&self, daemon: &Daemon) -> Result<Launch> {
        let Role::Node { number, gateway, worker } = daemon.role else {
            unreachable!("not a node")
        };
        let file = self.run_file(&format!("{}.toml", daemon.name));
        std::fs::write(&file, self.configuration_of_node(number)?)?;

        let worker = worker || self.plan.options.all_nodes_work;
        let roles = [gateway.then_some("gateway"), worker.then_some("worker")];
        let roles = roles.into_iter().flatten().collect::<Vec<_>>().join(",");
        let mut launch = self
            .launch_tessera(&daemon.name)?
            .args(["serve", "--name", &daemon.name, "--roles", &roles])
            .args(["--listen", &daemon.address.to_string()])
            .args(["--admin-listen", &daemon.second_address().to_string()])
            .arg("--config")
            .arg(file)
            .arg("--data")
            .arg(self.data(&daemon.name))
            .env("TESSERA_CREATE_STORE", "true")
            .env("TESSERA_ADMIN_TOKEN", self.admin_token());
        if self.plan.has_disks() {
            launch = launch.envs(self.disk_keys());
        }
        // On one machine, each disk server stands for another.
        let beside = |disk: &&Daemon| disk.machine == daemon.machine;
        let disks = Vec::from_iter(self.plan.with_role(Role::Disk).into_iter().filter(beside));
        let paired = disks.get(number).filter(|_| self.plan.options.pairs_nodes_with_disks);
        if let Some(disk) = paired.or(disks.first().filter(|_| disks.len() == 1)) {
            launch = launch.env("TESSERA_MACHINE", &disk.name);
        }
        // A variable and not a flag, since older builds are started in the same way.
        if number < self.plan.options.fronts {
            launch = launch.env("TESSERA_FRONT", "true");
        } else if self
            .plan
            .options
            .environment
            .get("TESSERA_LAB_STEERING")
            .is_none_or(|it| it != "off")
        {
            launch = launch.env("TESSERA_DIRECT_URL", self.plan.url(daemon, daemon.address));
        }
        if let Some(address) = self.plan.options.s3_addresses.get(number) {
            launch = launch.args(["--s3-listen", address]);
        }
        if let Some(legacy) = &self.plan.options.legacy {
            let token = self.plan.options.environment.get("TESSERA_LEGACY_TOKEN");
            let token = token.map_or(LEGACY_TOKEN, String::as_str);
            launch = launch.args(["--legacy", legacy]).env("TESSERA_LEGACY_TOKEN", token);
        }
        Ok(launch)
    }

    pub(super) async fn node_serves(&self, daemon: &Daemon) -> bool {
        let probe = async {
            let http = reqwest::Client::builder().no_proxy().timeout(PROBE_TIMEOUT).build()?;
            http.get(format!("http://{}/health/ready", daemon.address))
                .send()
                .await?
                .error_for_status()
        };
        probe.await.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_is_described_without_the_settings_that_older_builds_lack() {
        let cell = S3Settings { bucket: "packs".into(), ..S3Settings::default() };
        assert_eq!(without_defaults(&cell).unwrap().to_string(), "bucket = \"packs\"\n");
    }
}
