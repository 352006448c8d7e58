//! The legacy bucket's access key, which applications go on using here, also once that bucket is off.

use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_accounts::{EncryptedText, TokenId};
use tessera_metadata::{Key, Record};
use tokio::time::Instant;

use crate::{Buckets, Result};

/// A node hears of a new secret within this time.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// No server gives longer ids.
const LONGEST_ID_BYTES: usize = 128;

/// It is stored under its id. Its rights, and its end, are those of its token.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LegacyKey {
    token: TokenId,
    secret: EncryptedText,
}

impl Record for LegacyKey {
    const TABLE: &'static str = tessera_metadata::table!("s3-legacy-key", ByKey);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl Buckets {
    /// The table of these keys. Its records are of no use without the signing secret.
    pub const LEGACY_KEYS: &str = LegacyKey::TABLE;

    /// Makes a key that another server issued a key of `user`.
    pub async fn adopt_key(&self, user: &str, access_key_id: &str, secret: &str) -> Result<()> {
        let token = self.0.accounts.adopt_access_key(user, access_key_id).await?;
        let record = LegacyKey { token, secret: self.0.hub.signer().seal_text(secret) };
        let (metadata, place) = (self.0.store.metadata(), self.place_of_key(access_key_id));
        if metadata.get(&place).await?.is_none_or(|stored| stored.value != record) {
            metadata.put(&place, &record).await?;
        }
        Ok(())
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
                let found = self.0.store.metadata().get(&self.place_of_key(id)).await?;
                let Some(found) = found else { return Ok(None) };
                self.0.legacy_keys.insert(id.into(), (found.value.clone(), Instant::now()));
                found.value
            }
        };
        Ok(self.0.hub.signer().unseal_text(&record.secret).map(|secret| (record.token, secret)))
    }

    fn place_of_key(&self, id: &str) -> Key<LegacyKey> {
        Key::new(self.0.store.metadata().partition_of(id.as_bytes())).with(id)
    }
}
