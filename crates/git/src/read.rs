//! Gives any object's exact bytes, as a git server needs them.
//!
//! Invariant (exact): bytes are given only if they have the id that was asked for.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{File, GitId, GitKind, GitObject, lfs_pointer};
use tessera_runtime::{ErrorKind, patiently};
use tessera_store::{Blocked, Error as StoreError, Root};

use crate::{Error, Objects, Result};

const ROOTS_AT_ONCE: usize = 200;
const FILES_AT_ONCE: usize = 32;
/// A pack that has begun cannot be sent again.
const LONGEST_OUTAGE: Duration = Duration::from_secs(120);

#[tessera_runtime::boxed]
impl Objects<'_> {
    /// An object, if the repository has it. A pointer outlives its large file, but an inline file that was
    /// purged or blocked is [`Error::Withheld`].
    pub async fn read(&self, id: GitId) -> Result<Option<(GitKind, Bytes)>> {
        let found = self.catalog.git_objects(self.repository, &[id]).await?.pop().flatten();
        let Some(object) = found else { return Ok(None) };
        self.bytes_of_all(vec![(id, object)])
            .await?
            .pop()
            .flatten()
            .ok_or(Error::Withheld(id))
            .map(Some)
    }

    /// The bytes of what the table has for each id, or `None` if they are withheld.
    pub(crate) async fn bytes_of_all(
        &self,
        objects: Vec<(GitId, GitObject)>,
    ) -> Result<Vec<Option<(GitKind, Bytes)>>> {
        let inline = |object: &GitObject| match object {
            GitObject::File(File { lfs: false, sha256, .. }) => Some(*sha256),
            _ => None,
        };
        let may_pass = |error: &StoreError| error.kind() == ErrorKind::Retry;
        let (files, mut roots) =
            (Vec::from_iter(objects.iter().filter_map(|it| inline(&it.1))), Vec::new());
        for some in files.chunks(ROOTS_AT_ONCE) {
            let (repository, partition) = (self.repository, self.repository.partition());
            let keys = Vec::from_iter(
                some.iter().map(|it| (Root::key(repository, it), Blocked::key(partition, it))),
            );
            let read = || async { Ok(self.store.metadata().get_together(&keys).await?) };
            let found = patiently(LONGEST_OUTAGE, may_pass, read).await?;
            roots.extend(found.into_iter().map(|(root, block)| root.filter(|_| block.is_none())));
        }
        let mut roots = roots.into_iter();
        let reads = objects.into_iter().map(|(id, object)| {
            let root = inline(&object).and_then(|_| roots.next().flatten());
            async move {
                let (kind, bytes) = match (object, root) {
                    (GitObject::Exact(kind, bytes), _) => (kind, bytes),
                    (GitObject::File(file), _) if file.lfs => {
                        (GitKind::Blob, lfs_pointer(file.sha256, file.size).into())
                    }
                    (GitObject::File(_), None) => return Ok(None),
                    (GitObject::File(_), Some(root)) => {
                        let read = || {
                            self.store
                                .read(&root.value, 0..root.value.size)
                                .try_collect::<BytesMut>()
                        };
                        (GitKind::Blob, patiently(LONGEST_OUTAGE, may_pass, read).await?.freeze())
                    }
                };
                if GitId::of(kind, &bytes) == id {
                    Ok(Some((kind, bytes)))
                } else {
                    Err(Error::Damaged(id))
                }
            }
        });
        stream::iter(Vec::from_iter(reads)).buffered(FILES_AT_ONCE).boxed().try_collect().await
    }
}

#[tessera_runtime::boxed]
impl Objects<'_> {
    /// An object that a push names and does not send. An import may have let in one of over `most_bytes`.
    pub(crate) async fn read_base(&self, id: GitId, most_bytes: usize) -> Result<(GitKind, Bytes)> {
        let found = self.catalog.git_objects(self.repository, &[id]).await?.pop().flatten();
        let object = match found.ok_or(Error::Missing(id))? {
            GitObject::File(file) if !file.lfs && file.size > most_bytes as u64 => None,
            object => self.bytes_of_all(vec![(id, object)]).await?.pop().flatten(),
        };
        let advice = "which is purged, blocked or too large: push with --no-thin";
        object.ok_or_else(|| {
            Error::Declined(format!("this is sent as a change to the blob {id}, {advice}"))
        })
    }
}
