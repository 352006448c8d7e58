//! Reads a large file whole from the legacy hub, so that ranges of it can be checked.
//!
//! The legacy hub has one hash for each file, but hf_xet and hf_transfer fetch whole files as ranges.
//! A check compares that hash, and keeps one for each block. It is shared by all who wait for it, and
//! goes on if they leave, so that a client which gives up and asks again does not begin it anew.
//!
//! Invariant (exact): once a file has been checked, no block of it is sent that differs from the one
//! which the check read.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tessera_chunking::{Hash, Sha256};
use tessera_legacy as legacy;
use tessera_runtime::phase::{Phase, timed};
use tessera_store::FileId;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use super::last_part::LastParts;
use super::relay::{Body, Origin, Relay};
use super::relayed_parts::{Parts, Tally};
use tessera_hub::{Error, Result};

/// A file that is not [always checked](Origin::is_always_checked) is checked for a range of this
/// length, which is a part of a download. Someone who reads a header or a footer does not wait.
pub(super) const DOWNLOADED_PART_BYTES: u64 = 8 << 20;
/// The least patient clients that fetch such parts give up after a minute and a half.
const PATIENCE: Duration = Duration::from_secs(60);
/// No hub sends more than this on one connection in that time.
const LARGEST_CHECKED_BYTES: u64 = 32 << 30;
/// After so long, a check can tell how long it will take.
const TRIAL: Duration = Duration::from_secs(5);
const SLOWNESS_MEMORY: Duration = Duration::from_secs(600);
/// A failure is believed for this many times as long as it took, so as to spare the hub.
const FAILURE_MEMORY: u32 = 4;

const SMALLEST_BLOCK_BYTES: u64 = 256 << 10;
const MOST_BLOCKS: u64 = 4096;
pub(super) const REMEMBERED_FILES: usize = 1024;
const CHECKS_AT_ONCE: usize = 64;

pub(super) struct Checks {
    /// By file and by the size that its pointer states. The lock makes each check begin once.
    known: Mutex<Cache<(FileId, u64), Check>>,
    turns: Semaphore,
    last_parts: LastParts,
}

type Check = Shared<BoxFuture<'static, Finding>>;

#[derive(Clone)]
enum Finding {
    Sound(Arc<[Hash]>),
    /// Its ranges are as good as the legacy hub's.
    TooLong {
        until: Instant,
    },
    Damaged {
        until: Instant,
    },
    Unreadable(legacy::Error),
}

impl Checks {
    pub(super) fn new() -> Self {
        Self {
            known: Cache::new(REMEMBERED_FILES).into(),
            turns: Semaphore::new(CHECKS_AT_ONCE),
            last_parts: LastParts::new(),
        }
    }

    /// A range that is neither empty nor the whole file.
    pub(super) async fn read(self: Arc<Self>, origin: Origin, range: Range<u64>) -> Result<Body> {
        let download = self.last_parts.count(&origin, &range);
        if download.is_some() && !origin.is_always_checked() {
            Tally(&origin).add(Parts::Asked).await?;
        }
        let Some(check) = self.check_for(&origin, &range) else {
            return Ok(self.last_parts.relay(download, origin, range));
        };
        let damaged = || Error::DamagedOnLegacy(origin.file.sha256.to_string());
        let check = timed(Phase::FileCheck, check);
        let finding = match origin.failed_hash {
            true => timeout(PATIENCE, check).await.map_err(|_| damaged())?,
            false => check.await,
        };
        match finding {
            Finding::Sound(hashes) => Ok(compare(&origin, hashes, range)),
            Finding::TooLong { .. } if !origin.failed_hash => {
                Ok(self.last_parts.relay(download, origin, range))
            }
            Finding::TooLong { .. } | Finding::Damaged { .. } => Err(damaged()),
            Finding::Unreadable(error) => Err(error.into()),
        }
    }

    /// A file that has failed its hash is always checked again, since the fault may have been on
    /// the way.
    fn check_for(self: &Arc<Self>, origin: &Origin, range: &Range<u64>) -> Option<Check> {
        let (key, known) = ((origin.file, origin.size), self.known.lock());
        let is_wanted = origin.failed_hash
            || origin.is_always_checked()
            || origin.size <= LARGEST_CHECKED_BYTES
                && range.end - range.start >= DOWNLOADED_PART_BYTES;
        let usable = known.get(&key).filter(|check| match check.peek() {
            None => is_wanted,
            Some(Finding::Sound(_)) => true,
            Some(Finding::TooLong { until }) => !origin.failed_hash && Instant::now() < *until,
            Some(Finding::Damaged { until }) => origin.failed_hash && Instant::now() < *until,
            Some(Finding::Unreadable(_)) => false,
        });
        if usable.is_some() || !is_wanted {
            return usable;
        }
        let check = self.clone().run(origin.clone()).boxed().shared();
        tokio::spawn(check.clone());
        known.insert(key, check.clone());
        Some(check)
    }

