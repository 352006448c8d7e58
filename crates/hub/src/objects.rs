//! A repository's uploaded objects: listing them, and deleting them for good.

use std::time::Duration;

use futures::TryFutureExt;
use tessera_accounts::{Access, Caller};
use tessera_catalog::{
    Digest, Error as CatalogError, Repository, RepositoryName, SeenRefs, SinceListing, check_path,
};
use tessera_chunking::Sha256;
use tessera_keyspace::Custody;
use tessera_runtime::fault;
use tessera_store::{Removed, RepositoryId};
use tokio::time::{Instant, timeout_at};

use crate::purge_guard::Unshared;
use crate::removal_log::{Requester, requester};
use crate::upstream::Reads;
use crate::{Error, Hub, LfsFile, Page, Result, hold};

/// Shorter than the 30 s after which many proxies give a request up.
const LONGEST_WAIT_FOR_SWITCH: Duration = Duration::from_secs(25);

/// A purge that has passed its checks so far, and has not been made yet.
pub struct Purge<'a> {
    repository: Repository,
    files: &'a [Sha256],
    searched: Unshared,
    by: Requester,
}

#[tessera_runtime::boxed]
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
        self.list_objects(caller, name, (cursor, limit), None).await
    }

    /// The same, for a caller who is shown each object and may purge it by that.
    pub async fn lfs_files_to_show(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<Page<LfsFile>> {
        self.list_objects(caller, name, (cursor, limit), Some(token_of(caller))).await
    }

    async fn list_objects(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        (cursor, limit): (Option<&str>, usize),
        shown_to: Option<Digest>,
    ) -> Result<Page<LfsFile>> {
        let after = cursor
            .map(str::parse::<Sha256>)
            .transpose()
            .map_err(|_| CatalogError::InvalidCursor)?;
        // The legacy hub is asked in the operator's name, so it does not check the caller's rights.
        self.open(caller, name, Access::Write).await?;
        let there = |there, request| Reads::lfs_files(there, request, after, limit, shown_to);
        let here = |repository| self.lfs_files_here((name, repository), (after, limit), shown_to);
        self.read_repository(caller, name, there, here).await
    }

    async fn lfs_files_here(
        &self,
        (name, repository): (&RepositoryName, RepositoryId),
        (after, limit): (Option<Sha256>, usize),
        shown_to: Option<Digest>,
    ) -> Result<Page<LfsFile>> {
        let mut roots = self.store.list_roots(repository, after.as_ref(), limit).await?;
        let next = roots.last().filter(|_| roots.len() == limit).map(|(last, _)| last.to_string());
        roots.retain(|(_, root)| !root.inline);

        let hashes: Vec<_> = roots.iter().map(|(sha256, _)| *sha256).collect();
        let has_keys = self.catalog.has_keys(name, repository).await?;
        let dates = self.catalog.push_dates(repository, &roots).await?;
        // This comes last, so that a listing which fails does not count as shown.
        let mut paths = match shown_to {
            Some(token) => {
                self.catalog.paths_to_show(repository, &hashes, (token, after.is_none())).await?
            }
            None => self.catalog.paths_of(repository, &hashes).await?,
        };
        let mut dated = Vec::from_iter(roots.into_iter().zip(dates));
        // A key that is no valid path is not among the files of `main`, so its file would look unused.
        if has_keys {
            dated.retain(|((it, _), _)| paths.get(it).is_none_or(|it| check_path(&it.1).is_ok()));
        }
        let items = dated.into_iter().map(|((sha256, root), pushed_at)| {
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
        self.carry_out(self.admit_purge(caller, name, files, None).await?).await
    }

    /// The first half of [`Self::purge`], which takes no file. The client may show where it has `seen` the refs.
    pub async fn admit_purge<'a>(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        files: &'a [Sha256],
        seen: Option<SeenRefs>,
    ) -> Result<Purge<'a>> {
        let repository = self.open_to_purge(caller, name).await?;
        let since = SinceListing::of(token_of(caller)).showing(seen);
        let searched = self.refuse_if_shared(repository.id, files, since).await;
        let searched = self.explain_by_deletion(&repository, searched).await?;
        Ok(Purge { repository, files, searched, by: requester(caller) })
    }

    /// Until the switch the legacy hub orders the commits, and nothing could order a purge among them
    /// (`models/takeover.pml`). So a purge waits for the switch.
    async fn open_to_purge(&self, caller: &Caller, name: &RepositoryName) -> Result<Repository> {
        let deadline = Instant::now() + LONGEST_WAIT_FOR_SWITCH;
        let mut opened = self.open_irrevocably(caller, name).await?;
        if let Some(upstream) = self.upstream_for(Some(&opened))? {
            let meant = opened.id;
            fault::gate("purge-before-waiting").await;
            timeout_at(deadline, upstream.hasten_switch(&opened)).await.ok();
            // A refusal needs no second word from the legacy hub, which may be slow.
            let now = hold(|| self.catalog.find(meant)).await?;
            if now.is_some_and(|now| !now.authority.is_switched()) {
                return Err(Error::NotYetSwitched(opened.name));
            }
            opened = self.open_irrevocably(caller, name).await?;
            if opened.id != meant {
                return Err(CatalogError::RepositoryNotFound(opened.name).into());
            }
        }
        let keys = self.catalog.keys(opened.id);
        let custody = || keys.custody().err_into::<CatalogError>();
        if opened.name.bucket().is_some() && hold(custody).await? < Custody::Switched {
            return Err(CatalogError::KeysNotSwitched.into());
        }
        match opened.authority.is_switched() {
            true => Ok(opened),
            false => Err(Error::NotYetSwitched(opened.name)),
        }
    }

    /// The second half, which may have taken files however it ends.
    pub async fn carry_out(&self, purge: Purge<'_>) -> Result<()> {
        let Purge { repository, files, searched, by } = purge;
        let outcome = self.take_files(&repository, files, searched).await;
        let logged = self.log_tombstones((&repository, &by), files, Removed::Purged).await;
        outcome.and(logged)
    }

    async fn take_files(
        &self,
        repository: &Repository,
        files: &[Sha256],
        searched: Unshared,
    ) -> Result<()> {
        assert!(
            repository.authority.is_switched(),
            "nothing orders a purge among an upstream's commits"
        );
        let others = files.iter().copied().filter(|it| !searched.objects.contains_key(it));
        let (others, token) = (Vec::from_iter(others), searched.since.token());
        fault::gate("purge-before-remains").await;
        let keep = || self.store.keep_remains(repository.id, files).err_into();
        let kept = self.past_lifted_fences(repository.id, keep).await;
        self.explain_by_deletion(repository, kept).await?;
        fault::gate("purge-before-tombstones").await;
        let purged = self.purge_unshared(repository.id, searched).await;
        self.explain_by_deletion(repository, purged).await?;
        fault::gate("purge-halfway").await;
        let purged = self.purge_unsearched(repository.id, &others, token).await;
        self.explain_by_deletion(repository, purged).await?;
        self.spread_purge(repository, files).await
    }

    /// Makes a purge hold on every gateway, and under the repository's other names.
    pub(crate) async fn spread_purge(
        &self,
        repository: &Repository,
        files: &[Sha256],
    ) -> Result<()> {
        let repository = &repository.as_on_the_hub();
        let old_copies = self.purge_old_copies(repository, files).await;
        self.served.forget_everywhere(repository.id).await;
        let old_copies = old_copies?;
        if let Some(upstream) = self.upstream() {
            hold(|| upstream.index_purge(repository, &old_copies, files)).await?;
        }
        Ok(())
    }

    /// Purges the copies that a repository has left under its old names, and returns them.
    async fn purge_old_copies(
        &self,
        repository: &Repository,
        files: &[Sha256],
    ) -> Result<Vec<RepositoryId>> {
        if let Some(upstream) = self.upstream() {
            hold(|| upstream.settle_old_names(repository)).await?;
        }
        let Some(records) = &self.takeover_records else { return Ok(Vec::new()) };
        let copies = hold(|| records.old_copies(repository)).await?;
        for &copy in &copies {
            self.store.purge(copy, files).await?;
            self.served.forget(copy);
        }
        Ok(copies)
    }
}

fn token_of(caller: &Caller) -> Digest {
    Digest::of(caller.token_id().to_string())
}
