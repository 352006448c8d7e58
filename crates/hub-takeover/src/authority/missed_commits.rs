//! What becomes of a commit that reached the legacy hub too late for the switch.
//!
//! Its gateway makes it again here. If that cannot be done, or the gateway has died, its outcome is
//! unknown to its sender, and `verify` keeps it on a branch of its own.
//!
//! Invariant (kept): `verify` leaves a late commit out only if an earlier release has recorded its refusal.

use std::sync::Arc;

use tessera_catalog::{AppliedAnew, Catalog, CommitId, Head, LateCommit, RefName};
use tessera_metadata::{Metadata, Transaction};
use tessera_store::RepositoryId;

use crate::Result;
use crate::authority::forwarding_rule::patiently;
use crate::import::refs::RefRecords;

/// The branch on which `verify` keeps a late commit of this ref.
pub(crate) fn branch_for(name: &RefName, commit: CommitId) -> RefName {
    let is_plain = |it: &char| it.is_ascii_alphanumeric() || "-_".contains(*it);
    let stem: String = name.short().chars().take(48).filter(is_plain).collect();
    RefName::Branch(format!("legacy-{stem}-{:.12}", commit.to_string()))
}

/// The records of the commits that missed a switch.
pub(crate) struct MissedCommits {
    pub(crate) metadata: Metadata,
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

    pub(crate) async fn was_refused(
        &self,
        repository: RepositoryId,
        commit: CommitId,
    ) -> Result<bool> {
        let found = self.metadata.get(&LateCommit::key(repository, commit)).await?;
        Ok(found.is_some_and(|found| found.value == LateCommit::Refused))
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
