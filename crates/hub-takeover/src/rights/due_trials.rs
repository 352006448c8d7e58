//! Finds the repositories of one owner on which a token has yet to be tried.
//!
//! The owner's swept list has them. A repository's own record is read only if its trial shows too little.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_accounts::UnverifiedScope;
use tessera_catalog::{Authority, Repository, RepositoryName};
use tessera_runtime::ErrorKind;
use tessera_store::RepositoryId;

use super::TokenRights;
use crate::Result;
use crate::rights::swept_lists::{Swept, SweptList};

const READS_AT_ONCE: usize = 16;

/// A repository that a round must account for, as the hub knows it.
pub(super) struct Due {
    pub(super) name: RepositoryName,
    pub(super) needs_trial: bool,
    /// Whether it has switched and is not deleted. Only then does its trial say anything of the owner's others.
    pub(super) speaks_for_others: bool,
    pub(super) is_deleted: bool,
    /// Its id in the swept list, while the fields above are only what is usual there.
    unread: Option<RepositoryId>,
}

#[tessera_runtime::boxed]
impl TokenRights {
    /// The owner's repositories in which a token is to be tried now, or needs no trial any more.
    pub(super) async fn due_under(
        &self,
        owner: &str,
        untried: &UnverifiedScope,
    ) -> Result<Vec<Due>> {
        let is_all = untried.owners.contains_key(owner);
        let named = untried.repositories.keys().filter_map(|name| name.parse().ok());
        let named = Vec::from_iter(named.filter(|it: &RepositoryName| it.owner() == owner));
        let list = SweptList::of(&self.metadata, owner).await?;
        let swept = match &list {
            Some(list) if is_all => list.all().await?,
            Some(list) => Some(list.among(&named).await?),
            None => None,
        };
        let is_unfinished = swept.is_none();
        if let Some(swept) = swept.filter(|all| named.iter().all(|it| all.contains_key(it))) {
            return Ok(as_usual(swept));
        }

        let found = self.catalog.select(owner, usize::MAX, |_| true).await?;
        self.read_budget.spend(found.len());
        // Most users own nothing, and a swept list would spare them no read.
        let list = list.filter(|_| is_unfinished && !found.is_empty());
        let (mut found, unswitched): (Vec<_>, Vec<_>) = found
            .iter()
            .map(Repository::for_trials)
            .partition(|it| has_hub_id(it) && is_missed(it));
        if let Some(list) = list
            && let Err(error) = list.complete(&found).await
            && error.kind() != ErrorKind::Full
        {
            return Err(error);
        }
        found.retain(|it| is_all || named.contains(&it.name));
        found.extend(unswitched.into_iter().filter(|it| named.contains(&it.name)));
        let found = stream::iter(found).map(|it| {
            let may_have_copies = is_missed(&it) && !named.contains(&it.name);
            self.as_due(it, may_have_copies)
        });
        let found: Vec<_> = found.buffered(READS_AT_ONCE).boxed().try_collect().await?;
        let (mut due, others): (Vec<_>, Vec<_>) = found.into_iter().partition(|it| it.needs_trial);
        // A renamed repository is tried under its old name, whatever has that name here.
        let tried = BTreeSet::from_iter(due.iter().map(|it| it.name.clone()));
        for other in others {
            if named.contains(&other.name)
                && !tried.contains(&other.name)
                && !self.is_lost_on_the_hub(&other.name).await?
            {
                due.push(other);
            }
        }
        Ok(due)
    }

    /// The same by its record, which may show that it has been deleted or given away.
    pub(super) async fn look_closer(&self, due: Due) -> Result<Due> {
        let Some(id) = due.unread else { return Ok(due) };
        let now = self.catalog.follow_to_the_end(id).await?.map(|it| it.for_trials());
        let now = now.filter(has_hub_id);
        let (needs_trial, is_deleted) = (now.is_some(), now.is_none_or(|it| it.deleted));
        Ok(Due { needs_trial, speaks_for_others: !is_deleted, is_deleted, unread: None, ..due })
    }

    /// One that is gone for good is tried too if it `may_have_copies`, as if the swept list had named it.
    async fn as_due(&self, repository: Repository, may_have_copies: bool) -> Result<Due> {
        let is_deleted = repository.deleted;
        let is_kept = has_hub_id(&repository)
            && (!is_deleted || self.catalog.may_come_back(repository.id).await?);
        let unread = (!is_kept && may_have_copies).then_some(repository.id);
        let (needs_trial, speaks_for_others) =
            (is_kept || may_have_copies, !is_deleted && is_missed(&repository));
        Ok(Due { name: repository.name, needs_trial, speaks_for_others, is_deleted, unread })
    }

    /// Whether our copy of this name is set aside, or has been given its name again since.
    async fn is_lost_on_the_hub(&self, name: &RepositoryName) -> Result<bool> {
        Ok(self.formers.of(name).await?.iter().any(|former| !former.value.deleted)
            || self
                .catalog
                .lookup(name)
                .await?
                .is_some_and(|it| !it.deleted && it.is_from_the_hub()))
    }
}

fn as_usual(swept: Swept) -> Vec<Due> {
    let due = |(name, id)| Due {
        name,
        needs_trial: true,
        speaks_for_others: true,
        is_deleted: false,
        unread: Some(id),
    };
    swept.into_iter().map(due).collect()
}

/// Whether a sweep may already have read the tokens for it.
fn is_missed(repository: &Repository) -> bool {
    !matches!(repository.authority, Authority::Legacy { .. })
}

pub(super) fn has_hub_id(repository: &Repository) -> bool {
    repository.authority.legacy_id().is_some()
}
