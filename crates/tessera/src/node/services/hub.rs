//! Puts the legacy hub behind a node's own, and starts its migration.

use std::sync::Arc;

use tessera_gateway::FallbackServer;
use tessera_hub::Hub;
use tessera_hub_takeover::{Attachment, Backfill, Migration, StoredRecords, take_over};
use tessera_site::Site;
use tessera_store::Store;

use super::Wiring;
use crate::node::legacy::Legacy;
use crate::settings::Settings;

pub(super) struct Takeover {
    pub(super) hub: Hub,
    pub(super) migration: Option<Migration>,
    /// Passes git and pages on.
    pub(super) site: Option<Arc<dyn FallbackServer>>,
    pub(super) attachment: Arc<Attachment>,
}

pub(super) fn settings(settings: &Settings) -> tessera_hub::Settings {
    tessera_hub::Settings {
        upload_part_bytes: settings.limits.upload_part_size,
        url_lifetime: settings.network.url_lifetime,
        public_cache_time: settings.network.public_cache_time,
        daily_copy_bytes: settings.migration.legacy_copy_allowance,
        always_checked_bytes: settings.migration.legacy_check_size.unwrap_or(u64::MAX),
        prefetched_bytes: if settings.network.front { tessera_peers::FRONT_SHORT_BYTES } else { 0 },
    }
}

pub(super) async fn attach(
    settings: &Settings,
    hub: Hub,
    store: &Store,
    legacy: Option<Legacy>,
) -> Takeover {
    let own = legacy.as_ref().map(|legacy| (&*legacy.address, legacy.hub.clone() as _));
    let attachment = Arc::new(Attachment::new(store.clone(), hub.catalog().clone(), own));
    // If this fails, the node is not ready until a later check succeeds.
    let _ = attachment.check().await;
    let (hub, migration, site) = match legacy {
        Some(legacy) => {
            let (hub, migration) = take_over(hub, legacy.hub.clone(), legacy.settings);
            let site = Site::new(
                hub.clone(),
                migration.passing().clone(),
                legacy.hub,
                &settings.migration.legacy_passed_routes,
            );
            (hub, Some(migration), Some(Arc::new(site) as _))
        }
        None => (StoredRecords::add_to(hub), None, None),
    };
    Takeover { hub, migration, site, attachment }
}

impl Wiring<'_> {
    pub(super) fn watch_attachment(&mut self, attachment: Arc<Attachment>) {
        let signal = self.signals.signal();
        self.workers.spawn(async move { attachment.keep_checking(signal).await });
    }

    pub(super) async fn start_migration(
        &mut self,
        migration: Migration,
        attachment: Arc<Attachment>,
    ) {
        migration.register_metrics(&mut self.registry);
        let backfill = Backfill::new(migration.clone(), attachment.clone());
        if !backfill.run().await {
            self.workers.spawn(backfill.keep_trying());
        }
        if self.is_worker {
            let signal = self.signals.signal();
            self.workers.spawn(async move {
                let work = || async {
                    _ = tokio::join!(
                        migration.work_on(signal.clone()),
                        migration.queue_git_imports(),
                        migration.withdraw_outdated_verdict(),
                        migration.learn_whether_hub_has_git(),
                        migration.watch_tokens()
                    )
                };
                attachment.while_admitted(work).await
            });
        }
    }
}
