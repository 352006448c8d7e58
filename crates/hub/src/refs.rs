//! Branches, tags and history.

use std::future::ready;

use tessera_accounts::{Access, Caller};
use tessera_catalog::{
    Commit, CommitId, Error as CatalogError, HistoryCursor, RefName, RepositoryName, Snapshot,
};
use tessera_legacy::Write;

use crate::forwarded::{Side, There};
use crate::{Hub, LogEntry, Page, Result, hold};

/// A page of history has fewer commits than were asked for, if their messages are long.
const PAGE_TEXT_BYTES: usize = 4 << 20;

impl Hub {
    /// Every branch, then every tag.
    pub async fn refs(
        &self,
        caller: &Caller,
        name: &RepositoryName,
    ) -> Result<Vec<(RefName, CommitId)>> {
        let here = |repository| async move { Ok(self.catalog.listed_refs(repository).await?) };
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

    /// Commits from `revision` backwards. A cursor is a place in the history of one commit, so pages
    /// neither skip nor repeat while the branch moves.
    pub async fn history(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        revision: &str,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<Page<LogEntry>> {
        let cursor = cursor.map(str::parse::<HistoryCursor>).transpose()?;
        let pinned = cursor.map(|cursor| cursor.commit.to_string());
        let revision = pinned.as_deref().unwrap_or(revision);
        let skip = cursor.map_or(0, |cursor| cursor.skip);
        let there = |there| There::history(there, revision, skip, limit);
        let here = |_, snapshot| self.history_here(snapshot, cursor, limit);
        self.read_at(caller, (name, revision), Access::Read, there, here).await
    }

    async fn history_here(
        &self,
        snapshot: Snapshot,
        cursor: Option<HistoryCursor>,
        limit: usize,
    ) -> Result<Page<LogEntry>> {
        let commit = snapshot.head.commit;
        let from = cursor.map_or(commit.into(), |cursor| HistoryCursor { commit, ..cursor });
        let (commits, next) =
            self.catalog.history_within(snapshot.repository, from, limit, PAGE_TEXT_BYTES).await?;
        let next = next.map(|next| next.to_string());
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
