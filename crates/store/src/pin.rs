//! Pins: what open uploads rely on. The collector treats all that a pin names as reachable.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_metadata::{Key, MAX_OPERATIONS, Record, Transaction, Version};
use tessera_runtime::{Timestamp, random};

use crate::checked_pins::Checked;
use crate::{Error, Manifest, Offer, RepositoryId, Result, Store};

/// Groups the pins of one upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UploadId(pub [u8; 16]);

impl UploadId {
    /// An id that no other upload has.
    pub fn random() -> Self {
        Self(random())
    }
}

/// One thing that an upload relies on. An upload may have thousands of pins.
///
/// Anyone may delete a pin at any time: that can fail the upload, but cannot corrupt it. The
/// collector does so once an upload's newest pin is old.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pin {
    /// What must not be swept.
    pub pinned: Pinned,
    /// When the pin was written.
    pub since: Timestamp,
    /// If it was made for a dedup answer, the files that the answer lists.
    pub offer: Option<Offer>,
}

/// What a pin covers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Pinned {
    /// Every chunk of these packs, which need not have records yet.
    Packs(Vec<Hash>),
    /// A manifest, which need not have a record yet, and every chunk that it lists.
    Manifest(Manifest),
}

impl Record for Pin {
    const TABLE: &'static str = tessera_metadata::table!("pin", WithRepository);
    const REPEATABLE: bool = true;
}

impl Pin {
    /// The start of the keys of an upload's pins. A 32-byte label completes each key.
    pub fn prefix(repository: RepositoryId, upload: UploadId) -> Key<Self> {
        repository.key().with(upload.0)
    }

    pub(crate) fn key(repository: RepositoryId, upload: UploadId, label: &[u8; 32]) -> Key<Self> {
        Self::prefix(repository, upload).with(label)
    }
}

/// The pins that one write of a whole file has asked for, so that it can drop them when it ends.
pub(crate) struct Pins {
    pub(crate) repository: RepositoryId,
    pub(crate) upload: UploadId,
    keys: Mutex<Vec<Key<Pin>>>,
    /// The tasks that store the write's packs add to this.
    pub(crate) checked: Arc<Mutex<Checked>>,
}

impl Pins {
    pub(crate) fn new(repository: RepositoryId) -> Self {
        Self::of(repository, UploadId::random())
    }

    pub(crate) fn of(repository: RepositoryId, upload: UploadId) -> Self {
        let (keys, checked) = Default::default();
        Self { repository, upload, keys, checked }
    }

    /// A key for one more pin.
    pub(crate) fn next(&self) -> Key<Pin> {
        let key = Pin::key(self.repository, self.upload, &random());
        self.keys.lock().push(key.clone());
        key
    }

    /// Hands the duty of dropping the pins so far to the caller.
    pub(crate) fn take_keys(&self) -> Vec<Key<Pin>> {
        std::mem::take(&mut self.keys.lock())
    }
}

impl Pin {
    /// A pin that makes no offer.
    pub(crate) fn of(pinned: Pinned) -> Self {
        Self { pinned, since: Timestamp::now(), offer: None }
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// Notes that an upload is moving, with a pin of nothing.
    pub async fn note_movement(&self, repository: RepositoryId, upload: UploadId) -> Result<()> {
        self.pin(&Pin::key(repository, upload, &[0; 32]), Pinned::Packs(Vec::new())).await.map(drop)
    }

    /// When that was last noted, unless the upload has been ended since.
    pub async fn last_movement(
        &self,
        repository: RepositoryId,
        upload: UploadId,
    ) -> Result<Option<Timestamp>> {
        let key = Pin::key(repository, upload, &[0; 32]);
        Ok(self.patiently(|| self.metadata().get(&key)).await?.map(|pin| pin.value.since))
    }

    /// Writes a pin. Its packs may be relied on only once they have been checked, afterwards.
    pub(crate) async fn pin(&self, key: &Key<Pin>, pinned: Pinned) -> Result<Version> {
        self.pin_all(&[(key, &Pin::of(pinned))]).await
    }

    /// Writes several pins of one upload in one transaction, which gives them all one version.
    pub(crate) async fn pin_all(&self, pins: &[(&Key<Pin>, &Pin)]) -> Result<Version> {
        self.pin_in(Transaction::new(pins[0].0.partition()), pins).await
    }

    /// The same, together with the writes of a `transaction` that has no conditions.
    pub(crate) async fn pin_in(
        &self,
        mut transaction: Transaction,
        pins: &[(&Key<Pin>, &Pin)],
    ) -> Result<Version> {
        let repository = RepositoryId::leading(pins[0].0.suffix()).expect("made by Pin::key");
        self.require_alive(&mut transaction, repository);
        pins.iter().for_each(|(key, pin)| transaction.put(key, pin));
        self.patiently(|| self.commit(transaction.clone())).await?.ok_or(Error::Retired)
    }

    /// Drops pins, or an upload's notes. Any that cannot be dropped now are left to the collector's timer.
    pub(crate) async fn unpin<R: Record>(&self, keys: &[Key<R>]) {
        for batch in keys.chunks(MAX_OPERATIONS) {
            let mut transaction = Transaction::new(batch[0].partition());
            for key in batch {
                transaction.delete(key);
            }
            if let Err(error) = self.commit(transaction).await {
                return tracing::debug!(%error, "pins were left to expire");
            }
        }
    }
}
