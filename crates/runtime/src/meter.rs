//! The memory of one request, counted against a [`Budget`].
//!
//! Code that is about to gather an amount that a client chose calls [`charge`] first, however deep
//! it lies. That does nothing outside a request, so workers share the code at no cost. Nothing is
//! given back before the request ends, unless [`Meter::shrink_to`] says so.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::{Mutex, SetOnce};
use tokio::time::timeout;

use crate::{Budget, Charge, Holder, SharedHolder, apart};

tokio::task_local! {
    static CURRENT: Meter;
}

/// Why a request cannot have the memory that it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OverBudget {
    /// It needs more than any one request may have.
    TooLarge,
    /// Other requests have kept the memory for minutes.
    Busy,
}

/// One request's meter. Clones share it, and the last one gives the memory back.
#[derive(Clone, Debug)]
pub struct Meter(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    budget: Budget,
    holder: SharedHolder,
    bytes: AtomicU64,
    charge: Mutex<Option<Charge>>,
    refusal: SetOnce<OverBudget>,
    /// Set when the request first has to wait for memory.
    has_waited: SetOnce<()>,
}

impl Meter {
    /// So much is part of what any connection may hold. An ordinary request needs no more, and so
    /// never touches the budget or waits for it.
    pub const FREE_BYTES: u64 = 64 << 10;

    /// A request that has charged this much also takes milliseconds of a processor. It yields when it
    /// gets there, so that whoever runs it can make it wait for a turn.
    pub const HEAVY_BYTES: u64 = 4 << 20;

    /// Most clients never retry a refusal, but all wait, and the first gives up after five minutes.
    pub const LONGEST_WAIT: Duration = Duration::from_secs(240);

    /// A meter at zero.
    pub fn new(budget: Budget, holder: SharedHolder) -> Self {
        let (bytes, charge, refusal, has_waited) = Default::default();
        Self(Arc::new(Shared { budget, holder, bytes, charge, refusal, has_waited }))
    }

    /// The meter of the request that this task is serving.
    pub fn current() -> Option<Self> {
        CURRENT.try_with(Self::clone).ok()
    }

