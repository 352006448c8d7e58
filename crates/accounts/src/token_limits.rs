//! The limits that the operator has set on single legacy tokens. `role_overrides.rs` has the same for their
//! users.
//!
//! Invariant: no answer of the legacy hub's raises a ceiling. Each lies in a table of its own, which
//! neither an adoption nor an earlier release writes, and is applied whenever a token is read.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record};

use crate::{
    Access, Accounts, Error, Limit, MAX_ATTEMPTS, ReportedRights, Result, RightsAccuracy, Token,
    TokenId,
};

/// The operator's limits on one token: where it may only read, and where it may be used at all.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TokenCeiling {
    reads_only: bool,
    reads_only_in: BTreeSet<String>,
    /// Empty if its scope has not been stated.
    limits: Vec<Limit>,
}

impl Record for TokenCeiling {
    // It is written before its token.
    const TABLE: &'static str = tessera_metadata::table!("token-ceiling", ByKey, copied_last = 70);
}

impl TokenCeiling {
    pub(crate) fn apply_to(&self, token: &mut Token) {
        let Some(adoption) = &mut token.adoption else { return };
        for organisation in &self.reads_only_in {
            adoption.lower(organisation, Some(Access::Read));
        }
        if !self.limits.is_empty() {
            adoption.extent = RightsAccuracy::Stated;
            token.scope.limits.clone_from(&self.limits);
        }
        if self.reads_only {
            token.scope.access = Access::Read;
        }
    }
}

#[tessera_runtime::boxed]
impl Accounts {
    /// Makes it last wherever the operator says of a token that it may only read, or may work at all.
    pub async fn lower_ceiling(&self, id: TokenId, stated: &ReportedRights) -> Result<()> {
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

    /// The organisations in which the operator has said that this token may only read.
    pub async fn reads_only_in(&self, id: TokenId) -> Result<BTreeSet<String>> {
        let ceiling = self.metadata.get(&self.ceiling_key(id)).await?;
        Ok(ceiling.map(|it| it.value.reads_only_in).unwrap_or_default())
    }

    /// Whether the operator has set any limit on this token.
    pub async fn has_ceiling(&self, id: TokenId) -> Result<bool> {
        Ok(self.metadata.get(&self.ceiling_key(id)).await?.is_some())
    }

    pub(crate) async fn change_ceiling<R: Record + Clone + Default + PartialEq>(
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
}
