//! The legacy bucket's access key, which applications go on using here, also once that bucket is off.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_accounts::{EncryptedText, Token, TokenId};
use tessera_metadata::{FormatLevel, Key, Record};
use tokio::time::Instant;

use crate::{Buckets, Result};

/// A node hears of a new secret within this time.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// No server gives longer ids.
const LONGEST_ID_BYTES: usize = 128;

/// It is stored under its id. Its rights, and its end, are those of its token.
/// An empty secret says that it was revoked only because its server no longer knew it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LegacyKey {
    token: TokenId,
    secret: EncryptedText,
}

impl Record for LegacyKey {
    const TABLE: &'static str = tessera_metadata::table!("s3-legacy-key", ByKey);
    const REPEATABLE: bool = true;
}

/// The legacy buckets with which a key has been given. It is stored under the key's id.
#[derive(Serialize, Deserialize)]
struct KeysBuckets(BTreeSet<String>);

impl Record for KeysBuckets {
    const TABLE: &'static str = tessera_metadata::table!("s3-legacy-key-buckets", ByKey);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl Buckets {
    /// The table of these keys. Its records are of no use without the signing secret.
    pub const LEGACY_KEYS: &str = LegacyKey::TABLE;

    /// Makes a key that another server issued a key of `user`.
    pub async fn adopt_key(&self, user: &str, access_key_id: &str, secret: &str) -> Result<()> {
        let mut token = self.0.accounts.adopt_access_key(user, access_key_id).await?;
        let (metadata, place) =
            (self.0.store.metadata(), self.place_of_key::<LegacyKey>(access_key_id));
        let stored = metadata.get(&place).await?.map(|it| it.value);
        if let Some(stored) = &stored {
            if self.is_retired(stored) {
                return Ok(());
            }
            // A key that has come back has another token than its first.
            if stored.token != token
                && self.0.accounts.token(stored.token).await?.is_some_and(|it| it.user == user)
            {
                token = stored.token;
            }
        }
        let record = LegacyKey { token, secret: self.0.hub.signer().seal_text(secret) };
        if stored.as_ref() != Some(&record) {
            metadata.put(&place, &record).await?;
        }
        Ok(())
    }

    /// Records that a key has been given with these buckets. Returns false if the store cannot hold that yet.
    pub async fn note_buckets_of_key(
        &self,
        access_key_id: &str,
        buckets: &BTreeSet<String>,
    ) -> Result<bool> {
        let metadata = self.0.store.metadata();
        if !metadata.has_format(FormatLevel::SIX).await? {
            return Ok(false);
        }
        let known = self.buckets_of_key(access_key_id).await?.unwrap_or_default();
        if !known.is_superset(buckets) {
            metadata.put(&self.place_of_key(access_key_id), &KeysBuckets(&known | buckets)).await?;
        }
        Ok(true)
    }

    /// All that have been so recorded.
    pub async fn buckets_of_key(&self, access_key_id: &str) -> Result<Option<BTreeSet<String>>> {
        let place = self.place_of_key::<KeysBuckets>(access_key_id);
        Ok(self.0.store.metadata().get(&place).await?.map(|it| it.value.0))
    }

    /// Records that a key's `token` has been revoked only because its server no longer knew it.
    pub async fn retire_key(&self, access_key_id: &str, token: TokenId) -> Result<()> {
        let (metadata, place) =
            (self.0.store.metadata(), self.place_of_key::<LegacyKey>(access_key_id));
        if metadata.get(&place).await?.is_some_and(|it| it.value.token == token) {
            let secret = self.0.hub.signer().seal_text("");
            metadata.put(&place, &LegacyKey { token, secret }).await?;
        }
        Ok(())
    }

    /// The revoked token of a key that has been retired.
    pub async fn retired_key(&self, access_key_id: &str) -> Result<Option<Token>> {
        match self.0.store.metadata().get(&self.place_of_key::<LegacyKey>(access_key_id)).await? {
            Some(it) if self.is_retired(&it.value) => {
                Ok(self.0.accounts.token(it.value.token).await?)
            }
            _ => Ok(None),
        }
    }

    /// Gives a retired key a new token, with the rights of its `old` one.
    pub async fn revive_key(&self, old: &Token, access_key_id: &str, secret: &str) -> Result<()> {
        let name = format!("{access_key_id}/{}", old.hash);
        let token = self.0.accounts.adopt_access_key(&old.user, &name).await?;
        self.0.accounts.limit_access_key_again(token, &old.scope).await?;
        let record = LegacyKey { token, secret: self.0.hub.signer().seal_text(secret) };
        self.0.store.metadata().put(&self.place_of_key(access_key_id), &record).await?;
        Ok(())
    }

    fn is_retired(&self, key: &LegacyKey) -> bool {
        self.0.hub.signer().unseal_text(&key.secret).is_some_and(|it| it.is_empty())
    }

    /// The id, the token and the secret of each such key.
    pub async fn adopted_keys(&self) -> Result<Vec<(String, TokenId, String)>> {
        let all: Vec<_> = self.0.store.metadata().scan_table::<LegacyKey>().try_collect().await?;
        let keys = all.into_iter().filter_map(|(place, record)| {
            let secret = self.0.hub.signer().unseal_text(&record.value.secret)?;
            Some((String::from_utf8_lossy(place.suffix()).into_owned(), record.value.token, secret))
        });
        Ok(keys.collect())
    }

    /// The token and the secret of such a key.
    pub(crate) async fn legacy_key(&self, id: &str) -> Result<Option<(TokenId, String)>> {
        let record = match self.0.legacy_keys.get(id) {
            Some((record, read_at)) if read_at.elapsed() < REMEMBERED_FOR => record,
            _ if id.len() > LONGEST_ID_BYTES => return Ok(None),
            _ => {
                let found =
                    self.0.store.metadata().get(&self.place_of_key::<LegacyKey>(id)).await?;
                let Some(found) = found else { return Ok(None) };
                self.0.legacy_keys.insert(id.into(), (found.value.clone(), Instant::now()));
                found.value
            }
        };
        let secret = self.0.hub.signer().unseal_text(&record.secret).filter(|it| !it.is_empty());
        Ok(secret.map(|secret| (record.token, secret)))
    }

    fn place_of_key<R: Record>(&self, id: &str) -> Key<R> {
        Key::new(self.0.store.metadata().partition_of(id.as_bytes())).with(id)
    }
}
