//! Fetches under way, so that bytes are fetched once however many want them.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::MemoryCache;

type Arrival<E> = Arc<SetOnce<Result<Bytes, E>>>;

/// Bytes that are here or on their way.
pub enum Promised<E> {
    /// They were in the cache.
    Here(Bytes),
    /// Someone is fetching them.
    Coming(Arrival<E>),
}

impl<E: Clone> Promised<E> {
    /// The bytes, or why their fetch failed.
    pub async fn wait(self) -> Result<Bytes, E> {
        match self {
            Self::Here(bytes) => Ok(bytes),
            Self::Coming(arrival) => arrival.wait().await.clone(),
        }
    }
}

/// The fetches that feed one cache.
pub struct Flights<F, E>(Mutex<HashMap<F, Arrival<E>>>);

impl<F, E> Default for Flights<F, E> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<F: Eq + Hash, E> Flights<F, E> {
    /// Joins the flight that brings `key`, which the cache has just been seen to lack.
    ///
    /// If there is none it calls `begin`, and the caller must then [land](Self::land) one.
    pub fn join<K: Eq + Hash>(
        &self,
        flight: F,
        cache: &MemoryCache<K>,
        key: &K,
        begin: impl FnOnce(),
    ) -> Promised<E> {
        match self.0.lock().entry(flight) {
            Entry::Occupied(flight) => Promised::Coming(flight.get().clone()),
            // It may have landed just now.
            Entry::Vacant(flight) => cache.peek(key).map(Promised::Here).unwrap_or_else(|| {
                begin();
                Promised::Coming(flight.insert(Arrival::default()).clone())
            }),
        }
    }

    /// Hands what was fetched to the cache, and then to whoever waits for it.
    pub fn land<K: Eq + Hash>(
        &self,
        flight: &F,
        cache: &MemoryCache<K>,
        key: K,
        fetched: Result<Bytes, E>,
    ) {
        if let Ok(bytes) = &fetched {
            cache.insert(key, bytes.clone());
        }
        let arrival = self.0.lock().remove(flight).expect("only its landing ends a flight");
        arrival.set(fetched).ok();
    }
}
