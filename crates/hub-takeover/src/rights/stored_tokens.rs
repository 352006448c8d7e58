//! The text of each legacy token, encrypted, so that a worker can show it to the legacy hub.
//!
//! A token may never be shown to a gateway again before the hub is off. It is listed under its user
//! and each of their organisations, until a node has gone without the hub.
//! `access_probes.rs` and `revocations.rs` have what the hub is asked.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_accounts::{Accounts, StoredToken, Token, TokenId};
use tessera_metadata::{Key, Metadata, Record};

use crate::{Error, MAX_ATTEMPTS, Result};

/// One token's encrypted text, as it is listed under one owner.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(crate) token: StoredToken,
    /// Whether its record says what it may do in that owner's repositories.
    pub(crate) is_tried: bool,
}

impl Record for Entry {
    /// Earlier releases kept only the tokens that were untried.
    // A token is noted under its owners before its own record is written.
    const TABLE: &'static str =
        tessera_metadata::table!("migration-untried-token", ByField(0, 0), copied_last = 140);
    const REPEATABLE: bool = true;
}

pub(crate) struct StoredTokens {
    metadata: Metadata,
    accounts: Accounts,
}

#[tessera_runtime::boxed]
impl StoredTokens {
    pub(crate) fn new(metadata: Metadata, accounts: Accounts) -> Self {
        Self { metadata, accounts }
    }

    /// Lists a token under an owner, and leaves it untried if it is listed so.
    pub(crate) async fn keep(&self, owner: &str, secret: &str) -> Result<()> {
        self.change(owner, secret, |is_tried| is_tried.unwrap_or(true)).await.map(drop)
    }

    /// Lists a token as one that no repository of this owner was there to try.
    pub(crate) async fn note_untried(&self, owner: &str, secret: &str) -> Result<()> {
        self.change(owner, secret, |_| false).await.map(drop)
    }

    /// Lists a token as untried, unless it is listed already. Returns whether it was not.
    pub(crate) async fn note_new(&self, owner: &str, secret: &str) -> Result<bool> {
        // A request is waiting, and the entry is seldom there, so it is not read first.
        if let Some(token) = self.accounts.keep(secret) {
            let (key, entry) = (self.list(owner).with(token.id), Entry { token, is_tried: false });
            if self.metadata.put_if(&key, None, &entry).await?.is_committed() {
                return Ok(true);
            }
        }
        self.change(owner, secret, |is_tried| is_tried.unwrap_or(false)).await
    }

    /// To be called once the token's record says what trying it has shown.
    pub(crate) async fn note_tried(&self, owner: &str, token: TokenId) -> Result<()> {
        let key = self.list(owner).with(token);
        if let Some(listed) = self.metadata.get(&key).await?.filter(|it| !it.value.is_tried) {
            self.metadata.put(&key, &Entry { is_tried: true, ..listed.value }).await?;
        }
        Ok(())
    }

    pub(crate) async fn of(&self, owner: &str) -> Result<Vec<Entry>> {
        let entries = self.metadata.scan_all(self.list(owner));
        Ok(entries.map_ok(|(_, entry)| entry.value).try_collect().await?)
    }

    /// The text of one token, if it is kept and this node can decrypt it.
    pub(crate) async fn text_of(&self, token: &Token) -> Result<Option<String>> {
        let entry = self.metadata.get(&self.list(&token.user).with(token.id())).await?;
        Ok(entry.and_then(|entry| self.accounts.recall(&entry.value.token)))
    }

    /// Whether [`Self::text_of`] would give it, or lately would have.
    pub(crate) async fn seems_readable(&self, token: &Token) -> Result<bool> {
        let entry = self.metadata.glance().get(&self.list(&token.user).with(token.id())).await?;
        Ok(entry.is_some_and(|entry| self.accounts.recall(&entry.value.token).is_some()))
    }

    /// Every token, with its text if this node can decrypt that. This reads every partition.
    pub(crate) async fn all(&self) -> Result<BTreeMap<TokenId, Option<String>>> {
        let mut entries = self.metadata.scan_table::<Entry>();
        let mut secrets = BTreeMap::<_, Option<String>>::new();
        while let Some((_, entry)) = entries.try_next().await? {
            let secret = secrets.entry(entry.value.token.id).or_default();
            *secret = secret.take().or_else(|| self.accounts.recall(&entry.value.token));
        }
        Ok(secrets)
    }

    /// Deletes them all, since nobody will show them to the hub again.
    pub(crate) async fn destroy(metadata: &Metadata) -> Result<()> {
        let keys = metadata.scan_table::<Entry>().map_ok(|(key, _)| key.partition());
        for partition in keys.try_collect::<BTreeSet<_>>().await? {
            metadata.delete_all(Key::<Entry>::new(partition)).await?;
        }
        Ok(())
    }

    /// Returns false if the entry was as it should be.
    async fn change(
        &self,
        owner: &str,
        secret: &str,
        is_tried: impl Fn(Option<bool>) -> bool,
    ) -> Result<bool> {
        let Some(token) = self.accounts.keep(secret) else { return Ok(true) };
        let key = self.list(owner).with(token.id);
        for _ in 0..MAX_ATTEMPTS {
            let (old, version) =
                self.metadata.get(&key).await?.map(|it| (it.value, it.version)).unzip();
            let is_tried = is_tried(old.as_ref().map(|old| old.is_tried));
            let new = Entry { token: token.clone(), is_tried };
            let is_change = old.as_ref() != Some(&new);
            if !is_change || self.metadata.put_if(&key, version, &new).await?.is_committed() {
                return Ok(is_change);
            }
        }
        Err(Error::Contended)
    }

    fn list(&self, owner: &str) -> Key<Entry> {
        Key::new(self.metadata.partition_of(owner.as_bytes())).with(owner).with([0])
    }
}
