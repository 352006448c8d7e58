//! Compares a repository's keys with its roots and their counts.
//!
//! The scans are no snapshot, so each suspicion is confirmed, and a check that races with writers
//! reports nothing false.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use tessera_chunking::Sha256;
use tessera_metadata::MAX_OPERATIONS;
use tessera_store::{Count, FileId, Purged, Retired, Root};

use crate::{KeyRecord, Keyspace, LastWrite};

/// What is wrong with a file that keys name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// It has no root, and was not purged.
    NoRoot,
    /// Its root counts fewer keys than name it, and so would go too early.
    Undercounted,
}

#[tessera_runtime::boxed]
impl Keyspace {
    /// Each flawed file, with one of its keys. A repository that has commits has none.
    pub async fn check(&self) -> tessera_metadata::Result<Vec<(String, Sha256, Flaw)>> {
        let (metadata, repository) = (self.metadata(), self.repository);
        let Some(before) = metadata.get(&repository.key::<LastWrite>()).await? else {
            return Ok(Vec::new());
        };
        let (mut files, mut flaws) = (BTreeMap::new(), Vec::new());
        let mut records = metadata.scan_all(repository.key::<KeyRecord>());
        while let Some((place, record)) = records.try_next().await? {
            if let Some(object) = record.value.0 {
                files.entry(object.sha256).or_insert((place, record.version, 0)).2 += 1;
            }
        }
        for batch in Vec::from_iter(files).chunks(MAX_OPERATIONS / 5) {
            let keys = Vec::from_iter(batch.iter().map(|&(sha256, (ref place, ..))| {
                let count = Count::key(FileId { repository, sha256 });
                (place, Root::key(repository, &sha256), Purged::key(repository, &sha256), count)
            }));
            let keys = (keys, repository.key::<LastWrite>(), repository.key::<Retired>());
            let (found, Some(last), None) = metadata.get_together(keys).await? else { break };
            for ((sha256, (place, version, keys)), found) in batch.iter().zip(found) {
                let (key, root, purged, count) = found;
                let at_least = if last.version == before.version { *keys } else { 1 };
                let flaw = match (root.is_some() || purged.is_some(), count) {
                    _ if key.is_none_or(|key| key.version != *version) => continue,
                    (false, _) => Flaw::NoRoot,
                    (true, Some(count)) if count.value.keys >= at_least => continue,
                    (true, _) => Flaw::Undercounted,
                };
                flaws.push((KeyRecord::name_in(place), *sha256, flaw));
            }
        }
        Ok(flaws)
    }
}
