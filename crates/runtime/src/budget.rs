//! A limited resource that is shared fairly between holders who may keep it for a long time.
//!
//! There is one rule: **a holder may have no more than it leaves free**. One greedy holder gets
//! half, two get at most three quarters, and a holder who asks for little is served at once. Network
//! switches share their buffers in this way, under the name of dynamic thresholds.
//!
//! A charge grows while a request arrives, so a holder's charges could fill its share and then all
//! wait for each other. To prevent that, one waiting charge of each holder is judged as if the
//! holder had no others, until it is dropped.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::IpAddr;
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
    state: Mutex<State>,
    released: Notify,
}

#[derive(Debug)]
struct State {
    free: u64,
    waiting: usize,
    holdings: HashMap<Holder, Holding>,
}

#[derive(Debug, Default)]
struct Holding {
    units: u64,
    charges: usize,
    has_favourite: bool,
    /// Only the first in this queue watches for releases, so a release wakes few tasks.
    queue: Arc<tokio::sync::Mutex<()>>,
}

impl State {
    fn holding(&mut self, holder: Holder) -> &mut Holding {
        self.holdings.get_mut(&holder).expect("a holding lasts as long as its charges")
    }
}

impl Budget {
    /// A budget of this many units.
    pub fn new(units: u64) -> Self {
        let state = Mutex::new(State { free: units, waiting: 0, holdings: HashMap::new() });
        Self(Arc::new(Shared { units, state, released: Notify::new() }))
    }

    /// The most that one charge can ever grow to.
    pub fn largest_charge(&self) -> u64 {
        self.0.units / 2
    }

    /// An empty charge to this holder.
    pub fn open(&self, holder: Holder) -> Charge {
        self.0.state.lock().holdings.entry(holder).or_default().charges += 1;
        Charge { budget: self.0.clone(), holder, units: 0, is_favourite: false }
    }
}

/// Units that go back to their budget when this is dropped.
#[derive(Debug)]
#[must_use]
pub struct Charge {
    budget: Arc<Shared>,
    holder: Holder,
    units: u64,
    /// Whether this is the one charge of its holder that is judged without the others.
    is_favourite: bool,
}

impl Charge {
    /// Adds units, if the rule allows that now.
    pub fn try_grow(&mut self, units: u64) -> bool {
        let mut state = self.budget.state.lock();
        let held = if self.is_favourite { self.units } else { state.holding(self.holder).units };
        let is_allowed = state.free.checked_sub(units).is_some_and(|left| held + units <= left);
        if is_allowed {
            state.free -= units;
            state.holding(self.holder).units += units;
            self.units += units;
        }
        is_allowed
    }

    /// Adds units, and waits until the rule allows that.
    pub async fn grow(&mut self, units: u64) {
        if self.try_grow(units) {
            return;
        }
        let budget = self.budget.clone();
        let _waiting = Waiting::new(&budget);
        let queue = budget.state.lock().holding(self.holder).queue.clone();
        let _first = if self.is_favourite { None } else { Some(queue.lock().await) };
        loop {
            let released = budget.released.notified();
            if self.try_grow(units) || self.become_favourite() && self.try_grow(units) {
                return;
            }
            released.await;
        }
    }

    fn become_favourite(&mut self) -> bool {
        let mut state = self.budget.state.lock();
        let is_vacant = !std::mem::replace(&mut state.holding(self.holder).has_favourite, true);
        self.is_favourite |= is_vacant;
        is_vacant
    }

    /// Gives back whatever it has beyond `units`.
    pub fn shrink_to(&mut self, units: u64) {
        let released = self.units.saturating_sub(units);
        self.units -= released;
        let mut state = self.budget.state.lock();
        state.free += released;
        let holding = state.holding(self.holder);
        holding.units -= released;
        holding.has_favourite &= !std::mem::take(&mut self.is_favourite);
        if state.waiting > 0 {
            self.budget.released.notify_waiters();
        }
    }

    /// Whether somebody is waiting while this charge's holder has about as much as it may.
    pub fn is_wanted_back(&self) -> bool {
        let mut state = self.budget.state.lock();
        state.waiting > 0 && 2 * state.holding(self.holder).units > state.free
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.shrink_to(0);
        let mut state = self.budget.state.lock();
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
        let budget = Budget::new(1000);
        let request = async |_| {
            let mut charge = budget.open(Holder::account("busy"));
            for _ in 0..20 {
                charge.grow(10).await;
                tokio::task::yield_now().await;
            }
        };
        let all = join_all((0..100).map(request));
        tokio::time::timeout(std::time::Duration::from_secs(1), all).await.unwrap();
        let state = budget.0.state.lock();
        assert_eq!((state.free, state.waiting, state.holdings.len()), (1000, 0, 0));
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
