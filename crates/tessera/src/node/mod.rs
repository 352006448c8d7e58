//! A node's life: bind, open the engines, serve, drain.

mod address_book;
mod availability;
mod cell_keys;
mod check;
mod client_routes;
mod connections;
pub(crate) mod disk_server;
mod engines;
mod first_cell;
mod legacy;
mod legacy_buckets;
mod listener;
mod only_gateway;
mod own_disks;
mod own_requests;
mod peers;
mod process;
mod rates;
mod readings;
mod replaced;
mod replaced_keys;
mod services;
mod slow_requests;
mod starting;
mod tls;
mod unread_bodies;
mod warm_up;
mod witness;

use std::io::Write;
use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::json;
use tessera_admin::{Error as AdminError, Node, Role};
use tessera_runtime::{ErrorKind, Reserve};
use tokio::sync::SetOnce;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

pub(crate) use self::check::check;
pub(crate) use self::engines::Engines;
use self::listener::Listener;
pub(crate) use self::process::{StopSignals, raise_file_limit, start_logging};
use self::replaced::refuse_once_replaced;
use self::services::Assembly;
use self::tls::Tls;
use crate::exit::failure;
use crate::output::Output;
use crate::settings::{ADMIN_TOKEN_FILE, Settings, secret};

/// How long a client that has just been redirected to this node may take to arrive.
const REDIRECT_TIME: Duration = Duration::from_secs(2);

pub(crate) async fn run(settings: &Settings, output: Output) -> Result<()> {
    start_logging(&settings.logging)?;
    check(settings)?;
    let tls = Tls::configured(&settings.network)?;
    tls::reload_on_hangups(tls.clone())?;
    raise_file_limit();
    process::make_room_for_files(settings.limits.max_connections);
    process::arrange_memory(&settings.limits);
    tessera_runtime::set_background_niceness(settings.limits.upload_niceness);
    let (network, engines) = (&settings.network, Engines::configured(settings)?);
    engines.check_mounted()?;
    engines.make_directory()?;
    let admin_token = admin_token(settings, output)?;

    let direct_url = direct_url(settings)?;
    let bind = async |address: &str, flag: &str| {
        let hint = || format!("cannot listen on {address}; choose another address with {flag}");
        Listener::bind(address, tls.clone(), &network.trusted_proxies).await.with_context(hint)
    };
    let operators = bind(&network.admin_listen, "--admin-listen").await?;
    let clients = bind(&network.listen, "--listen").await?;
    let s3_clients = match &network.s3_listen {
        Some(address) if settings.roles.contains(&Role::Gateway) => {
            Some(bind(address, "--s3-listen").await?)
        }
        _ => None,
    };
    let (url, admin_url) = (clients.url(), operators.url());
    let s3_url = s3_clients.as_ref().map(Listener::url);

    let default_name = || format!("{}:{}", process::host_name(), operators.address.port());
    let name = settings.name.clone().unwrap_or_else(default_name);
    let own_url = node_url(settings, &clients);
    let gateway_url = settings.roles.contains(&Role::Gateway).then(|| own_url.clone());
    let probes = direct_url.as_ref().map(|_| UdpSocket::bind(clients.address)).transpose();
    let probes = probes.with_context(|| format!("cannot listen for UDP on {}", clients.address))?;
    let drain_delay =
        network.drain_delay.max(probes.as_ref().map_or(Duration::ZERO, |_| REDIRECT_TIME));
    let disk_key_id = settings.disks.client().ok().map(|it| it.key.id());
    let node = Node {
        machine: direct_url.as_ref().map(|_| own_disks::machine(settings)),
        direct_url,
        has_disk_key: settings.disks.connector().is_ok(),
        disk_key_id,
        ..Node::starting(name.clone(), settings.roles.clone(), gateway_url)
    };
    let stop = CancellationToken::new();
    let places = connections::Connections::new(connections::Limits {
        count: settings.limits.max_connections as usize,
        bytes: settings.limits.connection_memory,
        files: process::files_for_connections(),
    });
    let (ready, public_url) =
        (Arc::new(SetOnce::new()), network.public_url.as_ref().map(|url| url.as_str()));
    let routers = starting::routers_for_clients(ready.clone(), public_url);
    let serving = tokio::spawn(clients.serve(routers, places.clone(), stop.clone()));

    // A node must start on a full disk too, so that it can serve reads and be collected.
    let assembly = Assembly::new(settings, (node, own_url), &admin_token, probes, stop.clone());
    let Assembly { gateway, s3, admin, mut workers, presence, warm_up, watch } =
        Reserve::open_to(assembly).await?;

    let for_operators = refuse_once_replaced(admin.router(), &watch);

    let mut signals = StopSignals::new()?;
    let mut background = JoinSet::new();
    let beating = background.spawn(presence);
    // It is a task of its own, because it must go on while the node drains.
    let taken_over = tokio::spawn(async move { watch.until_taken_over().await });
    workers.spawn(warm_up.run().await.keep_following());
    // Operators can watch a node until it has drained, so their address is not told to stop.
    background.spawn(operators.serve(for_operators, places.clone(), CancellationToken::new()));
    ready.set(gateway).expect("a node starts once");
    let serving_s3 = s3_clients.map(|it| tokio::spawn(it.serve(s3, places.clone(), stop.clone())));
    let serving = futures::future::join_all(serving_s3.into_iter().chain([serving]));

    tracing::info!(name, url, admin_url, s3_url, "ready");
    let mut text = format!("listening on {url}\noperators and the dashboard on {admin_url}");
    text.extend(s3_url.iter().map(|url| format!("\nS3 on {url}")));
    output.result(
        &json!({ "name": name, "url": url, "admin_url": admin_url, "s3_url": s3_url }),
        text,
    );

    // A worker that has panicked would otherwise leave a node that looks well and does nothing.
    let outcome = tokio::select! {
        () = signals.next() => Ok(()),
        Some(Err(panic)) = workers.join_next() => Err(anyhow!("a worker stopped: {panic}")),
        Ok(error) = taken_over => {
            tracing::error!(%error, "this node refuses every request from now on");
            workers.abort_all();
            beating.abort();
            signals.next().await;
            Err(AdminError::from(error).into())
        }
    };

    tracing::info!("draining; a second signal stops at once");
    admin.start_draining();
    // Workers survive a crash at any point, so they can simply be dropped.
    workers.abort_all();
    let drain = async {
        sleep(drain_delay).await;
        stop.cancel();
        if timeout(network.drain_timeout, serving).await.is_err() {
            tracing::warn!("some requests outlasted drain_timeout, and are cut off");
        }
        background.shutdown().await;
        admin.leave().await;
        engines.empty_log();
    };
    tokio::select! {
        () = drain => tracing::info!("stopped"),
        () = signals.next() => tracing::warn!("stopped without draining"),
    }
    outcome
}

