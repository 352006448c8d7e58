//! Writes an object to its volume (`models/volume.pml`).
//!
//! Invariant (saved): a write succeeds only if each of the three holders of the open volume has synced
//! the object, and one has read it back. Their set never changes while it is open, so an old record is as good as a new one.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tessera_disk::{
    COPIES, Error as DiskError, Fill, MARK_INTERVAL, MAX_OBJECT_BYTES, Object, VolumeId,
};
use tessera_objects::{Error, Payload, Result};
use tessera_runtime::headway::{self, Headway};
use tessera_runtime::{compute, random};
use tokio::time::{Instant, sleep_until};

use crate::Volumes;
use crate::link::{Link, Refusal};

/// A holder that answers nothing for this long has stalled.
pub(crate) const SILENCE: Duration = Duration::from_millis(1500);
/// So has one whose server answers, but whose disk takes this long once the write has its turn, and a second more for each of these.
pub(crate) const LONGEST_WRITE: Duration = Duration::from_secs(10);
const LEAST_BYTES_PER_SECOND: u64 = 2 << 20;
/// The checksum of a smaller object takes less time than the way to another thread of a busy machine.
const LEAST_BYTES_FOR_A_THREAD: usize = 2 << 20;

#[tessera_runtime::boxed]
impl Volumes {
    pub(crate) async fn write(&self, id: VolumeId, name: &str, payload: Payload) -> Result<()> {
        let volume = self.records.volume(id).await?;
        if volume.record.is_sealed || volume.holders.len() != COPIES {
            self.open.forget(id);
            return Err(Error::NeedsNewKey { cause: format!("volume {id} is sealed") });
        }
        if volume.holders.iter().any(|it| it.record().site.machine == self.settings.machine) {
            self.allowance.spend(payload.content_length() as u64);
        }
        let object = match payload.content_length() {
            ..LEAST_BYTES_FOR_A_THREAD => Object::new(payload),
            // In the background, these few milliseconds would wait behind the coding of whole packs.
            _ => compute(move || Object::new(payload)).await,
        };
        // Each disk has its turns, so one that stores wrong bytes is soon found out.
        let reader = usize::from(random::<u16>()) % COPIES;
        let write = |(number, holder)| {
            let object = object.clone();
            let object = if number == reader { object } else { object.without_read_back() };
            self.write_to(holder, id, name, object)
        };
        // A refusal leaves strays on the others, until they are full too. So whoever may refuse is asked first.
        let mut holders = Vec::from_iter(volume.holders.iter().enumerate());
        holders.sort_by_cached_key(|(_, holder)| room_on(holder));
        let (mut fill, mut holders) = (Fill::default(), holders.into_iter().peekable());
        while let Some(tight) = holders.next_if(|(_, it)| room_on(it) < MAX_OBJECT_BYTES as u64) {
            fill = write(tight).await?;
        }
        let fills = try_join_all(holders.map(write)).await?;
        self.close_if_filled(volume.clone(), fills.first().copied().unwrap_or(fill));
        Ok(())
    }

    async fn write_to(
        &self,
        holder: &Arc<Link>,
        id: VolumeId,
        name: &str,
        object: Object,
    ) -> Result<Fill> {
        let sending = Duration::from_secs(object.summary().bytes / LEAST_BYTES_PER_SECOND);
        let (began, queueing) = (Instant::now(), Headway::default());
        let put = queueing.watch(holder.call(async |disk| disk.put(id, name, object).await));
        let waited_ms = || queueing.last().map_or(0, |at| (at - began).as_millis() as u64);
        let answer = tokio::select! {
            biased;
            answer = headway::behind(waited_ms, put) => answer,
            () = holder.until_silent(SILENCE) => Err(DiskError::unavailable("it does not answer")),
            never = self.watch_zone_of(holder) => match never {},
            () = after_its_turn(&queueing, LONGEST_WRITE + sending) => {
                Err(DiskError::unavailable("it has stalled"))
            }
        };
        answer.map_err(|error| {
            let cause = format!("disk {}: {error}", holder.id);
            match error {
                DiskError::Sealed { .. } | DiskError::NotHeld { .. } => self.open.forget(id),
                DiskError::Full => holder.note_refusal(Refusal::Full),
                DiskError::Invalid { .. } => return Error::Misconfigured { cause },
                _ => holder.note_refusal(Refusal::Failed),
            }
            tracing::debug!(cause, name, "a write needs another volume");
            Error::NeedsNewKey { cause }
        })
    }
}

/// A disk's record says how much it had free at its last mark.
fn room_on(holder: &Link) -> u64 {
    match holder.refusal_within(MARK_INTERVAL) {
        Some(Refusal::Full) => 0,
        _ => holder.record().space.free_bytes,
    }
}

/// Returns once a write has had its turn for `time`. While it waits in a queue that moves, its line notes headway.
async fn after_its_turn(queueing: &Headway, time: Duration) {
    let began = Instant::now();
    loop {
        let last = queueing.last();
        sleep_until(last.map_or(began, |at| at + headway::INTERVAL) + time).await;
        if queueing.last() == last {
            return;
        }
    }
}
