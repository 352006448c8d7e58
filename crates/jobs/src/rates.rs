//! The operator's limits on bytes and on requests, shared by all nodes.
//!
//! A node books a little of a rate at a time, in the [ledger](crate::Ledger) that one node keeps for all,
//! and waits for as long as that says. So one busy node can use the share of any number of idle ones, and
//! no booking lets a node copy for so long that its users would notice.

use std::fmt::Display;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tessera_runtime::Timestamp;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::ledger::{Booking, Ledger, Rate, Unit};

/// A booking is of as much as its rate allows in this time.
const SLOT: Duration = Duration::from_millis(100);
const MOST_BYTES_IN_A_BOOKING: f64 = 20e6;
const MOST_REQUESTS_IN_A_BOOKING: f64 = 10.0;
/// An urgent copy may use a booking this long before it is due, and a pressing one twice as long.
const HEAD_START: Duration = Duration::from_secs(1);

/// Whether users are waiting for a copy.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Nobody is.
    Ordinary,
    /// Someone is.
    Urgent,
    /// Someone is, whose request fails if it takes long.
    Pressing,
}

/// What the operator allows all nodes together. `None` is no limit.
pub struct Limits {
    /// Whether no bytes may be copied. Requests may still be made.
    pub paused: bool,
    /// The limit on bytes.
    pub bytes_per_second: Option<u64>,
    /// The limit on requests.
    pub requests_per_second: Option<u64>,
    /// When any of this last changed. Time that went unused before then is not made up for.
    pub changed: Timestamp,
}

/// Where one kind of work keeps its [`Limits`].
pub trait LimitsSource: Send + Sync + 'static {
    /// Why they could not be read.
    type Error: Display;

    /// Is called for each admission, so it should answer from a cache.
    fn limits(&self) -> impl Future<Output = Result<Limits, Self::Error>> + Send;
}

/// The way to the ledger that all nodes share.
#[tessera_runtime::boxed]
pub trait Bookkeeper: Send + Sync + 'static {
    /// Makes a booking, and says how long it is until that is due.
    async fn book(&self, booking: Booking) -> Duration;
}

/// What this node has booked and not yet used.
#[derive(Default)]
struct Credit {
    left: f64,
    per_second: u64,
}

/// Holds this node's copying to the operator's limits.
pub struct Rates<S> {
    source: Arc<S>,
    bookkeeper: OnceLock<Arc<dyn Bookkeeper>>,
    /// For as long as it has no bookkeeper.
    own_ledger: Ledger,
    /// One for each `Urgency`, so that an urgent copy never queues behind another's wait.
    credit: [Mutex<Credit>; 3],
    /// The requests that this node has booked and not yet made.
    request_credit: Mutex<Credit>,
}

impl<S: LimitsSource> Rates<S> {
    /// It has the whole of each rate until it is [shared](Self::share_with).
    pub fn new(source: Arc<S>) -> Self {
        let (bookkeeper, own_ledger, credit, request_credit) = Default::default();
        Self { source, bookkeeper, own_ledger, credit, request_credit }
    }

    /// Books through `bookkeeper` from now on. Only the first call counts.
    pub fn share_with(&self, bookkeeper: Arc<dyn Bookkeeper>) {
        self.bookkeeper.set(bookkeeper).ok();
    }

    /// Waits until the work is not paused, and `bytes` more fit within its rate.
    pub async fn admit_bytes(&self, bytes: u64, haste: Urgency) {
        self.wait_for_credit(Unit::Bytes, bytes, haste).await;
    }

    /// Waits until one more request fits within its rate.
    pub async fn admit_request(&self) {
        self.wait_for_credit(Unit::Requests, 1, Urgency::Ordinary).await;
    }

    async fn wait_for_credit(&self, unit: Unit, amount: u64, haste: Urgency) {
        // A copy may be hours old, and must not be lost to a hiccup of the metadata store.
        while let Err(error) = self.take_credit(unit, amount as f64, haste).await {
            tracing::debug!(%error, "the rate limit cannot be read");
            sleep(SLOT).await;
        }
    }

