//! Keeps every volume on three of the cluster's own disks.
//!
//! One worker at a time watches the disks and gives orders, and the disks copy among themselves. Its lease
//! only spares work: each step is safe however many workers take it.
//!
//! | To follow | Start at |
//! |---|---|
//! | the worker that leads | `lead.rs` |
//! | how it finds a disk silent | `watch.rs` |
//! | which disks should hold a volume | `plan.rs`, and `evening.rs` for those that lack nothing |
//! | how many are copied at once | `running.rs` |
//! | **how a volume gets there, which is what safety rests on** | `refill.rs` |
//! | when a copy counts | `fleet.rs`, and `check.rs` for the evidence |
//! | how lost writes and rot are found | `proving.rs`, `scrub.rs` |
//! | what an operator sees and orders | `status.rs`, `orders.rs` |

mod check;
mod evening;
mod fleet;
mod lead;
mod needs;
mod orders;
mod plan;
mod proving;
mod refill;
mod running;
mod scrub;
mod status;
mod watch;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_disk::{Connector, Result};
use tessera_metadata::{FormatLevel, Metadata};

pub use needs::{Need, Needs};
pub use orders::{Order, obey};
pub use status::{Condition, DiskStatus, Status, Survey, Totals, older_disk_servers};
pub use tessera_disk::Error;

/// When and how fast volumes are repaired and scrubbed.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// For how long a disk may be silent before its volumes are copied anew.
    pub repair_after: Duration,
    /// How fast one volume is copied. A disk takes one at a time, and up to three in an emergency.
    pub repair_bytes_per_second: u64,
    /// In what time every copy is read once. Zero is never.
    pub scrub_interval: Duration,
    /// How fast one volume is read for that.
    pub scrub_bytes_per_second: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            repair_after: Duration::from_secs(600),
            repair_bytes_per_second: 100_000_000,
            scrub_interval: Duration::from_secs(14 * 86_400),
            scrub_bytes_per_second: 50_000_000,
        }
    }
}

/// One worker's part in keeping the volumes whole. Clones share it.
#[derive(Clone)]
pub struct Repair {
    metadata: Metadata,
    /// The [ledger](Self::ledger) until the store's upgrade has ended.
    scratch: Metadata,
    epoch: u64,
    connector: Arc<dyn Connector>,
    needs: Arc<dyn Needs>,
    settings: Settings,
    /// What it has done since it last reported.
    done: Arc<Mutex<Totals>>,
}

impl Repair {
    /// For the store of this `epoch`. It does nothing until it is [run](Self::run).
    pub fn new(
        metadata: Metadata,
        epoch: u64,
        connector: Arc<dyn Connector>,
        needs: Arc<dyn Needs>,
        settings: Settings,
    ) -> Self {
        let scratch = Metadata::in_memory(1);
        Self { metadata, scratch, epoch, connector, needs, settings, done: Arc::default() }
    }

    /// Where the evidence about copies is kept. Below level six each worker has only its own, in memory.
    async fn ledger(&self) -> Result<Metadata> {
        let is_stored = self.metadata.has_format(FormatLevel::SIX).await?;
        Ok(if is_stored { &self.metadata } else { &self.scratch }.clone())
    }
}

/// Gives a call to a disk up after `limit`.
async fn within<T>(limit: Duration, call: impl Future<Output = Result<T>>) -> Result<T> {
    let answer = tokio::time::timeout(limit, call).await;
    answer.unwrap_or_else(|_| Err(Error::unavailable("it does not answer")))
}
