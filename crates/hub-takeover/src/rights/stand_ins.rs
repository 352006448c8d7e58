//! Asks the legacy hub what a token may do in the repositories that are made in Tessera.
//!
//! The hub has none of those, and an owner's others may say nothing of them: there may be none, all may be archived, or
//! they may disagree. Then the operator's token makes a private one there, the *stand-in*, and the token is tried on that.
//!
//! Invariant: none is made before `migrate start`, and no listing shows one.

use quick_cache::sync::Cache;
use tessera_accounts::{Access, Token, TokenId};
use tessera_legacy::{Probe, Role};
use tessera_metadata::FormatLevel;
use tokio::time::Instant;

use super::TokenRights;
use crate::rights::new_tokens::id_of;
use crate::{CACHED_ITEMS, Error, Result};

/// A stand-in costs the hub a repository, so its answer is believed for so many token lifetimes where nothing else changes.
const ANSWER_LIFETIMES: u32 = 20;

/// What a stand-in last showed this node of each token under each owner, and when.
pub(crate) struct StandIns(Cache<(TokenId, String), (Option<Role>, Instant)>);

impl Default for StandIns {
    fn default() -> Self {
        Self(Cache::new(CACHED_ITEMS))
    }
}

#[tessera_runtime::boxed]
impl TokenRights {
    /// What the hub would give a token in a new repository of this owner's. `None` if it makes none.
    /// If the stand-in `may_stay`, later examinations take it for one of that owner's.
    pub(super) async fn role_in_stand_in(
        &self,
        secret: &str,
        owner: &str,
        may_stay: bool,
    ) -> Result<Option<Role>> {
        // An older node would show it, and migrate it.
        if !self.orders.is_started().await? || !self.metadata.has_format(FormatLevel::FIVE).await? {
            return Ok(None);
        }
        // It goes on if its caller leaves, so that the stand-in is deleted.
        let (rights, secret, owner) = (self.clone(), secret.to_owned(), owner.to_owned());
        let asking = tokio::spawn(async move {
            let shown = rights.legacy.role_in_stand_in(&secret, &owner, may_stay).await?;
            rights.stand_ins.0.insert((id_of(&secret), owner), (shown, Instant::now()));
            Ok(shown)
        });
        asking.await.map_err(|_| Error::Contended)?
    }

    /// Whether the hub would give a token this access there.
    pub(super) async fn may_in_stand_in(
        &self,
        (secret, access): (&str, Access),
        owner: &str,
        may_stay: bool,
    ) -> Result<bool> {
        Ok(gives(self.role_in_stand_in(secret, owner, may_stay).await?, access))
    }

    /// What a stand-in has lately shown, if there has been one.
    pub(super) fn lately_shown(&self, token: TokenId, owner: &str) -> Option<Option<Role>> {
        let (shown, at) = self.stand_ins.0.get(&(token, owner.to_owned()))?;
        (at.elapsed() < self.settings.token_lifetime * ANSWER_LIFETIMES).then_some(shown)
    }

    pub(super) fn lately_lacked(&self, token: TokenId, owner: &str, access: Access) -> bool {
        self.lately_shown(token, owner).is_some_and(|shown| !gives(shown, access))
    }

    /// Examines a token again if it is taken to only read under one of these owners for want of a repository to
    /// try it on, and yet may write in a new one. Returns whether it has.
    pub(crate) async fn settle_by_stand_ins(
        &self,
        token: &Token,
        secret: &str,
        owners: &[&str],
    ) -> Result<bool> {
        let only_reads = |owner: &&&str| token.access_after_switch(owner) == Some(Access::Read);
        let mut doubtful = Vec::new();
        for owner in owners.iter().filter(only_reads).filter(|_| token.needs_trials()) {
            doubtful.extend(
                self.probe(secret, owner, None).await?.0.tried.is_empty().then_some(*owner),
            );
        }
        if doubtful.is_empty() || self.accounts.has_ceiling(token.id()).await? {
            return Ok(false);
        }
        let Some(said) = self.legacy.whoami(secret).await?.filter(|it| !it.reads_only) else {
            return Ok(false);
        };
        let is_a_reader = Some(&Some(Role::Everywhere(Access::Read)));
        let mut has_gained = false;
        for owner in doubtful.into_iter().filter(|it| said.organisations.get(*it) != is_a_reader) {
            if self.may_in_stand_in((secret, Access::Write), owner, true).await? {
                self.tokens_probed.remove(&(token.id(), owner.to_owned()));
                has_gained = true;
            }
        }
        if has_gained {
            self.examine(secret, Some(token), Some(said), None).await?;
        }
        Ok(has_gained)
    }

    /// Whether these `probes`, of which the first is of its user's own name, would take rights from a token only
    /// because the hub has been released and then closed. It would be off before it could relent. That holds even if
    /// the verdict has been withdrawn since.
    pub(super) async fn is_closed_to(
        &self,
        (token, secret): (&Token, &str),
        probes: &[(&str, Probe)],
    ) -> Result<bool> {
        let lowers = |(owner, probe): &(&str, Probe)| match probe.role {
            Some(Role::Everywhere(shown)) => Some(shown) < token.access_after_switch(owner),
            Some(Role::Limited) => token.access_after_switch(owner).is_some(),
            None => false,
        };
        if !probes.iter().any(lowers) {
            return Ok(false);
        }
        let control = self.orders.recent().await?;
        if control.verified.is_none() && !control.was_verified {
            return Ok(false);
        }
        // A user whose role has changed keeps what is her own.
        let (access, (user, own)) = (token.scope.access, &probes[0]);
        Ok(match own.tried.is_empty() {
            // If the hub makes no stand-in, nothing shows that it is closed.
            true => {
                let shown = self.role_in_stand_in(secret, user, false).await?;
                shown.is_some() && !gives(shown, access)
            }
            false => own.tried.iter().all(|(_, shown)| *shown < Some(access)),
        })
    }
}

pub(super) fn gives(role: Option<Role>, access: Access) -> bool {
    matches!(role, Some(Role::Everywhere(shown)) if shown >= access)
}
