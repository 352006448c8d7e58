//! The copies under way, and whether there is room for another. The limits leave most of each disk to the reads.

use std::collections::BTreeMap;

use tessera_disk::{COPIES, DiskId, DiskState, VolumeId, VolumeRecord};

use crate::fleet::Fleet;
use crate::plan::Plan;

/// Each is a stream of small calls from the worker that leads.
const MOST_COPIES_AT_ONCE: usize = 256;
/// Two disks share the sending of a volume, so with this many each sends at about the rate of one copy.
const SENT_AT_ONCE: usize = 2;

/// The disks that one copy keeps busy.
#[derive(Default)]
pub(crate) struct Copying {
    sources: Vec<DiskId>,
    pub(crate) targets: Vec<DiskId>,
}

impl Copying {
    /// A disk that is draining sends too, but must not hold all its volumes up.
    pub(crate) fn of(fleet: &Fleet, volume: &VolumeRecord, plan: Option<&Plan>) -> Self {
        let stays = |id: &DiskId| {
            fleet.answers(*id) && fleet.get(*id).is_some_and(|it| it.state == DiskState::Active)
        };
        let complete = volume.holders.iter().filter(|it| it.is_complete).map(|it| it.disk);
        Self {
            sources: complete.filter(stays).collect(),
            targets: plan.iter().flat_map(|it| it.targets(volume)).collect(),
        }
    }
}

#[derive(Default)]
pub(crate) struct Running {
    copies: BTreeMap<VolumeId, Copying>,
    sending: Counts,
    receiving: Counts,
}

#[derive(Default)]
struct Counts(BTreeMap<DiskId, isize>);

impl Counts {
    fn add(&mut self, disks: &[DiskId], change: isize) {
        disks.iter().for_each(|disk| *self.0.entry(*disk).or_default() += change);
    }

    fn are_below(&self, disks: &[DiskId], limit: usize) -> bool {
        disks.iter().all(|disk| self.0.get(disk).is_none_or(|count| *count < limit as isize))
    }
}

impl Running {
    pub(crate) fn len(&self) -> usize {
        self.copies.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.copies.is_empty()
    }

    pub(crate) fn has(&self, id: VolumeId) -> bool {
        self.copies.contains_key(&id)
    }

    /// The fewer sound `copies` a volume has, the more it may crowd in.
    pub(crate) fn admits(&self, copies: usize, new: &Copying) -> bool {
        let allowed = COPIES + 1 - copies.clamp(1, COPIES);
        self.len() < MOST_COPIES_AT_ONCE * allowed
            && self.sending.are_below(&new.sources, allowed.max(SENT_AT_ONCE))
            && self.receiving.are_below(&new.targets, allowed)
    }

    pub(crate) fn begin(&mut self, id: VolumeId, copying: Copying) {
        self.sending.add(&copying.sources, 1);
        self.receiving.add(&copying.targets, 1);
        self.copies.insert(id, copying);
    }

    pub(crate) fn end(&mut self, id: VolumeId) -> Copying {
        let copying = self.copies.remove(&id).unwrap_or_default();
        self.sending.add(&copying.sources, -1);
        self.receiving.add(&copying.targets, -1);
        copying
    }
}
