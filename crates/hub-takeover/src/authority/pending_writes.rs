//! Delays a switch until forwarded writes have finished, other than commits that can simply be applied anew.
//! Each such write is announced by a record, its *note*.
//!
//! Invariant (kept): a note is written only while its repository is unsealed, and a worker lists
//! only once every note from before its seal is gone. So a note that still stands after its write
//! has landed shows that any switch has yet to list. A timer may delete a note, and nothing more.
//!
//! Likewise, whoever forwards a creation notes it and then looks for the migration's start, and whoever has
//! seen the start waits for notes before creating a repository here, already switched.
//!
//! Invariant (saved): a tag whose creation was acknowledged has that creation's message. All writes
//! to a tag share one note's key, and one is acknowledged only if its message was recorded by the
//! transaction that deleted its note (`models/tags.pml`). A creation that may never be acknowledged offers
//! its words too, but they never replace those of a creation that stands. Two such offers cancel each other.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_legacy::Write;
use tessera_metadata::{Key, Metadata, Record, Transaction, Version, Versioned};
use tessera_migration::{Seals, is_legacy, is_sealed, needs_quiet};
use tessera_runtime::{Timestamp, fault, random};
use tessera_store::RepositoryId;
use tokio::time::{Instant, sleep, timeout_at};

use crate::authority::write_log::LogEntry;
use crate::keys::by_name;
use crate::{Error, Result};

/// After this, a note is taken to be of a node that has died.
pub(crate) const NOTE_LIFETIME: Duration = Duration::from_secs(10);
const PASSED: &str = "passed";
const RENAME: &str = "renaming now";
const POLL: Duration = Duration::from_millis(10);

/// The note of a write that is on its way to the legacy hub.
#[derive(Serialize, Deserialize)]
pub(crate) struct UnderWay {
    until: Timestamp,
}

impl Record for UnderWay {
    const TABLE: &'static str = tessera_metadata::table!("migration-under-way", WithHashedName);
}

/// The key of a note, and the version that its gateway wrote. The key alone would not identify it, since an
/// attempt that lands late could write that key again.
pub(crate) struct Note(Key<UnderWay>, Version);

impl Note {
    /// Makes `transaction` delete the note, on condition that it has stood until then.
    fn end_in(&self, transaction: &mut Transaction) {
        transaction.require(&self.0, Some(self.1));
        transaction.delete(&self.0);
    }
}

/// The notes of forwarded writes whose outcome is not known yet.
pub(crate) struct PendingWrites {
    pub(crate) metadata: Metadata,
    pub(crate) catalog: Catalog,
    pub(crate) seals: Arc<Seals>,
}

#[tessera_runtime::boxed]
impl PendingWrites {
    /// Waits until no write to this tag is noted, and returns the key for the next.
    pub(crate) async fn await_tag(&self, of: &Repository, tag: &str) -> Result<Key<UnderWay>> {
        let key = by_name(&self.catalog, &of.name)
            .with(Sha256::of(format!("{} {tag}", of.id).as_bytes()).0);
        if let Some(note) = self.metadata.get(&key).await? {
            self.await_note(&key, &note, Instant::now() + NOTE_LIFETIME).await?;
        }
        Ok(key)
    }

    /// `None` if the record is sealed or no longer as `seen`, so that a worker might miss the note,
    /// or if another write to the same `tag` has come first.
    pub(crate) async fn note_write(
        &self,
        seen: &Repository,
        entry: &LogEntry,
        tag: Option<&str>,
    ) -> Result<Option<Note>> {
        if is_sealed(seen) {
            return Ok(None);
        }
        let key = match tag {
            Some(tag) => self.await_tag(seen, tag).await?,
            None => by_name(&self.catalog, &seen.name).with(random::<u64>().to_be_bytes()),
        };
        let mut transaction = self.while_unchanged(seen);
        entry.before_sending(&mut transaction);
        self.note(key, transaction).await
    }

