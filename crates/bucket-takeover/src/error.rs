//! What can go wrong in a bucket's takeover.

use tessera_buckets::Error as BucketsError;
use tessera_runtime::ErrorKind;

use crate::{Obstacle, legacy};

/// The result of a call to this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("{}", Vec::from_iter(.0.iter().map(ToString::to_string)).join("; "))]
    Blocked(Vec<Obstacle>),
    /// A line for each key that the legacy bucket failed to send. Damage looks like an outage, so
    /// this is tried again, and no waiver covers it.
    #[error("{}", .0.join("; "))]
    Unsent(Vec<String>),
    /// The operator's settings or command cannot be followed, and the text says what to do.
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    Legacy(#[from] legacy::Error),
    #[error(transparent)]
    Buckets(#[from] BucketsError),
    #[error(transparent)]
    Migration(#[from] tessera_migration::Error),
}

impl Error {
    /// What the caller should do next. Every write here is decided afresh, so any may be tried again.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Blocked(_) => ErrorKind::Conflict,
            Self::Unsent(_) => ErrorKind::Retry,
            Self::Refused(_) => ErrorKind::Invalid,
            Self::Legacy(error) => error.kind(),
            Self::Buckets(error) => error.kind().if_decided_afresh(),
            Self::Migration(error) => error.kind(),
        }
    }
}

impl From<tessera_metadata::Error> for Error {
    fn from(error: tessera_metadata::Error) -> Self {
        Self::Buckets(error.into())
    }
}

impl From<tessera_keyspace::Error> for Error {
    fn from(error: tessera_keyspace::Error) -> Self {
        Self::Buckets(error.into())
    }
}

impl From<tessera_store::Error> for Error {
    fn from(error: tessera_store::Error) -> Self {
        match error {
            // A body that a worker stores comes from the legacy bucket.
            tessera_store::Error::Body(cause) => legacy::Error::NoAnswer(cause.to_string()).into(),
            error => Self::Buckets(error.into()),
        }
    }
}

impl From<Error> for BucketsError {
    fn from(error: Error) -> Self {
        Self::Upstream { kind: error.kind(), message: error.to_string() }
    }
}

impl From<legacy::Error> for BucketsError {
    fn from(error: legacy::Error) -> Self {
        Error::Legacy(error).into()
    }
}
