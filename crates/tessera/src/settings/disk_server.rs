//! The settings of `tessera disk serve`. It can share a configuration file with the nodes, so the
//! keys of its own addresses and limits begin with `disk_`.

use std::path::PathBuf;
use std::time::Duration;

use super::{DEFAULT_DATA, DiskAccess, Logging, PlainText};
use crate::units::{parse_bytes, parse_duration};

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct DiskServer {
    /// The folder of one disk, which must exist. Give it once for each disk
    #[arg(long, env = "TESSERA_DISK", value_name = "DIR", value_delimiter = ',')]
    pub(crate) disk: Vec<PathBuf>,
    /// Where nodes and other disk servers connect
    #[arg(long = "listen", env = "TESSERA_DISK_LISTEN", value_name = "ADDRESS")]
    #[arg(default_value = "0.0.0.0:7070")]
    pub(crate) disk_listen: String,
    /// The HOST:PORT at which they reach it [default: --listen, with the host's name for 0.0.0.0]
    #[arg(long = "advertise", env = "TESSERA_DISK_ADVERTISE", value_name = "ADDRESS")]
    pub(crate) disk_advertise: Option<String>,
    /// No two copies lie on one machine, so give all its servers the same name [default: the host's name, except in a container]
    #[arg(long, env = "TESSERA_MACHINE", value_name = "NAME")]
    pub(crate) machine: Option<String>,
    /// The machine's rack or zone. Copies lie in different ones where they can
    #[arg(long, env = "TESSERA_ZONE", value_name = "NAME")]
    pub(crate) zone: Option<String>,
    /// Where to serve /health/live, /health/ready and /metrics, to anyone [default: nowhere]
    #[arg(long = "admin-listen", env = "TESSERA_DISK_ADMIN_LISTEN", value_name = "ADDRESS")]
    pub(crate) disk_admin_listen: Option<String>,
    /// The server's certificate chain, in PEM. With it every connection uses TLS. SIGHUP reloads it
    #[arg(long = "tls-certificate", env = "TESSERA_DISK_TLS_CERTIFICATE", value_name = "FILE")]
    pub(crate) disk_tls_certificate: Option<PathBuf>,
    /// That certificate's private key, in PEM
    #[arg(long = "tls-key", env = "TESSERA_DISK_TLS_KEY", value_name = "FILE")]
    pub(crate) disk_tls_key: Option<PathBuf>,
    /// Memory for the bytes of calls under way. Each disk has a share, and can always take one pack each way
    #[arg(
        long = "memory",
        env = "TESSERA_DISK_MEMORY",
        value_name = "SIZE",
        default_value = "2GiB"
    )]
    #[arg(value_parser = parse_bytes)]
    pub(crate) disk_memory: u64,
    /// How often each disk proves its age and reports its free space
    #[arg(long = "mark-interval", env = "TESSERA_DISK_MARK_INTERVAL", value_name = "TIME")]
    #[arg(default_value = "1m", value_parser = parse_duration)]
    pub(crate) disk_mark_interval: Duration,
    /// The nodes' configuration file, for its `[etcd]`. Their other settings are passed over
    #[arg(long, env = "TESSERA_CONFIG", value_name = "FILE")]
    pub(crate) config: Option<PathBuf>,
    /// Without `[etcd]`, the data directory of the node on this machine
    #[arg(long, env = "TESSERA_DATA", value_name = "DIR")]
    #[arg(default_value = super::default_of(DEFAULT_DATA, "/var/lib/tessera"))]
    pub(crate) data: PathBuf,
    /// How many partitions the metadata has [default: 16, or 4096 on etcd]
    #[arg(long, env = "TESSERA_PARTITIONS", value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    pub(crate) partitions: Option<u16>,
    #[command(flatten)]
    pub(crate) exposure: PlainText,
    #[command(flatten)]
    pub(crate) access: DiskAccess,
    #[command(flatten)]
    pub(crate) logging: Logging,
}
