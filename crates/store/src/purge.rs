//! Permanent deletion of files, and how a commit makes sure that none of its files was purged.
//!
//! Invariant (saved): a commit takes effect only if no purge came between its seeing its roots and
//! its own transaction, so it never names a file that had already gone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Keys, MAX_OPERATIONS, Record, Transaction, Version};
use tessera_runtime::Timestamp;

use crate::commit_priority::{Queue, Way};
use crate::{Claimed, Error, FileHashAlias, FileId, RepositoryId, Result, Retired, Root, Store};

/// The least by which a file's root or tombstone is dated after the one that it replaces.
pub(crate) const TICK: Duration = Duration::from_millis(1);

/// Rewritten whenever the set of a repository's purged files changes, or healing gives a file another hash.
///
/// While its version stands, a root once seen is still there with that hash, and so may be cached.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Purges;

impl Record for Purges {
    const TABLE: &'static str = tessera_metadata::table!("purges", WithRepository(Unmanaged));
}

/// Rewritten by every prune. A tag is made on condition of its version (`models/prune.pml`).
#[derive(Serialize, Deserialize)]
pub struct Prunes;

impl Record for Prunes {
    const TABLE: &'static str = tessera_metadata::table!("prunes", WithRepository(Left));
}

/// Why a file was purged, which decides what its commits show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PurgeKind {
    /// A tombstone from before format level five does not say. No listing shows its file.
    Unstated,
    /// Somebody named the file, so that it would vanish. No listing shows it.
    ByHash,
    /// A rule took it to make room. Its commits still list it, and a download says why it fails.
    Prune,
}

/// The tombstone of a purged file. It keeps migration from importing the file again, and goes when
/// a user uploads the file anew, or the operator undeletes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Purged {
    /// When the file was purged.
    pub at: Timestamp,
    /// Why.
    pub kind: PurgeKind,
}

impl Record for Purged {
    const TABLE: &'static str = tessera_metadata::table!("purged", WithRepository(Rebuilt));
    const VISIBLE: bool = true;
}

impl Purged {
    /// How many files one transaction purges. Each takes three writes, and may have a fence.
    pub const AT_ONCE: usize = MAX_OPERATIONS / 5;

    /// The key of a file's tombstone.
    pub fn key(repository: RepositoryId, sha256: &Sha256) -> Key<Self> {
        repository.key().with(sha256.as_bytes())
    }

    /// The file whose tombstone has this key.
    pub fn file_in(key: &Key<Self>) -> Sha256 {
        Sha256::from_bytes(*key.suffix().last_chunk().expect("the key ends with a hash"))
    }
}

/// Marks a file that has been purged, and may have come back. It is written just before the return,
/// and stays. Any other file that is present now was never hidden.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Returned;

impl Record for Returned {
    const TABLE: &'static str = tessera_metadata::table!("returned", WithRepository(Moved));
    const REPEATABLE: bool = true;
}

impl Returned {
    fn key(repository: RepositoryId, sha256: &Sha256) -> Key<Self> {
        repository.key().with(sha256.as_bytes())
    }
}

/// Some roots as they were read, with the version of `Purges` by which a transaction can require that they
/// still exist.
#[derive(Clone, Debug)]
pub struct ObservedRoots {
    /// The roots, in the order asked.
    pub roots: Vec<Option<Root>>,
    repository: RepositoryId,
    purges: Option<Version>,
}

/// The dates of the tombstones that are copies. The others are dated now.
type Dates = BTreeMap<Sha256, Timestamp>;

type WitnessKeys = (Key<Purges>, Vec<Key<Root>>);

impl ObservedRoots {
    /// The most files for [`Self::keys`]. It leaves room for a few other keys in the same call.
    pub const FILES_IN_ONE_READ: usize = MAX_OPERATIONS / 2;

    /// What to read at one instant, for a caller who has other records of the partition to read too.
    pub fn keys(repository: RepositoryId, files: &[Sha256]) -> WitnessKeys {
        (repository.key(), files.iter().map(|sha256| Root::key(repository, sha256)).collect())
    }

    /// The witness that the records under [`Self::keys`] amount to.
    pub fn read(repository: RepositoryId, (purges, roots): <WitnessKeys as Keys>::Records) -> Self {
        let roots = roots.into_iter().map(|root| root.map(|root| root.value)).collect();
        Self { roots, repository, purges: purges.map(|purges| purges.version) }
    }

