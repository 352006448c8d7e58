//! Lets processes that share the file take turns to write.
//!
//! SQLite has no queue for its lock. By its own rule those who wait try ever more rarely, while a busy
//! writer leaves gaps of microseconds, so on a slow disk one process would starve the others for
//! seconds. A queue of file locks would be fairer, but one frozen process in it would stop them all.

use std::thread::sleep;
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(1);
/// About twenty seconds' worth.
const MAX_POLLS: i32 = 20_000;
/// For how long after another's commit the file is taken to be shared.
const COMPANY: Duration = Duration::from_secs(10);

/// SQLite's busy handler: whether to try for the lock again.
pub(super) fn wait(polls: i32) -> bool {
    sleep(POLL);
    polls < MAX_POLLS
}

/// What one writer has seen of other processes' writes to the file.
#[derive(Default)]
pub(super) struct Turns {
    last_commit: Option<i64>,
    last_company: Option<Instant>,
}

impl Turns {
    /// Commits are numbered in the file, so a gap shows that someone else has written.
    pub(super) fn note_commit(&mut self, number: i64) {
        if self.last_commit.replace(number).is_some_and(|last| number > last + 1) {
            self.last_company = Some(Instant::now());
        }
    }

    /// Leaves the lock free for long enough that whoever waits will find it so.
    pub(super) fn give_way(&self) {
        if self.last_company.is_some_and(|seen| seen.elapsed() < COMPANY) {
            sleep(POLL + POLL / 4);
        }
    }
}
