//! Brings back purged files and deleted repositories. It checks nobody's rights, so only the operator's API may call it.
//!
//! A repository comes back as a duplicate is made: a pending incarnation is filled, and is named last.
//!
//! Invariant (saved): the file log links the old incarnation to the new one before the new one is named. So
//! no restore takes the deletion as the explanation of a file that it cannot read.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryFutureExt, TryStreamExt, future, stream};
use tessera_catalog::{
    Commit, CommitId, Deleted, Error as CatalogError, Pending, Proposal, Repository, RepositoryName,
};
use tessera_chunking::Sha256;
use tessera_metadata::FormatLevel;
use tessera_runtime::{Timestamp, fault};
use tessera_store::{
    Blocked, Error as StoreError, FileEvent, PurgeKind, Purged, Remains, RepositoryId, Root,
};

use crate::concurrent_delete::says_retired;
use crate::pending_copy::{PendingCopy, repeat};
use crate::{Error, Hub, Result, hold};

const FILES_AT_ONCE: usize = 8;

/// The files without which a repository has come back.
#[derive(Default)]
pub struct LeftOut {
    /// These are as if they had been purged.
    pub blocked: Vec<Sha256>,
    /// These are as if they had been pruned, so no commit looks whole without them.
    pub lost: Vec<Sha256>,
}

#[tessera_runtime::boxed]
impl Hub {
    /// A repository, and the files that were purged from it and are not yet forgotten.
    pub async fn purged_files(&self, name: &RepositoryName) -> Result<(Repository, Vec<Remains>)> {
        let found = hold(|| self.catalog.lookup(name)).await?.filter(|it| !it.deleted);
        let repository = found.ok_or_else(|| CatalogError::RepositoryNotFound(name.clone()))?;
        if !repository.authority.is_switched() {
            return Err(Error::NotYetSwitched(repository.name));
        }
        if hold(|| self.catalog.has_keys(name, repository.id)).await? {
            return Err(CatalogError::OnlyKeys.into());
        }
        let remains = hold(|| self.remains_of_purged(repository.id)).await?;
        Ok((repository, remains))
    }

    /// The files that were purged so recently, and have left nothing from which they could come back.
    pub async fn forgotten_files(&self, id: RepositoryId, within: Duration) -> Result<Vec<Sha256>> {
        let all = self.store.metadata().scan_all(id.key::<Purged>()).err_into::<StoreError>();
        let recent = all.try_filter(|(_, it)| future::ready(it.value.at.age() <= within));
        let mut files: BTreeSet<_> =
            recent.map_ok(|(key, _)| Purged::file_in(&key)).try_collect().await?;
        self.store.remains(id).await?.iter().for_each(|it| _ = files.remove(&it.sha256));
        Ok(Vec::from_iter(files))
    }

    pub(crate) async fn remains_of_purged(&self, repository: RepositoryId) -> Result<Vec<Remains>> {
        let remains = self.store.remains(repository).await?;
        let files = Vec::from_iter(remains.iter().map(|it| it.sha256));
        let remains = remains.into_iter().zip(self.store.purged(repository, &files).await?);
        Ok(remains.filter_map(|(remains, is_purged)| is_purged.then_some(remains)).collect())
    }

    /// Brings these files back, unless they are there. If one is blocked, forgotten or over the quota, none
    /// comes back. After any other failure some may have, and it can be repeated.
    pub async fn undelete_files(&self, name: &RepositoryName, files: &[Sha256]) -> Result<()> {
        let (repository, remains) = self.purged_files(name).await?;
        let (id, mut others) = (repository.id, BTreeSet::from_iter(files));
        let wanted = remains.into_iter().filter(|it| others.remove(&it.sha256));
        let roots = Vec::from_iter(wanted.map(|it| (it.sha256, it.root)));
        let undelete = async {
            if let Some(&sha256) = hold(|| self.blocked_among(id, files)).await?.first() {
                return Err(StoreError::Blocked { sha256 }.into());
            }
            for sha256 in others {
                let root = hold(|| self.store.root(id, sha256)).await?;
                root.ok_or(StoreError::Unrecoverable { sha256: *sha256 })?;
            }
            let kinds = files.iter().zip(hold(|| self.store.purge_kinds(id, files)).await?);
            let unlisted =
                kinds.filter(|it| it.1 != Some(PurgeKind::Prune)).map(|it| *it.0).collect();
            self.revive_all(id, &roots, false).await?;
            self.move_branches_with(&repository, &unlisted).await
        };
        self.explain_by_deletion(&repository, undelete.await).await
    }

    /// Gives an empty commit to each branch that has one of these files, since clients keep a commit's list of files.
    async fn move_branches_with(
        &self,
        repository: &Repository,
        files: &BTreeSet<Sha256>,
    ) -> Result<()> {
        let (catalog, id) = (&self.catalog, repository.id);
        // An older node's prune would count these commits among the last ones.
        let level = || self.store.metadata().has_format(FormatLevel::SIX).err_into::<StoreError>();
        if !hold(level).await? {
            return Ok(());
        }
        for branch in hold(|| catalog.branches_with(id, files)).await? {
            let proposal = Proposal {
                id: CommitId::random(),
                branch,
                parent: None,
                rebase: None,
                title: Commit::OF_AN_UNDELETE.to_owned(),
                message: String::new(),
                author: "operator".to_owned(),
                changes: Vec::new(),
                inline: Default::default(),
            };
            match Box::pin(hold(|| catalog.commit(repository, &proposal))).await {
                Err(Error::Catalog(CatalogError::RevisionNotFound(_))) => {}
                made => _ = made?,
            }
        }
        Ok(())
    }

