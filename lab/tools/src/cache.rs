//! The folder where tools are kept, and the lock under which each is put there.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// Neither pip nor APT tries again after every kind of broken download.
const ATTEMPTS: u32 = 3;

/// Where tools are kept.
pub fn directory() -> PathBuf {
    let chosen = std::env::var_os("TESSERA_TOOLS").and_then(|path| std::path::absolute(path).ok());
    chosen.unwrap_or_else(|| {
        let workspace = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2);
        workspace.expect("this crate is two levels down").join("target/tools")
    })
}

/// Returns the folder of the tool `name`, first calling `fetch` to fill it unless it was already
/// made by the same `recipe`. A fetch that fails is tried again, and what it left is thrown away.
pub fn provide(name: &str, recipe: &str, fetch: impl Fn(&Path) -> Result<()>) -> Result<PathBuf> {
    let folder = directory().join(name);
    let receipt = folder.join(".recipe");
    let is_ready = || fs::read_to_string(&receipt).is_ok_and(|made_by| made_by == recipe);
    if is_ready() {
        return Ok(folder);
    }
    let _lock = lock(name)?;
    if !is_ready() {
        eprintln!("fetching {name} into {}", folder.display());
        fill(&folder, fetch).with_context(|| format!("cannot fetch {name}"))?;
        fs::write(&receipt, recipe)?;
    }
    Ok(folder)
}

/// Calls `fetch` until it succeeds or [`ATTEMPTS`] have failed, each time on an empty folder.
fn fill(folder: &Path, fetch: impl Fn(&Path) -> Result<()>) -> Result<()> {
    let attempt = || {
        if folder.exists() {
            fs::remove_dir_all(folder)?;
        }
        fs::create_dir_all(folder)?;
        fetch(folder)
    };
    for _ in 1..ATTEMPTS {
        match attempt() {
            Ok(()) => return Ok(()),
            Err(error) => eprintln!("trying again, after: {error:#}"),
        }
    }
    attempt()
}

/// Excludes every other holder of `name`, in any process, until the file is dropped.
pub(crate) fn lock(name: &str) -> Result<File> {
    fs::create_dir_all(directory())?;
    let file = File::create(directory().join(format!(".{name}.lock")))?;
    file.lock()?;
    Ok(file)
}

/// Runs a command to its end and returns what it printed. A failure carries all its output.
pub fn run(command: &mut Command) -> Result<String> {
    let output =
        command.stdin(Stdio::null()).output().with_context(|| format!("cannot run {command:?}"))?;
    let stdout = String::from_utf8_lossy(&output.stdout);
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} ended with {}\n{stdout}{stderr}", output.status);
    Ok(stdout.into_owned())
}
