//! Asks which incarnation has a name, without being sent all the paths of a large repository.
//!
//! The hub's description of a repository lists every path, which for a large dataset is megabytes. A
//! switch asks for it twice while clients wait. The Hub sends only the fields that `expand` names, but
//! other hubs may ignore that parameter or refuse it. So it is used only for a repository that is known
//! to be large, and any answer that is not complete is followed by the plain question.

use tessera_catalog::RepositoryName;

use super::{HttpHub, wire};
use crate::{Credential, LARGE_TREE_FILES, Repository, Result};

/// The hub always adds `_id` and `id`.
const FIELDS: &str = "expand=sha&expand=private&expand=gated&expand=createdAt&expand=lastModified";

#[tessera_runtime::boxed]
impl HttpHub {
    pub(super) async fn describe(&self, name: &RepositoryName) -> Result<Repository> {
        let (operator, plain) = (&Credential::Operator, self.api(name, &[]));
        if self.large_repositories.contains_key(name) {
            let mut brief = plain.clone();
            brief.set_query(Some(FIELDS));
            match self.get::<wire::Repository>(operator, brief).await {
                Ok(answer) if answer.is_complete() => return answer.named(name),
                _ => drop(self.large_repositories.remove(name)),
            }
        }
        let answer = self.get::<wire::Repository>(operator, plain).await?;
        if answer.path_count() > LARGE_TREE_FILES {
            self.large_repositories.insert(name.clone(), ());
        }
        answer.named(name)
    }
}
