//! Roots: the files that the store has promised to keep.

use bytes::Bytes;
use futures::Stream;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_chunking::{Hash, Sha256, TreeHasher};
use tessera_metadata::{Key, Record, Versioned};
use tessera_runtime::Timestamp;

use crate::{FileId, Locations, Manifest, RepositoryId, Result, Retired, Store};

/// A file of one repository, whose bytes were seen to have the SHA-256 in its key.
///
/// It stays until it is purged or its repository is deleted. A later upload of the same bytes may
/// heal it, or make an inline file a large one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Root {
    /// The file's length in bytes.
    pub size: u64,
    /// The hash of its chunks, by which Xet clients know it.
    pub file_hash: Hash,
    /// Where its bytes are.
    pub manifest: Manifest,
    /// Whether it was stored as an inline file of a commit, and not as an LFS object.
    pub inline: bool,
    /// When it was first acknowledged.
    pub created: Timestamp,
    /// Whether we chose its chunks' boundaries. A client's may not follow the rule.
    pub is_cut_here: bool,
    /// Where its chunks lay when it was written.
    pub locations: Locations,
}

impl Record for Root {
    const TABLE: &'static str = tessera_metadata::table!("root", WithRepository(Rebuilt));
}

impl Root {
    /// The root of a tiny file, which holds its bytes.
    pub(crate) fn embedding(bytes: Bytes, inline: bool) -> Self {
        let size = bytes.len() as u64;
        let only_chunk = (size > 0).then(|| (Hash::of_chunk(&bytes), size));
        Self {
            size,
            file_hash: TreeHasher::from_iter(only_chunk).file_hash(),
            is_cut_here: true,
            locations: Default::default(),
            manifest: Manifest::Embedded(bytes),
            inline,
            created: Timestamp::now(),
        }
    }

    /// The key of a file's root.
    pub fn key(repository: RepositoryId, sha256: &Sha256) -> Key<Self> {
        repository.key().with(sha256.as_bytes())
    }

    /// The name by which the chunk API finds it. An inline file has no alias, and goes by its SHA-256.
    pub fn xet_hash(&self, sha256: Sha256) -> Hash {
        if self.inline { sha256.into() } else { self.file_hash }
    }

    /// The inverse of [`Self::key`].
    pub fn identify(key: &Key<Self>) -> (RepositoryId, Sha256) {
        let (repository, sha256) = key.suffix().split_at(16);
        let repository = RepositoryId::leading(repository).expect("split at its length");
        (repository, Sha256::from_bytes(sha256.try_into().expect("made by Root::key")))
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// A file's root, by a linearizable read.
    pub async fn root(&self, repository: RepositoryId, sha256: &Sha256) -> Result<Option<Root>> {
        Ok(self.metadata().get(&Root::key(repository, sha256)).await?.map(|found| found.value))
    }

    /// A file's root, unless its repository has been deleted. Such roots stay until they are collected.
    pub async fn live_root(&self, file: FileId) -> Result<Option<Versioned<Root>>> {
        let keys = (&Root::key(file.repository, &file.sha256), &file.repository.key::<Retired>());
        let (root, retired) = self.metadata().get_together(keys).await?;
        Ok(root.filter(|_| retired.is_none()))
    }

    /// Several files' roots, in the order asked.
    pub async fn roots(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
    ) -> Result<Vec<Option<Root>>> {
        let keys: Vec<_> = files.iter().map(|sha256| Root::key(repository, sha256)).collect();
        let found = self.metadata().get_many(&keys).await?;
        Ok(found.into_iter().map(|root| root.map(|root| root.value)).collect())
    }

    /// One page of a repository's roots, in hash order.
    pub async fn list_roots(
        &self,
        repository: RepositoryId,
        after: Option<&Sha256>,
        limit: usize,
    ) -> Result<Vec<(Sha256, Root)>> {
        let after = after.map(|sha256| Root::key(repository, sha256));
        let page = self.metadata().scan(&repository.key(), after.as_ref(), limit).await?;
        Ok(page.into_iter().map(|(key, root)| (Root::identify(&key).1, root.value)).collect())
    }

    /// All of a repository's roots, in hash order. It is not a snapshot.
    pub fn all_roots(
        &self,
        repository: RepositoryId,
    ) -> impl Stream<Item = Result<(Sha256, Root)>> + Send + '_ {
        let roots = self.metadata().scan_all(repository.key::<Root>());
        roots.map_ok(|(key, root)| (Root::identify(&key).1, root.value)).err_into()
    }
}
