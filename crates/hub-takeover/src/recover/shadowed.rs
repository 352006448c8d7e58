//! Recovers a legacy repository whose name has been given to a repository that was made here.
//!
//! `names/free_name.rs` makes that unlikely. But a hub that denies a repository on every route, and has never
//! shown it, cannot be told from a hub that lacks it. The new repository keeps the name, because its
//! writes have been acknowledged. The operator gives the legacy one another name, and `verify` then
//! imports and compares it there, as it does whatever reaches the hub after a switch.
//!
//! Invariant (kept): `verify` fails for a shadowed repository until it has been copied whole under
//! its other name, or the operator has waived it. One that has nothing but our own commits and files is
//! an export, and shadows nothing. No commit of a user's is replaced.

use serde::{Deserialize, Serialize};
use tessera_accounts::Grants;
use tessera_catalog::{
    Authority, Head, ImportedRef, RefName, RefsWritten, Repository, RepositoryName,
    RepositoryRecord, TreeId,
};
use tessera_legacy as legacy;
use tessera_metadata::{Key, Record, Transaction};
use tessera_migration::is_switched;
use tessera_store::{RepositoryId, Retired};

use super::Recoverer;
use crate::keys::epoch;
use crate::purge::index::{PurgeIndex, by_legacy_id};
use crate::{Error, Obstacle, Reason, Result};

/// The repository into which a shadowed one is copied. It is filed under the hub's id for that.
#[derive(Serialize, Deserialize)]
struct RecoveredAs {
    repository: RepositoryId,
    /// Whether a round of `verify` has found all of it there.
    was_whole: bool,
}

impl Record for RecoveredAs {
    const TABLE: &'static str =
        tessera_metadata::table!("migration-recovered-as", ByFirstBytes(32));
}

/// Where a shadowed repository is copied to.
pub(crate) enum Recovery {
    /// The operator has not said, or the new repository was deleted before it was filled.
    Unplanned,
    /// Our repository, described under the name and the id that the hub knows it by.
    Into(Box<Repository>),
    /// It was recovered, and its owner has deleted the copy since.
    Deleted,
}

/// What the operator is told of a shadowed repository.
pub(crate) fn shadowed(name: &RepositoryName, legacy_id: &str) -> Obstacle {
    let detail = format!(
        "the legacy hub has a repository of this name that was never copied, because the name had \
         become Tessera's first. Run `tessera migrate recover {name} NEW_NAME` to copy it"
    );
    Obstacle { legacy_id: Some(legacy_id.to_owned()), ..Obstacle::new(Reason::Shadowed, detail) }
}

#[tessera_runtime::boxed]
impl Recoverer {
    /// The legacy hub's repository of this name. Fails unless it is shadowed, and can be recovered.
    pub(crate) async fn find_shadowed(&self, name: &RepositoryName) -> Result<legacy::Repository> {
        let refuse = || Error::NotShadowed(name.clone());
        if !is_switched(&self.catalog.lookup(name).await?) {
            return Err(refuse());
        }
        let theirs = self.lookups.incarnation_there(name).await?.ok_or_else(refuse)?;
        let was_imported =
            self.progress.of(name).await?.is_some_and(|it| it.legacy_id == theirs.id);
        if was_imported || matches!(self.recovery(&theirs).await?, Recovery::Into(_)) {
            return Err(refuse());
        }
        Ok(theirs)
    }

    /// Makes every later `verify` copy a shadowed repository into this new one.
    pub(crate) async fn recover_into(
        &self,
        theirs: &legacy::Repository,
        new: &Repository,
        grants: &Grants,
    ) -> Result<()> {
        assert!(new.authority.is_switched(), "it is made after the start");
        self.catalog.note_recovery(new, &theirs.name, grants).await?;
        // The hub keeps purged files, and a copy that was salvaged or dropped may have purged some.
        let purged = PurgeIndex::of(&self.store, &theirs.id).standing().await?;
        self.store.purge_unless_stored(new.id, &purged).await?;
        let record = RecoveredAs { repository: new.id, was_whole: false };
        Ok(self.metadata.put(&self.recovery_key(&theirs.id), &record).await?)
    }

