//! Who keeps what: rendezvous hashing over the gateways that are thought to be up.
//!
//! When one comes or goes only its own share of objects moves, and it moves evenly to all others.
//! One that is much slower than the rest is passed over like one that is down. So a busy gateway is
//! relieved of its peers, and an object that is too popular for one keeper gets a second.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tessera_chunking::Hash;
use tessera_runtime::random;
use tokio::time::Instant;

use crate::{Direct, Gateway};

/// For how long a peer that failed is passed over, before one request tries it again.
const SHUN: Duration = Duration::from_secs(2);
/// The same for one that was silent about an object which the store then gave us promptly. It is
/// long, since each new try holds readers up for seconds.
const LONG_SHUN: Duration = Duration::from_secs(30);
/// A peer is slow if it takes this many times as long as the median one, and a little more.
const SLOW_FACTOR: f64 = 1.4;
const SLOW_MARGIN: Duration = Duration::from_millis(10);
/// With fewer peers lately heard from, a long wait may be this node's own. A crowd on one file asks
/// only its keepers, and is just when a second fetch from the store would hurt most.
const LEAST_COMPARED: usize = 5;
const MOST_COMPARED: usize = 32;
/// Stripes lie on all gateways. In a larger cluster, a request to any of the rest costs a round trip more.
const CONNECTED_PEERS: u64 = 512;

pub(crate) struct Members {
    own_seed: u64,
    is_front: AtomicBool,
    all: RwLock<Vec<Arc<Member>>>,
    /// Whether this node has a direct URL, if it is on the list, and whether any has one.
    are_direct: RwLock<(Option<bool>, bool)>,
    /// The peers that have lately answered, so that no answer need be compared with all.
    heard: Mutex<VecDeque<Arc<Member>>>,
    /// Each peer that has fallen silent about an object, until we have fetched that ourselves.
    silent_about: Mutex<Vec<(Arc<Member>, u128)>>,
}

pub(crate) struct Member {
    pub(crate) url: String,
    pub(crate) direct: Option<Direct>,
    seed: u64,
    /// How long it has lately taken to answer, and when it last did.
    delay: Mutex<Option<(Duration, Instant)>>,
    shunned_until: Mutex<Option<Instant>>,
    /// When its silence last showed that it cannot reach what we can. Prompt headers do not undo this.
    cut_off_at: Mutex<Option<Instant>>,
}

impl Member {
    fn recent_delay(&self) -> Option<Duration> {
        self.delay.lock().filter(|(_, at)| at.elapsed() < 2 * SHUN).map(|(delay, _)| delay)
    }

    fn is_cut_off(&self) -> bool {
        self.cut_off_at.lock().is_some_and(|at| at.elapsed() < LONG_SHUN)
    }

    fn is_shunned(&self) -> bool {
        self.is_cut_off() || self.shunned_until.lock().is_some_and(|until| Instant::now() < until)
    }

    fn admits(&self) -> bool {
        if self.is_cut_off() {
            return false;
        }
        let mut until = self.shunned_until.lock();
        let Some(until) = until.as_mut() else { return true };
        let is_due = *until <= Instant::now();
        if is_due {
            *until = Instant::now() + SHUN;
        }
        is_due
    }
}

impl Members {
    pub(crate) fn new(own_name: &str) -> Self {
        let (is_front, all, are_direct, heard, silent_about) = Default::default();
        Self { own_seed: seed(own_name), is_front, all, are_direct, heard, silent_about }
    }

    pub(crate) fn note_silence(&self, member: &Arc<Member>, object: u128) {
        let mut silent = self.silent_about.lock();
        silent.retain(|(other, _)| other.seed != member.seed);
        silent.push((member.clone(), object));
    }

    /// Notes how long a peer took to answer, or that it did not.
    pub(crate) fn note(&self, member: &Arc<Member>, took: Option<Duration>) {
        let is_prompt = took.is_some_and(|took| {
            let delay = member.recent_delay().map_or(took, |earlier| (earlier + took) / 2);
            *member.delay.lock() = Some((delay, Instant::now()));
            self.median_delay_with(member)
                .is_none_or(|usual| delay < usual.mul_f64(SLOW_FACTOR) + SLOW_MARGIN)
        });
        *member.shunned_until.lock() = (!is_prompt).then(|| Instant::now() + SHUN);
    }

