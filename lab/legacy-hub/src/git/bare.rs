//! One bare repository, read and changed through the `git` program.
//!
//! Only commits, which never change, are kept in memory. Refs are asked of git each time, so a
//! push takes effect without the hub being told.

use std::ffi::OsStr;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use super::objects::ObjectReader;
use crate::estate::{Commit, MAIN};

/// A command that runs git with none of this machine's configuration.
pub(super) fn git() -> io::Result<Command> {
    static PACKAGES: OnceLock<Result<lab_tools::Debian, String>> = OnceLock::new();
    let packages = PACKAGES.get_or_init(|| lab_tools::git_lfs().map_err(|e| format!("{e:#}")));
    let packages = packages.as_ref().map_err(|error| io::Error::other(error.clone()))?;
    let mut command = Command::new(packages.program("git"));
    command.env_clear().envs(packages.environment());
    command.env("GIT_EXEC_PATH", packages.root().join("usr/lib/git-core"));
    command.env("GIT_CONFIG_NOSYSTEM", "1").env("GIT_TERMINAL_PROMPT", "0");
    Ok(command)
}

/// Runs a command with this input, and returns its output.
pub(super) fn run(command: &mut Command, input: &[u8]) -> io::Result<Vec<u8>> {
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn()?;
    let mut stdin = child.stdin.take().expect("the input is piped");
    let output = std::thread::scope(|scope| {
        // A command that stops reading early has failed, and its status says so.
        scope.spawn(move || stdin.write_all(input).ok());
        child.wait_with_output()
    })?;
    if !output.status.success() {
        let arguments = Vec::from_iter(command.get_args().map(OsStr::to_string_lossy)).join(" ");
        let complaint = String::from_utf8_lossy(&output.stderr);
        return Err(io::Error::other(format!("git {arguments}: {}", complaint.trim())));
    }
    Ok(output.stdout)
}

/// What git stores at a path.
#[derive(Debug, Clone)]
pub(crate) enum Blob {
    File(Vec<u8>),
    Link(String),
}

/// A commit that has not been made yet. It starts from the files of its first parent.
#[derive(Debug, Default)]
pub(crate) struct Draft {
    pub(crate) parents: Vec<String>,
    pub(crate) author: String,
    pub(crate) date: u64,
    pub(crate) message: String,
    /// A path without a blob is deleted.
    pub(crate) edits: Vec<(String, Option<Blob>)>,
}

pub(crate) struct Bare {
    directory: PathBuf,
    reader: Mutex<ObjectReader>,
}

impl Bare {
    /// Runs nothing until the repository is used.
    pub(crate) fn at(directory: PathBuf) -> Self {
        Self { reader: Mutex::new(ObjectReader::new(directory.clone())), directory }
    }

    pub(crate) fn directory(&self) -> &Path {
        &self.directory
    }

    /// Makes an empty repository. It survives a crash of the hub, but not a loss of power.
    pub(crate) fn initialise(&self) -> io::Result<()> {
        if self.directory.exists() {
            std::fs::remove_dir_all(&self.directory)?;
        }
        std::fs::create_dir_all(&self.directory)?;
        self.run(&["init", "--quiet", "--bare", "--template=", "--initial-branch", MAIN], b"")?;
        let mut settings =
            std::fs::File::options().append(true).open(self.directory.join("config"))?;
        settings.write_all(
            b"[core]\nfsync = none\n[gc]\nauto = 0\n[receive]\nautogc = false\n\
              [fastimport]\nunpackLimit = 0\n[http]\nreceivepack = true\n\
              [uploadpack]\nallowFilter = true\nallowAnySHA1InWant = true\n",
        )
    }

    /// Runs `git ARGUMENTS` in the repository, and returns its output without the last line end.
    pub(crate) fn run(&self, arguments: &[&str], input: &[u8]) -> io::Result<String> {
        let output = run(git()?.env("GIT_DIR", &self.directory).args(arguments), input)?;
        Ok(String::from_utf8_lossy(&output).trim_end_matches('\n').to_owned())
    }

