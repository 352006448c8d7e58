//! Step 3: makes a root, on condition that its pins still stand.
//!
//! Every root is made here or in `inline_roots.rs`.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Keys, Transaction, Version, Versioned};
use tessera_runtime::ErrorKind;
use tokio::time::{Instant, timeout};

use super::checked::RECENT;
use super::{Origin, Secured, version_of};
use crate::advertise::Novelty;
use crate::manifest::Draft;
use crate::purge::TICK;
use crate::quota::Reservation;
use crate::{
    Count, Counted, Error, FileHashAlias, FileId, Pin, Purged, Purges, Recent, Result, Retired,
    Root, Store, UploadedAgain,
};

/// How often a file is secured if a timer keeps ending its upload.
const MAX_SECURINGS: usize = 3;
/// git-lfs waits 30 s after its last byte, so an earlier copy of its file is read for no longer.
const LONGEST_INSPECTION: Duration = Duration::from_secs(10);
/// An upload that has more pins drops the rest afterwards.
pub(crate) const PINS_DROPPED_WITH_A_ROOT: usize = 256;

/// The records on which the making of a root depends, as they were at one moment of its request.
pub(crate) struct RootSnapshot {
    pub(crate) earlier: Option<Versioned<Root>>,
    purged: Option<Versioned<Purged>>,
    pub(crate) is_deleted: bool,
    pub(crate) recent: Option<Versioned<Recent>>,
    is_counted: bool,
    pub(crate) count: Option<Versioned<Count>>,
    at: Instant,
}

impl RootSnapshot {
    pub(crate) fn has_root(&self) -> bool {
        self.earlier.is_some()
    }

    /// That of a new file of this size.
    pub(crate) fn novelty(&self, size: u64) -> Novelty {
        Novelty::of(self.recent.as_ref().map_or(&Recent::default(), |recent| &recent.value), size)
    }

    fn versions(&self) -> (Option<Version>, Option<Version>) {
        (version_of(&self.earlier), version_of(&self.purged))
    }
}

/// What a writer has at hand that lets [`Secured::make_root`] make fewer calls.
#[derive(Default)]
pub(crate) struct Ending {
    /// What it read when it began.
    pub(crate) snapshot: Option<RootSnapshot>,
    /// Deletions in the repository's partition, which are made together with the root.
    pub(crate) tidying: Option<Transaction>,
}

#[tessera_runtime::boxed]
impl Store {
    /// Reads what [`Secured::make_root`] needs, and with it any `others` of the same partition.
    pub(crate) async fn snapshot<K: Keys>(
        &self,
        file: FileId,
        others: K,
    ) -> Result<(RootSnapshot, K::Records)> {
        let (FileId { repository, sha256 }, at) = (file, Instant::now());
        let (root, tombstone) = (Root::key(repository, &sha256), Purged::key(repository, &sha256));
        let of_file = (root, tombstone, Count::key(file));
        let of_repository =
            (repository.key::<Retired>(), repository.key::<Recent>(), repository.key::<Counted>());
        let ((earlier, purged, count), (retired, recent, counted), others) =
            self.metadata().get_together((of_file, of_repository, others)).await?;
        let (is_deleted, is_counted) = (retired.is_some(), counted.is_some());
        Ok((RootSnapshot { earlier, purged, is_deleted, recent, is_counted, count, at }, others))
    }

    /// Keeps a clone of an embedded store from deleting the chunks of the roots made so far. Call it
    /// between finding or making a root, and telling a client that its file is saved.
    pub async fn exclude_clones(&self) -> Result<()> {
        self.patiently(|| self.metadata().exclude_clones()).await
    }

    /// The same for `roots` that have just been [put](Secured::put_root).
    pub(crate) async fn protect_new(&self, roots: &[&Root]) -> Result<()> {
        if roots.iter().all(|root| root.manifest.is_embedded()) {
            return Ok(());
        }
        // The roots stand, so a caller that started again could undo a later purge.
        match self.exclude_clones().await {
            Err(error) if error.kind() == ErrorKind::Retry => {
                Err(tessera_metadata::Error::Unsettled.into())
            }
            excluded => excluded,
        }
    }
}

