//! Allows for the forwarded writes that a restore of the metadata has forgotten.
//!
//! The legacy hub keeps what gateways did after the backup, so it may truly have deleted a ref, or
//! made one again, with no record here to explain that. Each record therefore bears the store's
//! epoch, which a restore raises. A record of an earlier epoch is ignored if the cells have logged such a
//! write (`authority/lasting_log.rs`), and a probe of the hub confirms that the ref has changed, as for a record
//! from before `migrate start` (`listing_check.rs`). A takeover counts as a restore, since its metadata may be an old copy.
//!
//! Invariant (kept): nothing is blamed on a restore unless a forgotten write explains it. Nor is a missing commit
//! that was recorded after that restore, was on the default branch, or that the hub no longer has
//! at all (`models/switch.pml`). `verify` names each commit that is blamed on one, and each deleted
//! ref that is accepted back. A commit that a logged write has dropped is imported all the same.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{OptionFuture, select_ok};
use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{
    CommitId, DroppedCommit, PlannedMarker, RefChange, RefName, Repository, RevivedRef,
};
use tessera_chunking::Sha256;
use tessera_legacy::new_marker;
use tessera_metadata::{MAX_OPERATIONS, Transaction};
use tessera_runtime::fault;
use tessera_store::{Error as StoreError, RepositoryId};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use super::RefChecks;
use crate::authority::lasting_log::{self, Entry, Event, digest};
use crate::keys::{FIRST_EPOCH, epoch};
use crate::names::rename::known_changes;
use crate::refs::listing_check::{Heads, label};
use crate::{Error, OldCopies, Result};

/// A write to a ref needs no cell, so it waits no longer than this for one.
const CELL_PATIENCE: Duration = Duration::from_secs(1);

const BRANCHES_AT_ONCE: usize = 8;

/// The logged writes of a repository that have no record. They are read only once they are needed.
pub(crate) type Forgotten = OnceCell<Vec<Entry>>;

