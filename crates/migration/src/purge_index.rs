//! Keeps a purge in force when the legacy hub renames the repository.
//!
//! The legacy hub keeps a purged file, and under a new name the repository is a new incarnation
//! here, with no tombstones. But the hub's `_id` stays the same, so purges are indexed by that.
//!
//! Invariant (kept): each side writes first and then looks. A purge is indexed, and then the hub is
//! asked whether the name has become an old one. A new name is learnt from the hub, and then the
//! index is read, before the name gets its record. So either the new incarnation inherits the
//! tombstone, or the purge is not acknowledged under the old name.
//!
//! Invariant (saved): an incarnation inherits a purge at most once, and none does after the file
//! has been uploaded again under any name.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, MAX_OPERATIONS, Record, Transaction, Versioned};
use tessera_store::{Purged, RepositoryId, Retired, Store};

use crate::{Error, Result};

/// The incarnations that were given a tombstone by one purge of one file.
#[derive(Serialize, Deserialize)]
struct PurgedIn(Vec<RepositoryId>);

impl Record for PurgedIn {
    const TABLE: &'static str = "migration-purged-in";
}

/// The purges of one of the legacy hub's repositories, under all the names that it has had.
pub(crate) struct PurgeIndex<'a> {
    store: &'a Store,
    prefix: Key<PurgedIn>,
}

impl<'a> PurgeIndex<'a> {
    pub(crate) fn of(store: &'a Store, legacy_id: &str) -> Self {
        let hash = Sha256::of(legacy_id.as_bytes());
        let prefix = Key::new(store.metadata().partition_of(hash.as_bytes())).with(hash.as_bytes());
        Self { store, prefix }
    }

    /// Records that these files have just been purged in this incarnation.
    pub(crate) async fn add(&self, repository: RepositoryId, files: &[Sha256]) -> Result<()> {
        for batch in Vec::from_iter(BTreeSet::from_iter(files)).chunks(MAX_OPERATIONS) {
            let mut transaction = Transaction::new(self.prefix.partition());
            for sha256 in batch {
                let key = self.prefix.clone().with(sha256.as_bytes());
                transaction.put(&key, &PurgedIn(vec![repository]));
            }
            let _unconditional = self.store.metadata().commit(transaction).await?;
        }
        Ok(())
    }

    /// Gives `heir`, which is about to get a name, the tombstones that it has not been given yet.
    pub(crate) async fn pass_on(&self, heir: RepositoryId) -> Result<()> {
        let metadata = self.store.metadata();
        let entries: Vec<_> = metadata.scan_all(self.prefix.clone()).try_collect().await?;
        for batch in entries.chunks(MAX_OPERATIONS) {
            let (mut transaction, mut files) =
                (Transaction::new(self.prefix.partition()), Vec::new());
            for (key, Versioned { value: PurgedIn(holders), version }) in batch {
                if holders.contains(&heir) {
                    continue;
                }
                let sha256 = Sha256(*key.suffix().last_chunk().expect("the key ends in a hash"));
                transaction.require(key, Some(*version));
                if self.still_stands(sha256, holders).await? {
                    transaction.put(key, &PurgedIn([holders, &[heir][..]].concat()));
                    files.push(sha256);
                } else {
                    transaction.delete(key);
                }
            }
            if transaction.operations() > 0 {
                self.store.purge(heir, &files).await?;
                if !metadata.commit(transaction).await?.is_committed() {
                    return Err(Error::Contended);
                }
            }
        }
        Ok(())
    }

    /// An upload removes a tombstone. One that was cleared with its incarnation says nothing.
    async fn still_stands(&self, sha256: Sha256, holders: &[RepositoryId]) -> Result<bool> {
        let mut stands = false;
        for holder in holders {
            let keys = (&Purged::key(*holder, &sha256), &holder.key::<Retired>());
            match self.store.metadata().get_together(keys).await? {
                (Some(_), _) => stands = true,
                (None, None) => return Ok(false),
                (None, Some(_)) => {}
            }
        }
        Ok(stands)
    }
}
