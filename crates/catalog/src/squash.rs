//! Gives a branch a history of one commit, which has the files of its head.
//!
//! Invariant (saved): the branch moves on condition of the head whose files were taken, so no commit's
//! files are dropped.
//!
//! The earlier commits stay. Those that no ref reaches are *dropped*, and only writers are shown them. So are
//! their descendants on deleted branches, which have their files and their history.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use quick_cache::Weighter;
use serde::{Deserialize, Serialize};
use tessera_metadata::{FormatLevel, Key, Record, Transaction, Version};
use tessera_runtime::Timestamp;
use tessera_store::{CommitPriority, RepositoryId, Retired};

use crate::git::{GitDraft, Receipt};
use crate::outdated::DeletedHead;
use crate::{
    Catalog, Commit, CommitId, Error, MAX_ATTEMPTS, RefName, Repository, Result, Snapshot,
};

/// Marks a commit that has no parent, although its branch had earlier versions.
#[derive(Serialize, Deserialize)]
pub(crate) struct Squashed;

impl Record for Squashed {
    const TABLE: &'static str = tessera_metadata::table!("squashed", WithRepository(Copied));
}

/// Written by a squash, and from then on rewritten whenever a ref is made or deleted. While its version
/// stands, the same commits are dropped.
#[derive(Serialize, Deserialize)]
pub(crate) struct MayHaveDropped;

impl Record for MayHaveDropped {
    const TABLE: &'static str =
        tessera_metadata::table!("may-have-dropped", WithRepository(Copied));
}

/// Weighs a repository's dropped commits in the cache.
#[derive(Clone)]
pub(crate) struct ByCommits;

impl Weighter<(RepositoryId, Version), Arc<[CommitId]>> for ByCommits {
    fn weight(&self, _: &(RepositoryId, Version), commits: &Arc<[CommitId]>) -> u64 {
        size_of_val(&**commits) as u64 + 128
    }
}

fn key(repository: RepositoryId, commit: CommitId) -> Key<Squashed> {
    repository.key().with(commit.0)
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Squashes a branch into a new commit. Safe to repeat with the same random id `new`.
    pub async fn squash(
        &self,
        repository: &Repository,
        (branch, new): (&str, CommitId),
        text: &str,
        author: &str,
    ) -> Result<()> {
        self.metadata.require_format(FormatLevel::FIVE).await?;
        let (id, name) = (repository.id, RefName::Branch(branch.to_owned()));
        let missing = || Error::RevisionNotFound(branch.to_owned());
        let ref_key = name.fits_a_key().then(|| name.key(id)).ok_or_else(missing)?;
        let (claim_key, receipt) = (CommitPriority::key(id, branch), Receipt::key(id, new));
        let (title, message) = text.split_once('\n').unwrap_or((text, ""));
        for _ in 0..MAX_ATTEMPTS {
            let keys = (&ref_key, &claim_key, &receipt, id.key::<Retired>());
            let (seen, claim) = match self.metadata.get_together(keys).await? {
                (_, _, Some(_landed), _) => return Ok(()),
                (.., Some(_retired)) => return Err(repository.not_found()),
                (seen, claim, ..) => (seen.and_then(|it| Some((it.value.0?, it.version))), claim),
            };
            let Some((head, version)) = seen else {
                let tag = self.metadata.get(&RefName::Tag(branch.to_owned()).key(id)).await?;
                let is_a_tag = tag.is_some_and(|tag| tag.value.0.is_some());
                return Err(if is_a_tag { Error::SquashOfATag } else { missing() });
            };
            if let Some(claim) = claim {
                self.store.give_way(&claim_key, &claim).await?;
                continue;
            }
            let commit = Commit {
                parent: None,
                height: 0,
                tree: head.tree,
                title: title.trim().to_owned(),
                message: message.trim().to_owned(),
                authors: vec![author.to_owned()],
                date: Timestamp::now(),
                merge: None,
            };
            let mut transaction = Transaction::new(id.partition());
            self.store.require_alive(&mut transaction, id);
            transaction.require(&ref_key, Some(version));
            transaction.require(&claim_key, None);
            let made = match self.in_git(id, head.commit, None).await? {
                Some(theirs) => {
                    let draft = GitDraft::of_stored(id, theirs.tree);
                    draft.put_commit(&mut transaction, id, (&commit, &[]), new).into()
                }
                None => new,
            };
            transaction.put(&key(id, made), &Squashed);
            transaction.put(&id.key(), &MayHaveDropped);
            DeletedHead::note(&mut transaction, id, head);
            let head = commit.put(&mut transaction, id, made);
            transaction.put(&receipt, &Receipt(head));
            name.put(&mut transaction, id, Some(head));
            if self.metadata.commit(transaction).await?.is_committed() {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// Whether a commit of a snapshot's repository is dropped. Only a snapshot that was named by its id can tell.
    pub async fn is_dropped(&self, snapshot: &Snapshot, commit: CommitId) -> Result<bool> {
        let Some(version) = snapshot.may_have_dropped else { return Ok(false) };
        let key = (snapshot.repository, version);
        let find = || {
            let catalog = self.clone();
            async move { catalog.find_dropped(key.0).await }
        };
        let dropped = self.memory.dropped.get_or_load_charged(&key, find).await?;
        Ok(dropped.binary_search(&commit).is_ok())
    }

    async fn find_dropped(&self, repository: RepositoryId) -> Result<Arc<[CommitId]>> {
        let refs = self.refs(repository).await?;
        let marks = self.metadata.scan_all(repository.key::<Squashed>());
        let squashes = marks.map_ok(|(mark, _)| {
            Commit::key(
                repository,
                CommitId(*mark.suffix().last_chunk().expect("it ends in an id")),
            )
        });
        let squashes = self.metadata.get_many(&squashes.try_collect::<Vec<_>>().await?).await?;
        let trees = BTreeSet::from_iter(squashes.iter().flatten().map(|it| it.value.tree.0));
        // A squash takes the tree of the head that it replaces.
        let replaced = self.deleted_heads(repository).await?.into_iter();
        let replaced = replaced.filter_map(|(head, tree)| trees.contains(&tree.0).then_some(head));
        let mut graph = self.graph(repository).await?;
        graph.take_reached(refs.iter().map(|(_, head)| ((), head.commit)));
        let dropped = graph.take_reached(replaced.map(|head| ((), head))).into_keys().collect();
        Ok(graph.with_descendants(dropped).into_iter().collect())
    }

    /// Whether a squash made this commit.
    pub async fn is_squash(&self, repository: RepositoryId, commit: CommitId) -> Result<bool> {
        Ok(self.metadata.get(&key(repository, commit)).await?.is_some())
    }
}
