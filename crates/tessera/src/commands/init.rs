//! `tessera init`.

use anyhow::Result;
use serde_json::json;

use super::backup::StoreSettings;
use crate::node::{Engines, start_logging};
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  tessera init --data /var/lib/tessera
  tessera init --config /etc/tessera.toml";

/// Make an empty store, once, before its first node starts
///
/// A node that has --data, a configuration file or a legacy store makes none, since it cannot tell a first
/// start from a disk that is not mounted. It takes a node's settings, and fails if there is a store.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    #[command(flatten)]
    store: StoreSettings,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    start_logging(&args.store.settings.logging)?;
    let mut engines = Engines::locate(&args.store.settings).await?;
    engines.create().await?;
    output.result(&json!({ "engines": engines.to_string() }), format!("Made a store: {engines}."));
    Ok(())
}
