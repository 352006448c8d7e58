//! Fetches a file in order, on one connection or on several.
//!
//! A worker copies many files at once, so each gets one connection. A user waits for this one file,
//! so it gets several (`width.rs`).
//!
//! A pull that joins a worker's reading gets the rest of that worker's part on one connection. So a
//! worker's parts are only as long as it takes about a second to copy.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use tessera_legacy::{Body, Result};
use tessera_runtime::{Budget, Charge};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::spare::{Traffic, with_spare};
use crate::width::Width;
use crate::{File, unknown};

const BLOCK_BYTES: u64 = 256 << 10;
/// A slow hub's block is passed on unfinished after this long, so that clients hear something.
const GATHERING: Duration = Duration::from_millis(500);
/// The most blocks that are hashed in one turn on a thread.
const BATCH_BLOCKS: usize = 16;
pub(crate) const BATCH_BYTES: u64 = BATCH_BLOCKS as u64 * BLOCK_BYTES;

/// A part that is fetched beside others is 1/32 of its file in whole MiB, up to this. Those that
/// arrive together must be sent one after another, so shorter ones end a pull sooner.
const LONGEST_PULLED_PART_BYTES: u64 = 8 << 20;
/// A part that is fetched by itself has between these lengths.
const SHORT_PART_BYTES: u64 = 4 << 20;
const LONG_PART_BYTES: u64 = 32 << 20;
const LONE_PART_TIME: Duration = Duration::from_secs(1);
/// How many blocks of a part may wait for their reader without being charged for.
const FREE_BLOCKS: usize = 2;

/// What an import fetches before it begins a reading: see [`Reserved::attach`](crate::Reserved::attach).
pub fn first_part(file_bytes: u64) -> Range<u64> {
    0..file_bytes.min(SHORT_PART_BYTES)
}

/// Who wants the next blocks.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    /// Up to here they are fetched on several connections.
    pub(crate) pulled_until: u64,
    pub(crate) is_imported: bool,
}

pub(crate) struct Parts {
    file: File,
    /// Absent if nothing but [`FREE_BLOCKS`] may be kept.
    memory: Option<Budget>,
    under_way: VecDeque<Part>,
    /// The end of what has been asked for, and of what has been passed on.
    asked: u64,
    given: u64,
    /// Whether the first bytes have come. They show that the size and the URL are right.
    has_begun: bool,
    width: Width,
    /// The length of the next part that no pull has asked for.
    lone_part_bytes: u64,
    pub(crate) traffic: Arc<Traffic>,
}

struct Part {
    end: u64,
    blocks: mpsc::Receiver<Result<Vec<Bytes>>>,
    began: Instant,
    is_pulled: bool,
    _task: AbortOnDropHandle<()>,
    _memory: Option<Charge>,
}

#[tessera_runtime::boxed]
impl Parts {
    pub(crate) fn new(file: File, from: u64, memory: Option<Budget>) -> Self {
        let (under_way, traffic) = Default::default();
        // Without memory, nobody can join.
        let lone_part_bytes = if memory.is_some() { SHORT_PART_BYTES } else { LONG_PART_BYTES };
        Self {
            file,
            memory,
            under_way,
            asked: from,
            given: from,
            has_begun: false,
            width: Width::new(),
            lone_part_bytes,
            traffic,
        }
    }

    /// Takes over a download of the [`first_part`].
    pub(crate) fn begin_with(&mut self, body: Body) {
        let demand = Demand { pulled_until: 0, is_imported: true };
        self.begin(first_part(self.file.size).end, body, self.charge(BATCH_BYTES), demand);
    }

    /// The next blocks, of which there must be some.
    pub(crate) async fn next(&mut self, demand: Demand) -> Result<Vec<Vec<Bytes>>> {
        let mut batch = Vec::new();
        while batch.len() < BATCH_BLOCKS && self.given < self.file.size {
            while self.ask_for_another(demand) {}
            let part = self.under_way.front_mut().expect("one is asked for whenever none is left");
            if part.blocks.is_empty() && !batch.is_empty() {
                break;
            }
            let block = part.blocks.recv().await.ok_or_else(|| unknown("a part ends early"))??;
            self.given += block.iter().map(|piece| piece.len() as u64).sum::<u64>();
            batch.push(block);
            self.has_begun = true;
            if let Some(done) = self.under_way.pop_front_if(|part| part.end == self.given) {
                self.adapt_to(&done);
            }
        }
        Ok(batch)
    }

