//! Where to redirect a request for a name that no repository has now, if one had it here or on the legacy
//! hub.

use tessera_accounts::{Access, Caller};
use tessera_catalog::{Alias, Error as CatalogError, Repository, RepositoryName};

use crate::access::is_visible;
use crate::upstream::Upstream;
use crate::{Hub, Result, hold};

/// How many renames in a row are followed.
const MAX_RENAMES: usize = 8;

#[tessera_runtime::boxed]
impl Hub {
    /// The present name of the repository that `old` is an alias of, if the caller may see it.
    pub async fn new_name(
        &self,
        caller: &Caller,
        old: &RepositoryName,
    ) -> Result<Option<RepositoryName>> {
        let (mut name, mut wanted) = (old.clone(), None::<String>);
        for _ in 0..=MAX_RENAMES {
            let mut found = hold(|| self.catalog.lookup(&name)).await?;
            let upstream = self.upstream_for(found.as_ref())?;
            // A new name may have no record yet, and an old name may still have its last one.
            let may_be_stale =
                wanted.is_some() || found.as_ref().is_some_and(|it| is_visible(caller, it));
            if let Some(upstream) = upstream.filter(|_| may_be_stale) {
                found = hold(|| upstream.confirm_afresh(&name, found.clone())).await?;
            }
            if let Some(found) = found.filter(|it| !it.deleted || it.authority.is_switched()) {
                let is_wanted = wanted.is_some() && self.legacy_id_of(&found).await? == wanted;
                if let Some(legacy_id) = wanted.as_deref().filter(|_| !is_wanted)
                    && let Some(heir) = Box::pin(self.renamed_here(&name, legacy_id)).await?
                {
                    // A name that is used again takes its other spellings with it.
                    let is_kept = !name.is_spelling_of(old)
                        || hold(|| self.catalog.ids_so_far(heir.id)).await?.contains(&found.id);
                    return self.name_if_visible(caller, is_kept.then_some(heir)).await;
                }
                if !found.deleted {
                    return self.name_if_visible(caller, Some(found).filter(|_| is_wanted)).await;
                }
                if let Some(heir) = hold(|| self.catalog.renamed_to(found.id)).await? {
                    let heir = Some(heir).filter(|_| is_wanted || wanted.is_none());
                    return self.name_if_visible(caller, heir).await;
                }
            }
            let Some(Alias { to, legacy_id, .. }) = self.alias(&name, upstream).await? else {
                break;
            };
            (name, wanted) = (to, wanted.or(Some(legacy_id)));
        }
        Ok(None)
    }

    /// What renames here have made of one of the hub's repositories, whatever has its name now.
    async fn renamed_here(
        &self,
        name: &RepositoryName,
        legacy_id: &str,
    ) -> Result<Option<Repository>> {
        let Some(records) = &self.takeover_records else { return Ok(None) };
        let Some(copy) = hold(|| records.copy_of(name, legacy_id)).await? else { return Ok(None) };
        hold(|| self.catalog.renamed_to(copy)).await
    }

    async fn name_if_visible(
        &self,
        caller: &Caller,
        found: Option<Repository>,
    ) -> Result<Option<RepositoryName>> {
        let Some(name) = found.as_ref().filter(|it| it.private).map(|it| it.name.clone()) else {
            return Ok(found.map(|it| it.name));
        };
        match self.admit(caller, &name, found, Access::Read).await {
            Err(error) if error.is_refusal() => Ok(None),
            admitted => Ok(Some(admitted?.name)),
        }
    }

    /// The name, or the repository's own if it differs only in case and the caller may see it.
    ///
    /// This is for a name in a request's body, which no redirect can correct.
    pub async fn own_spelling(
        &self,
        caller: &Caller,
        name: RepositoryName,
    ) -> Result<RepositoryName> {
        if hold(|| self.catalog.lookup(&name)).await?.is_some_and(|found| !found.deleted) {
            return Ok(name);
        }
        let new = self.new_name(caller, &name).await?;
        Ok(new.filter(|new| new.is_spelling_of(&name)).unwrap_or(name))
    }

    /// Refuses a name that is in use or reserved. An old name may be used again, but another spelling may not.
    pub async fn require_unused(&self, name: &RepositoryName) -> Result<()> {
        let taken = match hold(|| self.catalog.lookup(name)).await? {
            Some(taken) if !taken.deleted => Some(taken.name),
            _ => self.other_spelling(name).await?,
        };
        Ok(taken.map_or(name.require_unreserved(), |it| Err(CatalogError::RepositoryExists(it)))?)
    }

    /// The repository whose name differs from this one only in case, if case does not matter to it.
    /// This leaves the record of `name` itself alone, since a creation has just relied on it.
    async fn other_spelling(&self, name: &RepositoryName) -> Result<Option<RepositoryName>> {
        let alias = self.alias(name, self.upstream()).await?;
        let is_a_spelling = |alias: &Alias| alias.to.is_spelling_of(name);
        let Some(Alias { to, legacy_id, .. }) = alias.filter(is_a_spelling) else {
            return Ok(None);
        };
        let mut found = hold(|| self.catalog.lookup(&to)).await?;
        if let Some(upstream) = self.upstream() {
            found = hold(|| upstream.confirm(&to, found.clone())).await?;
        }
        let Some(found) = found.filter(|it| !it.deleted) else { return Ok(None) };
        Ok((self.legacy_id_of(&found).await? == Some(legacy_id)).then_some(to))
    }

    async fn legacy_id_of(&self, repository: &Repository) -> Result<Option<String>> {
        match &self.takeover_records {
            Some(records) => hold(|| records.legacy_id_of(repository)).await,
            None => Ok(repository.authority.legacy_id().map(str::to_owned)),
        }
    }

    /// Where a name leads. Only with `upstream` is the legacy hub asked about one that has no alias.
    async fn alias(
        &self,
        name: &RepositoryName,
        upstream: Option<&dyn Upstream>,
    ) -> Result<Option<Alias>> {
        if let Some(upstream) = upstream {
            return hold(|| upstream.learn_alias(name)).await;
        }
        match (hold(|| self.catalog.aliases(name)).await?.current(), self.upstream()) {
            (Some(_), Some(upstream)) => hold(|| upstream.learn_alias(name)).await,
            (stored, _) => Ok(stored.cloned()),
        }
    }
}
