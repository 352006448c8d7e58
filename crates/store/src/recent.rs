//! Which earlier files a new one probably resembles, when no chunk of it has been seen yet.
//!
//! Like hints, these records only guide deduplication, and failing to read or write them is fine.

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_metadata::{Key, Record, Transaction};

use crate::hint::Samples;
use crate::{FileId, RepositoryId, Store};

/// Enough for the shards of a large checkpoint.
const FILES_PER_REPOSITORY: usize = 128;
const FILES_PER_ACCOUNT: usize = 16;
/// Smaller files have too few chunks to be worth looking for.
pub(crate) const SMALLEST_FILE_BYTES: u64 = 256 << 10;
/// Every push is offered a repository's own relatives, but only its first is offered others'.
const OWN_RELATIVES: usize = 8;
const FOREIGN_RELATIVES: usize = 32;
/// How many repositories are tried from the account, and how many more from everywhere.
const RELATED_REPOSITORIES: usize = 3;
const ATTEMPTS: usize = 4;

/// The latest files of a repository, or of an account.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recent {
    /// Each with its size, newest first.
    files: Vec<(FileId, u64)>,
}

impl Record for Recent {
    const TABLE: &'static str = "recent";
    const REPEATABLE: bool = true;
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
                let seen = self.metadata().glance().get(&key).await.ok()?;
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
        let mut by_size = Samples::default();
        by_size.consider(&size_mark(size_class(size)), 0);
        futures::join!(
            note(file.repository.key(), FILES_PER_REPOSITORY, ATTEMPTS),
            account,
            self.write_hints(file, by_size)
        );
    }

    /// The repository's latest files, or if it has none, its account's.
    pub(crate) async fn recent(&self, repository: RepositoryId) -> Vec<(FileId, u64)> {
        for key in [repository.key(), self.account_key(repository)] {
            if let Ok(Some(recent)) = self.metadata().glance().get(&key).await {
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

    /// Files of about this size, from any of which a new one may have branched; the likeliest first.
    ///
    /// They are the repository's own if it has any. Otherwise it is probably a fork, and they come
    /// from the repositories that last got such a file and that its uploader `may_read`.
    pub(crate) async fn relatives<F: Future<Output = bool>>(
        &self,
        repository: RepositoryId,
        size: u64,
        may_read: impl Fn(RepositoryId) -> F,
    ) -> Vec<FileId> {
        let mut own = self.of_like_size(repository.key(), size).await;
        if !own.is_empty() || size < SMALLEST_FILE_BYTES {
            own.truncate(OWN_RELATIVES);
            return own;
        }
        let class = size_class(size);
        let marks = [class, class - 1, class + 1].map(size_mark);
        let (in_account, hints) = futures::join!(
            self.of_like_size(self.account_key(repository), size),
            self.hints(&marks)
        );
        let anywhere = hints.into_iter().flat_map(|hint| hint.places).map(|(file, _)| file);
        let (mut tried, mut lists) = (vec![repository], Vec::new());
        for files in [in_account, anywhere.collect()] {
            let enough = lists.len() + RELATED_REPOSITORIES;
            for FileId { repository: other, .. } in files {
                if lists.len() < enough && !tried.contains(&other) {
                    tried.push(other);
                    if may_read(other).await {
                        lists.push(self.of_like_size(other.key(), size));
                    }
                }
            }
        }
        let lists = join_all(lists).await;
        let in_turn = (0..FOREIGN_RELATIVES)
            .flat_map(|age| lists.iter().filter_map(move |files| files.get(age)));
        in_turn.take(FOREIGN_RELATIVES).copied().collect()
    }

    async fn of_like_size(&self, key: Key<Recent>, size: u64) -> Vec<FileId> {
        let recent = self.metadata().glance().get(&key).await.ok().flatten();
        let files = recent.into_iter().flat_map(|recent| recent.value.files);
        files.filter(|&(_, other)| distance(size, other) <= 2).map(|(file, _)| file).collect()
    }
}

/// Numbers sizes in steps of about one percent.
fn size_class(size: u64) -> u64 {
    let doublings = size.ilog2().saturating_sub(6);
    (u64::from(doublings) << 6) + (size >> doublings)
}

/// Stands for a chunk that all files of a size class share, so that a hint leads to the latest.
fn size_mark(class: u64) -> Hash {
    Hash::of_chunk(format!("files of size class {class}").as_bytes())
}

/// How unlike two sizes are, in steps so coarse that a changed header makes no difference.
pub(crate) fn distance(size: u64, other: u64) -> u64 {
    (size.abs_diff(other) / (size / 64).max(1))
        .checked_ilog2()
        .map_or(0, |steps| u64::from(steps) + 1)
}
