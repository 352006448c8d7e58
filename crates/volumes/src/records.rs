//! What a node remembers of the tables of disks and volumes.
//!
//! An old record can only send a call to the wrong disk, which then says so. So a record is read again
//! when a holder fails, and never on a timer.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join_all;
use parking_lot::{Mutex, RwLock};
use tessera_disk::{
    Compared, Connector, DiskId, DiskRecord, DiskState, Doubt, VolumeId, VolumeRecord,
};
use tessera_metadata::Metadata;
use tessera_objects::Result;
use tessera_runtime::{KeyedMutex, apart};
use tokio::time::Instant;

use crate::link::Link;
use crate::triples::Triple;
use crate::unavailable;

/// How often a volume's record is read while one of its holders is down.
const VOLUME_INTERVAL: Duration = Duration::from_secs(10);
/// A node that writes reads the table of disks this often, at most.
const TABLE_INTERVAL: Duration = Duration::from_secs(5);
/// No disk is drained and taken away in this time.
const FRESH_FOR: Duration = Duration::from_millis(250);
/// A longer table is read more seldom, so that the records read in a second do not grow with it.
const DISKS_PER_INTERVAL: usize = 50;
/// While too few disks are usable, or some are joining, it is read so many times as often.
const URGENCY: u32 = 10;
/// If there are more volumes, a node that starts leaves each until it is wanted.
const MOST_VOLUMES_READ_AHEAD: usize = 8192;
/// So many records show how long the table is, since volumes are spread evenly over the partitions.
const SAMPLED_VOLUMES: usize = 64;

pub(crate) struct Records {
    pub(crate) metadata: Metadata,
    connector: Arc<dyn Connector>,
    disks: RwLock<BTreeMap<DiskId, Arc<Link>>>,
    /// When a reading of the whole table last began.
    disks_read_at: Mutex<Option<Instant>>,
    first_reading: tokio::sync::OnceCell<()>,
    /// Whether that table had disks which were about to take volumes.
    are_disks_joining: AtomicBool,
    /// Those that have been [announced](crate::SilentDisks).
    pub(crate) silent: RwLock<BTreeSet<DiskId>>,
    volumes: RwLock<HashMap<VolumeId, Arc<Volume>>>,
    lookups: KeyedMutex<VolumeId>,
}

/// A volume's record, with the way to each of its holders.
pub(crate) struct Volume {
    pub(crate) record: VolumeRecord,
    pub(crate) holders: Vec<Arc<Link>>,
    read_at: Mutex<Instant>,
}

#[tessera_runtime::boxed]
impl Records {
    pub(crate) fn new(metadata: Metadata, connector: Arc<dyn Connector>) -> Self {
        let (disks, disks_read_at, first_reading, volumes, lookups) = Default::default();
        let (are_disks_joining, silent) = Default::default();
        Self {
            metadata,
            connector,
            disks,
            disks_read_at,
            first_reading,
            are_disks_joining,
            silent,
            volumes,
            lookups,
        }
    }

    pub(crate) async fn read_all(&self) -> Result<()> {
        self.first_reading.get_or_try_init(|| self.read_disks()).await?;
        let (mut records, mut count) = (self.metadata.scan_table::<VolumeRecord>(), 0);
        while let Some((key, record)) = records.try_next().await.map_err(unavailable)? {
            self.remember(record.value).await?;
            count += 1;
            let expected =
                count * self.metadata.partitions().len() / (usize::from(key.partition().0) + 1);
            if count >= SAMPLED_VOLUMES && expected > MOST_VOLUMES_READ_AHEAD {
                break;
            }
        }
        Ok(())
    }

    /// Every disk. Only the first call waits for the table, and later ones have it read in the background.
    pub(crate) async fn disks(self: &Arc<Self>) -> Result<Vec<Arc<Link>>> {
        self.first_reading.get_or_try_init(|| self.read_disks()).await?;
        if self.is_table_due(if self.are_disks_joining.load(Relaxed) { URGENCY } else { 1 }) {
            let records = self.clone();
            tokio::spawn(async move { records.read_disks().await.ok() });
        }
        Ok(self.disks.read().values().cloned().collect())
    }

    /// Reads the table, unless that has just been done.
    pub(crate) async fn look_for_more_disks(&self) -> Result<()> {
        if self.is_table_due(URGENCY) { self.read_disks().await } else { Ok(()) }
    }

    /// Whether none of these disks is leaving or has left. Their records are read again unless that has just been done.
    pub(crate) async fn are_active_now(&self, triple: Triple) -> Result<bool> {
        let read = async |id| self.metadata.get(&DiskRecord::key(id)).await;
        let is_fresh =
            |it: &Arc<Link>| it.record_age() < FRESH_FOR && it.record().state == DiskState::Active;
        let doubted =
            triple.into_iter().filter(|id| !self.disks.read().get(id).is_some_and(is_fresh));
        let doubted = Vec::from_iter(doubted);
        let found = try_join_all(doubted.into_iter().map(read)).await.map_err(unavailable)?;
        let leaving = found.into_iter().flatten().filter(|it| it.value.state != DiskState::Active);
        Ok(Vec::from_iter(leaving.map(|it| self.adopt(it.value))).is_empty())
    }

