//! What is stored for each key.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record};
use tessera_runtime::Timestamp;
use tessera_store::RepositoryId;

use crate::KeyEpochs;

/// The longest key, as in S3.
pub const MAX_KEY_BYTES: usize = 1024;

/// The headers that an object is served with, user metadata included, by their names in lower case.
pub type Headers = BTreeMap<String, String>;

/// How the names of user metadata begin.
pub const METADATA: &str = "x-amz-meta-";
/// Those of HTTP's headers that an object keeps.
pub const KEPT_HEADERS: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
];

/// Whether an object keeps the header of this name.
pub fn is_kept_header(name: &str) -> bool {
    name.starts_with(METADATA) || KEPT_HEADERS.contains(&name)
}

/// What a key names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Object {
    /// The hash of its bytes, under which the repository has their root.
    pub sha256: Sha256,
    /// Its length in bytes.
    pub size: u64,
    /// Without quotes. It is kept as text, so that another store's can be.
    pub etag: String,
    /// When it was written.
    pub modified: Timestamp,
    /// What its writer said of it.
    pub headers: Headers,
    /// The one that its writer asked for.
    pub checksum: Option<Checksum>,
    /// Which commit ids may show it.
    pub epochs: KeyEpochs,
}

impl Object {
    /// About what its record under `key` takes in the metadata store, beyond what its size pays for in a quota.
    pub fn unpaid_bytes(&self, key: &str) -> u64 {
        const OTHER_FIELDS: usize = 128;
        const BYTES_PER_PAID_BYTE: u64 = 4;
        let headers: usize = self.headers.iter().map(|it| it.0.len() + it.1.len()).sum();
        let record = (OTHER_FIELDS + key.len() + headers) as u64;
        record.saturating_sub(self.size / BYTES_PER_PAID_BYTE)
    }

    /// A file that was not written by S3, so that its MD5 is unknown. The `-` in its ETag says so.
    pub fn without_md5(sha256: Sha256, size: u64) -> Self {
        let (etag, modified) = (format!("{sha256:.32}-1"), Timestamp::now());
        let (headers, epochs) = Default::default();
        Self { sha256, size, etag, modified, headers, checksum: None, epochs }
    }
}

/// A checksum of an object or a part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    /// How it was taken.
    pub algorithm: Algorithm,
    /// Its value, with the most significant byte first.
    pub digest: Vec<u8>,
    /// If it was taken over the checksums of parts, and not over the bytes, how many those were.
    pub parts: Option<u32>,
}

/// The checksums that S3 keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "these are their names")]
pub enum Algorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
}

impl Algorithm {
    /// Every one, in their order.
    pub const ALL: [Self; 5] =
        [Self::Crc32, Self::Crc32c, Self::Crc64Nvme, Self::Sha1, Self::Sha256];

    /// Its name in S3.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Crc32 => "CRC32",
            Self::Crc32c => "CRC32C",
            Self::Crc64Nvme => "CRC64NVME",
            Self::Sha1 => "SHA1",
            Self::Sha256 => "SHA256",
        }
    }

    /// The header that carries such a checksum.
    pub const fn header(self) -> &'static str {
        match self {
            Self::Crc32 => "x-amz-checksum-crc32",
            Self::Crc32c => "x-amz-checksum-crc32c",
            Self::Crc64Nvme => "x-amz-checksum-crc64nvme",
            Self::Sha1 => "x-amz-checksum-sha1",
            Self::Sha256 => "x-amz-checksum-sha256",
        }
    }
}

/// The record under a key. `None` is a tombstone, which hides the key of a legacy bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyRecord(pub Option<Object>, pub Provenance);

/// Whether a key's record was written by a client, was imported, or only holds copied bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Provenance {
    /// A client wrote it.
    Written,
    /// It is what the key named in the legacy bucket once its repository was frozen.
    Imported,
    /// It only says that the key may be there, and keeps any bytes that it once had. Readers take it
    /// for no record.
    Copied,
}

impl Record for KeyRecord {
    const TABLE: &'static str = tessera_metadata::table!("key", WithRepository(Unmanaged));
    const VISIBLE: bool = true;
}

impl KeyRecord {
    /// Where a key's record is. The whole key is there, whichever prefix its repository holds.
    pub fn key(repository: RepositoryId, key: &str) -> Key<Self> {
        repository.key().with(key)
    }

    /// The inverse of [`Self::key`].
    pub fn name_in(key: &Key<Self>) -> String {
        String::from_utf8_lossy(&key.suffix()[size_of::<RepositoryId>()..]).into_owned()
    }
}
