//! Puts a node together from its parts. This is the one place that knows them all.

use anyhow::Result;
use axum::Router;
use prometheus_client::registry::Registry;
use tessera_accounts::{Accounts, Signer};
use tessera_admin::{Admin, ApiError, Node, Role, Services};
use tessera_collector::Collector;
use tessera_gateway::GatewayConfig;
use tessera_hub::{Hub, HubConfig};
use tessera_store::Store;
use tokio::task::JoinSet;

use super::Engines;
use super::legacy::Legacy;
use crate::settings::{Limits, Settings, secret};

pub(super) struct Assembly {
    /// What clients reach. It is empty unless the node is a gateway.
    pub(super) gateway: Router,
    pub(super) admin: Admin,
    /// Background work, which is aborted when the node stops.
    pub(super) workers: JoinSet<()>,
}

impl Assembly {
    pub(super) async fn new(settings: &Settings, node: Node, admin_token: &str) -> Result<Self> {
        let metrics_token =
            secret("TESSERA_METRICS_TOKEN", settings.network.metrics_token_file.as_deref())?;
        let (metadata, objects) = Engines::configured(settings)?.open().await?;
        let store = Store::new(metadata.clone(), objects.clone(), store_config(&settings.limits));
        let legacy = Legacy::configured(&settings.migration)?;
        let operators = legacy.iter().map(|legacy| &*legacy.token).chain([admin_token]);
        let accounts = Accounts::new(metadata.clone(), operators);
        let signer = Signer::open(&metadata).await.map_err(ApiError::from)?;
        let mut hub = Hub::new(
            store.clone(),
            accounts.clone(),
            signer,
            HubConfig { url_lifetime: settings.network.url_lifetime },
        );
        if let Some(legacy) = legacy {
            hub = hub.with_legacy(legacy.hub, legacy.settings);
        }
        let (catalog, migration) = (hub.catalog().clone(), hub.migration().cloned());
        let collector = Collector::new(store.clone(), catalog.clone(), Default::default());
        let collection = settings.collection.options();

        let mut registry = Registry::with_prefix("tessera");
        metadata.register_metrics(&mut registry);
        objects.register_metrics(&mut registry);
        store.register_metrics(&mut registry);
        collector.register_metrics(&mut registry);

        let mut workers = JoinSet::new();
        if settings.roles.contains(&Role::Worker) {
            let rhythm = settings.collection.collecting();
            workers.spawn(collector.clone().keep_collecting(rhythm, collection.clone()));
            workers.spawn(collector.clone().keep_scrubbing(settings.collection.scrubbing()));
        }
        if let Some(migration) = migration.clone() {
            migration.register_metrics(&mut registry);
            if settings.roles.contains(&Role::Worker) {
                workers.spawn(async move { migration.work().await });
            }
        }
        let gateway = if settings.roles.contains(&Role::Gateway) {
            let public_url = settings.network.public_url.as_ref();
            let public_url = public_url.map(|url| url.as_str().trim_end_matches('/').to_owned());
            tessera_gateway::router(hub.clone(), GatewayConfig { public_url })
        } else {
            Router::new()
        };

        let services = Services { hub, store, accounts, catalog, collector, collection, migration };
        let admin = Admin::new(services, node, registry, metrics_token.as_deref());
        Ok(Self { gateway, admin, workers })
    }
}

fn store_config(limits: &Limits) -> tessera_store::Config {
    tessera_store::Config {
        cache_bytes: limits.cache_memory,
        read_memory_bytes: limits.read_memory,
        upload_memory_bytes: limits.upload_memory,
        patience: limits.patience,
        ..tessera_store::Config::default()
    }
}
