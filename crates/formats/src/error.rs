//! What can be wrong with stored bytes.

use tessera_chunking::Hash;
use tessera_runtime::ErrorKind;

/// The result of reading or building a stored format.
pub type Result<T> = std::result::Result<T, Error>;

/// Why bytes could not be read or built.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A chunk does not decode to the length and checksum in its pack's table.
    #[error("chunk {0} fails its checksum")]
    DamagedChunk(Hash),
    /// A table, page or index is cut short, fails its checksum or contradicts itself.
    #[error("a {0} is damaged")]
    Damaged(&'static str),
    /// The bytes were written by a later release.
    #[error("a {format} has version {version}, which this release cannot read; upgrade this node")]
    UnknownVersion {
        /// Which format.
        format: &'static str,
        /// The version that it states.
        version: u8,
    },
    /// A file's runs do not fit in one pack.
    #[error("the file is made of too many separate pieces; split it into smaller files")]
    ManifestTooLarge,
}

impl Error {
    /// What the caller should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::DamagedChunk(_) | Self::Damaged(_) => ErrorKind::Corrupt,
            Self::UnknownVersion { .. } => ErrorKind::Internal,
            Self::ManifestTooLarge => ErrorKind::Invalid,
        }
    }
}
