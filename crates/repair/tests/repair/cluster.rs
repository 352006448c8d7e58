//! Disks in memory, one on each machine, whose calls take time and can be cut.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tessera_disk::*;
use tessera_metadata::{Identity, Metadata};
use tessera_objects::{Bucket, Error as MediumError, MemoryBucket, Payload};
use tessera_repair::{Need, Needs, Order, Repair, Settings, Status};
use tessera_runtime::{Reserve, random, simulation};
use tokio::task::JoinHandle;
use tokio::time::sleep;

const IDENTITY: Identity = Identity { store: 7, epoch: 0, partitions: 4 };
pub(crate) const AFTER: Duration = Duration::from_secs(60);

/// Decides a call's fate from its disk's machine. It may also do any harm.
pub(crate) type Interference = Box<dyn Fn(usize, &Request) -> Result<()> + Send>;

#[derive(Clone)]
pub(crate) struct Cluster(Arc<Shared>);

pub(crate) struct Shared {
    pub(crate) metadata: Metadata,
    memory: MemoryDisks,
    servers: Mutex<BTreeMap<usize, Running>>,
    pub(crate) cut: Mutex<BTreeSet<usize>>,
    /// What each machine's disk answers to every write, if it takes none.
    pub(crate) refusals: Mutex<BTreeMap<usize, fn() -> MediumError>>,
    /// The machines whose disks have only their reserve left, and those whose writes hang.
    pub(crate) down_to_reserve: Mutex<BTreeSet<usize>>,
    pub(crate) frozen: Mutex<BTreeSet<usize>>,
    pub(crate) trashed: Mutex<BTreeSet<String>>,
    pub(crate) interference: Mutex<Option<Interference>>,
    pub(crate) needed: Mutex<BTreeSet<String>>,
    pub(crate) acknowledged: Mutex<BTreeMap<String, VolumeId>>,
}

struct Running {
    bay: Arc<Bay>,
    bucket: Arc<MemoryBucket>,
    tending: JoinHandle<()>,
}

struct SlowLine(Cluster, usize, MemoryLine);

impl std::ops::Deref for Cluster {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

pub(crate) fn simulate(seed: u64, planted: Option<&'static str>, test: impl Future<Output = ()>) {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(async {
        let _world = simulation::enter(seed, planted);
        test.await;
    });
}

pub(crate) fn content(name: &str) -> Bytes {
    name.repeat(20).into()
}

#[tessera_runtime::boxed]
impl Line for SlowLine {
    async fn call(&self, request: Request, body: Payload) -> Result<(Reply, Payload)> {
        let Self(cluster, machine, line) = self;
        let travel = || sleep(Duration::from_millis(random::<u64>() % 20));
        travel().await;
        cluster.interference.lock().iter().try_for_each(|it| it(*machine, &request))?;
        if cluster.cut.lock().contains(machine) {
            return Err(Error::unavailable("it is cut off"));
        }
        let answer = line.call(request, body).await;
        travel().await;
        answer
    }
}

struct Refusing(Cluster, usize, Arc<MemoryBucket>);

