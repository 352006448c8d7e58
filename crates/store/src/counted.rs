//! Roots that count the keys which name them, for repositories without history (`models/roots.pml`).
//!
//! Invariant (reachable): a count changes in the transaction that changes a key, on condition of the count
//! and the root as they were read, and the root goes only when its count reaches zero.
//!
//! Invariant (saved): an upload that was acknowledged without a key counts as one until it gets one.
//! Clients also upload files that have keys already, and then commit nothing. A timer ends only those.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, Stream, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, MAX_OPERATIONS, Partition, Record, Transaction, Versioned};
use tessera_runtime::{Timestamp, fault};

use crate::manifest::Draft;
use crate::upload::Secured;
use crate::write::EMBEDDED_BYTES;
use crate::{
    Error, FileHashAlias, FileId, Origin, Purged, Remains, RepositoryId, Reservation, Result, Root,
    Store,
};

/// Marks a repository whose roots are counted. It is written with the repository, and never changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Counted;

impl Record for Counted {
    const TABLE: &'static str = tessera_metadata::table!("counted", WithRepository(Unmanaged));
}

/// A root's reference count: its keys, and its uploads that have no key yet. It outlasts a purge, as the keys
/// do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    /// The keys that name the file.
    pub keys: u64,
    /// Its acknowledged uploads that have no key yet.
    pub uploads: u64,
    /// When the last upload was acknowledged.
    pub uploaded_at: Timestamp,
    /// Whether any key has named it.
    pub was_named: bool,
}

impl Record for Count {
    const TABLE: &'static str = tessera_metadata::table!("root-count", WithRepository(Unmanaged));
}

impl Count {
    /// The key of a file's count.
    pub fn key(file: FileId) -> Key<Self> {
        file.repository.key().with(file.sha256)
    }

    /// Makes the `transaction` that writes a root count one more upload.
    pub(crate) fn add_upload(
        transaction: &mut Transaction,
        file: FileId,
        seen: Option<&Versioned<Self>>,
        had_root: bool,
    ) {
        let count = Self::require(transaction, file, seen, had_root);
        let count = Self { uploads: count.uploads + 1, uploaded_at: Timestamp::now(), ..count };
        transaction.put(&Self::key(file), &count);
    }

    /// Ends the uploads of a partition's files that have had keys, if the last of them `is_idle`.
    pub async fn end_needless_uploads(
        store: &Store,
        partition: Partition,
        is_idle: impl Fn(Timestamp) -> bool,
    ) -> Result<()> {
        let mut counts = store.metadata().scan_all(Key::<Self>::new(partition));
        while let Some((key, Versioned { value: count, version })) = counts.try_next().await? {
            if count.uploads > 0 && count.was_named && is_idle(count.uploaded_at) {
                let (repository, sha256) = Root::identify(&Key::new(partition).with(key.suffix()));
                let ending = Recount { ended_uploads: count.uploads, ..Recount::default() };
                let mut as_read = Transaction::new(partition);
                as_read.require(&key, Some(version));
                // After a conflict or a failure, the next collection looks again.
                let roots = CountedRoots::new(store, repository);
                roots.commit(as_read, &[(sha256, ending)].into()).await.ok();
            }
        }
        Ok(())
    }

    /// Makes `transaction` depend on the count that was `seen`, and returns it.
    fn require(
        transaction: &mut Transaction,
        file: FileId,
        seen: Option<&Versioned<Self>>,
        has_root: bool,
    ) -> Self {
        transaction.require(&Self::key(file), seen.map(|seen| seen.version));
        let count = seen.map(|seen| seen.value).unwrap_or_default();
        // A purge ends the uploads that were waiting.
        Self { uploads: if has_root { count.uploads } else { 0 }, ..count }
    }
}

/// A record that a root was removed with its last key. The collector moves this to the file log, by which a
/// restore tells a deleted file from a lost one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dropped {
    /// The file.
    pub file: FileId,
    /// When its root went.
    pub at: Timestamp,
}

impl Record for Dropped {
    const TABLE: &'static str = tessera_metadata::table!("dropped-root", WithRepository(Unmanaged));
    const REPEATABLE: bool = true;
}

