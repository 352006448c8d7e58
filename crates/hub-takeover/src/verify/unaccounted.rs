//! Looks for a repository that should exist: here, among the former copies, and on the legacy hub.

use tessera_catalog::RepositoryName;
use tessera_migration::is_switched;

use crate::Finding;
use crate::switch::unsupported::unservable;
use crate::verify::operator_token::OperatorToken;
use crate::{Obstacle, Reason, Result};

#[tessera_runtime::boxed]
impl OperatorToken {
    /// A finding, unless Tessera has had this repository from the hub or the operator has waived it.
    /// `source` says how we know that the hub had it.
    pub(crate) async fn look_for(&self, name: &str, source: &str) -> Result<Option<Finding>> {
        self.unless_waived(name, self.unaccounted(name, source).await?).await
    }

    pub(crate) async fn unaccounted(&self, name: &str, source: &str) -> Result<Option<Obstacle>> {
        let Ok(name) = name.parse::<RepositoryName>() else { return Ok(Some(unservable(name))) };
        let record = self.catalog.lookup(&name).await?;
        let legacy_id = record.as_ref().and_then(|record| record.authority.legacy_id());
        // If it was deleted and made again here, the name's record no longer shows where it came from.
        let was_found = legacy_id.is_some_and(|id| !id.is_empty())
            || record.as_ref().is_some_and(|it| it.is_rescued)
            || self.progress.of(&name).await?.is_some()
            || !self.formers.of(&name).await?.is_empty();
        // The round itself reports a repository that the hub shows, and whose name is in use here.
        if was_found || is_switched(&record) && self.lookups.is_name_taken_there(&name).await? {
            return Ok(None);
        }
        if self.lookups.legacy.repository(&name).await.is_err_and(|it| it.is_sha256_format()) {
            return Ok(Some(unservable(&name.to_string())));
        }
        let detail = format!("{source}, but Tessera has not found it on the legacy hub");
        Ok(Some(Obstacle::new(Reason::NotFound, detail)))
    }

    pub(crate) async fn unless_waived(
        &self,
        name: &str,
        obstacle: Option<Obstacle>,
    ) -> Result<Option<Finding>> {
        let standing = self.waivers.apply(name, Vec::from_iter(obstacle)).await?.standing;
        Ok(standing.first().map(|obstacle| Finding::new(name, obstacle)))
    }
}
