//! Git's protocol and formats, and the way between them and the catalog's table of objects. It makes no request.
//!
//! | File | Its job |
//! |---|---|
//! | `wire.rs` | Packet lines: advertisements, and the request and reply of a fetch |
//! | `pack.rs` | Holds a pack, and finds its objects by the ids that their bytes have |
//! | `plan.rs` | Which fetches bring what the table lacks |
//! | `import.rs` | Checks a pack against the catalog's files, and stores it |
//! | `differ.rs` | What a commit changes |
//! | `read.rs`, `parse.rs` | Any object's exact bytes, and what they say |
//! | `mend.rs` | Mends the records of blobs that were taken for inline files |
//! | `advertise.rs` | The refs as git is shown them |
//! | `fetch/` | Serves clones and fetches |
//! | `push/` | Checks and stores a push |

mod advertise;
mod differ;
mod fetch;
mod import;
mod mend;
mod pack;
mod parse;
mod plan;
mod push;
mod read;
pub mod wire;

use tessera_catalog::{Catalog, CommitId, GitId};
use tessera_runtime::ErrorKind;
use tessera_store::{RepositoryId, Store};

pub use advertise::{Refs, Service};
pub use differ::{Change, Differ};
pub use fetch::{Command, Reply, Sender};
pub use import::Differences;
pub use pack::{Pack, Spool};
pub use push::{Allowed, Commands, MAX_INLINE_BYTES, Push, Update};
pub use wire::Fetch;

/// The result of a call to this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("git sent what cannot be read: {0}")]
    Malformed(String),
    #[error("git said: {0}")]
    Refused(String),
    #[error("git did not send the object {0}")]
    Missing(GitId),
    #[error("commit {commit} differs from git's at {path:.200}")]
    Differs { commit: CommitId, path: String },
    #[error("the blob {0} is a file that has been purged or blocked")]
    Withheld(GitId),
    #[error(
        "{0:?} has been purged or blocked, and git cannot do without it. Delete that path by the API, and then clone with --depth 1 or squash the branch. Or clone with --filter=blob:none"
    )]
    WithheldAt(String),
    #[error(
        "{0:?} has the bytes of a purged file, which git may not bring back: take it out of these commits"
    )]
    Purged(String),
    #[error("not our ref {0}")]
    NotOffered(GitId),
    #[error("this server does not have {0}")]
    Unsupported(String),
    #[error("a push is limited to {0}: push some of it first")]
    TooMuch(&'static str),
    #[error("{0}")]
    Declined(String),
    #[error("the object {0} is missing, or does not have the bytes of its id: run `tessera check`")]
    Damaged(GitId),
    #[error(
        "a pack could not be kept in a temporary file: {0}. A push needs room in the data directory, and an import in TMPDIR"
    )]
    Spool(#[from] std::io::Error),
    #[error(transparent)]
    Catalog(#[from] tessera_catalog::Error),
    #[error(transparent)]
    Store(#[from] tessera_store::Error),
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Malformed(_) | Self::Refused(_) | Self::Missing(_) => ErrorKind::Invalid,
            Self::Differs { .. } => ErrorKind::Conflict,
            Self::Purged(_) | Self::Unsupported(_) | Self::TooMuch(_) | Self::Declined(_) => {
                ErrorKind::Invalid
            }
            Self::Withheld(_) | Self::WithheldAt(_) | Self::NotOffered(_) => ErrorKind::NotFound,
            Self::Damaged(_) => ErrorKind::Corrupt,
            Self::Spool(_) => ErrorKind::Retry,
            Self::Catalog(error) => error.kind(),
            Self::Store(error) => error.kind(),
        }
    }

    fn malformed(cause: impl ToString) -> Self {
        Self::Malformed(cause.to_string())
    }
}

/// The git objects of one repository.
#[derive(Clone, Copy)]
pub struct Objects<'a> {
    /// It has the table.
    pub catalog: &'a Catalog,
    /// It has the bytes of inline files.
    pub store: &'a Store,
    /// Whose they are.
    pub repository: RepositoryId,
}
