//! The `tessera` binary: a node, the operator's commands, and the client.

mod client;
mod commands;
mod confirm;
mod drop_privileges;
mod exit;
mod node;
mod operator;
mod output;
mod settings;
mod text;
mod units;
mod user_or_operator;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

use crate::commands::Command;
use crate::output::Output;

/// Chunks are allocated on one thread and freed on another, which the system allocator does badly.
#[global_allocator]
static ALLOCATOR: tessera_allocator::Allocator = tessera_allocator::Allocator;

/// Enough to keep a disk busy. Each keeps memory of its own, so the usual 512 would be dear.
const BLOCKING_THREADS: usize = 64;

const EXAMPLES: &str = "\
Examples:
  tessera serve                  Start a whole store in ./tessera-data
  tessera token create ada       Make a user, and print her token
  tessera push ada/llama ./out   Commit a folder, sending only what is new
  tessera status                 See what is stored, and what it saves";

/// Keeps large, overlapping files as deduplicated chunks.
#[derive(Parser)]
#[command(name = "tessera", version, max_term_width = 100)]
#[command(after_help = format!("{EXAMPLES}\n\n{}", exit::CODES))]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

fn main() -> ExitCode {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.enable_all().max_blocking_threads(BLOCKING_THREADS);
    runtime.build().expect("the system has threads to give").block_on(run())
}

async fn run() -> ExitCode {
    let matches = match settings::file::parse_arguments(Cli::command()) {
        Ok(matches) => matches,
        Err(error) => return exit::report(&error, Output::default()),
    };
    let Cli { command, output } = Cli::from_arg_matches(&matches).unwrap_or_else(|e| e.exit());
    match command.run(output, &matches).await {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => exit::report(&error, output),
    }
}
