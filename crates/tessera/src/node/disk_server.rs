//! A disk server's life: read the labels, serve, and keep proving each disk's age to the store.
//!
//! It serves before it has found the store, since a restore reads the disks while there is none.

use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use futures::future::{join_all, select_all};
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use serde_json::json;
use tessera_disk::{
    Acceptor, Bay, Connector, Medium, Membership, Server, ServerSettings, Site, authority_of,
};
use tessera_metadata::engine::Engine;
use tessera_metadata::{Candidate, EtcdEngine, EtcdSettings, Identity, Metadata, SqliteEngine};
use tessera_ownership::Location;
use tessera_runtime::{Buffer, ErrorKind};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::engines::{CLUSTER_PARTITIONS, EMBEDDED_PARTITIONS, METADATA, log_wait};
use super::process::{self, StopSignals};
use super::tls::{self, Tls};
use crate::exit::failure;
use crate::output::Output;
use crate::settings::{DiskServer, file, is_in_container};

/// A disk that takes longer to open is served later, and holds up no other.
const LOAD_TIME: Duration = Duration::from_secs(10);
/// The pause between looks for the store grows from the one to the other, since one that fails connects to all of etcd.
const STORE_POLL: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(3));
/// When every disk has been failing for this long, the store may have been replaced.
const REOPEN_PAUSE: Duration = Duration::from_secs(2);
/// The pause grows while opening does not help, since that reads every partition.
const LONGEST_REOPEN_PAUSE: Duration = Duration::from_secs(30);
/// A few connections from each node of a large cluster.
const USUAL_FILES: u32 = 16_384;

/// It has a runtime of its own: few threads move the bytes, and each disk needs some to wait on it.
pub(crate) async fn run(settings: DiskServer, output: Output) -> Result<()> {
    process::start_logging(&settings.logging)?;
    process::raise_file_limit();
    process::make_room_for_files(USUAL_FILES);
    tessera_runtime::go_first();
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .enable_all()
        .worker_threads(cores.min(2 + 2 * settings.disk.len()))
        .max_blocking_threads(Server::THREADS_FOR_ONE_DISK * settings.disk.len().max(1))
        .build()?;
    let outcome = runtime.spawn(async move { serve(&settings, output).await }).await;
    runtime.shutdown_background();
    outcome?
}

async fn serve(settings: &DiskServer, output: Output) -> Result<()> {
    let invalid = |fix: &str| Err(failure(ErrorKind::Invalid, fix));
    if settings.disk.is_empty() {
        return invalid("name the folder of each disk with --disk");
    }
    match settings.machine.as_deref().map(str::trim) {
        Some("") => return invalid("--machine must not be empty"),
        None if is_in_container() => {
            return invalid(
                "in a container, name the host with --machine or TESSERA_MACHINE; \
                 otherwise all three copies of a pack could lie on it",
            );
        }
        _ => {}
    }
    if settings.disk_mark_interval.is_zero() {
        return invalid("--mark-interval must be longer than 0s");
    }
    let (key, delete_key) = settings.access.both_keys()?;
    let connector: Arc<dyn Connector> = Arc::new(settings.access.connector()?);
    let etcd: Option<EtcdSettings> = file::section(settings.config.as_deref(), "etcd")?;
    let etcd = etcd.map(|it| EtcdSettings { joins_only: true, ..it });
    etcd.iter().try_for_each(EtcdSettings::check)?;
    settings.exposure.check(etcd.iter().flat_map(|it| it.groups.concat()))?;
    let tls = Tls::of(&settings.disk_tls_certificate, &settings.disk_tls_key)?;
    if tls.is_some() && settings.access.client()?.authorities.is_none() {
        return invalid("disk servers copy from each other, so with TLS they need --disk-ca too");
    }
    tls::reload_on_hangups(tls.clone())?;
    let mut signals = StopSignals::new()?;
    Buffer::reserve(2 * settings.disk_memory).ok();

    let listener = bind(&settings.disk_listen, "--listen").await?;
    if tls.is_none() {
        settings.exposure.check([format!("tcp://{}", listener.local_addr()?)])?;
    }
    let address = address(settings, listener.local_addr()?, tls.is_some())?;
    let bays = load_bays(settings, &address).await?;
    let tls = tls.map(|tls| Arc::new(move || tls.acceptor()) as Acceptor);
    let max_connections = process::files_for_connections().try_into().unwrap_or(usize::MAX);
    let memory_bytes = settings.disk_memory;
    let server =
        Server::new(&bays, ServerSettings { key, delete_key, tls, max_connections, memory_bytes });
    let mut tasks = JoinSet::new();
    if let Some(address) = &settings.disk_admin_listen {
        let (listener, routes) = (bind(address, "--admin-listen").await?, routes(&server, &bays));
        tasks.spawn(async move { drop(axum::serve(listener, routes).await) });
    }
    tasks.spawn(server.serve(listener));
    tracing::info!(address, disks = bays.len(), "ready");
    output.result(&json!({ "address": address }), format!("serving disks on {address}"));

    tokio::select! {
        () = signals.next() => Ok(()),
        () = keep_tending(settings, etcd, &bays, connector) => unreachable!("it never ends"),
        Some(ended) = tasks.join_next() => ended.context("the server has stopped"),
    }
}

