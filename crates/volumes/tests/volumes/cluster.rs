//! Machines of one disk each, which can be killed, frozen, stalled or filled.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use parking_lot::Mutex;
use tessera_disk::{
    Connector, Disk, DiskId, DiskRecord, Error, Line, Load, Medium, MemoryDisks, Reply, Request,
    Result, Site, VolumeId, VolumeRecord,
};
use tessera_metadata::{MemoryEngine, Metadata};
use tessera_objects::{Bucket, MemoryBucket, Payload, volume_in};
use tessera_runtime::{headway, simulation};
use tessera_volumes::{Settings, Volumes};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Fault {
    Killed,
    Frozen,
    /// The server answers probes, and its disk nothing.
    Stalled,
    /// Every call but a probe takes so long.
    Slow(Duration),
    /// The same, and it has no open connection until it has been sent one of the calls that are still noted.
    Distant(Duration),
    /// It declines what it may, and takes so long for the rest.
    Behind(Duration),
    /// A write waits so long in a queue that moves, and then takes so long.
    Queue(Duration, Duration),
    /// It says that it has so much to write.
    Writing(u64),
    Full,
    /// It takes only what may use the reserve.
    DownToReserve,
    /// Its server has another key than the nodes.
    WrongKey,
}

/// Bytes that were sent to the disks, that they were asked to read back, and that they sent.
#[derive(Default)]
pub(crate) struct Traffic {
    pub(crate) sent: usize,
    pub(crate) read_back: usize,
    pub(crate) received: usize,
}

#[derive(Clone)]
pub(crate) struct Cluster {
    pub(crate) metadata: Metadata,
    /// Each machine's disk, and its files.
    pub(crate) machines: Vec<(DiskId, Arc<MemoryBucket>)>,
    disks: MemoryDisks,
    places: Arc<MemoryBucket>,
    faults: Arc<Mutex<BTreeMap<DiskId, Fault>>>,
    calls: Arc<Mutex<Vec<(DiskId, &'static str)>>>,
    pub(crate) traffic: Arc<Mutex<Traffic>>,
}

impl Cluster {
    pub(crate) async fn start(count: usize) -> Self {
        if !simulation::is_active() {
            // Otherwise the paused clock would run on while another thread computes.
            std::mem::forget(simulation::enter(1, None));
        }
        let (metadata, identity) =
            Metadata::open(Arc::new(MemoryEngine::default()), 4).await.unwrap();
        metadata.raise_format_level().await.unwrap();
        let (disks, mut machines) = (MemoryDisks::default(), Vec::new());
        for number in 0..count {
            let (address, files) = (number.to_string(), Arc::new(MemoryBucket::default()));
            let site = Site { machine: address.clone(), address, ..Site::default() };
            let bay = disks.start(site, Medium::roomy(files.clone())).await.unwrap();
            disks.join(&bay, &metadata, identity).await.unwrap();
            machines.push((bay.id().unwrap(), files));
        }
        let (places, faults, calls, traffic) = Default::default();
        Self { metadata, machines, disks, places, faults, calls, traffic }
    }

    /// A node that knows nothing yet, on the first machine.
    pub(crate) fn node(&self) -> Volumes {
        self.node_with(Settings { machine: "0".into(), ..Settings::default() })
    }

    pub(crate) fn node_with(&self, settings: Settings) -> Volumes {
        Volumes::new(self.metadata.clone(), Arc::new(self.clone()), self.places.clone(), settings)
    }

    pub(crate) fn set(&self, machine: usize, fault: Fault) {
        self.faults.lock().insert(self.machines[machine].0, fault);
    }

    pub(crate) fn heal(&self) {
        self.faults.lock().clear();
    }

    /// The machines that were sent this call since the last time that anybody asked.
    pub(crate) fn take_calls(&self, name: &str) -> Vec<usize> {
        let calls = std::mem::take(&mut *self.calls.lock()).into_iter().filter(|it| it.1 == name);
        calls.map(|(disk, _)| self.machines.iter().position(|it| it.0 == disk).unwrap()).collect()
    }

    pub(crate) async fn volumes(&self) -> Vec<VolumeRecord> {
        VolumeRecord::all(&self.metadata).await.unwrap().into_iter().map(|it| it.value).collect()
    }

