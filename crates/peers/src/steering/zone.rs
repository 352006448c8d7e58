//! Keeps downloads in the zone of the gateway that received them.
//!
//! A load balancer gives a client a gateway in the client's own zone. A redirect to another zone would
//! undo that, and one connection between zones may carry a third as much (`journal/zones.md`).

use std::sync::Arc;

use ipnet::IpNet;

use super::HOMES;
use super::samples::Samples;
use crate::Direct;
use crate::members::{Member, Members};

const RANDOM_CANDIDATES: usize = 3;
/// The holders of a download take the places of its last homes. These are left, for the caches of popular content.
const LEAST_HOMES: usize = 3;
const MOST_HOLDERS: usize = 5;
/// Leaving the zone costs as much as five more downloads for two cores, which no cache outweighs.
const COST_OF_LEAVING: f32 = 2.5;

/// The networks that hold the gateways of one zone. With none, every gateway is in it.
#[derive(Clone, Default)]
pub struct Zone(pub Arc<[IpNet]>);

impl Zone {
    fn holds(&self, gateway: &Direct) -> bool {
        self.0.is_empty() || self.0.iter().any(|network| network.contains(&gateway.probes.ip()))
    }

    /// The gateways to probe: those of this zone whose disks have the most of `samples`, the homes of `content` in
    /// it, and a few more there at random. Other zones fill the places that are left, and always get one, in case
    /// this zone is down or overloaded.
    pub(super) fn candidates(
        &self,
        members: &Members,
        content: u128,
        samples: &Samples,
    ) -> Vec<Arc<Member>> {
        let held = |it: &Direct| if self.holds(it) { samples.held_by(it).count() } else { 0 };
        let mut all = members.holders(content, MOST_HOLDERS, held);
        let homes = HOMES.saturating_sub(all.len()).max(LEAST_HOMES);
        let is_other = |it: &Direct| all.iter().all(|holder| holder.direct.as_ref() != Some(it));
        let is_wanted = |it: &Direct| self.holds(it) && is_other(it);
        all.extend(members.candidates(content, homes, RANDOM_CANDIDATES, is_wanted));
        let homes_left = HOMES.saturating_sub(all.len());
        all.extend(members.candidates(content, homes_left, 1, |it| !self.holds(it)));
        all
    }

    pub(super) fn cost_of(&self, gateway: &Direct) -> f32 {
        if self.holds(gateway) { 0.0 } else { COST_OF_LEAVING }
    }
}

#[cfg(test)]
mod tests {
    use super::super::cost;
    use super::*;
    use crate::Gateway;

    #[test]
    fn a_zones_own_gateways_come_first_and_another_zone_is_always_asked() {
        let members = Members::new("a front");
        members.update((0..32).map(|number| {
            let probes = ([192, 0, 2, number], 80).into();
            let direct = Direct { url: String::new(), probes, machine: None };
            Gateway { name: number.to_string(), url: String::new(), direct: Some(direct) }
        }));
        let asked = |networks: &[&str]| -> String {
            let zone = Zone(networks.iter().map(|it| it.parse().unwrap()).collect());
            let is_near = |it: &Member| zone.cost_of(it.direct.as_ref().unwrap()) == 0.0;
            let candidates = zone.candidates(&members, 7, &Samples::new(Vec::new()));
            candidates.iter().map(|it| if is_near(it) { 'n' } else { 'F' }).collect()
        };
        assert_eq!(asked(&[]), "nnnnnnnnn");
        assert_eq!(asked(&["192.0.2.0/28"]), "nnnnnnnnnF");
        assert_eq!(asked(&["192.0.2.0/31", "192.0.2.9/32"]), "nnnFFFF");
        assert_eq!(asked(&["198.51.100.0/24"]), "FFFFFFF");
        assert!(cost(0.5, 0.0, HOMES) < cost(0.0, 1.0, 0) + COST_OF_LEAVING);
    }
}
