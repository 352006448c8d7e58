//! Unmodified clients, run as their users run them, behind one face.

mod downloaders;
mod git_lfs;
mod python;

use std::fmt;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use lab_tools::python::{self as releases, Release};
use tempfile::TempDir;

use crate::User;

/// Some releases of `hf_xet` sleep for hours after two errors.
const PATIENCE: Duration = Duration::from_secs(400);

/// A client, with the settings that decide which protocol it speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// `huggingface_hub` with its defaults.
    Python(Release),
    /// A whole-file release of `huggingface_hub`, with `hf_transfer` switched on.
    PythonWithTransfer(Release),
    /// A chunking release of `huggingface_hub`, with `hf_xet` switched off.
    PythonWithoutXet(Release),
    /// Git with git-lfs. It knows only large files, and its paths are committed for it.
    GitLfs,
    /// curl. Its paths are committed for it.
    Curl,
    /// wget. Its paths are committed for it.
    Wget,
    /// aria2. It only downloads whole files.
    Aria2,
}

impl Kind {
    /// The usual client of the whole-file protocol.
    pub const OLD: Self = Self::Python(releases::HUB_0_25);
    /// The newest client of the chunk protocol.
    pub const NEW: Self = Self::Python(releases::XET_1_9);

    /// Every client that we promise to serve.
    pub fn all() -> Vec<Self> {
        let mut all = releases::RELEASES.map(Self::Python).to_vec();
        all.extend([releases::HUB_0_16, releases::HUB_0_25].map(Self::PythonWithTransfer));
        all.extend([
            Self::PythonWithoutXet(releases::XET_1_9),
            Self::GitLfs,
            Self::Curl,
            Self::Wget,
        ]);
        all
    }

    /// The release of `huggingface_hub` that this is, if any.
    pub fn release(self) -> Option<Release> {
        match self {
            Self::Python(release)
            | Self::PythonWithTransfer(release)
            | Self::PythonWithoutXet(release) => Some(release),
            Self::GitLfs | Self::Curl | Self::Wget | Self::Aria2 => None,
        }
    }

    /// Whether it speaks the chunk protocol.
    pub fn sends_chunks(self) -> bool {
        matches!(self, Self::Python(Release { xet: Some(_), .. }))
    }
}

/// A name that can be part of a path or of a repository's name.
impl fmt::Display for Kind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Python(Release { xet: Some(xet), .. }) => write!(formatter, "xet-{xet}"),
            Self::Python(release) => write!(formatter, "hub-{}", release.hub),
            Self::PythonWithTransfer(release) => write!(formatter, "hub-{}-transfer", release.hub),
            Self::PythonWithoutXet(release) => write!(formatter, "hub-{}-no-xet", release.hub),
            Self::GitLfs => formatter.write_str("git-lfs"),
            Self::Curl => formatter.write_str("curl"),
            Self::Wget => formatter.write_str("wget"),
            Self::Aria2 => formatter.write_str("aria2"),
        }
    }
}

/// A client on a machine of its own. Its uploads share one cache, as a user's would. Each download
/// starts with an empty one, because some clients hide a failure behind a cached file.
#[derive(Debug)]
pub struct RealClient {
    /// Which client this is.
    pub kind: Kind,
    /// Who uses it, and where.
    pub user: User,
    home: TempDir,
}

impl RealClient {
    /// A client that has never run.
    pub fn new(kind: Kind, user: &User) -> Result<Self> {
        Ok(Self { kind, user: user.clone(), home: TempDir::with_prefix("tessera-client-")? })
    }

    /// Uploads files, and commits them to `main`. A failure carries what the client printed.
    pub async fn upload(&self, repository: &str, files: &[(&str, &[u8])]) -> Result<()> {
        let folder = scratch()?;
        for (path, bytes) in files {
            let file = folder.path().join(path);
            fs::create_dir_all(file.parent().expect("it is in a folder"))?;
            fs::write(file, bytes)?;
        }
        match self.kind {
            Kind::GitLfs => self.push_with_git(repository, folder.path()).await?,
            Kind::Curl | Kind::Wget => self.put_each(repository, folder.path(), files).await?,
            _ => return self.upload_with_python(repository, folder.path(), files).await,
        }
        self.user.commit(repository, files).await
    }

