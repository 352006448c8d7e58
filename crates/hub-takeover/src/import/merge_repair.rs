//! Corrects a merge that was imported as an ordinary commit.
//!
//! An import compares a long history only by its opening and its length (`ancestry.rs`). So it
//! misses a merge that brings in no commit and changes only the order far down. `verify` lists each
//! history whole, and so is the first to see one.
//!
//! Invariant (kept): a correction changes only the order in which a commit lists its ancestors. Its
//! parent, its files and the set of its ancestors stay as they are.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use futures::TryStreamExt;
use tessera_catalog::{Commit, CommitId, Repository};
use tessera_legacy::{Credential, all_commits};
use tessera_metadata::Transaction;

use super::RepositoryImporter;
use super::ancestry::{Ancestry, MAX_RUNS, WHOLE_PAGE_COMMITS};
use crate::{Error, Result};

/// Makes our history of the first commit in `theirs` equal to that list, and returns the merges that
/// it had to correct. `None` if the two differ in more than their order.
pub(crate) async fn correct_order(
    importer: &RepositoryImporter,
    repository: &Repository,
    theirs: &[CommitId],
) -> Result<Option<Vec<CommitId>>> {
    let (histories, mut corrected) = (Histories { importer, repository }, Vec::new());
    loop {
        let ours = histories.ours(theirs).await?;
        if ours.iter().map(|(id, _)| id).eq(theirs) {
            return Ok(Some(corrected));
        }
        let parents: BTreeMap<_, _> = ours.into_iter().collect();
        let chain: Vec<_> = successors(Some(theirs[0]), |id| *parents.get(id)?).collect();
        let history = histories.first_to_differ(&chain, theirs).await?;
        if corrected.contains(&history[0]) || !histories.adopt_order(&history).await? {
            return Ok(None);
        }
        corrected.push(history[0]);
    }
}

struct Histories<'a> {
    importer: &'a RepositoryImporter,
    repository: &'a Repository,
}

impl Histories<'_> {
    /// Our history of the first commit in `theirs`, each commit with its parent.
    async fn ours(&self, theirs: &[CommitId]) -> Result<Vec<(CommitId, Option<CommitId>)>> {
        let (catalog, limit) = (&self.importer.catalog, theirs.len() + 1);
        let (history, _) = catalog.history(self.repository.id, theirs[0].into(), limit).await?;
        Ok(history.into_iter().map(|(id, commit)| (id, commit.parent)).collect())
    }

    /// Halves a chain of parents, whose top has the history `theirs` on the hub and another here.
    /// Returns the hub's history of a commit that differs, and whose parent does not.
    async fn first_to_differ(
        &self,
        chain: &[CommitId],
        theirs: &[CommitId],
    ) -> Result<Vec<CommitId>> {
        let (legacy, name) = (&*self.importer.legacy, &self.repository.name);
        let (mut differs, mut agrees, mut history) = (0, chain.len(), theirs.to_vec());
        while differs + 1 < agrees {
            let middle = differs.midpoint(agrees);
            let id = chain[middle];
            let listed =
                all_commits(legacy, &Credential::Operator, name, id, 0, WHOLE_PAGE_COMMITS);
            let listed: Vec<_> = listed.map_ok(|commit| commit.id).try_collect().await?;
            if listed.first() != Some(&id) {
                return Err(Error::BrokenHistory(id));
            }
            if self.ours(&listed).await?.iter().map(|(id, _)| id).eq(&listed) {
                agrees = middle;
            } else {
                (differs, history) = (middle, listed);
            }
        }
        Ok(history)
    }

    /// Stores `history` as that of its first commit, unless more than the order would change.
    async fn adopt_order(&self, history: &[CommitId]) -> Result<bool> {
        let (importer, id) = (self.importer, self.repository.id);
        let ours = self.ours(history).await?;
        if ours.len() != history.len()
            || BTreeSet::from_iter(ours.iter().map(|(id, _)| id)) != BTreeSet::from_iter(history)
            || ours[0].1 != history.get(1).copied()
        {
            return Ok(false);
        }
        let mut ancestry = Ancestry::new(&*importer.legacy, &importer.metadata, self.repository);
        let key = Commit::key(id, history[0]);
        let seen = importer.metadata.get(&key).await?.ok_or(Error::Overtaken)?;
        if !ancestry.unknown(history).await?.is_empty() {
            return Err(Error::Overtaken);
        }
        let merge = ancestry.as_runs(&history[1..]);
        if merge.runs.len() > MAX_RUNS {
            return Err(Error::MergeTooLarge(history[0]));
        }
        let mut transaction = Transaction::new(id.partition());
        importer.store.require_alive(&mut transaction, id);
        transaction.require(&key, Some(seen.version));
        transaction.put(&key, &Commit { merge: Some(merge), ..seen.value });
        let outcome = importer.metadata.commit(transaction).await?;
        outcome.is_committed().then_some(true).ok_or(Error::Contended)
    }
}
