//! `tessera completions`.

use std::io::Write;

use anyhow::Result;
use clap::CommandFactory;

const EXAMPLES: &str = "\
Examples:
  source <(tessera completions bash)
  tessera completions fish > ~/.config/fish/completions/tessera.fish";

/// Print a script that completes commands in your shell
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    /// Which shell
    shell: clap_complete::Shell,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "tessera", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}