async fn bind(address: &str, flag: &str) -> Result<TcpListener> {
    let hint = || format!("cannot listen on {address}; choose another address with {flag}");
    tessera_runtime::tcp::listen(address).await.with_context(hint)
}

/// Where others reach this server.
fn address(settings: &DiskServer, bound: SocketAddr, has_tls: bool) -> Result<String> {
    let authority = match &settings.disk_advertise {
        Some(given) => {
            let parsed = authority_of(given.trim().trim_end_matches('/'));
            parsed
                .map_err(|error| failure(ErrorKind::Invalid, format!("--advertise: {error}")))?
                .1
                .into()
        }
        None if bound.ip().is_unspecified() => format!("{}:{}", process::host_name(), bound.port()),
        None => bound.to_string(),
    };
    Ok(format!("{}://{authority}", if has_tls { "tls" } else { "tcp" }))
}

/// One broken disk must not keep the others from being served, so it fails only if none can be opened.
async fn load_bays(settings: &DiskServer, address: &str) -> Result<Vec<Arc<Bay>>> {
    let mut bays: Vec<Arc<Bay>> = Vec::new();
    for path in &settings.disk {
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let site = Site {
            address: address.into(),
            machine: settings.machine.clone().unwrap_or_else(process::host_name).trim().into(),
            zone: settings.zone.as_deref().unwrap_or_default().trim().into(),
            path: path.display().to_string(),
        };
        if bays.iter().any(|bay| bay.site().path == site.path) {
            return Err(failure(ErrorKind::Invalid, format!("--disk names {} twice", site.path)));
        }
        bays.push(Bay::new(site, move || Medium::directory(&path)));
    }
    let loaded = join_all(bays.iter().map(|bay| timeout(LOAD_TIME, bay.load()))).await;
    let failures = Vec::from_iter(loaded.into_iter().flatten().filter_map(Result::err));
    if failures.len() == bays.len() {
        // A service manager starts it again unless a setting is wrong, and a disk may be mounted late.
        let is_there = settings.disk.iter().all(|folder| folder.exists());
        let kind = if is_there { ErrorKind::Invalid } else { ErrorKind::NotFound };
        return Err(failure(kind, failures[0].to_string()));
    }
    failures.iter().for_each(|error| tracing::error!(%error, "a disk cannot be served yet"));
    Ok(bays)
}

