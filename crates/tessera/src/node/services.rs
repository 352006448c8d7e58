//! Puts a node together from its parts. This is the one place that knows them all.

use std::net::UdpSocket;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::Router;
use futures::FutureExt;
use futures::future::{self, BoxFuture};
use prometheus_client::registry::Registry;
use tessera_accounts::{Accounts, Signer};
use tessera_admin::{Admin, Node, Role, Services, Upgrade};
use tessera_admission::Admission;
use tessera_buckets::Buckets;
use tessera_cache::DiskCache;
use tessera_collector::{BackupArchive, Backups, Collector};
use tessera_copies::Copies;
use tessera_gateway::Cors;
use tessera_hub::Hub;
use tessera_hub_takeover::{Attachment, Backfill, StoredRecords, take_over};
use tessera_jobs::SignalReader;
use tessera_ownership::Watch;
use tessera_peers::{Peers, Steering};
use tessera_site::Site;
use tessera_store::Store;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::Engines;
use super::availability::is_available;
use super::client_routes::for_clients;
use super::engines::{log_wait, until_answered};
use super::legacy::Legacy;
use super::legacy_buckets::{LegacyBuckets, keep_detaching};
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
        let upgrade = || Upgrade::begin(&metadata, &objects, &node.name);
        let upgrade = until_answered(log_wait, upgrade).await?;
        let store =
            Store::new(metadata.clone(), objects.clone(), store_settings(settings, &engines)?);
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
        let mut hub = Hub::new(
            store.clone(),
            accounts.clone(),
            signer,
            tessera_hub::Settings {
                upload_part_bytes: settings.limits.upload_part_size,
                url_lifetime: settings.network.url_lifetime,
                public_cache_time: settings.network.public_cache_time,
                daily_copy_bytes: settings.migration.legacy_copy_allowance,
                always_checked_bytes: settings.migration.legacy_check_size,
                prefetched_bytes: if settings.network.front {
                    tessera_peers::FRONT_SHORT_BYTES
                } else {
                    0
                },
            },
        );
        until_answered(log_wait, || async { Ok(hub.catalog().read_kept_private().await?) }).await?;
        let is_gateway = settings.roles.contains(&Role::Gateway);
        if engines.is_embedded() && is_gateway {
            let locks =
                GatewayLocks::take(&settings.data).context("cannot lock the data directory")?;
            hub = hub.alone_when(move || locks.is_alone());
        }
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
        let catalog = hub.catalog().clone();
        let collector = Collector::new(store.clone(), catalog.clone(), Default::default());
        let collection = settings.collection.options();
        let pruner = tessera_pruning::Pruner::new(hub.clone(), Some(audit_log.clone()));

        let mut registry = Registry::with_prefix("tessera");
        metadata.register_metrics(&mut registry);
        objects.register_metrics(&mut registry);
        store.register_metrics(&mut registry);
        collector.register_metrics(&mut registry);
        let copies = Copies::new(store.clone());
        copies.register_metrics(&mut registry);

        let mut workers = JoinSet::new();
        let signals = SignalReader::new(metadata.clone());
        let (checked, signal) = (attachment.clone(), signals.signal());
        workers.spawn(async move { checked.keep_checking(signal).await });
        workers.spawn(copies.clone().run(settings.roles.contains(&Role::Worker), signals.signal()));
        workers.spawn(collector.clone().keep_reporting());
        let is_worker = settings.roles.contains(&Role::Worker);
        workers.spawn(tessera_admin::keep_regrouping(
            metadata.clone(),
            is_worker,
            signals.signal(),
        ));
        if let Some(config) = settings.config.clone() {
            workers.spawn(super::cell_keys::keep_reloading(config, engines.opened_buckets()));
        }
        if settings.roles.contains(&Role::Worker) {
            if engines.has_cells() {
                workers.spawn(objects.without_deleting().keep_spare_room());
            }
            let interval = settings.collection.prune_interval;
            workers.spawn(pruner.clone().keep_pruning(interval, signals.signal()));
            let rhythm = settings.collection.collecting();
            workers.spawn(collector.clone().keep_collecting(
                rhythm,
                collection.clone(),
                signals.signal(),
            ));
            let (interval, rate) =
                (settings.collection.scrub_interval, settings.collection.scrub_rate);
            workers.spawn(collector.clone().keep_scrubbing(interval, rate, signals.signal()));
            let backups = Backups {
                metadata: metadata.clone(),
                archive: BackupArchive(objects.without_deleting()),
                settings: settings.backups.settings(),
            };
            backups.register_metrics(&mut registry);
            workers.spawn(backups.keep_making());
        }
        if let Some(migration) = migration.clone() {
            migration.register_metrics(&mut registry);
            let readings = super::readings::share(
                (&hub, &migration),
                &peers,
                own_url,
                &settings.roles,
                draining,
            );
            for_peers = for_peers.merge(readings);
            let backfill = Backfill::new(migration.clone(), attachment.clone());
            if !backfill.run().await {
                workers.spawn(backfill.keep_trying());
            }
            if settings.roles.contains(&Role::Worker) {
                let (attachment, signal) = (attachment.clone(), signals.signal());
                workers.spawn(async move {
                    let work = || async {
                        _ = tokio::join!(
                            migration.work_on(signal.clone()),
                            migration.queue_git_imports(),
                            migration.watch_tokens()
                        )
                    };
                    attachment.while_admitted(work).await
                });
            }
        }
        let pace = settings.limits.download_pace;
        let admission =
            (pace > 0 && settings.roles.contains(&Role::Gateway)).then(|| Admission::start(pace));
        admission.iter().for_each(|admission| admission.register_metrics(&mut registry));
        let steering = match &node.direct_url {
            Some(url) => {
                let store = store.clone();
                let has_cached = move |chunk: &_| store.has_cached(chunk);
                Some(Steering::new(peers.clone(), url.clone(), admission.clone(), has_cached))
            }
            None => settings.network.front.then(|| Steering::for_front(peers.clone())),
        };
        let zone = tessera_peers::Zone(settings.network.zone_networks.as_slice().into());
        let steering = steering.map(|steering| steering.in_zone(zone));
        let gateway = if settings.roles.contains(&Role::Gateway) {
            let public_url = settings.network.public_url.as_ref();
            let public_url = public_url.map(|url| url.as_str().trim_end_matches('/').to_owned());
            let request_memory_bytes = settings.limits.request_memory;
            tessera_gateway::router(
                hub.clone(),
                tessera_gateway::Settings {
                    public_url,
                    steering: steering.clone(),
                    admission: admission.clone(),
                    audit_log: Some(audit_log.clone()),
                    request_memory_bytes,
                    elsewhere: site.clone(),
                },
            )
        } else {
            Router::new()
        };

        let (buckets, bucket_takeover) = match LegacyBuckets::configured(&settings.migration)? {
            Some(legacy) => {
                let attached =
                    legacy.attach((hub.clone(), store.clone(), accounts.clone())).await?;
                (attached.0, Some(attached.1))
            }
            None => (Buckets::new(hub.clone(), store.clone(), accounts.clone(), None), None),
        };
        if settings.roles.contains(&Role::Worker) {
            let given = settings.migration.legacy_bucket.clone();
            workers.spawn(keep_detaching(metadata.clone(), buckets.clone(), given));
            if let Some(takeover) = bucket_takeover.clone() {
                let signal = signals.signal();
                workers.spawn(async move { takeover.work_on(signal).await });
            }
        }
        let network = &settings.network;
        let urls = [&network.public_url, &network.direct_url, &network.node_url];
        let own_names = urls.into_iter().filter_map(|url| url.as_ref()?.host_str());
        let s3 = tessera_s3::router(
            buckets,
            tessera_s3::Hosts::new(&network.s3_domain, own_names),
            audit_log.clone(),
            admission.clone(),
            settings.limits.request_memory,
        );

        if engines.has_cells() {
            store.blocks().share_with(peers.clone());
        }
        let watch = Watch::new(metadata, objects);
        let services = Services {
            hub: hub.clone(),
            store,
            accounts,
            audit_log,
            catalog,
            collector,
            pruner,
            copies,
            collection,
            migration: migration.clone(),
            bucket_takeover,
            attachment,
            watch: watch.clone(),
        };
        let (name, steers) = (node.name.clone(), steering.is_some());
        let node = Node { unreached: steers.then(Vec::new), ..node };
        let admin = Admin::new(services, node, registry, metrics_token.as_deref());
        workers.spawn(keep_reporting(admin.clone(), admission, steers));
        if let Some((steering, socket)) = steering.zip(probes) {
            let (admin, name) = (admin.clone(), name.clone());
            steering.answer_probes(
                socket,
                move || is_available(&admin, &name),
                move |root, until| hub.accept_root(root, until),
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

fn store_settings(settings: &Settings, engines: &Engines) -> Result<tessera_store::Settings> {
    let limits = &settings.limits;
    let keeps_blocks = engines.has_cells() && settings.roles.contains(&Role::Gateway);
    let decoded_percent = limits.cache_decoded_percent.unwrap_or(
        match (keeps_blocks, settings.network.direct_url.is_some() || settings.network.front) {
            (false, _) => 100,
            (true, true) => 85,
            (true, false) => 40,
        },
    );
    let cache_bytes = limits.cache_memory / 100 * decoded_percent;
    let disk = (keeps_blocks && limits.cache_disk > 0)
        .then(|| DiskCache::create(&settings.data, limits.cache_disk));
    Ok(tessera_store::Settings {
        cache_bytes,
        block_cache_bytes: limits.cache_memory / 100 * (100 - decoded_percent),
        disk_cache: disk.transpose().context("cannot make the disk cache; try --cache-disk 0")?,
        read_ahead_bytes: limits.read_ahead,
        read_memory_bytes: limits.read_memory,
        // That keeps one disk busy. A cell has many, and a frozen one must not hold up the others.
        read_depth_bytes: limits.read_depth.unwrap_or(if engines.has_cells() {
            u64::MAX
        } else {
            16 << 20
        }),
        has_congestion_windows: engines.has_cells() && limits.read_depth.is_none(),
        upload_memory_bytes: limits.upload_memory,
        resume_bytes: limits.resume_interval.max(1 << 20),
        // Otherwise a damaged file could move to a repository that `verify` has already read.
        inspect_reused: limits.inspect_reused || settings.migration.legacy.is_some(),
        upload_disk_bytes: limits.upload_disk,
        spool_directory: settings.data.clone(),
        patience: limits.patience,
        ..tessera_store::Settings::default()
    })
}
