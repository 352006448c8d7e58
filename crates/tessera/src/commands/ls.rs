//! `tessera ls`.

use anyhow::Result;
use tessera_client::Entry;

use crate::client::{Meter, Remote};
use crate::output::{Output, table};
use crate::units::bytes;

const EXAMPLES: &str = "\
Examples:
  tessera ls ada/llama
  tessera ls ada/llama step-200 --revision v1.0
  tessera ls ada/llama --recursive --json | jq '[.[].size] | add'";

/// List the files of a repository
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    #[command(flatten)]
    remote: Remote,
    /// A folder or a file [default: the top]
    path: Option<String>,
    /// A branch, a tag or a commit. HEAD is the default branch
    #[arg(long, default_value = tessera_client::HEAD)]
    revision: String,
    /// List the folders' contents too
    #[arg(long, short)]
    recursive: bool,
}

pub(crate) async fn run(
    Args { remote, path, revision, recursive }: Args,
    output: Output,
) -> Result<()> {
    let client = remote.connect(&Meter::new(output))?;
    let listing = async {
        let commit = client.resolve(&remote.repository, &revision).await?;
        client.list(&remote.repository, &commit, &path.unwrap_or_default(), recursive).await
    };
    let entries = listing.await.map_err(|error| remote.explain(error))?;
    output.result(&entries, table(["PATH", "SIZE", "SHA-256"], entries.iter().map(row)));
    Ok(())
}

fn row(entry: &Entry) -> [String; 3] {
    if !entry.is_file() {
        return [format!("{}/", entry.path), String::new(), String::new()];
    }
    let sha256 = entry.large.map(|large| format!("{:.16}", large.sha256));
    [entry.path.clone(), bytes(entry.size), sha256.unwrap_or_default()]
}
