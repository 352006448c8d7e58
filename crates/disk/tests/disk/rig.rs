//! Four disks of one store, reached in any of the ways that there are.

use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use tempfile::TempDir;
use tessera_disk::*;
use tessera_metadata::{Identity, Metadata};
use tessera_objects::{Bucket, MemoryBucket};
use tokio::net::TcpListener;

pub(crate) const IDENTITY: Identity = Identity { store: 7, epoch: 0, partitions: 4 };

pub(crate) struct Rig {
    pub(crate) membership: Membership,
    pub(crate) bays: Vec<Arc<Bay>>,
    pub(crate) memory: MemoryDisks,
    pub(crate) buckets: Vec<Arc<MemoryBucket>>,
    pub(crate) folders: Vec<TempDir>,
}

pub(crate) fn content(length: usize) -> Bytes {
    (0..length).map(|at| (at % 251) as u8).collect()
}

pub(crate) fn object(length: usize) -> Object {
    Object::new(content(length).into())
}

pub(crate) fn site(number: usize) -> Site {
    Site { address: format!("m{number}"), machine: format!("m{number}"), ..Site::default() }
}

pub(crate) fn client_settings() -> ClientSettings {
    let [key, delete_key] =
        ["the first key of all", "the key that deletes"].map(|it| Key::new(it).unwrap());
    ClientSettings { key, delete_key: Some(delete_key), authorities: None }
}

pub(crate) fn server_settings() -> ServerSettings {
    let ClientSettings { key, delete_key, .. } = client_settings();
    let delete_key = delete_key.unwrap();
    ServerSettings { key, delete_key, tls: None, max_connections: 100, memory_bytes: 8 << 20 }
}

pub(crate) async fn copy_of(bucket: &MemoryBucket) -> Arc<MemoryBucket> {
    let copy = MemoryBucket::default();
    for (name, _) in bucket.list("").try_collect::<Vec<_>>().await.unwrap() {
        copy.put(&name, bucket.get(&name, 0..u64::MAX).await.unwrap().into()).await.unwrap();
    }
    copy.into()
}

impl Rig {
    fn empty() -> Self {
        let memory = MemoryDisks::default();
        let membership = memory.membership(&Metadata::in_memory(4), IDENTITY);
        Self { membership, memory, bays: Vec::new(), buckets: Vec::new(), folders: Vec::new() }
    }

    async fn proved(self) -> Self {
        for bay in &self.bays {
            bay.prove(&self.membership).await.unwrap();
        }
        self
    }

    pub(crate) async fn in_memory() -> Self {
        let mut rig = Self::empty();
        for number in 0..4 {
            rig.buckets.push(Arc::default());
            let medium = Medium::roomy(rig.buckets[number].clone());
            rig.bays.push(rig.memory.start(site(number), medium).await.unwrap());
        }
        rig.proved().await
    }

    pub(crate) async fn on_files() -> Self {
        let mut rig = Self::empty();
        for number in 0..4 {
            rig.folders.push(TempDir::new().unwrap());
            let medium = Medium::directory(rig.folders[number].path()).unwrap();
            rig.bays.push(rig.memory.start(site(number), medium).await.unwrap());
        }
        rig.proved().await
    }

    /// All four disks are on files, in one server.
    pub(crate) async fn over_the_wire(server: ServerSettings, client: ClientSettings) -> Self {
        let (mut rig, listener) = (Self::empty(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let scheme = if server.tls.is_some() { "tls" } else { "tcp" };
        let address = format!("{scheme}://{}", listener.local_addr().unwrap());
        for number in 0..4 {
            rig.folders.push(TempDir::new().unwrap());
            let path = rig.folders[number].path().to_owned();
            let site = Site { address: address.clone(), ..site(number) };
            rig.bays.push(Bay::new(site, move || Medium::directory(&path)));
        }
        tokio::spawn(Server::new(&rig.bays, server).serve(listener));
        rig.membership.connector = Arc::new(WireConnector::new(client).unwrap());
        rig.proved().await
    }

    /// Starts a server in memory again, on this bucket. It has yet to prove its age.
    pub(crate) async fn restart(&mut self, number: usize, bucket: Arc<MemoryBucket>) {
        self.bays[number] =
            self.memory.start(site(number), Medium::roomy(bucket.clone())).await.unwrap();
        self.buckets[number] = bucket;
    }

    pub(crate) async fn prove(&self, number: usize) -> Result<()> {
        self.bays[number].prove(&self.membership).await?;
        self.bays[number].compare_records().await
    }

    pub(crate) fn id(&self, number: usize) -> DiskId {
        self.bays[number].id().unwrap()
    }

    pub(crate) fn record(&self, number: usize) -> DiskRecord {
        DiskRecord { site: self.bays[number].site().clone(), ..DiskRecord::new(self.id(number)) }
    }

    pub(crate) fn disk(&self, number: usize) -> Arc<dyn Disk> {
        self.membership.connector.connect(&self.record(number))
    }

    /// A new volume on the first three disks.
    pub(crate) async fn volume(&self) -> VolumeId {
        let record = VolumeRecord::new(0, [0, 1, 2].map(|number| self.id(number)));
        self.store(&record).await;
        record.id
    }

    pub(crate) async fn write(&self, volume: VolumeId, name: &str, length: usize) {
        for number in 0..3 {
            self.disk(number).put(volume, name, object(length)).await.unwrap();
        }
    }

    pub(crate) async fn read(&self, volume: VolumeId) -> VolumeRecord {
        VolumeRecord::read(&self.membership.metadata, volume).await.unwrap().unwrap().value
    }

    pub(crate) async fn store(&self, record: &VolumeRecord) {
        let metadata = &self.membership.metadata;
        metadata.put(&VolumeRecord::key(metadata, record.id), record).await.unwrap();
    }

    /// Seals the volume in its record, with this change. No disk is told.
    pub(crate) async fn change(&self, volume: VolumeId, change: impl FnOnce(&mut VolumeRecord)) {
        let mut record = self.read(volume).await.next(self.membership.identity.epoch);
        change(&mut record);
        self.store(&record).await;
    }

    pub(crate) async fn add_spare(&self, volume: VolumeId, number: usize) {
        let disk = self.id(number);
        self.change(volume, |it| {
            it.forget(disk);
            it.spares.push(Tenure { disk, since: it.generation });
        })
        .await;
    }

    /// Only in the record. Returns the stay that it ends.
    pub(crate) async fn write_erasure(&self, volume: VolumeId, number: usize) -> Generation {
        let disk = self.id(number);
        let since = self.read(volume).await.held_since(disk).unwrap();
        self.change(volume, |it| {
            it.forget(disk);
            it.erasures.push(Tenure { disk, since });
        })
        .await;
        since
    }

    pub(crate) async fn order_erasure(&self, volume: VolumeId, number: usize) {
        let stay = self.write_erasure(volume, number).await;
        self.disk(number).erase(volume, stay).await.unwrap();
    }
}
