//! Notices when SQLite has lost commits. After a crash it takes a flipped bit in its log for a torn
//! write, and drops all that follows without a word.
//!
//! Invariant (saved): the database counts its commits. The tally, in a file beside it, is set to
//! that count once a commit is synced, and before it is acknowledged. So the tally is never ahead,
//! unless commits were lost.
//!
//! No commit waits for the tally's own sync. After a power loss it may be a [`SYNC_PAUSE`] and two
//! syncs behind, and a loss within that time goes unseen.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;

const SYNC_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct Tally {
    file: File,
    unsynced: SyncSender<()>,
}

impl Tally {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let (unsynced, changes) = sync_channel(1);
        let shared = file.try_clone()?;
        std::thread::Builder::new().name("sqlite-tally".into()).spawn(move || {
            for () in changes {
                if let Err(error) = shared.sync_data() {
                    tracing::warn!(%error, "the tally of commits was not synced");
                }
                std::thread::sleep(SYNC_PAUSE);
            }
        })?;
        Ok(Self { file, unsynced })
    }

    /// Zero if it is new or damaged, for then it proves nothing.
    pub(super) fn get(&self) -> i64 {
        let mut stored = [[0; 8]; 2];
        let read = self.file.read_exact_at(stored.as_flattened_mut(), 0);
        let [commits, inverse] = stored.map(i64::from_le_bytes);
        if read.is_ok() && commits == !inverse { commits } else { 0 }
    }

    pub(super) fn set(&self, commits: i64) {
        let stored = [commits, !commits].map(i64::to_le_bytes);
        match self.file.write_all_at(stored.as_flattened(), 0) {
            Ok(()) => _ = self.unsynced.try_send(()),
            Err(error) => tracing::warn!(%error, "the tally of commits was not written"),
        }
    }
}
