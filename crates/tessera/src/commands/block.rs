//! `tessera block`.

use anyhow::Result;
use reqwest::Method;
use serde_json::json;
use tessera_admin::routes::blocks::{Block, NewBlock};
use tessera_chunking::Sha256;

use crate::operator::Operator;
use crate::output::{Output, table};
use crate::units;

/// Take a large file out of service at once, in every repository
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tessera block list")]
pub(crate) struct Args {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    operator: Operator,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Refuse every download of a file, also by URLs already issued. Nothing is deleted
    #[command(
        after_help = "Examples:\n  tessera block add 9f86d081884c7d659a2feaa0c55ad015a3bf4f1b2b0b822cd15d6c15b0f00a08 --reason leaked"
    )]
    Add {
        #[command(flatten)]
        file: File,
        /// A note for the list and the audit log. Users are not shown it
        #[arg(long)]
        reason: Option<String>,
    },
    /// Serve a file again
    #[command(
        after_help = "Examples:\n  tessera block remove 9f86d081884c7d659a2feaa0c55ad015a3bf4f1b2b0b822cd15d6c15b0f00a08"
    )]
    Remove(File),
    /// List the blocked files
    #[command(after_help = "Examples:\n  tessera block list --json")]
    List,
}

#[derive(clap::Args)]
struct File {
    /// The file's SHA-256, which a download gives as its ETag
    sha256: Sha256,
}

pub(crate) async fn run(Args { verb, operator }: Args, output: Output) -> Result<()> {
    let request = |method, sha256| operator.request(method, &format!("/api/blocks/{sha256}"));
    let (request, done) = match verb {
        Verb::Add { file: File { sha256 }, reason } => (
            request(Method::PUT, sha256)?.json(&NewBlock { reason: reason.unwrap_or_default() }),
            format!("{sha256} is blocked."),
        ),
        Verb::Remove(File { sha256 }) => {
            (request(Method::DELETE, sha256)?, format!("{sha256} is not blocked."))
        }
        Verb::List => {
            let all: Vec<Block> = operator.get("/api/blocks").await?;
            output.result(&all, describe(&all));
            return Ok(());
        }
    };
    operator.send(request).await?;
    output.result(&json!({ "done": done }), &done);
    Ok(())
}

fn describe(blocks: &[Block]) -> String {
    let rows = blocks.iter().map(|Block { sha256, blocked_at, reason, complete }| {
        let holds = if *complete { "everywhere" } else { "in part: add or remove it again" };
        [sha256.to_string(), units::date(*blocked_at), holds.to_owned(), reason.clone()]
    });
    table(["SHA-256", "BLOCKED", "HOLDS", "REASON"], rows)
}
