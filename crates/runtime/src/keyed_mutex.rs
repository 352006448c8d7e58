//! Lets the tasks of one node that want the same thing go one at a time, in the order of their coming.
//!
//! This only spares work. Of any number of racing commits to a branch one wins and the rest start
//! again, so a hundred writers without it make about a thousand attempts. See `journal/trees.md`.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use crate::phase::{Phase, timed};

type Queue = tokio::sync::Mutex<()>;

/// A queue for each key that somebody wants.
pub struct KeyedMutex<K>(Mutex<HashMap<K, Weak<Queue>>>);

impl<K> Default for KeyedMutex<K> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Hash + Eq> KeyedMutex<K> {
    /// Waits for a turn, which lasts until the result is dropped.
    pub async fn take(&self, key: K) -> OwnedMutexGuard<()> {
        let queue = {
            let mut queues = self.0.lock();
            if queues.len() == queues.capacity() {
                queues.retain(|_, queue| queue.strong_count() > 0);
            }
            let known = queues.entry(key).or_default();
            let queue = known.upgrade().unwrap_or_default();
            *known = Arc::downgrade(&queue);
            queue
        };
        timed(Phase::OtherRequest, queue.lock_owned()).await
    }

    /// Whether anybody has a turn at this key.
    pub fn is_taken(&self, key: &K) -> bool {
        self.0.lock().get(key).is_some_and(|queue| queue.strong_count() > 0)
    }
}
