//! Tells a member who lacks single repositories of an organisation from a token that has a limit of its own.
//!
//! A limit leaves a token no rights of its own wherever Tessera has authority, since nothing shows how far it reaches. So
//! where an organisation's repositories disagree, the hub is asked what the token would get in a new one (`stand_ins.rs`).
//! That is its user's role, and the rest are exceptions. After a loss in one that has switched, the token is tried
//! everywhere again, and loses only what is refused (`models/lazy_rights.pml`). Any other is found by its sweep.
//!
//! Invariant: a refusal is put down to the repository only while the token is untried there, so it gives no right
//! in that one. One under the user's own name is a limit all the same.

use std::time::Duration;

use tessera_accounts::{Access, Token};
use tessera_catalog::{Repository, RepositoryName};
use tessera_legacy::{Probe, Role};
use tessera_metadata::FormatLevel;

use super::TokenRights;
use crate::Result;
use crate::rights::new_tokens::id_of;
use crate::rights::swept_lists::SweptList;

/// Far longer than a node takes to hear of the start.
const ORDERS_DELAY: Duration = Duration::from_secs(30);

#[tessera_runtime::boxed]
impl TokenRights {
    /// Leaves out of the organisations' `probes` the refusals that are single losses. Returns whether one is new
    /// in a repository that has switched.
    pub(super) async fn discount_single_losses(
        &self,
        (token, secret): (Option<&Token>, &str),
        probes: &mut [(&str, Probe)],
    ) -> Result<bool> {
        let Some(started) = self.orders.recent().await?.started else { return Ok(false) };
        // No stand-in could be made for an examination before the start.
        let is_settled_as_limited = |it: &Token| {
            it.has_unknown_limits()
                && it.adoption.as_ref().is_some_and(|it| it.checked_at > started + ORDERS_DELAY)
        };
        let mut has_new_loss = false;
        for (owner, probe) in probes.iter_mut().filter(|it| it.1.role == Some(Role::Limited)) {
            if token.is_some_and(|it| !it.needs_trials() || is_settled_as_limited(it))
                || !self.metadata.has_format(FormatLevel::SIX).await?
            {
                break;
            }
            let Some(role) = self.role_beside_exceptions((token, secret), owner, probe).await?
            else {
                continue;
            };
            for (name, access) in probe.tried.iter().filter(|it| it.1 < Some(role)) {
                has_new_loss |=
                    !is_known_loss(token, name, *access) && self.has_switched(name).await?;
            }
            probe.role = Some(Role::Everywhere(role));
            probe.tried.retain(|(_, access)| *access >= Some(role));
        }
        Ok(has_new_loss)
    }

    /// The user's role, if the repositories in which a `probe` has shown more or less are exceptions.
    async fn role_beside_exceptions(
        &self,
        (token, secret): (Option<&Token>, &str),
        owner: &str,
        probe: &Probe,
    ) -> Result<Option<Access>> {
        let had = token.and_then(|it| it.access_after_switch(owner));
        let mut is_news = false;
        for (name, access) in probe.tried.iter().filter(|it| it.1 < had) {
            is_news |= !is_known_loss(token, name, *access) && self.has_switched(name).await?;
        }
        let is_usual = |(name, access): &(RepositoryName, _)| {
            *access == had || is_known_loss(token, name, *access)
        };
        // A sample of nothing but losses would hide a change of role.
        if had.is_some()
            && probe.tried.iter().all(is_usual)
            && probe.tried.iter().any(|it| it.1 == had)
        {
            return Ok(had);
        }
        let usual = Some(had.map_or(Role::Limited, Role::Everywhere));
        let shown = match self.lately_shown(id_of(secret), owner) {
            Some(shown) if shown.is_none() || !is_news && shown == usual => shown,
            _ => self.role_in_stand_in(secret, owner, false).await?,
        };
        Ok(match shown {
            Some(Role::Everywhere(role)) => Some(role),
            Some(Role::Limited) => None,
            // The hub makes none. A token that has passed its trials had no limit, and keeps what the hub still gives it.
            None => {
                let has_passed = token
                    .is_some_and(|it| it.has_single_losses() || is_news && it.untried().is_none());
                had.filter(|_| has_passed).min(probe.tried.iter().filter_map(|it| it.1).max())
            }
        })
    }

    /// Whether the hub's repository of this name has switched, whatever it is called here by now.
    async fn has_switched(&self, name: &RepositoryName) -> Result<bool> {
        let is_its_copy =
            |it: Repository| it.authority.is_switched() && it.authority.legacy_id().is_some();
        if self.catalog.lookup(name).await?.is_some_and(is_its_copy) {
            return Ok(true);
        }
        let Some(list) = SweptList::of(&self.metadata, name.owner()).await? else {
            return Ok(false);
        };
        Ok(!list.among(std::slice::from_ref(name)).await?.is_empty())
    }
}

/// Whether a token's record already leaves it no more than this `access` in a repository.
fn is_known_loss(token: Option<&Token>, name: &RepositoryName, access: Option<Access>) -> bool {
    let left = token.filter(|it| it.has_single_losses()).and_then(Token::untried);
    left.is_some_and(|it| it.limit(name.owner(), Some(&name.to_string())) <= access)
}
