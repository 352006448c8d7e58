//! The reads that a disk has under way, by which it knows that it is behind.
//!
//! A disk that is asked for more than it can give makes every read wait, and only it can see that. So it says so at
//! once to a caller that has other holders to ask (`journal/machines-on-disks.md`).

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// About two round trips between busy machines. A shorter wait is not worth another.
const LONGEST_PROMPT_READ: Duration = Duration::from_millis(6);

/// When each began, the oldest first.
#[derive(Default)]
pub(super) struct Reads(Mutex<Vec<Instant>>);

pub(super) struct Read<'a>(&'a Reads, Instant);

impl Reads {
    pub(super) fn begin(&self) -> Read<'_> {
        let (mut all, now) = (self.0.lock(), Instant::now());
        all.push(now);
        Read(self, now)
    }

    pub(super) fn are_behind(&self) -> bool {
        self.0.lock().first().is_some_and(|began| began.elapsed() > LONGEST_PROMPT_READ)
    }
}

impl Drop for Read<'_> {
    fn drop(&mut self) {
        let mut all = self.0.0.lock();
        let place = all.iter().position(|began| *began == self.1);
        all.remove(place.expect("it was put there as it began"));
    }
}
