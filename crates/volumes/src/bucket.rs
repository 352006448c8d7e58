//! The cell's bucket, which sends each name to its volume or else to the places.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tessera_disk::{Connector, Disk, VolumeId};
use tessera_metadata::{Key, Metadata, Partition};
use tessera_objects::{Bucket, Error, Holders, Payload, Result, may_start_volume_names, volume_in};
use tessera_runtime::random;
use tokio::time::timeout;

use crate::delays::Delays;
use crate::hedge::{Attempts, Hedging};
use crate::link::{LONGEST_PROBE, Link};
use crate::open::OpenVolumes;
use crate::own_machine::Allowance;
use crate::records::Records;

/// What a node's cell needs to know of the node.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The store's epoch, with which the ids of new volumes begin.
    pub epoch: u64,
    /// Reads and writes prefer the disks of this machine.
    pub machine: String,
    /// A volume is closed at this size, or sooner if its disks are small.
    pub volume_bytes: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self { epoch: 0, machine: String::new(), volume_bytes: 64 << 30 }
    }
}

/// The cell on the store's own disks. Clones are cheap, and share what they know.
#[derive(Clone)]
pub struct Volumes {
    pub(crate) records: Arc<Records>,
    pub(crate) open: Arc<OpenVolumes>,
    pub(crate) allowance: Arc<Allowance>,
    pub(crate) hedging: Arc<Hedging>,
    pub(crate) settings: Arc<Settings>,
    pub(crate) delays: Arc<Delays>,
    places: Arc<dyn Bucket>,
}

#[tessera_runtime::boxed]
impl Volumes {
    /// It sends no request. Names that carry no volume go to `places`.
    pub fn new(
        metadata: Metadata,
        connector: Arc<dyn Connector>,
        places: Arc<dyn Bucket>,
        settings: Settings,
    ) -> Self {
        let records = Arc::new(Records::new(metadata, connector));
        Self {
            records,
            open: Arc::default(),
            allowance: Arc::default(),
            hedging: Arc::default(),
            settings: settings.into(),
            delays: Arc::default(),
            places,
        }
    }

    /// Reads the table of disks, and that of volumes unless it is long, so that few requests need look anything up.
    pub async fn warm_up(&self) -> Result<()> {
        self.records.read_all().await?;
        self.open.learn(self.records.remembered(), self.settings.epoch);
        Ok(())
    }

    /// Opens a connection to each of some disks, which spares the first read there a round trip.
    pub async fn connect(&self) -> Result<()> {
        /// Of a thousand disks, one of a volume's three is then connected more often than not.
        const MOST_DISKS: usize = 256;
        const AT_ONCE: usize = 8;
        let mut disks = self.records.disks().await?;
        disks.retain(|it| it.record().takes_volumes());
        disks.sort_by_cached_key(|_| random::<u32>());
        let greet = |link: Arc<Link>| async move {
            let call = link.call(async |disk| disk.describe().await);
            let _a_read_tries_again = timeout(LONGEST_PROBE, call).await;
        };
        stream::iter(disks).take(MOST_DISKS).for_each_concurrent(AT_ONCE, greet).await;
        Ok(())
    }
}

fn volume_of(name: &str) -> Result<Option<VolumeId>> {
    let parse = |text: &str| text.parse().map_err(|_| Error::BadName { name: name.into() });
    volume_in(name).map(parse).transpose()
}

/// The places are too few for packs, and no volume's listing would show one there.
fn for_places(name: &str) -> Result<&str> {
    let cause = || format!("{name} names no volume, so it cannot be kept on the store's own disks");
    match name.contains('/') && may_start_volume_names(name) {
        true => Err(Error::Misconfigured { cause: cause() }),
        false => Ok(name),
    }
}

#[tessera_runtime::boxed]
impl Bucket for Volumes {
    async fn put(&self, name: &str, payload: Payload) -> Result<()> {
        match volume_of(name)? {
            Some(volume) => self.write(volume, name, payload).await,
            None => self.places.put(for_places(name)?, payload).await,
        }
    }

    async fn put_without_retries(&self, name: &str, payload: Payload) -> Result<()> {
        match volume_of(name)? {
            Some(volume) => self.write(volume, name, payload).await,
            None => self.places.put_without_retries(for_places(name)?, payload).await,
        }
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        match volume_of(name)? {
            Some(volume) => self.read_range(volume, name, range, false).await,
            None => self.places.get(name, range).await,
        }
    }

    async fn get_unless_busy(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        match volume_of(name)? {
            Some(volume) => self.read_range(volume, name, range, true).await,
            None => self.places.get(name, range).await,
        }
    }

    async fn stamp(&self, name: &str) -> Result<String> {
        match volume_of(name)? {
            Some(volume) => self.read_stamp(volume, name).await,
            None => self.places.stamp(name).await,
        }
    }

    async fn delete(&self, name: &str) -> Result<()> {
        match volume_of(name)? {
            Some(volume) => self.delete_everywhere(volume, name).await,
            None => self.places.delete(name).await,
        }
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, Result<(String, u64)>> {
        let others = self.places.list(prefix);
        match may_start_volume_names(prefix) {
            true => {
                others.chain(self.list_each(self.records.metadata.scan_table(), prefix)).boxed()
            }
            false => others,
        }
    }

    fn list_volumes(&self, partition: u16) -> BoxStream<'static, Result<(String, u64)>> {
        let records = self.records.metadata.scan_all(Key::new(Partition(partition)));
        self.list_each(records, "")
    }

    fn is_remote(&self) -> bool {
        true
    }

    fn has_volumes(&self) -> bool {
        true
    }

    async fn vouches_for(&self, name: &str, bytes: u64, inspection: Bytes) -> bool {
        let Ok(Some(id)) = volume_of(name) else { return false };
        let inspect = |disk: Arc<dyn Disk>, may_decline| {
            let inspection = inspection.clone();
            async move { disk.inspect(id, name, inspection, may_decline).await }
        };
        self.read_beside(&Attempts::default(), id, name, bytes, inspect).await.is_ok()
    }

    async fn holders_of(&self, name: &str) -> Holders {
        let Ok(Some(id)) = volume_of(name) else { return Holders::default() };
        let Ok(volume) = self.records.volume(id).await else { return Holders::default() };
        let sound = volume.holders.iter().filter(|it| {
            volume.record.is_complete_on(it.id)
                && !it.is_given_up()
                && !self.records.silent.read().contains(&it.id)
        });
        let machines = Vec::from_iter(sound.map(|it| it.record().site.machine.clone()));
        Holders { include_own: machines.contains(&self.settings.machine), machines }
    }

    async fn choose_volume(&self) -> Result<Option<String>> {
        Ok(Some(self.volume_for_writing().await?.to_string()))
    }
}
