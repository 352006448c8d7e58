//! The cell as a restore reads it: each volume is whatever the disks that answer have of it.
//!
//! Invariant (saved): an object is absent only if each of those disks has said so. One that stops
//! answering fails the restore, which would otherwise not name it as missing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tessera_disk::{Disk, Error as DiskError, VolumeId};
use tessera_objects::{Bucket, Error, Payload, Result, may_start_volume_names, volume_in};
use tokio::time::{Instant, sleep, timeout};

use super::directory::unavailable;

const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(500);
const VOLUMES_AT_ONCE: usize = 16;

#[derive(Default)]
pub(super) struct FoundVolumes {
    holders: Mutex<BTreeMap<VolumeId, Vec<Arc<dyn Disk>>>>,
    /// The restored store's epoch, and its own way to the volumes that it makes.
    writer: OnceLock<(u64, Arc<dyn Bucket>)>,
}

impl FoundVolumes {
    pub(super) fn add(&self, volume: VolumeId, disk: Arc<dyn Disk>) {
        self.holders.lock().entry(volume).or_default().push(disk);
    }

    pub(super) fn write_through(&self, epoch: u64, writer: Arc<dyn Bucket>) {
        self.writer.get_or_init(|| (epoch, writer));
    }

    /// Asks one holder after another, until one has the object.
    async fn read<T, F>(
        &self,
        volume: VolumeId,
        name: &str,
        ask: impl Fn(Arc<dyn Disk>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = tessera_disk::Result<T>>,
    {
        let holders = self.holders.lock().get(&volume).cloned().unwrap_or_default();
        let mut failure = Error::NotFound { name: name.into() };
        for disk in holders {
            match within(ask(disk.clone())).await {
                Ok(value) => return Ok(value),
                Err(DiskError::Damaged { .. }) if matches!(failure, Error::NotFound { .. }) => {
                    failure = Error::Unreadable { cause: format!("{name}: each copy is damaged") };
                }
                Err(DiskError::Damaged { .. }) => {}
                // A disk that has not proved its age denies nothing, so it is asked what it has.
                Err(error) => match within(disk.inventory(volume, name)).await {
                    Ok(listing) if listing.iter().all(|(it, _)| it != name) => {}
                    _ => failure = unavailable(error),
                },
            }
        }
        Err(failure)
    }
}

async fn within<T>(call: impl Future<Output = tessera_disk::Result<T>>) -> tessera_disk::Result<T> {
    timeout(PATIENCE, call).await.map_err(|_| DiskError::unavailable("it does not answer"))?
}

pub(super) struct FoundBucket {
    pub(super) places: Arc<dyn Bucket>,
    pub(super) volumes: Arc<FoundVolumes>,
}

enum Home<'a> {
    Found(VolumeId),
    Bucket(&'a dyn Bucket),
}

impl FoundBucket {
    fn home_of(&self, name: &str) -> Result<Home<'_>> {
        let Some(volume) = volume_in(name) else { return Ok(Home::Bucket(&*self.places)) };
        let volume: VolumeId = volume.parse().map_err(|_| Error::BadName { name: name.into() })?;
        Ok(match self.volumes.writer.get() {
            Some((epoch, writer)) if *epoch == volume.epoch => Home::Bucket(&**writer),
            _ => Home::Found(volume),
        })
    }

    fn writable_home_of(&self, name: &str) -> Result<&dyn Bucket> {
        match self.home_of(name)? {
            Home::Bucket(bucket) => Ok(bucket),
            Home::Found(volume) => {
                Err(unavailable(format!("a restore leaves volume {volume} as it is")))
            }
        }
    }
}

#[tessera_runtime::boxed]
impl Bucket for FoundBucket {
    async fn put(&self, name: &str, payload: Payload) -> Result<()> {
        self.writable_home_of(name)?.put(name, payload).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let range = &range;
        match self.home_of(name)? {
            Home::Bucket(bucket) => bucket.get(name, range.clone()).await,
            Home::Found(volume) => {
                let get = |disk: Arc<dyn Disk>| async move {
                    disk.get(volume, name, range.clone()).await
                };
                self.volumes.read(volume, name, get).await
            }
        }
    }

    async fn stamp(&self, name: &str) -> Result<String> {
        match self.home_of(name)? {
            Home::Bucket(bucket) => bucket.stamp(name).await,
            Home::Found(volume) => {
                let stamp = |disk: Arc<dyn Disk>| async move { disk.stamp(volume, name).await };
                Ok(format!("{:?}", self.volumes.read(volume, name, stamp).await?))
            }
        }
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.writable_home_of(name)?.delete(name).await
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, Result<(String, u64)>> {
        let others = self.places.list(prefix);
        if !may_start_volume_names(prefix) {
            return others;
        }
        let (volumes, prefix) = (self.volumes.holders.lock().clone(), prefix.to_owned());
        let list = move |(volume, disks): (VolumeId, Vec<Arc<dyn Disk>>)| {
            let prefix = prefix.clone();
            async move {
                let lists =
                    Vec::from_iter(disks.iter().map(|it| within(it.inventory(volume, &prefix))));
                let mut all = BTreeMap::<String, u64>::new();
                // A copy that has been cut short must not stand for the whole ones.
                for (name, bytes) in try_join_all(lists).await.map_err(unavailable)?.concat() {
                    all.entry(name).and_modify(|it| *it = bytes.max(*it)).or_insert(bytes);
                }
                Ok::<_, Error>(stream::iter(all).map(Ok))
            }
        };
        others
            .chain(stream::iter(volumes).map(list).buffered(VOLUMES_AT_ONCE).try_flatten())
            .boxed()
    }

    fn is_remote(&self) -> bool {
        true
    }

    /// Only disks that have joined the restored store take a pack, so this waits for them.
    async fn choose_volume(&self) -> Result<Option<String>> {
        let (_, writer) =
            self.volumes.writer.get().ok_or_else(|| unavailable("it is not claimed"))?;
        let deadline = Instant::now() + PATIENCE;
        loop {
            match writer.choose_volume().await {
                Err(Error::Unavailable { .. }) if Instant::now() < deadline => sleep(PAUSE).await,
                Err(Error::Unavailable { cause }) => {
                    let fix = "a pack must be copied, so give the disk servers this metadata store";
                    return Err(unavailable(format!("{fix}: {cause}")));
                }
                chosen => return chosen,
            }
        }
    }
}
