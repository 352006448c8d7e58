//! What becomes of a commit that reached the legacy hub too late for the switch.
//!
//! Its gateway makes it again here, or refuses it. If the gateway has died, `verify` keeps it on a
//! branch of its own. But the gateway may only be slow, so the two must agree.
//!
//! Invariant (kept): `verify` leaves a late commit out only if its gateway has recorded a refusal.
//! That record and the one by which `verify` takes the commit in exclude each other, so no commit
//! is both refused and given a branch.

use std::sync::Arc;
use std::time::Duration;

use tessera_catalog::{
    AppliedAnew, Catalog, CommitId, ForwardedCommit, Head, LateCommit, RefName, Repository,
};
use tessera_metadata::{Metadata, Transaction};
use tessera_runtime::phase::{Phase, timed};
use tessera_store::{RepositoryId, Store};
use tokio::time::{Instant, sleep};

use crate::authority::forwarding_rule::patiently;
use crate::authority::lasting_log::{self, Entry, Event};
use crate::import::refs::RefRecords;
use crate::{Error, Result};

/// How long `verify` waits for a gateway that has been answered to say what it made of the commit.
const PATIENCE: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(50);

/// The branch on which `verify` keeps a late commit of this ref.
pub(crate) fn branch_for(name: &RefName, commit: CommitId) -> RefName {
    let is_plain = |it: &char| it.is_ascii_alphanumeric() || "-_".contains(*it);
    let stem: String = name.short().chars().take(48).filter(is_plain).collect();
    RefName::Branch(format!("legacy-{stem}-{:.12}", commit.to_string()))
}

/// Decides, once for each, what becomes of the commits that missed a switch.
pub(crate) struct MissedCommits {
    pub(crate) metadata: Metadata,
    pub(crate) store: Store,
    pub(crate) catalog: Catalog,
    pub(crate) ref_records: Arc<RefRecords>,
}

#[tessera_runtime::boxed]
impl MissedCommits {
    /// Tells `verify` that this legacy commit needs no branch of its own.
    pub(crate) async fn note_applied_anew(
        &self,
        repository: RepositoryId,
        branch: &RefName,
        commit: CommitId,
    ) -> Result<()> {
        let key = AppliedAnew::key(repository, commit);
        patiently(|| async { Ok(self.metadata.put(&key, &AppliedAnew).await?) }).await?;
        patiently(|| self.drop_needless_branch(repository, branch, commit)).await
    }

    /// Tells `verify` to leave this legacy commit out. Its sender may be refused only if this succeeds.
    pub(crate) async fn note_refused(
        &self,
        to: &Repository,
        branch: &RefName,
        commit: CommitId,
    ) -> Result<()> {
        let decided = patiently(|| self.decide(to.id, commit, LateCommit::Refused)).await;
        let Ok(LateCommit::Refused) = decided else { return Err(Error::CrossedTheSwitch) };
        let key = LateCommit::key(to.id, commit);
        let entry = Entry::new(&self.store, Event::Refused, key.suffix(), (branch, Some(commit)));
        lasting_log::add(&self.store, to, vec![entry]).await.ok();
        Ok(())
    }

    /// Whether `verify` may import a late commit. If so, it can no longer be refused.
    pub(crate) async fn may_import(
        &self,
        repository: RepositoryId,
        commit: CommitId,
    ) -> Result<bool> {
        let (began, forwarded) = (Instant::now(), ForwardedCommit::key(repository, commit));
        while began.elapsed() < PATIENCE
            && self.metadata.get(&forwarded).await?.is_some()
            && self.metadata.get(&LateCommit::key(repository, commit)).await?.is_none()
            && !self.was_applied_anew(repository, commit).await?
        {
            timed(Phase::OtherRequest, sleep(POLL)).await;
        }
        Ok(self.decide(repository, commit, LateCommit::Imported).await? == LateCommit::Imported)
    }

    pub(crate) async fn was_refused(
        &self,
        repository: RepositoryId,
        commit: CommitId,
    ) -> Result<bool> {
        let found = self.metadata.get(&LateCommit::key(repository, commit)).await?;
        Ok(found.is_some_and(|found| found.value == LateCommit::Refused))
    }

    /// Records `wish` unless the matter has been decided, and returns the decision.
    async fn decide(
        &self,
        repository: RepositoryId,
        commit: CommitId,
        wish: LateCommit,
    ) -> Result<LateCommit> {
        let key = LateCommit::key(repository, commit);
        let mut transaction = Transaction::new(key.partition());
        self.store.require_alive(&mut transaction, repository);
        transaction.require(&key, None);
        transaction.put(&key, &wish);
        let _decided_or_deleted_if_it_conflicts = self.metadata.commit(transaction).await?;
        Ok(self.metadata.get(&key).await?.map_or(wish, |found| found.value))
    }

    /// Deletes the branch that `verify` gave a commit, if it holds only what has been applied anew.
    /// The gateway and `verify` each call this after their own write, so the later one sees both.
    pub(crate) async fn drop_needless_branch(
        &self,
        repository: RepositoryId,
        name: &RefName,
        commit: CommitId,
    ) -> Result<()> {
        let branch = branch_for(name, commit);
        let key = branch.key(repository);
        let Some(seen) = self.metadata.get(&key).await? else { return Ok(()) };
        let Some(head) = seen.value.0.filter(|head| head.commit == commit) else { return Ok(()) };
        let before = self.ref_records.imported_ref(repository, name).await?;
        if self.all_applied_anew(repository, before, head).await? {
            let mut transaction = Transaction::new(key.partition());
            transaction.require(&key, Some(seen.version));
            branch.put(&mut transaction, repository, None);
            let _in_use_if_it_conflicts = self.metadata.commit(transaction).await?;
        }
        Ok(())
    }

    /// Whether a ref only moved forward from `before`, and only by commits that were applied anew.
    pub(crate) async fn all_applied_anew(
        &self,
        repository: RepositoryId,
        before: Option<Head>,
        head: Head,
    ) -> Result<bool> {
        let mut next = Some(head.commit);
        while let Some(id) = next {
            if before.is_some_and(|before| before.commit == id) {
                return Ok(true);
            }
            if !self.was_applied_anew(repository, id).await? {
                break;
            }
            next =
                self.catalog.commit_by_id(repository, id).await?.and_then(|commit| commit.parent);
        }
        Ok(false)
    }

    async fn was_applied_anew(&self, repository: RepositoryId, commit: CommitId) -> Result<bool> {
        Ok(self.metadata.get(&AppliedAnew::key(repository, commit)).await?.is_some())
    }
}