    /// Holds a keeper's silence about `object` against it, if the store has answered us promptly.
    /// While the store is slow for everyone, what keepers have cached is needed most.
    pub(crate) fn judge_silence(&self, object: u128, is_store_prompt: bool) {
        for (member, _) in self.silent_about.lock().extract_if(.., |(_, it)| *it == object) {
            if is_store_prompt {
                tracing::warn!(
                    url = member.url,
                    "a peer seems to be cut off from the object store"
                );
                *member.cut_off_at.lock() = Some(Instant::now());
            }
        }
    }

    fn median_delay_with(&self, latest: &Arc<Member>) -> Option<Duration> {
        let mut heard = self.heard.lock();
        heard.retain(|it| it.seed != latest.seed);
        heard.push_front(latest.clone());
        heard.truncate(MOST_COMPARED);
        drop(heard);
        self.usual_delay()
    }

    /// How long peers have lately taken to answer, at the median.
    pub(crate) fn usual_delay(&self) -> Option<Duration> {
        let mut delays: Vec<_> =
            self.heard.lock().iter().filter_map(|it| it.recent_delay()).collect();
        delays.sort_unstable();
        (delays.len() >= LEAST_COMPARED).then(|| delays[delays.len() / 2])
    }

    pub(crate) fn update(&self, gateways: impl IntoIterator<Item = Gateway>) {
        let mut all = self.all.write();
        let mut earlier: HashMap<_, _> =
            all.drain(..).map(|member| (member.seed, member)).collect();
        all.extend(gateways.into_iter().map(|Gateway { name, url, direct }| {
            let seed = seed(&name);
            let same = earlier.remove(&seed).filter(|it| it.url == url && it.direct == direct);
            same.unwrap_or_else(|| {
                Arc::new(Member {
                    url,
                    direct,
                    seed,
                    delay: Mutex::default(),
                    shunned_until: Mutex::default(),
                    cut_off_at: Mutex::default(),
                })
            })
        }));
        let own = all.iter().find(|member| self.is_own(member));
        *self.are_direct.write() =
            (own.map(|it| it.direct.is_some()), all.iter().any(|it| it.direct.is_some()));
    }

    /// The URLs of at most `count` peers. Each node chooses others.
    pub(crate) fn some_urls(&self, count: usize) -> Vec<String> {
        let mut peers = self.all.read().clone();
        peers.retain(|peer| !self.is_own(peer));
        peers.sort_by_key(|peer| score(peer.seed, self.own_seed.into()));
        peers.iter().take(count).map(|peer| peer.url.clone()).collect()
    }

    /// Whether a connection to a peer stays open for the next request. Each node keeps those to other peers.
    pub(crate) fn stays_connected_to(&self, peer: &Member) -> bool {
        score(peer.seed, self.own_seed.into()) % (self.count().max(1) as u64) < CONNECTED_PEERS
    }

    pub(crate) fn count(&self) -> usize {
        self.all.read().len()
    }

    pub(crate) fn is_own(&self, member: &Member) -> bool {
        member.seed == self.own_seed
    }

