//! The record of a bucket, which says how its keys are divided among repositories.

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Metadata, Record};
use tessera_store::RepositoryId;

/// What a bucket's name stands for, or last stood for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BucketRecord {
    /// The user whose keys may use it.
    pub owner: String,
    /// The repository of the keys that have no more than `depth` parts; at depth 0, of all keys.
    pub repository: RepositoryId,
    /// How many parts of a longer key name its repository.
    pub depth: u8,
    /// Whether it came from a legacy bucket.
    pub is_taken_over: bool,
}

impl Record for BucketRecord {
    const TABLE: &'static str = tessera_metadata::table!("s3-bucket", ByKey);
    const VISIBLE: bool = true;
}

impl BucketRecord {
    /// Where the record of the bucket of this name is.
    pub fn key(metadata: &Metadata, name: &str) -> Key<Self> {
        Key::new(metadata.partition_of(name.as_bytes())).with(name)
    }

    /// The prefix of a key's repository.
    pub fn prefix_of<'k>(&self, key: &'k str) -> &'k str {
        let last_slash = usize::from(self.depth).checked_sub(1);
        let end = last_slash.and_then(|last| key.match_indices('/').nth(last));
        end.map_or("", |(at, _)| &key[..=at])
    }
}
