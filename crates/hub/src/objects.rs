//! A repository's uploaded objects: listing them, and deleting them for good.

use std::collections::BTreeSet;

use tessera_accounts::{Access, Caller};
use tessera_catalog::{Error as CatalogError, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_migration::OldCopies;
use tessera_store::{RepositoryId, Root};

use crate::forwarded::There;
use crate::{Error, Hub, LfsFile, MAX_INLINE_BYTES, Page, Result, hold};

const ROOTS_AT_ONCE: usize = 1000;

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
        let repository = self.open_irrevocably(caller, name).await?;
        let migration = self.forwarding_for(Some(&repository))?.map(|it| &it.migration);
        if let Some(migration) = migration {
            hold(|| migration.prepare_to_purge(&repository, files)).await?;
        } else {
            let spared = hold(|| self.spare_inline_files(repository.id, files)).await;
            self.believe_refusal(&repository, spared).await?;
        }
        self.store.purge(repository.id, files).await?;
        if let Some(migration) = migration {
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

    /// A purge goes by content. So one of an object that a branch seems not to use is refused, if
    /// that branch has the same bytes inline.
    async fn spare_inline_files(&self, repository: RepositoryId, files: &[Sha256]) -> Result<()> {
        let is_a_small_object = |root: &Root| !root.inline && root.size <= MAX_INLINE_BYTES as u64;
        let mut small = BTreeSet::new();
        for batch in files.chunks(ROOTS_AT_ONCE) {
            let roots = batch.iter().zip(self.store.roots(repository, batch).await?);
            let roots = roots.filter(|(_, root)| root.as_ref().is_some_and(is_a_small_object));
            small.extend(roots.map(|(sha256, _)| *sha256));
        }
        if !small.is_empty()
            && let Some((branch, path)) = self.catalog.find_only_inline(repository, &small).await?
        {
            return Err(Error::InUseInline { branch: branch.short().to_owned(), path });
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
