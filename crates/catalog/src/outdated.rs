//! Finds the large files that commits name, and that no ref or kept commit holds (`models/prune.pml`).
//!
//! On request it finds the uploads that no commit names, too.
//!
//! An inline file whose text is a pointer holds the file that it points to, since a clone gets that one.
//!
//! History is read once. Afterwards only what has moved is read, so a search that a commit has
//! overtaken is quick to repeat. Files only ever leave the result.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::pin::pin;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record, Transaction};
use tessera_runtime::{Timestamp, charge};
use tessera_store::{RepositoryId, UploadedAgain};

use crate::tree::NodeId;
use crate::{
    Arrival, Catalog, Commit, CommitId, Head, HistoryCursor, RefName, Result, Retention, TreeId,
};

/// About what a search keeps for each commit, or for each file apart from its path.
const ITEM_BYTES: usize = 256;

/// A large file that a prune takes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutdatedFile {
    /// The hash of its bytes.
    pub sha256: Sha256,
    /// Its length in bytes.
    pub size: u64,
    /// Where it was first committed. It is empty if it never was.
    pub path: String,
    /// And when, or else when it was first uploaded.
    pub committed_at: Timestamp,
}

impl OutdatedFile {
    /// Whether it is an upload that no commit names.
    pub fn is_uncommitted(&self) -> bool {
        self.path.is_empty()
    }
}

/// What a search looks for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sought {
    /// The files of the commits that this does not keep.
    pub history: Option<Retention>,
    /// The files that no commit names, and that were last uploaded before this time.
    pub uploaded_before: Option<Timestamp>,
}

/// A head that a branch has left, and when it last did. Every move writes one, but for a commit that is
/// [made here](Arrival::Made), whose own record says the same.
#[derive(Serialize, Deserialize)]
pub struct DeletedHead {
    tree: TreeId,
    at: Timestamp,
    is_passed: bool,
}

impl Record for DeletedHead {
    const TABLE: &'static str = tessera_metadata::table!("deleted-head", WithRepository(Copied));
    const REPEATABLE: bool = true;
}

impl DeletedHead {
    fn key(repository: RepositoryId, head: Head) -> Key<Self> {
        repository.key().with(head.commit.to_string())
    }

    /// For a branch that is deleted, squashed or forced.
    pub(crate) fn note(transaction: &mut Transaction, repository: RepositoryId, head: Head) {
        let record = Self { tree: head.tree, at: Timestamp::now(), is_passed: false };
        transaction.put(&Self::key(repository, head), &record);
    }

    /// For a branch that moves on to a descendant, or follows the legacy hub's.
    pub fn note_passed(transaction: &mut Transaction, repository: RepositoryId, head: Head) {
        let record = Self { tree: head.tree, at: Timestamp::now(), is_passed: true };
        transaction.put(&Self::key(repository, head), &record);
    }
}

/// A search for the large files that a prune may purge, and its results so far.
#[derive(Clone)]
pub struct Outdated {
    /// The files that nothing held at any look so far.
    pub files: BTreeMap<Sha256, OutdatedFile>,
    /// The lengths of the uploads that no commit named at first, and that were not sought.
    pub other_uploads: Vec<u64>,
    repository: RepositoryId,
    retention: Retention,
    uploaded_before: Timestamp,
    /// The commits that there were at first. Any later one is kept.
    commits: BTreeSet<CommitId>,
    /// For those whose arrival is known, a time before which each was not made, its parent's tree and its own.
    committed: Vec<(Timestamp, TreeId, TreeId)>,
    /// Where branches stood when their last commits were searched.
    searched_heads: BTreeSet<CommitId>,
    searched_nodes: BTreeSet<NodeId>,
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Where branches stood when they were deleted, squashed or forced.
    pub(crate) async fn deleted_heads(&self, repository: RepositoryId) -> Result<Vec<CommitId>> {
        let (mut records, mut heads) =
            (self.metadata.scan_all(repository.key::<DeletedHead>()), Vec::new());
        while let Some((key, head)) = records.try_next().await? {
            let id: CommitId =
                String::from_utf8_lossy(&key.suffix()[size_of::<RepositoryId>()..]).parse()?;
            heads.extend((!head.value.is_passed).then_some(id));
        }
        Ok(heads)
    }

