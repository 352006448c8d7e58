//! The settings of collection and of the scrub.

use std::time::Duration;

use tessera_collector::{DeletionCap, JobSchedule, Options};

use crate::units::{parse_bytes, parse_duration, parse_rate};

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Collection")]
pub(crate) struct Collection {
    /// How often a worker begins a collection, or 0s for never
    #[arg(long, env = "TESSERA_GC_INTERVAL", value_name = "TIME", default_value = "1d")]
    #[arg(value_parser = parse_duration)]
    gc_interval: Duration,
    /// How long garbage stays condemned before it is swept. Xet clients rely on theirs for 21 days
    #[arg(long, env = "TESSERA_GC_GRACE", value_name = "TIME", default_value = "22d")]
    #[arg(value_parser = parse_duration)]
    gc_grace: Duration,
    /// The most that one collection deletes: a size, `unlimited`, or `auto` for a twentieth of the
    /// store but at least 256GiB
    #[arg(long, env = "TESSERA_GC_MAX_DELETE", value_name = "SIZE", default_value = "auto")]
    #[arg(value_parser = parse_cap)]
    gc_max_delete: DeletionCap,
    /// How fast a scheduled collection reads and writes objects
    #[arg(long, env = "TESSERA_GC_RATE", value_name = "RATE", default_value = "200MB/s")]
    #[arg(value_parser = parse_rate)]
    gc_rate: u64,
    /// How long an upload may be idle before a collection ends it
    #[arg(long, env = "TESSERA_UPLOAD_TIMEOUT", value_name = "TIME", default_value = "1d")]
    #[arg(value_parser = parse_duration)]
    upload_timeout: Duration,
    /// How often a worker applies the standing rules of `tessera prune`, or 0s for never
    #[arg(long, env = "TESSERA_PRUNE_INTERVAL", value_name = "TIME", default_value = "1h")]
    #[arg(value_parser = parse_duration)]
    pub(crate) prune_interval: Duration,
    /// How often every stored byte is read and verified, or 0s for never
    #[arg(long, env = "TESSERA_SCRUB_INTERVAL", value_name = "TIME", default_value = "30d")]
    #[arg(value_parser = parse_duration)]
    pub(crate) scrub_interval: Duration,
    /// How fast each worker reads for that [default: enough to finish in half the interval, and at least 20MB/s]
    #[arg(long, env = "TESSERA_SCRUB_RATE", value_name = "RATE")]
    #[arg(value_parser = parse_rate)]
    pub(crate) scrub_rate: Option<u64>,
}

impl Collection {
    pub(crate) fn options(&self) -> Options {
        let (grace, cap) = (self.gc_grace, self.gc_max_delete);
        Options { grace, cap, upload_timeout: self.upload_timeout, ..Options::default() }
    }

    pub(crate) fn collecting(&self) -> JobSchedule {
        JobSchedule { interval: self.gc_interval, bytes_per_second: self.gc_rate }
    }
}

pub(crate) fn parse_cap(text: &str) -> Result<DeletionCap, String> {
    match text {
        "auto" => Ok(DeletionCap::Proportional),
        "unlimited" => Ok(DeletionCap::Unlimited),
        size => parse_bytes(size).map(DeletionCap::Bytes).map_err(|fix| fix + ", or `unlimited`"),
    }
}