/// A file that is stored, pinned and checked, and waits for its key.
#[derive(Clone, Debug)]
pub struct PinnedFile {
    pub(crate) sha256: Sha256,
    pub(crate) secured: Secured,
}

impl PinnedFile {
    /// The hash that its bytes were seen to have.
    pub fn sha256(&self) -> Sha256 {
        self.sha256
    }

    /// The same file for a migration, which no quota refuses.
    pub fn beyond_any_quota(mut self) -> Self {
        self.secured.has_room = true;
        self
    }

    /// Its length in bytes.
    pub fn size(&self) -> u64 {
        self.secured.root.size
    }
}

/// The change that one transaction makes to one file's reference count.
#[derive(Clone, Copy, Default)]
pub struct Recount<'a> {
    /// How many keys come to name it.
    pub gained: u64,
    /// How many cease to.
    pub lost: u64,
    /// Its bytes, if they have just been stored. Otherwise it can gain keys only if it has a root.
    pub pinned: Option<&'a PinnedFile>,
    /// How many uploads cease to wait for a key.
    pub ended_uploads: u64,
    /// Whether a commit id may have shown it under a key that it loses.
    pub was_shown: bool,
}

/// The roots of one repository that is [`Counted`].
#[derive(Clone)]
pub struct CountedRoots {
    store: Store,
    repository: RepositoryId,
}

#[tessera_runtime::boxed]
impl CountedRoots {
    /// Those of this repository.
    pub fn new(store: &Store, repository: RepositoryId) -> Self {
        Self { store: store.clone(), repository }
    }

    /// Stores a file of this `size`, which probably resembles the files `like`.
    pub async fn write<E>(
        &self,
        size: u64,
        like: Vec<Sha256>,
        body: impl Stream<Item = Result<Bytes, E>> + Send,
    ) -> Result<PinnedFile>
    where
        E: Into<Box<dyn std::error::Error + Send + Sync>> + Send,
    {
        self.write_as(Origin::User, size, like, body).await
    }

    /// The same for a user, or for migration, whose bytes no quota refuses.
    pub async fn write_as<E>(
        &self,
        origin: Origin,
        size: u64,
        like: Vec<Sha256>,
        body: impl Stream<Item = Result<Bytes, E>> + Send,
    ) -> Result<PinnedFile>
    where
        E: Into<Box<dyn std::error::Error + Send + Sync>> + Send,
    {
        let records = self.store.new_upload(self.repository).charged(origin != Origin::Import);
        let (sha256, secured) = self.store.write_secured(records, size, like, body).await?;
        Ok(PinnedFile { sha256, secured })
    }

    /// Shares the chunks of another repository's file, once they have been read back. That is done
    /// whatever the settings say, so that no file can move past a bucket's `verify` unread.
    pub async fn copy(&self, FileId { repository: from, sha256 }: FileId) -> Result<PinnedFile> {
        let store = &self.store;
        let source = store.patiently(|| store.root(from, &sha256)).await?;
        let source = source.ok_or(Error::NoRoot { sha256 })?;
        fault::gate("copy-after-source").await;
        let files = stream::iter([Ok((sha256, source.clone()))]);
        store.inspect_sources(from, self.repository, files).boxed().await?;
        let draft = Draft::of(Root { created: Timestamp::now(), ..source });
        let (upload, draft) =
            (store.new_upload(self.repository), Draft { is_a_copy: true, ..draft });
        Ok(PinnedFile { sha256, secured: upload.secure(draft).await? })
    }

    /// Mends the root that has this file's hash, if there still is one. No key or count changes.
    pub async fn heal(&self, file: PinnedFile) -> Result<()> {
        let key = Root::key(self.repository, &file.sha256);
        let files = [(file.sha256, Recount { pinned: Some(&file), ..Recount::default() })].into();
        let heal = || async {
            while let Some(root) = self.store.metadata().get(&key).await? {
                // Otherwise this would undo a purge.
                let mut as_read = Transaction::new(key.partition());
                as_read.require(&key, Some(root.version));
                if self.commit(as_read, &files).await? {
                    return Ok(true);
                }
            }
            Ok::<_, Error>(false)
        };
        let is_healed = self.store.patiently(heal).await;
        if !matches!(is_healed, Ok(true)) {
            self.abandon(file.clone()).await;
        }
        is_healed.map(drop)
    }

