//! Puts a node together from its parts. This is the one place that knows them all.

mod disks;
mod gateway;
mod hub;
mod s3;
mod store;
mod upkeep;

use std::net::UdpSocket;

use anyhow::{Context, Result};
use axum::Router;
use futures::FutureExt;
use futures::future::{self, BoxFuture};
use prometheus_client::registry::Registry;
use tessera_accounts::{Accounts, Signer};
use tessera_admin::{Admin, Node, Role, Services, Upgrade};
use tessera_gateway::Cors;
use tessera_hub::Hub;
use tessera_jobs::SignalReader;
use tessera_ownership::Watch;
use tessera_peers::Peers;
use tessera_store::Store;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use self::hub::Takeover;
use self::upkeep::Upkeep;
use super::Engines;
use super::availability::is_available;
use super::client_routes::for_clients;
use super::engines::{log_wait, until_answered};
use super::legacy::Legacy;
use super::only_gateway::GatewayLocks;
use super::own_requests::StoreMark;
use super::peers::keep_reporting;
use super::replaced::refuse_once_replaced;
use super::warm_up::WarmUp;
use crate::settings::{Settings, secret};

pub(super) struct Assembly {
    /// What clients reach. It has only probes, unless the node is a gateway.
    pub(super) gateway: Router,
    /// What S3 clients reach.
    pub(super) s3: Router,
    pub(super) admin: Admin,
    /// Background work, which is aborted when the node stops.
    pub(super) workers: JoinSet<()>,
    /// Sends heartbeats and follows the list of nodes. It goes on while the node drains.
    pub(super) presence: BoxFuture<'static, ()>,
    pub(super) warm_up: WarmUp,
    /// Says when another store has taken the cells over.
    pub(super) watch: Watch,
}

/// What each feature adds to as it is started.
struct Wiring<'a> {
    settings: &'a Settings,
    is_worker: bool,
    is_gateway: bool,
    registry: Registry,
    workers: JoinSet<()>,
    signals: SignalReader,
}

