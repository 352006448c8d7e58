//! A repository's uploaded objects: listing them, and deleting them for good.

use tessera_accounts::{Access, Caller};
use tessera_catalog::{Error as CatalogError, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_migration::OldCopies;
use tessera_runtime::fault;
use tessera_store::RepositoryId;

use crate::forwarded::There;
use crate::twins::WithoutTwins;
use crate::{Hub, LfsFile, Page, Result, hold};

/// A purge that nothing has refused so far.
pub struct Purge<'a> {
    caller: &'a Caller,
    repository: Repository,
    files: &'a [Sha256],
    small: WithoutTwins,
}

impl Hub {
    /// Objects in order of hash, committed or not. A cursor is the last hash that was read.
    ///
    /// Only a writer may list them: any reader could fetch by its hash a file that was never published.
    pub async fn lfs_files(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<Page<LfsFile>> {
        let after = cursor
            .map(str::parse::<Sha256>)
            .transpose()
            .map_err(|_| CatalogError::InvalidCursor)?;
        // The legacy hub is asked in the operator's name, so it does not check the caller's rights.
        self.open(caller, name, Access::Write).await?;
        let there = |there| There::lfs_files(there, after, limit);
        let here = |repository| self.lfs_files_here(repository, after, limit);
        self.read_repository(caller, name, there, here).await
    }

    async fn lfs_files_here(
        &self,
        repository: RepositoryId,
        after: Option<Sha256>,
        limit: usize,
    ) -> Result<Page<LfsFile>> {
        let mut roots = self.store.list_roots(repository, after.as_ref(), limit).await?;
        let next = roots.last().filter(|_| roots.len() == limit).map(|(last, _)| last.to_string());
        roots.retain(|(_, root)| !root.inline);

        let hashes: Vec<_> = roots.iter().map(|(sha256, _)| *sha256).collect();
        let mut paths = self.catalog.paths_of(repository, &hashes).await?;
        let dates = self.catalog.push_dates(repository, &roots).await?;
        let items = roots.into_iter().zip(dates).map(|((sha256, root), pushed_at)| {
            let (reached_by, path) = paths.remove(&sha256).unzip();
            LfsFile {
                sha256,
                size: root.size,
                path: path.unwrap_or_default(),
                reached_by: reached_by.map(|name| name.short().to_owned()),
                pushed_at,
            }
        });
        Ok(Page { items: items.collect(), next })
    }

    /// Deletes objects for good. Commits keep their ids, and no longer show these files.
    pub async fn purge(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        files: &[Sha256],
    ) -> Result<()> {
        self.carry_out(self.admit_purge(caller, name, files).await?).await
    }

    /// The first half of [`Self::purge`], which changes nothing.
    pub async fn admit_purge<'a>(
        &self,
        caller: &'a Caller,
        name: &RepositoryName,
        files: &'a [Sha256],
    ) -> Result<Purge<'a>> {
        let repository = self.open_irrevocably(caller, name).await?;
        if let Some(forwarding) = self.forwarding_for(Some(&repository))? {
            hold(|| forwarding.migration.settle_returns(&repository, files)).await?;
        }
        let small = self.spare_twins(caller, &repository, files).await;
        let small = self.believe_refusal(&repository, small).await?;
        Ok(Purge { caller, repository, files, small })
    }

    /// The second half, which may have taken files however it ends.
    pub async fn carry_out(&self, purge: Purge<'_>) -> Result<()> {
        let Purge { caller, repository, files, small } = purge;
        let migration = self.forwarding_for(Some(&repository))?.map(|it| &it.migration);
        if let Some(migration) = migration {
            hold(|| migration.prepare_to_purge(&repository, files)).await?;
            // If a twin refuses this purge, a commit of these brings them back as twins too.
            let small = Vec::from_iter(small.objects.keys().copied());
            hold(|| migration.cancel_returns(repository.id, &small)).await?;
        }
        let others = files.iter().copied().filter(|it| !small.objects.contains_key(it));
        let others: Vec<_> = others.collect();
        fault::gate("purge-before-tombstones").await;
        let purged = self.purge_without_twins(caller, &repository, small).await;
        self.believe_refusal(&repository, purged).await?;
        if let Some(migration) = migration {
            hold(|| migration.cancel_returns(repository.id, &others)).await?;
        }
        self.purge_unsearched(caller, &repository, &others).await?;
        if let Some(migration) = migration {
            // It may have left every file, as uploaded since. Only a copy that has purged can say so.
            self.store.mark_as_purged_in(repository.id).await?;
            for copy in hold(|| migration.prepare_other_copies(&repository, files)).await? {
                self.store.purge(copy, files).await?;
                self.served.forget(copy);
            }
        }
        let old_copies = self.purge_old_copies(&repository, files).await;
        self.served.forget_everywhere(repository.id).await;
        let old_copies = old_copies?;
        if let Some(migration) = self.migration() {
            hold(|| migration.index_purge(&repository, &old_copies, files)).await?;
        }
        Ok(())
    }

    /// Purges the copies that a repository has left under its old names, and returns them.
    async fn purge_old_copies(
        &self,
        repository: &Repository,
        files: &[Sha256],
    ) -> Result<Vec<RepositoryId>> {
        if let Some(migration) = self.migration() {
            hold(|| migration.settle_old_names(repository)).await?;
        }
        let finder = OldCopies::new(&self.store, &self.catalog);
        let copies = hold(|| finder.of(repository)).await?;
        if let Some(migration) = self.migration().filter(|_| !copies.is_empty()) {
            // Otherwise the copy that is set aside might be the one that is about to return.
            hold(|| migration.require_not_renamed(repository)).await?;
        }
        for &copy in &copies {
            self.store.purge(copy, files).await?;
            self.served.forget(copy);
        }
        Ok(copies)
    }
}
