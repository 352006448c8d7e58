//! An incarnation that is being filled, and that no name leads to yet.
//!
//! A duplicate or a rename is built in one. Nobody else can read it or write to it, so any step of filling it
//! may be repeated. One transaction then gives it its name, and it appears whole or not at all.
//!
//! Invariant (kept): an incarnation is either named or abandoned, never both. Naming it requires
//! that it is alive, and deletes its [`Pending`] record. Abandoning it requires that record.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_metadata::{Error as MetadataError, MAX_OPERATIONS, Record, Transaction, Version};
use tessera_runtime::Timestamp;
use tessera_store::{Error as StoreError, RepositoryId, Retired};

use crate::incarnation::Incarnation;
use crate::{Catalog, Head, RefName, Repository, RepositoryName, RepositoryRecord, Result};

/// Marks an incarnation that has no name yet. The collector abandons one that stays idle.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pending {
    /// When it was last worked on.
    pub since: Timestamp,
    /// Whether it is to replace another of its owner's, and so needs no room in their quota.
    pub is_exempt: bool,
}

impl Pending {
    /// How often whoever fills the incarnation renews this.
    pub const RENEWAL: Duration = Duration::from_secs(10);

    /// Whether its node seems to have died. It then takes no room in its owner's quota.
    pub(crate) fn is_broken_off(&self) -> bool {
        self.since.age() > 6 * Self::RENEWAL
    }
}

impl Record for Pending {
    const TABLE: &'static str = tessera_metadata::table!("pending", WithRepository(Unmanaged));
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Begins the incarnation `id`, which is to be called `name`, or notes that it is still being
    /// filled. It must not be called once [`Self::name_pending`] has been.
    pub async fn keep_pending(&self, name: &RepositoryName, id: RepositoryId) -> Result<()> {
        self.keep_pending_as(name, id, false).await
    }

    /// The same, for one that may be [exempt](Pending::is_exempt).
    pub async fn keep_pending_as(
        &self,
        name: &RepositoryName,
        id: RepositoryId,
        is_exempt: bool,
    ) -> Result<()> {
        let key = id.key::<Pending>();
        loop {
            let (seen, None) = self.metadata.get_together((&key, &id.key::<Retired>())).await?
            else {
                return Err(StoreError::Retired.into());
            };
            let mut transaction = Transaction::new(id.partition());
            self.store.require_alive(&mut transaction, id);
            transaction.require(&key, seen.as_ref().map(|seen| seen.version));
            if seen.is_none() {
                // The record is absent again once the incarnation is named. This keeps an attempt
                // that was lost from landing then.
                transaction.require(&id.key::<Incarnation>(), None);
                transaction.put(&id.key(), &Incarnation(name.clone()));
            }
            transaction.put(&key, &Pending { since: Timestamp::now(), is_exempt });
            let outcome = self.metadata.commit(transaction).await;
            if outcome.map_err(MetadataError::repeatable)?.is_committed() {
                return Ok(());
            }
        }
    }

    /// Gives a pending incarnation its refs.
    pub async fn seed_refs(&self, id: RepositoryId, refs: &[(RefName, Head)]) -> Result<()> {
        for batch in refs.chunks(MAX_OPERATIONS / 2) {
            let keys: Vec<_> = batch.iter().map(|(name, _)| name.key(id)).collect();
            let seen = self.metadata.get_many(&keys).await?;
            let mut transaction = Transaction::new(id.partition());
            for (((name, head), key), seen) in batch.iter().zip(&keys).zip(seen) {
                // Conditional, so that a lost attempt cannot land once users have moved the ref.
                transaction.require(key, seen.map(|seen| seen.version));
                name.put(&mut transaction, id, Some(*head));
            }
            self.commit_while_alive(id, transaction).await?;
        }
        Ok(())
    }

    /// Makes a pending incarnation the repository `name`, which is a duplicate of `source`. Safe to repeat.
    pub async fn name_pending(
        &self,
        name: &RepositoryName,
        id: RepositoryId,
        private: bool,
        source: &Repository,
    ) -> Result<Repository> {
        let finish = |transaction: &mut Transaction, record: &mut RepositoryRecord| {
            transaction.delete(&id.key::<Pending>());
            record.taken_from = source.as_source();
            record.was_squashed = source.was_squashed;
        };
        self.create_with(name, id, private, finish).await
    }

    /// Deletes a pending incarnation, if its record still has the version `seen`. The collector
    /// frees what it held. Returns whether it did.
    pub async fn abandon_pending(&self, id: RepositoryId, seen: Version) -> Result<bool> {
        let (key, mut transaction) = (id.key::<Pending>(), Transaction::new(id.partition()));
        transaction.require(&key, Some(seen));
        transaction.delete(&key);
        self.store.retire(&mut transaction, id);
        Ok(self
            .metadata
            .commit(transaction)
            .await
            .map_err(MetadataError::repeatable)?
            .is_committed())
    }
}
