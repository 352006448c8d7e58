//! The keys of one repository of a bucket: names for files, in byte order and without history.
//!
//! ```text
//! key -> KeyRecord -> Object -> the store's root, which counts its keys
//! ```
//!
//! All of a repository's records share a partition. It knows nothing of who is asking, or of S3.
//!
//! | To follow | Start at |
//! |---|---|
//! | a write | `change.rs` |
//! | a read or a listing | `read.rs` |
//! | a read or a listing at a commit id | `former.rs` |
//! | what has changed since a commit id | `recent.rs` |
//! | an upload in parts | `upload.rs` |
//! | who answers for keys that come from a legacy bucket | `custody.rs` |

mod bucket;
mod change;
mod check;
mod custody;
mod epoch;
mod error;
mod former;
mod purged;
mod read;
mod recent;
mod records;
mod room;
mod upload;
mod window;

use tessera_metadata::{Metadata, Transaction};
use tessera_store::{Count, Counted, CountedRoots, Part, RepositoryId, Store};

pub use bucket::BucketRecord;
pub use change::{Change, Condition, Content};
pub use check::Flaw;
pub use custody::{Custody, Held};
pub use epoch::{KeyEpochs, LastWrite, OpenEpoch, skip_forgotten_epochs};
pub use error::{Error, Result};
pub use former::{AtEpoch, Stretch};
pub use read::{Listed, Selection};
pub use recent::{KeyOutcome, REMEMBERED_FOR};
pub use records::{
    Algorithm, Checksum, Headers, KEPT_HEADERS, KeyRecord, MAX_KEY_BYTES, METADATA, Object,
    Provenance, is_kept_header,
};
pub use room::{Room, is_room};
pub use upload::{Completion, Upload};

/// The keys of one repository.
#[derive(Clone)]
pub struct Keyspace {
    store: Store,
    repository: RepositoryId,
}

#[tessera_runtime::boxed]
impl Keyspace {
    /// Those of this repository.
    pub fn new(store: &Store, repository: RepositoryId) -> Self {
        Self { store: store.clone(), repository }
    }

    /// The repository.
    pub fn repository(&self) -> RepositoryId {
        self.repository
    }

    /// Where files are stored before they get their keys.
    pub fn roots(&self) -> CountedRoots {
        CountedRoots::new(&self.store, self.repository)
    }

    /// Makes the `transaction` that creates the repository give it keys in place of commits.
    /// It has a `custody` if they come from a legacy bucket.
    pub fn create_in(&self, transaction: &mut Transaction, custody: Option<Custody>) {
        custody.iter().for_each(|custody| transaction.put(&self.custody_key(), custody));
        transaction.put(&self.repository.key(), &Counted);
        transaction.put(&self.repository.key(), &LastWrite::now(self.repository, 0));
        transaction.put(&self.repository.key(), &OpenEpoch::after(0));
    }

    /// Removes the records of a repository that has been deleted.
    pub async fn clear(&self) -> tessera_metadata::Result<()> {
        let (metadata, repository) = (self.metadata(), self.repository);
        if metadata.get(&repository.key::<Counted>()).await?.is_none() {
            return Ok(());
        }
        futures::try_join!(
            metadata.delete_all(repository.key::<KeyRecord>()),
            metadata.delete_all(repository.key::<Count>()),
            metadata.delete_all(repository.key::<Upload>()),
            metadata.delete_all(repository.key::<Part>()),
            metadata.delete_all(repository.key::<LastWrite>()),
            metadata.delete_all(repository.key::<OpenEpoch>()),
            metadata.delete_all(repository.key::<epoch::SkippedEpochs>()),
            metadata.delete_all(repository.key::<former::Former>()),
            metadata.delete_all(repository.key::<recent::Deletion>()),
            metadata.delete_all(repository.key::<recent::CommitStep>()),
        )?;
        metadata.delete(&repository.key::<Counted>()).await
    }

    fn metadata(&self) -> &Metadata {
        self.store.metadata()
    }
}
