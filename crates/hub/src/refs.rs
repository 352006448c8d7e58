//! Branches, tags and history.

use std::collections::BTreeMap;
use std::future::ready;

use tessera_accounts::{Access, Caller};
use tessera_catalog::{
    Commit, CommitId, Error as CatalogError, Head, HistoryCursor, RefName, Repository,
    RepositoryName, Snapshot, TagMessage,
};
use tessera_store::Growth;

use crate::commit::{MAX_MESSAGE_BYTES, too_large};
use crate::upstream::{Reads, Side, Write};
use crate::{Hub, LogEntry, Page, Result, hold};

/// A page of history has fewer commits than were asked for, if their messages are long.
const PAGE_TEXT_BYTES: usize = 4 << 20;

#[tessera_runtime::boxed]
impl Hub {
    /// Every branch, then every tag.
    pub async fn refs(
        &self,
        caller: &Caller,
        name: &RepositoryName,
    ) -> Result<Vec<(RefName, CommitId)>> {
        let here = |repository| async move { Ok(self.catalog.listed_refs(repository).await?) };
        self.read_repository(caller, name, Reads::refs, here).await
    }

    /// The messages that tags were made with.
    pub async fn tag_messages(
        &self,
        caller: &Caller,
        name: &RepositoryName,
    ) -> Result<BTreeMap<RefName, TagMessage>> {
        let repository = self.open(caller, name, Access::Read).await?;
        self.inherit_tag_messages(&repository).await?;
        let messages = hold(|| self.catalog.tag_messages(repository.id)).await;
        self.fail_if_deleted(&repository, messages).await
    }

    /// The repository may have been renamed, and no worker may have come to it yet.
    async fn inherit_tag_messages(&self, repository: &Repository) -> Result<()> {
        if let Some(upstream) = self.upstream().filter(|_| !repository.authority.is_switched()) {
            for old in Box::pin(hold(|| upstream.settle_old_names(repository))).await? {
                hold(|| self.catalog.inherit_tag_messages(old, repository.id)).await?;
            }
        }
        Ok(())
    }

    /// Makes a branch or tag at `revision`.
    pub async fn create_ref(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        new: &RefName,
        revision: &str,
    ) -> Result<()> {
        self.create_ref_with(caller, name, new, revision, "").await
    }

    /// The same, with a message for a tag.
    pub async fn create_ref_with(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        new: &RefName,
        revision: &str,
        message: &str,
    ) -> Result<()> {
        if message.len() > MAX_MESSAGE_BYTES {
            return Err(too_large("a tag's message", "128 KiB", "put the rest in a file"));
        }
        // Twice is enough: a write is sent back only because its repository has switched.
        for _ in 0..2 {
            let question = |there, request| Reads::commit_of(there, request, revision);
            let commit =
                match hold(|| self.open_at(caller, (name, revision), Access::Write, question))
                    .await?
                {
                    Side::There(commit) => commit,
                    Side::Here((_, snapshot)) if snapshot.head.tree.is_of_keys() => {
                        return Err(CatalogError::OnlyKeys.into());
                    }
                    Side::Here((repository, snapshot)) => {
                        let create = || {
                            self.catalog.create_ref_with(&repository, new, snapshot.head, message)
                        };
                        return self
                            .store
                            .with_room_for_history(
                                repository.id,
                                Growth::Addition,
                                Box::pin(hold(create)),
                            )
                            .await;
                    }
                };
            new.check()?;
            let write = Write::CreateRef { name: new.clone(), commit, message: message.to_owned() };
            if self.forward_ref_change(caller, name, write).await?.is_none() {
                return Ok(());
            }
        }
        Err(CatalogError::Contended.into())
    }

    /// The branch that is meant where no revision is given.
    pub async fn default_branch(&self, caller: &Caller, name: &RepositoryName) -> Result<RefName> {
        let here = |id| async move { Ok(self.catalog.conventions(id).await?.default_branch()) };
        self.read_repository(caller, name, Reads::default_branch, here).await
    }

