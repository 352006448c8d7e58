//! Makes the git objects of a commit that did not come from git.
//!
//! Invariant (kept): the commit's own object is stored in the transaction that stores the catalog's commit, and
//! all that it names by then.

use std::collections::BTreeSet;

use bytes::Bytes;
use gix_object::tree::EntryKind;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record, Transaction};
use tessera_store::{RepositoryId, Unrooted};

use super::attributes::{self, Amended, Attributes, rules_in};
use super::folders::{Folders, NewTree, check_git_path};
use super::pieces::{Cut, Piece};
use super::recent::{Recent, Tip};
use super::{GitKind, GitObject, Stored};
use crate::{Catalog, Commit, CommitId, Edit, Error, File, GitId, Head, Result, Tree};

/// When the user's rules change, they are tried anew on so many files.
const RECHECKED_FILES: usize = 10_000;

/// Says which commit a proposal became. Its id depends on its parent, so a retry could not work that out.
#[derive(Serialize, Deserialize)]
pub(crate) struct Receipt(pub(crate) Head);

impl Record for Receipt {
    const TABLE: &'static str = tessera_metadata::table!("commit-receipt", WithRepository(Left));
}

impl Receipt {
    pub(crate) fn key(repository: RepositoryId, proposal: CommitId) -> Key<Self> {
        repository.key().with(proposal.0)
    }
}

/// A commit as git knows it.
#[derive(Clone, Copy)]
pub(crate) struct InGit {
    pub(crate) id: GitId,
    pub(crate) tree: GitId,
}

/// The trees of a new commit.
pub(crate) struct GitDraft {
    tree: GitId,
    /// What has yet to be stored. It is less than half a transaction.
    pub(crate) rest: Transaction,
    /// What the next commit will need, the most needed first.
    recent: Vec<(GitKind, GitId, Recent)>,
}

#[tessera_runtime::boxed]
impl Catalog {
    /// What git knows a commit as, unless it has no objects. A `tip` that is about it spares the reads.
    pub(crate) async fn in_git(
        &self,
        repository: RepositoryId,
        commit: CommitId,
        tip: Option<&Tip>,
    ) -> Result<Option<InGit>> {
        if let Some(tip) = tip.filter(|tip| tip.commit == commit) {
            tip.remember(self, repository);
            return Ok(tip.tree.map(|tree| InGit { id: commit.into(), tree }));
        }
        let Some(id) = self.git_ids(repository, &[commit]).await?[0] else { return Ok(None) };
        match self.git_objects(repository, &[id]).await?.pop().flatten() {
            Some(GitObject::Exact(kind @ GitKind::Commit, bytes)) => {
                Ok(Some(InGit { id, tree: kind.links(&bytes).ok_or(Error::BrokenHistory)?[0] }))
            }
            _ => Err(Error::BrokenHistory),
        }
    }

    /// Reads into memory what [`Self::draft_git_trees`] will need for an edit of these paths.
    pub(crate) async fn prepare_git_trees(
        &self,
        repository: RepositoryId,
        base: GitId,
        paths: &[&str],
    ) -> Result<()> {
        let folders = Folders::read(self, (repository, Some(base)), paths, &|_| false).await?;
        if let Some((EntryKind::Blob, id)) = folders.in_root(attributes::NAME)? {
            self.recent_attributes(repository, id).await?;
        }
        Ok(())
    }

