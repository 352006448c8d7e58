//! The legacy buckets that a node stands in front of, if it has any.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tessera_admin::Error as AdminError;
use tessera_bucket_takeover::legacy::{Credentials, HttpS3};
use tessera_bucket_takeover::{
    BucketTakeover, Error, LegacyBucketSpec, Settings, Unattached, detach_released,
};
use tessera_buckets::Buckets;
use tessera_catalog::RepositoryName;
use tessera_hub::Hub;
use tessera_metadata::Metadata;
use tessera_runtime::ErrorKind;
use tessera_store::Store;

use super::engines::{log_wait, until_answered};
use super::legacy::jobs;
use super::replaced_keys::ReplacedKeys;
use crate::exit::failure;
use crate::settings::{Migration, secret};

const RETRY: Duration = Duration::from_secs(30);

/// Returns once no verified bucket is left that this node was not `given`.
pub(super) async fn keep_detaching(
    metadata: Metadata,
    buckets: Buckets,
    given: Vec<LegacyBucketSpec>,
) {
    while let Err(error) = detach_released(&metadata, &buckets, &given).await {
        tracing::warn!(%error, "cannot look for legacy buckets to detach");
        tokio::time::sleep(RETRY).await;
    }
}

pub(super) struct LegacyBuckets {
    server: Arc<HttpS3>,
    settings: Settings,
    credentials: Credentials,
}

#[tessera_runtime::boxed]
impl LegacyBuckets {
    pub(super) fn configured(given: &Migration) -> Result<Option<Self>> {
        let invalid = |fix: &str| failure(ErrorKind::Invalid, fix);
        let url = match (&given.legacy_s3, &given.legacy_bucket[..], &given.legacy) {
            (None, [], _) => return Ok(None),
            (Some(_), _, Some(_)) => return Err(invalid("give --legacy or --legacy-s3, not both")),
            (Some(url), [_, ..], None) => url,
            _ => return Err(invalid("--legacy-s3 and --legacy-bucket need each other")),
        };
        if !matches!(url.scheme(), "http" | "https")
            || url.as_str() != format!("{}/", url.origin().ascii_serialization())
        {
            return Err(invalid(
                "--legacy-s3 is a server's address with no path, such as http://minio:9000",
            ));
        }
        RepositoryName::of_bucket(&given.legacy_owner, "any")
            .map_err(|_| invalid("--legacy-owner must be a user's name"))?;
        let secret =
            secret("TESSERA_LEGACY_SECRET_ACCESS_KEY", given.legacy_secret_file.as_deref())?;
        let Some((id, secret)) = given.legacy_access_key_id.clone().zip(secret) else {
            return Err(invalid(
                "--legacy-s3 needs its key; set TESSERA_LEGACY_ACCESS_KEY_ID and TESSERA_LEGACY_SECRET_ACCESS_KEY",
            ));
        };
        let credentials = Credentials {
            access_key_id: id,
            secret_access_key: secret,
            region: given.legacy_region.clone(),
        };
        let server = HttpS3::new(url.as_str(), credentials.clone(), given.legacy_timeout);
        let server = Arc::new(server.map_err(|error| invalid(&error.to_string()))?);
        let settings = Settings {
            address: url.to_string(),
            owner: given.legacy_owner.clone(),
            buckets: given.legacy_bucket.clone(),
            jobs: jobs(given),
            lease: given.migration_lease,
            seal_patience: given.seal_patience,
        };
        Ok(Some(Self { server, settings, credentials }))
    }

    /// All of a node's buckets, with these among them, their takeover, and the job of ending earlier keys.
    pub(super) async fn attach(
        self,
        (hub, store, accounts): (Hub, Store, tessera_accounts::Accounts),
    ) -> Result<(Buckets, BucketTakeover, ReplacedKeys)> {
        let Self { server, settings, credentials: present } = self;
        let (owner, given) = (settings.owner.clone(), settings.buckets.clone());
        let catalog = hub.catalog().clone();
        let unattached = Unattached::new(store.clone(), catalog.clone(), server.clone(), settings);
        let buckets =
            Buckets::new(hub, store.clone(), accounts.clone(), Some(unattached.upstream()));
        let replaced = ReplacedKeys {
            buckets: buckets.clone(),
            store,
            catalog,
            accounts,
            server,
            given,
            present,
        };
        let (id, secret) = (&replaced.present.access_key_id, &replaced.present.secret_access_key);
        let attach = || async {
            let takeover = unattached.attach(&buckets).await?;
            replaced.hand_limits_on(&owner).await?;
            buckets.adopt_key(&owner, id, secret).await.map_err(Error::from)?;
            Ok::<_, AdminError>(takeover)
        };
        let takeover = until_answered(log_wait, attach).await?;
        Ok((buckets, takeover, replaced))
    }
}