    /// Runs `work` with this as the current meter. It is dropped if a [`charge`] in it is refused.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> Result<T, OverBudget> {
        tokio::select! {
            biased;
            outcome = CURRENT.scope(self.clone(), work) => Ok(outcome),
            refusal = self.0.refusal.wait() => Err(*refusal),
        }
    }

    /// Calls `work` with this as the current meter, for a step that is taken on another thread.
    pub fn enter<T>(&self, work: impl FnOnce() -> T) -> T {
        CURRENT.sync_scope(self.clone(), work)
    }

    /// Who the request is counted against. A change applies only until the budget is first used.
    pub fn holder(&self) -> &SharedHolder {
        &self.0.holder
    }

    /// How much has been charged.
    pub fn bytes(&self) -> u64 {
        self.0.bytes.load(Ordering::Relaxed)
    }

    /// Gives back whatever has been charged beyond `bytes`.
    pub async fn shrink_to(&self, bytes: u64) {
        let mut charge = self.0.charge.lock().await;
        self.0.bytes.fetch_min(bytes, Ordering::Relaxed);
        charge.iter_mut().for_each(|it| it.shrink_to(bytes.saturating_sub(Self::FREE_BYTES)));
    }

    /// See [`Charge::is_wanted_back`].
    pub fn is_wanted_back(&self) -> bool {
        self.0.charge.try_lock().is_ok_and(|it| it.as_ref().is_some_and(Charge::is_wanted_back))
    }

    /// Charges more, and waits for it if need be.
    pub async fn add(&self, bytes: u64) -> Result<(), OverBudget> {
        let at_once = self.0.charge.try_lock().map(|mut charge| self.try_add(&mut charge, bytes));
        let before = match at_once.unwrap_or(Ok(None))? {
            Some(before) => before,
            // It is boxed so that the many futures which may charge stay small.
            None => Box::pin(apart(self.clone().add_in_turn(bytes))).await?,
        };
        if before < Self::HEAVY_BYTES && before + bytes >= Self::HEAVY_BYTES {
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Returns what had been charged before, or `None` if there is no room now.
    fn try_add(&self, charge: &mut Option<Charge>, bytes: u64) -> Result<Option<u64>, OverBudget> {
        let Shared { budget, holder, .. } = &*self.0;
        let owed = self.owed_with(bytes);
        if owed > budget.largest_charge() {
            return Err(OverBudget::TooLarge);
        }
        let has_room = owed == 0
            || charge.get_or_insert_with(|| budget.open(holder.get())).try_grow(owed.min(bytes));
        Ok(has_room.then(|| self.0.bytes.fetch_add(bytes, Ordering::Relaxed)))
    }

    /// It holds up the request's other charges, and its holder's other requests.
    async fn add_in_turn(self, bytes: u64) -> Result<u64, OverBudget> {
        let mut charge = self.0.charge.lock().await;
        if let Some(before) = self.try_add(&mut charge, bytes)? {
            return Ok(before);
        }
        self.0.has_waited.set(()).ok();
        let charge = charge.as_mut().expect("the attempt has opened it");
        let growing = charge.grow(self.owed_with(bytes).min(bytes));
        timeout(Self::LONGEST_WAIT, growing).await.map_err(|_| OverBudget::Busy)?;
        Ok(self.0.bytes.fetch_add(bytes, Ordering::Relaxed))
    }

    fn owed_with(&self, bytes: u64) -> u64 {
        self.bytes().saturating_add(bytes).saturating_sub(Self::FREE_BYTES)
    }

    /// Runs `work` with this as the current meter, and drops it once the request has to wait for memory.
    pub(crate) async fn run_unless_short<T>(self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = self.0.has_waited.wait() => None,
            outcome = CURRENT.scope(self.clone(), work) => Some(outcome),
        }
    }
}

/// Charges memory to the current request, if there is one. If that is refused, this never returns,
/// and [`Meter::run`] drops the request's work, just as if its client had gone.
pub async fn charge(bytes: usize) {
    let Some(meter) = Meter::current() else { return };
    if let Err(refusal) = meter.add(bytes as u64).await {
        meter.0.refusal.set(refusal).ok();
        pending().await
    }
}

/// Counts the current request, and its connection, against this holder.
pub fn identify(holder: Holder) {
    CURRENT.try_with(|meter| meter.holder().set(holder)).ok();
}

#[cfg(test)]
mod tests {
    use super::{Budget, Meter, OverBudget, SharedHolder, charge};

    #[tokio::test(start_paused = true)]
    async fn work_is_dropped_when_its_charge_is_refused() {
        let budget = Budget::for_growth(8 << 20);
        let meter = || Meter::new(budget.clone(), SharedHolder::default());
        assert_eq!(meter().run(charge(5 << 20)).await, Err(OverBudget::TooLarge));
        let first = meter();
        assert_eq!(first.run(charge(4 << 20)).await, Ok(()));
        assert_eq!(meter().run(charge(3 << 20)).await, Err(OverBudget::Busy));
        assert_eq!(meter().run(charge(1000)).await, Ok(()));
        drop(first);
        assert_eq!(meter().run(charge(3 << 20)).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_charge_that_stands_still_holds_up_no_other() {
        let budget = Budget::for_growth(8 << 20);
        let [first, second] = [(); 2].map(|()| Meter::new(budget.clone(), SharedHolder::default()));
        first.add(4 << 20).await.unwrap();
        let mut ahead = std::pin::pin!(second.add(3 << 20));
        assert!(futures::poll!(&mut ahead).is_pending());
        drop(first);
        let next = tokio::time::timeout(Meter::LONGEST_WAIT, second.add(1000));
        assert_eq!(next.await, Ok(Ok(())));
    }
}