    /// Makes `transaction` conflict if anything was purged since the roots were seen.
    pub fn require(&self, transaction: &mut Transaction) {
        transaction.require(&self.repository.key::<Purges>(), self.purges);
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// Reads the roots that a commit is about to name.
    pub async fn witness_roots(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
    ) -> Result<ObservedRoots> {
        let (first, rest) = files.split_at(files.len().min(ObservedRoots::FILES_IN_ONE_READ));
        let found = self.metadata().get_together(ObservedRoots::keys(repository, first)).await?;
        let mut witness = ObservedRoots::read(repository, found);
        witness.roots.extend(self.roots(repository, rest).await?);
        Ok(witness)
    }

    /// Removes files for good, whether or not they have roots yet. The collector frees their space.
    pub async fn purge(&self, repository: RepositoryId, files: &[Sha256]) -> Result<()> {
        self.purge_as(repository, files, PurgeKind::ByHash).await
    }

    /// The same, with tombstones of this kind.
    pub async fn purge_as(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
        kind: PurgeKind,
    ) -> Result<()> {
        self.purge_dated(repository, files, (kind, &Dates::new())).await
    }

    async fn purge_dated(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
        tombstones: (PurgeKind, &Dates),
    ) -> Result<()> {
        let mut files = files.to_vec();
        files.sort_unstable();
        files.dedup();
        for batch in files.chunks(Purged::AT_ONCE) {
            self.patiently(|| self.purge_batch(repository, batch, tombstones)).await?;
        }
        Ok(())
    }

    /// Purges these files in a copy, each with the kind and the date of the tombstone that its `source` has.
    /// By that date, a restore sees that an upload to the copy undoes the purge.
    pub async fn purge_like(
        &self,
        source: RepositoryId,
        copy: RepositoryId,
        files: &[Sha256],
    ) -> Result<()> {
        let (theirs, ours) =
            (self.tombstones(source, files).await?, self.purge_kinds(copy, files).await?);
        let dates = files.iter().zip(&theirs).filter_map(|it| Some((*it.0, it.1.as_ref()?.at)));
        let dates = Dates::from_iter(dates);
        let theirs = Vec::from_iter(theirs.into_iter().map(|it| Some(it?.kind)));
        for kind in [PurgeKind::Unstated, PurgeKind::ByHash, PurgeKind::Prune] {
            let is_due = |&at: &usize| {
                ours[at] != Some(kind)
                    && theirs[at].or(ours[at]).unwrap_or(PurgeKind::ByHash) == kind
            };
            let due = Vec::from_iter((0..files.len()).filter(is_due).map(|at| files[at]));
            self.purge_dated(copy, &due, (kind, &dates)).await?;
        }
        Ok(())
    }

    /// Purges at most [`Purged::AT_ONCE`] files, unless one of `fences` has lost its version. Returns whether it did.
    /// It fails if the repository has been deleted, since an undelete would bring the files back.
    ///
    /// Whoever tries again gives the same `queue`. The commits that a purge waits for can break its
    /// fences, so if each try had to wait anew, each could fail.
    pub async fn purge_behind<R: Record>(
        &self,
        repository: RepositoryId,
        (files, kind): (&[Sha256], PurgeKind),
        fences: &[(Key<R>, Option<Version>)],
        queue: &Queue,
    ) -> Result<bool> {
        let (keys, versions): (Vec<_>, Vec<_>) = fences.iter().cloned().unzip();
        self.patiently(|| async {
            while let Some(mut transaction) =
                self.purging_from(queue, repository, files, (kind, &Dates::new())).await?
            {
                fences.iter().for_each(|(key, version)| transaction.require(key, *version));
                if self.commit(transaction).await?.is_some() {
                    return Ok(true);
                }
                let now = self.metadata().get_many(&keys).await?;
                if !now.iter().map(|it| Some(it.as_ref()?.version)).eq(versions.iter().copied()) {
                    return Ok(false);
                }
            }
            Err(Error::Retired)
        })
        .await
    }

    /// Makes those of these files' tombstones that are [`PurgeKind::Unstated`] say what took them. The repository may be
    /// a deleted one. A tombstone that changes meanwhile can keep others as they are, until the next call.
    pub async fn restate(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
        kind: PurgeKind,
    ) -> Result<()> {
        for batch in files.chunks(MAX_OPERATIONS) {
            let keys = Vec::from_iter(batch.iter().map(|sha256| Purged::key(repository, sha256)));
            let unstated = keys.iter().zip(self.metadata().get_many(&keys).await?).filter_map(
                |(key, found)| {
                    Some((key, found.filter(|it| it.value.kind == PurgeKind::Unstated)?))
                },
            );
            for some in Vec::from_iter(unstated).chunks(Purged::AT_ONCE) {
                let mut transaction = Transaction::new(repository.partition());
                if kind == PurgeKind::Prune {
                    transaction.put(&repository.key(), &Prunes);
                }
                for (key, seen) in some {
                    transaction.require(key, Some(seen.version));
                    transaction.put(key, &Purged { kind, ..seen.value });
                }
                let _left_to_the_next_call_if_it_conflicts = self.commit(transaction).await?;
            }
        }
        Ok(())
    }

    /// Gives a tombstone to each of these files that has no root. One that is uploaded meanwhile stays.
    pub async fn purge_unless_stored(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
    ) -> Result<()> {
        for batch in Vec::from_iter(BTreeSet::from_iter(files.to_vec())).chunks(Purged::AT_ONCE) {
            let queue = Queue::default();
            loop {
                let roots = batch.iter().zip(self.roots(repository, batch).await?);
                let absent = Vec::from_iter(roots.filter(|it| it.1.is_none()).map(|it| *it.0));
                let fences = absent.iter().map(|sha256| (Root::key(repository, sha256), None));
                match self
                    .purge_behind(
                        repository,
                        (&absent, PurgeKind::ByHash),
                        &Vec::from_iter(fences),
                        &queue,
                    )
                    .await
                {
                    Ok(true) => break,
                    Ok(false) => {}
                    Err(Error::Retired) => return self.require_deleted(repository).await,
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }

    /// Purges these files, but for those that are `spared` for their roots, which it returns. Only a
    /// root that is absent or inline is held to what it was, since an object stays one.
    pub async fn purge_except(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
        spared: impl Fn(&Root) -> bool,
    ) -> Result<Vec<(Sha256, Root)>> {
        let mut left = Vec::new();
        for batch in Vec::from_iter(BTreeSet::from_iter(files.to_vec())).chunks(Purged::AT_ONCE) {
            let keys = Vec::from_iter(batch.iter().map(|sha256| Root::key(repository, sha256)));
            let queue = Queue::default();
            loop {
                let read = || async { Ok::<_, Error>(self.metadata().get_many(&keys).await?) };
                let (mut going, mut staying, mut fences) = (Vec::new(), Vec::new(), Vec::new());
                for (&sha256, root) in batch.iter().zip(self.patiently(read).await?) {
                    match root {
                        Some(root) if spared(&root.value) => staying.push((sha256, root.value)),
                        Some(root) if !root.value.inline => going.push(sha256),
                        _ => {
                            going.push(sha256);
                            fences
                                .push((Root::key(repository, &sha256), root.map(|it| it.version)));
                        }
                    }
                }
                if going.is_empty()
                    || self
                        .purge_behind(repository, (&going, PurgeKind::ByHash), &fences, &queue)
                        .await?
                {
                    left.extend(staying);
                    break;
                }
            }
        }
        Ok(left)
    }

    async fn purge_batch(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
        tombstones: (PurgeKind, &Dates),
    ) -> Result<()> {
        // If it has been deleted, that has done it, and tombstones would never be cleared.
        while let Some(transaction) =
            self.purging_from(&Queue::default(), repository, files, tombstones).await?
        {
            if self.commit(transaction).await?.is_some() {
                break;
            }
        }
        Ok(())
    }

    /// A transaction that purges these files, with up to three writes for each. `None` if the
    /// repository has been deleted. It waits for any commit that has claimed to go next.
    pub async fn purging(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
    ) -> Result<Option<Transaction>> {
        self.purging_from(&Queue::default(), repository, files, (PurgeKind::ByHash, &Dates::new()))
            .await
    }

    async fn purging_from(
        &self,
        queue: &Queue,
        repository: RepositoryId,
        files: &[Sha256],
        (kind, dates): (PurgeKind, &Dates),
    ) -> Result<Option<Transaction>> {
        let (fence, retired) = (repository.key::<Purges>(), repository.key::<Retired>());
        let claims = repository.key::<Claimed>();
        let mut transaction = Transaction::new(repository.partition());
        let seen = loop {
            let keys = (&fence, &claims, &retired);
            let (seen, claimed, None) = self.metadata().get_together(keys).await? else {
                return self.require_deleted(repository).await.map(|()| None);
            };
            let way = match claimed {
                Some(_) => self.give_way_to_all(repository, queue).await?,
                None => Way::Clear,
            };
            match way {
                Way::Clear => transaction.require(&claims, claimed.map(|claimed| claimed.version)),
                Way::Given => continue,
                Way::Forced => {}
            }
            break seen;
        };
        self.require_alive(&mut transaction, repository);
        // Conditional, so that a lost attempt cannot land later and take a new upload with it.
        transaction.require(&fence, seen.map(|purges| purges.version));
        transaction.put(&fence, &Purges);
        if kind == PurgeKind::Prune {
            transaction.put(&repository.key(), &Prunes);
        }
        let keys = Vec::from_iter(files.iter().map(|sha256| Purged::key(repository, sha256)));
        let tombstones = self.metadata().get_many(&keys).err_into();
        let (roots, tombstones) = futures::try_join!(self.roots(repository, files), tombstones)?;
        for file_hash in roots.iter().flatten().map(|root| root.file_hash).collect::<BTreeSet<_>>()
        {
            transaction.delete(&FileHashAlias::key(repository, &file_hash));
        }
        for ((sha256, key), (root, tombstone)) in
            files.iter().zip(&keys).zip(roots.iter().zip(tombstones))
        {
            // A restore orders a file's purges and returns by these times, whichever nodes made them.
            let earlier = root.as_ref().map(|it| it.created).max(tombstone.map(|it| it.value.at));
            let at = dates.get(sha256).copied().unwrap_or_else(Timestamp::now);
            let at = at.max(earlier.unwrap_or_default() + TICK);
            transaction.delete(&Root::key(repository, sha256));
            transaction.put(key, &Purged { at, kind });
        }
        Ok(Some(transaction))
    }

    /// A version that changes with every purge in the repository. There is none before the first.
    pub async fn purges_version(&self, repository: RepositoryId) -> Result<Option<Version>> {
        Ok(self.metadata().get(&repository.key::<Purges>()).await?.map(|purges| purges.version))
    }

    /// Call it before a file's tombstone gives way to a root.
    pub(crate) async fn mark_return(&self, file: FileId) -> Result<()> {
        let mut transaction = Transaction::new(file.repository.partition());
        self.require_alive(&mut transaction, file.repository);
        transaction.put(&Returned::key(file.repository, &file.sha256), &Returned);
        // It conflicts only if the repository has gone, and then so does the return.
        self.patiently(|| self.commit(transaction.clone())).await.map(drop)
    }

    /// Which of these files are marked as [`Returned`].
    pub async fn have_returned(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
    ) -> Result<Vec<bool>> {
        let keys = Vec::from_iter(files.iter().map(|sha256| Returned::key(repository, sha256)));
        Ok(self.metadata().get_many(&keys).await?.iter().map(Option::is_some).collect())
    }

    /// For each of these files that is marked as [`Returned`], the version of its root or tombstone.
    /// While that stands, it has neither gone nor come back.
    pub async fn versions_of_returned(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
    ) -> Result<Vec<Version>> {
        let marks = files.iter().zip(self.have_returned(repository, files).await?);
        let returned = Vec::from_iter(marks.filter_map(|(sha256, has)| has.then_some(*sha256)));
        let mut versions = Vec::new();
        for batch in returned.chunks(MAX_OPERATIONS / 2) {
            let keys =
                batch.iter().map(|it| (Root::key(repository, it), Purged::key(repository, it)));
            let keys: (Vec<_>, Vec<_>) = keys.unzip();
            let (roots, tombstones) = self.metadata().get_together(keys).await?;
            versions.extend(roots.into_iter().zip(tombstones).filter_map(|(root, tombstone)| {
                root.map(|root| root.version).or(tombstone.map(|tombstone| tombstone.version))
            }));
        }
        Ok(versions)
    }

    /// The kind of each file's tombstone, if it has one.
    pub async fn purge_kinds(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
    ) -> Result<Vec<Option<PurgeKind>>> {
        let tombstones = self.tombstones(repository, files).await?;
        Ok(tombstones.into_iter().map(|found| Some(found?.kind)).collect())
    }

    /// Each file's tombstone, if it has one.
    pub async fn tombstones(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
    ) -> Result<Vec<Option<Purged>>> {
        let keys: Vec<_> = files.iter().map(|sha256| Purged::key(repository, sha256)).collect();
        let found = self.metadata().get_many(&keys).await?;
        Ok(found.into_iter().map(|found| Some(found?.value)).collect())
    }

    /// Which of these files have been purged, and not uploaded again since.
    pub async fn purged(&self, repository: RepositoryId, files: &[Sha256]) -> Result<Vec<bool>> {
        Ok(self.purge_kinds(repository, files).await?.iter().map(Option::is_some).collect())
    }

    /// The same, but as of one instant however many they are.
    pub async fn purged_at_one_instant(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
    ) -> Result<Vec<bool>> {
        if files.len() <= MAX_OPERATIONS {
            return self.purged(repository, files).await;
        }
        let (mut present, mut pages) = (BTreeSet::from_iter(files), self.all_purged(repository));
        while let Some(page) = pages.try_next().await? {
            page.iter().for_each(|sha256| _ = present.remove(sha256));
        }
        Ok(files.iter().map(|sha256| !present.contains(sha256)).collect())
    }

    /// Every file that was purged at one instant before the first page, in order.
    pub fn all_purged(&self, repository: RepositoryId) -> BoxStream<'_, Result<Vec<Sha256>>> {
        let pages = self.metadata().keys_at_one_instant(&repository.key::<Purged>());
        pages.map_ok(|keys| keys.iter().map(Purged::file_in).collect()).err_into().boxed()
    }
}
