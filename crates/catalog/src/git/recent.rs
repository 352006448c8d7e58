//! The trees and attributes that commits by the API start from. A node keeps those that it has lately used, and
//! a branch's [`Tip`] brings it the newest ones in the call that reads the branch.
//!
//! Nothing is served from here, since it may hold a `.gitattributes` that has been purged.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::TryStreamExt;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record};
use tessera_runtime::ErrorKind;
use tessera_store::{RepositoryId, Root, Unrooted};

use super::pieces::{Piece, PieceId};
use super::reader::Holdable;
use super::{Amended, GitKind, GitObject, pieces};
use crate::{Catalog, CommitId, Error, File, GitId, Result};

/// For each of the two caches.
const CACHE_BYTES: u64 = 32 << 20;
const TIP_BYTES: usize = 8 << 10;
/// Git ignores a `.gitattributes` of this length.
const IGNORED_ATTRIBUTES_BYTES: u64 = 100 << 20;

/// An object's bytes.
#[derive(Clone, Default)]
pub(crate) struct Recent {
    pub(super) bytes: Bytes,
    /// Whether the table is known to have its pieces, so that a newer version need not store them.
    pub(super) has_pieces: bool,
    /// For a `.gitattributes`, the file that has the user's lines.
    pub(super) source: Option<File>,
}

impl Recent {
    pub(super) fn tree(bytes: Bytes) -> Self {
        Self { bytes, has_pieces: true, source: None }
    }
}

/// What a node keeps.
pub(crate) struct RecentCache {
    pub(super) objects: Cache<(RepositoryId, GitId), Recent, ByBytes>,
    /// So that it reads only what another node has changed in a large folder. An id is only ever learnt from a
    /// repository's own records, so one cache can serve all repositories.
    pub(super) pieces: Arc<PieceCache>,
}

pub(super) type PieceCache = Cache<PieceId, Piece, ByBytes>;

#[derive(Clone)]
pub(crate) struct ByBytes;

impl Weighter<(RepositoryId, GitId), Recent> for ByBytes {
    fn weight(&self, _: &(RepositoryId, GitId), recent: &Recent) -> u64 {
        recent.bytes.len() as u64 + 128
    }
}

impl Weighter<PieceId, Piece> for ByBytes {
    fn weight(&self, _: &PieceId, piece: &Piece) -> u64 {
        piece.bytes() as u64 + 128
    }
}

impl Default for RecentCache {
    fn default() -> Self {
        Self {
            // With so few expected items it has few shards, and the tree of a very large folder fits.
            objects: Cache::with_weighter(128, CACHE_BYTES, ByBytes),
            pieces: Cache::with_weighter(CACHE_BYTES as usize / 2048, CACHE_BYTES, ByBytes).into(),
        }
    }
}

/// What the next commit on a branch needs of the last. It counts only while the branch stands at `commit`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Tip {
    pub(super) commit: CommitId,
    /// `None` if that commit has no objects.
    pub(super) tree: Option<GitId>,
    objects: Vec<(GitKind, Bytes, Option<File>)>,
}

impl Record for Tip {
    const TABLE: &'static str = tessera_metadata::table!("git-tip", WithRepository(Left));
    const REPEATABLE: bool = true;
}

impl Tip {
    pub(crate) fn key(repository: RepositoryId, branch: &str) -> Key<Self> {
        repository.key().with(branch)
    }

    /// It takes the first of `objects` that it has room for.
    pub(super) fn new(
        commit: CommitId,
        tree: Option<GitId>,
        objects: impl Iterator<Item = (GitKind, Bytes, Option<File>)>,
    ) -> Self {
        let mut room = TIP_BYTES;
        let objects = objects.filter(|(_, bytes, _)| {
            let fits = bytes.len() <= room.min(pieces::MOST_BYTES);
            room -= if fits { bytes.len() } else { 0 };
            fits
        });
        Self { commit, tree, objects: objects.collect() }
    }

