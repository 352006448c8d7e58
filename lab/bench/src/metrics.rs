//! What nodes have counted, read from their admin addresses.

use std::collections::BTreeMap;

use anyhow::Result;
use lab_cluster::Operator;
use serde::{Deserialize, Serialize};

/// Counters by name, without the `tessera_` and `_total`, summed over labels and nodes. A
/// histogram's `_count` is one too. Metadata calls are also kept by their labels, as in `calls get token`.
/// What was read from cells is kept as `fetched bytes`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Metrics(BTreeMap<String, f64>);

impl Metrics {
    pub(crate) async fn read(nodes: &[Operator]) -> Result<Self> {
        let http = reqwest::Client::builder().no_proxy().build()?;
        let each = nodes.iter().map(|node| Self::of_node(&http, node));
        let mut metrics = Self::default();
        futures::future::try_join_all(each).await?.into_iter().for_each(|it| metrics.add(it));
        Ok(metrics)
    }

    pub(crate) async fn of_node(http: &reqwest::Client, node: &Operator) -> Result<Self> {
        let request = http.get(format!("{}/metrics", node.admin_url)).bearer_auth(&node.token);
        let (page, mut metrics) =
            (request.send().await?.error_for_status()?.text().await?, Self::default());
        for (name, value) in page.lines().filter_map(counter) {
            *metrics.0.entry(name.into()).or_default() += value;
        }
        for (name, value) in page.lines().filter_map(table_calls) {
            metrics.0.insert(name, value);
        }
        let fetches = page.lines().filter(|line| line.contains("call=\"get\"")).filter_map(counter);
        let fetched = fetches.filter(|(name, _)| *name == "objects_bytes").map(|(_, bytes)| bytes);
        metrics.0.insert("fetched bytes".into(), fetched.sum());
        Ok(metrics)
    }

    pub(crate) fn add(&mut self, other: Self) {
        other.0.into_iter().for_each(|(name, value)| *self.0.entry(name).or_default() += value);
    }

    /// A counter that has never moved may be missing, and counts as zero.
    pub(crate) fn get(&self, name: &str) -> f64 {
        self.0.get(name).copied().unwrap_or(0.0)
    }

    /// Each kind of metadata call, with its table and its count.
    pub(crate) fn table_calls(&self) -> impl Iterator<Item = (&str, &str, f64)> {
        self.0.iter().filter_map(|(name, count)| {
            let (call, table) = name.strip_prefix("calls ")?.split_once(' ')?;
            Some((call, table, *count))
        })
    }

    /// What has been counted since `earlier`.
    pub(crate) fn since(mut self, earlier: &Self) -> Self {
        self.0.iter_mut().for_each(|(name, value)| *value -= earlier.get(name));
        self
    }
}

fn table_calls(line: &str) -> Option<(String, f64)> {
    let mut parts = line.strip_prefix("tessera_metadata_table_calls_total{")?.split('"');
    Some((format!("calls {} {}", parts.nth(1)?, parts.nth(1)?), counter(line)?.1))
}

fn counter(line: &str) -> Option<(&str, f64)> {
    let name = line.strip_prefix("tessera_")?.split(['{', ' ']).next()?;
    let name = name.strip_suffix("_total").or(name.ends_with("_count").then_some(name))?;
    Some((name, line.rsplit(' ').next()?.parse().ok()?))
}
