//! `tessera export`.

use anyhow::Result;
use serde_json::json;
use tessera_client::{Error, Export, Exported, PurgedFile, Repository};

use crate::client::{Connection, Direction, Meter};
use crate::exit::failure;
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  tessera export ada/llama --to https://old-hub.example.org/ada/llama
  tessera export ada/llama --to https://ada@gitea.example.org/ada/llama.git
  tessera export --all --to https://old-hub.example.org";
const NOT_CARRIED: &str = "Purges, deletions and renames of repositories, visibility, the default branch and tokens are not carried.";

/// Write a repository's branches, tags and large files to another server of git and Git LFS
///
/// The token for that server is read from TESSERA_EXPORT_TOKEN. Its branches and tags are made equal to
/// those here, unless one is at a commit that this hub lacks. After an interruption, run the same command again.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    /// OWNER/NAME, or datasets/OWNER/NAME
    #[arg(required_unless_present = "all", conflicts_with = "all")]
    repository: Option<Repository>,
    /// Every repository that your token may see, each under its own name. Buckets are left out
    #[arg(long)]
    all: bool,
    /// The repository's URL there, or with --all the server's
    #[arg(long, value_name = "URL")]
    to: String,
    /// Drop the commits that only the other server has
    #[arg(long, conflicts_with = "all")]
    force: bool,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(
    Args { repository, all, to, force, connection }: Args,
    output: Output,
) -> Result<()> {
    let meter = Meter::new(output);
    let client = connection.connect(&meter)?;
    let mut repositories = Vec::from_iter(repository);
    if all {
        repositories = client.repositories().await.map_err(|error| connection.explain(error))?;
    }
    let token = std::env::var("TESSERA_EXPORT_TOKEN").ok().filter(|it| !it.is_empty());
    let (mut results, mut lines, mut failures) = (Vec::new(), Vec::new(), Vec::new());
    for repository in &repositories {
        let url =
            if all { format!("{}/{repository}", to.trim_end_matches('/')) } else { to.clone() };
        let export = Export { url, token: token.clone(), is_forced: force };
        match meter
            .watch(Direction::Push, client.progress(), client.export(repository, &export))
            .await
        {
            Ok(done) => {
                lines.push(describe(repository, &done));
                results.push(json!({ "repository": repository.to_string(), "exported": done }));
            }
            Err(Error::Answer { status: 400, .. }) if all && repository.name().ends_with(".s3") => {
            }
            Err(error) if all => failures.push((error.kind(), format!("{repository}: {error}"))),
            Err(error) => return Err(connection.explain(error)),
        }
    }
    if let Some(&(kind, _)) = failures.first() {
        let each = Vec::from_iter(failures.into_iter().map(|it| it.1)).join("\n");
        return Err(failure(
            kind,
            format!("{} were exported, and these were not:\n{each}", results.len()),
        ));
    }
    lines.push(NOT_CARRIED.into());
    output.result(&results, lines.join("\n"));
    Ok(())
}

fn describe(repository: &Repository, done: &Exported) -> String {
    let Exported { refs, changed_refs, large_files, sent_files, withheld, purged, is_still_there } =
        done;
    if *is_still_there {
        return format!("{repository}: it has not switched, so that server has all of it already");
    }
    let withheld =
        withheld.iter().map(|path| format!("\n  left out, as blocked or purged: {path}"));
    let purged = purged.iter().map(|PurgedFile { oid, path }| {
        format!("\n  purged here, so neither sent nor removed there: {path} ({oid})")
    });
    let left_out = String::from_iter(withheld.chain(purged));
    format!(
        "{repository}: both servers have {refs} refs ({changed_refs} changed) and {large_files} large files ({sent_files} sent){left_out}"
    )
}
