//! Ceph's storage daemons.
//!
//! Invariant (saved): a disk that has lost data never returns under its old id. Ceph would take
//! its word that the writes which it once acknowledged never happened.
//!
//! Each start is counted on the disk and then with the monitors, so a disk that is behind their
//! count is empty or old. A copy made since the daemon last started cannot be told this way.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{Cell, write_durably};
use crate::Launch;
use crate::cluster::Daemon;
use crate::cluster::start::Circumstances;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Start {
    id: u64,
    number: u64,
    /// The map in which this id last came up before this start.
    earlier_epoch: u64,
}

impl Cell<'_> {
    pub(in crate::cluster) async fn prepare_osd(
        self,
        daemon: &Daemon,
        circumstances: Circumstances,
    ) -> Result<Option<Launch>> {
        let on_disk = self.last_start(daemon);
        if circumstances.alone {
            let start = on_disk.context("an empty disk needs the monitors; start them first")?;
            return self.launch_osd(daemon, start.id).map(Some);
        }
        let Ok(witnessed) = self.recall(&daemon.name).await else { return Ok(None) };
        let witnessed: Option<Start> = serde_json::from_value(witnessed)?;
        let is_current =
            |start: &Start| witnessed.is_none_or(|witnessed| start.number >= witnessed.number);
        // A damaged disk is thrown away only while every other is in service.
        let is_damaged =
            circumstances.keeps_failing && self.osds_up().await + 1 >= self.osd_count();

        // Monitors that are in an election are asked again.
        let started = async {
            let id = match on_disk.filter(|start| is_current(start) && !is_damaged) {
                Some(start) => start.id,
                None => self.replace_disk(daemon, witnessed).await?,
            };
            let number = on_disk.into_iter().chain(witnessed).map(|start| start.number).max();
            let earlier_epoch = self.up_since(id).await?.unwrap_or(0);
            let start = json!(Start { id, number: number.unwrap_or(0) + 1, earlier_epoch });
            write_durably(&self.cluster.data(&daemon.name).join("last-start"), &start.to_string())?;
            self.note(&daemon.name, &start).await?;
            self.launch_osd(daemon, id)
        };
        Ok(started.await.inspect_err(|error| eprintln!("{}: {error:#}", daemon.name)).ok())
    }

    pub(in crate::cluster) async fn osd_serves(self, daemon: &Daemon) -> bool {
        let Some(start) = self.last_start(daemon) else { return false };
        self.up_since(start.id)
            .await
            .ok()
            .flatten()
            .is_some_and(|epoch| epoch > start.earlier_epoch)
    }

    pub(super) async fn drop_cache(self, daemon: &Daemon) -> Result<()> {
        let id = self.last_start(daemon).context("the storage daemon has never started")?.id;
        self.ceph(&["tell", &format!("osd.{id}"), "cache", "drop"]).await.map(drop)
    }

    /// Sends the old id's data elsewhere, and makes the disk anew under another. The old id is
    /// never declared lost: what only it and an absent disk hold must wait for that disk.
    async fn replace_disk(self, daemon: &Daemon, old: Option<Start>) -> Result<u64> {
        if let Some(old) = old {
            self.ceph(&["osd", "out", &old.id.to_string()]).await?;
            self.ceph(&["osd", "crush", "remove", &format!("osd.{}", old.id)]).await?;
        }
        self.cluster.empty_disk(&daemon.name)?;
        let uuid = std::fs::read_to_string("/proc/sys/kernel/random/uuid")?;
        let id =
            self.ceph(&["osd", "new", uuid.trim()]).await?["osdid"].as_u64().context("no id")?;
        let data = self.cluster.data(&daemon.name).display().to_string();
        let identity = ["--id", &id.to_string(), "--osd-data", &data, "--osd-uuid", uuid.trim()];
        self.tool("ceph-osd", &[&identity[..], &["--mkfs", "--no-mon-config"]].concat()).await?;
        Ok(id)
    }

    async fn up_since(self, id: u64) -> Result<Option<u64>> {
        let info = self.ceph(&["osd", "info", &id.to_string()]).await?;
        Ok(info["up_from"].as_u64().filter(|_| info["up"] == 1))
    }

    fn last_start(self, daemon: &Daemon) -> Option<Start> {
        serde_json::from_slice(
            &std::fs::read(self.cluster.data(&daemon.name).join("last-start")).ok()?,
        )
        .ok()
    }

    fn launch_osd(self, daemon: &Daemon, id: u64) -> Result<Launch> {
        let host = daemon.address.ip().to_string();
        Ok(self
            .launch(daemon, "ceph-osd")?
            .args([
                "--id",
                &id.to_string(),
                "--public-addr",
                &host,
                "--cluster-addr",
                &host,
                "--osd-data",
            ])
            .arg(self.cluster.data(&daemon.name)))
    }
}
