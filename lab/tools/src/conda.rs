//! Programs from conda-forge, for those that Debian lacks and whose makers put none on PyPI.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};

use crate::cache::{provide, run};

/// The path of the program in the package of the same `name`, which is installed unless it has been.
pub fn conda_forge(name: &str, version: &str) -> Result<PathBuf> {
    let package = format!("{name}=={version}");
    let folder = provide(name, &package, |folder| {
        run(Command::new("micromamba").arg("--version")).with_context(|| {
            format!("{name} comes from conda-forge: install micromamba, and put it on the PATH")
        })?;
        let cache = folder.join("cache");
        let mut create = Command::new("micromamba");
        create.args(["create", "--yes", "--quiet", "--channel", "conda-forge", &package]);
        run(create.arg("--prefix").arg(folder.join("root")).env("CONDA_PKGS_DIRS", &cache))?;
        Ok(std::fs::remove_dir_all(cache)?)
    })?;
    Ok(folder.join("root/bin").join(name))
}
