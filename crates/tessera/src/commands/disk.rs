//! `tessera disk`.

use anyhow::Result;

use crate::output::Output;
use crate::settings::DiskServer;

const EXAMPLES: &str = "\
Examples:
  tessera disk serve --config /etc/tessera.toml --disk /mnt/a/tessera --disk /mnt/b/tessera
  tessera disk serve --config /etc/tessera.toml --disk /mnt/a/tessera --zone rack-2";

/// Serve this machine's disks to the cluster. `tessera disks` manages them all
#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLES)]
pub(crate) enum Verb {
    /// Run a disk server. An empty disk joins the store by itself
    ///
    /// It needs TESSERA_DISK_KEY and TESSERA_DISK_DELETE_KEY, and waits until there is a store. It can
    /// be stopped in any way at any moment, which loses nothing that was acknowledged.
    #[command(after_help = EXAMPLES)]
    Serve(Box<DiskServer>),
}

pub(crate) async fn run(Verb::Serve(settings): Verb, output: Output) -> Result<()> {
    crate::node::disk_server::run(*settings, output).await
}
