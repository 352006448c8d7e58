//! Which earlier files a new one probably resembles, when no chunk of it has been seen yet.
//!
//! Like hints, these records only guide deduplication, and failing to read or write them is fine.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_metadata::tables::{Place, Placement};
use tessera_metadata::{Key, Record, Transaction, Versioned};
use tessera_runtime::Timestamp;

use crate::hint::{Addition, Samples, Source};
use crate::hint_holders::Holders;
use crate::{FileId, Hint, Origin, RepositoryId, Store};

/// Enough for the shards of a large checkpoint.
const FILES_PER_REPOSITORY: usize = 128;
const FILES_PER_ACCOUNT: usize = 16;
/// Smaller files have too few chunks to be worth looking for.
pub(crate) const SMALLEST_FILE_BYTES: u64 = 256 << 10;
/// Every push is offered a repository's own relatives, but only its first is offered others'.
pub(crate) const OWN_RELATIVES: usize = 8;
const FOREIGN_RELATIVES: usize = 32;
/// How many repositories are tried for each of the four reasons to guess one.
const RELATED_REPOSITORIES: usize = 4;
/// A fine-tune and its base differ in length by their headers, which is less than half of this.
const LENGTH_STEP_BYTES: u64 = 8 << 10;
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
    const TABLE: &'static str = tessera_metadata::table!("recent", By(place));
    const REPEATABLE: bool = true;
}

/// A repository has one of these, and so has an account.
fn place<'a>(key: &'a [u8], value: &'a [u8]) -> Option<Place<'a>> {
    if key.len() >= size_of::<RepositoryId>() {
        Placement::WithRepository(tessera_metadata::Fate::Unmanaged)
    } else {
        Placement::ByKey
    }
    .of(key, value)
}

#[tessera_runtime::boxed]
impl Store {
    fn account_key(&self, repository: RepositoryId) -> Key<Recent> {
        Key::new(self.metadata().partition_of(repository.account())).with(repository.account())
    }

    /// Adds a file that is about to get its root to its repository's record.
    pub(crate) async fn note_recent(&self, file: FileId, size: u64) {
        for attempt in (1..=ATTEMPTS).filter(|_| size >= SMALLEST_FILE_BYTES) {
            let Ok(seen) = self.metadata().get(&file.repository.key()).await else { return };
            let mut transaction = Transaction::new(file.repository.partition());
            self.require_alive(&mut transaction, file.repository);
            Recent::note(&mut transaction, seen, (file, size), Origin::Draft, attempt);
            if !matches!(self.commit(transaction).await, Ok(None)) {
                return;
            }
        }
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
        futures::join!(in_account, self.mark_latest(size_mark(size_class(size)), file));
    }

    /// Lets the first file of another repository find this one by its length. Far fewer files share
    /// that than its size class, and the oldest public one is kept however many there are.
    pub(crate) async fn advertise_length(&self, file: FileId, size: u64) {
        let mut by_length = Samples::default();
        by_length.consider(&length_mark(size / LENGTH_STEP_BYTES), 0, Source::New);
        self.write_hints(file, by_length).await;
    }

    /// If the hints of a public file's chunks show that it was derived from another, makes that the
    /// first guess for the next new file of about its size.
    pub(crate) async fn advertise_base(&self, file: FileId, size: u64, hints: &[Addition]) {
        if let Ok(Some(base)) = Holders::new(self).base(file, hints).await {
            self.mark_latest(base_mark(size_class(size)), base).await;
        }
    }

    /// Makes a file the newest under a mark. Whichever has to make room is forgotten.
    async fn mark_latest(&self, mark: Hash, file: FileId) {
        let seen = self.hints(&[mark]).await.remove(0);
        let mut hint = seen.map(|seen| seen.value).unwrap_or_default();
        if hint.places.first() != Some(&(file, 0)) {
            hint.push((file, 0));
            let key = Hint::key(self.metadata(), &mark);
            let mut transaction = Transaction::new(key.partition());
            transaction.put(&key, &hint);
            self.commit(transaction).await.ok();
        }
    }

    /// A repository's record, which is empty if it has none or it cannot be read.
    pub(crate) async fn recent(&self, repository: RepositoryId) -> Recent {
        self.glance_at_recent(repository.key()).await
    }

    /// A repository's record as it was when a push was last announced to this node.
    pub(crate) fn likely_recent(&self, repository: RepositoryId) -> Recent {
        self.0.likely_recent.get(&repository).unwrap_or_default()
    }

