//! Tells a member who loses single repositories of an organisation from a token that has a limit of its own.
//!
//! A limit ends a token's rights wherever Tessera has authority, since nothing shows how far it reaches. But a token
//! that has passed its trial in a repository had no limit there. If the hub later refuses it that one and still allows
//! the organisation's others, it is tried everywhere again, and loses only what is refused (`models/lazy_rights.pml`).
//!
//! Invariant: a refusal is put down to the repository only while the token is untried there, so it gives no right
//! in that one. One under the user's own name, or in half of an owner's repositories, is a limit all the same.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use tessera_accounts::{Access, Token};
use tessera_catalog::{Kind, RepositoryName};
use tessera_legacy::{Listed, Probe, Role};
use tessera_metadata::FormatLevel;

use super::TokenRights;
use crate::Result;
use crate::rights::trials::Trial;

/// How many repositories that have not switched may speak for a token.
const OTHERS_TRIED: usize = 32;

#[tessera_runtime::boxed]
impl TokenRights {
    /// Leaves out of the organisations' `probes` the refusals that are single losses. Returns whether one is new.
    pub(super) async fn discount_single_losses(
        &self,
        token: &Token,
        probes: &mut [(&str, Probe)],
    ) -> Result<bool> {
        let mut has_new_loss = false;
        for (owner, probe) in probes.iter_mut().filter(|it| it.1.role == Some(Role::Limited)) {
            let Some(had) = token.access_after_switch(owner) else { continue };
            let Some(role) = role_beside_losses(token, had, probe) else { continue };
            if !token.needs_trials() || !self.metadata.has_format(FormatLevel::SIX).await? {
                continue;
            }
            let mut is_new = false;
            for (name, access) in probe.tried.iter().filter(|it| it.1 < Some(role.min(had))) {
                is_new |= self.has_passed_more(token, name, *access).await?;
            }
            if is_new || token.has_single_losses() {
                probe.role = Some(Role::Everywhere(role));
                probe.tried.retain(|(_, access)| *access >= Some(role));
                has_new_loss |= is_new;
            }
        }
        Ok(has_new_loss)
    }

    /// Whether the hub refuses a token this access in half of an owner's repositories, where so many of those that
    /// were `tried` have `refused` and `passed` it. They may be the few that have switched, so some others count too.
    pub(super) async fn is_mostly_refused(
        &self,
        (secret, access): (&str, Access),
        owner: &str,
        tried: &BTreeSet<String>,
        (mut refused, mut passed): (usize, usize),
    ) -> Result<bool> {
        if refused < passed {
            return Ok(false);
        }
        let pages = Kind::ALL.map(|kind| self.lookups.list_page(kind, Some(owner), None));
        let pages = try_join_all(pages).await?;
        let others = pages.iter().flat_map(|it| &it.items).filter_map(Listed::repository);
        let others =
            others.filter(|it| it.name.owner() == owner && !tried.contains(&it.name.to_string()));
        for other in Vec::from_iter(others.take(OTHERS_TRIED)) {
            let trial = self.try_on(secret, &other.name, access).await?;
            refused += usize::from(trial == Trial::Failed);
            passed += usize::from(trial == Trial::Shown(Some(access)));
        }
        Ok(refused >= passed)
    }

    /// Whether a trial has shown more than this `access` in the hub's repository of this name.
    async fn has_passed_more(
        &self,
        token: &Token,
        name: &RepositoryName,
        access: Option<Access>,
    ) -> Result<bool> {
        let Some(adoption) = token.adoption.as_ref().filter(|it| it.was_tried) else {
            return Ok(false);
        };
        let (untried, owner) = (&adoption.untried, name.owner());
        if untried.owners.contains_key(owner)
            || untried.limit(owner, Some(&name.to_string())) <= access
        {
            return Ok(false);
        }
        let Some(found) = self.catalog.lookup(name).await? else { return Ok(false) };
        let ours = self.catalog.follow_to_the_end(found.id).await?.map(|it| it.for_trials());
        Ok(ours.is_some_and(|it| {
            it.name == *name
                && it.authority.legacy_id().is_some()
                && it.authority.is_switched()
                && !it.awaits_trials
        }))
    }
}

/// The role that a probe shows, if its refusals are single losses. The hub may have changed the one that the token `had`.
fn role_beside_losses(token: &Token, had: Access, probe: &Probe) -> Option<Access> {
    let is_lost = |name: &RepositoryName| {
        token.untried().is_some_and(|it| it.repositories.contains_key(&name.to_string()))
    };
    // More in one repository than in another is a grant, and no promotion.
    match probe.tried.iter().any(|(name, access)| *access == Some(had) && !is_lost(name)) {
        true => Some(had),
        false => probe.tried.iter().filter_map(|(_, access)| *access).max(),
    }
}
