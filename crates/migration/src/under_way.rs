//! Has a change of authority wait for forwarded writes that could not be applied anew: all but commits.
//!
//! Invariant (kept): a note is written only while its repository is unsealed, and a worker lists
//! only once every note from before its seal is gone. So a note that still stands after its write
//! has landed shows that any switch has yet to list. A timer may delete a note, and nothing more.
//!
//! Likewise, whoever forwards a creation notes it and then looks for the migration's start, and
//! whoever has seen the start waits for notes before a repository is born switched.

use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record, Transaction, Version};
use tessera_runtime::{Timestamp, random};
use tokio::time::{Instant, sleep};

use crate::authority::is_sealed;
use crate::{Migration, Result};

/// After this, a note is taken to be of a gateway that has died.
const LIFETIME: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(10);

/// The note of a write that is on its way to the legacy hub.
#[derive(Serialize, Deserialize)]
pub(crate) struct UnderWay {
    until: Timestamp,
}

impl Record for UnderWay {
    const TABLE: &'static str = "migration-under-way";
}

/// A note as its gateway wrote it. An attempt that lands late could bring back the key alone.
pub(crate) struct Note(Key<UnderWay>, Version);

impl Migration {
    /// `None` if the record is sealed or no longer as `seen`, so that a worker might miss the note.
    pub(crate) async fn note_write(&self, seen: &Repository) -> Result<Option<Note>> {
        if is_sealed(seen) {
            return Ok(None);
        }
        let key = self.notes_of(&seen.name).with(random::<u64>().to_be_bytes());
        let mut transaction = Transaction::new(key.partition());
        transaction.require(&self.catalog.name_key(&seen.name), Some(seen.version));
        transaction.put(&key, &UnderWay { until: Timestamp::now() + LIFETIME });
        Ok(self.metadata.commit(transaction).await?.version().map(|version| Note(key, version)))
    }

    /// Whether the note is known to have stood until now. One that is left behind expires.
    pub(crate) async fn drop_note(&self, note: Option<Note>) -> bool {
        let Some(Note(key, version)) = note else { return false };
        let mut transaction = Transaction::new(key.partition());
        transaction.require(&key, Some(version));
        transaction.delete(&key);
        self.metadata.commit(transaction).await.is_ok_and(|outcome| outcome.is_committed())
    }

    /// Waits for the writes that have been noted until now.
    pub(crate) async fn await_noted_writes(&self, name: &RepositoryName) -> Result<()> {
        let began = Instant::now();
        let notes: Vec<_> = self.metadata.scan_all(self.notes_of(name)).try_collect().await?;
        for (key, note) in notes {
            while self.metadata.get(&key).await?.is_some() {
                if Timestamp::now() < note.value.until && began.elapsed() < LIFETIME {
                    sleep(POLL).await;
                } else {
                    self.metadata.delete(&key).await?;
                }
            }
        }
        Ok(())
    }

    /// Notes go by name, as the writes themselves do. The hash keeps one name from beginning another.
    fn notes_of(&self, name: &RepositoryName) -> Key<UnderWay> {
        Key::new(self.partition_of(name)).with(Sha256::of(name.to_string().as_bytes()).as_bytes())
    }
}
