//! Gives a branch a history of one commit, which has the files of its head.
//!
//! Invariant (saved): the branch moves on condition of the head whose files were taken, so no commit's
//! files are dropped.
//!
//! The earlier commits stay, but are dropped (`dropped.rs`).

use std::collections::BTreeSet;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{FormatLevel, Key, Record, Transaction};
use tessera_runtime::Timestamp;
use tessera_store::{CommitPriority, RepositoryId, Retired};

use crate::dropped::MayHaveDropped;
use crate::git::{GitDraft, Receipt};
use crate::outdated::DeletedHead;
use crate::{
    Arrival, Catalog, Commit, CommitId, Error, GitRef, MAX_ATTEMPTS, Reached, RefName, Repository,
    RepositoryRecord, Result,
};

/// Marks a commit that has no parent, although its branch had earlier versions.
#[derive(Serialize, Deserialize)]
pub(crate) struct Squashed;

impl Record for Squashed {
    const TABLE: &'static str = tessera_metadata::table!("squashed", WithRepository(Copied));
}

fn key(repository: RepositoryId, commit: CommitId) -> Key<Squashed> {
    repository.key().with(commit.0)
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Squashes a branch into a new commit, and returns that. Safe to repeat with the same random id `new`.
    pub async fn squash(
        &self,
        repository: &Repository,
        (branch, new): (&str, CommitId),
        text: &str,
        author: &str,
    ) -> Result<CommitId> {
        self.metadata.require_format(FormatLevel::FIVE).await?;
        let (id, name) = (repository.id, RefName::Branch(branch.to_owned()));
        let missing = || Error::RevisionNotFound(branch.to_owned());
        let ref_key = name.fits_a_key().then(|| name.key(id)).ok_or_else(missing)?;
        let (claim_key, receipt) = (CommitPriority::key(id, branch), Receipt::key(id, new));
        let (title, message) = text.split_once('\n').unwrap_or((text, ""));
        for _ in 0..MAX_ATTEMPTS {
            let keys = ((&ref_key, &claim_key, self.name_key(&repository.name)), &receipt);
            let (seen, claim, record) =
                match self.metadata.get_together((keys, id.key::<Retired>())).await? {
                    ((_, Some(landed)), _) => return Ok(landed.value.0.commit),
                    (((seen, claim, Some(record)), _), None) if record.value.id == id => {
                        (seen, claim, Repository::read(&repository.name, record))
                    }
                    _ => return Err(repository.not_found()),
                };
            let seen = seen.and_then(|it| Some((it.value.0?, it.version)));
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
                arrival: self.recordable(Arrival::Squash(head.commit)).await?,
            };
            let mut transaction = self.marking_squashed(&record);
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
            DeletedHead::note(&mut transaction, id, head);
            let head = commit.put(&mut transaction, id, made);
            self.note_list_change(&mut transaction, &repository.name);
            transaction.put(&receipt, &Receipt(head));
            name.put(&mut transaction, id, Some(head));
            if self.metadata.commit(transaction).await?.is_committed() {
                return Ok(made);
            }
        }
        Err(Error::Contended)
    }

    /// Repeats a squash that a restore has forgotten. Safe to repeat.
    ///
    /// Links, modes and submodules are only in git's tree, so a head without one needs its twin first. Unless
    /// it `may_make_twins`, such a branch keeps its history, and this returns `false`.
    pub async fn squash_again(
        &self,
        seen: &Repository,
        (branch, author): (&str, &str),
        may_make_twins: bool,
    ) -> Result<bool> {
        let now = self.find(seen.id).await?.ok_or_else(|| seen.not_found())?;
        if !self.metadata.commit(self.marking_squashed(&now)).await?.is_committed() {
            return Err(Error::Contended);
        }
        let name = RefName::Branch(branch.to_owned());
        let is_due = |it: &GitRef| it.name == name && it.head.height > 0;
        let (in_git, lacking) = self.git_refs(seen.id).await?;
        match lacking.into_iter().find(is_due) {
            Some(_) if !may_make_twins => return Ok(false),
            Some(lacking) => _ = self.make_twins(seen.id, lacking).await?,
            None if !in_git.iter().any(is_due) => return Ok(true),
            None => {}
        }
        let new = (branch, CommitId::random());
        self.squash(seen, new, "Squash again after a restore", author).await.map(|_| true)
    }

    /// The files that a repository's refs reach, and so those that a squash leaves to readers.
    pub async fn reached_files(&self, repository: RepositoryId) -> Result<BTreeSet<Sha256>> {
        let refs = self.refs(repository).await?;
        Ok(self.reach(repository, &refs, Reached::default()).await?.0.files)
    }

    fn marking_squashed(&self, seen: &Repository) -> Transaction {
        let record = RepositoryRecord { was_squashed: true, ..seen.record.clone() };
        let mut transaction = match seen.was_squashed {
            true => Transaction::new(seen.id.partition()),
            false => self.replacing(&seen.name, Some(seen), &record),
        };
        transaction.put(&seen.id.key(), &MayHaveDropped);
        transaction
    }

    /// Gives the repositories that earlier releases have squashed the marks that those did not write. Safe to repeat.
    pub(crate) async fn mark_earlier_squashes(&self) -> Result<()> {
        let (mut squashes, mut last) = (self.metadata.scan_table::<Squashed>(), None);
        while let Some((key, squash)) = squashes.try_next().await? {
            let id = RepositoryId::leading(key.suffix()).expect("the key begins with it");
            if last.replace(id) == Some(id) {
                continue;
            }
            // One that has been deleted may yet be undeleted.
            let Some(seen) = self.follow_to_the_end(id).await?.filter(|it| !it.was_squashed) else {
                continue;
            };
            let mut transaction = self.marking_squashed(&seen);
            match seen.id == id {
                true => transaction.require(&key, Some(squash.version)),
                false if seen.deleted => continue,
                false => self.store.require_alive(&mut transaction, seen.id),
            }
            if !self.metadata.commit(transaction).await?.is_committed() {
                return Err(Error::Contended);
            }
        }
        Ok(())
    }

    /// Whether a squash made this commit.
    pub async fn is_squash(&self, repository: RepositoryId, commit: CommitId) -> Result<bool> {
        Ok(self.metadata.get(&key(repository, commit)).await?.is_some())
    }
}
