//! How `tessera backup` finds a store's own disks without opening the store, and reports those that it misses.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use tessera_admin::{Error, Result};
use tessera_disk::{Description, DiskRecord, WireConnector};
use tessera_metadata::Metadata;
use tessera_ownership::FoundDisks;
use tessera_runtime::ErrorKind;
use tokio::time::{Instant, sleep, timeout};

use crate::node::Engines;

/// A server labels an empty disk soon after a backup has been loaded.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(250);

/// Makes the disks' cell readable as far as its claims, logs and backups go, if the settings name one.
pub(super) async fn reach(engines: &Engines) -> Result<()> {
    if engines.disks_cell().is_some() {
        if engines.disks.servers.is_empty() {
            let fix = "backups on own disks are found without the metadata; name one or more of \
                       the disk servers with --disk-server tcp://HOST:PORT or tls://HOST:PORT";
            return Err(Error::new(ErrorKind::Invalid, fix));
        }
        engines.disks.read_through(find(engines, None, false).await?.into());
    }
    Ok(())
}

/// The same for all of it, for a store with these `records` that is about to take it over.
pub(super) async fn survey(
    engines: &Engines,
    records: &Metadata,
    lost_cells: &[u16],
) -> Result<()> {
    if let Some(cell) = engines.disks_cell() {
        let found = find(engines, Some(records), lost_cells.contains(&cell.0)).await?;
        engines.disks.read_through(found.survey(records).await?.into());
    }
    Ok(())
}

async fn find(engines: &Engines, records: Option<&Metadata>, is_lost: bool) -> Result<FoundDisks> {
    let connector = engines.disks.wire()?;
    let ask = |address| disks_at(&connector, address, records.is_some());
    let described = join_all(engines.disks.servers.iter().map(ask)).await.concat();
    Ok(FoundDisks::reach(connector as Arc<_>, described, records, is_lost).await?)
}

async fn disks_at(connector: &WireConnector, address: &String, may_wait: bool) -> Vec<Description> {
    let deadline = Instant::now() + PATIENCE;
    let cause = loop {
        match timeout(PATIENCE, connector.disks_at(address.trim().trim_end_matches('/'))).await {
            Ok(Ok(disks)) if !disks.is_empty() => return disks,
            Ok(Ok(_)) if may_wait && Instant::now() < deadline => sleep(PAUSE).await,
            Ok(Ok(_)) => break "its disks belong to no store yet".to_owned(),
            Ok(Err(error)) => break error.to_string(),
            Err(_) => break "it does not answer".to_owned(),
        }
    };
    eprintln!("WARNING: the disk server {address} is passed over: {cause}");
    Vec::new()
}

/// A line for each disk that does not answer, and the same for `--json`.
pub(super) fn missing(engines: &Engines) -> (String, Vec<Value>) {
    let describe = |DiskRecord { id, site, .. }: &DiskRecord| {
        let (machine, address, path) = (&site.machine, &site.address, &site.path);
        let value =
            json!({ "id": id.to_string(), "machine": machine, "address": address, "path": path });
        (format!("  disk {id} of {machine}, at {address} in {path}\n"), value)
    };
    engines.disks.found().iter().flat_map(|it| it.missing()).map(describe).unzip()
}