    /// Records that the copy is whole, so that to delete it from now on is its owner's choice.
    pub(crate) async fn note_recovered(
        &self,
        theirs: &legacy::Repository,
        repository: RepositoryId,
    ) -> Result<()> {
        let key = self.recovery_key(&theirs.id);
        let seen = self.metadata.get(&key).await?;
        if seen.as_ref().is_some_and(|seen| seen.value.was_whole) {
            return Ok(());
        }
        let seen =
            seen.filter(|seen| seen.value.repository == repository).ok_or(Error::Overtaken)?;
        let record = RecoveredAs { repository, was_whole: true };
        let outcome = self.metadata.put_if(&key, Some(seen.version), &record).await?;
        outcome.is_committed().then_some(()).ok_or(Error::Contended)
    }

    /// Whether the repository with this `_id` has been copied whole under another name.
    pub(crate) async fn was_recovered(&self, legacy_id: &str) -> Result<bool> {
        let found = self.metadata.get(&self.recovery_key(legacy_id)).await?;
        let Some(found) = found.filter(|found| found.value.was_whole) else { return Ok(false) };
        let copy = found.value.repository;
        Ok(self.catalog.find(copy).await?.is_some() || self.was_deleted(copy).await?)
    }

    /// A copy that is missing need not have been deleted: a backup can hold its record and lack it.
    async fn was_deleted(&self, copy: RepositoryId) -> Result<bool> {
        Ok(self.metadata.get(&copy.key::<Retired>()).await?.is_some())
    }

    pub(crate) async fn recovery(&self, theirs: &legacy::Repository) -> Result<Recovery> {
        let Some(found) = self.metadata.get(&self.recovery_key(&theirs.id)).await? else {
            return Ok(Recovery::Unplanned);
        };
        let RecoveredAs { repository, was_whole } = found.value;
        let ours = self.catalog.follow(repository).await?;
        let Some(ours) = ours.filter(|it| was_whole || it.id == repository) else {
            let is_deleted = was_whole && self.was_deleted(repository).await?;
            return Ok(if is_deleted { Recovery::Deleted } else { Recovery::Unplanned });
        };
        let authority = Authority::Switched { legacy_id: Some(theirs.id.clone()) };
        let (name, record) = (theirs.name.clone(), RepositoryRecord { authority, ..ours.record });
        Ok(Recovery::Into(Repository { name, record, version: ours.version }.into()))
    }

    /// Gives a recovered repository one of its legacy refs, unless someone has used that name there.
    /// Returns whether it did.
    pub(crate) async fn recover_ref(
        &self,
        repository: RepositoryId,
        name: &RefName,
        head: Head,
    ) -> Result<bool> {
        let key = name.key(repository);
        let seen = self.metadata.get(&key).await?;
        if seen.as_ref().is_some_and(|seen| !seen.value.0.is_some_and(is_unused)) {
            return Ok(false);
        }
        let mut transaction = Transaction::new(key.partition());
        self.store.require_alive(&mut transaction, repository);
        transaction.require(&key, seen.map(|seen| seen.version));
        name.put(&mut transaction, repository, Some(head));
        let imported = ImportedRef(name.clone(), head, 0, epoch(&self.store));
        transaction.put(&ImportedRef::key(repository, name), &imported);
        transaction.put(&repository.key(), &RefsWritten::default());
        self.metadata
            .commit(transaction)
            .await?
            .is_committed()
            .then_some(true)
            .ok_or(Error::Contended)
    }

    /// Removes the `main` that a recovered repository was made with, unless it is used or the default.
    /// No tombstone is left, so `main` can still be recovered if the hub's list was stale.
    pub(crate) async fn remove_unused_main(&self, repository: RepositoryId) -> Result<()> {
        let key = RefName::main().key(repository);
        let seen = self.metadata.get(&key).await?.filter(|it| it.value.0.is_some_and(is_unused));
        let Some(seen) = seen else { return Ok(()) };
        if self.catalog.conventions(repository).await?.default_branch() == RefName::main() {
            return Ok(());
        }
        let mut transaction = Transaction::new(key.partition());
        transaction.require(&key, Some(seen.version));
        transaction.delete(&key);
        let _used_if_it_conflicts = self.metadata.commit(transaction).await?;
        Ok(())
    }

    fn recovery_key(&self, legacy_id: &str) -> Key<RecoveredAs> {
        by_legacy_id(&self.store, legacy_id)
    }
}

/// A new repository's `main`, with its one empty commit, is unused.
fn is_unused(head: Head) -> bool {
    head.height == 0 && head.tree == TreeId::default()
}
