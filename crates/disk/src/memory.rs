//! Disks within one process, for tests and the simulation. They run the real holder, and only the wire is missing.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tessera_metadata::{Identity, Metadata};
use tessera_objects::{MemoryBucket, Payload};

use crate::{
    Bay, Connector, Disk, DiskId, DiskRecord, Error, Line, Medium, Membership, Reply, Request,
    Result, Site,
};

/// Servers of one disk each, by address. Clones share them.
#[derive(Clone, Default)]
pub struct MemoryDisks(Arc<Mutex<BTreeMap<String, Arc<Bay>>>>);

/// The way to one disk among [`MemoryDisks`].
pub struct MemoryLine {
    disks: MemoryDisks,
    address: String,
    id: DiskId,
}

#[tessera_runtime::boxed]
impl MemoryDisks {
    /// Starts a server on `medium` in place of any at that address. It has yet to [prove](Bay::prove) its age.
    pub async fn start(&self, site: Site, medium: Medium) -> Result<Arc<Bay>> {
        self.stop(&site.address).await;
        let bay = Bay::new(site.clone(), move || Ok(medium.clone()));
        bay.load().await?;
        self.0.lock().insert(site.address, bay.clone());
        Ok(bay)
    }

    /// Adds an empty disk, which joins the store at once and counts as logged. Its address is its machine's name.
    pub async fn add(
        &self,
        metadata: &Metadata,
        identity: Identity,
        machine: &str,
        zone: &str,
    ) -> Result<Arc<Bay>> {
        let (address, machine, zone) = (machine.into(), machine.into(), zone.into());
        let site = Site { address, machine, zone, path: String::new() };
        let bay = self.start(site, Medium::roomy(Arc::new(MemoryBucket::default()))).await?;
        self.join(&bay, metadata, identity).await.map(|()| bay)
    }

    /// Has a disk prove its age, and counts it as logged, as a worker soon would.
    pub async fn join(&self, bay: &Bay, metadata: &Metadata, identity: Identity) -> Result<()> {
        bay.prove(&self.membership(metadata, identity)).await?;
        let log = |it: &mut DiskRecord| it.logged_address = Some(it.site.address.clone());
        DiskRecord::change(metadata, bay.id().expect("it has proved its age"), log).await.map(drop)
    }

    /// Stops the server at this address, if there is one.
    pub async fn stop(&self, address: &str) {
        let Some(bay) = self.0.lock().remove(address) else { return };
        bay.unload().await;
    }

    /// What these disks need in order to join a store.
    pub fn membership(&self, metadata: &Metadata, identity: Identity) -> Membership {
        Membership { metadata: metadata.clone(), identity, connector: Arc::new(self.clone()) }
    }

    /// The line that [`Connector::connect`] gives, for a test to wrap in its own.
    pub fn line(&self, record: &DiskRecord) -> MemoryLine {
        MemoryLine { disks: self.clone(), address: record.site.address.clone(), id: record.id }
    }
}

impl Connector for MemoryDisks {
    fn connect(&self, record: &DiskRecord) -> Arc<dyn Disk> {
        Arc::new(self.line(record))
    }
}

#[tessera_runtime::boxed]
impl Line for MemoryLine {
    async fn call(&self, request: Request, body: Payload) -> Result<(Reply, Payload)> {
        let bay = self.disks.0.lock().get(&self.address).cloned();
        let bay = bay.ok_or_else(|| Error::unavailable("its server is not running"))?;
        bay.answer(self.id, request, body).await
    }
}