    /// Which of these files of a repository are blocked.
    pub async fn blocked_among(&self, id: RepositoryId, files: &[Sha256]) -> Result<Vec<Sha256>> {
        let keys = Vec::from_iter(files.iter().map(|file| Blocked::key(id.partition(), file)));
        let entries = self.store.metadata().get_many(&keys).err_into::<StoreError>().await?;
        Ok(entries.into_iter().flatten().map(|entry| entry.value.sha256).collect())
    }

    /// Returns the files whose chunks are gone, if it `gives_up` those.
    async fn revive_all(
        &self,
        id: RepositoryId,
        roots: &[(Sha256, Root)],
        gives_up: bool,
    ) -> Result<Vec<Sha256>> {
        let sizes = Vec::from_iter(roots.iter().map(|(sha256, root)| (root.size, Some(*sha256))));
        hold(|| self.store.require_room(id, &sizes)).await?;
        let revive = |place: usize| async move {
            let (sha256, root) = &roots[place];
            match Box::pin(hold(move || self.store.revive(id, sha256, root))).await {
                Err(Error::Store(StoreError::Unrecoverable { .. })) if gives_up => {
                    Ok(Some(*sha256))
                }
                revived => revived.map(|()| None),
            }
        };
        let outcomes = stream::iter(0..roots.len()).map(revive).buffered(FILES_AT_ONCE).boxed();
        outcomes.try_filter_map(future::ok).try_collect().await
    }

    /// Brings back the last repository of this name, whole or not at all, unless it `gives_up` the files that are lost.
    pub async fn undelete(&self, name: &RepositoryName, gives_up: bool) -> Result<LeftOut> {
        let deleted = &hold(|| self.catalog.find_deleted(name)).await?;
        let copy = PendingCopy::new(self, deleted.tombstone.id, name);
        let mut left_out = LeftOut::default();
        let make = async {
            hold(|| self.catalog.keep_pending(name, copy.id)).await?;
            let fill = repeat(|| Box::pin(self.fill_from(deleted, copy.id, gives_up)));
            left_out = copy.renewing(Pending::RENEWAL, fill).await?;
            hold(|| self.store.log_undelete(copy.source, copy.id)).await?;
            if hold(|| self.catalog.standing_rule(copy.source)).await?.is_some() {
                Box::pin(self.ending_rule_of(copy.source, async { Ok(()) })).await?;
            }
            fault::gate("undelete-before-naming").await;
            self.require_unused(name).await?;
            hold(|| self.catalog.name_undeleted(deleted, copy.id)).await.map(|()| true)
        };
        match copy.or_abandon(make).await {
            Err(error) if says_retired(&error) => Err(CatalogError::UndeleteOvertaken.into()),
            Err(error) => Err(error),
            Ok(_) => {
                // Without this entry, a restore asks the operator.
                self.log_effect(&[FileEvent::Named(copy.id)]).await.ok();
                Ok(left_out)
            }
        }
    }

    async fn fill_from(
        &self,
        deleted: &Deleted,
        id: RepositoryId,
        gives_up: bool,
    ) -> Result<LeftOut> {
        let (Self { store, catalog, .. }, old) = (self, deleted.tombstone.id);
        let (mut roots, mut remains) =
            (store.last_roots(old).await?, self.remains_of_purged(old).await?);
        let mut purged = store.all_purged(old).try_concat().await?;
        let blocked = self.blocked_among(id, &Vec::from_iter(roots.keys().copied())).await?;
        purged.extend(&blocked);
        // A restore's tombstones lie beside their roots.
        let gone = BTreeMap::from_iter(purged.iter().filter_map(|it| roots.remove_entry(it)));
        remains.retain(|it| !gone.contains_key(&it.sha256));
        let purged_at = Some(Timestamp::now());
        remains.extend(gone.into_iter().map(|(sha256, root)| Remains { sha256, root, purged_at }));

        let mut roots = Vec::from_iter(roots);
        let lost = self.revive_all(id, &roots, gives_up).await?;
        remains.retain(|it| lost.binary_search(&it.sha256).is_err());
        let of_lost = roots.extract_if(.., |it| lost.binary_search(&it.0).is_ok());
        remains.extend(of_lost.map(|(sha256, root)| Remains { sha256, root, purged_at }));
        roots.retain(|(_, root)| !root.inline);
        let dates = catalog.push_dates(old, &roots).await?;
        catalog
            .keep_push_dates(id, &Vec::from_iter(roots.iter().map(|it| it.0).zip(dates)))
            .await?;
        store.put_remains(id, &remains).await?;
        store.purge_like(old, id, &purged).await?;
        store.purge_as(id, &lost, PurgeKind::Prune).await?;
        if let Some(upstream) = self.upstream() {
            let (theirs, holders) = (deleted.tombstone.as_on_the_hub(), [id]);
            hold(|| upstream.index_purge(&theirs, &holders, &purged)).await?;
        }
        catalog.copy_deleted(deleted, id).await?;
        Ok(LeftOut { blocked, lost })
    }
}
