//! Finds the project's own binaries.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result};

static CHOSEN_TESSERA: OnceLock<PathBuf> = OnceLock::new();

/// Makes this process run `program` wherever it would run `tessera`. The first choice stands.
pub fn choose_tessera(program: &Path) -> Result<()> {
    let program = program.canonicalize().with_context(|| format!("no {}", program.display()))?;
    CHOSEN_TESSERA.get_or_init(|| program);
    Ok(())
}

/// The path of `tessera` or `tessera-lab`: in `$TESSERA_BINARIES`, or else from the same build as
/// the running program or test.
pub fn binary(name: &str) -> Result<PathBuf> {
    if let Some(program) = CHOSEN_TESSERA.get().filter(|_| name == "tessera") {
        return Ok(program.clone());
    }
    let folders = match std::env::var_os("TESSERA_BINARIES") {
        Some(folder) => vec![std::path::absolute(folder)?],
        None => std::env::current_exe()?.ancestors().skip(1).take(2).map(PathBuf::from).collect(),
    };
    folders.iter().map(|folder| folder.join(name)).find(|path| path.is_file()).with_context(|| {
        format!("`{name}` is not in {folders:?}: build it with `cargo build --bin {name}`")
    })
}
