//! Why a transfer failed.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tessera_runtime::ErrorKind;

/// The result of a call to the hub.
pub type Result<T> = std::result::Result<T, Error>;

/// A failure that retrying did not cure.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The hub's address is not a URL.
    #[error("`{0}` is not a hub's address: write it as https://HOST or http://HOST:PORT")]
    Address(String),
    /// The text does not name a repository.
    #[error("`{0}` is not a repository: write OWNER/NAME or datasets/OWNER/NAME")]
    Name(String),
    /// The path could lead out of its folder, or is not UTF-8.
    #[error("`{0}` cannot be a path in a repository: it must be UTF-8, relative and free of `..`")]
    Path(String),
    /// A pattern for paths is malformed.
    #[error("`{text}` is not a pattern: {reason}")]
    Pattern {
        /// As it was written.
        text: String,
        /// What is wrong with it.
        reason: String,
    },
    /// A push of one file has patterns, which choose among a folder's files.
    #[error("{} is not a folder, so --include, --exclude and --delete do not apply", .0.display())]
    NotAFolder(PathBuf),
    /// The patterns leave nothing to transfer.
    #[error("the patterns leave no file of `{0}`: each must match a whole path, as '*.json' does")]
    NoMatch(String),
    /// Pulling the path would change what Git does in the destination.
    #[error("`{0}` would be one of Git's own files: name the other paths, and pull only those")]
    InsideGit(String),
    /// A branch was named that is only a tag. Making it would change what the tag's readers get.
    #[error("`{0}` is a tag, and not a branch: choose another name")]
    NotABranch(String),
    /// There is nothing to transfer at this path.
    #[error("there are no files at `{0}`")]
    NoFiles(String),
    /// A folder's `.gitignore` leaves nothing to push.
    #[error("every file in {} is ignored: pass --no-ignore to push them", .0.display())]
    AllIgnored(PathBuf),
    /// A link in the folder that is pushed leads out of it.
    #[error(
        "a link leads {} out of the folder: pass --follow-links to push it, or name it in .gitignore",
        .0.display()
    )]
    OutsideFolder(PathBuf),
    /// The hub answered with an error.
    #[error("{message} (HTTP {status})")]
    Answer {
        /// The HTTP status.
        status: u16,
        /// The hub's own words.
        message: String,
    },
    /// The hub would not take the chunks that a push named.
    #[error("the hub refused the upload: {0}")]
    Refused(String),
    /// An export cannot go on, for this reason.
    #[error("it was not exported: {0}")]
    NotExported(String),
    /// The answer to a commit was lost, and the history does not show whether it was made.
    #[error(
        "the commit may or may not have been made: look with `tessera log` before you push again"
    )]
    CommitInDoubt,
    /// A push made its branch, and then failed.
    #[error(
        "{cause}. The branch {branch} has been made, and may lack these files: push again, or delete it"
    )]
    BranchLeft {
        /// Its name.
        branch: String,
        /// Why the commit failed.
        cause: Box<Self>,
    },
    /// The hub says that its own copy is damaged.
    #[error("{0}")]
    Damaged(String),
    /// The connection failed.
    #[error("the connection to the hub failed: {}", root_cause(.0))]
    Connection(reqwest::Error),
    /// The connection stayed open, but nothing moved.
    #[error("the hub was silent for {0:?}")]
    Stalled(Duration),
    /// The answer was cut short or could not be understood.
    #[error("the hub's answer is garbled: {0}")]
    Garbled(String),
    /// Bytes did not have their hash.
    #[error(
        "{0} does not match its hash: suspect a proxy, or ask an operator to run `tessera check --read-data`"
    )]
    Mismatch(String),
    /// A local file could not be read or written.
    #[error("{}: {cause}", path.display())]
    File {
        /// Which.
        path: PathBuf,
        /// Why.
        cause: io::Error,
    },
    /// A local file changed during a push or a pull.
    #[error("{} changed during the transfer: try again once nothing is writing it, or leave it out with --exclude", .0.display())]
    Changed(PathBuf),
    /// A file that was to be pushed may not be finished.
    #[error(
        "process {process} still has {} open for writing: push again once it is finished, or pass --allow-open",
        path.display()
    )]
    StillOpen {
        /// Which file.
        path: PathBuf,
        /// The id of the process.
        process: u32,
    },
    /// A file to be pushed ends before its format says that it does.
    #[error(
        "{} ends too early, so it may still be being written: push again once it is whole, or pass --allow-open",
        .0.display()
    )]
    CutShort(PathBuf),
    /// A folder in the destination is a link, so writing in it would change another folder.
    #[error(
        "{} is a link, and a pull does not write through links: remove it, or pull to another folder",
        .0.display()
    )]
    Link(PathBuf),
    /// The destination's disk takes two paths of the repository for one.
    #[error(
        "`{0}` and `{1}` are one file on this disk, which may ignore case: pull them to different folders"
    )]
    SameFile(String, String),
    /// These files have the paths of folders. All others were pulled.
    #[error(
        "all was pulled but these files, whose paths are also folders: `{}`. Pull each by name to another folder",
        .0.join("`, `")
    )]
    AlsoFolders(Vec<String>),
    /// Another process is pulling the same file.
    #[error("another pull is writing {}", .0.display())]
    Busy(PathBuf),
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Address(_)
            | Self::Name(_)
            | Self::Path(_)
            | Self::Pattern { .. }
            | Self::NotAFolder(_)
            | Self::InsideGit(_)
            | Self::AllIgnored(_)
            | Self::OutsideFolder(_)
            | Self::Refused(_) => ErrorKind::Invalid,
            Self::NoFiles(_) | Self::NoMatch(_) | Self::NotABranch(_) => ErrorKind::NotFound,
            Self::Answer { status, .. } => match status {
                401 | 403 => ErrorKind::Denied,
                404 | 410 => ErrorKind::NotFound,
                409 | 412 => ErrorKind::Conflict,
                507 => ErrorKind::Full,
                408 | 429 | 500 | 502..=504 => ErrorKind::Retry,
                // Proxies have made these up for requests that they passed on and then gave up.
                499 | 520..=599 => ErrorKind::Retry,
                _ => ErrorKind::Invalid,
            },
            Self::Connection(_) | Self::Stalled(_) | Self::Garbled(_) => ErrorKind::Retry,
            Self::BranchLeft { cause, .. } => cause.kind(),
            Self::CommitInDoubt => ErrorKind::OutcomeUnknown,
            Self::Mismatch(_) | Self::Damaged(_) => ErrorKind::Corrupt,
            Self::File { cause, .. } => match cause.kind() {
                io::ErrorKind::NotFound => ErrorKind::NotFound,
                io::ErrorKind::PermissionDenied => ErrorKind::Denied,
                // A path is a file on one side, and a folder on the other.
                io::ErrorKind::AlreadyExists | io::ErrorKind::IsADirectory => ErrorKind::Conflict,
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => ErrorKind::Full,
                _ => ErrorKind::Invalid,
            },
            Self::Changed(_)
            | Self::NotExported(_)
            | Self::StillOpen { .. }
            | Self::CutShort(_)
            | Self::Link(_)
            | Self::SameFile(..)
            | Self::AlsoFolders(_)
            | Self::Busy(_) => ErrorKind::Conflict,
        }
    }

    pub(crate) fn status(&self) -> Option<u16> {
        if let Self::Answer { status, .. } = self { Some(*status) } else { None }
    }

    /// For `map_err`: blames the file at `path`.
    pub(crate) fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File { path: path.to_owned(), cause }
    }

    pub(crate) fn garbled(reason: impl ToString) -> Self {
        Self::Garbled(reason.to_string())
    }
}

/// A signed URL is a secret, so it is kept out of messages.
impl From<reqwest::Error> for Error {
    fn from(error: reqwest::Error) -> Self {
        Self::Connection(error.without_url())
    }
}

fn root_cause(error: &reqwest::Error) -> String {
    let chain =
        std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source());
    chain.last().map(ToString::to_string).unwrap_or_default()
}
