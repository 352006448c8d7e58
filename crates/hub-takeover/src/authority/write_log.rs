//! What a gateway records of each write that it forwards.
//!
//! The legacy hub's answers may be stale or false. These records are our own knowledge of what its
//! refs must show, and `refs/listing_check.rs` compares every listing with them.
//!
//! Invariant (kept): a write is acknowledged only after its effect has been recorded here. A
//! deletion, and the creation of a ref, are also recorded before they are sent, so that whoever
//! sees their effect finds the explanation. Once a deletion's record is withdrawn, no earlier
//! attempt to write it can land, and a deletion's sender hears the hub's answer only after that.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{TryFutureExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tessera_catalog::{
    Acknowledged, Catalog, CommitId, ForwardedCommit, RefChange, RefName, Repository,
};
use tessera_chunking::Sha256;
use tessera_legacy::Write;
use tessera_metadata::{Key, MAX_OPERATIONS, Metadata, Record, Transaction, Version};
use tessera_migration::Orders;
use tessera_runtime::{fault, random};
use tessera_store::{RepositoryId, Store};

use crate::Result;
use crate::authority::forwarding_rule::patiently;
use crate::authority::lasting_log::{Entry, Event};
use crate::keys::{by_name, epoch};
use crate::recover::previous_incarnations::{Deletion, PreviousIncarnations};
use crate::refs::listing_check::label;

/// Rewritten whenever the record of a deletion under one name is withdrawn.
#[derive(Serialize, Deserialize)]
struct Withdrawals;

impl Record for Withdrawals {
    const TABLE: &'static str = tessera_metadata::table!("migration-withdrawals", WithHashedName);
}

/// The records of one attempt to forward one write.
pub(crate) struct LogEntry {
    repository: RepositoryId,
    epoch: u64,
    /// The ref that the write changes, with the number of changes that would undo it and had ended
    /// before it was sent. There is no number before `migrate start`: see [`Acknowledged`].
    reference: Option<(RefName, Option<u64>)>,
    /// Set if the write creates or deletes the ref. The flag is true if it creates it.
    change: Option<(Key<RefChange>, bool)>,
    /// The commit at which the ref is created, or at which it stood before its deletion.
    commit: Option<CommitId>,
    /// Set if the write deletes the repository.
    deletion: Option<(Key<Deletion>, Deletion)>,
    /// Set if it deletes that or a ref. Its records are written on condition of this version.
    withdrawals: Option<(Key<Withdrawals>, Option<Version>)>,
}

/// Makes and withdraws the records of forwarded writes.
pub(crate) struct WriteLog {
    pub(crate) metadata: Metadata,
    pub(crate) store: Store,
    pub(crate) catalog: Catalog,
    pub(crate) orders: Arc<Orders>,
    pub(crate) formers: Arc<PreviousIncarnations>,
}

#[tessera_runtime::boxed]
impl WriteLog {
    /// Reads what the records of a write need. It must be called before the write is sent.
    pub(crate) async fn log_entry(&self, to: &Repository, write: &Write) -> Result<LogEntry> {
        let mut entry = LogEntry {
            repository: to.id,
            epoch: epoch(&self.store),
            reference: None,
            change: None,
            commit: None,
            deletion: None,
            withdrawals: None,
        };
        if matches!(write, Write::Delete | Write::DeleteRef(_)) {
            let key = by_name(&self.catalog, &to.name);
            let seen = self.metadata.get(&key).await?;
            entry.withdrawals = Some((key, seen.map(|seen| seen.version)));
        }
        let (name, creates) = match write {
            Write::Create { .. } => return Ok(entry),
            Write::Delete => {
                return Ok(LogEntry {
                    deletion: Some(self.formers.new_deletion(to).await?),
                    ..entry
                });
            }
            Write::Commit(new) => (RefName::Branch(new.branch.clone()), None),
            Write::CreateRef { name, revision, .. } => {
                entry.commit = revision.parse().ok();
                (name.clone(), Some(true))
            }
            Write::DeleteRef(name) => (name.clone(), Some(false)),
        };
        let (is_started, changes) = tokio::try_join!(biased; self.orders.is_started().err_into(),  self.ref_changes(to.id, Some(&name)))?;
        // A deletion is undone by a creation, and the others by a deletion.
        let undoes = |change: &&RefChange| change.creates == (creates == Some(false));
        let ended = changes.iter().filter(undoes).filter(|change| change.ended).count() as u64;
        let key = RefChange::prefix(to.id, &name).with(random::<u64>().to_be_bytes());
        entry.change = creates.map(|creates| (key, creates));
        entry.reference = Some((name, is_started.then_some(ended)));
        Ok(entry)
    }

    /// The creations and deletions that were forwarded for one ref, or for all of them.
    pub(crate) async fn ref_changes(
        &self,
        repository: RepositoryId,
        name: Option<&RefName>,
    ) -> Result<Vec<RefChange>> {
        let prefix = name.map_or(repository.key(), |name| RefChange::prefix(repository, name));
        Ok(self.metadata.scan_all(prefix).map_ok(|(_, it)| it.value).try_collect().await?)
    }

