//! Which three disks should hold a volume. A bad choice costs copying, and never an object.

use std::collections::BTreeSet;
use std::time::Duration;

use tessera_disk::{COPIES, DiskId, DiskRecord, VolumeRecord};

use crate::fleet::Fleet;

/// A volume that is down to one copy waits no longer than this for its silent holders.
const PATIENCE_WITH_ONE_COPY: Duration = Duration::from_secs(60);
/// The volumes of one triple are dealt to so many spares. More would repair faster, and make more triples
/// whose loss together loses data (`journal/own-disks-repair.md`).
const SPARES_FOR_ONE_TRIPLE: u64 = 4;
/// A disk with less than this part of it free is chosen only if there is no other.
const LEAST_FREE_PART: u64 = 32;

/// The disks that a volume should end up on, on different machines. There may be too few.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Plan {
    pub(crate) keepers: Vec<DiskId>,
    /// How many sound copies it has now.
    pub(crate) copies: usize,
}

pub(crate) struct Planner<'a> {
    pub(crate) fleet: &'a Fleet,
    pub(crate) repair_after: Duration,
    /// Disks that have lately failed to take a copy.
    pub(crate) shunned: &'a BTreeSet<DiskId>,
}

impl Plan {
    /// The keepers that have yet to be filled.
    pub(crate) fn targets<'a>(
        &'a self,
        volume: &'a VolumeRecord,
    ) -> impl Iterator<Item = DiskId> + 'a {
        self.keepers.iter().copied().filter(|disk| !volume.is_complete_on(*disk))
    }
}

impl Planner<'_> {
    /// `None` if the volume is as it should be, or nothing can be done for it now.
    pub(crate) fn plan(&self, volume: &VolumeRecord) -> Option<Plan> {
        let (fleet, copies) = (self.fleet, self.fleet.copies(volume));
        let patience = match copies {
            0 | 1 => self.repair_after.min(PATIENCE_WITH_ONE_COPY),
            _ => self.repair_after,
        };
        let holders = || volume.holders.iter().map(|it| it.disk);
        let mut complete = Vec::from_iter(
            holders()
                .filter(|disk| volume.is_complete_on(*disk) && fleet.may_keep(*disk, patience)),
        );
        complete.sort_by_key(|disk| !fleet.answers(*disk));
        // A disk that keeps failing its copy, or crashing, stays only if no other can take over.
        let is_failing = |disk: &DiskId| {
            fleet.has_failed(volume.id, *disk, self.repair_after) || fleet.crashing.contains(disk)
        };
        let failing = Vec::from_iter(complete.extract_if(.., |disk| is_failing(disk)));
        let begun = holders().chain(volume.spares.iter().map(|it| it.disk));
        let begun = begun.filter(|disk| {
            !is_failing(disk) && fleet.get(*disk).is_some_and(|it| self.may_fill(it))
        });

        let mut keepers: Vec<&DiskRecord> = Vec::new();
        for disk in complete.into_iter().chain(begun).filter_map(|disk| fleet.get(disk)) {
            if keepers.len() < COPIES && is_apart(disk, &keepers) {
                keepers.push(disk);
            }
        }
        while keepers.len() < COPIES
            && let Some(spare) = self.spare(volume, &keepers)
        {
            keepers.push(spare);
        }
        for disk in failing.into_iter().filter_map(|disk| fleet.get(disk)) {
            if keepers.len() < COPIES && is_apart(disk, &keepers) {
                keepers.push(disk);
            }
        }
        let plan = Plan { keepers: keepers.iter().map(|it| it.id).collect(), copies };
        let has_source = volume.disks().any(|disk| fleet.answers(disk))
            || holders().all(|disk| fleet.is_given_up(disk));
        let has_surplus = plan.keepers.len() == COPIES
            && volume.holders.len() + volume.spares.len() > COPIES
            && plan.keepers.iter().all(|disk| fleet.answers(*disk));
        let has_work = has_surplus || plan.targets(volume).next().is_some();
        (has_source && has_work).then_some(plan)
    }

    pub(crate) fn may_fill(&self, disk: &DiskRecord) -> bool {
        disk.takes_volumes()
            && !self.shunned.contains(&disk.id)
            && !self.fleet.crashing.contains(&disk.id)
    }

    pub(crate) fn spare(
        &self,
        volume: &VolumeRecord,
        keepers: &[&DiskRecord],
    ) -> Option<&DiskRecord> {
        let is_fit = |disk: &&DiskRecord| {
            self.may_fill(disk)
                && is_apart(disk, keepers)
                && volume.erasure(disk.id).is_none()
                && !volume.is_complete_on(disk.id)
        };
        let rank = |disk: &DiskRecord| {
            let shares_zone = keepers.iter().any(|it| it.site.zone == disk.site.zone);
            let has_failed = self.fleet.has_failed(volume.id, disk.id, Duration::ZERO);
            (has_failed, !has_room(disk), shares_zone, distance(volume, keepers, disk))
        };
        self.fleet.members().filter(is_fit).min_by_key(|disk| rank(disk))
    }
}

