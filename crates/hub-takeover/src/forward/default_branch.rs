//! Finds the name of the default branch of a repository that is still on the legacy hub.

use tessera_catalog::{DEFAULT_BRANCH, Error as CatalogError, RefName};

use super::There;
use crate::authority::sealed_reads::Shown;
use tessera_hub::Result;

#[tessera_runtime::boxed]
impl There<'_> {
    /// Only git states it. The API shows no more than the commit at which it stands.
    pub(crate) async fn default_branch(self) -> Result<RefName> {
        let mut branches = self.clone().refs().await?;
        branches.retain(|(name, _)| matches!(name, RefName::Branch(_)));
        match &branches[..] {
            [] => return Ok(RefName::main()),
            [(only, _)] => return Ok(only.clone()),
            _ => {}
        }
        if let Some(stated) = self.legacy().default_branch(&self.repository.name).await? {
            let stated = RefName::Branch(stated);
            self.saw(Shown::DefaultBranch(stated.clone()));
            return Ok(stated);
        }
        // This comes after the listing, or a branch at the default's previous head could pass for it.
        let commit = self.revision(DEFAULT_BRANCH).await?.commit;
        let standing = branches.into_iter().filter(|(_, head)| Some(*head) == commit);
        let usual_first = |name: &RefName| (name.short() != "main", name.short() != "master");
        let chosen = standing.map(|(name, _)| name).min_by_key(usual_first);
        Ok(chosen.ok_or(CatalogError::Contended)?)
    }
}
