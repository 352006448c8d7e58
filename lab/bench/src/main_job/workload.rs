//! The numbers that define the main job, and the few that choose one run of it.

use std::time::Duration;

use lab_data::parse_bytes;
use serde::{Deserialize, Serialize};

use crate::build::Build;

/// The share of each protocol's pulls that must be on time.
pub(crate) const ON_TIME_SHARE: f64 = 0.99;
/// Pushed bytes for each byte read.
pub(crate) const PUSH_SHARE: f64 = 0.10;
/// A push is on time within this many times what a pull of the same size is allowed.
pub(crate) const PUSH_ALLOWANCE: f64 = 2.0;
/// Migrated bytes for each byte read: the least that passes, and the limit that is set.
pub(crate) const LEAST_MIGRATION_SHARE: f64 = 0.22;
pub(crate) const MIGRATION_SHARE: f64 = 0.25;
/// The most that all caches together may hold, as a share of the estate's distinct bytes.
pub(crate) const CACHE_SHARE: f64 = 0.25;
/// Real files are so many times larger than the estate's.
const SCALE: u64 = 1000;
/// The variable of `--legacy-check-size`, and its value before scaling. By default a node checks files of any size.
pub(crate) const CHECK_SETTING: &str = "TESSERA_LEGACY_CHECK_SIZE";
const ALWAYS_CHECKED_BYTES: u64 = 256 << 20;
/// As many as a store on etcd has by default.
pub(crate) const CLUSTER_PARTITIONS: u16 = 4096;

/// A pull is on time within twice what 50 ms of latency and a link of 1 Gb/s would take.
pub(crate) fn allowed_seconds(bytes: u64) -> f64 {
    2.0 * (0.05 + gigabits(bytes as f64))
}

pub(crate) fn gigabits(bytes: f64) -> f64 {
    bytes * 8.0 / 1e9
}

/// One run. Every machine that takes part must be given the same.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, clap::Args)]
pub(crate) struct Workload {
    /// Decides the bytes and the schedule. Use a new one for each run.
    #[arg(long)]
    pub(crate) seed: u64,
    /// The read load that all machines together offer.
    #[arg(long)]
    pub(crate) gbps: f64,
    #[command(flatten)]
    pub(crate) shape: Shape,
}

/// What stays the same from one load to the next.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize, clap::Args)]
pub(crate) struct Shape {
    /// How long the load lasts.
    #[arg(long, default_value_t = 15)]
    pub(crate) seconds: u64,
    /// The least size of the estate. It grows to about twice what the run will migrate.
    #[arg(long = "estate", value_name = "SIZE", default_value = "8GB", value_parser = parse_bytes)]
    pub(crate) least_estate_bytes: u64,
    /// Pushes only to repositories that have switched, when the legacy hub is too small to take its
    /// share. This is easier than the main job, and the report says so.
    #[arg(long)]
    pub(crate) spare_legacy_hub: bool,
    /// Gives half of all pulls to one file.
    #[arg(long)]
    pub(crate) hot_file: bool,
    /// Ends every file with zeros, so that all of them share one chunk.
    #[arg(long)]
    #[serde(default)]
    pub(crate) common_chunk: bool,
    /// Makes the Xet pulls as `tessera pull` would, and not as hf_xet does. The report says so.
    #[arg(long)]
    #[serde(default)]
    pub(crate) own_client: bool,
    /// Sets the nodes' --legacy-check-size to 256 MiB, which is more than any file here, instead of
    /// shrinking it a thousandfold as the files are. A build without that setting is always unscaled.
    #[arg(long)]
    pub(crate) unscaled: bool,
    /// Leaves out the pushes and the migration, to show what they cost.
    #[arg(skip)]
    pub(crate) pulls_only: bool,
}

impl Shape {
    /// The nodes' [`CHECK_SETTING`].
    pub(crate) fn always_checked_bytes(&self) -> u64 {
        if self.unscaled { ALWAYS_CHECKED_BYTES } else { ALWAYS_CHECKED_BYTES / SCALE }
    }

    /// What this becomes when it is run on `build`.
    pub(crate) fn on(self, build: &Build) -> Self {
        Self { unscaled: self.unscaled || !build.has_check_setting, ..self }
    }
}

impl Workload {
    pub(crate) fn duration(&self) -> Duration {
        Duration::from_secs(self.shape.seconds)
    }

    /// When even the last and largest pull has had its time. Nothing may add to the load before.
    pub(crate) fn aftermath(&self) -> Duration {
        self.duration() + Duration::from_secs(4)
    }

    /// The bytes that all pulls together ask for.
    pub(crate) fn read_bytes(&self) -> f64 {
        self.gbps * 1e9 / 8.0 * self.shape.seconds as f64
    }

    pub(crate) fn migration_bytes_per_second(&self) -> u64 {
        (MIGRATION_SHARE * self.gbps * 1e9 / 8.0) as u64
    }
}
