//! `cargo xtask demo`: builds both binaries, and hands over to `tessera-lab demo`.

use std::os::unix::process::CommandExt;

use anyhow::{Context, Result};

use crate::step::{cargo, step};

pub(crate) fn run(arguments: &[String]) -> Result<()> {
    step("build", &mut cargo(&["build", "--release", "--bin", "tessera", "--bin", "tessera-lab"]))?;
    let mut demo = cargo(&["run", "--quiet", "--release", "--bin", "tessera-lab", "--", "demo"]);
    // Becoming the demonstration lets it take Ctrl-C, and clean up before the prompt returns.
    Err(demo.args(arguments).exec()).context("cannot run cargo")
}
