//! `tessera undelete`.

use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::json;
use tessera_admin::Error as AdminError;
use tessera_admin::routes::undelete::{LostFile, NewUndelete, Recoverable, Undeleted};
use tessera_catalog::RepositoryName;
use tessera_chunking::Sha256;
use tessera_runtime::ErrorKind;

use crate::exit::failure;
use crate::operator::Operator;
use crate::output::{Output, table};
use crate::units;

const PARTLY: &str = "only some of the files are back";

const EXAMPLES: &str = "\
Examples:
  tessera undelete ada/llama
  tessera undelete ada/llama --list
  tessera undelete ada/llama --purged-within 2h";

/// Bring back a deleted repository, or purged files of one, during the grace
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    /// OWNER/NAME, or datasets/OWNER/NAME
    repository: RepositoryName,
    /// Purged files to bring back. With none, it is the repository
    #[arg(value_name = "SHA256")]
    files: Vec<Sha256>,
    /// Bring back every file that was purged or pruned so recently
    #[arg(long, value_name = "TIME", value_parser = units::parse_duration, conflicts_with = "files")]
    purged_within: Option<Duration>,
    /// Bring a repository back even if some of its files are damaged or collected. Those count as pruned
    // It ends a dead end; there is no gain to measure. It is off because the repository is then not whole.
    // Give it once an undelete has been refused (journal/bugs/damaged_file_ends_an_undelete.md).
    #[arg(long, conflicts_with_all = ["files", "purged_within", "list"])]
    give_up: bool,
    /// Only show what can be brought back
    #[arg(long, conflicts_with_all = ["files", "purged_within"])]
    list: bool,
    #[command(flatten)]
    operator: Operator,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let Args { repository, mut files, purged_within, give_up, list, operator } = args;
    let (route, name) = (format!("/api/undelete/{repository}"), repository.owner_and_name());
    if list {
        let found: Recoverable = operator.get(&route).await?;
        output.result(&found, describe(&name, &found));
        return Ok(());
    }
    let (mut blocked, mut lost) = (Vec::new(), Vec::new());
    if let Some(span) = purged_within {
        let found: Recoverable =
            operator.get(&format!("{route}?within_seconds={}", span.as_secs())).await?;
        lost = found.lost;
        for file in found.files.iter().filter(|it| it.purged_at.age() <= span) {
            if file.is_blocked { &mut blocked } else { &mut files }.push(file.sha256);
        }
    } else if files.is_empty() {
        let done: Undeleted = operator.post(&route, &NewUndelete { files: None, give_up }).await?;
        let others = name_lost(&done.lost) + &stay_purged(&done.blocked);
        output.result(&done, format!("{name} is back.{others}"));
        if done.is_unverified {
            eprintln!(
                "WARNING: it was deleted when the legacy hub was verified. If that hub is still there, keep it \
                 until `tessera migrate verify` has passed again."
            );
        }
        if !done.doubted_tokens.is_empty() {
            eprintln!(
                "WARNING: an earlier release deleted it, and may not have tried these legacy tokens on it: \
                 {}. So a legacy token may use it only with a grant: see `tessera migrate grant {repository}`.",
                done.doubted_tokens.join(", ")
            );
        }
        return Ok(());
    }
    let bring_back = async |files: &[Sha256]| {
        let request = NewUndelete { files: Some(files.to_vec()), give_up: false };
        operator.post::<Undeleted>(&route, &request).await.map(drop)
    };
    let mut gone = Vec::new();
    for (number, some) in files.chunks(NewUndelete::MAX_FILES).enumerate() {
        match bring_back(some).await {
            // A listed file may have lost its chunks, as after a restore. That must not keep the others away.
            Err(error) if purged_within.is_some() && is_not_found(&error) => {
                for file in some {
                    match bring_back(&[*file]).await {
                        Err(error) if is_not_found(&error) => gone.push(format!("\n  {error}")),
                        outcome => outcome.context(PARTLY)?,
                    }
                }
            }
            outcome if number == 0 => outcome?,
            outcome => outcome.context(PARTLY)?,
        }
    }
    if !gone.is_empty() || !lost.is_empty() {
        let (back, all) = (files.len() - gone.len(), files.len() + lost.len());
        let others = gone.concat() + &name_lost(&lost) + &stay_purged(&blocked);
        let message = format!("{back} of {all} files of {name} are back, but:{others}");
        return Err(failure(ErrorKind::NotFound, message));
    }
    let text = format!("{} files of {name} are back.{}", files.len(), stay_purged(&blocked));
    output.result(&json!({ "files": files, "blocked": blocked }), text);
    Ok(())
}

fn stay_purged(blocked: &[Sha256]) -> String {
    blocked.iter().map(|file| format!("\n{file} is blocked, and stays purged.")).collect()
}

fn name_lost(lost: &[LostFile]) -> String {
    let line = |LostFile { sha256, path }: &LostFile| {
        let path = path.as_deref().unwrap_or("(not committed)").escape_debug();
        format!("\n  {sha256} {path} cannot be brought back, and must be uploaded again.")
    };
    lost.iter().map(line).collect()
}

fn is_not_found(error: &anyhow::Error) -> bool {
    error.downcast_ref::<AdminError>().is_some_and(|error| error.kind == ErrorKind::NotFound)
}

fn describe(name: &str, found: &Recoverable) -> String {
    if let Some(at) = found.deleted_at {
        return format!("{name} was deleted at {}, and can be brought back.", units::date(at));
    }
    let rows = found.files.iter().map(|file| {
        let path = file.path.as_deref().unwrap_or_default().escape_debug().to_string();
        [units::date(file.purged_at), units::bytes(file.size), file.sha256.to_string(), path]
    });
    table(["PURGED", "SIZE", "SHA-256", "PATH"], rows)
}
