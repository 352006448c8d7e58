//! Holds a repository's writes back while one worker tries to switch it, so that the import can catch up.
//!
//! A hold only saves attempts, and no promise rests on it. It ends soon after its worker does.

use std::time::Duration;

use tessera_store::RepositoryId;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::Result;
use crate::authority::pending_writes::{NOTE_LIFETIME, Note, PendingWrites};

const RENEWALS_IN_A_LIFETIME: u32 = 5;

pub(crate) struct Hold<'a> {
    pending_writes: &'a PendingWrites,
    of: RepositoryId,
    /// It is not renewed for longer than this, since writes wait no longer.
    longest: Duration,
    /// Its record, and when it began.
    held: Mutex<Option<(Note, Instant)>>,
}

impl<'a> Hold<'a> {
    /// Holds nothing yet.
    pub(crate) fn new(
        pending_writes: &'a PendingWrites,
        of: RepositoryId,
        longest: Duration,
    ) -> Self {
        Self { pending_writes, of, longest, held: Mutex::default() }
    }

    /// Runs `work`, which may [begin](Self::begin) the hold, and ends the hold with it.
    pub(crate) async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        let work = async {
            let outcome = work.await;
            let held = self.held.lock().await.take();
            self.pending_writes.drop_note(held.map(|(note, _)| note)).await;
            outcome
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            never = self.keep_renewing() => never,
        }
    }

    /// Holds writes from now on. Returns `false` if they have been held for as long as they may be.
    pub(crate) async fn begin(&self) -> Result<bool> {
        let mut held = self.held.lock().await;
        let began = held.as_ref().map_or_else(Instant::now, |(_, began)| *began);
        if began.elapsed() >= self.longest {
            return Ok(false);
        }
        *held = self.pending_writes.hold_writes(self.of).await?.map(|note| (note, began));
        Ok(true)
    }

    async fn keep_renewing(&self) -> ! {
        loop {
            sleep(NOTE_LIFETIME / RENEWALS_IN_A_LIFETIME).await;
            if let Some((note, began)) = &mut *self.held.lock().await
                && began.elapsed() < self.longest
                && let Ok(Some(renewed)) = self.pending_writes.hold_writes(self.of).await
            {
                *note = renewed;
            }
        }
    }
}
