//! Where a legacy token's access has yet to be probed (*tried*) on the legacy hub, and what it may do there
//! meanwhile.
//!
//! Invariant: the write that gives a token more rights under an owner, on the hub's answer, also notes that
//! it is untried under that owner. Only trials that began after that write take the note away.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;

use crate::{Access, Accounts, Result, RightsAccuracy, Token, TokenId};

/// A token's record names no more repositories than this.
pub const MOST_UNTRIED: usize = 256;

/// For some owners or repositories, the highest access that a token is known to have in each.
pub type KnownScopes = BTreeMap<String, Option<Access>>;

/// The owners and repositories in which a token's record may allow more than the legacy hub does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnverifiedScope {
    /// How often the token has gained rights. A trial says nothing of a later gain.
    pub gains: u32,
    /// The owners on whose switched repositories it has not been tried since it gained rights there.
    pub owners: KnownScopes,
    /// The repositories, written `models/OWNER/NAME`, in which no trial has shown all of its rights.
    pub repositories: KnownScopes,
    /// For some owners, the most that it may do in what was rescued without grants. Nothing adds to it.
    pub in_rescued: KnownScopes,
}

/// The results of probing a token's access to one owner's repositories.
pub struct ProbeResults {
    /// The owner.
    pub owner: String,
    /// What it may do in some of their repositories.
    pub shown: KnownScopes,
    /// Whether every other one that has switched gave it all of its rights.
    pub is_all: bool,
}

impl ProbeResults {
    /// One trial, in a repository of this owner's.
    pub fn single(owner: &str, repository: String, shown: Option<Access>) -> Self {
        Self { owner: owner.to_owned(), shown: [(repository, shown)].into(), is_all: false }
    }
}

impl UnverifiedScope {
    /// The most that the token may do under an owner, and in one repository if that is given.
    pub fn limit(&self, owner: &str, repository: Option<&str>) -> Option<Access> {
        let limits = [self.owners.get(owner), repository.and_then(|it| self.repositories.get(it))];
        limits.into_iter().flatten().copied().min().unwrap_or(Some(Access::Write))
    }

    /// Makes the token untried wherever it is in `other` too.
    pub(crate) fn include(&mut self, other: &Self) {
        for (ours, theirs) in
            [(&mut self.owners, &other.owners), (&mut self.repositories, &other.repositories)]
        {
            for (name, most) in theirs {
                ours.entry(name.clone()).and_modify(|it| *it = (*it).min(*most)).or_insert(*most);
            }
        }
    }
}

impl Token {
    /// The most that an adopted token's record lets it do in this owner's repositories.
    pub fn access_under(&self, owner: &str) -> Option<Access> {
        let own = (self.user == owner).then_some(Access::Write);
        own.or_else(|| self.adoption.as_ref()?.role_in(owner)).min(Some(self.scope.access))
    }

    /// The same, unless something keeps the token out of all that has switched there.
    pub fn access_after_switch(&self, owner: &str) -> Option<Access> {
        let counts = self.is_valid() && !self.has_unknown_limits() && !self.is_namesake_of(owner);
        self.access_under(owner).filter(|_| counts)
    }

    /// Whether it is the legacy hub's, and the operator has not stated its scope.
    pub fn needs_trials(&self) -> bool {
        self.adoption.as_ref().is_some_and(|it| it.extent != RightsAccuracy::Stated)
    }

    /// Where it has yet to be tried, if anywhere.
    pub fn untried(&self) -> Option<&UnverifiedScope> {
        let untried = &self.adoption.as_ref().filter(|_| self.needs_trials())?.untried;
        (!untried.owners.is_empty() || !untried.repositories.is_empty()).then_some(untried)
    }

    /// Whether the hub has taken single repositories from it. Its no where the token is untried is then a refusal.
    pub fn has_single_losses(&self) -> bool {
        self.adoption.as_ref().is_some_and(|it| it.has_single_losses) && self.untried().is_some()
    }

    /// Makes it untried under all its owners.
    pub(crate) fn forget_trials(&mut self) {
        let Some(adoption) = &mut self.adoption else { return };
        let roles = adoption.roles();
        let owners = roles.iter().map(|(name, _)| name).chain([&*self.user]);
        adoption.untried.owners.extend(owners.map(|owner| (owner.to_owned(), None)));
        adoption.untried.gains = adoption.untried.gains.wrapping_add(1);
    }

    /// The most that it may do in a repository of this owner's that was rescued without grants.
    pub(crate) fn limit_after_rescue(&self, owner: &str) -> Option<Access> {
        let adoption = self.adoption.as_ref().filter(|_| self.needs_trials());
        let limit = adoption.and_then(|it| it.untried.in_rescued.get(owner));
        limit.copied().unwrap_or(Some(Access::Write))
    }

    /// See [`UnverifiedScope::gains`].
    pub fn gains(&self) -> u32 {
        self.adoption.as_ref().map_or(0, |adoption| adoption.untried.gains)
    }

    /// Notes each owner under whom this record gives more than the `old` one. What an import or an
    /// earlier release gave is tried as well, but counts meanwhile.
    pub(crate) fn note_gains(&mut self, old: Option<&Token>) {
        let Some(adoption) = &self.adoption else { return };
        let (mut untried, roles) = (adoption.untried.clone(), adoption.roles());
        let was_tried = old.and_then(|it| it.adoption.as_ref()).is_some_and(|it| it.was_tried);
        for owner in roles.iter().map(|(name, _)| name).chain([&*self.user]) {
            let had = old.and_then(|old| old.access_after_switch(owner));
            if self.access_after_switch(owner) > had.filter(|_| was_tried) {
                untried.owners.insert(owner.to_owned(), had.min(untried.limit(owner, None)));
                untried.gains = untried.gains.wrapping_add(1);
            }
        }
        self.adoption.iter_mut().for_each(|adoption| adoption.untried = untried.clone());
    }
}

#[tessera_runtime::boxed]
impl Accounts {
    /// Records what trials have shown of a token, when its record was as `tried`.
    ///
    /// Returns false, and changes nothing, if too many repositories would have to be named.
    pub async fn note_trials(&self, tried: &Token, results: &[ProbeResults]) -> Result<bool> {
        self.change_untried(tried.hash, |untried| {
            if untried.gains != tried.gains() {
                return;
            }
            for ProbeResults { owner, shown, is_all } in results {
                let wanted = tried.access_after_switch(owner);
                for (name, shown) in shown {
                    let known = untried.limit(owner, Some(name)).max(*shown);
                    if known >= wanted {
                        untried.repositories.remove(name);
                    } else if *is_all || untried.repositories.contains_key(name) {
                        untried.repositories.insert(name.clone(), known);
                    }
                }
                if *is_all {
                    untried.owners.remove(owner);
                }
            }
        })
        .await
    }

    /// Leaves a token only what has been `shown` in a repository, until it has been tried there.
    /// Returns false, and changes nothing, if too many are named already.
    pub async fn leave_untried(
        &self,
        token: &Token,
        repository: &str,
        shown: Option<Access>,
    ) -> Result<bool> {
        self.change_untried(token.hash, |it| _ = it.repositories.insert(repository.into(), shown))
            .await
    }

    async fn change_untried(
        &self,
        hash: Sha256,
        change: impl Fn(&mut UnverifiedScope),
    ) -> Result<bool> {
        let stored = self.change_token(TokenId::of(hash), |old| {
            let mut token = old?;
            let untried = &mut token.adoption.as_mut()?.untried;
            change(untried);
            (untried.repositories.len() <= MOST_UNTRIED).then_some(token)
        });
        Ok(stored.await?.is_some())
    }
}
