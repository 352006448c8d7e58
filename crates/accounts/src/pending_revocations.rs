//! Rights that the legacy hub has just revoked from a token, held in memory until the change has been stored.
//!
//! Invariant: a node that has heard the hub take a right away no longer grants it, even if the
//! metadata is full or slow. Nothing here ever gives a right.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessera_runtime::Timestamp;

use crate::{
    Access, Accounts, ReportedRights, Result, RightsAccuracy, Token, TokenId, UnverifiedScope,
};

/// The legacy hub's answer to one check of a token.
#[derive(Clone)]
pub(crate) struct TokenCheck {
    /// `None` if the hub does not know the token.
    vouched: Option<ReportedRights>,
    /// When the token's record was last checked, as it stood then. A later check replaces this answer.
    record_checked_at: Timestamp,
}

/// What the legacy hub allows one of its tokens, by the token's record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LegacyRights {
    access: Access,
    roles: BTreeMap<String, Option<Access>>,
    is_limited: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    expires: Option<Timestamp>,
    /// Where it is untried, if the hub has taken single repositories from it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    losses: Option<UnverifiedScope>,
}

impl Token {
    /// `None` unless the legacy hub knows it.
    pub fn legacy_rights(&self) -> Option<LegacyRights> {
        let adoption = self.adoption.as_ref().filter(|it| !it.disowned)?;
        let roles = adoption.roles();
        let roles = roles.iter().map(|(name, role)| (name.to_owned(), Some(role))).collect();
        Some(LegacyRights {
            access: self.scope.access,
            roles,
            is_limited: self.has_unknown_limits(),
            expires: self.scope.expires,
            losses: adoption.has_single_losses.then(|| adoption.untried.clone()),
        })
    }
}

#[tessera_runtime::boxed]
impl Accounts {
    /// Leaves a token no more than the legacy hub had `left` it at this time, unless its record is as new.
    pub async fn narrow_if_older(
        &self,
        id: TokenId,
        as_of: Timestamp,
        left: Option<&LegacyRights>,
    ) -> Result<()> {
        let narrow = |token: Token| match token.adoption.as_ref().map(|it| it.checked_at) {
            Some(record_checked_at) if record_checked_at < as_of => {
                let vouched = left.cloned().map(
                    |LegacyRights { access, roles, is_limited, expires, .. }| {
                        let (user, access) = (token.user.clone(), Some(access));
                        ReportedRights {
                            user,
                            access,
                            roles,
                            is_limited,
                            expires,
                            ..ReportedRights::default()
                        }
                    },
                );
                let mut token = TokenCheck { vouched, record_checked_at }.narrow(token);
                if let Some((adoption, losses)) =
                    token.adoption.as_mut().zip(left.and_then(|it| it.losses.as_ref()))
                {
                    adoption.has_single_losses = true;
                    adoption.untried.include(losses);
                }
                token
            }
            _ => token,
        };
        self.change_token(id, |old| old.map(narrow)).await.map(drop)
    }

    /// Takes from a token, on this node and at once, whatever the hub no longer vouches for. Returns
    /// whether that is anything.
    pub fn heed(&self, record: &Token, vouched: Option<&ReportedRights>) -> bool {
        let Some(adoption) = &record.adoption else { return false };
        let heard =
            TokenCheck { vouched: vouched.cloned(), record_checked_at: adoption.checked_at };
        let takes_away = heard.narrow(record.clone()) != *record;
        if takes_away {
            self.recent.heard.insert(record.id(), heard);
            self.recent.forget(record.id());
        } else if vouched.is_some() {
            // The hub knows the token after all.
            self.recent.heard.remove_if(&record.id(), |earlier| earlier.vouched.is_none());
        }
        takes_away
    }

    /// A token's record, less what this node has heard since.
    pub(crate) async fn token_as_heard(&self, id: TokenId) -> Result<Option<Token>> {
        // In this order, an answer that is stored meanwhile is found in one place or the other.
        let (heard, token) = (self.recent.heard.get(&id), self.token(id).await?);
        Ok(match heard {
            Some(heard) => token.map(|token| heard.narrow(token)),
            None => token,
        })
    }
}

impl TokenCheck {
    fn narrow(&self, mut token: Token) -> Token {
        let adoption = token.adoption.as_mut().filter(|it| it.checked_at == self.record_checked_at);
        let Some(adoption) = adoption else { return token };
        let Some(vouched) = self.vouched.as_ref().filter(|it| it.user == token.user) else {
            adoption.disowned = true;
            return token;
        };
        for (organisation, had) in adoption.roles().iter() {
            let most = vouched.roles.get(organisation).map(|role| role.unwrap_or(had));
            adoption.lower(organisation, most);
        }
        if vouched.is_limited && adoption.extent == RightsAccuracy::Whole {
            adoption.extent = RightsAccuracy::Unknown;
        }
        token.scope.access = token.scope.access.min(vouched.access.unwrap_or(token.scope.access));
        token.scope.expires = token.scope.expires.into_iter().chain(vouched.expires).min();
        token
    }
}
