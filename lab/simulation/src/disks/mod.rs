//! The store's own disks: real holders on buckets in memory, each behind a server that can be killed.
//!
//! Calls to a disk pass through the caller's [`Link`], and a server's own calls through its own.

mod harm;
mod medium;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tessera_disk::{
    Bay, COPIES, Connector, Disk, DiskId, DiskRecord, Error, Line, Medium, Membership, Reply,
    Request, Result, Site, VolumeId, VolumeRecord,
};
use tessera_metadata::{Identity, Metadata, Version};
use tessera_objects::{Bucket, MemoryBucket, Payload, volume_in};
use tessera_ownership::DiskPlaces;
use tessera_volumes::{Settings, Volumes};

use self::medium::SlowMedium;
use crate::Promise;
use crate::dice::one_of;
use crate::link::{Kind, Link};
use crate::world::{World, at_once};

const MARK_INTERVAL: Duration = Duration::from_secs(4);

/// Every machine of a schedule. Each has one disk, and its number is its address.
pub(crate) struct Disks {
    machines: Mutex<Vec<Machine>>,
    /// What was sent to be stored under each name.
    sent: Mutex<BTreeMap<String, Bytes>>,
    /// The disks that the story has robbed of something.
    harmed: Mutex<BTreeSet<DiskId>>,
    /// Those of them that were put back to before their last mark.
    old: Mutex<BTreeSet<DiskId>>,
    /// The objects that were acknowledged, and that no record names.
    owed: Mutex<BTreeMap<VolumeId, Owed>>,
    /// The machines that have synced each entry of the logs, at any time.
    logged: Mutex<BTreeMap<String, BTreeSet<usize>>>,
    /// Each disk that has said that it has sealed a volume.
    sealed: Mutex<BTreeSet<(DiskId, VolumeId)>>,
    volume_bytes: u64,
}

/// Their names, and the record under which all were last found in place.
#[derive(Default)]
struct Owed {
    names: Vec<String>,
    audited: Option<Version>,
}

#[derive(Clone, Default)]
struct Machine {
    files: Arc<MemoryBucket>,
    server: Option<(Arc<Bay>, Link)>,
    is_gone: bool,
    is_kept_down: bool,
}

impl Disks {
    pub(crate) fn new(machines: usize) -> Self {
        let machines = Vec::from_iter((0..machines).map(|_| Machine::default())).into();
        let (sent, harmed, old, owed, logged, sealed) = Default::default();
        let volume_bytes = one_of(&[100, 1 << 20, 1 << 30]);
        Self { machines, sent, harmed, old, owed, logged, sealed, volume_bytes }
    }

    pub(crate) fn count(&self) -> usize {
        self.machines.lock().len()
    }

    /// A node's cell.
    pub(crate) fn cell(&self, link: &Link, metadata: &Metadata) -> Arc<dyn Bucket> {
        let connector = Arc::new(link.clone());
        let places = DiskPlaces::new(metadata.clone(), 0, connector.clone());
        let settings = Settings { volume_bytes: self.volume_bytes, ..Settings::default() };
        Arc::new(Volumes::new(metadata.clone(), connector, places.bucket(), settings))
    }

    /// Starts each server that is not running, unless its machine is gone.
    pub(crate) fn start_all(&self, world: &Arc<World>) {
        (0..self.count()).for_each(|number| self.start(world, number));
    }

    fn start(&self, world: &Arc<World>, number: usize) {
        let machine = &mut self.machines.lock()[number];
        let is_running = machine.server.as_ref().is_some_and(|(_, it)| !it.life.is_cancelled());
        if is_running || machine.is_gone || machine.is_kept_down && !world.is_calm() {
            return;
        }
        let (address, site) = (number.to_string(), crate::site::Site::original(world));
        let link = Link::new(world, &format!("disk-{number}"), site, Arc::default());
        let files =
            Arc::new(SlowMedium { files: machine.files.clone(), link: link.clone(), number });
        let site = Site { machine: address.clone(), address, ..Site::default() };
        let bay = Bay::new(site, move || Ok(Medium::roomy(files.clone())));
        machine.server = Some((bay.clone(), link.clone()));
        let partitions = world.truth.partitions().len() as u16;
        let membership = Membership {
            metadata: Metadata::new(Arc::new(link.clone()), partitions),
            identity: Identity { store: 0, epoch: 0, partitions },
            connector: Arc::new(link.clone()),
        };
        tokio::spawn(async move {
            link.life.run_until_cancelled(bay.tend(membership, MARK_INTERVAL)).await
        });
    }

    fn kill(&self, number: usize) {
        if let Some((_, link)) = self.machines.lock()[number].server.take() {
            link.life.cancel();
        }
    }

    pub(crate) fn kill_all(&self) {
        (0..self.count()).for_each(|number| self.kill(number));
    }

