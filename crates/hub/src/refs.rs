//! Branches, tags and history.

use tessera_accounts::{Access, Caller};
use tessera_catalog::{CatalogError, Commit, CommitId, RefName, RepositoryName};

use crate::{Hub, LogEntry, Page, Result, hold};

impl Hub {
    /// Every branch, then every tag.
    pub async fn refs(
        &self,
        caller: &Caller,
        name: &RepositoryName,
    ) -> Result<Vec<(RefName, CommitId)>> {
        let repository = self.open(caller, name, Access::Read).await?;
        let refs = self.catalog.refs(repository.id).await?;
        Ok(refs.into_iter().map(|(name, head)| (name, head.commit)).collect())
    }

    /// Makes a branch or tag at `revision`.
    pub async fn create_ref(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        new: &RefName,
        revision: &str,
    ) -> Result<()> {
        let (repository, snapshot) = self.open_at(caller, name, revision, Access::Write).await?;
        hold(|| self.catalog.create_ref(&repository, new, snapshot.head)).await
    }

    /// Deletes a branch or tag.
    pub async fn delete_ref(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        old: &RefName,
    ) -> Result<()> {
        let repository = self.open(caller, name, Access::Write).await?;
        hold(|| self.catalog.delete_ref(&repository, old)).await
    }

    /// Commits from `revision` backwards. A cursor is the id of the next commit to show, so pages
    /// neither skip nor repeat while the branch moves.
    pub async fn history(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        revision: &str,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<Page<LogEntry>> {
        if cursor.is_some_and(|cursor| cursor.parse::<CommitId>().is_err()) {
            return Err(CatalogError::InvalidCursor.into());
        }
        let (_, snapshot) =
            self.open_at(caller, name, cursor.unwrap_or(revision), Access::Read).await?;
        let commits =
            self.catalog.history(snapshot.repository, snapshot.head.commit, limit).await?;
        let next = commits.last().and_then(|(_, oldest)| oldest.parent).map(|id| id.to_string());
        let entry = |(id, Commit { title, message, authors, date, .. })| LogEntry {
            id,
            title,
            message,
            authors,
            date,
        };
        Ok(Page { items: commits.into_iter().map(entry).collect(), next })
    }
}
