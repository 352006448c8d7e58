//! The table of disks at one moment, and what follows from it for each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessera_disk::{
    Compared, DiskId, DiskRecord, DiskState, Doubt, Result, VolumeId, VolumeRecord,
};
use tessera_jobs::has_passed;
use tessera_metadata::Metadata;

#[derive(Clone, Default)]
pub(crate) struct Fleet {
    disks: BTreeMap<DiskId, DiskRecord>,
    /// Silent disks in whose folder another now answers.
    replaced: BTreeSet<DiskId>,
    /// What each has said of its start.
    pub(crate) starts: BTreeMap<DiskId, u64>,
    /// Those whose servers keep restarting.
    pub(crate) crashing: BTreeSet<DiskId>,
    /// Only the worker that leads reads the evidence.
    pub(crate) compared: Compared,
    pub(crate) doubts: BTreeMap<(VolumeId, DiskId), Doubt>,
    pub(crate) drained: Drained,
}

/// The order under which each draining disk was once counted with no volume. It has taken no write since
/// (`models/disk_drain.pml`).
pub(crate) type Drained = BTreeMap<DiskId, u64>;

/// Each of a volume's disks, with whether it answers, has been given up, and is complete.
pub(crate) type Circumstances = Vec<(DiskId, [bool; 3])>;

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
        let starts = records.iter().filter_map(|it| Some((it.id, it.start?))).collect();
        let disks = records.into_iter().map(|it| (it.id, it)).collect();
        Self { disks, replaced, starts, ..Self::default() }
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
        self.machines(self.awaited(volume))
    }

    /// On how many of those the copy counts.
    pub(crate) fn proved_copies(&self, volume: &VolumeRecord) -> usize {
        let counts = |it: &DiskId| self.is_compared(*it) && self.doubt(volume.id, *it).is_none();
        self.machines(self.awaited(volume).filter(counts))
    }

    fn machines(&self, disks: impl Iterator<Item = DiskId>) -> usize {
        let answering = disks.filter(|it| self.answers(*it));
        BTreeSet::from_iter(answering.map(|it| &self.disks[&it].site.machine)).len()
    }

    /// The complete holders that have not been given up.
    pub(crate) fn awaited(&self, volume: &VolumeRecord) -> impl Iterator<Item = DiskId> {
        let complete = volume.holders.iter().filter(|it| it.is_complete).map(|it| it.disk);
        complete.filter(|it| !self.is_given_up(*it))
    }

    /// Whether the volume was opened on a disk that had been drained, so that no write to it was ever acknowledged.
    pub(crate) fn was_never_taken(&self, volume: &VolumeRecord, epoch: u64) -> bool {
        let is_drained =
            |id| self.get(id).is_some_and(|it| self.drained.get(&id) == Some(&it.order));
        let mut first_holders = volume.holders.iter().filter(|it| it.since.number == 1);
        volume.id.epoch == epoch && first_holders.any(|it| it.is_complete && is_drained(it.disk))
    }

    pub(crate) fn is_compared(&self, id: DiskId) -> bool {
        self.starts.get(&id).is_some_and(|start| self.compared.covers(id, *start))
    }

    pub(crate) fn doubt(&self, volume: VolumeId, disk: DiskId) -> Option<&Doubt> {
        self.doubts.get(&(volume, disk))
    }

    /// Whether this disk has failed to check or mend its copy for so long. One failure never lasts any time,
    /// however long the next check takes, so a restart in the middle of a scrub moves nothing.
    pub(crate) fn has_failed(&self, volume: VolumeId, disk: DiskId, time: Duration) -> bool {
        let failures = self.doubt(volume, disk).and_then(|it| it.failures);
        failures.is_some_and(|(first, last)| {
            Duration::from_millis(last.0.saturating_sub(first.0)) >= time
        })
    }

    /// If these change, so may the outcome of a copy or a check.
    pub(crate) fn circumstances(&self, volume: &VolumeRecord) -> Circumstances {
        let of = |it| (it, [self.answers(it), self.is_given_up(it), volume.is_complete_on(it)]);
        volume.disks().map(of).collect()
    }
}

fn answers(disk: &DiskRecord) -> bool {
    disk.silent_since.is_none() && disk.state != DiskState::GivenUp
}
