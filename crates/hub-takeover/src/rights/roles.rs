//! Asks the legacy hub about a role that the operator wants to lower.
//!
//! Invariant: until the hub is off, it alone gives its users' roles. A limit here would go by a name, which its
//! user can change there, and would miss every credential that only the hub can judge.

use tessera_accounts::{Access, TokenId};
use tessera_legacy::{Credential, Role};

use super::TokenRights;
use crate::attachment::turned_off::CLAIM_TIMEOUT;
use crate::{Attachment, Migration, Result};

/// What the legacy hub says to a lower role.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Agreement {
    /// It gives the user no more than that.
    Given,
    /// It gives them more.
    Refused,
    /// It fails, or no token that we know shows the role.
    Unknown,
    /// It has been released and is off.
    Needless,
}

#[tessera_runtime::boxed]
impl Migration {
    /// Whether the legacy hub gives a user at most this role in an organisation, going by their tokens.
    pub async fn agreement_to(
        &self,
        (organisation, user): (&str, &str),
        most: Option<Access>,
    ) -> Result<Agreement> {
        let rights = &self.rights;
        if rights.availability.is_silent(CLAIM_TIMEOUT).await {
            let is_needed = Attachment::is_needed(&rights.metadata).await?;
            return Ok(if is_needed { Agreement::Unknown } else { Agreement::Needless });
        }
        let entries = rights.kept_tokens.of(user).await?;
        for entry in &entries {
            if let Some(secret) = rights.accounts.recall(&entry.token)
                && rights.is_still_a_guest((entry.token.id, &secret), organisation, most).await?
            {
                return Ok(Agreement::Refused);
            }
        }
        for entry in entries {
            let Some(secret) = rights.accounts.recall(&entry.token) else { continue };
            match rights.role_shown_by((entry.token.id, &secret), organisation, user).await {
                Ok(Some((least, _))) if least > most => return Ok(Agreement::Refused),
                Ok(Some((_, highest))) if highest <= most => return Ok(Agreement::Given),
                Ok(_) => {}
                Err(error) => {
                    tracing::warn!(%error, user, "cannot ask the legacy hub about a role")
                }
            }
        }
        Ok(Agreement::Unknown)
    }
}

impl TokenRights {
    /// Whether the hub still gives a token more than this in a repository where it has been seen to pass its role.
    async fn is_still_a_guest(
        &self,
        (id, secret): (TokenId, &str),
        owner: &str,
        most: Option<Access>,
    ) -> Result<bool> {
        let user = Credential::User(secret.to_owned());
        for (name, access) in self.exceptions.places_of(owner, id).await? {
            if Some(access) > most
                && self.legacy.allows(&user, &name, access).await?
                && !self.legacy.allows(&Credential::Anonymous, &name, access).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The lowest and the highest that a user's role may be. `None` if the token shows nothing of it.
    async fn role_shown_by(
        &self,
        (id, secret): (TokenId, &str),
        organisation: &str,
        user: &str,
    ) -> Result<Option<(Option<Access>, Option<Access>)>> {
        let Some(identity) = self.whose(id, secret).await?.filter(|it| it.user == user) else {
            return Ok(None);
        };
        let exactly = |access| Some((Some(access), Some(access)));
        let mut roles = identity.organisations.iter();
        match roles.find(|(name, _)| name.eq_ignore_ascii_case(organisation)) {
            // A hub may keep from a limited token the organisations that it does not cover.
            None => return Ok((!identity.is_limited).then_some((None, None))),
            Some((_, Some(Role::Everywhere(access)))) => return Ok(exactly(*access)),
            Some(_) => {}
        }
        let record = self.accounts.token(id).await?.filter(|it| !it.has_unknown_limits());
        let writes = !(identity.reads_only || identity.is_limited)
            && record.is_some_and(|it| it.scope.access == Access::Write);
        Ok(match self.probe_hub(secret, organisation, None).await?.role {
            // A token that writes nowhere is refused whatever its user's role.
            Some(Role::Everywhere(access)) if access == Access::Write || writes => exactly(access),
            _ => Some((Some(Access::Read), Some(Access::Write))),
        })
    }
}
