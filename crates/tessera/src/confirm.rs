//! Asks before an act that cannot be undone. Only a person at a terminal is asked, never a script.

use std::io::{IsTerminal, stderr, stdin};

use anyhow::{Result, ensure};

use crate::output::Output;

#[derive(Clone, Copy, clap::Args)]
pub(crate) struct Confirmation {
    /// Do not ask first. Only a terminal is ever asked
    #[arg(long, short)]
    yes: bool,
}

impl Confirmation {
    pub(crate) fn is_needed(self, output: Output) -> bool {
        !self.yes && !output.json && stdin().is_terminal() && stderr().is_terminal()
    }
}

/// Fails unless the answer is yes.
pub(crate) fn ask(question: &str) -> Result<()> {
    eprint!("{question} [y/N] ");
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    ensure!(matches!(&*answer.trim().to_lowercase(), "y" | "yes"), "nothing was done");
    Ok(())
}
