//! How far the migration has come, and what is in its way.

use futures::TryStreamExt;
use tessera_catalog::{Error as CatalogError, RepositoryName};
use tessera_migration::{MigrationPhase, Remaining, RepositoryStatus, Stage, Status};

use super::Reporter;
use super::census::Facts;
use crate::{Goal, Result, Selection};

const ACCOUNTS_SHOWN: usize = 50;

#[tessera_runtime::boxed]
impl Reporter {
    /// The whole migration, with the share of one account or of those with the most left to do.
    /// A large estate is counted afresh only with `recount`.
    pub(crate) async fn status(&self, account: Option<&str>, recount: bool) -> Result<Status> {
        let (remaining, control) =
            (self.backlog.remaining(&Selection::default()).await?, self.orders.current().await?);
        let census = self.census(remaining, &control, recount).await?;
        let is_wanted = |name: &RepositoryName| account.is_none_or(|it| it == name.owner());
        let only_there = self.uses.list(is_wanted).await?;
        let total = census.total;
        let phase = match remaining {
            Remaining::NotStarted => MigrationPhase::NotStarted,
            Remaining::Work | Remaining::Blocked if control.paused => MigrationPhase::Paused,
            Remaining::Work | Remaining::Blocked => MigrationPhase::Running,
            Remaining::Nothing if total.unswitched() > 0 => MigrationPhase::Idle,
            Remaining::Nothing if control.hub_is_released() => MigrationPhase::Verified,
            Remaining::Nothing => MigrationPhase::Switched,
        };
        let (then, copied_then) = census.readings[0];
        let milliseconds = census.counted_at.0.saturating_sub(then.0).max(1);
        let rate =
            total.copied_bytes().saturating_sub(copied_then) as f64 * 1e3 / milliseconds as f64;
        let bytes_per_second = if phase == MigrationPhase::Running { rate as u64 } else { 0 };
        let accounts =
            census.accounts.iter().filter(|it| account.is_none_or(|name| name == it.account));
        Ok(Status {
            phase,
            counted_at: census.counted_at,
            complete: census.complete,
            limit_bytes_per_second: control.bytes_per_second,
            limit_requests_per_second: control.requests_per_second,
            bytes_per_second,
            seconds_left: total.seconds_left(bytes_per_second),
            repositories: total,
            accounts: accounts.take(ACCOUNTS_SHOWN).cloned().collect(),
            blocked: census.blocked,
            only_there,
            is_of_buckets: false,
            frozen_buckets: Vec::new(),
        })
    }

    /// Who has authority over one repository, and what blocks its switch.
    pub(crate) async fn repository_status(
        &self,
        name: &RepositoryName,
    ) -> Result<RepositoryStatus> {
        let record = match self.catalog.lookup(name).await? {
            Some(record) if !record.deleted => Some(record),
            seen => self.names.confirm(name, seen).await?.filter(|record| !record.deleted),
        };
        let record = record.ok_or_else(|| CatalogError::RepositoryNotFound(name.clone()))?;
        let (authority, progress) = (Some(record.record.authority), self.progress.of(name).await?);
        let mut facts = Facts { authority, progress, ..Facts::default() };
        let mut jobs = self.metadata.scan_all(self.queue.jobs_of(name));
        while let Some((_, job)) = jobs.try_next().await? {
            facts.add_job(job.value);
        }
        let control = self.orders.current().await?;
        let (stage, goal) = (facts.stage(), control.goals.of(name));
        let switched = stage == Stage::Switched;
        let mut waiting_for = facts.problems;
        let mut note = |applies: bool, what: String| {
            waiting_for.extend((applies && !switched).then_some(what))
        };
        note(goal != Some(Goal::Switch), format!("`tessera migrate start --repository {name}`"));
        note(control.paused, "`tessera migrate resume`".to_owned());
        note(facts.left_bytes > 0, format!("{} more bytes to be copied", facts.left_bytes));
        note(goal.is_some() && stage == Stage::Legacy, "a free worker".to_owned());
        note(facts.running && facts.left_bytes == 0, "the worker that is importing it".to_owned());
        Ok(RepositoryStatus {
            repository: name.to_string(),
            authority: if switched { "tessera" } else { "legacy" }.to_owned(),
            stage,
            goal,
            found_bytes: facts.progress.map(|progress| progress.bytes),
            left_bytes: facts.left_bytes,
            waiting_for,
        })
    }
}
