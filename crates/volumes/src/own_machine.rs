//! Prefers the triples that a disk of the writer's own machine leads (`journal/cold-connections.md`).
//!
//! One copy then does not cross the network, and the other two go to a few disks whose connections stay open.
//! They are among the triples that all nodes use, so no more triples can lose data. But a long file would lie
//! on seven disks, which its readers would swamp. So the preference has an allowance of bytes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::Volumes;
use crate::link::Link;
use crate::steering::IDLE_BYTES;
use crate::triples::{self, Triple};

/// The allowance is renewed at this rate, and holds one full pack.
const BYTES_PER_SECOND: f64 = (2 << 20) as f64;
const MOST_SAVED: Duration = Duration::from_secs(32);
/// A disk of the same machine that takes longer to answer is not idle.
const PATIENCE: Duration = Duration::from_millis(10);

/// When what the node has sent to its machine's disks will have been paid for.
#[derive(Default)]
pub(crate) struct Allowance(Mutex<Option<Instant>>);

impl Allowance {
    pub(crate) fn spend(&self, bytes: u64) {
        let (mut paid_at, now) = (self.0.lock(), Instant::now());
        let cost = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND);
        *paid_at = Some((paid_at.map_or(now, |at| at.max(now)) + cost).min(now + 2 * MOST_SAVED));
    }

    fn is_spent(&self) -> bool {
        self.0.lock().is_some_and(|paid_at| paid_at >= Instant::now() + MOST_SAVED)
    }
}

#[tessera_runtime::boxed]
impl Volumes {
    /// `None` unless the machine has a sound disk that is idle, and some allowance is left.
    pub(crate) async fn own_candidates(&self, disks: &[Arc<Link>]) -> Option<Vec<Triple>> {
        if self.allowance.is_spent() {
            return None;
        }
        let (own, triples) = triples::led_from(&self.settings.machine, &self.sound_among(disks))?;
        let backlog = timeout(PATIENCE, self.backlog_of([own], None)).await.ok()??;
        (backlog <= IDLE_BYTES).then_some(triples)
    }
}