    /// Takes note of how long a part took, from its request until its last block was passed on.
    fn adapt_to(&mut self, done: &Part) {
        let (took, arrived) =
            (done.began.elapsed(), self.traffic.arrived_bytes.load(Ordering::Relaxed));
        if done.is_pulled {
            return self.width.adapt(took, arrived, self.file.size - self.given);
        }
        self.width.begin_round(arrived);
        if took < LONE_PART_TIME / 2 {
            self.lone_part_bytes = LONG_PART_BYTES.min(self.lone_part_bytes * 2);
        } else if took > LONE_PART_TIME && self.memory.is_some() {
            self.lone_part_bytes = SHORT_PART_BYTES.max(self.lone_part_bytes / 2);
        }
    }

    fn ask_for_another(&mut self, demand: Demand) -> bool {
        let Demand { pulled_until, is_imported } = demand;
        let (size, origin) = (self.file.size, self.file.origin.clone());
        let is_pulled = self.asked < pulled_until;
        let (length, kept) = match (origin.serves_ranges(), is_pulled) {
            (false, _) => (size, BATCH_BYTES),
            (true, false) => (self.lone_part_bytes, BATCH_BYTES),
            (true, true) => {
                let length = LONGEST_PULLED_PART_BYTES.min(size.div_ceil(32 << 20) << 20);
                (length, length)
            }
        };
        // A lone part is asked for just before the last one ends, which hides the round trip.
        let follows_at_once = pulled_until <= self.given
            && self.under_way.len() == 1
            && self.asked - self.given <= self.lone_part_bytes / 8;
        let is_wanted =
            is_pulled && self.under_way.len() < self.width.connections() || follows_at_once;
        let may_overlap = is_wanted && self.has_begun && origin.serves_ranges();
        if self.asked == size || !self.under_way.is_empty() && !may_overlap {
            return false;
        }
        let memory = self.charge(kept.min(size - self.asked));
        if memory.is_none() && !self.under_way.is_empty() {
            return false;
        }
        let end = size.min(self.asked.saturating_add(length));
        self.begin(end, origin.download(self.asked..end, is_imported), memory, demand);
        true
    }

    /// Memory for so many bytes, and the number of blocks that they are.
    fn charge(&self, bytes: u64) -> Option<(Charge, usize)> {
        let mut charge = self.memory.as_ref()?.open(self.file.holder);
        charge.try_grow(bytes).then_some((charge, bytes.div_ceil(BLOCK_BYTES) as usize))
    }

    fn begin(&mut self, end: u64, mut body: Body, memory: Option<(Charge, usize)>, demand: Demand) {
        let (origin, is_pulled) = (self.file.origin.clone(), self.asked < demand.pulled_until);
        if origin.serves_ranges() {
            let open = move |rest| origin.download(rest, demand.is_imported);
            body = with_spare((body, self.asked..end), self.traffic.clone(), open);
        }
        let (memory, blocks) = memory.unzip();
        let (sender, blocks) = mpsc::channel(blocks.unwrap_or(0).max(FREE_BLOCKS));
        let (left, traffic) = (end - self.asked, self.traffic.clone());
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            if let Err(error) = gather(body, left, &traffic.arrived_bytes, &sender).await {
                sender.send(Err(error)).await.ok();
            }
        }));
        let began = Instant::now();
        self.under_way.push_back(Part {
            end,
            blocks,
            began,
            is_pulled,
            _task: task,
            _memory: memory,
        });
        self.asked = end;
    }
}

/// Sends the first `left` bytes of a body, in blocks.
async fn gather(
    mut body: Body,
    mut left: u64,
    arrived: &AtomicU64,
    blocks: &mpsc::Sender<Result<Vec<Bytes>>>,
) -> Result<()> {
    let mut rest = Bytes::new();
    while left > 0 {
        let (mut block, mut room) = (Vec::new(), left.min(BLOCK_BYTES) as usize);
        let deadline = Instant::now() + GATHERING;
        while room > 0 {
            if rest.is_empty() {
                let piece = match block.is_empty() {
                    true => Ok(body.try_next().await),
                    false => timeout_at(deadline, body.try_next()).await,
                };
                let Ok(piece) = piece else { break };
                rest = piece?.ok_or_else(|| unknown("a part ends early"))?;
                arrived.fetch_add(rest.len() as u64, Ordering::Relaxed);
            }
            let piece = rest.split_to(rest.len().min(room));
            (room, left) = (room - piece.len(), left - piece.len() as u64);
            block.push(piece);
        }
        blocks.send(Ok(block)).await.ok();
    }
    Ok(())
}
