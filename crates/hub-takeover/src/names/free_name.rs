//! Makes sure that the legacy hub has no repository of a name, before one is created here under it, already
//! switched.
//!
//! A switched repository would hide the legacy one for good, so one `RepoNotFound` is not enough.
//! The denial must also agree with our own records, with what the creator's token is shown, and
//! with a listing of the hub: either the one that the workers have finished, or a recent one.
//! And the hub must not be hiding other repositories from the operator's token, least of all the owner's.

use std::collections::BTreeSet;

use tessera_catalog::{Error as CatalogError, Repository, RepositoryName};
use tessera_legacy::{Absent, Credential};
use tessera_migration::is_legacy;
use tessera_runtime::fault;
use tokio::time::Instant;

use super::NameRecords;
use crate::names::recent_lists::List;
use crate::names::seen::SeenRepository;
use crate::verify::{is_holders, trial_order};
use crate::{Cause, Error, Obstacle, Reason, Result};

/// Two are enough: an ordinary user's token is unlikely to write for two accounts taken at random.
const ACCOUNTS_TRIED: usize = 2;
/// How many of our own records are looked through for a repository that the hub ought to list.
const RECORDS_TRIED: usize = 100;

/// What trying the operator's token on a list's repositories has shown.
#[derive(Default)]
struct Trial<'a> {
    /// The owners for whom it may write.
    writes_for: BTreeSet<&'a str>,
    was_refused: bool,
    /// Whether a repository has gone since the list was read.
    is_outdated: bool,
}

#[tessera_runtime::boxed]
impl NameRecords {
    /// Fails unless a name that the legacy hub has just denied is really free there.
    pub(crate) async fn require_free_name(
        &self,
        creator: &Credential,
        name: &RepositoryName,
    ) -> Result<()> {
        let mut doubted = vec![Cause::BeforeTheStart, Cause::Unexplained];
        if self.has_outlived_deletions(name).await? {
            doubted.push(Cause::UnconfirmedDeletion);
        }
        if self.may_be_renamed_back(name).await? {
            doubted.push(Cause::Renamed);
        }
        let denials = self.denials(name, &doubted).await?;
        if !denials.is_empty() && !fault::planted("BUG_BORN_OVER_SET_ASIDE") {
            return Err(Error::NameSetAside(name.clone()));
        }
        let control = self.orders.recent().await?;
        let shown = if control.hub_is_released() {
            None
        } else if control.listing_confirms_denials() {
            // The finished listing did not hold it, so no other is made.
            let asked = async {
                let (shown, credible) = tokio::join!(biased;
                    self.shown_to(creator, name),
                    async {
                        self.require_lately_credible(name).await?;
                        self.require_role_under_owner(creator, name, &[]).await
                    },
                );
                shown?.map_or(credible.map(|()| None), |id| Ok(Some(id)))
            };
            self.availability.unless_silent(asked).await?.flatten()
        } else {
            let (to_creator, listed, credible) = tokio::join!(biased;
                self.shown_to(creator, name),
                self.listed_id(name),
                async {
                    self.require_credible(name).await?;
                    let own = self.recent_lists.recent(name.kind(), Some(name.owner())).await?;
                    self.require_role_under_owner(creator, name, &own.repositories).await
                },
            );
            if credible.is_err() {
                // That list may have lacked what the hub is hiding.
                self.recent_lists.forget(name.kind(), name.owner());
            }
            to_creator?.or(listed?).map_or(credible.map(|()| None), |id| Ok(Some(id)))?
        };
        let Some(legacy_id) = shown else { return Ok(()) };
        match self.metadata.get(&self.formers.key(name, &legacy_id)).await? {
            Some(former) if former.value.deleted => Ok(()),
            _ => Err(CatalogError::RepositoryExists(name.clone()).into()),
        }
    }