#[tessera_runtime::boxed]
impl RefChecks {
    /// The forgotten writes to a ref that may have come after a record of this epoch.
    async fn forgotten_since<'a>(
        &self,
        seen: &Repository,
        name: &RefName,
        (all, epoch): (&'a Forgotten, u64),
    ) -> Result<Vec<&'a Entry>> {
        let read =
            || async { self.unrecorded(seen, lasting_log::read(&self.store, seen).await?).await };
        let all = all.get_or_try_init(read).await?;
        Ok(all.iter().filter(|it| it.epoch >= epoch && it.is_of(name)).collect())
    }

    async fn unrecorded(&self, seen: &Repository, mut logged: Vec<Entry>) -> Result<Vec<Entry>> {
        let copies = OldCopies::new(&self.store, &self.catalog).of(seen).await?;
        for copy in copies.into_iter().chain([seen.id]) {
            let known = known_changes(&self.metadata, copy).await?;
            let known = BTreeSet::from_iter(known.into_keys().map(digest));
            logged.retain(|it| !known.contains(&it.record));
        }
        Ok(logged)
    }

    /// Makes the import take in the commits from which forgotten writes have taken a ref.
    pub(crate) async fn want_dropped_commits(&self, seen: &Repository) -> Result<()> {
        if epoch(&self.store) == FIRST_EPOCH {
            return Ok(());
        }
        let mut wanted = BTreeSet::new();
        for entry in lasting_log::read(&self.store, seen).await? {
            if let (Event::Deleted | Event::Left, Some(commit)) = (entry.event, entry.commit)
                && self.is_restored(entry.epoch)
                && self.catalog.commit_by_id(seen.id, commit).await?.is_none()
            {
                wanted.insert((commit, label(commit)));
            }
        }
        self.write_log.want_commits(seen.id, wanted).await
    }

    /// Holds a switch to a listing that is newer than the restore. Commits are not logged, so no record
    /// obliges a listing to show a forgotten one. It must have a new marker (`marker.rs`), and since routes
    /// may lag apart, also the head of each branch that the hub confirms by refusing a commit.
    pub(crate) async fn require_newer_than_restore(&self, seen: &Repository) -> Result<()> {
        let (key, epoch) = (seen.id.key::<PlannedMarker>(), epoch(&self.store));
        if epoch == FIRST_EPOCH
            || self.metadata.get(&key).await?.is_some_and(|it| it.value.1 == epoch)
            || fault::planted("BUG_RESTORE_EXCUSES_ALL")
        {
            return Ok(());
        }
        let changes = &self.write_log.ref_changes(seen.id, None).await?;
        let record = |(name, listed): (RefName, CommitId)| async move {
            let RefName::Branch(branch) = &name else { return Ok(()) };
            let head = match self.true_head(&seen.name, branch, listed).await {
                Err(Error::Contended) => {
                    let stale =
                        format!("the legacy hub lists {name} at {listed}, which it has left");
                    return self.refuse_going_backwards(&seen.name, vec![stale]).await;
                }
                head => head?,
            };
            let mut records = Transaction::new(seen.id.partition());
            self.store.require_alive(&mut records, seen.id);
            let log = self.write_log.of_ref(seen.id, &name, changes, true);
            log.reached(&mut records, head, false, false);
            Result::<()>::Ok(self.metadata.commit(records).await.map(drop)?)
        };
        let records = stream::iter(self.lookups.legacy_refs(&seen.name).await?).map(record);
        records.buffer_unordered(BRANCHES_AT_ONCE).boxed().try_collect::<()>().await?;
        let mut done = Transaction::new(seen.id.partition());
        self.store.require_alive(&mut done, seen.id);
        done.put(&key, &PlannedMarker(new_marker(), epoch));
        Ok(self.metadata.commit(done).await.map(drop)?)
    }

    /// Whether writes may have been forgotten since a record of this epoch was made.
    pub(crate) fn is_restored(&self, recorded: u64) -> bool {
        recorded != epoch(&self.store) && !fault::planted("BUG_RESTORE_IGNORED")
    }

    /// Whether a listing must still show the commits that a ref had before a restore. `log` comes with
    /// the newest epoch of those, unless version 0.1 imported them, which logged nothing.
    pub(crate) async fn outlasts_restore(
        &self,
        seen: &Repository,
        heads: &Heads<'_>,
        (name, commits): (&RefName, &BTreeSet<CommitId>),
        log: Option<(&Forgotten, u64)>,
    ) -> Result<bool> {
        if fault::planted("BUG_RESTORE_EXCUSES_ALL") {
            return Ok(false);
        }
        let listed = heads.get(name).copied();
        let missing = self.unreached(seen.id, listed, commits).await?;
        if missing.is_empty()
            || name == self.lasting_branch(&seen.name, heads).await?.unwrap_or(&RefName::main())
            // The deletions on record came before these commits, and so explain nothing.
            || !self.not_undone(seen, heads, name, commits, &[]).await?.is_empty()
        {
            return Ok(true);
        }
        // A ref's deletion leaves its commits on the hub. A disk that has gone back does not.
        for commit in &missing {
            if self.lookups.commit_there(&seen.name, &commit.to_string()).await?.is_none()
                && !fault::planted("BUG_LOST_COMMIT_EXCUSED")
            {
                return Ok(true);
            }
        }
        let forgotten = OptionFuture::from(log.map(|it| self.forgotten_since(seen, name, it)));
        let forgotten = forgotten.await.transpose()?;
        let is_logged = |event, at: Option<CommitId>| {
            let is_it = |it: &&Entry| it.event == event && at.is_none_or(|_| it.commit == at);
            forgotten.as_ref().is_none_or(|all| all.iter().any(is_it))
        };
        let outlasts = match (name, listed) {
            _ if !is_logged(Event::Deleted, None) && !fault::planted("BUG_LOST_COMMIT_EXCUSED") => {
                true
            }
            (RefName::Tag(_), None) => {
                self.truly_has_tag(&seen.name, heads, name).await? != Some(false)
            }
            // No write tells where a tag stands.
            (RefName::Tag(_), Some(head)) => !is_logged(Event::Made, Some(head.commit)),
            _ => false,
        };
        if !outlasts && !fault::planted("BUG_EXCUSED_IN_SILENCE") {
            self.note_dropped(seen.id, name, &missing).await?;
        }
        Ok(outlasts)
    }

    /// Whether a ref that the hub truly has must still be absent, by a deletion from before a restore.
    pub(crate) async fn deletion_outlasts_restore(
        &self,
        seen: &Repository,
        RefChange { name, epoch, .. }: &RefChange,
        forgotten: &Forgotten,
    ) -> Result<bool> {
        let (id, forgotten) =
            (seen.id, self.forgotten_since(seen, name, (forgotten, *epoch)).await?);
        let count = |event| forgotten.iter().filter(|it| it.event == event).count();
        if count(Event::Made) <= count(Event::Deleted)
            && !fault::planted("BUG_WITHDRAWN_REF_LET_IN")
        {
            return Ok(true);
        }
        if fault::planted("BUG_REVIVED_IN_SILENCE") {
            return Ok(false);
        }
        let key = id.key().with(Sha256::of(name.to_string().as_bytes()).as_bytes());
        let mut transaction = Transaction::new(id.partition());
        self.store.require_alive(&mut transaction, id);
        transaction.put(&key, &RevivedRef(name.clone()));
        let _deleted_if_it_conflicts = self.metadata.commit(transaction).await?;
        Ok(false)
    }

    async fn note_dropped(&self, id: RepositoryId, name: &RefName, all: &[CommitId]) -> Result<()> {
        let prefix = id.key().with(Sha256::of(name.to_string().as_bytes()).as_bytes());
        for batch in all.chunks(MAX_OPERATIONS / 2) {
            let mut transaction = Transaction::new(id.partition());
            self.store.require_alive(&mut transaction, id);
            for &commit in batch {
                transaction
                    .put(&prefix.clone().with(commit.0), &DroppedCommit(name.clone(), commit));
            }
            let _deleted_if_it_conflicts = self.metadata.commit(transaction).await?;
        }
        Ok(())
    }

    /// What `verify` says of each commit that a restore allows a ref to lack.
    pub(crate) async fn notes_on_dropped(&self, id: RepositoryId) -> Result<Vec<String>> {
        let notes = self.metadata.scan_all(id.key()).map_ok(|(_, found)| {
            let DroppedCommit(name, commit) = found.value;
            format!(
                "{name} had commit {commit} before a restore, a takeover or the upgrade from 0.1, and \
                 lacked it afterwards. Unless its owner deleted that ref, the commit must be put back. \
                 It can be read by its id"
            )
        });
        Ok(notes.try_collect().await?)
    }

    /// What `verify` says of each deleted ref that a restore has let back in.
    pub(crate) async fn notes_on_revived(&self, id: RepositoryId) -> Result<Vec<String>> {
        let notes = self.metadata.scan_all(id.key()).map_ok(|(_, found)| {
            let RevivedRef(name) = found.value;
            format!(
                "{name} was deleted before a restore or takeover, and was back afterwards. \
                 Unless its owner made it again, it must be deleted once more"
            )
        });
        Ok(notes.try_collect().await?)
    }

    /// Fails if a cell says that another store has taken over. A node that has slept through a
    /// restore would otherwise send a write, however late, of which that store has no record.
    pub(crate) async fn require_not_replaced(&self) -> Result<()> {
        let (objects, places) = (self.store.objects(), self.store.objects().places());
        let answers = places.all().map(|place| Box::pin(places.recheck(place)));
        timeout(CELL_PATIENCE, select_ok(answers)).await.ok();
        Ok(objects.check_not_taken_over().map_err(StoreError::from)?)
    }
}
