//! Legacy tokens that could not be tried under an owner, because that owner had no repository.
//!
//! Invariant: no repository switches while a token is listed here under its owner, unless the
//! operator waives that. The worker first tries the token on that repository. Otherwise a token that
//! the hub limits without saying so would gain all its user's rights at the switch.
//!
//! The token may never be shown to a gateway again before then, so its text is kept, encrypted.

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_accounts::{Accounts, KeptToken, TokenId};
use tessera_metadata::{Key, Metadata, Record, Transaction};

use crate::Result;

#[derive(Serialize, Deserialize)]
struct UntriedToken(KeptToken);

impl Record for UntriedToken {
    const TABLE: &'static str = "migration-untried-token";
    const REPEATABLE: bool = true;
}

pub(crate) struct UntriedTokens {
    metadata: Metadata,
    accounts: Accounts,
}

impl UntriedTokens {
    pub(crate) fn new(metadata: Metadata, accounts: Accounts) -> Self {
        Self { metadata, accounts }
    }

    /// Lists a token under an owner. Returns false if this node has no key to encrypt it with.
    pub(crate) async fn add(&self, owner: &str, secret: &str) -> Result<bool> {
        let Some(kept) = self.accounts.keep(secret) else { return Ok(false) };
        let key = self.list(owner).with(kept.id);
        if self.metadata.get(&key).await?.is_none_or(|listed| listed.value.0 != kept) {
            self.metadata.put(&key, &UntriedToken(kept)).await?;
        }
        Ok(true)
    }

    /// To be called once the token's record says what trying it has shown.
    pub(crate) async fn remove(&self, owner: &str, token: TokenId) -> Result<()> {
        let key = self.list(owner).with(token);
        if self.metadata.get(&key).await?.is_some() {
            let mut transaction = Transaction::new(key.partition());
            transaction.delete(&key);
            let _unconditional = self.metadata.commit(transaction).await?;
        }
        Ok(())
    }

    pub(crate) async fn of(&self, owner: &str) -> Result<Vec<KeptToken>> {
        let entries = self.metadata.scan_all(self.list(owner));
        Ok(entries.map_ok(|(_, entry)| entry.value.0).try_collect().await?)
    }

    fn list(&self, owner: &str) -> Key<UntriedToken> {
        Key::new(self.metadata.partition_of(owner.as_bytes())).with(owner).with([0])
    }
}