pub(crate) fn is_apart(disk: &DiskRecord, others: &[&DiskRecord]) -> bool {
    others.iter().all(|it| it.site.machine != disk.site.machine)
}

pub(crate) fn has_room(disk: &DiskRecord) -> bool {
    disk.space.free_bytes > disk.space.total_bytes / LEAST_FREE_PART
}

/// Volumes that keep the same disks prefer the same few spares, so that a repair adds few triples.
fn distance(volume: &VolumeRecord, keepers: &[&DiskRecord], spare: &DiskRecord) -> u64 {
    let seed = keepers.iter().fold(0, |seed, it| seed ^ it.id.0);
    // Distances are never negative, and the bits of such numbers sort as the numbers do.
    spare.distance_from(seed, volume.id.number % SPARES_FOR_ONE_TRIPLE).to_bits()
}

#[cfg(test)]
pub(crate) mod tests {
    use tessera_disk::{DiskState, Site, Space};
    use tessera_runtime::{Timestamp, random};

    use super::*;

    /// Two disks on each machine, and machines dealt to three zones.
    pub(crate) fn disks(count: usize) -> Vec<DiskRecord> {
        let disk = |number: usize| DiskRecord {
            site: Site {
                machine: (number / 2).to_string(),
                zone: (number / 2 % 3).to_string(),
                path: number.to_string(),
                ..Site::default()
            },
            space: Space { total_bytes: 1000, free_bytes: 500 },
            logged_address: Some(String::new()),
            ..DiskRecord::new(DiskId(random()))
        };
        (0..count).map(disk).collect()
    }

    fn plan(disks: &[DiskRecord], volume: &VolumeRecord) -> Option<Plan> {
        let (fleet, repair_after) = (Fleet::of(disks.to_vec()), Duration::from_secs(600));
        Planner { fleet: &fleet, repair_after, shunned: &BTreeSet::new() }.plan(volume)
    }

    fn ago(seconds: u64) -> Option<Timestamp> {
        Some(Timestamp(Timestamp::now().0 - 1000 * seconds))
    }

    #[test]
    fn a_silent_disk_is_waited_for_unless_it_is_drained_or_replaced_or_one_copy_is_left() {
        let mut disks = disks(12);
        let volume = VolumeRecord::new(0, [0, 2, 4].map(|it| disks[it].id));
        assert_eq!(plan(&disks, &volume), None);
        disks[0].silent_since = ago(100);
        assert_eq!(plan(&disks, &volume), None);
        let changes: [fn(&mut [DiskRecord]); 4] = [
            |disks| disks[0].silent_since = ago(601),
            |disks| disks[0].state = DiskState::Draining,
            |disks| disks[1].site = disks[0].site.clone(),
            |disks| disks[2].silent_since = ago(1),
        ];
        for change in changes {
            let mut disks = disks.clone();
            change(&mut disks);
            assert_eq!(plan(&disks, &volume).unwrap().targets(&volume).count(), 1);
        }
    }

    #[test]
    fn the_volumes_of_a_lost_disk_go_to_a_few_spares_in_its_zone() {
        let _seeded = tessera_runtime::simulation::enter(1, None);
        let mut disks = disks(120);
        disks[0].silent_since = ago(601);
        let spare = |_| {
            let volume = VolumeRecord::new(0, [0, 2, 4].map(|it| disks[it].id));
            plan(&disks, &volume).unwrap().keepers[2]
        };
        let spares = BTreeSet::from_iter((0..100).map(spare));
        assert!((2..=4).contains(&spares.len()), "{spares:?}");
        assert!(disks.iter().filter(|it| spares.contains(&it.id)).all(|it| it.site.zone == "0"));
    }

    #[test]
    fn no_machine_gets_a_second_copy_even_if_there_is_no_other() {
        let mut disks = disks(6);
        let volume = VolumeRecord::new(0, [0, 2, 4].map(|it| disks[it].id));
        (disks[0].silent_since, disks[1].silent_since) = (ago(601), ago(601));
        assert_eq!(plan(&disks, &volume), None);
    }
}
