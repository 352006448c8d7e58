//! The text of each legacy token, encrypted, so that a worker can show it to the legacy hub.
//!
//! A token may never be shown to a gateway again before the hub is off. It is listed under its user
//! and each of their organisations, until a node has gone without the hub.
//! `sweep.rs` and `revocations.rs` have what the hub is asked.

use std::collections::{BTreeMap, BTreeSet};

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tessera_accounts::{Accounts, StoredToken, Token, TokenId};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Metadata, Record};

use crate::{Error, MAX_ATTEMPTS, Result};

/// There are 256 such lists.
const UNIDENTIFIED_IN_A_LIST: usize = 16;

/// In the place of an owner. No account can have this name.
fn nobody_for(token: TokenId) -> String {
    format!("?{:02x}", token.0[0])
}

/// One token's encrypted text, as it is listed under one owner.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(crate) token: StoredToken,
    /// Whether a sweep is to try it for writing before it reads its record. This only spares work.
    pub(crate) seems_to_write: bool,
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

    /// Lists a token under an owner, just before its record is written.
    pub(crate) async fn keep(&self, owner: &str, secret: &str) -> Result<()> {
        self.change(owner, secret, |writes| writes.unwrap_or(true)).await.map(drop)
    }

    /// Lists a token that has no record, so that a sweep examines it if no gateway has. Returns false if it was
    /// listed already.
    pub(crate) async fn note_new(&self, owner: &str, secret: &str) -> Result<bool> {
        // A request is waiting, and the entry is seldom there, so it is not read first.
        if let Some(token) = self.accounts.keep(secret) {
            let (key, entry) =
                (self.list(owner).with(token.id), Entry { token, seems_to_write: false });
            if self.metadata.put_if(&key, None, &entry).await?.is_committed() {
                return Ok(true);
            }
        }
        self.change(owner, secret, |writes| writes.unwrap_or(false)).await
    }

    /// Lists a token of which the hub has failed to say whose it is, so that `verify` asks. Anybody can make
    /// those up, so there is room for only a few thousand.
    pub(crate) async fn note_unidentified(&self, secret: &str) -> Result<()> {
        let owner = nobody_for(TokenId::of(Sha256::of(secret.as_bytes())));
        if self.first(&owner, UNIDENTIFIED_IN_A_LIST).await?.len() < UNIDENTIFIED_IN_A_LIST {
            self.note_new(&owner, secret).await?;
        }
        Ok(())
    }

    /// Frees that room, once the hub has answered and the token is listed under its user if it has one.
    pub(crate) async fn forget_unidentified(&self, id: TokenId) -> Result<()> {
        let key = self.list(&nobody_for(id)).with(id);
        if self.metadata.get(&key).await?.is_some() {
            self.metadata.delete(&key).await?;
        }
        Ok(())
    }

    /// Sets [`Entry::seems_to_write`].
    pub(crate) async fn hint(&self, owner: &str, secret: &str, writes: bool) -> Result<()> {
        self.change(owner, secret, |_| writes).await.map(drop)
    }

    pub(crate) fn under(&self, owner: &str) -> BoxStream<'static, Result<Entry>> {
        self.metadata.scan_all(self.list(owner)).map_ok(|(_, it)| it.value).err_into().boxed()
    }

    pub(crate) async fn of(&self, owner: &str) -> Result<Vec<Entry>> {
        self.under(owner).try_collect().await
    }

    pub(crate) async fn first(&self, owner: &str, count: usize) -> Result<Vec<Entry>> {
        let entries = self.metadata.scan(&self.list(owner), None, count).await?;
        Ok(entries.into_iter().map(|(_, entry)| entry.value).collect())
    }

    /// The text of one token, if it is kept and this node can decrypt it.
    pub(crate) async fn text_of(&self, token: &Token) -> Result<Option<String>> {
        let entry = self.metadata.get(&self.list(&token.user).with(token.id())).await?;
        Ok(entry.and_then(|entry| self.accounts.recall(&entry.value.token)))
    }

    /// The same text as it lately was, still encrypted.
    pub(crate) async fn glance_at(&self, token: &Token) -> Result<Option<StoredToken>> {
        let entry = self.metadata.glance().get(&self.list(&token.user).with(token.id())).await?;
        Ok(entry.map(|entry| entry.value.token))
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
        writes: impl Fn(Option<bool>) -> bool,
    ) -> Result<bool> {
        let Some(token) = self.accounts.keep(secret) else { return Ok(true) };
        let key = self.list(owner).with(token.id);
        for _ in 0..MAX_ATTEMPTS {
            let (old, version) =
                self.metadata.get(&key).await?.map(|it| (it.value, it.version)).unzip();
            let seems_to_write = writes(old.as_ref().map(|it| it.seems_to_write));
            let new = Entry { token: token.clone(), seems_to_write };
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
