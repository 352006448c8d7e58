//! Gives a branch a history of one commit, which has the files of its head.
//!
//! Invariant (saved): the branch moves on condition of the head whose files were taken, so no commit's
//! files are dropped. The earlier commits stay, and can still be read by their ids.

use serde::{Deserialize, Serialize};
use tessera_metadata::{FormatLevel, Key, Record, Transaction};
use tessera_runtime::Timestamp;
use tessera_store::{CommitPriority, RepositoryId, Retired};

use crate::outdated::DeletedHead;
use crate::{Catalog, Commit, CommitId, Error, MAX_ATTEMPTS, RefName, Repository, Result};

/// Marks a commit that has no parent, although its branch had earlier versions.
#[derive(Serialize, Deserialize)]
pub(crate) struct Squashed;

impl Record for Squashed {
    const TABLE: &'static str = tessera_metadata::table!("squashed", WithRepository);
}

fn key(repository: RepositoryId, commit: CommitId) -> Key<Squashed> {
    repository.key().with(commit.0)
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Squashes a branch into the new commit `new`. Safe to repeat with the same id.
    pub async fn squash(
        &self,
        repository: &Repository,
        (branch, new): (&str, CommitId),
        text: &str,
        author: &str,
    ) -> Result<()> {
        self.metadata.require_format(FormatLevel::TWO).await?;
        let (id, name) = (repository.id, RefName::Branch(branch.to_owned()));
        let missing = || Error::RevisionNotFound(branch.to_owned());
        let ref_key = name.fits_a_key().then(|| name.key(id)).ok_or_else(missing)?;
        let (claim_key, mark) = (CommitPriority::key(id, branch), key(id, new));
        let (title, message) = text.split_once('\n').unwrap_or((text, ""));
        for _ in 0..MAX_ATTEMPTS {
            let keys = (&ref_key, &claim_key, &mark, id.key::<Retired>());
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
            transaction.put(&mark, &Squashed);
            DeletedHead::note(&mut transaction, id, head);
            let head = commit.put(&mut transaction, id, new);
            name.put(&mut transaction, id, Some(head));
            if self.metadata.commit(transaction).await?.is_committed() {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// Whether a squash made this commit.
    pub async fn is_squash(&self, repository: RepositoryId, commit: CommitId) -> Result<bool> {
        Ok(self.metadata.get(&key(repository, commit)).await?.is_some())
    }
}
