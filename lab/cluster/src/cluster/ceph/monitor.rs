//! Ceph's monitors. One with an empty disk copies the others' store before it votes.

use anyhow::Result;

use super::{Cell, write_durably};
use crate::Launch;
use crate::cluster::Daemon;
use crate::cluster::start::Circumstances;

pub(super) fn address(monitor: &Daemon) -> String {
    format!("[v2:{}]", monitor.address)
}

impl Cell<'_> {
    pub(in crate::cluster) async fn prepare_monitor(
        self,
        daemon: &Daemon,
        circumstances: Circumstances,
    ) -> Result<Launch> {
        let data = self.cluster.data(&daemon.name);
        let (made, store) = (data.join("made"), data.join("store"));
        let identity = ["--id", &daemon.name, "--mon-data", &store.display().to_string()];
        // A damaged store is thrown away only while the others hold a quorum without it.
        let is_damaged = circumstances.keeps_failing && self.ceph(&["quorum_status"]).await.is_ok();
        if is_damaged || !made.exists() {
            self.cluster.empty_disk(&daemon.name)?;
            let map = data.join("monmap").display().to_string();
            let mut arguments =
                vec!["--create".to_owned(), "--fsid".to_owned(), self.fsid(), map.clone()];
            for monitor in self.monitors() {
                arguments.extend(["--addv".to_owned(), monitor.name.clone(), address(monitor)]);
            }
            self.tool("monmaptool", &arguments.iter().map(String::as_str).collect::<Vec<_>>())
                .await?;
            self.tool("ceph-mon", &[&identity[..], &["--mkfs", "--monmap", &map]].concat()).await?;
            write_durably(&made, "")?;
        }
        Ok(self.launch(daemon, "ceph-mon")?.args(identity))
    }

    pub(in crate::cluster) async fn monitor_serves(self, daemon: &Daemon) -> bool {
        let status =
            self.ceph(&["quorum_status", "-m", &address(daemon)]).await.unwrap_or_default();
        status["quorum_names"]
            .as_array()
            .is_some_and(|names| names.iter().any(|name| *name == daemon.name))
    }
}
