//! The paths that a forwarded commit changes, for a purge that relies on a large file staying at one.
//!
//! Paths fall into 256 groups by their hashes, and each group has one record. So a repository has few
//! of them, and a commit seldom disturbs a purge that relies on other paths.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record, Transaction};
use tessera_runtime::Timestamp;
use tessera_store::RepositoryId;

use crate::{InlineAdded, check_path};

/// The groups of some paths.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PathGroups(BTreeSet<u8>);

impl PathGroups {
    /// The groups of all paths.
    pub fn all() -> Self {
        Self((0..=u8::MAX).collect())
    }

    /// Adds a path that a commit names, as a file or as a folder.
    pub fn add(&mut self, path: &str) {
        match check_path(path) {
            Ok(()) => _ = self.0.insert(Sha256::of(path.as_bytes()).as_bytes()[0]),
            // A deletion may name such a path, and the legacy hub may take it for any other.
            Err(_) => *self = Self::all(),
        }
    }

    /// Adds every path by which a commit could take this file away: its own, and those of its folders.
    pub fn add_with_folders(&mut self, path: &str) {
        self.add(path);
        path.match_indices('/').for_each(|(end, _)| self.add(&path[..end]));
    }

    /// Whether the two may have a path in common.
    pub fn overlaps(&self, other: &Self) -> bool {
        !self.0.is_disjoint(&other.0)
    }

    /// Where their records are.
    pub fn keys(&self, repository: RepositoryId) -> impl Iterator<Item = Key<InlineAdded>> {
        // The key of a size begins with a zero.
        self.0.iter().map(move |group| repository.key().with([1, *group]))
    }

    /// Makes `transaction` say that these paths may have changed.
    pub fn note(&self, transaction: &mut Transaction, repository: RepositoryId) {
        self.keys(repository).for_each(|key| transaction.put(&key, &InlineAdded));
    }
}

/// The note of a commit that is on its way to the legacy hub, or whose answer was lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitUnderWay {
    /// Nobody waits for it after this.
    pub until: Timestamp,
    /// The paths that it names.
    pub paths: PathGroups,
}

impl Record for CommitUnderWay {
    const TABLE: &'static str = "commit-under-way";
}