    pub(crate) fn set_front(&self) {
        self.is_front.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_front(&self) -> bool {
        self.is_front.load(Ordering::Relaxed)
    }

    /// Whether this gateway takes part in steering. For a worker or a front gateway, whether any gateway does.
    pub(crate) fn are_downloads_steered(&self) -> bool {
        let (own, any) = *self.are_direct.read();
        own.filter(|_| !self.is_front()).unwrap_or(any)
    }

    /// Of the gateways that clients can reach and that are `wanted`: the first `homes` in the rendezvous order of
    /// `content`, and then `others` at random. This node may be among them.
    pub(crate) fn candidates(
        &self,
        content: u128,
        homes: usize,
        others: usize,
        wanted: impl Fn(&Direct) -> bool,
    ) -> Vec<Arc<Member>> {
        let all = self.all.read();
        let mut rest: Vec<_> =
            all.iter().filter(|member| member.direct.as_ref().is_some_and(&wanted)).collect();
        let chosen = (0..rest.len().min(homes + others)).map(|place| {
            let home = || (0..rest.len()).max_by_key(|index| score(rest[*index].seed, content));
            let index = (place < homes).then(home).flatten();
            rest.swap_remove(index.unwrap_or_else(|| random::<u32>() as usize % rest.len())).clone()
        });
        chosen.collect()
    }

    /// The `count` gateways that clients can reach and that have the highest `share`, if that is above zero.
    /// Equals are in the rendezvous order of `content`.
    pub(crate) fn holders(
        &self,
        content: u128,
        count: usize,
        share: impl Fn(&Direct) -> u32,
    ) -> Vec<Arc<Member>> {
        let all = self.all.read();
        let shares = all.iter().filter_map(|it| Some((share(it.direct.as_ref()?), it)));
        let mut holders = Vec::from_iter(shares.filter(|(share, _)| *share > 0));
        holders.sort_unstable_by_key(|(share, it)| Reverse((*share, score(it.seed, content))));
        holders.into_iter().take(count).map(|(_, it)| it.clone()).collect()
    }

    /// The peers to ask for a stripe, one after the other. They end where this node's own turn comes.
    pub(crate) fn stripe_keepers(&self, stripe: u128) -> impl Iterator<Item = Arc<Member>> {
        /// The disks send a stripe to so many gateways at most, unless one has found them all down or slow.
        const CANDIDATES: usize = 8;
        let line = self.line_of(stripe, CANDIDATES, |_, _| true);
        line.into_iter().take_while(|it| !self.is_own(it)).filter(|it| it.admits())
    }

    /// The peer whose turn it is to relay a stripe, unless that turn is the keeper's or this node's.
    pub(crate) fn relay(&self, stripe: u128, turn: usize) -> Option<Arc<Member>> {
        let line = self.line_of(stripe, turn.saturating_add(1), |it, _| !it.is_shunned());
        line.get(turn.checked_rem(line.len())?).filter(|it| !self.is_own(it)).cloned()
    }

    /// The peer from which this node gets a stripe that it relays. Relays form a tree below the keeper.
    ///
    /// Each asks one that is before it in an order that all agree on, so none can come to wait for itself.
    pub(crate) fn upstream(&self, stripe: u128) -> Option<Arc<Member>> {
        const BRANCHES: usize = 8;
        let own = score(self.own_seed, stripe);
        let before = self.line_of(stripe, usize::MAX, |it, score| score > own && !it.is_shunned());
        Some(before[before.len().checked_sub(1)? / BRANCHES].clone())
    }

    /// The first `count` gateways that are `wanted`, by their scores for a stripe. Where downloads are steered,
    /// only those that take them keep stripes, since nothing may delay a front's answers.
    fn line_of(
        &self,
        stripe: u128,
        count: usize,
        wanted: impl Fn(&Member, u64) -> bool,
    ) -> Vec<Arc<Member>> {
        let (all, is_any_direct) = (self.all.read(), self.are_direct.read().1);
        let keepers = all.iter().filter(|it| it.direct.is_some() == is_any_direct);
        let mut line = Vec::from_iter(keepers.map(|it| (score(it.seed, stripe), it)));
        line.retain(|(score, it)| wanted(it, *score));
        if count < line.len() {
            line.select_nth_unstable_by_key(count, |it| Reverse(it.0));
            line.truncate(count);
        }
        line.sort_unstable_by_key(|it| Reverse(it.0));
        line.into_iter().map(|(_, it)| it.clone()).collect()
    }

    /// The peer to ask for an object, or `None` to fetch it here.
    pub(crate) fn keeper(&self, object: u128) -> Option<Arc<Member>> {
        /// With more of an object's keepers down than this, the fault is probably ours.
        const CANDIDATES: usize = 3;
        let all = self.all.read();
        let mut ceiling = u64::MAX;
        for _ in 0..CANDIDATES {
            let scored = all.iter().map(|member| (score(member.seed, object), member));
            let (best, member) =
                scored.filter(|(score, _)| *score < ceiling).max_by_key(|(score, _)| *score)?;
            if self.is_own(member) {
                return None;
            }
            if member.admits() {
                return Some(member.clone());
            }
            ceiling = best;
        }
        None
    }
}

fn seed(name: &str) -> u64 {
    Hash::of_chunk(name.as_bytes()).last_word()
}

/// Both inputs are hashes already, so one wide multiplication mixes them well enough.
fn score(seed: u64, object: u128) -> u64 {
    let product = u128::from(seed ^ object as u64)
        * u128::from((seed.rotate_left(32) ^ (object >> 64) as u64) | 1);
    product as u64 ^ (product >> 64) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gateway(number: u32) -> Gateway {
        Gateway { name: number.to_string(), url: number.to_string(), direct: None }
    }

    fn keepers(members: &Members) -> Vec<String> {
        let digest = |n: u32| {
            u128::from_le_bytes(*Hash::of_chunk(&n.to_le_bytes()).0.first_chunk().unwrap())
        };
        (0..8000).map(|n| members.keeper(digest(n)).unwrap().url.clone()).collect()
    }

    #[test]
    fn shares_are_even_and_only_a_lost_peers_objects_move() {
        let members = Members::new("a worker");
        members.update((0..8).map(gateway));
        let before = keepers(&members);
        for n in 0..8 {
            let share = before.iter().filter(|url| **url == n.to_string()).count();
            assert!((880..1120).contains(&share), "{share}");
        }
        let lost = members.all.read()[3].clone();
        members.note(&lost, None);
        for (before, after) in before.iter().zip(keepers(&members)) {
            assert_eq!(*before == "3", *before != after);
        }
    }

    #[test]
    fn a_node_stays_connected_to_only_so_many_peers() {
        for (gateways, expected) in [(100, 100..101), (1000, 400..620), (20_000, 400..620)] {
            let members = Members::new("a worker");
            members.update((0..gateways).map(gateway));
            let all = members.all.read().clone();
            let connected = all.iter().filter(|it| members.stays_connected_to(it)).count();
            assert!(expected.contains(&connected), "{connected} of {gateways}");
        }
    }

    #[test]
    fn the_relays_of_a_stripe_form_a_tree_below_its_keeper() {
        let stripe = u128::from(seed("a stripe")) << 64 | u128::from(seed("of a pack"));
        let upstream = |number: u32| {
            let members = Members::new(&number.to_string());
            members.update((0..100).map(gateway));
            members.upstream(stripe).map(|it| it.url.parse::<u32>().unwrap())
        };
        let above = Vec::from_iter((0..100).map(upstream));
        assert_eq!(above.iter().filter(|it| it.is_none()).count(), 1);
        for number in 0..100 {
            assert!(above.iter().filter(|it| **it == Some(number)).count() <= 8);
            assert!(std::iter::successors(Some(number), |it| above[*it as usize]).nth(4).is_none());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_is_passed_over_while_it_is_slower_than_the_rest_but_not_when_all_are_slow() {
        let members = Members::new("a worker");
        members.update((0..8).map(gateway));
        let keeps_any_after = async |ms_of_the_rest, own_ms| {
            let all = members.all.read().clone();
            for member in all.iter().cycle().take(400) {
                let ms = if member.url == "3" { own_ms } else { ms_of_the_rest };
                members.note(member, Some(Duration::from_millis(ms)));
            }
            keepers(&members).iter().any(|url| url == "3")
        };
        let alone = members.all.read()[3].clone();
        members.note(&alone, Some(Duration::from_millis(300)));
        assert!(alone.admits());
        assert!(keeps_any_after(1, 8).await);
        assert!(!keeps_any_after(20, 80).await);
        tokio::time::advance(SHUN).await;
        assert_eq!(keepers(&members).iter().filter(|url| *url == "3").count(), 1);
        assert!(keeps_any_after(200, 200).await);
    }
}
