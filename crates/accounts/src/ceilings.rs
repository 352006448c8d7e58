//! What the operator has taken from legacy tokens and their users.
//!
//! Invariant: no answer of the legacy hub's raises a ceiling. Each lies in a table of its own, which
//! neither an adoption nor an earlier release writes, and is applied whenever a token is read.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record};

use crate::{
    Access, Account, Accounts, Error, Extent, Limit, MAX_ATTEMPTS, Result, Token, TokenId, Vouched,
};

/// Where the operator has said that one token may only read, or may work at all.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TokenCeiling {
    reads_only: bool,
    reads_only_in: BTreeSet<String>,
    /// Empty if its scope has not been stated.
    limits: Vec<Limit>,
}

impl Record for TokenCeiling {
    const TABLE: &'static str = "token-ceiling";
}

impl TokenCeiling {
    pub(crate) fn apply_to(&self, token: &mut Token) {
        let Some(adoption) = &mut token.adoption else { return };
        for organisation in &self.reads_only_in {
            adoption.lower(organisation, Some(Access::Read));
        }
        if !self.limits.is_empty() {
            adoption.extent = Extent::Stated;
            token.scope.limits.clone_from(&self.limits);
        }
        if self.reads_only {
            token.scope.access = Access::Read;
        }
    }
}

/// The organisations from which the operator has ever removed one user. A role in the user's account
/// counts instead while it lasts, so whatever moment a backup has of the account, one of the two holds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Removals(pub(crate) BTreeSet<String>);

impl Record for Removals {
    const TABLE: &'static str = "member-removals";
}

impl Accounts {
    /// Makes it last wherever the operator says of a token that it may only read, or may work at all.
    pub(crate) async fn lower_ceiling(&self, id: TokenId, stated: &Vouched) -> Result<()> {
        self.change_ceiling(&self.ceiling_key(id), |ceiling| {
            ceiling.reads_only |= stated.access == Some(Access::Read);
            let readers = stated.roles.iter().filter(|(_, role)| **role == Some(Access::Read));
            ceiling.reads_only_in.extend(readers.map(|(name, _)| name.clone()));
            if !stated.limits.is_empty() {
                ceiling.limits.clone_from(&stated.limits);
            }
        })
        .await
    }

    /// Records that a user is to be kept out of these organisations.
    pub(crate) async fn note_removals(&self, user: &str, from: &BTreeSet<String>) -> Result<()> {
        let add = |Removals(names): &mut Removals| names.extend(from.iter().cloned());
        self.change_ceiling(&self.removals_key(user), add).await
    }

    /// To be called before a token's record names another user, as it does after a rename on the legacy
    /// hub. What the operator took from the old name goes with the token.
    pub(crate) async fn carry_ceilings(&self, token: &Token, new_name: &str) -> Result<()> {
        if let Some(Account::User { roles, local }) = self.account(&token.user).await? {
            let is_shared = |name: &&String| !local.contains(*name) && !local.contains(&token.user);
            self.change_ceiling(&self.ceiling_key(token.id()), |ceiling| {
                ceiling.reads_only_in.extend(roles.reads.iter().filter(is_shared).cloned());
            })
            .await?;
        }
        self.note_removals(new_name, &self.read_member(token.clone()).await?.removals.0).await
    }

    async fn change_ceiling<R: Record + Clone + Default + PartialEq>(
        &self,
        key: &Key<R>,
        change: impl Fn(&mut R),
    ) -> Result<()> {
        for _ in 0..MAX_ATTEMPTS {
            let (old, version) =
                self.metadata.get(key).await?.map(|it| (it.value, it.version)).unzip();
            let old = old.unwrap_or_default();
            let mut new = old.clone();
            change(&mut new);
            if new == old {
                return Ok(());
            }
            let outcome = self.metadata.put_if(key, version, &new).await;
            self.recent.forget_all();
            if outcome?.is_committed() {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// It is in the token's partition, so that one call reads both.
    pub(crate) fn ceiling_key(&self, id: TokenId) -> Key<TokenCeiling> {
        Key::new(self.token_key(id).partition()).with(id)
    }

    /// Likewise, this is in the partition of the user's account.
    pub(crate) fn removals_key(&self, user: &str) -> Key<Removals> {
        Key::new(self.account_key(user).partition()).with(user)
    }
}
