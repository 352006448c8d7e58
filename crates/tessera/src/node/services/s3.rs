//! Puts together what serves S3, and starts a legacy bucket's takeover.

use anyhow::Result;
use axum::Router;
use tessera_accounts::{Accounts, AuditLog};
use tessera_admission::Admission;
use tessera_bucket_takeover::BucketTakeover;
use tessera_buckets::Buckets;
use tessera_hub::Hub;
use tessera_store::Store;

use super::Wiring;
use crate::node::legacy_buckets::{LegacyBuckets, keep_detaching};
use crate::settings::Settings;

impl Wiring<'_> {
    pub(super) async fn start_buckets(
        &mut self,
        hub: &Hub,
        store: &Store,
        accounts: &Accounts,
    ) -> Result<(Buckets, Option<BucketTakeover>)> {
        let (settings, metadata) = (self.settings, store.metadata());
        let (buckets, bucket_takeover) = match LegacyBuckets::configured(&settings.migration)? {
            Some(legacy) => {
                let (buckets, takeover, replaced_keys) =
                    legacy.attach((hub.clone(), store.clone(), accounts.clone())).await?;
                if self.is_worker {
                    self.workers.spawn(replaced_keys.end_them());
                }
                (buckets, Some(takeover))
            }
            None => (Buckets::new(hub.clone(), store.clone(), accounts.clone(), None), None),
        };
        if self.is_worker {
            let given = settings.migration.legacy_bucket.clone();
            self.workers.spawn(keep_detaching(metadata.clone(), buckets.clone(), given));
            if let Some(takeover) = bucket_takeover.clone() {
                let signal = self.signals.signal();
                self.workers.spawn(async move { takeover.work_on(signal).await });
            }
        }
        Ok((buckets, bucket_takeover))
    }
}

pub(super) fn router(
    settings: &Settings,
    buckets: Buckets,
    audit_log: &AuditLog,
    admission: Option<Admission>,
) -> Router {
    let network = &settings.network;
    let urls = [&network.public_url, &network.direct_url, &network.node_url];
    let own_names = urls.into_iter().filter_map(|url| url.as_ref()?.host_str());
    tessera_s3::router(
        buckets,
        tessera_s3::Hosts::new(&network.s3_domain, own_names),
        audit_log.clone(),
        admission,
        settings.limits.request_memory,
    )
}
