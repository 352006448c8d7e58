//! An incarnation's records as a whole: naming them, copying them and clearing them.

use std::pin::pin;

use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Metadata, Record, Transaction};
use tessera_store::{
    Claimed, CommitPriority, Prunes, RepositoryId, RepositoryOwner, Retired, Returned,
    UploadedAgain,
};

use crate::listed_paths::ListedPaths;
use crate::listed_refs::ListedRefs;
use crate::outdated::DeletedHead;
use crate::paths::{IndexedFromStart, LastAdded, LastForwarded};
use crate::pushed::Pushed;
use crate::squash::{MayHaveDropped, Squashed};
use crate::tree::{Node, is_half_full};
use crate::{
    Acknowledged, AppliedAnew, BranchQueue, CarriedChange, Catalog, Commit, Conventions,
    CorruptPartial, DroppedCommit, EarlyPurge, ExpectedReturn, FewestDigits, FileAdded,
    ForwardedCommit, ImportedRef, LateCommit, MissingFile, Pending, PinnedCommit, PlannedMarker,
    PointerLength, ProbablyDeleted, ReadBack, Ref, RefChange, RefName, RefsWritten, RepositoryName,
    RepositoryRecord, Result, RevivedRef, StandingRule, TagMessage, TagObject,
};

/// Maps an incarnation's id back to its name, which never changes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Incarnation(pub(crate) RepositoryName);

impl Record for Incarnation {
    const TABLE: &'static str = tessera_metadata::table!("incarnation", WithRepository);
}

/// Declares tables that a store may hold, and that are only ever cleared.
macro_rules! unused_tables {
    ($($record:ident = $table:literal),*) => {$(
        #[derive(Serialize, Deserialize)]
        struct $record;

        impl Record for $record {
            const TABLE: &'static str = $table;
        }
    )*};
}

unused_tables!(SentCommit = "sent-commit", CommitUnderWay = "commit-under-way");

#[tessera_runtime::boxed]
impl Catalog {
    /// The name that an incarnation has, or had until it was cleared.
    pub async fn name_of(&self, id: RepositoryId) -> Result<Option<RepositoryName>> {
        if let Some(name) = self.memory.names.get(&id) {
            return Ok(Some(name));
        }
        let name = self.metadata.get(&id.key::<Incarnation>()).await?.map(|found| found.value.0);
        Ok(name.inspect(|name| self.memory.names.insert(id, name.clone())))
    }

    /// Spares [`Self::name_of`] a read. The name must come from something that we signed.
    pub fn note_name(&self, id: RepositoryId, name: &RepositoryName) {
        if !self.memory.names.contains_key(&id) {
            self.memory.names.insert(id, name.clone());
        }
    }

    /// The keys of the commits that a repository has now, for [`Self::copy_history`].
    pub async fn list_commits(&self, repository: RepositoryId) -> Result<Vec<Key<Commit>>> {
        let commits = self.metadata.scan_all(repository.key::<Commit>()).map_ok(|(key, _)| key);
        Ok(commits.try_collect().await?)
    }

    /// Gives the pending incarnation `to` these commits of `from` and their trees, but no refs or
    /// roots. A commit that was made after they were listed could arrive without its tree.
    pub async fn copy_history(
        &self,
        from: RepositoryId,
        to: RepositoryId,
        commits: &[Key<Commit>],
    ) -> Result<()> {
        self.copy_table::<Conventions>(from, to, |_| true).await?;
        self.copy_table::<FewestDigits>(from, to, |_| true).await?;
        self.copy_table::<PointerLength>(from, to, |_| true).await?;
        self.copy_table::<IndexedFromStart>(from, to, |_| true).await?;
        self.copy_table::<LastAdded>(from, to, |_| true).await?;
        self.copy_table::<DeletedHead>(from, to, |_| true).await?;
        self.copy_table::<Squashed>(from, to, |_| true).await?;
        self.copy_table::<MayHaveDropped>(from, to, |_| true).await?;
        self.copy_git_records(from, to).await?;
        self.copy_table::<Node>(from, to, |_| true).await?;
        self.copy_table::<Commit>(from, to, |key| commits.binary_search(key).is_ok()).await
    }

