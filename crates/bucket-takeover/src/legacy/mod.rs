//! The legacy server: a trait with one call for each request, and its HTTP client.
//!
//! Its answers are not trusted. `cursor.rs`, `order.rs`, `agreement.rs` and `download.rs` check what can be checked.

mod agreement;
mod cursor;
mod download;
mod http;
mod listing;
mod order;
mod wire;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use tessera_buckets::{BodyPieces, Write};
use tessera_keyspace::{Listed, Object, Selection};
use tessera_runtime::ErrorKind;

pub(crate) use self::agreement::Agreement;
pub use self::http::{Credentials, HttpS3};
use crate::Obstacle;

/// The result of a request.
pub type Result<T, E = Error> = std::result::Result<T, E>;
/// The bytes of an answer.
pub type Download = BoxStream<'static, Result<Bytes>>;

/// A key and one of its versions.
pub type VersionPlace = (String, String);

/// Why a request failed.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    /// It changed nothing.
    #[error("the legacy bucket answered {status} {code}")]
    Refused { status: u16, code: String },
    /// It changed nothing.
    #[error("the legacy bucket cannot be reached: {0}")]
    Unreachable(String),
    /// It may have taken effect, or may yet.
    #[error("the legacy bucket gave no usable answer: {0}")]
    NoAnswer(String),
    #[error("the key has changed in the legacy bucket while it was being read")]
    Changed,
    #[error("a key that has `.` or `..` between slashes cannot be sent to the legacy bucket")]
    DottedKey,
}

impl Error {
    /// Adds the key that was being read, if damage to that key could be the cause.
    pub(crate) fn naming(self, key: &str) -> Self {
        match self {
            Self::NoAnswer(cause) => Self::NoAnswer(format!("{key:?}: {cause}")),
            error => error,
        }
    }

    /// What the caller of a read should do next.
    pub fn kind(&self) -> ErrorKind {
        match self {
            // This node's clock is wrong, and another's is probably not.
            Self::Refused { code, .. } if code == "RequestTimeTooSkewed" => ErrorKind::Retry,
            Self::Refused { status: 401 | 403, .. } => ErrorKind::Denied,
            Self::Refused { status: 408 | 429, .. } => ErrorKind::Retry,
            Self::Refused { status: 409, .. } => ErrorKind::Conflict,
            Self::Refused { .. } | Self::DottedKey => ErrorKind::Invalid,
            Self::Unreachable(_) | Self::NoAnswer(_) | Self::Changed => ErrorKind::Retry,
        }
    }
}

/// An object as the server describes it.
#[derive(Clone, Debug)]
pub struct Described {
    /// It has no hash yet.
    pub object: Object,
    /// The MD5 of its bytes, if its ETag is that.
    pub md5: Option<[u8; 16]>,
    /// Whether it is encrypted with a key of its owner's.
    pub has_kms_key: bool,
    /// Whether it has tags.
    pub has_tags: bool,
    /// Whether one of its headers is not UTF-8, and so is not in `object` as it was sent.
    pub has_odd_header: bool,
}

/// One page of a listing.
#[derive(Clone, Debug)]
pub struct Page {
    /// Keys and common prefixes, in order unless the server has broken that.
    pub entries: Vec<Listed>,
    /// The token of the next page, if there is one.
    pub next: Option<String>,
}

/// A server that speaks S3. No call is ever sent twice.
#[tessera_runtime::boxed]
pub trait LegacyS3: Send + Sync {
    /// HEAD. `None` only if the server names the key as what is missing.
    async fn head(&self, bucket: &str, key: &str) -> Result<Option<Described>>;

    /// Whether it has this key, or keeps versions of it under a delete marker.
    async fn has_versions(&self, bucket: &str, key: &str) -> Result<bool>;

    /// A key's tags, as the header `x-amz-tagging` spells them.
    async fn tags(&self, bucket: &str, key: &str) -> Result<String>;

    /// GET, of a range that is not empty or of everything. `None` only if the server names the
    /// key as what is missing.
    async fn get(
        &self,
        bucket: &str,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<(Described, Download)>>;

    /// The first page of a selection, or the one of that `token`.
    async fn list(
        &self,
        bucket: &str,
        selection: Selection<'_>,
        token: Option<&str>,
        limit: usize,
    ) -> Result<Page>;

    /// Returns the ETag, or the id of the upload. Nothing is applied before the `body` has its length.
    async fn write(
        &self,
        bucket: &str,
        key: &str,
        write: &Write,
        body: Option<(u64, BodyPieces)>,
    ) -> Result<String>;

    /// Its settings that Tessera would not keep.
    async fn features(&self, bucket: &str) -> Result<Vec<Obstacle>>;

    /// Whether it shows this upload as open.
    async fn has_upload(&self, bucket: &str, key: &str, id: &str) -> Result<bool>;

    /// The keys that have open uploads.
    async fn open_uploads(&self, bucket: &str) -> Result<Vec<String>>;

    /// The keys that have delete markers in one page of the versions under a prefix, and where the next begins.
    async fn delete_markers(
        &self,
        _bucket: &str,
        _prefix: &str,
        _after: Option<&VersionPlace>,
    ) -> Result<(Vec<String>, Option<VersionPlace>)> {
        Err(Error::Refused { status: 501, code: "NotImplemented".into() })
    }
}

/// The server, with the reads that take many requests.
#[derive(Clone)]
pub(crate) struct Legacy {
    pub(crate) server: Arc<dyn LegacyS3>,
}

#[tessera_runtime::boxed]
impl Legacy {
    pub(crate) fn new(server: Arc<dyn LegacyS3>) -> Self {
        Self { server }
    }

    /// Whether the server takes `/a` for `a`. MinIO does, and is known by how it refuses an empty folder name.
    pub(crate) async fn drops_leading_slashes(&self, bucket: &str) -> Result<bool> {
        match self.server.get(bucket, "tessera//probe", None).await {
            Err(Error::Refused { status: 400, code }) => Ok(code.starts_with("XMinio")),
            Err(error) if error.kind() != ErrorKind::Invalid => Err(error),
            _ => Ok(false),
        }
    }

    /// Whether the server shows this key.
    pub(crate) async fn has(&self, bucket: &str, key: &str) -> Result<bool> {
        is_shown(self.server.head(bucket, key).await.map(|it| it.is_some()))
    }

    /// Whether it shows this key, or a delete marker in its place.
    pub(crate) async fn has_versions(&self, bucket: &str, key: &str) -> Result<bool> {
        is_shown(self.server.has_versions(bucket, key).await)
    }
}

fn is_shown(answer: Result<bool>) -> Result<bool> {
    match answer {
        Err(Error::Refused { status: 400 | 403, .. } | Error::DottedKey) => Ok(false),
        answer => answer,
    }
}

/// Whether a URL cannot hold this key, since every library takes it for a relative path.
pub(crate) fn is_dotted(key: &str) -> bool {
    key.split('/').any(|part| matches!(part, "." | ".."))
}

/// Repeats a read through a short outage.
pub(crate) async fn patiently<T, F: Future<Output = Result<T>>>(
    read: impl FnMut() -> F,
) -> Result<T> {
    let may_pass = |it: &Error| it.kind() == ErrorKind::Retry && !matches!(it, Error::Changed);
    tessera_runtime::patiently(std::time::Duration::from_secs(15), may_pass, read).await
}
