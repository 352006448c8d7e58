//! A limited resource that is shared fairly between holders who may keep it for a long time.
//!
//! There is one rule: **a holder may have no more than it leaves free**. One greedy holder gets
//! half, two get at most three quarters, and a holder who asks for little is served at once. Network
//! switches share their buffers in this way, under the name of dynamic thresholds.
//!
//! A charge that grows while a request arrives waits for more while it keeps what it has. Such charges
//! could fill a budget and then all wait for each other. So a budget [for them](Budget::for_growth) sets
//! half aside for whichever charge is the largest, and the rule divides the rest between all others.
//! The largest then never waits, and once it has ended, the next largest never does.

use std::collections::{BTreeMap, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

/// Who a resource is counted against: an account, or else an address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holder(u64);

impl Holder {
    /// The account of this name or id.
    pub fn account(name: impl AsRef<[u8]>) -> Self {
        Self::of(("account", name.as_ref()))
    }

    /// Whoever is at this address. One IPv6 subscriber has a whole /64, so that counts as one.
    pub fn address(address: IpAddr) -> Self {
        match address.to_canonical() {
            IpAddr::V4(address) => Self::of(("IPv4", address)),
            IpAddr::V6(address) => Self::of(("IPv6", address.to_bits() >> 64)),
        }
    }

    /// The holder as a [`Pool`](crate::Pool) names it.
    pub fn to_bytes(self) -> [u8; 8] {
        self.0.to_le_bytes()
    }

    fn of(identity: impl Hash) -> Self {
        let mut hasher = DefaultHasher::new();
        identity.hash(&mut hasher);
        Self(hasher.finish())
    }
}

/// The holder of a connection, which changes when a request on it shows a token. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct SharedHolder(Arc<AtomicU64>);

impl SharedHolder {
    /// The present holder.
    pub fn get(&self) -> Holder {
        Holder(self.0.load(Ordering::Relaxed))
    }

    /// Replaces the holder.
    pub fn set(&self, holder: Holder) {
        self.0.store(holder.0, Ordering::Relaxed);
    }
}

/// The resource. Clones share it.
#[derive(Clone, Debug)]
pub struct Budget(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    units: u64,
    /// How many of them are set aside for the largest charge.
    reserved_units: u64,
    state: Mutex<State>,
    released: Notify,
}

#[derive(Debug, Default)]
struct State {
    used_units: u64,
    waiting: usize,
    opened: u64,
    holdings: HashMap<Holder, Holding>,
    /// Every charge by its units and its number, if any units are reserved.
    ranking: BTreeMap<(u64, u64), (Holder, Arc<Notify>)>,
}

#[derive(Debug, Default)]
struct Holding {
    units: u64,
    charges: usize,
    /// Only the first in this queue watches for releases, so a release wakes few tasks.
    queue: Arc<tokio::sync::Mutex<()>>,
}

impl State {
    fn holding(&mut self, holder: Holder) -> &mut Holding {
        self.holdings.get_mut(&holder).expect("a holding lasts as long as its charges")
    }

    /// The units of the charge that has the reserve, and their holder.
    fn largest(&self) -> (u64, Option<Holder>) {
        let last = self.ranking.last_key_value();
        last.map_or((0, None), |((units, _), (holder, _))| (*units, Some(*holder)))
    }
}

impl Budget {
    /// A budget of this many units, for charges that keep nothing while they wait.
    pub fn new(units: u64) -> Self {
        Self::with_reserve(units, 0)
    }

    /// A budget whose charges may wait again and again, up to [the most](Self::largest_charge).
    pub fn for_growth(units: u64) -> Self {
        Self::with_reserve(units, units / 2)
    }

    fn with_reserve(units: u64, reserved_units: u64) -> Self {
        let (state, released) = Default::default();
        Self(Arc::new(Shared { units, reserved_units, state, released }))
    }

    /// The most that one charge can ever grow to.
    pub fn largest_charge(&self) -> u64 {
        self.0.units / 2
    }

    /// An empty charge to this holder.
    pub fn open(&self, holder: Holder) -> Charge {
        let mut state = self.0.state.lock();
        state.holdings.entry(holder).or_default().charges += 1;
        state.opened += 1;
        let (number, promoted) = (state.opened, Arc::<Notify>::default());
        if self.0.reserved_units > 0 {
            state.ranking.insert((0, number), (holder, promoted.clone()));
        }
        Charge { budget: self.0.clone(), holder, number, units: 0, promoted }
    }
}

/// Units that go back to their budget when this is dropped.
#[derive(Debug)]
#[must_use]
pub struct Charge {
    budget: Arc<Shared>,
    holder: Holder,
    number: u64,
    units: u64,
    /// Tells it that it has become the largest, wherever it stands in its holder's queue.
    promoted: Arc<Notify>,
}

impl Charge {
    /// Adds units, if the rule allows that now.
    pub fn try_grow(&mut self, units: u64) -> bool {
        let mut state = self.budget.state.lock();
        let is_allowed = self.may_grow(&mut state, units);
        if is_allowed {
            self.record(&mut state, self.units + units);
            self.units += units;
        }
        is_allowed
    }

    fn may_grow(&self, state: &mut State, units: u64) -> bool {
        let (grown, (largest, _)) = (self.units.saturating_add(units), state.largest());
        if grown > self.budget.units / 2 {
            return false;
        }
        let (held, free) = self.standing(state);
        if self.budget.reserved_units == 0 || grown <= largest {
            return free.checked_sub(units).is_some_and(|left| held + units <= left);
        }
        if self.units == largest {
            return true;
        }
        // It changes places with the largest, which must then fit as well.
        let is_own = state.largest().1 == Some(self.holder);
        let held = held - self.units + if is_own { largest } else { 0 };
        (free + self.units).checked_sub(largest).is_some_and(|left| held.max(largest) <= left)
    }

    /// What its holder has outside the reserve, and what is free there.
    fn standing(&self, state: &mut State) -> (u64, u64) {
        let (largest, holder) = state.largest();
        let in_reserve = if holder == Some(self.holder) { largest } else { 0 };
        let shared_units = self.budget.units - self.budget.reserved_units;
        (state.holding(self.holder).units - in_reserve, shared_units - (state.used_units - largest))
    }

    /// Notes in `state` that this charge is about to have `units`.
    fn record(&self, state: &mut State, units: u64) {
        state.used_units = state.used_units - self.units + units;
        let holding = state.holding(self.holder);
        holding.units = holding.units - self.units + units;
        if let Some(entry) = state.ranking.remove(&(self.units, self.number)) {
            state.ranking.insert((units, self.number), entry);
        }
    }

    /// Adds units, and waits until the rule allows that.
    pub async fn grow(&mut self, units: u64) {
        if self.try_grow(units) {
            return;
        }
        let (budget, promoted) = (self.budget.clone(), self.promoted.clone());
        let _waiting = Waiting::new(&budget);
        let queue = budget.state.lock().holding(self.holder).queue.clone();
        let mut turn = pin!(queue.lock());
        let _first = loop {
            if self.try_grow(units) {
                return;
            }
            tokio::select! {
                biased;
                first = &mut turn => break first,
                () = promoted.notified() => {}
            }
        };
        loop {
            let released = budget.released.notified();
            if self.try_grow(units) {
                return;
            }
            released.await;
        }
    }

    /// Gives back whatever it has beyond `units`.
    pub fn shrink_to(&mut self, units: u64) {
        let (mut state, units) = (self.budget.state.lock(), units.min(self.units));
        self.record(&mut state, units);
        self.units = units;
        self.wake_others(&state);
    }

    fn wake_others(&self, state: &State) {
        if state.waiting > 0 {
            self.budget.released.notify_waiters();
            state.ranking.values().next_back().inspect(|(_, promoted)| promoted.notify_one());
        }
    }

    /// Whether somebody is waiting while this charge's holder has about as much as it may.
    pub fn is_wanted_back(&self) -> bool {
        let mut state = self.budget.state.lock();
        state.waiting > 0 && 2 * state.holding(self.holder).units > self.standing(&mut state).1
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut state = self.budget.state.lock();
        self.record(&mut state, 0);
        state.ranking.remove(&(0, self.number));
        self.wake_others(&state);
        state.holding(self.holder).charges -= 1;
        if state.holding(self.holder).charges == 0 {
            state.holdings.remove(&self.holder);
        }
    }
}

/// Counts one waiter for as long as it lives.
struct Waiting<'a>(&'a Shared);

