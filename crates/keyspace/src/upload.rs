//! The records of uploads in parts: the key that each is for, and what became of it.
//!
//! Invariant (fresh): the transaction that writes an upload's key also marks it complete, so a
//! repeated request to complete it changes nothing (`models/parts.pml`).

use std::time::Duration;

use futures::{Stream, TryStreamExt};
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Partition, Record, Transaction, Versioned};
use tessera_runtime::{Timestamp, random};
use tessera_store::{Error as StoreError, Parts, RepositoryId, Retired, Store, UploadId};

use crate::{Algorithm, Checksum, Headers, Keyspace, Result};

/// For so long after it was completed, a request to complete an upload gets the same answer again.
const REMEMBERED_FOR: Duration = Duration::from_secs(24 * 3600);

/// An upload in parts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upload {
    /// When it was opened.
    pub opened: Timestamp,
    /// What its object will be served with.
    pub headers: Headers,
    /// The checksum that its object will have, and whether that is one of its parts' checksums.
    pub checksum: Option<(Algorithm, bool)>,
    /// Present once it has been completed.
    pub completion: Option<Completion>,
    /// The legacy bucket's id for it, if its parts go there too.
    pub legacy_id: Option<String>,
}

/// What the request that completed an upload was told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Completion {
    /// The object's ETag, which also stands for the parts that were chosen.
    pub etag: String,
    /// The object's checksum.
    pub checksum: Option<Checksum>,
    /// When.
    pub at: Timestamp,
}

impl Record for Upload {
    const TABLE: &'static str = tessera_metadata::table!("key-upload", WithRepository(Unmanaged));
    const VISIBLE: bool = true;
}

#[tessera_runtime::boxed]
impl Upload {
    /// They sort by key, and then by id.
    fn key(repository: RepositoryId, key: &str, id: UploadId) -> Key<Self> {
        repository.key().with(key).with([0]).with(id.0)
    }

    fn identify(place: &Key<Self>) -> (RepositoryId, String, UploadId) {
        let (repository, rest) = place.suffix().split_first_chunk().expect("made by Upload::key");
        let (key, id) = rest.split_last_chunk().expect("made by Upload::key");
        let key = String::from_utf8_lossy(&key[..key.len() - 1]).into_owned();
        (RepositoryId::from_bytes(*repository), key, UploadId(*id))
    }

    /// Removes what is left of a partition's uploads that have been ended, by a client or a timer.
    pub async fn tidy(store: &Store, partition: Partition) -> Result<(), StoreError> {
        let metadata = store.metadata();
        let mut uploads = metadata.scan_all(Key::<Self>::new(partition));
        while let Some((place, Versioned { value: upload, version })) = uploads.try_next().await? {
            let (repository, _, id) = Self::identify(&place);
            let parts = Parts::new(store, repository, id);
            if metadata.get(&parts.first_pin()).await?.is_none() {
                parts.clear().await?;
                if upload.completion.is_none_or(|it| it.at.age() > REMEMBERED_FOR) {
                    let deleted = metadata.delete_if(&place, version).await;
                    deleted.map(drop).map_err(tessera_metadata::Error::repeatable)?;
                }
            }
        }
        Ok(())
    }
}

#[tessera_runtime::boxed]
impl Keyspace {
    /// Opens an upload. Its id begins with the time, so that a key's uploads are listed oldest first.
    pub async fn open_upload(&self, key: &str, upload: &Upload) -> Result<UploadId> {
        let mut id = UploadId(random());
        id.0[..6].copy_from_slice(&upload.opened.0.to_be_bytes()[2..]);
        let mut transaction = Transaction::new(self.repository.partition());
        transaction.require(&Upload::key(self.repository, key, id), None);
        transaction.put(&Upload::key(self.repository, key, id), upload);
        self.parts(id).open_in(&mut transaction);
        // One that nobody learns the id of is only left to expire.
        let outcome = self.metadata().commit(transaction).await;
        match outcome.map_err(tessera_metadata::Error::repeatable)?.is_committed() {
            true => Ok(id),
            false => Err(StoreError::Retired.into()),
        }
    }

    /// Records the legacy bucket's id for an upload, unless that has ended.
    pub async fn pair_upload(&self, (key, id): (&str, UploadId), legacy_id: &str) -> Result<()> {
        let Some(seen) = self.upload(key, id).await? else { return Ok(()) };
        let paired = Upload { legacy_id: Some(legacy_id.into()), ..seen.value };
        let place = Upload::key(self.repository, key, id);
        let outcome = self.metadata().put_if(&place, Some(seen.version), &paired).await;
        Ok(outcome.map(drop).map_err(tessera_metadata::Error::repeatable)?)
    }

    /// Whether a key has an upload that is open or has lately ended.
    pub async fn has_upload(&self, key: &str) -> Result<bool> {
        let prefix = self.repository.key::<Upload>().with(key).with([0]);
        Ok(!self.metadata().scan(&prefix, None, 1).await?.is_empty())
    }

    /// An upload's parts.
    pub fn parts(&self, id: UploadId) -> Parts {
        Parts::new(&self.store, self.repository, id)
    }

    /// An upload that is open, or has lately been completed.
    pub async fn upload(&self, key: &str, id: UploadId) -> Result<Option<Versioned<Upload>>> {
        let (record, first_pin) =
            (Upload::key(self.repository, key, id), self.parts(id).first_pin());
        let keys = (record, first_pin, self.repository.key::<Retired>());
        match self.metadata().get_together(keys).await? {
            (upload, pin, None) => {
                Ok(upload.filter(|it| pin.is_some() || it.value.completion.is_some()))
            }
            _ => Err(StoreError::Retired.into()),
        }
    }

    /// A transaction that ends the upload that was `seen`: it is completed, or with `None` aborted.
    /// Its parts are left to [`Parts::clear`], or else to the collector.
    pub fn ending_upload(
        &self,
        (key, id): (&str, UploadId),
        seen: &Versioned<Upload>,
        completion: Option<Completion>,
    ) -> Transaction {
        let place = Upload::key(self.repository, key, id);
        let mut transaction = Transaction::new(place.partition());
        transaction.require(&place, Some(seen.version));
        let ended = Upload { completion, headers: Headers::new(), legacy_id: None, ..seen.value };
        transaction.put(&place, &ended);
        self.parts(id).end_in(&mut transaction);
        transaction
    }

    /// The open uploads of keys that begin with `prefix`, from just after a key's upload or, if no
    /// id is given, after all of that key's.
    pub fn open_uploads(
        &self,
        prefix: &str,
        (key, id): (&str, Option<UploadId>),
    ) -> impl Stream<Item = Result<(String, UploadId, Upload)>> + Send {
        let after = Upload::key(self.repository, key, id.unwrap_or(UploadId([0xff; 16])));
        let all = self.metadata().scan_all_after(self.repository.key().with(prefix), Some(after));
        all.err_into().try_filter_map(move |(place, upload)| async move {
            let (_, key, id) = Upload::identify(&place);
            let is_open = upload.value.completion.is_none()
                && self.metadata().get(&self.parts(id).first_pin()).await?.is_some();
            Ok(is_open.then_some((key, id, upload.value)))
        })
    }
}
