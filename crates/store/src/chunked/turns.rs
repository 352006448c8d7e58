//! Shares the processors between the accounts whose stated files are being verified.
//!
//! A shard of a few kilobytes can state terabytes, all of which must be read and hashed. That work
//! is done in steps of a few milliseconds, and each step needs a turn.

use tessera_runtime::{Pool, Share, background_threads};

use crate::RepositoryId;

/// A file is repetitive if it is this many times longer than the distinct chunks that it names.
const MOST_REPEATS: u64 = 16;

pub(crate) struct Turns {
    all: Pool,
    /// Nobody has had to send or store the bytes of these, so they get one thread in eight.
    repetitive: Pool,
}

impl Turns {
    pub(crate) fn new() -> Self {
        let threads = background_threads() as u32;
        Self {
            all: Pool::with_most_for_one(threads, (threads - threads.div_ceil(8)).max(1)),
            repetitive: Pool::with_most_for_one(threads.div_ceil(8), 1),
        }
    }

    /// The right to take one step for a file that has `repeats` chunks for each distinct one.
    pub(super) async fn take(&self, repository: RepositoryId, repeats: u64) -> Share {
        let pool = if repeats > MOST_REPEATS { &self.repetitive } else { &self.all };
        pool.take(repository.account(), 1).await
    }
}
