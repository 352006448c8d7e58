//! The lengths of LFS pointers that do not have the usual form.
//!
//! Listings give the length of a large file's pointer, which nearly always follows from the file's
//! hash and size. But a pointer that was imported from git may have other line ends or further
//! keys. Its length has a record of its own, so that trees stay as they are for all other files.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record};
use tessera_store::RepositoryId;

use crate::{BlobId, Catalog, File, Result};

/// The length in bytes of one unusual pointer. It is stored before any tree that has the pointer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PointerLength(pub u64);

impl Record for PointerLength {
    const TABLE: &'static str = tessera_metadata::table!("pointer-length", WithRepository(Copied));
}

impl PointerLength {
    /// Where the record of the pointer with this id is.
    pub fn key(repository: RepositoryId, pointer: BlobId) -> Key<Self> {
        repository.key().with(pointer.0)
    }
}

impl File {
    /// Whether it is a large file whose pointer is not the one that git-lfs would write.
    pub fn has_unusual_pointer(&self) -> bool {
        self.lfs && *self != Self::lfs(self.sha256, self.size)
    }
}

impl Catalog {
    /// The lengths of the unusual pointers among these files. If there is none, nothing is read.
    pub async fn pointer_lengths(
        &self,
        repository: RepositoryId,
        files: impl IntoIterator<Item = File>,
    ) -> Result<BTreeMap<BlobId, u64>> {
        let unusual = files.into_iter().filter(File::has_unusual_pointer);
        let pointers: Vec<_> = unusual.map(|file| file.blob).collect();
        if pointers.is_empty() {
            return Ok(BTreeMap::new());
        }
        let keys: Vec<_> = pointers.iter().map(|id| PointerLength::key(repository, *id)).collect();
        let found = pointers.into_iter().zip(self.metadata.get_many(&keys).await?);
        Ok(found.filter_map(|(pointer, length)| Some((pointer, length?.value.0))).collect())
    }
}
