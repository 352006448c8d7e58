//! Tells whoever remembers a list of all repositories which partitions to read again.
//!
//! Invariant (fresh): a transaction that may add a repository to a list, or move it in a sorted one, rewrites its
//! partition's mark. So a list that was read after the marks is right for as long as they keep their versions.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{FormatLevel, Key, Partition, Record, Transaction, Version};

use crate::{Catalog, Kind, RepositoryName, Result};

#[derive(Serialize, Deserialize)]
struct ListChanged;

impl Record for ListChanged {
    const TABLE: &'static str = tessera_metadata::table!("list-changed", Dropped);
    const REPEATABLE: bool = true;
}

/// The version of each partition's mark.
pub type ListVersions = BTreeMap<Partition, Version>;

#[tessera_runtime::boxed]
impl Catalog {
    /// Makes `transaction` say that this repository's place in a list may have changed.
    pub(crate) fn note_list_change(&self, transaction: &mut Transaction, name: &RepositoryName) {
        if self.metadata.has_seen_format(FormatLevel::SIX) {
            let key = Key::new(self.name_key(name).partition()).with(name.kind().plural());
            transaction.put(&key, &ListChanged);
        }
    }

    /// The marks of the repositories of one kind.
    pub async fn list_versions(&self, kind: Kind) -> Result<ListVersions> {
        let marks = self.metadata.scan_partitions::<ListChanged>(kind.plural()).try_flatten();
        Ok(marks.map_ok(|(key, mark)| (key.partition(), mark.version)).try_collect().await?)
    }
}
