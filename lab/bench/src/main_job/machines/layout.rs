//! Which machine does what. Every machine reads the same file.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, ToSocketAddrs};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use lab_cluster::Machines;
use serde::{Deserialize, Deserializer};

use crate::processes::{GATEWAY, LEGACY_HUB, LOAD};

/// Each list is names or addresses with spaces between. `m{0..3}` means `m0 m1 m2 m3`.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Layout {
    #[serde(deserialize_with = "list")]
    pub(super) gateways: Vec<String>,
    /// So many of the gateways, from the first on, are front gateways. They get all pulls, and the
    /// others get all pushes.
    #[serde(default)]
    pub(super) fronts: usize,
    #[serde(deserialize_with = "list")]
    pub(super) workers: Vec<String>,
    #[serde(deserialize_with = "list")]
    etcd: Vec<String>,
    #[serde(deserialize_with = "list")]
    monitors: Vec<String>,
    #[serde(deserialize_with = "list")]
    osds: Vec<String>,
    /// The first runs the legacy hub, and the others its mirrors.
    #[serde(deserialize_with = "list")]
    pub(super) legacy: Vec<String>,
    /// They pull.
    #[serde(deserialize_with = "list")]
    pub(super) load: Vec<String>,
    /// They push. That takes a client's whole core, so it would make pulls beside it late.
    #[serde(deserialize_with = "list")]
    pub(super) pushers: Vec<String>,
    /// It plays the operator, holds the barrier and prints the reports.
    pub(super) operator: String,
    cells: usize,
    pub(super) osd_gib: u64,
    pub(super) osd_grace_seconds: u64,
    /// More lines for `ceph.conf`.
    #[serde(default)]
    pub(super) ceph_settings: String,
}

impl Layout {
    pub(super) fn read(path: &Path) -> Result<Self> {
        let read = || anyhow::Ok(toml::from_str::<Self>(&std::fs::read_to_string(path)?)?);
        let layout = read().with_context(|| format!("{} is not a layout", path.display()))?;
        let needed =
            [&layout.gateways, &layout.workers, &layout.legacy, &layout.load, &layout.pushers];
        ensure!(needed.iter().all(|list| !list.is_empty()), "a list of machines is empty");
        ensure!(layout.fronts < layout.gateways.len(), "not every gateway can be a front");
        Ok(layout)
    }

    pub(super) fn cluster(&self) -> Machines {
        let Self { gateways, workers, etcd, monitors, osds, cells, .. } = self;
        let [gateways, workers, etcd, monitors, osds] =
            [gateways, workers, etcd, monitors, osds].map(Clone::clone);
        Machines { nodes: Vec::new(), gateways, workers, etcd, monitors, osds, cells: *cells }
    }

    /// The lists by role. A machine that is in several is reported under the first.
    fn roles(&self) -> [(&'static str, &[String]); 9] {
        [
            (GATEWAY, &self.gateways),
            ("worker", &self.workers),
            ("osd", &self.osds),
            ("etcd", &self.etcd),
            ("mon", &self.monitors),
            (LEGACY_HUB, &self.legacy),
            (LOAD, &self.load),
            ("pusher", &self.pushers),
            ("operator", std::slice::from_ref(&self.operator)),
        ]
    }

    pub(super) fn role_of(&self, machine: &str) -> Option<&'static str> {
        let mut roles = self.roles().into_iter();
        roles.find(|(_, list)| list.iter().any(|it| it == machine)).map(|(role, _)| role)
    }

    pub(super) fn machines(&self) -> BTreeSet<&str> {
        self.roles().into_iter().flat_map(|(_, list)| list).map(String::as_str).collect()
    }

    pub(super) fn count(&self) -> usize {
        self.machines().len()
    }
}

/// A machine's own name often has a loopback address too, which is of no use to the others.
pub(super) fn address_of(machine: &str) -> Result<Ipv4Addr> {
    let found = (machine, 0).to_socket_addrs().with_context(|| format!("cannot find {machine}"))?;
    let found = found.filter_map(|it| if let IpAddr::V4(ip) = it.ip() { Some(ip) } else { None });
    found.min_by_key(Ipv4Addr::is_loopback).with_context(|| format!("{machine} has no address"))
}

fn list<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    Ok(String::deserialize(deserializer)?.split_whitespace().flat_map(expand).collect())
}

fn expand(word: &str) -> Vec<String> {
    let range = || {
        let (prefix, range) = word.strip_suffix('}')?.split_once('{')?;
        let (first, last) = range.split_once("..")?;
        let numbers = first.parse::<u32>().ok()?..=last.parse().ok()?;
        Some(numbers.map(|number| format!("{prefix}{number}")).collect())
    };
    range().unwrap_or_else(|| vec![word.to_owned()])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_example_layout_names_every_machine_once() {
        for name in ["reference-cluster.toml", "small-cluster.toml"] {
            let layout = Layout::read(&Path::new(env!("CARGO_MANIFEST_DIR")).join(name)).unwrap();
            let is_named = |number| layout.role_of(&format!("m{number}")).is_some();
            assert!((0..layout.count()).all(is_named), "{name}");
        }
    }
}
