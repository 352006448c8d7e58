//! The ways in which the object store fails.

use tessera_runtime::ErrorKind;

/// The result of a call to the object store.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure of the object store.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant and fields mean")]
pub enum Error {
    #[error("there is no object {name}")]
    NotFound { name: String },
    #[error("the object store is unavailable ({cause}); try again")]
    Unavailable { cause: String },
    /// Only [`Bucket::get_unless_busy`](crate::Bucket::get_unless_busy) fails so.
    #[error("the object's disks are in demand; read it through its keepers")]
    Busy,
    #[error("a volume takes no writes now ({cause}); try again")]
    NeedsNewKey { cause: String },
    #[error("the object store is full; free some space, or add a cell or a disk")]
    Full,
    #[error("the object {name} ends before byte {end}; run `tessera check`")]
    Truncated { name: String, end: u64 },
    #[error("the cell works, but cannot read the object {cause}; run `tessera check`")]
    Unreadable { cause: String },
    #[error("{name:?} cannot be the name of an object")]
    BadName { name: String },
    #[error("this node does not know cell {cell}; add it to the node's configuration")]
    UnknownCell { cell: u16 },
    #[error(
        "cell {cell} {problem}; check that this node names the right metadata store, and its \
         buckets in the right order"
    )]
    NotOurs { cell: u16, problem: &'static str },
    #[error(
        "cell {cell} is empty or has lost its claim, although this store has used it; check that \
         this node names the right bucket, or that the directory is mounted"
    )]
    Unclaimed { cell: u16 },
    #[error(
        "cell {cell} has been taken over by a store that was restored or moved; give this node \
         that store's settings and start it again, or see `tessera backup take-over --help`"
    )]
    TakenOver { cell: u16 },
    #[error(
        "cell {cell} was not claimed when this store was last restored; check that the bucket is \
         not an old copy, and then see `tessera backup take-over --help`"
    )]
    EarlierEpoch { cell: u16 },
    #[error(
        "the entry {name} of the deletion log is listed, but not found or not whole; try again, \
         and if it stays so, see \"When an entry of the deletion log is missing\" in docs/operate/backup.md"
    )]
    MissingFromLog { name: String },
    #[error("the object store cannot be used as configured: {cause}")]
    Misconfigured { cause: String },
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::NotFound { .. } => ErrorKind::NotFound,
            // A disk that is mounted again, or a bucket that is repaired, has its claim again.
            Self::Unavailable { .. } | Self::Unclaimed { .. } => ErrorKind::Retry,
            Self::MissingFromLog { .. } | Self::NeedsNewKey { .. } | Self::Busy => ErrorKind::Retry,
            Self::BadName { .. } => ErrorKind::Invalid,
            Self::Full => ErrorKind::Full,
            Self::Truncated { .. } | Self::Unreadable { .. } => ErrorKind::Corrupt,
            Self::UnknownCell { .. }
            | Self::TakenOver { .. }
            | Self::EarlierEpoch { .. }
            | Self::NotOurs { .. }
            | Self::Misconfigured { .. } => ErrorKind::Internal,
        }
    }
}
