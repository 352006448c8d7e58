//! Single queries to the legacy hub, which several parts of the takeover share.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::TryStreamExt;
use tessera_catalog::{CommitId, Kind, RefName, RepositoryName};
use tessera_legacy as legacy;
use tessera_legacy::{Absent, Credential, LegacyHub, Listed, all_pages};
use tessera_migration::Orders;

use crate::attachment::preflight::{names_among, unfit};
use crate::names::seen::SeenRepositories;
use crate::{Error, Result};

/// Asks the legacy hub what it has, and changes no record of a name.
pub(crate) struct Lookups {
    pub(crate) legacy: Arc<dyn LegacyHub>,
    pub(crate) sightings: SeenRepositories,
    pub(crate) orders: Arc<Orders>,
}

#[tessera_runtime::boxed]
impl Lookups {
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

    /// The commit that a revision means on the legacy hub, if it means any.
    pub(crate) async fn commit_there(
        &self,
        name: &RepositoryName,
        revision: &str,
    ) -> Result<Option<CommitId>> {
        match self.legacy.revision(&Credential::Operator, name, revision).await {
            Err(error) if error.absent() == Some(Absent::Revision) => Ok(None),
            found => Ok(found?.commit),
        }
    }

    pub(crate) async fn legacy_refs(
        &self,
        name: &RepositoryName,
    ) -> Result<Vec<(RefName, CommitId)>> {
        Ok(self.legacy.refs(&Credential::Operator, name).await?)
    }

    /// Whether the hub has this commit. Two routes are asked, so that one false denial does not lose it.
    pub(crate) async fn shows_commit(
        &self,
        name: &RepositoryName,
        commit: CommitId,
    ) -> Result<bool> {
        let id = commit.to_string();
        Ok(self.commit_there(name, &id).await? == Some(commit)
            || self.log_down_to(name, &id, commit).await?.contains(&commit))
    }

    /// The commits that a legacy revision reaches, up to `last`. None if there is no such revision.
    pub(crate) async fn log_down_to(
        &self,
        name: &RepositoryName,
        revision: &str,
        last: CommitId,
    ) -> Result<BTreeSet<CommitId>> {
        let mut log =
            all_pages(|at| self.legacy.commits(&Credential::Operator, name, revision, at));
        let mut found = BTreeSet::new();
        while !found.contains(&last) {
            match log.try_next().await {
                Ok(Some(commit)) => found.insert(commit.id),
                Ok(None) => break,
                Err(error) if error.absent() == Some(Absent::Revision) => break,
                Err(error) => return Err(error.into()),
            };
        }
        Ok(found)
    }

    /// The repositories on the first page of each kind.
    pub(crate) async fn first_names(&self) -> Result<Vec<RepositoryName>> {
        Ok(names_among(&self.first_listed().await?))
    }

    /// The first page of each kind.
    pub(crate) async fn first_listed(&self) -> Result<Vec<Listed>> {
        let mut listed = Vec::new();
        for kind in Kind::ALL {
            let page = self.list_page(kind, None, None).await.map_err(|error| match error {
                Error::Legacy(error) => unfit(&format!("list its {}", kind.plural()), error),
                error => error,
            })?;
            listed.extend(page.items);
        }
        Ok(listed)
    }

    /// Two routes are tried, since one that is broken must not stop every worker.
    pub(crate) async fn reaches_hub(&self) -> bool {
        matches!(self.legacy.operator().await, Ok(Some(_))) || self.first_names().await.is_ok()
    }
}
