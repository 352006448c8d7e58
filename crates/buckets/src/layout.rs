//! Which repository holds which keys of a bucket (`models/prefixes.pml`).
//!
//! The first `depth` parts of a longer key name its repository. All other keys lie in the *root*, whose
//! partition also has the index of those prefixes. Only a bucket that is taken over has a depth.
//!
//! Invariant (kept): a prefix enters the index on condition of the bucket's stage as it was read. So
//! once the bucket is closed, the index has every prefix that the legacy bucket can have a key under.

use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, Error as CatalogError, RepositoryName};
use tessera_keyspace::{Custody, Keyspace};
use tessera_metadata::{Effects, Key, Metadata, Record, Transaction, Versioned};
use tessera_runtime::fault;
use tessera_store::{RepositoryId, Store};

use crate::{BucketRecord, Error, Result};

/// How far the takeover of a whole bucket has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// Gateways forward to it.
    Attached,
    /// The operator has vouched that nobody else uses it.
    Started,
    /// Every prefix that it has keys under is in the index.
    Indexed,
    /// Repositories may be sealed. Until now, its own listing has been the whole truth.
    Switching,
    /// New prefixes are born switched.
    Closed,
    /// Nodes may go without it, and its tombstones may go.
    Detached,
}

impl Record for Stage {
    const TABLE: &'static str = tessera_metadata::table!("s3-stage", WithRepository(Unmanaged));
    const REPEATABLE: bool = true;
}

/// An entry of the index. It never changes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Indexed {
    pub(crate) repository: RepositoryId,
    pub(crate) is_born_here: bool,
}

impl Record for Indexed {
    const TABLE: &'static str = tessera_metadata::table!("s3-prefix", WithRepository(Unmanaged));
    const REPEATABLE: bool = true;
}

/// The keys of a bucket that one repository holds.
#[derive(Clone)]
pub struct Portion {
    /// What they begin with. The root's is empty.
    pub prefix: String,
    /// The repository's name.
    pub name: RepositoryName,
    /// Its records.
    pub keys: Keyspace,
    /// Whether it was made after the bucket was closed, and so never had a key there.
    pub is_born_here: bool,
}

/// The repositories of one bucket.
#[derive(Clone)]
pub struct Layout {
    pub(crate) catalog: Catalog,
    pub(crate) metadata: Metadata,
    pub(crate) known: Arc<Cache<(RepositoryId, String), Indexed>>,
    /// The bucket's name.
    pub bucket: String,
    /// Its record.
    pub record: BucketRecord,
    /// The repository whose name stands for the bucket in rights.
    pub root: Portion,
}

#[tessera_runtime::boxed]
impl Layout {
    pub(crate) fn new(
        (store, catalog): (&Store, &Catalog),
        bucket: &str,
        record: BucketRecord,
        known: Arc<Cache<(RepositoryId, String), Indexed>>,
    ) -> Result<Self> {
        let name = RepositoryName::of_bucket(&record.owner, bucket)?;
        let (keys, is_born_here) = (catalog.keys(record.repository), !record.is_taken_over);
        let root = Portion { prefix: String::new(), name, keys, is_born_here };
        let (catalog, metadata) = (catalog.clone(), store.metadata().clone());
        Ok(Self { catalog, metadata, known, bucket: bucket.to_owned(), record, root })
    }

