//! How nodes are set up for a run.

use std::collections::BTreeMap;
use std::time::Duration;

use lab_cluster::{ADMIN_TOKEN, LEGACY_TOKEN};

use crate::check::UPLOAD_TIMEOUT;

/// How long a disk is silent before it is repaired. Most pauses and partitions last longer.
pub(crate) const REPAIR_AFTER: Duration = Duration::from_secs(3);

/// Every node's variables. Caches are small, so that they hide no lost pack, and every lease is
/// shorter than the longer pauses. Two seeds in three give each node a disk cache.
pub fn settings(seed: u64) -> BTreeMap<String, String> {
    let upload_timeout = humantime::format_duration(UPLOAD_TIMEOUT).to_string();
    let settings = [
        ("TESSERA_CACHE_MEMORY", "16MiB"),
        ("TESSERA_CACHE_DISK", if seed.is_multiple_of(3) { "0B" } else { "128MiB" }),
        ("TESSERA_UPLOAD_TIMEOUT", &upload_timeout),
        ("TESSERA_MIGRATION_LEASE", "3s"),
        ("TESSERA_LEGACY_TOKEN_LIFETIME", "5s"),
        ("TESSERA_SCRUB_INTERVAL", "20s"),
        ("TESSERA_DRAIN_TIMEOUT", "30s"),
        ("TESSERA_ADMIN_TOKEN", ADMIN_TOKEN),
        ("TESSERA_LEGACY_TOKEN", LEGACY_TOKEN),
    ];
    settings.map(|(name, value)| (name.to_owned(), value.to_owned())).into()
}

/// What nodes and disk servers get on the cluster's own disks. With one seed in two, a disk proves its
/// age so seldom that it is mostly not known to have gone back.
pub(crate) fn disk_settings(seed: u64) -> BTreeMap<String, String> {
    let repair_after = humantime::format_duration(REPAIR_AFTER).to_string();
    let settings = [
        ("TESSERA_REPAIR_AFTER", &*repair_after),
        ("TESSERA_DISK_SCRUB_INTERVAL", "20s"),
        ("TESSERA_DISK_MARK_INTERVAL", if seed % 4 < 2 { "2s" } else { "60s" }),
    ];
    settings.map(|(name, value)| (name.to_owned(), value.to_owned())).into()
}
