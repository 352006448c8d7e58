//! Finds the volume that takes a new pack. Each triple of disks has one open volume, which all nodes share.
//!
//! Nothing here bears on safety. A volume that has been sealed refuses the write, and another is found.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_disk::{COPIES, DiskRecord, Fill, MAX_OBJECT_BYTES, VolumeId, VolumeRecord};
use tessera_metadata::{FormatLevel, Key, Record, Transaction};
use tessera_objects::{Error, Result};
use tessera_runtime::{KeyedMutex, Reserve};

use crate::link::{Link, Refusal};
use crate::records::Volume;
use crate::steering::CANDIDATES;
use crate::triples::{self, Triple};
use crate::{Volumes, read, unavailable, write};

/// A disk that has refused a write gets none for this long, since each try leaves a stray on two others.
const BARRED_FOR: Duration = Duration::from_secs(1);
/// For this long it gets writes only if there are too few other disks.
const AVOIDED_FOR: Duration = Duration::from_secs(15);

/// A disk has room for at least so many volumes, so that moving whole ones can even the disks out.
const VOLUMES_PER_DISK: u64 = 128;
/// Writes that are under way still fit after a volume has been found to have enough objects.
const MOST_OBJECTS: u64 = Fill::MAX_OBJECTS - 10_000;

/// The volume that was last opened on a triple of disks.
#[derive(Serialize, Deserialize)]
struct LatestVolume(VolumeId);

impl Record for LatestVolume {
    const TABLE: &'static str = tessera_metadata::table!("latest-volume", ByKey);
    const REPEATABLE: bool = true;
}

/// The volumes that this node takes to be open.
#[derive(Default)]
pub(crate) struct OpenVolumes {
    known: Mutex<HashMap<Triple, VolumeId>>,
    lookups: KeyedMutex<Triple>,
}

impl OpenVolumes {
    pub(crate) fn known(&self, triple: Triple) -> Option<VolumeId> {
        self.known.lock().get(&triple).copied()
    }

    /// Spares the first write to each of their triples two reads in a row.
    pub(crate) fn learn(&self, volumes: Vec<Arc<Volume>>, epoch: u64) {
        for Volume { record, .. } in volumes.iter().map(Arc::as_ref) {
            let disks = Vec::from_iter(record.holders.iter().map(|it| it.disk));
            if let Ok(triple) = Triple::try_from(disks)
                && !record.is_sealed
                && record.id.epoch == epoch
            {
                self.known.lock().entry(triple).or_insert(record.id);
            }
        }
    }

    pub(crate) fn forget(&self, volume: VolumeId) {
        self.known.lock().retain(|_, it| *it != volume);
    }
}

#[tessera_runtime::boxed]
impl Volumes {
    pub(crate) async fn volume_for_writing(&self) -> Result<VolumeId> {
        loop {
            if let Some(volume) = self.volume_on_some_triple().await? {
                return Ok(volume);
            }
        }
    }

    /// `None` if one of the chosen disks turns out to be leaving. It is then not chosen again.
    async fn volume_on_some_triple(&self) -> Result<Option<VolumeId>> {
        let disks = self.records.disks().await?;
        let candidates = match self.own_candidates(&disks).await {
            Some(own) => own,
            None => match self.choose_among(&disks) {
                Ok(candidates) => candidates,
                Err(_) => {
                    self.records.look_for_more_disks().await?;
                    self.choose_among(&self.records.disks().await?)?
                }
            },
        };
        let triple = self.least_busy(candidates).await;
        if let Some(volume) = self.open.known(triple) {
            return Ok(Some(volume));
        }
        let _alone = self.open.lookups.take(triple).await;
        if let Some(volume) = self.open.known(triple) {
            return Ok(Some(volume));
        }
        let volume = self.find_or_open(triple).await?;
        self.open.known.lock().extend(volume.map(|volume| (triple, volume)));
        Ok(volume)
    }

