//! Debian packages, unpacked into a folder of their own.
//!
//! APT resolves them against an empty package database and its own copy of the indexes. So the
//! folder holds every dependency, whatever this machine has installed, and nothing needs root.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use crate::cache::{directory, lock, provide, run};

/// The C library must match the machine's dynamic loader, so the machine's own copy is used.
const TAKEN_FROM_THE_MACHINE: [&str; 2] = ["libc6_", "libc-bin_"];

const PROGRAM_FOLDERS: [&str; 4] = ["usr/bin", "usr/sbin", "bin", "sbin"];

/// Some unpacked packages, with all that they depend on.
#[derive(Clone, Debug)]
pub struct Debian {
    root: PathBuf,
}

/// Unpacks `packages` under the name `name`, unless that has been done.
pub fn debian(name: &str, packages: &[&str]) -> Result<Debian> {
    let folder = provide(name, &packages.join(" "), |folder| {
        let archives = folder.join("archives");
        download(packages, &archives)?;
        unpack(&archives, &folder.join("root"))?;
        Ok(fs::remove_dir_all(archives)?)
    })?;
    Ok(Debian { root: folder.join("root") })
}

impl Debian {
    /// The folder that stands for `/`.
    pub fn root(&self) -> &Path {
        &self.root
    }

    /// The path of a program, given its name or its path from the root.
    pub fn program(&self, name: &str) -> PathBuf {
        let mut candidates = PROGRAM_FOLDERS.iter().map(|folder| self.root.join(folder).join(name));
        candidates.find(|path| path.is_file()).unwrap_or_else(|| self.root.join(name))
    }

    /// A value for `PATH`: these packages' programs, and then the machine's.
    pub fn path(&self) -> OsString {
        let inherited = std::env::var_os("PATH").unwrap_or_default();
        let own = PROGRAM_FOLDERS.iter().map(|folder| self.root.join(folder));
        join(own.chain(std::env::split_paths(&inherited)))
    }

    /// A value for `LD_LIBRARY_PATH`, with the private folders that some packages link against.
    pub fn library_path(&self) -> OsString {
        let shared = format!("lib/{}-linux-gnu", std::env::consts::ARCH);
        let main = self.root.join("usr").join(&shared);
        let private = ["ceph", "pulseaudio", "blas", "lapack"].map(|folder| main.join(folder));
        let folders = [main, self.root.join(shared), self.root.join("usr/lib")];
        join(folders.into_iter().chain(private).filter(|folder| folder.is_dir()))
    }

    /// The variables under which these programs find each other and their libraries.
    pub fn environment(&self) -> [(&'static str, OsString); 2] {
        [("PATH", self.path()), ("LD_LIBRARY_PATH", self.library_path())]
    }

    /// A command that runs one of these programs.
    pub fn command(&self, name: &str) -> Command {
        let mut command = Command::new(self.program(name));
        command.envs(self.environment());
        command
    }
}

fn join(folders: impl Iterator<Item = PathBuf>) -> OsString {
    std::env::join_paths(folders).expect("the tools folder has no colon in its path")
}

fn download(packages: &[&str], archives: &Path) -> Result<()> {
    let _lock = lock("apt")?;
    let state = directory().join("apt");
    fs::create_dir_all(state.join("lists/partial"))?;
    fs::create_dir_all(archives.join("partial"))?;
    fs::write(state.join("status"), "")?;
    let apt = || {
        let mut command = Command::new("apt-get");
        command.args([
            format!("-oDir::State={}", state.display()),
            format!("-oDir::State::status={}", state.join("status").display()),
            format!("-oDir::Cache={}", state.display()),
            format!("-oDir::Cache::archives={}", archives.display()),
        ]);
        command.args(["-qq", "-oDebug::NoLocking=1", "-oAcquire::Retries=3"]);
        command
    };
    let install = || {
        run(apt().args(["install", "--download-only", "--no-install-recommends"]).args(packages))
    };
    // This fails when the indexes are missing, or name versions that have since been replaced.
    if install().is_err() {
        // One unreachable source fails the update, though we may need nothing from it.
        if let Err(error) = run(apt().arg("update")) {
            eprintln!("{error:#}");
        }
        install()?;
    }
    Ok(())
}

fn unpack(archives: &Path, root: &Path) -> Result<()> {
    for entry in fs::read_dir(archives)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if name.ends_with(".deb") && !TAKEN_FROM_THE_MACHINE.iter().any(|p| name.starts_with(p)) {
            run(Command::new("dpkg-deb").arg("--extract").arg(archives.join(name)).arg(root))?;
        }
    }
    keep_links_inside(root, root)
}

/// Points absolute symbolic links at the unpacked files, in place of the machine's.
fn keep_links_inside(root: &Path, folder: &Path) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            keep_links_inside(root, &entry.path())?;
        } else if let Ok(target) = fs::read_link(entry.path())
            && let Ok(from_root) = target.strip_prefix("/")
            && root.join(from_root).symlink_metadata().is_ok()
        {
            fs::remove_file(entry.path())?;
            std::os::unix::fs::symlink(root.join(from_root), entry.path())?;
        }
    }
    Ok(())
}
