//! Runs the switch's checks (`switch/mod.rs`) on a copy that is still waiting for the order to switch.
//!
//! The operator can still back out then. A copy that an earlier release has left waiting gets no other
//! job, so this is also where it learns what a salvage needs to know.

use tessera_catalog::Repository;

use super::Verifier;
use crate::import::{Import, Occasion, keep_missing_conventions};
use crate::switch::waiver::require_waived;
use crate::{Error, Result};

#[tessera_runtime::boxed]
impl Verifier {
    /// Fails with all that the copy's refs and purges would put in the switch's way. A write that is
    /// under way can look like such an obstacle, and a failure has the repository compared again.
    pub(super) async fn rehearse_history(&self, ours: &Repository) -> Result<()> {
        let started = self.orders.current().await?.started.ok_or(Error::NotStarted)?;
        let listing = self.ref_checks.list_refs(ours).await?;
        let heads =
            Import::new(&self.importer, ours, Occasion::Late).history(&listing.refs).await?.heads;
        let mut standing = Vec::new();
        for outcome in [
            self.ref_checks.check_listing(ours, Occasion::Late, &listing, &heads).await,
            keep_missing_conventions(&self.importer, ours, &heads).await,
            require_waived(
                &self.waivers,
                &ours.name,
                self.tombstones.pushed_after_purge(ours, started).await?,
            )
            .await,
        ] {
            match outcome {
                Err(Error::Blocked(obstacles)) => standing.extend(obstacles),
                outcome => outcome?,
            }
        }
        if standing.is_empty() { Ok(()) } else { Err(Error::Blocked(standing)) }
    }
}
