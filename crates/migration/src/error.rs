//! What can go wrong in any takeover.

use tessera_runtime::ErrorKind;

/// The result of a call to this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("the repository was sealed, switched or deleted while this worker was busy with it")]
    Overtaken,
    #[error("too many others are changing the same record: try again")]
    Contended,
    #[error(transparent)]
    Catalog(#[from] tessera_catalog::Error),
    #[error(transparent)]
    Metadata(#[from] tessera_metadata::Error),
}

impl Error {
    /// What the caller should do next. Every write here is decided afresh, so any may be tried again.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Overtaken | Self::Contended => ErrorKind::Retry,
            Self::Catalog(error) => error.kind().if_decided_afresh(),
            Self::Metadata(error) => error.kind().if_decided_afresh(),
        }
    }
}