#[tessera_runtime::boxed]
impl Assembly {
    pub(super) async fn new(
        settings: &Settings,
        (node, own_url): (Node, String),
        admin_token: &str,
        probes: Option<UdpSocket>,
        draining: CancellationToken,
    ) -> Result<Self> {
        let metrics_token =
            secret("TESSERA_METRICS_TOKEN", settings.network.metrics_token_file.as_deref())?;
        let engines = Engines::locate(settings).await?;
        let (metadata, objects) = engines.open().await?;
        let upgrade = || Upgrade::begin(&metadata, &node.name);
        let upgrade = until_answered(log_wait, upgrade).await?;
        let store =
            Store::new(metadata.clone(), objects.clone(), store::settings(settings, &engines)?);
        let signer = || async { Ok(Signer::open(&metadata).await?) };
        let signer = until_answered(log_wait, signer).await?;
        let mark = StoreMark::of(&signer);
        let legacy = Legacy::configured(&settings.migration, &mark.headers())?;
        let accounts = Accounts::new(metadata.clone(), [admin_token])
            .with_legacy_operator(legacy.as_ref().map(|legacy| &*legacy.token))
            .with_former_legacy_operator(legacy.as_ref().and_then(|it| it.former_token.as_deref()));
        let audit_log = tessera_accounts::AuditLog::new(metadata.clone(), &node.name);
        let peers = Peers::new(&node.name, signer.clone())?;
        let mut for_peers = tessera_peers::routes(store.blocks().clone(), signer.clone())
            .merge(tessera_peers::promptness_route());
        let mut hub = Hub::new(store.clone(), accounts.clone(), signer, hub::settings(settings));
        until_answered(log_wait, || async { Ok(hub.catalog().read_kept_private().await?) }).await?;
        let is_gateway = settings.roles.contains(&Role::Gateway);
        if engines.is_embedded() && is_gateway {
            let locks =
                GatewayLocks::take(&settings.data).context("cannot lock the data directory")?;
            hub = hub.alone_when(move || locks.is_alone());
        }
        let Takeover { hub, migration, site, attachment } =
            hub::attach(settings, hub, &store, legacy).await;

        let mut registry = Registry::with_prefix("tessera");
        metadata.register_metrics(&mut registry);
        objects.register_metrics(&mut registry);
        store.register_metrics(&mut registry);
        let signals = SignalReader::new(metadata.clone());
        let is_worker = settings.roles.contains(&Role::Worker);
        let mut wiring =
            Wiring { settings, is_worker, is_gateway, registry, workers: JoinSet::new(), signals };

        wiring.watch_attachment(attachment.clone());
        wiring.start_disks(&engines, &store);
        let Upkeep { collector, pruner, copies } =
            wiring.start_upkeep(&engines, (&hub, &store), &audit_log);
        if let Some(migration) = migration.clone() {
            let readings = super::readings::share(
                (&hub, &migration),
                &peers,
                own_url,
                &settings.roles,
                draining,
            );
            for_peers = for_peers.merge(readings);
            wiring.start_migration(migration, attachment.clone()).await;
        }
        let admission = wiring.start_admission();
        let volumes = engines.disks.cell().map(|cell| cell.volumes);
        let steering =
            gateway::steering(settings, &node, (&peers, &store, volumes), admission.clone());
        let gateway =
            wiring.gateway(&hub, (steering.clone(), admission.clone()), &audit_log, site.clone());
        let (buckets, bucket_takeover) = wiring.start_buckets(&hub, &store, &accounts).await?;
        let s3 = s3::router(settings, buckets, &audit_log, admission.clone());
        let Wiring { registry, mut workers, signals, .. } = wiring;

        if engines.has_cells() {
            store.blocks().share_with(peers.clone());
        }
        let watch = Watch::new(metadata, objects);
        let services = Services {
            hub: hub.clone(),
            store,
            accounts,
            audit_log,
            catalog: hub.catalog().clone(),
            collector,
            pruner,
            copies,
            collection: settings.collection.options(),
            migration: migration.clone(),
            bucket_takeover: bucket_takeover.clone(),
            attachment,
            watch: watch.clone(),
        };
        let (name, steers) = (node.name.clone(), steering.is_some());
        let node = Node { unreached: steers.then(Vec::new), ..node };
        let admin = Admin::new(services, node, registry, metrics_token.as_deref());
        let of_the_hub = migration.as_ref().map(|it| (it.rates(), "hub-rate"));
        let of_buckets = bucket_takeover.as_ref().map(|it| (it.rates(), "bucket-rate"));
        for rates in of_the_hub.into_iter().chain(of_buckets) {
            let route = super::rates::share(rates, (&admin, &name), &peers, hub.signer());
            for_peers = for_peers.merge(route);
        }
        workers.spawn(keep_reporting(admin.clone(), admission, steers));
        if let Some((steering, socket)) = steering.zip(probes) {
            let (admin, name) = (admin.clone(), name.clone());
            let runtime = tokio::runtime::Handle::current();
            steering.answer_probes(
                socket,
                move || is_available(&admin, &name),
                move |handover, until, wanted| {
                    let _entered = runtime.enter();
                    hub.accept_handover(handover, until, wanted);
                },
            )?;
        }
        let (beating, following) = (admin.clone().beat(), admin.clone().follow(signals, upgrade));
        let presence = future::join(beating, following).map(drop).boxed();
        let for_peers = for_peers.merge(super::slow_requests::share(&admin, peers.clone()));
        let warm_up = WarmUp { admin: admin.clone(), name, peers, is_gateway };
        let browsers = match settings.network.allow_origin.as_deref() {
            None => site.map(Cors::as_on),
            Some("none") => None,
            Some(origin) => Some(Cors::of(origin.parse()?)),
        };
        let gateway = for_clients(gateway, &admin, &watch, Some(mark), browsers);
        let gateway = refuse_once_replaced(for_peers, &watch).merge(gateway);
        let s3 = tessera_s3::pass_probes(for_clients(s3, &admin, &watch, None, None));
        Ok(Self { gateway, s3, admin, workers, presence, warm_up, watch })
    }
}
