//! Asks the legacy hub about a right that a token's record denies it, where Tessera has authority (`models/lazy_rights.pml`).
//!
//! A record cannot describe a guest or a limited token. One that was known before the switch has blocked it, but one may
//! be shown, or be given its right, only afterwards.
//!
//! Invariant: such a token is let in only until `verify` has passed, only on the hub's yes for that token in that very
//! incarnation, and only once it has been noted there, so that `verify` names it.

use std::time::Duration;

use futures::future::try_join3;
use tessera_accounts::{Access, Caller, Origin};
use tessera_catalog::{Repository, RepositoryName};
use tessera_legacy::{Credential, Error as LegacyError};
use tokio::time::{Instant, timeout};

use super::TokenRights;
use crate::{Obstacle, Reason, Result};

/// A refusal waits no longer for a hub that is down, whose silence would show that the repository exists.
const PATIENCE: Duration = Duration::from_secs(4);

#[tessera_runtime::boxed]
impl TokenRights {
    /// Whether the hub gives the caller this access to a switched repository that it has too.
    pub(crate) async fn appeal(
        &self,
        caller: &Caller,
        ours: &Repository,
        access: Access,
    ) -> Result<bool> {
        let (id, theirs) = (caller.token_id(), ours.for_trials());
        let Some(secret) = caller.secret() else { return Ok(false) };
        if self.orders.is_verified().await? {
            return Ok(false);
        }
        // The operator has said that such tokens may lose their rights.
        let loss = vec![Obstacle::new(Reason::UnknownRights, "")];
        if self.waivers.apply(&theirs.name.to_string(), loss).await?.standing.is_empty() {
            return Ok(false);
        }
        let question = (id, ours.id, access);
        let _first = self.appealed.join(question).await;
        if self.appealed.was_granted_within(question, self.settings.token_lifetime) {
            return Ok(true);
        }
        let began = Instant::now();
        let asking = async {
            Result::<_>::Ok(
                self.is_let_into_their_copy(secret, &theirs, access).await?
                    && !self.contradicts_its_role((caller, secret), &theirs.name, access).await?,
            )
        };
        match timeout(PATIENCE, asking).await {
            Ok(Ok(true)) => {
                self.exceptions.note_guest(&theirs.name, id, access).await?;
                self.appealed.grant(question, began);
                Ok(true)
            }
            Ok(Ok(false)) => {
                self.appealed.forget(question);
                Ok(false)
            }
            Ok(Err(_)) | Err(_) => {
                Ok(self.appealed.was_granted_within(question, self.settings.token_grace))
            }
        }
    }

    async fn is_let_into_their_copy(
        &self,
        secret: &str,
        theirs: &Repository,
        access: Access,
    ) -> Result<bool> {
        let (user, name) = (Credential::User(secret.to_owned()), &theirs.name);
        let shown = async {
            match self.legacy.revision(&user, name, "").await {
                Err(LegacyError::Refused(_)) => Ok(None),
                shown => shown.map(Some),
            }
        };
        let allows = |access| self.legacy.allows(&user, name, access);
        let (shown, reads, writes) =
            try_join3(shown, allows(Access::Read), allows(Access::Write)).await?;
        let Some(shown) = shown.filter(|it| theirs.authority.legacy_id() == Some(&it.id)) else {
            return Ok(false);
        };
        // Its owner may have hidden it here, and then only the right to write there shows anything.
        if access == Access::Read && shown.private && !self.catalog.is_kept_private(&shown.id) {
            return Ok(reads);
        }
        Ok(writes && self.may_commit(secret, name).await?)
    }

    /// Whether the hub gives a token this access anywhere under that owner, although it says that its user lacks the
    /// role. That is no grant. One of the two answers is stale, and the lesser counts.
    async fn contradicts_its_role(
        &self,
        (caller, secret): (&Caller, &str),
        name: &RepositoryName,
        access: Access,
    ) -> Result<bool> {
        Ok(!caller.may_at_most(access, &name.to_string(), Origin::Legacy)
            && !self.lately_lacked(caller.token_id(), name.owner(), access)
            && self.may_in_stand_in((secret, access), name.owner(), false).await?)
    }

    /// Whether the caller's record has changed, on a second look at what they may write under an owner in Tessera.
    pub(crate) async fn reconsider(&self, caller: &Caller, owner: &str) -> Result<bool> {
        let Some((token, secret)) = caller.token().zip(caller.secret()) else { return Ok(false) };
        let mut owners = vec![&*token.user, owner];
        owners.dedup();
        owners.retain(|it| !self.lately_lacked(token.id(), it, Access::Write));
        if token.access_after_switch(owner) != Some(Access::Read)
            || !owners.contains(&owner)
            || !self.orders.is_started().await?
            || self.orders.is_verified().await?
        {
            return Ok(false);
        }
        let settling = self.settle_by_stand_ins(token, secret, &owners);
        Ok(matches!(timeout(PATIENCE, settling).await, Ok(Ok(true))))
    }
}
