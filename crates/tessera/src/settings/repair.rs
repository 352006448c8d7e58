//! The settings of repair and scrubbing on the cluster's own disks.

use std::time::Duration;

use crate::units::{parse_duration, parse_rate};

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Own disks")]
pub(crate) struct Repair {
    /// How long a disk may be silent before its volumes are copied anew
    #[arg(long, env = "TESSERA_REPAIR_AFTER", value_name = "TIME", default_value = "10m")]
    #[arg(value_parser = parse_duration)]
    repair_after: Duration,
    /// How fast one volume is copied to a disk, in a repair, a drain or while data evens out
    #[arg(long, env = "TESSERA_REPAIR_RATE", value_name = "RATE", default_value = "100MB/s")]
    #[arg(value_parser = parse_rate)]
    repair_rate: u64,
    /// How often each disk reads and mends all of its copies, or 0s for never
    #[arg(long, env = "TESSERA_DISK_SCRUB_INTERVAL", value_name = "TIME", default_value = "14d")]
    #[arg(value_parser = parse_duration)]
    disk_scrub_interval: Duration,
    /// How fast a disk reads one volume for that
    #[arg(long, env = "TESSERA_DISK_SCRUB_RATE", value_name = "RATE", default_value = "50MB/s")]
    #[arg(value_parser = parse_rate)]
    disk_scrub_rate: u64,
}

impl Repair {
    pub(crate) fn settings(&self) -> tessera_repair::Settings {
        tessera_repair::Settings {
            repair_after: self.repair_after,
            repair_bytes_per_second: self.repair_rate,
            scrub_interval: self.disk_scrub_interval,
            scrub_bytes_per_second: self.disk_scrub_rate,
        }
    }
}
