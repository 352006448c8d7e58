//! What can go wrong in the store.

use std::io;
use std::sync::Arc;

use tessera_chunking::{Hash, Sha256};
use tessera_runtime::ErrorKind;

/// The store's result.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure of the store. It is cheap to clone, because many readers may wait for one fetch.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Metadata(Arc<tessera_metadata::Error>),
    #[error(transparent)]
    Objects(Arc<tessera_objects::Error>),
    #[error("the upload's body is malformed or broke off: {0}")]
    Body(Arc<dyn std::error::Error + Send + Sync>),
    #[error("the upload could not wait in this node's data directory: {0}")]
    Spool(Arc<io::Error>),
    #[error("slow uploads have used up this node's upload_disk: try again, or raise that setting")]
    SpoolFull,
    #[error("the upload was declared as {declared} bytes, but {received} arrived")]
    WrongSize { declared: u64, received: u64 },
    #[error("the upload was declared as SHA-256 {declared}, but its bytes have {actual}")]
    WrongSha256 { declared: Sha256, actual: Sha256 },
    #[error("the upload was declared as file hash {declared}, but its chunks have {actual}")]
    WrongFileHash { declared: Hash, actual: Hash },
    #[error("the pack was sent as {declared}, but its chunks have the hash {actual}")]
    WrongPackHash { declared: Hash, actual: Hash },
    #[error("a pack must hold between one and 8,192 chunks, and at most 64 MiB")]
    WrongPackSize,
    #[error("a file may have at most 2 TiB and 32 million chunks")]
    TooLarge,
    #[error("a term in pack {pack} does not match the chunks that it names")]
    WrongTerm { pack: Hash },
    #[error("chunks of pack {pack} were not sent with this token")]
    NotGranted { pack: Hash },
    #[error("the file has too many separate runs of chunks: {0}")]
    TooFragmented(Arc<tessera_formats::Error>),
    #[error("the repository has no file with SHA-256 {sha256}")]
    NoRoot { sha256: Sha256 },
    #[error("the file with SHA-256 {sha256} was permanently deleted")]
    Purged { sha256: Sha256 },
    #[error(
        "the file with SHA-256 {sha256} cannot be brought back: it was not purged here, or its grace is over, or its chunks are damaged"
    )]
    Unrecoverable { sha256: Sha256 },
    #[error("an operator has blocked the file with SHA-256 {sha256}")]
    Blocked { sha256: Sha256 },
    #[error(
        "storage quota exceeded: {account} stores {used} of {limit} bytes, and this needs {needed} more. Delete files or repositories for good, or ask an operator to raise the quota"
    )]
    OverQuota { account: Arc<str>, limit: u64, used: u64, needed: u64 },
    #[error(
        "storage quota exceeded: {account}'s commits, trees and tags, with its tiny S3 objects, take {used} of {limit} bytes. Delete a repository or such objects, or ask an operator to raise the quota"
    )]
    HistoryOverQuota { account: Arc<str>, limit: u64, used: u64 },
    #[error(
        "storage quota exceeded: {account}'s renames have left {left} bytes of commits, trees and tags behind. Rename after the next collection, or ask an operator to run one"
    )]
    RenamesOverQuota { account: Arc<str>, left: u64 },
    #[error(
        "storage quota exceeded: {account}'s unfinished uploads have left {left} bytes, and may leave twice its quota. Try again in a day, or ask an operator to set the quota again"
    )]
    UnfinishedOverQuota { account: Arc<str>, left: u64 },
    #[error("the storage quota may be used up, but its files could not be counted yet: try again")]
    Uncounted,
    #[error(
        "this name hashes to the same id as {other}, which has a quota. That is no accident: revoke the tokens of whichever account was made to match the other"
    )]
    QuotaOfAnother { other: Arc<str> },
    #[error("the repository was deleted")]
    Retired,
    #[error("the upload was idle for too long and has been ended: upload again")]
    UploadEnded,
    #[error("a small file that heals one of chunks must lie in a pack, where a restore finds it")]
    NeedsPack,
    #[error("chunks of pack {pack} have been deleted, collected or damaged: upload the file again")]
    Gone { pack: Hash },
    #[error("cell {cell} does not answer, and holds chunks that this upload did not send")]
    Silent { cell: u16 },
    #[error(
        "no other cell takes writes, so a pack cannot get a second copy; see `tessera cell list`"
    )]
    NoSpareCell,
    #[error("pack {pack} is damaged ({reason}): run `tessera check`, and upload its files again")]
    Damaged { pack: Hash, reason: Arc<str> },
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Metadata(error) => error.kind(),
            Self::Objects(error) => error.kind(),
            Self::Body(_)
            | Self::WrongSize { .. }
            | Self::WrongSha256 { .. }
            | Self::WrongFileHash { .. }
            | Self::WrongPackHash { .. }
            | Self::WrongPackSize
            | Self::TooLarge
            | Self::WrongTerm { .. }
            | Self::NotGranted { .. }
            | Self::TooFragmented(_) => ErrorKind::Invalid,
            Self::Blocked { .. } => ErrorKind::Denied,
            Self::NoRoot { .. }
            | Self::Unrecoverable { .. }
            | Self::Purged { .. }
            | Self::Retired => ErrorKind::NotFound,
            Self::Spool(error) if error.kind() == io::ErrorKind::StorageFull => ErrorKind::Full,
            Self::Spool(_)
            | Self::SpoolFull
            | Self::Uncounted
            | Self::UploadEnded
            | Self::Gone { .. }
            | Self::NoSpareCell
            | Self::Silent { .. } => ErrorKind::Retry,
            // Not `Full`, whose status Xet clients retry for hours.
            Self::OverQuota { .. }
            | Self::HistoryOverQuota { .. }
            | Self::RenamesOverQuota { .. }
            | Self::UnfinishedOverQuota { .. } => ErrorKind::Denied,
            Self::QuotaOfAnother { .. } => ErrorKind::Conflict,
            Self::Damaged { .. } => ErrorKind::Corrupt,
            Self::NeedsPack => ErrorKind::Internal,
        }
    }

    /// Whether an engine failed, as opposed to the data or the request being at fault.
    pub(crate) fn is_engine(&self) -> bool {
        matches!(self, Self::Metadata(_) | Self::Objects(_))
    }

    /// The object store acknowledged an object, and then did not return it. Another may fare better.
    pub fn not_read_back(object: &tessera_objects::ObjectKey) -> Self {
        let cause = format!("{object} did not read back as it was written");
        tessera_objects::Error::Unavailable { cause }.into()
    }

    pub(crate) fn damaged(pack: &Hash, reason: impl std::fmt::Display) -> Self {
        Self::Damaged { pack: *pack, reason: reason.to_string().into() }
    }
}

impl From<tessera_metadata::Error> for Error {
    fn from(error: tessera_metadata::Error) -> Self {
        Self::Metadata(Arc::new(error))
    }
}

impl From<tessera_objects::Error> for Error {
    fn from(error: tessera_objects::Error) -> Self {
        Self::Objects(Arc::new(error))
    }
}
