//! The table of disks at one moment, and what follows from it for each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessera_disk::{DiskId, DiskRecord, DiskState, Result, VolumeRecord};
use tessera_jobs::has_passed;
use tessera_metadata::Metadata;

#[derive(Clone, Default)]
pub(crate) struct Fleet {
    disks: BTreeMap<DiskId, DiskRecord>,
    /// Silent disks in whose folder another now answers.
    replaced: BTreeSet<DiskId>,
}

#[tessera_runtime::boxed]
impl Fleet {
    pub(crate) async fn read(metadata: &Metadata) -> Result<Self> {
        Ok(Self::of(DiskRecord::all(metadata).await?))
    }

    pub(crate) fn of(records: Vec<DiskRecord>) -> Self {
        let bay = |it: &DiskRecord| (it.site.machine.clone(), it.site.path.clone());
        let (answering, silent): (Vec<_>, Vec<_>) = records.iter().partition(|it| answers(it));
        let taken = BTreeSet::from_iter(answering.into_iter().map(bay));
        let replaced =
            silent.into_iter().filter(|it| taken.contains(&bay(it))).map(|it| it.id).collect();
        Self { disks: records.into_iter().map(|it| (it.id, it)).collect(), replaced }
    }

    pub(crate) fn get(&self, id: DiskId) -> Option<&DiskRecord> {
        self.disks.get(&id)
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &DiskRecord> {
        self.disks.values()
    }

    /// All that have not been given up.
    pub(crate) fn members(&self) -> impl Iterator<Item = &DiskRecord> + Clone {
        self.disks.values().filter(|it| it.state != DiskState::GivenUp)
    }

    pub(crate) fn answers(&self, id: DiskId) -> bool {
        self.get(id).is_some_and(answers)
    }

    pub(crate) fn is_given_up(&self, id: DiskId) -> bool {
        self.get(id).is_some_and(|it| it.state == DiskState::GivenUp)
    }

    pub(crate) fn is_replaced(&self, id: DiskId) -> bool {
        self.replaced.contains(&id)
    }

    /// Whether a volume may stay on this disk, if it waits for `patience` for one that is silent.
    pub(crate) fn may_keep(&self, id: DiskId, patience: Duration) -> bool {
        let is_awaited = |since| !self.is_replaced(id) && !has_passed(since, patience);
        self.get(id).is_some_and(|it| {
            it.state == DiskState::Active && it.silent_since.is_none_or(is_awaited)
        })
    }

    /// On how many machines a complete holder of the volume answers.
    pub(crate) fn copies(&self, volume: &VolumeRecord) -> usize {
        let complete = volume.holders.iter().filter(|it| it.is_complete && self.answers(it.disk));
        BTreeSet::from_iter(complete.map(|it| &self.disks[&it.disk].site.machine)).len()
    }
}

fn answers(disk: &DiskRecord) -> bool {
    disk.silent_since.is_none() && disk.state != DiskState::GivenUp
}
