//! The contract between Tessera and whatever keeps its bytes.
//!
//! Invariant (saved): once `put` has returned, the object survives a loss of power, and every
//! later `get` and `list` sees it. No call ever sees part of an object.

use std::ops::Range;

use bytes::Bytes;
use futures::stream::BoxStream;

use crate::{Error, Result, S3Settings};

/// The bytes of an object, in any number of parts.
pub type Payload = object_store::PutPayload;

/// The machines whose disks have an object.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holders {
    /// Their names.
    pub machines: Vec<String>,
    /// Whether this node runs on one of them.
    pub include_own: bool,
}

/// A flat set of named objects.
///
/// A name is a relative path whose parts are letters, digits, `-`, `_` and `.`, and do not start
/// with a dot. No name is a folder of another. A `put` or `delete` that failed or was dropped may
/// still take effect at any later time, which is why callers use each name once.
#[tessera_runtime::boxed]
pub trait Bucket: Send + Sync + 'static {
    /// Stores an object. Repeating the call with the same bytes is harmless.
    async fn put(&self, name: &str, payload: Payload) -> Result<()>;

    /// Like [`Self::put`], but a request that fails is not sent again later.
    async fn put_without_retries(&self, name: &str, payload: Payload) -> Result<()> {
        self.put(name, payload).await
    }

    /// As much of a range, which is not empty, as lies within the object.
    ///
    /// An object that keeps failing while the bucket works is [`Error::Unreadable`], at least to
    /// whoever asks for all of it, with `0..u64::MAX`.
    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes>;

    /// The same, but any range that keeps failing while the bucket works is [`Error::Unreadable`].
    async fn get_or_blame(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        self.get(name, range).await
    }

    /// Like [`Self::get`], for a reader who could share another's read. Where that would spare the disks, it fails
    /// at once, as [`Error::Busy`].
    async fn get_unless_busy(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        self.get(name, range).await
    }

    /// Some text that stays the same for as long as nothing writes to the object, and changes when
    /// something gives it other bytes. It does not show decay of the medium.
    async fn stamp(&self, name: &str) -> Result<String>;

    /// Removes an object, if there is one.
    async fn delete(&self, name: &str) -> Result<()>;

    /// The name and size of every object whose name starts with `prefix`, in no promised order.
    /// It never misses an object that stands from its first poll to its last.
    fn list(&self, prefix: &str) -> BoxStream<'static, Result<(String, u64)>>;

    /// Signs with the keys in `settings` from now on, if those name this bucket. Returns whether they are new,
    /// or `None` if they name another.
    fn reload_keys(&self, _settings: &S3Settings) -> Option<Result<bool>> {
        None
    }

    /// Whether its calls cross a network, so that one can hang while another would be answered.
    fn is_remote(&self) -> bool {
        false
    }

    /// Whether it keeps each pack on several disks, in the volume that [its name](crate::volume_in)
    /// carries. Such a bucket reads back what is put in a volume, and turns from a slow holder to
    /// another by itself. To list even one pack's objects, it has to ask every volume.
    fn has_volumes(&self) -> bool {
        false
    }

    /// Whether a disk of a bucket with volumes has just read some `bytes` of an object, and found that
    /// they pass an `inspection`. Whoever gets no such word must read them itself.
    async fn vouches_for(&self, _name: &str, _bytes: u64, _inspection: Bytes) -> bool {
        false
    }

    /// Where an object would probably be read from, if it has volumes. Nothing may rest on this.
    async fn holders_of(&self, _name: &str) -> Holders {
        Holders::default()
    }

    /// The volume for a new object, if it has volumes. A put there may be [`Error::NeedsNewKey`].
    async fn choose_volume(&self) -> Result<Option<String>> {
        Ok(None)
    }

    /// Lists those of its volumes whose records are in this partition of the metadata.
    fn list_volumes(&self, _partition: u16) -> BoxStream<'static, Result<(String, u64)>> {
        Box::pin(futures::stream::empty())
    }

    /// Whether the latest write showed that the bucket keeps what is deleted, as an old version.
    fn is_versioned(&self) -> bool {
        false
    }
}

/// Refuses a name that could lead outside a bucket, or that two backends would spell differently.
pub fn check_name(name: &str) -> Result<()> {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    let plain =
        |part: &str| !part.is_empty() && !part.starts_with('.') && part.bytes().all(allowed);
    if name.split('/').all(plain) { Ok(()) } else { Err(Error::BadName { name: name.into() }) }
}
