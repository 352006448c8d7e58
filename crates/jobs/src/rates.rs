//! The operator's limits on bytes and on requests, shared by all nodes.
//!
//! A rate is divided into lanes, and a record for each says until when it is booked. A node books
//! the next tenth of a second of a lane, and may then read what the lane allows in that time. So one
//! busy node can use the share of any number of idle ones, no record is written more than ten times
//! a second, and no booking lets a node copy for so long that its users would notice. A booking also
//! takes what the lane has lately left unused, so the rate is met however slow bookings are.

use std::fmt::Display;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Metadata, Record, Transaction};
use tessera_runtime::{Timestamp, random};
use tokio::sync::Mutex;
use tokio::time::sleep;

const SLOT: Duration = Duration::from_millis(100);
const LANE_BYTES_PER_SECOND: u64 = 200_000_000;
const LANE_REQUESTS_PER_SECOND: u64 = 100;
const MAX_LANES: u64 = 1024;
/// A node books the emptiest of this many lanes.
const LANES_COMPARED: u64 = 4;
/// Time that nobody booked can be made up for this long afterwards.
const CATCH_UP: Duration = Duration::from_secs(1);
/// An urgent copy may use a slot this long before it begins, and a pressing one twice as long. Others then find it taken.
const HEAD_START: Duration = Duration::from_secs(1);
/// A booking further ahead than this was made by a node with a wrong clock.
const HORIZON: Duration = Duration::from_secs(300);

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
    /// Where its lanes are stored.
    const BOOKINGS_TABLE: &'static str;
    /// Why they could not be read.
    type Error: Display + From<tessera_metadata::Error>;

    /// Is called for each admission, so it should answer from a cache.
    fn limits(&self) -> impl Future<Output = Result<Limits, Self::Error>> + Send;
}

#[derive(Serialize, Deserialize)]
struct Bookings<S> {
    /// Bookings made at another rate are void.
    per_second: u64,
    until: Timestamp,
    #[serde(skip)]
    source: PhantomData<S>,
}

impl<S: LimitsSource> Record for Bookings<S> {
    const TABLE: &'static str = S::BOOKINGS_TABLE;
}

/// What a rate is of.
#[derive(Clone, Copy)]
enum Unit {
    Bytes,
    Requests,
}

impl Unit {
    fn lanes(self, per_second: u64) -> u64 {
        match self {
            Self::Bytes => per_second.div_ceil(LANE_BYTES_PER_SECOND).min(MAX_LANES),
            Self::Requests => per_second.div_ceil(LANE_REQUESTS_PER_SECOND).min(MAX_LANES),
        }
    }

    /// The lanes for requests are numbered after those for bytes.
    fn first_lane(self) -> u64 {
        self as u64 * MAX_LANES
    }
}

/// What this node has booked and not yet used.
#[derive(Default)]
struct Credit {
    left: f64,
    per_second: u64,
}

/// Holds this node's copying to the operator's limits.
pub struct Rates<S> {
    metadata: Metadata,
    source: Arc<S>,
    /// One for each `Urgency`, so that an urgent copy never queues behind another's wait.
    credit: [Mutex<Credit>; 3],
    /// The requests that this node has booked and not yet made.
    request_credit: Mutex<Credit>,
}

impl<S: LimitsSource> Rates<S> {
    /// Makes no request.
    pub fn new(metadata: Metadata, source: Arc<S>) -> Self {
        Self { metadata, source, credit: Default::default(), request_credit: Mutex::default() }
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
            if rate == 0 {
                sleep(SLOT).await;
            } else if credit.per_second != rate {
                *credit = Credit { left: 0.0, per_second: rate };
            } else if credit.left >= amount {
                credit.left -= amount;
                return Ok(());
            } else if let Some(Range { start, end }) = self.book(unit, rate).await? {
                // Counted down, so that a clock which jumps back cannot prolong the wait.
                let mut left = Duration::from_millis(
                    start.0.saturating_sub((Timestamp::now() + head_start).0),
                );
                while !left.is_zero() && self.allowed_rate(unit).await? == Some(rate) {
                    sleep(left.min(SLOT)).await;
                    left = left.saturating_sub(SLOT);
                }
                let seconds = (end.0 - start.0) as f64 / 1e3;
                credit.left += rate as f64 / unit.lanes(rate) as f64 * seconds;
            } else {
                sleep(SLOT.mul_f64(random::<f64>() / 4.0)).await;
            }
        }
    }

    async fn allowed_rate(&self, unit: Unit) -> Result<Option<u64>, S::Error> {
        let limits = self.source.limits().await?;
        Ok(match unit {
            Unit::Bytes if limits.paused => Some(0),
            Unit::Bytes => limits.bytes_per_second,
            Unit::Requests => limits.requests_per_second,
        })
    }

    /// The time that was booked. `None` if another node took it.
    async fn book(
        &self,
        unit: Unit,
        per_second: u64,
    ) -> Result<Option<Range<Timestamp>>, S::Error> {
        let lanes = unit.lanes(per_second);
        let first = random::<u64>() % lanes;
        let keys: Vec<Key<Bookings<S>>> = (first..first + lanes.min(LANES_COMPARED))
            .map(|lane| (unit.first_lane() + lane % lanes).to_be_bytes())
            .map(|lane| Key::new(self.metadata.partition_of(&lane)).with(lane))
            .collect();
        let seen = self.metadata.glance().get_many(&keys).await?;
        let changed = self.source.limits().await?.changed;
        let now = Timestamp::now();
        let earliest =
            Timestamp(now.0.saturating_sub(CATCH_UP.as_millis() as u64)).max(changed.min(now));
        let offers = keys.iter().zip(seen).map(|(key, seen)| {
            let start = (seen.as_ref().map(|seen| &seen.value))
                .filter(|it| it.per_second == per_second && it.until < now + HORIZON)
                .map_or(earliest, |seen| seen.until.max(earliest));
            (start, key, seen.map(|seen| seen.version))
        });
        let (start, key, version) = offers.min_by_key(|offer| offer.0).expect("there is a lane");
        let until = start.max(now) + SLOT;
        let mut transaction = Transaction::new(key.partition());
        transaction.require(key, version);
        transaction.put(key, &Bookings { per_second, until, source: PhantomData });
        Ok(self.metadata.commit(transaction).await?.is_committed().then_some(start..until))
    }
}
