//! Runs one step of a chore in plain view.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};

/// `cargo ARGUMENTS`, free of the variables that describe this package. Build scripts watch some
/// of those, so passing them on would rebuild what a plain `cargo` has just built.
pub(crate) fn cargo(arguments: &[&str]) -> Command {
    let mut command = Command::new("cargo");
    command.args(arguments);
    for (name, _) in std::env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            command.env_remove(&name);
        }
    }
    command
}

/// Announces a step, runs it, and says how long it took.
pub(crate) fn step(name: &str, command: &mut Command) -> Result<()> {
    eprintln!("==> {name}");
    let start = Instant::now();
    let status = command.status().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(status.success(), "{name} failed with {status}");
    eprintln!("==> {name}: passed in {:.0?}", start.elapsed());
    Ok(())
}

/// A value for `PATH`: the machine's programs, and then those in `folder`.
pub(crate) fn path_ending_in(folder: PathBuf) -> Result<OsString> {
    let inherited = std::env::var_os("PATH").unwrap_or_default();
    Ok(std::env::join_paths(std::env::split_paths(&inherited).chain([folder]))?)
}
