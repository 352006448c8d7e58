//! What can go wrong in the catalog.

use tessera_chunking::Sha256;
use tessera_metadata::Error as MetadataError;
use tessera_runtime::ErrorKind;
use tessera_store::Error as StoreError;

use crate::{CommitId, RefName, RepositoryName};

/// The result of a call to the catalog.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why the catalog refused or failed. Each message is fit to show to a client.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant and fields mean")]
pub enum Error {
    #[error(
        "{0:?} is not a repository name: use OWNER/NAME, each of 1 to 96 letters, digits, `-`, `_` or `.`"
    )]
    InvalidName(String),
    #[error("names like {0} are kept for the prefixes of buckets: choose another")]
    ReservedName(RepositoryName),
    #[error(
        "{0:?} cannot name a branch or tag: follow git's rules, and do not imitate a commit id"
    )]
    InvalidRef(String),
    #[error("git could not show this name beside {0}: choose another, or delete that one")]
    RefInTheWay(RefName),
    #[error("{path:?} is not a valid path: {reason}")]
    InvalidPath { path: String, reason: &'static str },
    #[error("its bucket keeps the key {key:?} in another repository: commit it to {repository}")]
    KeyOfAnother { key: String, repository: String },
    #[error("a commit or blob id is 40 hex digits")]
    InvalidId,
    #[error("no listing can go on from this cursor: list again from the start")]
    InvalidCursor,
    #[error(
        "{0:?} would be both a file and a folder: delete the one that is in the way, even if it has been purged"
    )]
    FileAndFolder(String),
    #[error("the default branch cannot be deleted")]
    MainBranch,
    #[error("only a branch can be squashed, and this is a tag")]
    SquashOfATag,
    #[error("say what a prune is to keep: give keep_last, keep_days or both")]
    NothingKept,
    #[error(
        "this repository is a bucket's, which is private, and has no history, branches or tags"
    )]
    OnlyKeys,
    #[error(
        "these keys are still being taken over from the legacy bucket: use S3 until they have switched"
    )]
    KeysNotSwitched,
    #[error("a bucket that came from a legacy bucket can be emptied, but not deleted")]
    TakenOver,
    #[error(
        "{0:?} has not been uploaded to this repository, or was permanently deleted: upload it first"
    )]
    NotUploaded(String),
    #[error("{path:?} was uploaded with {stored} bytes, but the commit says {claimed}")]
    WrongSize { path: String, stored: u64, claimed: u64 },
    #[error(
        "this commit carries {0} inline files that were permanently deleted, and one commit can bring back only {most}: split it",
        most = tessera_store::PinnedInlineFiles::MAX_FILES
    )]
    TooManyReturns(usize),

    #[error("repository {} not found: check its name, and that your token may see it", .0.owner_and_name())]
    RepositoryNotFound(RepositoryName),
    #[error("revision {0:?} not found")]
    RevisionNotFound(String),
    #[error("{0:?} not found at this revision")]
    PathNotFound(String),

    #[error("repository {} already exists", .0.owner_and_name())]
    RepositoryExists(RepositoryName),
    #[error("repository {} exists: it has not been deleted, or its name was used again", .0.owner_and_name())]
    NameInUse(RepositoryName),
    #[error("repository {} cannot be brought back: its grace is over, or it was renamed, a bucket, or not yet migrated", .0.owner_and_name())]
    BeyondRecall(RepositoryName),
    #[error("a collection has overtaken this undelete, and nothing came back: run it again")]
    UndeleteOvertaken,
    #[error("{0} already exists")]
    RefExists(RefName),
    #[error(
        "this commit cannot be tagged, because {path:?} (object {sha256}) has been pruned: upload that file again, or ask an operator to undelete it, or make a branch here and delete the file there"
    )]
    TagOfPruned { path: String, sha256: Sha256 },
    #[error("the branch has moved on to {0}: commit again with that as the parent")]
    StaleParent(CommitId),
    #[error("{0} has moved since you last fetched it: fetch first")]
    RefMoved(RefName),
    #[error("this commit has lost both its client and its turn: send it again")]
    Abandoned,
    #[error("too many writers are changing this repository at once: try again")]
    Contended,

    #[error("a commit or tree node that history names is missing: run `tessera check`")]
    BrokenHistory,
    #[error(transparent)]
    Metadata(#[from] MetadataError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::InvalidName(_)
            | Self::ReservedName(_)
            | Self::InvalidRef(_)
            | Self::RefInTheWay(_)
            | Self::InvalidPath { .. }
            | Self::KeyOfAnother { .. }
            | Self::InvalidId
            | Self::InvalidCursor
            | Self::FileAndFolder(_)
            | Self::MainBranch
            | Self::SquashOfATag
            | Self::NothingKept
            | Self::OnlyKeys
            | Self::KeysNotSwitched
            | Self::TakenOver
            | Self::NotUploaded(_)
            | Self::TooManyReturns(_)
            | Self::WrongSize { .. } => ErrorKind::Invalid,
            Self::RepositoryNotFound(_) | Self::RevisionNotFound(_) | Self::PathNotFound(_) => {
                ErrorKind::NotFound
            }
            Self::RepositoryExists(_)
            | Self::RefExists(_)
            | Self::TagOfPruned { .. }
            | Self::StaleParent(_)
            | Self::RefMoved(_)
            | Self::Abandoned => ErrorKind::Conflict,
            Self::BeyondRecall(_) => ErrorKind::NotFound,
            Self::NameInUse(_) | Self::UndeleteOvertaken => ErrorKind::Conflict,
            Self::Contended => ErrorKind::Retry,
            Self::BrokenHistory => ErrorKind::Corrupt,
            Self::Metadata(error) => error.kind(),
            Self::Store(error) => error.kind(),
        }
    }
}
