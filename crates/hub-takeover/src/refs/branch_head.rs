//! Finds out where a legacy branch stands, although every read may come from a stale replica.
//!
//! No replica answers a write. So the hub is sent a commit that it cannot make, since it deletes a
//! file that is not there and names an object that was never uploaded. The refusal tells whether the
//! branch exists, and whether it stands at the commit's `parentCommit`.
//!
//! A hub that made such a commit all the same would not be the hub that we know, and is sent no other.

use std::sync::atomic::Ordering;

use tessera_catalog::{CommitId, RefName, RepositoryName};
use tessera_chunking::Sha256;
use tessera_legacy::{self as legacy, Absent, Change, Credential, NewCommit, Write};
use tessera_runtime::random;

use super::RefChecks;
use crate::{Error, Result};

/// What the hub holds against such a commit.
#[derive(PartialEq, Eq)]
enum Objection {
    Branch,
    Parent,
    Files,
    Other,
}

#[tessera_runtime::boxed]
impl RefChecks {
    /// Whether the hub would refuse any commit to this branch, because it has no such branch.
    pub(crate) async fn truly_lacks(&self, name: &RepositoryName, branch: &str) -> Result<bool> {
        Ok(self.objection(name, branch, CommitId::random()).await? == Objection::Branch)
    }

    /// Whether the hub's next commit to this branch would follow `head`. False if it does not say.
    pub(crate) async fn truly_stands_at(
        &self,
        name: &RepositoryName,
        branch: &str,
        head: CommitId,
    ) -> Result<bool> {
        // The first answer shows that this hub looks at the parent before it looks at the files.
        Ok(self.objection(name, branch, CommitId::random()).await? == Objection::Parent
            && self.objection(name, branch, head).await? == Objection::Files)
    }

    /// Whether the hub would refuse a commit to this branch that followed `head`. False if it does not say.
    pub(crate) async fn has_truly_left(
        &self,
        name: &RepositoryName,
        branch: &str,
        head: CommitId,
    ) -> Result<bool> {
        Ok(self.objection(name, branch, head).await? == Objection::Parent)
    }

    /// Where a branch stands that was `listed` at a commit, if it still exists. The listing is believed if
    /// the hub does not say. Fails, to be repeated, while every route shows a head that it has left.
    pub(crate) async fn true_head(
        &self,
        name: &RepositoryName,
        branch: &str,
        listed: CommitId,
    ) -> Result<Option<CommitId>> {
        match self.objection(name, branch, listed).await? {
            Objection::Files | Objection::Other => Ok(Some(listed)),
            Objection::Branch => Ok(None),
            Objection::Parent => {
                let mut listed = self.lookups.legacy_refs(name).await?.into_iter();
                let wanted = RefName::Branch(branch.to_owned());
                let again = listed.find(|it| it.0 == wanted).map(|it| it.1);
                for head in again.into_iter().chain(self.lookups.commit_there(name, branch).await?)
                {
                    if !self.has_truly_left(name, branch, head).await? {
                        return Ok(Some(head));
                    }
                }
                Err(Error::Contended)
            }
        }
    }

    async fn objection(
        &self,
        name: &RepositoryName,
        branch: &str,
        parent: CommitId,
    ) -> Result<Objection> {
        let turn = Some(self.checks_files.lock().await).filter(|is_known| !**is_known);
        if self.makes_any_write.load(Ordering::Relaxed) {
            return Ok(Objection::Other);
        }
        let sha256 = Sha256(random());
        let impossible = Write::Commit(NewCommit {
            branch: branch.to_owned(),
            title: "Check where this branch stands".to_owned(),
            message: String::new(),
            parent: Some(parent.to_string()),
            changes: vec![
                Change::DeleteFile { path: format!("{sha256}.absent") },
                Change::Large { path: format!("{sha256}.bin"), sha256, size: Some(1) },
            ],
        });
        match self.legacy.write(&Credential::Operator, name, &impossible).await {
            Err(legacy::Error::Refused(refusal)) => match (refusal.status, refusal.absent) {
                (_, Some(Absent::Repository)) => Err(legacy::Error::Refused(refusal).into()),
                (_, Some(Absent::Revision)) => Ok(Objection::Branch),
                (412, _) => Ok(Objection::Parent),
                (400 | 404 | 422, _) => {
                    if let Some(mut is_known) = turn {
                        *is_known = true;
                    }
                    Ok(Objection::Files)
                }
                _ => Ok(Objection::Other),
            },
            Err(error) => Err(error.into()),
            Ok(commit) => {
                self.makes_any_write.store(true, Ordering::Relaxed);
                tracing::error!(%name, branch, ?commit, "the legacy hub made a commit that it should have refused; revert it");
                Ok(Objection::Other)
            }
        }
    }
}