    /// Whether each of these disks has restarted, or has a copy in doubt, since it was last compared with the others.
    pub(crate) async fn all_await_comparison(
        &self,
        id: VolumeId,
        disks: &[DiskId],
    ) -> Result<bool> {
        let compared = Compared::read(&self.metadata).await.map_err(unavailable)?;
        for &disk in disks {
            let keys = (&DiskRecord::key(disk), &Doubt::key(id, disk));
            let (record, doubt) = self.metadata.get_together(keys).await.map_err(unavailable)?;
            let start =
                record.and_then(|it| it.value.start).filter(|_| compared.0.contains_key(&disk));
            if doubt.is_none() && start.is_none_or(|start| compared.covers(disk, start)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whoever is told yes must read it.
    fn is_table_due(&self, urgency: u32) -> bool {
        let intervals = self.disks.read().len().div_ceil(DISKS_PER_INTERVAL).max(1) as u32;
        let mut read_at = self.disks_read_at.lock();
        let is_due = read_at.is_none_or(|at| at.elapsed() * urgency >= TABLE_INTERVAL * intervals);
        if is_due {
            *read_at = Some(Instant::now());
        }
        is_due
    }

    async fn read_disks(&self) -> Result<()> {
        *self.disks_read_at.lock() = Some(Instant::now());
        let all = DiskRecord::all(&self.metadata).await.map_err(unavailable)?;
        let is_joining = |it: &DiskRecord| {
            it.state == DiskState::Active
                && it.silent_since.is_none()
                && it.logged_address.is_none()
        };
        self.are_disks_joining.store(all.iter().any(is_joining), Relaxed);
        for record in all {
            self.adopt(record);
        }
        Ok(())
    }

    fn adopt(&self, record: DiskRecord) -> Arc<Link> {
        let new = || Link::new(record.clone(), self.metadata.clone(), self.connector.clone());
        let link = self.disks.write().entry(record.id).or_insert_with(|| new().into()).clone();
        link.adopt(record);
        link
    }

    /// `None` if the disk has no record, as after a restore until its server has entered it again.
    pub(crate) async fn link(&self, id: DiskId) -> Result<Option<Arc<Link>>> {
        if let Some(link) = self.disks.read().get(&id) {
            return Ok(Some(link.clone()));
        }
        let record = self.metadata.get(&DiskRecord::key(id)).await.map_err(unavailable)?;
        Ok(record.map(|record| self.adopt(record.value)))
    }

    pub(crate) fn remembered(&self) -> Vec<Arc<Volume>> {
        self.volumes.read().values().cloned().collect()
    }

    /// A volume as it was at some time.
    pub(crate) async fn volume(self: &Arc<Self>, id: VolumeId) -> Result<Arc<Volume>> {
        let known = move |records: &Self| records.volumes.read().get(&id).cloned();
        if let Some(volume) = known(self) {
            return Ok(volume);
        }
        let records = self.clone();
        let look_up = async move {
            let _alone = records.lookups.take(id).await;
            match known(&records) {
                Some(volume) => Ok(volume),
                None => records.current_volume(id).await,
            }
        };
        apart(look_up).await
    }

    /// A volume as it is now. That it has no record says nothing of its objects.
    pub(crate) async fn current_volume(&self, id: VolumeId) -> Result<Arc<Volume>> {
        match VolumeRecord::read(&self.metadata, id).await.map_err(unavailable)? {
            Some(record) => self.remember(record.value).await,
            None => Err(unavailable(format!("volume {id} has no record; are its disks running?"))),
        }
    }

    /// Reads in the background whether a volume has moved, unless that has been done lately.
    pub(crate) fn doubt(self: &Arc<Self>, volume: &Volume) {
        let mut read_at = volume.read_at.lock();
        if read_at.elapsed() >= VOLUME_INTERVAL {
            *read_at = Instant::now();
            let (records, id) = (self.clone(), volume.record.id);
            tokio::spawn(async move { records.current_volume(id).await.ok() });
        }
    }

    pub(crate) async fn remember(&self, record: VolumeRecord) -> Result<Arc<Volume>> {
        let holders = try_join_all(record.holders.iter().map(|it| self.link(it.disk))).await?;
        let holders = holders.into_iter().flatten().collect();
        let volume = Arc::new(Volume { record, holders, read_at: Instant::now().into() });
        let mut volumes = self.volumes.write();
        let known = volumes.entry(volume.record.id).or_insert_with(|| volume.clone());
        if known.record.generation <= volume.record.generation {
            *known = volume.clone();
        }
        Ok(volume)
    }
}

impl Volume {
    /// How many holders are on the record, and have not been given up.
    pub(crate) fn awaited_holders(&self) -> usize {
        self.record.holders.len() - self.holders.iter().filter(|it| it.is_given_up()).count()
    }
}
