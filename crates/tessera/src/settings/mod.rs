//! A node's settings. Each is declared once, and is at once a flag, a variable and a key of the
//! configuration file, in that order of precedence.

mod backups;
pub(crate) mod collection;
pub(crate) mod file;
mod memory;

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use ipnet::IpNet;
use tessera_admin::Role;
use tessera_runtime::ErrorKind;

use self::memory::{DEFAULTS, spell};
use crate::drop_privileges::at_named_path;
use crate::exit::failure;
use crate::units::{parse_bytes, parse_duration, parse_lease, parse_memory, parse_rate};

pub(crate) const DEFAULT_DATA: &str = "tessera-data";

/// Where, in its data directory, a node keeps the operator's token if it had to make one.
pub(crate) const ADMIN_TOKEN_FILE: &str = "admin-token";

/// The image asks for other defaults. If it set the settings' own variables, those would override
/// a configuration file.
fn default_of(usual: &'static str, in_container: &'static str) -> &'static str {
    if std::env::var_os("TESSERA_IN_CONTAINER").is_some() { in_container } else { usual }
}

/// Everything about a node that can be set.
#[derive(Clone, Debug, clap::Args)]
pub(crate) struct Settings {
    /// A TOML file whose keys are these flags, with `_` for `-`
    #[arg(long, env = "TESSERA_CONFIG", value_name = "FILE")]
    pub(crate) config: Option<PathBuf>,
    /// The node's directory. With the embedded engines it holds the whole store
    #[arg(long, env = "TESSERA_DATA", value_name = "DIR")]
    #[arg(default_value = default_of(DEFAULT_DATA, "/var/lib/tessera"))]
    pub(crate) data: PathBuf,
    /// Stop if there is no store, whatever else is set [default: only with --config or a legacy store]
    #[arg(long, env = "TESSERA_EXPECT_STORE", value_name = "BOOL")]
    #[arg(action = clap::ArgAction::Set, num_args = 0..=1, default_missing_value = "true")]
    pub(crate) expect_store: Option<bool>,
    /// Make a store if there is none, as `tessera init` does. It is meant for scripts and tests
    // It saves a script one command; there is no gain to measure. It is off because a node whose disk
    // is not mounted would make a store too (journal/bugs/unmounted_disk_serves_old_files.md).
    #[arg(long, env = "TESSERA_CREATE_STORE", value_name = "BOOL", default_value_t = false)]
    #[arg(action = clap::ArgAction::Set, num_args = 0..=1, default_missing_value = "true")]
    pub(crate) create_store: bool,
    /// What the node does: serve clients, or migrate and collect, or both
    #[arg(long, env = "TESSERA_ROLES", value_delimiter = ',', default_value = "gateway,worker")]
    #[arg(value_parser = PossibleValuesParser::new(["gateway", "worker"]).map(role))]
    pub(crate) roles: Vec<Role>,
    /// The node's name in `tessera status` [default: HOST:ADMIN-PORT]
    #[arg(long, env = "TESSERA_NAME")]
    pub(crate) name: Option<String>,
    /// How many partitions the metadata has. Only `backup restore --split` changes it [default: 16, or 4096 on etcd]
    #[arg(long, env = "TESSERA_PARTITIONS", value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    pub(crate) partitions: Option<u16>,
    /// The cells that take new objects, numbered from 0 as the file lists them [default: all]
    #[arg(long, env = "TESSERA_WRITE_CELLS", value_name = "NUMBERS", value_delimiter = ',')]
    pub(crate) write_cells: Vec<u16>,
    #[command(flatten)]
    pub(crate) network: Network,
    #[command(flatten)]
    pub(crate) limits: Limits,
    #[command(flatten)]
    pub(crate) collection: collection::Collection,
    #[command(flatten)]
    pub(crate) backups: backups::Backups,
    #[command(flatten)]
    pub(crate) migration: Migration,
    #[command(flatten)]
    pub(crate) logging: Logging,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Network")]
pub(crate) struct Network {
    /// Where clients connect. Port 0 takes any free one
    #[arg(long, env = "TESSERA_LISTEN", value_name = "ADDR")]
    #[arg(default_value = default_of("127.0.0.1:8080", "0.0.0.0:8080"))]
    pub(crate) listen: String,
    /// Where operators, Prometheus and the dashboard connect
    #[arg(long, env = "TESSERA_ADMIN_LISTEN", value_name = "ADDR")]
    #[arg(default_value = default_of("127.0.0.1:8081", "0.0.0.0:8081"))]
    pub(crate) admin_listen: String,
    /// Where S3 clients connect [default: nowhere]
    // It lets applications that know only S3 use the store; there is no gain to measure. It is off
    // because it opens another port. Set it on the gateways that they reach (journal/s3-bridge.md).
    #[arg(long, env = "TESSERA_S3_LISTEN", value_name = "ADDR")]
    pub(crate) s3_listen: Option<String>,
    /// A name by which S3 clients reach this node. A bucket's name may stand before it. May be repeated
    // It lets clients name their bucket in the host; there is no gain to measure. It is off because
    // a node cannot know its names. Set it wherever clients use one (journal/bucket-in-the-host.md).
    #[arg(long, env = "TESSERA_S3_DOMAIN", value_name = "NAME", value_delimiter = ',')]
    #[arg(value_parser = parse_domain)]
    pub(crate) s3_domain: Vec<String>,
    /// The URL that clients are sent back to [default: the one that they used]
    #[arg(long, env = "TESSERA_PUBLIC_URL", value_name = "URL")]
    #[arg(value_parser = parse_url)]
    pub(crate) public_url: Option<reqwest::Url>,
    /// Where other nodes reach this gateway, to share its cache [default: the --listen address,
    /// with the host's name if that is 0.0.0.0]
    #[arg(long, env = "TESSERA_NODE_URL", value_name = "URL")]
    #[arg(value_parser = parse_url)]
    pub(crate) node_url: Option<reqwest::Url>,
    /// Where clients can reach this gateway without the load balancer. Gateways that have one
    /// redirect downloads to each other, and probe each other's load by UDP on the --listen port
    // Steering. With it and front gateways, a cluster sent 1.07 bytes for each one served, where
    // version 0.1 sent 1.6, and had 93% of pulls on time at 12 Gb/s, to that version's 60%. Its own
    // share of that was not measured. It is off because each gateway needs a public name, a
    // certificate and a UDP port. Turn it on wherever clients can reach each gateway
    // (journal/steering.md).
    #[arg(long, env = "TESSERA_DIRECT_URL", value_name = "URL")]
    #[arg(value_parser = parse_url)]
    pub(crate) direct_url: Option<reqwest::Url>,
    /// The proxies whose X-Forwarded-For is trusted, as addresses or networks such as 10.0.0.0/8.
    /// Without it, all anonymous clients behind a proxy share one address's part of the node
    // It gives each anonymous client behind a proxy a part of its own; that gain was not measured.
    // It is off because anyone can forge the header. Set it if clients come through a proxy that
    // appends to it (journal/request-budget.md).
    #[arg(long, env = "TESSERA_TRUSTED_PROXIES", value_name = "NETWORKS", value_delimiter = ',')]
    #[arg(value_parser = parse_network)]
    pub(crate) trusted_proxies: Vec<IpNet>,
    /// Whether this gateway redirects every long download to one that has a --direct-url, and so
    /// stays quick for resolves and short downloads
    // Three fronts raised the pulls on time from 97 to 99.5%, in one comparison. It is off because
    // it needs steering, and a balancer that routes by method. Turn it on for one gateway in five
    // if short pulls are late at peak (journal/steering.md).
    #[arg(long, env = "TESSERA_FRONT", value_name = "BOOL", default_value_t = false)]
    #[arg(action = clap::ArgAction::Set)]
    pub(crate) front: bool,
    /// The networks of the gateways in this node's zone, such as 10.0.1.0/24. Downloads are steered
    /// to those, unless they are down or much busier than the others
    // One connection within a zone carried two or three times as much, but in one comparison no more
    // pulls were on time. It is off because a node cannot tell its zone, and each zone caches for itself.
    // Set it if links between zones are slow or paid for (journal/zones.md).
    #[arg(long, env = "TESSERA_ZONE_NETWORKS", value_name = "NETWORKS", value_delimiter = ',')]
    #[arg(value_parser = parse_network)]
    pub(crate) zone_networks: Vec<IpNet>,
    /// How long a signed URL works. Most clients never renew one, so it must outlast a download
    #[arg(long, env = "TESSERA_URL_LIFETIME", value_name = "TIME", default_value = "24h")]
    #[arg(value_parser = parse_duration)]
    pub(crate) url_lifetime: Duration,
    /// For how long a CDN or a proxy may serve a public file without asking again. A purge, a block or
    /// a change to private takes that long to reach it
    // With it, eight downloads through nginx cost one copy and not eight. It is off because a cache
    // then serves what has been taken away. Turn it on if you can purge the cache too (journal/edge.md).
    #[arg(long, env = "TESSERA_PUBLIC_CACHE_TIME", value_name = "TIME", default_value = "0s")]
    #[arg(value_parser = parse_duration)]
    pub(crate) public_cache_time: Duration,
    /// The site whose pages may read from this hub in a browser, such as https://app.example.com; `*` for
    /// every site, or `none`. By default, the sites that the legacy hub lets in, and without one no site
    #[arg(long, env = "TESSERA_ALLOW_ORIGIN", value_name = "ORIGIN")]
    #[arg(value_parser = parse_origin)]
    pub(crate) allow_origin: Option<String>,
    /// A PEM certificate chain. With it, every address speaks TLS. SIGHUP reloads it
    // It keeps tokens and files from whoever is on the path. It is off because only the operator
    // has a certificate. Set it unless a proxy ends TLS or all clients are on this machine. Its
    // cost was not measured: the benchmarks use none (journal/main-job.md).
    #[arg(long, env = "TESSERA_TLS_CERTIFICATE", value_name = "FILE")]
    pub(crate) tls_certificate: Option<PathBuf>,
    /// The certificate's PEM private key
    #[arg(long, env = "TESSERA_TLS_KEY", value_name = "FILE")]
    pub(crate) tls_key: Option<PathBuf>,
    /// A file with the operator's token, used unless TESSERA_ADMIN_TOKEN is set [default: one is
    /// made in DIR/admin-token]
    #[arg(long, env = "TESSERA_ADMIN_TOKEN_FILE", value_name = "FILE")]
    pub(crate) admin_token_file: Option<PathBuf>,
    /// A file with the token that /metrics needs, used unless TESSERA_METRICS_TOKEN is set
    /// [default: it needs none]
    // It hides the node's figures from others who reach the admin address; there is no gain to
    // measure. It is off because no label names a user or a repository. Set it if the figures
    // themselves are secret. The journal has no entry: see docs/monitoring.md.
    #[arg(long, env = "TESSERA_METRICS_TOKEN_FILE", value_name = "FILE")]
    pub(crate) metrics_token_file: Option<PathBuf>,
    /// How long to go on taking connections after SIGTERM, while /health/ready already fails
    // It lets a load balancer stop sending before connections are refused; that gain was not
    // measured. It is off because a node that has no balancer would only stop later. Behind one,
    // set it to the time that the balancer takes to notice. The journal has no entry: see
    // docs/production.md.
    #[arg(long, env = "TESSERA_DRAIN_DELAY", value_name = "TIME", default_value = "0s")]
    #[arg(value_parser = parse_duration)]
    pub(crate) drain_delay: Duration,
    /// How long to wait after that for requests in progress
    #[arg(long, env = "TESSERA_DRAIN_TIMEOUT", value_name = "TIME", default_value = "5m")]
    #[arg(value_parser = parse_duration)]
    pub(crate) drain_timeout: Duration,
}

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
    /// Whether uploads, copies and imports read back the stored chunks that they reuse. Without that,
    /// one can be acknowledged on damage that nobody has found yet
    #[arg(long, env = "TESSERA_INSPECT_REUSED", value_name = "BOOL", default_value_t = true)]
    #[arg(action = clap::ArgAction::Set)]
    pub(crate) inspect_reused: bool,
    /// How far the work of uploads and migration gives way to pulls, from 0 to 19 as for `nice`
    #[arg(long, env = "TESSERA_UPLOAD_NICENESS", value_name = "N", default_value_t = 5)]
    #[arg(value_parser = clap::value_parser!(u8).range(..=19))]
    pub(crate) upload_niceness: u8,
    /// How long one step of a read or write is repeated while an engine is unavailable
    #[arg(long, env = "TESSERA_PATIENCE", value_name = "TIME", default_value = "2m")]
    #[arg(value_parser = parse_duration)]
    pub(crate) patience: Duration,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Migration")]
pub(crate) struct Migration {
    /// The legacy hub to stand in front of, and to migrate from. Every node needs it
    #[arg(long, env = "TESSERA_LEGACY", value_name = "URL")]
    #[arg(value_parser = parse_url)]
    pub(crate) legacy: Option<reqwest::Url>,
    /// A file with the legacy hub's operator token, used unless TESSERA_LEGACY_TOKEN is set
    #[arg(long, env = "TESSERA_LEGACY_TOKEN_FILE", value_name = "FILE")]
    pub(crate) legacy_token_file: Option<PathBuf>,
    /// A file with the operator token that the legacy hub had before, used unless
    /// TESSERA_LEGACY_FORMER_TOKEN is set. It only decrypts the users' tokens that were stored then
    #[arg(long, env = "TESSERA_LEGACY_FORMER_TOKEN_FILE", value_name = "FILE")]
    pub(crate) legacy_former_token_file: Option<PathBuf>,
    /// The S3 server whose buckets to stand in front of, and to migrate from. Every node needs it
    #[arg(long, env = "TESSERA_LEGACY_S3", value_name = "URL")]
    #[arg(value_parser = parse_url)]
    pub(crate) legacy_s3: Option<reqwest::Url>,
    /// A bucket of that server. The first DEPTH parts of a key name its repository. May be repeated
    #[arg(long, env = "TESSERA_LEGACY_BUCKET", value_name = "NAME[:DEPTH]", value_delimiter = ',')]
    pub(crate) legacy_bucket: Vec<tessera_bucket_takeover::LegacyBucketSpec>,
    /// The id of that server's key, which applications go on using here
    #[arg(long, env = "TESSERA_LEGACY_ACCESS_KEY_ID", value_name = "ID")]
    pub(crate) legacy_access_key_id: Option<String>,
    /// A file with that key's secret, used unless TESSERA_LEGACY_SECRET_ACCESS_KEY is set
    #[arg(long, env = "TESSERA_LEGACY_SECRET_FILE", value_name = "FILE")]
    pub(crate) legacy_secret_file: Option<PathBuf>,
    /// The region that requests to that server are signed for
    #[arg(long, env = "TESSERA_LEGACY_REGION", value_name = "NAME", default_value = "us-east-1")]
    pub(crate) legacy_region: String,
    /// The user who gets those buckets and that key
    #[arg(long, env = "TESSERA_LEGACY_OWNER", value_name = "USER", default_value = "legacy")]
    pub(crate) legacy_owner: String,
    /// How long the legacy hub may be silent before a read is sent again
    #[arg(long, env = "TESSERA_LEGACY_TIMEOUT", value_name = "TIME", default_value = "30s")]
    #[arg(value_parser = parse_duration)]
    pub(crate) legacy_timeout: Duration,
    /// Workers ask less of the legacy hub while users' reads take over twice their usual time. If that
    /// makes them no quicker, their time counts as usual, up to this limit
    #[arg(long, env = "TESSERA_LEGACY_TOLERATED_LATENCY", value_name = "TIME")]
    #[arg(default_value = "250ms", value_parser = parse_duration)]
    pub(crate) legacy_tolerated_latency: Duration,
    /// How long the legacy hub's word on a user's token is relied on before it is asked again
    #[arg(long, env = "TESSERA_LEGACY_TOKEN_LIFETIME", value_name = "TIME", default_value = "30s")]
    #[arg(value_parser = parse_duration)]
    pub(crate) legacy_token_lifetime: Duration,
    /// How much one account may have this gateway copy to the legacy hub each day, besides 32 times
    /// what it sends. Files that arrive as chunks must be copied there whole until they switch
    #[arg(
        long,
        env = "TESSERA_LEGACY_COPY_ALLOWANCE",
        value_name = "SIZE",
        default_value = "4TiB"
    )]
    #[arg(value_parser = parse_bytes)]
    pub(crate) legacy_copy_allowance: u64,
    /// A file of up to this size that has not been copied yet is read whole, and checked against its
    /// hash, before any range of it ends. A short range of a larger one is relayed unchecked
    #[arg(long, env = "TESSERA_LEGACY_CHECK_SIZE", value_name = "SIZE", default_value = "256MiB")]
    #[arg(value_parser = parse_bytes)]
    pub(crate) legacy_check_size: u64,
    /// More routes of the legacy hub that neither change a repository nor serve its files, such as
    /// /api/users/*/follow. From `migrate start`, a write that names no repository needs a listed route
    #[arg(long, env = "TESSERA_LEGACY_PASSED_ROUTES", value_name = "PATHS", value_delimiter = ',')]
    pub(crate) legacy_passed_routes: Vec<tessera_site::ListedRoute>,
    /// Whether the files that users pull are stored even before `migrate start`, so that each crosses
    /// the legacy hub's link once. They then take room, and count in quotas
    // A pulled file otherwise crosses up to three times. It is off since nobody has asked for a copy
    // yet. Turn it on if the migration is sure to follow (journal/one-reading.md).
    #[arg(long, env = "TESSERA_LEGACY_STORE_PULLS", value_name = "BOOL", default_value_t = false)]
    #[arg(action = clap::ArgAction::Set, num_args = 0..=1, default_missing_value = "true")]
    pub(crate) legacy_store_pulls: bool,
    /// How many large files a worker copies at once, and how many repositories it imports besides
    /// [default: one for each core, and at least 16]
    #[arg(long, env = "TESSERA_MIGRATION_JOBS", value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    pub(crate) migration_jobs: Option<u16>,
    /// How long after a worker was last heard from its jobs go to others
    #[arg(long, env = "TESSERA_MIGRATION_LEASE", value_name = "TIME", default_value = "10s")]
    #[arg(value_parser = parse_lease)]
    pub(crate) migration_lease: Duration,
    /// How long a request waits for a switch before calling it off. It doubles each time, thrice
    #[arg(long, env = "TESSERA_SEAL_PATIENCE", value_name = "TIME", default_value = "1s")]
    #[arg(value_parser = parse_duration)]
    pub(crate) seal_patience: Duration,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Logging")]
