//! Fills a cache from the legacy hub, with one reading for all the requests that want an entry.
//!
//! The hub's replies are charged to the request that reads them. So a request that has to wait for
//! memory reads by itself, and lets another take its place as the reader for the rest.

use std::hash::Hash;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tessera_runtime::phase::{Phase, timed};
use tessera_runtime::unless_short_of_memory;

/// The cached value, or else the one that `read` gives. That may be called twice.
pub(super) async fn get_or_read<K, V, E, F>(
    cache: &Cache<K, V, impl Weighter<K, V> + Clone>,
    key: &K,
    read: impl Fn() -> F,
) -> Result<V, E>
where
    K: Eq + Hash + Clone,
    V: Clone,
    F: Future<Output = Result<V, E>>,
{
    if let Some(outcome) =
        unless_short_of_memory(timed(Phase::OtherRequest, cache.get_or_insert_async(key, read())))
            .await
    {
        return outcome;
    }
    if let Some(value) = cache.get(key) {
        return Ok(value);
    }
    read().await.inspect(|value| cache.insert(key.clone(), value.clone()))
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;
    use tessera_runtime::{Budget, Holder, Meter, SharedHolder, charge};

    use super::{Cache, get_or_read};

    #[tokio::test]
    async fn a_reader_that_waits_for_memory_keeps_nobody_else_waiting() {
        let (budget, cache) = (Budget::for_growth(8 << 20), Cache::new(10));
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
        let read = || async {
            charge(512 << 10).await;
            Ok::<_, ()>("listing")
        };
        let mut waiting = pin!(greedy.run(get_or_read(&cache, &0, read)));
        for _ in 0..3 {
            assert!(poll!(&mut waiting).is_pending());
        }
        let served = pin!(modest.run(get_or_read(&cache, &0, read)));
        assert_eq!(poll!(served), Ok(Ok("listing")).into());
    }
}
