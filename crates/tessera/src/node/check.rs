//! All that can be found wrong with a node's settings without starting it.
//!
//! `serve` and `config` both begin here, so that one refuses what the other would. Nothing is made,
//! bound or sent, since a node may already be running with these settings.

use std::net::ToSocketAddrs;
use std::path::Path;

use anyhow::{Context, Result};
use axum::http::HeaderMap;
use tessera_admin::Role;
use tessera_runtime::ErrorKind;

use super::legacy::Legacy;
use super::legacy_buckets::LegacyBuckets;
use super::tls::Tls;
use super::{Engines, direct_url, process};
use crate::drop_privileges::become_owner_of;
use crate::exit::failure;
use crate::settings::{ADMIN_TOKEN_FILE, Network, Settings, secret};

pub(crate) fn check(settings: &Settings) -> Result<()> {
    let network = &settings.network;
    process::log_filter(&settings.logging)?;
    check_directory(&settings.data)?;
    become_owner_of(&settings.data)?;
    check_addresses(network)?;
    direct_url(settings)?;
    Tls::configured(network)?;
    let made = Some(settings.data.join(ADMIN_TOKEN_FILE)).filter(|file| file.exists());
    secret("TESSERA_ADMIN_TOKEN", network.admin_token_file.as_deref().or(made.as_deref()))?;
    secret("TESSERA_METRICS_TOKEN", network.metrics_token_file.as_deref())?;
    LegacyBuckets::configured(&settings.migration)?;
    Legacy::configured(&settings.migration, &HeaderMap::new())?;
    let engines = Engines::configured(settings)?;
    engines.check()?;
    if engines.has_disks() && settings.roles.contains(&Role::Worker) {
        settings.disks.both_keys()?;
    }
    Ok(())
}

/// One that is missing may yet be made by a service manager, which has more rights than we have.
fn check_directory(data: &Path) -> Result<()> {
    match data.ancestors().find(|path| path.exists()).filter(|found| !found.is_dir()) {
        Some(file) => {
            let fix = format!("{} is no directory; choose another with --data", file.display());
            Err(failure(ErrorKind::Invalid, fix))
        }
        None => Ok(()),
    }
}

fn check_addresses(network: &Network) -> Result<()> {
    let find = |address: &str, flag: &str| {
        let found = address.to_socket_addrs().ok().and_then(|mut all| all.next());
        found.with_context(|| format!("cannot find {address}; give {flag} as HOST:PORT"))
    };
    let clients = find(&network.listen, "--listen")?;
    let operators = find(&network.admin_listen, "--admin-listen")?;
    let hosts = [clients.ip(), operators.ip()];
    let overlap = hosts[0] == hosts[1]
        || clients.is_ipv4() == operators.is_ipv4() && hosts.iter().any(|it| it.is_unspecified());
    if overlap && clients.port() == operators.port() && clients.port() != 0 {
        return Err(failure(
            ErrorKind::Invalid,
            "--listen and --admin-listen need different ports",
        ));
    }
    Ok(())
}
