//! What `tessera export` must know of a repository, and git does not say.

use std::collections::BTreeMap;

use tessera_accounts::{Access, Caller, Origin};
use tessera_catalog::{CommitId, Error as CatalogError, GitId, RefName, RepositoryName};
use tessera_chunking::Sha256;
use tessera_runtime::fault;
use tessera_store::{Error as StoreError, Purged};

use crate::access::origin_of;
use crate::{Hub, Page, Result, hold};

/// How many roots are looked at for one page of large files.
const PAGE_ROOTS: usize = 1000;

/// Whether a repository is ours to export, and to whom.
pub enum Exportable {
    /// The legacy hub has authority over it, and knows it by this `_id`.
    NotSwitched(String),
    /// It is ours.
    Switched {
        /// Whether only its owners may read it.
        is_private: bool,
        /// Whether its owner's name may mean somebody else on the legacy hub.
        may_have_namesake: bool,
        /// All its branches and tags, even those that git cannot hold.
        refs: Vec<RefName>,
        /// The commits that `verify` has fetched from the legacy hub, and has not given a branch.
        unplaced: Vec<CommitId>,
        /// Whether the destination is the legacy hub's original of another repository here.
        is_anothers: bool,
    },
}

#[tessera_runtime::boxed]
impl Hub {
    /// Only a writer is told of a switched repository. The `destination` is a name and an `_id` on the other server.
    pub async fn exportable(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        destination: Option<(RepositoryName, String)>,
    ) -> Result<Exportable> {
        let authority = self.open(caller, name, Access::Read).await?.record.authority;
        if let Some(id) = authority.legacy_id().filter(|_| !authority.is_switched()) {
            return Ok(Exportable::NotSwitched(id.to_owned()));
        }
        let repository = self.open_history(caller, name, Access::Write).await?;
        let has_had_upstream = match &self.takeover_records {
            Some(records) => hold(|| records.was_started()).await?,
            None => false,
        };
        let mut may_have_namesake = has_had_upstream
            && origin_of(&repository) != Origin::Legacy
            && !hold(|| self.accounts.is_the_hubs(name.owner())).await?;
        if let Some(upstream) = self.upstream().filter(|_| repository.private && !may_have_namesake)
        {
            may_have_namesake = hold(|| upstream.owner_may_have_left(&repository)).await?;
        }
        let refs = hold(|| self.catalog.refs(repository.id)).await?.into_iter().map(|it| it.0);
        let refs = refs.filter(|it| !matches!(it, RefName::Other(_))).collect();
        let unplaced = hold(|| self.catalog.unplaced_commits(repository.id)).await?;
        let mut is_anothers = false;
        if let (Some((there, id)), Some(records), Some(_)) =
            (&destination, &self.takeover_records, self.upstream())
            && let Some(copy) = hold(|| records.copy_of(there, id)).await?
        {
            let now = hold(|| self.catalog.follow(copy)).await?;
            is_anothers = now.is_some_and(|now| now.id != repository.id);
        }
        let is_private = repository.private;
        Ok(Exportable::Switched { is_private, may_have_namesake, refs, unplaced, is_anothers })
    }

    /// The large files in the histories of these commits, wherever the refs stand now, each with a path
    /// and, unless it has been purged, its size.
    pub async fn large_files_in(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        commits: &[GitId],
        after: Option<Sha256>,
    ) -> Result<Page<(Sha256, Option<u64>, String)>> {
        let repository = self.open_history(caller, name, Access::Write).await?;
        fault::gate("export-before-files").await;
        let (catalog, id) = (&self.catalog, repository.id);
        let read = || async {
            let mut heads = Vec::new();
            for (asked, found) in commits.iter().zip(catalog.commits_of_git(id, commits).await?) {
                let missing = || CatalogError::RevisionNotFound(asked.to_string());
                let (commit, record) = found.ok_or_else(missing)?;
                heads.push(record.head(commit));
            }
            let roots = self.store.list_roots(id, after.as_ref(), PAGE_ROOTS).await?;
            // These come second, so that a file which is purged meanwhile is in one of the two.
            let start = after.map(|it| Purged::key(id, &it));
            let purged = self.store.metadata().scan(&id.key(), start.as_ref(), PAGE_ROOTS).await;
            let purged = Vec::from_iter(
                purged.map_err(StoreError::from)?.iter().map(|it| Purged::file_in(&it.0)),
            );
            let ends =
                [roots.get(PAGE_ROOTS - 1).map(|it| it.0), purged.get(PAGE_ROOTS - 1).copied()];
            let end = ends.into_iter().flatten().min();
            let stored = roots.iter().filter(|it| !it.1.inline).map(|it| (it.0, Some(it.1.size)));
            let mut sizes = BTreeMap::from_iter(stored.chain(purged.iter().map(|it| (*it, None))));
            sizes.retain(|sha256, _| end.is_none_or(|end| *sha256 <= end));
            let hashes = Vec::from_iter(sizes.keys().copied());
            let mut paths = catalog.paths_in(id, &heads, &hashes).await?;
            let pointed_to = match paths.len() < hashes.len() {
                true => catalog.pointed_to_from(id, &heads).await?,
                false => Default::default(),
            };
            let files = sizes.into_iter().filter_map(|(sha256, size)| {
                let by_hash = || pointed_to.contains(&sha256).then(|| sha256.to_string());
                Some((sha256, size, paths.remove(&sha256).map(|it| it.1).or_else(by_hash)?))
            });
            Result::<_>::Ok(Page { items: files.collect(), next: end.map(|it| it.to_string()) })
        };
        let page = self.fail_if_deleted(&repository, hold(read).await).await?;
        // Only `verify` needs the note, and a store that takes no writes can still be exported.
        if after.is_none()
            && self.upstream().is_some()
            && repository.authority.legacy_id().is_none()
            && let Err(error) = catalog.note_export(&repository, commits).await
        {
            tracing::warn!(%name, %error, "an export was not noted");
        }
        Ok(page)
    }
}
