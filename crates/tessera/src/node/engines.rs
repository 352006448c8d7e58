//! Opens the two engines: SQLite or etcd, and a directory or S3.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tessera_admin::Error as AdminError;
use tessera_metadata::engine::Engine;
use tessera_metadata::{EtcdEngine, EtcdSettings, Identity, Metadata, SqliteEngine};
use tessera_objects::{Bucket, Cell, DirectoryBucket, Objects, Owner, S3Bucket, S3Settings};
use tessera_runtime::ErrorKind;

use crate::exit::failure;
use crate::settings::{Settings, file};

const EMBEDDED_PARTITIONS: u16 = 16;
const CLUSTER_PARTITIONS: u16 = 4096;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Where the store is.
pub(crate) struct Engines {
    data: PathBuf,
    etcd: Option<EtcdSettings>,
    cells: Vec<S3Settings>,
    write_cells: Vec<Cell>,
    pub(crate) partitions: u16,
}

impl Engines {
    pub(crate) fn configured(settings: &Settings) -> Result<Self> {
        let etcd: Option<EtcdSettings> = file::section(settings.config.as_deref(), "etcd")?;
        let cells: Vec<_> = file::section(settings.config.as_deref(), "cells")?.unwrap_or_default();
        if etcd.is_some() && cells.is_empty() {
            let fix = "nodes that share etcd must share their objects too; add [[cells]]";
            return Err(failure(ErrorKind::Invalid, fix));
        }
        let usual = if etcd.is_some() { CLUSTER_PARTITIONS } else { EMBEDDED_PARTITIONS };
        Ok(Self {
            data: settings.data.clone(),
            partitions: settings.partitions.unwrap_or(usual),
            write_cells: settings.write_cells.iter().copied().map(Cell).collect(),
            etcd,
            cells,
        })
    }

    /// Whether the metadata is in the data directory, so that every node runs on this machine.
    pub(crate) fn is_embedded(&self) -> bool {
        self.etcd.is_none()
    }

    /// Whether objects are far enough away to be worth caching as they are stored.
    pub(crate) fn has_cells(&self) -> bool {
        !self.cells.is_empty()
    }

    /// The metadata engine, whatever it holds.
    pub(crate) async fn metadata_engine(&self) -> Result<Arc<dyn Engine>, AdminError> {
        Ok(match &self.etcd {
            Some(etcd) => EtcdEngine::connect(etcd.clone()).await?,
            None => Arc::new(SqliteEngine::open(self.data.join("metadata.sqlite"))?),
        })
    }

    /// The object store, on behalf of the metadata store `identity`.
    pub(crate) fn objects(&self, identity: Identity) -> Result<Objects, AdminError> {
        let mut buckets: Vec<Arc<dyn Bucket>> = Vec::new();
        for cell in &self.cells {
            buckets.push(Arc::new(S3Bucket::new(cell.clone())?));
        }
        if buckets.is_empty() {
            buckets.push(Arc::new(DirectoryBucket::open(self.data.join("objects"))?));
        }
        let owner = Owner { store: identity.store, epoch: identity.epoch };
        let mut objects = Objects::new(owner, buckets);
        if !self.write_cells.is_empty() {
            objects = objects.writing_to(self.write_cells.clone())?;
        }
        Ok(objects)
    }

    /// Opens the store, waiting for as long as the metadata engine is unavailable.
    pub(crate) async fn open(&self) -> Result<(Metadata, Objects), AdminError> {
        let (metadata, identity) = loop {
            let open =
                async { Ok(Metadata::open(self.metadata_engine().await?, self.partitions).await?) };
            match open.await {
                Err(AdminError { kind: ErrorKind::Retry, message }) => {
                    tracing::warn!("waiting: {message}")
                }
                outcome => break outcome?,
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        };

        let objects = self.objects(identity)?;
        // A cell that is down must not keep the others from serving. It is checked on first use.
        match tokio::time::timeout(10 * RETRY_PAUSE, objects.confirm_owner()).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) if error.kind() != ErrorKind::Retry => return Err(error.into()),
            Ok(Err(error)) => tracing::warn!(%error, "starting without a cell"),
            Err(_) => tracing::warn!("starting without a cell that does not answer"),
        }
        Ok((metadata, objects))
    }
}

impl fmt::Display for Engines {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.etcd {
            Some(etcd) => write!(formatter, "{} etcd group(s)", etcd.groups.len())?,
            None => write!(formatter, "SQLite in {}", self.data.display())?,
        }
        write!(formatter, " with {} partitions, and ", self.partitions)?;
        match self.cells.len() {
            0 => write!(formatter, "the directory {}", self.data.join("objects").display()),
            cells => write!(formatter, "{cells} S3 cell(s)"),
        }
    }
}