    /// Begins a search. With `only_reached`, a commit that no ref reaches does not count as naming its files.
    pub async fn find_outdated(
        &self,
        repository: RepositoryId,
        Sought { history, uploaded_before }: Sought,
        only_reached: bool,
    ) -> Result<Outdated> {
        let (retention, uploaded_before) =
            (history.unwrap_or_default(), uploaded_before.unwrap_or_default());
        let (mut scan, mut commits) =
            (self.metadata.scan_all(repository.key::<Commit>()), BTreeMap::new());
        let (mut committed, mut just_pushed) = (Vec::new(), Vec::new());
        while let Some((key, commit)) = scan.try_next().await? {
            charge(ITEM_BYTES).await;
            let (id, commit) = (Commit::id_in(&key), commit.value);
            // A commit that was made before an upload, and came after it, may be another's.
            if let Some(at) = commit.arrived_at().filter(|_| commit.height > 0) {
                committed.push((at.min(commit.date), commit.parent, commit.tree));
            }
            if matches!(commit.arrival, Arrival::Pushed(at) if at.age() < UploadedAgain::RESPITE) {
                just_pushed.push(commit.head(id));
            }
            commits.insert(id, (commit.head(id), commit.parent, commit.arrived_at()));
        }
        let with_parents_tree = |(at, parent, tree): (_, Option<CommitId>, _)| {
            Some((at, commits.get(&parent?)?.0.tree, tree))
        };
        let committed = committed.into_iter().filter_map(with_parents_tree).collect();
        let mut naming = Vec::from_iter(commits.values().map(|(head, ..)| *head));
        if only_reached {
            let refs = self.refs(repository).await?;
            let reached = self.reached_commits(repository, &refs).await?;
            naming.retain(|head| reached.contains_key(&head.commit));
        }
        naming.sort_by_key(|head| (head.date, head.height));
        let (mut files, mut inline, mut seen) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
        let (mut short, mut pointed_to) = (BTreeSet::new(), BTreeSet::new());
        for head in naming {
            let (tree, mut bytes) = (self.tree(repository, head.tree), 0);
            tree.visit_unseen(&mut seen, usize::MAX, |path, file| {
                let (sha256, size, committed_at) = (file.sha256, file.size, head.date);
                if file.lfs && !files.contains_key(&sha256) {
                    bytes += ITEM_BYTES + path.len();
                    let path = path.to_owned();
                    files.insert(sha256, OutdatedFile { sha256, size, path, committed_at });
                } else if !file.lfs && inline.insert(sha256) {
                    bytes += 4 * size_of::<Sha256>();
                    short.extend(file.may_be_a_pointer().then_some(sha256));
                }
            })
            .await?;
            charge(bytes).await;
        }
        let (mut roots, mut other_uploads) = (pin!(self.store.all_roots(repository)), Vec::new());
        while !only_reached && let Some((sha256, root)) = roots.try_next().await? {
            if root.inline || files.contains_key(&sha256) || inline.contains(&sha256) {
                continue;
            }
            // They are read only once some upload seems uncommitted.
            if !short.is_empty() {
                pointed_to = self.pointed_to_by_inline(repository, take(&mut short)).await?;
            }
            if pointed_to.contains(&sha256) {
                continue;
            }
            charge(ITEM_BYTES).await;
            let (size, path, committed_at) = (root.size, String::new(), root.created);
            match committed_at < uploaded_before {
                true => _ = files.insert(sha256, OutdatedFile { sha256, size, path, committed_at }),
                false => other_uploads.push(size),
            }
        }
        // A purge goes by content, and would take the inline file too.
        files.retain(|sha256, file| {
            !inline.contains(sha256) && (history.is_some() || file.is_uncommitted())
        });
        let mut outdated = Outdated {
            files,
            other_uploads,
            repository,
            retention,
            uploaded_before,
            commits: commits.keys().copied().collect(),
            committed,
            searched_heads: BTreeSet::new(),
            searched_nodes: BTreeSet::new(),
        };
        if retention.keep_days.is_some() {
            let upgraded_at = self.upgraded_at().await?;
            for (head, parent, arrived_at) in commits.values() {
                if retention.is_recent(arrived_at.unwrap_or(upgraded_at)) {
                    self.spare(&mut outdated, head.tree).await?;
                    // The branch had the parent's files until this commit was made.
                    if let Some((parent, ..)) = parent.and_then(|parent| commits.get(&parent)) {
                        self.spare(&mut outdated, parent.tree).await?;
                    }
                }
            }
        }
        self.spare_running_pushes(&mut outdated, just_pushed).await?;
        self.spare_held(outdated).await
    }

    /// A push stores its commits before it moves a ref. Of those that were `just_pushed`, this spares the ones
    /// that no ref has led to yet.
    async fn spare_running_pushes(
        &self,
        outdated: &mut Outdated,
        just_pushed: Vec<Head>,
    ) -> Result<()> {
        if just_pushed.is_empty() {
            return Ok(());
        }
        let refs = self.refs(outdated.repository).await?.into_iter().map(|(_, head)| head.commit);
        let heads = refs.chain(self.deleted_heads(outdated.repository).await?);
        let reached = self.reached_from(outdated.repository, heads.map(|it| ((), it)).collect());
        let reached = reached.await?;
        for head in just_pushed.into_iter().filter(|it| !reached.contains_key(&it.commit)) {
            self.spare(outdated, head.tree).await?;
        }
        Ok(())
    }

