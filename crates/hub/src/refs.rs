//! Branches, tags and history.

use std::future::ready;

use tessera_accounts::{Access, Caller};
use tessera_catalog::{Commit, CommitId, Error as CatalogError, RefName, RepositoryName, Snapshot};
use tessera_legacy::Write;

use crate::forwarded::{Side, There};
use crate::{Hub, LogEntry, Page, Result, hold};

impl Hub {
    /// Every branch, then every tag.
    pub async fn refs(
        &self,
        caller: &Caller,
        name: &RepositoryName,
    ) -> Result<Vec<(RefName, CommitId)>> {
        let here = |repository| async move {
            let refs = self.catalog.refs(repository).await?;
            Ok(refs.into_iter().map(|(name, head)| (name, head.commit)).collect())
        };
        self.read_repository(caller, name, There::refs, here).await
    }

    /// Makes a branch or tag at `revision`.
    pub async fn create_ref(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        new: &RefName,
        revision: &str,
    ) -> Result<()> {
        // Twice is enough: a write is sent back only because its repository has switched.
        for _ in 0..2 {
            let question = |there| There::commit_of(there, revision);
            let commit = match hold(|| {
                self.open_at(caller, (name, revision), Access::Write, question, ready)
            })
            .await?
            {
                Side::There(commit) => commit,
                Side::Here((repository, snapshot)) => {
                    return hold(|| self.catalog.create_ref(&repository, new, snapshot.head)).await;
                }
            };
            new.check()?;
            let write = Write::CreateRef { name: new.clone(), revision: commit.to_string() };
            if self.write_there(caller, name, write).await?.is_none() {
                return Ok(());
            }
        }
        Err(CatalogError::Contended.into())
    }

    /// Deletes a branch or tag.
    pub async fn delete_ref(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        old: &RefName,
    ) -> Result<()> {
        let write = Write::DeleteRef(old.clone());
        let Some(repository) = self.write_there(caller, name, write).await? else { return Ok(()) };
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
        let revision = cursor.unwrap_or(revision);
        let there = |there| There::history(there, revision, limit);
        let here = |_, snapshot| self.history_here(snapshot, limit);
        self.read_at(caller, (name, revision), Access::Read, there, here).await
    }

    async fn history_here(&self, snapshot: Snapshot, limit: usize) -> Result<Page<LogEntry>> {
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
