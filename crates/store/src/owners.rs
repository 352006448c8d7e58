//! The account to which a repository's use of a node's resources is charged.
//!
//! An id holds only 48 bits of its owner's name, and someone could search for a name with the same bits as
//! another's. So budgets go by the whole name, which the catalog passes on whenever it finds a repository.

use quick_cache::sync::Cache;
use tessera_runtime::Holder;

use crate::{RepositoryId, Store};

const REMEMBERED: usize = 100_000;

pub(crate) struct Owners(Cache<RepositoryId, Holder>);

impl Default for Owners {
    fn default() -> Self {
        Self(Cache::new(REMEMBERED))
    }
}

impl Store {
    /// Remembers whose a repository is, which never changes.
    pub fn note_owner(&self, repository: RepositoryId, owner: &str) {
        if self.0.owners.0.get(&repository).is_none() {
            self.0.owners.0.insert(repository, Holder::account(owner));
        }
    }

    /// The account that owns a repository. Without a catalog to say so, its id alone decides.
    pub fn payer(&self, repository: RepositoryId) -> Holder {
        self.0.owners.0.get(&repository).unwrap_or_else(|| Holder::account(repository.account()))
    }
}
