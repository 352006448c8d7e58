//! What the guard has learned about its disk from the starts that it has made.
//!
//! Invariant (saved): one crash proves nothing, since a bug in etcd ends it just as damage does. So
//! the member starts again on the same disk, and goes on reporting its real log.

use crate::daemon::Cause;

/// How many starts in a row must fail before the disk is taken for the cause.
const REPEATS: usize = 2;

#[derive(Default)]
pub(crate) struct CrashHistory {
    crashes: usize,
    /// How many of the latest starts failed on a file, before the member had been found sound.
    unreadable_starts: usize,
    is_broken: bool,
}

impl CrashHistory {
    /// About a member that runs, but has other records than its group, or applies no writes.
    pub(crate) fn broken() -> Self {
        Self { is_broken: true, ..Self::default() }
    }

    /// Notes how a start has ended, and whether the member had been found sound before that.
    pub(crate) fn note(&mut self, cause: Cause, was_sound: bool) {
        let is_bad_file = cause == Cause::BadFile;
        *self = Self {
            crashes: if was_sound && !is_bad_file { 0 } else { self.crashes + 1 },
            unreadable_starts: if is_bad_file && !was_sound {
                self.unreadable_starts + 1
            } else {
                0
            },
            is_broken: false,
        };
    }

    /// Whether to replace the member, once the other two are shown to hold everything.
    pub(crate) fn calls_for_replacement(&self) -> bool {
        self.is_broken || self.crashes >= REPEATS
    }

    /// Whether etcd has shown that it cannot read this disk. This is then the group's one bad disk,
    /// so the other two hold every write between them, and need not wait for our log.
    pub(crate) fn is_disk_unreadable(&self) -> bool {
        self.unreadable_starts >= REPEATS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(endings: &[(Cause, bool)]) -> (bool, bool) {
        let mut history = CrashHistory::default();
        endings.iter().for_each(|&(cause, was_sound)| history.note(cause, was_sound));
        (history.calls_for_replacement(), history.is_disk_unreadable())
    }

    #[test]
    fn no_number_of_panics_hides_the_log() {
        assert_eq!(after(&[(Cause::Crash, true); 9]), (false, false));
        assert_eq!(after(&[(Cause::Crash, false); 9]), (true, false));
    }

    #[test]
    fn a_disk_is_unreadable_only_if_it_fails_again_without_having_served() {
        assert_eq!(after(&[(Cause::BadFile, false)]), (false, false));
        assert_eq!(after(&[(Cause::BadFile, true); 2]), (true, false));
        assert_eq!(after(&[(Cause::BadFile, false); 2]), (true, true));
    }
}