    /// The same for a write that is passed on unread, of which nothing is recorded beforehand.
    pub(crate) async fn note_passed(&self, seen: &Repository) -> Result<Option<Note>> {
        match is_sealed(seen) {
            true => Ok(None),
            false => self.note(self.passed_key(&seen.name), self.while_unchanged(seen)).await,
        }
    }

    /// Notes a rename to a name that has a tombstone. That is written anew, so that whoever has read
    /// it before cannot claim the name.
    pub(crate) async fn note_new_name(&self, seen: &Repository) -> Result<Option<Note>> {
        let transaction = self.catalog.replacing(&seen.name, Some(seen), &seen.record);
        self.note(self.passed_key(&seen.name), transaction).await
    }

    fn passed_key(&self, name: &RepositoryName) -> Key<UnderWay> {
        by_name(&self.catalog, name).with(PASSED).with(random::<u64>().to_be_bytes())
    }

    fn while_unchanged(&self, seen: &Repository) -> Transaction {
        let key = self.catalog.name_key(&seen.name);
        let mut transaction = Transaction::new(key.partition());
        transaction.require(&key, Some(seen.version));
        transaction
    }

    async fn note(&self, key: Key<UnderWay>, mut transaction: Transaction) -> Result<Option<Note>> {
        transaction.require(&key, None);
        transaction.put(&key, &UnderWay { until: Timestamp::now() + NOTE_LIFETIME });
        Ok(self.metadata.commit(transaction).await?.version().map(|version| Note(key, version)))
    }

    /// Deletes a note. One that is left behind expires.
    pub(crate) async fn drop_note(&self, note: Option<Note>) {
        if let Some(note) = note {
            self.commit_under_note(Transaction::new(note.0.partition()), note).await;
        }
    }

    /// Commits `transaction` and deletes the note, if the note has stood until now. Returns whether
    /// that is known to have happened.
    pub(crate) async fn commit_under_note(&self, mut transaction: Transaction, note: Note) -> bool {
        note.end_in(&mut transaction);
        self.metadata.commit(transaction).await.is_ok_and(|outcome| outcome.is_committed())
    }

    /// The same for a `write` to a tag that has landed, whose message it records too.
    pub(crate) async fn commit_with_message(
        &self,
        records: &Transaction,
        note: &Note,
        (id, tag): (RepositoryId, &str),
        write: &Write,
    ) -> Result<bool> {
        let made = match write {
            Write::CreateRef { revision, message, .. } => Some((revision.parse()?, &**message)),
            _ => None,
        };
        let mut transaction = self.catalog.prepare_tag_message(id, tag, made).await?;
        transaction.include(records);
        note.end_in(&mut transaction);
        Ok(self.metadata.commit(transaction).await?.is_committed())
    }

    /// Records the words of a tag's creation whose outcome may stay unknown. Returns whether it may have.
    pub(crate) async fn offer_message(&self, id: RepositoryId, write: &Write) -> bool {
        let Write::CreateRef { name, revision, message } = write else { return false };
        let Ok(commit) = revision.parse() else { return false };
        let offer = self.catalog.prepare_tag_offer(id, name.short(), (commit, message));
        let Ok(Some((offer, is_shown))) = offer.await else { return false };
        self.metadata.commit(offer).await.ok().is_none_or(|it| it.is_committed()) && is_shown
    }

    /// Erases them, for a creation that has had no effect. While its note stands, no other is acknowledged.
    pub(crate) async fn withdraw_message(&self, id: RepositoryId, write: &Write, note: &Note) {
        if let Some(tag) = write.tag()
            && let Ok(mut erasure) = self.catalog.prepare_tag_message(id, tag, None).await
        {
            erasure.require(&note.0, Some(note.1));
            self.metadata.commit(erasure).await.ok();
        }
    }