fn routes(server: &Server, bays: &[Arc<Bay>]) -> Router {
    let (mut registry, bays) = (Registry::with_prefix("tessera"), bays.to_vec());
    server.register_metrics(&mut registry);
    let registry = Arc::new(registry);
    let metrics = async move || {
        let mut text = String::new();
        encode(&mut text, &registry).expect("a string takes any text");
        ([("content-type", "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
    };
    let ready = async move || {
        let line = |bay: &Arc<Bay>| match bay.outcome() {
            Some(Ok(())) => None,
            Some(Err(error)) => Some(format!("{}: {error}\n", bay.site().path)),
            None => Some(format!("{}: waiting for the store\n", bay.site().path)),
        };
        match String::from_iter(bays.iter().filter_map(line)) {
            problems if problems.is_empty() => (StatusCode::OK, "ready\n".to_owned()),
            problems => (StatusCode::SERVICE_UNAVAILABLE, problems),
        }
    };
    Router::new()
        .route("/health/live", get(async || "live\n"))
        .route("/health/ready", get(ready))
        .route("/metrics", get(metrics))
}

/// A handle on a store that has since been restored fails for good, so it is replaced whenever nothing works,
/// or a restore asks.
async fn keep_tending(
    settings: &DiskServer,
    etcd: Option<EtcdSettings>,
    bays: &[Arc<Bay>],
    connector: Arc<dyn Connector>,
) {
    let (mut tending, mut pause) = (JoinSet::new(), REOPEN_PAUSE);
    loop {
        let (metadata, identity) = wait_for_store(settings, etcd.as_ref(), bays).await;
        tending.shutdown().await;
        for bay in bays {
            let (metadata, connector) = (metadata.clone(), connector.clone());
            let (bay, interval) = (bay.clone(), settings.disk_mark_interval);
            let membership = Membership { metadata, identity, connector };
            tending.spawn(async move { bay.tend(membership, interval).await });
        }
        let all_fail = async {
            sleep(pause).await;
            pause = LONGEST_REOPEN_PAUSE.min(2 * pause);
            while !bays.iter().all(|bay| matches!(bay.outcome(), Some(Err(_)))) {
                pause = REOPEN_PAUSE;
                sleep(REOPEN_PAUSE).await;
            }
        };
        tokio::select! {
            () = all_fail => {}
            _ = select_all(bays.iter().map(|bay| Box::pin(bay.until_hastened()))) => {}
        }
    }
}

async fn wait_for_store(
    settings: &DiskServer,
    etcd: Option<&EtcdSettings>,
    bays: &[Arc<Bay>],
) -> (Metadata, Identity) {
    let (mut last_cause, began, mut empty) = (String::new(), Instant::now(), None);
    loop {
        let cause = match open_store(settings, etcd, bays, &mut empty).await {
            Ok(Some(store)) => return store,
            Ok(None) => "there is no store yet; `tessera init` makes one".to_owned(),
            Err(error) => error.to_string(),
        };
        if std::mem::replace(&mut last_cause, cause.clone()) != cause {
            log_wait(cause);
        }
        sleep((began.elapsed() / 8).clamp(STORE_POLL.0, STORE_POLL.1)).await;
    }
}

/// It never makes one. Unlike a node, it joins a store that is still taking the cells over, since that may
/// have to copy a pack. An etcd that answers, but is still `empty`, is kept for the next look.
async fn open_store(
    settings: &DiskServer,
    etcd: Option<&EtcdSettings>,
    bays: &[Arc<Bay>],
    empty: &mut Option<Arc<dyn Engine>>,
) -> Result<Option<(Metadata, Identity)>> {
    let file = settings.data.join(METADATA);
    let (engine, usual): (Arc<dyn Engine>, _) = match etcd {
        Some(etcd) => match empty.take() {
            Some(engine) => (engine, CLUSTER_PARTITIONS),
            None => (EtcdEngine::connect(etcd.clone()).await?, CLUSTER_PARTITIONS),
        },
        None if file.exists() => (Arc::new(SqliteEngine::open(&file)?), EMBEDDED_PARTITIONS),
        None => return Ok(None),
    };
    let partitions = settings.partitions.unwrap_or(usual);
    let stored = Metadata::new(engine.clone(), partitions).stored_identity().await?;
    let Some(identity) = stored else {
        *empty = etcd.map(|_| engine);
        return Ok(None);
    };
    let refusal = match Metadata::open(engine.clone(), partitions).await {
        Ok(store) if etcd.is_some() => return Ok(Some(store)),
        // After one mark in a copy, the original would be older than the disk.
        Ok(store) => {
            Location::of(&file, None)?.check_is_original(&store.0).await?;
            return Ok(Some(store));
        }
        Err(error) => error,
    };
    match Candidate::existing(engine).await {
        Ok(store) if store.was_interrupted() => {
            Ok(Some((store.metadata.clone(), store.identity())))
        }
        _ => {
            join_all(bays.iter().map(|bay| bay.label_if_empty(identity))).await;
            Err(refusal.into())
        }
    }
}
