//! `tessera scrub`.

use anyhow::Result;
use tessera_admin::routes::collection::ScrubStatus;

use super::{check, pace};
use crate::operator::Operator;
use crate::output::Output;

const EXAMPLES: &str = "\
Examples:
  tessera scrub status
  tessera scrub rate 100MB/s";

/// Watch and pace the scrub, which does what `check --read-data` does, slowly and all the time
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    #[command(subcommand)]
    verb: Verb,
    #[command(flatten)]
    operator: Operator,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// List the files that the scrub, or a later check, found not to be whole
    #[command(after_help = EXAMPLES)]
    Status,
    #[command(flatten)]
    Pace(pace::Verb),
}

pub(crate) async fn run(Args { verb, operator }: Args, output: Output) -> Result<()> {
    match verb {
        Verb::Status => {
            let status: ScrubStatus = operator.get("/api/scrub").await?;
            let (pace, damage) = (pace::describe(status.pace), check::describe(&status.damage));
            output.result(&status, format!("{pace}\n{damage}"));
            Ok(())
        }
        Verb::Pace(verb) => pace::run(verb, "scrub", &operator, output).await,
    }
}
