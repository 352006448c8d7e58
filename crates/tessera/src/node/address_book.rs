//! Keeps the present addresses of etcd's members in the cells, for a node whose list is wholly out of date.
//!
//! Such a node does not yet know its store, so it cannot check who owns a bucket. It checks that once
//! it has reached etcd, as every node does.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tessera_metadata::AddressBook;
use tessera_objects::{Bucket, ETCD_ADDRESSES, Markers, NoDeleting, Objects, S3Bucket, S3Settings};
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(3);

/// Every cell has a copy of each entry.
pub(super) struct CellAddressBook {
    configured: Vec<S3Settings>,
    opened: Mutex<Option<Objects<NoDeleting>>>,
}

impl CellAddressBook {
    pub(super) fn new(configured: Vec<S3Settings>) -> Self {
        Self { configured, opened: Mutex::default() }
    }

    /// From now on, entries also go to the cells that the store has and the settings lack.
    pub(super) fn follow(&self, objects: &Objects) {
        *self.opened.lock() = Some(objects.without_deleting());
    }

    fn in_added_cells(&self) -> Vec<Markers> {
        let Some(objects) = self.opened.lock().clone() else { return Vec::new() };
        let places = objects.places();
        let is_added =
            |number: u16| self.configured.get(usize::from(number)).is_none_or(|it| it.disks);
        let added = places.all().filter(|place| is_added(place.0));
        added.map(|place| places.lasting_markers(place, ETCD_ADDRESSES)).collect()
    }

    /// It is used so seldom that it keeps no connections.
    fn buckets(&self) -> Vec<S3Bucket> {
        self.configured
            .iter()
            .filter(|it| it.is_bucket())
            .flat_map(|it| S3Bucket::new(it.clone()))
            .collect()
    }
}

#[tessera_runtime::boxed]
impl AddressBook for CellAddressBook {
    async fn read(&self, entry: &str) -> Vec<String> {
        let (name, mut urls) = (format!("markers/{ETCD_ADDRESSES}/{entry}"), Vec::new());
        let buckets = self.buckets();
        let reads = buckets.iter().map(|bucket| timeout(PATIENCE, bucket.get(&name, 0..u64::MAX)));
        for copy in join_all(reads).await.into_iter().flatten().flatten() {
            urls.extend(String::from_utf8_lossy(&copy).lines().map(str::to_owned));
        }
        urls.sort();
        urls.dedup();
        urls
    }

    async fn write(&self, entry: &str, urls: &[String]) -> bool {
        let (name, text) =
            (format!("markers/{ETCD_ADDRESSES}/{entry}"), Bytes::from(urls.join("\n")));
        let buckets = self.buckets();
        let writes = buckets.iter().map(|it| timeout(PATIENCE, it.put(&name, text.clone().into())));
        let added = self.in_added_cells();
        let others = added.iter().map(|it| timeout(PATIENCE, it.put(entry, text.clone())));
        let (configured, added) = join(join_all(writes), join_all(others)).await;
        configured.iter().chain(&added).any(|written| matches!(written, Ok(Ok(()))))
    }
}

impl fmt::Debug for CellAddressBook {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "CellAddressBook({} cells)", self.configured.len())
    }
}
