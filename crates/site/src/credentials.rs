//! Which of a client's credentials go on to the legacy hub.
//!
//! Invariant: the hub is shown no credential but the client's own, none that Tessera has made, and none
//! whose holder the operator may have kept from what the request does.

use std::sync::atomic::Ordering::Relaxed;

use axum::http::HeaderMap;
use axum::http::header::{AUTHORIZATION, COOKIE};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use tessera_accounts::Origin;
use tessera_gateway::shown_token;
use tessera_hub::{Access, Error as HubError, Repository, RepositoryName, hold};
use tessera_hub_takeover::is_made_here;
use tessera_legacy::LegacyHub;

use crate::route::Action;
use crate::{Result, Visit};

#[tessera_runtime::boxed]
impl Visit {
    pub(crate) async fn remove_forbidden_credentials(
        &self,
        of: &[Repository],
        headers: &mut HeaderMap,
    ) -> Result<()> {
        self.is_ruled_out.store(false, Relaxed);
        // Only the first is judged.
        if let Some(credential) = headers.remove(AUTHORIZATION)
            && self.may_show_authorization(of).await?
        {
            headers.insert(AUTHORIZATION, credential);
        }
        let password = self.caller.is_anonymous().then_some(AUTHORIZATION);
        for name in password.into_iter().chain([COOKIE]) {
            // Only the hub can say whose it is.
            if headers.contains_key(&name) && self.meets_unsettled_limit(of).await? {
                self.is_ruled_out.store(true, Relaxed);
                headers.remove(name);
            }
        }
        Ok(())
    }

    /// False for Tessera's own tokens, and for the hub's wherever the operator has ended their rights.
    async fn may_show_authorization(&self, of: &[Repository]) -> Result<bool> {
        let (caller, headers) = (&self.caller, &self.head.headers);
        if self.shows_our_token() {
            return Ok(false);
        }
        if let Some(token) = shown_token(headers).filter(|_| caller.has_bad_token()) {
            // What the hub knows as a token has been revoked here. Anything else may be a password.
            let known =
                hold(|| async { Ok::<_, HubError>(self.site.legacy.whoami(&token).await?) });
            return Ok(known.await?.is_none());
        }
        let Some(token) = caller.token() else { return Ok(true) };
        let (access, places) = (self.access(), self.places(of));
        let is_ruled_out = match places.is_empty() {
            true => access > token.scope.access || !token.scope.limits.is_empty(),
            false => places.iter().any(|name| caller.is_ruled_out(access, name)),
        };
        let is_ruled_out = is_ruled_out
            || access == Access::Write
                && (hold(|| self.site.hub.accounts().reads_only_in(token.id())).await?.iter())
                    .any(|organisation| self.may_mean(&places, organisation))
            || (self.is_unlisted && caller.has_lowered_role()
                // A new member may be one with such a limit, under another name.
                || of.iter().any(|it| token.is_namesake_of(it.name.owner()) && caller.relies_on_legacy_hub(access, &it.name.to_string(), Origin::Legacy)))
                && self.meets_unsettled_limit(of).await?;
        self.is_ruled_out.store(is_ruled_out, Relaxed);
        Ok(token.adoption.is_some() && !is_ruled_out)
    }

    /// Whether the request may need a role that the hub gives, and a limit here takes away.
    async fn meets_unsettled_limit(&self, of: &[Repository]) -> Result<bool> {
        let is_public = !of.is_empty() && of.iter().all(|it| !(it.private || it.gated));
        if is_public && self.access() == Access::Read {
            return Ok(false);
        }
        let places = self.places(of);
        let is_meant = |organisation: &str| self.may_mean(&places, organisation);
        Ok(hold(|| self.site.hub.accounts().has_unsettled_limit(is_meant)).await?)
    }

    fn may_mean(&self, places: &[String], organisation: &str) -> bool {
        let mut owners = places.iter().filter_map(|it| it.split('/').nth(1));
        self.is_unlisted || owners.any(|it| it.eq_ignore_ascii_case(organisation))
    }

    fn access(&self) -> Access {
        let is_read = self.head.method.is_safe() && self.route.action != Action::OfferPush
            || self.route.action == Action::Fetch
            || self.only_asks;
        if is_read { Access::Read } else { Access::Write }
    }

    /// All that the request is about, each written `KIND/OWNER/NAME`.
    fn places(&self, of: &[Repository]) -> Vec<String> {
        // A missing repository is judged like any other, or the hub's answer would tell them apart.
        let missing = self.route.names.iter().filter(|it| of.is_empty() && !it.is_ownerless());
        let names = of.iter().map(|it| &it.name).chain(missing).chain(&self.new_name);
        names.map(RepositoryName::to_string).chain(self.route.spaces.iter().cloned()).collect()
    }

    /// It may be revoked, or stand in the place of a user's name.
    pub(crate) fn shows_our_token(&self) -> bool {
        let credential = self.head.headers.get(AUTHORIZATION).and_then(|it| it.to_str().ok());
        let text = credential.and_then(|it| it.split_whitespace().last()).unwrap_or_default();
        let pair = STANDARD.decode(text).map(|it| String::from_utf8_lossy(&it).into_owned());
        let is_ours = |secret: &str| {
            let holder = self.site.hub.accounts().authenticate_from_memory(secret);
            is_made_here(secret) || holder.is_some_and(|it| it.is_operator())
        };
        is_ours(text) || pair.is_ok_and(|pair| pair.splitn(2, ':').any(is_ours))
    }
}
