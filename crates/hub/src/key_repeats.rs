//! Finds out whether a commit to a bucket has been made already, by the rule of `idempotency.rs`.
//! In place of a history, it asks what the bucket remembers of its recent commits.
//!
//! Invariant (fresh): each step lands only on keys that it has been compared with (`models/key_retry.pml`).

use std::collections::BTreeSet;

use tessera_catalog::{CommitId, Error as CatalogError};
use tessera_keyspace::{Held, KeyOutcome, Keyspace, LastWrite};
use tessera_metadata::Transaction;

use crate::idempotency::{
    LONGEST_RETRY, Outcome, PATHS_AT_ONCE, is_at_its_parent, may_be_sent_again, outcomes,
    without_part,
};
use crate::{Draft, Effect, Error, Hub, Result};

#[tessera_runtime::boxed]
impl Hub {
    pub(crate) async fn effect_on_keys(
        &self,
        draft: &Draft,
        outcomes: &[Outcome<'_>],
    ) -> Result<Effect> {
        let Draft { caller, repository, proposal, .. } = draft;
        let keys = self.catalog.keys(repository.id);
        if !missing_from(&keys, outcomes, u64::MAX).await?.is_empty() {
            let Some(tries) = OtherTries::of(draft) else {
                return Ok(Effect::New);
            };
            return Ok(tries
                .that_made_any(&keys, outcomes)
                .await?
                .map_or(Effect::New, Effect::Repeat));
        }
        // To delete what is not there is an error, which the commit itself reports.
        let Some(files) = outcomes.iter().map(|(_, file)| *file).collect::<Option<Vec<_>>>() else {
            return Ok(Effect::New);
        };
        // Only its commit heals a file that is sent inline.
        for file in files.iter().filter(|file| !file.lfs) {
            match self.store.root(repository.id, &file.sha256).await? {
                Some(root) if self.store.is_whole(&root).await? => {}
                _ => return Ok(Effect::New),
            }
        }
        let Some(head) = self.branch_head(caller, &repository.name, &proposal.branch).await? else {
            return Ok(Effect::New);
        };
        if !missing_from(&keys, outcomes, LastWrite(head.0).epoch()).await?.is_empty() {
            return Err(CatalogError::Contended.into());
        }
        let is_unchanged = is_at_its_parent(proposal, head)
            && !self.may_have_returned(draft, head, outcomes).await?;
        Ok(if is_unchanged { Effect::Unchanged(head) } else { Effect::New })
    }
}

/// The recent commits that have a draft's title.
#[derive(Clone, Copy)]
pub(crate) struct OtherTries<'a> {
    title: &'a str,
}

impl<'a> OtherTries<'a> {
    /// `None` if the draft can have no other try.
    pub(crate) fn of(draft: &'a Draft) -> Option<Self> {
        let title = without_part(&draft.proposal.title);
        (may_be_sent_again(draft) && outcomes(draft).is_some()).then_some(Self { title })
    }

    /// The condition under which a step brings back nothing that they have made, and a later write has changed.
    pub(crate) async fn on_no_repeat(
        self,
        keys: &Keyspace,
        step: &[Outcome<'_>],
    ) -> Result<Transaction> {
        let paths = Vec::from_iter(step.iter().map(|(path, _)| *path));
        let condition = keys.unchanged_from_now(&paths).await.map_err(CatalogError::from)?;
        match self.that_made_any(keys, step).await? {
            Some(other) => Err(Error::MadeAlready(other)),
            None => Ok(condition),
        }
    }

    /// The newest of them, if they have made any of `outcomes` that has since been undone.
    /// One that broke off between its steps has not made all.
    async fn that_made_any(
        self,
        keys: &Keyspace,
        outcomes: &[Outcome<'_>],
    ) -> Result<Option<CommitId>, CatalogError> {
        let is_recent = |id: LastWrite| id.at().age() < LONGEST_RETRY;
        let (made, newest) = keys.committed_as(self.title, is_recent).await?;
        let was_made =
            |(path, file): &Outcome| made.contains(&KeyOutcome::of(path, file.map(|it| it.sha256)));
        // The keys are read last, or a try that lands meanwhile would seem to have been undone.
        let made = Vec::from_iter(outcomes.iter().copied().filter(was_made));
        let undone = missing_from(keys, &made, u64::MAX).await?;
        Ok(newest.filter(|_| !undone.is_empty()).map(|id| CommitId(id.0)))
    }
}

/// Those of `outcomes` that the keys do not have, or did not have yet in this epoch.
async fn missing_from(
    keys: &Keyspace,
    outcomes: &[Outcome<'_>],
    epoch: u64,
) -> Result<BTreeSet<KeyOutcome>, CatalogError> {
    let mut missing = BTreeSet::new();
    for some in outcomes.chunks(PATHS_AT_ONCE) {
        let (_, held) = keys.look(&Vec::from_iter(some.iter().map(|(path, _)| *path))).await?;
        for ((path, file), held) in some.iter().zip(held) {
            let Held::Known(object) = held else { return Err(CatalogError::KeysNotSwitched) };
            let wanted = file.map(|file| file.sha256);
            if object.as_ref().map(|it| it.sha256) != wanted
                || object.is_some_and(|it| it.epochs.written > epoch)
            {
                missing.insert(KeyOutcome::of(path, wanted));
            }
        }
    }
    Ok(missing)
}
