//! Shares processors and memory between the accounts whose stated files are being verified.
//!
//! A shard of a few kilobytes can state terabytes, all of which must be read and hashed. That work
//! is done in steps of a few milliseconds, and each step needs a turn. What a file holds while it waits
//! for turns is charged first, so that many small shards cannot add up to more than the node has.

use tessera_runtime::{Budget, Charge, Holder, Pool, Share, background_threads};

use crate::read::SingleReading;

/// A file is repetitive if it is this many times longer than the distinct chunks that it names.
const MOST_REPEATS: u64 = 16;
/// Several times the largest charge, so that any file can be verified however little is set.
const LEAST_MEMORY_BYTES: u64 = 128 << 20;

pub(crate) struct FairShare {
    memory: Budget,
    all: Pool,
    /// Nobody has had to send or store the bytes of these, so they get one thread in eight.
    repetitive: Pool,
}

#[tessera_runtime::boxed]
impl FairShare {
    pub(crate) fn new(memory_bytes: u64) -> Self {
        let threads = background_threads() as u32;
        Self {
            memory: Budget::new(memory_bytes.max(LEAST_MEMORY_BYTES)),
            all: Pool::with_most_for_one(threads, (threads - threads.div_ceil(8)).max(1)),
            repetitive: Pool::with_most_for_one(threads.div_ceil(8), 1),
        }
    }

    /// Waits for memory, which must be given back before any more is waited for.
    pub(super) async fn memory(&self, payer: Holder, bytes: u64) -> Charge {
        let mut charge = self.memory.open(payer);
        if !charge.try_grow(bytes) {
            Box::pin(charge.grow(bytes)).await;
        }
        charge
    }

    /// Memory for up to `most` steps at once of a reading of so many `bytes`, and for how many it is.
    /// Only the first is waited for.
    pub(crate) async fn steps(&self, payer: Holder, bytes: u64, most: usize) -> (Charge, usize) {
        let mut charges = SingleReading::memory_of_steps(bytes);
        let mut memory = self.memory(payer, charges.next().unwrap_or(0)).await;
        let more =
            charges.take(most.saturating_sub(1)).take_while(|it| memory.try_grow(*it)).count();
        (memory, 1 + more)
    }

    /// The right to take one step for a file that has `repeats` chunks for each distinct one.
    pub(super) async fn take(&self, payer: Holder, repeats: u64) -> Share {
        let pool = if repeats > MOST_REPEATS { &self.repetitive } else { &self.all };
        pool.take(&payer.to_bytes(), 1).await
    }
}
