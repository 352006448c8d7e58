//! Git's objects, as one immutable table from a repository and an id to exact bytes.
//!
//! A blob that is one of the catalog's files is stored as that [`File`], so its bytes are kept once, and
//! purges, blocks and quotas apply to them. `tessera-git` fills the table and reads files' bytes.
//!
//! Invariant (kept): an object is stored after its pieces, and after every object that it names, a
//! submodule's commit aside. So a commit that is here has its whole history here.

mod check;
mod pieces;

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{FormatLevel, Key, Record, Transaction};
use tessera_store::RepositoryId;

use self::pieces::{Cut, Piece, PieceId};
use crate::tree::is_half_full;
use crate::{Catalog, CommitId, Error, File, GitId, MAX_ATTEMPTS, Result};

/// How many records are held in memory only to see that they are there.
const READ_AT_ONCE: usize = 1000;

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
}

#[derive(Serialize, Deserialize)]
enum Stored {
    Exact(GitKind, Cut),
    File(File),
}

impl Record for Stored {
    const TABLE: &'static str = tessera_metadata::table!("git-object", WithRepository);
    const REPEATABLE: bool = true;
}

impl Stored {
    fn key(repository: RepositoryId, id: GitId) -> Key<Self> {
        repository.key().with(id.0)
    }
}

/// An entry of a git tree that the Hub API shows as a plain file, or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are git's words")]
pub enum SpecialKind {
    Link,
    Executable,
    Submodule,
}

/// One example of a [`SpecialKind`] in a repository's history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SpecialEntry {
    /// What it is.
    pub kind: SpecialKind,
    /// The start of its path.
    pub path: String,
    /// A commit that has it.
    pub commit: CommitId,
}

impl Record for SpecialEntry {
    const TABLE: &'static str = tessera_metadata::table!("git-special-entry", WithRepository);
    const REPEATABLE: bool = true;
}

/// Stores objects in the order in which it is given them, many to a transaction.
pub struct GitWriter<'a> {
    catalog: &'a Catalog,
    repository: RepositoryId,
    batch: Transaction,
    known_pieces: BTreeSet<PieceId>,
}

#[tessera_runtime::boxed]
impl GitWriter<'_> {
    /// Adds an object. The caller has checked its id, and has added or seen all that it names.
    pub async fn put(&mut self, id: GitId, object: GitObject) -> Result<()> {
        let stored = match object {
            GitObject::File(file) => Stored::File(file),
            GitObject::Exact(kind, bytes) => {
                let (cut, pieces) = Cut::of(kind, bytes);
                self.put_pieces(pieces).await?;
                Stored::Exact(kind, cut)
            }
        };
        self.batch.put(&Stored::key(self.repository, id), &stored);
        self.make_room().await
    }

    /// Notes a special entry. Call it before the tree that has the entry is added.
    pub async fn note(&mut self, entry: &SpecialEntry) -> Result<()> {
        self.batch.put(&self.repository.key().with([entry.kind as u8]), entry);
        self.make_room().await
    }

    /// Stores what is left.
    pub async fn flush(&mut self) -> Result<()> {
        let empty = Transaction::new(self.repository.partition());
        match std::mem::replace(&mut self.batch, empty) {
            batch if batch.operations() == 0 => Ok(()),
            batch => self.catalog.commit_while_alive(self.repository, batch).await,
        }
    }

    /// Most pieces of a large tree are those of its last version, and a read is cheaper than a write.
    async fn put_pieces(&mut self, mut pieces: Vec<(PieceId, Piece)>) -> Result<()> {
        pieces.retain(|(id, _)| self.known_pieces.insert(*id));
        for some in pieces.chunks(READ_AT_ONCE) {
            let keys = Vec::from_iter(some.iter().map(|(id, _)| Piece::key(self.repository, id)));
            let found = self.catalog.metadata.get_many(&keys).await?;
            for ((key, (_, piece)), found) in keys.iter().zip(some).zip(found) {
                if found.is_none() {
                    self.batch.put(key, piece);
                    self.make_room().await?;
                }
            }
        }
        Ok(())
    }

    async fn make_room(&mut self) -> Result<()> {
        if is_half_full(&self.batch) { self.flush().await } else { Ok(()) }
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Begins to add objects to a repository. It fails until an upgrade has ended, since an older node
    /// would drop them in a rename.
    pub async fn git_writer(&self, repository: RepositoryId) -> Result<GitWriter<'_>> {
        self.metadata.require_format(FormatLevel::FIVE).await?;
        let batch = Transaction::new(repository.partition());
        Ok(GitWriter { catalog: self, repository, batch, known_pieces: BTreeSet::new() })
    }

    /// What the table has for each of these ids.
    pub async fn git_objects(
        &self,
        repository: RepositoryId,
        ids: &[GitId],
    ) -> Result<Vec<Option<GitObject>>> {
        let keys = Vec::from_iter(ids.iter().map(|id| Stored::key(repository, *id)));
        let mut objects = Vec::with_capacity(ids.len());
        for stored in self.metadata.get_many(&keys).await? {
            objects.push(match stored.map(|it| it.value) {
                Some(Stored::Exact(kind, cut)) => {
                    Some(GitObject::Exact(kind, cut.join(&self.metadata, repository).await?))
                }
                Some(Stored::File(file)) => Some(GitObject::File(file)),
                None => None,
            });
        }
        Ok(objects)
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

    /// One example of each kind of special entry that the repository's trees have.
    pub async fn special_entries(&self, repository: RepositoryId) -> Result<Vec<SpecialEntry>> {
        let entries = self.metadata.scan_all(repository.key::<SpecialEntry>());
        Ok(entries.map_ok(|(_, it)| it.value).try_collect().await?)
    }

    /// A scan may pass an object's place before it is written, and then meet one that names it. So the
    /// table is scanned until a scan finds nothing new.
    pub(crate) async fn copy_git_objects(
        &self,
        from: RepositoryId,
        to: RepositoryId,
    ) -> Result<()> {
        let copied = parking_lot::Mutex::new(BTreeSet::new());
        if self.metadata.scan(&from.key::<Stored>(), None, 1).await?.is_empty() {
            return Ok(());
        }
        let always = Transaction::new(to.partition());
        for _ in 0..MAX_ATTEMPTS {
            let before = copied.lock().len();
            let is_new = |key: &Key<Stored>| copied.lock().insert(id_in(key));
            self.copy_table_if(&always, from, to, is_new).await?;
            if copied.lock().len() == before {
                self.copy_table_if::<Piece>(&always, from, to, |_| true).await?;
                return self.copy_table_if::<SpecialEntry>(&always, from, to, |_| true).await;
            }
        }
        Err(Error::Contended)
    }

    pub(crate) async fn clear_git_objects(&self, id: RepositoryId) -> Result<()> {
        self.metadata.delete_all(id.key::<Stored>()).await?;
        self.metadata.delete_all(id.key::<Piece>()).await?;
        Ok(self.metadata.delete_all(id.key::<SpecialEntry>()).await?)
    }
}

fn id_in(key: &Key<Stored>) -> GitId {
    GitId(*key.suffix().last_chunk().expect("the key ends with an id"))
}
