//! Keeps the record under a name in step with the legacy hub's repository of that name.
//!
//! Invariant (kept): a record is replaced only on the strength of an answer that was asked for
//! after that record was read. So an old answer can neither revive a deleted repository nor retire
//! its successor.
//!
//! Invariant (kept): no request is answered for a legacy repository that has no record, and a
//! record comes with a job. So the migration cannot end without one that anybody has been told of.

use std::time::Duration;

use tessera_catalog::{Authority, Repository, RepositoryName, RepositoryRecord};
use tessera_legacy::{self as legacy, Absent};
use tessera_runtime::Timestamp;
use tokio::time::timeout;

use crate::authority::{is_legacy, is_switched};
use crate::work::Task;
use crate::{Error, MAX_ATTEMPTS, Migration, Result};

/// How long the legacy hub gets to claim a name that its complete listing did not hold.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(2);

impl Migration {
    /// A name's record, which may be a tombstone, with its incarnation and visibility confirmed.
    /// `seen` is what a read since the request began has found.
    ///
    /// Until the start, a repository may be deleted and made again behind our back, so this costs
    /// a round trip. After it, that is paid once on each node.
    pub async fn confirm(
        &self,
        name: &RepositoryName,
        seen: Option<Repository>,
    ) -> Result<Option<Repository>> {
        if is_switched(&seen) {
            return Ok(seen);
        }
        if let Some(repository) = seen.as_ref().filter(|seen| is_legacy(seen)) {
            let vouched_for = self.vouched_for.get(&repository.id).is_some();
            return if vouched_for { Ok(seen) } else { self.reconcile_from(name, seen).await };
        }
        let control = self.recent_control().await?;
        if control.verified.is_some() {
            return Ok(seen);
        }
        if !control.estate_is_known() {
            return self.reconcile(name).await;
        }
        // Only a write that bypassed the gateways can have made it, and `verify` looks for those.
        match timeout(CLAIM_TIMEOUT, self.reconcile(name)).await {
            Ok(Err(Error::Legacy(_))) | Err(_) => Ok(self.catalog.lookup(name).await?),
            Ok(record) => record,
        }
    }

    /// Whether a repository of this name should be made on the legacy hub. If not, it is to be born
    /// switched, and any that the legacy hub has is now in the catalog, to be collided with.
    pub async fn prepare_to_create(&self, name: &RepositoryName) -> Result<bool> {
        let started = self.current_control().await?.started.is_some();
        let mut seen = self.catalog.lookup(name).await?;
        if is_switched(&seen) {
            return Ok(false);
        }
        if started {
            if seen.as_ref().is_some_and(is_legacy) {
                // A gateway may have died between deleting it there and noting that here.
                seen = self.reconcile_from(name, seen).await?;
            }
            if seen.as_ref().is_some_and(|seen| seen.deleted) {
                self.await_noted_writes(name).await?;
            }
            self.confirm(name, seen).await?;
            return Ok(false);
        }
        if seen.is_none() {
            // The record goes first. It is a tombstone until the legacy hub has the repository.
            let authority = Authority::Legacy { legacy_id: String::new(), breaks: 0 };
            let (id, created_at) = (self.catalog.new_id(name), Timestamp::now());
            let record =
                RepositoryRecord { id, private: true, created_at, authority, deleted: true };
            self.replace(name, None, record).await?;
        }
        Ok(true)
    }

    /// Whether an incarnation has switched or been deleted, if only on the legacy hub until now.
    pub async fn has_left(&self, repository: &Repository) -> Result<bool> {
        let now = self.reconcile(&repository.name).await?;
        Ok(now.is_none_or(|now| !is_legacy(&now) || now.id != repository.id))
    }

    /// Asks the legacy hub about a name that is not switched, and makes the record agree.
    pub(crate) async fn reconcile(&self, name: &RepositoryName) -> Result<Option<Repository>> {
        self.reconcile_from(name, self.catalog.lookup(name).await?).await
    }

    async fn reconcile_from(
        &self,
        name: &RepositoryName,
        mut seen: Option<Repository>,
    ) -> Result<Option<Repository>> {
        let started = self.recent_control().await?.started.is_some();
        for _ in 0..MAX_ATTEMPTS {
            if is_switched(&seen) {
                return Ok(seen);
            }
            let ours = seen.as_ref().filter(|seen| !seen.deleted);
            let version = seen.as_ref().map(|seen| seen.version);
            let agreed = match (ours, self.incarnation_there(name).await?) {
                (None, None) => return Ok(seen),
                (Some(ours), Some(theirs)) if ours.authority.legacy_id() == Some(&theirs.id) => {
                    if ours.private == theirs.private {
                        seen
                    } else {
                        let record = RepositoryRecord { id: ours.id, ..self.record_for(&theirs) };
                        self.replace(name, seen.as_ref(), record).await?
                    }
                }
                (_, Some(theirs)) => {
                    self.replace(name, seen.as_ref(), self.record_for(&theirs)).await?
                }
                (Some(ours), None) => {
                    let legacy_id = ours.authority.legacy_id().unwrap_or_default().to_owned();
                    let authority = Authority::Legacy { legacy_id, breaks: 0 };
                    let tombstone =
                        RepositoryRecord { authority, deleted: true, ..ours.record.clone() };
                    self.replace(name, seen.as_ref(), tombstone).await?
                }
            };
            if let Some(agreed) = agreed {
                if !agreed.deleted && Some(agreed.version) != version {
                    self.announce([self.partition_of(name)].into()).await?;
                }
                if started {
                    self.vouched_for.insert(agreed.id, ());
                }
                return Ok(Some(agreed));
            }
            seen = self.catalog.lookup(name).await?;
        }
        Err(Error::Contended)
    }

    /// `None` only if the legacy hub denies the name in so many words.
    pub(crate) async fn incarnation_there(
        &self,
        name: &RepositoryName,
    ) -> Result<Option<legacy::Repository>> {
        match self.legacy.repository(name).await {
            Err(error) if error.absent() == Some(Absent::Repository) => Ok(None),
            found => Ok(Some(found?)),
        }
    }

    pub(crate) fn record_for(&self, theirs: &legacy::Repository) -> RepositoryRecord {
        RepositoryRecord {
            id: self.catalog.new_id(&theirs.name),
            private: theirs.private,
            created_at: theirs.created,
            authority: Authority::Legacy { legacy_id: theirs.id.clone(), breaks: 0 },
            deleted: false,
        }
    }

    /// Replaces a record, and queues a job unless it is a tombstone. `None` if it had changed.
    pub(crate) async fn replace(
        &self,
        name: &RepositoryName,
        seen: Option<&Repository>,
        record: RepositoryRecord,
    ) -> Result<Option<Repository>> {
        if seen.is_none() {
            self.catalog.list_name(name).await?;
        }
        let mut transaction = self.catalog.replacing(name, seen, &record);
        transaction.delete(&self.progress_key(name));
        if !record.deleted {
            self.enqueue(&mut transaction, Task::Repository(name.clone()));
        }
        let Some(version) = self.metadata.commit(transaction).await?.version() else {
            return Ok(None);
        };
        if let Some(gone) = seen.filter(|seen| record.deleted || record.id != seen.id) {
            self.forget_failed_hashes(gone.id).await;
            // Its blocked strands would otherwise take minutes to notice.
            self.retry_strands(name).await.ok();
        }
        Ok(Some(Repository { name: name.clone(), record, version }))
    }
}
