//! Fetches under way, so that bytes are fetched once however many want them.

use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use tessera_runtime::phase::{Phase, timed};
use tokio::sync::SetOnce;

use crate::MemoryCache;

type Arrival<E> = Arc<SetOnce<Result<Bytes, E>>>;

/// Bytes that are here or on their way.
pub enum Promised<E> {
    /// They were in the cache.
    Here(Bytes),
    /// The caller is to fetch them.
    Coming(Arrival<E>),
    /// Someone was already fetching them.
    Joined(Arrival<E>),
}

/// Keeps a fetch going for a reader who will join it later. It does not keep the bytes in memory.
pub struct Expected<E>(Weak<SetOnce<Result<Bytes, E>>>);

impl<E> Expected<E> {
    /// Whether there is no more need to keep this.
    pub fn is_over(&self) -> bool {
        self.0.strong_count() == 0
    }
}

impl<E: Clone> Promised<E> {
    /// Says that the bytes are wanted later, if they are not here.
    pub fn expect_later(self) -> Option<Expected<E>> {
        match self {
            Self::Here(_) => None,
            Self::Coming(arrival) | Self::Joined(arrival) => {
                Some(Expected(Arc::downgrade(&arrival)))
            }
        }
    }

    /// The bytes, or why their fetch failed.
    pub async fn wait(self) -> Result<Bytes, E> {
        match self {
            Self::Here(bytes) => Ok(bytes),
            Self::Coming(arrival) => arrival.wait().await.clone(),
            Self::Joined(arrival) => timed(Phase::OtherRequest, arrival.wait()).await.clone(),
        }
    }
}

/// The fetches that feed one cache. Each has a note, `N`, from its maker to those who join it.
pub struct SharedFetches<F, E, N = ()>(Mutex<HashMap<F, (Arrival<E>, N)>>);

impl<F, E, N> Default for SharedFetches<F, E, N> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<F: Eq + Hash, E, N> SharedFetches<F, E, N> {
    /// Joins the flight that brings `key`, which the cache has just been seen to lack.
    ///
    /// If there is none it calls `begin`, and the caller must then [land](Self::land) one.
    pub fn join<K: Copy + Ord + Hash>(
        &self,
        flight: F,
        cache: &MemoryCache<K>,
        key: &K,
        begin: impl FnOnce() -> N,
        joined: impl FnOnce(&N),
    ) -> Promised<E> {
        match self.0.lock().entry(flight) {
            Entry::Occupied(flight) => {
                let (arrival, note) = flight.get();
                joined(note);
                Promised::Joined(arrival.clone())
            }
            // It may have landed just now.
            Entry::Vacant(flight) => cache.peek(key).map(Promised::Here).unwrap_or_else(|| {
                Promised::Coming(flight.insert((Arrival::default(), begin())).0.clone())
            }),
        }
    }

    /// Hands what was fetched to the cache, and then to whoever waits for it.
    pub fn land<K: Copy + Ord + Hash>(
        &self,
        flight: &F,
        cache: &MemoryCache<K>,
        key: K,
        fetched: Result<Bytes, E>,
    ) {
        // The cache comes first, so that nobody begins another flight for the same bytes.
        if let Ok(bytes) = &fetched {
            cache.insert(key, bytes.clone());
        }
        self.close(flight).land(fetched);
    }

    /// Ends all of these flights, if nobody waits for or [expects](Expected) any. Returns whether it has.
    pub fn end_if_abandoned(&self, flights: impl Iterator<Item = F> + Clone) -> bool {
        let mut all = self.0.lock();
        let holders = |it: &Arrival<E>| Arc::strong_count(it) + Arc::weak_count(it);
        let is_abandoned = flights.clone().all(|flight| holders(&all[&flight].0) == 1);
        if is_abandoned {
            flights.for_each(|flight| _ = all.remove(&flight));
        }
        is_abandoned
    }

    /// Lets nobody else join a flight. Those who have are still waiting for it.
    pub fn close(&self, flight: &F) -> Closed<E> {
        Closed(self.0.lock().remove(flight).expect("a flight is closed once").0)
    }
}

/// A fetch that has not finished yet, and that nobody can join.
#[must_use = "its readers wait until it lands"]
pub struct Closed<E>(Arrival<E>);

impl<E> Closed<E> {
    /// Hands what was fetched to whoever waits for it.
    pub fn land(self, fetched: Result<Bytes, E>) {
        self.0.set(fetched).ok();
    }
}