    /// Makes the import take in these commits. Each comes with a ref that has had it, or with its [`label`].
    pub(crate) async fn want_commits(
        &self,
        repository: RepositoryId,
        commits: BTreeSet<(CommitId, RefName)>,
    ) -> Result<()> {
        for batch in Vec::from_iter(commits).chunks(MAX_OPERATIONS) {
            let mut transaction = Transaction::new(repository.partition());
            self.store.require_alive(&mut transaction, repository);
            for (commit, name) in batch.iter().cloned() {
                let key = repository.key::<Acknowledged>().with(commit.0);
                let key = key.with(Sha256::of(name.to_string().as_bytes()).as_bytes());
                let epoch = epoch(&self.store);
                transaction.put(&key, &Acknowledged { name, commit, deletions_ended: None, epoch });
            }
            let _deleted_if_it_conflicts = self.metadata.commit(transaction).await?;
        }
        Ok(())
    }

    /// Whether anything may have deleted a commit's branch since the commit was sent.
    pub(crate) async fn branch_may_have_gone(&self, entry: &LogEntry) -> Result<bool> {
        let Some((name, Some(ended))) = &entry.reference else { return Ok(true) };
        let changes = self.ref_changes(entry.repository, Some(name)).await?;
        Ok(changes.iter().filter(|change| !change.creates).count() as u64 != *ended)
    }

    /// Like [`Self::withdraw`], but it fails if a deletion stays on record. That record would explain
    /// a false answer of the legacy hub, so its sender must not be told that nothing was deleted.
    pub(crate) async fn withdraw_before_answering(&self, entry: &LogEntry) -> Result<()> {
        if entry.withdrawals.is_none() || fault::planted("BUG_FAILED_WITHDRAWAL_IGNORED") {
            self.withdraw(entry).await;
            return Ok(());
        }
        patiently(|| async { Ok(self.metadata.commit(entry.withdrawal()).await?) }).await.map(drop)
    }

    /// Removes what was recorded of a write that is known to have had no effect. If this fails,
    /// the write stays on record as one whose outcome is unknown.
    pub(crate) async fn withdraw(&self, entry: &LogEntry) {
        let transaction = entry.withdrawal();
        if !transaction.is_empty() {
            self.metadata.commit(transaction).await.ok();
        }
    }
}

/// Records what a write that was passed on unread, such as a git push, has done to one ref.
pub(crate) struct RefLog<'a> {
    repository: RepositoryId,
    epoch: u64,
    name: &'a RefName,
    /// How many deletions and creations of the ref had ended before the write was sent, if the
    /// migration had started.
    ended: Option<[u64; 2]>,
}

impl WriteLog {
    /// `before` are the repository's changes, as they were read before the write was sent.
    pub(crate) fn of_ref<'a>(
        &self,
        repository: RepositoryId,
        name: &'a RefName,
        before: &[RefChange],
        is_started: bool,
    ) -> RefLog<'a> {
        let ended = before.iter().filter(|it| it.ended && it.name == *name);
        let count = |creates| ended.clone().filter(|it| it.creates == creates).count() as u64;
        let ended = is_started.then(|| [false, true].map(count));
        RefLog { repository, epoch: epoch(&self.store), name, ended }
    }
}

impl RefLog<'_> {
    /// The write has taken the ref from `head`, whose history it may no longer have.
    pub(crate) fn deleted(
        &self,
        transaction: &mut Transaction,
        head: Option<CommitId>,
    ) -> LogEntry {
        let entry = self.entry(Some(false), self.ended.map(|[_, creations]| creations), head);
        entry.put_change(transaction, true);
        head.into_iter().for_each(|head| entry.put_commit(transaction, self.name, head, None));
        entry
    }

    /// The write has put the ref at `head`, perhaps after it was [deleted](Self::deleted).
    pub(crate) fn reached(
        &self,
        transaction: &mut Transaction,
        head: Option<CommitId>,
        was_deleted: bool,
        is_new: bool,
    ) -> LogEntry {
        let deletions = self.ended.map(|[deletions, _]| deletions + u64::from(was_deleted));
        let entry = self.entry(is_new.then_some(true), deletions, head);
        entry.put_change(transaction, true);
        head.into_iter().for_each(|head| entry.put_commit(transaction, self.name, head, deletions));
        entry
    }

    /// The write has put the ref at this commit, or taken it from there. The commit must be imported,
    /// but no listing is held to it.
    pub(crate) fn touched(&self, transaction: &mut Transaction, commit: CommitId) {
        self.entry(None, None, None).put_commit(transaction, &label(commit), commit, None);
    }

    fn entry(
        &self,
        creates: Option<bool>,
        ended: Option<u64>,
        commit: Option<CommitId>,
    ) -> LogEntry {
        let key = RefChange::prefix(self.repository, self.name).with(random::<u64>().to_be_bytes());
        LogEntry {
            repository: self.repository,
            epoch: self.epoch,
            reference: Some((self.name.clone(), ended)),
            change: creates.map(|creates| (key, creates)),
            commit,
            deletion: None,
            withdrawals: None,
        }
    }
}