    /// The prefix of a key's repository.
    pub fn prefix_of<'k>(&self, key: &'k str) -> &'k str {
        self.record.prefix_of(key)
    }

    /// The name of the repository of a prefix.
    pub fn name_of(&self, prefix: &str) -> RepositoryName {
        self.root.name.of_prefix(prefix)
    }

    /// A key's repository. `None` means that there is none, and so no such key.
    pub async fn find(&self, key: &str) -> Result<Option<Portion>> {
        match self.look_up(key).await? {
            Ok(portion) => Ok(Some(portion)),
            Err(stage) if stage.value >= Stage::Closed => Ok(None),
            Err(_) => Err(Error::NotSwitched),
        }
    }

    /// A key's repository, which is made if need be.
    pub async fn make(&self, key: &str) -> Result<Portion> {
        loop {
            let stage = match self.look_up(key).await? {
                Ok(portion) => return Ok(portion),
                Err(stage) => stage,
            };
            let prefix = self.prefix_of(key);
            let repository = make_for_legacy(&self.catalog, &self.name_of(prefix)).await?;
            // Nobody uses a repository before it is in the index, so nothing was forwarded in this one.
            let is_born_here = stage.value >= Stage::Closed;
            if is_born_here {
                let born = if stage.value == Stage::Closed {
                    Custody::Switched
                } else {
                    Custody::Detached
                };
                self.catalog.keys(repository).advance(born).await?;
            }
            let mut transaction = Transaction::new(self.stage_key().partition());
            if !fault::planted("BUG_INDEXED_THOUGH_CLOSED") {
                transaction.require(&self.stage_key(), Some(stage.version));
            }
            transaction.require(&self.index_key(prefix), None);
            transaction.put(&self.index_key(prefix), &Indexed { repository, is_born_here });
            self.metadata.commit(transaction).await.map(drop)?;
        }
    }

    /// The root, and then every repository of the index.
    pub fn portions(&self) -> impl Stream<Item = Result<Portion>> + Send + Unpin {
        let indexed = self.metadata.scan_all(self.index_key("")).err_into();
        let root = futures::stream::iter([Ok(self.root.clone())]);
        futures::StreamExt::chain(root, indexed.map_ok(|entry| self.read_entry(&entry)))
    }

    /// How far its takeover has come. A bucket that was made here counts as detached.
    pub async fn stage(&self) -> Result<Stage> {
        Ok(self.metadata.get(&self.stage_key()).await?.map_or(Stage::Detached, |it| it.value))
    }

    /// Moves its takeover on, unless that has come as far already.
    pub async fn advance(&self, to: Stage) -> Result<()> {
        let key = self.stage_key();
        while let Some(seen) = self.metadata.get(&key).await?.filter(|seen| seen.value < to) {
            self.metadata.put_if(&key, Some(seen.version), &to).await.map(drop)?;
        }
        Ok(())
    }

    /// A key's repository, or else the bucket's stage at an instant when the index lacked it.
    pub(crate) async fn look_up(&self, key: &str) -> Result<Result<Portion, Versioned<Stage>>> {
        let prefix = self.prefix_of(key);
        if prefix.is_empty() {
            return Ok(Ok(self.root.clone()));
        }
        let place = (self.record.repository, prefix.to_owned());
        if let Some(entry) = self.known.get(&place) {
            return Ok(Ok(self.portion(prefix, entry)));
        }
        match self.metadata.get_together((self.index_key(prefix), self.stage_key())).await? {
            (Some(Versioned { value: entry, .. }), _) => {
                self.known.insert(place, entry);
                Ok(Ok(self.portion(prefix, entry)))
            }
            (None, stage) => stage.map(Err).ok_or(Error::NoSuchBucket),
        }
    }

    pub(crate) fn read_entry(&self, (key, entry): &(Key<Indexed>, Versioned<Indexed>)) -> Portion {
        let prefix = String::from_utf8_lossy(&key.suffix()[size_of::<RepositoryId>()..]);
        self.portion(&prefix, entry.value)
    }

    pub(crate) fn index_key(&self, prefix: &str) -> Key<Indexed> {
        self.record.repository.key().with(prefix)
    }

    pub(crate) fn stage_key(&self) -> Key<Stage> {
        self.record.repository.key()
    }

    fn portion(&self, prefix: &str, Indexed { repository, is_born_here }: Indexed) -> Portion {
        let (name, keys) = (self.name_of(prefix), self.catalog.keys(repository));
        Portion { prefix: prefix.to_owned(), name, keys, is_born_here }
    }
}

/// Makes a repository for keys of a legacy bucket, unless that has been done.
pub(crate) async fn make_for_legacy(
    catalog: &Catalog,
    name: &RepositoryName,
) -> Result<RepositoryId> {
    match catalog.lookup(name).await?.filter(|found| !found.deleted) {
        Some(found) if catalog.keys(found.id).is_taken_over().await? => Ok(found.id),
        Some(_) => Err(Error::NameOfRepository(name.owner_and_name())),
        None => {
            let making = catalog.create_for_keys(name, catalog.new_id(name), Some(Custody::Legacy));
            match Effects::ignoring(Box::pin(making)).await {
                Err(CatalogError::RepositoryExists(_)) => Err(Error::Contended),
                made => Ok(made?.id),
            }
        }
    }
}
