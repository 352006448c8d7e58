//! Moves volumes from disks that have more than their share to those that have less, and back into a zone
//! that was away when they were written or repaired.
//!
//! A share is counted in volumes, which is known at once and also spreads the reads. Free space is a minute
//! old, so it decides only where it differs widely.
//!
//! Volumes move a triple at a time. Otherwise each would make a new triple, whose loss together loses data.

use std::collections::{BTreeMap, BTreeSet};

use tessera_disk::{COPIES, DiskId, DiskRecord, VolumeId, VolumeRecord};

use crate::plan::{Plan, Planner, has_room, is_apart};

/// Disks whose shares differ by less than this factor are even.
const TOLERANCE: f64 = 1.2;
/// A disk gives volumes away whatever its share, to one that has this much more of itself free.
const WIDE_GAP: f64 = 0.2;
/// It gives none to a disk that is fuller by this much.
const NARROW_GAP: f64 = 0.05;
/// How many of the disks that have most are tried for each taker.
const GIVERS: usize = 16;
/// More could not begin before the next round.
const MOST_MOVES: usize = 1024;

struct Load<'a> {
    disk: &'a DiskRecord,
    volumes: Vec<&'a VolumeRecord>,
    sealed: usize,
}

impl Load<'_> {
    fn share(&self, volumes: usize) -> f64 {
        volumes as f64 / self.disk.space.total_bytes.max(1) as f64
    }

    fn free(&self) -> f64 {
        self.disk.space.free_bytes as f64 / self.disk.space.total_bytes.max(1) as f64
    }

    fn may_give_any(&self, taker: &Self) -> bool {
        self.may_give(taker, true, TOLERANCE) || self.may_give(taker, false, TOLERANCE)
    }

    /// Writers replace an open volume that is moved, so those go only to a disk that has next to nothing.
    fn may_give(&self, taker: &Self, is_sealed: bool, tolerance: f64) -> bool {
        let (ours, theirs, factor) = match is_sealed {
            true => (self.sealed, taker.sealed, tolerance),
            false => (self.volumes.len(), taker.volumes.len(), 2.0),
        };
        let is_uneven = self.share(ours) > factor * taker.share(theirs)
            && self.share(ours.saturating_sub(1)) >= taker.share(theirs + 1);
        let gap = taker.free() - self.free();
        is_uneven && gap > -NARROW_GAP || is_sealed && gap > WIDE_GAP
    }
}

