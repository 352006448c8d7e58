//! Other names by which the legacy hub served a repository: its old names, and its name in any case.
//!
//! An alias is looked for only after a name has been found to stand for nothing, so it costs an
//! ordinary request nothing, and a repository that is later given that name hides it.

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record};

use crate::{Catalog, RepositoryName, Result};

/// Where a name leads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alias {
    /// The repository's own name, when the alias was stored.
    pub to: RepositoryName,
    /// Its `_id` on the legacy hub. The alias does not lead to a later repository of that name.
    pub legacy_id: String,
}

impl Record for Alias {
    const TABLE: &'static str = "name-alias";
    const REPEATABLE: bool = true;
}

/// Which spellings of a name an alias covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Case {
    /// Only the one given.
    Exact,
    /// All that differ from it only in the case of their letters.
    Any,
}

impl Catalog {
    /// Makes `from` lead to another repository.
    pub async fn put_alias(&self, from: &RepositoryName, case: Case, alias: &Alias) -> Result<()> {
        Ok(self.metadata.put(&self.alias_key(from, case), alias).await?)
    }

    /// Where this name leads, if anywhere.
    pub async fn alias(&self, from: &RepositoryName) -> Result<Option<Alias>> {
        let keys = [Case::Exact, Case::Any].map(|case| self.alias_key(from, case));
        let found = self.metadata.get_many(&keys).await?.into_iter().flatten();
        Ok(found.map(|found| found.value).find(|alias| alias.to != *from))
    }

    fn alias_key(&self, name: &RepositoryName, case: Case) -> Key<Alias> {
        let (exact, lower) = (name.to_string(), name.to_string().to_ascii_lowercase());
        let key = Key::new(self.metadata.partition_of(lower.as_bytes()));
        match case {
            Case::Exact => key.with("=").with(exact),
            Case::Any => key.with("~").with(lower),
        }
    }
}