    pub(super) fn remember(&self, catalog: &Catalog, repository: RepositoryId) {
        for (kind, bytes, source) in &self.objects {
            let recent = Recent { bytes: bytes.clone(), has_pieces: false, source: *source };
            catalog.memory.git.objects.insert((repository, GitId::of(*kind, bytes)), recent);
        }
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    async fn recent_objects(
        &self,
        repository: RepositoryId,
        ids: &[GitId],
    ) -> Result<Vec<Option<GitObject>>> {
        let mut reader = self.git_reader(repository);
        reader.cache = Some(self.memory.git.pieces.clone());
        reader.get_all(ids).await
    }

    /// Trees that the table must have.
    pub(super) async fn recent_trees(
        &self,
        repository: RepositoryId,
        ids: &[GitId],
    ) -> Result<Vec<Recent>> {
        let cached =
            Vec::from_iter(ids.iter().map(|id| self.memory.git.objects.get(&(repository, *id))));
        let cold = ids.iter().zip(&cached).filter_map(|(id, it)| it.is_none().then_some(*id));
        let mut read = self.recent_objects(repository, &Vec::from_iter(cold)).await?.into_iter();
        let tree = |(id, cached): (&GitId, Option<Recent>)| {
            if let Some(cached) = cached {
                return Ok(cached);
            }
            let Some(GitObject::Exact(GitKind::Tree, bytes)) = read.next().flatten() else {
                return Err(Error::BrokenHistory);
            };
            let tree = Recent::tree(bytes);
            self.memory.git.objects.insert((repository, *id), tree.clone());
            Ok(tree)
        };
        ids.iter().zip(cached).map(tree).collect()
    }

    /// The text of a `.gitattributes` that a tree of the table has. It is empty if git finds no rules there, as
    /// in a pointer, and `None` if it cannot be had.
    pub(super) async fn recent_attributes(
        &self,
        repository: RepositoryId,
        id: GitId,
    ) -> Result<Option<Recent>> {
        if let Some(cached) = self.memory.git.objects.get(&(repository, id)) {
            return Ok(Some(cached));
        }
        let recent = match self.recent_objects(repository, &[id]).await?.pop().flatten() {
            Some(GitObject::Exact(..)) => Some(Recent::default()),
            Some(GitObject::File(file)) => {
                let text = self.attributes_in(repository, file, &Unrooted::default()).await?;
                text.map(|bytes| Recent { bytes, has_pieces: false, source: Some(file) })
            }
            Some(GitObject::Amended(it @ Amended { source, .. }, rules)) => {
                let own = match source {
                    Some(file) => {
                        self.attributes_in(repository, file, &Unrooted::default()).await?
                    }
                    None => Some(Bytes::new()),
                };
                own.map(|own| Recent { bytes: it.text(&own, &rules), has_pieces: true, source })
            }
            None => return Err(Error::BrokenHistory),
        };
        Ok(recent.inspect(|it| self.memory.git.objects.insert((repository, id), it.clone())))
    }

    /// The same for one of the catalog's files, which may be among the `inline` files of a new commit.
    pub(super) async fn attributes_in(
        &self,
        repository: RepositoryId,
        file: File,
        inline: &Unrooted,
    ) -> Result<Option<Bytes>> {
        if file.lfs || file.size >= IGNORED_ATTRIBUTES_BYTES {
            return Ok(Some(Bytes::new()));
        }
        if let Some(cached) = self.memory.git.objects.get(&(repository, GitId(file.blob.0))) {
            return Ok(Some(cached.bytes));
        }
        let root = match inline.get(&file.sha256) {
            Some(root) => Some(root.clone()),
            None => {
                self.metadata.get(&Root::key(repository, &file.sha256)).await?.map(|it| it.value)
            }
        };
        let Some(root) = root else { return Ok(None) };
        match self.store.read(&root, 0..root.size).try_collect::<BytesMut>().await {
            Err(error) if error.kind() == ErrorKind::Retry => Err(error.into()),
            // A damaged file must not keep its owner from committing another.
            Err(_) => Ok(None),
            Ok(text) => {
                let text = Recent { bytes: text.freeze(), has_pieces: false, source: Some(file) };
                self.memory.git.objects.insert((repository, GitId(file.blob.0)), text.clone());
                Ok(Some(text.bytes))
            }
        }
    }
}
