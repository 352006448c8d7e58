//! What nodes have counted, read from their admin addresses.

use std::collections::BTreeMap;

use anyhow::Result;
use lab_cluster::Operator;
use serde::{Deserialize, Serialize};

/// Counters by name, without the `tessera_` and `_total`, summed over labels and nodes. A
/// histogram's `_count` is one too.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Metrics(BTreeMap<String, f64>);

impl Metrics {
    pub(crate) async fn read(nodes: &[Operator]) -> Result<Self> {
        let http = reqwest::Client::builder().no_proxy().build()?;
        let pages = nodes.iter().map(async |node| {
            let request = http.get(format!("{}/metrics", node.admin_url)).bearer_auth(&node.token);
            request.send().await?.error_for_status()?.text().await
        });
        let mut metrics = Self::default();
        for page in futures::future::try_join_all(pages).await? {
            for (name, value) in page.lines().filter_map(counter) {
                *metrics.0.entry(name.into()).or_default() += value;
            }
        }
        Ok(metrics)
    }

    /// A counter that has never moved may be missing, and counts as zero.
    pub(crate) fn get(&self, name: &str) -> f64 {
        self.0.get(name).copied().unwrap_or(0.0)
    }

    /// What has been counted since `earlier`.
    pub(crate) fn since(mut self, earlier: &Self) -> Self {
        self.0.iter_mut().for_each(|(name, value)| *value -= earlier.get(name));
        self
    }
}

fn counter(line: &str) -> Option<(&str, f64)> {
    let name = line.strip_prefix("tessera_")?.split(['{', ' ']).next()?;
    let name = name.strip_suffix("_total").or(name.ends_with("_count").then_some(name))?;
    Some((name, line.rsplit(' ').next()?.parse().ok()?))
}
