//! One real etcd group with no nodes, for benchmarks of what it holds.

use std::sync::Arc;

use anyhow::{Context, Result};
use lab_cluster::{Cluster, Options, Shape};
use serde_json::{Value, json};
use tessera_metadata::EtcdEngine;
use tessera_metadata::engine::Engine;

pub(super) struct EtcdGroup {
    cluster: Cluster,
    pub(super) engine: Arc<dyn Engine>,
}

impl EtcdGroup {
    /// Pack records and hints are bucketed, as in a large store.
    pub(super) async fn start() -> Result<Self> {
        let shape = Shape {
            nodes: 0,
            workers: 0,
            etcd_groups: 1,
            cells: 0,
            monitors: 0,
            osds: 0,
            disks: 0,
        };
        let options = Options { bucketed: true, ..Options::default() };
        let cluster = Cluster::temporary(shape, options).await?;
        Ok(Self { engine: EtcdEngine::connect(cluster.etcd_config()).await?, cluster })
    }

    /// The bytes that a member's database has in use once old revisions have been dropped.
    pub(super) async fn used_bytes(&self) -> Result<f64> {
        let status = self.post("maintenance/status", json!({})).await?;
        let revision = &status["header"]["revision"];
        self.post("kv/compaction", json!({ "revision": revision, "physical": true })).await?;
        // etcd updates this figure when it next commits a batch.
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        let status = self.post("maintenance/status", json!({})).await?;
        Ok(status["dbSizeInUse"].as_str().context("no size")?.parse()?)
    }

    /// The most memory that any member has had since [`Self::reset_peak_memory`].
    pub(super) fn peak_memory_bytes(&self) -> Result<f64> {
        let peaks = self.pids().map(crate::processes::peak_memory_bytes);
        Ok(peaks.collect::<Result<Vec<_>>>()?.into_iter().max().unwrap_or(0) as f64)
    }

    pub(super) fn reset_peak_memory(&self) -> Result<()> {
        self.pids().try_for_each(|pid| Ok(std::fs::write(format!("/proc/{pid}/clear_refs"), "5")?))
    }

    fn pids(&self) -> impl Iterator<Item = u32> {
        self.cluster.describe().processes.into_iter().filter_map(|member| member.pid)
    }

    async fn post(&self, method: &str, body: Value) -> Result<Value> {
        let url = format!("{}/v3/{method}", self.cluster.etcd_config().groups[0][0]);
        let http = reqwest::Client::builder().no_proxy().build()?;
        Ok(http.post(url).json(&body).send().await?.json().await?)
    }
}
