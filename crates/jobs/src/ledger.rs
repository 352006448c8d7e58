//! Until when each rate is booked, in one node's memory.
//!
//! Its answers are lengths of time, so no two nodes' clocks are compared. A ledger that is lost costs
//! one more booking for each node.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_runtime::Timestamp;
use tokio::time::Instant;

/// Time that nobody booked can be made up for this long afterwards, so a rate is met although work comes in bursts.
const CATCH_UP: Duration = Duration::from_secs(1);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);

/// What a rate is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Unit {
    Bytes,
    Requests,
}

/// One order of the operator's. What was booked or left unused under another does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Rate {
    pub(crate) unit: Unit,
    pub(crate) per_second: u64,
    pub(crate) ordered: Timestamp,
}

/// A wish to use some of a rate.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Booking {
    pub(crate) rate: Rate,
    pub(crate) amount: f64,
}

impl Booking {
    /// What to book in a node's own ledger, if each of so many `nodes` must make do with an even share.
    #[must_use]
    pub fn among(self, nodes: usize) -> Self {
        Self { amount: self.amount * nodes.max(1) as f64, ..self }
    }
}

/// The bookings of one kind of work.
#[derive(Default)]
pub struct Ledger(Mutex<BTreeMap<Rate, Instant>>);

impl Ledger {
    /// Makes a booking, and says how long it is until that is due.
    pub fn book(&self, Booking { rate, amount }: Booking) -> Duration {
        let (mut booked, now) = (self.0.lock(), Instant::now());
        booked.retain(|_, until| *until + FORGOTTEN_AFTER > now);
        let until = booked.entry(rate).or_insert(now);
        let start = now.checked_sub(CATCH_UP).map_or(*until, |earliest| earliest.max(*until));
        *until = start + Duration::from_secs_f64(amount / rate.per_second as f64);
        start - now
    }
}
