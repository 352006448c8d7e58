//! Why a prune was refused or failed.

use tessera_runtime::ErrorKind;

/// The result of a prune.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The error of a crate below.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant is named for its crate")]
pub enum Error {
    #[error(transparent)]
    Hub(#[from] tessera_hub::Error),
    #[error(transparent)]
    Collector(#[from] tessera_collector::Error),
    #[error(transparent)]
    Metadata(#[from] tessera_metadata::Error),
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Hub(error) => error.kind(),
            Self::Collector(error) => error.kind(),
            Self::Metadata(error) => error.kind(),
        }
    }
}