    pub(crate) fn default_branch(&self) -> io::Result<String> {
        let head = std::fs::read_to_string(self.directory.join("HEAD"))?;
        let branch = head.trim_end().strip_prefix("ref: refs/heads/");
        Ok(branch.ok_or_else(|| io::Error::other("HEAD is not a branch"))?.to_owned())
    }

    /// The commit that git finds under this name, behind any annotated tags.
    pub(crate) fn find(&self, name: &str) -> io::Result<Option<Arc<Commit>>> {
        // A hub takes names, and not git's expressions such as `main~2`.
        let special = |letter: char| letter.is_control() || " ~^:?*[\\".contains(letter);
        if name.contains(special) || name.contains("@{") || name.contains("..") {
            return Ok(None);
        }
        self.reader.lock().commit(name)
    }

    /// Every ref by its full name. An annotated tag gives its own id, unless `peeled`.
    pub(crate) fn refs(&self, peeled: bool) -> io::Result<Vec<(String, String)>> {
        let listing = self.run(&["for-each-ref", "--format=%(objectname) %(refname)"], b"")?;
        let refs = listing.lines().filter_map(|line| line.split_once(' '));
        refs.map(|(id, name)| {
            let commit = if peeled { self.find(id)? } else { None };
            Ok((name.to_owned(), commit.map_or(id.to_owned(), |commit| commit.id.clone())))
        })
        .collect()
    }

    /// The ids of the commits that `git log ARGUMENTS` shows, in its order.
    pub(crate) fn log(&self, arguments: &[&str]) -> io::Result<Vec<String>> {
        let ids = self.run(&[&["rev-list"], arguments].concat(), b"")?;
        Ok(ids.lines().map(String::from).collect())
    }

    /// Stores a commit, and returns its id. No ref moves.
    pub(crate) fn commit(&self, draft: &Draft) -> io::Result<String> {
        fn data(script: &mut Vec<u8>, bytes: &[u8]) -> io::Result<()> {
            writeln!(script, "data {}", bytes.len())?;
            script.extend(bytes);
            writeln!(script)
        }
        let Draft { parents, author, date, message, edits } = draft;
        let mut script = Vec::new();
        writeln!(script, "commit refs/draft\nmark :1")?;
        writeln!(script, "committer {author} <{author}@example.org> {date} +0000")?;
        data(&mut script, message.as_bytes())?;
        for (index, parent) in parents.iter().enumerate() {
            writeln!(script, "{} {parent}", if index == 0 { "from" } else { "merge" })?;
        }
        for (path, blob) in edits {
            let path: String = path.bytes().map(|byte| format!("\\{byte:03o}")).collect();
            let (mode, bytes) = match blob {
                Some(Blob::File(bytes)) => ("100644", &bytes[..]),
                Some(Blob::Link(target)) => ("120000", target.as_bytes()),
                None => {
                    writeln!(script, "D \"{path}\"")?;
                    continue;
                }
            };
            writeln!(script, "M {mode} inline \"{path}\"")?;
            data(&mut script, bytes)?;
        }
        // A ref that is reset to nothing is never written.
        writeln!(script, "\nget-mark :1\nreset refs/draft")?;
        self.run(&["fast-import", "--quiet"], &script)
    }

    /// Moves a ref, on condition that it stands at `from`, or that it is absent if there is none.
    pub(crate) fn advance(&self, name: &str, from: Option<&str>, to: &str) -> io::Result<()> {
        self.run(&["update-ref", "--", name, to, from.unwrap_or_default()], b"").map(drop)
    }

    pub(crate) fn delete_ref(&self, name: &str) -> io::Result<()> {
        self.run(&["update-ref", "-d", "--", name], b"").map(drop)
    }
}