    /// Applies to the tree `base` the `edit` that has made `files`.
    pub(crate) async fn draft_git_trees(
        &self,
        (repository, base): (RepositoryId, Option<GitId>),
        (edit, files): (&Edit, &Tree<'_>),
        inline: &Unrooted,
    ) -> Result<GitDraft> {
        // Only a history from before git was served can have a path that git refuses.
        let changes = edit.changes().filter(|(path, _)| check_git_path(path, false).is_ok());
        let changes = Vec::from_iter(changes);
        let paths = Vec::from_iter(changes.iter().map(|it| it.0).chain(edit.emptied()));
        let is_emptied = |prefix: &str| edit.emptied_around(prefix).is_some();
        let mut folders = Folders::read(self, (repository, base), &paths, &is_emptied).await?;
        let (mut writer, mut recent) = (self.git_writer(repository).await?, Vec::new());
        for &(path, file) in &changes {
            // The bytes of an unusual pointer come only from git.
            let file = file.map(|it| if it.lfs { File::lfs(it.sha256, it.size) } else { it });
            folders.set(path, file.map(|it| GitId(it.blob.0)));
            if let Some(file) = file {
                writer.put(GitId(file.blob.0), GitObject::File(file)).await?;
            }
        }
        let entry = folders.in_root(attributes::NAME)?;
        if let Some((before, mut after)) =
            self.attributes(repository, entry, (edit, files), inline).await?
        {
            let id = GitId::of(GitKind::Blob, &after.bytes);
            let put = edit.changes().find(|it| it.0 == attributes::NAME).map(|it| it.1);
            let has_it = put.map_or(entry.map(|it| it.1), |it| Some(GitId(it?.blob.0))) == Some(id);
            after.has_pieces = !has_it || put.is_none() && before.has_pieces;
            if !has_it {
                folders.set(attributes::NAME, (!after.bytes.is_empty()).then_some(id));
            }
            if !after.bytes.is_empty() {
                if !has_it {
                    let amended =
                        Amended { whole: File::inline(&after.bytes), source: after.source };
                    let stored = before.has_pieces.then(|| rules_in(&before.bytes));
                    let rules = (GitKind::Blob, rules_in(&after.bytes));
                    writer
                        .put_after(id, rules, stored, |cut| Stored::Amended(amended, cut))
                        .await?;
                }
                recent.push((GitKind::Blob, id, after));
            }
        }
        let trees = folders.finish()?;
        for NewTree { id, bytes, before } in &trees {
            let stored = before.has_pieces.then(|| before.bytes.clone());
            let record = |cut| Stored::Exact(GitKind::Tree, cut);
            writer.put_after(*id, (GitKind::Tree, bytes.clone()), stored, record).await?;
        }
        let tree = trees.last().expect("the root is always among them").id;
        let trees = trees.into_iter().rev();
        recent.extend(trees.map(|it| (GitKind::Tree, it.id, Recent::tree(it.bytes))));
        Ok(GitDraft { tree, rest: writer.batch, recent })
    }

    /// The text of `.gitattributes` before and after an edit. `None` if it must be left as the edit leaves it.
    async fn attributes(
        &self,
        repository: RepositoryId,
        entry: Option<(EntryKind, GitId)>,
        (edit, files): (&Edit, &Tree<'_>),
        inline: &Unrooted,
    ) -> Result<Option<(Recent, Recent)>> {
        let before = match entry {
            Some((EntryKind::Blob, id)) => self.recent_attributes(repository, id).await?,
            Some(_) => None,
            None => Some(Recent::default()),
        };
        let put = edit.changes().find(|it| it.0 == attributes::NAME).map(|it| it.1);
        // With a purged file go the rules that were added to it.
        let is_lost = before.is_none();
        let Some(before) = before.or(put.map(|_| Recent::default())) else { return Ok(None) };
        let old = Attributes::parse(&before.bytes);
        let mut new = old.clone();
        if let Some(file) = put {
            let text = match file {
                Some(file) => self.attributes_in(repository, file, inline).await?,
                None => Some(Bytes::new()),
            };
            let Some(text) = text else { return Ok(None) };
            new = new.with_own(Attributes::parse(&text));
        }
        edit.emptied().for_each(|prefix| new.forget_folder(prefix));
        edit.changes().for_each(|(path, file)| new.note(path, file.map(|it| it.lfs)));
        if is_lost || new.own != old.own {
            for (path, file) in files.files("", "", RECHECKED_FILES).await? {
                new.note(&path, Some(file.lfs));
            }
        }
        let is_same = put.is_none() && new == old;
        let bytes = if is_same { before.bytes.clone() } else { new.text().into() };
        let after = Recent { bytes, has_pieces: false, source: put.unwrap_or(before.source) };
        Ok(Some((before, after)))
    }
}

impl GitDraft {
    /// For a commit whose tree is stored already.
    pub(crate) fn of_stored(repository: RepositoryId, tree: GitId) -> Self {
        Self { tree, rest: Transaction::new(repository.partition()), recent: Vec::new() }
    }

    pub(super) fn tree(&self) -> GitId {
        self.tree
    }

    /// For a commit with no files.
    pub(crate) fn empty(repository: RepositoryId) -> Self {
        let mut draft = Self::of_stored(repository, GitId::of(GitKind::Tree, &[]));
        put_whole(&mut draft.rest, repository, GitKind::Tree, Bytes::new());
        draft.recent.push((GitKind::Tree, draft.tree, Recent::default()));
        draft
    }

    /// Makes `transaction` store the commit's own object, and returns its id.
    ///
    /// The object holds `nonce`. Otherwise the same change in the same second would have the same id, and a
    /// repository that is made again could have the head of the one that was deleted.
    pub(crate) fn put_commit(
        &self,
        transaction: &mut Transaction,
        repository: RepositoryId,
        (commit, parents): (&Commit, &[GitId]),
        nonce: CommitId,
    ) -> GitId {
        let name = commit.authors.first().map_or("", String::as_str);
        let name = name.replace(|it: char| it.is_control() || "<>".contains(it), "");
        let name = Some(name.trim()).filter(|it| !it.is_empty()).unwrap_or("unknown");
        let who = format!("{name} <> {} +0000", commit.date.seconds());
        let parents = String::from_iter(parents.iter().map(|id| format!("parent {id}\n")));
        let words = format!("{}\n\n{}", commit.title, commit.message).replace('\0', " ");
        let (tree, words) = (self.tree, words.trim_end());
        let text = format!(
            "tree {tree}\n{parents}author {who}\ncommitter {who}\nnonce {nonce}\n\n{words}\n"
        );
        put_whole(transaction, repository, GitKind::Commit, text.into())
    }

    /// Call it once the commit is stored.
    pub(crate) fn remember(self, catalog: &Catalog, repository: RepositoryId) {
        for (_, id, recent) in self.recent {
            catalog.memory.git.objects.insert((repository, id), recent);
        }
    }
}

impl Tip {
    /// That of a branch which has moved to `commit`. That has objects if it has a `draft`.
    pub(crate) fn after(commit: CommitId, draft: Option<&GitDraft>) -> Self {
        let objects = draft.into_iter().flat_map(|it| &it.recent);
        Self::new(
            commit,
            draft.map(|it| it.tree),
            objects.map(|it| (it.0, it.2.bytes.clone(), it.2.source)),
        )
    }
}

fn put_whole(
    transaction: &mut Transaction,
    repository: RepositoryId,
    kind: GitKind,
    bytes: Bytes,
) -> GitId {
    let (id, (cut, pieces)) = (GitId::of(kind, &bytes), Cut::of(kind, bytes));
    for (id, piece) in pieces {
        transaction.put(&Piece::key(repository, &id), &piece);
    }
    transaction.put(&Stored::key(repository, id), &Stored::Exact(kind, cut));
    id
}

#[tessera_runtime::boxed]
impl super::GitWriter<'_> {
    /// Adds the next version of an object. It reads nothing, and leaves out the pieces of the bytes `before`.
    async fn put_after(
        &mut self,
        id: GitId,
        (kind, bytes): (GitKind, Bytes),
        before: Option<Bytes>,
        record: impl FnOnce(Cut) -> Stored + Send,
    ) -> Result<()> {
        let (cut, pieces) = Cut::of(kind, bytes);
        let mut stored = BTreeSet::new();
        if let Some(before) = before.filter(|_| !pieces.is_empty()) {
            stored.extend(Cut::of(kind, before).1.into_iter().map(|it| it.0));
        }
        for (id, piece) in pieces.into_iter().filter(|it| !stored.contains(&it.0)) {
            self.batch.put(&Piece::key(self.repository, &id), &piece);
            self.catalog.memory.git.pieces.insert(id, piece.copy());
            self.make_room().await?;
        }
        self.batch.put(&Stored::key(self.repository, id), &record(cut));
        self.make_room().await
    }
}