    async fn run(self: Arc<Self>, origin: Origin) -> Finding {
        let _turn = self.turns.acquire().await;
        let began = Instant::now();
        match hash_blocks(&origin, began).await {
            Ok(Some(hashes)) => Finding::Sound(hashes.into()),
            Ok(None) => Finding::TooLong { until: Instant::now() + SLOWNESS_MEMORY },
            Err(Error::DamagedOnLegacy(_)) => {
                Finding::Damaged { until: Instant::now() + began.elapsed() * FAILURE_MEMORY }
            }
            Err(Error::Legacy(error)) => Finding::Unreadable(error),
            Err(error) => Finding::Unreadable(legacy::Error::Unknown { reason: error.to_string() }),
        }
    }
}

/// Reads the whole file, which compares its hash. Returns `None` if no client would wait for that.
async fn hash_blocks(origin: &Origin, began: Instant) -> Result<Option<Vec<Hash>>> {
    let mut whole = origin.relay(0..origin.size);
    if origin.size > LARGEST_CHECKED_BYTES {
        // Its blocks would take too much memory. It is read only to find out whether it is damaged.
        while whole.next().await?.is_some() {}
        return Ok(None);
    }
    let may_give_up = !origin.is_always_checked() && !origin.failed_hash;
    let (mut blocks, mut hashes) = (Blocks::new(whole, origin.size), Vec::new());
    let all = origin.size.div_ceil(block_bytes(origin.size)) as u32;
    while let Some(block) = blocks.next().await? {
        hashes.push(Hash::of_chunk(&block));
        let (took, done) = (began.elapsed(), hashes.len() as u32);
        if may_give_up && done < all && took > TRIAL && took * all / done > PATIENCE {
            return Ok(None);
        }
    }
    Ok(Some(hashes))
}

/// Fetches the blocks that `range` touches, and sends each only if it has its hash.
fn compare(origin: &Origin, hashes: Arc<[Hash]>, range: Range<u64>) -> Body {
    let (sha256, step) = (origin.file.sha256, block_bytes(origin.size));
    let covering = range.start / step * step..range.end.next_multiple_of(step).min(origin.size);
    let blocks = Blocks::new(origin.relay(covering.clone()), origin.size);
    let next = move |(mut blocks, start): (Blocks, u64)| {
        let (hashes, range) = (hashes.clone(), range.clone());
        async move {
            let Some(block) = blocks.next().await? else { return Ok(None) };
            if Hash::of_chunk(&block) != hashes[(start / step) as usize] {
                return Err(changed(sha256));
            }
            let end = (range.end - start).min(block.len() as u64) as usize;
            let wanted = block.freeze().slice(range.start.saturating_sub(start) as usize..end);
            Ok(Some((wanted, (blocks, start + step))))
        }
    };
    stream::try_unfold((blocks, covering.start), next).boxed()
}

fn changed(sha256: Sha256) -> Error {
    tracing::error!(%sha256, "the legacy hub has sent other bytes than it did for the check");
    let reason = format!("it has sent wrong bytes of {sha256}");
    legacy::Error::Unknown { reason }.into()
}

fn block_bytes(file_bytes: u64) -> u64 {
    file_bytes.div_ceil(MOST_BLOCKS).max(SMALLEST_BLOCK_BYTES)
}

/// Gathers a download that begins at the start of a block into whole blocks.
struct Blocks {
    relay: Relay,
    block_bytes: usize,
    gathered: BytesMut,
}

impl Blocks {
    fn new(relay: Relay, file_bytes: u64) -> Self {
        Self { relay, block_bytes: block_bytes(file_bytes) as usize, gathered: BytesMut::new() }
    }

    async fn next(&mut self) -> Result<Option<BytesMut>> {
        while self.gathered.len() < self.block_bytes
            && let Some(piece) = self.relay.next().await?
        {
            self.gathered.extend_from_slice(&piece);
        }
        let block = self.gathered.split_to(self.gathered.len().min(self.block_bytes));
        Ok((!block.is_empty()).then_some(block))
    }
}