impl<'a> Waiting<'a> {
    fn new(budget: &'a Shared) -> Self {
        budget.state.lock().waiting += 1;
        Self(budget)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.state.lock().waiting -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::time::Duration;

    use futures::FutureExt;
    use futures::future::join_all;

    use super::{Budget, Holder};

    #[test]
    fn greedy_holders_leave_room_for_a_modest_one() {
        let budget = Budget::new(1024);
        let mut greedy = ["a", "b", "c"].map(|name| budget.open(Holder::account(name)));
        greedy.iter_mut().for_each(|charge| while charge.try_grow(1) {});
        assert_eq!(greedy.each_ref().map(|charge| charge.units), [512, 256, 128]);
        assert!(budget.open(Holder::account("modest")).try_grow(64));

        let mut large = budget.open(Holder::account("large"));
        let mut waiting = pin!(large.grow(200));
        assert!(waiting.as_mut().now_or_never().is_none());
        assert!(greedy[0].is_wanted_back());
        greedy[0].shrink_to(0);
        assert!(waiting.now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn charges_that_grow_side_by_side_all_finish() {
        for (holders, step, steps) in
            [(1, 10, 20), (1, 10, 50), (4, 7, 71), (100, 1, 500), (3, 250, 2)]
        {
            let budget = Budget::for_growth(1000);
            let request = async |number: u64| {
                let mut charge = budget.open(Holder::account((number % holders).to_le_bytes()));
                for _ in 0..steps - number % 2 {
                    charge.grow(step).await;
                    assert!(budget.0.state.lock().used_units <= 1000);
                    tokio::time::sleep(Duration::from_millis(number % 7)).await;
                }
            };
            let all = join_all((0..100).map(request));
            tokio::time::timeout(Duration::from_hours(1), all).await.unwrap();
            let state = budget.0.state.lock();
            assert_eq!((state.used_units, state.waiting), (0, 0));
            assert!(state.holdings.is_empty() && state.ranking.is_empty());
        }
    }

    #[test]
    fn a_holder_that_takes_the_reserve_again_and_again_leaves_room_for_others() {
        let (budget, mut greedy) = (Budget::for_growth(1000), Vec::new());
        for units in 10..=500 {
            greedy.push_mut(budget.open(Holder::account("greedy"))).try_grow(units);
        }
        greedy.iter_mut().for_each(|charge| while charge.try_grow(1) {});
        assert_eq!(greedy.iter().map(|charge| charge.units).sum::<u64>(), 750);
        assert!(budget.open(Holder::account("modest")).try_grow(125));
    }

    #[test]
    fn an_ipv6_subnet_is_one_holder() {
        let holder = |address: &str| Holder::address(address.parse().unwrap());
        assert_eq!(holder("2001:db8::1"), holder("2001:db8::ffff:2"));
        assert_ne!(holder("2001:db8::1"), holder("2001:db8:0:1::1"));
        assert_eq!(holder("::ffff:192.0.2.1"), holder("192.0.2.1"));
        assert_ne!(holder("::ffff:192.0.2.1"), holder("::ffff:192.0.2.2"));
    }
}
