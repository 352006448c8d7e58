//! One file for each command: its `Args`, with examples, and its `run`.

mod audit;
pub(crate) mod backup;
mod block;
mod cell;
mod check;
mod completions;
mod config;
mod default_branch;
mod disk;
mod disks;
mod etcd;
mod etcd_groups;
mod export;
mod found_disks;
mod gc;
mod init;
mod key;
mod log;
mod ls;
mod migrate;
mod org;
mod pace;
mod prune;
mod pull;
mod push;
mod quota;
mod repeated_removals;
mod repeated_squashes;
mod scheduled_backups;
mod scrub;
mod serve;
mod slow;
mod status;
mod take_over;
mod token;
mod undelete;
mod usage;

use anyhow::Result;
use clap::ArgMatches;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    Push(push::Args),
    Pull(pull::Args),
    Ls(ls::Args),
    Log(log::Args),
    DefaultBranch(default_branch::Args),
    Export(export::Args),
    Prune(prune::Args),
    Usage(usage::Args),
    Init(init::Args),
    Serve(serve::Args),
    Config(config::Args),
    Status(status::Args),
    Slow(slow::Args),
    Migrate(migrate::Args),
    Gc(gc::Args),
    Undelete(undelete::Args),
    Check(check::Args),
    Scrub(scrub::Args),
    Token(token::Args),
    Key(key::Args),
    Org(org::Args),
    Quota(quota::Args),
    Block(block::Args),
    Audit(audit::Args),
    Cell(cell::Args),
    #[command(subcommand)]
    Disk(disk::Verb),
    Disks(disks::Args),
    Backup(backup::Args),
    Etcd(etcd::Args),
    Completions(completions::Args),
}

impl Command {
    pub(crate) async fn run(self, output: Output, matches: &ArgMatches) -> Result<()> {
        match self {
            Self::Push(args) => push::run(args, output).await,
            Self::Pull(args) => pull::run(args, output).await,
            Self::Ls(args) => ls::run(args, output).await,
            Self::Log(args) => log::run(args, output).await,
            Self::DefaultBranch(args) => default_branch::run(args, output).await,
            Self::Export(args) => export::run(args, output).await,
            Self::Prune(args) => prune::run(args, output).await,
            Self::Usage(args) => usage::run(args, output).await,
            Self::Init(args) => init::run(args, output).await,
            Self::Serve(args) => serve::run(args, output).await,
            Self::Config(args) => config::run(args, output, matches),
            Self::Status(args) => status::run(args, output).await,
            Self::Slow(args) => slow::run(args, output).await,
            Self::Migrate(args) => migrate::run(args, output).await,
            Self::Gc(args) => gc::run(args, output).await,
            Self::Undelete(args) => undelete::run(args, output).await,
            Self::Check(args) => check::run(args, output).await,
            Self::Scrub(args) => scrub::run(args, output).await,
            Self::Token(args) => token::run(args, output).await,
            Self::Key(args) => key::run(args, output).await,
            Self::Org(args) => org::run(args, output).await,
            Self::Quota(args) => quota::run(args, output).await,
            Self::Block(args) => block::run(args, output).await,
            Self::Audit(args) => audit::run(args, output).await,
            Self::Cell(args) => cell::run(args, output).await,
            Self::Disk(verb) => disk::run(verb, output).await,
            Self::Disks(args) => disks::run(args, output).await,
            Self::Backup(args) => backup::run(args, output).await,
            Self::Etcd(args) => etcd::run(args, output).await,
            Self::Completions(args) => completions::run(args),
        }
    }
}