    /// The files of packs on a machine.
    pub(crate) async fn files(&self, machine: usize) -> Vec<String> {
        let files = self.machines[machine].1.list("volumes/").map_ok(|(name, _)| name);
        let files: Vec<_> = files.try_collect().await.unwrap();
        files.into_iter().filter(|it| it.contains("-vol.")).collect()
    }

    pub(crate) async fn lose_files(&self, machine: usize) {
        for file in self.files(machine).await {
            self.machines[machine].1.delete(&file).await.unwrap();
        }
    }

    pub(crate) async fn rot_files(&self, machine: usize) {
        self.rot_files_at(machine, 0).await;
    }

    /// Shorter files are spared.
    pub(crate) async fn rot_files_at(&self, machine: usize, at: usize) {
        let files = &self.machines[machine].1;
        for file in self.files(machine).await {
            let mut bytes = files.get(&file, 0..u64::MAX).await.unwrap().to_vec();
            bytes.iter_mut().skip(at).take(1).for_each(|it| *it ^= 1);
            files.put(&file, bytes.into()).await.unwrap();
        }
    }
}

impl Connector for Cluster {
    fn connect(&self, record: &DiskRecord) -> Arc<dyn Disk> {
        Arc::new(Faulty(self.clone(), record.clone()))
    }

    fn time_to_connect(&self, record: &DiskRecord) -> Duration {
        match self.faults.lock().get(&record.id) {
            Some(Fault::Distant(trip)) if self.calls.lock().iter().all(|it| it.0 != record.id) => {
                2 * *trip
            }
            _ => Duration::ZERO,
        }
    }
}

struct Faulty(Cluster, DiskRecord);

#[tessera_runtime::boxed]
impl Line for Faulty {
    async fn call(&self, request: Request, body: Payload) -> Result<(Reply, Payload)> {
        let Self(cluster, record) = self;
        cluster.calls.lock().push((record.id, request.name()));
        let fault = cluster.faults.lock().get(&record.id).copied();
        match (fault, &request) {
            (Some(Fault::Killed), _) => return Err(Error::unavailable("connection refused")),
            (Some(Fault::WrongKey), _) => return Err(Error::Denied { cause: "wrong key".into() }),
            (Some(Fault::Frozen), _) => pending().await,
            (None, _) | (_, Request::Describe) => {}
            (Some(Fault::Stalled), _) => pending().await,
            (Some(Fault::Slow(time) | Fault::Distant(time)), _) => tokio::time::sleep(time).await,
            (
                Some(Fault::Behind(_)),
                Request::Get { may_decline: true, .. } | Request::Inspect { may_decline: true, .. },
            ) => {
                return Err(Error::Busy);
            }
            (Some(Fault::Writing(write_bytes)), Request::Load { .. }) => {
                return Ok((Reply::Load(Load { write_bytes, ..Load::default() }), Payload::new()));
            }
            (Some(Fault::Behind(time)), _) => {
                cluster.calls.lock().push((record.id, "waited in line"));
                tokio::time::sleep(time).await
            }
            (Some(Fault::Queue(wait, work)), Request::Put { .. }) => {
                for _ in 0..wait.as_secs() / headway::INTERVAL.as_secs() {
                    tokio::time::sleep(headway::INTERVAL).await;
                    headway::note();
                }
                tokio::time::sleep(work).await
            }
            (Some(Fault::Full), Request::Put { .. }) => return Err(Error::Full),
            (Some(Fault::Full), Request::Mend { .. })
            | (Some(Fault::DownToReserve), Request::Put { may_use_reserve: false, .. }) => {
                return Err(Error::Full);
            }
            (
                Some(Fault::Full | Fault::DownToReserve | Fault::Writing(_) | Fault::Queue(..)),
                _,
            ) => {}
        }
        cluster.traffic.lock().sent += body.content_length();
        if let Request::Put { is_read_back: true, .. } = request {
            cluster.traffic.lock().read_back += body.content_length();
        }
        let answer = cluster.disks.line(record).call(request, body).await?;
        cluster.traffic.lock().received += answer.1.content_length();
        Ok(answer)
    }
}

pub(crate) fn noise(seed: u64, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes.into()
}

pub(crate) fn volume_of(name: &str) -> VolumeId {
    volume_in(name).unwrap().parse().unwrap()
}