    /// Returns once a note is gone, and deletes it if it expires.
    async fn await_note(
        &self,
        key: &Key<UnderWay>,
        note: &Versioned<UnderWay>,
        deadline: Instant,
    ) -> Result<()> {
        fault::gate("noted-write-before-wait").await;
        while self.metadata.get(key).await?.is_some_and(|now| now.version == note.version) {
            if Timestamp::now() >= note.value.until || Instant::now() >= deadline {
                let mut transaction = Transaction::new(key.partition());
                Note(key.clone(), note.version).end_in(&mut transaction);
                let _gone_either_way = self.metadata.commit(transaction).await?;
                break;
            }
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Waits for the writes that have been noted until now. Fails while the hub is still busy with a rename,
    /// which would leave a repository under each name if a switch outwaited it.
    pub(crate) async fn await_noted_writes(&self, name: &RepositoryName) -> Result<()> {
        let were_any = self.await_all(by_name(&self.catalog, name)).await?;
        match were_any && self.metadata.get(&self.rename_key(name)).await?.is_some() {
            true => Err(Error::Overtaken),
            false => Ok(()),
        }
    }

    /// Where a gateway [keeps a note standing](super::standing_note) while the hub has a rename of this name.
    pub(crate) fn rename_key(&self, name: &RepositoryName) -> Key<UnderWay> {
        by_name(&self.catalog, name).with(RENAME)
    }

    /// Waits for those of them that are passed on unread.
    pub(crate) async fn await_passed_writes(&self, name: &RepositoryName) -> Result<()> {
        self.await_all(by_name(&self.catalog, name).with(PASSED)).await.map(drop)
    }

    /// Writes a note, or renews it, whatever has become of its repository.
    pub(crate) async fn put_note(&self, key: &Key<UnderWay>) -> Result<Option<Note>> {
        let mut transaction = Transaction::new(key.partition());
        transaction.put(key, &UnderWay { until: Timestamp::now() + NOTE_LIFETIME });
        let version = self.metadata.commit(transaction).await?.version();
        Ok(version.map(|version| Note(key.clone(), version)))
    }

    /// What a passed write must wait for, if they are being held.
    pub(crate) async fn end_of_hold(
        &self,
        of: RepositoryId,
    ) -> Result<Option<impl Future<Output = Result<()>>>> {
        let (key, deadline) = (hold_key(of), Instant::now() + NOTE_LIFETIME);
        let hold = self.metadata.get(&key).await?;
        Ok(hold.map(|hold| async move { self.await_note(&key, &hold, deadline).await }))
    }

    /// [`Seals::settled`] for a write that `began` then. While a worker holds every write, it waits for that
    /// worker and breaks none of its seals, but only for [so long](Seals::longest_hold).
    pub(crate) async fn settled_for_write(
        &self,
        name: &RepositoryName,
        began: Instant,
    ) -> Result<Option<Repository>> {
        let until = began + self.seals.longest_hold();
        let (mut found, mut has_met_seal) = (self.catalog.lookup(name).await?, false);
        while let Some(seen) = found.as_ref().filter(|it| is_legacy(it)) {
            if needs_quiet(seen)
                && Instant::now() < until
                && let Some(end) = self.end_of_hold(seen.id).await?
            {
                timeout_at(until, end).await.unwrap_or(Ok(()))?;
                found = self.catalog.lookup(name).await?;
            } else if is_sealed(seen) && !std::mem::replace(&mut has_met_seal, true) {
                found = self.seals.outcome_of(seen).await?;
            } else {
                break;
            }
        }
        Ok(found)
    }

    /// Returns whether there were any.
    async fn await_all(&self, prefix: Key<UnderWay>) -> Result<bool> {
        let deadline = Instant::now() + NOTE_LIFETIME;
        let notes: Vec<_> = self.metadata.scan_all(prefix).try_collect().await?;
        for (key, note) in &notes {
            self.await_note(key, note, deadline).await?;
        }
        Ok(!notes.is_empty())
    }
}

/// A *hold* is a note the other way round: a worker keeps it standing, and passed writes wait for it
/// (`refs/marker.rs`). In a repository that [needs quiet](needs_quiet), all writes do.
pub(crate) fn hold_key(of: RepositoryId) -> Key<UnderWay> {
    Key::new(of.partition()).with(Sha256::of(format!("hold {of}").as_bytes()).0)
}
