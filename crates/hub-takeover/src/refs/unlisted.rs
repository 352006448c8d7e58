//! Refs that git shows and the hub's API does not, such as `refs/notes/*` and `refs/exps/*`.
//!
//! Invariant (kept): their commits are imported, and can be read by their ids. Tessera cannot serve their
//! names, so each is an obstacle, to the switch of a repository that git has reached and to any `verify`.
//! The commits that a ref under `refs/replace/` hides from the hub's log are imported too.

use tessera_accounts::Access;
use tessera_catalog::{CommitId, RefName, Repository, RepositoryName};

use super::RefChecks;
use crate::import::Occasion;
use crate::names::lookups::Lookups;
use crate::switch::unsupported::{broken_refs, replacing_refs, unservable_refs};
use crate::{Obstacle, Result};

#[tessera_runtime::boxed]
impl Lookups {
    pub(crate) async fn unlisted_refs(
        &self,
        name: &RepositoryName,
    ) -> Result<Vec<(RefName, CommitId)>> {
        let mut refs = self.legacy.refs_in_git(name, Access::Read).await?.unwrap_or_default();
        refs.retain(|(it, _)| matches!(it, RefName::Other(full) if RefName::other(full).is_none()));
        Ok(refs)
    }

    /// The newest of the commits that a ref hides from the hub's log. `None` if git does not say.
    pub(crate) async fn hidden_by(
        &self,
        name: &RepositoryName,
        reference: &RefName,
    ) -> Result<Option<Vec<CommitId>>> {
        match reference.to_string().strip_prefix("refs/replace/").and_then(|it| it.parse().ok()) {
            Some(replaced) => Ok(self.legacy.parents_in_git(name, replaced).await?),
            None => Ok(Some(Vec::new())),
        }
    }
}

#[tessera_runtime::boxed]
impl RefChecks {
    /// What cannot be kept of such refs. Given an `occasion`, it imports their commits.
    pub(crate) async fn keep_unlisted(
        &self,
        of: &Repository,
        occasion: Option<Occasion>,
    ) -> Result<Vec<Obstacle>> {
        let (mut kept, mut broken, mut hiding) = (Vec::new(), Vec::new(), Vec::new());
        for (name, id) in self.lookups.unlisted_refs(&of.name).await? {
            let hidden = self.lookups.hidden_by(&of.name, &name).await?;
            let (mut is_kept, mut hides_none) = (true, hidden.is_some());
            if let Some(occasion) = occasion {
                is_kept = self.import_by_id(of, occasion, id).await?;
                for commit in hidden.unwrap_or_default() {
                    hides_none &= self.import_by_id(of, occasion, commit).await?;
                }
            }
            hiding.extend((!hides_none).then(|| name.clone()));
            if is_kept { kept.push(name) } else { broken.push(name) }
        }
        Ok([unservable_refs(&kept), broken_refs(&broken), replacing_refs(&hiding)].concat())
    }
}
