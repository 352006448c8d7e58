//! A limited resource that no one holder can take all of.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Hands out units in order of arrival, but keeps an eighth from any one holder.
///
/// A request holds its memory for as long as its sender likes. With a plain semaphore, one account
/// could stop everyone's by opening a few dozen and sending nothing.
#[derive(Debug)]
pub struct Pool {
    units: Arc<Semaphore>,
    most_for_one: u32,
    allowances: Mutex<HashMap<Vec<u8>, Weak<Semaphore>>>,
}

/// Units that go back to their pool when this is dropped.
#[derive(Debug)]
#[must_use]
pub struct Share {
    _units: OwnedSemaphorePermit,
    _allowance: OwnedSemaphorePermit,
}

impl Pool {
    /// A pool of this many units.
    pub fn new(units: u32) -> Self {
        Self::with_most_for_one(units, units - units / 8)
    }

    /// The same, with another limit on what one holder may have.
    pub fn with_most_for_one(units: u32, most_for_one: u32) -> Self {
        Self {
            units: Arc::new(Semaphore::new(units as usize)),
            most_for_one: most_for_one.min(units),
            allowances: Mutex::default(),
        }
    }

    /// Waits its turn. A request for more than one holder may have gets just that much.
    pub async fn take(&self, holder: &[u8], units: u32) -> Share {
        let units = units.min(self.most_for_one);
        // A holder who is over the limit waits in a queue of its own, and so delays nobody else.
        let allowance = self.allowance(holder).acquire_many_owned(units).await;
        let taken = self.units.clone().acquire_many_owned(units).await;
        Share { _allowance: allowance.expect("never closed"), _units: taken.expect("never closed") }
    }

    fn allowance(&self, holder: &[u8]) -> Arc<Semaphore> {
        let mut allowances = self.allowances.lock();
        if let Some(allowance) = allowances.get(holder).and_then(Weak::upgrade) {
            return allowance;
        }
        if allowances.len() == allowances.capacity() {
            allowances.retain(|_, allowance| allowance.strong_count() > 0);
        }
        let allowance = Arc::new(Semaphore::new(self.most_for_one as usize));
        allowances.insert(holder.to_owned(), Arc::downgrade(&allowance));
        allowance
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::time::Duration;

    use tokio::time::timeout;

    use super::Pool;

    #[tokio::test(start_paused = true)]
    async fn a_greedy_holder_waits_only_for_itself() {
        let (pool, soon) = (Pool::new(16), Duration::from_secs(1));
        let everything = pool.take(b"greedy", 100).await;
        let mut more = pin!(pool.take(b"greedy", 1));
        assert!(timeout(soon, &mut more).await.is_err());

        let _rest = timeout(soon, pool.take(b"modest", 2)).await.unwrap();
        assert!(timeout(soon, pool.take(b"third", 1)).await.is_err());
        drop(everything);
        assert!(timeout(soon, more).await.is_ok());
    }
}
