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
    #[error("the object store is full; free some space or add a cell")]
    Full,
    #[error("the object {name} ends before byte {end}; run `tessera check`")]
    Truncated { name: String, end: u64 },
    #[error("{name:?} cannot be the name of an object")]
    BadName { name: String },
    #[error("this node does not know cell {cell}; add it to the node's configuration")]
    UnknownCell { cell: u16 },
    #[error(
        "cell {cell} {problem}; check that this node names the right metadata store, and its \
         buckets in the right order"
    )]
    NotOurs { cell: u16, problem: &'static str },
    #[error("the object store cannot be used as configured: {cause}")]
    Misconfigured { cause: String },
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::NotFound { .. } => ErrorKind::NotFound,
            Self::Unavailable { .. } => ErrorKind::Retry,
            Self::BadName { .. } => ErrorKind::Invalid,
            Self::Full => ErrorKind::Full,
            Self::Truncated { .. } => ErrorKind::Corrupt,
            Self::UnknownCell { .. } | Self::NotOurs { .. } | Self::Misconfigured { .. } => {
                ErrorKind::Internal
            }
        }
    }
}