    /// The files of a repository's record or, if it has none, its account's, which may have been read.
    pub(crate) async fn or_of_account(
        &self,
        repository: RepositoryId,
        own: Recent,
        of_account: Option<Recent>,
    ) -> Recent {
        match (own.files.is_empty(), of_account) {
            (true, Some(of_account)) => of_account,
            (true, None) => self.of_account(repository).await,
            (false, _) => own,
        }
    }

    /// The record of a repository's account, if the repository had no files when a push was last announced.
    pub(crate) async fn of_account_if_needed(&self, repository: RepositoryId) -> Option<Recent> {
        self.0.likely_recent.get(&repository).filter(|own| own.files.is_empty())?;
        Some(self.of_account(repository).await)
    }

    /// The record of a repository's account.
    pub(crate) async fn of_account(&self, repository: RepositoryId) -> Recent {
        self.glance_at_recent(self.account_key(repository)).await
    }

    async fn glance_at_recent(&self, key: Key<Recent>) -> Recent {
        let found = self.metadata().glance().get(&key).await.ok().flatten();
        found.map(|found| found.value).unwrap_or_default()
    }

    /// Files of about this size, from any of which a new one may have branched; the likeliest first.
    ///
    /// They are the repository's own if it has any. Otherwise it is probably a fork, and they come
    /// from repositories that its uploader `may_read`: those of the latest bases of about this size,
    /// the account's own, those with a file of almost this length, and the last to get one of about it.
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
        let (class, half) = (size_class(size), LENGTH_STEP_BYTES / 2);
        let classes = [class, class - 1, class + 1];
        let lengths = [size - half, size + half].map(|near| length_mark(near / LENGTH_STEP_BYTES));
        let (bases, sizes) = (classes.map(base_mark), classes.map(size_mark));
        let (bases, in_account, of_length, of_size) = futures::join!(
            self.marked(&bases),
            self.of_like_size(self.account_key(repository), size),
            self.marked(&lengths),
            self.marked(&sizes)
        );
        let (mut tried, mut lists) = (BTreeSet::from([repository]), Vec::new());
        for files in [bases, in_account, of_length, of_size] {
            let enough = lists.len() + RELATED_REPOSITORIES;
            let mut files = files.into_iter();
            // Each answer takes trips, so as many repositories as are still wanted are asked about at once.
            while lists.len() < enough && files.len() > 0 {
                let mut is_new = |file: &FileId| tried.insert(file.repository);
                let next = files.by_ref().filter(&mut is_new).take(enough - lists.len());
                let list = async |file @ FileId { repository: other, .. }| {
                    let (may, beside) =
                        futures::join!(may_read(other), self.of_like_size(other.key(), size));
                    let beside = beside.into_iter().filter(|it| *it != file);
                    may.then(|| Vec::from_iter([file].into_iter().chain(beside)))
                };
                let asked = Vec::from_iter(next.map(list));
                lists.extend(join_all(asked).await.into_iter().flatten());
            }
        }
        let in_turn = (0..FOREIGN_RELATIVES)
            .flat_map(|age| lists.iter().filter_map(move |files| files.get(age)));
        in_turn.take(FOREIGN_RELATIVES).copied().collect()
    }

    /// The files under some marks: first the oldest public one of each, and then the newest.
    async fn marked(&self, marks: &[Hash]) -> Vec<FileId> {
        let hints = self.hints(marks).await;
        let hints = hints.iter().flatten().map(|hint| &hint.value);
        let oldest = hints.clone().filter_map(|hint| hint.oldest_public);
        let newest = hints.flat_map(|hint| hint.places.iter().copied());
        oldest.chain(newest).map(|(file, _)| file).collect()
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

/// The same for the public files from which files of a size class have lately been derived.
fn base_mark(class: u64) -> Hash {
    Hash::of_chunk(format!("bases of size class {class}").as_bytes())
}

/// The same for files of almost exactly one length, in steps of [`LENGTH_STEP_BYTES`].
fn length_mark(step: u64) -> Hash {
    Hash::of_chunk(format!("files of length step {step}").as_bytes())
}

/// How unlike two sizes are, in steps so coarse that a changed header makes no difference.
pub(crate) fn distance(size: u64, other: u64) -> u64 {
    (size.abs_diff(other) / (size / 64).max(1))
        .checked_ilog2()
        .map_or(0, |steps| u64::from(steps) + 1)
}
