//! The settings of a node's memory, caches and patience.

use std::time::Duration;

use super::memory::{DEFAULTS, spell};
use crate::units::{parse_bytes, parse_duration, parse_memory, parse_rate};

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Limits")]
pub(crate) struct Limits {
    /// Memory for the cache
    #[arg(long, env = "TESSERA_CACHE_MEMORY", value_name = "SIZE")]
    #[arg(default_value = spell(DEFAULTS.cache), value_parser = parse_bytes)]
    pub(crate) cache_memory: u64,
    /// How much of that holds decoded chunks. The rest holds compressed blocks, each once in the
    /// cluster [default: 40; 85 with --direct-url; 100 with a directory, whose blocks the kernel caches]
    #[arg(long, env = "TESSERA_CACHE_DECODED_PERCENT", value_name = "PERCENT")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=100))]
    pub(crate) cache_decoded_percent: Option<u64>,
    /// Disk for more blocks, under the node's directory. It starts empty, and is used only with S3
    // It spares S3 the reads that memory cannot hold; that gain was not measured. It is off because
    // only the operator knows whether the disk is fast and has room. Set it on a gateway with a
    // local SSD (journal/cache.md).
    #[arg(long, env = "TESSERA_CACHE_DISK", value_name = "SIZE", default_value = "0")]
    #[arg(value_parser = parse_bytes)]
    pub(crate) cache_disk: u64,
    /// How far ahead any download may fetch. A long one goes further, to 32MiB at most, while that
    /// makes it faster
    #[arg(long, env = "TESSERA_READ_AHEAD", value_name = "SIZE", default_value = "6MiB")]
    #[arg(value_parser = parse_bytes)]
    pub(crate) read_ahead: u64,
    /// The parts in which clients without Xet send a longer file. With 0 it is sent whole
    #[arg(long, env = "TESSERA_UPLOAD_PART_SIZE", value_name = "SIZE", default_value = "64MiB")]
    #[arg(value_parser = parse_bytes)]
    pub(crate) upload_part_size: u64,
    /// The speed at which a download counts as on time. A gateway that is too full to give it to all
    /// lets new ones wait. With 0 none ever waits
    #[arg(long, env = "TESSERA_DOWNLOAD_PACE", value_name = "RATE", default_value = "62500kB/s")]
    #[arg(value_parser = parse_rate)]
    pub(crate) download_pace: u64,
    /// Memory for chunks that are being fetched and decoded
    #[arg(long, env = "TESSERA_READ_MEMORY", value_name = "SIZE")]
    #[arg(default_value = spell(DEFAULTS.read), value_parser = parse_bytes)]
    pub(crate) read_memory: u64,
    /// How much readers may ask of the object store at once. The rest waits, and short reads go
    /// first [default: 16MiB with a directory, and otherwise as much as each cell answers promptly]
    #[arg(long, env = "TESSERA_READ_DEPTH", value_name = "SIZE", value_parser = parse_bytes)]
    pub(crate) read_depth: Option<u64>,
    /// The most connections that are open at once. Beyond it, whoever has the most loses some
    #[arg(long, env = "TESSERA_MAX_CONNECTIONS", value_name = "COUNT", default_value = "50000")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) max_connections: u32,
    /// Memory for the buffers of connections, counted at their worst: 1MiB for one that carries a
    /// file, and 192KiB for another. Beyond it, whoever has the most loses some
    #[arg(long, env = "TESSERA_CONNECTION_MEMORY", value_name = "SIZE")]
    #[arg(default_value = spell(DEFAULTS.connection), value_parser = parse_bytes)]
    pub(crate) connection_memory: u64,
    /// Memory for the bodies and replies of requests, apart from the bytes of files. One request may
    /// have half of it
    #[arg(long, env = "TESSERA_REQUEST_MEMORY", value_name = "SIZE")]
    #[arg(default_value = spell(DEFAULTS.request), value_parser = parse_bytes)]
    pub(crate) request_memory: u64,
    /// Memory for all uploads together. Beyond it, packs fill in the node's directory
    #[arg(long, env = "TESSERA_UPLOAD_MEMORY", value_name = "SIZE")]
    #[arg(default_value = spell(DEFAULTS.upload), value_parser = parse_memory)]
    pub(crate) upload_memory: u64,
    /// How much those packs may take there together, and one account's half of it. Beyond that,
    /// uploads are told to try again
    #[arg(long, env = "TESSERA_UPLOAD_DISK", value_name = "SIZE", default_value = "32GiB")]
    #[arg(value_parser = parse_bytes)]
    pub(crate) upload_disk: u64,
    /// A worker saves its progress in a file after this much, or after a 32nd of the file if that is
    /// more. If it stops, the next worker goes on from there
    #[arg(long, env = "TESSERA_RESUME_INTERVAL", value_name = "SIZE", default_value = "256MiB")]
    #[arg(value_parser = parse_bytes)]
    pub(crate) resume_interval: u64,
    /// Accepted for the sake of older files and scripts. Reused chunks are always read back
    #[arg(long, env = "TESSERA_INSPECT_REUSED", hide = true, value_parser = parse_inspection)]
    inspect_reused: Option<()>,
    /// How far the work of uploads and migration gives way to pulls, from 0 to 19 as for `nice`
    #[arg(long, env = "TESSERA_UPLOAD_NICENESS", value_name = "N", default_value_t = 5)]
    #[arg(value_parser = clap::value_parser!(u8).range(..=19))]
    pub(crate) upload_niceness: u8,
    /// How much metadata the commits, trees and tags of an account with a quota may take at most, in addition to a
    /// ten-thousandth of that quota. Give every node the same
    #[arg(long, env = "TESSERA_HISTORY_ALLOWANCE", value_name = "SIZE", default_value = "256MiB")]
    #[arg(value_parser = parse_bytes)]
    pub(crate) history_allowance: u64,
    /// How long one step of a read or write is repeated while an engine is unavailable
    #[arg(long, env = "TESSERA_PATIENCE", value_name = "TIME", default_value = "2m")]
    #[arg(value_parser = parse_duration)]
    pub(crate) patience: Duration,
}

fn parse_inspection(text: &str) -> Result<(), &'static str> {
    (text == "true").then_some(()).ok_or("reused chunks are always read back; remove this setting")
}
