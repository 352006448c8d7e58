//! Gives inline files their roots in the very transaction of the commit that carries them.
//!
//! Invariant (saved, fresh): such a commit is never seen without those files, and if it is refused
//! those that were purged stay so.
//!
//! Invariant (reachable): as for any root, its chunks were pinned and then checked (`upload/mod.rs`), and
//! the transaction requires that pin.

use futures::future::{join_all, try_join_all};
use tessera_chunking::Sha256;
use tessera_metadata::{Effects, Key, MAX_OPERATIONS, Transaction, Versioned};
use tessera_runtime::Timestamp;

use crate::manifest::Draft;
use crate::purge::TICK;
use crate::quota::Reservation;
use crate::unrooted::Written;
use crate::{FileId, Pin, Purged, Purges, RepositoryId, Result, Root, Store, Unrooted};

/// Inline files that are stored and pinned, and have no roots yet. Give it to [`Store::end_return`].
#[must_use]
pub struct PinnedInlineFiles {
    transaction: Transaction,
    pins: Vec<Key<Pin>>,
    rooms: Vec<Reservation>,
    /// The tombstones of the files that the file log already shows as brought back.
    logged: Vec<(Key<Purged>, Versioned<Purged>)>,
    /// The files that come back, with the times of their purges.
    revived: Vec<(FileId, Timestamp)>,
}

impl PinnedInlineFiles {
    /// Each takes three writes, and the commit may have filled half of the transaction.
    pub const MAX_FILES: usize = MAX_OPERATIONS / 8;

    /// The conditions and writes that bring the files back.
    pub fn transaction(&self) -> &Transaction {
        &self.transaction
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// Prepares the roots of at most [`PinnedInlineFiles::MAX_FILES`] `files` of `unrooted`, whose chunks are stored already.
    pub async fn prepare_roots(
        &self,
        repository: RepositoryId,
        unrooted: &Unrooted,
        files: &[Sha256],
    ) -> Result<PinnedInlineFiles> {
        let prepare =
            |&sha256| self.prepare_file(FileId { repository, sha256 }, &unrooted.files[&sha256]);
        Ok(together(repository, try_join_all(Vec::from_iter(files.iter().map(prepare))).await?))
    }

    /// Call this once the transaction has been tried.
    pub async fn end_return(&self, returning: PinnedInlineFiles, is_committed: bool) {
        join_all(returning.rooms.into_iter().map(|room| room.settle(is_committed))).await;
        if is_committed {
            self.log_returns(returning.revived).await;
        } else {
            join_all(
                returning
                    .logged
                    .iter()
                    .map(|(key, seen)| Effects::ignoring(self.renew_tombstone(key, seen))),
            )
            .await;
            self.unpin(&returning.pins).await;
        }
    }

    /// Dates a purge anew, so that the collector logs it after a return that did not happen. If this
    /// fails, a restore asks the operator about the file.
    async fn renew_tombstone(&self, key: &Key<Purged>, seen: &Versioned<Purged>) {
        let renewed = Purged { at: Timestamp::now().max(seen.value.at + TICK), ..seen.value };
        self.metadata().put_if(key, Some(seen.version), &renewed).await.ok();
    }

    async fn prepare_file(&self, file: FileId, written: &Written) -> Result<PinnedInlineFiles> {
        let FileId { repository, ref sha256 } = file;
        let (key, tombstone) = (Root::key(repository, sha256), Purged::key(repository, sha256));
        let (size, secured) = match written {
            Written::Rooted(root) => (root.size, None),
            Written::Secured(secured) => (secured.root.size, Some(secured)),
        };
        let pins = Vec::from_iter(secured.and_then(|secured| secured.own_pin.clone()));
        let (earlier, purged, pins) =
            self.metadata().get_together((&key, &tombstone, pins)).await?;
        let mut one = nothing(repository);
        one.transaction.require(&key, earlier.as_ref().map(|earlier| earlier.version));
        one.transaction.require(&tombstone, purged.as_ref().map(|purged| purged.version));
        // Someone else has given it one meanwhile.
        if earlier.is_some() {
            return Ok(one);
        }
        one.rooms.push(self.reserve(repository, &[(size, Some(*sha256))]).await?);
        let secured = match secured.filter(|secured| secured.is_pinned_by(&pins)) {
            Some(secured) => secured.clone(),
            None => {
                let draft = Draft::of(written.new_root());
                let secured = self.new_upload(repository).secure(draft).await?;
                one.pins.extend(secured.own_pin.clone());
                secured
            }
        };
        secured.consume_pins_in(&mut one.transaction);
        let mut root = Root { locations: self.locate_runs(&secured.root.manifest), ..secured.root };
        purged.iter().for_each(|it| root.created = root.created.max(it.value.at + TICK));
        one.transaction.put(&key, &root);
        if let Some(purged) = purged {
            one.revived.push((file, purged.value.at));
            self.mark_return(file).await?;
            self.log_replacement(file, &root, Some(&purged.value)).await?;
            if !root.manifest.is_embedded() {
                one.logged.push((tombstone.clone(), purged));
            }
            one.transaction.delete(&tombstone);
            one.transaction.put(&repository.key(), &Purges);
        }
        Ok(one)
    }
}

fn together(repository: RepositoryId, files: Vec<PinnedInlineFiles>) -> PinnedInlineFiles {
    let mut all = nothing(repository);
    for one in files {
        all.transaction.include(&one.transaction);
        all.pins.extend(one.pins);
        all.rooms.extend(one.rooms);
        all.logged.extend(one.logged);
        all.revived.extend(one.revived);
    }
    all.rooms.iter_mut().for_each(Reservation::stake);
    all
}

fn nothing(repository: RepositoryId) -> PinnedInlineFiles {
    let transaction = Transaction::new(repository.partition());
    let (pins, rooms, logged, revived) = Default::default();
    PinnedInlineFiles { transaction, pins, rooms, logged, revived }
}