pub(crate) struct Logging {
    /// What to log: a level, or a list such as `info,tessera_store=debug`
    #[arg(long, env = "TESSERA_LOG", value_name = "FILTER", default_value = "info")]
    pub(crate) log: String,
    /// How to log, on standard error
    #[arg(long, env = "TESSERA_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    pub(crate) log_format: LogFormat,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(crate) enum LogFormat {
    Text,
    Json,
}

/// An address to which paths can be added. By itself, `Url` takes `localhost:8443` for a scheme and a path.
pub(crate) fn parse_url(text: &str) -> Result<reqwest::Url, &'static str> {
    let is_an_address = |url: &reqwest::Url| {
        matches!(url.scheme(), "http" | "https") && url.query().or(url.fragment()).is_none()
    };
    let advice = "write an address that begins with http:// or https://, and has no `?` or `#`";
    text.parse().ok().filter(is_an_address).ok_or(advice)
}

fn parse_origin(text: &str) -> Result<String, String> {
    let origin =
        text.parse::<reqwest::Url>().ok().filter(|url| url.path() == "/").map(|it| it.origin());
    match (text, origin) {
        ("*" | "none", _) => Ok(text.to_owned()),
        (_, Some(origin)) if origin.is_tuple() => Ok(origin.ascii_serialization()),
        _ => Err("write one origin, such as https://app.example.com, or `*`, or `none`".to_owned()),
    }
}

