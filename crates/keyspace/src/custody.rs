//! Who answers for the keys of a repository that is taken over from a legacy bucket (`models/freeze.pml`).
//!
//! Invariant (fresh, kept): until the freeze no record says what a key names, and until the switch the
//! lack of one says nothing. A read or a write that would rest on either is refused, whoever makes it.

use futures::{Stream, TryStreamExt};
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record, Transaction, Versioned};
use tessera_runtime::Timestamp;
use tessera_store::RepositoryId;

use crate::change::Author;
use crate::{Change, Condition, Content, KeyRecord, Keyspace, Object, Provenance, Result};

/// Who has authority over a repository's keys. It only moves forward. A repository that was made here has
/// none, and counts as detached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Custody {
    /// The legacy bucket answers, and takes every write.
    Legacy,
    /// It still answers, but writes wait for the freeze.
    Sealed,
    /// Writes are made here. The legacy bucket answers for keys that have no record.
    Frozen,
    /// The records answer for all keys. Deletions still leave tombstones, so a missed key can be told from them.
    Switched,
    /// The legacy bucket has been given up.
    Detached,
}

impl Record for Custody {
    const TABLE: &'static str = tessera_metadata::table!("key-custody", WithRepository(Unmanaged));
    const REPEATABLE: bool = true;
}

impl Custody {
    pub(crate) fn of(record: Option<&Versioned<Self>>) -> Self {
        record.map_or(Self::Detached, |record| record.value)
    }
}

/// The legacy server's own time at a repository's freeze. Only version 0.3 wrote it.
#[derive(Serialize, Deserialize)]
struct FrozenAt(Timestamp);

impl Record for FrozenAt {
    const TABLE: &'static str =
        tessera_metadata::table!("key-frozen-at", WithRepository(Unmanaged));
}

/// When a client last left a key's tombstone, or had a deletion of it forwarded.
#[derive(Serialize, Deserialize)]
pub(crate) struct DeletedAt(pub(crate) Timestamp);

impl Record for DeletedAt {
    const TABLE: &'static str =
        tessera_metadata::table!("key-deleted-at", WithRepository(Unmanaged));
    const REPEATABLE: bool = true;
}

impl DeletedAt {
    pub(crate) fn key(repository: RepositoryId, key: &str) -> Key<Self> {
        repository.key().with(Sha256::of(key.as_bytes()))
    }
}

/// What a repository's records say of a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Held {
    /// What it names.
    Known(Option<Object>),
    /// Only the legacy bucket knows. These are the bytes that it once had there, if we hold any.
    Unknown(Option<Object>),
}

#[tessera_runtime::boxed]
impl Keyspace {
    /// Where its custody is recorded.
    pub fn custody_key(&self) -> Key<Custody> {
        self.repository.key()
    }

    /// Who answers for its keys.
    pub async fn custody(&self) -> Result<Custody> {
        Ok(Custody::of(self.metadata().get(&self.custody_key()).await?.as_ref()))
    }

    /// Whether it came from a legacy bucket.
    pub async fn is_taken_over(&self) -> Result<bool> {
        Ok(self.metadata().get(&self.custody_key()).await?.is_some())
    }

    /// Moves its custody on, unless that has come as far already.
    pub async fn advance(&self, to: Custody) -> Result<()> {
        let key = self.custody_key();
        while let Some(seen) = self.metadata().get(&key).await?.filter(|seen| seen.value < to) {
            if self.metadata().put_if(&key, Some(seen.version), &to).await?.is_committed() {
                break;
            }
        }
        Ok(())
    }

    /// Its custody, and what it holds for a few hundred keys at most, as of one instant.
    pub async fn look(&self, keys: &[&str]) -> Result<(Custody, Vec<Held>)> {
        let (seen, state) = self.read(keys).await?;
        let custody = state.custody();
        Ok((custody, seen.iter().map(|seen| seen.held(custody)).collect()))
    }

    /// The same, but a key is unknown wherever [`Self::import`] would take it, after the switch too.
    pub async fn look_for_import(&self, keys: &[&str]) -> Result<Vec<Held>> {
        let (seen, state) = self.read(keys).await?;
        let custody = match state.custody() {
            Custody::Switched => Custody::Frozen,
            custody => custody,
        };
        Ok(seen.iter().map(|seen| seen.held(custody)).collect())
    }