#[tessera_runtime::boxed]
impl Secured {
    /// Step 3: makes a root, if the pins still stand. The caller has verified `sha256`.
    ///
    /// If the file has a root already, that one is kept and returned, unless it needs healing. If a
    /// pin has gone, the file is secured again, since its chunks may well be there still.
    pub(crate) async fn make_root(self, file: (&Sha256, Origin), ending: Ending) -> Result<Root> {
        let store = self.upload.store.clone();
        let root = self.put_root(file, ending).await?;
        store.protect_new(&[&root]).await.map(|()| root)
    }

    /// The same, for one of many roots that will be [protected](Store::protect_new) together.
    pub(crate) async fn put_root(
        self,
        (sha256, origin): (&Sha256, Origin),
        ending: Ending,
    ) -> Result<Root> {
        let (upload, ending, mut secured) = (self.upload.clone(), Mutex::new(ending), self);
        let (store, repository) = (&upload.store, upload.repository);
        let file = FileId { repository, sha256: *sha256 };
        for attempt in 1.. {
            match store.patiently(|| secured.try_make_root(file, origin, &ending)).await {
                Ok(root) => {
                    // If the transaction's answer was lost, this may or may not have been done.
                    if let Some(tidying) = ending.into_inner().tidying.filter(|it| !it.is_empty()) {
                        store.commit(tidying).await.ok();
                    }
                    return Ok(root);
                }
                Err(error) => {
                    let (root, is_a_copy) = (secured.root.clone(), secured.is_a_copy);
                    let again = async {
                        let draft = match error {
                            Error::UploadEnded if attempt < MAX_SECURINGS => Draft::of(root),
                            Error::NeedsPack => Draft::packed(root)?,
                            error => return Err(error),
                        };
                        store.new_upload(repository).secure(Draft { is_a_copy, ..draft }).await
                    };
                    // The pin that has gone may be another, so its own must stand until the next does.
                    let again = Box::pin(again).await;
                    secured.abandon().await;
                    secured = again?;
                }
            }
        }
        unreachable!("the last attempt returns")
    }

    async fn try_make_root(
        &self,
        file: FileId,
        origin: Origin,
        ending: &Mutex<Ending>,
    ) -> Result<Root> {
        let (store, pins) = (&self.upload.store, self.pin_keys());
        // Only the usual case is tried on what was read earlier: a new file, which nothing refuses.
        let mut early = ending.lock().snapshot.take().filter(|snapshot| {
            snapshot.versions() == (None, None)
                && !snapshot.is_deleted
                && snapshot.at.elapsed() < RECENT
        });
        for attempt in 1.. {
            let snapshot = match early.take() {
                Some(snapshot) => snapshot,
                None => match store.snapshot(file, &pins).await? {
                    (RootSnapshot { is_deleted: true, .. }, _) => return Err(Error::Retired),
                    (_, now) if attempt > 1 && !self.is_pinned_by(&now) => {
                        return Err(Error::UploadEnded);
                    }
                    (snapshot, _) => snapshot,
                },
            };
            let (mut transaction, root, mut room) =
                self.root_transaction(file, origin, &snapshot).await?;
            ending.lock().tidying.iter().for_each(|tidying| transaction.include(tidying));
            if snapshot.is_counted && origin != Origin::Draft {
                Count::add_upload(
                    &mut transaction,
                    file,
                    snapshot.count.as_ref(),
                    snapshot.has_root(),
                );
            }
            let seen = snapshot.versions();
            Recent::note(&mut transaction, snapshot.recent, (file, root.size), origin, attempt);
            room.stake();
            match store.commit(transaction).await {
                Ok(Some(_)) => {
                    ending.lock().tidying = None;
                    room.settle(true).await;
                    store.log_returns(snapshot.purged.map(|it| (file, it.value.at))).await;
                    return Ok(root);
                }
                Ok(None) => room.settle(false).await,
                // Whether or not ours landed, the upload can be ordered just before an upload or a purge
                // that has happened since. Writing again would undo that purge. A rename or an undelete
                // carries only the roots that are there, so the end of an incarnation proves nothing.
                Err(error) if error.kind() == ErrorKind::OutcomeUnknown => {
                    let Ok((now, _)) = store.snapshot(file, None::<Key<Pin>>).await else {
                        return Err(error);
                    };
                    if now.versions() == seen {
                        return Err(error);
                    }
                    return match (now.earlier, origin) {
                        (Some(now), _) if root.inline || !now.value.inline => Ok(now.value),
                        (None, Origin::User | Origin::Draft) if !now.is_deleted => Ok(root),
                        _ => Err(error),
                    };
                }
                Err(error) => return Err(error),
            }
        }
        unreachable!("the attempts never run out")
    }

