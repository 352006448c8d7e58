//! Why a read or a write of keys was refused or failed.

use tessera_runtime::ErrorKind;
use tessera_store::Error as StoreError;

/// The result of a call to this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Each message is fit to show to a client.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant means")]
pub enum Error {
    #[error("the bucket has no such key")]
    NoSuchKey,
    #[error("the key is not as the request's condition demands")]
    ConditionFailed,
    #[error("too many writers are changing this key at once: try again")]
    Contended,
    #[error(
        "these keys are still being taken over from the legacy bucket: use S3 until they have switched"
    )]
    NotSwitched,
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::NoSuchKey => ErrorKind::NotFound,
            Self::ConditionFailed | Self::NotSwitched => ErrorKind::Conflict,
            Self::Contended => ErrorKind::Retry,
            Self::Store(error) => error.kind(),
        }
    }
}

impl From<tessera_metadata::Error> for Error {
    fn from(error: tessera_metadata::Error) -> Self {
        Self::Store(error.into())
    }
}
