//! Files that the operator has taken out of service, by their SHA-256, in every repository.
//!
//! Each partition has the whole list. So a download reads a file's entry together with its root, and
//! needs no other partition. No upload, purge, rename or deletion touches an entry.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Metadata, Partition, Record, Transaction};
use tessera_runtime::Timestamp;

use crate::Result;

const PARTITIONS_AT_ONCE: usize = 256;

/// A record that a file may not be served.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Blocked {
    /// The file.
    pub sha256: Sha256,
    /// When it was blocked.
    pub at: Timestamp,
    /// The operator's note, which no user is shown.
    pub reason: String,
}

impl Record for Blocked {
    const TABLE: &'static str = tessera_metadata::table!("blocked", Everywhere);
}

impl Blocked {
    /// Where a partition's entry for a file is.
    pub fn key(partition: Partition, sha256: &Sha256) -> Key<Self> {
        Key::new(partition).with(sha256.as_bytes())
    }
}

/// Rewritten with each change of a partition's list. While its version is unchanged, a file that was seen to
/// have no entry has none.
#[derive(Serialize, Deserialize)]
pub struct BlocklistChanged;

impl Record for BlocklistChanged {
    const TABLE: &'static str = tessera_metadata::table!("blocklist-changed", Everywhere);
}

/// The list in all the partitions of one store.
pub struct Blocklist<'a>(pub &'a Metadata);

#[tessera_runtime::boxed]
impl Blocklist<'_> {
    /// Blocks a file for a reason, or with none unblocks it. A partition that fails keeps no other from
    /// being changed, and the call must then be repeated.
    pub async fn set(&self, sha256: Sha256, reason: Option<String>) -> Result<()> {
        let entry = reason.map(|reason| Blocked { sha256, at: Timestamp::now(), reason });
        let changes = stream::iter(self.0.partitions())
            .map(|partition| self.set_in(partition, &sha256, entry.as_ref()));
        let outcomes: Vec<_> = changes.buffer_unordered(PARTITIONS_AT_ONCE).boxed().collect().await;
        outcomes.into_iter().collect()
    }

    /// Every blocked file, and whether all partitions have it.
    pub async fn all(&self) -> Result<Vec<(Blocked, bool)>> {
        let read =
            |partition| self.0.scan_all(Key::<Blocked>::new(partition)).try_collect::<Vec<_>>();
        let lists = stream::iter(self.0.partitions()).map(read);
        let (mut lists, mut found) = (lists.buffered(PARTITIONS_AT_ONCE).boxed(), BTreeMap::new());
        while let Some(list) = lists.try_next().await? {
            for (_, entry) in list {
                found.entry(entry.value.sha256).or_insert((entry.value, 0)).1 += 1;
            }
        }
        let partitions = self.0.partitions().len();
        Ok(found.into_values().map(|(entry, count)| (entry, count == partitions)).collect())
    }

    async fn set_in(
        &self,
        partition: Partition,
        sha256: &Sha256,
        entry: Option<&Blocked>,
    ) -> Result<()> {
        let (key, fence) = (Blocked::key(partition, sha256), Key::new(partition));
        loop {
            let mut transaction = Transaction::new(partition);
            // Conditional, so that a lost attempt cannot land after the opposite change.
            transaction.require(&fence, self.0.get(&fence).await?.map(|seen| seen.version));
            transaction.put(&fence, &BlocklistChanged);
            match entry {
                Some(entry) => transaction.put(&key, entry),
                None => transaction.delete(&key),
            }
            if self.0.commit(transaction).await?.is_committed() {
                return Ok(());
            }
        }
    }
}
