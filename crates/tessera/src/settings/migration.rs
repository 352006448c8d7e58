//! The settings of the legacy hub or bucket, and of its migration.

use std::path::PathBuf;
use std::time::Duration;

use super::parse_url;
use crate::units::{parse_bytes, parse_duration, parse_lease};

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
    /// How long users' legacy tokens go on working while the legacy hub does not answer, until
    /// `migrate verify` has passed [default: ten token lifetimes]
    #[arg(long, env = "TESSERA_LEGACY_TOKEN_GRACE", value_name = "TIME")]
    #[arg(value_parser = parse_duration)]
    pub(crate) legacy_token_grace: Option<Duration>,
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
    /// Relays ranges of larger files unchecked until they are copied, so damage on the legacy hub can
    /// reach their readers. Without it, no range ends until its whole file has been checked
    #[arg(long, env = "TESSERA_LEGACY_CHECK_SIZE", value_name = "SIZE")]
    #[arg(value_parser = parse_bytes)]
    pub(crate) legacy_check_size: Option<u64>,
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
    /// How long a request waits for a switch before calling it off. From the fourth time it doubles, thrice
    #[arg(long, env = "TESSERA_SEAL_PATIENCE", value_name = "TIME", default_value = "1s")]
    #[arg(value_parser = parse_duration)]
    pub(crate) seal_patience: Duration,
}
