//! Notes of forwarded writes, and the seal that waits for them (`models/freeze.pml`).
//!
//! Invariant (kept, fresh): a note is made only while its repository is legacy, and removed only before
//! it is frozen. So a frozen repository's notes never change, and a key without one never changes in
//! the legacy bucket again.
//!
//! Invariant (kept): the note of a write that has made a key goes only together with leaving a trace of
//! that key. So the import asks for it even if no listing shows it.
//!
//! A timer decides when a sealed repository is frozen, and nothing else.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_buckets::{Result, hold};
use tessera_keyspace::{Custody, Keyspace};
use tessera_metadata::{Key, Metadata, Record, Transaction};
use tessera_runtime::phase::{Phase, timed};
use tessera_runtime::{Timestamp, fault, random};
use tessera_store::RepositoryId;
use tokio::time::{Instant, sleep};

const SHORTEST_POLL: Duration = Duration::from_millis(2);
const LONGEST_POLL: Duration = Duration::from_millis(20);
/// No request is held for so long, so nobody is going to remove an older note.
const LONGEST_FORWARD: Duration = Duration::from_secs(20);
/// What follows the key: a zero, and the id of the write.
const TAIL_BYTES: usize = 17;

/// Says that a write of a key may reach the legacy bucket at any time.
#[derive(Serialize, Deserialize)]
pub(crate) struct Note {
    at: Timestamp,
}

impl Record for Note {
    const TABLE: &'static str = tessera_metadata::table!("s3-note", WithRepository);
    const REPEATABLE: bool = true;
}

#[derive(Clone)]
pub(crate) struct Notes {
    pub(crate) metadata: Metadata,
    /// How long a seal waits for the writes that are under way.
    pub(crate) patience: Duration,
}

#[tessera_runtime::boxed]
impl Notes {
    /// Notes a write. If it is too late for that, this returns `None` once the repository is frozen.
    pub(super) async fn take(&self, keys: &Keyspace, key: &str) -> Result<Option<Key<Note>>> {
        let place = keys.repository().key().with(key).with([0]).with(random::<[u8; 16]>());
        if hold(|| self.write_while_legacy(keys, &place)).await? {
            return Ok(Some(place));
        }
        let is_frozen = || async { Ok(keys.custody().await? >= Custody::Frozen) };
        hold(|| self.freeze_when(keys, is_frozen)).await.map(|()| None)
    }

    /// Removes a note, together with a trace of any key that its write has `made`, and with the writes of
    /// `also` if they still apply. Returns `false`, and leaves it for good, if the repository has been frozen.
    pub(super) async fn clear(
        &self,
        keys: &Keyspace,
        note: &Key<Note>,
        made: Option<&str>,
        mut also: Option<Transaction>,
    ) -> Result<bool> {
        loop {
            let custody = hold(|| async { self.metadata.get(&keys.custody_key()).await }).await?;
            let Some(custody) = custody.filter(|it| it.value < Custody::Frozen) else {
                return Ok(false);
            };
            let mut transaction = also.clone().unwrap_or(Transaction::new(note.partition()));
            transaction.require(&keys.custody_key(), Some(custody.version));
            transaction.delete(note);
            let made = made.filter(|_| !fault::planted("BUG_WRITE_LEAVES_NO_TRACE"));
            let (is_traced, transaction) = hold(|| async {
                let mut transaction = transaction.clone();
                let is_traced =
                    made.is_some() && keys.trace_in(&mut transaction, made.as_slice()).await?;
                tessera_keyspace::Result::<_>::Ok((is_traced, transaction))
            })
            .await?;
            if hold(|| self.metadata.commit(transaction.clone())).await?.is_committed() {
                return Ok(true);
            }
            // Unless a seal or a record of the key came between, another request has ended the upload.
            if !is_traced && hold(|| keys.custody()).await? == custody.value {
                also = None;
            }
        }
    }

    /// Seals a repository, waits a little for its notes to go, and freezes it.
    pub(crate) async fn seal_and_freeze(&self, keys: &Keyspace) -> Result<()> {
        keys.advance(Custody::Sealed).await?;
        fault::gate("bucket-sealed").await;
        let are_gone = || async {
            let notes = self.metadata.scan_all(keys.repository().key::<Note>());
            Ok(notes.try_all(async |(_, note)| note.value.at.age() > LONGEST_FORWARD).await?)
        };
        self.freeze_when(keys, are_gone).await
    }

    /// The noted keys that begin with `prefix`.
    pub(crate) async fn keys(&self, keys: &Keyspace, prefix: &str) -> Result<BTreeSet<String>> {
        let notes = self.metadata.scan_all(keys.repository().key::<Note>().with(prefix));
        let key_of = |place: Key<Note>| {
            let key = &place.suffix()[size_of::<RepositoryId>()..];
            String::from_utf8_lossy(&key[..key.len() - TAIL_BYTES]).into_owned()
        };
        Ok(notes.map_ok(|(place, _)| key_of(place)).try_collect().await?)
    }

    /// Whether a key has a note.
    pub(crate) async fn has(&self, keys: &Keyspace, key: &str) -> Result<bool> {
        Ok(self.keys(keys, &format!("{key}\0")).await?.contains(key))
    }

    async fn write_while_legacy(&self, keys: &Keyspace, note: &Key<Note>) -> Result<bool> {
        let key = keys.custody_key();
        while let Some(custody) =
            self.metadata.get(&key).await?.filter(|it| it.value == Custody::Legacy)
        {
            let mut transaction = Transaction::new(key.partition());
            if !fault::planted("BUG_NOTE_UNCONDITIONAL") {
                transaction.require(&key, Some(custody.version));
            }
            transaction.put(note, &Note { at: Timestamp::now() });
            if self.metadata.commit(transaction).await?.is_committed() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Freezes a sealed repository once it `is_time`, or once the patience has run out.
    async fn freeze_when<F: Future<Output = Result<bool>>>(
        &self,
        keys: &Keyspace,
        is_time: impl Fn() -> F,
    ) -> Result<()> {
        let began = Instant::now();
        while !is_time().await? && began.elapsed() < self.patience {
            timed(Phase::Seal, sleep((began.elapsed() / 8).clamp(SHORTEST_POLL, LONGEST_POLL)))
                .await;
        }
        Ok(keys.advance(Custody::Frozen).await?)
    }
}
