//! Has a change of authority wait for forwarded writes that could not be applied anew: all but commits.
//!
//! A gateway notes such a write and then looks for a seal; a worker seals and then looks for notes.
//! Likewise, whoever forwards a creation then looks for the migration's start, and whoever has seen
//! the start looks for notes before a repository is born switched.
//!
//! No promise rests on this. A write that crosses the switch all the same is reported as unknown.

use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record};
use tessera_runtime::{Timestamp, random};
use tokio::time::{Instant, sleep};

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

impl Migration {
    /// `None` if the record is no longer as `seen`, so that a worker may have missed the note.
    pub(crate) async fn note_write(&self, seen: &Repository) -> Result<Option<Key<UnderWay>>> {
        let key = self.notes_of(&seen.name).with(random::<u64>().to_be_bytes());
        self.metadata.put(&key, &UnderWay { until: Timestamp::now() + LIFETIME }).await?;
        if self.catalog.lookup(&seen.name).await?.is_some_and(|now| now.version == seen.version) {
            return Ok(Some(key));
        }
        self.metadata.delete(&key).await?;
        Ok(None)
    }

    /// A note that cannot be deleted is left to expire.
    pub(crate) async fn drop_note(&self, note: Option<Key<UnderWay>>) {
        if let Some(note) = note {
            self.metadata.delete(&note).await.ok();
        }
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
