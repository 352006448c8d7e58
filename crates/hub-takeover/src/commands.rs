//! What the operator's API and a node call. Each method names the part that does the work.

use tessera_accounts::{Grants, ReportedRights};
use tessera_catalog::{Repository, RepositoryName};
use tessera_legacy as legacy;

use crate::{
    Migration, Plan, Remaining, RepositoryStatus, Reread, Result, Salvaged, Selection, SetAside,
    Status, SwitchOutcome, Verification,
};

#[tessera_runtime::boxed]
impl Migration {
    /// Whether this name has yet to be kept. Accounts must be made while the hub is down too, and our
    /// catalog then decides.
    pub async fn is_ours_first(&self, name: &str) -> Result<bool> {
        self.rights.is_ours_first(name).await
    }

    /// Gives a copy that is set aside its name, as a repository that the legacy hub has no say over.
    /// Unless `accept_loss` is set, it fails if the copy is, or may be, incomplete.
    pub async fn salvage(
        &self,
        name: &RepositoryName,
        legacy_id: &str,
        grants: Grants,
        accept_loss: bool,
        hub_is_gone: bool,
    ) -> Result<Salvaged> {
        self.rescue.salvage(name, legacy_id, grants, accept_loss, hub_is_gone).await
    }

    /// Every repository that is set aside.
    pub async fn set_aside(&self) -> Result<Vec<SetAside>> {
        self.names.set_aside().await
    }

    /// Gives up our copy of a repository that is set aside, so that the collector frees it.
    pub async fn drop_set_aside(
        &self,
        name: &RepositoryName,
        legacy_id: &str,
        hub_is_gone: bool,
    ) -> Result<()> {
        self.names.drop_set_aside(name, legacy_id, hub_is_gone).await
    }

    /// The legacy hub's repository of this name. Fails unless it is shadowed, and can be recovered.
    pub async fn find_shadowed(&self, name: &RepositoryName) -> Result<legacy::Repository> {
        self.rescue.find_shadowed(name).await
    }

    /// Makes every later `verify` copy a shadowed repository into this new one.
    pub async fn recover_into(
        &self,
        theirs: &legacy::Repository,
        new: &Repository,
        grants: &Grants,
    ) -> Result<()> {
        self.rescue.recover_into(theirs, new, grants).await
    }

    /// Whether workers have anything left to do for the selected repositories.
    pub async fn remaining(&self, selection: &Selection) -> Result<Remaining> {
        self.backlog.remaining(selection).await
    }

    /// Samples the selected repositories. `limit` is the rate that the operator has in mind.
    pub async fn plan(&self, selection: &Selection, limit: Option<u64>) -> Result<Plan> {
        self.reporter.plan(selection, limit).await
    }

    /// The whole migration, with the share of one account or of those with the most left to do.
    /// A large estate is counted afresh only with `recount`.
    pub async fn status(&self, account: Option<&str>, recount: bool) -> Result<Status> {
        self.reporter.status(account, recount).await
    }

    /// Who has authority over one repository, and what blocks its switch.
    pub async fn repository_status(&self, name: &RepositoryName) -> Result<RepositoryStatus> {
        self.reporter.repository_status(name).await
    }

    /// Takes part in asking about every kept token, again and again, until the future is dropped.
    pub async fn watch_tokens(&self) {
        self.rights.watch_tokens().await
    }

    /// Keeps a token that is about to be imported, so that the hub is asked about it like any other.
    pub async fn keep_imported(&self, secret: &str, stated: &ReportedRights) -> Result<()> {
        self.rights.keep_imported(secret, stated).await
    }

    /// Whether the legacy hub is known to have, or to have had, repositories under this name.
    pub async fn has_repositories_of(&self, owner: &str) -> Result<bool> {
        self.rights.has_repositories_of(owner).await
    }

    /// Takes a repository towards its goal. It needs no lease: any number of workers may be at it.
    pub async fn advance(&self, name: &RepositoryName) -> Result<SwitchOutcome> {
        self.switcher.advance(name, None).await
    }

    /// Makes workers compare the selected repositories with the legacy hub's. Returns the round.
    pub async fn begin_verification(
        &self,
        selection: &Selection,
        inventory: Option<&[String]>,
        reread: Reread,
    ) -> Result<u64> {
        self.verifier.begin_verification(selection, inventory, reread).await
    }

    /// What a round found, or `None` while it is going on.
    pub async fn verification(&self, round: u64) -> Result<Option<Verification>> {
        self.verifier.verification(round).await
    }

    /// Tells this node how many workers there are, itself included, so that it can do its share of
    /// the polling and leave others their share of the work.
    pub fn set_workers(&self, count: usize) {
        self.queue.set_workers(count)
    }

    /// Tells this node whether most gateways are overloaded. While they are, it copies very little,
    /// except for the files that users are waiting for.
    pub fn set_gateways_overloaded(&self, are_overloaded: bool) {
        self.pacer.set_gateways_overloaded(are_overloaded)
    }
}
