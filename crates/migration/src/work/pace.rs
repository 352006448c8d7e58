//! The rate limit, shared by all nodes.
//!
//! One record says until when the link is booked. A node books the next tenth of a second, and may
//! then read what the rate allows in that time. So the record is written ten times a second however
//! many nodes there are, and one busy node can use the share of any number of idle ones.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record, Transaction};
use tessera_runtime::{Timestamp, random};
use tokio::time::sleep;

use crate::control::HOME;
use crate::{Migration, Result};

const SLOT: Duration = Duration::from_millis(100);
/// Time that nobody booked can be made up for this long afterwards.
const CATCH_UP: Duration = Duration::from_millis(300);
/// A booking further ahead than this was made by a node with a wrong clock.
const HORIZON: Duration = Duration::from_secs(300);

#[derive(Serialize, Deserialize)]
struct Bookings {
    /// Bookings made at another rate are void.
    bytes_per_second: u64,
    until: Timestamp,
}

impl Record for Bookings {
    const TABLE: &'static str = "migration-pace";
}

/// The bytes that this node has booked and not yet read.
#[derive(Default)]
pub(crate) struct Credit {
    bytes: u64,
    bytes_per_second: u64,
}

impl Migration {
    /// Waits until the migration is not paused, and `bytes` more fit within its rate.
    pub(crate) async fn pace(&self, bytes: u64) {
        // A copy may be hours old, and must not be lost to a hiccup of the metadata store.
        while let Err(error) = self.try_to_pace(bytes).await {
            tracing::debug!(%error, "the rate limit cannot be read");
            sleep(SLOT).await;
        }
    }

    async fn try_to_pace(&self, bytes: u64) -> Result<()> {
        let mut credit = self.credit.lock().await;
        loop {
            let Some(rate) = self.allowed_rate().await? else { return Ok(()) };
            if rate == 0 {
                sleep(SLOT).await;
            } else if credit.bytes_per_second != rate {
                *credit = Credit { bytes: 0, bytes_per_second: rate };
            } else if credit.bytes >= bytes {
                credit.bytes -= bytes;
                return Ok(());
            } else if let Some(slot) = self.book(rate).await? {
                // Counted down, so that a clock which jumps back cannot prolong the wait.
                let mut left = Duration::from_millis(slot.0.saturating_sub(Timestamp::now().0));
                while !left.is_zero() && self.allowed_rate().await? == Some(rate) {
                    sleep(left.min(SLOT)).await;
                    left = left.saturating_sub(SLOT);
                }
                credit.bytes += (rate as f64 * SLOT.as_secs_f64()).ceil() as u64;
            } else {
                sleep(SLOT.mul_f64(random::<f64>() / 4.0)).await;
            }
        }
    }

    async fn allowed_rate(&self) -> Result<Option<u64>> {
        let control = self.recent_control().await?;
        Ok(if control.paused { Some(0) } else { control.bytes_per_second })
    }

    /// When the slot that was booked begins. `None` if another node took it.
    async fn book(&self, bytes_per_second: u64) -> Result<Option<Timestamp>> {
        let key = Key::<Bookings>::new(HOME);
        let seen = self.metadata.get(&key).await?;
        let now = Timestamp::now();
        let earliest = Timestamp(now.0.saturating_sub(CATCH_UP.as_millis() as u64));
        let slot = (seen.as_ref().map(|seen| &seen.value))
            .filter(|seen| seen.bytes_per_second == bytes_per_second && seen.until < now + HORIZON)
            .map_or(now, |seen| seen.until.max(earliest));
        let mut transaction = Transaction::new(HOME);
        transaction.require(&key, seen.map(|seen| seen.version));
        transaction.put(&key, &Bookings { bytes_per_second, until: slot + SLOT });
        Ok(self.metadata.commit(transaction).await?.is_committed().then_some(slot))
    }
}
