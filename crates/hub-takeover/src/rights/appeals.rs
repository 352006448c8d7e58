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
use crate::rights::stand_ins::gives;
use crate::{Obstacle, Reason, Result};

/// A refusal waits no longer for a hub that is down, whose silence would show that the repository exists.
const PATIENCE: Duration = Duration::from_secs(4);

/// What the hub lets a token do in its copy of a repository.
struct Shown {
    is_private: bool,
    reads: bool,
    uploads: bool,
}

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
        let Ok(Ok(shown)) = timeout(PATIENCE, self.shown_by_their_copy(secret, &theirs)).await
        else {
            return Ok(self.appealed.was_granted_within(question, self.settings.token_grace));
        };
        // From here on the caller may know that it exists, so a failure is told.
        if !self.is_borne_out((caller, secret), &theirs.name, shown, access).await? {
            // Whoever may not read may not write.
            for lost in [access, Access::Write] {
                self.appealed.forget((id, ours.id, lost));
            }
            return Ok(false);
        }
        self.exceptions.note_guest(&theirs.name, id, access).await?;
        self.appealed.grant(question, began);
        Ok(true)
    }

    /// `None` if the hub does not show the token this very incarnation.
    async fn shown_by_their_copy(
        &self,
        secret: &str,
        theirs: &Repository,
    ) -> Result<Option<Shown>> {
        let (user, name) = (Credential::User(secret.to_owned()), &theirs.name);
        let shown = async {
            match self.legacy.revision(&user, name, "").await {
                Err(LegacyError::Refused(_)) => Ok(None),
                shown => shown.map(Some),
            }
        };
        let allows = |access| self.legacy.allows(&user, name, access);
        let (shown, reads, uploads) =
            try_join3(shown, allows(Access::Read), allows(Access::Write)).await?;
        Ok(shown.filter(|it| theirs.authority.legacy_id() == Some(&it.id)).map(|it| Shown {
            is_private: it.private && !self.catalog.is_kept_private(&it.id),
            reads,
            uploads,
        }))
    }

    /// Whether what the hub has `shown` is a right, and no habit of that hub's.
    async fn is_borne_out(
        &self,
        (caller, secret): (&Caller, &str),
        name: &RepositoryName,
        shown: Option<Shown>,
        access: Access,
    ) -> Result<bool> {
        let Some(Shown { is_private, reads, uploads }) = shown else { return Ok(false) };
        // Anybody may read a public one, and leave to upload there may be for pull requests.
        if !is_private || !if access == Access::Read { reads } else { uploads } {
            return Ok(false);
        }
        if !caller.may_at_most(access, &name.to_string(), Origin::Legacy) {
            let elsewhere = match self.lately_shown(caller.token_id(), name.owner()) {
                Some(elsewhere) if !gives(elsewhere, access) => elsewhere,
                _ => self.role_in_stand_in(secret, name.owner(), false).await?,
            };
            // A right beyond its role is a grant only if the token lacks it elsewhere, or else one answer is stale. And
            // leave to upload shows something only if the hub withholds it from this token where that may read.
            if gives(elsewhere, access)
                || access == Access::Write && !gives(elsewhere, Access::Read)
            {
                return Ok(false);
            }
        }
        Ok(access == Access::Read || self.may_commit(secret, name).await?)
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
