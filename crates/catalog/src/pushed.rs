//! When a large file was first pushed, if that was before its root was made.
//!
//! People choose what to purge by this date, so migration and duplicates must keep it. It is not
//! put in the root, whose own date says whether a logged purge came before it.

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, MAX_OPERATIONS, Record, Transaction};
use tessera_runtime::Timestamp;
use tessera_store::{Purged, RepositoryId, Root};

use crate::{Catalog, Result};

#[derive(Serialize, Deserialize)]
pub(crate) struct Pushed {
    at: Timestamp,
    /// The date of the root that this is about, unless the file had been purged. One that is
    /// uploaded again after a purge has another root, and is as new as that.
    root_created: Option<Timestamp>,
}

impl Record for Pushed {
    const TABLE: &'static str = tessera_metadata::table!("pushed", WithRepository(Rebuilt));
    const REPEATABLE: bool = true;
}

impl Pushed {
    fn key(repository: RepositoryId, sha256: &Sha256) -> Key<Self> {
        repository.key().with(sha256.as_bytes())
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// When each of these files was pushed.
    pub async fn push_dates(
        &self,
        repository: RepositoryId,
        roots: &[(Sha256, Root)],
    ) -> Result<Vec<Timestamp>> {
        let keys: Vec<_> =
            roots.iter().map(|(sha256, _)| Pushed::key(repository, sha256)).collect();
        let dates =
            roots.iter().zip(self.metadata.get_many(&keys).await?).map(|((_, root), kept)| {
                let kept = kept.filter(|kept| kept.value.root_created == Some(root.created));
                kept.map_or(root.created, |kept| kept.value.at)
            });
        Ok(dates.collect())
    }

    /// Gives files that were copied here the dates that they had where they came from. A file that
    /// has been given one already, or has yet to be copied, is left alone.
    pub async fn keep_push_dates(
        &self,
        repository: RepositoryId,
        dates: &[(Sha256, Timestamp)],
    ) -> Result<()> {
        for batch in dates.chunks(MAX_OPERATIONS / 3) {
            let writes = self.keeping_push_dates(repository, batch).await?;
            if !writes.is_empty() {
                self.commit_while_alive(repository, writes).await?;
            }
        }
        Ok(())
    }

    /// The writes for one batch of those, which must be committed while the repository is alive.
    pub async fn keeping_push_dates(
        &self,
        repository: RepositoryId,
        dates: &[(Sha256, Timestamp)],
    ) -> Result<Transaction> {
        let mut writes = Transaction::new(repository.partition());
        if dates.is_empty() {
            return Ok(writes);
        }
        let keys = dates.iter().map(|(it, _)| {
            (Pushed::key(repository, it), Root::key(repository, it), Purged::key(repository, it))
        });
        let found = self.metadata.get_together(keys.collect::<Vec<_>>()).await?;
        for (&(sha256, at), (kept, root, purged)) in dates.iter().zip(found) {
            if kept.is_none() && (root.is_some() || purged.is_some()) {
                let root_created = root.map(|root| root.value.created);
                writes.put(&Pushed::key(repository, &sha256), &Pushed { at, root_created });
            }
        }
        Ok(writes)
    }
}
