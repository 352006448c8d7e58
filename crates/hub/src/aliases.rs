//! Where to send a request that named no repository, if the legacy hub knew one by that name.

use tessera_accounts::Caller;
use tessera_catalog::{Alias, RepositoryName};

use crate::access::is_visible;
use crate::{Hub, Result, hold};

/// How many renames in a row are followed.
const MAX_RENAMES: usize = 8;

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
            let migration = self.forwarding_for(found.as_ref())?.map(|it| &it.migration);
            // A new name may have no record yet, and an old name may still have its last one.
            let may_be_stale =
                wanted.is_some() || found.as_ref().is_some_and(|it| is_visible(caller, it));
            if let Some(migration) = migration.filter(|_| may_be_stale) {
                found = hold(|| migration.confirm_afresh(&name, found.clone())).await?;
            }
            if let Some(found) = found.filter(|found| !found.deleted) {
                let is_wanted =
                    wanted.is_some() && found.authority.legacy_id() == wanted.as_deref();
                return Ok((is_wanted && is_visible(caller, &found)).then_some(found.name));
            }
            let mut alias = hold(|| self.catalog.alias(&name)).await?;
            if let Some(migration) = migration.filter(|_| alias.is_none()) {
                alias = hold(|| migration.learn_alias(&name)).await?;
            }
            let Some(Alias { to, legacy_id }) = alias else { break };
            (name, wanted) = (to, wanted.or(Some(legacy_id)));
        }
        Ok(None)
    }
}
