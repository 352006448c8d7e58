//! A cache whose missing entries are loaded once, however many callers want them.
//!
//! The first caller's load holds the entry's place, and the others queue behind it, ready to take over
//! if it fails. So each of them runs [`apart`]. Clippy forbids the cache's own way to do this.

use std::hash::Hash;
use std::ops::Deref;
use std::sync::Arc;

use quick_cache::sync::Cache;
use quick_cache::{UnitWeighter, Weighter};

use crate::{Meter, apart};

/// The cache, which it dereferences to. Clones share it.
#[derive(Clone)]
pub struct Loader<K, V, W = UnitWeighter>(Arc<Cache<K, V, W>>);

impl<K, V, W> From<Cache<K, V, W>> for Loader<K, V, W> {
    fn from(cache: Cache<K, V, W>) -> Self {
        Self(Arc::new(cache))
    }
}

impl<K, V, W> Deref for Loader<K, V, W> {
    type Target = Cache<K, V, W>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<K, V, W> Loader<K, V, W>
where
    K: Eq + Hash + Clone + Send + Sync + 'static,
    V: Clone + Send + Sync + 'static,
    W: Weighter<K, V> + Clone + Send + Sync + 'static,
{
    /// The cached value, or else the one that the first load to succeed gives. A hit neither calls
    /// `load` nor starts a task. What a load gathers is charged to nobody.
    pub async fn get_or_load<E, F>(&self, key: &K, load: impl FnOnce() -> F) -> Result<V, E>
    where
        E: Send + 'static,
        F: Future<Output = Result<V, E>> + Send + 'static,
    {
        match self.get(key) {
            Some(value) => Ok(value),
            None => apart(self.fill(key, load())).await,
        }
    }

    /// The same, for a load that [charges](crate::charge) its request. One who has used up their own
    /// share must not make everyone else wait with them. So a request that has to wait for memory
    /// leaves its place to another, and calls `load` again for itself.
    pub async fn get_or_load_charged<E, F>(&self, key: &K, load: impl Fn() -> F) -> Result<V, E>
    where
        E: Send + 'static,
        F: Future<Output = Result<V, E>> + Send + 'static,
    {
        if let Some(value) = self.get(key) {
            return Ok(value);
        }
        let Some(meter) = Meter::current() else { return apart(self.fill(key, load())).await };
        if let Some(outcome) = apart(meter.run_unless_short(self.fill(key, load()))).await {
            return outcome;
        }
        if let Some(value) = self.get(key) {
            return Ok(value);
        }
        Box::pin(load()).await.inspect(|value| self.insert(key.clone(), value.clone()))
    }

    #[expect(clippy::disallowed_methods, reason = "both callers run it apart")]
    fn fill<E, F>(
        &self,
        key: &K,
        load: F,
    ) -> impl Future<Output = Result<V, E>> + use<K, V, W, E, F>
    where
        F: Future<Output = Result<V, E>>,
    {
        let (cache, key, load) = (self.0.clone(), key.clone(), Box::pin(load));
        async move { cache.get_or_insert_async(&key, load).await }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::time::Duration;

    use futures::future::{pending, ready};
    use futures::{FutureExt, poll};
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::{Budget, Holder, SharedHolder, charge};

    const STEP: Duration = Duration::from_secs(1);

    fn loader() -> Loader<u8, &'static str> {
        Cache::new(10).into()
    }

    async fn later(outcome: Result<&'static str, ()>) -> Result<&'static str, ()> {
        sleep(STEP).await;
        outcome
    }

    #[tokio::test(start_paused = true)]
    async fn callers_that_stand_still_keep_nobody_waiting() {
        let loader = loader();
        let mut failing = pin!(loader.get_or_load(&0, || later(Err(()))));
        let mut taking_over = pin!(loader.get_or_load(&0, || later(Ok("second"))));
        assert!(poll!(&mut failing).is_pending() && poll!(&mut taking_over).is_pending());
        let last = loader.get_or_load(&0, || later(Ok("last")));
        assert!(timeout(3 * STEP, last).await.unwrap().is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_load_ends_with_its_caller() {
        let loader = loader();
        timeout(STEP, loader.get_or_load(&0, pending::<Result<_, ()>>)).await.unwrap_err();
        let next = loader.get_or_load(&0, || later(Ok("next")));
        assert_eq!(timeout(2 * STEP, next).await, Ok(Ok("next")));
    }

    #[test]
    fn a_hit_needs_no_task() {
        let loader = loader();
        loader.insert(0, "cached");
        assert_eq!(loader.get_or_load(&0, || ready(Err(()))).now_or_never(), Some(Ok("cached")));
    }

    #[tokio::test(start_paused = true)]
    async fn a_load_that_waits_for_memory_keeps_nobody_else_waiting() {
        let (budget, loader) = (Budget::for_growth(8 << 20), loader());
        let meter = |name| {
            let holder = SharedHolder::default();
            holder.set(Holder::account(name));
            Meter::new(budget.clone(), holder)
        };
        let (hoard, greedy, modest) = (meter("mallory"), meter("mallory"), meter("ada"));
        hoard.add(4 << 20).await.unwrap();
        // That one has the reserve, so the holder's share of the rest is used up too.
        let more = meter("mallory");
        more.add(2 << 20).await.unwrap();
        let load = || charge(512 << 10).map(|()| Ok::<_, ()>("listing"));
        let mut waiting = pin!(greedy.run(loader.get_or_load_charged(&0, load)));
        timeout(STEP, &mut waiting).await.unwrap_err();
        let served = modest.run(loader.get_or_load_charged(&0, load));
        assert_eq!(timeout(STEP, served).await, Ok(Ok(Ok("listing"))));
        assert_eq!(modest.bytes(), 512 << 10);
    }
}