    /// Copies ahead the tables that grow with the history and never lose a record, so that
    /// [`Self::copy_history`] has little left to write.
    pub async fn copy_history_ahead(&self, from: RepositoryId, to: RepositoryId) -> Result<()> {
        self.copy_table::<LastAdded>(from, to, |_| true).await?;
        self.copy_table::<Node>(from, to, |_| true).await?;
        self.copy_table::<Commit>(from, to, |_| true).await?;
        self.copy_git_records(from, to).await
    }

    /// Gives `to` what a rename keeps and a duplicate does not.
    pub async fn copy_remainder(&self, from: RepositoryId, to: RepositoryId) -> Result<()> {
        self.copy_migration_records(&Transaction::new(to.partition()), from, to).await?;
        if let (Some(rule), None) = (self.standing_rule(from).await?, self.standing_rule(to).await?)
        {
            let mut transaction = Transaction::new(to.partition());
            // Conditional, so that a lost attempt cannot bring back a rule that has been removed.
            transaction.require(&to.key::<StandingRule>(), None);
            transaction.put(&to.key(), &StandingRule(Some(rule)));
            self.commit_while_alive(to, transaction).await?;
        }
        // Without these, that rule would at once take the files that have just come back.
        self.copy_table::<Returned>(from, to, |_| true).await?;
        self.copy_table::<UploadedAgain>(from, to, |_| true).await?;
        self.copy_table::<CorruptPartial>(from, to, |_| true).await?;
        self.copy_table::<ListedPaths>(from, to, |_| true).await?;
        self.copy_table::<ListedRefs>(from, to, |_| true).await?;
        self.copy_table::<MissingFile>(from, to, |_| true).await?;
        let refs = self.versioned_refs(from).await?.into_iter().map(|(name, head, _)| (name, head));
        let others = refs.filter(|(name, _)| matches!(name, RefName::Other(_)));
        self.seed_refs(to, &Vec::from_iter(others)).await
    }

    /// Removes the refs, commits and trees of a deleted incarnation.
    ///
    /// # Panics
    /// If the incarnation has not been retired.
    pub async fn clear(&self, id: RepositoryId) -> Result<()> {
        assert!(self.metadata.get(&id.key::<Retired>()).await?.is_some(), "{id} is not deleted");
        self.keys(id).clear().await?;
        self.metadata.delete_all(id.key::<Ref>()).await?;
        self.metadata.delete_all(id.key::<ImportedRef>()).await?;
        self.metadata.delete_all(id.key::<RefsWritten>()).await?;
        self.metadata.delete_all(id.key::<ProbablyDeleted>()).await?;
        self.metadata.delete_all(id.key::<AppliedAnew>()).await?;
        self.metadata.delete_all(id.key::<LateCommit>()).await?;
        self.metadata.delete_all(id.key::<ReadBack>()).await?;
        self.metadata.delete_all(id.key::<Conventions>()).await?;
        self.metadata.delete_all(id.key::<FewestDigits>()).await?;
        self.metadata.delete_all(id.key::<TagMessage>()).await?;
        self.metadata.delete_all(id.key::<TagObject>()).await?;
        self.metadata.delete_all(id.key::<PointerLength>()).await?;
        self.metadata.delete_all(id.key::<CorruptPartial>()).await?;
        self.metadata.delete_all(id.key::<Acknowledged>()).await?;
        self.metadata.delete_all(id.key::<ForwardedCommit>()).await?;
        self.metadata.delete_all(id.key::<PinnedCommit>()).await?;
        self.metadata.delete_all(id.key::<DroppedCommit>()).await?;
        self.metadata.delete_all(id.key::<RevivedRef>()).await?;
        self.metadata.delete_all(id.key::<SentCommit>()).await?;
        self.metadata.delete_all(id.key::<CommitUnderWay>()).await?;
        self.metadata.delete_all(id.key::<BranchQueue>()).await?;
        self.metadata.delete_all(id.key::<RefChange>()).await?;
        self.metadata.delete_all(id.key::<CarriedChange>()).await?;
        self.metadata.delete_all(id.key::<PlannedMarker>()).await?;
        self.metadata.delete_all(id.key::<EarlyPurge>()).await?;
        self.metadata.delete_all(id.key::<MissingFile>()).await?;
        self.metadata.delete_all(id.key::<ExpectedReturn>()).await?;
        self.metadata.delete_all(id.key::<FileAdded>()).await?;
        self.metadata.delete_all(id.key::<IndexedFromStart>()).await?;
        self.metadata.delete_all(id.key::<ListedPaths>()).await?;
        self.metadata.delete_all(id.key::<ListedRefs>()).await?;
        self.metadata.delete_all(id.key::<LastAdded>()).await?;
        self.metadata.delete_all(id.key::<LastForwarded>()).await?;
        self.metadata.delete_all(id.key::<CommitPriority>()).await?;
        self.metadata.delete_all(id.key::<Claimed>()).await?;
        self.metadata.delete_all(id.key::<Pushed>()).await?;
        self.metadata.delete_all(id.key::<DeletedHead>()).await?;
        self.metadata.delete_all(id.key::<Squashed>()).await?;
        self.metadata.delete_all(id.key::<MayHaveDropped>()).await?;
        self.metadata.delete_all(id.key::<Prunes>()).await?;
        self.metadata.delete_all(id.key::<StandingRule>()).await?;
        self.metadata.delete_all(id.key::<Commit>()).await?;
        self.metadata.delete_all(id.key::<Node>()).await?;
        self.clear_git_records(id).await?;
        Ok(self.metadata.delete_all(id.key::<Incarnation>()).await?)
    }

