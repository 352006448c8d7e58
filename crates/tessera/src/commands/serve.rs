//! `tessera serve`.

use anyhow::Result;

use crate::output::Output;
use crate::settings::{Settings, show_only};

/// The settings that most nodes need.
const SHOWN: &[&str] = &[
    "config",
    "data",
    "roles",
    "listen",
    "admin_listen",
    "s3_listen",
    "public_url",
    "tls_certificate",
    "tls_key",
    "cache_memory",
    "legacy",
    "legacy_s3",
    "legacy_bucket",
    "log",
];

const EXAMPLES: &str = "\
These are the usual settings. `tessera config --help` describes all of them.

Examples:
  tessera serve
  tessera init --data /var/lib/tessera
  tessera serve --data /var/lib/tessera --listen 0.0.0.0:8080
  TESSERA_LEGACY_TOKEN=... tessera serve --legacy https://old-hub.example.com
  tessera serve --config /etc/tessera.toml --roles worker";

/// Run a node. With no settings, it is the whole store
///
/// With --data, a configuration file or a legacy store, `tessera init` must have made the store.
///
/// It prints its addresses once it is ready. SIGTERM lets requests in progress finish; a second
/// signal stops it at once, which loses nothing that was acknowledged.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, mut_args = show_only(SHOWN))]
pub(crate) struct Args {
    #[command(flatten)]
    settings: Box<Settings>,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    crate::node::run(&args.settings, output).await
}
