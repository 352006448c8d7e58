//! `tessera log`.

use anyhow::Result;
use tessera_client::Commit;

use crate::client::{Meter, Remote};
use crate::output::{Output, table};

const EXAMPLES: &str = "\
Examples:
  tessera log ada/llama
  tessera log ada/llama --revision experiment -n 1 --json | jq -r '.[0].id'";

/// List the commits of a repository, newest first
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    #[command(flatten)]
    remote: Remote,
    /// A branch, a tag or a commit. HEAD is the default branch
    #[arg(long, default_value = tessera_client::HEAD)]
    revision: String,
    /// The most commits to list
    #[arg(long, short = 'n', value_name = "N", default_value_t = 20)]
    limit: usize,
}

pub(crate) async fn run(Args { remote, revision, limit }: Args, output: Output) -> Result<()> {
    let client = remote.connect(&Meter::new(output))?;
    let commits = client.log(&remote.repository, &revision, limit).await;
    let commits = commits.map_err(|error| remote.explain(error))?;
    output.result(&commits, table(["COMMIT", "DATE", "AUTHOR", "TITLE"], commits.iter().map(row)));
    Ok(())
}

fn row(commit: &Commit) -> [String; 4] {
    let authors: Vec<&str> = commit.authors.iter().map(|author| author.user.as_str()).collect();
    [commit.id.clone(), format!("{:.19}Z", commit.date), authors.join(","), commit.title.clone()]
}
