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

use super::amend::{Amender, Amendment};
use super::attributes::{self, Amended, rules_in};
use super::folders::{Folders, NewTree, check_git_path};
use super::pieces::{Cut, Piece};
use super::recent::{Recent, Tip};
use super::{GitKind, GitObject, Stored};
use crate::{Catalog, Commit, CommitId, Edit, Error, File, GitId, Head, Result, Tree};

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
        for (_, kind, id) in folders.entries_named(attributes::NAME) {
            if !matches!(kind, EntryKind::Tree | EntryKind::Commit) {
                self.recent_attributes(repository, id).await?;
            }
        }
        Ok(())
    }

    /// Applies to the tree `base` the `edit` that has made `files`, unless git would then lack something.
    pub(crate) async fn draft_git_trees(
        &self,
        base: (RepositoryId, Option<GitId>),
        change: (&Edit, &Tree<'_>),
        inline: &Unrooted,
    ) -> Result<GitDraft> {
        let (draft, contested) = self.draft_nearest_trees(base, change, inline).await?;
        let Some(path) = contested else { return Ok(draft) };
        let reason = match Amended::can_be_at(&path) {
            true => {
                "git needs a file of this name, for the rules that make it check out large files"
            }
            false => "git has a submodule or a link in its way, which only git can remove",
        };
        Err(Error::InvalidPath { path, reason })
    }

    /// The same for a commit that has been made already. It also returns a path at which git lacks something.
    pub(super) async fn draft_nearest_trees(
        &self,
        (repository, base): (RepositoryId, Option<GitId>),
        (edit, files): (&Edit, &Tree<'_>),
        inline: &Unrooted,
    ) -> Result<(GitDraft, Option<String>)> {
        // Only a history from before git was served can have a path that git refuses. An earlier release let some
        // into git's trees, so any path can be removed from those.
        let is_held = |(path, file): &(&str, Option<File>)| {
            file.is_none() || check_git_path(path, false).is_ok()
        };
        let changes = Vec::from_iter(edit.changes().filter(is_held));
        let mut paths = Vec::from_iter(changes.iter().map(|it| it.0).chain(edit.emptied()));
        let is_emptied = |prefix: &str| edit.emptied_around(prefix).is_some();
        let mut folders = Folders::read(self, (repository, base), &paths, &is_emptied).await?;
        let amender = Amender { catalog: self, repository, base, edit, files, inline };
        let amendments = amender.amendments(&folders, &changes).await?;
        if !amendments.iter().all(|it| folders.lead_to(&it.path)) {
            paths.extend(amendments.iter().map(|it| it.path.as_str()));
            folders = Folders::read(self, (repository, base), &paths, &is_emptied).await?;
        }
        let (mut writer, mut recent) = (self.git_writer(repository).await?, Vec::new());
        for &(path, file) in &changes {
            // The bytes of an unusual pointer come only from git.
            let file = file.map(|it| if it.lfs { File::lfs(it.sha256, it.size) } else { it });
            folders.set(path, file.map(|it| GitId(it.blob.0)));
            if let Some(file) = file {
                writer.put(GitId(file.blob.0), GitObject::File(file)).await?;
            }
        }
        for amendment in &amendments {
            let stored = writer.put_attributes(amendment).await?;
            folders.set(&amendment.path, stored.as_ref().map(|it| it.0));
            recent.extend(stored.map(|(id, text)| (GitKind::Blob, id, text)));
        }
        let (trees, contested) = folders.finish()?;
        for NewTree { id, bytes, before } in &trees {
            let stored = before.has_pieces.then(|| before.bytes.clone());
            let record = |cut| Stored::Exact(GitKind::Tree, cut);
            writer.put_after(*id, (GitKind::Tree, bytes.clone()), stored, record).await?;
        }
        writer.admit_inline().await?;
        let tree = trees.last().expect("the root is always among them").id;
        let trees = trees.into_iter().rev();
        recent.extend(trees.map(|it| (GitKind::Tree, it.id, Recent::tree(it.bytes))));
        Ok((GitDraft { tree, rest: writer.batch, recent }, contested))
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
    /// Adds the blob of an amendment, unless it leaves no file. Returns its id and its text.
    async fn put_attributes(&mut self, amendment: &Amendment) -> Result<Option<(GitId, Recent)>> {
        let Amendment { before: (entry, before), after, .. } = amendment;
        let (id, mut after) = (GitId::of(GitKind::Blob, &after.bytes), after.clone());
        match after.source {
            None if after.bytes.is_empty() => return Ok(None),
            source
                if *entry == Some(id) && source == before.source && after.bytes == before.bytes =>
            {
                after.has_pieces = before.has_pieces;
            }
            Some(file) if file.blob.0 == id.0 => self.put(id, GitObject::File(file)).await?,
            source => {
                let amended = Amended { whole: File::inline(&after.bytes), source };
                let stored = before.has_pieces.then(|| rules_in(&before.bytes));
                let rules = (GitKind::Blob, rules_in(&after.bytes));
                self.put_after(id, rules, stored, |cut| Stored::Amended(amended, cut)).await?;
                after.has_pieces = true;
            }
        }
        Ok(Some((id, after)))
    }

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
        self.add(id, &record(cut));
        self.make_room().await
    }
}