    /// Takes out the files that were lately uploaded again, unless only one client did so and a commit has added them since.
    async fn spare_uploaded(&self, outdated: &mut Outdated) -> Result<()> {
        let Outdated { repository, files, committed, uploaded_before, .. } = outdated;
        let (mut uploads, mut waiting) =
            (self.metadata.scan_all(repository.key::<UploadedAgain>()), BTreeMap::new());
        while let Some((key, upload)) = uploads.try_next().await? {
            let UploadedAgain { sha256, at } = upload.value;
            let is_recent = |file: &OutdatedFile| match file.is_uncommitted() {
                true => at >= *uploaded_before,
                false => at.age() < UploadedAgain::RESPITE,
            };
            if files.get(&sha256).is_some_and(is_recent) {
                match key == UploadedAgain::further_key(*repository, sha256) {
                    true => _ = files.remove(&sha256),
                    false => _ = waiting.insert(sha256, at),
                }
            }
        }
        let Some(&first) = waiting.values().min() else { return Ok(()) };
        for &(date, before, tree) in committed.iter().filter(|it| it.0 >= first) {
            let tree = self.tree(*repository, tree);
            tree.visit_gained(before, |_, file| {
                if waiting.get(&file.sha256).is_some_and(|at| *at <= date) {
                    waiting.remove(&file.sha256);
                }
            })
            .await?;
        }
        files.retain(|sha256, _| !waiting.contains_key(sha256));
        Ok(())
    }

    /// Takes out the files that the refs and their kept commits hold now, those of the heads that branches have lately left,
    /// and those that wait for a commit.
    pub async fn spare_held(&self, mut outdated: Outdated) -> Result<Outdated> {
        for (name, head) in self.refs(outdated.repository).await? {
            self.spare(&mut outdated, head.tree).await?;
            if matches!(name, RefName::Branch(_)) {
                self.spare_last_commits(&mut outdated, head.commit).await?;
            }
        }
        // After the refs, so that a branch which is deleted meanwhile is met as one or the other.
        if outdated.retention.keep_days.is_some() {
            let mut deleted = self.metadata.scan_all(outdated.repository.key::<DeletedHead>());
            while let Some((_, head)) = deleted.try_next().await? {
                if outdated.retention.is_recent(head.value.at) {
                    self.spare(&mut outdated, head.value.tree).await?;
                }
            }
        }
        self.spare_uploaded(&mut outdated).await?;
        if outdated.files.values().any(OutdatedFile::is_uncommitted) {
            self.spare_new_commits(&mut outdated).await?;
        }
        Ok(outdated)
    }

    /// A commit ends a file's being uncommitted even if its branch has gone again.
    async fn spare_new_commits(&self, outdated: &mut Outdated) -> Result<()> {
        let mut commits = self.metadata.scan_all(outdated.repository.key::<Commit>());
        while let Some((key, commit)) = commits.try_next().await? {
            if !outdated.commits.contains(&Commit::id_in(&key)) {
                self.spare(outdated, commit.value.tree).await?;
            }
        }
        Ok(())
    }

    async fn spare_last_commits(&self, outdated: &mut Outdated, head: CommitId) -> Result<()> {
        let mut left = outdated.retention.keep_last.map_or(0, u32::from);
        let mut place = Some(HistoryCursor::from(head));
        while let Some(from) = place
            && (from.skip > 0 || !outdated.searched_heads.contains(&from.commit))
        {
            let page;
            (page, place) = self.history(outdated.repository, from, 1).await?;
            let kept = page.first().filter(|(id, _)| left > 0 || !outdated.commits.contains(id));
            let Some((_, commit)) = kept else { break };
            self.spare(outdated, commit.tree).await?;
            left = left.saturating_sub((commit.title != Commit::OF_AN_UNDELETE).into());
        }
        outdated.searched_heads.insert(head);
        Ok(())
    }

    /// Inline files count too, since a purge goes by content.
    async fn spare(&self, outdated: &mut Outdated, tree: TreeId) -> Result<()> {
        let Outdated { repository, files, searched_nodes, .. } = outdated;
        let (tree, mut short) = (self.tree(*repository, tree), BTreeSet::new());
        tree.visit_unseen(searched_nodes, usize::MAX, |_, file| {
            files.remove(&file.sha256);
            short.extend(file.may_be_a_pointer().then_some(file.sha256));
        })
        .await?;
        if !files.is_empty() {
            for sha256 in self.pointed_to_by_inline(*repository, short).await? {
                files.remove(&sha256);
            }
        }
        Ok(())
    }
}