    /// Downloads a file from `main`.
    pub async fn download(&self, repository: &str, path: &str) -> Result<Vec<u8>> {
        let folder = self.download_all(repository, &[path]).await?;
        Ok(fs::read(folder.path().join(path))?)
    }

    /// Downloads files from `main` into a new folder.
    pub async fn download_all(&self, repository: &str, paths: &[&str]) -> Result<TempDir> {
        let folder = scratch()?;
        for path in paths {
            let file = folder.path().join(path);
            fs::create_dir_all(file.parent().expect("it is in a folder"))?;
            match self.kind {
                Kind::GitLfs => self.smudge(repository, path, &[], &file).await?,
                Kind::Curl | Kind::Wget => self.get(repository, path, None, &file).await?,
                Kind::Aria2 => self.get_with_aria2(repository, path, &file).await?,
                _ => {}
            }
        }
        if self.kind.release().is_some() {
            self.download_with_python(repository, paths, folder.path()).await?;
        }
        Ok(folder)
    }

    /// Reads a range of each of some files on `main`. git-lfs can only resume: see [`Self::resume`].
    pub async fn read_ranges(
        &self,
        repository: &str,
        ranges: &[(&str, Range<usize>)],
    ) -> Result<Vec<Vec<u8>>> {
        let folder = scratch()?;
        let output = |index: usize| folder.path().join(index.to_string());
        match self.kind {
            Kind::GitLfs => bail!("git-lfs reads no ranges"),
            Kind::Curl | Kind::Wget => {
                for (index, (path, range)) in ranges.iter().enumerate() {
                    self.get(repository, path, Some(range), &output(index)).await?;
                }
            }
            _ => self.read_ranges_with_python(repository, ranges, folder.path()).await?,
        }
        (0..ranges.len()).map(|index| Ok(fs::read(output(index))?)).collect()
    }

    /// Finishes a download that an earlier run left off after `start`, with git-lfs, curl or wget.
    pub async fn resume(&self, repository: &str, path: &str, start: &[u8]) -> Result<Vec<u8>> {
        let folder = scratch()?;
        let file = folder.path().join("file");
        match self.kind {
            Kind::GitLfs => self.smudge(repository, path, start, &file).await?,
            Kind::Curl | Kind::Wget => {
                fs::write(&file, start)?;
                self.get(repository, path, None, &file).await?;
            }
            _ => bail!("{} keeps its partial files to itself", self.kind),
        }
        Ok(fs::read(file)?)
    }

    /// Runs a command with none of this machine's settings, and returns its standard output.
    async fn run(&self, command: &Command, home: &Path) -> Result<Vec<u8>> {
        let mut isolated = tokio::process::Command::new(command.get_program());
        isolated.args(command.get_args()).current_dir(command.get_current_dir().unwrap_or(home));
        isolated.env_clear().env("HOME", home).env("LANG", "C.UTF-8").env("PATH", "/usr/bin:/bin");
        isolated.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
        isolated.stdin(Stdio::null()).kill_on_drop(true);
        let output = tokio::time::timeout(PATIENCE, isolated.output()).await;
        let output = output.with_context(|| format!("{} hangs", self.kind))??;
        ensure!(
            output.status.success(),
            "{} ended with {}\n{}{}",
            self.kind,
            output.status,
            String::from_utf8_lossy(&output.stdout),
            String::from_utf8_lossy(&output.stderr),
        );
        Ok(output.stdout)
    }
}

fn scratch() -> Result<TempDir> {
    Ok(TempDir::with_prefix("tessera-scratch-")?)
}
