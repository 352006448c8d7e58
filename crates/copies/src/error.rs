//! Why an order is refused, or some copying has failed.

use tessera_runtime::ErrorKind;

/// The result of work on copies.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A refusal, or a failure of either engine.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant and fields mean")]
pub enum Error {
    #[error(transparent)]
    Metadata(#[from] tessera_metadata::Error),
    #[error(transparent)]
    Objects(#[from] tessera_objects::Error),
    #[error(transparent)]
    Store(#[from] tessera_store::Error),
    #[error(transparent)]
    Ownership(#[from] tessera_ownership::Error),
    #[error("the store has no cell {cell}; `tessera cell list` shows them")]
    NoSuchCell { cell: u16 },
    #[error("cell {cell} is retired or being retired, which cannot be undone; add a new cell")]
    Retired { cell: u16 },
    #[error(
        "that bucket is cell {cell} already; change its weight with `tessera cell weight`, and its key in each node's [[cells]]"
    )]
    AlreadyAdded { cell: u16 },
    #[error("that section says `retired = true`; a new cell needs a bucket that is to be used")]
    AddedAsRetired,
    #[error("{entries} entries of the logs in the cells could not be copied: {cause}")]
    LogsNotCopied { entries: u64, cause: String },
    #[error(
        "this store is on hold, and the cell may have the only copies of files from after its backup; drain the cell now, and retire it after `tessera backup release`"
    )]
    OnHold,
    #[error("a pack can have one copy or two")]
    WrongCount,
    #[error(
        "that would leave {left} cell(s) to take writes, and each pack needs {copies}; add a cell first"
    )]
    TooFewCells { left: usize, copies: usize },
    #[error(
        "pack {pack} is damaged, and cannot be moved out of cell {cell}; upload the files that \
         `tessera check` lists again, or run `tessera cell retire {cell} --give-up`"
    )]
    Stuck { pack: tessera_chunking::Hash, cell: u16 },
    #[error(
        "cell {cell} does not answer, and has the only copy of data that no check has reported as \
         lost. If it returns, the retirement goes on. If it is gone for good, run `tessera check` \
         to list its files, and then `tessera cell retire {cell} --give-up` again"
    )]
    Silent { cell: u16 },
    #[error("cell {cell} answers again, so its packs will be read first")]
    HasReturned { cell: u16 },
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        use tessera_objects::Error::{Misconfigured, NotOurs};
        match self {
            // Only a bucket that is being added can fail like this.
            Self::Ownership(tessera_ownership::Error::Objects(
                Misconfigured { .. } | NotOurs { .. },
            ))
            | Self::Objects(Misconfigured { .. } | NotOurs { .. }) => ErrorKind::Invalid,
            Self::Metadata(error) => error.kind(),
            Self::Objects(error) => error.kind(),
            Self::Store(error) => error.kind(),
            Self::Ownership(error) => error.kind(),
            Self::NoSuchCell { .. } => ErrorKind::NotFound,
            Self::WrongCount | Self::AddedAsRetired => ErrorKind::Invalid,
            Self::AlreadyAdded { .. } | Self::OnHold => ErrorKind::Conflict,
            Self::LogsNotCopied { .. } | Self::Silent { .. } | Self::HasReturned { .. } => {
                ErrorKind::Retry
            }
            Self::Retired { .. } | Self::TooFewCells { .. } => ErrorKind::Conflict,
            Self::Stuck { .. } => ErrorKind::Corrupt,
        }
    }
}
