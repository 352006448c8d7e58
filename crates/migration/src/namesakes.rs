//! Tells the account that a name means here from one that has registered it on the legacy hub since.
//!
//! A namesake's token has no rights of Tessera's under that name. The hub still judges it in the
//! repositories that have not switched, and it blocks their switch as any token of unknown rights does.
//!
//! Invariant: while Tessera holds anything of one account's, its name passes to another id only on the
//! operator's word.

use std::collections::BTreeMap;
use std::iter::once;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tessera_accounts::Token;
use tessera_catalog::{Kind, Repository};
use tessera_legacy::{Identity, Listed};
use tessera_runtime::Timestamp;

use crate::sample::{SAMPLE_SIZE, holds};
use crate::{Migration, Result};

/// How far an owner's listing is searched for a repository that shows the account's age.
const MOST_PAGES: usize = 16;

impl Migration {
    /// For each of a token's names, its id if it is a namesake's. That is empty if the hub gives none.
    pub(crate) async fn find_namesakes(
        &self,
        identity: &Identity,
        record: Option<&Token>,
    ) -> Result<BTreeMap<String, Option<String>>> {
        let mut found = BTreeMap::new();
        for name in [&identity.user].into_iter().chain(identity.organisations.keys()) {
            let (id, holder) = (identity.ids.get(name), self.accounts.holder_of(name).await?);
            let is_rightful = match holder.as_ref().zip(id) {
                Some((holder, id)) => holder == id || !self.holds_anything_of(name).await?,
                None if record.is_some_and(|it| has_had(it, name)) => true,
                // An answer without an id does not undo what an id has shown.
                None if holder.is_some() && record.is_some_and(|it| it.is_namesake_of(name)) => {
                    continue;
                }
                None => !self.seems_to_have_left(name).await?,
            };
            if let Some(id) = id.filter(|id| is_rightful && holder.as_ref() != Some(id)) {
                self.accounts.pass_name(name, holder.as_deref(), id).await?;
            }
            found.insert(name.clone(), (!is_rightful).then(|| id.cloned().unwrap_or_default()));
        }
        Ok(found)
    }

    /// Whether we have an account or a repository under this name that the hub's present holder of it
    /// does not have there.
    async fn holds_anything_of(&self, name: &str) -> Result<bool> {
        if self.accounts.is_our_name(name).await?
            || !self.catalog.select(name, 1, is_ours).await?.is_empty()
        {
            return Ok(true);
        }
        for record in self.catalog.select(name, usize::MAX, |_| true).await? {
            // A copy that is set aside, or is about to be, can still be salvaged.
            if !record.deleted && !holds(&*self.legacy, &record).await?
                || self.formers(&record.name).await?.iter().any(|it| !it.value.deleted)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Without an id to compare, only its repositories show that an account is the one that had the name.
    /// The hub keeps them after their switch, so if it has lost those, their owner may well have closed it.
    async fn seems_to_have_left(&self, name: &str) -> Result<bool> {
        let mut records = self.catalog.select(name, usize::MAX, |it| !it.deleted).await?;
        records.sort_by_key(|it| it.created_at);
        if let Some(oldest) = records.iter().find(|it| it.is_rescued) {
            return Ok(!self.lists_older(name, oldest.created_at).await?);
        }
        let mut switched =
            records.iter().filter(|it| is_ours(it) && it.authority.legacy_id().is_some());
        let Some(oldest) = switched.next() else { return Ok(false) };
        // One that was made since the start may be the newcomer's own.
        let started = self.current_control().await?.started;
        let sample = once(oldest).chain(switched.filter(|it| Some(it.created_at) < started));
        let mut answers: FuturesUnordered<_> =
            sample.take(SAMPLE_SIZE).map(|it| holds(&*self.legacy, it)).collect();
        let mut has_left = Ok(true);
        while let Some(is_held) = answers.next().await {
            match is_held {
                Ok(true) => return Ok(false),
                Ok(false) => {}
                Err(error) => has_left = Err(error),
            }
        }
        has_left
    }

    /// Whether the hub's present holder of a name has a repository from before this time, and so had
    /// the name then.
    pub(crate) async fn lists_older(&self, name: &str, than: Timestamp) -> Result<bool> {
        let is_older = |it: &Listed| matches!(it, Listed::Repository(it) if it.name.owner() == name && it.created < than);
        for kind in Kind::ALL {
            let mut cursor = None;
            for _ in 0..MOST_PAGES {
                let page = self.list_page(kind, Some(name), cursor).await?;
                if page.items.iter().any(is_older) {
                    return Ok(true);
                }
                let Some(next) = page.next else { break };
                cursor = Some(next);
            }
        }
        Ok(false)
    }
}

fn is_ours(repository: &Repository) -> bool {
    !repository.deleted && repository.authority.is_switched()
}

/// Whether an earlier release, or the operator, has given a token rights under this name already.
pub(crate) fn has_had(token: &Token, name: &str) -> bool {
    let is_member = token.adoption.as_ref().is_some_and(|it| it.roles().get(name).is_some());
    (token.user == name || is_member) && !token.is_namesake_of(name)
}
