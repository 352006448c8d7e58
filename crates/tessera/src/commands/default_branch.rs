//! `tessera default-branch`.

use anyhow::Result;
use serde_json::json;

use crate::client::{Meter, Remote};
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  tessera default-branch ada/llama trunk";

/// Set the default branch of a repository
///
/// It is the branch that `HEAD` and the repository's description show, and it cannot be deleted.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    #[command(flatten)]
    remote: Remote,
    /// A branch that exists
    branch: String,
}

pub(crate) async fn run(Args { remote, branch }: Args, output: Output) -> Result<()> {
    let (client, repository) = (remote.connect(&Meter::new(output))?, &remote.repository);
    client.set_default_branch(repository, &branch).await.map_err(|error| remote.explain(error))?;
    let text = format!("The default branch of {repository} is now {branch}.");
    output.result(&json!({ "default_branch": branch }), text);
    Ok(())
}
