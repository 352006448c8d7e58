//! Counts the batches that each process has written to a group, so that their loss can be shown
//! however far the group has come since (`models/positions.pml`).
//!
//! A group's progress counts the writes of all nodes. After a rollback, nodes that did not see the
//! lost writes make that count rise again. So each batch also puts a key that is named after the
//! process's [run](crate::position), and which nobody else puts.
//!
//! Invariant (reachable): etcd's count of that key's versions is less than a count that the process
//! has seen only if the group has lost writes.
//!
//! The count is checked in four places. It is a condition of the process's own requests through the
//! log. It is kept in a file on the node's disk, which the next process there compares with the group
//! before it serves, as it does what the [other groups](super::neighbours) remember. And it is in the
//! name of each object, which is not deleted without comparing.

use std::convert::Infallible;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use tessera_runtime::{compute, random};
use tokio::sync::watch;

use super::answer::Answer;
use super::fence::Fence;
use super::group::Group;
use super::receipts::Receipts;
use super::wire::{Compare, KeyValue, Relation, RequestOp, ResponseOp};
use crate::witness::Checkpoint;
use crate::{MAX_OPERATIONS, Position, Result};

/// Where the keys of all runs lie.
pub(super) const KEYS: Range<Bytes> =
    Bytes::from_static(b"batches/")..Bytes::from_static(b"batches0");

const ID_DIGITS: usize = 16;

/// This process's run in one group, and how many of its batches the group is known to have applied.
pub(super) struct Run {
    id: u64,
    batches: watch::Sender<u64>,
    /// How many it has sent. A member that counts more than these is damaged.
    sent: AtomicU64,
    pub(super) fence: Fence,
    pub(super) receipts: Receipts,
}

impl Run {
    /// The id ends with the group's number, so that a position says which group can confirm it.
    pub(super) fn new(group: usize) -> Self {
        let id = random::<u64>() << u16::BITS | group as u64;
        Self {
            id,
            batches: watch::Sender::new(0),
            sent: AtomicU64::new(0),
            fence: Fence::of_run(id),
            receipts: Receipts::of_run(id),
        }
    }

    pub(super) fn position(&self) -> Position {
        Position { run: self.id, commits: *self.batches.borrow() }
    }

    /// The key holds the `sightings` only at format level 1.
    pub(super) fn count_batch(&self, sightings: &[u8]) -> RequestOp {
        self.sent.fetch_add(1, Relaxed);
        RequestOp::put(key(self.id), seal(self.id, sightings))
    }

    /// Its result goes to [`Self::note_count`].
    pub(super) fn read_count(&self) -> RequestOp {
        RequestOp::get(key(self.id))
    }

    pub(super) fn note_count(&self, result: Option<&ResponseOp>) {
        let count =
            result.map_or(0, |result| count_in(result).batches).min(self.sent.load(Relaxed));
        self.batches.send_modify(|batches| *batches = (*batches).max(count));
    }

    /// The condition that the group has lost none of this run's batches.
    pub(super) fn is_whole(&self) -> Compare {
        Compare::versions(key(self.id), Relation::Greater, *self.batches.borrow() as i64 - 1)
    }
}

/// The number of the group in which a run wrote.
pub(super) fn group_of(run: u64) -> usize {
    usize::from(run as u16)
}

/// How many of one run's batches a group has applied, and the revision of the last.
#[derive(Clone, Copy, Default)]
pub(super) struct Count {
    pub(super) batches: u64,
    /// The revision of the last of them.
    pub(super) revision: i64,
}

/// Whether the group has all the batches up to this position.
pub(super) async fn has_reached(group: &Group, position: Position) -> Result<bool> {
    Ok(counts_of(group, &[position]).await?[0].batches >= position.commits)
}

