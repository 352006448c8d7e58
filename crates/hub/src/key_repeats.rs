//! Finds out whether a commit to a bucket has been made already, by the rule of `idempotency.rs`.
//! In place of a history, it asks what the bucket remembers of its recent commits.
//!
//! Invariant (fresh): each step lands only on keys that it has been compared with (`models/key_retry.pml`).

use std::collections::BTreeSet;

use tessera_catalog::{CommitId, Error as CatalogError};
use tessera_keyspace::{Held, KeyOutcome, Keyspace, LastWrite};
use tessera_metadata::Transaction;

use crate::idempotency::{
    LONGEST_RETRY, Outcome, PATHS_AT_ONCE, is_at_its_parent, is_of_one_file, outcomes, without_part,
};
use crate::{Draft, EarlierTry, Effect, Error, Hub, Result};

#[tessera_runtime::boxed]
impl Hub {
    pub(crate) async fn effect_on_keys(
        &self,
        draft: &Draft,
        outcomes: &[Outcome<'_>],
        earlier: &EarlierTry,
    ) -> Result<Effect> {
        let Draft { caller, repository, proposal, .. } = draft;
        let keys = self.catalog.keys(repository.id);
        if !missing_from(&keys, outcomes, u64::MAX).await?.is_empty() {
            let Some(tries) = self.tries_on_keys(draft, earlier).await? else {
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
            && !self.may_have_returned(draft, head, outcomes, earlier).await?;
        Ok(if is_unchanged { Effect::Unchanged(head) } else { Effect::New })
    }

    /// The commits that may be other tries of a draft. `None` if it can have none.
    pub(crate) async fn tries_on_keys<'a>(
        &self,
        draft @ Draft { caller, repository, proposal, .. }: &'a Draft,
        earlier: &EarlierTry,
    ) -> Result<Option<OtherTries<'a>>, CatalogError> {
        let first_epoch = match earlier {
            _ if proposal.parent.is_some() || is_of_one_file(proposal) => None,
            EarlierTry::After(seen) => {
                seen.parse().ok().map(|CommitId(id)| LastWrite(id).epoch() + 1)
            }
            EarlierTry::Lately if draft.additions() > 0 => {
                let subject = self.last_upload(caller, &repository.name, &proposal.branch);
                Some(self.catalog.memo(subject).await?.unwrap_or(0))
            }
            EarlierTry::Lately | EarlierTry::Nowhere => None,
        };
        let (title, is_only_recent) =
            (without_part(&proposal.title), *earlier == EarlierTry::Lately);
        let first_epoch = first_epoch.filter(|_| outcomes(draft).is_some());
        Ok(first_epoch.map(|first_epoch| OtherTries { title, first_epoch, is_only_recent }))
    }
}

/// The commits that have a draft's title, and that its client has not seen.
#[derive(Clone, Copy)]
pub(crate) struct OtherTries<'a> {
    title: &'a str,
    first_epoch: u64,
    is_only_recent: bool,
}

#[tessera_runtime::boxed]
impl OtherTries<'_> {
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
        let is_unseen = |id: LastWrite| {
            id.epoch() >= self.first_epoch
                && (!self.is_only_recent || id.at().age() < LONGEST_RETRY)
        };
        let (made, newest) = keys.committed_as(self.title, is_unseen).await?;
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