#[tessera_runtime::boxed]
impl Bucket for Refusing {
    async fn put(&self, name: &str, payload: Payload) -> Result<(), MediumError> {
        self.0.refusals.lock().get(&self.1).map_or(Ok(()), |refusal| Err(refusal()))?;
        if self.0.down_to_reserve.lock().contains(&self.1) && !Reserve::is_open() {
            return Err(MediumError::Full);
        }
        while self.0.frozen.lock().contains(&self.1) {
            sleep(Duration::from_secs(1)).await;
        }
        self.2.put(name, payload).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes, MediumError> {
        self.2.get(name, range).await
    }

    async fn stamp(&self, name: &str) -> Result<String, MediumError> {
        self.2.stamp(name).await
    }

    async fn delete(&self, name: &str) -> Result<(), MediumError> {
        self.2.delete(name).await
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, Result<(String, u64), MediumError>> {
        self.2.list(prefix)
    }
}

impl Connector for Cluster {
    fn connect(&self, record: &DiskRecord) -> Arc<dyn Disk> {
        let machine = record.site.address.parse().unwrap_or(usize::MAX);
        Arc::new(SlowLine(self.clone(), machine, self.memory.line(record)))
    }
}

#[tessera_runtime::boxed]
impl Needs for Cluster {
    async fn need_of(&self, name: &str) -> Result<Need> {
        if self.trashed.lock().contains(name) {
            return Ok(Need::Trashed);
        }
        Ok(if self.needed.lock().contains(name) { Need::Live } else { Need::None })
    }
}

impl Cluster {
    pub(crate) async fn of(machines: usize) -> Self {
        let (memory, servers, cut, refusals, interference, needed, acknowledged) =
            Default::default();
        let (down_to_reserve, frozen, trashed) = Default::default();
        let metadata = Metadata::in_memory(4);
        let cluster = Self(Arc::new(Shared {
            metadata,
            memory,
            servers,
            cut,
            refusals,
            down_to_reserve,
            frozen,
            trashed,
            interference,
            needed,
            acknowledged,
        }));
        for machine in 0..machines {
            cluster.start(machine, Arc::default()).await;
        }
        cluster
    }

    pub(crate) fn repairer(&self, scrub_interval: Duration) -> JoinHandle<()> {
        self.repairer_for(Arc::new(self.clone()), scrub_interval)
    }

    pub(crate) fn repairer_for(
        &self,
        needs: Arc<dyn Needs>,
        scrub_interval: Duration,
    ) -> JoinHandle<()> {
        self.repairer_with(
            needs,
            Settings { repair_after: AFTER, scrub_interval, ..Settings::default() },
        )
    }

    pub(crate) fn repairer_with(
        &self,
        needs: Arc<dyn Needs>,
        settings: Settings,
    ) -> JoinHandle<()> {
        let connector = Arc::new(self.clone());
        tokio::spawn(Repair::new(self.metadata.clone(), 0, connector, needs, settings).run())
    }

    /// Starts a machine's server on this disk, in place of any that runs there.
    pub(crate) async fn start(&self, machine: usize, bucket: Arc<MemoryBucket>) {
        self.stop(machine).await;
        let site = Site {
            address: machine.to_string(),
            machine: format!("m{machine}"),
            ..Site::default()
        };
        let bay = self
            .memory
            .start(site, Medium::roomy(Arc::new(Refusing(self.clone(), machine, bucket.clone()))))
            .await
            .unwrap();
        self.memory.join(&bay, &self.metadata, IDENTITY).await.unwrap();
        let (metadata, connector, tended) =
            (self.metadata.clone(), Arc::new(self.clone()), bay.clone());
        let membership = Membership { metadata, identity: IDENTITY, connector };
        let tending = tokio::spawn(async move { tended.tend(membership, MARK_INTERVAL).await });
        self.servers.lock().insert(machine, Running { bay, bucket, tending });
    }

    pub(crate) async fn stop(&self, machine: usize) {
        self.servers.lock().get(&machine).inspect(|it| it.tending.abort());
        self.memory.stop(&machine.to_string()).await;
    }

    pub(crate) fn bucket(&self, machine: usize) -> Arc<MemoryBucket> {
        self.servers.lock()[&machine].bucket.clone()
    }

    pub(crate) fn id(&self, machine: usize) -> DiskId {
        self.servers.lock()[&machine].bay.id().unwrap()
    }

    pub(crate) async fn snapshot(&self, machine: usize) -> Arc<MemoryBucket> {
        let (bucket, copy) = (self.bucket(machine), MemoryBucket::default());
        for (name, _) in bucket.list("").try_collect::<Vec<_>>().await.unwrap() {
            copy.put(&name, bucket.get(&name, 0..u64::MAX).await.unwrap().into()).await.unwrap();
        }
        copy.into()
    }

    /// The names of the objects on a machine's disk, whatever any record says.
    pub(crate) async fn files(&self, machine: usize) -> Vec<String> {
        let names = self
            .bucket(machine)
            .list("volumes/")
            .map_ok(|it| it.0.rsplit('/').next().unwrap().to_owned());
        names.try_collect().await.unwrap()
    }

    pub(crate) async fn rot(&self, machine: usize, name: &str) {
        let (volume, flat) = (self.acknowledged.lock()[name], name.replace('/', "_-"));
        let (bucket, file) = (self.bucket(machine), format!("volumes/{volume}/{flat}"));
        let mut bytes = bucket.get(&file, 0..u64::MAX).await.unwrap().to_vec();
        bytes[3] ^= 1;
        bucket.put(&file, bytes.into()).await.unwrap();
    }

    pub(crate) async fn disk(&self, id: DiskId) -> Arc<dyn Disk> {
        self.connect(&self.metadata.get(&DiskRecord::key(id)).await.unwrap().unwrap().value)
    }

    pub(crate) async fn open(&self, disks: [DiskId; 3]) -> VolumeRecord {
        let record = VolumeRecord::new(0, disks);
        self.metadata.put(&VolumeRecord::key(&self.metadata, record.id), &record).await.unwrap();
        record
    }

    /// A new volume with so many objects, which are called `PREFIX0` and so on.
    pub(crate) async fn volume(
        &self,
        machines: [usize; 3],
        prefix: &str,
        objects: usize,
    ) -> VolumeRecord {
        let record = self.open(machines.map(|it| self.id(it))).await;
        for number in 0..objects {
            self.write(&record, &format!("{prefix}{number}")).await.unwrap();
        }
        record
    }

    /// Writes as a node does, whose record of the volume may be of any age.
    pub(crate) async fn write(&self, volume: &VolumeRecord, name: &str) -> Result<()> {
        self.needed.lock().insert(name.into());
        for holder in &volume.holders {
            let object = Object::new(content(name).into());
            let written = self.disk(holder.disk).await.put(volume.id, name, object).await;
            written.inspect_err(|_| _ = self.needed.lock().remove(name))?;
        }
        self.acknowledged.lock().insert(name.into(), volume.id);
        Ok(())
    }

    pub(crate) async fn record(&self, id: VolumeId) -> VolumeRecord {
        VolumeRecord::read(&self.metadata, id).await.unwrap().unwrap().value
    }

    pub(crate) async fn status(&self) -> Status {
        Status::read(&self.metadata).await.unwrap()
    }

    pub(crate) async fn order(&self, order: Order) -> Result<Vec<DiskId>> {
        tessera_repair::obey(&self.metadata, &order).await
    }

    /// Every volume has three complete holders and nothing else, and each of those has every acknowledged object.
    pub(crate) async fn assert_whole(&self) {
        let status = self.status().await;
        for volume in
            VolumeRecord::all(&self.metadata).await.unwrap().into_iter().map(|it| it.value)
        {
            assert!(
                volume.disks().count() == 3 && volume.disks().all(|it| volume.is_complete_on(it)),
                "{volume:?} {status:#?}"
            );
        }
        let acknowledged = self.acknowledged.lock().clone();
        for (name, volume) in acknowledged {
            for disk in self.record(volume).await.disks() {
                let found = self.disk(disk).await.get(volume, &name, 0..u64::MAX).await;
                assert_eq!(found, Ok(content(&name)), "{name} on {disk}");
            }
        }
        assert_eq!(status.survey.short_of_copies, 0);
    }
}