    async fn copy_table<R: Record + Send + 'static>(
        &self,
        from: RepositoryId,
        to: RepositoryId,
        wanted: impl Fn(&Key<R>) -> bool,
    ) -> Result<()> {
        self.copy_table_if(&Transaction::new(to.partition()), from, to, wanted).await
    }

    /// Copies records in batches, of which each has these `conditions`. Those that `to` has already
    /// are only read, so a second copy is quick.
    pub(crate) async fn copy_table_if<R: Record + Send + 'static>(
        &self,
        conditions: &Transaction,
        from: RepositoryId,
        to: RepositoryId,
        wanted: impl Fn(&Key<R>) -> bool,
    ) -> Result<()> {
        let mut records = self.metadata.scan_all(from.key::<R>());
        let mut copies = pin!(self.metadata.scan_all(to.key::<R>()).peekable());
        let mut batch = conditions.clone();
        while let Some((key, record)) = records.try_next().await? {
            let place = to.key().with(&key.suffix()[from.as_bytes().len()..]);
            let is_passed =
                |copy: &Result<(Key<R>, _), _>| !matches!(copy, Ok((it, _)) if *it > place);
            let mut is_there = false;
            while let Some((key, copy)) = copies.as_mut().next_if(is_passed).await.transpose()? {
                let stored = |value| postcard::to_stdvec(value).expect("records serialize");
                is_there = key == place && stored(&copy.value) == stored(&record.value);
            }
            if wanted(&key) && !is_there {
                batch.put(&place, &record.value);
            }
            if is_half_full(&batch) {
                let full = std::mem::replace(&mut batch, conditions.clone());
                self.commit_while_alive(to, full).await?;
            }
        }
        self.commit_while_alive(to, batch).await
    }
}

/// Whether anyone may read an incarnation's files. The answer may be stale, so it decides no access.
pub(crate) async fn is_public(
    metadata: &Metadata,
    id: RepositoryId,
) -> tessera_store::Result<bool> {
    let glance = metadata.glance();
    let Some(name) = glance.get(&id.key::<Incarnation>()).await? else { return Ok(false) };
    let record = glance.get(&RepositoryRecord::key(metadata, &name.value.0)).await?;
    let record = record.map(|record| record.value);
    Ok(record.is_some_and(|it| it.id == id && !it.deleted && !it.private && !it.gated))
}

/// Whose quota each incarnation's files count against.
pub(crate) async fn tenures(
    metadata: &Metadata,
    ids: &[RepositoryId],
) -> tessera_store::Result<Vec<RepositoryOwner>> {
    let names: Vec<_> = ids.iter().map(RepositoryId::key::<Incarnation>).collect();
    let pending: Vec<_> = ids.iter().map(RepositoryId::key::<Pending>).collect();
    let (names, pending) =
        futures::try_join!(metadata.get_many(&names), metadata.get_many(&pending))?;
    let tenures = names.into_iter().zip(pending).map(|(name, pending)| RepositoryOwner {
        owner: name.map(|name| name.value.0.owner().to_owned()),
        is_exempt: pending.as_ref().is_some_and(|pending| pending.value.is_exempt),
        is_broken_off: pending.is_some_and(|pending| pending.value.is_broken_off()),
    });
    Ok(tenures.collect())
}
