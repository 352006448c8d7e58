//! What can stop a collection or a check.

use tessera_chunking::Hash;
use tessera_runtime::ErrorKind;

/// The collector's result.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure of the collector. Stopping is always safe: garbage may linger.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Metadata(#[from] tessera_metadata::Error),
    #[error(transparent)]
    Objects(#[from] tessera_objects::Error),
    #[error(transparent)]
    Store(#[from] tessera_store::Error),
    #[error(transparent)]
    Catalog(#[from] tessera_catalog::Error),
    #[error(
        "manifest {manifest} of {holder} cannot be read, so nothing was swept: run `tessera \
         check`, and then upload the files that it names again, or purge them"
    )]
    UnreadableManifest { manifest: Hash, holder: String },
    #[error("this run's marks in {object} are missing or damaged: start the collection again")]
    MarksLost { object: String },
    #[error(
        "this store was restored from a backup, so newer files look like garbage: collection \
         waits until you release the hold (see `tessera backup --help`)"
    )]
    Held,
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Metadata(error) => error.kind(),
            Self::Objects(error) => error.kind(),
            Self::Store(error) => error.kind(),
            Self::Catalog(error) => error.kind(),
            Self::UnreadableManifest { .. } => ErrorKind::Corrupt,
            Self::MarksLost { .. } | Self::Held => ErrorKind::Conflict,
        }
    }
}