    /// The `_id` that the creator's token is shown, by another route than the one that has denied
    /// the name. A user's token sees her private repositories even if the operator's has lost its
    /// role. The id is empty if the repository has no `main`.
    async fn shown_to(
        &self,
        creator: &Credential,
        name: &RepositoryName,
    ) -> Result<Option<String>> {
        match self.legacy.revision(creator, name, "main").await {
            Ok(theirs) => {
                self.sightings.note(vec![SeenRepository::of(&theirs)]).await?;
                Ok(Some(theirs.id))
            }
            Err(error) if error.absent() == Some(Absent::Revision) => Ok(Some(String::new())),
            Err(error) if matches!(error.status(), Some(401 | 403 | 404)) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// The `_id` under which the list of its owner's repositories has this name.
    async fn listed_id(&self, name: &RepositoryName) -> Result<Option<String>> {
        let (began, kind, owner) = (Instant::now(), name.kind(), Some(name.owner()));
        let id_in =
            |list: &List| Some(list.repositories.iter().find(|it| it.0 == *name)?.1.clone());
        if id_in(&*self.recent_lists.recent(kind, owner).await?).is_none() {
            return Ok(None);
        }
        // A refusal rests on a fresh read.
        Ok(id_in(&*self.recent_lists.since(began, kind, owner).await?))
    }

    /// The same as [`Self::require_credible`], but content with a success of a moment ago.
    async fn require_lately_credible(&self, name: &RepositoryName) -> Result<()> {
        let last = *self.found_credible.lock();
        if last.is_none_or(|last| last.elapsed() >= self.settings.token_lifetime) {
            self.require_credible(name).await?;
            *self.found_credible.lock() = Some(Instant::now());
        }
        Ok(())
    }

    /// Fails if the hub's denials mean nothing just now: because the operator's token may not write
    /// to other people's repositories, or because the hub lists nothing although it has repositories.
    /// Only the list may be a little old. The token is always tried afresh.
    async fn require_credible(&self, name: &RepositoryName) -> Result<()> {
        let began = Instant::now();
        let mut list = self.recent_lists.recent(name.kind(), None).await?;
        let mut trial = self.try_operator(&list, began, |_| true).await?;
        if trial.is_outdated && trial.writes_for.len() < ACCOUNTS_TRIED {
            list = self.recent_lists.since(began, name.kind(), None).await?;
            trial = self.try_operator(&list, began, |_| true).await?;
        }
        if list.is_empty && self.should_list_any(name).await? {
            return Err(Error::HubNotCredible("lists none of the repositories that it had"));
        }
        if !trial.was_refused || self.writes_for_others(&list, began, trial).await? {
            return Ok(());
        }
        Err(Error::HubNotCredible("does not treat our token as an operator's"))
    }

    /// Fails if only the operator's token has been asked, and it works in none of this owner's
    /// repositories. They may all be closed, but it may as well have lost its role for that owner.
    async fn require_role_under_owner(
        &self,
        creator: &Credential,
        name: &RepositoryName,
        listed: &[(RepositoryName, String)],
    ) -> Result<()> {
        if !matches!(creator, Credential::Operator) {
            return Ok(());
        }
        let is_adopted = |it: &Repository| !it.deleted && it.authority.legacy_id().is_some();
        let adopted = self.catalog.select(name.owner(), RECORDS_TRIED, is_adopted).await?;
        let known = adopted.iter().map(|it| &it.name).chain(listed.iter().map(|(name, _)| name));
        let mut is_doubted = false;
        for other in trial_order(BTreeSet::from_iter(known).into_iter()) {
            let reason = match self.legacy.refuses_operator(other).await? {
                true => Reason::Closed,
                false if self.lookups.incarnation_there(other).await?.is_some() => return Ok(()),
                false if self.should_be_there(other).await? => Reason::Denied,
                false => continue,
            };
            let obstacles = vec![Obstacle::new(reason, "")];
            is_doubted |=
                self.waivers.apply(&other.to_string(), obstacles).await?.waived.is_empty();
        }
        match is_doubted || self.has_any_denied(name.owner()).await? {
            true => {
                Err(Error::HubNotCredible("lets our token into none of this owner's repositories"))
            }
            false => Ok(()),
        }
    }

    /// Whether the hub has shown this repository since the start, and no gateway has deleted it there.
    async fn should_be_there(&self, name: &RepositoryName) -> Result<bool> {
        // A deletion's record is withdrawn only after the name has its tombstone, so it is read first.
        let may_be_deleted = self.has_unconfirmed_deletion(name).await?;
        let ours = self.catalog.lookup(name).await?;
        let ours = ours.filter(|it| !it.deleted && it.authority.legacy_id().is_some());
        Ok(ours
            .is_some_and(|it| it.authority.is_switched() || it.seen_since_start && !may_be_deleted))
    }

    /// Whether the hub has denied any of an owner's repositories that are set aside, without a reason.
    async fn has_any_denied(&self, owner: &str) -> Result<bool> {
        let has_vanished =
            |it: &Repository| it.deleted && it.seen_since_start && !it.authority.is_switched();
        for gone in self.catalog.select(owner, RECORDS_TRIED, has_vanished).await? {
            if !self.denials(&gone.name, &[Cause::Unexplained]).await?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the token writes where its holder could not. Then the repositories that refused it
    /// may be closed to everybody. Two of its holder's own accounts show nothing.
    async fn writes_for_others(
        &self,
        list: &List,
        began: Instant,
        trial: Trial<'_>,
    ) -> Result<bool> {
        let stopped_early = trial.writes_for.len() >= ACCOUNTS_TRIED;
        let Some(holder) = self.legacy.operator().await? else { return Ok(stopped_early) };
        let is_another = |owner: &str| !is_holders(&holder, owner);
        Ok(trial.writes_for.into_iter().any(is_another)
            || stopped_early
                && !self.try_operator(list, began, is_another).await?.writes_for.is_empty())
    }

    /// Tries the token on repositories of the owners that are `chosen`.
    async fn try_operator<'a>(
        &self,
        list: &'a List,
        began: Instant,
        chosen: impl Fn(&str) -> bool,
    ) -> Result<Trial<'a>> {
        let (names, mut trial) = (list.repositories.iter().map(|(name, _)| name), Trial::default());
        let names = trial_order(names.filter(|name| chosen(name.owner())));
        for name in names {
            if trial.writes_for.contains(name.owner()) {
                continue;
            }
            // A repository that is gone, or hidden, does not refuse anybody.
            let is_there = async {
                Ok::<_, Error>(
                    list.asked_at >= began || self.lookups.incarnation_there(name).await?.is_some(),
                )
            };
            let (refuses, is_there) =
                tokio::join!(biased; self.legacy.refuses_operator(name), is_there);
            if refuses? {
                trial.was_refused = true;
            } else if is_there? {
                trial.writes_for.insert(name.owner());
            } else {
                trial.is_outdated = true;
            }
            if trial.writes_for.len() == ACCOUNTS_TRIED {
                break;
            }
        }
        Ok(trial)
    }

    /// Whether the hub has shown a repository of this kind since the start that nobody has deleted.
    async fn should_list_any(&self, name: &RepositoryName) -> Result<bool> {
        let ours = self.catalog.list(name.kind(), None, None, RECORDS_TRIED).await?;
        if ours.iter().any(|ours| is_legacy(ours) && ours.seen_since_start) {
            return Ok(true);
        }
        if let Some(lost) = self.operator_token.lost_since_proof().await?
            && lost.repository.starts_with(name.kind().plural())
        {
            return Ok(true);
        }
        for aside in self.set_aside().await? {
            if aside.repository.kind() == name.kind()
                && !self.denials(&aside.repository, &[Cause::Unexplained]).await?.is_empty()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
