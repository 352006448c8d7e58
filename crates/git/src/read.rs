//! Gives any object's exact bytes, as a git server needs them.
//!
//! Invariant (exact): bytes are given only if they have the id that was asked for.

use bytes::{Bytes, BytesMut};
use futures::TryStreamExt;
use tessera_catalog::{GitId, GitKind, GitObject, lfs_pointer};
use tessera_store::Blocked;

use crate::{Error, Objects, Result};

#[tessera_runtime::boxed]
impl Objects<'_> {
    /// An object, if the repository has it. To walk many, use `Catalog::git_objects`, and then [`Self::bytes`].
    pub async fn read(&self, id: GitId) -> Result<Option<(GitKind, Bytes)>> {
        match self.catalog.git_objects(self.repository, &[id]).await?.pop().flatten() {
            Some(object) => self.bytes(id, object).await.map(Some),
            None => Ok(None),
        }
    }

    /// The bytes of what the table has for `id`. A pointer outlives its large file, but an inline file
    /// that was purged or blocked is [`Error::Withheld`].
    pub async fn bytes(&self, id: GitId, object: GitObject) -> Result<(GitKind, Bytes)> {
        let (kind, bytes) = match object {
            GitObject::Exact(kind, bytes) => (kind, bytes),
            GitObject::File(file) if file.lfs => {
                (GitKind::Blob, lfs_pointer(file.sha256, file.size).into())
            }
            GitObject::File(file) => {
                let root = tessera_store::Root::key(self.repository, &file.sha256);
                let keys = (root, Blocked::key(self.repository.partition(), &file.sha256));
                let found = self.store.metadata().get_together(keys).await;
                let (Some(root), None) = found.map_err(tessera_store::Error::from)? else {
                    return Err(Error::Withheld(id));
                };
                let pieces = self.store.read(&root.value, 0..root.value.size);
                (GitKind::Blob, pieces.try_collect::<BytesMut>().await?.freeze())
            }
        };
        if GitId::of(kind, &bytes) == id { Ok((kind, bytes)) } else { Err(Error::Damaged(id)) }
    }
}
