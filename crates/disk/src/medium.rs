//! What a holder keeps its files on.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessera_objects::{Bucket, DirectoryBucket};
use tessera_runtime::Reserve;

use crate::{Error, Result, Space, frames};

/// The version of a disk's layout, which leads its label and each record that it keeps.
const FORMAT: u8 = 1;

/// The files of one disk, and its size.
#[derive(Clone)]
pub struct Medium {
    pub(crate) bucket: Arc<dyn Bucket>,
    space: Arc<dyn Fn() -> Space + Send + Sync>,
    reserve: Option<Arc<Reserve>>,
}

impl Medium {
    /// Any bucket, with a way to learn how full it is.
    pub fn new(bucket: Arc<dyn Bucket>, space: impl Fn() -> Space + Send + Sync + 'static) -> Self {
        Self { bucket, space: Arc::new(space), reserve: None }
    }

    /// A folder, which must exist, and which stays locked for as long as the medium is in use.
    pub fn directory(path: &Path) -> Result<Self> {
        let wrong = |cause: String| Error::misconfigured(format!("{}: {cause}", path.display()));
        let unopened = |error| wrong(format!("{error}; mount the disk, or make the folder"));
        let lock = File::open(path).map_err(unopened)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => wrong("it is being served already".into()),
            TryLockError::Error(error) => wrong(error.to_string()),
        })?;
        // On a disk that another program has filled, this makes the room to open it.
        let reserve = match Reserve::keep_in(path) {
            Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem => Reserve::of(path),
            kept => kept,
        };
        let reserve = Arc::new(reserve.map_err(|error| wrong(error.to_string()))?);
        let (bucket, measured) = (Arc::new(DirectoryBucket::open_uncached(path)?), reserve.clone());
        let space = move || {
            let _held_by_this_closure = &lock;
            let (total_bytes, free_bytes) = measured.total_and_free_bytes().unwrap_or_default();
            Space { total_bytes, free_bytes }
        };
        Ok(Self { reserve: Some(reserve), ..Self::new(bucket, space) })
    }

    /// A bucket that always says that it has a terabyte free.
    pub fn roomy(bucket: Arc<dyn Bucket>) -> Self {
        Self::new(bucket, || Space { total_bytes: 1 << 40, free_bytes: 1 << 40 })
    }

    pub(crate) fn space(&self) -> Space {
        (self.space)()
    }

    /// One of the disk's own small files, unless it is missing or damaged.
    pub(crate) async fn load<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let bytes = match frames::read(&*self.bucket, name, 0..u64::MAX).await {
            Ok((payload, _)) => Bytes::from(payload),
            Err(Error::NotFound { .. } | Error::Damaged { .. }) => return Ok(None),
            Err(error) => return Err(error),
        };
        let fields = bytes.strip_prefix(&[FORMAT]).and_then(|it| postcard::from_bytes(it).ok());
        let unknown = || Error::misconfigured(format!("a later release wrote its file {name}"));
        fields.map(Some).ok_or_else(unknown)
    }

    /// Stores such a file, even on a full disk.
    pub(crate) async fn save(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let bytes = postcard::to_extend(value, vec![FORMAT]).expect("records serialize");
        let (file, _) = frames::Draft::of(&bytes.into()).finish(name);
        let put = async {
            // It gives up room that the reserve has held back, or takes that again.
            self.reserve.iter().for_each(|it| drop(it.admit(file.content_length() as u64)));
            self.bucket.put(name, file).await
        };
        Ok(Reserve::open_to(put).await?)
    }
}