fn parse_domain(text: &str) -> Result<String, String> {
    let name = text.trim().split(':').next().unwrap_or_default().trim_end_matches('.');
    let is_label = |it: &str| {
        !it.is_empty() && it.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it))
    };
    match !text.contains('/') && name.split('.').all(is_label) {
        true => Ok(name.to_owned()),
        false => Err("give a name such as s3.example.com, with no scheme or wildcard".into()),
    }
}

fn parse_network(text: &str) -> Result<IpNet, ipnet::AddrParseError> {
    text.parse::<std::net::IpAddr>().map(IpNet::from).or_else(|_| text.parse())
}

fn role(name: String) -> Role {
    if name == "gateway" { Role::Gateway } else { Role::Worker }
}

/// A secret from a variable or else from a file. None is ever a flag, which any user could see.
pub(crate) fn secret(variable: &str, file: Option<&Path>) -> Result<Option<String>> {
    if let Some(secret) = std::env::var(variable).ok().filter(|secret| !secret.is_empty()) {
        return Ok(Some(secret));
    }
    let Some(file) = file else { return Ok(None) };
    let wrong =
        |problem: String| failure(ErrorKind::Invalid, format!("{}: {problem}", file.display()));
    let text = at_named_path(file, || crate::text::read(file));
    let text = text.map_err(|error| wrong(error.to_string()))?;
    if at_named_path(file, || std::fs::metadata(file))?.permissions().mode() & 0o007 != 0 {
        return Err(wrong("every user can read this secret; run `chmod o= FILE`".to_owned()));
    }
    match text.trim() {
        "" => Err(wrong("the file is empty; put the secret in it".to_owned())),
        secret => Ok(Some(secret.to_owned())),
    }
}
