//! The write path for a client that sends chunks.
//!
//! Such a client asks what it need not send (`offer`), sends the rest as packs (`receive`), and
//! then states each file as terms (`accept`). The three may come to different gateways, so all that
//! joins them is in metadata: pins keep what was promised, and grants say which packs were sent.

mod accept;
mod excerpt;
mod expected;
mod fair_share;
mod grant;
mod guess;
mod hashing;
mod inspection;
mod offer;
mod prefix;
mod receive;
mod resume;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use futures::TryStreamExt;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use tessera_chunking::{Hash, Sha256};
use tessera_metadata::{Key, Record, Versioned};
use tessera_runtime::random;

pub use self::accept::{StatedFile, Term};
pub use self::excerpt::Offer;
pub use self::expected::{Expectation, Expected};
pub(crate) use self::fair_share::FairShare;
pub use self::grant::{Grantee, PackGrant};
pub(crate) use self::hashing::PartialDigests;
pub use self::offer::{OfferedPack, Reach};
pub use self::prefix::VerifiedPrefix;
pub use self::receive::SentChunk;
pub use self::resume::SentPack;
use crate::upload::{Checked, UploadRecords};
use crate::{Pin, Pinned, RepositoryId, Result, Store, UploadId};

const REMEMBERED_UPLOADS: usize = 1024;

/// One upload of chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, std::hash::Hash)]
pub struct Upload {
    /// Where its files go.
    pub repository: RepositoryId,
    /// What its pins are filed under.
    pub id: UploadId,
    /// Who is uploading.
    pub grantee: Grantee,
}

impl Upload {
    fn pin_key(&self, label: &[u8; 32]) -> Key<Pin> {
        Pin::key(self.repository, self.id, label)
    }

    /// An empty pin, which shows that the upload is not idle although a shard drops its newest ones.
    fn stub(&self) -> (Key<Pin>, Pin) {
        (self.pin_key(&random()), Pin::of(Pinned::Packs(Vec::new())))
    }

    /// Those of its `pins` that it no longer needs once `files` have been refused.
    ///
    /// Its client will start again, but may name packs that were sent and are in none of these files.
    fn useless_pins(&self, pins: &[StoredPin], files: &[StatedFile]) -> Vec<Key<Pin>> {
        let named: BTreeSet<_> =
            files.iter().flat_map(|file| &file.terms).map(|term| term.pack).collect();
        let spent = pins.iter().filter(|(key, pin)| match &pin.value.pinned {
            Pinned::Packs(packs) => match packs[..] {
                [sent] if *key == self.pin_key(sent.as_bytes()) => named.contains(&sent),
                _ => true,
            },
            Pinned::Manifest(_) => false,
        });
        spent.map(|(key, _)| key.clone()).collect()
    }
}

type StoredPin = (Key<Pin>, Versioned<Pin>);

/// What this node has pinned and checked for uploads that are still open. A shard usually comes to
/// the node that got its queries and packs. If it does not, its packs are pinned and checked again.
pub(crate) struct CheckedUploads(Cache<Upload, Arc<Mutex<Checked>>>);

impl Default for CheckedUploads {
    fn default() -> Self {
        Self(Cache::new(REMEMBERED_UPLOADS))
    }
}

impl Store {
    /// The records of an upload, whose checks this node will remember for its shard.
    fn records_of(&self, upload: &Upload) -> UploadRecords {
        let remembered = &self.0.checked_uploads.0;
        let Ok(checked) =
            remembered.get_or_insert_with(upload, || Ok::<_, Infallible>(Arc::default()));
        self.upload(upload.repository, upload.id).with_checks(checked).charged(true)
    }
}

impl CheckedUploads {
    /// Whether this node has pinned anything for the upload.
    fn has(&self, upload: &Upload) -> bool {
        self.0.contains_key(upload)
    }

    /// The checks of those of the upload's pins that are among `standing`.
    fn of(&self, upload: &Upload, standing: &[StoredPin]) -> Checked {
        let mut checked = self.0.get(upload).map(|it| it.lock().clone()).unwrap_or_default();
        checked.retain(|key, version| {
            standing.iter().any(|(other, pin)| (other, pin.version) == (key, version))
        });
        checked
    }
}

/// Maps a file hash to the SHA-256 of the same bytes, within one repository.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileHashAlias {
    pub(crate) sha256: Sha256,
}

impl Record for FileHashAlias {
    const TABLE: &'static str = tessera_metadata::table!("alias", WithRepository(Rebuilt));
}

impl FileHashAlias {
    pub(crate) fn key(repository: RepositoryId, file_hash: &Hash) -> Key<Self> {
        repository.key().with(file_hash.as_bytes())
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// The SHA-256 of the file that has, or had, this file hash in this repository.
    pub async fn sha256_of(
        &self,
        repository: RepositoryId,
        file_hash: &Hash,
    ) -> Result<Option<Sha256>> {
        let key = FileHashAlias::key(repository, file_hash);
        Ok(self.patiently(|| self.metadata().get(&key)).await?.map(|alias| alias.value.sha256))
    }

    /// Drops the pins that an upload no longer needs, now that `files` have been refused.
    pub async fn end_upload(&self, upload: &Upload, files: &[StatedFile]) -> Result<()> {
        self.unpin(&upload.useless_pins(&self.pins_of(upload).await?, files)).await;
        self.unpin(&upload.notes_on(files)).await;
        Ok(())
    }

    /// Drops all of an upload's pins, since its client has said that no shard will follow.
    pub async fn close_upload(&self, upload: &Upload) -> Result<()> {
        self.unpin(&Vec::from_iter(self.pins_of(upload).await?.into_iter().map(|(key, _)| key)))
            .await;
        Ok(())
    }

    /// Those of an upload's `pins` whose work the roots of `files` take over, and whether there are others.
    ///
    /// Stock clients never close an upload, and another shard may be on its way. So an offer stays pinned, and
    /// so does a pack of which these files leave anything out.
    async fn spent_pins(
        &self,
        pins: Vec<StoredPin>,
        files: &[StatedFile],
    ) -> (Vec<Key<Pin>>, bool) {
        let mut named = BTreeMap::<_, Vec<_>>::new();
        for term in files.iter().flat_map(|file| &file.terms) {
            named.entry(term.pack).or_default().push(&term.chunks);
        }
        let (mut spent, mut keeps_any) = (Vec::new(), false);
        for (key, Versioned { value: Pin { pinned, offer, .. }, .. }) in pins {
            let Pinned::Packs(packs) = pinned else { continue };
            let is_spent = match &packs[..] {
                _ if offer.is_some() => false,
                [] => true,
                [sent] => match named.get_mut(sent) {
                    Some(terms) => self.are_all_of(sent, terms).await,
                    None => false,
                },
                _ => false,
            };
            spent.extend(is_spent.then_some(key));
            keeps_any |= !is_spent;
        }
        (spent, keeps_any)
    }

    /// Whether these ranges, which have not been checked yet, name every chunk of a pack.
    async fn are_all_of(&self, pack: &Hash, terms: &mut [&Range<u32>]) -> bool {
        terms.sort_by_key(|term| term.start);
        let end =
            terms.iter().fold(0, |end, it| if it.start <= end { end.max(it.end) } else { end });
        self.open_pack(pack).await.is_ok_and(|pack| end as usize >= pack.table.entries().len())
    }

    async fn pins_of(&self, upload: &Upload) -> Result<Vec<StoredPin>> {
        let scan = || self.metadata().scan_all(Pin::prefix(upload.repository, upload.id));
        self.patiently(|| scan().try_collect()).await
    }
}
