//! What a client is about to send, from its announcement. Like hints, it only guides deduplication.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Record, Transaction, Versioned};
use tessera_runtime::Timestamp;

use super::guess::MAX_SHARES;
use crate::recent::{SMALLEST_FILE_BYTES, distance};
use crate::{FileId, Recent, RepositoryId, Store};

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
    const TABLE: &'static str = tessera_metadata::table!("expected", WithRepository(Left));
    const REPEATABLE: bool = true;
}

/// A repository's records of expected and recent files, as they were read before an announcement.
#[derive(Clone)]
pub struct Expectation {
    repository: RepositoryId,
    earlier: Option<Versioned<Expected>>,
    recent: Recent,
}

#[tessera_runtime::boxed]
impl Store {
    /// Reads what [`Self::expect_after`] needs, if a file of this size is worth announcing.
    pub async fn expectation(&self, repository: RepositoryId, size: u64) -> Option<Expectation> {
        let keys = (repository.key::<Expected>(), repository.key::<Recent>());
        let keys = (size >= SMALLEST_FILE_BYTES).then_some(keys)?;
        let (earlier, own) = self.metadata().glance().get_together(keys).await.ok()?;
        let own = own.map(|it| it.value).unwrap_or_default();
        self.0.likely_recent.insert(repository, own.clone());
        Some(Expectation {
            repository,
            earlier,
            recent: self.or_of_account(repository, own, None).await,
        })
    }

    /// Notes that files of these sizes are about to be sent, each with what is now at its path.
    pub async fn expect(&self, repository: RepositoryId, files: &[(u64, Option<Sha256>)]) {
        self.expect_after(None, repository, files).await
    }

    /// The same, with what may have been `read` while the paths were being looked up.
    pub async fn expect_after(
        &self,
        read: Option<Expectation>,
        repository: RepositoryId,
        files: &[(u64, Option<Sha256>)],
    ) {
        let mut files: Vec<_> =
            files.iter().filter(|(size, _)| *size >= SMALLEST_FILE_BYTES).collect();
        files.sort_by_key(|(size, _)| Reverse(*size));
        let Some(&&(mut largest_bytes, _)) = files.first() else { return };
        let key = repository.key::<Expected>();
        let read = match read.filter(|it| it.repository == repository) {
            None => self.expectation(repository, largest_bytes).await,
            read => read,
        };
        let Some(Expectation { earlier, recent, .. }) = read else { return };
        let assumed = Expected::or_newest(earlier.clone(), &recent);
        let mut recent = recent.files().to_vec();
        let mut predecessors = Vec::new();
        for &&(size, replaced) in files.iter().take(MAX_PREDECESSORS) {
            let nearest = (0..recent.len()).min_by_key(|&at| distance(size, recent[at].1));
            predecessors.extend(match replaced {
                Some(sha256) => Some(FileId { repository, sha256 }),
                None => nearest.map(|at| recent.remove(at).0),
            });
        }
        // The usual push is the next version of the newest file, which is what is assumed anyway.
        let fits_one_answer = self.0.settings.instalment_bytes / MAX_SHARES as u64;
        if largest_bytes.max(assumed.largest_bytes) <= fits_one_answer
            && distance(largest_bytes, assumed.largest_bytes) <= 2
            && predecessors.iter().all(|file| assumed.predecessors.contains(file))
        {
            return;
        }
        if let Some(earlier) = earlier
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
}

impl Expected {
    /// What was announced, with the newest file; or, for a client that said nothing, the newest three.
    pub(super) fn or_newest(found: Option<Versioned<Self>>, recent: &Recent) -> Self {
        let found = found.filter(|found| found.value.since.age() < EXPECTED_FOR);
        let is_announced = found.is_some();
        let mut expected = found.map(|found| found.value).unwrap_or_default();
        for &(file, size) in recent.files().iter().take(if is_announced { 1 } else { 3 }) {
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
