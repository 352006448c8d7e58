//! Keeps a note from expiring while its node is at work: a worker's hold on writes, or a gateway's rename.
//!
//! No promise rests on it. It ends soon after its node does.

use std::time::Duration;

use tessera_metadata::Key;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::Result;
use crate::authority::pending_writes::{NOTE_LIFETIME, Note, PendingWrites, UnderWay};

const RENEWALS_IN_A_LIFETIME: u32 = 5;

pub(crate) struct StandingNote<'a> {
    pending_writes: &'a PendingWrites,
    key: Key<UnderWay>,
    /// It is not renewed for longer than this.
    longest: Duration,
    /// The note, and when it was first written.
    written: Mutex<Option<(Note, Instant)>>,
}

impl<'a> StandingNote<'a> {
    /// Writes nothing yet.
    pub(crate) fn new(
        pending_writes: &'a PendingWrites,
        key: Key<UnderWay>,
        longest: Duration,
    ) -> Self {
        Self { pending_writes, key, longest, written: Mutex::default() }
    }

    /// Runs `work`, which may [begin](Self::begin) the note, and ends the note with it.
    pub(crate) async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        let work = async {
            let outcome = work.await;
            let written = self.written.lock().await.take();
            self.pending_writes.drop_note(written.map(|(note, _)| note)).await;
            outcome
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            never = self.keep_renewing() => never,
        }
    }

    /// Makes it stand from now on. Returns `false` if it has stood for as long as it may.
    pub(crate) async fn begin(&self) -> Result<bool> {
        let mut written = self.written.lock().await;
        let began = written.as_ref().map_or_else(Instant::now, |(_, began)| *began);
        if began.elapsed() >= self.longest {
            return Ok(false);
        }
        *written = self.pending_writes.put_note(&self.key).await?.map(|note| (note, began));
        Ok(true)
    }

    async fn keep_renewing(&self) -> ! {
        loop {
            sleep(NOTE_LIFETIME / RENEWALS_IN_A_LIFETIME).await;
            if let Some((note, began)) = &mut *self.written.lock().await
                && began.elapsed() < self.longest
                && let Ok(Some(renewed)) = self.pending_writes.put_note(&self.key).await
            {
                *note = renewed;
            }
        }
    }
}
