//! Which earlier files a new one probably resembles, when no chunk of it has been seen yet.
//!
//! Like hints, these records only guide deduplication, and failing to read or write them is fine.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record, Transaction};
use tessera_runtime::Timestamp;

use crate::{FileId, RepositoryId, Store};

/// Enough for the shards of a large checkpoint.
const FILES_PER_REPOSITORY: usize = 128;
const FILES_PER_ACCOUNT: usize = 16;
const MOST_EXPECTED: usize = 64;
/// Smaller files have too few chunks to be worth looking for.
const SMALLEST_FILE_BYTES: u64 = 256 << 10;
/// Announcements this close together are taken for one push.
const SAME_PUSH: Duration = Duration::from_secs(2);
const EXPECTED_FOR: Duration = Duration::from_secs(3600);
const ATTEMPTS: usize = 4;

/// The latest files of a repository, or of an account.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recent {
    /// Each with its size, newest first.
    files: Vec<(FileId, u64)>,
}

impl Record for Recent {
    const TABLE: &'static str = "recent";
}

/// The likely predecessors of files that a client has announced, and is about to send as chunks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Expected {
    predecessors: Vec<FileId>,
    since: Timestamp,
}

impl Record for Expected {
    const TABLE: &'static str = "expected";
}

impl Store {
    fn account_key(&self, repository: RepositoryId) -> Key<Recent> {
        Key::new(self.metadata().partition_of(repository.account())).with(repository.account())
    }

    pub(crate) async fn note_recent(&self, file: FileId, size: u64) {
        if size < SMALLEST_FILE_BYTES {
            return;
        }
        let note = async |key: Key<Recent>, limit, attempts| {
            for _ in 0..attempts {
                let seen = self.metadata().get(&key).await.ok()?;
                let mut transaction = Transaction::new(key.partition());
                transaction.require(&key, seen.as_ref().map(|seen| seen.version));
                let mut recent = seen.map(|seen| seen.value).unwrap_or_default();
                recent.files.retain(|(other, _)| *other != file);
                recent.files.insert(0, (file, size));
                recent.files.truncate(limit);
                transaction.put(&key, &recent);
                if self.commit(transaction).await.ok()?.is_some() {
                    break;
                }
            }
            Some(())
        };
        // A busy account's record is contended, and what won the race is recent too.
        let account = note(self.account_key(file.repository), FILES_PER_ACCOUNT, 1);
        futures::join!(note(file.repository.key(), FILES_PER_REPOSITORY, ATTEMPTS), account);
    }

    /// The repository's latest files, or if it has none, its account's.
    async fn recent(&self, repository: RepositoryId) -> Vec<(FileId, u64)> {
        for key in [repository.key(), self.account_key(repository)] {
            if let Ok(Some(recent)) = self.metadata().get(&key).await {
                return recent.value.files;
            }
        }
        Vec::new()
    }

    /// The recent files that are nearest in size, and of those the newest.
    pub(crate) async fn resembling(
        &self,
        repository: RepositoryId,
        size: u64,
        count: usize,
    ) -> Vec<FileId> {
        if size < SMALLEST_FILE_BYTES {
            return Vec::new();
        }
        let mut recent = self.recent(repository).await;
        recent.sort_by_key(|&(_, other)| distance(size, other));
        recent.into_iter().take(count).map(|(file, _)| file).collect()
    }

    /// Notes that files of these sizes are about to be sent, each with what is now at its path.
    pub async fn expect(&self, repository: RepositoryId, files: &[(u64, Option<Sha256>)]) {
        let mut files: Vec<_> =
            files.iter().filter(|(size, _)| *size >= SMALLEST_FILE_BYTES).collect();
        if files.is_empty() {
            return;
        }
        files.sort_by_key(|(size, _)| Reverse(*size));
        let key = repository.key::<Expected>();
        let (mut recent, earlier) =
            futures::join!(self.recent(repository), self.metadata().get(&key));
        let mut predecessors = Vec::new();
        for &&(size, replaced) in files.iter().take(MOST_EXPECTED) {
            let nearest = (0..recent.len()).min_by_key(|&at| distance(size, recent[at].1));
            predecessors.extend(match replaced {
                Some(sha256) => Some(FileId { repository, sha256 }),
                None => nearest.map(|at| recent.remove(at).0),
            });
        }
        if predecessors.is_empty() {
            return;
        }
        if let Ok(Some(earlier)) = earlier
            && earlier.value.since.age() < SAME_PUSH
        {
            let others =
                earlier.value.predecessors.into_iter().filter(|file| !predecessors.contains(file));
            predecessors.extend(others.take(predecessors.len().max(8)).collect::<Vec<_>>());
            predecessors.truncate(MOST_EXPECTED);
        }
        let mut transaction = Transaction::new(key.partition());
        transaction.put(&key, &Expected { predecessors, since: Timestamp::now() });
        self.commit(transaction).await.ok();
    }

    /// What a client who has said nothing more is probably about to send a new version of.
    pub(crate) async fn expected(&self, repository: RepositoryId) -> Vec<FileId> {
        let key = repository.key::<Expected>();
        let (recent, expected) = futures::join!(self.recent(repository), self.metadata().get(&key));
        let expected =
            expected.ok().flatten().filter(|found| found.value.since.age() < EXPECTED_FOR);
        let mut files = expected.map(|found| found.value.predecessors).unwrap_or_default();
        let newest = if files.is_empty() { 3 } else { 1 };
        for (file, _) in recent.into_iter().take(newest) {
            if !files.contains(&file) {
                files.push(file);
            }
        }
        files
    }
}

/// How unlike two sizes are, in steps so coarse that a changed header makes no difference.
fn distance(size: u64, other: u64) -> u64 {
    (size.abs_diff(other) / (size / 64).max(1))
        .checked_ilog2()
        .map_or(0, |steps| u64::from(steps) + 1)
}
