//! Why an operation was refused or failed.

use tessera_keyspace::Error as KeyspaceError;
use tessera_runtime::ErrorKind;
use tessera_store::Error as StoreError;

/// The result of an operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Each message is fit to show to the caller.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant and fields mean")]
pub enum Error {
    #[error("this access key may not do that in this bucket")]
    AccessDenied,
    #[error("there is no such bucket")]
    NoSuchBucket,
    #[error("someone else has a bucket of this name: choose another")]
    NameTaken,
    #[error("this bucket would need the name of the repository {0}: choose another")]
    NameOfRepository(String),
    #[error("you have this bucket already")]
    AlreadyYours,
    #[error("the bucket has keys: delete them first")]
    NotEmpty,
    #[error("the bucket has no such key")]
    NoSuchKey,
    #[error(
        "there is no such upload: it may have been completed, aborted or left idle for too long"
    )]
    NoSuchUpload,
    #[error("the key is not as the request's condition demands")]
    ConditionFailed,
    #[error("the object has not changed")]
    NotModified(Box<tessera_keyspace::Object>),
    #[error("the range lies outside the object, which has {size} bytes")]
    InvalidRange { size: u64 },
    #[error("the {0} that was stated is not that of the bytes which arrived")]
    WrongDigest(&'static str),
    #[error("part {0} has not been uploaded, or has another ETag or checksum")]
    InvalidPart(u32),
    #[error("parts must be listed in the order of their numbers")]
    InvalidPartOrder,
    #[error("part {0} has less than 5 MiB, and is not the last")]
    PartTooSmall(u32),
    #[error(
        "this object can get another checksum only once its keys have been migrated: copy it to another key"
    )]
    ChecksumBeforeFreeze,
    #[error(
        "these tags cannot be kept: write without them, or have the operator waive `tags` for the object that is copied"
    )]
    Tags,
    #[error("{0}")]
    Invalid(&'static str),
    #[error(transparent)]
    Accounts(#[from] tessera_accounts::Error),
    #[error(transparent)]
    Catalog(#[from] tessera_catalog::Error),
    #[error(transparent)]
    Hub(#[from] tessera_hub::Error),
    #[error(transparent)]
    Store(StoreError),
    #[error("too many writers are changing this key at once: try again")]
    Contended,
    #[error("these keys are still being taken over from the legacy bucket")]
    NotSwitched,
    #[error("this bucket is being taken over, and this node lacks its --legacy-bucket")]
    NoLegacyBucket,
    #[error("{message}")]
    Upstream { kind: ErrorKind, message: String },
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::AccessDenied => ErrorKind::Denied,
            Self::NoSuchBucket | Self::NoSuchKey | Self::NoSuchUpload => ErrorKind::NotFound,
            Self::NameTaken
            | Self::NameOfRepository(_)
            | Self::AlreadyYours
            | Self::NotEmpty
            | Self::NotSwitched
            | Self::ConditionFailed
            | Self::NotModified(_) => ErrorKind::Conflict,
            Self::InvalidRange { .. }
            | Self::WrongDigest(_)
            | Self::InvalidPart(_)
            | Self::InvalidPartOrder
            | Self::PartTooSmall(_)
            | Self::ChecksumBeforeFreeze
            | Self::Tags
            | Self::Invalid(_) => ErrorKind::Invalid,
            Self::Contended => ErrorKind::Retry,
            Self::NoLegacyBucket => ErrorKind::Internal,
            Self::Upstream { kind, .. } => *kind,
            Self::Accounts(error) => error.kind(),
            Self::Catalog(error) => error.kind(),
            Self::Hub(error) => error.kind(),
            Self::Store(error) => error.kind(),
        }
    }

    /// Whether bytes of one of our files could not be read, and never will be.
    pub(crate) fn is_damage(&self) -> bool {
        let (Self::Store(error) | Self::Hub(tessera_hub::Error::Store(error))) = self else {
            return false;
        };
        matches!(error, StoreError::Damaged { .. } | StoreError::Gone { .. })
    }

    /// Whether it is no use to wait, although a new request may succeed.
    pub(crate) fn needs_bytes_again(&self) -> bool {
        matches!(self, Self::Store(StoreError::UploadEnded | StoreError::Gone { .. }))
    }
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        if matches!(error, StoreError::Retired) { Self::NoSuchBucket } else { Self::Store(error) }
    }
}

impl From<tessera_metadata::Error> for Error {
    fn from(error: tessera_metadata::Error) -> Self {
        Self::Store(error.into())
    }
}

impl From<KeyspaceError> for Error {
    fn from(error: KeyspaceError) -> Self {
        match error {
            KeyspaceError::NoSuchKey => Self::NoSuchKey,
            KeyspaceError::ConditionFailed => Self::ConditionFailed,
            KeyspaceError::Contended => Self::Contended,
            KeyspaceError::NotSwitched => Self::NotSwitched,
            KeyspaceError::Store(error) => error.into(),
        }
    }
}
