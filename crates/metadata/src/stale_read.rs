//! Reads that may be out of date, for what only spares work. On etcd they ask one member, not three.
//!
//! Invariant (fresh): no promise rests on a glance. It may show the store as it was at any earlier
//! time, even before a write that the same node has seen acknowledged.

use futures::TryStreamExt;
use tessera_runtime::ErrorKind;

use crate::{Key, Keys, Metadata, Record, Result, Versioned};

/// The store as it was at some time, usually a moment ago. It cannot be written.
pub struct StaleView {
    pub(crate) quick: Metadata,
    /// Asked when the quick answer is damaged, since the other members may hold a sound copy.
    pub(crate) sure: Metadata,
}

impl StaleView {
    /// Like [`Metadata::get`].
    pub async fn get<R: Record>(&self, key: &Key<R>) -> Result<Option<Versioned<R>>> {
        self.get_together(key).await
    }

    /// Like [`Metadata::get_together`].
    pub async fn get_together<K: Keys>(&self, keys: K) -> Result<K::Records> {
        self.read(|metadata| metadata.get_together(&keys)).await
    }

    /// Like [`Metadata::get_many`].
    pub async fn get_many<R: Record>(&self, keys: &[Key<R>]) -> Result<Vec<Option<Versioned<R>>>> {
        self.read(|metadata| metadata.get_many(keys)).await
    }

    /// Like [`Metadata::scan`].
    pub async fn scan<R: Record>(
        &self,
        prefix: &Key<R>,
        after: Option<&Key<R>>,
        limit: usize,
    ) -> Result<Vec<(Key<R>, Versioned<R>)>> {
        self.read(|metadata| metadata.scan(prefix, after, limit)).await
    }

    /// All of [`Metadata::scan_table`].
    pub async fn table<R: Record + Send + 'static>(&self) -> Result<Vec<(Key<R>, Versioned<R>)>> {
        self.read(|metadata| metadata.scan_table().try_collect()).await
    }

    async fn read<'a, T, F>(&'a self, read: impl Fn(&'a Metadata) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        match read(&self.quick).await {
            Err(error) if error.kind() == ErrorKind::Corrupt => {}
            answer => return answer,
        }
        read(&self.sure).await
    }
}

impl Metadata {
    /// Any version that a record has had. `None` means that it has none now.
    pub async fn get_any_version<R: Record>(&self, key: &Key<R>) -> Result<Option<R>> {
        let found = match self.glance().get(key).await? {
            None => self.get(key).await?,
            found => found,
        };
        Ok(found.map(|found| found.value))
    }
}