impl Planner<'_> {
    /// For each volume with two copies in one zone, a move to a zone that has none, if there is room.
    pub(crate) fn spread_over_zones(
        &self,
        volumes: &[VolumeRecord],
        at_rest: impl Fn(&DiskRecord) -> bool,
    ) -> Vec<(VolumeId, Plan)> {
        let takers =
            self.fleet.members().filter(|it| self.may_fill(it) && has_room(it) && at_rest(it));
        let zones = BTreeSet::from_iter(takers.map(|it| &it.site.zone));
        let spread = |volume: &VolumeRecord| {
            let mut keepers = Vec::from_iter(volume.disks().filter_map(|it| self.fleet.get(it)));
            let count = |zone: &String| keepers.iter().filter(|it| it.site.zone == *zone).count();
            let crowded = keepers.iter().filter(|it| count(&it.site.zone) > 1);
            let giver = crowded.min_by_key(|it| it.space.free_bytes)?.id;
            zones.iter().find(|zone| count(zone) == 0)?;
            keepers.retain(|it| it.id != giver);
            let is_new =
                |disk: &&DiskRecord| keepers.iter().all(|it| it.site.zone != disk.site.zone);
            let is_fit =
                |it: &&DiskRecord| at_rest(it) && self.fleet.doubt(volume.id, it.id).is_none();
            let taker = self.spare(volume, &keepers).filter(is_fit).filter(is_new)?;
            let keepers = keepers.iter().chain([&taker]).map(|it| it.id).collect();
            (volume.disks().count() == COPIES && self.fleet.copies(volume) == COPIES)
                .then_some((volume.id, Plan { keepers, copies: COPIES }))
        };
        volumes.iter().filter_map(spread).take(MOST_MOVES).collect()
    }

    /// Moves that share no disk, among the disks that are `at_rest`.
    pub(crate) fn even_out(
        &self,
        volumes: &[VolumeRecord],
        at_rest: impl Fn(&DiskRecord) -> bool,
    ) -> Vec<(VolumeId, Plan)> {
        let usable = self.fleet.members().filter(|it| it.takes_volumes() && at_rest(it));
        let mut loads = BTreeMap::from_iter(
            usable.map(|disk| (disk.id, Load { disk, volumes: Vec::new(), sealed: 0 })),
        );
        for volume in volumes {
            for holder in &volume.holders {
                if let Some(load) = loads.get_mut(&holder.disk) {
                    load.volumes.push(volume);
                    load.sealed += usize::from(volume.is_sealed);
                }
            }
        }
        let mut by_share = Vec::from_iter(loads.values());
        by_share.sort_by(|a, b| a.share(a.volumes.len()).total_cmp(&b.share(b.volumes.len())));
        let mut by_space = by_share.clone();
        by_space.sort_by(|a, b| a.free().total_cmp(&b.free()));

        let (mut moves, mut taken) = (Vec::<(VolumeId, Plan)>::new(), BTreeSet::<DiskId>::new());
        for taker in by_share.iter().filter(|it| self.may_fill(it.disk) && has_room(it.disk)) {
            let is_free = |load: &&&Load| !taken.contains(&load.disk.id);
            let fullest = by_space.iter().filter(is_free).take(GIVERS);
            let givers = by_share.iter().rev().filter(is_free).take(GIVERS).chain(fullest);
            let mut givers = givers.filter(|it| it.may_give_any(taker)).peekable();
            if givers.peek().is_none() || !is_free(&taker) {
                continue;
            }
            let found = self.move_to_known_triple(&loads, taker, &taken).or_else(|| {
                givers.find_map(|giver| Some((giver.disk.id, self.best_move(giver, taker)?)))
            });
            if let Some((giver, (volume, plan))) = found
                && moves.iter().all(|(other, _)| *other != volume)
            {
                taken.extend([giver, taker.disk.id]);
                moves.push((volume, plan));
            }
        }
        moves
    }

    /// A move that adds no triple, since the taker already shares a volume with the two disks that stay.
    /// Such moves go on until the two are quite even, so that fewer triples are left half moved.
    fn move_to_known_triple(
        &self,
        loads: &BTreeMap<DiskId, Load>,
        taker: &Load,
        taken: &BTreeSet<DiskId>,
    ) -> Option<(DiskId, (VolumeId, Plan))> {
        let pairs = BTreeSet::from_iter(taker.volumes.iter().map(|it| others(it, taker.disk.id)));
        pairs.iter().find_map(|pair| {
            let shared = loads.get(pair.first()?)?.volumes.iter();
            let mut shared =
                shared.filter(|it| pair.iter().all(|disk| it.holding(*disk).is_some()));
            shared.find_map(|volume| {
                let giver = volume
                    .disks()
                    .find(|it| !pair.contains(it))
                    .filter(|it| !taken.contains(it))?;
                Some((giver, (volume.id, self.plan_move(volume, loads.get(&giver)?, taker, 1.0)?)))
            })
        })
    }

    /// It begins with the giver's smallest triple, which is the likeliest to go altogether.
    fn best_move(&self, giver: &Load, taker: &Load) -> Option<(VolumeId, Plan)> {
        let mut triples = BTreeMap::<_, Vec<_>>::new();
        for volume in &giver.volumes {
            triples.entry(others(volume, giver.disk.id)).or_default().push(*volume);
        }
        let mut triples = Vec::from_iter(triples.into_values());
        triples.sort_by_key(Vec::len);
        triples
            .into_iter()
            .flatten()
            .find_map(|it| Some((it.id, self.plan_move(it, giver, taker, TOLERANCE)?)))
    }

    fn plan_move(
        &self,
        volume: &VolumeRecord,
        giver: &Load,
        taker: &Load,
        tolerance: f64,
    ) -> Option<Plan> {
        if !giver.may_give(taker, volume.is_sealed, tolerance) {
            return None;
        }
        let others = others(volume, giver.disk.id);
        let others = Vec::from_iter(others.iter().filter_map(|it| self.fleet.get(*it)));
        let shares_zone =
            |disk: &DiskRecord| others.iter().any(|it| it.site.zone == disk.site.zone);
        let is_fit = volume.disks().count() == COPIES
            && self.fleet.copies(volume) == COPIES
            && is_apart(taker.disk, &others)
            && self.fleet.doubt(volume.id, taker.disk.id).is_none()
            && shares_zone(taker.disk) <= shares_zone(giver.disk);
        let keepers = others.iter().map(|it| it.id).chain([taker.disk.id]).collect();
        is_fit.then_some(Plan { keepers, copies: COPIES })
    }
}

