//! Allows for the forwarded writes that a restore of the metadata has forgotten.
//!
//! The legacy hub keeps what gateways did after the backup, so it may truly have deleted a ref, or
//! made one again, with no record here to explain that. Each record therefore bears the store's
//! epoch, which a restore raises. A record of an earlier epoch is ignored if a probe of the hub confirms
//! that the ref has changed, as for a record from before `migrate start` (`listing_check.rs`).
//! A takeover counts as a restore, since its metadata may be an old copy.
//!
//! Invariant (kept): a missing commit is never blamed on a restore if it was recorded after that
//! restore, if it was on the default branch, which no gateway can delete, or if the hub no longer has
//! it at all (`models/switch.pml`). `verify` names each commit that is blamed on one, and each deleted
//! ref that is accepted back.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::select_ok;
use tessera_catalog::{CommitId, DroppedCommit, RefChange, RefName, Repository, RevivedRef};
use tessera_chunking::Sha256;
use tessera_metadata::{MAX_OPERATIONS, Transaction};
use tessera_runtime::fault;
use tessera_store::{Error as StoreError, RepositoryId};
use tokio::time::timeout;

use super::RefChecks;
use crate::Result;
use crate::keys::epoch;
use crate::refs::listing_check::Heads;

/// A write to a ref needs no cell, so it waits no longer than this for one.
const CELL_PATIENCE: Duration = Duration::from_secs(1);

impl RefChecks {
    /// Whether writes may have been forgotten since a record of this epoch was made.
    pub(crate) fn is_restored(&self, recorded: u64) -> bool {
        recorded != epoch(&self.store) && !fault::planted("BUG_RESTORE_IGNORED")
    }

    /// Whether a listing must still show the commits that a ref had before a restore.
    pub(crate) async fn outlasts_restore(
        &self,
        seen: &Repository,
        heads: &Heads<'_>,
        (name, commits): (&RefName, &BTreeSet<CommitId>),
        changes: &[RefChange],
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
        let outlasts = match (name, listed) {
            (RefName::Tag(_), None) => {
                self.truly_has_tag(&seen.name, heads, name).await? != Some(false)
            }
            // No write tells where a tag stands. But a stale replica would show it where it once stood.
            (RefName::Tag(_), Some(head)) => {
                changes.iter().any(|it| it.name == *name && it.commit == Some(head.commit))
            }
            _ => false,
        };
        if !outlasts && !fault::planted("BUG_EXCUSED_IN_SILENCE") {
            self.note_dropped(seen.id, name, &missing).await?;
        }
        Ok(outlasts)
    }

    /// Whether a ref that the hub truly has must still be absent, by a deletion from before a restore.
    ///
    /// An older disk brings it back where it stood. So may its owner, but hardly at a commit that was
    /// withdrawn with it.
    pub(crate) async fn deletion_outlasts_restore(
        &self,
        id: RepositoryId,
        heads: &Heads<'_>,
        RefChange { name, commit, .. }: &RefChange,
        changes: &[RefChange],
    ) -> Result<bool> {
        let listed = heads.get(name).map(|head| head.commit);
        if let Some(commit) = commit.filter(|_| *commit == listed)
            && self.was_withdrawn(id, heads, commit, changes).await?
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

    /// Whether no branch has a commit, but for those that have been deleted at some time.
    async fn was_withdrawn(
        &self,
        id: RepositoryId,
        heads: &Heads<'_>,
        commit: CommitId,
        changes: &[RefChange],
    ) -> Result<bool> {
        let deleted =
            BTreeSet::from_iter(changes.iter().filter(|it| !it.creates).map(|it| &it.name));
        for (name, head) in heads {
            if matches!(name, RefName::Branch(_))
                && !deleted.contains(name)
                && self.ref_records.reaches(id, *head, commit).await?
            {
                return Ok(false);
            }
        }
        Ok(true)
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
        let objects = self.store.objects();
        let answers = objects.cells().map(|cell| Box::pin(objects.recheck_cell(cell)));
        timeout(CELL_PATIENCE, select_ok(answers)).await.ok();
        Ok(objects.check_not_taken_over().map_err(StoreError::from)?)
    }
}
