//! Ends the legacy access keys that the operator has replaced.
//!
//! Invariant: a key from an earlier start is revoked only if the server takes the present key and says
//! that it does not know the earlier one. So both work while an application moves from one to the other.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tessera_accounts::Accounts;
use tessera_admin::RevocationLog;
use tessera_bucket_takeover::LegacyBucketSpec;
use tessera_bucket_takeover::legacy::{Credentials, Error as LegacyError, HttpS3, LegacyS3};
use tessera_buckets::{Buckets, Layout};
use tessera_catalog::Catalog;
use tessera_store::Store;

const POLL: Duration = Duration::from_secs(5);
/// `AccessDenied` is not among them, since a key may be good for other things than a listing.
const UNKNOWN_KEY: [&str; 2] = ["InvalidAccessKeyId", "SignatureDoesNotMatch"];

pub(super) struct ReplacedKeys {
    pub(super) buckets: Buckets,
    pub(super) store: Store,
    pub(super) catalog: Catalog,
    pub(super) accounts: Accounts,
    pub(super) server: Arc<HttpS3>,
    pub(super) given: Vec<LegacyBucketSpec>,
    pub(super) present: Credentials,
}

#[tessera_runtime::boxed]
impl ReplacedKeys {
    /// Returns once no earlier key is left that the server could speak for.
    pub(super) async fn end_them(self) {
        let warn =
            |error: &anyhow::Error| tracing::debug!(%error, "cannot try the earlier legacy keys");
        while !self.look().await.inspect_err(warn).unwrap_or(false) {
            tokio::time::sleep(POLL).await;
        }
    }

    /// Returns whether that is so.
    async fn look(&self) -> Result<bool> {
        let Credentials { access_key_id, secret_access_key, .. } = &self.present;
        if let Some(old) = self.buckets.retired_key(access_key_id).await? {
            // The operator has gone back to it, unless only this node's settings are out of date.
            self.server.list(&self.given[0].name, Default::default(), None, 1).await?;
            self.buckets.revive_key(&old, access_key_id, secret_access_key).await?;
            tracing::warn!(
                "the legacy server takes the key {access_key_id} again, so it works here too"
            );
        }
        let mut earlier = Vec::new();
        for (id, token, secret) in self.buckets.adopted_keys().await? {
            if id != self.present.access_key_id
                && let Some(token) = self.accounts.token(token).await?.filter(|it| it.is_valid())
            {
                earlier.push((id, token, secret));
            }
        }
        if earlier.is_empty() {
            return Ok(true);
        }
        // The key of a bucket that has been migrated, or that lies on another server, must go on working.
        let is_given = |it: &Layout| self.given.iter().any(|given| given.name == it.bucket);
        if !Layout::taken_over(&self.store, &self.catalog).await?.iter().all(is_given) {
            for (id, token, _) in earlier {
                let name = token.id().access_key_id();
                tracing::warn!(
                    "the legacy key {id} still works here: if you have replaced it, run `tessera key revoke {name}`"
                );
            }
            return Ok(true);
        }
        let (bucket, mut is_done) = (&self.given[0].name, true);
        for (id, token, secret) in earlier {
            let region = self.present.region.clone();
            let key = Credentials { access_key_id: id.clone(), secret_access_key: secret, region };
            let answer = self.server.with_key(key).list(bucket, Default::default(), None, 1).await;
            if !matches!(answer, Err(LegacyError::Refused { code, .. }) if UNKNOWN_KEY.contains(&&*code))
            {
                is_done = false;
                continue;
            }
            self.server.list(bucket, Default::default(), None, 1).await?;
            // The log comes first, so that a restore keeps the key ended.
            RevocationLog(self.store.objects()).add(&token).await?;
            self.accounts.revoke(token.id()).await?;
            self.buckets.retire_key(&id, token.id()).await?;
            tracing::warn!(
                "the legacy server no longer takes the key {id}, so it is revoked here too"
            );
        }
        Ok(is_done)
    }
}
