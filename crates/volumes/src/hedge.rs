//! Sends a read that is unusually slow to another holder too, within a budget.
//!
//! A probe takes 0.3 s to show that a disk is dead, and never shows that it is slow. A short pull has 0.1 s.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use tessera_disk::{Disk, MAX_OBJECT_BYTES, VolumeId};
use tessera_objects::{HedgeBudget, Pulse, Result};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::Volumes;
use crate::link::Link;

/// It is one for all disks, since a node of a large cluster seldom reads the same one twice.
#[derive(Default)]
pub(crate) struct Hedging {
    budget: HedgeBudget,
    pulse: Pulse,
}

/// What a read's first and second request share.
#[derive(Default)]
pub(crate) struct Attempts {
    /// The holder that was asked first. The second request goes there last.
    pub(crate) first_asked: OnceLock<Arc<Link>>,
    /// Held by the one call that a busy disk may not decline. If a read queued at several, every node's
    /// repeats would multiply the work of disks that are already behind (`journal/machines-on-disks.md`).
    pub(crate) place_in_line: Mutex<()>,
    /// Whether the read fails as `Busy` where it would take that place.
    pub(crate) never_waits: bool,
    /// The complete holders that have denied the object.
    pub(crate) deniers: parking_lot::Mutex<Vec<Arc<Link>>>,
}

#[tessera_runtime::boxed]
impl Volumes {
    pub(crate) async fn read_range(
        &self,
        id: VolumeId,
        name: &str,
        range: Range<u64>,
        never_waits: bool,
    ) -> Result<Bytes> {
        let bytes = range.end.saturating_sub(range.start).min(MAX_OBJECT_BYTES as u64);
        let Hedging { budget, pulse } = &*self.hedging;
        let attempts = &Attempts { never_waits, ..Attempts::default() };
        let get = &|disk: Arc<dyn Disk>, may_decline| {
            let range = range.clone();
            async move { disk.offer_get(id, name, range, may_decline).await }
        };
        let read = || async move {
            let began = Instant::now();
            let answer = self.read_beside(attempts, id, name, bytes, get).await?;
            pulse.note_answer(answer.len() as u64, began.elapsed());
            Ok(answer)
        };
        let second = |room| async move {
            let _room = room;
            let answer = read().await?;
            attempts.first_asked.get().inspect(|slow| slow.note_overtaken(pulse.patience(0)));
            Ok(answer)
        };
        let room = || attempts.first_asked.get().and_then(|_| pulse.room_to_repeat(bytes));
        budget.hedge(pulse.patience(bytes), read(), room, second).await
    }
}
