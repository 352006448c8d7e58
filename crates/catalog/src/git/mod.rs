//! Git's objects, as one table from a repository and an id to exact bytes.
//!
//! A blob that is one of the catalog's files is stored as that [`File`], so its bytes are kept once, and
//! purges, blocks and quotas apply to them. `tessera-git` fills the table and reads files' bytes.
//!
//! | File | Its job |
//! |---|---|
//! | `pieces.rs`, `reader.rs` | How long objects are stored, and how many objects are read |
//! | `draft.rs`, `folders.rs`, `recent.rs` | The objects of a commit by the API |
//! | `amend.rs`, `attributes.rs`, `rules.rs` | The rules that make git check out its large files |
//! | `blobs.rs` | Which record a blob gets |
//! | `twins.rs` | Those of a commit whose id is not git's |
//! | `pushed_commits.rs`, `any_order.rs`, `refs.rs` | What a push stores, and refs as git sees and moves them |
//! | `copy.rs`, `copy_reached.rs`, `check.rs`, `size.rs` | The table as a whole |
//!
//! Invariant (kept): an object is stored after its pieces, and after every object that it names, a
//! submodule's commit aside. So a commit that is here has its whole history here.

mod amend;
mod any_order;
mod attributes;
mod blobs;
mod check;
mod copy;
mod copy_reached;
mod draft;
mod folders;
mod pieces;
mod pushed_commits;
mod reader;
pub(crate) mod recent;
mod refs;
mod rules;
mod size;
mod twins;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_metadata::{FormatLevel, Key, MAX_OPERATIONS, Record, Transaction};
use tessera_store::RepositoryId;

pub use self::attributes::Amended;
pub(crate) use self::draft::{GitDraft, InGit, Receipt};
pub use self::folders::check_git_path;
use self::pieces::{Cut, Piece, PieceId};
pub use self::pushed_commits::PushedCommit;
pub use self::reader::GitReader;
pub(crate) use self::recent::Tip;
pub use self::refs::{GitRef, GitRefMove};
pub(crate) use self::twins::GitTwin;
use crate::tree::is_half_full;
use crate::{Catalog, File, GitId, Result};

/// How many records are held in memory only to see that they are there.
const READ_AT_ONCE: usize = 1000;
/// So many of the largest records fit beside what a writer has yet to store.
const FEW_RECORDS: usize = 64;

/// The kinds of git's objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are git's words")]
pub enum GitKind {
    Commit,
    Tree,
    Blob,
    Tag,
}

/// What the table has for an id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GitObject {
    /// A commit, a tree, a tag, or a pointer that git-lfs would not have written.
    Exact(GitKind, Bytes),
    /// A blob: the content of an inline file, or the usual pointer to a large one.
    File(File),
    /// A blob: a `.gitattributes` that only git has, and the rules that were added to it.
    Amended(Amended, Bytes),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Stored {
    Exact(GitKind, Cut),
    File(File),
    Amended(Amended, Cut),
}

impl Record for Stored {
    const TABLE: &'static str = tessera_metadata::table!("git-object", WithRepository(Rebuilt));
    const REPEATABLE: bool = true;
}

impl reader::Holdable for Stored {
    fn bytes(&self) -> usize {
        match self {
            Self::Exact(_, cut) | Self::Amended(_, cut) => cut.bytes(),
            Self::File(_) => 0,
        }
    }
}

impl Stored {
    fn of(object: GitObject) -> (Self, Vec<(PieceId, Piece)>) {
        match object {
            GitObject::File(file) => (Self::File(file), Vec::new()),
            GitObject::Exact(kind, bytes) => {
                let (cut, pieces) = Cut::of(kind, bytes);
                (Self::Exact(kind, cut), pieces)
            }
            GitObject::Amended(amended, rules) => {
                let (cut, pieces) = Cut::of(GitKind::Blob, rules);
                (Self::Amended(amended, cut), pieces)
            }
        }
    }

    fn key(repository: RepositoryId, id: GitId) -> Key<Self> {
        repository.key().with(id.0)
    }
}

/// Stores objects in the order in which it is given them, many to a transaction.
pub struct GitWriter<'a> {
    catalog: &'a Catalog,
    repository: RepositoryId,
    batch: Transaction,
    known_pieces: BTreeSet<PieceId>,
    /// Inline files that join the batch once it is known that they would replace no other record.
    inline: BTreeMap<GitId, File>,
    /// The other objects in the batch.
    others: BTreeSet<GitId>,
}