    /// Makes `transaction` leave a trace of each of these keys that has no record: a copy without bytes.
    /// No record is removed before the repository is detached. Returns whether any had none.
    pub async fn trace_in(&self, transaction: &mut Transaction, keys: &[&str]) -> Result<bool> {
        let places = Vec::from_iter(keys.iter().map(|key| KeyRecord::key(self.repository, key)));
        let records = self.metadata().get_many(&places).await?;
        for (place, _) in places.iter().zip(&records).filter(|(_, record)| record.is_none()) {
            transaction.require(place, None);
            transaction.put(place, &KeyRecord(None, Provenance::Copied));
        }
        Ok(records.iter().any(Option::is_none))
    }

    /// Gives keys of a frozen or switched repository what they name in the legacy bucket. It passes over
    /// those that have records, and does nothing once tombstones may have gone.
    pub async fn import(&self, changes: &[Change<'_>], also: Option<Transaction>) -> Result<()> {
        self.write(changes, also, Author::Import).await.map(drop)
    }

    /// Keeps the bytes that a key has in the legacy bucket for its import, or with `None` drops them
    /// and leaves a trace. It does nothing if the key has a record.
    pub async fn keep_copy(&self, key: &str, copy: Option<(&Object, Content<'_>)>) -> Result<()> {
        self.keep_copies(&[Change { key, condition: &Condition::None, put: copy }]).await
    }

    /// The same for many keys.
    pub async fn keep_copies(&self, changes: &[Change<'_>]) -> Result<()> {
        self.write(changes, None, Author::Copy).await.map(drop)
    }

    /// Every record in the order of its key, tombstones and copies included.
    pub fn records(
        &self,
    ) -> impl Stream<Item = Result<(String, Versioned<KeyRecord>)>> + Send + Unpin + use<> {
        let records = self.metadata().scan_all(self.repository.key::<KeyRecord>());
        records.map_ok(|(place, record)| (KeyRecord::name_in(&place), record)).err_into()
    }

    /// The keys that have only a trace or a copy.
    pub fn traced(&self) -> impl Stream<Item = Result<String>> + Send + Unpin + use<> {
        self.records().try_filter_map(|(key, record)| {
            let is_traced = record.value.1 == Provenance::Copied && !crate::is_room(&key);
            std::future::ready(Ok(is_traced.then_some(key)))
        })
    }

    /// Makes `transaction` record that a deletion of this key is about to be forwarded.
    pub fn note_deletion_in(&self, transaction: &mut Transaction, key: &str) {
        transaction.put(&DeletedAt::key(self.repository, key), &DeletedAt(Timestamp::now()));
    }

    /// When a client last deleted a key, here or there. Earlier releases did not always record that.
    pub async fn deleted_at(&self, key: &str) -> Result<Option<Timestamp>> {
        Ok(self.metadata().get(&DeletedAt::key(self.repository, key)).await?.map(|it| it.value.0))
    }

    /// When it was frozen, by the legacy server's clock, if version 0.3 froze it.
    pub async fn frozen_at(&self) -> Result<Option<Timestamp>> {
        Ok(self.metadata().get(&self.repository.key::<FrozenAt>()).await?.map(|it| it.value.0))
    }

    /// Ends the takeover of a switched repository, and removes its tombstones and its unused copies.
    pub async fn detach(&self) -> Result<()> {
        assert!(self.custody().await? >= Custody::Switched, "its tombstones still hide keys");
        self.advance(Custody::Detached).await?;
        let mut records = self.records();
        while let Some((key, Versioned { value, version })) = records.try_next().await? {
            match value {
                KeyRecord(_, Provenance::Copied) => self.keep_copy(&key, None).await?,
                KeyRecord(None, _) => {
                    let place = KeyRecord::key(self.repository, &key);
                    self.metadata().delete_if(&place, version).await.map(drop)?
                }
                _ => {}
            }
        }
        Ok(self.metadata().delete_all(self.repository.key::<DeletedAt>()).await.map(drop)?)
    }
}
