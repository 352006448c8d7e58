//! The list of the disks that are places, and how its members are chosen.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_objects::Result;
use tokio::time::Instant;

/// A write needs so many places, and a list has no fewer.
pub const COPIES: usize = 3;
/// A list has no more members, however many disks there are.
pub const MOST_PLACES: usize = 5;

/// Names a list. A later one has a greater number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListNumber {
    /// That of the store which made it, so a store that has been replaced cannot outbid its successor.
    pub epoch: u64,
    /// How many were proposed before it.
    pub count: u64,
    /// Tells apart two lists that were proposed without knowledge of each other.
    pub random: u64,
}

impl ListNumber {
    /// A new number that is greater than this one, for a store at `epoch`.
    #[must_use]
    pub fn next(self, epoch: u64) -> Self {
        let (epoch, count) = (epoch.max(self.epoch), self.count + 1);
        Self { epoch, count, random: tessera_runtime::random() }
    }
}

/// A disk that is a place, or could be one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its id.
    pub disk: String,
    /// Its machine.
    pub machine: String,
    /// That machine's zone.
    pub zone: String,
    /// Where its server was when the list was made.
    pub url: String,
}

/// From three to five disks on different machines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlaceList {
    /// Its name.
    pub number: ListNumber,
    /// The disks.
    pub members: Vec<Member>,
}

impl PlaceList {
    /// So many places always include one that has each acknowledged write. No shelf takes a list that is
    /// too short, but answers come over the wire. Such a list takes more places than it has, so it proves no absence.
    pub fn to_meet_every_write(&self) -> usize {
        let places = self.members.len();
        places.checked_sub(COPIES).unwrap_or(places) + 1
    }

    /// Whether that disk is on it.
    pub fn has(&self, disk: &str) -> bool {
        self.members.iter().any(|it| it.disk == disk)
    }
}

/// Whether these disks are enough for a list, not too many, and each on a machine of its own.
pub(crate) fn can_be_places(members: &[Member]) -> bool {
    let machines = BTreeSet::from_iter(members.iter().map(|it| &it.machine));
    machines.len() == members.len() && (COPIES..=MOST_PLACES).contains(&members.len())
}

/// The way to one disk's [`Shelf`](crate::Shelf).
#[tessera_runtime::boxed]
pub trait PlaceLink: Send + Sync + 'static {
    /// Delivers a request, and returns the shelf's answer.
    async fn ask(&self, request: Bytes) -> Result<Bytes>;
}

/// Whoever decides on the list, and knows how to reach disks. For a node that is the metadata store.
#[tessera_runtime::boxed]
pub trait Directory: Send + Sync + 'static {
    /// The list that was last published, by a read that begins now.
    async fn published(&self) -> Result<Option<PlaceList>>;

    /// Returns a number that is greater than `after` and than all that it has returned before.
    async fn propose(&self, after: ListNumber) -> Result<ListNumber>;

    /// Publishes a list. False if another has been proposed since.
    async fn publish(&self, list: &PlaceList) -> Result<bool>;

    /// The way to a disk. It is called for each request.
    fn link(&self, member: &Member) -> Arc<dyn PlaceLink>;

    /// Looks up where these disks are now, and returns whether any has been found to have moved since `began`.
    async fn have_moved(&self, _members: &[Member], _began: Instant) -> bool {
        false
    }
}

/// The best list among `fit` disks, which come in the order of preference. It is on as many machines as
/// it can be, then spread over the zones, and then as much like `present` as it can be.
/// Five places cannot be read without three of them, so no zone gets a third while the others have two.
pub fn choose(fit: &[Member], present: &[Member]) -> Vec<Member> {
    let mut chosen = Vec::<Member>::new();
    let count_in =
        |chosen: &[Member], zone: &str| chosen.iter().filter(|it| it.zone == zone).count();
    while chosen.len() < MOST_PLACES {
        let cost = |candidate: &&Member| {
            let in_its_zone = count_in(&chosen, &candidate.zone);
            (in_its_zone, !present.iter().any(|it| it.disk == candidate.disk))
        };
        let free = fit.iter().filter(|it| chosen.iter().all(|taken| taken.machine != it.machine));
        let Some(best) = free.min_by_key(cost) else { break };
        if chosen.len() == MOST_PLACES - 1 && count_in(&chosen, &best.zone) == 2 {
            break;
        }
        chosen.push(best.clone());
    }
    chosen.sort_by(|one, other| one.disk.cmp(&other.disk));
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_two_zones_either_can_be_lost() {
        let places_in = |zones: &[&str]| {
            let member = |(number, zone): (usize, &&str)| {
                let [disk, machine, url] = [(); 3].map(|()| number.to_string());
                Member { disk, machine, zone: zone.to_string(), url }
            };
            let chosen = choose(&Vec::from_iter(zones.iter().enumerate().map(member)), &[]);
            String::from_iter(chosen.into_iter().map(|it| it.zone))
        };
        assert_eq!(places_in(&["a", "a", "a", "b", "b", "b"]), "aabb");
        assert_eq!(places_in(&["a", "a", "a", "b", "b", "c"]), "aabbc");
        assert_eq!(places_in(&["a", "a", "a", "b", "c"]), "aabc");
        assert_eq!(places_in(&["a", "a", "a", "a", "a", "b"]), "aaaab");
        assert_eq!(places_in(&["a"; 6]), "aaaaa");
    }

    #[test]
    fn a_list_that_is_too_short_can_never_meet_every_write() {
        let [disk, machine, zone, url] = Default::default();
        let member = Member { disk, machine, zone, url };
        let needed = [0, 1, 2, 3, 4, 5].map(|count| {
            let members = vec![member.clone(); count];
            PlaceList { number: ListNumber::default(), members }.to_meet_every_write()
        });
        assert_eq!(needed, [1, 2, 3, 1, 2, 3]);
    }
}
