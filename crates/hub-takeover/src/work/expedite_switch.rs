//! Brings a repository's switch forward, for a write that the legacy hub cannot make.

use std::time::Duration;

use tessera_catalog::Repository;
use tessera_chunking::Sha256;
use tessera_migration::is_legacy;
use tokio::time::sleep;

use super::demand::MAX_JOBS_MARKED;
use super::{Task, Urgency};
use crate::keys::partition_of;
use crate::{Goal, Migration, Result};

const POLL: Duration = Duration::from_millis(100);

#[tessera_runtime::boxed]
impl Migration {
    /// Returns once the repository has switched or gone, or is blocked. It never goes beyond
    /// the operator's orders.
    pub async fn hasten_switch(&self, repository: &Repository) {
        while !matches!(self.hasten_once(repository).await, Ok(false)) {
            sleep(POLL).await;
        }
    }

    /// Returns whether there is anything to wait for.
    async fn hasten_once(&self, repository: &Repository) -> Result<bool> {
        let (name, control) = (&repository.name, self.orders.current().await?);
        let now = self.catalog.lookup(name).await?;
        if !control.is_working()
            || control.goals.of(name) != Some(Goal::Switch)
            || !now.is_some_and(|now| is_legacy(&now) && now.id == repository.id)
        {
            return Ok(false);
        }
        let jobs = self.metadata.scan(&self.queue.jobs_of(name), None, MAX_JOBS_MARKED).await?;
        if jobs.is_empty() {
            // The listing of the estate may be hours away from it.
            self.queue.submit_once(Task::Repository(name.clone())).await?;
            self.queue.announce([partition_of(&self.catalog, name)].into()).await?;
        }
        // No file is wanted before the others.
        self.demand.mark(name.clone(), Sha256::default(), Urgency::Pressing).await?;
        Ok(!jobs.iter().any(|(_, job)| job.value.is_blocked()))
    }
}
