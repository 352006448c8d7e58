//! Finds the git objects that are damaged, or are named by another and missing.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use tessera_store::RepositoryId;

use super::reader::Held;
use super::{GitKind, Stored, id_in};
use crate::{Catalog, Error, GitId, Result};

#[tessera_runtime::boxed]
impl Catalog {
    /// What was named and not scanned is read again, since it may have been written behind the scan.
    pub(crate) async fn flawed_git_objects(&self, repository: RepositoryId) -> Result<Vec<GitId>> {
        let (mut present, mut named, mut flawed) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        let mut records = self.metadata.scan_all(repository.key::<Stored>());
        while let Some((key, record)) = records.try_next().await? {
            let id = id_in(&key);
            present.insert(id);
            let is_sound = match record.value {
                Stored::File(file) => file.blob.0 == id.0,
                Stored::Amended(amended, cut) => {
                    match cut.join(&mut Held::new(&self.metadata, repository), None).await {
                        Err(Error::BrokenHistory) => false,
                        rules => rules.map(|_| amended.whole.blob.0 == id.0)?,
                    }
                }
                Stored::Exact(kind, cut) => {
                    match cut.join(&mut Held::new(&self.metadata, repository), None).await {
                        Err(Error::BrokenHistory) => false,
                        Err(error) => return Err(error),
                        Ok(bytes) => {
                            GitId::of(kind, &bytes) == id
                                && kind.links(&bytes).map(|links| named.extend(links)).is_some()
                        }
                    }
                }
            };
            flawed.extend((!is_sound).then_some(id));
        }
        let unseen = Vec::from_iter(named.difference(&present).copied());
        flawed.extend(self.lacking_git_objects(repository, &unseen).await?);
        Ok(flawed)
    }
}

impl GitKind {
    /// The objects that one of this kind names, a submodule's commit aside. A commit's tree comes before its
    /// parents. `None` if it is malformed.
    ///
    /// Only these lines are read, since git accepts commits and tags with nearly anything in the others.
    pub fn links(self, bytes: &[u8]) -> Option<Vec<GitId>> {
        let mut lines = bytes.split(|byte| *byte == b'\n');
        let id = |hex: &[u8]| str::from_utf8(hex).ok()?.parse().ok();
        match self {
            Self::Blob => Some(Vec::new()),
            Self::Tag => Some(vec![id(lines.next()?.strip_prefix(b"object ")?)?]),
            Self::Commit => {
                let tree = lines.next()?.strip_prefix(b"tree ")?;
                let parents = lines.map_while(|line| line.strip_prefix(b"parent "));
                [tree].into_iter().chain(parents).map(id).collect()
            }
            Self::Tree => {
                let tree = gix_object::TreeRef::from_bytes(bytes, gix_hash::Kind::Sha1).ok()?;
                let entries = tree.entries.iter().filter(|entry| !entry.mode.is_commit());
                entries.map(|entry| entry.oid.as_bytes().try_into().ok().map(GitId)).collect()
            }
        }
    }
}
