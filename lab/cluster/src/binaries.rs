//! Finds the project's own binaries.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use parking_lot::Mutex;

static CHOSEN_TESSERA: Mutex<Option<PathBuf>> = Mutex::new(None);

/// Makes this process run `program` from now on, wherever it would run `tessera`.
pub fn choose_tessera(program: &Path) -> Result<()> {
    let program = program.canonicalize().with_context(|| format!("no {}", program.display()))?;
    *CHOSEN_TESSERA.lock() = Some(program);
    Ok(())
}

/// The path of `tessera` or `tessera-lab`: in `$TESSERA_BINARIES`, or else from the same build as
/// the running program or test.
pub fn binary(name: &str) -> Result<PathBuf> {
    if let Some(program) = CHOSEN_TESSERA.lock().clone().filter(|_| name == "tessera") {
        return Ok(program);
    }
    let folders = match std::env::var_os("TESSERA_BINARIES") {
        Some(folder) => vec![std::path::absolute(folder)?],
        None => std::env::current_exe()?.ancestors().skip(1).take(2).map(PathBuf::from).collect(),
    };
    folders.iter().map(|folder| folder.join(name)).find(|path| path.is_file()).with_context(|| {
        format!("`{name}` is not in {folders:?}: build it with `cargo build --bin {name}`")
    })
}
