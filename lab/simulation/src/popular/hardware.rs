//! Links and disks that are as slow as those of the laboratory's small machines.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use lab_data::Dice;
use parking_lot::Mutex;
use tessera_objects::{Bucket, MemoryBucket, Payload, Result};
use tokio::time::{Instant, sleep, sleep_until};

pub(super) const ROUND_TRIP: Duration = Duration::from_millis(1);
const LINK_BYTES_PER_SECOND: f64 = 250e6;
/// Streams that share a link take turns of this size.
const TURN_BYTES: usize = 128 << 10;
const SHORT_STALL: Duration = Duration::from_millis(20);
const LONG_STALL: Duration = Duration::from_millis(200);
/// A throttled disk is quick until it has used up the allowance of a tenth of a second.
const PERIOD: Duration = Duration::from_millis(100);
const BYTES_PER_PERIOD: u64 = 10 << 20;
const READS_PER_PERIOD: u64 = 200;

/// What one machine sends.
pub(super) struct Link(Mutex<Instant>);

impl Link {
    pub(super) fn new() -> Arc<Self> {
        Arc::new(Self(Mutex::new(Instant::now())))
    }

    /// Stops now and then, for this `share` of the time, as a machine on a crowded host does.
    pub(super) async fn keep_stalling(self: Arc<Self>, share: f64, mut dice: Dice) {
        loop {
            let mean = if dice.below(20) == 0 { LONG_STALL } else { SHORT_STALL };
            let between = (19 * SHORT_STALL + LONG_STALL).div_f64(20.0 * share);
            sleep(between.mul_f64(dice.exponential())).await;
            let mut free_at = self.0.lock();
            *free_at = free_at.max(Instant::now()) + mean.mul_f64(dice.exponential());
        }
    }

    pub(super) async fn send(&self, bytes: usize) {
        for from in (0..bytes.max(1)).step_by(TURN_BYTES) {
            let time = (bytes - from).min(TURN_BYTES) as f64 / LINK_BYTES_PER_SECOND;
            let sent_at = {
                let mut free_at = self.0.lock();
                *free_at = free_at.max(Instant::now()) + Duration::from_secs_f64(time);
                *free_at
            };
            // A timer ends on a whole millisecond, and the link must not stand idle until then.
            if sent_at > Instant::now() + 2 * ROUND_TRIP {
                sleep_until(sent_at - ROUND_TRIP).await;
            }
        }
    }
}

/// A disk's files. Writes cost nothing, nor do reads until it `is_throttled`.
pub(super) struct ThrottledDisk {
    files: MemoryBucket,
    pub(super) is_throttled: AtomicBool,
    pub(super) read_bytes: AtomicU64,
    /// The latest period in which reads have been booked, and how much of it.
    booked: Mutex<(Instant, u64)>,
}

impl ThrottledDisk {
    pub(super) fn new() -> Arc<Self> {
        let (files, is_throttled, read_bytes) = Default::default();
        Arc::new(Self { files, is_throttled, read_bytes, booked: Mutex::new((Instant::now(), 0)) })
    }

    /// Spends this `share` of its allowance on other reads.
    pub(super) async fn keep_busy(self: Arc<Self>, share: f64, mut dice: Dice) {
        loop {
            sleep(PERIOD.mul_f64(dice.exponential() / (10.0 * share))).await;
            self.book(BYTES_PER_PERIOD / 10);
        }
    }

    /// When a read that is asked for now ends.
    fn book(&self, bytes: u64) -> Instant {
        let ((period, used), now) = (&mut *self.booked.lock(), Instant::now());
        if now >= *period + PERIOD {
            (*period, *used) = (now, 0);
        }
        *used += bytes.max(BYTES_PER_PERIOD / READS_PER_PERIOD);
        while *used > BYTES_PER_PERIOD {
            (*period, *used) = (*period + PERIOD, *used - BYTES_PER_PERIOD);
        }
        now.max(*period) + Duration::from_nanos(bytes)
    }
}

#[tessera_runtime::boxed]
impl Bucket for ThrottledDisk {
    async fn put(&self, name: &str, payload: Payload) -> Result<()> {
        self.files.put(name, payload).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let bytes = self.files.get(name, range).await?;
        if self.is_throttled.load(Relaxed) {
            sleep_until(self.book(bytes.len() as u64)).await;
            self.read_bytes.fetch_add(bytes.len() as u64, Relaxed);
        }
        Ok(bytes)
    }

    async fn stamp(&self, name: &str) -> Result<String> {
        self.files.stamp(name).await
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.files.delete(name).await
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, Result<(String, u64)>> {
        self.files.list(prefix)
    }
}
