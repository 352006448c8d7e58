//! `tessera push`.

use std::path::PathBuf;

use anyhow::Result;
use tessera_client::{Pattern, Push};
use tessera_runtime::Buffer;

use crate::client::{Direction, Meter, Patterns, Remote};
use crate::output::Output;

/// For the blocks of files, so that their pages are used again. Only what is used is resident.
const ARENA_BYTES: u64 = 512 << 20;

const EXAMPLES: &str = "\
Examples:
  tessera push ada/llama model.safetensors
  tessera push ada/llama out/step-200 step-200 -m 'After warm-up'
  tessera push ada/llama out --exclude '*.log' --delete '*.safetensors'
  tessera push datasets/ada/words ./words --public";

/// Commit a file or a folder, sending only the chunks that the hub lacks
///
/// The repository and the branch are created if need be. After an interruption, run the same command
/// again: it carries on from the last pack that arrived. Nothing is deleted without --delete.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    #[command(flatten)]
    remote: Remote,
    /// A local file or folder
    source: PathBuf,
    /// Its path in the repository [default: a file's name, or the top for a folder]
    path: Option<String>,
    /// The commit's message
    #[arg(long, short)]
    message: Option<String>,
    /// The branch to commit to. HEAD is the default branch, from which a new one starts
    #[arg(long, default_value = tessera_client::HEAD)]
    branch: String,
    #[command(flatten)]
    patterns: Patterns,
    /// In the same commit, delete the files below PATH that match and are not pushed. Repeat for more
    #[arg(long, value_name = "PATTERN")]
    delete: Vec<Pattern>,
    /// If the repository has to be created, let anyone read it
    #[arg(long)]
    public: bool,
    /// Commit a large file even though some process still has it open for writing, or it ends too early
    // It lets a push go on beside a process that holds a file open; there is no gain to measure. It
    // is off because a half-written checkpoint would be committed. Give it if you know that the
    // writer has finished (journal/local-files.md).
    #[arg(long)]
    allow_open: bool,
    /// Also push `.env`, and the files that the folder's .gitignore names
    // There is no gain to measure. It is off because such files often hold secrets. Give it if the
    // folder is a git checkout that ignores its weights (journal/typed-input.md).
    #[arg(long)]
    no_ignore: bool,
    /// Follow links that lead out of the folder
    // There is no gain to measure. It is off because a link can publish any file of the user's. Give
    // it for a snapshot in huggingface_hub's cache, which is all links (journal/typed-input.md).
    #[arg(long)]
    follow_links: bool,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let Args {
        remote,
        source,
        path,
        message,
        branch,
        patterns,
        delete,
        public,
        allow_open,
        no_ignore,
        follow_links,
    } = args;
    let push = Push {
        source,
        path,
        branch,
        filter: patterns.into(),
        delete,
        message,
        create_public: public,
        allow_open,
        no_ignore,
        follow_links,
    };
    Buffer::reserve(ARENA_BYTES).ok();
    let meter = Meter::new(output);
    let client = remote.connect(&meter)?;
    let pushed =
        meter.watch(Direction::Push, client.progress(), client.push(&remote.repository, &push));
    meter.conclude(Direction::Push, &pushed.await.map_err(|error| remote.explain(error))?);
    Ok(())
}
