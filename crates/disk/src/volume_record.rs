//! The table of volumes.
//!
//! Invariant (saved): each acknowledged object of a volume is on every complete holder, unless that very
//! disk has failed. So the holders of an open volume never change, and a seal is never lifted.
//! Every change is on condition of the version that was read, and raises the generation.

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Metadata, Record, Versioned};

use crate::{DiskId, Generation, Result, VolumeId};

/// How many disks hold a volume.
pub const COPIES: usize = 3;

/// Which disks hold a volume. Each of them keeps a copy of the record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeRecord {
    /// Its name.
    pub id: VolumeId,
    /// Of two copies of the record, the one with the higher generation is the later.
    pub generation: Generation,
    /// How its objects are spread over its holders.
    pub coding: Coding,
    /// Whether it takes no more writes.
    pub is_sealed: bool,
    /// Where to read. An open volume has exactly [`COPIES`], all complete, and a write needs them all.
    pub holders: Vec<Holding>,
    /// Disks that are being filled.
    pub spares: Vec<Tenure>,
    /// Orders to erase a copy, which stand until they have been obeyed.
    pub erasures: Vec<Tenure>,
}

/// How a volume's objects are spread over its holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Coding {
    /// Each holder has each object whole.
    Copies,
}

/// One holder of a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// The disk.
    pub disk: DiskId,
    /// The generation at which it was given the volume.
    pub since: Generation,
    /// Whether it has every acknowledged object. If not, its listing and its denials prove nothing.
    pub is_complete: bool,
}

/// One stay of a volume on a disk. The volume may return there later, for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    /// The disk.
    pub disk: DiskId,
    /// The generation at which it was given the volume.
    pub since: Generation,
}

impl Record for VolumeRecord {
    const TABLE: &'static str = tessera_metadata::table!("volume", ByKey, copied_last = 15);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl VolumeRecord {
    /// A new, open volume. Store it on condition that there is none. Its holders need not be told.
    pub fn new(epoch: u64, disks: [DiskId; COPIES]) -> Self {
        let since = Generation { epoch, number: 1 };
        Self {
            id: VolumeId::new(epoch),
            generation: since,
            coding: Coding::Copies,
            is_sealed: false,
            holders: disks.map(|disk| Holding { disk, since, is_complete: true }).into(),
            spares: Vec::new(),
            erasures: Vec::new(),
        }
    }

    /// Where the record of this volume is.
    pub fn key(metadata: &Metadata, id: VolumeId) -> Key<Self> {
        let bytes = [id.epoch.to_be_bytes(), id.number.to_be_bytes()].concat();
        Key::new(metadata.partition_of(&bytes)).with(bytes)
    }

    /// The record of one volume.
    pub async fn read(metadata: &Metadata, id: VolumeId) -> Result<Option<Versioned<Self>>> {
        Ok(metadata.get(&Self::key(metadata, id)).await?)
    }

    /// Every volume.
    pub async fn all(metadata: &Metadata) -> Result<Vec<Versioned<Self>>> {
        Ok(metadata.scan_table::<Self>().map_ok(|(_, record)| record).try_collect().await?)
    }

    /// Every volume whose record can be read, and what is wrong with each of the others.
    pub async fn all_that_are_sound(metadata: &Metadata) -> Result<(Vec<Self>, Vec<String>)> {
        use tessera_metadata::Error::DamagedRecord;
        let (mut sound, mut damaged) = (Vec::new(), Vec::new());
        match metadata.scan_table::<Self>().map_ok(|(_, it)| it.value).try_collect().await {
            Err(DamagedRecord { .. }) => {}
            all => return Ok((all?, damaged)),
        }
        for table in metadata.partitions().map(Key::<Self>::new) {
            let keys = match metadata.scan_all(table.clone()).try_collect::<Vec<_>>().await {
                Err(DamagedRecord { .. }) => {
                    metadata.keys_at_one_instant(&table).try_concat().await?
                }
                all => {
                    sound.extend(all?.into_iter().map(|(_, it)| it.value));
                    continue;
                }
            };
            for key in keys {
                match metadata.get(&key).await {
                    Err(error @ DamagedRecord { .. }) => damaged.push(error.to_string()),
                    found => sound.extend(found?.map(|it| it.value)),
                }
            }
        }
        Ok((sound, damaged))
    }

    /// Seals a volume in its record. Its holders take writes until they have [read](crate::Disk::follow) that.
    pub async fn seal(metadata: &Metadata, id: VolumeId, epoch: u64) -> Result<()> {
        while let Some(seen) = Self::read(metadata, id).await?.filter(|it| !it.value.is_sealed) {
            let (key, sealed) = (Self::key(metadata, id), seen.value.next(epoch));
            let _read_again = metadata.put_if(&key, Some(seen.version), &sealed).await?;
        }
        Ok(())
    }

    /// The start of any change: the same record, sealed, in its next generation.
    #[must_use]
    pub fn next(&self, epoch: u64) -> Self {
        let Generation { epoch: last_epoch, number } = self.generation;
        let generation = Generation { epoch: epoch.max(last_epoch), number: number + 1 };
        Self { generation, is_sealed: true, ..self.clone() }
    }

    /// What a restored store makes of the latest copy that it can find. Later ones may have been lost,
    /// so it is sealed, its orders lapse, and its spares are read like any incomplete holder.
    #[must_use]
    pub fn restored(&self, epoch: u64) -> Self {
        let mut record = self.next(epoch);
        record.erasures.clear();
        for Tenure { disk, since } in std::mem::take(&mut record.spares) {
            record.holders.push(Holding { disk, since, is_complete: false });
        }
        record
    }

    /// This disk as a holder.
    pub fn holding(&self, disk: DiskId) -> Option<&Holding> {
        self.holders.iter().find(|it| it.disk == disk)
    }

    /// Whether this disk is a complete holder.
    pub fn is_complete_on(&self, disk: DiskId) -> bool {
        self.holding(disk).is_some_and(|it| it.is_complete)
    }

    /// Since when this disk has been a holder or a spare, if it is one.
    pub fn held_since(&self, disk: DiskId) -> Option<Generation> {
        let spare = self.spares.iter().find(|it| it.disk == disk).map(|it| it.since);
        self.holding(disk).map(|it| it.since).or(spare)
    }

    /// The start of the stay whose copy this disk is ordered to erase.
    pub fn erasure(&self, disk: DiskId) -> Option<Generation> {
        self.erasures.iter().find(|it| it.disk == disk).map(|it| it.since)
    }

    /// Every disk that is a holder or a spare, or has yet to erase its copy.
    pub fn disks(&self) -> impl Iterator<Item = DiskId> + '_ {
        let others = self.spares.iter().chain(&self.erasures).map(|it| it.disk);
        self.holders.iter().map(|it| it.disk).chain(others)
    }

    /// Takes a disk off the record altogether.
    pub fn forget(&mut self, disk: DiskId) {
        self.holders.retain(|it| it.disk != disk);
        self.spares.retain(|it| it.disk != disk);
        self.erasures.retain(|it| it.disk != disk);
    }
}
