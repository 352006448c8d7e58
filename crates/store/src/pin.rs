//! Pins: what open uploads rely on. The collector treats all that a pin names as reachable.

use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_metadata::{Key, MAX_OPERATIONS, Record, Transaction};
use tessera_runtime::{Timestamp, random};

use crate::{Manifest, Offer, RepositoryId, Result, Store};

/// Groups the pins of one upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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
    const TABLE: &'static str = tessera_metadata::table!("pin", WithRepository(Left));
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
        let key = Pin::key(repository, upload, &[0; 32]);
        self.upload(repository, upload).pin(&key, Pinned::Packs(Vec::new())).await.map(drop)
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
