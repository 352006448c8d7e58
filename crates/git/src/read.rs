//! Gives any object's exact bytes, as a git server needs them.
//!
//! Invariant (exact): bytes are given only if they have the id that was asked for.

use std::time::Duration;

use bytes::Bytes;
use tessera_catalog::{GitId, GitKind, GitObject, lfs_pointer};
use tessera_runtime::{ErrorKind, patiently};
use tessera_store::{Blocked, Error as StoreError, Root};

use crate::{Error, Objects, Result};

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
        let (metadata, repository) = (self.store.metadata(), self.repository);
        let block = |sha256| Blocked::key(repository.partition(), &sha256);
        let may_pass = |error: &StoreError| error.kind() == ErrorKind::Retry;
        let keys = objects.iter().map(|(_, object)| {
            let (file, whole) = match object {
                GitObject::File(file) if !file.lfs => (Some(*file), None),
                GitObject::Amended(it, _) => (it.source, Some(it.whole)),
                _ => (None, None),
            };
            let of_file = file.map(|it| (Root::key(repository, &it.sha256), block(it.sha256)));
            (of_file, whole.map(|it| block(it.sha256)))
        });
        let keys = Vec::from_iter(keys);
        let read = || async { Ok(metadata.get_each(&keys).await?) };
        let (found, mut roots) = (patiently(LONGEST_OUTAGE, may_pass, read).await?, Vec::new());
        // For each object that is not withheld, whether it has one of `roots`.
        let has_roots = Vec::from_iter(found.into_iter().map(|records| match records {
            (None, None | Some(None)) => Some(false),
            (Some((Some(root), None)), None | Some(None)) => {
                roots.push(root.value);
                Some(true)
            }
            _ => None,
        }));
        let read = || self.store.read_together(&roots);
        let mut contents = patiently(LONGEST_OUTAGE, may_pass, read).await?.into_iter();
        let bytes_of = |((id, object), has_root): ((GitId, GitObject), Option<bool>)| {
            let Some(has_root) = has_root else { return Ok(None) };
            let content = has_root.then(|| contents.next()).flatten().unwrap_or_default();
            let (kind, bytes) = match object {
                GitObject::Exact(kind, bytes) => (kind, bytes),
                GitObject::File(file) if file.lfs => {
                    (GitKind::Blob, lfs_pointer(file.sha256, file.size).into())
                }
                GitObject::File(_) => (GitKind::Blob, content),
                GitObject::Amended(it, rules) => (GitKind::Blob, it.text(&content, &rules)),
            };
            if GitId::of(kind, &bytes) == id {
                Ok(Some((kind, bytes)))
            } else {
                Err(Error::Damaged(id))
            }
        };
        objects.into_iter().zip(has_roots).map(bytes_of).collect()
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
        let advice = "which is purged, blocked or too large: push it again with git, which then sends it whole";
        object.ok_or_else(|| {
            Error::Declined(format!("this is sent as a change to the blob {id}, {advice}"))
        })
    }
}
