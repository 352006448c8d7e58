//! Notes of forwarded writes, and the seal that waits for them (`models/freeze.pml`).
//!
//! Invariant (kept, fresh): a note is made only while its repository is legacy, and removed only before
//! it is frozen. So a frozen repository's notes never change, and a key without one never changes in
//! the legacy bucket again.
//!
//! Invariant (kept): the note of a write that has made a key goes only together with leaving a trace of
//! that key. So the import asks for it even if no listing shows it.
//!
//! A timer decides when a sealed repository is frozen, and when a note no longer holds back other writes.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_buckets::{Result, Write, hold};
use tessera_keyspace::{Custody, Keyspace};
use tessera_metadata::{Key, Metadata, Record, Transaction};
use tessera_runtime::phase::{Phase, timed};
use tessera_runtime::{Timestamp, fault, random};
use tessera_store::RepositoryId;
use tokio::time::{Instant, sleep};

use super::conditions::Intent;
use crate::marks::{Mark, Marks};

/// Stands for the ETag of a copy of an object that came in parts, which only the server knows.
pub(crate) const ANY_ETAG: &str = "*";

const SHORTEST_POLL: Duration = Duration::from_millis(2);
const LONGEST_POLL: Duration = Duration::from_millis(20);
/// No request is held for so long, so nobody is going to remove an older note.
const LONGEST_FORWARD: Duration = Duration::from_secs(20);
/// What follows the key: a zero, the mark of the object that the write would make, and its id.
const TAIL_BYTES: usize = 17;
/// How the id of a conditional write begins. The rest is random, as is all of any other.
const CONDITIONAL: &[u8] = b"if?";

/// Says that a write of a key may reach the legacy bucket at any time.
#[derive(Serialize, Deserialize)]
pub(crate) struct Note {
    at: Timestamp,
}

impl Record for Note {
    const TABLE: &'static str = tessera_metadata::table!("s3-note", WithRepository(Unmanaged));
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
    pub(super) async fn take(
        &self,
        keys: &Keyspace,
        key: &str,
        write: &Write,
    ) -> Result<Option<Key<Note>>> {
        let place = keys.repository().key().with(key).with([0]);
        let mut id = random::<[u8; 8]>();
        if Intent::of(write).is_conditional {
            id[..CONDITIONAL.len()].copy_from_slice(CONDITIONAL);
        } else if id.starts_with(CONDITIONAL) {
            id[0] = 0;
        }
        let place = place.with(Mark::of(key, &etag_after(write)).0).with(id);
        let mut transaction = Transaction::new(place.partition());
        transaction.put(&place, &Note { at: Timestamp::now() });
        if let Write::Delete { .. } = write {
            keys.note_deletion_in(&mut transaction, key);
        }
        if hold(|| self.commit_while_legacy(keys, &transaction)).await? {
            return Ok(Some(place));
        }
        let is_frozen = || async { Ok(keys.custody().await? >= Custody::Frozen) };
        hold(|| self.freeze_when(keys, is_frozen)).await.map(|()| None)
    }

    /// Removes a note, together with a trace and a mark of any key and ETag that its write has `made`, and with
    /// the writes of `also` if they still apply. Returns `false`, and leaves it for good, after the freeze.
    pub(super) async fn clear(
        &self,
        keys: &Keyspace,
        note: &Key<Note>,
        made: Option<(&str, &str)>,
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
            if let Some((key, etag)) = made {
                Marks(&self.metadata, keys).add_in(&mut transaction, &[Mark::of(key, etag)]);
            }
            let made = made.map(|it| it.0).filter(|_| !fault::planted("BUG_WRITE_LEAVES_NO_TRACE"));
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

    /// The marks of the objects that the noted writes would make.
    pub(crate) async fn marks(&self, keys: &Keyspace) -> Result<BTreeSet<Mark>> {
        let mark_of = |place: Key<Note>| {
            let tail = place.suffix().last_chunk::<16>().and_then(|it| it.first_chunk());
            Mark(*tail.expect("made by `take`"))
        };
        let notes = self.metadata.scan_all(keys.repository().key::<Note>());
        Ok(notes.map_ok(|(place, _)| mark_of(place)).try_collect().await?)
    }

    /// The writes of a key, apart from that of our `own` note, whose requests may not have ended.
    pub(super) async fn others_under_way(
        &self,
        keys: &Keyspace,
        key: &str,
        own: &Key<Note>,
    ) -> Result<Vec<Intent>> {
        let mut notes = self.metadata.scan_all(keys.repository().key::<Note>().with(key).with([0]));
        let mut others = Vec::new();
        while let Some((place, note)) = notes.try_next().await? {
            if place != *own && note.value.at.age() <= LONGEST_FORWARD {
                let tail = place.suffix().last_chunk::<16>().expect("made by `take`");
                let (mark, id) = tail.split_at(size_of::<Mark>());
                let is_deletion = mark == Mark::of(key, "").0;
                others.push(Intent { is_conditional: id.starts_with(CONDITIONAL), is_deletion });
            }
        }
        Ok(others)
    }

    /// Whether a key has a note.
    pub(crate) async fn has(&self, keys: &Keyspace, key: &str) -> Result<bool> {
        Ok(self.keys(keys, &format!("{key}\0")).await?.contains(key))
    }

    async fn commit_while_legacy(&self, keys: &Keyspace, writes: &Transaction) -> Result<bool> {
        let key = keys.custody_key();
        while let Some(custody) =
            self.metadata.get(&key).await?.filter(|it| it.value == Custody::Legacy)
        {
            let mut transaction = writes.clone();
            if !fault::planted("BUG_NOTE_UNCONDITIONAL") {
                transaction.require(&key, Some(custody.version));
            }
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

/// The ETag that a write would give its key.
fn etag_after(write: &Write) -> String {
    match write {
        Write::Put { digests, .. } => {
            digests.get().map(|it| hex::encode(it.md5)).unwrap_or_default()
        }
        Write::Copy { etag, .. } if etag.contains('-') => ANY_ETAG.into(),
        Write::Copy { etag, .. } | Write::Complete { etag, .. } => etag.clone(),
        _ => String::new(),
    }
}
