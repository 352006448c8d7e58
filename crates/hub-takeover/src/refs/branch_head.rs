//! Finds out where a legacy branch stands, although every read may come from a stale replica.
//!
//! No replica answers a write. So the hub is sent [a commit that it cannot make](objection_to), if it has
//! been seen to refuse one (`attachment/fitness.rs`). Any other hub does not say.

use tessera_catalog::{CommitId, RefName, RepositoryName};
use tessera_legacy::{Objection, objection_to};

use super::RefChecks;
use crate::{Error, Result};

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
        // Without the first answer, any refusal of this repository's commits would confirm a head.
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
            Objection::Files | Objection::Other | Objection::Nothing => Ok(Some(listed)),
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
        if !self.fitness.may_probe().await? {
            return Ok(Objection::Other);
        }
        let objection = objection_to(&*self.legacy, name, branch, parent).await?;
        if objection == Objection::Nothing {
            self.fitness.note_made(name, branch).await?;
        }
        Ok(objection)
    }
}
