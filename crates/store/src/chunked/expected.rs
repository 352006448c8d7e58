//! What a client is about to send, from its announcement. Like hints, it only guides deduplication.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Record, Transaction};
use tessera_runtime::Timestamp;

use crate::recent::{SMALLEST_FILE_BYTES, distance};
use crate::{FileId, RepositoryId, Store};

const MAX_PREDECESSORS: usize = 64;
/// Announcements this close together are taken for one push.
const SAME_PUSH: Duration = Duration::from_secs(2);
const EXPECTED_FOR: Duration = Duration::from_secs(3600);

/// The files that a client has announced, and is about to send as chunks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Expected {
    /// What they are probably new versions of.
    pub(super) predecessors: Vec<FileId>,
    pub(super) largest_bytes: u64,
    pub(super) since: Timestamp,
}

impl Record for Expected {
    const TABLE: &'static str = "expected";
    const REPEATABLE: bool = true;
}

impl Store {
    /// Notes that files of these sizes are about to be sent, each with what is now at its path.
    pub async fn expect(&self, repository: RepositoryId, files: &[(u64, Option<Sha256>)]) {
        let mut files: Vec<_> =
            files.iter().filter(|(size, _)| *size >= SMALLEST_FILE_BYTES).collect();
        files.sort_by_key(|(size, _)| Reverse(*size));
        let Some(&&(mut largest_bytes, _)) = files.first() else { return };
        let key = repository.key::<Expected>();
        let (mut recent, earlier) =
            futures::join!(self.recent(repository), self.metadata().get(&key));
        let mut predecessors = Vec::new();
        for &&(size, replaced) in files.iter().take(MAX_PREDECESSORS) {
            let nearest = (0..recent.len()).min_by_key(|&at| distance(size, recent[at].1));
            predecessors.extend(match replaced {
                Some(sha256) => Some(FileId { repository, sha256 }),
                None => nearest.map(|at| recent.remove(at).0),
            });
        }
        if let Ok(Some(earlier)) = earlier
            && earlier.value.since.age() < SAME_PUSH
        {
            let others =
                earlier.value.predecessors.into_iter().filter(|file| !predecessors.contains(file));
            predecessors.extend(others.take(predecessors.len().max(8)).collect::<Vec<_>>());
            predecessors.truncate(MAX_PREDECESSORS);
            largest_bytes = largest_bytes.max(earlier.value.largest_bytes);
        }
        let mut transaction = Transaction::new(key.partition());
        transaction.put(&key, &Expected { predecessors, largest_bytes, since: Timestamp::now() });
        self.commit(transaction).await.ok();
    }

    /// What was announced, with the newest file; or, for a client that said nothing, the newest three.
    pub(super) async fn expected(&self, repository: RepositoryId) -> Expected {
        let key = repository.key::<Expected>();
        let (recent, found) = futures::join!(self.recent(repository), self.metadata().get(&key));
        let found = found.ok().flatten().filter(|found| found.value.since.age() < EXPECTED_FOR);
        let is_announced = found.is_some();
        let mut expected = found.map(|found| found.value).unwrap_or_default();
        for (file, size) in recent.into_iter().take(if is_announced { 1 } else { 3 }) {
            if !expected.predecessors.contains(&file) {
                expected.predecessors.push(file);
            }
            if !is_announced {
                expected.largest_bytes = expected.largest_bytes.max(size);
            }
        }
        expected
    }
}
