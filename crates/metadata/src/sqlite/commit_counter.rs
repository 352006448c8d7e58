//! Notices when SQLite has lost commits. After a crash it takes a flipped bit in its log for a torn
//! write, and drops all that follows without a word.
//!
//! Invariant (saved): the database counts its commits. The tally, in a file beside it, is set to
//! that count once a commit is synced, and is itself synced before the commit is acknowledged. So
//! the tally is ahead of the database exactly when a commit was lost that may have been
//! acknowledged, even after a loss of power.
//!
//! The tally is written by a thread of its own, while the database already makes its next commit.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

/// Processes that share the database may record their commits out of order. Neighbouring commits
/// therefore use different slots, and the greatest counts. All of them fit in one disk sector.
const SLOTS: usize = 32;

/// A slot holds a count and its inverse, so that damage to it is noticed.
const SLOT_BYTES: usize = 16;

const MAX_WAITING_COMMITS: usize = 16;

/// The number of a commit, and how to acknowledge it.
type Waiting = (i64, Box<dyn FnOnce() + Send>);

pub(super) struct CommitCounter {
    file: File,
    waiting: SyncSender<Waiting>,
}

impl CommitCounter {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        Self::syncing_with(path, File::sync_data)
    }

    pub(super) fn syncing_with(
        path: &Path,
        sync: impl Fn(&File) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let ((waiting, commits), shared) = (sync_channel(MAX_WAITING_COMMITS), file.try_clone()?);
        let thread = std::thread::Builder::new().name("sqlite-tally".into());
        thread.spawn(move || record_until_closed(&shared, sync, &commits))?;
        Ok(Self { file, waiting })
    }

    /// Zero if it is new or damaged, for then it proves nothing.
    pub(super) fn get(&self) -> i64 {
        let read = |slot| {
            let mut stored = [[0; 8]; 2];
            self.file.read_exact_at(stored.as_flattened_mut(), offset_of(slot)).ok()?;
            let [commits, inverse] = stored.map(i64::from_le_bytes);
            (commits == !inverse).then_some(commits)
        };
        (0..SLOTS as i64).filter_map(read).max().unwrap_or(0)
    }

    /// Starts again from zero, for a new database.
    pub(super) fn clear(&self) -> io::Result<()> {
        self.file.write_all_at(&[0; SLOTS * SLOT_BYTES], 0)?;
        self.file.sync_data()
    }

    /// Calls `acknowledge` once the tally durably shows that the database has made this commit.
    pub(super) fn record(&self, commit: i64, acknowledge: impl FnOnce() + Send + 'static) {
        // If the thread has panicked, the callers' replies are dropped, which means "unknown".
        let _ = self.waiting.send((commit, Box::new(acknowledge)));
    }
}

fn record_until_closed(
    file: &File,
    sync: impl Fn(&File) -> io::Result<()>,
    commits: &Receiver<Waiting>,
) {
    while let Ok(first) = commits.recv() {
        let batch: Vec<_> = std::iter::once(first).chain(commits.try_iter()).collect();
        let latest = batch[batch.len() - 1].0;
        let stored = [latest, !latest].map(i64::to_le_bytes);
        let written = file.write_all_at(stored.as_flattened(), offset_of(latest));
        if let Err(error) = written.and_then(|()| sync(file)) {
            // The commits are durable and can be read, so it would be wrong to report a failure.
            tracing::error!(%error, "the tally of commits was not written");
        }
        batch.into_iter().for_each(|(_, acknowledge)| acknowledge());
    }
}

fn offset_of(commit: i64) -> u64 {
    commit.rem_euclid(SLOTS as i64) as u64 * SLOT_BYTES as u64
}
