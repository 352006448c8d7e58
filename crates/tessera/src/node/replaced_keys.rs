//! Ends the legacy access keys that the operator has replaced.
//!
//! Invariant: a key from an earlier start is revoked only if the server takes the present key and says
//! that it does not know the earlier one. So both work while an application moves from one to the other.
//! A key replaces only those that came with none but its own buckets, and has no more rights than they had.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tessera_accounts::{Accounts, Scope};
use tessera_admin::{Error as AdminError, RevocationLog};
use tessera_bucket_takeover::legacy::{Credentials, Error as LegacyError, HttpS3, LegacyS3};
use tessera_bucket_takeover::{Error, LegacyBucketSpec};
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
    /// Gives a present key that is new the limits of those that it replaces. It must not work before that.
    pub(super) async fn hand_limits_on(&self, owner: &str) -> Result<(), AdminError> {
        let (present, known) =
            (&self.present.access_key_id, self.buckets.adopted_keys().await.map_err(Error::from)?);
        if known.iter().any(|(id, ..)| id == present) {
            return Ok(());
        }
        for (id, token, _) in known {
            if let Some(earlier) = self.accounts.token(token).await?.filter(|it| it.user == owner)
                && let most = (Scope { expires: None, ..earlier.scope })
                && most != Scope::everything()
                && self.buckets_of(&id).await?.is_subset(&self.given_names())
            {
                let new = self.accounts.adopt_access_key(owner, present).await?;
                self.accounts.limit_access_key_again(new, &most).await?;
                tracing::warn!(
                    "the legacy key {present} has the limits of {id}, which it replaces"
                );
            }
        }
        Ok(())
    }

    fn given_names(&self) -> BTreeSet<String> {
        self.given.iter().map(|it| it.name.clone()).collect()
    }

    /// The buckets that an earlier key came with. If no release has recorded those, it may be any.
    async fn buckets_of(&self, id: &str) -> Result<BTreeSet<String>, AdminError> {
        Ok(match self.buckets.buckets_of_key(id).await.map_err(Error::from)? {
            Some(buckets) => buckets,
            None => Layout::taken_over(&self.store, &self.catalog)
                .await
                .map_err(Error::from)?
                .into_iter()
                .map(|it| it.bucket)
                .collect(),
        })
    }

    /// Returns once no earlier key is left that the server could speak for.
    pub(super) async fn end_them(self) {
        let warn =
            |error: &anyhow::Error| tracing::debug!(%error, "cannot try the earlier legacy keys");
        let mut is_first = true;
        while !self
            .look(is_first)
            .await
            .inspect(|_| is_first = false)
            .inspect_err(warn)
            .unwrap_or(false)
        {
            tokio::time::sleep(POLL).await;
        }
    }

    /// Returns whether that is so.
    async fn look(&self, is_first: bool) -> Result<bool> {
        let Credentials { access_key_id, secret_access_key, .. } = &self.present;
        if let Some(old) = self.buckets.retired_key(access_key_id).await? {
            // The operator has gone back to it, unless only this node's settings are out of date.
            self.server.list(&self.given[0].name, Default::default(), None, 1).await?;
            self.buckets.revive_key(&old, access_key_id, secret_access_key).await?;
            tracing::warn!(
                "the legacy server takes the key {access_key_id} again, so it works here too"
            );
        }
        let given = self.given_names();
        let mut is_done = self.buckets.note_buckets_of_key(access_key_id, &given).await?;
        let mut earlier = Vec::new();
        for (id, token, secret) in self.buckets.adopted_keys().await? {
            let token = self.accounts.token(token).await?;
            let Some(token) = token.filter(|it| id != *access_key_id && it.is_valid()) else {
                continue;
            };
            // The key of a bucket that has been migrated, or that lies on another server, must go on working.
            if self.buckets_of(&id).await?.is_subset(&given) {
                earlier.push((id, token, secret));
            } else if is_first {
                let name = token.id().access_key_id();
                tracing::warn!(
                    "the legacy key {id} still works here: if you have replaced it, run `tessera key revoke {name}`"
                );
            }
        }
        let bucket = &self.given[0].name;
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