    /// An object as it is at this instant. It must be on each complete holder that has come to no harm.
    pub(crate) fn object(&self, world: &World, name: &str) -> std::result::Result<Bytes, String> {
        let volume = volume_of(name);
        let record = at_once(VolumeRecord::read(&world.truth, volume));
        let record = record.ok_or_else(|| format!("{name} is in a volume without a record"))?.value;
        let (file, mut copies) = (harm::file_of(volume, name), 0);
        for holding in &record.holders {
            let disk = at_once(world.truth.get(&DiskRecord::key(holding.disk)));
            let number: usize = disk.expect("it has joined").value.site.address.parse().unwrap();
            let files = self.machines.lock()[number].files.clone();
            let has_it = files.get(&file, 0..1).now_or_never().is_some_and(|it| it.is_ok());
            let is_harmed = self.harmed.lock().contains(&holding.disk);
            if holding.is_complete && !is_harmed && !has_it {
                return Err(format!("{name} is not on its complete holder disk-{number}"));
            }
            copies += usize::from(has_it && !is_harmed);
        }
        let sent = self.sent.lock().get(name).cloned().filter(|_| copies > 0);
        sent.ok_or_else(|| format!("{name} is on none of its sound holders"))
    }

    /// From now on this object must stay on its holders.
    pub(crate) fn owe(&self, world: &World, name: String) {
        if let Err(problem) = self.object(world, &name) {
            world.violate(Promise::Saved, problem);
        }
        self.owed.lock().entry(volume_of(&name)).or_default().names.push(name);
    }

    /// An entry that has just been acknowledged must survive the loss of any two machines.
    pub(crate) fn owe_entry(&self, world: &World, entry: &str) {
        let copies = self.logged.lock().get(entry).map_or(0, BTreeSet::len);
        if copies < COPIES {
            world.violate(Promise::Saved, format!("the entry {entry} is on {copies} machines"));
        }
    }

    fn note_write(&self, number: usize, file: &str) {
        let entry = file.strip_prefix("places/").and_then(|it| it.rsplit_once('.'));
        if let Some((_, name)) = entry.and_then(|(path, _version)| path.rsplit_once('/')) {
            self.logged.lock().entry(name.into()).or_default().insert(number);
        }
    }

    fn note_deletion(&self, file: &str) {
        let volume = file.strip_prefix("volumes/").and_then(|it| it.split_once('/'));
        if let Some((volume, _)) = volume {
            let volume = volume.parse().expect("it is an id");
            self.owed.lock().entry(volume).or_default().audited = None;
        }
    }

    /// Looks again at each volume whose record has changed, or from which anything was deleted.
    pub(crate) fn audit(&self, world: &World) -> std::result::Result<(), String> {
        for (volume, Owed { names, audited }) in self.owed.lock().iter_mut() {
            let version = at_once(VolumeRecord::read(&world.truth, *volume)).map(|it| it.version);
            if version.is_none() || std::mem::replace(audited, version) != version {
                names.iter().try_for_each(|name| self.object(world, name).map(drop))?;
            }
        }
        Ok(())
    }
}

pub(crate) fn volume_of(name: &str) -> VolumeId {
    volume_in(name).expect("it lies in a volume").parse().expect("it is an id")
}

impl Connector for Link {
    fn connect(&self, record: &DiskRecord) -> Arc<dyn Disk> {
        let number = record.site.address.parse().ok();
        Arc::new(DiskLine { link: self.clone(), number, disk: record.id })
    }
}

struct DiskLine {
    link: Link,
    number: Option<usize>,
    disk: DiskId,
}

#[tessera_runtime::boxed]
impl Line for DiskLine {
    async fn call(&self, request: Request, body: Payload) -> Result<(Reply, Payload)> {
        let (world, number, disk) = (self.link.world.clone(), self.number, self.disk);
        let (kind, call) = match &request {
            Request::Put { name, .. }
            | Request::Delete { name, .. }
            | Request::Mend { name, .. } => {
                (Kind::Write(request.name(), b"disk"), format!("{} {name}", request.name()))
            }
            Request::Follow { volume, .. } => {
                (Kind::Write("follow", b"disk"), format!("follow {volume}"))
            }
            _ => (Kind::Read(request.name(), b"disk"), request.name().to_owned()),
        };
        let effect = async move {
            let disks = world.disks.get().expect("the story has disks");
            let mut is_too_late = false;
            if let Request::Put { volume, name, .. } = &request {
                disks.sent.lock().insert(name.clone(), body.clone().into());
                is_too_late = disks.sealed.lock().contains(&(disk, *volume));
            }
            let server = number.and_then(|number| disks.machines.lock()[number].server.clone());
            let Some((bay, link)) = server else { return Answer(None) };
            let answer = link.life.run_until_cancelled(bay.answer(disk, request, body)).await;
            let denies =
                matches!(answer, Some(Ok((Reply::Listing(_), _)) | Err(Error::NotFound { .. })));
            if denies && disks.old.lock().contains(&disk) {
                world.violate(Promise::Saved, format!("the old disk {disk} says what it lacks"));
            }
            match &answer {
                Some(Ok((Reply::Record(record), _))) if record.is_sealed => {
                    disks.sealed.lock().insert((disk, record.id));
                }
                Some(Ok(_)) if is_too_late => {
                    world.violate(Promise::Saved, format!("disk {disk} writes after its seal"));
                }
                _ => {}
            }
            Answer(answer)
        };
        match self.link.call(kind, || format!("{call} at {number:?}"), effect).await {
            Ok(Answer(Some(answer))) => answer,
            Ok(Answer(None)) => Err(Error::unavailable("its server is not running")),
            Err(failure) => Err(Error::unavailable(format!("{failure:?}"))),
        }
    }
}

/// It shows in a trace without its bytes.
struct Answer(Option<Result<(Reply, Payload)>>);

impl std::fmt::Debug for Answer {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.as_ref().map(|it| it.as_ref().map(|(reply, _)| reply)).fmt(out)
    }
}