#[tessera_runtime::boxed]
impl GitWriter<'_> {
    /// Adds an object. The caller has checked its id, and has added or seen all that it names.
    pub async fn put(&mut self, id: GitId, object: GitObject) -> Result<()> {
        if let GitObject::File(file @ File { lfs: false, .. }) = object {
            self.inline.insert(id, file);
            return self.make_room().await;
        }
        let (stored, pieces) = Stored::of(object);
        for (key, piece) in self.lacking_pieces(pieces).await? {
            self.batch.put(&key, &piece);
            self.make_room().await?;
        }
        self.add(id, &stored);
        self.make_room().await
    }

    /// Stores what is left.
    pub async fn flush(&mut self) -> Result<()> {
        self.admit_inline().await?;
        self.others.clear();
        self.catalog.flush_if(!self.batch.is_empty(), self.repository, &mut self.batch).await
    }

    /// Stores objects of which none names another, after all that have been added. It is faster for many.
    pub async fn put_unrelated(&mut self, objects: Vec<(GitId, GitObject)>) -> Result<()> {
        let (mut records, mut pieces) = (BTreeMap::new(), Vec::new());
        let mut inline = BTreeMap::new();
        for (id, object) in objects {
            if let GitObject::File(file @ File { lfs: false, .. }) = object {
                inline.insert(id, file);
                continue;
            }
            let (stored, more) = Stored::of(object);
            records.insert(Stored::key(self.repository, id), stored);
            pieces.extend(more);
        }
        records.extend(self.lacking_files(inline).await?);
        let pieces = self.lacking_pieces(pieces).await?;
        if records.len() + pieces.len() <= FEW_RECORDS {
            pieces.iter().for_each(|(key, piece)| self.batch.put(key, piece));
            records.iter().for_each(|(key, stored)| self.batch.put(key, stored));
            return self.make_room().await;
        }
        self.flush().await?;
        self.catalog.put_in_any_order(self.repository, pieces).await?;
        self.catalog.put_in_any_order(self.repository, records).await
    }

    /// Most pieces of a large tree are those of its last version, and a read is cheaper than a write.
    async fn lacking_pieces(
        &mut self,
        mut pieces: Vec<(PieceId, Piece)>,
    ) -> Result<BTreeMap<Key<Piece>, Piece>> {
        pieces.retain(|(id, _)| self.known_pieces.insert(*id));
        let mut lacking = BTreeMap::new();
        for some in pieces.chunks(READ_AT_ONCE) {
            let keys = Vec::from_iter(some.iter().map(|(id, _)| Piece::key(self.repository, id)));
            let found = self.catalog.metadata.get_many(&keys).await?;
            let new = keys.into_iter().zip(some).zip(found).filter(|it| it.1.is_none());
            lacking.extend(new.map(|((key, (_, piece)), _)| (key, piece.clone())));
        }
        Ok(lacking)
    }

    /// The records of those inline files that have none, in the table or in the batch. See `blobs.rs`.
    async fn lacking_files(
        &self,
        files: BTreeMap<GitId, File>,
    ) -> Result<Vec<(Key<Stored>, Stored)>> {
        let ids = Vec::from_iter(files.keys().copied().filter(|id| !self.others.contains(id)));
        let lacking = self.catalog.lacking_git_objects(self.repository, &ids).await?;
        let record = |id| (Stored::key(self.repository, id), Stored::File(files[&id]));
        Ok(lacking.into_iter().map(record).collect())
    }

    async fn admit_inline(&mut self) -> Result<()> {
        let inline = std::mem::take(&mut self.inline);
        for (key, stored) in self.lacking_files(inline).await? {
            self.batch.put(&key, &stored);
        }
        Ok(())
    }

    fn add(&mut self, id: GitId, stored: &Stored) {
        self.batch.put(&Stored::key(self.repository, id), stored);
        self.others.insert(id);
    }

    async fn make_room(&mut self) -> Result<()> {
        let operations = self.batch.operations() + self.inline.len();
        let is_due = is_half_full(&self.batch) || operations >= MAX_OPERATIONS / 2;
        if is_due { self.flush().await } else { Ok(()) }
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Begins to add objects to a repository. It fails until an upgrade has ended, since an older node
    /// would drop them in a rename.
    pub async fn git_writer(&self, repository: RepositoryId) -> Result<GitWriter<'_>> {
        self.metadata.require_format(FormatLevel::FIVE).await?;
        let batch = Transaction::new(repository.partition());
        let (known_pieces, inline, others) = Default::default();
        Ok(GitWriter { catalog: self, repository, batch, known_pieces, inline, others })
    }

    /// What the table has for each of these ids.
    pub async fn git_objects(
        &self,
        repository: RepositoryId,
        ids: &[GitId],
    ) -> Result<Vec<Option<GitObject>>> {
        self.git_reader(repository).get_all(ids).await
    }

    /// Those of these ids that the table lacks.
    pub async fn lacking_git_objects(
        &self,
        repository: RepositoryId,
        ids: &[GitId],
    ) -> Result<Vec<GitId>> {
        let mut lacking = Vec::new();
        for some in ids.chunks(READ_AT_ONCE) {
            let keys = Vec::from_iter(some.iter().map(|id| Stored::key(repository, *id)));
            let found = some.iter().zip(self.metadata.get_many(&keys).await?);
            lacking.extend(found.filter(|(_, found)| found.is_none()).map(|(id, _)| *id));
        }
        Ok(lacking)
    }
}

fn id_in(key: &Key<Stored>) -> GitId {
    GitId(*key.suffix().last_chunk().expect("the key ends with an id"))
}
