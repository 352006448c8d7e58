//! Which repository a name stands for.

use tessera_accounts::Caller;
use tessera_catalog::{Alias, CommitId, Repository, RepositoryName};
use tessera_store::RepositoryId;

use crate::{Filter, Hub, Page, Result, Summary};

/// Keeps the catalog's names in step with the upstream's.
#[tessera_runtime::boxed]
pub trait Names: Send + Sync {
    /// Whether the upstream may have authority over a name with this record. It makes no request.
    fn must_ask(&self, record: Option<&Repository>) -> bool;

    /// A record with which a read was lately forwarded. It may be stale, so it only spares a lookup.
    fn likely_legacy(&self, name: &RepositoryName) -> Option<Repository>;

    /// Fetches the git objects that the upstream has for these histories. Returns whether it has no more to give.
    async fn fetch_git(&self, switched: &Repository, heads: &[CommitId]) -> Result<bool>;

    /// The name's record, brought into step with the upstream unless `seen` can be relied on.
    async fn confirm(
        &self,
        name: &RepositoryName,
        seen: Option<Repository>,
    ) -> Result<Option<Repository>>;

    /// The same for a write, which cannot rely on a record from before a restore.
    async fn confirm_to_write(
        &self,
        name: &RepositoryName,
        seen: Option<Repository>,
    ) -> Result<Option<Repository>>;

    /// The same, even if `seen` could be relied on.
    async fn confirm_afresh(
        &self,
        name: &RepositoryName,
        seen: Option<Repository>,
    ) -> Result<Option<Repository>>;

    /// The record that the name would be given, if there were room for it.
    async fn would_record(&self, name: &RepositoryName) -> Result<Option<Repository>>;

    /// Restores an incarnation that was set aside, if the upstream shows it again.
    async fn bring_back(&self, id: RepositoryId) -> Result<Option<Repository>>;

    /// The repository to which the upstream redirects this name.
    async fn learn_alias(&self, name: &RepositoryName) -> Result<Option<Alias>>;

    /// Sets aside the copies that a renamed repository has left under its old names, and returns them.
    async fn settle_old_names(&self, repository: &Repository) -> Result<Vec<RepositoryId>>;

    /// Whether the upstream has a repository of this owner.
    async fn has_repositories_of(&self, owner: &str) -> Result<bool>;

    /// Whether it had one that was deleted or set aside before it switched.
    async fn has_formers_of(&self, owner: &str) -> Result<bool>;

    /// Whether the repository's owner may have given up their name on the upstream.
    async fn owner_may_have_left(&self, repository: &Repository) -> Result<bool>;

    /// Repositories of both sides. `None` if the catalog's own list is the one to give.
    async fn list(
        &self,
        hub: &Hub,
        caller: &Caller,
        filter: &Filter,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<Option<Page<Summary>>>;
}