    /// Gives up a file that will get no key.
    pub async fn abandon(&self, file: PinnedFile) {
        file.secured.abandon().await;
    }

    /// Commits `keys` together with the counts and roots that follow. Returns `false` after a conflict.
    pub async fn commit(
        &self,
        keys: Transaction,
        files: &BTreeMap<Sha256, Recount<'_>>,
    ) -> Result<bool> {
        self.commit_with(keys, None, files).await
    }

    /// The same, with `spare` writes that are left out if the transaction has no room for them.
    pub async fn commit_with(
        &self,
        mut keys: Transaction,
        spare: Option<&Transaction>,
        files: &BTreeMap<Sha256, Recount<'_>>,
    ) -> Result<bool> {
        let recounts = Vec::from_iter(
            files.iter().map(|(sha256, it)| async { self.recount(*sha256, it, &mut 0).await }),
        );
        let recounts = match try_join_all(recounts).await {
            Err(Error::OverQuota { .. }) if files.len() > 1 => {
                self.recount_in_turn(files).boxed().await?
            }
            recounts => recounts?,
        };
        let (recounts, mut rooms): (Vec<_>, Vec<_>) = recounts.into_iter().unzip();
        recounts.iter().for_each(|recount| keys.include(recount));
        self.store.require_alive(&mut keys, self.repository);
        if let Some(spare) =
            spare.filter(|it| keys.operations() + it.operations() <= MAX_OPERATIONS)
        {
            keys.include(spare);
        }
        fault::gate("keys-before-commit").await;
        rooms.iter_mut().for_each(Reservation::stake);
        let is_committed = self.store.commit(keys).await?.is_some();
        join_all(rooms.into_iter().map(|room| room.settle(is_committed))).await;
        if is_committed && files.values().any(|file| file.gained > 0) {
            // The keys stand, so a failure must not look as if it could be repeated.
            self.store.exclude_clones().await.map_err(|_| tessera_metadata::Error::Unsettled)?;
        }
        Ok(is_committed)
    }

    /// Begins with the files that gain no key, so that the others can have the room of those that go.
    async fn recount_in_turn(
        &self,
        files: &BTreeMap<Sha256, Recount<'_>>,
    ) -> Result<Vec<(Transaction, Reservation)>> {
        let (mut files, mut recounts, mut freed_bytes) = (Vec::from_iter(files), Vec::new(), 0);
        files.sort_by_key(|(_, change)| change.gained);
        for (sha256, change) in files {
            recounts.push(self.recount(*sha256, change, &mut freed_bytes).await?);
        }
        Ok(recounts)
    }