/// A volume's holders but one.
fn others(volume: &VolumeRecord, disk: DiskId) -> BTreeSet<DiskId> {
    volume.holders.iter().map(|it| it.disk).filter(|it| *it != disk).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::fleet::Fleet;
    use crate::plan::tests::disks;

    /// Makes every move until there is none, and counts each disk's volumes.
    fn settle(disks: &[DiskRecord], volumes: &mut [VolumeRecord]) -> Vec<usize> {
        let (fleet, shunned) = (Fleet::of(disks.to_vec()), BTreeSet::new());
        let planner = Planner { fleet: &fleet, repair_after: Duration::ZERO, shunned: &shunned };
        for _ in 0..1000 {
            let moves = planner.even_out(volumes, |_| true);
            if moves.is_empty() {
                let count = |disk| volumes.iter().filter(|it| it.holding(disk).is_some()).count();
                return disks.iter().map(|it| count(it.id)).collect();
            }
            for (id, plan) in moves {
                let volume = volumes.iter_mut().find(|it| it.id == id).unwrap();
                volume.holders = VolumeRecord::new(0, plan.keepers.try_into().unwrap()).holders;
            }
        }
        panic!("the moves never end");
    }

    #[test]
    fn new_disks_get_their_share_by_size_and_every_volume_keeps_its_three_zones() {
        let mut disks = disks(12);
        disks[11].space.total_bytes *= 2;
        disks[11].space.free_bytes *= 2;
        let sealed = |_| VolumeRecord::new(0, [0, 2, 4].map(|it| disks[it].id)).next(0);
        let mut volumes = Vec::from_iter((0..200).map(sealed));
        let counts = settle(&disks, &mut volumes);
        assert!(counts[..11].iter().all(|it| (34..=58).contains(it)), "{counts:?}");
        assert!((68..=92).contains(&counts[11]), "{counts:?}");
        let zone = |id| &disks.iter().find(|it| it.id == id).unwrap().site.zone;
        assert!(volumes.iter().all(|it| BTreeSet::from_iter(it.disks().map(zone)).len() == 3));
    }

    #[test]
    fn filling_new_disks_adds_few_triples() {
        let _seeded = tessera_runtime::simulation::enter(1, None);
        let disks = disks(96);
        let mut volumes = Vec::new();
        // Each of the first 90 disks is in six triples, of ten volumes each.
        for (first, step) in (0..90).flat_map(|first| [(first, 2), (first, 8)]) {
            let triple = [0, 1, 2].map(|it| disks[(first + it * step) % 90].id);
            volumes.extend((0..10).map(|_| VolumeRecord::new(0, triple).next(0)));
        }
        let counts = settle(&disks, &mut volumes);
        assert!(counts[90..].iter().all(|it| *it >= 45), "{counts:?}");
        let triples = BTreeSet::from_iter(volumes.iter().map(|it| BTreeSet::from_iter(it.disks())));
        assert!(triples.len() <= 180 + 40, "{} triples", triples.len());
    }

    #[test]
    fn a_volume_that_lacks_a_zone_is_moved_there_if_that_is_up() {
        let mut disks = disks(12);
        let volumes =
            [[0, 2, 4], [0, 2, 6]].map(|it| VolumeRecord::new(0, it.map(|it| disks[it].id)));
        let moves = |disks: &[DiskRecord]| {
            let (fleet, shunned) = (Fleet::of(disks.to_vec()), BTreeSet::new());
            let planner =
                Planner { fleet: &fleet, repair_after: Duration::ZERO, shunned: &shunned };
            planner.spread_over_zones(&volumes, |_| true)
        };
        let [(volume, plan)] = &moves(&disks)[..] else { panic!("not one move") };
        let keepers = disks.iter().filter(|it| plan.keepers.contains(&it.id));
        assert_eq!(
            (*volume, BTreeSet::from_iter(keepers.map(|it| &it.site.zone)).len()),
            (volumes[1].id, 3)
        );
        disks.iter_mut().filter(|it| it.site.zone == "2").for_each(|it| it.logged_address = None);
        assert!(moves(&disks).is_empty());
    }

    #[test]
    fn nothing_moves_to_a_disk_that_is_fuller() {
        let mut disks = disks(6);
        [1, 3, 5].into_iter().for_each(|it| disks[it].space.free_bytes = 400);
        let sealed = |_| VolumeRecord::new(0, [0, 2, 4].map(|it| disks[it].id)).next(0);
        assert_eq!(settle(&disks, &mut Vec::from_iter((0..9).map(sealed))), [9, 0, 9, 0, 9, 0]);
    }
}