    async fn find_or_open(&self, triple: Triple) -> Result<Option<VolumeId>> {
        let (metadata, epoch) = (&self.records.metadata, self.settings.epoch);
        metadata.require_format(FormatLevel::FIVE).await.map_err(unavailable)?;
        let bytes = triple.map(|disk| disk.0.to_be_bytes()).concat();
        let key = Key::<LatestVolume>::new(metadata.partition_of(&bytes)).with(bytes);
        loop {
            let latest = metadata.get(&key).await.map_err(unavailable)?;
            if let Some(id) = latest.as_ref().map(|it| it.value.0).filter(|id| id.epoch == epoch)
                && let Some(found) = VolumeRecord::read(metadata, id).await.map_err(unavailable)?
                && !found.value.is_sealed
            {
                return Ok(Some(self.records.remember(found.value).await?.record.id));
            }
            // An idle node's table can be of any age, and a disk that was drained since may be gone.
            if !self.records.are_active_now(triple).await? {
                return Ok(None);
            }
            // With both records in one partition, the loser of a race leaves no volume behind.
            let is_beside = |it: &VolumeRecord| {
                VolumeRecord::key(metadata, it.id).partition() == key.partition()
            };
            let mut drawn = std::iter::repeat_with(|| VolumeRecord::new(epoch, triple));
            let new = drawn.find(is_beside).expect("the draws never end");
            let mut transaction = Transaction::new(key.partition());
            transaction.require(&key, latest.map(|it| it.version));
            transaction.put(&key, &LatestVolume(new.id));
            transaction.require(&VolumeRecord::key(metadata, new.id), None);
            transaction.put(&VolumeRecord::key(metadata, new.id), &new);
            if metadata.commit(transaction).await.map_err(unavailable)?.is_committed() {
                return Ok(Some(self.records.remember(new).await?.record.id));
            }
        }
    }

    /// Seals a volume that holds enough, in the background. If that fails, the next write finds it so again.
    pub(crate) fn close_if_filled(&self, volume: Arc<Volume>, fill: Fill) {
        let sizes = volume.holders.iter().map(|it| it.record().space.total_bytes);
        let by_disks = (sizes.min().unwrap_or(0) / VOLUMES_PER_DISK).max(MAX_OBJECT_BYTES as u64);
        if fill.bytes < by_disks.min(self.settings.volume_bytes) && fill.objects < MOST_OBJECTS {
            return;
        }
        let cell = self.clone();
        tokio::spawn(async move {
            let (metadata, id) = (&cell.records.metadata, volume.record.id);
            if VolumeRecord::seal(metadata, id, cell.settings.epoch).await.is_ok() {
                cell.open.forget(id);
                // Sooner, it would cost each write that is under way a new key.
                tokio::time::sleep(write::LONGEST_WRITE).await;
                for holder in &volume.holders {
                    holder.call(async |disk| disk.follow(id).await).await.ok();
                }
            }
        });
    }

    /// The disks that nothing speaks against.
    pub(crate) fn sound_among(&self, disks: &[Arc<Link>]) -> Vec<Arc<DiskRecord>> {
        let silent = self.records.silent.read();
        takers_among(disks, |link, record| {
            record.space.free_bytes >= MAX_OBJECT_BYTES as u64
                && !silent.contains(&link.id)
                && !link.is_down(read::SILENCE)
                && link.refusal_within(AVOIDED_FOR).is_none()
        })
    }

    fn choose_among(&self, disks: &[Arc<Link>]) -> Result<Vec<Triple>> {
        let sound = self.sound_among(disks);
        // A record's free space can be a minute old, so only a disk itself can say that it is full.
        // One that has refused an upload still has its reserve for a compaction.
        let usable = |excused: Option<Refusal>| {
            takers_among(disks, |link, _| {
                let refusal = link.refusal_within(BARRED_FOR);
                !link.is_down(write::SILENCE) && (refusal.is_none() || refusal == excused)
            })
        };
        let draw =
            |disks: &[_]| (0..CANDIDATES).map(|_| triples::choose(disks)).collect::<Option<_>>();
        let chosen =
            draw(&sound).or_else(|| draw(&usable(Reserve::is_open().then_some(Refusal::Full))));
        chosen.ok_or_else(|| match triples::machines(&usable(Some(Refusal::Full))) {
        COPIES.. => Error::Full,
        up => unavailable(format!(
            "a write needs disks on {COPIES} machines, and those of {up} are up; see `tessera disks list`"
        )),
    })
    }
}

fn takers_among(
    disks: &[Arc<Link>],
    is_wanted: impl Fn(&Arc<Link>, &DiskRecord) -> bool,
) -> Vec<Arc<DiskRecord>> {
    let records = disks.iter().map(|link| (link, link.record()));
    let wanted = records.filter(|(link, it)| it.takes_volumes() && is_wanted(link, it));
    wanted.map(|(_, record)| record).collect()
}
