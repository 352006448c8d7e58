//! One file for each command: its `Args`, with examples, and its `run`.

mod audit;
mod completions;
mod config;
mod org;
mod serve;
mod status;
mod token;

use anyhow::Result;
use clap::ArgMatches;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    Serve(serve::Args),
    Config(config::Args),
    Status(status::Args),
    Token(token::Args),
    Org(org::Args),
    Audit(audit::Args),
    Completions(completions::Args),
}

impl Command {
    pub(crate) async fn run(self, output: Output, matches: &ArgMatches) -> Result<()> {
        match self {
            Self::Serve(args) => serve::run(args, output).await,
            Self::Config(args) => config::run(args, output, matches),
            Self::Status(args) => status::run(args, output).await,
            Self::Token(args) => token::run(args, output).await,
            Self::Org(args) => org::run(args, output).await,
            Self::Audit(args) => audit::run(args, output).await,
            Self::Completions(args) => completions::run(args),
        }
    }
}
