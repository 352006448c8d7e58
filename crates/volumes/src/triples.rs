//! Chooses the three disks for a new pack (`journal/own-disks-cell.md`).
//!
//! Three disks that are lost together lose data only if they share a volume, so few triples should.
//! Each disk *leads* three, and a hash names its partners in each. All nodes therefore use the same triples
//! without agreeing on them. A disk that is away changes only its own, and gets them back when it returns.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessera_disk::{COPIES, DiskId, DiskRecord};
use tessera_runtime::random;

/// So each disk is in about nine, and its repair is shared by about eighteen others.
const TRIPLES_PER_LEADER: u64 = 3;
/// Partners are named whatever their free space. So several triples are drawn, and then one by its fullest disk.
const DRAWS: usize = 3;
/// Some disks are in twice as many triples as others. With this power of their free share they still fill nearly evenly.
const STEEPNESS: i32 = 8;
/// A triple is preferred only while each of its disks has this much of the mean free share.
const LEAST_RELATIVE_ROOM: f64 = 0.95;

/// In the order of their ids.
pub(crate) type Triple = [DiskId; COPIES];

type Disks<'a> = [&'a DiskRecord; COPIES];

/// Disks on three machines, and in as many zones as there are. `None` with fewer machines.
pub(crate) fn choose(disks: &[Arc<DiskRecord>]) -> Option<Triple> {
    let one = |_| {
        let leader = draw(disks, |disk| free(disk))?;
        led_by(leader, random::<u64>() % TRIPLES_PER_LEADER, disks)
    };
    let drawn: Vec<_> = (0..DRAWS).map(one).collect::<Option<_>>()?;
    draw(&drawn, |it| least_free_share(it).powi(STEEPNESS)).map(ids_of)
}

/// One disk of this machine, and those of the triples that it leads which are no fuller than others.
pub(crate) fn led_from(machine: &str, disks: &[Arc<DiskRecord>]) -> Option<(DiskId, Vec<Triple>)> {
    let own = Vec::from_iter(disks.iter().filter(|it| it.site.machine == machine));
    let leader = draw(&own, |disk| free(disk))?;
    let sum = |of: fn(&DiskRecord) -> f64| disks.iter().map(|it| of(it)).sum::<f64>();
    let least_share = sum(free) / sum(size) * LEAST_RELATIVE_ROOM;
    let led = (0..TRIPLES_PER_LEADER).filter_map(|number| led_by(leader, number, disks));
    let roomy = led.filter(|it| least_free_share(it) >= least_share).map(|it| ids_of(&it));
    Some((leader.id, Vec::from_iter(roomy))).filter(|(_, triples)| !triples.is_empty())
}

fn ids_of(disks: &Disks) -> Triple {
    let mut triple = disks.map(|disk| disk.id);
    triple.sort();
    triple
}

fn least_free_share(disks: &Disks) -> f64 {
    disks.iter().map(|it| free(it) / size(it)).fold(f64::MAX, f64::min)
}

/// On how many machines these disks are.
pub(crate) fn machines(disks: &[Arc<DiskRecord>]) -> usize {
    BTreeSet::from_iter(disks.iter().map(|it| &it.site.machine)).len()
}

fn draw<T>(all: &[T], weight: impl Fn(&T) -> f64) -> Option<&T> {
    let mut left = all.iter().map(&weight).sum::<f64>() * random::<f64>();
    let is_reached = |it: &&T| {
        left -= weight(it);
        left < 0.0
    };
    all.iter().find(is_reached).or(all.last())
}

fn led_by<'a>(
    leader: &'a DiskRecord,
    number: u64,
    disks: &'a [Arc<DiskRecord>],
) -> Option<Disks<'a>> {
    let distance = |disk: &DiskRecord| disk.distance_from(leader.id.0, number);
    let partner = |taken: &[&DiskRecord]| {
        let others =
            disks.iter().filter(|it| taken.iter().all(|t| t.site.machine != it.site.machine));
        let ranked = others.map(|it| {
            (taken.iter().any(|taken| taken.site.zone == it.site.zone), distance(it), &**it)
        });
        ranked
            .min_by(|one, other| one.0.cmp(&other.0).then(one.1.total_cmp(&other.1)))
            .map(|it| it.2)
    };
    let second = partner(&[leader])?;
    Some([leader, second, partner(&[leader, second])?])
}

