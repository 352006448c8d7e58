//! What happens to our copy of a repository when the legacy hub renames it before its switch.
//!
//! A repository's records lie in the partition of its name, so the new name gets a new incarnation,
//! which is migrated afresh, and the old one is set aside. The old name becomes an alias
//! (`aliases.rs`), and purges follow by `purge_index.rs`.
//!
//! Invariant (kept): a commit that the old copy has, or has acknowledged, is imported into the new
//! one too, even if no ref reaches it. If that came too late, the old copy fails `verify`.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use tessera_catalog::{Acknowledged, Commit, CommitId, RefName, Repository};
use tessera_metadata::{MAX_OPERATIONS, Metadata, Transaction};
use tessera_store::RepositoryId;

use crate::authority::is_legacy;
use crate::set_aside::Former;
use crate::{Error, Migration, OldCopies, Result};

impl Migration {
    /// Sets aside each copy that still has one of this repository's old names, because nobody has
    /// asked for that name since the rename. [`OldCopies`] finds only those that are set aside.
    pub async fn settle_old_names(&self, repository: &Repository) -> Result<()> {
        for name in OldCopies::new(&self.store, &self.catalog).names(repository).await? {
            if self.catalog.lookup(&name).await?.is_some_and(|old| is_legacy(&old)) {
                match self.reconcile(&name).await {
                    Ok(_) | Err(Error::OtherIncarnation(_)) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }
}

/// If the hub redirects the name of `old`, records that, and gives the new name its record and its
/// job. The listing of the hub may be long over, and then nothing else would find that name.
pub(crate) async fn follow_rename(migration: &Migration, old: &Repository) -> Result<()> {
    let Some(alias) = migration.aliases.learn(&old.name).await? else { return Ok(()) };
    // Version 0.1 did not file names under the hub's ids.
    let (copies, legacy_id) =
        (OldCopies::new(&migration.store, &migration.catalog), old.authority.legacy_id());
    copies.add_name(legacy_id.unwrap_or_default(), &old.name).await?;
    let mut new = migration.catalog.lookup(&alias.to).await?;
    if new.as_ref().is_none_or(|new| new.deleted) {
        new = Box::pin(migration.reconcile(&alias.to)).await?;
    }
    let is_the_same = |new: &Repository| new.authority.legacy_id() == old.authority.legacy_id();
    let Some(new) = new.filter(|new| is_legacy(new) && is_the_same(new)) else { return Ok(()) };
    for commits in newest_commits(&migration.metadata, old.id).await?.chunks(MAX_OPERATIONS) {
        let mut transaction = Transaction::new(new.id.partition());
        migration.store.require_alive(&mut transaction, new.id);
        for &commit in commits {
            // No ref need reach it, so the name is only a label.
            let name = RefName::Branch(commit.to_string());
            let key = new.id.key::<Acknowledged>().with(commit.0);
            transaction.put(&key, &Acknowledged { name, commit, deletions_ended: None });
        }
        let _deleted_if_it_conflicts = migration.metadata.commit(transaction).await?;
    }
    Ok(())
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
    let commits = newest_commits(&migration.metadata, former.record.id).await?;
    let keys: Vec<_> = commits.into_iter().map(|commit| Commit::key(new.id, commit)).collect();
    Ok(migration.metadata.get_many(&keys).await?.iter().all(Option::is_some))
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