/// What the group has of each of these runs, which have been seen at these positions.
pub(super) async fn counts_of(group: &Group, seen: &[Position]) -> Result<Vec<Count>> {
    let mut counts = Vec::new();
    for seen in seen.chunks(MAX_OPERATIONS) {
        let reads = seen.iter().map(|it| RequestOp::get(key(it.run))).collect();
        let has_all = |answer: &Answer| {
            answer.results.iter().zip(seen).all(|(found, it)| count_in(found).batches >= it.commits)
        };
        counts.extend(group.read_expecting(reads, has_all).await?.results.iter().map(count_in));
    }
    Ok(counts)
}

/// The file in which a node keeps its run and that run's count for one group.
///
/// It is written just after each batch, and never synced, so that no commit waits for the node's
/// disk. It outlives the process, but perhaps not a loss of power. Losing it only loses evidence.
pub(super) struct RunFile {
    group: Arc<Group>,
    path: PathBuf,
}

#[tessera_runtime::boxed]
impl RunFile {
    /// The name is the group's label, so the file no longer counts once a loss has been accepted.
    pub(super) fn of(group: Arc<Group>, folder: &Path) -> Self {
        Self { path: folder.join(format!("etcd-run-{}", group.joined.label_id())), group }
    }

    /// Whether the group has every batch that the last process on this disk noted.
    pub(super) async fn is_in_group(&self) -> Result<bool> {
        let path = self.path.clone();
        let noted = compute(move || Checkpoint::decode(&fs::read(path).ok()?)).await;
        let Some(Checkpoint { progress, token }) = noted else { return Ok(true) };
        has_reached(&self.group, Position { run: token, commits: progress }).await
    }

    pub(super) async fn keep_writing(self) -> Infallible {
        let run = &self.group.joined.run;
        let (mut batches, mut file) = (run.batches.subscribe(), None);
        while batches.changed().await.is_ok() {
            let noted = Checkpoint { progress: *batches.borrow_and_update(), token: run.id };
            let path = self.path.clone();
            let write = move || {
                let open = || File::options().write(true).create(true).truncate(false).open(path);
                let file = file.map_or_else(open, Ok)?;
                file.write_all_at(&noted.encode(), 0).map(|()| file)
            };
            let written = compute(write).await;
            file = written.inspect_err(|error| tracing::debug!(%error, "a run was not noted")).ok();
        }
        std::future::pending().await
    }
}

pub(super) fn key(run: u64) -> Bytes {
    format!("batches/{run:0ID_DIGITS$x}").into()
}

/// The run whose key this is, and how far it has come.
pub(super) fn position_in(found: &KeyValue) -> Option<Position> {
    let digits = str::from_utf8(found.key.strip_prefix(&KEYS.start[..])?).ok()?;
    Some(Position {
        run: u64::from_str_radix(digits, 16).ok()?,
        commits: found.version.unsigned_abs(),
    })
}

/// The value ends with a checksum that covers the run's id too, since a flip in either reads as a loss.
pub(super) fn seal(run: u64, sightings: &[u8]) -> Bytes {
    [sightings, &checksum(&key(run)[KEYS.start.len()..], sightings)].concat().into()
}

/// What a run's key says of the other groups. `None` if it is damaged, or an earlier release left it empty.
pub(super) fn unseal(found: &KeyValue) -> Option<&[u8]> {
    let id = found.key.get(KEYS.start.len()..).filter(|id| id.len() == ID_DIGITS)?;
    let (sightings, sum) = found.value.split_last_chunk()?;
    (checksum(id, sightings) == *sum).then_some(sightings)
}

/// Whether a run's key fails its checksum, or passes it and no longer lies among the others.
pub(super) fn is_damaged(found: &KeyValue) -> bool {
    !found.value.is_empty() && unseal(found).is_some() != found.key.starts_with(&KEYS.start)
}

fn checksum(id: &[u8], sightings: &[u8]) -> [u8; 4] {
    crc32c::crc32c_append(crc32c::crc32c(id), sightings).to_le_bytes()
}

/// The count in the result of reading a run's key.
fn count_in(result: &ResponseOp) -> Count {
    let count =
        |it: &KeyValue| Count { batches: it.version.unsigned_abs(), revision: it.mod_revision };
    result.found().first().map(count).unwrap_or_default()
}
