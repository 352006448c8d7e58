//! Which earlier files a new one probably resembles, when no chunk of it has been seen yet.
//!
//! Like hints, these records only guide deduplication, and failing to read or write them is fine.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_metadata::{Key, Record, Transaction, Versioned};
use tessera_runtime::Timestamp;

use crate::hint::{Samples, Source};
use crate::{FileId, Origin, RepositoryId, Store};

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
/// A repository that keeps getting files of one size says so outside itself only this often.
const ADVERTISED_FOR: Duration = Duration::from_secs(600);

/// The latest files of a repository, or of an account.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recent {
    /// Each with its size, newest first.
    files: Vec<(FileId, u64)>,
    /// When a repository's record last had a file that was also made known outside it.
    advertised: Timestamp,
}

impl Recent {
    /// Adds a file to its repository's record, in the transaction that makes its root. If that keeps
    /// conflicting, because many files end at once, the record is left out.
    pub(crate) fn note(
        transaction: &mut Transaction,
        seen: Option<Versioned<Self>>,
        (file, size): (FileId, u64),
        origin: Origin,
        attempt: usize,
    ) {
        if size < SMALLEST_FILE_BYTES || attempt > ATTEMPTS {
            return;
        }
        let key = file.repository.key();
        transaction.require(&key, seen.as_ref().map(|seen| seen.version));
        let mut recent = seen.map(|seen| seen.value).unwrap_or_default();
        if recent.should_advertise(size) {
            recent.advertised = Timestamp::now();
        }
        recent.files.retain(|(other, _)| *other != file);
        // Migration copies the newest version first, and any user's upload is newer still.
        let place = if origin == Origin::Import { recent.files.len() } else { 0 };
        recent.files.insert(place, (file, size));
        recent.files.truncate(FILES_PER_REPOSITORY);
        transaction.put(&key, &recent);
    }

    /// Whether other repositories should be told that this one has got a file of this size. They
    /// only need to be led here, and then read this record.
    pub(crate) fn should_advertise(&self, size: u64) -> bool {
        self.advertised.age() > ADVERTISED_FOR || self.of_like_size(size).next().is_none()
    }

    /// Each file with its size, newest first.
    pub fn files(&self) -> &[(FileId, u64)] {
        &self.files
    }

    /// The files that are nearest in size, and of those the newest.
    pub(crate) fn resembling(&self, size: u64) -> impl Iterator<Item = FileId> + use<> {
        let mut files = self.files.clone();
        files.sort_by_key(|&(_, other)| distance(size, other));
        files.into_iter().map(|(file, _)| file)
    }

    pub(crate) fn of_like_size(&self, size: u64) -> impl Iterator<Item = FileId> {
        let alike = self.files.iter().filter(move |&&(_, other)| distance(size, other) <= 2);
        alike.map(|(file, _)| *file)
    }
}

impl Record for Recent {
    const TABLE: &'static str = "recent";
    const REPEATABLE: bool = true;
}

impl Store {
    fn account_key(&self, repository: RepositoryId) -> Key<Recent> {
        Key::new(self.metadata().partition_of(repository.account())).with(repository.account())
    }

    /// Lets the first file of another repository find this one: through its account, and by its size.
    pub(crate) async fn advertise_repository(&self, file: FileId, size: u64) {
        let in_account = async {
            let key = self.account_key(file.repository);
            let seen = self.metadata().glance().get(&key).await.ok()?;
            let mut transaction = Transaction::new(key.partition());
            transaction.require(&key, seen.as_ref().map(|seen| seen.version));
            let mut recent = seen.map(|seen| seen.value).unwrap_or_default();
            recent.files.retain(|(other, _)| *other != file);
            recent.files.insert(0, (file, size));
            recent.files.truncate(FILES_PER_ACCOUNT);
            transaction.put(&key, &recent);
            // A busy account's record is contended, and what won the race is recent too.
            self.commit(transaction).await.ok()
        };
        let mut by_size = Samples::default();
        by_size.consider(&size_mark(size_class(size)), 0, Source::Foreign);
        futures::join!(in_account, self.write_hints(file, by_size));
    }

    /// A repository's record, which is empty if it has none or it cannot be read.
    pub(crate) async fn recent(&self, repository: RepositoryId) -> Recent {
        self.glance_at_recent(repository.key()).await
    }

    /// The files of a repository's record or, if it has none, its account's.
    pub(crate) async fn or_of_account(&self, repository: RepositoryId, own: Recent) -> Recent {
        match own.files.is_empty() {
            true => self.glance_at_recent(self.account_key(repository)).await,
            false => own,
        }
    }

    async fn glance_at_recent(&self, key: Key<Recent>) -> Recent {
        let found = self.metadata().glance().get(&key).await.ok().flatten();
        found.map(|found| found.value).unwrap_or_default()
    }

    /// Files of about this size, from any of which a new one may have branched; the likeliest first.
    ///
    /// They are the repository's own if it has any. Otherwise it is probably a fork, and they come
    /// from the repositories that last got such a file and that its uploader `may_read`.
    pub(crate) async fn relatives<F: Future<Output = bool>>(
        &self,
        (repository, recent): (RepositoryId, &Recent),
        size: u64,
        may_read: impl Fn(RepositoryId) -> F,
    ) -> Vec<FileId> {
        let mut own: Vec<_> = recent.of_like_size(size).collect();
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
        let anywhere =
            hints.into_iter().flatten().flat_map(|hint| hint.value.places).map(|(file, _)| file);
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
        self.glance_at_recent(key).await.of_like_size(size).collect()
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
