//! A node's cell on the store's own disks.

use std::sync::Arc;

use parking_lot::Mutex;
use tessera_admin::{Error as AdminError, Result};
use tessera_disk::{Connector, WireConnector};
use tessera_metadata::{FormatLevel, Metadata};
use tessera_objects::{Bucket, NoDeleting, Objects};
use tessera_ownership::{DiskPlaces, FoundDisks};
use tessera_runtime::ErrorKind;
use tessera_volumes::Volumes;

use super::process;
use crate::settings::Settings;

pub(crate) struct OwnDisks {
    /// Or why there is none, which matters only to a store that has disks.
    connector: Result<Arc<WireConnector>, String>,
    machine: String,
    cell: Mutex<Option<DiskCell>>,
    /// Where to look for the disks while there is no store to ask.
    pub(crate) servers: Vec<String>,
    /// What was found there, which then stands for the cell.
    found: Mutex<Option<Arc<FoundDisks>>>,
}

/// The parts of an open cell.
#[derive(Clone)]
pub(crate) struct DiskCell {
    pub(crate) volumes: Volumes,
    pub(crate) places: DiskPlaces,
}

impl OwnDisks {
    pub(super) fn configured(settings: &Settings) -> Self {
        let connector = settings.disks.connector().map_err(|error| format!("{error:#}"));
        Self {
            connector: connector.map(Arc::new),
            machine: machine(settings),
            cell: Mutex::default(),
            servers: settings.disks.disk_server.clone(),
            found: Mutex::default(),
        }
    }

    /// Fails if the settings do not say how to call a disk.
    pub(crate) fn connector(&self) -> Result<Arc<dyn Connector>> {
        Ok(self.wire()?)
    }

    /// The same, which can also ask a server for its disks.
    pub(crate) fn wire(&self) -> Result<Arc<WireConnector>> {
        self.connector.clone().map_err(|cause| AdminError::new(ErrorKind::Invalid, cause))
    }

    /// From now on the cell is what these disks have, whatever any store says.
    pub(crate) fn read_through(&self, found: Arc<FoundDisks>) {
        *self.found.lock() = Some(found);
    }

    pub(crate) fn found(&self) -> Option<Arc<FoundDisks>> {
        self.found.lock().clone()
    }

    /// From now on the cell is that of this store. It sends no request.
    pub(crate) fn attach(&self, metadata: &Metadata, epoch: u64) {
        let Ok(connector) = self.connector() else { return };
        let places = DiskPlaces::new(metadata.clone(), epoch, connector.clone());
        let machine = self.machine.clone();
        let settings = tessera_volumes::Settings { epoch, machine, ..Default::default() };
        let volumes = Volumes::new(metadata.clone(), connector, places.bucket(), settings);
        *self.cell.lock() = Some(DiskCell { volumes, places });
    }

    /// The cell, if the node has a key and the store has been opened. The store may not use it.
    pub(crate) fn cell(&self) -> Option<DiskCell> {
        self.cell.lock().clone()
    }

    pub(super) fn bucket(&self) -> Result<Arc<dyn Bucket>> {
        self.connector()?;
        if let Some(found) = self.found() {
            return Ok(found.bucket());
        }
        let problem = "the store's own disks are found through its metadata, which is not open";
        Ok(Arc::new(
            self.cell().ok_or_else(|| AdminError::new(ErrorKind::Invalid, problem))?.volumes,
        ))
    }
}

/// The machine whose disks this node reads in preference.
pub(super) fn machine(settings: &Settings) -> String {
    settings.machine.clone().unwrap_or_else(process::host_name).trim().into()
}

/// Nodes of older releases cannot read disks. A store that has never had a cell has none of those.
#[tessera_runtime::boxed]
pub(super) async fn require_format(metadata: &Metadata) -> Result<()> {
    if !metadata.has_format(FormatLevel::FIVE).await? && tessera_ownership::is_new(metadata).await?
    {
        metadata.raise_format_level().await?;
    }
    let fix = "this store cannot have disks until its upgrade has finished; start every node \
               without them first, and then see `tessera cell add --help`";
    let has_format = metadata.has_format(FormatLevel::FIVE).await?;
    has_format.then_some(()).ok_or_else(|| AdminError::new(ErrorKind::Invalid, fix))
}

/// Returns once the store has a cell on its disks, which may be added at any time.
#[tessera_runtime::boxed]
pub(super) async fn until_in_use(objects: &Objects<NoDeleting>) {
    let mut layouts = objects.layouts();
    while !objects.cells().any(|cell| objects.has_volumes(cell)) {
        layouts.changed().await.expect("the handle has the sender");
    }
}
