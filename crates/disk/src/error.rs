//! The ways in which a call to a disk fails. They cross the wire, so new ones go at the end.

use std::fmt::Display;

use serde::{Deserialize, Serialize};
use tessera_runtime::ErrorKind;

use crate::{DiskId, VolumeId};

/// The result of a call to a disk.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure of one disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant and fields mean")]
pub enum Error {
    /// Only a complete holder that has proved its age says so. An absence takes two of them.
    #[error("the disk has no object {name}")]
    NotFound { name: String },
    #[error("the disk's copy of {name} is damaged")]
    Damaged { name: String },
    #[error("volume {volume} is sealed; write to another")]
    Sealed { volume: VolumeId },
    /// It says nothing of the object. The caller's record of the volume may be old.
    #[error("the disk does not hold all of volume {volume}; read its record again")]
    NotHeld { volume: VolumeId },
    /// The server answers, but the disk has been emptied, replaced or moved.
    #[error("the server does not have disk {disk}; see `tessera disks list`")]
    NoSuchDisk { disk: DiskId },
    #[error("the disk is full; free some space or add disks")]
    Full,
    #[error("the disk is unavailable ({cause}); try again")]
    Unavailable { cause: String },
    #[error("the disk refuses: {cause}")]
    Denied { cause: String },
    #[error("{cause}")]
    Invalid { cause: String },
    #[error("the disk cannot be used as configured: {cause}")]
    Misconfigured { cause: String },
    /// It says nothing of the object, nor of the disk's health.
    #[error("the disk is behind with its reads; ask another holder")]
    Busy,
    /// The same, except that the other holders would probably say so too.
    #[error("the disk is in demand, and has just read these bytes; share another's read")]
    Popular,
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::NotFound { .. } => ErrorKind::NotFound,
            Self::Damaged { .. } => ErrorKind::Corrupt,
            Self::Sealed { .. } => ErrorKind::Conflict,
            Self::NotHeld { .. } | Self::NoSuchDisk { .. } => ErrorKind::Retry,
            Self::Unavailable { .. } | Self::Busy | Self::Popular => ErrorKind::Retry,
            Self::Full => ErrorKind::Full,
            Self::Invalid { .. } => ErrorKind::Invalid,
            Self::Denied { .. } | Self::Misconfigured { .. } => ErrorKind::Internal,
        }
    }

    /// A failure that may pass.
    pub fn unavailable(cause: impl Display) -> Self {
        Self::Unavailable { cause: cause.to_string() }
    }

    /// A request that is wrong.
    pub fn invalid(cause: impl Display) -> Self {
        Self::Invalid { cause: cause.to_string() }
    }

    pub(crate) fn needs_delete_key() -> Self {
        let cause = "deleting or replacing an object needs its TESSERA_DISK_DELETE_KEY".into();
        Self::Denied { cause }
    }

    pub(crate) fn misconfigured(cause: impl Display) -> Self {
        Self::Misconfigured { cause: cause.to_string() }
    }
}

/// Every write of these tables is decided afresh, so an unknown outcome is only a failure.
impl From<tessera_metadata::Error> for Error {
    fn from(error: tessera_metadata::Error) -> Self {
        Self::unavailable(error)
    }
}

impl From<tessera_objects::Error> for Error {
    fn from(error: tessera_objects::Error) -> Self {
        use tessera_objects::Error as Medium;
        match error {
            Medium::NotFound { name } => Self::NotFound { name },
            Medium::Unreadable { cause } => Self::Damaged { name: cause },
            Medium::Full => Self::Full,
            Medium::BadName { .. } => Self::invalid(error),
            Medium::Misconfigured { cause } => Self::Misconfigured { cause },
            Medium::Unavailable { cause } => Self::Unavailable { cause },
            other => Self::unavailable(other),
        }
    }
}