    /// The transaction that gives a file its root on condition of `snapshot`, that root, and its room
    /// in the quota.
    pub(crate) async fn root_transaction(
        &self,
        file: FileId,
        origin: Origin,
        snapshot: &RootSnapshot,
    ) -> Result<(Transaction, Root, Reservation)> {
        let (store, FileId { repository, sha256 }) = (&self.upload.store, file);
        let sha256 = &sha256;
        let (key, tombstone) = (Root::key(repository, sha256), Purged::key(repository, sha256));
        let (seen, RootSnapshot { earlier, purged, .. }) = (snapshot.versions(), snapshot);
        let mut room = Reservation::default();
        if earlier.is_none() && origin != Origin::Import && !self.has_room {
            room = store.reserve(repository, &[(self.root.size, Some(*sha256))]).await?;
        }
        if purged.is_some() && origin != Origin::User {
            return Err(Error::Purged { sha256: *sha256 });
        }
        if earlier.is_none() && origin != Origin::Import {
            store.note_finished(repository, self.root.size);
        }
        let mut root = self.root.clone();
        if let Some(Versioned { value: earlier, .. }) = earlier {
            if self.may_keep(earlier).await? {
                root.manifest = earlier.manifest.clone();
                root.file_hash = earlier.file_hash;
                root.is_cut_here = earlier.is_cut_here;
            } else if root.manifest.is_embedded() {
                return Err(Error::NeedsPack);
            }
            root.created = earlier.created;
            root.inline &= earlier.inline;
        }
        purged.iter().for_each(|it| root.created = root.created.max(it.value.at + TICK));
        root.locations = store.locate_runs(&root.manifest);
        // The chunks that the file had until now will be swept, although it lives on.
        if earlier.as_ref().map_or(purged.is_some(), |it| it.value.manifest != root.manifest) {
            let tombstone = purged.as_ref().map(|it| &it.value);
            store.log_replacement(file, &root, tombstone).await?;
        }
        if purged.is_some() {
            store.mark_return(file).await?;
        }

        let mut transaction = Transaction::new(repository.partition());
        store.require_alive(&mut transaction, repository);
        transaction.require(&key, seen.0);
        transaction.require(&tombstone, seen.1);
        transaction.put(&key, &root);
        self.consume_pins_in(&mut transaction);
        if purged.is_some() {
            transaction.delete(&tombstone);
        }
        let is_an_upload = origin == Origin::User && !self.root.inline;
        if is_an_upload && !snapshot.is_counted && seen != (None, None) {
            UploadedAgain::note(&mut transaction, file, root.size);
        }
        // Gateways remember a file's hash for as long as this record's version stands.
        if purged.is_some()
            || earlier.as_ref().is_some_and(|it| it.value.file_hash != root.file_hash)
        {
            transaction.put(&repository.key(), &Purges);
        }
        if !root.inline {
            // Old Xet clients cut differently, so the root that is kept may have another hash.
            for file_hash in BTreeSet::from([root.file_hash, self.root.file_hash]) {
                let alias = FileHashAlias::key(repository, &file_hash);
                transaction.put(&alias, &FileHashAlias { sha256: *sha256 });
            }
        }
        Ok((transaction, root, room))
    }

    /// Whether a file's `earlier` root is known to be as good as the new one. It is healed if need be.
    async fn may_keep(&self, earlier: &Root) -> Result<bool> {
        let store = &self.upload.store;
        let is_whole = store.heal(earlier, &self.root).await?;
        if !is_whole || earlier.manifest == self.root.manifest {
            return Ok(is_whole);
        }
        let inspected = self.inspected.lock().clone();
        let is_sound = match inspected {
            Some((manifest, is_sound)) if manifest == earlier.manifest => is_sound,
            _ => timeout(LONGEST_INSPECTION, store.inspect_file(earlier))
                .await
                .unwrap_or(Ok(false))?,
        };
        *self.inspected.lock() = Some((earlier.manifest.clone(), is_sound));
        if is_sound {
            return Ok(true);
        }
        // A copy may not have been read back either, so it replaces only what is known to be damaged.
        Ok(store.heal(earlier, &self.root).await? && self.is_a_copy)
    }
}
