//! Finds the project's own binaries.

use std::path::PathBuf;

use anyhow::{Context, Result};

/// The path of `tessera` or `tessera-lab`: in `$TESSERA_BINARIES`, or else from the same build as
/// the running program or test.
pub fn binary(name: &str) -> Result<PathBuf> {
    let folders = match std::env::var_os("TESSERA_BINARIES") {
        Some(folder) => vec![std::path::absolute(folder)?],
        None => std::env::current_exe()?.ancestors().skip(1).take(2).map(PathBuf::from).collect(),
    };
    folders.iter().map(|folder| folder.join(name)).find(|path| path.is_file()).with_context(|| {
        format!("`{name}` is not in {folders:?}: build it with `cargo build --bin {name}`")
    })
}
