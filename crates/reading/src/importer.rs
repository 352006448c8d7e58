//! How the import follows a reading.
//!
//! Blocks that a pull has asked for cross the link anyway, so the import takes them at once. It asks
//! for others only at the migration's pace. It is given the last block whatever the verdict, since
//! the store compares the hash itself.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tessera_chunking::{HashedBlock, Prefix};
use tessera_legacy::Result;
use tokio::time::{Instant, timeout};

use crate::parts::BATCH_BYTES;
use crate::reading::{Reading, State};
use crate::{File, Reserved, Stop, unknown};

/// The import leaves the lead to a pull that has taken a block this lately, which is 1 MB/s.
const FOLLOWED_WITHIN: Duration = Duration::from_millis(250);
/// It does so once it is this far ahead, so that the pull does not fall out of the window.
const LEAD_BYTES: u64 = 64 << 20;
/// But it takes a step this often all the same, which is 40 MB/s. A slower pull is left behind.
const LONGEST_YIELD: Duration = Duration::from_millis(100);
/// While a block does not come, it asks again whether it may lead, less and less often.
const FIRST_PATIENCE: Duration = Duration::from_millis(500);
const LONGEST_PATIENCE: Duration = Duration::from_secs(30);

/// The operator's orders for one import.
#[tessera_runtime::boxed]
pub trait Pace: Send + Sync {
    /// Whether it may fetch bytes that no pull has asked for.
    async fn may_lead(&self) -> bool;

    /// Returns once so many of those fit within the limits.
    async fn pay(&self, bytes: u64);

    /// Is told of each block that is taken. It returns once that may be stored, or ends the import.
    async fn take(&self, bytes: u64, was_pulled: bool) -> Result<()>;
}

/// The one import of a reading.
pub struct Importer {
    reading: Arc<Reading>,
    file: File,
    reserved: Reserved,
}

impl Importer {
    pub(crate) fn new(reading: &Arc<Reading>, file: File, reserved: Reserved) -> Self {
        reading.state().imported = Some(0);
        Self { reading: reading.clone(), file, reserved }
    }

    /// The file from `from` on. Only an import that begins at the start can share the reading.
    pub fn blocks<'a>(
        &'a self,
        from: Prefix,
        pace: &'a dyn Pace,
    ) -> BoxStream<'a, Result<HashedBlock>> {
        if from.bytes() > 0 {
            return self.go_on_alone(from, pace);
        }
        let next = move |taken: Option<Prefix>| async move {
            let Some(taken) = taken.filter(|it| it.bytes() < self.file.size) else {
                return Result::<_>::Ok(None);
            };
            Ok(Some(match self.next(taken.bytes(), pace).await? {
                Some(block) => {
                    let taken = block.after().clone();
                    (stream::iter([Ok(block)]).boxed(), Some(taken))
                }
                None => (self.go_on_alone(taken, pace), None),
            }))
        };
        stream::try_unfold(Some(from), next).try_flatten().boxed()
    }

    /// The length of the file.
    pub fn size(&self) -> u64 {
        self.file.size
    }

    /// Sends the reading's pulls to the root that has been made.
    pub fn note_stored(&self) {
        self.reserved.readings.note_stored(&self.file);
        self.reading.state().is_stored = true;
    }

    /// `None` if the reading has left it behind, or has been abandoned.
    async fn next(&self, offset: u64, pace: &dyn Pace) -> Result<Option<HashedBlock>> {
        let reading = &*self.reading;
        let look = |state: &mut State| match (state.window.get(offset), &state.verdict) {
            (Some(block), _) => Some(Ok(Some(block.clone()))),
            (None, Some(Err(Stop::Failed(error)))) => Some(Err(error.clone())),
            (None, Some(_)) => Some(Ok(None)),
            (None, None) => (offset < state.window.start()).then_some(Ok(None)),
        };
        let mut patience = FIRST_PATIENCE;
        let block = loop {
            let ready = look(&mut reading.state());
            if let Some(block) = ready {
                break block;
            }
            if self.is_followed(offset)
                && let Ok(block) = timeout(LONGEST_YIELD, reading.until(look)).await
            {
                break block;
            }
            if pace.may_lead().await {
                reading.request(|state| state.wanted_until = offset + BATCH_BYTES);
            }
            if let Ok(block) = timeout(patience, reading.until(look)).await {
                break block;
            }
            patience = (patience + patience / 8).min(LONGEST_PATIENCE);
        };
        let Some(block) = block? else { return Ok(None) };
        let (end, bytes) = (block.range().end, block.bytes());
        let is_pulled = |state: &mut State| (offset < state.pulled_until).then_some(());
        let was_pulled = tokio::select! {
            biased;
            () = reading.until(is_pulled) => true,
            () = pace.pay(bytes) => false,
        };
        pace.take(bytes, was_pulled).await?;
        let keeps_leading = !was_pulled && !self.is_followed(end);
        reading.request(|state| {
            (state.imported, state.imported_at) = (Some(end), Instant::now());
            if keeps_leading && state.wanted_until > offset {
                state.wanted_until = end + BATCH_BYTES;
            }
        });
        Ok(Some(block))
    }

    /// Whether a pull is some way behind, and moving.
    fn is_followed(&self, offset: u64) -> bool {
        let followed = self.reading.state().followed;
        followed
            .is_some_and(|(end, at)| at.elapsed() < FOLLOWED_WITHIN && end + LEAD_BYTES < offset)
    }

    fn go_on_alone<'a>(
        &'a self,
        from: Prefix,
        pace: &'a dyn Pace,
    ) -> BoxStream<'a, Result<HashedBlock>> {
        self.detach();
        self.reserved.readings.import_alone(&self.file, from, pace)
    }

    fn detach(&self) {
        self.reading.announce(|state| state.imported = None);
        self.reading.wanted.notify_one();
    }
}

impl Drop for Importer {
    fn drop(&mut self) {
        self.detach();
    }
}

/// Makes a reading that nobody shares keep to its pace.
pub(crate) fn paced<'a>(
    blocks: BoxStream<'static, Result<HashedBlock>>,
    pace: &'a dyn Pace,
) -> BoxStream<'a, Result<HashedBlock>> {
    let pay = move |block: HashedBlock| async move {
        pace.pay(block.bytes()).await;
        pace.take(block.bytes(), false).await?;
        Ok(block)
    };
    let begin = async move {
        match pace.may_lead().await {
            true => Ok(blocks.and_then(pay)),
            false => Err(unknown("no pull is reading the rest of the file")),
        }
    };
    stream::once(begin).try_flatten().boxed()
}
