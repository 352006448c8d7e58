//! `tessera pull`.

use std::path::PathBuf;

use anyhow::Result;
use tessera_client::Pull;

use crate::client::{Direction, Meter, Patterns, Remote};
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  tessera pull ada/llama                              Everything, into ./llama
  tessera pull ada/llama step-200 --to checkpoints    Reuses checkpoints/step-100
  tessera pull ada/llama --exclude '*/optimizer.pt'
  tessera pull ada/llama --revision v1.0 --to old --like llama";

/// Download files, verify them, and fetch only the chunks that are not on disk already
///
/// Chunks are taken from the file that is being replaced, or else from the most similar file in the
/// destination. After an interruption, run the same command again. No local file is deleted.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    #[command(flatten)]
    remote: Remote,
    /// Files and folders of the repository, or patterns [default: all of it]
    paths: Vec<String>,
    #[command(flatten)]
    patterns: Patterns,
    /// The folder that stands for the top of the repository [default: ./NAME]
    #[arg(long, value_name = "DIR")]
    to: Option<PathBuf>,
    /// A branch, a tag or a commit. HEAD is the default branch
    #[arg(long, default_value = tessera_client::HEAD)]
    revision: String,
    /// Another local file or folder to take chunks from. Repeat for more
    #[arg(long, value_name = "PATH")]
    like: Vec<PathBuf>,
}

pub(crate) async fn run(
    Args { remote, paths, patterns, to, revision, like }: Args,
    output: Output,
) -> Result<()> {
    let destination = to.unwrap_or_else(|| remote.repository.name().into());
    let pull = Pull { destination, revision, paths, filter: patterns.into(), like };
    let meter = Meter::new(output);
    let client = remote.connect(&meter)?;
    let pulled =
        meter.watch(Direction::Pull, client.progress(), client.pull(&remote.repository, &pull));
    meter.conclude(Direction::Pull, &pulled.await.map_err(|error| remote.explain(error))?);
    Ok(())
}
