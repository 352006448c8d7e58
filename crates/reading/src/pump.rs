//! The task of one reading: it fetches and hashes as far as anyone has asked, and gives the verdict.
//!
//! It waits for no pull. It waits for its import only while that keeps a good speed, since an import
//! that is left behind must fetch the rest again.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessera_chunking::{HashedBlock, Prefix};
use tessera_runtime::fault;
use tokio::time::{Instant, timeout, timeout_at};

use crate::hash_checkpoints::HashCheckpoints;
use crate::hashing::hash;
use crate::parts::{BATCH_BYTES, Demand, Parts};
use crate::reading::{Check, Reading, State};
use crate::{File, Stop};

/// A running reading keeps so much even when there is no memory to charge it to.
const FREE_BYTES: u64 = 2 * BATCH_BYTES;
/// Its blocks leave this much memory, or it could never add a connection.
const LEFT_FOR_PARTS_BYTES: u64 = 16 << 20;
/// Any other block goes after this long, so that a stalled reading keeps no memory from others.
const BLOCK_LIFETIME: Duration = Duration::from_secs(10);
const TIDYING: Duration = Duration::from_millis(500);
/// A reading ends when nobody has asked for more of it for this long.
const ABANDONED_AFTER: Duration = Duration::from_secs(120);

/// Before this much has been read, pulls never wait for the import. Fetching it again costs little.
const UNDELAYED_BYTES: u64 = 128 << 20;
/// The longest wait for the import. Each byte that is read earns back the time of [`SLOWEST_IMPORT`].
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// In bytes a second.
const SLOWEST_IMPORT: f64 = 100e6;
/// The waits of a reading for which ranges are waiting in silence, in all.
const LONGEST_DELAY_OF_A_CHECK: Duration = Duration::from_secs(15);

pub(crate) struct Pump {
    reading: Arc<Reading>,
    file: File,
    /// For how long it would now wait for the import.
    patience: Duration,
}

#[tessera_runtime::boxed]
impl Pump {
    pub(crate) fn new(reading: Arc<Reading>, file: File) -> Self {
        Self { reading, file, patience: LONGEST_WAIT }
    }

    /// Reads the file. Returns its last blocks, which may be shown only together with the verdict.
    pub(crate) async fn read(
        &mut self,
        mut parts: Parts,
    ) -> (Vec<HashedBlock>, Result<Arc<HashCheckpoints>, Stop>) {
        let (mut prefix, mut marks, size) =
            (Prefix::default(), HashCheckpoints::new(), self.file.size);
        loop {
            let Some(demand) = self.until_wanted().await else {
                return (Vec::new(), Err(Stop::Missed));
            };
            let batch = match parts.next(demand).await {
                Ok(batch) => batch,
                Err(error) => return (Vec::new(), Err(Stop::Failed(error))),
            };
            let blocks = self.hash(prefix, batch).await;
            blocks.iter().for_each(|block| marks.note(block.after(), size));
            prefix = blocks.last().expect("a batch is not empty").after().clone();
            if prefix.bytes() == size {
                fault::gate("reading-before-verdict").await;
                let failed_hash = self.reading.state().failed_hash;
                let verdict = judge(&File { failed_hash, ..self.file.clone() }, &prefix).await;
                return (blocks, verdict.map(|()| marks.into()));
            }
            let bytes: u64 = blocks.iter().map(HashedBlock::bytes).sum();
            let earned = Duration::from_secs_f64(bytes as f64 / SLOWEST_IMPORT);
            self.patience = LONGEST_WAIT.min(self.patience + earned);
            self.reading.announce(|it| blocks.into_iter().for_each(|block| it.window.push(block)));
            self.make_room().await;
        }
    }

