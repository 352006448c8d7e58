//! What happens to our copy of a repository when the legacy hub renames it before its switch.
//!
//! A repository's records lie in the partition of its name, so the new name gets a new incarnation,
//! which is migrated afresh, and the old one is set aside. The old name becomes an alias
//! (`aliases.rs`), and purges follow by `purge_index.rs`.
//!
//! Invariant (kept): a commit that the old copy has, or has acknowledged, is imported into the new
//! one too, even if no ref reaches it. The old copy is found by the hub's `_id`, since either name may
//! have been used again. If a commit came too late for the switch, `verify` imports it.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use tessera_catalog::{Acknowledged, Commit, CommitId, Repository};
use tessera_metadata::{MAX_OPERATIONS, Metadata, Transaction};
use tessera_store::RepositoryId;

use crate::authority::is_legacy;
use crate::backwards::label;
use crate::set_aside::Former;
use crate::{Error, Migration, OldCopies, Result};

impl Migration {
    /// Sets aside each copy that still has one of this repository's old names, because nobody has
    /// asked for that name since the rename. Returns all the copies that are set aside under those.
    pub async fn settle_old_names(&self, repository: &Repository) -> Result<Vec<RepositoryId>> {
        let copies = OldCopies::new(&self.store, &self.catalog);
        let names = copies.names(repository).await?;
        if names.is_empty() {
            return Ok(Vec::new());
        }
        for name in names {
            if self.catalog.lookup(&name).await?.is_some_and(|old| is_legacy(&old)) {
                match self.reconcile(&name).await {
                    Ok(_) | Err(Error::OtherIncarnation(_)) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        copies.of(repository).await
    }

    /// Has the import of `new` take in the commits of a copy that it has left under an old name.
    pub(crate) async fn carry_over(&self, old: RepositoryId, new: &Repository) -> Result<()> {
        for commits in self.commits_to_carry(old, new).await?.chunks(MAX_OPERATIONS) {
            let mut transaction = Transaction::new(new.id.partition());
            self.store.require_alive(&mut transaction, new.id);
            for &commit in commits {
                let key = new.id.key::<Acknowledged>().with(commit.0);
                let record = Acknowledged { name: label(commit), commit, deletions_ended: None };
                transaction.put(&key, &record);
            }
            let _deleted_if_it_conflicts = self.metadata.commit(transaction).await?;
        }
        Ok(())
    }

    /// The newest of an old copy's commits that `new` has not stored.
    pub(crate) async fn commits_to_carry(
        &self,
        old: RepositoryId,
        new: &Repository,
    ) -> Result<Vec<CommitId>> {
        let commits = newest_commits(&self.metadata, old).await?;
        let keys: Vec<_> = commits.iter().map(|commit| Commit::key(new.id, *commit)).collect();
        let stored = commits.into_iter().zip(self.metadata.get_many(&keys).await?);
        Ok(stored.filter_map(|(commit, stored)| stored.is_none().then_some(commit)).collect())
    }
}

/// If the hub redirects the name of `old`, records that, and gives the new name its record and its
/// job. The listing of the hub may be long over, and then nothing else would find that name.
pub(crate) async fn follow_rename(migration: &Migration, old: &Repository) -> Result<()> {
    // Version 0.1 did not file names under the hub's ids.
    let (copies, legacy_id) =
        (OldCopies::new(&migration.store, &migration.catalog), old.authority.legacy_id());
    copies.add_name(legacy_id.unwrap_or_default(), &old.name).await?;
    let Some(alias) = migration.aliases.learn(&old.name).await? else { return Ok(()) };
    let is_the_same = |new: &Repository| is_legacy(new) && new.authority.legacy_id() == legacy_id;
    let mut new = migration.catalog.lookup(&alias.to).await?;
    if new.as_ref().is_none_or(|new| new.deleted) {
        new = Box::pin(migration.reconcile(&alias.to)).await?;
    }
    // Its job does this too, but the operator may have dropped the old copy by then.
    match new.filter(is_the_same) {
        Some(new) => migration.carry_over(old.id, &new).await,
        None => Ok(()),
    }
}

/// Whether a copy that is set aside was renamed, and holds no commit that the new name has lost.
pub(crate) async fn was_renamed(migration: &Migration, former: &Former) -> Result<bool> {
    let alias = migration.catalog.alias(&former.name).await?;
    let Some(alias) = alias.filter(|alias| alias.legacy_id == former.legacy_id()) else {
        return Ok(false);
    };
    // Until the new name has switched, it fails `verify` itself.
    let new = migration.catalog.lookup(&alias.to).await?;
    let Some(new) = new.filter(|new| new.authority.is_switched() && !new.deleted) else {
        return Ok(true);
    };
    if new.authority.legacy_id() != Some(former.legacy_id()) {
        return Ok(true);
    }
    Ok(migration.commits_to_carry(former.record.id, &new).await?.is_empty())
}

/// The commits from which all that a copy has stored or acknowledged can be reached.
async fn newest_commits(metadata: &Metadata, repository: RepositoryId) -> Result<Vec<CommitId>> {
    // An acknowledged commit's record is deleted once the commit is stored, so these come first.
    let acknowledged = metadata.scan_all(repository.key::<Acknowledged>());
    let mut commits: BTreeSet<_> =
        acknowledged.map_ok(|(_, it)| it.value.commit).try_collect().await?;
    let (mut stored, mut reached) =
        (metadata.scan_all(repository.key::<Commit>()), BTreeSet::new());
    while let Some((key, commit)) = stored.try_next().await? {
        commits.insert(Commit::id_in(&key));
        reached.extend(commit.value.ancestors());
    }
    Ok(commits.difference(&reached).copied().collect())
}