impl LogEntry {
    /// Says where a ref that is about to be deleted stands. Its commits can be read by their ids
    /// before the switch, so they must be imported although no ref will lead to them.
    pub(crate) fn keep(&mut self, head: Option<CommitId>) {
        self.commit = head;
    }

    /// What the cells must know if the write may have landed. Before the start, no change needs explaining,
    /// but a commit that it drops must still be found.
    pub(crate) fn lasting(&self, store: &Store) -> Option<Entry> {
        let ((name, since_start), (key, creates)) =
            (self.reference.as_ref()?, self.change.as_ref()?);
        let event = match (since_start, creates) {
            (Some(_), true) => Event::Made,
            (Some(_), false) => Event::Deleted,
            (None, false) if self.commit.is_some() => Event::Left,
            (None, _) => return None,
        };
        Some(Entry::new(store, event, key.suffix(), (name, self.commit)))
    }

    fn withdrawal(&self) -> Transaction {
        let mut transaction = Transaction::new(self.repository.partition());
        self.change.iter().for_each(|(key, _)| transaction.delete(key));
        self.deletion.iter().for_each(|(key, _)| transaction.delete(key));
        self.withdrawals.iter().for_each(|(key, _)| transaction.put(key, &Withdrawals));
        transaction
    }

    /// Adds to `transaction` what must be on record before the write is sent.
    pub(crate) fn before_sending(&self, transaction: &mut Transaction) {
        self.withdrawals.iter().for_each(|(key, seen)| transaction.require(key, *seen));
        self.deletion.iter().for_each(|(key, deletion)| transaction.put(key, deletion));
        if !fault::planted("BUG_DELETION_RECORDED_LATE") {
            self.put_change(transaction, false);
        }
        if let (Some((name, _)), Some((_, false)), Some(head)) =
            (&self.reference, &self.change, self.commit)
        {
            self.put_commit(transaction, name, head, None);
        }
    }

    /// What must be on record before the write is acknowledged. `made` is its id, if it is a commit.
    pub(crate) fn after_landing(&self, made: Option<CommitId>) -> Transaction {
        let mut transaction = Transaction::new(self.repository.partition());
        self.put_change(&mut transaction, true);
        if let Some(made) = made {
            transaction.put(&ForwardedCommit::key(self.repository, made), &ForwardedCommit);
        }
        if let (Some((name, ended)), None | Some((_, true)), Some(commit)) =
            (&self.reference, &self.change, made.or(self.commit))
            && !fault::planted("BUG_ACK_UNRECORDED")
        {
            self.put_commit(&mut transaction, name, commit, *ended);
        }
        transaction
    }

    fn put_change(&self, transaction: &mut Transaction, ended: bool) {
        if let (Some((name, undoings_ended)), Some((key, creates))) =
            (&self.reference, &self.change)
        {
            let (name, creates) = (name.clone(), *creates);
            let creations_ended = undoings_ended.filter(|_| !creates);
            let (commit, epoch) = (self.commit, self.epoch);
            let change = RefChange { name, creates, ended, creations_ended, commit, epoch };
            transaction.put(key, &change);
        }
    }

    fn put_commit(
        &self,
        transaction: &mut Transaction,
        name: &RefName,
        commit: CommitId,
        deletions_ended: Option<u64>,
    ) {
        let key = self.repository.key::<Acknowledged>().with(commit.0);
        let key = key.with(random::<u64>().to_be_bytes());
        let (name, epoch) = (name.clone(), self.epoch);
        transaction.put(&key, &Acknowledged { name, commit, deletions_ended, epoch });
    }
}

#[cfg(test)]
mod tests {
    use tessera_metadata::{Metadata, Partition};

    use super::*;

    #[tokio::test]
    async fn an_attempt_that_lands_late_does_not_bring_a_withdrawn_deletion_back() -> Result<()> {
        let (metadata, partition) = (Metadata::in_memory(1), Partition(0));
        let entry = LogEntry {
            repository: RepositoryId::new(partition, "ada"),
            epoch: 0,
            reference: None,
            change: None,
            commit: None,
            deletion: Some((Key::new(partition), Deletion::default())),
            withdrawals: Some((Key::new(partition), None)),
        };
        let mut attempt = Transaction::new(partition);
        entry.before_sending(&mut attempt);
        assert!(metadata.commit(attempt.clone()).await?.is_committed());
        assert!(metadata.commit(entry.withdrawal()).await?.is_committed());
        assert!(!metadata.commit(attempt).await?.is_committed());
        Ok(())
    }
}