    async fn take_credit(&self, unit: Unit, amount: f64, haste: Urgency) -> Result<(), S::Error> {
        let mut credit = match unit {
            Unit::Bytes => self.credit[haste as usize].lock().await,
            Unit::Requests => self.request_credit.lock().await,
        };
        let head_start = HEAD_START * haste as u32;
        loop {
            let Some(rate) = self.allowed_rate(unit).await? else { return Ok(()) };
            if rate.per_second == 0 {
                sleep(SLOT).await;
            } else if credit.per_second != rate.per_second {
                *credit = Credit { left: 0.0, per_second: rate.per_second };
            } else if credit.left >= amount {
                credit.left -= amount;
                return Ok(());
            } else {
                let most = match unit {
                    Unit::Bytes => MOST_BYTES_IN_A_BOOKING,
                    Unit::Requests => MOST_REQUESTS_IN_A_BOOKING,
                };
                let booked = most.min(rate.per_second as f64 * SLOT.as_secs_f64());
                let booking = Booking { rate, amount: booked };
                let due = match self.bookkeeper.get() {
                    Some(bookkeeper) => bookkeeper.book(booking).await,
                    None => self.own_ledger.book(booking),
                };
                let mut left = due.saturating_sub(head_start);
                while !left.is_zero() && self.allowed_rate(unit).await? == Some(rate) {
                    sleep(left.min(SLOT)).await;
                    left = left.saturating_sub(SLOT);
                }
                credit.left += booked;
            }
        }
    }

    async fn allowed_rate(&self, unit: Unit) -> Result<Option<Rate>, S::Error> {
        let limits = self.source.limits().await?;
        let per_second = match unit {
            Unit::Bytes if limits.paused => Some(0),
            Unit::Bytes => limits.bytes_per_second,
            Unit::Requests => limits.requests_per_second,
        };
        Ok(per_second.map(|per_second| Rate { unit, per_second, ordered: limits.changed }))
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures::future::join_all;
    use tokio::time::{Instant, timeout_at};

    use super::*;

    const RATE: u64 = 1_000_000_000;

    struct Fixed;

    impl LimitsSource for Fixed {
        type Error = Infallible;

        async fn limits(&self) -> Result<Limits, Infallible> {
            let (bytes_per_second, changed) = (Some(RATE), Timestamp(1));
            Ok(Limits { paused: false, bytes_per_second, requests_per_second: None, changed })
        }
    }

    /// A ledger that takes this long to reach.
    struct Distant(Ledger, Duration);

    #[tessera_runtime::boxed]
    impl Bookkeeper for Distant {
        async fn book(&self, booking: Booking) -> Duration {
            sleep(self.1).await;
            self.0.book(booking)
        }
    }

    /// The share of the rate that each of these nodes gets in a minute.
    async fn shares(nodes: usize, delay: Duration) -> Vec<f64> {
        let (ledger, end) =
            (Arc::new(Distant(Ledger::default(), delay)), Instant::now() + 600 * SLOT);
        let copy = async |_| {
            let (rates, mut bytes) = (Rates::new(Arc::new(Fixed)), 0_u64);
            rates.share_with(ledger.clone());
            while timeout_at(end, rates.admit_bytes(1 << 20, Urgency::Ordinary)).await.is_ok() {
                bytes += 1 << 20;
            }
            bytes as f64 / (60 * RATE) as f64
        };
        join_all((0..nodes).map(copy)).await
    }

    #[tokio::test(start_paused = true)]
    async fn any_number_of_nodes_share_the_whole_rate_evenly() {
        for (nodes, delay_ms) in [(1, 0), (1, 10), (3, 30), (200, 1)] {
            let shares = shares(nodes, Duration::from_millis(delay_ms)).await;
            let sum: f64 = shares.iter().sum();
            assert!((0.99..1.01).contains(&sum), "{nodes} nodes copy {sum} of the rate");
            assert!(shares.iter().all(|it| it * nodes as f64 > 0.9), "{shares:?}");
        }
    }
}
