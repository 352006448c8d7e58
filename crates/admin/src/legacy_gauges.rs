//! The legacy hub's health as metrics. A scrape starts a new check of the hub, and never waits for it.

use std::sync::Arc;
use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::Admin;

/// However often a node is scraped, it leaves this long between two looks.
const REST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct LegacyGauges {
    unreachable: Gauge,
    denies: Gauge,
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl LegacyGauges {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let (new, registry) = (Self::default(), registry.sub_registry_with_prefix("legacy"));
        let help = "1 if the store needs its legacy hub, and this node cannot use it";
        registry.register("unreachable", help, new.unreachable.clone());
        let help = "1 if the legacy hub denies repositories that it had, from one node only";
        registry.register("denies", help, new.denies.clone());
        new
    }
}

impl Admin {
    pub(crate) fn update_legacy_gauges(&self) {
        let turn = self.0.legacy_gauges.turn.clone().try_lock_owned();
        let has_legacy_store = self.migration.is_some() || self.bucket_takeover.is_some();
        let (true, Ok(turn)) = (has_legacy_store, turn) else { return };
        let admin = self.clone();
        tokio::spawn(async move {
            let gauges = &admin.0.legacy_gauges;
            if let Some(migration) = &admin.migration {
                let health = migration.legacy_health(admin.is_spokesman()).await;
                gauges.unreachable.set(health.unreachable.is_some().into());
                gauges.denies.set(health.denies.is_some().into());
            }
            if let Some(takeover) = &admin.bucket_takeover {
                gauges.unreachable.set(takeover.unreachable().await.is_some().into());
            }
            tokio::time::sleep(REST).await;
            drop(turn);
        });
    }
}