    /// On a busy node, work that gives way can wait for seconds. So a pull that comes meanwhile has it done again.
    async fn hash(&self, prefix: Prefix, batch: Vec<Vec<Bytes>>) -> Vec<HashedBlock> {
        let until_pulled = async {
            while self.reading.state().pulled_until <= prefix.bytes() {
                self.reading.wanted.notified().await;
            }
        };
        tokio::select! {
            biased;
            () = until_pulled => {}
            blocks = async { hash(prefix.clone(), batch.clone(), false).await } => return blocks,
        }
        hash(prefix, batch, true).await
    }

    /// Returns once anyone wants more of the file. `None` if nobody will.
    async fn until_wanted(&self) -> Option<Demand> {
        let mut began = Instant::now();
        while began.elapsed() < ABANDONED_AFTER {
            {
                let mut state = self.reading.state();
                tidy(&mut state, FREE_BYTES);
                if state.window.end() < state.pulled_until.max(state.wanted_until) {
                    let is_imported = state.imported.is_some();
                    return Some(Demand { pulled_until: state.pulled_until, is_imported });
                }
                if state.pulls == 0 && state.imported.is_none() && !state.is_checked {
                    return None;
                }
                // That is waiting for its turn.
                if matches!(state.check, Check::Running { .. }) {
                    began = Instant::now();
                }
            }
            timeout(TIDYING, self.reading.wanted.notified()).await.ok();
        }
        None
    }

    /// Drops old blocks until the rest fit in memory.
    async fn make_room(&mut self) {
        let began = Instant::now();
        loop {
            {
                let mut state = self.reading.state();
                let is_checking = matches!(state.check, Check::Running { .. });
                let may_wait = began.elapsed() < self.patience
                    && state.window.end() >= UNDELAYED_BYTES
                    && !(is_checking && state.held_up >= LONGEST_DELAY_OF_A_CHECK);
                let needed = state.imported.filter(|at| may_wait && *at >= state.window.start());
                if state.window.fit(FREE_BYTES, LEFT_FOR_PARTS_BYTES, needed.unwrap_or(u64::MAX)) {
                    state.held_up += began.elapsed();
                    break;
                }
            }
            timeout_at(began + self.patience, self.reading.wanted.notified()).await.ok();
        }
        self.patience = self.patience.saturating_sub(began.elapsed());
    }

    /// Keeps the blocks of a reading that has its verdict, until nobody needs them.
    pub(crate) async fn linger(&self) {
        let began = Instant::now();
        loop {
            {
                let mut state = self.reading.state();
                tidy(&mut state, 0);
                if began.elapsed() >= TIDYING {
                    state.window.fit(0, 0, u64::MAX);
                }
                let is_empty = state.window.start() == state.window.end();
                if state.imported.is_none() && (state.pulls == 0 || state.is_stored || is_empty) {
                    return state.window.drop_until(u64::MAX, Duration::ZERO);
                }
            }
            timeout(TIDYING, self.reading.wanted.notified()).await.ok();
        }
    }
}

/// Drops the blocks that nobody is likely to want, except for the last `free_bytes`.
fn tidy(state: &mut State, free_bytes: u64) {
    if let Some(imported) = state.imported.filter(|_| state.pulled_until == 0 && state.pulls == 0) {
        state.window.drop_until(imported, Duration::ZERO);
    }
    let awaited = state.imported.filter(|_| state.imported_at.elapsed() < BLOCK_LIFETIME);
    let limit = state.window.end().saturating_sub(free_bytes).min(awaited.unwrap_or(u64::MAX));
    state.window.drop_until(limit, BLOCK_LIFETIME);
}

/// Fails if a whole file had the wrong hash, but first sees to it that a retry fails too.
pub(crate) async fn judge(file: &File, whole: &Prefix) -> Result<(), Stop> {
    let is_sound = whole.sha256() == file.id.sha256;
    if file.failed_hash == is_sound {
        file.origin.note_hash(is_sound).await;
    }
    if !is_sound {
        tracing::error!(sha256 = %file.id.sha256, "a file on the legacy hub fails its hash");
        return Err(Stop::Damaged);
    }
    Ok(())
}