    /// A root that goes adds to `freed_bytes`, and a new one takes its room from those first.
    async fn recount(
        &self,
        sha256: Sha256,
        change: &Recount<'_>,
        freed_bytes: &mut u64,
    ) -> Result<(Transaction, Reservation)> {
        let Self { store, repository } = self;
        let (file, key) =
            (FileId { repository: *repository, sha256 }, Root::key(*repository, &sha256));
        let secured = change.pinned.map(|pinned| &pinned.secured);
        let (snapshot, pins) = store.snapshot(file, secured.map(Secured::pin_keys)).await?;
        if snapshot.is_deleted {
            return Err(Error::Retired);
        }
        let (mut transaction, room) = match secured.zip(pins) {
            Some((secured, pins)) if !secured.is_pinned_by(&pins) => {
                return Err(Error::UploadEnded);
            }
            Some((secured, _)) if *freed_bytes > 0 && !snapshot.has_root() => {
                let reused = secured.root.size.min(*freed_bytes);
                *freed_bytes -= reused;
                let room = store
                    .reserve(*repository, &[(secured.root.size - reused, Some(sha256))])
                    .await?;
                let mut secured = secured.clone();
                secured.has_room = true;
                let rooting = secured.root_transaction(file, Origin::User, &snapshot);
                (rooting.boxed().await?.0, room)
            }
            Some((secured, _)) => {
                let rooting = secured.root_transaction(file, Origin::User, &snapshot);
                rooting.boxed().await.map(|(transaction, _, room)| (transaction, room))?
            }
            None if change.gained > 0 && !snapshot.has_root() => {
                return Err(Error::NoRoot { sha256 });
            }
            None => (Transaction::new(repository.partition()), Reservation::default()),
        };
        transaction.require(&key, snapshot.earlier.as_ref().map(|root| root.version));
        let before =
            Count::require(&mut transaction, file, snapshot.count.as_ref(), snapshot.has_root());
        // The keys were read earlier. If they are out of date, the transaction will conflict.
        let count = Count {
            keys: (before.keys + change.gained).saturating_sub(change.lost),
            uploads: before.uploads.saturating_sub(change.ended_uploads),
            was_named: true,
            ..before
        };
        let (at, earlier) = (Timestamp::now(), snapshot.earlier.map(|it| it.value));
        // These hold the bytes themselves, so they are kept only for readers at a commit id.
        if let Some(root) =
            earlier.as_ref().filter(|it| change.was_shown && it.manifest.is_embedded())
        {
            Remains { sha256, root: root.clone(), purged_at: Some(at) }
                .put(&mut transaction, *repository);
        }
        if count.keys + count.uploads > 0 {
            transaction.put(&Count::key(file), &count);
            return Ok((transaction, room));
        }
        transaction.delete(&Count::key(file));
        if let Some(root) = earlier {
            *freed_bytes += root.size;
            transaction.delete(&key);
            if !root.manifest.is_embedded() {
                transaction.put(&repository.key().with(sha256), &Dropped { file, at });
                Remains { sha256, root, purged_at: Some(at) }.put(&mut transaction, *repository);
            } else if !change.was_shown {
                // If another key has left remains, the alias goes with those.
                let place = Remains::key(*repository, &sha256);
                let remains = store.metadata().get(&place).await?.map(|it| it.version);
                transaction.require(&place, remains);
                if remains.is_none() {
                    transaction.delete(&FileHashAlias::key(*repository, &root.file_hash));
                }
            }
        }
        Ok((transaction, room))
    }

    /// What each file can be read from: its root, or the remains that its last key left.
    pub async fn readable(&self, files: &[Sha256]) -> Result<Vec<Option<Root>>> {
        let mut roots = self.store.roots(self.repository, files).await?;
        let mut rootless = Vec::from_iter(files.iter().zip(&mut roots).filter(|it| it.1.is_none()));
        for some in rootless.chunks_mut(MAX_OPERATIONS / 3) {
            let places = Vec::from_iter(some.iter().map(|(sha256, _)| self.places_of(sha256)));
            let records = self.store.metadata().get_together(places).await?;
            for ((_, readable), (root, purged, remains)) in some.iter_mut().zip(records) {
                let remains = remains.filter(|_| purged.is_none()).map(|it| it.value.root);
                **readable = root.map(|it| it.value).or(remains);
            }
        }
        Ok(roots)
    }

    /// Drops the remains that hold a small file's bytes, if it lost its key at a time that `is_old`.
    pub async fn forget(
        &self,
        (sha256, size): (Sha256, u64),
        is_old: fn(Timestamp) -> bool,
    ) -> Result<()> {
        if size <= EMBEDDED_BYTES
            && let (_, None, Some(remains)) =
                self.store.metadata().get_together(self.places_of(&sha256)).await?
            && remains.value.root.manifest.is_embedded()
            && remains.value.purged_at.is_some_and(is_old)
        {
            self.store.drop_remains(self.repository, remains).await?;
        }
        Ok(())
    }

    fn places_of(&self, sha256: &Sha256) -> (Key<Root>, Key<Purged>, Key<Remains>) {
        let repository = self.repository;
        (
            Root::key(repository, sha256),
            Purged::key(repository, sha256),
            Remains::key(repository, sha256),
        )
    }

    /// Pins a file again after [`Error::UploadEnded`], or in a pack after [`Error::NeedsPack`].
    pub async fn pin_again(&self, file: &PinnedFile) -> Result<PinnedFile> {
        let (upload, draft) =
            (self.store.new_upload(self.repository), Draft::packed(file.secured.root.clone())?);
        let mut secured = upload.secure(draft).await?;
        secured.has_room = file.secured.has_room;
        Ok(PinnedFile { sha256: file.sha256, secured })
    }
}
