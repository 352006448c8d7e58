//! Tells a metadata file from a copy of it.
//!
//! A copy has the same store id and epoch as the original, so the claims in the cells cannot tell
//! the two apart, and neither can their contents if the original has been idle. But the file system
//! can. A store records which file it lives in, and a copy finds that it lives in another. The copy
//! refuses to start before it has written anything to a cell, so it cannot lock the original out.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use serde::{Deserialize, Serialize};
use tessera_metadata::Metadata;

use crate::register::Register;
use crate::{Error, Result};

/// Where an embedded metadata store is kept. A rename within a file system does not change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    metadata: FileId,
    /// `None` if the objects are in S3.
    objects: Option<FileId>,
}

/// The device's number is left out, because it may change when the machine restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct FileId {
    inode: u64,
    /// Only ever compared for equality. Not every file system keeps it.
    created: Option<Duration>,
}

#[tessera_runtime::boxed]
impl Location {
    /// The location of a metadata file, and of its directory of objects if it has one.
    pub fn of(metadata: &Path, objects: Option<&Path>) -> io::Result<Self> {
        Ok(Self { metadata: FileId::of(metadata)?, objects: objects.map(FileId::of).transpose()? })
    }

    /// Fails unless this is the file in which `metadata` says that it lives.
    pub async fn check_is_original(self, metadata: &Metadata) -> Result<()> {
        let recorded = metadata.get(&Register::key()).await?.and_then(|it| it.value.location);
        match recorded.is_some_and(|original| self.is_rival_of(original, true)) {
            true => Err(Error::Copied),
            false => Ok(()),
        }
    }

    /// Whether this is another file that would use the same objects. A copy of a whole data
    /// directory has objects of its own, and is simply another store, unless it `has_buckets` too.
    pub(crate) fn is_rival_of(self, original: Self, has_buckets: bool) -> bool {
        let has_own_objects =
            !has_buckets && self.objects.is_some() && self.objects != original.objects;
        self.metadata != original.metadata && !has_own_objects
    }
}

impl FileId {
    fn of(path: &Path) -> io::Result<Self> {
        let found = fs::metadata(path)?;
        let created = found.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(Self { inode: found.ino(), created })
    }
}
