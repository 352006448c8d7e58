//! Where the records of a name are kept, and the epoch that they are stamped with.

use tessera_catalog::{Catalog, RepositoryName};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Partition, Record};
use tessera_store::Store;

pub(crate) fn partition_of(catalog: &Catalog, name: &RepositoryName) -> Partition {
    catalog.name_key(name).partition()
}

/// What the keys of a name's records start with. The hash keeps one name from beginning another.
pub(crate) fn by_name<R: Record>(catalog: &Catalog, name: &RepositoryName) -> Key<R> {
    let hash = Sha256::of(name.to_string().as_bytes());
    Key::new(catalog.name_key(name).partition()).with(hash.as_bytes())
}

/// That of a store which has never been restored.
pub(crate) const FIRST_EPOCH: u64 = 0;

/// It rises whenever the metadata is restored from a backup.
pub(crate) fn epoch(store: &Store) -> u64 {
    store.objects().owner().epoch
}
