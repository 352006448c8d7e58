//! Commits that clients have asked for by their ids.
//!
//! The legacy hub serves a commit by its id after its history has been squashed, but no route lists
//! such commits, so the import never finds them. They are not imported when somebody asks for one,
//! or someone else could preserve what its owner meant to remove.
//!
//! Invariant (kept): `verify` fails for each commit that a gateway has served by its id, and that
//! the legacy hub has and we lack, unless the operator waives it.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use quick_cache::sync::Cache;
use tessera_catalog::{Commit, CommitId, FewestDigits, PinnedCommit, Repository};
use tessera_metadata::{MAX_OPERATIONS, Metadata, Transaction};
use tessera_store::{RepositoryId, Store};

use crate::names::lookups::Lookups;
use crate::recover::previous_incarnations::PreviousIncarnations;
use crate::{Obstacle, Reason, Result};

/// Notes the commits that were read by id, and finds those that were not imported.
pub(crate) struct RequestedCommits {
    pub(crate) metadata: Metadata,
    pub(crate) store: Store,
    /// The commits that this node has noted as read by their ids.
    pub(crate) pins_noted: Cache<(RepositoryId, CommitId), ()>,
    pub(crate) lookups: Arc<Lookups>,
    pub(crate) formers: Arc<PreviousIncarnations>,
}

#[tessera_runtime::boxed]
impl RequestedCommits {
    /// Notes that the legacy hub has served this commit, if `revision` named it by its id.
    ///
    /// No read fails for this, so that a full disk stops none. The next read tries again.
    pub(crate) async fn note_served(
        &self,
        repository: RepositoryId,
        revision: &str,
        commit: CommitId,
    ) {
        let is_id = revision.len() >= FewestDigits::IN_GIT
            && commit.to_string().starts_with(&revision.to_ascii_lowercase());
        // Usually another gateway has noted it, and a read is far cheaper than a commit.
        if is_id && !self.is_noted(repository, commit).await {
            self.note(repository, commit).await;
        }
    }

    /// The same for a commit that was named by its id, and has just been found to have no note.
    pub(crate) async fn note(&self, repository: RepositoryId, commit: CommitId) {
        let mut transaction = Transaction::new(repository.partition());
        self.store.require_alive(&mut transaction, repository);
        transaction.put(&repository.key().with(commit.0), &PinnedCommit(commit));
        match self.metadata.commit(transaction).await {
            Ok(_deleted_if_it_conflicts) => self.pins_noted.insert((repository, commit), ()),
            Err(error) => tracing::warn!(%error, %commit, "a read by id was not noted for verify"),
        }
    }

    /// Whether a commit is known to have its note. This node remembers a yes.
    pub(crate) async fn is_noted(&self, repository: RepositoryId, commit: CommitId) -> bool {
        if self.pins_noted.get(&(repository, commit)).is_some() {
            return true;
        }
        let note = self.metadata.get(&repository.key::<PinnedCommit>().with(commit.0)).await;
        note.ok().flatten().inspect(|_| self.pins_noted.insert((repository, commit), ())).is_some()
    }

    /// Gives `successor` the notes of a copy that is set aside, so that they outlive it.
    pub(crate) async fn inherit_pins(
        &self,
        old: RepositoryId,
        successor: RepositoryId,
    ) -> Result<()> {
        for batch in self.pins_in(old).await?.chunks(MAX_OPERATIONS) {
            let mut transaction = Transaction::new(successor.partition());
            self.store.require_alive(&mut transaction, successor);
            for commit in batch {
                transaction.put(&successor.key().with(commit.0), &PinnedCommit(*commit));
            }
            let _deleted_if_it_conflicts = self.metadata.commit(transaction).await?;
        }
        Ok(())
    }

    async fn pins_in(&self, copy: RepositoryId) -> Result<Vec<CommitId>> {
        let pins = self.metadata.scan_all(copy.key::<PinnedCommit>());
        Ok(pins.map_ok(|(_, it)| it.value.0).try_collect().await?)
    }

    /// An obstacle for each such commit that would be lost with the legacy hub.
    pub(crate) async fn lacking_pinned(
        &self,
        ours: &Repository,
        old_copies: &[RepositoryId],
    ) -> Result<Vec<Obstacle>> {
        // A read may have been made under the record of the repository that had the name before.
        let formers = self.formers.of(&ours.name).await?.into_iter().map(|it| it.value.record.id);
        let mut commits = BTreeSet::new();
        for copy in formers.chain(old_copies.iter().copied()).chain([ours.id]) {
            commits.extend(self.pins_in(copy).await?);
        }
        let keys: Vec<_> = commits.iter().map(|commit| Commit::key(ours.id, *commit)).collect();
        let mut obstacles = Vec::new();
        for (commit, stored) in commits.into_iter().zip(self.metadata.get_many(&keys).await?) {
            if stored.is_none() && self.lookups.shows_commit(&ours.name, commit).await? {
                let detail = format!(
                    "commit {commit} has been read by its id, and no ref reaches it. If its owner \
                     wants to keep it, tag it on the legacy hub and verify again"
                );
                obstacles.push(Obstacle::new(Reason::PinnedCommit, detail));
            }
        }
        Ok(obstacles)
    }
}
