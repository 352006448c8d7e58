//! Puts to the legacy hub what a legacy token's record refuses, where Tessera has authority.
//!
//! Invariant: no answer of that hub's overrules a limit of the operator's, or a doubt about whose a name is.

use tessera_accounts::{Access, Caller};
use tessera_catalog::{Repository, RepositoryName};
use tessera_runtime::phase::{Phase, timed};

use crate::access::{follows_the_hub, may, origin_of};
use crate::{Error, Hub, Result, hold};

#[tessera_runtime::boxed]
impl Hub {
    /// Whether the legacy hub's yes would let the caller read a repository that has switched.
    pub fn may_appeal(&self, caller: &Caller, repository: &Repository) -> bool {
        let (name, origin) = (&repository.name, origin_of(repository));
        self.upstream().is_some()
            && !repository.deleted
            && repository.authority.is_switched()
            && follows_the_hub(&repository.for_trials())
            && caller.token().is_some_and(|it| !it.is_namesake_of(name.owner()))
            && caller.relies_on_legacy_hub(Access::Read, &name.to_string(), origin)
    }

    /// The repository, if the legacy hub overrules this `refusal`. Otherwise the one to give.
    pub(crate) async fn appeal(
        &self,
        caller: &Caller,
        (repository, access): (Repository, Access),
        refusal: Error,
    ) -> Result<Repository> {
        let name = repository.name.clone();
        if let Some(upstream) = self.upstream().filter(|_| self.may_appeal(caller, &repository))
            && (access == Access::Read
                || self.hub_may_let_write(caller, &name, origin_of(&repository)).await?)
            && timed(Phase::Token, hold(|| upstream.appeal(caller, &repository, access))).await?
        {
            return Ok(repository);
        }
        if access == Access::Read || !repository.private {
            return Err(refusal);
        }
        // A refusal to write is told only to someone who may read.
        Err(match Box::pin(self.admit_here(caller, &name, Some(repository), Access::Read)).await {
            Ok(_) => Error::MayNotWrite(name),
            Err(hidden) if hidden.is_refusal() => hidden,
            Err(_) => refusal,
        })
    }

    /// Refuses a writer who has opened a repository only by an appeal. The hub was asked about a commit, and not
    /// about a deletion, a move, a purge or a setting.
    pub(crate) async fn require_more_than_an_appeal(
        &self,
        caller: &Caller,
        opened: &Repository,
    ) -> Result<()> {
        if self.may_appeal(caller, opened)
            && !may(&self.as_of_now(caller).await?, Access::Write, opened)
        {
            return Err(Error::MayNotWrite(opened.name.clone()));
        }
        Ok(())
    }

    /// The caller with their present rights, if a second look has shown that they may write more under this name's owner.
    pub(crate) async fn reconsidered(
        &self,
        caller: &Caller,
        name: &RepositoryName,
    ) -> Result<Option<Caller>> {
        let is_theirs = caller.token().is_some_and(|it| it.adoption.is_some());
        let Some(upstream) = self.upstream().filter(|_| is_theirs) else { return Ok(None) };
        match timed(Phase::Token, hold(|| upstream.reconsider(caller, name.owner()))).await? {
            true => self.authenticate(caller.secret()).await.map(Some),
            false => Ok(None),
        }
    }

    /// The caller, as they are to be judged for making a repository of this name here.
    pub(crate) async fn as_creator(
        &self,
        caller: &Caller,
        name: &RepositoryName,
    ) -> Result<Caller> {
        let caller = self.after_trials(self.as_of_now(caller).await?).await?;
        if crate::access::admit_writer(&caller, name).is_ok() {
            return Ok(caller);
        }
        Ok(self.reconsidered(&caller, name).await?.unwrap_or(caller))
    }
}