    /// Chooses the branch that is meant where no revision is given.
    pub async fn set_default_branch(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        branch: &str,
    ) -> Result<()> {
        let repository = self.open_switched(caller, name, Access::Write).await?;
        self.require_more_than_an_appeal(caller, &repository).await?;
        let branch = branch.strip_prefix("refs/heads/").unwrap_or(branch);
        hold(|| self.catalog.set_default_branch(&repository, branch)).await
    }

    /// Gives a branch a history of one commit, with the files that it has now. No file is purged.
    pub async fn squash(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        branch: &str,
        message: &str,
    ) -> Result<()> {
        if message.len() > MAX_MESSAGE_BYTES {
            return Err(too_large("a commit's message", "128 KiB", "put the rest in a file"));
        }
        let repository = self.open_history(caller, name, Access::Write).await?;
        self.require_more_than_an_appeal(caller, &repository).await?;
        let new = (branch.strip_prefix("refs/heads/").unwrap_or(branch), CommitId::random());
        // One that drops nothing could be repeated for ever.
        let branch = format!("refs/heads/{}", new.0);
        let head = hold(|| self.catalog.locate(name, &branch)).await?.and_then(|it| it.snapshot);
        let growth = Growth::of_removal(head.is_none_or(|it| it.head.height > 0), message.len());
        // Links, modes and submodules are only in git's tree, which the new commit takes from the head.
        self.git_refs_among(&repository, Some(&RefName::Branch(new.0.to_owned()))).await?;
        let squash = hold(|| self.catalog.squash(&repository, new, message, caller.name()));
        let made =
            self.store.with_room_for_history(repository.id, growth, Box::pin(squash)).await?;
        let logged = self.log_squash(caller, &repository, (new.0, made));
        futures::join!(logged, self.served.forget_everywhere(repository.id)).0
    }

    /// Deletes a branch or tag.
    pub async fn delete_ref(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        old: &RefName,
    ) -> Result<()> {
        match self.forward_ref_change(caller, name, Write::DeleteRef(old.clone())).await? {
            Some(repository) => {
                self.require_more_than_an_appeal(caller, &repository).await?;
                hold(|| self.catalog.delete_ref(&repository, old)).await
            }
            None => Ok(()),
        }
    }

    /// Makes or deletes a ref on the legacy hub, or else returns the repository to do that in.
    async fn forward_ref_change(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        write: Write,
    ) -> Result<Option<Repository>> {
        let repository = self.open(caller, name, Access::Write).await?;
        if write.is_of_a_tag() {
            self.inherit_tag_messages(&repository).await?;
        }
        self.forward_write(caller, repository, write).await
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
        let there = |there, request| Reads::history(there, request, revision, skip, limit);
        let here = |_, snapshot| self.history_here(snapshot, cursor, limit);
        self.read_at(caller, (name, revision), Access::Read, there, here).await
    }

    /// The length of the history of `commit`.
    pub async fn count_commits(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        commit: CommitId,
    ) -> Result<u64> {
        let there = |there, request| Reads::count_commits(there, request, commit);
        let here = |_, snapshot: Snapshot| ready(Ok(snapshot.head.height + 1));
        self.read_at(caller, (name, &commit.to_string()), Access::Read, there, here).await
    }

    async fn history_here(
        &self,
        snapshot: Snapshot,
        cursor: Option<HistoryCursor>,
        limit: usize,
    ) -> Result<Page<LogEntry>> {
        let Head { commit, date, tree, .. } = snapshot.head;
        if tree.is_of_keys() {
            let (title, message) = ("A bucket keeps no history".into(), String::new());
            let only = LogEntry { id: commit, title, message, authors: Vec::new(), date };
            return Ok(Page { items: vec![only], next: None });
        }
        let mut from = cursor.map_or(commit.into(), |cursor| HistoryCursor { commit, ..cursor });
        // The client may have chosen this shortcut, and it is not needed.
        if let Some(next) = from.next
            && self.catalog.is_dropped(&snapshot, next).await?
        {
            from.next = None;
        }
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