/// Where other nodes reach this one.
fn node_url(settings: &Settings, clients: &Listener) -> String {
    let ip = clients.address.ip();
    match &settings.network.node_url {
        Some(url) => url.as_str().trim_end_matches('/').to_owned(),
        None if ip.is_unspecified() => {
            clients.url().replace("0.0.0.0", "[::]").replace("[::]", &process::host_name())
        }
        None => clients.url(),
    }
}

/// Where clients reach this node directly, if it is a gateway that takes part in steering.
fn direct_url(settings: &Settings) -> Result<Option<String>> {
    let network = &settings.network;
    let is_gateway = settings.roles.contains(&Role::Gateway);
    let Some(url) = network.direct_url.as_ref().filter(|_| is_gateway) else { return Ok(None) };
    if network.front {
        let fix = "a front gateway is never redirected to; set `front` or `direct_url`, not both";
        return Err(failure(ErrorKind::Invalid, fix));
    }
    // A signed URL is a credential, and some clients also send their token after a redirect.
    let clients_use_tls = network.tls_certificate.is_some()
        || network.public_url.as_ref().is_some_and(|url| url.scheme() == "https");
    ensure!(
        url.scheme() == "https" || !clients_use_tls,
        "clients reach this store with TLS, so --direct-url must begin with https://"
    );
    Ok(Some(url.as_str().trim_end_matches('/').to_owned()))
}

/// The operator's token from the settings, or else one that is made once and kept beside the data.
fn admin_token(settings: &Settings, output: Output) -> Result<String> {
    let read = |file| secret("TESSERA_ADMIN_TOKEN", file);
    if let Some(token) = read(settings.network.admin_token_file.as_deref())? {
        return Ok(token);
    }
    let file = settings.data.join(ADMIN_TOKEN_FILE);
    if !file.exists() {
        // The temporary file is private to this user, and appears whole or not at all.
        let mut draft = tempfile::NamedTempFile::new_in(&settings.data)?;
        writeln!(draft, "tsr_{}", hex::encode(tessera_runtime::random::<[u8; 20]>()))?;
        draft.as_file().sync_all()?;
        let _ = draft.persist_noclobber(&file);
    }
    output.note(format!("The operator's token is in {}.", file.display()));
    read(Some(&file))?.context("the operator's token has vanished")
}
