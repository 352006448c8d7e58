//! Recovers a legacy repository whose name has been given to a repository that was made here.
//!
//! `vacancy.rs` makes that unlikely. But a hub that denies a repository on every route, and has never
//! shown it, cannot be told from a hub that lacks it. The new repository keeps the name, because its
//! writes have been acknowledged. The operator gives the legacy one another name, and `verify` then
//! imports and compares it there, as it does whatever reaches the hub after a switch.
//!
//! Invariant (kept): `verify` fails for a shadowed repository until it has been copied whole under
//! its other name, or the operator has waived it. No commit of a user's is replaced.

use serde::{Deserialize, Serialize};
use tessera_catalog::{
    Authority, Head, ImportedRef, RefName, RefsWritten, Repository, RepositoryName,
    RepositoryRecord, TreeId,
};
use tessera_legacy as legacy;
use tessera_metadata::{Key, Record, Transaction};
use tessera_store::RepositoryId;

use crate::authority::is_switched;
use crate::purge_index::by_legacy_id;
use crate::{Error, Migration, Obstacle, Reason, Result};

/// The repository into which a shadowed one is copied. It is filed under the hub's id for that.
#[derive(Serialize, Deserialize)]
struct RecoveredAs(RepositoryId);

impl Record for RecoveredAs {
    const TABLE: &'static str = "migration-recovered-as";
}

/// Where a shadowed repository is copied to.
pub(crate) enum Recovery {
    /// The operator has not said.
    Unplanned,
    /// Our repository, described under the name and the id that the hub knows it by.
    Into(Repository),
    /// It was recovered, and its owner has deleted the copy since.
    Deleted,
}

/// What the operator is told of a shadowed repository.
pub(crate) fn shadowed(name: &RepositoryName) -> Obstacle {
    let detail = format!(
        "the legacy hub has a repository of this name that was never copied, because the name had \
         become Tessera's first. Run `tessera migrate recover {name} NEW_NAME` to copy it"
    );
    Obstacle::new(Reason::Shadowed, detail)
}

impl Migration {
    /// The legacy hub's repository of this name. Fails unless one that was made here hides it.
    pub async fn find_shadowed(&self, name: &RepositoryName) -> Result<legacy::Repository> {
        let refuse = || Error::NotShadowed(name.clone());
        if !is_switched(&self.catalog.lookup(name).await?) {
            return Err(refuse());
        }
        let theirs = self.incarnation_there(name).await?.ok_or_else(refuse)?;
        let was_imported = self.progress(name).await?.is_some_and(|it| it.legacy_id == theirs.id);
        if was_imported || matches!(self.recovery(&theirs).await?, Recovery::Into(_)) {
            return Err(refuse());
        }
        Ok(theirs)
    }

    /// Has every later `verify` copy a shadowed repository into this new one.
    pub async fn recover_into(&self, theirs: &legacy::Repository, new: &Repository) -> Result<()> {
        assert!(new.authority.is_switched(), "it is made after the start");
        Ok(self.metadata.put(&self.recovery_key(theirs), &RecoveredAs(new.id)).await?)
    }

    pub(crate) async fn recovery(&self, theirs: &legacy::Repository) -> Result<Recovery> {
        let Some(found) = self.metadata.get(&self.recovery_key(theirs)).await? else {
            return Ok(Recovery::Unplanned);
        };
        Ok(self.catalog.find(found.value.0).await?.map_or(Recovery::Deleted, |ours| {
            let authority = Authority::Switched { legacy_id: Some(theirs.id.clone()) };
            let record = RepositoryRecord { authority, ..ours.record };
            Recovery::Into(Repository { name: theirs.name.clone(), record, version: ours.version })
        }))
    }

    /// Gives a recovered repository one of its legacy refs, unless someone has used that name there.
    /// Returns whether it did. A new repository's `main`, with its one empty commit, is unused.
    pub(crate) async fn recover_ref(
        &self,
        repository: RepositoryId,
        name: &RefName,
        head: Head,
    ) -> Result<bool> {
        let key = name.key(repository);
        let seen = self.metadata.get(&key).await?;
        let is_unused = |it: Head| it.height == 0 && it.tree == TreeId::default();
        if seen.as_ref().is_some_and(|seen| !seen.value.0.is_some_and(is_unused)) {
            return Ok(false);
        }
        let mut transaction = Transaction::new(key.partition());
        self.store.require_alive(&mut transaction, repository);
        transaction.require(&key, seen.map(|seen| seen.version));
        name.put(&mut transaction, repository, Some(head));
        transaction.put(&ImportedRef::key(repository, name), &ImportedRef(name.clone(), head, 0));
        transaction.put(&repository.key(), &RefsWritten);
        self.metadata
            .commit(transaction)
            .await?
            .is_committed()
            .then_some(true)
            .ok_or(Error::Contended)
    }

    fn recovery_key(&self, theirs: &legacy::Repository) -> Key<RecoveredAs> {
        by_legacy_id(&self.store, &theirs.id)
    }
}