fn free(disk: &DiskRecord) -> f64 {
    disk.space.free_bytes.max(1) as f64
}

fn size(disk: &DiskRecord) -> f64 {
    disk.space.total_bytes.max(1) as f64
}

#[cfg(test)]
mod tests {
    use tessera_disk::{DiskState, Site, Space};
    use tessera_runtime::Timestamp;

    use super::*;

    /// Disk `n` is on machine `n % machines`, which is in zone `machine % zones`.
    fn cluster(disks: u64, machines: u64, zones: u64) -> Vec<Arc<DiskRecord>> {
        let disk = |number: u64| {
            let (machine, zone) = (number % machines, number % machines % zones);
            Arc::new(DiskRecord {
                logged_address: Some(String::new()),
                site: Site {
                    machine: machine.to_string(),
                    zone: zone.to_string(),
                    ..Site::default()
                },
                state: DiskState::Active,
                silent_since: None,
                space: Space { total_bytes: 1000, free_bytes: 1000 },
                marked_at: Timestamp(0),
                ..DiskRecord::new(DiskId(number))
            })
        };
        (0..disks).map(disk).collect()
    }

    fn all_triples(disks: &[Arc<DiskRecord>]) -> BTreeSet<Triple> {
        let leads = disks.iter().flat_map(|it| (0..TRIPLES_PER_LEADER).map(move |n| (it, n)));
        leads.map(|(leader, number)| ids_of(&led_by(leader, number, disks).unwrap())).collect()
    }

    #[test]
    fn a_triple_has_three_machines_and_as_many_zones_as_there_are() {
        for (machines, zones) in [(3, 1), (4, 2), (9, 3), (10, 4)] {
            for triple in all_triples(&cluster(40, machines, zones)) {
                let count = |of: u64| BTreeSet::from(triple.map(|it| it.0 % machines % of)).len();
                assert_eq!((count(machines), count(zones) as u64), (3, zones.min(3)));
            }
        }
        assert_eq!(choose(&cluster(40, 2, 2)), None);
        assert_eq!(choose(&[]), None);
    }

    #[test]
    fn there_are_few_triples_and_a_disk_that_leaves_changes_only_its_own() {
        let disks = cluster(60, 30, 3);
        let before = all_triples(&disks);
        assert!((0..500).all(|_| before.contains(&choose(&disks).unwrap())));
        let after = all_triples(&disks[1..]);
        assert!(before.difference(&after).all(|triple| triple.contains(&DiskId(0))));
    }

    #[test]
    fn a_machine_prefers_only_triples_that_all_use_and_none_with_a_fuller_disk() {
        let mut disks = cluster(60, 30, 3);
        let (leader, own) = led_from("7", &disks).unwrap();
        assert_eq!((leader.0 % 30, own.len()), (7, 3));
        assert!(own.iter().all(|it| it.contains(&leader) && all_triples(&disks).contains(it)));
        for number in [7, 37] {
            Arc::make_mut(&mut disks[number]).space.free_bytes = 900;
        }
        assert_eq!((led_from("7", &disks), led_from("none", &disks)), (None, None));
    }

    #[test]
    fn the_disks_fill_nearly_evenly() {
        let _seeded = tessera_runtime::simulation::enter(1, None);
        let mut disks = cluster(60, 60, 3);
        for disk in &mut disks {
            Arc::make_mut(disk).space = Space { total_bytes: 300, free_bytes: 300 };
        }
        while disks.iter().all(|it| it.space.free_bytes > 15) {
            for disk in choose(&disks).unwrap() {
                Arc::make_mut(&mut disks[disk.0 as usize]).space.free_bytes -= 1;
            }
        }
        let free_percent = disks.iter().map(|it| it.space.free_bytes).sum::<u64>() / (60 * 3);
        assert!(free_percent <= 20, "the first disk is full while {free_percent}% is free");
    }

    #[test]
    fn a_disk_that_is_nearly_full_gets_few_packs() {
        let _seeded = tessera_runtime::simulation::enter(1, None);
        let mut disks = cluster(12, 12, 1);
        let share = |disks: &[_]| (0..2000).filter(|_| choose(disks).unwrap()[0].0 == 0).count();
        let when_empty = share(&disks);
        Arc::make_mut(&mut disks[0]).space.free_bytes = 50;
        assert!(share(&disks) < when_empty / 3, "{} and {when_empty}", share(&disks));
    }
}
