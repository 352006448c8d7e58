//! Keeps the present addresses of etcd's members in the cells, for a node whose list is wholly out of date.
//!
//! Such a node does not yet know its store, so it cannot check who owns a bucket. It checks that once
//! it has reached etcd, as every node does.

use std::fmt;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use tessera_metadata::AddressBook;
use tessera_objects::{Bucket, S3Bucket, S3Settings};
use tokio::time::timeout;

/// The collector passes over all markers.
const FOLDER: &str = "markers/etcd-addresses";
const PATIENCE: Duration = Duration::from_secs(3);

/// Every cell has a copy of each entry.
pub(super) struct CellAddressBook(pub(super) Vec<S3Settings>);

impl CellAddressBook {
    /// It is used so seldom that it keeps no connections.
    fn buckets(&self) -> Vec<S3Bucket> {
        self.0.iter().filter(|it| !it.retired).flat_map(|it| S3Bucket::new(it.clone())).collect()
    }
}

#[async_trait]
impl AddressBook for CellAddressBook {
    async fn read(&self, entry: &str) -> Vec<String> {
        let (name, mut urls) = (format!("{FOLDER}/{entry}"), Vec::new());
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
        let (name, text) = (format!("{FOLDER}/{entry}"), Bytes::from(urls.join("\n")));
        let buckets = self.buckets();
        let writes = buckets.iter().map(|it| timeout(PATIENCE, it.put(&name, text.clone().into())));
        join_all(writes).await.iter().any(|written| matches!(written, Ok(Ok(()))))
    }
}

impl fmt::Debug for CellAddressBook {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "CellAddressBook({} cells)", self.0.len())
    }
}
