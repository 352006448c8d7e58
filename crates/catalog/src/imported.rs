//! What migration remembers of an incarnation's time on the legacy hub. It is kept here so that it
//! is cleared with the rest.

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record};
use tessera_store::RepositoryId;

use crate::{CommitId, Head, RefName};

/// A copy of a ref that only workers write. The switch freezes it, while the ref itself moves on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportedRef(pub RefName, pub Head);

impl Record for ImportedRef {
    const TABLE: &'static str = "imported-ref";
}

impl ImportedRef {
    /// Where its record is.
    pub fn key(repository: RepositoryId, name: &RefName) -> Key<Self> {
        repository.key().with(name.to_string())
    }
}

/// Marks a legacy commit that the switch missed, and that a gateway then made again here.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppliedAnew;

impl Record for AppliedAnew {
    const TABLE: &'static str = "applied-anew";
}

impl AppliedAnew {
    /// Where its record is.
    pub fn key(repository: RepositoryId, commit: CommitId) -> Key<Self> {
        repository.key().with(commit.0)
    }
}
